"""Studies finish, and pending answers become Certified, despite limits, outages and rotations."""

import os
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import duckdb
import pytest
import vfq
from harness import TIMEOUT_SECONDS
from known_issues.network import COUNT_SQL, Network, describe_result, map_concurrently, poll_until
from known_issues.slow_links import TABLE_SQL, create_slow_network

on_request = pytest.mark.skipif(
    os.environ.get("VFQ_TEST_ON_REQUEST") != "1", reason="slow, or needs a quiet machine"
)

BY_SEX_SQL = "SELECT sex, COUNT(*) AS n FROM records GROUP BY sex"
ROWS_SQL = """
    SELECT DATE '2017-01-01' + (hash(i, 1) % 3650)::INT AS service_date,
        'EIJKM'[1 + (hash(i, 2) % 5)::INT] || lpad((hash(i, 3) % 90)::TEXT, 2, '0')
            AS diagnosis_code,
        ((hash(i, 4) % 50000) / 100)::DECIMAL(9, 2) AS dispense_amount,
        1 + (hash(i, 5) % ({0} // 20))::BIGINT AS patient_id
    FROM range({0}) AS numbers(i)"""
COHORT_SQL = """
    SELECT COUNT(*) FROM (
        SELECT patient_id FROM records WHERE patient_id IS NOT NULL GROUP BY patient_id
        HAVING COUNT(DISTINCT service_date) FILTER (WHERE dispense_amount > {}) >= 2
            AND COUNT(DISTINCT diagnosis_code) >= 3
            AND COUNT(*) FILTER (WHERE diagnosis_code LIKE 'E11%') = 0) AS cohort"""


@pytest.fixture
def network():
    with TemporaryDirectory(prefix="vfq-") as directory, Network(Path(directory)) as network:
        yield network


def create_pinned_network(network, row_count, **options):
    network.create(**{"certifier_count": 3, "owner_count": 3, "period_seconds": 3} | options)
    network.ingest_claims(row_count)
    network.create_pin()


def require_study(network, statements, timeout_seconds=TIMEOUT_SECONDS):
    result = network.run_study(statements, "results", timeout_seconds)
    assert result.returncode == 0, describe_result(result)
    return result.stdout


def count_answers(network, name):
    """Returns how often the owner has answered each scan."""
    return Counter(line.split(",", 5)[5] for line in network.list_answered_scans(name))


def test_study_passes_the_scan_limit_and_the_upload_limit_of_owners(network):
    create_pinned_network(network, 4000)
    network.set_owner_limit("o0", "analyst_scans_per_minute", 36)
    network.set_owner_limit("o1", "upload_bytes_per_second", 20000)
    statements = [
        "SELECT diagnosis_code, COUNT(*), SUM(dispense_amount) FROM records "
        f"WHERE dispense_amount > {index} GROUP BY 1"
        for index in range(40)
    ]
    assert require_study(network, statements).startswith("40 of 40 tables are Certified")
    assert len(count_answers(network, "o1")) == 40


def test_resumed_study_asks_only_for_missing_results(network):
    create_pinned_network(network, 100)
    statements = [COUNT_SQL, BY_SEX_SQL]
    network.stop_processes("o2")

    def has_asked_other_owners():
        result = network.run_study(statements, "results", 5)
        assert result.returncode == 5, describe_result(result)
        return "s: 2 (" in result.stderr

    assert poll_until(has_asked_other_owners, TIMEOUT_SECONDS)
    # It refuses every further scan.
    network.set_owner_limit("o0", "analyst_scans_per_minute", 0)
    network.start_servers("o2")
    assert require_study(network, statements).startswith("2 of 2 tables are Certified")
    assert (network.directory / "results/table-0001.csv").read_text().split()[1] == "300"
    assert not (network.directory / "results/progress.vfq").exists()


def test_study_asks_again_for_what_a_replaced_certifier_key_has_attested(network):
    create_pinned_network(network, 100)
    network.stop_processes("o2")

    def has_attested():
        return "vfq_certifier_attestations_total" in network.fetch_page("k0", 2, "/metrics")

    with ThreadPoolExecutor() as executor:
        study = executor.submit(require_study, network, [COUNT_SQL, BY_SEX_SQL])
        assert poll_until(has_attested, TIMEOUT_SECONDS)
        network.rotate_key("k0")
        network.start_servers("o2")
        assert study.result().startswith("2 of 2 tables are Certified")


