"""Prints a workload of single statements from 150 analysts, and of batches from 50 others.

Usage: bursts.py SECONDS RATE BATCH_SIZE BATCHES_PER_SECOND
"""

import json
import random
import sys
from collections.abc import Iterator

rng = random.Random(1)


def draw_arrivals(rate: float, seconds: float) -> Iterator[int]:
    time = 0.0
    while (time := time + rng.expovariate(rate)) < seconds:
        yield int(1000 * time)


seconds, rate, batch_size, batch_rate = map(float, sys.argv[1:])
queries = [(at_ms, rng.randrange(150), "single") for at_ms in draw_arrivals(rate, seconds)]
for at_ms in draw_arrivals(batch_rate, seconds):
    queries += [(at_ms, rng.randrange(150, 200), "batch")] * int(batch_size)
for at_ms, analyst, label in sorted(queries):
    condition = f"age BETWEEN {rng.randrange(50)} AND {rng.randrange(50, 100)}"
    sql = f"SELECT sex, COUNT(*) FROM records WHERE {condition} GROUP BY sex"
    print(json.dumps({"at_ms": at_ms, "analyst": analyst, "sql": sql, "class": label}))
