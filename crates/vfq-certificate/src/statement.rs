//! What a certificate proves.

use std::collections::BTreeMap;
use std::sync::Arc;

use vfq_core::hash::{Hash, hash_value};
use vfq_row_proof::row_sum::AppendedSegment;
use vfq_row_proof::{ListKind, RootContext};

use crate::error::StatementError;
use crate::scan::PreparedScan;
use crate::sections::{MAX_VALUE_COUNT, Section, divide_results};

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
    pub(crate) period: u64,
    pub(crate) first_root: RootContext,
    pub(crate) appended: &'a [AppendedSegment],
    /// For each version, the number of live rows.
    row_counts: Vec<u64>,
    /// The results by version and digest.
    results: BTreeMap<(usize, Hash), ScanResult<'a>>,
    /// [`MAX_VALUE_COUNT`], except in tests.
    pub(crate) max_value_count: usize,
}

impl<'a> Statement<'a> {
    /// Starts a statement without results. `period` identifies it among the owner's, for example by
    /// the first index of its log range. `appended` has the segments that the owner's
    /// transitions appended after `first_root`, as logged: later merges and compactions are
    /// ignored. A transition that clears must start another statement.
    pub fn new(period: u64, first_root: RootContext, appended: &'a [AppendedSegment]) -> Self {
        let mut row_counts = vec![first_root.row_count];
        for (version, (list, segment)) in appended.iter().enumerate() {
            row_counts.push(match list {
                ListKind::Rows => row_counts[version].saturating_add(segment.row_count),
                ListKind::Retractions => row_counts[version].saturating_sub(segment.row_count),
            });
        }
        Self {
            period,
            first_root,
            appended,
            row_counts,
            results: BTreeMap::new(),
            max_value_count: MAX_VALUE_COUNT,
        }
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

    /// Returns the number of live rows at `version`.
    pub(crate) fn get_row_count(&self, version: usize) -> u64 {
        self.row_counts[version]
    }

    /// A result at a version without rows must have no cells, and needs no argument.
    pub(crate) fn list_sections(&self) -> Result<Vec<Section<'_>>, StatementError> {
        let mut results = Vec::new();
        for (&(version, result_digest), &result) in &self.results {
            if self.row_counts[version] > 0 {
                results.push((result_digest, result));
            } else {
                let cells = result.scan.shape.codec.decode_cells(result.cells, 0);
                cells.map_err(|source| StatementError::InvalidCells { result_digest, source })?;
            }
        }
        divide_results(self, &results, self.max_value_count)
    }
}
