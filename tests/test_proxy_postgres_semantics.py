"""Transactions, arithmetic and ordering through the proxy, which follow PostgreSQL."""

from decimal import Decimal

import psycopg
import pytest
from harness import CLINIC_ID

SETTING = "vfq.min_cell_count"
FAILING_SQL = "SELECT nothing FROM records"
AT_CLINIC = f"FROM records WHERE owner_id = {CLINIC_ID}"
BY_URGENCY = f"(SELECT urgent, COUNT(*) AS n, MIN(cost) AS cost {AT_CLINIC} GROUP BY 1) t"


@pytest.fixture
def connection(proxy):
    with psycopg.connect(proxy.uri, autocommit=True, options=f"-c {SETTING}=11") as connection:
        yield connection


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        (["BEGIN", "SET X = 0", "ROLLBACK"], "11"),
        (["BEGIN", "SET X = 5", "COMMIT", "BEGIN", "ROLLBACK"], "5"),
        (["SET X = 5", "BEGIN", "RESET ALL", "ROLLBACK"], "5"),
        (["SET X = 5", "BEGIN", "RESET X", "ROLLBACK"], "5"),
        (["BEGIN", "SET LOCAL X = 5"], "5"),
        (["BEGIN", "SET X = 5", "SET LOCAL X = 0", "COMMIT"], "5"),
        (["BEGIN", "SET LOCAL X = 0", "SET X = 5", "COMMIT"], "5"),
        (["SET LOCAL X = 0"], "11"),
        (["BEGIN", "SET X = 5", "SAVEPOINT a", "SET X = 0", "ROLLBACK TO a", "COMMIT"], "5"),
        (["BEGIN", "SAVEPOINT a", "SET X = 5", "RELEASE a", "COMMIT"], "5"),
        (["BEGIN", "SET X = 0", FAILING_SQL, "COMMIT"], "11"),
        (["BEGIN", "SET X = 5", "SAVEPOINT a", FAILING_SQL, "ROLLBACK TO a", "COMMIT"], "5"),
        ([f"SET X = 0; {FAILING_SQL}"], "11"),
        ([f"SET X = 5; COMMIT; SET X = 0; {FAILING_SQL}"], "5"),
        (["SET X = 0; BEGIN", "ROLLBACK"], "11"),
        (["SET X = 5", "DISCARD ALL"], "11"),
    ],
)
def test_settings_follow_transactions(connection, statements, expected):
    for statement in statements:
        try:
            connection.execute(statement.replace(" X", f" {SETTING}"))
        except psycopg.errors.SyntaxError:
            assert FAILING_SQL in statement
    assert connection.execute(f"SHOW {SETTING}").fetchone() == (expected,)


@pytest.mark.parametrize(
    ("statements", "is_prepared", "expected"),
    [
        (["SET LOCAL X = 0"], False, [("WARNING", "25P01")]),
        (["SET LOCAL X = 0"], True, [("WARNING", "25P01")]),
        (["BEGIN", "SET LOCAL X = 0"], True, []),
        (["SET LOCAL X = 0; SHOW X"], False, []),
        (["SET X = 0"], False, []),
        (["SET client_min_messages = error", "SET LOCAL X = 0"], False, []),
    ],
)
def test_set_local_warns_outside_a_transaction_block(connection, statements, is_prepared, expected):
    notices = []
    connection.add_notice_handler(lambda notice: notices.append((notice.severity, notice.sqlstate)))
    for statement in statements:
        connection.execute(statement.replace(" X", f" {SETTING}"), prepare=is_prepared)
    assert notices == expected


def test_driver_that_undoes_only_a_failed_statement_keeps_the_settings(connection):
    """psqlODBC, and JDBC with `autosave`, return to their savepoint only from a failed state."""
    connection.execute(f"BEGIN; SET {SETTING} = 20; SAVEPOINT statement")
    with pytest.raises(psycopg.errors.SyntaxError):
        connection.execute(FAILING_SQL)
    if connection.info.transaction_status == psycopg.pq.TransactionStatus.INERROR:
        connection.execute("ROLLBACK TO statement")
    connection.execute("COMMIT")
    assert connection.execute(f"SHOW {SETTING}").fetchone() == ("20",)


@pytest.mark.parametrize(
    ("prelude", "statement", "expected"),
    [
        ("BEGIN", "ROLLBACK TO a", "3B001"),
        ("SELECT 1", "SAVEPOINT a", "25P01"),
    ],
)
def test_refuses_what_postgresql_refuses(connection, prelude, statement, expected):
    connection.execute(prelude)
    with pytest.raises(psycopg.Error) as raised:
        connection.execute(statement)
    assert raised.value.sqlstate == expected


