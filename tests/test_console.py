"""The web console, in headless Chromium."""

import json

import pytest
from console_page import download_file, open_console, read_table, run_query, upload_answer
from harness import (
    BY_SEX,
    BY_WARD,
    CLINIC_ID,
    FORMULA,
    MARKUP,
    OFFLINE_ID,
    QUOTED_TEXT,
    TIMEOUT_SECONDS,
    build_selective_sql,
    start_proxy,
)
from playwright.sync_api import expect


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
    bars = page.locator("figure rect[data-value]")
    expect(bars).to_have_count(len(rows_by_sex))
    heights = [float(bar.get_attribute("height")) for bar in bars.all()]
    scale = heights[0] / rows_by_sex[0][1]
    assert heights == pytest.approx([count * scale for _, count in rows_by_sex], abs=0.1)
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
    expect(page.locator("figure [data-value]")).to_have_count(1)
    expect(page.locator("figure svg")).to_contain_text(MARKUP)
    assert page.locator("main img").count() == 0
    expected = cluster.run_query("--format=csv", "--min-cell-count=2", BY_WARD).stdout
    assert download_file(page, "Download CSV").read_text(encoding="utf-8") == expected


def test_saves_an_answer_and_verifies_an_upload(page, cluster):
    run_query(page, BY_SEX)
    expected = read_table(page)
    path = download_file(page, "Save answer")
    assert cluster.verify_answer(path, "csv") == download_file(page, "Download CSV").read_text()

    upload_answer(page, path)
    expect(page.locator(".statement > pre:visible")).to_have_text(BY_SEX)
    assert read_table(page) == expected

    path.write_bytes(path.read_bytes().replace(b"AS n", b"AS m"))
    upload_answer(page, path)
    expect(page.get_by_role("alert")).to_contain_text("Verification failed")
    assert page.locator(".statement").count() == 0


def test_refusal_shows_the_excluded_owners_and_no_rows(page):
    page.get_by_label("Minimum coverage").fill("99.9")
    run_query(page, BY_SEX)
    expect(page.get_by_role("alert")).to_contain_text("Coverage is too low")
    message = page.get_by_role("alert").inner_text()
    assert "Minimum coverage is 99.9%" in message and "min_coverage" not in message
    assert "1 owner did not reply" in message and message.endswith(
        "Minimum coverage to 95.8% and run the query again."
    )
    assert read_table(page, "Excluded owners")[0][0] == str(OFFLINE_ID)
    assert page.get_by_role("table", name="Result").count() == 0
    page.get_by_label("Minimum coverage").fill("95.8")
    run_query(page, BY_SEX)
    expect(page.locator(".badge:visible")).to_have_text("Committed")
    run_query(page, "SELECT COUNT(ward) FROM records")
    expect(page.get_by_role("alert")).to_contain_text("select Holders only")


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


def test_inserted_attribute_is_a_separate_word_and_can_be_undone(page):
    editor = page.get_by_label("SQL")
    editor.fill("SELECT sexFROM")
    for _ in "FROM":
        editor.press("ArrowLeft")
    page.get_by_role("button", name="diagnosis_code").click()
    expect(editor).to_have_value("SELECT sex diagnosis_code FROM")
    page.keyboard.press("Control+z")
    expect(editor).to_have_value("SELECT sexFROM")


def test_scrolls_to_a_missing_comma_in_a_long_list(page):
    codes = ",\n".join(f"'E{index // 10:02}.{index % 10}'" for index in range(200))
    codes = codes.replace("'E10.0',", "'E10.0'")
    run_query(page, f"SELECT COUNT(*) FROM records WHERE diagnosis_code IN (\n{codes})")
    expect(page.get_by_role("alert")).to_contain_text("Line 103, column 1")
    expect(page.get_by_role("alert")).to_be_in_viewport()
    expect(page.locator("mark")).to_have_text("'E10.1'")
    expect(page.locator("mark")).to_be_in_viewport()


def test_shows_progress_times_out_and_cancels(page, cluster):
    run_query(page, build_selective_sql("J45"))
    expect(page.locator(".badge:visible")).to_have_text("Committed")
    with cluster.pause_processes("clinic"):
        page.get_by_role("button", name="Save answer").click()
        expect(page.get_by_role("status")).to_contain_text("Waiting for row proofs")
        page.get_by_role("button", name="Cancel").click()
        expect(page.get_by_role("status")).to_be_hidden()
        page.get_by_label("Timeout").fill("1")
        page.get_by_role("button", name="Save answer").click()
        expect(page.get_by_role("alert")).to_contain_text(
            "no row proof within 1s from these offline or busy owners: 22"
        )


def test_labels_only_a_proved_answer_as_verified(page):
    run_query(page, BY_SEX)
    expect(page.locator(".badge:visible")).to_have_text("Committed")
    page.get_by_label("Prove every owner").check()
    run_query(page, BY_SEX)
    expect(page.locator(".badge:visible")).to_have_text("Verified")


