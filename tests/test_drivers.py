"""The proxy, through psqlODBC, ADBC and JDBC."""

from contextlib import closing
from datetime import date
from decimal import Decimal

import pyodbc
import pytest
from adbc_driver_postgresql import dbapi as adbc
from harness import (
    ALL_TYPES,
    ALL_TYPES_ROWS,
    BY_SEX,
    CLINIC_ID,
    JDBC_DRIVER,
    OFFLINE_ID,
    QUOTED_TEXT,
    run_program,
)

COUNT_AT_CLINIC = f"SELECT COUNT(*) FROM public.records WHERE owner_id = {CLINIC_ID} AND "
COUNT_SINCE = "SELECT owner_kind, COUNT(*) FROM records WHERE service_date >= ? GROUP BY 1"
COUNT_URGENT_SINCE = COUNT_SINCE.replace("WHERE", "WHERE urgent AND")
CONDITIONS = [
    ("service_date = ?", date(1999, 12, 31), 2),
    ("dispense_amount = ?", Decimal("-12345.67"), 1),
    ("dispense_amount > ?", 0.15, 1),
    ("cost > ?", 9_000_000_000, 1),
    ("cost > ?", 0, 2),
    ("urgent = ?", True, 2),
    ("ward = ?", QUOTED_TEXT, 1),
    ("ward = ?", None, 0),
]


@pytest.fixture(params=["Unicode", "ANSI"])
def odbc_cursor(proxy, request):
    connection = pyodbc.connect(proxy.build_odbc_string(request.param))
    if request.param == "ANSI":
        for text_type in [pyodbc.SQL_CHAR, pyodbc.SQL_WCHAR]:
            connection.setdecoding(text_type, encoding="utf-8", ctype=pyodbc.SQL_CHAR)
        connection.setencoding(encoding="utf-8")
    with closing(connection):
        yield connection.cursor()


@pytest.fixture
def adbc_cursor(proxy):
    with adbc.connect(proxy.uri) as connection, connection.cursor() as cursor:
        yield cursor


def fetch_rows(cursor, *arguments):
    cursor.execute(*arguments)
    return [tuple(row) for row in cursor.fetchall()]


def convert_columns(rows, indexes, convert):
    return [
        tuple(
            convert(value) if index in indexes and value is not None else value
            for index, value in enumerate(row)
        )
        for row in rows
    ]


def test_odbc_gets_typed_rows(odbc_cursor):
    # By default, the driver presents a boolean as the text 0 or 1.
    expected = convert_columns(ALL_TYPES_ROWS, [5], lambda flag: str(int(flag)))
    assert fetch_rows(odbc_cursor, ALL_TYPES) == expected
    assert fetch_rows(odbc_cursor, "SHOW server_version_num") == [("160000",)]


@pytest.mark.parametrize(("condition", "value", "expected"), CONDITIONS)
def test_odbc_binds_parameters(odbc_cursor, condition, value, expected):
    assert fetch_rows(odbc_cursor, COUNT_AT_CLINIC + condition, [value]) == [(expected,)]


def test_odbc_compares_two_parameters_as_numbers(odbc_cursor):
    for test, values in [("? < ?", [9, 10]), ("? >= ?", [-1, -2]), ("? = ?", [1, Decimal("1.0")])]:
        with pytest.raises(pyodbc.Error, match="differently as numbers and as text"):
            fetch_rows(odbc_cursor, COUNT_AT_CLINIC + test, values)
    for test, values in [
        ("? < ?", [1, 2]),
        ("? <> ?", [9, 10]),
        ("? = ?", ["all", "all"]),
        ("?::TEXT > ?", ["9", "10"]),
    ]:
        assert fetch_rows(odbc_cursor, COUNT_AT_CLINIC + test, values) == [(5,)]


def test_odbc_compares_a_number_with_a_quoted_number(odbc_cursor):
    for test, value in [
        ("? < '10'", 9),
        ("'10' > ?", 9),
        ("NOT ? >= '10'", 9),
        ("? = '1.0'", 1),
        ("? = '19.99'", 19.99),
        ("TRUE HAVING ? BETWEEN '1' AND '10'", 9),
        ("TRUE HAVING '1.0' BETWEEN ? AND '1.0'", 1.5e-7),
        ("TRUE HAVING '1.0' <= ?", 1),
    ]:
        with pytest.raises(pyodbc.Error, match="differently as numbers and as text"):
            fetch_rows(odbc_cursor, COUNT_AT_CLINIC + test, [value])
    for test, value in [
        ("? < 10", 9),
        ("? < '2'", 1),
        ("? <> '10'", 9),
        ("? <= '1.0'", 1),
        ("TRUE HAVING '1.0' BETWEEN ? AND '2'", 1),
        ("? = '10'", "10"),
        ("? = 'all'", "all"),
        ("?::TEXT > '10'", "9"),
    ]:
        assert fetch_rows(odbc_cursor, COUNT_AT_CLINIC + test, [value]) == [(5,)], test


