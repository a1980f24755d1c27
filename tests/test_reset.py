"""A reset does not bring back the rows that an owner had when it announced an attribute."""

import json
import os
import signal
import tomllib

import pytest
from harness import VFQ, Cluster, is_paused, run_program, wait_until

ROW_COUNT = 100_000


def ingest_lines(cluster, lines, *options):
    path = cluster.directory / "load.csv"
    path.write_text("\n".join(lines) + "\n")
    cluster.run_owner_command("clinic", "ingest", "--id-column=id", *options, path)


def is_active(cluster, row_count=None):
    listing = run_program(VFQ, "owners", "--format=csv", "--config", cluster.config).stdout
    *_, status, _, actual_count, _ = listing.splitlines()[-1].split(",")
    return status == "active" and row_count in (None, int(actual_count))


def pause_at_first_root(cluster, pid):
    """Resets the owner, and pauses it as soon as it is active again."""
    run_program(VFQ, "owner", "reset", "0", "--config", cluster.directory / "steward.toml")
    wait_until(lambda: is_active(cluster))
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: is_paused(pid))


def test_pin_after_a_reset_counts_no_deleted_row(tmp_path):
    cluster = Cluster(tmp_path)
    try:
        cluster.run_command(
            "up", "--owners=0", "--registry-nodes=1", "--certifiers=0", "--no-audit"
        )
        cluster.run_command("add-owner", "clinic")
        ingest_lines(cluster, ["id,age", "deleted,99"])
        cluster.run_owner_command("clinic", "announce", "weight", "--type=integer")
        ingest_lines(cluster, ["id,age,weight", *(f"{key},30,70" for key in range(ROW_COUNT))])
        ingest_lines(cluster, ["id", "deleted"], "--mode=delete", "--as-of=2027-01-01")
        [pid] = cluster.find_pids("clinic")
        for index in range(5):
            try:
                pause_at_first_root(cluster, pid)
                run_program(
                    VFQ, "pin", "create", f"p{index}", "--config", tmp_path / "steward.toml"
                )
            finally:
                os.kill(pid, signal.SIGCONT)
            wait_until(lambda: is_active(cluster, ROW_COUNT))
            sql = "SELECT age, COUNT(*) FROM records GROUP BY age"
            result = cluster.run_query("--format=json", f"--pin=p{index}", sql)
            assert json.loads(result.stdout)["rows"] == [[30, ROW_COUNT]]
    finally:
        cluster.run_command("down")


@pytest.mark.parametrize("stored_count", ["0\n", ""], ids=["current", "earlier_release"])
def test_reset_ends_the_exclusion_of_a_contradicted_owner(tmp_path, stored_count):
    def list_reasons():
        sql = "SELECT COUNT(*) FROM records WHERE age > 1"
        result = cluster.run_query("--format=json", sql, check=False)
        return [owner["reason"] for owner in json.loads(result.stdout)["excluded"]]

    cluster = Cluster(tmp_path)
    try:
        flags = "--owners=0 --analysts=1 --registry-nodes=1 --certifiers=0 --no-audit"
        cluster.run_command("up", *flags.split())
        cluster.run_command("add-owner", "clinic")
        ingest_lines(cluster, ["id,age", "a,99"])
        session_file = tomllib.loads(cluster.config.read_text())["session_file"]
        (directory := tmp_path / f"{session_file}.contradicted").mkdir()
        (directory / "0").write_text(stored_count)
        assert list_reasons() == ["cross_check_failed"]
        run_program(VFQ, "owner", "reset", "0", "--config", tmp_path / "steward.toml")
        wait_until(lambda: is_active(cluster, 1))
        assert list_reasons() == []
    finally:
        cluster.run_command("down")
