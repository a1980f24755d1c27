"""Every client of the proxy gets the same numbers, and the same masks."""

import asyncio
import io
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import date, datetime
from decimal import Decimal

import asyncpg
import numpy as np
import pandas as pd
import psycopg
import pyodbc
import pytest
import vfq
from console_page import download_file, read_table, run_query
from harness import (
    BY_SEX,
    BY_WARD,
    CLINIC_ID,
    FORMULA,
    VFQ,
    Cluster,
    run_program,
    start_proxy,
    wait_until,
)
from playwright.sync_api import expect

COUNT = "SELECT COUNT(*) FROM records"
COUNT_URGENT = f"{COUNT} WHERE urgent"
AT_CLINIC = f"FROM records WHERE owner_id = {CLINIC_ID}"
BY_TWO_MEASURES = "SELECT sex, COUNT(*) AS n, SUM(age) AS total FROM records GROUP BY sex"


@pytest.fixture
def connection(proxy):
    with psycopg.connect(proxy.uri, autocommit=True, options="-c vfq.holders_only=on") as opened:
        yield opened


def read_chart_texts(page, sql):
    run_query(page, sql)
    page.locator("figure svg").wait_for()
    return [text.strip() for text in page.locator("figure text").all_text_contents()]


def test_queries_around_a_show_share_owners(connection):
    cursor = connection.execute(f"{COUNT_URGENT}; SHOW vfq.answer; {COUNT}")
    assert cursor.set_result(-1).fetchall() == [(5,)]
    with pytest.raises(psycopg.NotSupportedError, match="put SET before"):
        connection.execute(f"{COUNT_URGENT}; SET vfq.min_cell_count = 11; {COUNT}")


def test_queries_before_one_sync_share_owners(connection):
    with connection.pipeline():
        cursors = [connection.execute(sql) for sql in [COUNT, COUNT_URGENT]]
    assert [cursor.fetchone() for cursor in cursors] == [(5,), (2,)]


@pytest.mark.parametrize("prepare", [False, True])
def test_rejects_invalid_utf8(connection, prepare):
    with pytest.raises(psycopg.errors.CharacterNotInRepertoire):
        connection.execute(f"{COUNT} WHERE ward = 'Zürich'".encode("cp1252"), prepare=prepare)
    assert connection.execute(COUNT_URGENT).fetchone() == (2,)


def test_cast_determines_the_parameter_type(connection):
    connection.pgconn.prepare(b"cast", f"{BY_SEX} HAVING n >= CAST($1 AS NUMERIC(5, 1))".encode())
    assert connection.pgconn.describe_prepared(b"cast").param_type(0) == 1700


def test_odbc_double_selects_equal_rows(proxy):
    source = (
        f"Driver=PostgreSQL Unicode;Server=127.0.0.1;Port={proxy.postgres_port};"
        f"Database=vfq;Uid=analyst;Pwd={proxy.token}"
    )
    with closing(pyodbc.connect(source)) as connection:
        sql = f"SELECT COUNT(*) {AT_CLINIC} AND dispense_amount = ?"
        assert connection.execute(sql, 0.1).fetchval() == 1
        with pytest.raises(pyodbc.Error, match="too many fractional digits"):
            connection.execute(sql, Decimal("0.1000000000000001"))


@pytest.mark.parametrize("dtype", ["float32", "category"])
def test_python_float32_selects_equal_rows(cluster, dtype):
    amounts = pd.Series([0.1], dtype="float32").astype(dtype)
    sql = f"SELECT COUNT(*) {AT_CLINIC} AND dispense_amount = ANY($1)"
    with vfq.connect(cluster.config) as session:
        assert session.query(sql, [amounts]).to_scalar() == 1


def test_python_parameter_cannot_select_a_sort_column(cluster):
    with vfq.connect(cluster.config) as session, pytest.raises(vfq.SqlError, match="sort key"):
        session.query(f"{BY_SEX} ORDER BY ($1) DESC", [2])


