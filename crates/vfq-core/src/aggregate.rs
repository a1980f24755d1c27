//! The counts and sums that every cell and result group carries.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

/// The totals of a set of rows.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aggregate {
    /// The number of rows.
    pub count: u64,
    /// One total for each measure of the scan, in the scan's order.
    pub measures: SmallVec<[MeasureTotal; 2]>,
}

/// The total of one numeric attribute over a set of rows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeasureTotal {
    /// The number of rows in which the attribute is not NULL.
    pub non_null_count: u64,
    /// The sum of the stored integers.
    pub sum: i128,
}

impl Aggregate {
    /// The totals of no rows.
    pub fn zero(measure_count: usize) -> Self {
        Self { count: 0, measures: smallvec![MeasureTotal::default(); measure_count] }
    }

    /// Returns the sum, or `None` on overflow or if the measure counts differ.
    pub fn checked_add(&self, other: &Self) -> Option<Self> {
        if self.measures.len() != other.measures.len() {
            return None;
        }
        let pairs = self.measures.iter().zip(&other.measures);
        let measures =
            pairs.map(|(left, right)| left.checked_add(*right)).collect::<Option<_>>()?;
        Some(Self { count: self.count.checked_add(other.count)?, measures })
    }
}

impl MeasureTotal {
    /// Returns the sum, or `None` on overflow.
    pub fn checked_add(self, other: Self) -> Option<Self> {
        Some(Self {
            non_null_count: self.non_null_count.checked_add(other.non_null_count)?,
            sum: self.sum.checked_add(other.sum)?,
        })
    }
}
