import json
import shutil

import pytest
from console_page import open_console
from harness import BY_SEX, TIMEOUT_SECONDS, Cluster, start_proxy
from playwright.sync_api import sync_playwright


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("net"))
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.run_command("down")


@pytest.fixture(scope="session")
def proxy(cluster):
    with start_proxy(cluster.config) as proxy:
        yield proxy


@pytest.fixture(scope="session")
def rows_by_sex(cluster):
    """The rows that the command line returns for `BY_SEX`."""
    report = json.loads(cluster.run_query("--format=json", BY_SEX).stdout)
    return [tuple(row) for row in report["rows"]]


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
        open_console(page, proxy)
        yield page
    assert errors == []
    assert [
        url for url in urls if not url.removeprefix("blob:").startswith(proxy.console_url)
    ] == []
