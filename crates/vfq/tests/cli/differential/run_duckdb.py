"""Runs a JSON list of statements from standard input, and prints their results as JSON."""

import json
import math
import sys
from datetime import datetime

import duckdb

TYPE_NAMES = {
    "BIGINT": "integer",
    "DOUBLE": "float",
    "FLOAT": "float",
    "HUGEINT": "integer",
    "TIMESTAMP": "date",
    "VARCHAR": "text",
}


def convert_cell(cell: object) -> object:
    """Converts a cell to its JSON value. DATE_TRUNC returns a timestamp at midnight."""
    if isinstance(cell, float) and not math.isfinite(cell):
        return json.dumps(cell)
    return str(cell).removesuffix(" 00:00:00") if isinstance(cell, datetime) else cell


def run_statement(sql: str) -> dict[str, object]:
    try:
        result = duckdb.execute(sql)
        types = [str(column[1]).partition("(")[0] for column in result.description]
        return {
            "columns": [column[0] for column in result.description],
            "types": [TYPE_NAMES.get(name, name.lower()) for name in types],
            "rows": [[convert_cell(cell) for cell in row] for row in result.fetchall()],
        }
    except duckdb.Error as error:
        return {"error": str(error)}


json.dump([run_statement(sql) for sql in json.load(sys.stdin)], sys.stdout, default=str)