@pytest.fixture
def private_cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("net"))
    try:
        cluster.run_command("up", "--owners=1", "--rows=10..20", "--registry-nodes=1")
        cluster.run_command("add-owner", "clinic")
        yield cluster
    finally:
        cluster.run_command("down")


@pytest.mark.parametrize(("limit", "has_patients"), [(3, False), (11, False), (3, True)])
def test_refusal_masks_a_claimed_count(tmp_path_factory, limit, has_patients):
    cluster = Cluster(tmp_path_factory.mktemp("net"))
    sql = f"{COUNT} WHERE diagnosis_code = 'A00.0'"
    try:
        cluster.run_command(
            "up",
            "--owners=1",
            "--rows=500..500",
            "--registry-nodes=1",
            "--false-rows=0:3",
            f"--patients={str(has_patients).lower()}",
            "--no-audit",
        )
        with (
            start_proxy(cluster.config) as proxy,
            psycopg.connect(proxy.uri) as connection,
            pytest.raises(psycopg.DatabaseError) as raised,
        ):
            connection.execute(f"SET vfq.cross_check = on; SET vfq.min_cell_count = {limit}; {sql}")
    finally:
        cluster.run_command("down")
    detail = raised.value.diag.message_detail
    assert "these owners could add" in detail
    assert ("claimed a count of 3" in detail) == (limit == 3 and not has_patients)


def test_prepared_statement_fails_after_its_column_type_changes(private_cluster, tmp_path):
    cluster = private_cluster
    announcement = ["clinic", "announce", "dose", "--min=0", "--max=1000"]
    sql, options = "SELECT SUM(dose) FROM records", "-c vfq.min_coverage=0"
    with (
        start_proxy(cluster.config) as proxy,
        psycopg.connect(proxy.uri, autocommit=True, options=options) as connection,
    ):

        def load_dose(value, *flags):
            cluster.run_owner_command(*announcement, *flags)
            path = tmp_path / f"{value}.csv"
            path.write_text(f"dose\n{value}\n")
            cluster.run_owner_command("clinic", "ingest", path)

            def is_loaded():
                result = connection.pgconn.exec_(sql.encode())
                return result.ntuples and result.get_value(0, 0) == value.encode()

            wait_until(is_loaded)

        load_dose("2", "--type=integer")
        assert connection.execute(sql, prepare=True).fetchone() == (2,)
        connection.pgconn.prepare(b"count", f"{COUNT} WHERE dose >= $1".encode())
        assert connection.pgconn.exec_prepared(b"count", [b"2"]).ntuples == 1
        steward_config = cluster.directory / "steward.toml"
        run_program(VFQ, "steward", "retire", "--config", steward_config, "dose")
        load_dose("2.5", "--type=decimal", "--scale=1")
        with pytest.raises(psycopg.NotSupportedError, match="columns have changed"):
            connection.execute(sql, prepare=True)
        # A driver would truncate 2.6 if the parameter had the attribute's earlier type.
        assert connection.pgconn.describe_prepared(b"count").param_type(0) == 1700
        for value, expected in [(b"2.5", b"1"), (b"2.6", b"0")]:
            assert connection.pgconn.exec_prepared(b"count", [value]).get_value(0, 0) == expected


@pytest.mark.parametrize("types", [("category", "integer"), ("integer", "category")])
def test_prepared_statement_fails_after_its_parameter_type_changes(private_cluster, types):
    cluster = private_cluster
    flags = {"category": ["--type=category"], "integer": ["--type=integer", "--min=0", "--max=9"]}
    options = "-c vfq.min_coverage=0"
    with (
        start_proxy(cluster.config) as proxy,
        psycopg.connect(proxy.uri, autocommit=True, options=options) as connection,
    ):
        cluster.run_owner_command("clinic", "announce", "dose", *flags[types[0]])
        # The proxy's last periodic sync precedes the announcement.
        result = connection.pgconn.prepare(b"count", f"{COUNT} WHERE dose >= $1".encode())
        assert result.error_message == b""
        steward_config = cluster.directory / "steward.toml"
        run_program(VFQ, "steward", "retire", "--config", steward_config, "dose")
        cluster.run_owner_command("clinic", "announce", "dose", *flags[types[1]])
        wait_until(
            lambda: (
                b"have changed" in connection.pgconn.exec_prepared(b"count", [b"2"]).error_message
            )
        )


