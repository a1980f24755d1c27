//! Positions in an owner's sequence of appends and retractions.

use serde::{Deserialize, Serialize};

/// The cumulative counts at a load boundary. None falls from one load to the next.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Position {
    /// The rows that were ever appended, which is the index of the next row.
    pub appended_count: u64,
    /// The rows that were ever retracted, which is the number of the next retraction.
    pub retracted_count: u64,
    /// The loads and undos that changed no row, except appends without a key, which have no effect.
    pub rowless_count: u64,
}

impl Position {
    /// Returns the position after `appended_count` rows and no retraction.
    pub fn from_appended_count(appended_count: u64) -> Self {
        Self { appended_count, ..Self::default() }
    }

    /// Returns the number of live rows.
    pub fn count_live_rows(self) -> u64 {
        self.appended_count.saturating_sub(self.retracted_count)
    }

    /// Returns the number of appends, retractions and rowless loads, which orders the positions of one owner.
    pub fn count_changes(self) -> u64 {
        self.appended_count.saturating_add(self.retracted_count).saturating_add(self.rowless_count)
    }

    /// Returns whether all counts are at least those of `other`.
    pub fn covers(self, other: Self) -> bool {
        self.appended_count >= other.appended_count
            && self.retracted_count >= other.retracted_count
            && self.rowless_count >= other.rowless_count
    }
}
