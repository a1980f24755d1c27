"""The steward's commands: pins, resets, revocations, and changes of its key and the registry."""

import itertools
import shutil
import threading
import time
import tomllib

import psycopg

from .analysts import build_query, build_statement
from .network import COMMAND_TIMEOUT_SECONDS

PIN_INTERVAL_SECONDS, LIVE_PIN_COUNT, REVOCATION_SECONDS = 15, 12, 10


class Steward:
    def __init__(self, network, analysts):
        self.network, self.recorder, self.analysts = network, network.recorder, analysts
        self.lock, self.rotation_count = threading.Lock(), 0

    def run_action(self, action, name, *arguments):
        """Repeats a command while it exits with 5, and records the result with the first start."""
        start = time.time()
        with self.lock:
            while True:
                result = self.network.run_command(*arguments, party="steward")
                if result["exit_code"] != 5 or time.time() > start + COMMAND_TIMEOUT_SECONDS:
                    break
                time.sleep(0.5)
        result |= {"action": action, "name": name, "start": start}
        return self.recorder.record_event("steward", **result)

    def reset_owner(self, owner_id):
        self.run_action("reset", owner_id, "owner", "reset", owner_id)

    def replace_node(self, old_name):
        network, name = self.network, f"node-{len(self.network.addresses)}"
        roster = network.initialize_party(
            "registry", name, f"--address={network.create_host(name)}:7000"
        )
        self.run_action("add_node", name, "steward", "enroll", roster)
        network.start_new_node(name)
        self.run_action("promote_node", name, "steward", "promote", name)
        network.nodes.append(name)
        self.run_action("remove_node", old_name, "steward", "revoke", old_name)
        network.nodes.remove(old_name)

    def rotate_key(self):
        """Sets recovery keys at the first call, and uses them at every second later one."""
        network, backup = self.network, self.network.directory / f"steward-{self.rotation_count}"
        key_file = tomllib.loads(network.configs["steward"].read_text())["key_file"]
        (backup / key_file).parent.mkdir(parents=True)
        for name in ("steward.toml", "trust.toml", "network.vfq", key_file):
            shutil.copy(network.directory / name, backup / name)
        options = ["--recovery-key=a.key", "--recovery-key=c.key"] * (self.rotation_count % 2)
        if not self.rotation_count:
            keys = [
                network.run_checked("steward", "create-recovery-key", f"{name}.key").strip()
                for name in "abc"
            ]
            options = [f"--set-recovery-keys={','.join(keys)}", "--threshold=2"]
        self.rotation_count += 1
        self.run_action("rotate_steward", backup.name, "steward", "rotate-key", *options)
        result = network.run_command(
            "pin", "create", backup.name, f"--config={backup}/steward.toml"
        )
        self.recorder.record_event("replaced_key", **result, name=backup.name)

    def create_pin(self):
        pins = self.analysts.pins
        name = f"pin-{len(pins)}"
        self.run_action("create_pin", name, "pin", "create", name)
        pins.append(name)
        for name in pins[-LIVE_PIN_COUNT - 1 : -LIVE_PIN_COUNT]:
            self.run_action("remove_pin", name, "pin", "remove", name)

    def run_pin_changes(self):
        while not self.recorder.stop_event.wait(PIN_INTERVAL_SECONDS):
            self.create_pin()

    def run_revocations(self):
        """Queries on an open session before and after each guest's revocation."""
        for index in itertools.count():
            name = f"guest-{index}"
            roster = self.network.initialize_party("analyst", name)
            self.run_action("enroll", name, "steward", "enroll", roster)
            self.network.join_party(name)
            query = build_query(name, [build_statement()])
            self.analysts.run_cli_query(query)
            if uri := self.analysts.start_proxy(name):
                with psycopg.connect(uri, autocommit=True, prepare_threshold=None) as connection:
                    self.analysts.run_proxy_query(connection, query)
                    self.run_action("revoke", name, "steward", "revoke", name)
                    time.sleep(REVOCATION_SECONDS)
                    self.analysts.run_proxy_query(connection, query)
                self.analysts.run_cli_query(query)
            self.network.kill_process(name)
            if self.recorder.stop_event.wait(20):
                return
