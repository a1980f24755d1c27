"""Count the cells that a ranking needs from each owner, with prefix bounds and with sampled ranges.

Usage: model.py CODES_CSV PREFIX_LENGTH
CODES_CSV has the columns `code,weight`. journal/most-frequent-codes.md has the results.
"""

import csv
import sys

import numpy as np

TRIAL_COUNT = 20


def draw_shares(weights: np.ndarray, chapters: np.ndarray, rng: np.random.Generator) -> np.ndarray:
    """Return the shares of one owner, which has up to 40% of its rows in one more chapter."""
    is_special = chapters == rng.choice(chapters, p=weights)
    share = rng.uniform(0, 0.4)
    special_shares = weights * is_special / weights[is_special].sum()
    return np.asarray((1 - share) * weights + share * special_shares)


def assign_ranges(counts: np.ndarray, max_count: float) -> np.ndarray:
    """Return the range of each code. A code with more than `max_count` rows has its own."""
    ranges, index, total, follows_candidate = [], 0, 0, False
    for count in counts.tolist():
        if follows_candidate or total + count > max_count:
            index, total = index + 1, 0
        total, follows_candidate = total + count, count > max_count
        ranges.append(index)
    return np.array(ranges)


def is_decided(ranges: np.ndarray, totals: np.ndarray, is_single: np.ndarray, limit: int) -> bool:
    bound = np.bincount(ranges[~is_single], totals[~is_single]).max(initial=0)
    return bool((totals[is_single] > bound).sum() >= limit)


def main() -> None:
    with open(sys.argv[1], encoding="utf-8") as file:
        rows = sorted((row["code"], float(row["weight"])) for row in csv.DictReader(file))
    weights = np.array([weight for _, weight in rows]) / sum(weight for _, weight in rows)
    chapters, prefixes = (
        np.unique([code[:length] for code, _ in rows], return_inverse=True)[1]
        for length in (1, int(sys.argv[2]))
    )
    rng = np.random.default_rng(1)
    owners = np.array([draw_shares(weights, chapters, rng) for _ in range(400)])
    for name, keys in (("codes", np.arange(len(rows))), ("prefixes", prefixes)):
        shares = np.array([np.bincount(keys, owner) for owner in owners])
        totals = shares.mean(axis=0)
        for row_count in (2_000_000, 100_000, 5_000):
            is_present = 1 - np.exp(-row_count * totals)
            for limit in (10, 20, 100):
                line = f"{name} rows={row_count} limit={limit} all={is_present.sum():.0f}"
                if name == "codes":
                    bounds = np.bincount(prefixes, totals)
                    is_open = (bounds >= np.sort(totals)[-limit])[prefixes]
                    bound_count = (1 - np.exp(-row_count * bounds)).sum()
                    line += f" prefix_bounds={bound_count + is_present[is_open].sum():.0f}"
                for sample_size, margin in ((2, 2), (2, 3), (31, 1.5), (31, 2), (31, 3)):
                    sizes, decided_count = [], 0
                    for _ in range(TRIAL_COUNT):
                        sample = shares[rng.choice(len(shares), sample_size)].sum(axis=0)
                        counts = rng.poisson(sample * row_count)
                        max_count = np.sort(counts)[-limit] / margin
                        ranges = assign_ranges(counts, max_count)
                        sizes.append(ranges[-1] + 1)
                        decided_count += is_decided(ranges, totals, counts > max_count, limit)
                    line += f" {sample_size}x{margin}={np.mean(sizes):.0f}({decided_count})"
                print(line, flush=True)


if __name__ == "__main__":
    main()
