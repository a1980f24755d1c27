"""What is known about a statement whether it was answered or refused."""

import json
from functools import cached_property
from typing import Any

from . import _native
from ._types import (
    Assurance,
    Basis,
    Checkpoint,
    Coverage,
    ExcludedOwner,
    IncludedOwner,
    Masking,
    Patients,
    PinnedCheckpoint,
    Stats,
)


class Report:
    """A statement's checkpoint, coverage and owners.

    Attributes:
        sql: The statement, with its parameters written as literals.
        min_coverage: The coverage that was required.
        coverage_scope: Among which owners coverage is measured: `all` or `holders`.
        basis: Which contributions have row proofs: `on_demand_exact`, `on_demand_bounded` or
            `on_demand`. Only an old saved answer has `standing`.
        assurance: `proved` if every included owner has a row proof, `certified` if each has three
            attestations, and otherwise `committed`.
        values_changed: For a Certified result, whether it differs from the Committed one.
        max_unproved_share: The share of a value that an owner without a row proof could add.
        saved_by: For a saved answer, the name of the analyst who signed it.
        pin: The pin of a historical answer, and otherwise `None`.
        max_excluded_count: The most that the excluded owners could add to any count.
        predating_rows: For each announced attribute that was read, the most covered rows that
            predate it and so hold NULL.
        patient_note: With `patient_id`, says that people are counted at each site.
        unkeyed_rows: The matching rows without a `patient_id`, if the statement counted them.
        patients: With `patient_id`, those two as in the JSON.
        partly_proved: The owners that have proved only their large cells.
        reset_since: The included owners that were reset since, if `verify` has asked the network.
        warnings: Why the result may not be what was meant. Each is also a `ResultWarning`.
    """

    def __init__(self, report: _native.Report) -> None:
        header = json.loads(report.format_header_json())
        stats = header["stats"]
        self._report = report
        self.sql: str = header["sql"]
        self.min_coverage: float = header["min_coverage"]
        self.coverage_scope: str = header["coverage_scope"]
        self.basis: Basis = header["basis"]
        self.assurance: Assurance = header["assurance"]
        self.values_changed: bool | None = header["values_changed"]
        self.max_unproved_share: float = header["max_unproved_share"]
        self.saved_by: str | None = header["saved_by"]
        self.checkpoint = Checkpoint(**header["checkpoint"])
        self.pin = PinnedCheckpoint(**header["pin"]) if header["pin"] else None
        self.coverage = Coverage(**header["coverage"])
        self.coverage_by_region = _parse_coverage_groups(header["coverage_by_region"])
        self.coverage_by_kind = _parse_coverage_groups(header["coverage_by_kind"])
        self.max_excluded_count: int = header["max_excluded_count"]
        self.predating_rows: dict[str, int] = header["predating_rows"]
        self.patient_note: str | None = header["patient_note"]
        self.unkeyed_rows: int | None = header["unkeyed_rows"]
        self.patients = Patients(**header["patients"]) if header["patients"] else None
        self.partly_proved: list[int] = header["partly_proved"]
        self.reset_since: list[int] | None = header["reset_since"]
        self._masking = header["masking"]
        self.warnings: list[str] = header["warnings"]
        self.stats = Stats(stats["answer_bytes"], stats["verify_ms"], stats["latency_ms"])

    @cached_property
    def included(self) -> list[IncludedOwner]:
        """The owners whose rows are counted, by ascending `owner_id`."""
        return [IncludedOwner(*fields) for fields in self._report.list_included()]

    @cached_property
    def excluded(self) -> list[ExcludedOwner]:
        """The other owners that the statement selects, by ascending `owner_id`."""
        return [ExcludedOwner(*fields) for fields in self._report.list_excluded()]

    @cached_property
    def masking(self) -> Masking | None:
        """The mask of an answer with `min_cell_count`."""
        if self._masking is None:
            return None
        return Masking(cells=self._report.list_masked_cells(), **self._masking)

    def to_json(self) -> str:
        """Returns what `vfq query --format json` prints."""
        return self._report.format_json()

    def __repr__(self) -> str:
        return self._report.format_summary().rstrip()


def _parse_coverage_groups(groups: dict[str, Any]) -> dict[str, Coverage]:
    return {name: Coverage(**fractions) for name, fractions in groups.items()}
