"""Operates the web console as an analyst does."""

from harness import TIMEOUT_SECONDS
from playwright.sync_api import expect

expect.set_options(timeout=TIMEOUT_SECONDS * 1000)


def open_console(page, proxy):
    page.goto(f"{proxy.console_url}#token={proxy.token}")
    expect(page.locator("#network")).to_contain_text("24 owners")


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
