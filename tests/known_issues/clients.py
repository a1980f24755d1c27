"""Open bugs of the command line, the Python package and the proxy."""

from . import declare_issue

BY_SEX_SQL = "SELECT sex, COUNT(*) AS n FROM records GROUP BY sex"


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