def test_saves_the_answer_shown_after_the_network_has_changed(page, cluster):
    run_query(page, build_selective_sql("J44"))
    total = page.locator(".totals dd").text_content()
    summary = page.locator(".statement details").text_content()
    with cluster.pause_processes("clinic"):
        page.get_by_label("Timeout").fill("5")
        page.get_by_role("button", name="Save answer").click()
        expect(page.get_by_role("alert")).to_contain_text(
            "offline or busy owners: 22", timeout=TIMEOUT_SECONDS * 1000
        )
    page.get_by_label("Timeout").fill(str(TIMEOUT_SECONDS))
    path = download_file(page, "Save answer")
    saved = json.loads(cluster.verify_answer(path, "json"))
    assert (saved["rows"], saved["assurance"]) == ([[int(total)]], "proved")
    assert saved["checkpoint"]["root"] in summary
    expect(page.get_by_role("note")).to_contain_text("whatever the mask")


def test_failed_save_keeps_the_answer_and_downloads_nothing(page):
    run_query(page, BY_SEX)
    expected, downloads = read_table(page), []
    page.on("download", lambda download: downloads.append(download))
    error = {"kind": "other", "title": "", "message": "owner 7 gave no proof"}
    body = json.dumps({"event": "outcome", "error": error}) + "\n"
    page.route("**/saved", lambda route: route.fulfill(body=body))
    page.get_by_role("button", name="Save answer").click()
    expect(page.get_by_role("alert")).to_have_text("The answer was not saved" + error["message"])
    assert (read_table(page), downloads) == (expected, [])


def test_mask_set_after_run_applies_to_the_page_and_downloads(page, cluster):
    run_query(page, BY_WARD)
    expect(page.locator("figure [data-value]")).to_have_count(4)
    page.get_by_label("Mask cells below").fill("11")
    # No patients have been counted, so the query must run again.
    expect(page.get_by_text("run it again with the mask").first).to_be_visible()
    expect(page.get_by_role("cell", name="masked")).to_have_count(4)
    run_query(page, BY_WARD)
    expect(page.get_by_text("run it again with the mask")).to_have_count(0)
    expect(page.get_by_role("cell", name="masked")).to_have_count(4)
    page.get_by_label("Mask cells below").fill("2")
    page.keyboard.press("Tab")
    expect(page.get_by_role("cell", name="masked")).to_have_count(3)
    # An invalid value must not turn the mask off.
    page.get_by_label("Mask cells below").fill("-2")
    expect(page.locator("figure [data-value]")).to_have_count(1)
    expected = cluster.run_query("--format=csv", "--min-cell-count=2", BY_WARD).stdout
    assert download_file(page, "Download CSV").read_text(encoding="utf-8") == expected
    svg = download_file(page, "Download SVG").read_text(encoding="utf-8")
    assert svg.count("data-value") == 1 and "fewer than 2 patients, not drawn: 3" in svg
    page.get_by_label("Mask cells below").fill("")
    page.keyboard.press("Tab")
    expect(page.locator("figure [data-value]")).to_have_count(4)


def test_typing_a_higher_mask_never_lowers_it(page):
    field = page.get_by_label("Mask cells below")
    field.fill("11")
    run_query(page, BY_WARD)
    expect(page.get_by_role("cell", name="masked")).to_have_count(4)
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    field.select_text()
    with page.expect_response("**/outcome?min_cell_count=15"):
        field.press_sequentially("15")
    assert [url.rpartition("=")[2] for url in urls if "/outcome" in url] == ["15"]


def test_second_click_on_save_does_not_cancel_the_first(page):
    run_query(page, BY_SEX)
    routes = []
    page.route("**/saved", lambda route: routes.append(route), times=1)
    methods = []
    page.on("request", lambda request: methods.append(request.method))
    with page.expect_download():
        with page.expect_request("**/saved"):
            page.get_by_role("button", name="Save answer").dblclick()
        routes[0].continue_()
    assert methods.count("POST") == 1


def test_downloads_identify_their_statement(page):
    digests = set()
    for sql in [BY_SEX, BY_WARD]:
        run_query(page, sql)
        expect(page.locator("figure svg")).to_contain_text(sql[:40])
        with page.expect_download() as download:
            page.get_by_role("button", name="Download SVG").click()
        digest = download.value.suggested_filename.removesuffix(".svg").rpartition("-")[2]
        assert f"Statement {digest}: " in download.value.path().read_text(encoding="utf-8")
        digests.add(digest)
    assert len(digests) == 2


@pytest.mark.parametrize(("initial_mask", "expected"), [("", "masked"), ("11", "2")])
def test_mask_set_during_a_query_applies_to_its_answer(page, initial_mask, expected):
    page.get_by_label("Mask cells below").fill(initial_mask)
    routes = []
    page.route("**/api/query", lambda route: routes.append(route))
    with page.expect_request("**/api/query"):
        run_query(page, BY_WARD)
    page.get_by_label("Mask cells below").fill("2")
    page.keyboard.press("Tab")
    routes[0].continue_()
    assert [count for _, count in read_table(page)] == ["masked", expected, "masked", "masked"]


