"""A statement's verified result."""

import warnings
from dataclasses import asdict
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

from . import _native
from ._report import Report
from ._source import ProgressCallback, Source, wrap_callback
from ._types import FilePath, Row
from .errors import ResultWarning, UsageError, translate_failures

if TYPE_CHECKING:
    import pandas as pd

_MAX_PRINTED_ROWS = 60
_HEADING_LINE_COUNT = 2


class Answer(Report):
    """A verified result. Printing it shows the table and the summary of `vfq query`.

    Attributes:
        columns: The name of each column.
        column_types: The type of each column.
    """

    def __init__(
        self, report: _native.Report, proofs: _native.Answer, index: int, source: Source | None
    ) -> None:
        super().__init__(report)
        self._proofs = proofs
        self._index = index
        self._source = source
        columns = report.list_columns()
        self.columns = [name for name, _ in columns]
        self.column_types = [column_type for _, column_type in columns]
        for message in self.warnings:
            warnings.warn(message, ResultWarning, stacklevel=2)

    @cached_property
    def rows(self) -> list[Row]:
        """The rows, in which NULL and masked cells are `None`."""
        return self._report.list_rows()

    @cached_property
    def masked_cells(self) -> list[tuple[int, int]]:
        """The row index and the column index of each cell that `min_cell_count` masks."""
        return self._report.list_masked_cells()

    @cached_property
    def claimed_rows(self) -> list[int]:
        """With `GROUP BY owner_id`, the index of each row that is only its owner's own claim.

        That owner has no row proof, and `max_unproved_share` bounds only totals over owners.
        """
        return self._report.list_claimed_rows()

    def to_scalar(self) -> Any:
        """Returns the only value of a result with one row and one column."""
        shape = (len(self.rows), len(self.columns))
        if shape != (1, 1):
            raise UsageError(f"expected 1 row and 1 column, found {shape[0]} and {shape[1]}")
        return self.rows[0][0]

    def to_pandas(self, *, decimals: Literal["exact", "float"] = "exact") -> "pd.DataFrame":
        """Returns a data frame with nullable columns, and the provenance in its `attrs`.

        Args:
            decimals: Whether a decimal column holds `Decimal` objects or rounded floats.
        """
        from ._pandas import build_data_frame  # pandas is optional, and slow to import.

        frame = build_data_frame(self.columns, self.column_types, self.rows, decimals)
        frame.attrs = {
            "sql": self.sql,
            "assurance": self.assurance,
            "checkpoint": asdict(self.checkpoint),
            "coverage": asdict(self.coverage),
            "excluded_owner_ids": [owner.owner_id for owner in self.excluded],
        }
        if self.claimed_rows:
            frame.attrs["claimed_rows"] = self.claimed_rows
        return frame

    def to_csv(self, path: FilePath) -> None:
        """Writes what `vfq query --format csv` prints, in which no text can become a formula."""
        Path(path).write_bytes(self._report.format_csv().encode())

    def save(
        self, path: FilePath, *, include_group: bool = False, on_progress: ProgressCallback = None
    ) -> None:
        """Writes the evidence of this statement for `vfq.verify`. The values never change.

        Unless the answer is Certified, this first fetches a row proof from every included owner,
        and waits for offline owners until the query's timeout. A retry asks only for the missing
        proofs. The file shows each owner's exact cells, so only its creator can read it.

        Args:
            path: The file to write.
            include_group: Also write the other statements of `query_group`.
            on_progress: Called on this thread while row proofs arrive.

        Raises:
            UnavailableError: The network is unreachable, or an included owner gave no row proof.
            VerificationError: An owner's rows contradict its contribution.
        """
        with translate_failures():
            proofs = self._proofs if include_group else self._proofs.select_statement(self._index)
            if self._source is not None:
                session, options = self._source.open_session(), self._source.options
                proofs = session.certify_answer(proofs, options, wrap_callback(on_progress))
            proofs.save(path)

    def save_pending(self, path: FilePath, *, include_group: bool = False) -> None:
        """Like `save`, but at once and without row proofs, for a later `Session.finalize`."""
        with translate_failures():
            proofs = self._proofs if include_group else self._proofs.select_statement(self._index)
            if self._source is not None:
                proofs = self._source.open_session().prepare_pending_answer(proofs)
            proofs.save(path)

    def finalize(
        self, *, timeout: float | None = None, on_progress: ProgressCallback = None
    ) -> "Answer":
        """Waits for the certifiers, and returns the Certified answer.

        Owners without attestations after `timeout` are excluded as `uncertified`. If that changes
        a value, `values_changed` is true, with a `ResultWarning`. The statements of one group keep
        the same owners.

        Args:
            timeout: In seconds. The default lasts until the owners' deadline, four periods after
                the query.
            on_progress: Called on this thread while attestations arrive.

        Raises:
            CoverageError: The certified owners cover less than `min_coverage`.
            UnavailableError: No owner is certified yet, or the query must be repeated.
            UsageError: The network has no certifiers, or certificates do not cover a statement.
        """
        source = self._source
        if source is None:
            if self.assurance == "committed":
                raise UsageError("the answer is from a file: pass that to Session.finalize")
            return self
        if source.certified is None:
            with translate_failures():
                source.certified = source.open_session().finalize_answer(
                    self._proofs, source.options, timeout, wrap_callback(on_progress)
                )
        report = source.certified.build_reports()[self._index]
        return Answer(report, source.certified, self._index, None)

    def __repr__(self) -> str:
        lines = self._report.format_table().splitlines()
        end = _HEADING_LINE_COUNT + _MAX_PRINTED_ROWS
        if len(lines) > end:
            lines[end:] = [f"... {len(lines) - end} more"]
        return "\n".join([*lines, "", super().__repr__()])
