"""The promises about the log. Each check yields a message for each violation in a history."""

import base64
import contextlib
import itertools
import math
import re
from collections import Counter

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

KEY_SET_ACTIONS = {"add_node", "promote_node", "remove_node", "rotate_steward"}


def check_durability(history):
    """P1: the final log holds each confirmed write, below the checkpoint that confirmed it."""
    log = history.log
    operations = {
        (item["owner_id"], item["state"]): item for item in history.get_events("operation")
    }
    for load in history.get_confirmed_events("load"):
        operation = operations[load["owner_id"], load["state"]]
        history.statistics[f"confirmed {operation['mode']}"] += 1
        roots = log.roots[load["owner_id"]][load["version"] - 1 :]
        if (
            not roots
            or roots[0].is_void
            or roots[0].log_index >= load["size"]
            or roots[0].row_count != load["row_count"]
        ):
            yield f"the log lacks the confirmed root of {history.describe_event(load)}"
        elif (name := operation.get("attribute")) and not log.has_attribute(
            load["owner_id"], name, load["size"]
        ):
            yield f"the log lacks the confirmed attribute of {history.describe_event(load)}"
    commands = history.get_confirmed_events("steward")
    history.statistics.update(f"confirmed {item['action']}" for item in commands)
    actions = (
        "key_set" if item["action"] in KEY_SET_ACTIONS else item["action"] for item in commands
    )
    for action, count in Counter(actions).items():
        if len(log.actions[action]) < count:
            yield f"{count} confirmed {action} commands have {len(log.actions[action])} log entries"


def check_roots(history):
    """P1, P7: an owner's roots form a chain, and each usable one has the rows of whole loads."""
    for owner_id, roots in history.log.roots.items():
        history.statistics["roots"] += len(roots)
        for previous, root in itertools.pairwise(roots):
            history.statistics["compactions"] += root.purged_count > previous.purged_count
            if (root.version, root.previous_digest) != (previous.version + 1, previous.digest):
                yield f"owner {owner_id} breaks its chain with {root}"
        for root in roots:
            history.statistics["void roots"] += root.is_void
            if not root.is_void and (owner_id, root.version) not in history.states:
                yield f"no state of the model has the row count of owner {owner_id} in {root}"


def check_single_history(history):
    """P2: each checkpoint is a prefix of the final log, and each served one has a majority."""
    checkpoints = {
        (item["checkpoint"]["size"], item["checkpoint"]["root"])
        for *_, item in history.list_answers()
    }
    first_keys = (key.split("+", 2) for key in history.setup["verifier_keys"])
    first_keys = {name: base64.b64decode(key)[1:] for name, _, key in first_keys}
    for event in history.get_events("checkpoint"):
        body, signature_lines = event["note"].split("\n\n")
        _, size, root = body.splitlines()
        checkpoints.add((int(size), root))
        key_sets = [keys for index, keys in history.log.actions["key_set"] if index < int(size)]
        keys, signers = [first_keys, *key_sets][-1], set()
        for _, name, signature in map(str.split, signature_lines.splitlines()):
            with contextlib.suppress(InvalidSignature, KeyError):
                key = Ed25519PublicKey.from_public_bytes(keys[name])
                key.verify(base64.b64decode(signature)[4:], f"{body}\n".encode())
                signers.add(name)
        if 2 * len(signers) <= len(keys):
            yield f"checkpoint {size} has valid signatures only of {signers} among {list(keys)}"
    history.statistics["checkpoints"] = len(checkpoints)
    for size, root in checkpoints:
        if history.log.compute_tree_root(size) != root:
            yield f"checkpoint {size} with the root {root} is no prefix of the final log"
    if len({event["sha256"] for event in history.get_events("log")}) > 1:
        yield "the nodes serve different logs"


def check_majority(history):
    """P2: without a majority, no new write is confirmed and no new query is answered."""
    starts = {
        (item["owner_id"], item["state"]): item["start"] for item in history.get_events("operation")
    }
    for loss in history.get_events("quorum_loss"):
        history.statistics["seconds without a majority"] += loss["end"] - loss["start"]
        for event in history.get_confirmed_events("load", "steward", "query"):
            start = starts.get((event.get("owner_id"), event.get("state")), event["start"])
            if loss["start"] < start and event["end"] < loss["end"]:
                yield f"succeeded without a majority: {history.describe_event(event)}"


def check_revocations(history):
    """P6: a revoked analyst gets no answer after 10 s, and a replaced steward key no write."""
    for event in history.get_events("replaced_key"):
        if (
            not event["exit_code"]
            or history.log.find_action("create_pin", event["name"], math.inf) >= 0
        ):
            yield f"a replaced key has written: {history.describe_event(event)}"
    commands = history.get_confirmed_events("steward")
    end_times = {item["name"]: item["end"] for item in commands if item["action"] == "revoke"}
    for query in history.get_events("query"):
        if query["start"] >= end_times.get(query["client"], math.inf) + 10:
            history.statistics["queries after a revocation"] += 1
            if query["answers"]:
                yield f"served under a revoked key: {history.describe_event(query)}"


def check_exit_codes(history):
    """A fault costs only time: commands exit with 0, 3 or 5, servers stay up, and audits pass."""
    revoked_names = {
        item["name"] for item in history.get_events("steward") if item["action"] == "revoke"
    }
    for event in history.get_events("query", "finalize", "load", "replay", "steward"):
        history.statistics[f"{event['type']} exit code {event['exit_code']}"] += 1
        is_expected = (
            event["exit_code"] in (0, 3, 5)
            or event.get("is_interrupted")
            or event.get("is_guarded")
        )
        is_revoked = event.get("client") in revoked_names and re.search(
            "not enrolled|revoked", event["message"]
        )
        if not is_expected and not is_revoked:
            yield f"unexpected exit code: {history.describe_event(event)}"
    for event in history.get_events("exit"):
        yield f"a process exited by itself: {history.describe_event(event)}"
    for event in history.get_events("final"):
        if event["exit_code"]:
            yield f"a final command failed: {history.describe_event(event)}"
    for fault in history.get_events("fault"):
        history.statistics["faults"] += 1
        if not fault["is_recovered"]:
            yield f"no recovery from {history.describe_event(fault)}"
