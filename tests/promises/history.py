"""A recorded history, with the final log and the model of the rows."""

import bisect
import functools
import itertools
import json
from collections import Counter

from .model import Oracle
from .registry_log import RegistryLog, split_leaves


def is_overlapping(event, period, margin_seconds=0.0):
    return event["start"] < period["end"] + margin_seconds and period["start"] < event["end"]


def get_data_size(answer):
    """Returns the size of the log whose roots the answer uses."""
    return (answer.get("pin") or answer["checkpoint"])["size"]


class RunningMaximum:
    def __init__(self, observations):
        observations = sorted(observations)
        self.times = [time for time, _ in observations]
        self.maxima = [0, *itertools.accumulate((value for _, value in observations), max)]

    def get_maximum(self, before_time):
        return self.maxima[bisect.bisect_left(self.times, before_time)]


class History:
    def __init__(self, events, leaves, oracle=None):
        self.events, self.statistics = events, Counter()
        [self.setup] = self.get_events("setup")
        self.log = RegistryLog(leaves, bytes.fromhex(self.setup["network_id"]))
        self.oracle = oracle or Oracle(self.setup, self.get_events("operation"))

    @classmethod
    def read_directory(cls, directory):
        events = map(json.loads, (directory / "history.jsonl").read_text().splitlines())
        return cls(list(events), split_leaves((directory / "log.bin").read_bytes()))

    def get_events(self, *types):
        return [event for event in self.events if event["type"] in types]

    def get_confirmed_events(self, *types):
        return [event for event in self.get_events(*types) if event["exit_code"] == 0]

    def list_answers(self):
        """Yields the event, the statement and the answer or refusal of each statement."""
        for event in self.get_events("query", "finalize"):
            for statement, answer in zip(event["statements"], event["answers"], strict=False):
                yield event, statement, answer

    @functools.cached_property
    def states(self):
        """Maps each (owner_id, version) to the model's state, unless none has its row count.

        An owner runs one operation at a time, so a root has the state of the last operation that
        an earlier version has confirmed, or that of the next one. A void root has no state.
        """
        confirmed_states, states = {}, {}
        for load in self.get_confirmed_events("load"):
            confirmed_states[load["owner_id"], load["version"]] = load["state"]
        for owner_id, roots in self.log.roots.items():
            row_counts, confirmed_state, state = self.oracle.row_counts[owner_id], 0, 0
            for root in (root for root in roots if not root.is_void):
                confirmed_state = confirmed_states.get((owner_id, root.version), confirmed_state)
                end = confirmed_state + 1 + ((owner_id, root.version) not in confirmed_states)
                for candidate in range(max(state, confirmed_state), min(end, len(row_counts))):
                    if row_counts[candidate] == root.row_count:
                        state = states[owner_id, root.version] = candidate
                        break
        return states

    def describe_event(self, event):
        start, end = (event[key] - self.setup["start"] for key in ("start", "end"))
        subject = " ".join(
            str(event[key]) for key in ("client", "action", "name", "options") if key in event
        )
        outcome = f", exit code {event['exit_code']}" if event.get("exit_code") else ""
        message = event.get("message", "").strip()[-300:]
        return f"{event['type']} {subject} at {start:.2f}..{end:.2f} s{outcome} {message!r}"
