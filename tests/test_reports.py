"""Messages and reports name what a reader needs to know, and omit what is confidential."""

from pathlib import Path
from tempfile import TemporaryDirectory

import pytest
from known_issues.network import COUNT_SQL, Network, describe_result


@pytest.fixture
def network():
    with TemporaryDirectory(prefix="vfq-") as directory, Network(Path(directory)) as network:
        yield network


def test_equality_with_a_long_code_warns_of_subcodes(network):
    network.create()
    network.ingest_rows("o0", [{"diagnosis_code": "E11.65"}] * 100)
    answer = network.require_answer(f"{COUNT_SQL} WHERE diagnosis_code = 'E11.6'")
    assert answer["rows"] == [[0]] and "subcodes of E11.6" in answer["warnings"][0]
    for condition in ("= 'E11.3211'", "LIKE 'E11.6%'"):
        sql = f"{COUNT_SQL} WHERE diagnosis_code {condition}"
        assert "warnings" not in network.require_answer(sql)


def test_equality_with_a_recorded_parent_code_warns_of_subcodes(network):
    network.create()
    network.ingest_rows("o0", [{"diagnosis_code": code} for code in ["E11.65"] * 100 + ["E11.6"]])
    answer = network.require_answer(f"{COUNT_SQL} WHERE diagnosis_code = 'E11.6'")
    assert answer["rows"] == [[1]] and "subcodes of E11.6" in answer["warnings"][0]


def test_error_omits_a_patient_identifier_in_a_path(network):
    network.create()
    network.run_as("o0", "owner", "announce", "patient_id")
    for column in ("patient_id", "mrn"):
        for patient, day in [("004416", 20), ("004417", 30)]:
            path = f"by_{column}/year=2026/{column}={patient}/part.csv"
            network.write_file(path, f"service_date\n2026-02-{day}\n")
        for path in (f"by_{column}", f"by_{column}/year=2026/{column}=004417"):
            flags = [f"--map=patient_id={column}", "--map=service_date=service_date"]
            result = network.run_as("o0", "owner", "ingest", *flags, path, check=False)
            assert result.returncode == 2 and "2026-02-30" in result.stderr, describe_result(result)
            assert "00441" not in result.stderr and "year=2026" in result.stderr
            assert ("file 2, " in result.stderr) == (path == f"by_{column}")


def test_study_marks_rows_that_are_the_claim_of_their_owner(network):
    sql = "SELECT owner_id, COUNT(DISTINCT patient_id) AS patients FROM records GROUP BY owner_id"
    network.create(owner_count=3)
    for name, patient_count in [("o0", 1000), ("o1", 20), ("o2", 20)]:
        network.run_as(name, "owner", "announce", "patient_id")
        rows = [{"patient_id": f"P{index}", "sex": "F"} for index in range(patient_count)]
        network.ingest_rows(name, rows)
    network.create_pin()
    assert "own claim" in network.run_study([sql], "results", 120).stderr
    flags = ["--trust=alice/trust.toml", "--format=csv"]
    assert "own claim" in network.run_command("verify", *flags, "results/study.vfq").stderr


def test_max_attributes_exempts_no_filter_of_a_plain_count(network):
    def get_exit_code(condition):
        sql = f"SELECT sex, COUNT(*) FROM records WHERE {condition} GROUP BY sex"
        return network.run_query(sql).returncode

    network.create()
    network.run_as("o0", "owner", "announce", "patient_id")
    row = {"sex": "F", "days_supply": 50, "service_date": "2026-01-01"}
    network.ingest_rows("o0", [row | {"patient_id": f"P{index}"} for index in range(40)])
    path = network.get_config("o0")
    path.write_text(path.read_text().replace("[disclosure]", "[disclosure]\nmax_attributes = 1"))
    network.restart_server("o0")
    sql = "SELECT sex, SUM(days_supply) FROM records GROUP BY sex"
    network.require_answer(sql, "--min-cell-count=11")
    assert get_exit_code("service_date <> '1970-01-01'") == 3
    assert get_exit_code("days_supply <> 0") == 3
    network.ingest_rows("o0", [row | {"patient_id": "", "service_date": "2026-01-02"}])
    assert get_exit_code("days_supply <> 0") == 3


