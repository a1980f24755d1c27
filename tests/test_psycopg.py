"""The proxy's PostgreSQL protocol, through psycopg and libpq."""

from concurrent.futures import ThreadPoolExecutor
from datetime import date, timedelta
from decimal import Decimal

import psycopg
import pytest
from harness import (
    ALL_TYPES,
    ALL_TYPES_ROWS,
    BY_SEX,
    BY_WARD,
    CLINIC_ID,
    FORMULA,
    MARKUP,
    OFFLINE_ID,
    QUOTED_TEXT,
    REVERSING_TEXT,
    build_selective_sql,
    wait_until,
)
from psycopg.rows import dict_row


@pytest.fixture
def connection(proxy):
    with psycopg.connect(proxy.uri) as connection:
        yield connection


def show_rows(connection, name):
    return connection.cursor(row_factory=dict_row).execute(f"SHOW {name}").fetchall()


def get_error(connection, sql, parameters=None):
    with pytest.raises(psycopg.DatabaseError) as raised:
        connection.execute(sql, parameters)
    return raised.value


@pytest.mark.parametrize("binary", [False, True])
def test_returns_every_type(connection, binary):
    cursor = connection.execute(ALL_TYPES, binary=binary)
    assert [column.type_display for column in cursor.description] == [
        "date",
        "int8",
        "numeric(38,2)",
        "float8",
        "numeric(38,0)",
        "bool",
        "text",
    ]
    rows = cursor.fetchall()
    assert rows == ALL_TYPES_ROWS
    assert str(rows[0][2]) == "0.30"


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize(
    ("condition", "value", "expected"),
    [
        ("ward = {}", QUOTED_TEXT, 1),
        ("(ward <> {} OR urgent)", None, 2),
        ("ward LIKE {}", "=%", 2),
        ("ward = ANY({})", [MARKUP, QUOTED_TEXT, 'a", "=1+1'], 2),
        ("ward <> ALL({})", [], 5),
        ("owner_id = ANY({})", [1, CLINIC_ID], 5),
        ("urgent = {}", False, 1),
        ("cost > {}", 9_000_000_000, 1),
        ("dispense_amount = {}", Decimal("-12345.67"), 1),
        ("dispense_amount > {}", 0.1, 1),
        ("service_date < {}", date(2000, 1, 1), 2),
    ],
)
def test_parameters_stay_values(connection, placeholder, condition, value, expected):
    sql = f"SELECT COUNT(*) FROM records WHERE owner_id = {CLINIC_ID} AND {condition}"
    assert connection.execute(sql.format(placeholder), [value]).fetchall() == [(expected,)]


def test_describes_a_statement_before_it_is_bound(connection, rows_by_sex):
    sql = (
        b"SELECT LEFT(sex, $1), COUNT(*) AS n FROM records WHERE sex = ANY($2) GROUP BY 1 LIMIT $3"
    )
    connection.pgconn.prepare(b"counts", sql)
    description = connection.pgconn.describe_prepared(b"counts")
    assert [description.param_type(index) for index in range(3)] == [1700, 1009, 1700]
    assert [description.ftype(index) for index in range(2)] == [25, 20]
    result = connection.pgconn.exec_prepared(b"counts", [b"1", b"{M,U}", b"1"])
    assert (result.ntuples, int(result.get_value(0, 1))) == (1, dict(rows_by_sex)["M"])


def test_shows_the_last_answer_of_its_own_connection(connection, proxy, rows_by_sex):
    assert connection.execute(BY_SEX).fetchall() == rows_by_sex
    [answer] = show_rows(connection, "vfq.answer")
    assert (answer["refused"], answer["owner_coverage"], answer["basis"]) == (
        False,
        23 / 24,
        "on_demand_bounded",
    )
    assert [owner["owner_id"] for owner in show_rows(connection, "vfq.excluded")] == [OFFLINE_ID]
    assert len(show_rows(connection, "vfq.included")) == answer["included_count"] == 23
    with psycopg.connect(proxy.uri) as other:
        assert show_rows(other, "vfq.answer") == []
    get_error(connection, "SELECT * FROM records")
    assert show_rows(connection, "vfq.answer") == []


def test_statements_in_one_string_share_a_checkpoint_and_owners(connection):
    cursor = connection.execute(
        "SET vfq.holders_only = on; SELECT COUNT(urgent) FROM records; SELECT COUNT(*) FROM records"
    )
    assert [cursor.nextset() and cursor.fetchone() for _ in range(2)] == [(3,), (5,)]
    first, second = show_rows(connection, "vfq.answer")
    assert first["checkpoint_root"] == second["checkpoint_root"]


def test_refusal_has_its_own_sqlstate(connection, rows_by_sex):
    connection.execute("SET vfq.min_coverage = 1")
    error = get_error(connection, BY_SEX)
    assert error.sqlstate == "VF003"
    assert f"(reported): {OFFLINE_ID}" in error.diag.message_detail
    assert show_rows(connection, "vfq.answer")[0]["refused"]
    connection.execute("RESET vfq.min_coverage")
    assert connection.execute(BY_SEX).fetchall() == rows_by_sex


