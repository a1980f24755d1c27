//! An owner whose rows and segments are in memory.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use vfq_core::base_schema::{DIAGNOSIS_CODE, SERVICE_DATE, build_base_schema};
use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_core::ids::{AttributeId, NetworkId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::root::RowCounters;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_rows::{Column, RowBatch, RowSource};

use super::{Secret, run_malicious_prover};
use crate::prover::assemble_proof;
use crate::transition::{RootState, verify_states};
use crate::*;

/// Rows that are read in batches of the given size. Later indexes are purged.
pub struct BatchedRows<'a>(pub &'a RowBatch, pub usize);

#[derive(Clone, Default)]
pub struct Owner {
    pub schema: Vec<Attribute>,
    pub segments: Vec<EncodedSegment>,
    pub retractions: Vec<EncodedSegment>,
    /// Without `page_count`, which follows from the segments.
    pub counters: RowCounters,
}

impl RowSource for BatchedRows<'_> {
    fn row_count(&self) -> u64 {
        self.0.row_count as u64
    }

    fn scan_rows(
        &self,
        rows: Range<u64>,
        _: Option<&BTreeSet<AttributeId>>,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> io::Result<()> {
        let end = self.0.row_count.min(rows.end as usize);
        for start in (rows.start as usize..end).step_by(self.1) {
            visit(&self.0.slice(start..(start + self.1).min(end)));
        }
        Ok(())
    }
}

impl Owner {
    pub const NETWORK: NetworkId = NetworkId(Hash([1; 32]));
    pub const ID: OwnerId = OwnerId(2);

    /// Creates an owner that has loaded all of `rows` at once.
    pub fn load(schema: &[Attribute], rows: &RowBatch) -> Self {
        let empty = Self { schema: schema.to_vec(), ..Self::default() };
        empty.append_rows(rows, rows.row_count as u64).0
    }

    pub fn derive_key() -> BlindingKey {
        BlindingKey::derive(&[3; 32], Self::NETWORK, Self::ID)
    }

    pub fn encode_range(&self, rows: &RowBatch, range: Range<u64>) -> EncodedSegment {
        encode_segment(&Self::derive_key(), &self.schema, &BatchedRows(rows, 5_000), range).unwrap()
    }

    pub fn encode_retractions(&self, rows: &RowBatch) -> EncodedSegment {
        let (indexes, row_count) = (0..rows.row_count as u64, rows.row_count as u64);
        let location = SegmentLocation { list: ListKind::Retractions, indexes, row_count };
        encode_segment(&Self::derive_key(), &self.schema, rows, location).unwrap()
    }

    pub fn get_lists(&self) -> Lists<&[EncodedSegment]> {
        Lists { rows: &self.segments, retractions: &self.retractions }
    }

    pub fn get_layouts(&self) -> Lists<Layout> {
        self.get_lists().map(|segments| Layout { segments: list_summaries(segments) })
    }

    pub fn get_state(&self) -> RootState {
        let layouts = self.get_layouts();
        let counters = RowCounters { page_count: layouts.count_pages(), ..self.counters };
        RootState {
            commitment: layouts.compute_commitment(),
            row_count: layouts.row_count(),
            counters,
        }
    }

    pub fn get_context(&self) -> RootContext {
        let RootState { row_count, commitment, .. } = self.get_state();
        RootContext { network: Self::NETWORK, owner: Self::ID, version: 4, row_count, commitment }
    }

    pub fn with_rows<T>(&self, function: impl FnOnce(Lists<CommittedRows>) -> T) -> T {
        let (layouts, sources) =
            (self.get_layouts(), self.get_lists().map(|list| list_sources(list)));
        let [rows, retractions] = ListKind::ALL
            .map(|list| CommittedRows { layout: &layouts[list], sources: &sources[list] });
        function(Lists { rows, retractions })
    }

    pub fn prove_scans(&self, scans: &[RowScan]) -> Result<ProvedCells, ProveError> {
        self.with_rows(|rows| prove_scans(&self.get_context(), &self.schema, rows, scans))
    }

    pub fn prove_with_objective(&self, scans: &[RowScan], objective: Objective) -> ProvedCells {
        let (context, schema) = (self.get_context(), &self.schema);
        let proved = self.with_rows(|rows| {
            rows.prove_scans_with_limits(&context, schema, scans, objective, || false, drop)
        });
        proved.unwrap()
    }

