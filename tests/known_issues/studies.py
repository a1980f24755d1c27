"""Open bugs of studies and pins."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb

from . import declare_issue
from .network import COUNT_SQL, describe_result, map_concurrently, poll_until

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


def create_pinned_network(network, row_count, **options):
    network.create(**{"certifier_count": 3, "owner_count": 3, "period_seconds": 3} | options)
    network.ingest_claims(row_count)
    network.create_pin()


def check_study(network, statements, is_divided, timeout_seconds):
    """Runs `statements` as one study, or with `is_divided` as two."""
    half_count = len(statements) // 2
    parts = [statements[:half_count], statements[half_count:]] if is_divided else [statements]
    for index, part in enumerate(parts):
        result = network.run_study(part, f"results{index}", timeout_seconds)
        if result.returncode != 0:
            break
    return result.returncode == 0, describe_result(result)


@declare_issue(r"exit code 5", on_request="slow")
def known_issue_study_resumes_after_its_period_has_expired(network, is_control):
    """A resumed study reuses results of a period whose attestations the registry refuses."""
    create_pinned_network(network, 500)
    network.stop_processes("k0")
    assert network.run_study([COUNT_SQL], "results", 5).returncode == 5
    time.sleep(0 if is_control else 65)
    network.start_servers("k0")
    assert network.run_study([COUNT_SQL], "other", 60).returncode == 0
    result = [network.run_study([COUNT_SQL], "results", 30) for _ in range(2)][-1]
    return result.returncode == 0, describe_result(result)


@declare_issue(r"exit code 5", on_request="slow")
def known_issue_study_resumes_after_a_certifier_rotation(network, is_control):
    """An attestation counts only under the certifier's key at the study's last checkpoint."""
    create_pinned_network(network, 100, certifier_count=5, owner_count=4)
    statements = [COUNT_SQL, f"{COUNT_SQL} WHERE age >= 65"]
    network.stop_processes("o3")
    with ThreadPoolExecutor() as executor:
        first_run = executor.submit(network.run_study, statements, "results", 40)
        # A period closes at most 10 s after its end.
        time.sleep(20)
        (network.restart_server if is_control else network.rotate_key)("k0")
        network.start_servers("o3")
        first_run.result()
    result = [network.run_study(statements, "results", 25) for _ in range(2)][-1]
    assert network.run_study(statements, "other", 40).returncode == 0
    return result.returncode == 0, describe_result(result)


@declare_issue(r"exit code 5: .*0 \(rate_limit\)", on_request="slow")
def known_issue_study_passes_the_scan_limit_of_an_owner(network, is_control):
    """The owner admits all 64 scans of a batch or none, and saves one minute's allowance."""
    create_pinned_network(network, 100)
    network.set_owner_limit("o0", "analyst_scans_per_minute", 60)
    statements = [f"{COUNT_SQL} WHERE dispense_amount > {index}" for index in range(64)]
    return check_study(network, statements, is_control, 45)


@declare_issue(r"exit code 5: .*0 \(\w+_limit\)", on_request="slow")
def known_issue_study_passes_the_upload_limit_of_an_owner(network, is_control):
    """Each retry asks for every scan, so the owner spends its allowance on the first ones again."""
    create_pinned_network(network, 4000)
    network.set_owner_limit("o0", "upload_bytes_per_second", 20000)
    statements = [
        "SELECT diagnosis_code, COUNT(*), SUM(dispense_amount) FROM records "
        f"WHERE dispense_amount > {index} GROUP BY 1"
        for index in range(40)
    ]
    return check_study(network, statements, is_control, 60)


@declare_issue(r"^0 scans", on_request="slow")
def known_issue_large_owner_answers_a_study_of_cohorts(network, is_control):
    """A batch has 64 statements whatever their cost, and the owner abandons a lane after 5 s."""
    network.create(owner_count=2)
    for name, row_count in [("o0", 8_000_000), ("o1", 1000)]:
        path = network.directory / f"{name}.parquet"
        with duckdb.connect() as connection:
            connection.execute(f"COPY ({ROWS_SQL.format(row_count)}) TO '{path}'")
        network.run_as(name, "owner", "announce", "patient_id")
        network.run_as(name, "owner", "ingest", path)
    network.create_pin()
    statements = [COHORT_SQL.format(index) for index in range(8 if is_control else 64)]
    network.write_file("study.sql", ";\n".join(statements))
    flags = [f"--config={network.get_config('alice')}", "--pin=study", "--timeout=45"]
    study = network.start_process("study", "study", *flags, "--output=results", "study.sql")
    poll_until(lambda: network.list_answered_scans("o0") or study.poll() is not None, 90, 1)
    scan_count = len(network.list_answered_scans("o0"))
    assert scan_count or study.poll() == 5, network.read_log("study")
    return scan_count > 0, f"{scan_count} scans answered; {network.read_log('study')[-400:]}"


@declare_issue(r"exit code 5: .*at a pin", on_request="slow")
def known_issue_eight_pins_take_turns_within_the_timeout(network, is_control):
    """An owner keeps a busy pin loaded for 30 s, and admits one waiting pin for each eviction."""
    pins = [f"pin{index}" for index in range(3 if is_control else 8)]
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
    return not failures, f"{len(failures)} of {len(results)} queries failed: {failures[:1]}"


@declare_issue(r"exit code 5: .*groups", on_request="slow")
def known_issue_large_certified_study_has_a_summary(network, is_control):
    """Certifiers verify at most 2^22 groups in all scans of a file, before HAVING and LIMIT."""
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
        for index in range(60 if is_control else 600)
    ]
    assert network.run_study(statements, "results", 600).returncode == 0
    flags = ["--min-cell-count=2", "--output=summary.vfq"]
    result = network.run_as("alice", "summarize", *flags, "results/study.vfq", check=False)
    return result.returncode == 0, describe_result(result)
