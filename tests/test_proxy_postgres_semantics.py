"""Transactions and rounding through the proxy, which follow PostgreSQL."""

from decimal import Decimal

import psycopg
import pytest
from harness import CLINIC_ID

SETTING = "vfq.min_cell_count"
FAILING_SQL = "SELECT nothing FROM records"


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
    ],
)
@pytest.mark.parametrize("is_prepared", [False, True])
def test_rounds_quotients_as_decimals(connection, expression, expected, is_prepared):
    connection.execute(f"SET {SETTING} = 0")
    expression = expression.replace("ONE", "(COUNT(*) * 1.0 / COUNT(*))")
    sql = f"SELECT {expression} FROM records WHERE owner_id = {CLINIC_ID}"
    assert connection.execute(sql, prepare=is_prepared).fetchone() == (expected,)
