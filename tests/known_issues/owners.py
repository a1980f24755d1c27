"""Open bugs of an owner's loads, recovery and threads."""

from . import declare_issue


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
