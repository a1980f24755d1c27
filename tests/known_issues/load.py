"""Open bugs that show under load or with large results."""

import json
import os
import signal
import struct
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import vfq

from . import declare_issue
from .network import COUNT_SQL, HTTP_PORT_OFFSET

QUERY_RATE = 150


def start_cluster(network, *flags):
    """Starts simulated owners, whose 20,000 diagnosis codes follow Zipf's law."""
    codes = (f"{chr(65 + n % 20)}{n // 20 % 100:02}.{n // 2000}" for n in range(20_000))
    lines = (f"{code},{10**7 // rank}\n" for rank, code in enumerate(codes, 1))
    network.write_file("codes.csv", "code,weight\n" + "".join(lines))
    network.callback(network.run_command, "cluster", "down", "--dir=net", check=False)
    flags += ("--diagnosis-codes=codes.csv", "--certifiers=0", "--registry-nodes=3", "--no-audit")
    network.run_command("cluster", "up", "--dir=net", *flags)


@declare_issue(r"^[1-9]\d* of \d+ queries failed", on_request="needs a quiet machine")
def known_issue_queries_succeed_after_the_clock_of_the_leader_is_set_back(network, is_control):
    """Coordinators take every checkpoint for a backlog, so the leader shrinks its window."""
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

    def set_clock_back():
        for name, path in clock_files.items():
            status = json.loads(network.fetch_page(name, HTTP_PORT_OFFSET, "/status"))
            if status["role"] == "leader" and not is_control:
                with path.open("r+b") as file:
                    file.write(struct.pack("q", -60 * 10**9))

    def run_query(index):
        sql = f"{COUNT_SQL} WHERE dispense_amount > {index / 100}"
        sessions[index % len(sessions)].query(sql, cross_check=False)

    threading.Timer(5, set_clock_back).start()
    start_time, futures = time.monotonic(), []
    with ThreadPoolExecutor(10 * QUERY_RATE) as executor:
        for index in range(27 * QUERY_RATE):
            time.sleep(max(0, start_time + index / QUERY_RATE - time.monotonic()))
            futures.append(executor.submit(run_query, index))
    assert not any(future.exception() for future in futures[: 4 * QUERY_RATE])
    futures = futures[17 * QUERY_RATE :]
    errors = [error for future in futures if (error := future.exception())]
    assert all(isinstance(error, vfq.Error) for error in errors)
    return not errors, f"{len(errors)} of {len(futures)} queries failed after 12 s: {errors[:1]}"


@declare_issue(r"'stalled'", on_request="needs a quiet machine")
def known_issue_owner_that_pauses_briefly_is_not_excluded(network, is_control):
    """A pause looks like a crash. The grace period is shortest if under 0.5% of owners are late."""
    start_cluster(network, "--owners=250", "--rows=100..100", "--analysts=1")
    network.run_command("cluster", "add-owner", "--dir=net", "clinic")
    path = network.write_file("rows.csv", "age\n40\n41\n")
    network.run_command("owner", "ingest", "--config=net/clinic.toml", path)
    status = json.loads(
        network.run_command("cluster", "status", "--dir=net", "--format=json").stdout
    )
    (pid,) = (process["pid"] for process in status["processes"] if process["name"] == "clinic")
    with vfq.connect(network.directory / "net/analyst.toml") as session:
        session.query(COUNT_SQL, cross_check=False)
        timer = threading.Timer(1, os.kill, [pid, signal.SIGCONT])
        if not is_control:
            os.kill(pid, signal.SIGSTOP)
        timer.start()
        answer = session.query(f"{COUNT_SQL} WHERE age > 40", cross_check=False)
        timer.join()
    return not answer.excluded, f"after a pause of 1 s, excluded {answer.excluded}"
