#!/usr/bin/env python3
"""Records what the clients of a network see under faults, and checks it against the promises.

Exits with 0 if no promise was violated, 1 on a violation, and 2 if the run was incomplete.
"""

import argparse
import json
import os
import signal
import sys
import traceback
from pathlib import Path

from promises import answer_checks, log_checks, timing_checks
from promises.history import History
from promises.network import NAMESPACE_VARIABLE
from promises.recording import record_history


def list_checks(*modules):
    return [
        value
        for module in modules
        for name, value in vars(module).items()
        if name.startswith("check_")
    ]


def parse_options(arguments=None):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="for the network and its history")
    parser.add_argument(
        "--binary", type=Path, help="the program to run; without it, check an existing history"
    )
    parser.add_argument("--seed", type=int, default=1, help="of the rows, queries and faults")
    parser.add_argument("--faults", default="", help="a regular expression on the faults' names")
    parser.add_argument("--seconds", type=float, help="of faults; by default each runs once")
    parser.add_argument("--max-wait", type=int, default=45, help="of a fault, pause or finalize")
    parser.add_argument("--rows", type=int, default=20_000, help="of each of the two large owners")
    parser.add_argument("--query-rate", type=float, default=3, help="the most queries a second")
    parser.add_argument("--period", type=int, default=10, help="the network's period in seconds")
    parser.add_argument(
        "--loopback", action="store_true", help="use no network namespaces, and so no partitions"
    )
    options = parser.parse_args(arguments)
    options.directory, options.binary = (
        options.directory.resolve(),
        options.binary and options.binary.resolve(),
    )
    if options.loopback:
        options.faults = f"^(?!.*(isolate|partition)).*({options.faults})"
    return options


def main():
    options = parse_options()
    if options.binary:
        if not options.loopback and NAMESPACE_VARIABLE not in os.environ:
            os.environ[NAMESPACE_VARIABLE] = os.readlink("/proc/self/ns/net")
            os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv])
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        options.directory.mkdir(parents=True)
        record_history(options)
    history, violation_count = History.read_directory(options.directory), 0
    for check in list_checks(log_checks, answer_checks, timing_checks):
        messages = list(dict.fromkeys(check(history)))
        violation_count += len(messages)
        print(f"{check.__name__}: {len(messages)} violations", *messages[:20], sep="\n    ")
    print(json.dumps({name: round(value, 1) for name, value in sorted(history.statistics.items())}))
    errors = [event["message"] for event in history.get_events("error")]
    print(*errors, f"{violation_count} violations, {len(errors)} errors of the checker", sep="\n")
    return 1 if violation_count else 2 if errors else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:  # noqa: BLE001
        traceback.print_exc()
        sys.exit(2)
