"""Builds data frames whose types follow from the statement, whatever values it returns."""

from collections.abc import Sequence
from typing import Any, Literal

import pandas as pd

from ._types import ColumnType, Row

_DTYPES: dict[ColumnType, str] = {
    "integer": "Int64",
    "decimal": "object",
    "float": "Float64",
    "text": "string",
    "date": "datetime64[us]",
    "boolean": "boolean",
}


def build_data_frame(
    names: list[str],
    column_types: list[ColumnType],
    rows: list[Row],
    decimals: Literal["exact", "float"],
) -> pd.DataFrame:
    """Converts `rows`. Several columns can have one name."""
    if decimals not in ("exact", "float"):
        raise ValueError(f"decimals must be 'exact' or 'float', not {decimals!r}")
    columns = {}
    for index, column_type in enumerate(column_types):
        values = [row[index] for row in rows]
        if column_type == "decimal" and decimals == "float":
            floats = [None if value is None else float(value) for value in values]
            columns[index] = _build_series(floats, "float")
        else:
            columns[index] = _build_series(values, column_type)
    return pd.DataFrame(columns).set_axis(names, axis="columns")


def _build_series(values: Sequence[Any], column_type: ColumnType) -> "pd.Series[Any]":
    # A sum beyond 64 bits stays exact as Python integers.
    if column_type == "integer" and max(map(abs, filter(None, values)), default=0) >= 2**63:
        return pd.Series(values, dtype="object")
    return pd.Series(values, dtype=_DTYPES[column_type])
