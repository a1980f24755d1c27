//! Row sums: the scan argument for one weighted sum over the rows of a root and of the segments
//! appended since, less their retractions. Certificates reduce their results to such a sum. This
//! module also exports the keys and the arithmetic that they share with row proofs.

use std::collections::BTreeSet;

use curve25519_dalek::RistrettoPoint;
use serde::{Deserialize, Serialize};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::root::MAX_SEGMENT_COUNT;

use crate::argument::circuit::{Circuit, Formula, Leaf, Step};
pub use crate::argument::equation::decode_point;
use crate::argument::lookup::Column;
pub use crate::argument::transcript::Transcript;
use crate::chunk_tree::{ChunkHeader, PrunedTree, check_overlaps};
pub use crate::column::{ColumnFormat, Key, KeySet, count_thresholds, list_formats, list_slots};
use crate::error::{Result, VerifyError, require};
pub use crate::field::{ONE, Scalar, ZERO, build_eq_table, encode_scalar, sample_scalar};
use crate::generators::{BLINDING_INDEX, GENERATORS};
pub use crate::generators::{EncodedPoint, sum_multiples};
use crate::layout::{Layout, ListKind, Lists, MAX_GROUP_COUNT, RootContext, SegmentSummary};
use crate::marks::{LIVE, MarkChallenges};
#[cfg(feature = "prover")]
pub use crate::prover::{LiveRows, RowSumProver};
pub use crate::scan_plan::list_exponents;
use crate::scan_proof::Statement;

/// A segment that a transition has appended to a list.
pub type AppendedSegment = (ListKind, SegmentSummary);

/// The least and the greatest mark of the rows of a segment.
pub(crate) type MarkRange = [u8; 2];

/// The rows and the column groups that a sum reads.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct RowScope<'a> {
    /// An admitted root. Its rows have version 0.
    pub root: &'a RootContext,
    /// The segments appended since, as logged. The one at index `i` has version `i + 1`.
    pub appended: &'a [AppendedSegment],
    /// The column groups of the sum's attributes. Those that no segment lists are not opened.
    pub column_groups: &'a BTreeSet<u32>,
}

/// The commitments to every chunk of a [`RowScope`], and to their marks if it has a retraction.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RowOpening {
    pub(crate) trees: Lists<Vec<PrunedTree>>,
    pub(crate) appended_trees: Vec<PrunedTree>,
    /// In the order of chunks: the root's rows, the appended segments, and the root's retractions.
    pub(crate) marks: Vec<EncodedPoint>,
}

/// A [`RowOpening`] that matches its scope.
pub struct OpenedRows {
    digest: Hash,
    column_groups: Vec<u32>,
    headers: Vec<ChunkHeader>,
    /// The version of each of `headers`.
    versions: Vec<usize>,
    marks: Vec<EncodedPoint>,
    max_mark: u8,
}

/// The sum, over rows, of the product of the version's weight, each column's piece weight, and
/// `row_weight` plus each column's measure terms, less that sum over retractions.
pub struct RowSum {
    /// Must bind [`OpenedRows::get_digest`], the other fields, and the claimed value of the sum.
    pub seed: Hash,
    /// The weight of each version, from 0 to the number of appended segments.
    pub version_weights: Vec<Scalar>,
    /// The constant of the last factor.
    pub row_weight: Scalar,
    /// Distinct columns, whose groups must be opened.
    pub columns: Vec<WeightedColumn>,
}

/// The factors of a [`RowSum`] on one column.
pub struct WeightedColumn {
    /// The column.
    pub format: ColumnFormat,
    /// The least key of each piece, strictly ascending from 0.
    pub piece_starts: Vec<Key>,
    /// The weight of each piece.
    pub piece_weights: Vec<Scalar>,
    /// The weights of `[key != 0]` and of the key. With them, piece 1 must start at key 1.
    pub measure_weights: Option<[Scalar; 2]>,
}

