"""Python, psql and the console wait for Certified answers."""

import json

import psycopg
import pytest
import vfq
from console_page import download_file, run_query
from harness import TIMEOUT_SECONDS, Cluster, start_proxy
from playwright.sync_api import expect
from psycopg.rows import dict_row

LIAR_ID = 1
FALSE_SQL = "SELECT COUNT(*) FROM records WHERE diagnosis_code = 'A00.0'"
HONEST_SQL = f"SELECT COUNT(*) FROM records WHERE owner_id <> {LIAR_ID}"
UNCOVERED_SQL = "SELECT COUNT(*) FROM records WHERE " + " OR ".join(
    f"age = {age} AND days_supply = {age}" for age in range(17)
)


@pytest.fixture(scope="module")
def certifying(tmp_path_factory):
    """A cluster in which no owner needs a row proof, and one misreports one record."""
    cluster = Cluster(tmp_path_factory.mktemp("certifying"))
    flags = "--owners=25 --rows=1000..1050 --registry-nodes=1 --analysts=1 --period=2 --no-audit"
    try:
        cluster.run_command("up", *flags.split(), f"--false-rows={LIAR_ID}:1")
        yield cluster
    finally:
        cluster.run_command("down")


def test_python_says_when_certification_changes_a_value(certifying, tmp_path):
    path, progress = tmp_path / "answer.vfq", []
    with vfq.connect(certifying.config, cross_check=False) as session:
        before, (answer, count), after = (
            session.query(HONEST_SQL),
            session.query_group([FALSE_SQL, HONEST_SQL]),
            session.query(HONEST_SQL),
        )
        assert (answer.rows, answer.assurance, answer.values_changed) == ([(1,)], "committed", None)
        count.save_pending(path)
        [pending] = vfq.verify(path, certifying.trust)
        with pytest.raises(vfq.UsageError, match=r"Session\.finalize"):
            pending.finalize()
        masked_path = tmp_path / "masked.vfq"
        masked_path.write_bytes(path.read_bytes())
        [certified] = session.finalize(path, timeout=TIMEOUT_SECONDS, on_progress=progress.append)
        with vfq.connect(certifying.config, min_cell_count=10**6) as masked_session:
            masked_session.finalize(masked_path, timeout=TIMEOUT_SECONDS)
        assert vfq.verify(masked_path, certifying.trust)[0].rows == [(None,)]
        assert (certified.rows, certified.assurance) == (count.rows, "certified")
        assert progress[-1].fraction == 1
        with pytest.raises(vfq.UsageError, match="16 alternatives"):
            session.query(UNCOVERED_SQL).finalize()
    assert [other.finalize().values_changed for other in (before, after)] == [False, False]

    with pytest.warns(vfq.ResultWarning, match="values differ"):
        certified = answer.finalize(timeout=0.001)
    assert (certified.rows, certified.values_changed) == ([(0,)], True)
    assert [(it.owner_id, it.reason) for it in certified.excluded] == [(LIAR_ID, "uncertified")]
    assert count.finalize().values_changed is False
    certified.save(path, include_group=True)
    reports = json.loads(certifying.verify_answer(path, "json"))
    assert [report["assurance"] for report in reports] == ["certified", "certified"]


def test_proxy_and_console_wait_for_certified(certifying, browser):
    with start_proxy(certifying.config) as proxy, browser.new_context() as context:
        page = context.new_page()
        page.set_default_timeout(TIMEOUT_SECONDS * 1000)
        page.goto(f"{proxy.console_url}#token={proxy.token}")
        expect(page.locator("#network")).to_contain_text("owners")
        run_query(page, HONEST_SQL)
        expect(page.locator(".badge.if-current")).to_have_text("Committed")
        page.get_by_role("button", name="Wait for Certified").click()

        with psycopg.connect(proxy.uri, autocommit=True) as connection:
            notices = []
            connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
            connection.execute("SET vfq.certified = on")
            rows = connection.execute(HONEST_SQL).fetchall()
            assert notices[-1].startswith("certified at checkpoint")
            [report] = connection.cursor(row_factory=dict_row).execute("SHOW vfq.answer")
            assert (report["assurance"], report["values_changed"]) == ("certified", False)
            with pytest.raises(psycopg.Error, match="16 alternatives"):
                connection.execute(UNCOVERED_SQL)

        expect(page.locator(".badge.if-current")).to_have_text("Certified")
        expect(page.get_by_role("button", name="Wait for Certified")).to_have_count(0)
        saved = json.loads(certifying.verify_answer(download_file(page, "Save answer"), "json"))
        assert (saved["rows"], saved["assurance"]) == ([list(rows[0])], "certified")
