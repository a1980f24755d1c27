"""The promises about answers. Each check yields a message for each violation in a history."""

import contextlib
import itertools
import math
from collections import Counter
from decimal import Decimal, InvalidOperation

from .history import RunningMaximum, get_data_size, is_overlapping

FRESHNESS_SECONDS = 10
DOUBLING_BEHAVIORS = {"double_results", "sign_two_roots"}
PIN_REASONS = {"suspended", "reset", "no_root", "missing_attribute", "other_statement"}


def normalize_value(value):
    with contextlib.suppress(InvalidOperation):
        return f"{Decimal(str(value)).normalize():f}"
    return str(value)


def is_equal_result(statement, actual_rows, expected_rows):
    def get_key(row):
        return (
            []
            if statement["is_ordered"]
            else list(map(normalize_value, row[: len(statement["keys"])]))
        )

    tables = (itertools.chain(*sorted(rows, key=get_key)) for rows in (actual_rows, expected_rows))
    return len(actual_rows) == len(expected_rows) and all(
        math.isclose(float(actual), expected, rel_tol=1e-12)
        if isinstance(expected, float) and actual is not None
        else normalize_value(actual) == normalize_value(expected)
        for actual, expected in itertools.zip_longest(*tables)
    )


def list_possible_states(history, event, answer):
    """Yields the owners' true states, and then those with lies that the answer's level permits."""
    included = answer["included"]
    states = {
        item["owner_id"]: history.states.get((item["owner_id"], item["version"]), -1)
        for item in included
    }
    yield states
    if event["type"] == "query":
        behaviors = [
            item for item in history.get_events("behavior") if is_overlapping(event, item, 1)
        ]
        liars = {item["target"] for item in behaviors if item["name"] in DOUBLING_BEHAVIORS}
        liars.add(history.setup["liar_id"])
        liars &= {owner["owner_id"] for owner in included if not owner["proved"]}
        for count in range(1, len(liars) + 1):
            for subset in itertools.combinations(liars, count):
                yield states | dict.fromkeys(subset, 1)


def list_required_provers(history, event, statement, answer, states):
    """Applies the rule of docs/trust-model.md to the row counts, and to the counts of each cell."""
    options, included = event["options"], answer["included"]
    if options.get("save") or options.get("cross_check"):
        return {owner["owner_id"] for owner in included if owner["row_count"]}
    share = options.get("max_unproved_share", 0.05)
    # A slow query can rest on a proof of an earlier root, which its answer does not list.
    if share == 1 or event["type"] == "finalize" or event["end"] - event["start"] > 5:
        return set()
    row_count = sum(owner["row_count"] for owner in included)
    owner_ids = {owner["owner_id"] for owner in included if owner["row_count"] > share * row_count}
    # The proxy does not list the owners that have proved only their large cells.
    has_cells = not statement["is_ordered"] and not event.get("is_proxy")
    keys = [key for key in statement["keys"] if key != "owner_id" and has_cells]
    sql = f"SELECT ({', '.join([*keys, '0, 0'])})::TEXT, owner_id, COUNT(*) FROM records"
    counts, totals = Counter(), Counter()
    for key, owner_id, count in history.oracle.evaluate_statement(
        f"{sql}{statement['where']} GROUP BY ALL", states
    ):
        counts.update({(key, owner_id): count, (None, owner_id): count})
        totals.update({key: count, None: count})
    return owner_ids | {
        owner_id
        for (key, owner_id), count in counts.items()
        if count > max(25, share * (totals[key] - count))
        and not (key and owner_id in answer.get("partly_proved", []))
    }


