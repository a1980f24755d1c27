"""Injects faults, and records which loss of service each of them permits."""

import contextlib
import functools
import itertools
import random
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from .analysts import CLI_NAMES, build_query, build_statement
from .network import LIAR_ID, OWNER_HOST, SIMULATED_OWNER_COUNT, map_concurrently, wait_until

RECOVERY_SECONDS = 10
GROUPS = ["leader", "follower", "minority", "majority", "registry", "coordinator", "coordinators"]
GROUPS += ["two-certifiers", "certifiers", "large-owner", "owners", "mixed", "everything"]


class FaultInjector:
    def __init__(self, network, owners, analysts, steward, options):
        self.network, self.recorder, self.owners = network, network.recorder, owners
        self.analysts, self.steward, self.rng = analysts, steward, random.Random(options.seed)
        self.targets, self.max_wait_seconds = [], options.max_wait

    def list_faults(self):
        """Returns each fault's function by name. Isolation and partitions need namespaces."""
        faults = {
            f"{group}-{action}": functools.partial(self.disrupt_group, group, action)
            for group, action in itertools.product(GROUPS, ["kill", "pause", "isolate"])
        }
        for group in ("leader", "follower", "coordinator", "two-certifiers", "certifiers"):
            faults[f"{group}-empty-disk"] = functools.partial(self.disrupt_group, group, "wipe")
        for group in ("follower", "coordinator", "two-certifiers"):
            faults[f"{group}-old-disk"] = functools.partial(self.restore_servers, group)
        for groups in [
            ("leader", "registry"),
            ("leader", "coordinators"),
            ("coordinator", "owners"),
        ]:
            faults["{}-partition-from-{}".format(*groups)] = functools.partial(
                self.partition_groups, *groups
            )
        procedures = {
            "registry-replace-node": self.replace_node,
            "steward-rotate-key": self.steward.rotate_key,
            "owner-old-disk": functools.partial(self.restore_owner, is_empty=False),
            "owner-empty-disk": functools.partial(self.restore_owner, is_empty=True),
            "owner-reset": self.reset_owner,
            "owner-rotate-key": self.rotate_owner_key,
            "owner-false-row": self.readmit_liar,
            "owner-dishonest": self.corrupt_owner,
        }
        for name, function in procedures.items():
            faults[name] = function
            faults[f"{name}-with-faults"] = functools.partial(self.run_with_faults, function)
        faults["overlap-kill-pause-isolate"] = self.overlap_faults
        return faults | {"coordinator-dishonest": self.corrupt_coordinator}

    def sleep_randomly(self, durations, weights=None):
        time.sleep(min(self.rng.choices(durations, weights)[0], self.max_wait_seconds))

    def select_processes(self, group):
        network, rng = self.network, self.rng
        leader = wait_until(network.find_leader)
        nodes = sorted(
            rng.sample(network.nodes, len(network.nodes)), key=lambda node: node != leader
        )
        minority_count, owners = (len(nodes) - 1) // 2, list(network.owner_ids)
        coordinator, certifiers = (
            rng.choice(network.coordinators),
            rng.sample(network.certifiers, 2),
        )
        return {
            "leader": nodes[:1],
            "follower": nodes[1:2],
            "minority": nodes[:minority_count],
            "majority": nodes[-minority_count - 2 + len(nodes) % 2 :],
            "registry": nodes,
            "coordinator": [coordinator],
            "coordinators": network.coordinators,
            "two-certifiers": certifiers,
            "certifiers": network.certifiers,
            "large-owner": [rng.choice(owners[:2])],
            "owners": [*rng.sample(owners, 3), OWNER_HOST],
            "mixed": [leader, coordinator, *certifiers, rng.choice(owners)],
            "everything": [*nodes, *network.coordinators, *network.certifiers, *owners, OWNER_HOST],
        }[group]

    @contextlib.contextmanager
    def disrupt_processes(self, names, action):
        network = self.network
        self.targets += names
        with contextlib.ExitStack() as stack:
            if action == "isolate":
                stack.enter_context(network.partition_hosts(names, ["all"]))
            elif action == "pause":
                for name in names:
                    stack.enter_context(network.pause_process(name))
            else:
                map_concurrently(network.kill_process, names)
                stack.callback(map_concurrently, network.start_process, names)
            for name in names if action == "wipe" else []:
                shutil.rmtree(network.get_data_directory(name))
            start = time.time()
            yield
            if 2 * len(set(names) & set(network.nodes)) >= len(network.nodes):
                self.recorder.record_event("quorum_loss", start=start)

    def disrupt_group(self, group, action):
        # 45 s exceed the deadline of a certificate.
        weights = [2, 3, 3, 3, 2 * bool(re.search("owner|certifier", group))]
        with self.disrupt_processes(self.select_processes(group), action):
            self.sleep_randomly([0.5, 3, 7, 13, 45], weights)

    def partition_groups(self, group, other_group):
        names, other_names = self.select_processes(group), self.select_processes(other_group)
        self.targets += names
        with self.network.partition_hosts(names, other_names):
            self.sleep_randomly([6, 15])

    def overlap_faults(self):
        deadline, seed = time.time() + 20, self.rng.random()

        def disrupt_repeatedly(name):
            rng = random.Random(f"{seed} {name}")
            while time.time() + (delay := rng.uniform(0.2, 12)) < deadline:
                time.sleep(delay)
                with self.disrupt_processes([name], rng.choice(["kill", "pause", "isolate"])):
                    time.sleep(rng.uniform(0, 2.5))

        map_concurrently(disrupt_repeatedly, self.select_processes("everything"))

    def run_with_faults(self, function):
        """Kills or pauses one server after another while `function` runs."""
        rng = random.Random(self.rng.random())
        with ThreadPoolExecutor() as executor:
            result = executor.submit(function)
            while time.sleep(rng.uniform(0, 0.5)) or not result.done():
                name = rng.choice(
                    [
                        self.network.find_leader(),
                        rng.choice(self.network.nodes + self.network.coordinators),
                    ]
                )
                with self.disrupt_processes([name] if name else [], rng.choice(["kill", "pause"])):
                    time.sleep(rng.uniform(0, 2))
                time.sleep(rng.uniform(0, 2))
            result.result()

    def replace_node(self):
        # Three of the first nodes stay, because the other servers' configurations list only those.
        nodes = self.select_processes("registry")
        added_nodes = [node for node in nodes if node.startswith("node")]
        self.steward.replace_node(
            (added_nodes if len(added_nodes) > 1 else nodes)[self.rng.randrange(2)]
        )

    def restore_servers(self, group):
        names, backup = self.select_processes(group), self.network.directory / "backup"
        directories = {name: self.network.get_data_directory(name) for name in names}
        with self.disrupt_processes(names, "kill"):
            for name, directory in directories.items():
                shutil.copytree(directory, backup / name)
        time.sleep(8)
        with self.disrupt_processes(names, "wipe"):
            for name, directory in directories.items():
                (backup / name).rename(directory)

    def restore_owner(self, is_empty):
        owner = self.rng.choice(self.owners)
        path = self.network.get_data_directory(owner.name) / "rows"
        with owner.lock:
            operation_count, rows = (
                (0, None) if is_empty else (len(owner.commands), path.read_bytes())
            )
        time.sleep(0 if is_empty else 10)
        with owner.lock:
            with self.disrupt_processes([owner.name], "wipe"):
                if rows:
                    path.parent.mkdir(0o700)
                    path.write_bytes(rows)
            owner.replay_operations(operation_count)

    def reset_owner(self):
        self.targets.append(name := self.rng.choice(self.owners).name)
        self.steward.reset_owner(self.network.owner_ids[name])

    def rotate_owner_key(self):
        name, network = self.rng.choice(self.owners).name, self.network
        roster = network.run_checked("party", "rotate-key", f"--dir={name}")
        (network.directory / f"{name}.csv").write_text(roster)
        self.steward.run_action("rotate", name, "steward", "rotate", f"{name}.csv")
        network.join_party(name)
        with self.disrupt_processes([name], "kill"):
            pass

    def readmit_liar(self):
        """Readmits the liar, and asks for Certified answers that its false row would change."""
        self.steward.reset_owner(LIAR_ID)
        statements = [build_statement(conditions=["diagnosis_code = 'A00.0'"])]
        options = {"save_pending": True, "max_unproved_share": 1.0}
        for _ in range(5):
            query = self.analysts.run_cli_query(build_query(CLI_NAMES[0], statements, **options))
            if query["exit_code"] == 0:
                self.recorder.start_thread(self.analysts.finalize_answer, query)
            time.sleep(0.3)

    def inject_behaviors(self, target, count):
        """Draws the behaviors from the list that `vfq chaos inject` prints for an unknown name."""
        command = ["chaos", "inject", "--dir=.", "--seconds=3", target]
        names = re.findall(r"`(\w+)`", self.network.run_command(*command, "?")["message"])
        names = [name for name in names if name not in ("equivocate", "falsify_rows")]
        for name in self.rng.sample(names, count):
            start = time.time()
            self.network.run_checked(*command, name)
            self.recorder.record_event("behavior", target=target, name=name, start=start)

    def corrupt_owner(self):
        owner_id = self.rng.choice(
            [item for item in range(SIMULATED_OWNER_COUNT) if item != LIAR_ID]
        )
        self.targets.append(owner_id)
        self.inject_behaviors(owner_id, 6)
        # Late fraud reports would suspend the owner after a reset that follows at once.
        time.sleep(3)
        self.steward.reset_owner(owner_id)

    def corrupt_coordinator(self):
        self.targets += (names := self.select_processes("coordinator"))
        self.inject_behaviors(names[0], 10)

    def is_service_complete(self):
        """Returns whether a query includes every owner but the liar."""
        query = self.analysts.run_cli_query(build_query(CLI_NAMES[0], [build_statement()]))
        return not query["exit_code"] and all(
            owner["owner_id"] == LIAR_ID for owner in query["answers"][0]["excluded"]
        )

    def describe_impact(self):
        network, targets = self.network, set(self.targets)
        owner_ids = [network.owner_ids.get(target, target) for target in targets]
        owner_ids += range(SIMULATED_OWNER_COUNT) if OWNER_HOST in targets else []
        has_lost_quorum = 2 * len(targets & set(network.nodes)) >= len(network.nodes)
        return {
            "owner_ids": [owner_id for owner_id in owner_ids if isinstance(owner_id, int)],
            "is_outage": has_lost_quorum or len(targets & set(network.coordinators)) > 1,
            "stops_certification": len(targets & set(network.certifiers)) > 2,
        }

    def inject_faults(self, pattern, seconds):
        """Runs the faults whose names match `pattern` for `seconds`, or else each of them once."""
        faults = [item for item in self.list_faults().items() if re.search(pattern, item[0])]
        self.rng.shuffle(faults)
        deadline = time.time() + (seconds or float("inf"))
        for name, inject_fault in itertools.cycle(faults) if seconds else faults:
            if time.time() > deadline:
                break
            self.targets, start = [], time.time()
            inject_fault()
            for node in self.network.log_urls.keys() & self.network.pids.keys() - {
                *self.network.nodes
            }:
                self.network.kill_process(node)  # The steward has removed it.
            fault = {"name": name, "targets": self.targets, "start": start, "end": time.time()}
            is_recovered = bool(wait_until(self.is_service_complete, 150, 0.5))
            self.recorder.record_event(
                "fault", **fault, **self.describe_impact(), is_recovered=is_recovered
            )
            delay = time.time() - fault["end"]
            print(
                f"{name} for {fault['end'] - start:.1f} s, {is_recovered=} after {delay:.1f} s",
                flush=True,
            )
            self.sleep_randomly([1, RECOVERY_SECONDS + 4])