    pub fn create_claim<'a>(&self, scans: &'a [RowScan], proved: &'a ProvedCells) -> ScanClaim<'a> {
        ScanClaim {
            context: self.get_context(),
            scans,
            scan_roots: &[],
            cells: &proved.cells,
            proof: &proved.proof,
        }
    }

    pub fn verify_scans(&self, scans: &[RowScan], proved: &ProvedCells) -> Result<(), VerifyError> {
        verify_scans(&self.schema, &self.create_claim(scans, proved))
    }

    /// Proves each part of the rewrite of `plan` into `created`, true or not. Also returns the
    /// version after the last.
    pub fn prove_rewrite(
        &self,
        plan: &RewritePlan,
        created: &[EncodedSegment],
    ) -> (Self, Vec<ProvedPart>) {
        let rewrite = Rewrite::new(&self.get_layouts(), plan, list_summaries(created));
        let mut next = self.clone();
        let purged = Vec::from_iter(next.retractions.drain(..plan.purged_segment_count));
        let list =
            if plan.list == ListKind::Rows { &mut next.segments } else { &mut next.retractions };
        let replaced = Vec::from_iter(list.splice(plan.replaced.clone(), created.to_vec()));
        next.counters.purged_count += layout::count_rows(&rewrite.purged);
        let sources = [&replaced, &purged, created].map(list_sources).concat();
        let prove_part = |index| {
            prove_rewrite_part(
                &Self::derive_key(),
                Self::NETWORK,
                Self::ID,
                &rewrite,
                &sources,
                index,
            )
        };
        (next, (0..rewrite.count_parts()).map(|index| prove_part(index).unwrap()).collect())
    }

    /// Returns the version in which `merged` replaces the row segments `replaced`, and its change.
    pub fn merge_segments(&self, replaced: Range<usize>, merged: EncodedSegment) -> (Self, Change) {
        let (next, parts) = self.prove_rewrite(&plan_rewrite(replaced, 0), &[merged]);
        let [part] = parts.try_into().unwrap();
        (next, Change::Rewrite(part))
    }

    /// Returns the proof of a transition, valid or not.
    pub fn encode_transition(
        &self,
        change: Option<&Change>,
        appended: Lists<&[EncodedSegment]>,
    ) -> Vec<u8> {
        let (counters, appended) =
            (self.get_state().counters, appended.map(|list| list_summaries(list)));
        encode(&assemble_proof(&self.get_layouts(), &counters, change, &appended).unwrap().1)
    }

    /// Returns the version after any due merge of rows and an append up to `row_count`, and its
    /// proof. No row may be purged.
    pub fn append_rows(&self, rows: &RowBatch, row_count: u64) -> (Self, Vec<u8>) {
        let (layouts, mut next, mut change) = (self.get_layouts(), self.clone(), None);
        let plan = layouts.plan_merge(vfq_core::root::MAX_SEGMENT_COUNT);
        if let Some(RewritePlan { list: ListKind::Rows, replaced, row_counts, .. }) = plan {
            let start = layouts.rows.list_ranges()[replaced.start].start;
            let merged = self
                .merge_segments(replaced, self.encode_range(rows, start..start + row_counts[0]));
            (next, change) = (merged.0, Some(merged.1));
        }
        let ranges = layouts.rows.plan_append(row_count).split_off(self.segments.len());
        let added = Vec::from_iter(ranges.into_iter().map(|range| self.encode_range(rows, range)));
        let proof =
            self.encode_transition(change.as_ref(), Lists { rows: &added, retractions: &[] });
        next.segments.extend(added);
        (next, proof)
    }

    /// Returns the version that has one more retraction segment, and its proof.
    pub fn append_retractions(&self, segment: EncodedSegment) -> (Self, Vec<u8>) {
        let (mut next, added) = (self.clone(), [segment]);
        let proof = self.encode_transition(None, Lists { rows: &[], retractions: &added });
        next.counters.retracted_count += added[0].summary.row_count;
        next.retractions.extend(added);
        (next, proof)
    }

    /// Returns the admitted version that retracts `rows`, whether or not they exist.
    pub fn retract_rows(&self, rows: &RowBatch) -> Self {
        let (next, proof) = self.append_retractions(self.encode_retractions(rows));
        assert_eq!(self.verify_transition(&next.get_state(), &proof), Ok(()));
        next
    }

    pub fn verify_transition(&self, next: &RootState, proof: &[u8]) -> Result<(), VerifyError> {
        verify_states(Self::NETWORK, Self::ID, &self.get_state(), next, proof)
    }

