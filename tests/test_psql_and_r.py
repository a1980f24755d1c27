"""The proxy, through the programs psql and Rscript."""

import os

from harness import (
    ALL_TYPES,
    BY_SEX,
    BY_WARD,
    FORMULA,
    OFFLINE_ID,
    QUOTED_TEXT,
    run_program,
    run_psql,
)


def test_psql_prints_rows_with_a_notice_of_coverage(proxy, cluster):
    result = run_psql(proxy.uri, BY_SEX)
    assert result.stdout == cluster.run_query("--format=csv", BY_SEX).stdout
    assert "23 of 24 owners (95.8%)" in result.stderr


def test_psql_points_into_the_statement(proxy):
    lines = run_psql(proxy.uri, "SELECT SUM(agee) FROM records", check=False).stderr.splitlines()
    assert lines[0].endswith("did you mean age?")
    assert lines[2].index("^") == lines[1].index("agee")


def test_psql_shows_the_attributes(proxy):
    assert "\nward,1,,category\n" in run_psql(proxy.uri, "SHOW vfq.attributes").stdout


def test_psql_gets_owners_text_escaped(proxy):
    result = run_psql(proxy.uri, BY_WARD, "SET vfq.min_coverage = 1", BY_SEX, "SHOW vfq.excluded")
    assert f"\n'{FORMULA},2\na\\u{{202e}}b,1\n" in result.stdout
    assert r"<i>far</i>\u{202e}" in result.stderr
    assert "\u202e" not in result.stdout + result.stderr
    assert f"\n{FORMULA},2\n" in run_psql(proxy.uri, "SET vfq.escape_text = off", BY_WARD).stdout


def test_psql_needs_the_token(proxy):
    result = run_psql(proxy.uri.replace(proxy.token, "wrong"), BY_SEX, check=False)
    assert (result.returncode, result.stdout) == (2, "")
    assert "password authentication failed" in result.stderr


def test_r_gets_typed_data_frames(proxy):
    script = f"""
        library(DBI)
        connection <- dbConnect(
            RPostgreSQL::PostgreSQL(), host = "127.0.0.1", port = {proxy.postgres_port})
        frame <- dbGetQuery(connection, "{ALL_TYPES}")
        writeLines(paste(sapply(frame, class), collapse = " "))
        writeLines(paste(frame$service_date, frame$total, frame$cost, frame$urgent))
        invisible(dbGetQuery(connection, "{BY_SEX}"))
        writeLines(paste(dbGetQuery(connection, "SHOW vfq.excluded")$owner_id))
        invisible(dbExecute(connection, "SET vfq.holders_only = on"))
        sql <- "SELECT COUNT(*) AS n FROM records WHERE ward = $1"
        writeLines(paste(dbGetQuery(connection, sql, params = list("{QUOTED_TEXT}"))$n))
    """
    result = run_program("Rscript", "-", input=script, env=os.environ | {"PGPASSWORD": proxy.token})
    assert result.stdout.splitlines() == [
        "Date numeric numeric numeric numeric logical character",
        "1999-12-31 0.3 18000000001 TRUE",
        "2026-02-28 -12345.67 -1 FALSE",
        "NA NA NA NA",
        str(OFFLINE_ID),
        "1",
    ]


def test_r_compares_a_number_with_a_quoted_number(proxy):
    script = f"""
        library(DBI)
        connection <- dbConnect(
            RPostgreSQL::PostgreSQL(), host = "127.0.0.1", port = {proxy.postgres_port})
        sql <- "SELECT COUNT(*) AS n FROM records WHERE $1 < '10'"
        cat(dbGetQuery(connection, sql, params = list(9))$n)
    """
    result = run_program("Rscript", "-", input=script, env=os.environ | {"PGPASSWORD": proxy.token})
    assert "differently as numbers and as text" in result.stdout + result.stderr


def test_r_gets_a_numerator_and_its_denominator_from_the_same_owners(proxy):
    script = f"""
        library(DBI)
        connection <- dbConnect(
            RPostgreSQL::PostgreSQL(), host = "127.0.0.1", port = {proxy.postgres_port})
        invisible(dbExecute(connection, "SET vfq.min_coverage = 0"))
        total <- dbGetQuery(connection, "
            SELECT COUNT(*) AS n FROM records WHERE urgent; SELECT COUNT(*) AS n FROM records")
        cat(dbGetQuery(connection, "SHOW vfq.result_1")$n, total$n)
    """
    result = run_program("Rscript", "-", input=script, env=os.environ | {"PGPASSWORD": proxy.token})
    # Only the clinic holds `urgent`, so the denominator counts only its rows.
    assert result.stdout == "2 5"


def test_result_is_not_shown_after_a_failure_or_with_an_outdated_mask(proxy):
    for command, expected in [
        ("SELECT SUM(agee) FROM records", "has no result 1"),
        ("DISCARD ALL", "has no result 1"),
        ("SET vfq.min_cell_count = 2", "run it again"),
    ]:
        result = run_psql(proxy.uri, BY_WARD, command, "SHOW vfq.result_1", check=False)
        assert result.stdout.count(FORMULA) == 1
        assert expected in result.stderr
