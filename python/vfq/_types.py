"""The records and aliases of the public interface. `pandas.DataFrame` accepts a list of records."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from os import PathLike
from typing import Any, Literal, TypeAlias, TypedDict

FilePath: TypeAlias = str | PathLike[str]
Basis: TypeAlias = Literal["standing", "on_demand", "on_demand_bounded", "on_demand_exact"]
Assurance: TypeAlias = Literal["committed", "certified", "proved"]
ColumnType: TypeAlias = Literal["integer", "decimal", "float", "text", "date", "boolean"]
Row: TypeAlias = tuple[Any, ...]
"""Each value is an `int`, `Decimal`, `float`, `str`, `date`, `bool` or `None`."""


class QueryOptions(TypedDict, total=False):
    """The keyword arguments of a query. Those of `connect` are the session's defaults."""

    min_coverage: float
    """Refuse an answer that covers a smaller fraction of owners or of rows. Default: 0.95."""
    holders_only: bool
    """Measure coverage among the owners that hold the queried attributes."""
    cross_check: bool | None
    """Require a row proof from every included owner, or from none. `None` proves the large ones."""
    max_unproved_share: float | None
    """The share of a value above which a contribution needs a row proof. Default: 0.05."""
    min_cell_count: int | None
    """Mask aggregates over at least one but fewer than this many patients, or unkeyed records."""
    timeout: float
    """Seconds for the query, including its row proofs. Default: 120."""
    pin: str | None
    """Answer from the owners' rows at this pin. The query waits for every owner of the pin."""
    owners: Sequence[int] | None
    """With `pin`, include exactly these owners, such as an earlier answer's, or else fail."""


@dataclass(frozen=True, slots=True)
class Checkpoint:
    """A signed state of the registry log. `root` is base64."""

    size: int
    root: str
    timestamp_ms: int


@dataclass(frozen=True, slots=True)
class PinnedCheckpoint:
    """The pin of a historical answer. `size` and `timestamp_ms` are those of its checkpoint."""

    name: str
    size: int
    state_root: str
    timestamp_ms: int
    expires_at_ms: int = field(compare=False)


@dataclass(frozen=True, slots=True)
class Pin:
    """A state at which queries can be repeated. The times are text, in UTC."""

    name: str
    checkpoint_size: int
    created_at: str
    expires_at: str
    dropped_owner_count: int


@dataclass(frozen=True, slots=True)
class Coverage:
    """The included fraction of the selected owners, and of their rows."""

    owners: float
    rows: float


@dataclass(frozen=True, slots=True)
class IncludedOwner:
    """An owner whose rows a result counts, with the hexadecimal root that proves them."""

    owner_id: int
    version: int
    root: str
    row_count: int
    proved: bool = field(default=False, compare=False)
    """Whether it has a row proof. That can differ between the statements of a group."""
    recent_retraction_count: int = 0
    """The rows that it retracted in the last day before the checkpoint."""


@dataclass(frozen=True, slots=True)
class ExcludedOwner:
    """An owner that a statement selects but that its result does not count."""

    owner_id: int
    reason: str
    reason_verified: bool
    row_count: int
    kind: str
    region: str
    claimed_count: int | None = None
    """The count that the owner had claimed, if it is excluded because of its row proof."""


@dataclass(frozen=True, slots=True)
class Masking:
    """A mask, and the row index and the column index of each cell that it has replaced."""

    min_cell_count: int
    cells: list[tuple[int, int]]
    counts_patients: bool


@dataclass(frozen=True, slots=True)
class Patients:
    """What counts of patients mean. `unkeyed_rows` is `None` if it is unknown or masked."""

    note: str
    unkeyed_rows: int | None


@dataclass(frozen=True, slots=True)
class Stats:
    """The cost of an answer."""

    answer_bytes: int
    verify_ms: float
    latency_ms: float


@dataclass(frozen=True, slots=True)
class Attribute:
    """A column of the table `records`, and the number of active owners that hold it."""

    name: str
    owner_count: int
    unit: str
    type: str


@dataclass(frozen=True, slots=True)
class Owner:
    """An enrolled owner. `version` is that of its logged root, if it has one."""

    owner_id: int
    kind: str
    region: str
    status: str
    version: int | None
    row_count: int
    reset_count: int


@dataclass(frozen=True, slots=True)
class Progress:
    """What a query waits for. `fraction` is the share of its row proofs that are done."""

    message: str
    fraction: float

    def __str__(self) -> str:
        return self.message
