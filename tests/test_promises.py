"""A short run of the promise check passes, and each check rejects a corrupted history."""

import copy
from types import SimpleNamespace

import pytest
from check_promises import list_checks, parse_options
from harness import VFQ
from promises import answer_checks, log_checks, timing_checks
from promises.history import History
from promises.recording import record_history

CHECKS = {check.__name__: check for check in list_checks(log_checks, answer_checks, timing_checks)}
FRAUD_LEAF = b"\1\0\2\6" + bytes(32) + b"\0\x0a"
RESET_LEAF = b"\1\0\2\6" + bytes(32) + b"\0\7"
ANNOUNCEMENT_LEAF = b"\1\0\2\4"


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    directory = tmp_path_factory.mktemp("promises")
    arguments = [str(directory), f"--binary={VFQ}", "--loopback", "--rows=2000", "--period=2"]
    arguments += [
        "--query-rate=2",
        "--max-wait=4",
        "--faults=(mixed-kill|leader-empty-disk|false-row|replace-node)$",
    ]
    record_history(parse_options(arguments))
    return History.read_directory(directory)


@pytest.mark.parametrize("check", list_checks(log_checks, answer_checks))
def test_history_keeps_each_promise_without_a_time_limit(history, check):
    assert history.get_events("error") == []
    assert list(check(history)) == []


def copy_record(history):
    """Returns a copy of the history with only the queries that every run makes, and no fault."""
    events = [
        dict(event)
        for event in history.events
        if event["type"] not in ("query", "finalize", "fault")
    ]
    first, *_, saved, pinned, pending = copy.deepcopy(history.get_confirmed_events("query"))
    certified = copy.deepcopy(history.get_events("finalize")[-1])
    # With a duration of 0, no exemption of slow queries applies, and no time limit has passed.
    for query in (first, saved, pinned, pending):
        query["start"] = query["end"] = history.log.seal_times[
            query["answers"][0]["checkpoint"]["size"]
        ]
    certified["query_start"] = certified["end"] - 60
    loads = [event for event in events if event.get("output", "").startswith("loaded")]
    return SimpleNamespace(
        events=[*events, first, saved, pinned, pending, certified],
        leaves=list(history.log.leaves),
        roots=history.log.roots,
        first=first,
        saved=saved,
        pinned=pinned,
        pending=pending,
        certified=certified,
        load=loads[-1],
    )


def find_event(record, event_type, **members):
    events = (event for event in record.events if event["type"] == event_type)
    return next(event for event in events if members.items() <= event.items())


def add_event(record, event_type, **members):
    record.events.append({"type": event_type, "start": 0, "end": 1, "exit_code": 0} | members)


def add_fault(record, **members):
    fault = {"name": "leader-kill", "end": 2**40, "targets": [], "owner_ids": []}
    fault |= {"is_outage": False, "stops_certification": False, "is_recovered": True}
    add_event(record, "fault", **fault | members)


def alter_answer(event, **members):
    event["answers"][0].update(members)


def alter_owners(event, **members):
    for owner in event["answers"][0]["included"]:
        owner.update(members)


def add_to_count(event):
    event["answers"][0]["rows"][0][1] += 1


def exclude_owner(event, reason):
    answer = event["answers"][0]
    answer["excluded"].append(answer["included"].pop() | {"reason": reason})


def replay_first_query(record):
    start = record.pending["end"] + 11
    record.first.update(start=start, end=start)


def suspend_owner(record, owner_id):
    record.leaves[0] = FRAUD_LEAF + bytes([owner_id])


def void_roots(record, owner_id):
    """Logs a reset and an announcement, whose attribute all of the owner's roots lack."""
    record.leaves[0] = RESET_LEAF + bytes([owner_id])
    record.leaves[1] = ANNOUNCEMENT_LEAF + bytes([owner_id]) + bytes(32) + b"\5other"


def drop_signatures(event):
    event["note"] = "".join(event["note"].splitlines(keepends=True)[:6])


def add_proved_lie(record):
    """Presents the liar's false row, which only a Committed answer may count, as proved."""
    record.first["statements"][0]["sql"] = (
        "SELECT COUNT(*) FROM records WHERE diagnosis_code = 'A00.0'"
    )
    alter_answer(record.first, rows=[[1]])