def check_values(history):
    """P3, P3a, P3b, P7: values equal the model's, apart from lies too small to need a row proof."""
    for event, statement, answer in history.list_answers():
        if event["exit_code"]:
            continue
        labels = [
            answer["assurance"],
            event["attribute"],
            answer.get("pin") and "pin",
            event.get("is_proxy") and "proxy",
        ]
        history.statistics.update(["results", *(f"results: {label}" for label in labels if label)])
        description, expected = f"{history.describe_event(event)}: {statement['sql']}", []
        for states in list_possible_states(history, event, answer):
            expected.append(history.oracle.evaluate_statement(statement["sql"], states))
            if is_equal_result(statement, answer["rows"], expected[-1]):
                history.statistics["results with a permitted lie"] += len(expected) > 1
                break
        else:
            yield f"wrong value in {description}: {answer['rows'][:5]}, expected {expected[0][:5]}"
        unproved_ids = {item["owner_id"] for item in answer["included"] if not item["proved"]}
        level = (
            "proved"
            if not unproved_ids
            else {"query": "committed", "finalize": "certified"}[event["type"]]
        )
        if answer["assurance"] != level:
            yield f"the assurance is {answer['assurance']} instead of {level} in {description}"
        if unproved_ids and (
            missing_ids := unproved_ids
            & list_required_provers(history, event, statement, answer, states)
        ):
            yield f"the owners {missing_ids} lack required row proofs in {description}"


def check_named_roots(history):
    """P3: an answer names each owner's logged root, and the statements of a call share both."""
    log = history.log
    for event, _, answer in history.list_answers():
        description = history.describe_event(event)
        for owner in answer["included"]:
            owner_id, size = owner["owner_id"], get_data_size(answer)
            root, named = (
                log.find_root(owner_id, size),
                (owner["version"], owner["root"], owner["row_count"]),
            )
            if log.is_reset(owner_id, size) or named != (root.version, root.digest, root.row_count):
                yield f"{owner} is not the logged {root} in {description}"
            if log.is_suspended(owner_id, answer["checkpoint"]["size"]):
                yield f"the suspended owner {owner_id} is included in {description}"
        subjects = [
            (item["checkpoint"], [owner["root"] for owner in item["included"]])
            for item in (answer, event["answers"][0])
        ]
        if subjects[0] != subjects[1]:
            yield f"the statements differ in checkpoint or owners in {description}"


def check_freshness(history):
    """P4: checkpoints are recent and never go backwards, and a command sees confirmed writes."""
    queries = [query for query in history.get_events("query") if query["answers"]]
    sizes = [query["answers"][0]["checkpoint"]["size"] for query in queries]
    writes = RunningMaximum(
        (load["end"], root.log_index + 1)
        for load in history.get_confirmed_events("load")
        for root in history.log.roots[load["owner_id"]][load["version"] - 1 : load["version"]]
    )
    sessions = {
        client: RunningMaximum(
            (query["end"], size)
            for query, size in zip(queries, sizes, strict=True)
            if query["client"] == client
        )
        for client in {query["client"] for query in queries}
    }
    for query, size in zip(queries, sizes, strict=True):
        description = f"checkpoint {size} of {history.describe_event(query)}"
        if size < sessions[query["client"]].get_maximum(query["start"]):
            yield f"{description} precedes one that its session had returned"
        if not query.get("is_proxy") and size < writes.get_maximum(query["start"]):
            yield f"{description} lacks a write that was confirmed earlier"
        if query["start"] - history.log.seal_times.get(size, 0) > FRESHNESS_SECONDS:
            yield f"{description} had expired before the query"


def check_coverage(history):
    """P5: each selected owner is listed once, and the true coverage decides about a refusal."""
    log = history.log
    for event, _, answer in history.list_answers():
        description, size = history.describe_event(event), get_data_size(answer)
        included, excluded = (
            [item["owner_id"] for item in answer[key]] for key in ("included", "excluded")
        )
        if sorted(included + excluded) != event["owner_ids"]:
            yield f"the listed owners are not the selected ones in {description}"
        row_counts = {item: log.count_rows(item, size) for item in event["owner_ids"]}
        if answer["max_excluded_count"] < sum(row_counts.get(item, 0) for item in excluded):
            yield f"max_excluded_count is too low in {description}"
        if attribute := event["attribute"]:
            row_counts = {
                item: count
                for item, count in row_counts.items()
                if log.is_holder(item, attribute, size)
            }
        expected = [
            len(included) / len(row_counts),
            sum(row_counts.get(item, 0) for item in included) / sum(row_counts.values()),
        ]
        if math.dist(expected, [answer["coverage"]["owners"], answer["coverage"]["rows"]]) > 1e-9:
            yield f"the coverage is {answer['coverage']} instead of {expected} in {description}"
        is_below = min(expected) < event["options"]["min_coverage"] or not included
        if is_below != (event["exit_code"] == 3) or is_below == ("rows" in answer):
            yield f"the coverage {expected} contradicts the outcome of {description}"


