"""Runs a JSON list of statements from standard input, and prints their results as JSON."""

import json
import sys
from datetime import datetime

import duckdb


def format_cell(cell: object) -> str:
    """Formats a decimal or a date. DATE_TRUNC returns a timestamp at midnight."""
    return str(cell).removesuffix(" 00:00:00") if isinstance(cell, datetime) else str(cell)


def run_statement(sql: str) -> dict[str, object]:
    result = duckdb.execute(sql)
    return {"columns": [column[0] for column in result.description], "rows": result.fetchall()}


json.dump([run_statement(sql) for sql in json.load(sys.stdin)], sys.stdout, default=format_cell)
