"""Verified counts, sums and histograms across thousands of independent data owners.

`connect` opens a `Session`, whose `query` returns a verified `Answer`. `verify` checks an answer
that was saved earlier.
"""

from importlib.metadata import version as _get_version

from ._answer import Answer
from ._report import Report
from ._session import Session, connect, verify
from ._types import (
    Attribute,
    Checkpoint,
    Coverage,
    ExcludedOwner,
    IncludedOwner,
    Masking,
    Owner,
    Patients,
    Pin,
    PinnedCheckpoint,
    Progress,
    QueryOptions,
    Stats,
)
from .errors import (
    CoverageError,
    Error,
    ResultWarning,
    SqlError,
    UnavailableError,
    UsageError,
    VerificationError,
)

__version__ = _get_version("vfq")

__all__ = [
    "Answer",
    "Attribute",
    "Checkpoint",
    "Coverage",
    "CoverageError",
    "Error",
    "ExcludedOwner",
    "IncludedOwner",
    "Masking",
    "Owner",
    "Patients",
    "Pin",
    "PinnedCheckpoint",
    "Progress",
    "QueryOptions",
    "Report",
    "ResultWarning",
    "Session",
    "SqlError",
    "Stats",
    "UnavailableError",
    "UsageError",
    "VerificationError",
    "connect",
    "verify",
]
