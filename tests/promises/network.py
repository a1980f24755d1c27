"""Runs a network in which each process has its own IP address, and records what happens to it.

Registry nodes, certifiers, standalone owners and the auditor run their production commands.
`vfq cluster` runs the coordinators and the simulated owners, so that they can become dishonest.
"""

import contextlib
import json
import os
import re
import signal
import subprocess
import threading
import time
import tomllib
import traceback
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

NAMESPACE_VARIABLE = "VFQ_PROMISES_NAMESPACE"
HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
COMMAND_TIMEOUT_SECONDS = 300
SIMULATED_OWNER_COUNT, STANDALONE_OWNER_COUNT, LIAR_ID = 10, 6, 0
OWNER_HOST = "owners-0"


def wait_until(condition, timeout_seconds=COMMAND_TIMEOUT_SECONDS, interval_seconds=0.1):
    """Returns the first true result of `condition`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(interval_seconds)
    return result or None


def map_concurrently(function, items):
    with ThreadPoolExecutor(16) as executor:
        return list(executor.map(function, items))


def read_process_state(pid):
    """Returns the kernel's state letter of `pid`, which is Z once the process has ended."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return Path(f"/proc/{pid}/stat").read_text().rsplit(") ")[-1][0]
    return "Z"


class Recorder:
    """Appends events to `history.jsonl`, and runs the threads that produce them."""

    def __init__(self, directory):
        self.path, self.lock = directory / "history.jsonl", threading.Lock()
        self.stop_event, self.threads = threading.Event(), []

    def record_event(self, event_type, **members):
        event = {"start": time.time(), "end": time.time(), **members, "type": event_type}
        with self.lock, self.path.open("a") as output:
            print(json.dumps(event, default=str), file=output)
        return event

    def start_thread(self, function, *arguments):
        def run_function():
            try:
                function(*arguments)
            except Exception:  # noqa: BLE001
                self.record_event("error", message=traceback.format_exc())

        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        self.threads.append(thread)

    def join_threads(self):
        self.stop_event.set()
        while self.threads:
            self.threads.pop().join()


