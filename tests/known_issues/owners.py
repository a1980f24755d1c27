"""Open bugs of an owner's loads, recovery and threads."""

import os
from contextlib import suppress
from pathlib import Path

from . import declare_issue
from .network import poll_until


@declare_issue(r"ingest has exit code None", on_request="slow")
def known_issue_ingest_with_its_own_owner_follows_a_new_epoch(network, is_control):
    """Only `owner run` restarts an owner at a new epoch. `ingest` keeps the directory's lock."""

    def build_deletion(index):
        path = network.write_file(f"delete{index}.csv", f"claim_id\nC0-{index}\n")
        flags = ["--mode=delete", "--id-column=claim_id", f"--as-of=2026-01-{index + 1:02}"]
        return ["owner", "ingest", *flags, "--timeout=5", path]

    network.create(3, coordinator_count=2, owner_count=2, period_seconds=20)
    network.ingest_claims(100)
    for index in range(8):
        network.run_as("o0", *build_deletion(index))
    network.stop_processes("o0")
    # The ninth retraction waits for the next period.
    config_flag = f"--config={network.get_config('o0')}"
    ingest = network.start_process("ingest", *build_deletion(8), config_flag)
    assert poll_until(lambda: "one retracting root" in network.read_log("ingest"), 10)
    if not is_control:
        network.run_steward("recover")
    network.start_servers("o0")
    poll_until(lambda: ingest.poll() is not None, 50)
    rows = network.count_rows(3)
    is_correct = ingest.poll() in (0, 5) and rows is not None
    return is_correct, f"ingest has exit code {ingest.poll()}; rows {rows}"


@declare_issue(r"niceness \[.*7", on_request="needs a quiet machine")
def known_issue_disk_thread_does_not_inherit_the_niceness_of_the_slow_lane(network, is_control):
    """The slow lane calls spawn_blocking, and Linux copies its niceness to the new thread."""

    def list_disk_niceness():
        values = []
        for path in Path(f"/proc/{network.processes['o0'].pid}/task").glob("*/stat"):
            with suppress(OSError):
                name, fields = path.read_text().rsplit(") ", 1)
                if name.endswith("(owner-disk"):
                    values.append(int(fields.split()[16]) - os.nice(0))
        return values

    network.create()
    network.ingest_claims(100)
    network.create_pin()
    network.require_answer("SELECT sex, COUNT(*) FROM records GROUP BY sex", "--pin=study")
    # tokio ends a blocking thread after 10 s without work.
    poll_until(lambda: not list_disk_niceness(), 25)
    flags = [] if is_control else ["--pin=study"]
    network.require_answer("SELECT age, COUNT(*) FROM records GROUP BY age", *flags)
    values = list_disk_niceness()
    return not any(values), f"niceness {values}"
