"""Open bugs of the command line, the Python package and the proxy."""

import re
import signal
import threading
from contextlib import suppress
from pathlib import Path

import psycopg
import vfq

from . import declare_issue
from .network import COUNT_SQL, describe_result, poll_until

BY_SEX_SQL = "SELECT sex, COUNT(*) AS n FROM records GROUP BY sex"


@declare_issue(r"grew by \d+ MiB")
def known_issue_catalog_query_has_a_memory_limit(network, is_control):
    """SQLite copies each of 7 nested expressions 8 times while it prepares the statement."""

    def read_peak_size_mib():
        status = Path(f"/proc/{network.processes['proxy'].pid}/status").read_text()
        return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024

    network.create(owner_count=0)
    expression = "+".join("x" * (1 if is_control else 8))
    levels = "".join(f", t{n + 1} AS (SELECT {expression} AS x FROM t{n})" for n in range(7))
    sql = f"WITH t0 AS (SELECT oid AS x FROM pg_class){levels} SELECT x FROM t7"
    with psycopg.connect(network.start_proxy(), autocommit=True) as connection:
        initial_size_mib = read_peak_size_mib()
        try:
            connection.execute(sql)
        except psycopg.Error as error:
            assert error.sqlstate, error
        growth_mib = read_peak_size_mib() - initial_size_mib
    return growth_mib < 256, f"the peak resident size grew by {growth_mib} MiB"


@declare_issue(r"is running: True")
def known_issue_catalog_query_can_be_cancelled(network, is_control):
    """The query runs on the connection's task, and one SQLite instruction compiles the pattern."""
    pattern = "b" if is_control else "(a{1,100}){1,1000}b"
    sql = (
        "WITH RECURSIVE t(n) AS (SELECT 1 FROM pg_class UNION ALL SELECT n + 1 FROM t "
        f"WHERE n < 20000) SELECT count(*) FROM t WHERE ('a' || n) ~ '{pattern}'"
    )

    def run_statement():
        with suppress(psycopg.Error):
            connection.execute(sql)

    network.create(owner_count=0)
    connection = psycopg.connect(network.start_proxy(), autocommit=True)
    connection.execute("SET statement_timeout = '1s'")
    (thread := threading.Thread(target=run_statement, daemon=True)).start()
    thread.join(1)
    with suppress(psycopg.errors.CancellationTimeout):
        connection.cancel_safe(timeout=3)
    thread.join(4)
    is_running = thread.is_alive()
    network.stop_processes("proxy", signal_number=signal.SIGKILL)
    thread.join()
    connection.close()
    return not is_running, f"4 s after the cancel request, the statement is running: {is_running}"


@declare_issue(r"exit code 2: .*only the analyst who signed")
def known_issue_analyst_finalizes_a_file_after_its_key_rotation(network, is_control):
    """The session compares the author's key with its current key, and has discarded the old one."""
    network.create(certifier_count=3, period_seconds=3)
    network.ingest_claims(500)
    network.require_answer(COUNT_SQL, "--save-pending=answer.vfq")
    if not is_control:
        network.rotate_key("alice")
    result = network.run_as("alice", "finalize", "--timeout=60", "answer.vfq", check=False)
    return result.returncode == 0, describe_result(result)


@declare_issue(r"UsageError: .*include_group")
def known_issue_certified_statement_of_a_group_can_be_saved(network, is_control):
    """Answer.finalize finalizes the whole group, from which select_statement extracts nothing."""

    def query_group():
        # A loaded machine can exclude the owner.
        with suppress(vfq.CoverageError, vfq.UnavailableError):
            return session.query_group([COUNT_SQL] if is_control else [COUNT_SQL, BY_SEX_SQL])

    network.create(certifier_count=3, period_seconds=10)
    network.ingest_claims(40)
    path = network.directory / "answer.vfq"
    with vfq.connect(network.get_config("alice")) as session:
        certified = poll_until(query_group, 120)[0].finalize(timeout=120)
        try:
            certified.save(path)
        except vfq.UsageError as error:
            return False, f"UsageError: {error}"
    statements = [answer.sql for answer in vfq.verify(path, network.directory / "alice/trust.toml")]
    return statements == [COUNT_SQL], f"the file has {statements}"


@declare_issue(r"warnings: None")
def known_issue_equality_with_a_recorded_parent_code_warns_of_subcodes(network, is_control):
    """A code with a dot gets the warning only if its result is empty."""
    network.create()
    codes = ["E11.65"] * 100 + ["E11.6"] * (not is_control)
    network.ingest_rows("o0", [{"diagnosis_code": code} for code in codes])
    warnings = network.require_answer(f"{COUNT_SQL} WHERE diagnosis_code = 'E11.6'").get("warnings")
    return bool(warnings), f"warnings: {warnings}"


@declare_issue(r"the mask shows '900.00'")
def known_issue_later_mask_hides_one_unkeyed_amount_among_zeros(network, is_control):
    """An unmasked query has no scan that counts the values other than 0."""
    network.create()
    network.ingest_rows("o0", [{"dispense_amount": amount} for amount in [0] * 40 + [900]])
    mask_flag = "--min-cell-count=11"
    sql = "SELECT SUM(dispense_amount) FROM records"
    network.require_answer(sql, "--save=sum.vfq", *[mask_flag] * is_control)
    flags = ["--trust=alice/trust.toml", "--format=csv", mask_flag]
    value = network.run_command("verify", *flags, "sum.vfq").stdout.splitlines()[-1]
    return "900" not in value, f"the mask shows {value!r}"