def test_division_by_a_masked_zero_is_no_error(connection):
    [count] = connection.execute(f"SELECT COUNT(*) {AT_CLINIC}").fetchone()
    for sql in [
        f"SELECT 1.0 / (COUNT(*) - {count}) {AT_CLINIC}",
        f"SELECT COALESCE(1.0 / (COUNT(*) - {count}), 1) {AT_CLINIC}",
        f"SELECT SUM(1.0 / (n - {count})) FROM (SELECT COUNT(*) AS n {AT_CLINIC}) t",
    ]:
        connection.execute(f"SET vfq.min_cell_count = {count + 1}")
        assert connection.execute(sql).fetchall() == [(None,)]
        connection.execute("SET vfq.min_cell_count = 2")
        with pytest.raises(psycopg.errors.DivisionByZero):
            connection.execute(sql)


def test_masks_a_small_difference_of_converted_counts(connection):
    connection.execute("SET vfq.min_cell_count = 2")
    left, right = (f"COUNT(*) FILTER (WHERE cost > {cost})" for cost in [-1.5, 0])
    assert connection.execute(f"SELECT {left}, {right} {AT_CLINIC}").fetchone() == (3, 2)
    for difference in [
        f"{left} - {right}",
        f"CAST({left} AS DOUBLE) - {right}",
        f"{left} - COALESCE({right}, 0)",
        f"-{right} + ROUND({left}, 0)",
        f"1.0 * {left} - {right}",
        f"100 - 100.0 * {right} / {left}",
        f"{left} * {left} - {right} * {right}",
        f"{left}::FLOAT8 / (COUNT(*) + {left}) - {right}::FLOAT8 / ({left} + COUNT(*))",
    ]:
        assert connection.execute(f"SELECT {difference} {AT_CLINIC}").fetchone() == (None,)


def test_console_mask_ignores_the_wheel(page):
    mask = page.get_by_label("Mask cells below")
    mask.fill("11")
    mask.hover()
    mask.evaluate("input => input.addEventListener('wheel', () => input.dataset.wheel = 'seen')")
    page.mouse.wheel(0, 100)
    expect(mask).to_have_attribute("data-wheel", "seen")
    assert mask.input_value() == "11"


def test_console_fractional_mask_applies_to_the_csv(page):
    run_query(page, BY_WARD)
    read_table(page)
    page.get_by_label("Mask cells below").fill("10.5")
    assert f"{FORMULA},2" not in download_file(page, "Download CSV").read_text(encoding="utf-8")


def test_console_shows_floats_and_dates_exactly(page):
    run_query(page, f"SELECT ROUND(SUM(cost) / 7, 2), DATE '2017-01-01' {AT_CLINIC}")
    page.locator(".totals").wait_for()
    assert page.locator(".totals dd").all_text_contents() == ["2,571,428,571.43", "2017-01-01"]


def test_chart_names_the_holders_scope(page):
    page.get_by_label("Holders only").check()
    assert any(text.startswith("Holders only") for text in read_chart_texts(page, BY_WARD))


def test_chart_labels_january_as_a_month(page):
    sql = (
        "SELECT DATE_TRUNC('month', service_date) AS month, sex, COUNT(*) FROM records "
        "WHERE service_date BETWEEN '2024-01-01' AND '2024-01-31' GROUP BY ALL"
    )
    assert "2024-01" in read_chart_texts(page, sql)


def test_chart_legend_has_a_title(page):
    sql = "SELECT age >= 60 AS is_old, sex = 'F' AS is_female, COUNT(*) FROM records GROUP BY ALL"
    texts = read_chart_texts(page, sql)
    assert {"is_old", "Legend: is_female", "is_female = true"} < set(texts)


