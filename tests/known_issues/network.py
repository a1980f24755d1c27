"""Builds the network of docs/deployment.md from separate processes."""

import csv
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from harness import TIMEOUT_SECONDS, VFQ

# Below the ephemeral ports, so that no outgoing connection takes the port of a stopped server.
PORT_RANGE = range(23000, 27000, 4)
METRICS_PORT_OFFSET, HTTP_PORT_OFFSET = 2, 3
COUNT_SQL = "SELECT COUNT(*) FROM records"
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def poll_until(predicate, timeout_seconds, interval_seconds=0.3):
    """Returns the first true result of `predicate`, or its last result after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result


def map_concurrently(function, items):
    with ThreadPoolExecutor(len(items)) as executor:
        return list(executor.map(function, items))


def generate_claims(row_count, seed=0):
    """Returns random rows, whose claim_id values are unique to `seed`."""
    draw = random.Random(seed).randrange
    return [
        {
            "claim_id": f"C{seed}-{index}",
            "service_date": f"{2017 + draw(9)}-{1 + draw(12):02}-{1 + draw(28):02}",
            "diagnosis_code": f"{'EIJKM'[draw(5)]}{draw(40):02}.{draw(10)}",
            "dispense_amount": f"{draw(50000) / 100:.2f}",
            "age": draw(100),
            "sex": "FM"[draw(2)],
        }
        for index in range(row_count)
    ]


def describe_result(result):
    lines = [line for line in result.stderr.splitlines() if not line.startswith("Waiting")]
    return f"exit code {result.returncode}: {' '.join(lines)}"


class Network(ExitStack):
    """Nodes r0.., coordinators c0.., certifiers k0.. and owners o0.., each with a directory."""

    def __init__(self, directory):
        super().__init__()
        self.directory, self.binary = directory, Path(VFQ).resolve()
        self.processes, self.roles, self.ports = {}, {"steward": "steward"}, {}
        self.environments, self.network_id = {}, None

    def allocate_ports(self):
        """Returns the first of four consecutive free ports."""
        for port in random.sample(PORT_RANGE, len(PORT_RANGE)):
            lock = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            try:
                # The UDP socket reserves the block against concurrent scenarios.
                lock.bind(("127.0.0.1", port))
                for offset in range(4):
                    with socket.socket() as probe:
                        # Like the servers, so that connections in TIME_WAIT occupy no port.
                        probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                        probe.bind(("127.0.0.1", port + offset))
            except OSError:
                lock.close()
                continue
            self.enter_context(lock)
            return port
        raise RuntimeError(f"no free ports in {PORT_RANGE}")

    def run_command(self, *arguments, check=True):
        command = [self.binary, *map(str, arguments)]
        result = subprocess.run(
            command, cwd=self.directory, capture_output=True, text=True, timeout=900, check=False
        )
        assert not check or result.returncode == 0, f"{arguments}: {describe_result(result)}"
        return result

    def run_as(self, name, *arguments, check=True):
        """Runs a command with the configuration of party `name`."""
        return self.run_command(*arguments, f"--config={self.get_config(name)}", check=check)

    def run_steward(self, *arguments, check=True):
        return self.run_as("steward", "steward", *arguments, check=check)

    def get_config(self, name):
        return self.directory / name / f"{self.roles[name]}.toml"

    def list_parties(self, *roles):
        return [name for name, role in self.roles.items() if role in roles]

    def write_file(self, name, text):
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
        return name

    def initialize_party(self, role, name):
        """Returns the name of the party's roster file."""
        self.roles[name], flags = role, []
        if role != "analyst" and name not in self.ports:
            self.ports[name] = self.allocate_ports()
        if role == "owner":
            flags = ["--kind=clinic", "--region=west"]
        elif role != "analyst":
            flags = [f"--address=127.0.0.1:{self.ports[name]}"]
        roster = self.run_command("party", "init", role, name, f"--dir={name}", *flags).stdout
        return self.write_file(f"{name}.csv", roster)

    def join_network(self, name, network_file="steward/network.vfq"):
        path = self.get_config(name)
        is_new = not path.exists()
        flags = [f"--dir={name}", f"--network-id={self.network_id}"]
        self.run_command("party", "join", *flags, network_file)
        if not is_new or name not in self.ports:
            return
        setting = f'metrics_listen_address = "127.0.0.1:{self.ports[name] + METRICS_PORT_OFFSET}"'
        text = re.sub(r"metrics_listen_address.*", setting, path.read_text())
        text = text.replace("cpu_cores = 0", "cpu_cores = 2")
        text = text.replace("cohorts = false", "cohorts = true")
        if self.roles[name] == "registry":
            address = f"127.0.0.1:{self.ports[name] + HTTP_PORT_OFFSET}"
            text = f'mark_directory = "../marks/{name}"\nhttp_listen_address = "{address}"\n{text}'
        path.write_text(text)

    def create(
        self,
        node_count=1,
        coordinator_count=1,
        certifier_count=0,
        owner_count=1,
        analysts=("alice",),
        period_seconds=600,
        steward_flags=(),
    ):
        """Creates the network, and waits until every server is ready. Owner oN has owner_id N."""
        counts = {
            ("registry", "r"): node_count,
            ("coordinator", "c"): coordinator_count,
            ("certifier", "k"): certifier_count,
            ("owner", "o"): owner_count,
        }
        rosters = [
            self.initialize_party(role, f"{prefix}{index}")
            for (role, prefix), count in counts.items()
            for index in range(count)
        ]
        servers = list(self.ports)
        rosters += [self.initialize_party("analyst", name) for name in analysts]
        self.write_file("limits.toml", f"period_ms = {1000 * period_seconds}\n")
        flags = ["--dir=steward", "--origin=vfq.example.org/test", "--limits=limits.toml"]
        output = self.run_command("steward", "create", *flags, *steward_flags, *rosters).stdout
        self.network_id = re.search(r"Network ID\s+(\w+)", output)[1]
        (self.directory / "marks").mkdir()
        for name in [*servers, *analysts]:
            self.join_network(name)
        self.start_servers(*servers)
        self.wait_until_ready(*servers)

    def start_process(self, name, *arguments):
        with (self.directory / f"{name}.log").open("a") as log:
            process = self.processes[name] = subprocess.Popen(
                [self.binary, *map(str, arguments)],
                cwd=self.directory,
                env=os.environ | self.environments.get(name, {}),
                stdout=log,
                stderr=log,
            )
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def start_servers(self, *names):
        for name in names:
            self.start_process(name, self.roles[name], "run", f"--config={self.get_config(name)}")

    def stop_processes(self, *names, signal_number=signal.SIGTERM):
        for name in names:
            self.processes[name].send_signal(signal_number)
        for name in names:
            self.processes.pop(name).wait(TIMEOUT_SECONDS)

    def restart_server(self, name):
        self.stop_processes(name)
        self.start_servers(name)
        self.wait_until_ready(name)

    def simulate_power_loss(self, *names):
        """Kills the servers with `names`, and removes the restart marks as a reboot does."""
        self.stop_processes(*names, signal_number=signal.SIGKILL)
        for name in names:
            shutil.rmtree(self.directory / "marks" / name, ignore_errors=True)

    def wait_until_ready(self, *names):
        for name in names:
            self.run_as(name, "ready", f"--timeout={TIMEOUT_SECONDS}")

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text()

    def fetch_page(self, name, port_offset, path):
        """Returns the body of a server's response, or an empty text if there is none."""
        url = f"http://127.0.0.1:{self.ports[name] + port_offset}{path}"
        try:
            with HTTP_OPENER.open(url, timeout=TIMEOUT_SECONDS) as response:
                return response.read().decode()
        except urllib.error.HTTPError as error:
            return error.read().decode()
        except OSError:
            return ""

    def get_readiness(self, name):
        return self.fetch_page(name, METRICS_PORT_OFFSET, "/readyz")

    def create_next_key(self, name):
        """Returns the name of the roster file with the party's next key."""
        roster = self.run_command("party", "rotate-key", f"--dir={name}").stdout
        return self.write_file(f"{name}.csv", roster)

    def rotate_key(self, name):
        """Follows docs/runbook.md#revoke-or-rotate-a-key."""
        self.run_steward("rotate", self.create_next_key(name))
        self.join_network(name)
        if name in self.processes:
            self.restart_server(name)

    def set_owner_limit(self, name, key, value):
        """Appends to the last table of the owner's configuration, and restarts the owner."""
        path = self.get_config(name)
        path.write_text(f"{path.read_text()}{key} = {value}\n")
        self.restart_server(name)

    def ingest_rows(self, name, rows, check=True):
        path = self.directory / f"{name}-{time.monotonic_ns()}.csv"
        with path.open("w") as file:
            writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
            writer.writeheader()
            writer.writerows(rows)
        flags = ["--id-column=claim_id"] if "claim_id" in rows[0] else []
        return self.run_as(name, "owner", "ingest", *flags, path, check=check)

    def ingest_claims(self, row_count, seed=0):
        """Loads `row_count` random claims into every owner."""
        rows = generate_claims(row_count, seed)
        map_concurrently(lambda name: self.ingest_rows(name, rows), self.list_parties("owner"))

    def create_pin(self, name="study"):
        self.run_as("steward", "pin", "create", name)

    def run_query(self, sql, *flags, analyst="alice"):
        """The result also has `answer`, the parsed JSON output, and `rows`."""
        result = self.run_as(analyst, "query", "--format=json", *flags, sql, check=False)
        result.answer = json.loads(result.stdout) if result.stdout.strip() else {}
        result.rows = result.answer.get("rows")
        return result

    def require_answer(self, sql, *flags, analyst="alice"):
        """Returns the JSON answer. Retries while the network is unavailable or lacks coverage."""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (result := self.run_query(sql, *flags, analyst=analyst)).returncode != 0:
            is_retriable = result.returncode in (3, 5) and time.monotonic() < deadline
            assert is_retriable, f"{sql}: {describe_result(result)}"
            time.sleep(0.3)
        return result.answer

    def count_rows(self, timeout_seconds, analyst="alice"):
        """Returns the rows of the first answer to COUNT(*) within `timeout_seconds`, or None."""
        return poll_until(lambda: self.run_query(COUNT_SQL, analyst=analyst).rows, timeout_seconds)

    def run_study(self, statements, output_directory, timeout_seconds):
        self.write_file("study.sql", ";\n".join(statements))
        flags = ["--pin=study", f"--output={output_directory}", f"--timeout={timeout_seconds}"]
        return self.run_as("alice", "study", *flags, "study.sql", check=False)

    def list_answered_scans(self, name):
        """Returns the lines of the owner's query log with the scans that it answered for alice."""
        lines = self.run_as(name, "owner", "queries").stdout.splitlines()
        return [line for line in lines if ",alice," in line and ",answered," in line]

    def start_proxy(self):
        """Returns the libpq connection string."""
        port, config = self.allocate_ports(), self.get_config("alice")
        flags = [f"--config={config}", f"--postgres-port={port}", f"--console-port={port + 1}"]
        self.start_process("proxy", "proxy", *flags)
        assert poll_until(lambda: "postgresql://" in self.read_log("proxy"), TIMEOUT_SECONDS)
        token = config.with_suffix(".token").read_text().strip()
        return f"host=127.0.0.1 port={port} user=analyst password={token}"