    /// Asserts that the owner, following `strategy`, creates a well-formed but invalid proof.
    #[track_caller]
    pub fn assert_rejected(
        &self,
        scans: &[RowScan],
        strategy: impl FnMut(Secret) + Clone + 'static,
    ) {
        for objective in [Objective::Size, Objective::Time] {
            let prove = || self.prove_with_objective(scans, objective);
            let result = self.verify_scans(scans, &run_malicious_prover(strategy.clone(), prove));
            assert_eq!(result, Err(VerifyError::InvalidArgument), "{objective:?}");
        }
    }

    /// Asserts that the owner proves the cells that `scans` have on `rows`.
    pub fn assert_proves(&self, rows: &RowBatch, scans: &[RowScan]) -> ProvedCells {
        let proved = self.prove_scans(scans).unwrap();
        for (scan, cells) in scans.iter().zip(&proved.cells) {
            let mut expected = Cells::new();
            rows.add_to_cells(scan, &mut expected);
            assert!(*cells == expected, "wrong cells for {scan:?}");
        }
        assert_eq!(self.verify_scans(scans, &proved), Ok(()));
        let segments = self.segments.iter().chain(&self.retractions);
        let row_counts = Vec::from_iter(segments.map(|segment| segment.summary.row_count));
        let RootState { row_count, counters, .. } = self.get_state();
        let size = RootSize::new(row_count, &counters);
        let cell_count = proved.cells.iter().map(|cells| cells.len() as u32).max().unwrap_or(0);
        let max_size =
            bound_proof_bytes(&self.schema, scans, size, &row_counts, cell_count).unwrap();
        assert!(proved.proof.len() as u64 <= max_size);
        let fast = self.prove_with_objective(scans, Objective::Time);
        assert!(fast.cells == proved.cells);
        assert_eq!(self.verify_scans(scans, &fast), Ok(()));
        proved
    }
}

pub fn list_summaries(segments: &[EncodedSegment]) -> Vec<SegmentSummary> {
    segments.iter().map(|segment| segment.summary.clone()).collect()
}

fn list_sources(segments: &[EncodedSegment]) -> Vec<&dyn SegmentSource> {
    segments.iter().map(|segment| segment as _).collect()
}

/// Returns a plan for rows, without the sizes that only encoding needs.
pub fn plan_rewrite(replaced: Range<usize>, purged_segment_count: usize) -> RewritePlan {
    RewritePlan { list: ListKind::Rows, replaced, purged_segment_count, row_counts: Vec::new() }
}

/// Returns the rows of `rows` with `indexes`.
pub fn select_rows(rows: &RowBatch, indexes: impl IntoIterator<Item = usize>) -> RowBatch {
    rows.take_rows(&Vec::from_iter(indexes.into_iter().map(|index| index as u32)))
}

/// Returns rows of the base schema in which only `attribute` has `values`.
pub fn build_rows(
    attribute: AttributeId,
    values: impl IntoIterator<Item = impl Into<Value>>,
) -> RowBatch {
    let value_type = &build_base_schema()[attribute.index()].value_type;
    let column = Column::from_values(value_type, values.into_iter().map(Into::into));
    RowBatch { row_count: column.row_count(), columns: [(attribute, column)].into() }
}

/// Returns the fewest rows that are sorted: 256 with each diagnosis from `A00` to `A63`.
pub fn build_sorted_rows() -> RowBatch {
    let codes: Vec<_> = (0..64).map(|index| format!("A{index:02}")).collect();
    build_rows(
        DIAGNOSIS_CODE,
        codes.iter().map(String::as_str).cycle().take(MIN_SORTED_ROW_COUNT as usize),
    )
}

/// Returns rows without codes: 16 on each of the 2,048 days from day 0.
pub fn build_dated_rows() -> RowBatch {
    build_rows(SERVICE_DATE, (0..16 * 2_048).map(|index| index % 2_048))
}

pub fn load_base_rows(rows: &RowBatch) -> Owner {
    Owner::load(&build_base_schema(), rows)
}

/// Returns the scan that counts the rows whose `attribute` is `value`.
pub fn count_value(attribute: AttributeId, value: impl Into<Value>) -> [RowScan; 1] {
    let filter = Predicate::In(attribute, ValueSet::single(value.into()));
    [RowScan { filter, groups: Vec::new(), measures: Vec::new(), patients: None }]
}