def test_chart_keeps_its_measure(page):
    read_chart_texts(page, BY_TWO_MEASURES)
    page.get_by_label("Charted column").select_option("2")
    page.get_by_label("Mask cells below").fill("1000000")
    page.get_by_role("cell", name="masked").first.wait_for()
    assert page.get_by_label("Charted column").input_value() == "2"
    download_file(page, "Save answer")
    expect(page.locator("figure svg")).to_contain_text("total by sex")


def test_chart_skips_constants_dates_and_bucket_bounds(page):
    sql = (
        "SELECT FLOOR(age / 10) * 10 AS band, band + 9 AS last_age, 1 AS one, "
        "MIN(service_date) AS first_day, 2 * COUNT(*) AS n FROM records "
        "WHERE age < 110 GROUP BY band"
    )
    assert "n by band" in read_chart_texts(page, sql)
    assert page.locator("figure option").all_text_contents() == ["n"]


@pytest.mark.parametrize("suffix", ["", "x" * 45])
def test_chart_distinguishes_long_labels(page, suffix):
    labels = [f"{'x' * 45}{letter}{suffix}" for letter in "ab"]
    key = f"CASE WHEN sex = 'F' THEN '{labels[0]}' ELSE '{labels[1]}' END"
    texts = read_chart_texts(page, f"SELECT {key} AS label, COUNT(*) FROM records GROUP BY 1")
    statement = f"SELECT {key} AS label, COUNT(*) FROM records GROUP BY 1"
    quotes = {text for text in texts if text.startswith("Statement ") or text.strip() in statement}
    assert len({text for text in texts if "xxx" in text} - quotes) == 2
    tooltips = page.locator("figure rect title").all_text_contents()
    assert sorted(tooltip.split(":")[0] for tooltip in tooltips) == labels


def test_console_refreshes_the_network_after_a_query(private_cluster, browser, tmp_path):
    cluster, path = private_cluster, tmp_path / "rows.csv"
    with start_proxy(cluster.config) as proxy, browser.new_context() as context:
        page = context.new_page()
        page.goto(f"{proxy.console_url}#token={proxy.token}")
        expect(page.locator("#network")).to_contain_text("records")
        previous_text = page.locator("#network").text_content()
        cluster.run_owner_command("clinic", "announce", "ward", "--type=category")
        path.write_text("ward\n" + "north\n" * 500)
        cluster.run_owner_command("clinic", "ingest", path)
        with psycopg.connect(proxy.uri, options="-c vfq.min_coverage=0") as connection:
            wait_until(lambda: connection.execute(COUNT).fetchone()[0] > 500)
        run_query(page, COUNT)
        expect(page.locator("#network")).not_to_have_text(previous_text)
        expect(page.locator("#attributes")).to_contain_text("ward")


def test_console_csv_distinguishes_masked_from_null(page):
    page.get_by_label("Mask cells below").fill("11")
    run_query(page, f"SELECT COUNT(*), SUM(age) {AT_CLINIC}")
    assert download_file(page, "Download CSV").read_text().splitlines()[1] == "NA,"


def test_parameters_in_a_rate_a_default_and_a_cast(connection):
    for sql, value, expected in [
        (f"SELECT %s * COUNT(urgent) FILTER (WHERE urgent) / COUNT(*) {AT_CLINIC}", 0.5, 0.2),
        (f"SELECT COALESCE(sex, %s) {AT_CLINIC} GROUP BY 1", "none", "none"),
        # SQLAlchemy casts its parameters in this way.
        (f"SELECT COUNT(*) {AT_CLINIC} AND ward = %s::VARCHAR", FORMULA, 2),
        (f"SELECT COUNT(*) {AT_CLINIC} AND cost > %s::INTEGER", 0, 2),
    ]:
        assert connection.execute(sql, [value]).fetchall() == [(expected,)]


