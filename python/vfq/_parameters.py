"""Reduces parameters, including NumPy's and pandas' values, to the types that have SQL literals."""

from collections.abc import Iterable, Mapping, Sequence
from datetime import date, datetime, time
from decimal import Decimal
from numbers import Real
from typing import TypeAlias

Scalar: TypeAlias = bool | int | float | Decimal | str | date | None
Parameter: TypeAlias = Scalar | Iterable[Scalar]
Parameters: TypeAlias = Sequence[Parameter] | Mapping[str, Parameter]


def normalize_parameters(parameters: Parameters) -> dict[str, object]:
    """Returns each value by the name of its placeholder."""
    if isinstance(parameters, str | bytes) or not isinstance(parameters, Sequence | Mapping):
        raise TypeError(f"parameters must be a list or a dict, not {type(parameters).__name__}")
    if not isinstance(parameters, Mapping):
        parameters = {str(number): value for number, value in enumerate(parameters, start=1)}
    return {name: _normalize_parameter(name, value) for name, value in parameters.items()}


def _normalize_parameter(name: str, value: Parameter) -> object:
    if isinstance(value, str | bytes | Mapping) or not isinstance(value, Iterable):
        return _normalize_scalar(name, value)
    # Iterating over a data frame would yield its column names.
    if getattr(value, "ndim", 1) != 1:
        raise TypeError(f"parameter ${name} must have one dimension")
    # Iterating over a pandas float32 column would widen 19.99 to 19.989999771118164.
    dtype = getattr(value, "dtype", None)
    item_dtype = getattr(getattr(dtype, "categories", None), "dtype", dtype)
    if getattr(item_dtype, "kind", None) == "f" and hasattr(value, "to_numpy"):
        return [_normalize_scalar(name, item) for item in value.to_numpy()]
    return [_normalize_scalar(name, item) for item in value]


def _normalize_scalar(name: str, value: object) -> object:
    if isinstance(value, datetime):
        if value.time() != time():
            raise ValueError(f"parameter ${name} has a time of day, but columns hold only dates")
        return value.date()
    if value is None or isinstance(value, Real | Decimal | str | date):
        return value
    raise TypeError(f"parameter ${name} has the unsupported type {type(value).__name__}")
