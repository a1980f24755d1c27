"""Tools list the table and its columns through the proxy's system catalogs."""

import csv
import os
from contextlib import closing

import psycopg
import pyodbc
import pytest
from adbc_driver_postgresql import dbapi as adbc
from harness import JDBC_DRIVER, run_program, run_psql


@pytest.fixture
def column_names(proxy):
    rows = csv.DictReader(run_psql(proxy.uri, "SHOW vfq.attributes").stdout.splitlines())
    names = [row["name"] for row in rows]
    assert {"service_date", "owner_region", "ward"} <= set(names)
    return names


@pytest.mark.parametrize("command", [r"\d", r"\dt", r"\dt+", r"\dt public.rec*"])
def test_psql_lists_the_table(proxy, command):
    lines = run_psql(proxy.uri, command).stdout.splitlines()
    assert [line.split(",")[:3] for line in lines[1:]] == [["public", "records", "table"]]


@pytest.mark.parametrize("command", [r"\d records", r"\d+ public.records"])
def test_psql_describes_the_table(proxy, column_names, command):
    rows = csv.DictReader(run_psql(proxy.uri, command).stdout.splitlines())
    types = {row["Column"]: row["Type"] for row in rows}
    assert list(types) == column_names
    names = ["service_date", "dispense_amount", "age", "ward", "urgent"]
    assert [types[name] for name in names] == ["date", "numeric(38,2)", "bigint", "text", "boolean"]


def test_psql_finds_no_other_object(proxy):
    assert "Did not find" in run_psql(proxy.uri, r"\set QUIET off", r"\d x", check=False).stderr
    assert run_psql(proxy.uri, r"\dv").stdout.splitlines()[1:] == []
    assert run_psql(proxy.uri, r"\dn").stdout.splitlines()[1:] == ["public,vfq"]
    assert run_psql(proxy.uri, r"\l").stdout.splitlines()[1].startswith("vfq,vfq,UTF8")


def test_information_schema_takes_parameters(proxy, column_names):
    sql = (
        "SELECT column_name, ordinal_position FROM information_schema.columns "
        "WHERE table_name = %s AND ordinal_position > %s ORDER BY ordinal_position"
    )
    with psycopg.connect(proxy.uri) as connection:
        expected = list(zip(column_names, range(1, 100), strict=False))[2:]
        assert connection.execute(sql, ["records", 2]).fetchall() == expected
        assert connection.execute(sql, ["x' OR '1'='1", 2]).fetchall() == []


def test_r_lists_the_table_and_its_fields(proxy, column_names):
    script = f"""
        library(DBI)
        connection <- dbConnect(
            RPostgreSQL::PostgreSQL(), host = "127.0.0.1", port = {proxy.postgres_port})
        writeLines(c(dbListTables(connection), dbListFields(connection, "records")))
        writeLines(as.character(sapply(c("records", "x"), dbExistsTable, conn = connection)))
    """
    result = run_program("Rscript", "-", input=script, env=os.environ | {"PGPASSWORD": proxy.token})
    assert result.stdout.split() == ["records", *column_names, "TRUE", "FALSE"]


def test_odbc_lists_the_table_and_its_columns(proxy, column_names):
    with closing(pyodbc.connect(proxy.build_odbc_string("Unicode"))) as connection:
        cursor = connection.cursor()
        assert [row.table_name for row in cursor.tables()] == ["records"]
        assert [row.column_name for row in cursor.columns("records")] == column_names


def test_adbc_gets_the_schema(proxy, column_names):
    with adbc.connect(proxy.uri) as connection:
        assert connection.adbc_get_table_schema("records").names == column_names


def test_jdbc_lists_the_table_and_its_columns(proxy, column_names, tmp_path):
    source = tmp_path / "Browse.java"
    source.write_text("""
        import java.sql.*;

        class Browse {
            static void printRows(ResultSet rows, String... names) throws Exception {
                while (rows.next()) {
                    for (var name : names) System.out.print(rows.getString(name) + ",");
                    System.out.println();
                }
            }

            public static void main(String[] arguments) throws Exception {
                var connection = DriverManager.getConnection(arguments[0], "analyst", arguments[1]);
                var metadata = connection.getMetaData();
                printRows(metadata.getCatalogs(), "TABLE_CAT");
                printRows(metadata.getSchemas(null, "public"), "TABLE_SCHEM");
                String[] types = {"TABLE"};
                printRows(metadata.getTables(null, null, "%", types), "TABLE_NAME");
                printRows(metadata.getTables(null, null, "x%", null), "TABLE_NAME");
                printRows(metadata.getPrimaryKeys(null, "public", "records"), "COLUMN_NAME");
                printRows(metadata.getImportedKeys(null, "public", "records"), "FK_NAME");
                printRows(metadata.getIndexInfo(null, "public", "records", false, true), "TYPE");
                var columns = metadata.getColumns(null, "public", "records", "%");
                printRows(columns, "COLUMN_NAME", "TYPE_NAME", "DECIMAL_DIGITS");
            }
        }
    """)
    url = f"jdbc:postgresql://127.0.0.1:{proxy.postgres_port}/vfq"
    result = run_program("java", "--class-path", JDBC_DRIVER, source, url, proxy.token)
    lines = result.stdout.splitlines()
    assert [line.split(",")[0] for line in lines] == ["vfq", "public", "records", *column_names]
    assert "dispense_amount,numeric,2," in lines