def test_division_as_sqlalchemy_writes_it_keeps_every_digit(connection):
    for divisor, value in [("%s", Decimal("0.0125")), ("COUNT(*) / CAST(%s AS NUMERIC)", 400)]:
        sql = f"SELECT COUNT(*) / CAST({divisor} AS NUMERIC) {AT_CLINIC}"
        assert connection.execute(sql, [value]).fetchone() == (400,)


def test_parameter_that_is_cast_to_numeric_keeps_every_digit(proxy):
    async def check_results():
        connection = await asyncpg.connect(proxy.uri)
        statement = await connection.prepare(
            "SELECT COUNT(*) * $1::NUMERIC, CAST($1 * COUNT(*) AS NUMERIC), "
            f"COUNT(*) / $1::NUMERIC {AT_CLINIC}"
        )
        for value in map(Decimal, ["2", "0.0125", "-0.0012", "0.000000000000125"]):
            expected = (5 * value, 5 * value, pytest.approx(5 / float(value)))
            assert tuple(await statement.fetchrow(value)) == expected
        await connection.close()

    # Playwright runs an event loop in this thread.
    with ThreadPoolExecutor() as executor:
        executor.submit(asyncio.run, check_results()).result()


def test_floor_division_by_a_parameter_as_sqlalchemy_writes_it_is_refused(connection):
    with pytest.raises(psycopg.errors.SyntaxError, match="integer division"):
        connection.execute(f"SELECT COUNT(*) / %s::INTEGER {AT_CLINIC}", [2])


def test_rate_with_a_whole_float_is_no_floor_division(connection):
    sql = f"SELECT %s * count(*) / count(*) AS n \nFROM records \nWHERE owner_id = {CLINIC_ID}"
    for factor in [100.0, -100.0, Decimal(100)]:
        assert connection.execute(sql, [factor]).fetchone() == (factor,)
    for refused_sql, factor in [(sql, 100), (sql.replace("AS n", "AS n, count(*) / 2"), 100.0)]:
        with pytest.raises(psycopg.errors.SyntaxError, match="integer division"):
            connection.execute(refused_sql, [factor])


@pytest.mark.parametrize("is_prepared", [False, True])
def test_floor_division_as_sqlalchemy_writes_it_is_refused(connection, is_prepared):
    def fetch_row(output):
        sql = f"SELECT {output} AS anon_1 \nFROM records \nWHERE records.owner_id = {CLINIC_ID}"
        return connection.execute(sql, prepare=is_prepared).fetchone()

    for output in ["count(*) / count(records.cost)", "count(*) / 2", "COUNT(*) / 2"]:
        with pytest.raises(psycopg.errors.SyntaxError, match="integer division"):
            fetch_row(output)
    assert fetch_row("count(*) / CAST(2 AS NUMERIC)") == (2.5,)


def test_asyncpg_binds_lists_and_floats(proxy):
    async def check_counts():
        connection = await asyncpg.connect(proxy.uri)
        for condition, value, expected in [
            ("owner_id = ANY($1)", [CLINIC_ID], 5),
            ("service_date = ANY($1)", [date(1999, 12, 31)], 2),
            ("dispense_amount = ANY($1)", [0.1, -12345.67], 2),
            ("dispense_amount = $1", 0.1, 1),
            ("cost > $1", -1.5, 3),
            ("cost = $1", 9_000_000_000, 1),
        ]:
            sql = f"SELECT COUNT(*) {AT_CLINIC} AND {condition}"
            assert await connection.fetchval(sql, value) == expected
        await connection.close()

    # The browser's event loop can be running in this thread.
    with ThreadPoolExecutor() as executor:
        executor.submit(lambda: asyncio.run(check_counts())).result()


def fetch_asyncpg_value(proxy, sql, value):
    async def fetch_value():
        connection = await asyncpg.connect(proxy.uri)
        try:
            return await connection.fetchval(sql, value)
        finally:
            await connection.close()

    with ThreadPoolExecutor() as executor:
        return executor.submit(lambda: asyncio.run(fetch_value())).result()


