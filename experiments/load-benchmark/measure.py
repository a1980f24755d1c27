#!/usr/bin/env python3
"""Times loads from the command to the checkpoint, and DuckDB's MERGE of the same files.

Usage: measure.py VFQ OUTPUT_DIRECTORY ROW_COUNT CPU_LIST [keyed|keyless|duckdb]...

The owner, the command and DuckDB run on CPU_LIST, such as 0,1,2,3. Needs the Python package duckdb.
"""

import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import duckdb

VALUE_COLUMNS = [
    "service_date",
    "diagnosis_code",
    "drug_code",
    "dispense_amount",
    "days_supply",
    "age",
    "sex",
    "care_setting",
    "payer",
]
LAST_MONTH = "2026-12-01"


def select_claims(first: int, end: int, row_count: int, changed_residue: int) -> str:
    """Returns claims over ten years, of which the 1% with `changed_residue` have another amount."""
    return f"""select 'C' || (1000000000 + i) claim_id, 'P' || (hash(i, 1) % 170000) patient,
        date '2017-01-01' + (i * 3650 // {row_count})::int service_date,
        chr(65 + (hash(i, 2) % 20)::int) || lpad((hash(i, 3) % 100)::varchar, 2, '0')
            || '.' || (hash(i, 4) % 10) diagnosis_code,
        case when hash(i, 5) % 3 = 0 then 'A10BA' || lpad((hash(i, 6) % 100)::varchar, 2, '0')
            end drug_code,
        ((hash(i, 7) % 50000) / 100 + (hash(i) % 100 = {changed_residue})::int)::decimal(12, 2)
            dispense_amount,
        (hash(i, 8) % 90)::int days_supply, (hash(i, 9) % 100)::int age,
            ['F', 'M'][1 + (hash(i, 10) % 2)::int] sex,
        ['outpatient', 'inpatient', 'pharmacy'][1 + (hash(i, 11) % 3)::int] care_setting,
        ['commercial', 'medicare', 'medicaid'][1 + (hash(i, 12) % 3)::int] payer
            from range({first}, {end}) claims(i)"""


def write_files(directory: Path, row_count: int) -> None:
    changed = select_claims(0, row_count, row_count, 1)
    corrections = f"select * from ({changed}) where hash(claim_id) % {row_count // 100} = 0"
    queries = {
        "first": select_claims(0, row_count, row_count, -1),
        "second": select_claims(0, row_count, row_count, 0),
        "window": f"select * from ({changed}) where service_date >= '{LAST_MONTH}'",
        "new": select_claims(row_count, row_count + 1000, row_count, -1),
        "corrections": f"select * replace ((days_supply + 1) as days_supply) from ({corrections})",
    }
    for name, query in queries.items():
        if not (path := directory / f"{name}.csv").exists():
            duckdb.sql(f"copy ({query}) to '{path}'")


def measure_duckdb(directory: Path, cpus: list[int]) -> None:
    os.sched_setaffinity(0, cpus)
    (path := directory / "claims.duckdb").unlink(missing_ok=True)
    connection = duckdb.connect(path, config={"threads": len(cpus)})
    connection.sql(f"create table claims as from '{directory}/first.csv'; checkpoint")
    differs = " or ".join(f"claims.{name} is distinct from export.{name}" for name in VALUE_COLUMNS)
    start, start_cpu = time.monotonic(), time.process_time()
    connection.sql(f"""merge into claims using '{directory}/second.csv' export using (claim_id)
        when matched and ({differs}) then update when not matched then insert
        when not matched by source then delete; checkpoint""")
    seconds, cpu_seconds = time.monotonic() - start, time.process_time() - start_cpu
    print(f"duckdb   merge       {seconds:6.2f} s, {cpu_seconds:6.2f} s of CPU")
    connection.close()
    path.unlink()


def read_usage(process_id: int) -> tuple[float, int]:
    """Returns the CPU seconds, and the peak memory in MB since the last call."""
    fields = Path(f"/proc/{process_id}/stat").read_text().split()
    peak_kb = int(re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{process_id}/status").read_text())[0])
    Path(f"/proc/{process_id}/clear_refs").write_text("5")
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK"), peak_kb // 1000


def run_cluster_command(program: list[str], cluster: Path, arguments: str) -> str:
    return subprocess.check_output(
        [*program, "cluster", *arguments.split(), "--dir", cluster],
        stderr=subprocess.DEVNULL,
        text=True,
    )


def measure_vfq(vfq: str, directory: Path, cpus: list[int], variant: str) -> None:
    cluster, pin = directory / "cluster", ["taskset", "-c", ",".join(map(str, cpus))]
    config = ["--config", f"{cluster}/clinic.toml"]
    key = "--id-column claim_id" if variant == "keyed" else ""
    steps = [
        ("first", f"{key} --mode replace --as-of 2027-02-01"),
        ("second", f"{key} --mode replace --as-of 2027-02-02"),
        ("window", f"{key} --mode replace --as-of 2027-02-03 --from {LAST_MONTH}"),
        ("new", f"{key} --mode append"),
        *([("corrections", f"{key} --mode upsert --as-of 2027-02-05")] if key else []),
    ]
    try:
        run_cluster_command([vfq], cluster, "up --owners 1 --registry-nodes 1 --no-audit")
        run_cluster_command([*pin, vfq], cluster, "add-owner clinic")
        process_id = int(
            re.findall(r"clinic +owner +(\d+)", run_cluster_command([vfq], cluster, "status"))[0]
        )
        for name, flags in steps:
            (start_cpu, _), start = read_usage(process_id), time.monotonic()
            command = [
                *pin,
                vfq,
                "owner",
                "ingest",
                *config,
                *flags.split(),
                f"{directory}/{name}.csv",
            ]
            process = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            )
            assert process.stdout is not None
            output, (_, status, usage) = process.stdout.read(), os.wait4(process.pid, 0)
            assert status == 0, output
            seconds, (end_cpu, peak_mb) = time.monotonic() - start, read_usage(process_id)
            print(
                f"{variant:8} {name:11} {seconds:6.2f} s; "
                f"command {usage.ru_utime + usage.ru_stime:5.2f} s of CPU, "
                f"{usage.ru_maxrss // 1000} MB; "
                f"owner {end_cpu - start_cpu:5.2f} s of CPU, {peak_mb} MB; "
                f"{output.splitlines()[-1].replace(f'{directory}/', '')}",
                flush=True,
            )
            # Merges that follow the checkpoint would otherwise count toward the next step.
            while True:
                time.sleep(1)
                previous_cpu, (end_cpu, _) = end_cpu, read_usage(process_id)
                if end_cpu < previous_cpu + 0.05:
                    break
        print(
            f"{variant:8} rows file   {(cluster / 'data/clinic/rows').stat().st_size // 10**6} MB"
        )
    finally:
        subprocess.run([vfq, "cluster", "down", "--dir", cluster], check=False, capture_output=True)
        shutil.rmtree(cluster, ignore_errors=True)


def main() -> None:
    vfq, directory, row_count, cpu_list, *variants = sys.argv[1:]
    output_directory, cpus = Path(directory).resolve(), list(map(int, cpu_list.split(",")))
    output_directory.mkdir(exist_ok=True)
    write_files(output_directory, int(row_count))
    for variant in variants or ["keyed", "keyless", "duckdb"]:
        if variant == "duckdb":
            measure_duckdb(output_directory, cpus)
        else:
            measure_vfq(vfq, output_directory, cpus, variant)


if __name__ == "__main__":
    main()