def test_study_asks_again_for_the_results_of_a_waived_period(network):
    create_pinned_network(network, 100)
    network.stop_processes("k0")

    def has_all_results():
        assert network.run_study([COUNT_SQL], "results", 2).returncode == 5
        return (network.directory / "results/pending.vfq").exists()

    assert poll_until(has_all_results, TIMEOUT_SECONDS)
    network.run_steward("waive-period", "1")
    network.start_servers("k0")
    network.wait_until_ready("k0")
    # The results expire only 60 s after their period.
    assert require_study(network, [COUNT_SQL], 45).startswith("1 of 1 tables are Certified")


def test_study_names_the_statement_that_an_owner_declines(network):
    create_pinned_network(network, 100, certifier_count=0)
    path = network.get_config("o1")
    path.write_text(path.read_text().replace("max_dimensions = 5", "max_dimensions = 1"))
    network.restart_server("o1")
    declined_sql = "SELECT sex, payer, COUNT(*) FROM records GROUP BY sex, payer"
    statements = [COUNT_SQL, BY_SEX_SQL, declined_sql, f"{COUNT_SQL} WHERE age > 3"]
    result = network.run_study(statements, "results", TIMEOUT_SECONDS)
    assert result.returncode == 3, describe_result(result)
    assert f"statement 3 ({declined_sql}): " in result.stderr
    assert "forbid the statement: 1;" in result.stderr


def test_analyst_finalizes_a_file_after_its_key_rotation(network):
    network.create(certifier_count=3, period_seconds=3, analysts=["alice", "bob"])
    network.ingest_claims(500)
    network.require_answer(COUNT_SQL, "--save-pending=answer.vfq")
    network.rotate_key("alice")
    other = network.run_as("bob", "finalize", "answer.vfq", check=False)
    assert other.returncode == 2 and "only the analyst who signed" in other.stderr
    network.run_as("alice", "finalize", f"--timeout={TIMEOUT_SECONDS}", "answer.vfq")
    [answer] = vfq.verify(network.directory / "answer.vfq", network.directory / "bob/trust.toml")
    assert (answer.to_scalar(), answer.assurance) == (500, "certified")


