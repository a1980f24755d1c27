"""Prints where the time of a run went, from the logs and counters of its machines.

Each subdirectory of DIRECTORY is one machine, with the files `role`, `timing` (the lines that
VFQ_LOG=timing=trace logs) and `machine` (the output of sample_machine.py).
"""

import argparse
import json
import re
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from statistics import mean

LANE_PATTERN = re.compile(r"RoundId\((\d+)\), lane: (\w+)")
FIELD_PATTERN = re.compile(r"(\w+)=(\d+)")
ROUND_TRIP_MS = 40
UPLINK_BYTES_PER_MS = 2_500


@dataclass
class Lane:
    """The times of one lane, in milliseconds since each coordinator started it."""

    scan_count: int = 0
    reply_count: int = 0
    first_replies: dict[int, tuple[float, int, str]] = field(default_factory=dict)
    evaluations: dict[int, tuple[float, str]] = field(default_factory=dict)
    built: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))
    logged: dict[str, list[float]] = field(default_factory=lambda: defaultdict(list))


def get_quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(int(share * len(values)), len(values) - 1)]


def read_lanes(machines: list[Path], start: float, end: float) -> dict[tuple[str, ...], Lane]:
    lanes: dict[tuple[str, ...], Lane] = defaultdict(Lane)
    selected = set()
    for machine in machines:
        for line in (machine / "timing").read_text().splitlines():
            if not (names := LANE_PATTERN.findall(line)):
                continue
            time, _, _, event = line.split()[:4]
            name = names[0]
            values = {key: int(value) for key, value in FIELD_PATTERN.findall(line)}
            lane, elapsed_ms = lanes[name], values["elapsed_us"] / 1e3
            if event == "evaluated":
                lane.evaluations.setdefault(values["owner"], (elapsed_ms, machine.name))
            elif event == "replied":
                reply = (elapsed_ms, values["bytes"], machine.name)
                owner = values["owner"]
                lane.first_replies[owner] = min(lane.first_replies.get(owner, reply), reply)
                lane.reply_count += 1
            elif event == "logged":
                lane.logged[machine.name].append(elapsed_ms)
            else:
                lane.built[machine.name].append(elapsed_ms)
                lane.scan_count = values["scans"]
                if start <= datetime.fromisoformat(time).timestamp() < end:
                    selected.add(name)
    return {name: lanes[name] for name in selected if len(lanes[name].first_replies) > 1_000}


def print_phase(name: str, lane_times: list[list[float]]) -> None:
    columns = [[get_quantile(times, share) for times in lane_times] for share in (0.5, 0.9, 1)]
    cells = [f"{get_quantile(c, 0.5):.1f} ({get_quantile(c, 0.99):.0f})" for c in columns]
    print(f"  {name}: half, 90%, last, in the median (p99) lane: {', '.join(cells)} ms")


def print_lanes(lanes: list[Lane]) -> None:
    print(f"  {mean(lane.scan_count for lane in lanes):.1f} scans")
    print(f"  {mean(sum(map(len, lane.built.values())) for lane in lanes):.1f} entries")
    print(
        f"  {mean(lane.reply_count / len(lane.first_replies) for lane in lanes):.2f} replies each"
    )
    print_phase("evaluation", [[e[0] for e in lane.evaluations.values()] for lane in lanes])
    print_phase("reply", [[r[0] for r in lane.first_replies.values()] for lane in lanes])
    for name, index in [("first", 0), ("last", -1)]:
        print_phase(f"{name} built", [[t[index] for t in lane.built.values()] for lane in lanes])
        print_phase(f"{name} logged", [[t[index] for t in lane.logged.values()] for lane in lanes])
    for name, shares in [("first 90%", (0, 0.9)), ("last 1%", (0.99, 1))]:
        parts, machine_counts = [], Counter[str]()
        for lane in lanes:
            replies = sorted(lane.first_replies.items(), key=lambda item: item[1])
            first, last = (int(share * len(replies)) for share in shares)
            for owner, (elapsed_ms, size_bytes, coordinator) in replies[first:last]:
                evaluation_ms, host = lane.evaluations.get(owner, (0, "unknown"))
                parts.append((elapsed_ms, evaluation_ms, size_bytes / UPLINK_BYTES_PER_MS))
                machine_counts.update([host, coordinator])
        total, computing, sending = (mean(column) for column in zip(*parts, strict=True))
        queued = total - computing - sending - ROUND_TRIP_MS
        print(f"  {name} of replies: {total:.1f} ms, {computing=:.2f} {sending=:.2f} {queued=:.1f}")
        print("   ", *(f"{m} {n / len(parts):.0%}" for m, n in machine_counts.most_common(6)))


def print_machine(machine: Path, start: float, end: float) -> None:
    samples = [json.loads(line) for line in (machine / "machine").read_text().splitlines()]
    samples = [sample for sample in samples if start <= sample["time"] < end]
    change = {key: samples[-1][key] - value for key, value in samples[0].items()}
    states = [key for key in change if key != "time" and not key.startswith("sent")]
    total = sum(change[state] for state in states)
    shares = " ".join(f"{state} {change[state] / total:.0%}" for state in states)
    sent_bytes = max(v for key, v in change.items() if key.startswith("sent") and "_lo" not in key)
    role = (machine / "role").read_text().strip()
    print(machine.name, role, shares, f"sent {sent_bytes / change['time'] / 1e6:.1f} MB/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("start", type=float, help="seconds since 1970")
    parser.add_argument("end", type=float, help="seconds since 1970")
    arguments = parser.parse_args()
    machines = sorted(arguments.directory.iterdir())
    lanes = read_lanes(machines, arguments.start, arguments.end)
    for kind in ["Fast", "Slow"]:
        selected = [lane for name, lane in lanes.items() if name[1] == kind]
        print(f"{kind} lanes: {len(selected)}")
        if selected:
            print_lanes(selected)
    for machine in machines:
        print_machine(machine, arguments.start, arguments.end)


main()
