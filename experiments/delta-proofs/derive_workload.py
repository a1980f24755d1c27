"""Turn a generated standard workload into refreshes, drill-downs or sweeps.

Reads the output of `vfq bench --print-workload` and writes a workload in which each statement
has a session of its own: the statement with the class `first`, then the ones that follow it.
"""

import argparse
import json
import re
import sys
from collections.abc import Callable

CODE_CONDITION = re.compile(r"(\w+_code (?:=|LIKE)) '[^']*'")
YEAR = re.compile(r"(?<=DATE ')\d{4}")
SWEEP_LENGTH = 4

# Maps a statement and all statements to the following statements, each with its delay in seconds.
Pattern = Callable[[str, list[str]], list[tuple[int, str]]]


def repeat_statement(sql: str, _statements: list[str]) -> list[tuple[int, str]]:
    """Repeat `sql` after 15 s."""
    return [(15, sql)]


def narrow_window(sql: str, _statements: list[str]) -> list[tuple[int, str]]:
    """After 5 s, ask for the last part of a window of at least two years."""
    years = [int(year) for year in YEAR.findall(sql)]
    if len(years) != 2 or years[1] - years[0] < 2:
        return []
    return [(5, YEAR.sub(str(years[1] - 1), sql, count=1))]


def sweep_years(sql: str, _statements: list[str]) -> list[tuple[int, str]]:
    """Move the window by a year each second, toward the middle of the history."""
    first_year = YEAR.search(sql)
    if first_year is None:
        return []
    direction = 1 if int(first_year[0]) < 2021 else -1

    def shift_window(year_count: int) -> str:
        return YEAR.sub(lambda year: str(int(year[0]) + direction * year_count), sql)

    return [(step, shift_window(step)) for step in range(1, SWEEP_LENGTH)]


def sweep_codes(sql: str, statements: list[str]) -> list[tuple[int, str]]:
    """Each second, replace the code by the next one in order that `statements` contain."""
    condition = CODE_CONDITION.search(sql)
    if condition is None:
        return []
    later_conditions = {
        other[0]
        for other in CODE_CONDITION.finditer("\n".join(statements))
        if other[1] == condition[1]
        and len(other[0]) == len(condition[0])
        and other[0] > condition[0]
    }
    steps = zip(range(1, SWEEP_LENGTH), sorted(later_conditions), strict=False)
    return [(step, sql.replace(condition[0], other)) for step, other in steps]


PATTERNS: dict[str, Pattern] = {
    "refresh": repeat_statement,
    "drill_down": narrow_window,
    "year_sweep": sweep_years,
    "code_sweep": sweep_codes,
}


def main() -> None:
    """Write the derived workload to standard output."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", choices=PATTERNS)
    pattern = parser.parse_args().pattern
    queries = [json.loads(line) for line in sys.stdin]
    statements = [query["sql"] for query in queries]
    for analyst, query in enumerate(queries):
        steps = PATTERNS[pattern](query["sql"], statements)
        for seconds, sql in [(0, query["sql"]), *steps] if steps else []:
            changes = {"analyst": analyst, "at_ms": query["at_ms"] + 1000 * seconds, "sql": sql}
            print(json.dumps(query | changes | {"class": pattern if seconds else "first"}))


if __name__ == "__main__":
    main()