class Network:
    """With `is_routed`, each host is a network namespace, and this process's is their router."""

    def __init__(self, binary, directory, is_routed):
        self.binary, self.directory, self.is_routed = binary, directory, is_routed
        self.recorder, self.lock = Recorder(directory), threading.RLock()
        self.nodes = [f"registry-{index}" for index in range(5)]
        self.coordinators = [f"coordinator-{index}" for index in range(3)]
        self.certifiers = [f"certifier-{index}" for index in range(5)]
        self.owner_ids = {
            f"clinic-{index}": SIMULATED_OWNER_COUNT + index
            for index in range(STANDALONE_OWNER_COUNT)
        }
        self.addresses, self.namespaces, self.log_urls = {}, {}, {}
        self.roles, self.configs = {}, {"steward": directory / "steward.toml"}
        self.pids, self.children = {}, set()
        self.subnet = "10.77" if is_routed else "127.{}.{}".format(*os.urandom(2))
        if is_routed:
            assert os.environ[NAMESPACE_VARIABLE] != os.readlink("/proc/self/ns/net")
            self.run_ip(None, "link set lo up")
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def create_host(self, name):
        index = len(self.addresses) + 2
        prefix = f"{self.subnet}.{index}"
        self.addresses[name] = f"{prefix}.2" if self.is_routed else prefix
        if self.is_routed:
            command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
            holder = self.spawn_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            holder.stdout.readline()
            self.namespaces[name] = holder.pid
            link = f"link add name v{index} type veth peer name eth0 netns {holder.pid}"
            self.run_ip(None, link, f"addr add {prefix}.1/24 dev v{index}", f"link set v{index} up")
            setup = ["link set lo up", f"addr add {prefix}.2/24 dev eth0", "link set eth0 up"]
            self.run_ip(name, *setup, f"route add default via {prefix}.1")
        return self.addresses[name]

    def spawn_process(self, command, host=None, **options):
        if host in self.namespaces:
            command = ["nsenter", f"--net=/proc/{self.namespaces[host]}/ns/net", *command]
        # The kernel sends SIGHUP to an orphaned process group that has a paused member.
        options["start_new_session"] = True
        process = subprocess.Popen(
            list(map(str, command)), cwd=self.directory, text=True, **options
        )
        self.children.add(process)
        return process

    def run_ip(self, host, *lines):
        process = self.spawn_process(["ip", "-batch", "-"], host, stdin=subprocess.PIPE)
        process.communicate("\n".join(lines) + "\n")
        assert process.returncode == 0, lines

    @contextlib.contextmanager
    def partition_hosts(self, names, other_names):
        """Silently drops all packets between two lists of hosts. `all` stands for any address."""
        address_lists = [
            [self.addresses.get(name, "all") for name in side] for side in (names, other_names)
        ]
        pairs = [(first, second) for first in address_lists[0] for second in address_lists[1]]
        rules = [f"from {a} to {b}" for pair in pairs for a, b in (pair, pair[::-1]) if a != b]
        self.run_ip(None, *(f"rule add {rule} blackhole" for rule in set(rules)))
        try:
            yield
        finally:
            self.run_ip(None, *(f"rule del {rule} blackhole" for rule in set(rules)))

    def run_command(self, *arguments, party=None, host=None, timeout=COMMAND_TIMEOUT_SECONDS):
        """Runs `vfq` with the configuration of `party`, and kills it after `timeout` seconds."""
        arguments += (f"--config={self.configs[party]}",) if party else ()
        start, pipes = time.time(), {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
        process = self.spawn_process([self.binary, *arguments], host or party, **pipes)
        try:
            output, errors = process.communicate(timeout=timeout)
        except subprocess.TimeoutExpired:
            process.kill()
            output, errors = process.communicate()
        self.children.discard(process)
        result = {"start": start, "end": time.time(), "exit_code": process.returncode}
        return result | {"output": output, "message": re.sub("Waiting for.*\n", "", errors)}

    def run_checked(self, *arguments, **options):
        """Returns the output of a command, which is repeated while it exits with 5."""
        deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
        while (result := self.run_command(*arguments, **options))["exit_code"]:
            assert result["exit_code"] == 5 and time.monotonic() < deadline, (arguments, result)
            time.sleep(0.5)
        return result["output"]

    def initialize_party(self, role, name, *options):
        """Returns the name of the new party's roster file."""
        self.roles[name], self.configs[name] = role, self.directory / name / f"{role}.toml"
        roster = self.run_checked("party", "init", role, name, f"--dir={name}", *options)
        (self.directory / f"{name}.csv").write_text(roster)
        return f"{name}.csv"

    def join_party(self, name):
        options = [f"--dir={name}", f"--network-id={self.network_id}"]
        self.run_checked("party", "join", *options, "network.vfq")
        config = self.configs[name].read_text()
        config = re.sub("(metrics_listen_address) = .*", r'\1 = "127.0.0.1:0"', config)
        config = config.replace("cpu_cores = 0", "cpu_cores = 2")
        self.configs[name].write_text(config.replace("cohorts = false", "cohorts = true"))

    def start_new_node(self, name):
        """Configures and starts a registry node that the steward has enrolled."""
        self.join_party(name)
        address, config = f"{self.addresses[name]}:7002", self.configs[name]
        settings = (
            f'mark_directory = "mark"\nis_log_public = true\nhttp_listen_address = "{address}"'
        )
        config.write_text(f"{settings}\n{config.read_text()}")
        self.log_urls[name] = f"http://{address}"
        self.start_process(name)

    def create_parties(self, seed, period_seconds, analysts):
        servers = {"registry": self.nodes, "coordinator": self.coordinators}
        servers |= {"certifier": self.certifiers, "owner": [OWNER_HOST]}
        options = [f"--owners={SIMULATED_OWNER_COUNT}", "--rows=100..200", f"--seed={seed}"]
        options += ["--coordinators=3", "--analysts=0", f"--period={period_seconds}", "--no-audit"]
        options += [f"--false-rows={LIAR_ID}:1", "--record-history", "--public-log"]
        for role, names in servers.items():
            options.append(f"--{role}-hosts={','.join(map(self.create_host, names))}")
            self.roles |= dict.fromkeys(names, role)
            self.configs |= {name: self.directory / f"{name}.toml" for name in names}
        self.run_checked("cluster", "create", "--dir=.", *options)
        (self.directory / "logs").mkdir(exist_ok=True)
        map_concurrently(self.start_process, list(self.roles))
        manifest = tomllib.loads((self.directory / "cluster.toml").read_text())
        nodes = [process for process in manifest["processes"] if "log_url" in process]
        self.log_urls = {node["name"]: node["log_url"] for node in nodes}
        self.verifier_keys = [node["verifier_key"] for node in nodes]
        rosters = [self.initialize_party("analyst", name) for name in analysts]
        rosters.append(self.initialize_party("auditor", "audit"))
        for name in self.owner_ids:
            self.create_host(name)
            rosters.append(self.initialize_party("owner", name, "--kind=clinic", "--region=west"))
        self.run_checked("steward", "enroll", *rosters, party="steward")
        listing = self.run_checked("steward", "list", party="steward")
        self.network_id = re.search(r"Network ID +(\w+)", listing)[1]
        map_concurrently(self.join_party, [*analysts, "audit", *self.owner_ids])
        map_concurrently(self.start_process, self.owner_ids)

    def start_process(self, name, *arguments):
        if name in (*self.coordinators, OWNER_HOST):
            host_option = f"--host={self.addresses[name]}"
            self.run_checked("cluster", "up", "--dir=.", host_option, "--no-wait", host=name)
            self.pids[name] = int((self.directory / "run" / f"{name}.pid").read_text())
            return
        arguments = arguments or (["audit"] if name == "audit" else [self.roles[name], "run"])
        with (self.directory / "logs" / f"{name}.log").open("a") as log:
            command = [self.binary, *arguments, f"--config={self.configs[name]}"]
            self.pids[name] = self.spawn_process(command, name, stdout=log, stderr=log).pid

    def kill_process(self, name):
        with self.lock:
            pid = self.pids.pop(name)
        os.kill(pid, signal.SIGKILL)
        # The main thread is a zombie before the others have released the files and ports.
        tasks = Path(f"/proc/{pid}/task")
        wait_until(lambda: read_process_state(pid) == "Z" and len(list(tasks.glob("*"))) < 2)

    @contextlib.contextmanager
    def pause_process(self, name):
        os.kill(pid := self.pids[name], signal.SIGSTOP)
        try:
            wait_until(lambda: read_process_state(pid) in "TZ", interval_seconds=0.01)
            yield
        finally:
            os.kill(pid, signal.SIGCONT)

    def supervise_processes(self):
        """Records each server that exits by itself, and restarts it like a service manager."""
        while not self.recorder.stop_event.wait(0.5):
            with self.lock:
                for name, pid in list(self.pids.items()):
                    if self.roles[name] != "analyst" and read_process_state(pid) == "Z":
                        log = (self.directory / "logs" / f"{name}.log").read_text()
                        exit_codes = [
                            item.wait() for item in list(self.children) if item.pid == pid
                        ]
                        self.recorder.record_event(
                            "exit", name=name, message=f"{log[-200:]} {exit_codes=}"
                        )
                        self.start_process(name)

    def get_data_directory(self, name):
        if name in self.coordinators:
            return self.directory / "keys" / f"{name}.log-copy"
        config = self.configs[name]
        return config.parent / tomllib.loads(config.read_text())["data_directory"]

    def fetch_resource(self, node, path):
        with contextlib.suppress(Exception):
            return HTTP_OPENER.open(self.log_urls[node] + path, timeout=2).read()

    def find_leader(self):
        for node in self.nodes:
            if json.loads(self.fetch_resource(node, "/status") or "{}").get("role") == "leader":
                return node

    def close(self):
        self.recorder.stop_event.set()
        with self.lock:
            for name in list(self.pids):
                with contextlib.suppress(ProcessLookupError):
                    self.kill_process(name)
        for process in list(self.children):
            process.kill()
            process.wait()