def test_masked_sum_of_owner_ids_rests_on_owners_other_than_0(network):
    network.create(owner_count=2)
    for name, keys in [("o0", range(40)), ("o1", [0, 0, 0, *range(20)])]:
        network.run_as(name, "owner", "announce", "patient_id")
        rows = [{"patient_id": f"P{key}", "age": index} for index, key in enumerate(keys)]
        network.ingest_rows(name, rows)
    sql = "SELECT SUM(owner_id) FILTER (WHERE age < 3 OR owner_id = 0), SUM(owner_id) FROM records"
    assert network.require_answer(sql, "--min-cell-count=11")["rows"] == [[None, 23]]


def test_mask_excludes_no_owner_with_unkeyed_rows_or_without_rows(network):
    network.create(owner_count=3)
    row = {"sex": "F", "age": 50}
    network.run_as("o0", "owner", "announce", "patient_id")
    keys = [f"P{index}" for index in range(40)] + [""]
    network.ingest_rows("o0", [row | {"patient_id": key} for key in keys])
    network.ingest_rows("o1", [row] * 20)
    for name in ["o0", "o1", "o2"]:
        path = network.get_config(name)
        limit = "[disclosure]\nmax_attributes = 1"
        path.write_text(path.read_text().replace("[disclosure]", limit))
        network.restart_server(name)
    sql = "SELECT sex, SUM(age) FROM records GROUP BY sex"
    for flags in [[], ["--min-cell-count=11"]]:
        answer = network.require_answer(sql, *flags)
        assert (answer["rows"], answer["excluded"]) == ([["F", 3050]], [])


def test_mask_changes_no_value_or_owner_under_disclosure_limits(network):
    network.create(owner_count=3)
    row = {"sex": "F", "service_date": "2026-01-01"}
    rows = [row | {"age": index % 6, "days_supply": index % 5} for index in range(120)]
    network.run_as("o2", "owner", "announce", "patient_id")
    network.ingest_rows("o0", rows)
    network.ingest_rows("o1", rows)
    network.ingest_rows("o2", [row | {"patient_id": f"P{key}"} for key, row in enumerate(rows)])
    for name, old_text, new_text in [
        ("o1", "allow_single_age = true", "allow_single_age = false"),
        ("o2", "[disclosure]", "[disclosure]\nmax_attributes = 1"),
    ]:
        path = network.get_config(name)
        path.write_text(path.read_text().replace(old_text, new_text))
        network.restart_server(name)
    for outputs, condition, excluded_count in [
        ("SUM(age)", "age < 3", 0),
        ("AVG(age)", "age < 3 AND service_date = '2026-01-01'", 1),
        ("AVG(age)", "age IS NOT NULL AND sex = 'F'", 0),
        ("AVG(age), AVG(days_supply)", "age IS NOT NULL AND sex = 'F'", 1),
        ("AVG(age), AVG(days_supply)", "age IS NOT NULL AND days_supply <> 0", 0),
        ("AVG(age), AVG(days_supply)", "sex = 'F'", 0),
    ]:
        query = [f"SELECT {outputs} FROM records WHERE {condition}", "--min-coverage=0.3"]
        unmasked = network.require_answer(*query)
        masked = network.require_answer(*query, "--min-cell-count=11")
        assert len(unmasked["excluded"]) == excluded_count, query
        assert (masked["rows"], masked["excluded"]) == (unmasked["rows"], unmasked["excluded"])


def test_later_mask_hides_one_unkeyed_amount_among_zeros(network):
    network.create()
    network.ingest_rows("o0", [{"dispense_amount": amount} for amount in [0] * 40 + [900]])
    network.require_answer("SELECT SUM(dispense_amount), COUNT(*) FROM records", "--save=sum.vfq")
    flags = ["--trust=alice/trust.toml", "--format=csv", "--min-cell-count=11"]
    result = network.run_command("verify", *flags, "sum.vfq")
    assert result.stdout.splitlines()[-1] == "NA,41"
    assert "run it again with the mask" in result.stderr
