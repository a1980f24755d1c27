"""Tests that are slow or need a quiet machine. They run with VFQ_TEST_ON_REQUEST=1 and a release
build in VFQ_TEST_BINARY."""

import json
import os
import signal
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import psycopg
import pytest
import vfq
from known_issues.load import start_cluster
from known_issues.network import COUNT_SQL, HTTP_PORT_OFFSET, Network
from known_issues.slow_links import TABLE_SQL, create_slow_network

pytestmark = pytest.mark.skipif(
    os.environ.get("VFQ_TEST_ON_REQUEST") != "1", reason="slow, or needs a quiet machine"
)


@pytest.fixture
def network():
    with TemporaryDirectory(prefix="vfq-") as directory, Network(Path(directory)) as network:
        yield network


def test_large_results_do_not_delay_the_counts_of_their_session(network):
    start_cluster(network, "--owners=80", "--rows=200000..200000", "--wan")
    tables = [
        {
            "at_ms": 100 * index,
            "analyst": 0,
            "class": "table",
            "sql": "SELECT diagnosis_code, sex, COUNT(*) FROM records "
            f"WHERE dispense_amount IS NULL OR dispense_amount <> {index + 1} GROUP BY 1, 2",
        }
        for index in range(110)
    ]
    counts = [
        {
            "at_ms": 250 * age,
            "analyst": 0,
            "class": "count",
            "sql": f"{COUNT_SQL} WHERE age >= {age}",
        }
        for age in range(60)
    ]
    queries = sorted(tables + counts, key=lambda query: query["at_ms"])
    network.write_file("workload.jsonl", "".join(json.dumps(query) + "\n" for query in queries))
    flags = ["--dir=net", "--workload=workload.jsonl", "--checks=0", "--print-samples"]
    samples = list(map(json.loads, network.run_command("bench", *flags).stdout.splitlines()))
    assert [sample for sample in samples if "failed" in sample["outcome"]] == []
    verified = [sample for sample in samples if "verified" in sample["outcome"]]
    latencies = [sample["latency_ms"] for sample in verified if sample["class"] == "count"]
    assert len(latencies) == len(counts) and max(latencies) <= 5000
    # A table's row proofs take 7 s to verify, so most tables are refused.
    assert sum(sample["class"] == "table" for sample in verified) >= 5


def test_first_batch_on_a_slow_link_waits(network):
    create_slow_network(network, 2, "proxy", table_seconds=3.5)
    address, table_count = network.start_proxy(), 8

    def run_query(index):
        with psycopg.connect(address, autocommit=True) as connection:
            connection.execute("SET vfq.max_unproved_share = 1")
            connection.execute(TABLE_SQL.format(index + 1))

    with ThreadPoolExecutor(table_count) as executor:
        futures = [executor.submit(run_query, index) for index in range(table_count)]
    assert [error for future in futures if (error := future.exception())] == []


def test_most_frequent_codes_do_not_download_every_cell(network):
    """The target of 10 MB from 4,000 owners is 2.5 kB for each."""

    def run_query(sql):
        # Without row proofs, which a network of 4,000 owners would rarely need.
        flags = ["--config=net/analyst.toml", "--format=json", "--max-unproved-share=1"]
        return json.loads(network.run_command("query", *flags, sql).stdout)

    # The smallest network with hints. At 4,000 owners, their sample is under 1%.
    owner_count, sample_count = 16, 2
    start_cluster(network, f"--owners={owner_count}", "--rows=2000000..3000000")
    sql = (
        "SELECT diagnosis_code, COUNT(*) FROM records "
        "WHERE diagnosis_code IS NOT NULL AND sex = 'F' GROUP BY 1 ORDER BY 2 DESC, 1"
    )
    all_codes, answer = run_query(sql), run_query(f"{sql} LIMIT 10")
    assert answer["rows"] == all_codes["rows"][:10] and len(answer["included"]) == owner_count
    hint_bytes = all_codes["stats"]["answer_bytes"] * sample_count // owner_count
    assert answer["stats"]["answer_bytes"] - hint_bytes <= 2500 * owner_count


def test_finalize_reports_no_change_of_nan(network):
    network.create(certifier_count=3, owner_count=2, period_seconds=10)
    network.ingest_rows("o0", [{"diagnosis_code": "E11.9", "sex": "F"}] * 40)
    network.ingest_rows("o1", [{"diagnosis_code": "I10", "sex": "F"}] * 40)
    sql = (
        "SELECT COUNT(*) AS n, COUNT(*) FILTER (WHERE sex = 'U') / "
        "COUNT(*) FILTER (WHERE sex = 'M') AS rate FROM records WHERE diagnosis_code LIKE 'E11%'"
    )
    flags = ["--min-coverage=0.4", "--grace-period-ms=5000", "--save-pending=answer.vfq"]
    committed = network.require_answer(sql, *flags)
    network.stop_processes("o1", signal_number=signal.SIGKILL)
    result = network.run_as("alice", "finalize", "--timeout=30", "--format=json", "answer.vfq")
    certified = json.loads(result.stdout)
    assert [owner["reason"] for owner in certified["excluded"]] == ["uncertified"]
    assert certified["rows"] == committed["rows"]
    assert not certified["values_changed"]


def test_queries_succeed_after_the_clock_of_the_leader_is_set_back(network):
    library, source = network.directory / "wall_clock.so", Path(__file__).with_name("wall_clock.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    clock_files = {name: network.directory / f"{name}.clock" for name in ("r0", "r1", "r2")}
    for name, path in clock_files.items():
        path.write_bytes(bytes(24))
        network.environments[name] = {"LD_PRELOAD": str(library), "WALL_CLOCK_FILE": str(path)}
    analysts = [f"analyst{index}" for index in range(6)]
    network.create(3, coordinator_count=3, owner_count=6, analysts=analysts)
    network.ingest_claims(100)
    sessions = [network.enter_context(vfq.connect(network.get_config(name))) for name in analysts]

    def set_leader_clock_back():
        (path,) = (
            path
            for name, path in clock_files.items()
            if json.loads(network.fetch_page(name, HTTP_PORT_OFFSET, "/status"))["role"] == "leader"
        )
        with path.open("r+b") as file:
            file.write(struct.pack("q", -60 * 10**9))

    def run_query(index):
        sql = f"{COUNT_SQL} WHERE dispense_amount > {index / 100}"
        sessions[index % len(sessions)].query(sql, cross_check=False)

    query_rate, start_time, futures = 150, time.monotonic(), []
    with ThreadPoolExecutor(10 * query_rate) as executor:
        for index in range(27 * query_rate):
            time.sleep(max(0, start_time + index / query_rate - time.monotonic()))
            if index == 5 * query_rate:
                set_leader_clock_back()
            futures.append(executor.submit(run_query, index))
    errors = [
        (index, error) for index, future in enumerate(futures) if (error := future.exception())
    ]
    assert not errors, f"{len(errors)} of {len(futures)} queries failed: {errors[0]}"