@pytest.mark.parametrize(
    ("sql", "parameters", "sqlstate"),
    [
        ("DELETE FROM records", None, "42601"),
        ("SELECT service_date, age, COUNT(*) FROM records GROUP BY ALL", None, "42501"),
        ("SET vfq.min_cell_size = 11", None, "42704"),
        ("SET vfq.min_coverage = 95", None, "22023"),
        ("SET vfq.min_cell_count = -1", None, "22023"),
        ("SET client_encoding = 'LATIN1'", None, "22023"),
        ("SET standard_conforming_strings = off", None, "22023"),
        ("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", None, "0A000"),
        ("SELECT pid FROM pg_stat_activity", None, "0A000"),
        ("SELECT COUNT(*) FROM records WHERE age = %s", [timedelta(1)], "0A000"),
        ("SELECT COUNT(*) FROM records WHERE age = %s", ["1 OR TRUE"], "22023"),
        pytest.param("SELECT COUNT(*) FROM records;" * 65, None, "54000", id="65 statements"),
    ],
)
def test_errors_leave_the_connection_usable(connection, sql, parameters, sqlstate):
    assert get_error(connection, sql, parameters).sqlstate == sqlstate
    assert connection.execute("SHOW vfq.min_coverage").fetchone() == ("0.95",)


def test_error_position_counts_characters_of_the_text_as_sent(connection):
    script = "SELECT COUNT(*) AS é FROM records; SELECT SUM(agee) FROM records"
    assert int(get_error(connection, script).diag.statement_position) == script.index("agee") + 1
    sql = "/* é */ SELECT COUNT(*) FROM records WHERE payer = %s AND agee > 1"
    position = get_error(connection, sql, ["commercial"]).diag.statement_position
    assert int(position) == sql.index("agee") + 1


def test_startup_options_mask_cells_and_values_stay_exact(proxy):
    with psycopg.connect(proxy.uri, options="-c vfq.min_cell_count=2") as connection:
        connection.execute("DISCARD ALL")
        rows = connection.execute(BY_WARD).fetchall()
        assert rows == [(MARKUP, None), (FORMULA, 2), (REVERSING_TEXT, None), (QUOTED_TEXT, None)]
        assert show_rows(connection, "vfq.answer")[0]["masked_cell_count"] == 3


def test_supports_transactions_prepared_statements_and_pipelines(connection, rows_by_sex):
    sql = "SELECT sex, COUNT(*) FROM records WHERE sex = %s GROUP BY sex"
    with connection.transaction(), connection.transaction(), connection.pipeline():
        cursors = [connection.execute(sql, [sex], prepare=True) for sex in "FMU"]
        assert [cursor.fetchone() for cursor in cursors] == rows_by_sex
    assert connection.info.transaction_status == psycopg.pq.TransactionStatus.IDLE
    assert connection.execute("SELECT 1").fetchone() == (1,)
    connection.rollback()
    assert connection.execute(sql, ["F"], prepare=True).fetchone() == rows_by_sex[0]


def test_negotiates_down_from_a_newer_protocol(proxy):
    with psycopg.connect(proxy.uri, max_protocol_version="latest") as connection:
        assert "vfq" in connection.execute("SELECT version()").fetchone()[0]


def test_reports_progress_and_assurance_as_notices(connection):
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    connection.execute(f"SET vfq.max_unproved_share = 0.5; {build_selective_sql('I10')}")
    assert notices[-1].startswith("committed at checkpoint")
    assert "add up to 50% or 25 records" in notices[-1]
    assert show_rows(connection, "vfq.answer")[0]["assurance"] == "committed"
    notices.clear()
    connection.execute(f"SET vfq.cross_check = on; {build_selective_sql('I10')}")
    assert notices[0].startswith("Waiting for row proofs")
    assert notices[-1].startswith("verified at checkpoint")
    assert show_rows(connection, "vfq.answer")[0]["assurance"] == "proved"


def test_parse_that_waits_for_the_schema_ends_on_cancellation(connection, cluster):
    sql = "SELECT COUNT(*) FROM records WHERE unannounced = %s"
    with cluster.pause_processes("coordinator"), ThreadPoolExecutor() as executor:
        future = executor.submit(get_error, connection, sql, [1])
        wait_until(lambda: connection.cancel_safe() or future.done())
        assert future.result().sqlstate == "57014"


def test_waiting_query_ends_on_cancellation_or_timeout(connection, cluster):
    sql = "SELECT care_setting, COUNT(*) FROM records GROUP BY 1"
    with cluster.pause_processes("coordinator"), ThreadPoolExecutor() as executor:
        future = executor.submit(get_error, connection, sql)
        wait_until(lambda: connection.cancel_safe() or future.done())
        assert future.result().sqlstate == "57014"
        assert get_error(connection, f"SET statement_timeout = 100; {sql}").sqlstate == "VF005"
    connection.execute("RESET statement_timeout")
    assert len(connection.execute(sql).fetchall()) == 6
