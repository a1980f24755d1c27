"""Open bugs that show under load or with large results."""

import json
import os
import signal
import threading

import vfq

from . import declare_issue
from .network import COUNT_SQL


def start_cluster(network, *flags):
    """Starts simulated owners, whose 20,000 diagnosis codes follow Zipf's law."""
    codes = (f"{chr(65 + n % 20)}{n // 20 % 100:02}.{n // 2000}" for n in range(20_000))
    lines = (f"{code},{10**7 // rank}\n" for rank, code in enumerate(codes, 1))
    network.write_file("codes.csv", "code,weight\n" + "".join(lines))
    network.callback(network.run_command, "cluster", "down", "--dir=net", check=False)
    flags += ("--diagnosis-codes=codes.csv", "--certifiers=0", "--registry-nodes=3", "--no-audit")
    network.run_command("cluster", "up", "--dir=net", *flags)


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