def test_transaction_stays_usable_after_an_error(connection):
    connection.execute(f"BEGIN; SET {SETTING} = 20")
    with pytest.raises(psycopg.errors.SyntaxError):
        connection.execute(FAILING_SQL)
    connection.execute("SELECT COUNT(*) FROM records")
    assert connection.execute("COMMIT").statusmessage == "COMMIT"
    assert connection.execute(f"SHOW {SETTING}").fetchone() == ("20",)


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("ROUND((ONE / 5347)::numeric, 6)", Decimal("0.000187")),
        ("ROUND(100 * (ONE / 5347)::numeric, 4)", Decimal("0.0187")),
        ("(ONE / 5347)::numeric", Decimal("0.000187020759304283")),
        ("(45 * ONE)::numeric * (30 * ONE)::numeric * (ONE / 2)::numeric", Decimal(675)),
        ("ROUND((ONE / 3)::numeric * 0.375, 2)", Decimal("0.13")),
        ("(3 * ONE / 200)::numeric(5, 2)", Decimal("0.02")),
        ("ROUND(3 * ONE / 200, 2)", 0.02),
        ("ROUND(-201 * ONE / 200, 2)", -1.01),
        ("ROUND(ONE * 12345 / 1, -2)", 12300.0),
        ("ROUND(ONE / 1e25, 2)", 0.0),
        ("(5 * ONE / 2)::integer", 3),
        ("(25e-1 * ONE)::integer", 3),
        ("(5 * ONE::float8 / 2)::integer", 2),
        ("ROUND(5 * ONE::float8 / 2)", 2.0),
        ("ROUND(5 * ONE / 2)", 3.0),
        ("29 * ONE / 100 * 100 >= 29", True),
        ("29 * ONE::float8 / 100 * 100 >= 29", False),
        ("ONE::real / 3", 1 / 3),
        ("-ONE::real / 3::real", -0.3333333432674408),
    ],
)
@pytest.mark.parametrize("is_prepared", [False, True])
def test_rounds_quotients_as_decimals(connection, expression, expected, is_prepared):
    connection.execute(f"SET {SETTING} = 0")
    expression = expression.replace("ONE", "(COUNT(*) * 1.0 / COUNT(*))")
    sql = f"SELECT {expression} FROM records WHERE owner_id = {CLINIC_ID}"
    assert connection.execute(sql, prepare=is_prepared).fetchone() == (expected,)


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (f"SELECT urgent {AT_CLINIC} GROUP BY 1 ORDER BY 1 DESC", [None, True, False]),
        (f"SELECT urgent {AT_CLINIC} GROUP BY 1 ORDER BY 1 DESC NULLS LAST", [True, False, None]),
        (f"SELECT urgent FROM {BY_URGENCY} ORDER BY cost DESC LIMIT 2", [None, True]),
        (f'SELECT -n AS "N" FROM {BY_URGENCY} ORDER BY n', [-1, -2, -2]),
        (f"SELECT n / SUM(n) OVER () FROM {BY_URGENCY} ORDER BY 1", [0.2, 0.4, 0.4]),
        (f"SELECT COUNT(*) / SUM(COUNT(*)) OVER () {AT_CLINIC}", [1]),
        (f"SELECT COUNT(*) * 1e2 / COUNT(*) {AT_CLINIC}", [100]),
        (f"SELECT SUM(age) / 0.0 {AT_CLINIC}", [None]),
        (f"SELECT CASE WHEN COUNT(age) > 0 THEN 1.0 / COUNT(age) END {AT_CLINIC}", [None]),
        (f"SELECT FLOOR(age / 10) * 10 {AT_CLINIC} GROUP BY 1", [None]),
        (f"SELECT FLOOR(cost / 10.0) * 10 {AT_CLINIC} AND cost < 0 GROUP BY 1", [-10]),
        (f"SELECT FLOOR(cost / 10::NUMERIC) * 10 {AT_CLINIC} AND cost < 0 GROUP BY 1", [-10]),
        (rf"SELECT COUNT(*) {AT_CLINIC} AND ward LIKE '\=%'", [2]),
        (
            (
                "SELECT PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY dispense_amount) "
                f"{AT_CLINIC} AND urgent"
            ),
            [0.125],
        ),
        (
            f"SELECT PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY n * 0.5) FROM {BY_URGENCY}",
            [0.75],
        ),
    ],
)
@pytest.mark.parametrize("is_prepared", [False, True])
def test_result_equals_that_of_postgresql(connection, sql, expected, is_prepared):
    connection.execute(f"SET {SETTING} = 0")
    assert [row[0] for row in connection.execute(sql, prepare=is_prepared)] == expected


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT COUNT(urgent) / COUNT(*) {AT_CLINIC}",
        f"SELECT COUNT(*) {AT_CLINIC} HAVING 100 * COUNT(urgent)/COUNT(*) > 59",
        f"SELECT FLOOR(cost / 10) * 10 {AT_CLINIC} GROUP BY 1",
        f"SELECT MAX(n) / MIN(n) FROM {BY_URGENCY}",
        f"SELECT SUM(CASE WHEN urgent THEN 1 ELSE 0 END) / COUNT(*) FROM {BY_URGENCY}",
    ],
)
@pytest.mark.parametrize("is_prepared", [False, True])
def test_integer_division_is_refused(connection, sql, is_prepared):
    with pytest.raises(psycopg.errors.SyntaxError, match="integer division"):
        connection.execute(sql, prepare=is_prepared)


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT 1.0 / COUNT(age) {AT_CLINIC}",
        f"SELECT COUNT(*) {AT_CLINIC} HAVING 0.0 / COUNT(age) > 1",
        f"SELECT AVG(1.0 / (n - 1)) FROM {BY_URGENCY}",
    ],
)
def test_division_by_zero_is_an_error(connection, sql):
    connection.execute(f"SET {SETTING} = 0")
    with pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute(sql)


def test_sort_key_that_names_a_call_and_a_column_is_refused(connection):
    sql = f"SELECT COUNT(*) FROM (SELECT n AS count FROM {BY_URGENCY}) u GROUP BY count"
    with pytest.raises(psycopg.errors.SyntaxError, match="an alias"):
        connection.execute(f"{sql} ORDER BY count")
