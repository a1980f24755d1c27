"""Times vfq's file readers against DuckDB's on the same rows.

Usage: time_readers.py PRINT_ROWS_BINARY EXPORT.csv SCRATCH_DIRECTORY

EXPORT.csv is the output of `vfq cluster export`, with at least 10 million rows.
Each figure is the best of three runs with the file in the page cache, and excludes
process start. DuckDB gets the column types, and hashes the values of every column.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import duckdb
from time_queries import COLUMN_TYPES

ROW_COUNTS = [1_000, 10_000_000]
THREAD_COUNTS = [1, 4]
FILE_NAMES = ["rows.csv", "timestamps.csv", "rows.jsonl", "rows.parquet"]
RUN_COUNT = 3


def write_file(export: str, path: Path, row_count: int) -> None:
    columns = list(COLUMN_TYPES)
    if path.stem == "timestamps":
        columns[0] += " + to_seconds((random() * 86399)::INTEGER) AS service_date"
    source = f"read_csv('{export}', types={COLUMN_TYPES})"
    select = f"SELECT {', '.join(columns)} FROM {source} LIMIT {row_count}"
    duckdb.execute(f"COPY ({select}) TO '{path}'")


def time_vfq(binary: str, path: Path, thread_count: int) -> float:
    environment = os.environ | {"RAYON_NUM_THREADS": str(thread_count)}
    command = [binary, "--count", str(path)]
    result = subprocess.run(command, env=environment, capture_output=True, check=True)
    return float(result.stdout.split()[-2])


def time_duckdb(path: Path, thread_count: int) -> float:
    types = dict(COLUMN_TYPES)
    if path.stem == "timestamps":
        types["service_date"] = "TIMESTAMP"
    source = {
        ".csv": f"read_csv('{path}', types={types})",
        ".jsonl": f"read_ndjson('{path}', columns={types})",
        ".parquet": f"read_parquet('{path}')",
    }[path.suffix]
    connection = duckdb.connect(config={"threads": thread_count})
    start_time = time.perf_counter()
    connection.execute(f"SELECT MAX(HASH(COLUMNS(*))) FROM {source}").fetchall()
    return time.perf_counter() - start_time


def main() -> None:
    binary, export, directory = sys.argv[1:]
    print("file,row_count,thread_count,vfq_ms,duckdb_ms")
    for row_count in ROW_COUNTS:
        for name in FILE_NAMES:
            path = Path(directory, name)
            write_file(export, path, row_count)
            for thread_count in THREAD_COUNTS:
                runs = [
                    (time_vfq(binary, path, thread_count), time_duckdb(path, thread_count))
                    for _ in range(RUN_COUNT)
                ]
                times = [f"{min(seconds) * 1000:.1f}" for seconds in zip(*runs, strict=True)]
                print(name, row_count, thread_count, *times, sep=",", flush=True)
            path.unlink()


if __name__ == "__main__":
    main()
