"""Prints this machine's cumulative CPU and network counters each second, as JSON."""

import json
import time
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def read_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {state: float(count) for state, count in zip(CPU_STATES, ticks, strict=False)}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, fields = line.split(":")
        counters[f"sent_bytes_{name.strip()}"] = float(fields.split()[8])
    return counters | {"time": time.time()}


while True:
    print(json.dumps(read_counters()), flush=True)
    time.sleep(1)
