"""Overloads one role of a cluster on 12 cores, by confining it to a few of them.

Usage: run.py VFQ {none,registry,coordinator,owner} RATES SECONDS [BENCH_OPTION...]

Prints the outcomes of the statements that were sent in each interval, and of each class.
"""

import collections
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

OWNER_COUNT = os.environ.get("OWNER_COUNT", "200")
INTERVAL_SECONDS = int(os.environ.get("INTERVAL_SECONDS", "4"))
GENERATOR_COUNT = 4
# The ranges of cores of the registry, the coordinators and the owners. The generators get the rest.
LAYOUTS = {
    "none": [(0, 2), (2, 4), (4, 8)],
    "registry": [(0, 1), (1, 4), (4, 8)],
    "coordinator": [(0, 2), (2, 3), (3, 8)],
    "owner": [(0, 2), (2, 6), (6, 7)],
}
ROLES = ["registry", "coordinator", "owner"]


def run_command(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def format_percentiles(values: list[float]) -> str:
    values = sorted(values) or [0]
    return "/".join(f"{values[len(values) * percent // 100]:.0f}" for percent in [50, 99])


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def print_report(samples: list[dict[str, Any]]) -> None:
    intervals: dict[int, dict[str, list[float]]] = collections.defaultdict(
        lambda: collections.defaultdict(list)
    )
    totals = collections.defaultdict(list)
    for sample in samples:
        outcome = sample["outcome"]
        detail: Any
        kind, detail = ("refused", "") if outcome == "refused" else next(iter(outcome.items()))
        times = intervals[int(sample["at_ms"] / 1000 / INTERVAL_SECONDS)]
        times[kind].append(sample["response_ms"])
        if kind == "verified":
            times["join"].append(detail["join_ms"])
        message = "" if kind == "verified" else re.sub(r"\d+", "#", detail)[:200]
        totals[f"{sample['class']} {kind} {message}"].append(sample["response_ms"])
    for index, times in sorted(intervals.items()):
        figures = [
            f"{kind} {len(times[kind]) / INTERVAL_SECONDS:.0f}/s {format_percentiles(times[kind])}"
            for kind in ["verified", "overloaded", "failed", "refused"]
            if times[kind]
        ]
        print(f"{index * INTERVAL_SECONDS} s", *figures, sep=", ", end=", ")
        print("join", format_percentiles(times["join"]))
    for message, values in sorted(totals.items()):
        print(len(values), format_percentiles(values), message)


def run_load(vfq: str, directory: Path, bottleneck: str, options: list[str]) -> None:
    cores = sorted(os.sched_getaffinity(0))
    layout = dict(zip(ROLES, LAYOUTS[bottleneck], strict=True))
    status = map(str.split, run_command(vfq, "cluster", "status", "--dir", directory).splitlines())
    processes = [(row[0], row[1], int(row[2])) for row in status if row[1:] and row[1] in ROLES]
    for _, role, pid in processes:
        core_list = ",".join(map(str, cores[slice(*layout[role])]))
        subprocess.run(["taskset", "-apc", core_list, str(pid)], capture_output=True, check=False)
    os.sched_setaffinity(0, cores[layout["owner"][1] :])
    initial_times = [read_cpu_seconds(pid) for _, _, pid in processes]
    records = [directory / f"{index}.rec" for index in range(GENERATOR_COUNT)]
    command = [vfq, "bench", "--dir", str(directory), "--checks", "0", *options]
    command += ["--start-at", str(int(time.time()) + 4), "--shards", str(GENERATOR_COUNT)]
    generators = [
        subprocess.Popen([*command, "--shard", str(index), "--record", record])
        for index, record in enumerate(records)
    ]
    for generator in generators:
        generator.wait()
    for (name, _, pid), initial_time in zip(processes, initial_times, strict=True):
        print(f"{name} {read_cpu_seconds(pid) - initial_time:.1f} s", end="; ")
    print()
    lines = run_command(vfq, "bench", "--dir", directory, "--print-samples", "--merge", *records)
    print_report([json.loads(line) for line in lines.splitlines()])


def main() -> None:
    vfq, bottleneck, rates, seconds, *options = sys.argv[1:]
    if "--workload" not in options:
        options += ["--rate", rates, "--seconds", seconds, "--classes", "standard,code_set"]
    os.environ["TOKIO_WORKER_THREADS"] = "2"
    with tempfile.TemporaryDirectory() as parent:
        directory = Path(parent) / "net"
        settings = f"""--owners {OWNER_COUNT} --rows 10000..20000 --owners-per-process 100
            --coordinators 4 --certifiers 0 --analysts 200 --no-audit --update-rate 10 --wan"""
        try:
            extra_settings = os.environ.get("CLUSTER_OPTIONS", "").split()
            run_command(
                vfq, "cluster", "up", "--dir", directory, *settings.split(), *extra_settings
            )
            run_load(vfq, directory, bottleneck, options)
        finally:
            run_command(vfq, "cluster", "down", "--dir", directory)


if __name__ == "__main__":
    main()