def test_asyncpg_truncates_no_integer_parameter(proxy):
    product_sql = f"SELECT COUNT(*) * $1::INTEGER {AT_CLINIC}"
    limit_sql = f"SELECT COUNT(*) {AT_CLINIC} LIMIT $1"
    for sql, value, expected in [
        (product_sql, 10_000, 50_000),
        (limit_sql, 1, 5),
        (limit_sql, 10_000, 5),
        (product_sql, 2.7, 15),
    ]:
        assert fetch_asyncpg_value(proxy, sql, value) == expected
    with pytest.raises(asyncpg.PostgresError):
        fetch_asyncpg_value(proxy, limit_sql, 0.5)


@pytest.mark.parametrize("limit", [np.int64(2), Decimal("2.0"), 2**63 - 1])
def test_asyncpg_binds_any_whole_number_to_a_limit(proxy, limit):
    assert fetch_asyncpg_value(proxy, f"SELECT COUNT(*) {AT_CLINIC} LIMIT $1", limit) == 5


def test_asyncpg_compares_a_numpy_integer(proxy):
    for condition, value, expected in [
        ("cost = $1", np.int64(9_000_000_000), 1),
        ("cost > $1 AND cost <= 9000000000", Decimal("8999999999.5"), 1),
        ("owner_id = ANY($1)", [np.int64(CLINIC_ID)], 5),
    ]:
        sql = f"SELECT COUNT(*) {AT_CLINIC} AND {condition}"
        assert fetch_asyncpg_value(proxy, sql, value) == expected


def test_asyncpg_datetime_keeps_its_time(proxy):
    sql = f"SELECT COUNT(*) {AT_CLINIC} AND service_date "
    midnight, noon = (datetime.fromisoformat(f"1999-12-31T{hour}:00") for hour in ["00", "12"])
    for test, value in [("= $1", noon), ("< $1 + INTERVAL 1 DAY", noon), ("= ANY($1)", [noon])]:
        with pytest.raises(asyncpg.PostgresError, match="has a time of day"):
            fetch_asyncpg_value(proxy, sql + test, value)
    for test, value, expected in [
        ("= $1", midnight, 2),
        ("= $1", noon.date(), 2),
        ("= $1::DATE", noon, 2),
        ("= ANY($1)", [midnight, date(2026, 2, 28)], 3),
        ("> $1", date.min, 3),
        ("< $1", date.max, 3),
    ]:
        assert fetch_asyncpg_value(proxy, sql + test, value) == expected


@pytest.mark.parametrize(
    ("condition", "value", "expected"),
    [
        ("$1 IS NULL OR cost = $1", -1, [1, 5]),
        ("$1::INTEGER IS NULL OR cost = $1::INTEGER", -1, [1, 5]),
        ("$1::DATE IS NULL OR service_date < $1::DATE", date(2000, 1, 1), [2, 5]),
        ("$1::DATE IS NULL", date(2000, 1, 1), [0, 5]),
        ("$1::BIGINT IS NULL", 9, [0, 5]),
        ("$1::NUMERIC(7, 2) IS NULL OR dispense_amount = $1", Decimal("0.1"), [1, 5]),
        ("dispense_amount > $1 OR $1::DOUBLE PRECISION IS NULL", 0.15, [1, 5]),
        ("$1::BOOLEAN IS NULL OR urgent = $1::BOOLEAN", False, [1, 5]),
        ("$1::VARCHAR IS NOT NULL AND ward = $1::VARCHAR", FORMULA, [2, 0]),
        ("NOT ($1 IS NOT NULL AND ward NOT LIKE $1)", f"{FORMULA[0]}%", [2, 5]),
        ("ward NOT LIKE $1", f"{FORMULA[0]}%", [3, 0]),
    ],
)
def test_null_parameter_disables_an_optional_filter(proxy, condition, value, expected):
    sql = f"SELECT COUNT(*) {AT_CLINIC} AND ({condition})"
    assert [fetch_asyncpg_value(proxy, sql, bound) for bound in [value, None]] == expected


