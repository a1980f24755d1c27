"""The console says how far an answer holds, and shows what the certifiers or a proof change."""

import re

import pytest
from console_page import download_file, read_table, run_query
from harness import TIMEOUT_SECONDS, Cluster, start_proxy
from playwright.sync_api import expect

LIAR_ID = 1
FALSE_SQL = "SELECT COUNT(*) AS n FROM records WHERE diagnosis_code = 'A00.0'"


@pytest.fixture
def open_page(browser, tmp_path):
    """Opens consoles of a cluster in which one owner misreports a record, without a row proof."""
    cluster = Cluster(tmp_path)
    flags = "--owners=25 --rows=1000..1050 --registry-nodes=1 --analysts=1 --period=4 --no-audit"

    def open_page():
        page = context.new_page()
        page.goto(f"{proxy.console_url}#token={proxy.token}")
        expect(page.locator("#network")).to_contain_text("owners")
        return page

    try:
        cluster.run_command("up", *flags.split(), f"--false-rows={LIAR_ID}:1")
        with start_proxy(cluster.config) as proxy, browser.new_context() as context:
            context.set_default_timeout(TIMEOUT_SECONDS * 1000)
            yield open_page
    finally:
        cluster.run_command("down")


def test_wait_for_certified_shows_changes_and_explains_a_refusal(open_page, tmp_path):
    page, strict_page = open_page(), open_page()
    strict_page.get_by_label("Minimum coverage").fill("100")
    counts = "COUNT(*) FILTER (WHERE diagnosis_code = 'A00.0'), COUNT(*) FILTER (WHERE age > 110)"
    run_query(page, f"SELECT owner_id < 100, {counts} FROM records GROUP BY 1")
    run_query(strict_page, FALSE_SQL)
    committed_rows = read_table(page)
    assert committed_rows == [["true", "1", "0"]]
    expect(strict_page.locator(".totals dd")).to_have_text("1")
    # A row proof has the owner suspended, so nobody waits for its deadline.
    Cluster(tmp_path).run_query("--cross-check", FALSE_SQL)
    for each in (page, strict_page):
        each.get_by_role("button", name="Wait for Certified").click()

    expect(page.locator(".badge.if-current")).to_have_text("Certified")
    assert read_table(page) == [["true", "0 (was 1)", "0"]]
    expect(page.locator(".statement")).to_contain_text(f"owner {LIAR_ID} was not certified")
    page.get_by_text("Earlier Committed result").click()
    assert read_table(page, "Earlier Committed result") == committed_rows
    page.get_by_label("Mask cells below").fill("11")
    expect(page.get_by_role("cell", name="was 1")).to_have_count(0)
    expect(page.get_by_role("cell", name="1", exact=True)).to_have_count(1)  # The excluded owner.

    alert = strict_page.get_by_role("alert")
    expect(alert).to_contain_text("set Minimum coverage to 9")
    expect(alert).to_contain_text("and run the query again")
    assert [row[0] for row in read_table(alert, "Excluded owners")] == [str(LIAR_ID)]


def test_own_claims_are_marked_in_one_row_and_in_the_csv(open_page):
    page = open_page()
    by_owner = "SELECT owner_id, COUNT(*) AS n FROM records GROUP BY 1"
    run_query(page, f"SELECT MAX(n) AS largest FROM ({by_owner})")
    assert [row[1] for row in read_table(page)] == ["own claim"]
    run_query(page, by_owner)
    rows = [[cell.replace(",", "") for cell in row] for row in read_table(page)]
    lines = download_file(page, "Download CSV").read_text().splitlines()
    assert [line.split(",") for line in lines] == [["owner_id", "n", "assurance"], *rows]
    assert rows[0][2] == "own claim"


def test_disproved_answer_leaves_the_page(open_page):
    page = open_page()
    run_query(page, FALSE_SQL)
    expect(page.locator(".totals dd")).to_have_text("1")
    page.get_by_role("button", name="Save answer").click()
    expect(page.get_by_role("alert")).to_contain_text(re.compile(rf"owner {LIAR_ID}\b"))
    expect(page.locator(".statement")).to_have_count(0)
