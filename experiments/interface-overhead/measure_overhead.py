"""Measures the time that each analyst interface adds to a query.

A sample is the time that the caller waits, minus the latency that the Rust client reports for the
same query. So the network's own variation cancels out. Needs a running `vfq proxy` on its default
ports, the `vfq` package, pandas and psycopg.
"""

import argparse
import http.client
import json
import os
import re
import statistics
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import psycopg
import vfq
from psycopg.rows import dict_row

WARM_UP_COUNT = 3
STATEMENTS = {
    "count": "SELECT COUNT(*) FROM records WHERE diagnosis_code LIKE 'E11%'",
    "cohort": "SELECT FLOOR(age / 10) * 10, sex, COUNT(*) FROM records "
    "WHERE diagnosis_code LIKE 'E11%' GROUP BY ALL",
    "trend": "SELECT DATE_TRUNC('month', service_date), COUNT(*), SUM(dispense_amount) "
    "FROM records WHERE drug_code LIKE 'A10%' GROUP BY ALL",
    "large": "SELECT owner_id, DATE_TRUNC('year', service_date), COUNT(*), SUM(dispense_amount) "
    "FROM records GROUP BY ALL",
}


def get_elapsed_ms(start: float) -> float:
    return (time.perf_counter() - start) * 1e3


def sample_python(config: Path, sql: str, count: int, use_pandas: bool = False) -> Iterator[float]:
    with vfq.connect(config) as session:
        for _ in range(count):
            start = time.perf_counter()
            answer = session.query(sql)
            len(answer.to_pandas() if use_pandas else answer.rows)
            yield get_elapsed_ms(start) - answer.stats.latency_ms


def sample_pandas(config: Path, sql: str, count: int) -> Iterator[float]:
    return sample_python(config, sql, count, use_pandas=True)


def sample_psycopg(_config: Path, sql: str, count: int) -> Iterator[float]:
    with psycopg.connect() as connection:
        for _ in range(count):
            start = time.perf_counter()
            connection.execute(sql).fetchall()
            elapsed_ms = get_elapsed_ms(start)
            [answer] = connection.cursor(row_factory=dict_row).execute("SHOW vfq.answer")
            yield elapsed_ms - answer["latency_ms"]


def sample_psql(_config: Path, sql: str, count: int) -> Iterator[float]:
    script = rf"""
        \timing on
        {sql} \g /dev/null
        \timing off
        SHOW vfq.answer \gset
        \echo :latency_ms
    """
    output = subprocess.check_output(
        ["psql", "-Xq"], input=script * count, text=True, stderr=subprocess.DEVNULL
    )
    for elapsed_ms, latency_ms in re.findall(r"Time: (\S+) ms.*\n(\S+)", output):
        yield float(elapsed_ms) - float(latency_ms)


def sample_r(_config: Path, sql: str, count: int) -> Iterator[float]:
    script = f"""
        network <- DBI::dbConnect(RPostgreSQL::PostgreSQL())
        for (index in 1:{count}) {{
            start <- Sys.time()
            DBI::dbGetQuery(network, "{sql}")
            elapsed_ms <- as.numeric(Sys.time() - start, units = "secs") * 1000
            cat(elapsed_ms - DBI::dbGetQuery(network, "SHOW vfq.answer")$latency_ms, "")
        }}
    """
    output = subprocess.check_output(
        ["R", "--no-echo"], input=script, text=True, stderr=subprocess.DEVNULL
    )
    return map(float, output.split())


def sample_console(_config: Path, sql: str, count: int) -> Iterator[float]:
    """Stops at the parsed response, before a browser would lay it out."""
    client = http.client.HTTPConnection("127.0.0.1", 5480)
    headers = {"Authorization": f"Bearer {os.environ['PGPASSWORD']}"}
    client.request("GET", "/api/network", headers=headers)
    body = json.dumps({"sql": sql, "settings": json.load(client.getresponse())["settings"]})
    for _ in range(count):
        start = time.perf_counter()
        client.request("POST", "/api/query", body, headers)
        outcome = json.loads(client.getresponse().read().splitlines()[-1])
        yield get_elapsed_ms(start) - outcome["statements"][0]["latency_ms"]


SAMPLERS: dict[str, Callable[[Path, str, int], Iterator[float]]] = {
    "python": sample_python,
    "pandas": sample_pandas,
    "psycopg": sample_psycopg,
    "psql": sample_psql,
    "r": sample_r,
    "console": sample_console,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("config", type=Path, help="the analyst's configuration")
    parser.add_argument("--samples", type=int, default=200, help="a tenth for the large result")
    arguments = parser.parse_args()
    token = arguments.config.with_suffix(".token").read_text().strip()
    os.environ.update(PGHOST="127.0.0.1", PGPORT="5433", PGPASSWORD=token)
    for label, sql in STATEMENTS.items():
        with vfq.connect(arguments.config) as session:
            answer = session.query(sql)
        print(
            f"{label}: {len(answer.rows)} rows, {len(answer.included)} owners included, "
            f"{len(answer.excluded)} excluded, {answer.stats.latency_ms:.0f} ms"
        )
        count = WARM_UP_COUNT + arguments.samples // (10 if label == "large" else 1)
        for name, sample in SAMPLERS.items():
            samples = list(sample(arguments.config, sql, count))[WARM_UP_COUNT:]
            percentiles = statistics.quantiles(samples, n=100, method="inclusive")
            print(f"  {name:8} adds p50 {percentiles[49]:6.2f} ms, p99 {percentiles[98]:6.2f} ms")


if __name__ == "__main__":
    main()