/// Returns `value G[0] + blinding H`, the form of the commitment to a sum.
pub fn commit_value(value: Scalar, blinding: Scalar) -> RistrettoPoint {
    sum_multiples([(value, &GENERATORS[0]), (blinding, &GENERATORS[BLINDING_INDEX])])
}

impl RowScope<'_> {
    /// Returns the marks of the root's lists, and of each appended segment.
    ///
    /// The runs of appended retraction segments have the marks 1, 2, ..., from the last run, and any
    /// retractions of the root the next. A row is live or has the mark of a run that follows it. If
    /// a retraction cancelled a later row, the versions between them would count -1 of that row.
    pub(crate) fn list_mark_ranges(
        &self,
        has_pending_retractions: bool,
    ) -> Result<(Lists<MarkRange>, Vec<MarkRange>)> {
        let (mut ranges, mut mark) = (Vec::new(), LIVE);
        for run in self.appended.chunk_by(|left, right| left.0 == right.0).rev() {
            let is_retraction = run[0].0 == ListKind::Retractions;
            mark += u8::from(is_retraction);
            require(mark < u8::MAX, "over 254 runs of retractions are appended")?;
            ranges
                .resize(ranges.len() + run.len(), [if is_retraction { mark } else { LIVE }, mark]);
        }
        ranges.reverse();
        mark += u8::from(has_pending_retractions);
        Ok((Lists { rows: [LIVE, mark], retractions: [mark; 2] }, ranges))
    }

    /// Returns the groups to open, given each segment's. A row equals a retraction only if the
    /// words of all groups are equal.
    pub(crate) fn select_groups<'a>(
        &self,
        segment_groups: impl Iterator<Item = &'a Vec<u32>>,
        has_retractions: bool,
    ) -> Result<Vec<u32>> {
        let mut groups = BTreeSet::from_iter(segment_groups.flatten().copied());
        groups.retain(|group| has_retractions || self.column_groups.contains(group));
        require(groups.len() <= MAX_GROUP_COUNT, "the segments exceed MAX_GROUP_COUNT")?;
        Ok(Vec::from_iter(groups))
    }
}

impl OpenedRows {
    /// Checks that `opening` has every chunk of `scope`.
    pub fn new(scope: RowScope, opening: &RowOpening) -> Result<Self, VerifyError> {
        let RowOpening { trees: Lists { rows, retractions }, appended_trees, marks } = opening;
        require(
            rows.len() + retractions.len() <= MAX_SEGMENT_COUNT,
            "it has more segments than a root may have",
        )?;
        if appended_trees.len() != scope.appended.len() {
            return Err(VerifyError::CommitmentMismatch);
        }
        let (root_ranges, appended_ranges) = scope.list_mark_ranges(!retractions.is_empty())?;
        let max_mark = root_ranges.rows[1];
        let all_trees = rows.iter().chain(appended_trees).chain(retractions);
        let segment_groups = all_trees.map(|tree| &tree.column_groups);
        let column_groups = scope.select_groups(segment_groups, max_mark != LIVE)?;
        let (mut headers, mut versions) = (Vec::new(), Vec::new());
        let mut open_trees = |trees: &[PrunedTree], list, mark_range, version| {
            let mut segments = Vec::new();
            for tree in trees {
                let (summary, opened) = tree.open_chunks(&column_groups, &|_| true)?;
                check_overlaps(&summary, &opened)?;
                for mut header in opened {
                    (header.list, header.mark_range) = (list, Some(mark_range));
                    headers.push(header);
                    versions.push(version);
                }
                segments.push(summary);
            }
            Result::<_>::Ok(Layout { segments })
        };
        let row_layout = open_trees(rows, ListKind::Rows, root_ranges.rows, 0)?;
        for (index, (list, summary)) in scope.appended.iter().enumerate() {
            let trees = &appended_trees[index..=index];
            if open_trees(trees, *list, appended_ranges[index], index + 1)?.segments[0] != *summary
            {
                return Err(VerifyError::CommitmentMismatch);
            }
        }
        let retraction_layout =
            open_trees(retractions, ListKind::Retractions, root_ranges.retractions, 0)?;
        Lists { rows: row_layout, retractions: retraction_layout }.check_context(scope.root)?;
        require(
            marks.len() == if max_mark == LIVE { 0 } else { headers.len() },
            "it needs the marks of each chunk exactly if it has a retraction",
        )?;
        let digest = hash_value("vfq/row-proof/opening/v2", &(scope, opening));
        Ok(Self { digest, column_groups, headers, versions, marks: marks.clone(), max_mark })
    }

