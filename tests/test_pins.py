"""Queries at a pin, through the Python package, the proxy and the console."""

import psycopg
import pytest
import vfq
from console_page import run_query
from harness import CLINIC_ID, OFFLINE_ID, VFQ, run_program, start_proxy
from playwright.sync_api import expect
from psycopg.rows import dict_row

PIN = "Study-1"
SQL = f"SELECT COUNT(*) FROM records WHERE owner_id <> {OFFLINE_ID}"


@pytest.fixture(scope="module")
def pinned_count(cluster):
    """The result of `SQL` at `PIN`, which exists while this module runs."""
    config = cluster.directory / "steward.toml"
    run_program(VFQ, "pin", "create", "--config", config, PIN)
    with vfq.connect(cluster.config) as session:
        yield session.query(SQL, min_coverage=1).to_scalar()
    run_program(VFQ, "pin", "remove", "--config", config, PIN)


def test_python_answers_saves_and_names_missing_owners(cluster, pinned_count, tmp_path):
    with vfq.connect(cluster.config, pin=PIN) as session:
        [pin] = session.list_pins()
        answer = session.query(SQL)
        assert (answer.to_scalar(), answer.pin.name) == (pinned_count, PIN)
        assert pin.checkpoint_size == answer.pin.size < answer.checkpoint.size
        assert session.query(SQL, pin=None).pin is None
        answer.save(tmp_path / "answer.vfq")
        [saved] = vfq.verify(tmp_path / "answer.vfq", cluster.trust)
        assert (saved.rows, saved.pin) == (answer.rows, answer.pin)

        everyone = "SELECT COUNT(*) FROM records"
        owners = [owner.owner_id for owner in answer.included]
        assert session.query(everyone, owners=owners).to_scalar() == pinned_count
        with pytest.raises(vfq.UnavailableError, match=rf"\b{OFFLINE_ID} \("):
            session.query(f"{everyone} WHERE owner_id > {CLINIC_ID}", timeout=3)
        with pytest.raises(vfq.UsageError, match="no pin"):
            session.query(SQL, pin="typo")


def test_proxy_setting_selects_the_pin(proxy, pinned_count):
    notices = []
    with psycopg.connect(proxy.uri, autocommit=True, row_factory=dict_row) as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        for statement, expected in [(f"SET vfq.pin = '{PIN}'", PIN), ("RESET vfq.pin", None)]:
            connection.execute(statement)
            assert [*connection.execute(SQL).fetchone().values()] == [pinned_count]
            assert notices[-1].startswith(f"historical, at pin {PIN}") == (expected is not None)
            assert connection.execute("SHOW vfq.answer").fetchone()["pin"] == expected
        assert [row["name"] for row in connection.execute("SHOW vfq.pins")] == [PIN]


def test_console_labels_the_answer_as_historical(page, pinned_count):
    # Any query brings the proxy's state, and so the list of pins, up to date.
    run_query(page, SQL)
    page.locator("#pin").select_option(PIN)
    page.reload()
    expect(page.locator("#pin")).to_have_value(PIN)
    run_query(page, SQL)
    expect(page.locator(".badge:visible")).to_contain_text(f"historical, at pin {PIN}")
    expect(page.locator(".totals dd")).to_have_text(f"{pinned_count:,}")


def test_console_names_the_pin_in_exports_and_history(page, cluster, pinned_count):
    with vfq.connect(cluster.config) as session:
        [pin] = session.list_pins()
    sql = f"SELECT sex, COUNT(*) FROM records WHERE owner_id <> {OFFLINE_ID} GROUP BY 1"
    run_query(page, sql)
    page.locator("figure svg").wait_for()
    page.locator("#pin").select_option(PIN)
    expect(page.locator(".badge:visible")).to_have_text(
        "Earlier query: Run to update", timeout=5000
    )
    run_query(page, sql)
    expect(page.locator("figure svg")).to_contain_text(f"{PIN} · checkpoint {pin.checkpoint_size} ")
    expect(page.locator(".heading")).to_contain_text(f"checkpoint {pin.checkpoint_size} ")
    with page.expect_download() as download:
        page.get_by_role("button", name="Download CSV").click()
    assert download.value.suggested_filename.startswith(f"answer-pin-{PIN}-{pin.checkpoint_size}-")
    expect(page.locator("#history li").first).to_contain_text(f"pin {PIN}")
    for index, expected in [(1, ""), (0, PIN)]:
        page.locator("#history button").nth(index).click()
        expect(page.locator("#pin")).to_have_value(expected)


def test_console_reports_an_outage_at_a_pin(page, cluster, pinned_count):
    run_query(page, SQL)
    page.locator("#pin").select_option(PIN)
    with cluster.pause_processes("coordinator"):
        run_query(page, SQL)
        expect(page.get_by_role("alert")).to_contain_text("cannot be reached", timeout=60_000)


def test_proxy_prepares_with_the_schema_of_a_pin_named_default(tmp_path):
    def run_in_directory(*arguments):
        run_program(VFQ, *arguments, cwd=tmp_path)

    flags = ["--owners=1", "--rows=100..200", "--registry-nodes=1", "--certifiers=0"]
    run_in_directory("cluster", "up", "--dir=.", "--analysts=0", "--no-audit", *flags)
    try:
        (tmp_path / "rows.csv").write_text("weight\n60\n70\n80\n")
        run_in_directory("cluster", "add-owner", "--dir=.", "clinic")
        run_in_directory("owner", "announce", "--config=clinic.toml", "weight", "--type=integer")
        run_in_directory("owner", "ingest", "--config=clinic.toml", "rows.csv")
        run_in_directory("pin", "create", "--config=steward.toml", "default")
        run_in_directory("steward", "retire", "--config=steward.toml", "weight")
        with (
            start_proxy(tmp_path / "analyst.toml") as proxy,
            psycopg.connect(proxy.uri, autocommit=True) as connection,
        ):
            connection.execute("SET vfq.pin = 'default'")
            sql = "SELECT COUNT(*) FROM records WHERE owner_id = 1 AND weight >= %s"
            assert connection.execute(sql, [70]).fetchall() == [(2,)]
    finally:
        run_in_directory("cluster", "down", "--dir=.")
