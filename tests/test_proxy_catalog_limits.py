"""A query of the proxy's system catalogs has bounded time and memory, and stalls no other one."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest
from harness import start_proxy, wait_until

TABLES_SQL = "SELECT relname FROM pg_class"
# Each row takes milliseconds, so that the limit on instructions is hours away.
SLOW_SQL = (
    "WITH RECURSIVE t(n) AS (SELECT 1 FROM pg_class UNION ALL SELECT n + 1 FROM t) "
    f"SELECT count(*) FROM t WHERE ('{'a' * 4000}' || n) ~ 'a{{1,200}}b'"
)


def test_catalog_query_has_a_memory_limit(cluster):
    """SQLite copies each of 7 nested expressions 8 times while it prepares the statement."""
    levels = "".join(f", t{n + 1} AS (SELECT {'+'.join('x' * 8)} AS x FROM t{n})" for n in range(7))
    sql = f"WITH t0 AS (SELECT oid AS x FROM pg_class){levels} SELECT x FROM t7"

    def run_queries(index):
        with psycopg.connect(proxy.uri, autocommit=True) as connection:
            if index % 2:
                for _ in range(50):
                    assert connection.execute(TABLES_SQL).fetchall() == [("records",)]
            else:
                with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="memory"):
                    connection.execute(sql, prepare=index % 4 == 0)

    def read_peak_size_mib():
        status = Path(f"/proc/{proxy.pid}/status").read_text()
        return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) // 1024

    with start_proxy(cluster.config) as proxy, ThreadPoolExecutor(12) as executor:
        initial_size_mib = read_peak_size_mib()
        list(executor.map(run_queries, range(12)))
        assert read_peak_size_mib() - initial_size_mib < 256


@pytest.mark.parametrize("is_prepared", [False, True])
def test_catalog_query_can_be_cancelled(proxy, is_prepared):
    with psycopg.connect(proxy.uri, autocommit=True) as connection, ThreadPoolExecutor() as pool:
        future = pool.submit(connection.execute, SLOW_SQL, prepare=is_prepared)
        wait_until(lambda: connection.cancel_safe() or future.done())
        with pytest.raises(psycopg.errors.QueryCanceled, match="client canceled"):
            future.result()
        assert connection.execute(TABLES_SQL).fetchall() == [("records",)]


def test_timed_out_catalog_queries_release_their_workers(proxy):
    with psycopg.connect(proxy.uri, autocommit=True) as connection:
        connection.execute("SET statement_timeout = '50ms'")
        for _ in range(8):
            with pytest.raises(psycopg.errors.QueryCanceled, match="statement_timeout"):
                connection.execute(SLOW_SQL)
        connection.execute("SET statement_timeout = '4s'")
        assert connection.execute(TABLES_SQL).fetchall() == [("records",)]


def test_slow_catalog_query_ends_and_stalls_no_other_connection(proxy):
    with psycopg.connect(proxy.uri) as connection, ThreadPoolExecutor() as executor:
        future, answer_count = executor.submit(connection.execute, SLOW_SQL), 0
        while not future.done():
            with psycopg.connect(proxy.uri) as other:
                answer_count += len(other.execute(TABLES_SQL).fetchall())
            time.sleep(0.02)
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            future.result()
    assert answer_count > 3