def test_optional_filter_takes_a_cast_number(odbc_cursor):
    assert fetch_rows(odbc_cursor, COUNT_AT_CLINIC + "?::INTEGER IS NOT NULL", [9]) == [(5,)]
    for test, value, expected in [
        ("?::INTEGER IS NULL OR cost = ?::INTEGER", -1, 1),
        ("CAST(? AS SMALLINT) IS NULL OR cost = ?", -1, 1),
        ("?::NUMERIC IS NULL OR dispense_amount = ?", Decimal("-12345.67"), 1),
        ("?::DOUBLE PRECISION IS NULL OR dispense_amount > ?", 0.15, 1),
        ("?::BOOLEAN IS NULL OR urgent = ?::BOOLEAN", True, 2),
        ("?::DATE IS NULL OR service_date = ?", date(1999, 12, 31), 2),
    ]:
        sql = f"{COUNT_AT_CLINIC}({test})"
        rows = [fetch_rows(odbc_cursor, sql, [bound] * 2) for bound in [value, None]]
        assert rows == [[(expected,)], [(5,)]], test


def test_adbc_gets_typed_rows(adbc_cursor):
    # The driver presents a numeric as text.
    assert fetch_rows(adbc_cursor, ALL_TYPES) == convert_columns(ALL_TYPES_ROWS, [2, 4], str)
    assert fetch_rows(adbc_cursor, f"{BY_SEX} LIMIT 0;") == []


@pytest.mark.parametrize(("condition", "value", "expected"), CONDITIONS)
def test_adbc_binds_parameters(adbc_cursor, condition, value, expected):
    sql = COUNT_AT_CLINIC + condition.replace("?", "$1")
    assert fetch_rows(adbc_cursor, sql, [value]) == [(expected,)]


def test_drivers_continue_after_an_error_and_list_exclusions(odbc_cursor, adbc_cursor, rows_by_sex):
    for cursor in [odbc_cursor, adbc_cursor]:
        with pytest.raises((pyodbc.Error, adbc.Error), match="did you mean age"):
            fetch_rows(cursor, "SELECT SUM(agee) FROM records")
        assert fetch_rows(cursor, BY_SEX) == rows_by_sex
        assert fetch_rows(cursor, "SHOW vfq.excluded")[0][1] == OFFLINE_ID


@pytest.mark.parametrize("time_zone", ["UTC", "America/Los_Angeles", "Asia/Kolkata"])
def test_jdbc_binds_and_reads_dates(proxy, tmp_path, time_zone):
    source = tmp_path / "Query.java"
    source.write_text("""
        import java.sql.*;

        class Query {
            public static void main(String[] arguments) throws SQLException {
                var connection = DriverManager.getConnection(arguments[0], "analyst", arguments[1]);
                var statement = connection.prepareStatement(arguments[2]);
                // From the fifth execution, the driver uses a named statement and binary values.
                for (int index = 0; index < 7; index++) {
                    statement.setDate(1, Date.valueOf("1999-12-31"));
                    statement.setObject(2, java.time.LocalDate.of(1999, 12, 31));
                    statement.setBoolean(3, true);
                    var rows = statement.executeQuery();
                    while (rows.next()) {
                        System.out.println(rows.getDate(1) + " " + rows.getBigDecimal(2));
                    }
                }
            }
        }
    """)
    sql = (
        f"SELECT service_date, SUM(dispense_amount) FROM records WHERE owner_id = {CLINIC_ID} "
        "AND service_date BETWEEN ? AND ? AND urgent = ? GROUP BY service_date"
    )
    url = f"jdbc:postgresql://127.0.0.1:{proxy.postgres_port}/vfq"
    flags = ["--class-path", JDBC_DRIVER, f"-Duser.timezone={time_zone}"]
    result = run_program("java", *flags, source, url, proxy.token, sql)
    assert result.stdout.splitlines() == ["1999-12-31 0.30"] * 7


def run_jdbc_group(proxy, directory, sql, url_options=""):
    """Runs `sql`, whose parameters are dates, eight times. Prints results with two columns."""
    source = directory / "Group.java"
    source.write_text("""
        import java.sql.*;

        class Group {
            public static void main(String[] arguments) throws Exception {
                var connection = DriverManager.getConnection(arguments[0], "analyst", arguments[1]);
                connection.createStatement().execute("SET vfq.holders_only = on");
                var sql = new String(System.in.readAllBytes());
                var statement = connection.prepareStatement(sql);
                var parameterCount = sql.chars().filter(character -> character == '?').count();
                // From the fifth execution, the driver estimates the size of each result.
                for (int index = 0; index < 8; index++) {
                    for (int number = 1; number <= parameterCount; number++) {
                        if (arguments[0].endsWith("simple")) {
                            statement.setString(number, "1999-01-01");
                        } else {
                            statement.setDate(number, Date.valueOf("1999-01-01"));
                        }
                    }
                    statement.execute();
                    do {
                        var rows = statement.getResultSet();
                        while (rows.next() && rows.getMetaData().getColumnCount() == 2) {
                            System.out.println(rows.getString(1) + " " + rows.getLong(2));
                        }
                    } while (statement.getMoreResults());
                }
            }
        }
    """)
    url = f"jdbc:postgresql://127.0.0.1:{proxy.postgres_port}/vfq{url_options}"
    arguments = ["--class-path", JDBC_DRIVER, source, url, proxy.token]
    return run_program("java", *arguments, input=sql, check=False)