def test_settings_survive_a_reload_and_the_mask_reaches_a_new_tab(page, proxy):
    values = {"Mask cells below": "11", "Minimum coverage": "90"}
    for label, value in values.items():
        page.get_by_label(label).fill(value)
    page.reload()
    for label, value in values.items():
        expect(page.get_by_label(label)).to_have_value(value)
    other_page = page.context.new_page()
    open_console(other_page, proxy)
    for tab in [page, other_page]:
        run_query(tab, BY_WARD)
        expect(tab.get_by_role("cell", name="masked")).to_have_count(4)


def test_answer_that_cannot_be_masked_leaves_the_page(browser, cluster):
    with browser.new_page() as page:
        with start_proxy(cluster.config) as proxy:
            open_console(page, proxy)
            run_query(page, BY_WARD)
            expect(page.locator("figure svg")).to_be_visible()
        page.get_by_label("Mask cells below").fill("2")
        expect(page.get_by_role("alert")).to_contain_text("Start vfq proxy again")
        assert page.locator(".statement").count() == 0


def test_answer_loses_its_status_while_the_query_differs(page):
    run_query(page, BY_SEX)
    badge = page.locator(".badge:visible")
    expect(badge).to_have_text("Committed")
    expect(page.get_by_text("Committed ·")).to_be_visible()
    page.get_by_label("SQL").press("x")
    expect(page.get_by_text("Committed").locator("visible=true")).to_have_count(0)
    expect(badge).to_contain_text("Earlier query")
    expect(page.locator(".statement > pre:visible")).to_have_text(BY_SEX)
    page.get_by_label("SQL").press("Backspace")
    expect(badge).to_have_text("Committed")
    page.get_by_label("Minimum coverage").fill("100")
    expect(badge).to_contain_text("Earlier query")


def test_history_survives_a_reload_and_restores_a_query(page):
    for sql in [BY_WARD, BY_SEX, BY_WARD]:
        run_query(page, sql)
    page.reload()
    entries = page.locator("#history button")
    expect(entries).to_have_text([BY_WARD, BY_SEX])
    entries.last.click()
    expect(page.get_by_label("SQL")).to_have_value(BY_SEX)
    page.keyboard.press("Control+z")
    expect(page.get_by_label("SQL")).to_have_value(BY_WARD)
    page.get_by_role("button", name="Clear").click()
    expect(entries).to_have_count(0)


def test_verifies_a_file_and_explains_a_failed_query_while_the_network_is_down(page, cluster):
    run_query(page, BY_SEX)
    expected, path = read_table(page), download_file(page, "Save answer")
    with cluster.pause_processes("coordinator"):
        upload_answer(page, path)
        expect(page.get_by_role("note")).to_contain_text("The network did not reply")
        assert read_table(page) == expected
        run_query(page, "SELECT payer, COUNT(*) FROM records WHERE age = 37 GROUP BY payer")
        expect(page.get_by_role("alert")).to_contain_text("Check this machine's connection")
        assert "127.0.0.1" not in page.get_by_role("alert").inner_text()


@pytest.mark.parametrize("timeout", ["2", "100"])
def test_save_blames_no_owner_while_the_network_is_down(page, cluster, timeout):
    run_query(page, build_selective_sql("J47"))
    expect(page.locator(".badge:visible")).to_have_text("Committed")
    page.get_by_label("Timeout").fill(timeout)
    with cluster.pause_processes("coordinator"):
        page.get_by_role("button", name="Save answer").click()
        expect(page.get_by_role("alert")).to_contain_text("cannot be reached", timeout=60_000)


def test_refusal_has_no_warning_about_the_mask(page):
    page.get_by_label("Minimum coverage").fill("100")
    run_query(page, BY_SEX)
    expect(page.locator(".badge:visible")).to_have_text("Refused")
    expect(page.get_by_role("note")).to_have_count(0)


def test_double_click_does_not_press_the_button_that_moves_under_the_pointer(page):
    run_query(page, BY_SEX)
    routes, save_button = [], page.get_by_role("button", name="Save answer")
    page.route("**/saved", lambda route: routes.append(route))
    with page.expect_request("**/saved"):
        save_button.click()
    page.get_by_role("button", name="Cancel").click()
    expect(page.get_by_role("status")).to_be_hidden()
    save_button.dispatch_event("click", {"detail": 2})
    assert page.get_by_role("status").is_hidden()


@pytest.mark.parametrize("width", [320, 390])
def test_page_fits_a_phone(page, width):
    page.set_viewport_size({"width": width, "height": 700})
    run_query(page, BY_SEX)
    page.locator("figure svg").wait_for()
    page.get_by_text("Checkpoint and verification details").click()
    overflowing = page.evaluate("""() => [...document.querySelectorAll("html, main, .card")]
        .filter((element) => element.scrollWidth > element.clientWidth)
        .map((element) => `${element.tagName} ${element.className}`)""")
    assert overflowing == []
