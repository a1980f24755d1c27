"""The checker's own model of the owners' rows, after docs/ingest.md, and DuckDB's answers on it."""

from collections import defaultdict

import duckdb
import pyarrow

BASE_TYPES = {
    "service_date": "DATE",
    "diagnosis_code": "TEXT",
    "drug_code": "TEXT",
    "dispense_amount": "DECIMAL(18, 2)",
    "days_supply": "INTEGER",
    "age": "INTEGER",
    "sex": "TEXT",
    "care_setting": "TEXT",
    "payer": "TEXT",
}
COLUMN_TYPES = BASE_TYPES | {"patient_id": "BIGINT", "weight": "INTEGER", "owner_id": "INTEGER"}
COLUMN_TYPES |= {"first_state": "INTEGER", "end_state": "INTEGER"}


class OwnerRows:
    """One owner's live rows by key. Its state number counts the operations applied so far."""

    def __init__(self):
        self.rows, self.opt_outs, self.undo_stack = {}, set(), []

    def apply_operation(self, operation):
        """Returns the new row of each changed key, or None for a deleted one."""
        mode, rows = operation["mode"], operation.get("rows", [])
        if mode == "announce":
            return {}
        earlier_opt_outs = self.opt_outs
        if mode == "undo":
            changes, self.opt_outs = self.undo_stack.pop()
        elif mode == "delete":
            changes = dict.fromkeys(row["id"] for row in rows)
        elif mode == "delete-patients":
            patients = {row["patient_id"] for row in rows}
            self.opt_outs = self.opt_outs | patients
            changes = {key: None for key, row in self.rows.items() if row["patient_id"] in patients}
        else:
            keys = self.list_keys(operation["month"]) if mode == "replace" else []
            rows = [row for row in rows if row["patient_id"] not in self.opt_outs]
            changes = dict.fromkeys(keys) | {row["id"]: row for row in rows}
        if mode != "undo":
            self.undo_stack.append(({key: self.rows.get(key) for key in changes}, earlier_opt_outs))
        for key, row in changes.items():
            self.rows.pop(key, None)
            if row:
                self.rows[key] = row
        return changes

    def list_keys(self, month):
        return [key for key, row in self.rows.items() if row["service_date"].startswith(month)]


class Oracle:
    """Holds each row with the range of its owner's states in which it is live.

    A simulated owner's state 0 has its true rows, and state 1 those that it reports when it lies.
    """

    def __init__(self, setup, operations):
        table, live_rows, models = [], {}, defaultdict(OwnerRows)
        self.row_counts = defaultdict(lambda: [0])
        for operation in operations:
            owner_id, state = operation["owner_id"], operation["state"]
            for key, row in models[owner_id].apply_operation(operation).items():
                live_rows.pop((owner_id, key), {})["end_state"] = state
                if row:
                    table.append(row | {"owner_id": owner_id, "first_state": state})
                    live_rows[owner_id, key] = table[-1]
            self.row_counts[owner_id].append(len(models[owner_id].rows))
        false_code = {"diagnosis_code": "A00.0"}
        for row in setup["simulated_rows"]:
            self.row_counts[int(row["owner_id"])][0] += 1
            table.append(row | {"first_state": 0})
            if int(row["owner_id"]) != setup["liar_id"]:
                table.append(row | {"first_state": 1})
            elif false_code and row["diagnosis_code"] != "A00.0":
                table[-1]["end_state"] = 1
                table.append(row | false_code | {"first_state": 1})
                false_code = None
        texts = {name: [str(row.get(name, "")) for row in table] for name in COLUMN_TYPES}
        columns = [f"NULLIF({name}, '')::{kind} AS {name}" for name, kind in COLUMN_TYPES.items()]
        self.database = duckdb.connect(config={"threads": 2})
        self.database.register("texts", pyarrow.table(texts))
        self.database.execute(f"CREATE TABLE all_rows AS SELECT {', '.join(columns)} FROM texts")

    def evaluate_statement(self, sql, states):
        """Returns the result of `sql` on the owners in `states`, a map from owner_id to state."""
        state = f"{[states.get(index, -1) for index in range(len(self.row_counts))]}[owner_id + 1]"
        is_live = f"first_state <= {state} AND {state} < COALESCE(end_state, {state} + 1)"
        sql = f"WITH records AS (FROM all_rows WHERE {is_live}) {sql}"
        return self.database.execute(sql).fetchall()