@pytest.mark.parametrize("separator", [";", "; SHOW vfq.excluded;"])
def test_jdbc_queries_of_one_string_always_share_owners(proxy, tmp_path, separator):
    result = run_jdbc_group(proxy, tmp_path, COUNT_URGENT_SINCE + separator + COUNT_SINCE)
    assert result.stdout.splitlines() == ["clinic 2", "clinic 3"] * 8, result.stderr


@pytest.mark.parametrize(
    ("filler_count", "comment_bytes", "is_refused"),
    [(62, 0, False), (63, 0, True), (30, 100_000, True)],
)
def test_jdbc_string_that_exceeds_one_group_is_refused(
    proxy, tmp_path, filler_count, comment_bytes, is_refused
):
    filler = f"SELECT /* {'x' * comment_bytes} */ COUNT(*) FROM records;"
    sql = f"{COUNT_URGENT_SINCE}; {filler * filler_count} {COUNT_SINCE}"
    result = run_jdbc_group(proxy, tmp_path, sql)
    assert ("at most 64 queries" in result.stderr) == is_refused, result.stderr
    assert result.stdout.splitlines() == ([] if is_refused else ["clinic 2", "clinic 3"] * 8)


@pytest.mark.parametrize(("column_count", "is_refused"), [(200, False), (1300, True)])
def test_jdbc_never_divides_a_wide_string(proxy, tmp_path, column_count, is_refused):
    columns = ", ".join(["COUNT(*)"] * column_count)
    filler = f"SELECT {columns} FROM records WHERE service_date >= ?;"
    sql = f"{COUNT_URGENT_SINCE}; {filler * 40} {COUNT_SINCE}"
    result = run_jdbc_group(proxy, tmp_path, sql)
    assert ("40000 columns" in result.stderr) == is_refused, result.stderr
    assert result.stdout.splitlines() == ([] if is_refused else ["clinic 2", "clinic 3"] * 8)


@pytest.mark.parametrize("separator", [";", "; SHOW vfq.excluded;"])
def test_jdbc_string_in_simple_mode_is_refused_instead_of_divided(proxy, tmp_path, separator):
    sql = COUNT_URGENT_SINCE + separator + COUNT_SINCE
    result = run_jdbc_group(proxy, tmp_path, sql, "?preferQueryMode=simple")
    assert (result.stdout, "preferQueryMode" in result.stderr) == ("", True), result.stderr


def test_jdbc_query_in_simple_mode_is_refused_before_another_arrives(proxy, tmp_path):
    result = run_jdbc_group(proxy, tmp_path, COUNT_URGENT_SINCE, "?preferQueryMode=simple")
    assert (result.stdout, "preferQueryMode" in result.stderr) == ("", True), result.stderr


@pytest.mark.parametrize(("threshold", "success_count"), [(-1, 0), (0, 8), (1, 1), (5, 5)])
def test_jdbc_never_decodes_a_result_with_other_columns(proxy, tmp_path, threshold, success_count):
    source = tmp_path / "Described.java"
    source.write_text("""
        import java.sql.*;

        class Described {
            public static void main(String[] arguments) throws SQLException {
                var connection = DriverManager.getConnection(arguments[0], "analyst", arguments[1]);
                for (var sql : java.util.Arrays.copyOfRange(arguments, 2, arguments.length)) {
                    var statement = connection.prepareStatement(sql);
                    statement.setBoolean(1, true);
                    for (int index = 0; index < 8; index++) {
                        // With a negative threshold, the driver describes the string by itself.
                        if (!arguments[0].endsWith("-1")) statement.getParameterMetaData();
                        try {
                            if (!statement.execute()) statement.getMoreResults();
                            var rows = statement.getResultSet();
                            rows.next();
                            System.out.println(rows.getObject(1));
                        } catch (SQLException error) {
                            System.out.println(error.getSQLState());
                        }
                    }
                }
            }
        }
    """)
    total = f"SELECT SUM(dispense_amount) FROM records WHERE owner_id = {CLINIC_ID} AND urgent"
    sqls = [
        f"{total} = ?; SELECT COUNT(*) FROM records",
        f"{total} = ?; {total}",
        f"SET application_name = 'a'; {total} = ?; SET application_name = 'b'",
    ]
    url = f"jdbc:postgresql://127.0.0.1:{proxy.postgres_port}/vfq?prepareThreshold={threshold}"
    result = run_program("java", "--class-path", JDBC_DRIVER, source, url, proxy.token, *sqls)
    expected = ["0.30"] * success_count + ["0A000"] * (8 - success_count) + ["0.30"] * 16
    assert result.stdout.splitlines() == expected