    /// Returns the hash of the scope and the opening, which fixes the live rows.
    pub fn get_digest(&self) -> Hash {
        self.digest
    }

    /// Returns whether `column_group` is opened. Any other group of the scope is NULL in all rows.
    pub fn is_opened(&self, column_group: u32) -> bool {
        self.column_groups.binary_search(&column_group).is_ok()
    }

    /// Verifies `arguments`, and returns a commitment that the caller must compare with the claim
    /// in `sum.seed`. If a retraction cancels no equal, earlier row, it commits to a random value.
    pub fn verify_sum(
        &self,
        sum: RowSum,
        arguments: &[&[u8]],
    ) -> Result<RistrettoPoint, VerifyError> {
        let (equation, total) = self.build_statement(sum).read_arguments(arguments, 1)?;
        equation.verify().map(|()| total)
    }

    pub(crate) fn get_list_and_version(&self, chunk: usize) -> (ListKind, usize) {
        (self.headers[chunk].list, self.versions[chunk])
    }

    pub(crate) fn build_statement(&self, sum: RowSum) -> Statement {
        let (mut columns, mut factors, mut measure_leaf) =
            (Vec::new(), Vec::new(), Leaf::default());
        for (column, weighted) in sum.columns.into_iter().enumerate() {
            let WeightedColumn { format, piece_starts, piece_weights, measure_weights } = weighted;
            let group_index = self.column_groups.binary_search(&format.column_group);
            let base = Column::new(group_index.expect("the column's group is opened"), format);
            if let Some([count_weight, key_weight]) = measure_weights {
                // The steps of the first measure also hold the constant.
                let constant = if measure_leaf.steps.is_empty() { sum.row_weight } else { ZERO };
                measure_leaf.steps.extend([
                    Step { column, pieces: 0..1, value: constant },
                    Step { column, pieces: 1..piece_starts.len(), value: constant + count_weight },
                ]);
                measure_leaf.slot_weights.push((base.first_slot, key_weight));
            }
            let create_step = |(piece, value)| Step { column, pieces: piece..piece + 1, value };
            let steps = piece_weights.into_iter().enumerate().map(create_step).collect();
            factors.push(Formula::Leaf(Leaf { steps, slot_weights: Vec::new() }));
            columns.push(Column { piece_starts, ..base });
        }
        let output_weight = if measure_leaf.steps.is_empty() { sum.row_weight } else { ONE };
        factors.extend((!measure_leaf.steps.is_empty()).then_some(Formula::Leaf(measure_leaf)));
        let marks = (!self.marks.is_empty()).then(|| {
            let mut transcript = Transcript::new(sum.seed, None);
            let challenges = MarkChallenges::draw(&mut transcript, self.column_groups.len());
            columns.push(challenges.build_range_column(self.max_mark));
            (self.marks.clone(), challenges)
        });
        factors.push(Formula::One);
        let mut headers = self.headers.clone();
        for (header, &version) in headers.iter_mut().zip(&self.versions) {
            let weight = sum.version_weights[version];
            header.weight = if header.list == ListKind::Rows { weight } else { -weight };
        }
        let outputs = vec![(output_weight, Formula::from_factors(factors, false))];
        let (circuit, groups) = (Circuit { columns, outputs }, self.column_groups.clone());
        Statement::from_circuit(circuit, sum.seed, groups, headers, marks)
    }
}
