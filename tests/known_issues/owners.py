"""Open bugs of an owner's loads, recovery and threads."""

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


@declare_issue(r"the masked sum has exit code 3")
def known_issue_mask_excludes_no_owner_with_unkeyed_rows(network, is_control):
    """The count of the rows other than 0 filters on one more attribute."""
    network.create()
    network.run_as("o0", "owner", "announce", "patient_id")
    keys = [f"P{index}" for index in range(40)] + [""] * (not is_control)
    network.ingest_rows("o0", [{"patient_id": key, "sex": "F", "age": 50} for key in keys])
    path = network.get_config("o0")
    path.write_text(path.read_text().replace("[disclosure]", "[disclosure]\nmax_attributes = 1"))
    network.restart_server("o0")
    sql = "SELECT sex, SUM(age) FROM records GROUP BY sex"
    network.require_answer(sql)
    exit_code = network.run_query(sql, "--min-cell-count=11").returncode
    return exit_code == 0, f"the masked sum has exit code {exit_code}"