def test_parameter_has_the_type_of_the_literal_that_it_is_compared_with(proxy):
    for condition, values in [
        ("$1 = 0", [0, 0.5]),
        ("9 < $1::INTEGER", [10, 9]),
        ("$1 = TRUE", [True, False]),
        ("$1 > DATE '2020-01-01'", [date(2020, 1, 2), date(2020, 1, 1)]),
        ("$1 = 'all'", ["all", "0"]),
    ]:
        sql = f"SELECT COUNT(*) {AT_CLINIC} AND {condition}"
        assert [fetch_asyncpg_value(proxy, sql, value) for value in values] == [5, 0]


def test_text_parameter_is_compared_with_a_quoted_number_as_text(proxy, connection):
    sql = f"SELECT COUNT(*) {AT_CLINIC} AND $1 > '10'"
    assert fetch_asyncpg_value(proxy, sql, "9") == 5
    assert connection.execute(sql.replace("$1", "%s"), ["9"]).fetchall() == [(5,)]


def test_sum_of_two_ages_by_day_is_refused(connection):
    sql = f"SELECT service_date, AVG(age) {AT_CLINIC} AND age BETWEEN 40 AND %s GROUP BY 1"
    connection.execute(sql, [42])
    with pytest.raises(psycopg.Error, match="at least 3 ages"):
        connection.execute(sql, [41])


def test_pandas_reductions_skip_nan(cluster):
    sql = f"SELECT COUNT(*) FILTER (WHERE cost > 0) / COUNT(cost) {AT_CLINIC} GROUP BY urgent"
    with vfq.connect(cluster.config) as session:
        rates = session.query(sql).to_pandas().iloc[:, 0]
    assert (len(rates), len(rates.dropna()), rates.mean(), rates[rates.idxmax()]) == (3, 2, 0.5, 1)


def test_masked_csv_column_is_numeric_in_pandas(cluster):
    output = cluster.run_query("--format=csv", "--min-cell-count=2", BY_WARD).stdout
    counts = pd.read_csv(io.StringIO(output))["n"]
    assert (counts.isna().sum(), counts.sum()) == (3, 2)


def test_divides_a_pipeline_that_exceeds_the_limits_of_a_group(connection):
    columns = ", ".join(f"COUNT(*) FILTER (WHERE cost > {cost})" for cost in range(20))
    sql = f"SELECT {columns} {AT_CLINIC} AND dispense_amount > %s"
    cursor = connection.cursor()
    cursor.executemany(sql, [[-amount] for amount in range(59)] + [[1]], returning=True)
    rows = [cursor.set_result(index).fetchone() for index in range(60)]
    assert rows == [(2,) * 20] * 59 + [(0,) * 20]


@pytest.mark.parametrize(("query_count", "filter_count"), [(60, 20), (65, 1)])
def test_show_describes_no_part_of_a_divided_pipeline(connection, query_count, filter_count):
    columns = ", ".join(f"COUNT(*) FILTER (WHERE cost > {cost})" for cost in range(filter_count))
    sql = f"SELECT {columns} {AT_CLINIC} AND dispense_amount > %s"
    connection.cursor().executemany(sql, [[-amount] for amount in range(query_count)])
    for name in ["vfq.excluded", "vfq.result_1"]:
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState):
            connection.execute(f"SHOW {name}")
    connection.cursor().executemany(sql, [[0], [1]])
    assert connection.execute("SHOW vfq.result_2").fetchall() == [(0,) * filter_count]


def test_overflow_fails_every_query_of_a_pipeline(connection):
    with pytest.raises(psycopg.errors.NumericValueOutOfRange), connection.pipeline():
        first = connection.execute(COUNT)
        connection.execute(f"SELECT CAST(COUNT(*) * 1000000000 AS INTEGER) {AT_CLINIC}")
    assert first.pgresult is None
