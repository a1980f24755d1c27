//! What a certificate proves, and its division into sections.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use vfq_core::base_schema::{
    AGE, CARE_SETTING, DIAGNOSIS_CODE, DRUG_CODE, PAYER, SERVICE_DATE, SEX,
};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::AttributeId;
use vfq_row_proof::row_sum::{ColumnFormat, RowScope};
use vfq_row_proof::{RootContext, SegmentSummary};

use crate::coverage::MAX_COLUMN_COUNT;
use crate::error::StatementError;
use crate::scan::PreparedScan;

/// The most distinct versions in a section. The prover's memory grows with their square.
const MAX_VERSION_COUNT: usize = 1_023;
/// The columns that the sumcheck binds first. Unbound conditions spare the prover rows, so the
/// codes come late. All other columns follow in ascending order.
const LEADING_COLUMNS: [AttributeId; 7] =
    [SEX, CARE_SETTING, PAYER, AGE, SERVICE_DATE, DRUG_CODE, DIAGNOSIS_CODE];

/// An owner's claim that `cells` are the result of `scan` at `version`.
#[derive(Clone, Copy)]
pub struct ScanResult<'a> {
    /// The scan.
    pub scan: &'a Arc<PreparedScan>,
    /// The number of the period's appended segments that the result's root includes.
    pub version: usize,
    /// The cells, as `CellCodec` encodes them and the owner signed them.
    pub cells: &'a [u8],
}

/// The results of one owner in one period. Their order and repetitions do not matter.
pub struct Statement<'a> {
    period: u64,
    first_root: RootContext,
    appended: &'a [SegmentSummary],
    /// For each version, the number of live rows.
    row_counts: Vec<u64>,
    /// The results by version and digest.
    results: BTreeMap<(usize, Hash), ScanResult<'a>>,
}

/// The results that one argument proves.
pub(crate) struct Section<'a> {
    pub statement: &'a Statement<'a>,
    /// The results with their digests, ascending by version and digest.
    pub results: Vec<(Hash, ScanResult<'a>)>,
    /// The distinct versions of `results`, ascending.
    pub versions: Vec<usize>,
    formats: BTreeMap<AttributeId, &'a ColumnFormat>,
    column_groups: BTreeSet<u32>,
}

impl<'a> Statement<'a> {
    /// Starts a statement without results. `period` identifies it among the owner's, for example by
    /// the first index of its log range. `appended` has the row segments that the owner's
    /// transitions appended after `first_root`, as logged: later merges and compactions are
    /// ignored. A transition that retracts or clears must start another period.
    pub fn new(period: u64, first_root: RootContext, appended: &'a [SegmentSummary]) -> Self {
        let mut row_counts = vec![first_root.row_count];
        for (version, segment) in appended.iter().enumerate() {
            row_counts.push(row_counts[version].saturating_add(segment.row_count));
        }
        Self { period, first_root, appended, row_counts, results: BTreeMap::new() }
    }

    /// Adds `result`, and returns the digest by which errors name it.
    pub fn add_result(&mut self, result: ScanResult<'a>) -> Result<Hash, StatementError> {
        let (ScanResult { scan, version, cells }, appended_count) = (result, self.appended.len());
        if version > appended_count {
            return Err(StatementError::UnknownVersion { version, appended_count });
        }
        let digest = hash_value("vfq/certificate/result/v1", &(scan.digest, version, cells));
        self.results.insert((version, digest), result);
        Ok(digest)
    }

    /// Returns the number of distinct results.
    pub fn result_count(&self) -> usize {
        self.results.len()
    }

    /// Adds each result to the first section that has room for its columns and its version.
    /// A result at a version without rows must have no cells, and needs no argument.
    pub(crate) fn list_sections(&self) -> Result<Vec<Section<'_>>, StatementError> {
        let mut sections = Vec::<Section>::new();
        for (&(version, result_digest), &result) in &self.results {
            if self.row_counts[version] == 0 {
                let cells = result.scan.shape.codec.decode_cells(result.cells, 0);
                cells.map_err(|source| StatementError::InvalidCells { result_digest, source })?;
                continue;
            }
            let index = sections.iter().position(|section| section.has_room(&result));
            let index = index.unwrap_or_else(|| {
                let (results, versions, formats, column_groups) = Default::default();
                sections.push(Section {
                    statement: self,
                    results,
                    versions,
                    formats,
                    column_groups,
                });
                sections.len() - 1
            });
            sections[index].add_result(result_digest, result);
        }
        Ok(sections)
    }
}

impl<'a> Section<'a> {
    fn has_room(&self, result: &ScanResult) -> bool {
        let columns = result.scan.columns.iter();
        let new_columns =
            columns.filter(|column| !self.formats.contains_key(&column.format.attribute));
        self.formats.len() + new_columns.count() <= MAX_COLUMN_COUNT
            && (self.versions.len() < MAX_VERSION_COUNT
                || self.versions.last() == Some(&result.version))
    }

    fn add_result(&mut self, digest: Hash, result: ScanResult<'a>) {
        for format in result.scan.columns.iter().map(|column| &column.format) {
            if self.formats.insert(format.attribute, format).is_none() {
                self.column_groups.insert(format.column_group);
            }
        }
        if self.versions.last() != Some(&result.version) {
            self.versions.push(result.version);
        }
        self.results.push((digest, result));
    }

    pub fn get_scope(&self) -> RowScope<'_> {
        let Statement { first_root, appended, .. } = self.statement;
        RowScope { root: first_root, appended, column_groups: &self.column_groups }
    }

    /// Returns the number of live rows at `version`.
    pub fn get_row_count(&self, version: usize) -> u64 {
        self.statement.row_counts[version]
    }

    /// Returns the columns in the order in which the sumcheck binds them.
    pub fn list_formats(&self) -> Vec<&'a ColumnFormat> {
        let mut formats = Vec::from_iter(self.formats.values().copied());
        formats.sort_by_key(|format| {
            let index = LEADING_COLUMNS.iter().position(|&leading| leading == format.attribute);
            index.unwrap_or(LEADING_COLUMNS.len())
        });
        formats
    }

    /// Returns the hash that fixes the rows and the cells before any weight is drawn.
    pub fn compute_seed(&self, opening_digest: Hash) -> Hash {
        let digests = Vec::from_iter(self.results.iter().map(|(digest, _)| digest));
        hash_value("vfq/certificate/section/v1", &(self.statement.period, opening_digest, digests))
    }
}
