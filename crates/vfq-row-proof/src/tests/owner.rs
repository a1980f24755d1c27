//! An owner whose rows and segments are in memory.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use vfq_core::base_schema::{DIAGNOSIS_CODE, SERVICE_DATE, build_base_schema};
use vfq_core::hash::Hash;
use vfq_core::ids::{AttributeId, NetworkId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_rows::{Column, RowBatch, RowSource};

use super::{Secret, run_malicious_prover};
use crate::*;

/// Rows that are read in batches of the given size.
pub struct BatchedRows<'a>(pub &'a RowBatch, pub usize);

#[derive(Clone)]
pub struct Owner {
    pub schema: Vec<Attribute>,
    pub segments: Vec<SealedSegment>,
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
        for start in (rows.start as usize..rows.end as usize).step_by(self.1) {
            visit(&self.0.slice(start..(start + self.1).min(rows.end as usize)));
        }
        Ok(())
    }
}

impl Owner {
    const NETWORK: NetworkId = NetworkId(Hash([1; 32]));
    const ID: OwnerId = OwnerId(2);

    /// Creates an owner that has loaded all of `rows` at once.
    pub fn load(schema: &[Attribute], rows: &RowBatch) -> Self {
        let empty = Self { schema: schema.to_vec(), segments: Vec::new() };
        empty.append_rows(rows, rows.row_count as u64).0
    }

    pub fn derive_key() -> BlindingKey {
        BlindingKey::derive(&[3; 32], Self::NETWORK, Self::ID)
    }

    pub fn seal_range(&self, rows: &RowBatch, range: Range<u64>) -> SealedSegment {
        seal_segment(&Self::derive_key(), &self.schema, &BatchedRows(rows, 5_000), range).unwrap()
    }

    pub fn get_layout(&self) -> Layout {
        Layout { segments: self.segments.iter().map(|segment| segment.summary.clone()).collect() }
    }

    pub fn get_context(&self) -> RootContext {
        let layout = self.get_layout();
        let (row_count, commitment) = (layout.row_count(), layout.compute_commitment());
        RootContext { network: Self::NETWORK, owner: Self::ID, version: 4, row_count, commitment }
    }

    pub fn with_rows<T>(&self, function: impl FnOnce(CommittedRows) -> T) -> T {
        let sources: Vec<_> = self.segments.iter().map(|segment| segment as _).collect();
        function(CommittedRows { layout: &self.get_layout(), sources: &sources })
    }

    pub fn prove_scans(&self, scans: &[RowScan]) -> Result<ProvedCells, ProveError> {
        self.with_rows(|rows| prove_scans(&self.get_context(), &self.schema, rows, scans))
    }

    pub fn create_claim<'a>(&self, scans: &'a [RowScan], proved: &'a ProvedCells) -> ScanClaim<'a> {
        ScanClaim { context: self.get_context(), scans, cells: &proved.cells, proof: &proved.proof }
    }

    pub fn verify_scans(&self, scans: &[RowScan], proved: &ProvedCells) -> Result<(), VerifyError> {
        verify_scans(&self.schema, &self.create_claim(scans, proved))
    }

    /// Returns the version in which `merged` replaces the segments `replaced`, and its proof.
    pub fn merge_segments(
        &self,
        replaced: Range<usize>,
        merged: SealedSegment,
    ) -> (Self, ProvedMerge) {
        let merge = self.with_rows(|rows| {
            prove_merge(Self::NETWORK, Self::ID, rows, replaced.clone(), &merged)
        });
        let mut next = self.clone();
        next.segments.splice(replaced, [merged]);
        (next, merge.unwrap())
    }

    /// Returns the version after the due merge and an append up to `row_count`, and its proof.
    pub fn append_rows(&self, rows: &RowBatch, row_count: u64) -> (Self, Vec<u8>) {
        let (layout, ranges) = (self.get_layout(), self.get_layout().list_ranges());
        let merge = layout.find_due_merge().map(|replaced| {
            let range = ranges[replaced.start].start..ranges[replaced.end - 1].end;
            self.merge_segments(replaced, self.seal_range(rows, range))
        });
        let (merged, merge) =
            merge.map_or((self.clone(), None), |(merged, merge)| (merged, Some(merge)));
        let (mut next, kept_count) = (merged.clone(), merged.segments.len());
        for range in merged.get_layout().plan_append(row_count).split_off(kept_count) {
            next.segments.push(self.seal_range(rows, range));
        }
        let proof =
            encode_transition(&layout, merge.as_ref(), &next.get_layout().segments[kept_count..]);
        (next, proof)
    }

    pub fn verify_transition(&self, next: &RootContext, proof: &[u8]) -> Result<(), VerifyError> {
        let RootContext { commitment, row_count, .. } = self.get_context();
        verify_transition(next, Some((commitment, row_count)), proof)
    }

    /// Asserts that the owner, following `strategy`, creates a well-formed but invalid proof.
    #[track_caller]
    pub fn assert_rejected(&self, scans: &[RowScan], strategy: impl FnMut(Secret) + 'static) {
        let proved = run_malicious_prover(strategy, || self.prove_scans(scans)).unwrap();
        assert_eq!(self.verify_scans(scans, &proved), Err(VerifyError::InvalidArgument));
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
        let row_counts: Vec<_> =
            self.segments.iter().map(|segment| segment.summary.row_count).collect();
        let cell_count = proved.cells.iter().map(|cells| cells.len() as u32).max().unwrap_or(0);
        let max_size = bound_proof_bytes(&self.schema, scans, &row_counts, cell_count).unwrap();
        assert!(proved.proof.len() as u64 <= max_size);
        proved
    }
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
    [RowScan { filter, groups: Vec::new(), measures: Vec::new() }]
}
