"""The web console, in headless Chromium."""

import shutil

import pytest
from harness import (
    BY_SEX,
    BY_WARD,
    CLINIC_ID,
    FORMULA,
    MARKUP,
    OFFLINE_ID,
    QUOTED_TEXT,
    TIMEOUT_SECONDS,
    build_unserved_sql,
)
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=TIMEOUT_SECONDS * 1000)


@pytest.fixture(scope="module")
def browser():
    executable = shutil.which("chromium")
    assert executable, "chromium is not on PATH"
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable)


@pytest.fixture
def page(browser, proxy):
    """A page that must raise no exception and request nothing from another origin."""
    errors, urls = [], []
    with browser.new_context() as context:
        context.set_default_timeout(TIMEOUT_SECONDS * 1000)
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: urls.append(request.url))
        page.goto(f"{proxy.console_url}#token={proxy.token}")
        expect(page.locator("#network")).to_contain_text("24 owners")
        yield page
    assert errors == []
    assert [url for url in urls if not url.startswith(proxy.console_url)] == []


def run_query(page, sql):
    page.get_by_label("SQL").fill(sql)
    page.get_by_label("SQL").press("Control+Enter")


def read_table(page, name="Result"):
    rows = page.get_by_role("table", name=name).locator("tbody tr")
    rows.first.wait_for()
    return [row.locator("td").all_text_contents() for row in rows.all()]


def download_file(page, button_name):
    with page.expect_download() as download:
        page.get_by_role("button", name=button_name).click()
    return download.value.path()


def upload_answer(page, path):
    with page.expect_file_chooser() as chooser:
        page.get_by_role("button", name="Verify a saved answer").click()
    chooser.value.set_files(path)


def test_asks_for_a_missing_token(page, proxy):
    assert page.url == proxy.console_url
    page.evaluate("sessionStorage.clear()")
    page.reload()
    for token, expected in [("wrong", "The token is wrong."), (proxy.token, "diagnosis_code")]:
        page.get_by_label("Token").fill(token)
        page.get_by_role("button", name="Connect").click()
        expect(page.get_by_text(expected, exact=True)).to_be_visible()
    expect(page.get_by_role("dialog")).to_be_hidden()


def test_shows_table_chart_coverage_and_excluded_owners(page, rows_by_sex):
    run_query(page, BY_SEX)
    assert read_table(page) == [[sex, f"{count:,}"] for sex, count in rows_by_sex]
    heights = [float(bar.get_attribute("height")) for bar in page.locator("figure rect").all()]
    scale = heights[0] / rows_by_sex[0][1]
    assert heights == pytest.approx([count * scale for _, count in rows_by_sex])
    expect(page.locator(".meter").first).to_have_text("23 of 24 owners95.8%")
    [excluded] = read_table(page, "Excluded owners")
    assert (excluded[0], excluded[2]) == (str(OFFLINE_ID), r"<i>far</i>\u{202e}")


def test_shows_a_trend_and_a_total_for_a_script(page):
    run_query(
        page,
        "SELECT DATE_TRUNC('year', service_date) AS year, COUNT(*) FROM records "
        "WHERE service_date >= '2017-01-01' GROUP BY year;"
        f"SELECT SUM(dispense_amount) AS total FROM records WHERE owner_id = {CLINIC_ID}",
    )
    expect(page.locator("figure circle")).to_have_count(10)
    expect(page.locator(".totals dd")).to_have_text("-12,345.37")


def test_owners_text_stays_text_and_masking_reaches_the_csv(page, cluster):
    page.get_by_label("Mask cells below").fill("2")
    run_query(page, BY_WARD)
    assert read_table(page) == [
        [MARKUP, "masked"],
        [FORMULA, "2"],
        [r"a\u{202e}b", "masked"],
        [QUOTED_TEXT, "masked"],
    ]
    assert (page.locator("main img").count(), page.locator("figure rect").count()) == (0, 1)
    expected = cluster.run_query("--format=csv", "--min-cell-count=2", BY_WARD).stdout
    assert download_file(page, "Download CSV").read_text(encoding="utf-8") == expected


def test_saves_an_answer_and_verifies_an_upload(page, cluster):
    run_query(page, BY_SEX)
    expected = read_table(page)
    path = download_file(page, "Save answer")
    assert cluster.verify_answer(path, "csv") == download_file(page, "Download CSV").read_text()

    upload_answer(page, path)
    expect(page.locator(".statement > pre")).to_have_text(BY_SEX)
    assert read_table(page) == expected

    path.write_bytes(path.read_bytes().replace(b"AS n", b"AS m"))
    upload_answer(page, path)
    expect(page.get_by_role("alert")).to_contain_text("Verification failed")
    assert page.locator(".statement").count() == 0


def test_refusal_shows_the_excluded_owners_and_no_rows(page):
    page.get_by_label("Minimum coverage").fill("99.9")
    run_query(page, BY_SEX)
    expect(page.get_by_role("alert")).to_contain_text("Coverage is too low")
    assert page.get_by_role("alert").text_content().endswith("min_coverage 0.999")
    assert read_table(page, "Excluded owners")[0][0] == str(OFFLINE_ID)
    assert page.get_by_role("table", name="Result").count() == 0


def test_marks_an_error_in_the_editor(page):
    run_query(page, f"{BY_SEX}; -- 🏥\nSELECT SUM(agee) FROM records")
    expect(page.get_by_role("alert")).to_contain_text("did you mean age?")
    expect(page.locator("mark")).to_have_text("agee")


def test_attribute_browser_filters_and_inserts(page):
    page.get_by_label("SQL").fill("SELECT ")
    page.get_by_label("Filter attributes").fill("URG")
    item = page.locator("#attributes li:visible")
    expect(item).to_contain_text("held by 1 of 24 owners")
    item.get_by_role("button").click()
    expect(page.get_by_label("SQL")).to_have_value("SELECT urgent")


def test_shows_progress_cancels_and_cross_checks_before_saving(page, cluster):
    sql = build_unserved_sql("J45")
    with cluster.pause_processes("clinic"):
        run_query(page, sql)
        expect(page.get_by_role("status")).to_contain_text("Building an on-demand view")
        page.get_by_role("button", name="Cancel").click()
        expect(page.get_by_role("status")).to_be_hidden()
    for expected in ["within the bounds of standing views", "not cross-checked"]:
        run_query(page, sql)
        expect(page.locator("details")).to_contain_text(expected)
    assert '"basis":"on_demand_bounded"' in cluster.verify_answer(
        download_file(page, "Save answer"), "json"
    )
