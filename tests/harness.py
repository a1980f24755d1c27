"""Runs the `vfq` binary, a cluster and proxies for the tests of the analysts' interfaces."""

import json
import os
import re
import signal
import subprocess
import time
from contextlib import contextmanager
from datetime import date
from decimal import Decimal
from pathlib import Path

VFQ = os.environ.get("VFQ_TEST_BINARY", Path(__file__).parents[1] / "target/debug/vfq")
# Far above any expected wait, so that a loaded machine does not fail a test.
JDBC_DRIVER = os.environ.get("VFQ_TEST_JDBC_DRIVER", "/usr/share/java/postgresql.jar")
TIMEOUT_SECONDS = 120

# Of the 24 owners, one is offline. The default threshold of 0.95 needs all of the others.
CLINIC_ID = 22
OFFLINE_ID = 23
OFFLINE_REGION = "<i>far</i>\u202e"
MARKUP = "<img src=x onerror=alert(1)>"
FORMULA = "=1+1"
REVERSING_TEXT = "a\u202eb"
QUOTED_TEXT = "x' OR '1'='1"
CLINIC_ROWS = f"""\
service_date,dispense_amount,ward,cost,urgent
1999-12-31,0.10,{FORMULA},9000000000,true
1999-12-31,0.20,{FORMULA},9000000001,true
2026-02-28,-12345.67,{MARKUP},-1,false
,,{REVERSING_TEXT},,
,,{QUOTED_TEXT},,
"""

BY_SEX = "SELECT sex, COUNT(*) AS n FROM records WHERE sex IS NOT NULL GROUP BY sex"
BY_WARD = f"SELECT ward, COUNT(*) AS n FROM records WHERE owner_id = {CLINIC_ID} GROUP BY ward"
ALL_TYPES = (
    "SELECT service_date, COUNT(*) AS n, SUM(dispense_amount) AS total, "
    "AVG(dispense_amount) AS mean, SUM(cost) AS cost, urgent, owner_kind "
    f"FROM records WHERE owner_id = {CLINIC_ID} GROUP BY ALL"
)
ALL_TYPES_ROWS = [
    (date(1999, 12, 31), 2, Decimal("0.30"), 0.15, 18_000_000_001, True, "clinic"),
    (date(2026, 2, 28), 1, Decimal("-12345.67"), -12345.67, -1, False, "clinic"),
    (None, 2, None, None, None, None, "clinic"),
]


def run_program(*arguments, check=True, **options):
    result = subprocess.run(
        arguments,
        capture_output=True,
        encoding="utf-8",
        timeout=TIMEOUT_SECONDS,
        check=False,
        **options,
    )
    assert not check or result.returncode == 0, result.stderr
    return result


def run_psql(uri, *commands, check=True):
    flags = [f"--command={command}" for command in commands]
    return run_program("psql", "--no-psqlrc", "--quiet", "--csv", uri, *flags, check=check)


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.02)


def is_paused(pid):
    """Returns whether SIGSTOP has taken effect, which happens some time after `os.kill` returns."""
    return "State:\tT" in Path(f"/proc/{pid}/status").read_text()


def build_selective_sql(category):
    """Returns a statement that selects few rows."""
    return (
        f"SELECT COUNT(*) FROM records WHERE diagnosis_code LIKE '{category}%' AND sex = 'F' "
        "AND payer = 'medicare' AND care_setting = 'inpatient' AND days_supply > 3 "
        "AND service_date < '2023-05-17'"
    )


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.config = directory / "analyst.toml"
        self.trust = directory / "trust.toml"

    def start(self):
        self.run_command(
            "up", "--owners=22", "--rows=1000..2000", "--registry-nodes=1", "--analysts=1"
        )
        self.run_command("add-owner", "clinic", "--kind=clinic")
        self.run_command("add-owner", "offline", "--region", OFFLINE_REGION)
        self.run_owner_command("clinic", "announce", "ward", "--type=category")
        self.run_owner_command("clinic", "announce", "urgent", "--type=boolean")
        self.run_owner_command(
            "clinic", "announce", "cost", "--type=integer", "--min=-1", "--max=9999999999"
        )
        for name, rows in [("clinic", CLINIC_ROWS), ("offline", "age\n40\n41\n")]:
            path = self.directory / f"{name}.csv"
            path.write_text(rows, encoding="utf-8")
            self.run_owner_command(name, "ingest", path)
        os.kill(self.find_pids("offline")[0], signal.SIGKILL)
        self.wait_until_answering()

    def run_command(self, *arguments):
        return run_program(VFQ, "cluster", *arguments, "--dir", self.directory)

    def run_owner_command(self, name, *arguments):
        return run_program(VFQ, "owner", *arguments, "--config", self.directory / f"{name}.toml")

    def run_query(self, *arguments, check=True):
        return run_program(VFQ, "query", "--config", self.config, *arguments, check=check)

    def verify_answer(self, path, output_format):
        return run_program(
            VFQ, "verify", "--trust", self.trust, "--format", output_format, path
        ).stdout

    def find_pids(self, prefix):
        processes = json.loads(self.run_command("status", "--format=json").stdout)["processes"]
        return [process["pid"] for process in processes if process["name"].startswith(prefix)]

    def wait_until_answering(self):
        wait_until(lambda: self.run_query(BY_SEX, check=False).returncode == 0)

    @contextmanager
    def pause_processes(self, prefix):
        """Pauses the processes whose name has `prefix`, and yields a function that resumes them."""
        pids = self.find_pids(prefix)

        def send_signal(number):
            for pid in pids:
                os.kill(pid, number)

        send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: all(map(is_paused, pids)))
            yield lambda: send_signal(signal.SIGCONT)
        finally:
            send_signal(signal.SIGCONT)
            self.wait_until_answering()


class Proxy:
    def __init__(self, config, banner, pid):
        self.banner, self.pid = banner, pid
        self.postgres_port, self.console_port = map(int, re.findall(r"127\.0\.0\.1:(\d+)", banner))
        self.token = config.with_suffix(".token").read_text().strip()
        self.uri = f"postgresql://analyst:{self.token}@127.0.0.1:{self.postgres_port}/vfq"
        self.console_url = f"http://127.0.0.1:{self.console_port}/"

    def build_odbc_string(self, variant):
        return (
            f"Driver=PostgreSQL {variant};Server=127.0.0.1;Port={self.postgres_port};"
            f"Database=vfq;Uid=analyst;Pwd={self.token}"
        )


@contextmanager
def start_proxy(config, *flags, **options):
    command = [VFQ, "proxy", "--config", config, "--postgres-port=0", "--console-port=0", *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, **options) as process:
        try:
            yield Proxy(config, "".join(process.stdout.readline() for _ in range(3)), process.pid)
        finally:
            process.terminate()
    assert process.returncode == 0
