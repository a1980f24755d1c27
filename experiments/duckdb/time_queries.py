"""Time unverified DuckDB on one owner's rows, in memory and on one thread."""

import argparse
import json
import math
import statistics
import time
from collections import defaultdict
from pathlib import Path

import duckdb

COLUMN_TYPES = {
    "service_date": "DATE",
    "diagnosis_code": "VARCHAR",
    "drug_code": "VARCHAR",
    "dispense_amount": "DECIMAL(9, 2)",
    "days_supply": "SMALLINT",
    "age": "SMALLINT",
    "sex": "VARCHAR",
    "care_setting": "VARCHAR",
    "payer": "VARCHAR",
}


def read_statements(workload_path: Path) -> dict[str, list[str]]:
    """Return the SQL of each query class in the output of `vfq bench --print-workload`."""
    statements: dict[str, list[str]] = defaultdict(list)
    for line in workload_path.read_text().splitlines():
        query = json.loads(line)
        statements[query["class"]].append(query["sql"])
    return statements


def load_rows(rows_path: Path, *, compress: bool) -> duckdb.DuckDBPyConnection:
    """Load the CSV file at `rows_path` into the in-memory table `records`."""
    connection = duckdb.connect(config={"threads": 1})
    connection.execute(f"ATTACH ':memory:' AS owner_rows (COMPRESS {compress})")
    connection.execute("USE owner_rows")
    connection.execute(
        "CREATE TABLE records AS FROM read_csv(?, header = true, types = ?)",
        [str(rows_path), COLUMN_TYPES],
    )
    connection.execute("CHECKPOINT")
    return connection


def measure_cpu_ms(connection: duckdb.DuckDBPyConnection, sql: str) -> float:
    """Return the CPU time to plan and run `sql` and to fetch its rows."""
    start = time.process_time()
    connection.execute(sql).fetchall()
    return (time.process_time() - start) * 1e3


def main() -> None:
    """Print the CPU time per query of each class, for both storage formats."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", type=Path, help="output of `vfq cluster export`")
    parser.add_argument("workload", type=Path, help="output of `vfq bench --print-workload`")
    parser.add_argument("--queries", type=int, default=200, help="maximum per class")
    arguments = parser.parse_args()

    statements_by_class = read_statements(arguments.workload)
    print("Compressed Class      Queries  Mean ms   p50 ms   p99 ms")
    for compress in (False, True):
        with load_rows(arguments.rows, compress=compress) as connection:
            for query_class, statements in sorted(statements_by_class.items()):
                sample = statements[: arguments.queries]
                times = sorted(measure_cpu_ms(connection, sql) for sql in sample)
                mean, median = statistics.mean(times), statistics.median(times)
                p99 = times[math.ceil(len(times) * 0.99) - 1]
                print(
                    f"{compress!s:10} {query_class:10} {len(times):7}"
                    f" {mean:8.1f} {median:8.1f} {p99:8.1f}"
                )


if __name__ == "__main__":
    main()
