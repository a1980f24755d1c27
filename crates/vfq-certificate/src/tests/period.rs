//! An owner's period in memory, and results from the row index.

use std::ops::Range;

use vfq_core::base_schema::build_base_schema;
use vfq_core::hash::Hash;
use vfq_core::ids::{AttributeId, NetworkId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{CellCodec, Cells, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::value::Value;
use vfq_index::{RowIndex, Scratch};
use vfq_row_proof::row_sum::AppendedSegment;
use vfq_row_proof::{
    BlindingKey, CommittedRows, EncodedSegment, Layout, ListKind, Lists, RootContext,
    SegmentLocation, SegmentSummary, encode_segment,
};
use vfq_rows::{Column, RowBatch, RowSource};

use crate::*;

const NETWORK: NetworkId = NetworkId(Hash([1; 32]));
const OWNER: OwnerId = OwnerId(2);

/// A scan, its version and its encoded cells.
pub type Claim = (RowScan, usize, Vec<u8>);

/// All that a certifier knows about a period, apart from its results.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct LoggedPeriod {
    pub schema: Vec<Attribute>,
    pub id: u64,
    pub first_root: RootContext,
    pub appended: Vec<AppendedSegment>,
}

/// One appended segment.
pub enum Change {
    AppendUpTo(usize),
    /// The indexes of the rows.
    Retract(Vec<u32>),
}

pub struct Period {
    pub logged: LoggedPeriod,
    pub first_segments: Lists<Vec<EncodedSegment>>,
    pub appended_segments: Vec<EncodedSegment>,
    /// The live rows of each version.
    indexes: Vec<RowIndex>,
}

impl LoggedPeriod {
    pub fn with_statement<T>(&self, claims: &[Claim], function: impl FnOnce(&Statement) -> T) -> T {
        let mut preparer = ScanPreparer::new(&self.schema);
        let scans =
            Vec::from_iter(claims.iter().map(|claim| preparer.prepare_scan(&claim.0).unwrap()));
        let mut statement = Statement::new(self.id, self.first_root, &self.appended);
        for (scan, &(_, version, ref cells)) in scans.iter().zip(claims) {
            statement.add_result(ScanResult { scan, version, cells }).unwrap();
        }
        function(&statement)
    }

    pub fn verify_claims(&self, claims: &[Claim], certificate: &[u8]) -> Result<(), VerifyError> {
        self.with_statement(claims, |statement| verify_certificate(statement, certificate))
    }
}

impl Period {
    /// The first root has `rows` up to `ends[0]`, and a retraction of each of `retracted`. Each
    /// later end appends a segment.
    pub fn new(schema: &[Attribute], rows: &RowBatch, ends: &[usize], retracted: &[u32]) -> Self {
        let changes = Vec::from_iter(ends[1..].iter().map(|&end| Change::AppendUpTo(end)));
        Self::with_changes(schema, rows, (ends[0], retracted), &changes)
    }

    /// The first root has `rows` up to `first_end`, and a retraction of each of `retracted`.
    pub fn with_changes(
        schema: &[Attribute],
        rows: &RowBatch,
        (first_end, retracted): (usize, &[u32]),
        changes: &[Change],
    ) -> Self {
        let key = BlindingKey::derive(&[3; 32], NETWORK, OWNER);
        let encode_range = |list, rows: &RowBatch, range: Range<usize>| {
            let (indexes, row_count) = (range.start as u64..range.end as u64, range.len() as u64);
            let location = SegmentLocation { list, indexes, row_count };
            (row_count > 0).then(|| encode_segment(&key, schema, rows, location).unwrap())
        };
        let encode_rows = |range| encode_range(ListKind::Rows, rows, range);
        let retractions =
            encode_range(ListKind::Retractions, &rows.take_rows(retracted), 0..retracted.len());
        let first_segments = Lists {
            rows: [0..first_end / 8, first_end / 8..first_end]
                .into_iter()
                .filter_map(encode_rows)
                .collect(),
            retractions: Vec::from_iter(retractions),
        };
        let build_index = |end: usize, retracted: &[u32]| {
            let live = Vec::from_iter((0..end as u32).filter(|row| !retracted.contains(row)));
            let live = rows.take_rows(&live);
            let read_rows =
                |range, visit: &mut dyn FnMut(&RowBatch)| live.scan_rows(range, None, visit);
            RowIndex::default().extend(schema, live.row_count as u64, read_rows).unwrap()
        };
        let (mut end, mut retracted) = (first_end, retracted.to_vec());
        let (mut indexes, mut appended, mut appended_segments) =
            (vec![build_index(end, &retracted)], Vec::new(), Vec::new());
        for change in changes {
            let (list, segment) = match change {
                &Change::AppendUpTo(next_end) => {
                    (ListKind::Rows, encode_rows(std::mem::replace(&mut end, next_end)..next_end))
                }
                Change::Retract(indexes) => {
                    retracted.extend(indexes);
                    let list = ListKind::Retractions;
                    (list, encode_range(list, &rows.take_rows(indexes), 0..indexes.len()))
                }
            };
            appended.extend(segment.iter().map(|segment| (list, segment.summary.clone())));
            appended_segments.extend(segment);
            indexes.push(build_index(end, &retracted));
        }
        let layouts = first_segments.map(|segments| Layout { segments: list_summaries(segments) });
        let (row_count, commitment) = (layouts.row_count(), layouts.compute_commitment());
        let logged = LoggedPeriod {
            schema: schema.to_vec(),
            id: 7,
            first_root: RootContext {
                network: NETWORK,
                owner: OWNER,
                version: 4,
                row_count,
                commitment,
            },
            appended,
        };
        Self { logged, first_segments, appended_segments, indexes }
    }

    /// Returns the true claim of `scan` at `version`.
    pub fn evaluate_scan(&self, scan: &RowScan, version: usize) -> Claim {
        let (mut cells, schema) = (Vec::new(), &self.logged.schema);
        self.indexes[version]
            .evaluate(scan, schema, 1 << 30, &mut Scratch::default(), &mut cells)
            .unwrap();
        (scan.clone(), version, cells)
    }

    /// Returns the true claim of `scan` at version 0, and the load that an owner computes for it.
    pub fn measure_scan(&self, scan: &RowScan) -> (Claim, ScanLoad) {
        let (mut cells, mut scratch) = (Vec::new(), Scratch::default());
        let (index, schema) = (&self.indexes[0], &self.logged.schema);
        index.evaluate(scan, schema, 1 << 30, &mut scratch, &mut cells).unwrap();
        let size = ResultSize {
            row_count: self.logged.first_root.row_count,
            read_row_count: scratch.get_read_row_count(),
            cell_count: scratch.get_cell_count(),
            cell_bytes: cells.len() as u64,
        };
        let count_groups = |id, partition: &_| index.bound_group_count(id, partition);
        let count_non_null = |id| index.bound_non_null_count(id);
        (
            (scan.clone(), 0, cells),
            ScanLoad::from_result(scan, schema, size, count_groups, count_non_null),
        )
    }

    /// Returns `claim` after `edit` has changed its cells.
    pub fn edit_cells(
        &self,
        (scan, version, cells): &Claim,
        edit: impl FnOnce(&mut Cells),
    ) -> Claim {
        let codec = CellCodec::new(scan, &self.logged.schema).unwrap();
        let mut cells = codec.decode_cells(cells, u32::MAX.into()).unwrap();
        edit(&mut cells);
        (scan.clone(), *version, codec.encode_cells(&cells))
    }

    pub fn prove_claims(
        &self,
        claims: &[Claim],
        limits: ProverLimits,
    ) -> Result<Vec<u8>, ProveError> {
        self.logged.with_statement(claims, |statement| self.prove_statement(statement, limits))
    }

    pub fn prove_statement(
        &self,
        statement: &Statement,
        limits: ProverLimits,
    ) -> Result<Vec<u8>, ProveError> {
        let layouts =
            self.first_segments.map(|segments| Layout { segments: list_summaries(segments) });
        let sources =
            self.first_segments.map(|list| Vec::from_iter(list.iter().map(|segment| segment as _)));
        let [rows, retractions] = ListKind::ALL
            .map(|list| CommittedRows { layout: &layouts[list], sources: &sources[list] });
        let appended = &Vec::from_iter(self.appended_segments.iter().map(|segment| segment as _));
        let segments = PeriodSegments { first_root: Lists { rows, retractions }, appended };
        prove_statement(statement, segments, limits)
    }

    #[track_caller]
    pub fn assert_certifies(&self, claims: &[Claim]) -> Vec<u8> {
        let certificate = self.prove_claims(claims, ProverLimits::default()).unwrap();
        assert_eq!(self.logged.verify_claims(claims, &certificate), Ok(()));
        certificate
    }
}

fn list_summaries(segments: &[EncodedSegment]) -> Vec<SegmentSummary> {
    segments.iter().map(|segment| segment.summary.clone()).collect()
}

/// Returns rows of the base schema in which only the integer `attribute` has `values`.
pub fn build_rows(attribute: AttributeId, values: impl IntoIterator<Item = i64>) -> RowBatch {
    let value_type = &build_base_schema()[attribute.index()].value_type;
    let column = Column::from_values(value_type, values.into_iter().map(Value::from));
    RowBatch { row_count: column.row_count(), columns: [(attribute, column)].into() }
}

pub fn count_rows(filter: Predicate<AttributeId>) -> RowScan {
    RowScan { filter, groups: Vec::new(), measures: Vec::new(), patients: None }
}
