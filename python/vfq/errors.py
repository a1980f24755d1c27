"""One exception class for each exit code of `vfq query`."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Self

from . import _native
from ._report import Report


class ResultWarning(UserWarning):
    """A result is verified, but omits subcodes or includes an owner that has since been reset."""


class Error(Exception):
    """The base class, and any failure of no other kind, such as a key that is not enrolled."""


class UsageError(Error):
    """An option, a parameter or an input file is invalid, or the query exceeds a limit."""


class SqlError(UsageError):
    """A statement is invalid or outside the supported SQL. The message points into it."""


class CoverageError(Error):
    """The answer was refused, because it would cover less than `min_coverage`.

    Attributes:
        reports: The checkpoint, coverage and excluded owners of each statement. A pickled copy
            keeps only the message.
    """

    def __init__(self, message: str, reports: Sequence[Report] = ()) -> None:
        super().__init__(message)
        self.reports = reports

    def __reduce__(self) -> tuple[type[Self], tuple[object, ...]]:
        return type(self), self.args


class VerificationError(Error):
    """An answer file is damaged or forged, an owner is discredited, or the registry has forked."""


class UnavailableError(Error):
    """There is no fresh checkpoint, no capacity or no answer in time. A retry may succeed."""


_CLASSES_BY_KIND = {
    "usage": UsageError,
    "sql": SqlError,
    "verification": VerificationError,
    "unavailable": UnavailableError,
}


@contextmanager
def translate_failures() -> Iterator[None]:
    """Raises a failure of the native module as the exception of its kind."""
    try:
        yield
    except _native.Failure as failure:
        kind, message, reports = failure.args
        if kind == "refused":
            raise CoverageError(message, [Report(report) for report in reports]) from None
        raise _CLASSES_BY_KIND.get(kind, Error)(message) from None