def test_pending_answer_of_a_closed_period_is_certified_after_a_recovery(network):
    network.create(certifier_count=3, owner_count=2, period_seconds=10)
    network.ingest_claims(100)

    def has_stopped_within_period():
        period = time.time() // 10
        network.require_answer(COUNT_SQL, "--save-pending=answer.vfq")
        network.stop_processes("o1")
        if not (is_in_time := time.time() // 10 == period):
            network.start_servers("o1")
        return is_in_time

    def has_closed_period():
        directories = [network.directory / f"k{index}/data/periods" for index in range(3)]
        return all(any(directory.iterdir()) for directory in directories)

    assert poll_until(has_stopped_within_period, TIMEOUT_SECONDS)
    assert poll_until(has_closed_period, TIMEOUT_SECONDS)
    network.run_steward("recover")
    network.start_servers("o1")
    network.run_as("alice", "finalize", "--timeout=60", "answer.vfq")
    [answer] = vfq.verify(network.directory / "answer.vfq", network.directory / "alice/trust.toml")
    assert (answer.to_scalar(), answer.assurance) == (200, "certified")


def test_certified_statement_of_a_group_is_saved_without_the_others(network):
    create_pinned_network(network, 2000, owner_count=1)
    statements = [TABLE_SQL.format(0), COUNT_SQL]
    paths = [network.directory / name for name in ("group.vfq", "count.vfq")]
    with vfq.connect(network.get_config("alice"), pin="study") as session:
        group = session.query_group(statements, max_unproved_share=1)
        certified = group[1].finalize(timeout=TIMEOUT_SECONDS)
        certified.save(paths[0], include_group=True)
        certified.save(paths[1])
    [answer] = vfq.verify(paths[1], network.directory / "alice/trust.toml")
    assert (answer.sql, answer.to_scalar(), answer.assurance) == (COUNT_SQL, 2000, "certified")
    # Each of the other statement's 2,000 cells takes several bytes.
    assert paths[0].stat().st_size - paths[1].stat().st_size > 6000


@on_request
def test_study_resumes_after_its_period_has_expired(network):
    create_pinned_network(network, 500)
    network.stop_processes("k0")
    assert network.run_study([COUNT_SQL], "results", 5).returncode == 5
    time.sleep(65)
    network.start_servers("k0")
    network.wait_until_ready("k0")
    require_study(network, [COUNT_SQL], 30)


@on_request
def test_large_owner_answers_a_study_of_cohorts(network):
    network.create(owner_count=2)
    for name, row_count in [("o0", 8_000_000), ("o1", 1000)]:
        path = network.directory / f"{name}.parquet"
        with duckdb.connect() as connection:
            connection.execute(f"COPY ({ROWS_SQL.format(row_count)}) TO '{path}'")
        network.run_as(name, "owner", "announce", "patient_id")
        network.run_as(name, "owner", "ingest", path)
    network.create_pin()
    statements = [COHORT_SQL.format(index) for index in range(64)]
    network.write_file("study.sql", ";\n".join(statements))
    flags = [f"--config={network.get_config('alice')}", "--pin=study", "--timeout=45"]
    study = network.start_process("study", "study", *flags, "--output=results", "study.sql")
    poll_until(lambda: network.list_answered_scans("o0") or study.poll() is not None, 90, 1)
    assert network.list_answered_scans("o0"), network.read_log("study")


@on_request
def test_result_of_one_owner_arrives_at_a_pin_on_a_slow_link(network):
    create_slow_network(network, 1, "query", table_seconds=15)
    network.create_pin()
    flags = ["--pin=study", "--max-unproved-share=1", "--timeout=60", "--format=csv"]
    flags.append(f"--config={network.get_config('alice')}")
    exit_code = network.start_process("query", "query", *flags, TABLE_SQL.format(0)).wait()
    assert exit_code == 0, network.read_log("query")[-400:]


@on_request
def test_eight_pins_take_turns_within_the_timeout(network):
    pins = [f"pin{index}" for index in range(8)]
    network.create(3, coordinator_count=2, owner_count=4, analysts=pins)
    for seed, pin in enumerate([*pins, None, None, None]):
        network.ingest_claims(100, seed)
        if pin:
            network.create_pin(pin)
    # Owners serve a replaced version for 60 s without loading it. A restart after 10 s ends that.
    time.sleep(11)
    map_concurrently(network.restart_server, network.list_parties("owner"))
    deadline, results, failures = time.monotonic() + 100, [], []

    def run_queries(pin):
        while time.monotonic() < deadline and not failures:
            sql = f"{COUNT_SQL} WHERE dispense_amount > {len(results) / 100}"
            result = network.run_query(sql, f"--pin={pin}", "--timeout=50", analyst=pin)
            results.append(result)
            if result.returncode != 0:
                failures.append(describe_result(result))
            time.sleep(0.3)

    map_concurrently(run_queries, pins)
    assert failures == []


@on_request
def test_large_certified_study_has_a_summary(network):
    """Its scans have over 2^22 groups in all."""
    network.create(certifier_count=3, owner_count=2, period_seconds=20)
    draw = random.Random(1).randrange
    rows = [
        {
            "diagnosis_code": f"{'EFGIJKMN'[draw(8)]}{draw(100):02}.{draw(10)}",
            "dispense_amount": f"{draw(100, 50_000) / 100:.2f}",
        }
        for _ in range(30_000)
    ]
    for name in ("o0", "o1"):
        network.ingest_rows(name, rows)
    network.create_pin()
    statements = [
        "SELECT diagnosis_code, COUNT(*) AS n FROM records "
        f"WHERE dispense_amount > {1 + index / 100:.2f} GROUP BY 1 ORDER BY n DESC LIMIT 10"
        for index in range(600)
    ]
    require_study(network, statements, 600)
    network.run_as("alice", "summarize", "--output=summary.vfq", "results/study.vfq")
