//! Maps the segments of a root to the stored rows that they hold.
//!
//! The row list of a root holds, in order, each appended row that is not among the first
//! `purged_count` retractions. Its retraction list holds a copy of the row of each later one. So the
//! sizes in a root and the `rows` file determine every segment.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::hash::Hash;
use vfq_core::ids::AttributeId;
use vfq_core::root::{OwnerRoot, RowCommitment};
use vfq_core::schema::Attribute;
use vfq_row_proof::{
    BlindingKey, EncodedSegment, ListKind, Lists, ProveError, SegmentLocation, encode_segment,
};
use vfq_rows::{RowBatch, RowSource};
use vfq_store::{LoadHistory, Position, StoredRows};

/// The fields of a root that describe its segments.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Commitment {
    pub rows: RowCommitment,
    pub purged_count: u64,
    pub retraction_segment_row_counts: Arc<[u32]>,
}

/// The stored rows without those of the first retractions.
#[derive(Clone)]
pub struct PurgedRows {
    pub rows: StoredRows,
    /// The row indexes of those retractions, ascending.
    pub purged_rows: Arc<[u64]>,
}

/// One list of [`PurgedRows`], indexed like [`SegmentLocation::indexes`].
struct ListSource<'a>(&'a PurgedRows, ListKind);

/// Returns the position of the loads in `root`.
pub fn get_position(root: &OwnerRoot) -> Position {
    Position {
        appended_count: root.count_appended_rows(),
        retracted_count: root.counters.retracted_count,
        rowless_count: LoadHistory::from_root(root).rowless_count,
    }
}

/// Returns the row indexes of the retractions with `numbers`, ascending.
pub fn list_retracted_rows(rows: &StoredRows, numbers: Range<u64>) -> Vec<u64> {
    let mut row_indexes = rows.list_retractions(numbers);
    // The stable sort merges the ascending runs of the loads.
    row_indexes.sort();
    row_indexes
}

impl Commitment {
    /// Returns `None` for a root of format version 1.
    pub fn from_root(root: &OwnerRoot) -> Option<Self> {
        Some(Self {
            rows: root.row_commitment.clone()?,
            purged_count: root.counters.purged_count,
            retraction_segment_row_counts: root.retraction_segment_row_counts.clone(),
        })
    }

    pub fn get_hash(&self) -> Hash {
        self.rows.hash
    }

    /// Returns the counts of appended and of retracted rows.
    pub fn get_position(&self) -> Position {
        let counts =
            self.get_row_counts().map(|counts| counts.iter().copied().map(u64::from).sum::<u64>());
        Position {
            appended_count: self.purged_count + counts.rows,
            retracted_count: self.purged_count + counts.retractions,
            rowless_count: 0,
        }
    }

    /// Returns whether one proof can read the rows of both this commitment and `other`.
    pub fn shares_segments(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(Self::get_row_counts);
        self == other
            || self.purged_count == other.purged_count
                && left.retractions.len() + right.retractions.len() == 0
                && (left.rows.starts_with(right.rows) || right.rows.starts_with(left.rows))
    }

    pub fn count_segments(&self) -> usize {
        self.rows.segment_row_counts.len() + self.retraction_segment_row_counts.len()
    }

    fn get_row_counts(&self) -> Lists<&[u32]> {
        Lists {
            rows: &self.rows.segment_row_counts,
            retractions: &self.retraction_segment_row_counts,
        }
    }
}

impl PurgedRows {
    pub fn new(rows: StoredRows, purged_count: u64) -> Self {
        Self { purged_rows: list_retracted_rows(&rows, 0..purged_count).into(), rows }
    }

    pub fn get_purged_count(&self) -> u64 {
        self.purged_rows.len() as u64
    }

    /// Returns the location of each segment of `commitment`, which must have the same purged rows.
    pub fn locate_commitment(&self, commitment: &Commitment) -> Lists<Vec<SegmentLocation>> {
        let locate_list = |list| {
            let row_counts = commitment.get_row_counts()[list].iter();
            self.locate_segments(list, 0, row_counts.copied().map(u64::from))
        };
        Lists { rows: locate_list(ListKind::Rows), retractions: locate_list(ListKind::Retractions) }
    }

    /// Returns the locations of consecutive segments with `row_counts` from `first_position` on.
    pub fn locate_segments(
        &self,
        list: ListKind,
        mut first_position: u64,
        row_counts: impl IntoIterator<Item = u64>,
    ) -> Vec<SegmentLocation> {
        let find_index = |position| match list {
            ListKind::Rows => find_unpurged_row(&self.purged_rows, position),
            ListKind::Retractions => self.get_purged_count() + position,
        };
        let locate_segment = |row_count: u64| {
            let start = find_index(first_position);
            first_position += row_count;
            let end = if row_count == 0 { start } else { find_index(first_position - 1) + 1 };
            SegmentLocation { list, indexes: start..end, row_count }
        };
        row_counts.into_iter().map(locate_segment).collect()
    }

    pub fn encode_segment(
        &self,
        key: &BlindingKey,
        schema: &[Attribute],
        location: &SegmentLocation,
    ) -> Result<EncodedSegment, ProveError> {
        let key = key.select_purged_count(self.get_purged_count());
        encode_segment(&key, schema, &ListSource(self, location.list), location.clone())
    }
}

impl RowSource for ListSource<'_> {
    fn row_count(&self) -> u64 {
        let position = self.0.rows.get_position();
        match self.1 {
            ListKind::Rows => position.appended_count,
            ListKind::Retractions => position.retracted_count,
        }
    }

    fn scan_rows(
        &self,
        indexes: Range<u64>,
        attributes: Option<&BTreeSet<AttributeId>>,
        visit: &mut dyn FnMut(&RowBatch),
    ) -> io::Result<()> {
        let PurgedRows { rows, purged_rows } = self.0;
        let result = match self.1 {
            ListKind::Rows => rows.read_rows_except(indexes, purged_rows, attributes, visit),
            ListKind::Retractions => {
                rows.read_rows_at(&rows.list_retractions(indexes), attributes, visit)
            }
        };
        result.map_err(io::Error::other)
    }
}

/// Returns the index of the row that has `position` among those not in the ascending `purged_rows`.
fn find_unpurged_row(purged_rows: &[u64], position: u64) -> u64 {
    // `purged_rows[index] - index` unpurged rows precede that purged row.
    let (mut start, mut end) = (0, purged_rows.len());
    while start < end {
        let middle = start.midpoint(end);
        match purged_rows[middle] - middle as u64 <= position {
            true => start = middle + 1,
            false => end = middle,
        }
    }
    position + start as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_each_unpurged_row_for_every_subset_of_ten_rows() {
        for mask in 0..1_u32 << 10 {
            let (purged, kept): (Vec<u64>, Vec<u64>) =
                (0..12).partition(|row| mask >> row & 1 == 1);
            let found = (0..kept.len() as u64).map(|position| find_unpurged_row(&purged, position));
            assert_eq!(Vec::from_iter(found), kept, "purged {purged:?}");
        }
    }
}
