"""A condition that omits subcodes keeps its value, and gives a warning in every interface."""

import psycopg
import pytest
import vfq
from console_page import run_query
from playwright.sync_api import expect

SQL = "SELECT COUNT(*) FROM records WHERE diagnosis_code = 'E11'"
WARNING = "subcodes of E11"


def test_package_warns(cluster):
    with vfq.connect(cluster.config) as session:
        with pytest.warns(vfq.ResultWarning, match=WARNING):
            answer = session.query(SQL, min_coverage=0.9)
        assert WARNING in answer.warnings[0] and WARNING in repr(answer)
        assert session.query(SQL.replace("= 'E11'", "LIKE 'E11%'"), min_coverage=0.9).warnings == []


def test_proxy_warns_even_without_notices(proxy):
    notices = []
    with psycopg.connect(proxy.uri, autocommit=True) as connection:
        connection.add_notice_handler(
            lambda notice: notices.append((notice.severity, WARNING in notice.message_primary))
        )
        connection.execute("SET client_min_messages = warning")
        connection.execute(SQL)
    assert notices == [("WARNING", True)]


def test_console_shows_the_warning_above_the_result(page):
    run_query(page, SQL)
    expect(page.locator(".statement").get_by_role("note")).to_contain_text(WARNING)
