"""Open bugs of the command line, the Python package and the proxy."""

from contextlib import suppress

import vfq

from . import declare_issue
from .network import COUNT_SQL, describe_result, poll_until

BY_SEX_SQL = "SELECT sex, COUNT(*) AS n FROM records GROUP BY sex"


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
