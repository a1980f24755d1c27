"""The promises with a time limit, which a slow or busy machine can break by itself."""

import re

from .answer_checks import FRESHNESS_SECONDS
from .faults import RECOVERY_SECONDS
from .history import is_overlapping

# The allowance for printing an accepted answer, and for the recorder to read it.
DELIVERY_SECONDS = 0.5
# The deadline of a certificate, and the time to catch up.
OVERDUE_SECONDS = 30 + RECOVERY_SECONDS


def check_answer_age(history):
    """P4: an answer's checkpoint is at most 10 s old when the analyst gets it."""
    for query in history.get_confirmed_events("query"):
        age = query["end"] - history.log.seal_times.get(
            query["answers"][0]["checkpoint"]["size"], 0
        )
        # `--save` may fetch row proofs after it has accepted the answer.
        if not query["options"].get("save"):
            history.statistics["greatest age in seconds"] = max(
                history.statistics["greatest age in seconds"], age
            )
            if age > FRESHNESS_SECONDS + DELIVERY_SECONDS:
                yield f"the checkpoint is {age:.1f} s old in {history.describe_event(query)}"


def list_lost_owners(event, spared_ids):
    """Returns the exclusions that the statement and the history of its pin do not explain."""
    reasons = {"missing_attribute", "other_statement"}
    if "pin" in event.get("options", {}):
        reasons |= {"reset", "suspended", "no_root"}
    exclusions = {
        (item["owner_id"], item["reason"])
        for answer in event.get("answers", [])
        for item in answer["excluded"]
    }
    return {item for item in exclusions if item[0] not in spared_ids and item[1] not in reasons}


def check_availability(history):
    """From 10 s after a fault, operations succeed within 10 s and include every honest owner.

    Queries also do so while a minority of the nodes, one coordinator or any certifiers fail.
    """
    faults = history.get_events("fault")
    revocation_times = {
        item["name"]: item["start"]
        for item in history.get_events("steward")
        if item["action"] == "revoke"
    }
    for event in history.get_events("query", "load", "steward"):
        is_revoked = event["end"] > revocation_times.get(event.get("client"), event["end"])
        active = [fault for fault in faults if is_overlapping(event, fault, RECOVERY_SECONDS)]
        is_covered = not active or (
            len(active) == 1 and event["type"] == "query" and not active[0]["is_outage"]
        )
        if (
            not is_covered
            or is_revoked
            or event["start"] < history.setup["start"]
            or event.get("is_interrupted")
        ):
            continue
        history.statistics[
            "operations during a tolerated fault" if active else "operations without a fault"
        ] += 1
        faulty_ids = [owner_id for fault in active for owner_id in fault["owner_ids"]]
        description = (
            f"{history.describe_event(event)}, during {[fault['name'] for fault in active]}"
        )
        if lost_owners := list_lost_owners(event, [history.setup["liar_id"], *faulty_ids]):
            yield f"the healthy owners {lost_owners} are excluded in {description}"
        # A query waits for an owner that its pin, its coverage or its row proofs need.
        if faulty_ids:
            continue
        # A load that exceeds the rate of retractions states how long it must wait.
        delay_seconds = sum(map(int, re.findall(r"published in (\d+) s", event["message"])[:1]))
        if event["exit_code"] not in (0, 3) and not event.get("is_guarded"):
            yield f"failed: {description}"
        elif event["end"] - event["start"] > RECOVERY_SECONDS + delay_seconds:
            yield f"took over {RECOVERY_SECONDS} s: {description}"


def check_certification(history):
    """P3b: honest owners are certified in time, although a minority of the certifiers fails."""
    faults = history.get_events("fault")
    for event in history.get_events("query", "finalize"):
        period = event | {"start": event.get("query_start", event["start"])}
        active = [fault for fault in faults if is_overlapping(period, fault, OVERDUE_SECONDS)]
        if any(fault["is_outage"] or fault["stops_certification"] for fault in active):
            continue
        faulty_ids = [
            history.setup["liar_id"],
            *(item for fault in active for item in fault["owner_ids"]),
        ]
        # A finalize may exclude owners before their deadline. So may one whose entries a faulty
        # coordinator has kept from the certifiers.
        has_coordinator_fault = any("coordinator" in str(fault["targets"]) for fault in active)
        is_due = event["end"] - period["start"] > OVERDUE_SECONDS and not has_coordinator_fault
        reasons = {"certificate_overdue", *["uncertified"] * is_due}
        description = (
            f"{history.describe_event(event)}, during {[fault['name'] for fault in active]}"
        )
        if lost_owners := {
            item for item in list_lost_owners(event, faulty_ids) if item[1] in reasons
        }:
            yield f"the honest owners {lost_owners} are not certified in {description}"
        # At a pin, a finalize needs every owner, and so also the liar.
        is_needed = is_due and len(faulty_ids) == 1 and "pin" not in event["options"]
        if event["type"] == "finalize" and event["exit_code"] == 5 and is_needed:
            yield f"failed: {description}"
