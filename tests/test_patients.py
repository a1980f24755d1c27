"""Every interface counts patients, and says that it counts them at each site."""

import json

import psycopg
import pytest
import vfq
from console_page import run_query
from playwright.sync_api import expect

SQL = """SELECT COUNT(DISTINCT patient_id) AS patients FROM records WHERE sex = 'F'
AND owner_id < 22
AND patient_id IN (SELECT patient_id FROM records GROUP BY 1 HAVING COUNT(*) >= 20)"""
NOTE = "counted at each site"


@pytest.fixture(scope="module")
def patient_count(cluster):
    report = json.loads(cluster.run_query("--format=json", SQL).stdout)
    assert NOTE in report["patients"]["note"] and report["rows"][0][0] > 100
    return report["rows"][0][0]


def test_package_counts_patients(cluster, patient_count):
    with vfq.connect(cluster.config) as session:
        answer = session.query(SQL)
    assert answer.rows == [(patient_count,)] and NOTE in answer.patient_note


def test_proxy_counts_patients_with_parameters(proxy, patient_count):
    notices = []
    with psycopg.connect(proxy.uri, autocommit=True) as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        sql = SQL.replace("'F'", "%s").replace("20", "%s")
        assert connection.execute(sql, ["F", 20], prepare=True).fetchall() == [(patient_count,)]
    assert any(NOTE in notice for notice in notices)


def test_console_counts_patients(page, patient_count):
    run_query(page, SQL)
    expect(page.locator(".statement")).to_contain_text(NOTE)
    expect(page.locator(".statement")).to_contain_text(str(patient_count))
    expect(page.locator("#mask-unit")).to_have_text("patients")
