#!/usr/bin/env python3
"""Print a workload for `vfq bench --workload` with shapes that the realistic one lacks."""

import argparse
import csv
import json
import random
from collections.abc import Callable


def read_codes(path: str) -> list[str]:
    with open(path, newline="", encoding="utf-8") as file:
        return sorted(row["code"] for row in csv.DictReader(file) if float(row["weight"]) > 0)


def build_shapes(options: argparse.Namespace, rng: random.Random) -> dict[str, Callable[[], str]]:
    """Return a statement generator for each shape."""
    diagnoses, drugs = read_codes(options.diagnosis_codes), read_codes(options.drug_codes)

    def format_list(column: str, values: list[str] | list[int]) -> str:
        return f"{column} IN ({', '.join(map(repr, values))})"

    def sample_codes(column: str = "diagnosis_code", count: int = 25) -> str:
        codes = diagnoses if column == "diagnosis_code" else drugs
        start = rng.randrange(len(codes) - count)
        return format_list(column, codes[start : start + count])

    def sample_owners(count: int) -> str:
        return format_list("owner_id", rng.sample(range(options.owners), count))

    def format_select(condition: str, groups: str = "", aggregates: str = "COUNT(*)") -> str:
        window = f"service_date >= '{rng.randint(2018, 2024)}-03-{rng.randint(10, 28)}'"
        outputs = f"{groups}, {aggregates}" if groups else aggregates
        return f"SELECT {outputs} FROM records WHERE ({condition}) AND {window} GROUP BY ALL"

    repeated = format_select(sample_codes(), "sex")
    return {
        "one_owner": lambda: format_select(f"{sample_owners(1)} AND {sample_codes()}", "sex"),
        "one_owner_no_code": lambda: format_select(sample_owners(1), "sex"),
        "ten_owners": lambda: format_select(f"{sample_owners(10)} AND {sample_codes()}", "sex"),
        "by_owner": lambda: format_select(sample_codes(), "owner_id"),
        "announced": lambda: format_select(
            f"owner_id = {options.holder} AND {options.attribute} > {rng.randrange(50)}",
            "sex",
            f"AVG({options.attribute})",
        ),
        "or_columns": lambda: format_select(
            f"{sample_codes()} OR age > {rng.randint(70, 99)} OR payer = 'self_pay'", "sex"
        ),
        "either_code": lambda: format_select(f"{sample_codes()} OR {sample_codes('drug_code')}"),
        "both_codes": lambda: format_select(
            f"{sample_codes(count=300)} AND {sample_codes('drug_code', 300)}"
        ),
        "many_literals": lambda: format_select(
            format_list("diagnosis_code", rng.sample(diagnoses, 3000))
        ),
        "many_groups": lambda: format_select(sample_codes(count=200), "service_date"),
        "repeated": lambda: repeated,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=30, help="each has every shape once")
    parser.add_argument("--owners", type=int, default=4000)
    parser.add_argument("--diagnosis-codes", required=True, help="CSV of code,weight")
    parser.add_argument("--drug-codes", required=True, help="CSV of code,weight")
    parser.add_argument("--attribute", required=True, help="an announced numeric attribute")
    parser.add_argument("--holder", type=int, required=True, help="an owner that holds it")
    options = parser.parse_args()
    shapes = build_shapes(options, random.Random(options.seed))
    for second in range(options.seconds):
        for index, (label, generate_sql) in enumerate(shapes.items()):
            at_ms = 1000 * second + 1000 * index // len(shapes)
            query = {"at_ms": at_ms, "analyst": index, "class": label, "sql": generate_sql()}
            # One offline owner among ten would otherwise cause a refusal.
            print(json.dumps(query | {"min_coverage": 0.5}))


if __name__ == "__main__":
    main()