def check_exclusions(history):
    """P5: each reason that the log decides is true, and no honest owner is taken for a liar."""
    log, behaviors = history.log, history.get_events("behavior")
    dishonest_ids = {history.setup["liar_id"], *(item["target"] for item in behaviors)}
    for index, owner_id in log.actions["fraud"]:
        history.statistics["suspensions"] += 1
        if owner_id not in dishonest_ids:
            yield f"the honest owner {owner_id} is suspended at log index {index}"
    for event, _, answer in history.list_answers():
        description = history.describe_event(event)
        size, data_size = answer["checkpoint"]["size"], get_data_size(answer)
        for owner in answer["excluded"]:
            owner_id, reason = owner["owner_id"], owner["reason"]
            history.statistics[f"excluded as {reason}"] += 1
            is_true = {
                "suspended": log.find_action("fraud", owner_id, size)
                > log.find_action("reset", owner_id, data_size),
                "no_root": log.is_reset(owner_id, data_size),
                "reset": log.find_action("reset", owner_id, size) >= data_size,
                "missing_attribute": event["attribute"]
                and not log.has_attribute(owner_id, event["attribute"], data_size),
                "cross_check_failed": owner_id in dishonest_ids,
                "declined": False,
            }
            if not is_true.get(reason, True):
                yield f"owner {owner_id} is falsely excluded as {reason} in {description}"


def check_pins(history):
    """P9: a pin names the checkpoint of its creation, and only a logged event removes an owner."""
    log = history.log
    for event, _, answer in history.list_answers():
        description = history.describe_event(event)
        name, pin = event["options"].get("pin"), answer.get("pin") or {}
        if pin.get("name") != name:
            yield f"the answer has the pin {pin} in {description}"
        elif name:
            index = log.find_action("create_pin", name, math.inf)
            if pin["size"] != next(
                size for size in itertools.count(index + 1) if size in log.seal_times
            ):
                yield f"{pin} is not the checkpoint of its creation in {description}"
            if reasons := {owner["reason"] for owner in answer["excluded"]} - PIN_REASONS:
                yield f"a pin lost an owner as {reasons} in {description}"


def check_saved_answers(history):
    """Each file verifies offline with the first trust file, and holds the printed answer."""
    verifications = {event["file"]: event for event in history.get_events("verify")}
    printed = {
        event["file"]: event for event in history.get_confirmed_events("query") if "file" in event
    }
    for event in history.get_confirmed_events("finalize"):
        description = history.describe_event(event)
        pending, printed[event["file"]] = printed[event["file"]], event
        for before, after in zip(pending["answers"], event["answers"], strict=True):
            history.statistics["results that certification changed"] += after["values_changed"]
            if after["values_changed"] != (before["rows"] != after["rows"]):
                yield f"values_changed is wrong in {description}"
            if after["checkpoint"] != before["checkpoint"]:
                yield f"the checkpoint has changed in {description}"
    for file, event in printed.items():
        history.statistics["verified files"] += 1
        verification = verifications.get(file, {"exit_code": 1, "message": "it is missing"})
        if verification["exit_code"]:
            yield f"{file} does not verify: {verification['message']}"
            continue
        for answer, saved in zip(event["answers"], verification["answers"], strict=True):
            members = ["rows", "checkpoint", "coverage", "pin"]
            if differing := [name for name in members if answer.get(name) != saved.get(name)]:
                yield f"{file} differs from the printed answer in {differing}"
            level = (
                "proved"
                if event["options"].get("save")
                else {"query": "committed", "finalize": "certified"}[event["type"]]
            )
            if saved["assurance"] != level:
                yield f"{file} is {saved['assurance']} instead of {level}"