CORRUPTIONS = [
    ("durability", "confirmed root", lambda it: it.load.update(size=1)),
    ("durability", "confirmed root", lambda it: it.load.update(version=10**6)),
    ("durability", "confirmed root", lambda it: void_roots(it, it.load["owner_id"])),
    ("durability", "attribute", lambda it: find_event(it, "operation").update(attribute="other")),
    ("durability", "log entries", lambda it: add_event(it, "steward", action="rotate")),
    ("roots", "breaks its chain", lambda it: it.leaves.append(it.leaves[it.roots[0][0].log_index])),
    ("roots", "no state", lambda it: it.events.append(it.load | {"state": 0})),
    (
        "single_history",
        "no prefix",
        lambda it: it.saved["answers"][0]["checkpoint"].update(root=""),
    ),
    ("single_history", "no prefix", lambda it: suspend_owner(it, 1)),
    ("single_history", "signatures", lambda it: drop_signatures(find_event(it, "checkpoint"))),
    ("single_history", "different logs", lambda it: find_event(it, "log").update(sha256="")),
    ("majority", "without a majority", lambda it: add_event(it, "quorum_loss", end=2**40)),
    (
        "revocations",
        "revoked key",
        lambda it: add_event(it, "steward", action="revoke", name="alice"),
    ),
    ("revocations", "replaced key", lambda it: add_event(it, "replaced_key", name="steward-0")),
    ("exit_codes", "unexpected exit code", lambda it: it.saved.update(exit_code=4)),
    ("exit_codes", "unexpected exit code", lambda it: it.load.update(exit_code=2)),
    ("exit_codes", "exited by itself", lambda it: add_event(it, "exit")),
    ("exit_codes", "final command", lambda it: find_event(it, "final").update(exit_code=4)),
    ("exit_codes", "no recovery", lambda it: add_fault(it, is_recovered=False)),
    ("values", "wrong value", lambda it: add_to_count(it.saved)),
    ("values", "wrong value", lambda it: add_to_count(it.pinned)),
    ("values", "wrong value", lambda it: add_to_count(it.certified)),
    ("values", "wrong value", lambda it: it.pending["answers"][0]["rows"].pop()),
    ("values", "wrong value", add_proved_lie),
    ("values", "the assurance is", lambda it: alter_answer(it.pending, assurance="proved")),
    ("values", "lack required", lambda it: alter_owners(it.saved, proved=False)),
    ("values", "lack required", lambda it: alter_owners(it.pending, proved=False)),
    ("named_roots", "not the logged", lambda it: alter_owners(it.saved, root="")),
    ("named_roots", "suspended owner", lambda it: suspend_owner(it, 1)),
    ("named_roots", "statements differ", lambda it: exclude_owner(it.saved, "offline")),
    ("freshness", "had returned", replay_first_query),
    ("freshness", "lacks a write", replay_first_query),
    ("freshness", "had expired", replay_first_query),
    ("coverage", "listed owners", lambda it: it.saved["answers"][0]["included"].pop()),
    ("coverage", "max_excluded_count", lambda it: exclude_owner(it.saved, "offline")),
    ("coverage", "the coverage is", lambda it: exclude_owner(it.saved, "offline")),
    ("coverage", "contradicts", lambda it: exclude_owner(it.saved, "offline")),
    ("coverage", "contradicts", lambda it: it.saved.update(exit_code=3)),
    ("exclusions", "honest owner", lambda it: suspend_owner(it, 1)),
    *(
        ("exclusions", f"as {reason}", lambda it, reason=reason: exclude_owner(it.saved, reason))
        for reason in ["suspended", "no_root", "reset", "missing_attribute", "cross_check_failed"]
    ),
    ("pins", "has the pin", lambda it: alter_answer(it.pinned, pin=None)),
    ("pins", "its creation", lambda it: it.pinned["answers"][0]["pin"].update(size=1)),
    ("pins", "lost an owner", lambda it: exclude_owner(it.pinned, "offline")),
    ("saved_answers", "values_changed", lambda it: add_to_count(it.pending)),
    ("saved_answers", "has changed", lambda it: alter_answer(it.certified, checkpoint={})),
    ("saved_answers", "differs", lambda it: add_to_count(it.saved)),
    ("saved_answers", "not verify", lambda it: it.saved.update(file="other")),
    ("saved_answers", "instead of", lambda it: it.events.remove(it.certified)),
    ("answer_age", "s old", lambda it: it.pending.update(end=it.pending["end"] + 11)),
    ("availability", "are excluded", lambda it: exclude_owner(it.saved, "offline")),
    ("availability", "failed: query", lambda it: it.saved.update(exit_code=5)),
    ("availability", "failed: query", lambda it: (add_fault(it), it.saved.update(exit_code=5))),
    ("availability", "10 s: query", lambda it: it.saved.update(end=it.saved["end"] + 11)),
    ("certification", "not certified", lambda it: exclude_owner(it.saved, "certificate_overdue")),
    ("certification", "not certified", lambda it: exclude_owner(it.certified, "uncertified")),
    ("certification", "failed", lambda it: it.certified.update(exit_code=5)),
]


@pytest.mark.parametrize(("name", "expected", "corrupt_record"), CORRUPTIONS)
def test_check_reports_a_corrupted_history(history, name, expected, corrupt_record):
    def is_reported():
        messages = CHECKS[f"check_{name}"](History(record.events, record.leaves, history.oracle))
        return any(expected in message for message in messages)

    record = copy_record(history)
    assert not is_reported()
    corrupt_record(record)
    assert is_reported()


@pytest.mark.parametrize("name", ["saved", "pinned", "pending"])
def test_answer_that_includes_a_void_root_is_a_violation(history, name):
    def list_messages(check_name):
        return "\n".join(CHECKS[check_name](History(events, record.leaves, history.oracle)))

    record = copy_record(history)
    query = getattr(record, name)
    events = [event for event in record.events if "statements" not in event] + [query]
    assert list_messages("check_named_roots") == list_messages("check_values") == ""
    void_roots(record, 1)
    assert "is_void=True" in list_messages("check_named_roots")
    assert "wrong value" in list_messages("check_values")
    assert list_messages("check_roots") == ""


def test_every_check_has_a_corruption():
    assert {f"check_{name}" for name, *_ in CORRUPTIONS} == set(CHECKS)
