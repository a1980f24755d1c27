"""The standalone owners' jobs: appends, upserts, replacements, deletions, undo and attributes."""

import csv
import random
import re
import threading
import time
from datetime import datetime, timedelta

from .model import OwnerRows
from .network import COMMAND_TIMEOUT_SECONDS

RECEIPT_PATTERN = re.compile(r"checkpoint (\d+) includes version (\d+) with (\d+) rows?")
ANNOUNCEMENT_OPTIONS = {"patient_id": [], "weight": ["--type=integer", "--min=0", "--max=300"]}
MODE_WEIGHTS = {"append": 5, "upsert": 4, "replace": 2, "delete": 2, "delete-patients": 1}
MODE_WEIGHTS |= {"undo": 2, "announce": 1}


class OwnerClient:
    """Runs one operation at a time, and repeats it until it is confirmed."""

    def __init__(self, network, name, seed):
        self.network, self.name, self.owner_id = network, name, network.owner_ids[name]
        self.rng, self.model, self.lock = (
            random.Random(f"{seed} {name}"),
            OwnerRows(),
            threading.Lock(),
        )
        self.attributes, self.load_numbers, self.commands, self.key_count = [], [], [], 0

    def generate_row(self, key=None, month=None):
        rng, self.key_count = self.rng, self.key_count + 1
        month = month or f"{rng.randint(2024, 2026)}-{rng.randint(1, 12):02}"
        values = {
            "diagnosis_code": f"{rng.choice('EIJ')}1{rng.randrange(4)}.{rng.randrange(6)}",
            "dispense_amount": f"{rng.randint(-500, 20000) / 100:.2f}",
            "days_supply": rng.randrange(90),
            "age": rng.randrange(100),
            "sex": rng.choice("FFMMU"),
            "payer": rng.choice(["commercial", "medicaid", "medicare"]),
            "patient_id": self.owner_id * 10**6 + rng.randrange(10 + self.key_count // 10),
            "weight": rng.randrange(300) if "weight" in self.attributes else "",
        }
        row = {name: value if rng.random() > 0.03 else "" for name, value in values.items()}
        # Omitted rows could leave the row count unchanged, so only appends have them.
        while row["patient_id"] in self.model.opt_outs:
            row["patient_id"] += 1
        key = key or f"K{self.key_count}"
        return {"id": key, "service_date": f"{month}-{rng.randint(1, 28):02}", **row}

    def generate_operation(self, mode):
        """Every load changes the row count, by which the checker finds the state of each root."""
        rng, rows = self.rng, self.model.rows
        # A twelfth of the rows exceeds the threshold of a compaction.
        size = rng.choice([1, 5, 5, 20, len(rows) // 12 + 1])
        keys = rng.sample(sorted(rows), min(size, len(rows) // 4))
        if mode == "announce" and "weight" not in self.attributes:
            return {"mode": mode, "attribute": "weight"}
        if mode == "undo" and len(self.load_numbers) > 1:
            return {"mode": mode}
        if mode == "delete" and keys:
            return {"mode": mode, "rows": [{"id": key} for key in keys]}
        patients = sorted({rows[key]["patient_id"] for key in keys[:3]} - {""})
        if mode == "delete-patients" and patients:
            return {"mode": mode, "rows": [{"patient_id": patient} for patient in patients]}
        if mode == "upsert":
            return {"mode": mode, "rows": [self.generate_row(key) for key in [*keys, None]]}
        if mode == "replace":
            month = f"{rng.randint(2024, 2026)}-{rng.choice([1, 3, 5, 7, 8, 10, 12]):02}"
            kept_rows = [rows[key] for key in self.model.list_keys(month)[1:]]
            new_rows = [self.generate_row(month=month) for _ in range(2)]
            return {"mode": mode, "month": month, "rows": kept_rows + new_rows}
        new_rows = [self.generate_row() for _ in range(size)]
        if self.model.opt_outs:
            new_rows.append(self.generate_row() | {"patient_id": min(self.model.opt_outs)})
        return {"mode": "append", "rows": new_rows}

    def build_arguments(self, operation, state):
        mode = operation["mode"]
        if mode == "announce":
            self.attributes.append(attribute := operation["attribute"])
            return ["announce", attribute, *ANNOUNCEMENT_OPTIONS[attribute]]
        if mode == "undo":
            return ["undo", self.load_numbers.pop()]
        path = self.network.directory / self.name / f"load-{state}.csv"
        names = [
            name for name in operation["rows"][0] if name != "weight" or name in self.attributes
        ]
        with path.open("w") as output:
            writer = csv.DictWriter(output, names, extrasaction="ignore")
            writer.writeheader()
            writer.writerows(operation["rows"])
        if mode == "delete-patients":
            return ["ingest", path, "--mode=delete", "--by-patient", f"--load-id={state}"]
        arguments = ["ingest", path, f"--mode={mode}", "--source=claims", "--id-column=id"]
        if mode != "append":
            arguments.append(f"--as-of={datetime(2027, 1, 1) + timedelta(minutes=state):%FT%TZ}")
        if mode == "replace":
            arguments += [f"--from={operation['month']}-01", f"--to={operation['month']}-31"]
        return arguments

    def run_attempt(self, arguments, state, timeout=COMMAND_TIMEOUT_SECONDS, is_replay=False):
        """Adds the code of a guard's refusal to `arguments`, as an operator would."""
        result = self.network.run_command("owner", *arguments, party=self.name, timeout=timeout)
        result["is_interrupted"] = timeout < COMMAND_TIMEOUT_SECONDS and result["exit_code"] < 0
        if code := re.search(r"--confirm (\w+)", result["message"]):
            arguments[:] = [item for item in arguments if not str(item).startswith("--confirm")]
            arguments.append(f"--confirm={code[1]}")
        if receipt := RECEIPT_PATTERN.search(result["output"]):
            result["size"], result["version"], result["row_count"] = map(int, receipt.groups())
        result |= {"name": self.name, "owner_id": self.owner_id, "state": state}
        event_type = "replay" if is_replay else "load"
        return self.network.recorder.record_event(event_type, **result, is_guarded=bool(code))

    def run_operation(self, operation):
        state = len(self.commands) + 1
        self.network.recorder.record_event(
            "operation", **operation, owner_id=self.owner_id, state=state
        )
        self.commands.append(arguments := self.build_arguments(operation, state))
        self.model.apply_operation(operation)
        if self.rng.random() < 0.1:
            self.run_attempt(arguments, state, timeout=self.rng.uniform(0.01, 0.3))
        deadline = time.monotonic() + COMMAND_TIMEOUT_SECONDS
        while (result := self.run_attempt(arguments, state))["exit_code"]:
            assert time.monotonic() < deadline, result
            time.sleep(0 if result["is_guarded"] else 1)
        if arguments[0] == "ingest":
            self.load_numbers.append(re.search(r"load (\d+)\b", result["output"])[1])

    def load_first_rows(self, row_count, has_weight):
        for attribute in ["patient_id", "weight"][: 1 + has_weight]:
            self.run_operation({"mode": "announce", "attribute": attribute})
        self.run_operation(
            {"mode": "append", "rows": [self.generate_row() for _ in range(row_count)]}
        )

    def run_operations(self):
        while not self.network.recorder.stop_event.wait(self.rng.expovariate(1 / 3)):
            [mode] = self.rng.choices(list(MODE_WEIGHTS), list(MODE_WEIGHTS.values()))
            with self.lock:
                self.run_operation(self.generate_operation(mode))

    def replay_operations(self, first_index):
        """Repeats the operations that a restored backup lacks, as docs/owner.md instructs."""
        for index, arguments in list(enumerate(self.commands))[first_index:]:
            while self.run_attempt(arguments, index + 1, is_replay=True)["is_guarded"]:
                pass
