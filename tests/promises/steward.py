"""The steward's commands: pins, resets, and analysts that are enrolled and revoked under load."""

import itertools
import threading
import time

import psycopg

from .analysts import build_query, build_statement
from .network import COMMAND_TIMEOUT_SECONDS

PIN_INTERVAL_SECONDS, LIVE_PIN_COUNT, REVOCATION_SECONDS = 15, 12, 10


class Steward:
    def __init__(self, network, analysts):
        self.network, self.recorder, self.analysts = network, network.recorder, analysts
        self.lock = threading.Lock()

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
