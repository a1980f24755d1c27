//! The aggregate of a node within one owner's tree.

use std::array;
use std::ops::{Add, Sub};

use super::FormatError;
use super::bits::{BitReader, count_bits, decode_zigzag};
use crate::view::{MAX_MEASURES, View};

/// The least order of a gamma code that can hold any 64-bit value.
const MIN_SUM_ORDER: u32 = 8;

/// The *fields* of an aggregate: the row count, then each measure's non-null count and sum.
///
/// Unused fields are zero. Arithmetic wraps, which is exact for totals that pass
/// [`Totals::check`]: the schema's limits keep every sum of one owner's rows within an `i64`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Totals(pub [i64; 1 + 2 * MAX_MEASURES]);

impl Totals {
    /// The totals whose leading fields are `fields`.
    #[inline]
    pub fn from_fields(fields: &[i64]) -> Self {
        Self(array::from_fn(|index| fields.get(index).copied().unwrap_or(0)))
    }

    /// Returns the number of rows.
    #[inline]
    pub fn count(&self) -> i64 {
        self.0[0]
    }

    /// Returns the non-null count and the sum of the measure with `index`.
    #[inline]
    pub fn get_measure(&self, index: usize) -> (i64, i64) {
        (self.0[1 + 2 * index], self.0[2 + 2 * index])
    }

    /// Replaces the non-null count and the sum of the measure with `index`.
    #[inline]
    pub fn set_measure(&mut self, index: usize, non_null_count: i64, sum: i64) {
        (self.0[1 + 2 * index], self.0[2 + 2 * index]) = (non_null_count, sum);
    }

    /// Checks that at most `max_count` rows of `view` can have these totals.
    ///
    /// `max_count` must not exceed [`MAX_ROW_COUNT`](crate::schema::MAX_ROW_COUNT).
    #[inline]
    pub fn check(&self, view: &View, max_count: i64) -> Result<(), FormatError> {
        if !(0..=max_count).contains(&self.count()) {
            return Err(FormatError::InvalidCount(self.count()));
        }
        for (index, &range) in view.measure_ranges.iter().enumerate() {
            let (non_null_count, sum) = self.get_measure(index);
            if !is_valid_measure(self.count(), non_null_count, sum, range) {
                return Err(FormatError::InvalidMeasure(index));
            }
        }
        Ok(())
    }

    /// Reads the rest of an inner record: the totals of the left child of a node with these valid
    /// totals. The right child's are the difference, and both are checked.
    #[inline(always)]
    pub fn read_part(
        &self,
        reader: &mut BitReader,
        measure_ranges: &[(i64, i64)],
    ) -> Result<Self, FormatError> {
        let mut left = Self::default();
        left.0[0] = reader.read_bounded(self.count() as u64) as i64;
        if left.count() > self.count() {
            return Err(FormatError::InvalidCount(left.count()));
        }
        for index in 0..MAX_MEASURES {
            // A loop of constant length unrolls, which keeps the totals in registers.
            let Some(&range) = measure_ranges.get(index) else { break };
            let (min, spread) = self.bound_non_null_count(index, left.count());
            let non_null_count = min + reader.read_bounded(spread) as i64;
            let sum = match self.infer_sum(index, non_null_count) {
                Some(sum) => sum,
                None => decode_zigzag(reader.read_gamma(self.choose_sum_order(index))),
            };
            left.set_measure(index, non_null_count, sum);
            let (whole, right_count) = (self.get_measure(index), self.count() - left.count());
            if !is_valid_measure(left.count(), non_null_count, sum, range)
                || !is_valid_measure(
                    right_count,
                    whole.0 - non_null_count,
                    whole.1.wrapping_sub(sum),
                    range,
                )
            {
                return Err(FormatError::InvalidMeasure(index));
            }
        }
        Ok(left)
    }

    /// Returns the least non-null count of `part_count` of the rows, and how much more it can be.
    #[inline]
    pub(super) fn bound_non_null_count(&self, index: usize, part_count: i64) -> (i64, u64) {
        let non_null_count = self.get_measure(index).0;
        let min = part_count.wrapping_sub(self.count().wrapping_sub(non_null_count)).max(0);
        (min, non_null_count.min(part_count).wrapping_sub(min) as u64)
    }

    /// Returns the sum of a part that has none or all of the non-null values.
    #[inline]
    pub(super) fn infer_sum(&self, index: usize, part_non_null_count: i64) -> Option<i64> {
        let (non_null_count, sum) = self.get_measure(index);
        match part_non_null_count {
            0 => Some(0),
            _ => (part_non_null_count == non_null_count).then_some(sum),
        }
    }

    #[inline]
    pub(super) fn choose_sum_order(&self, index: usize) -> u32 {
        count_bits(self.get_measure(index).1.unsigned_abs()).max(MIN_SUM_ORDER)
    }
}

/// Returns whether `count` rows can have `non_null_count` values within `range` that total `sum`.
///
/// `count` must not exceed `MAX_ROW_COUNT`, so that the products cannot overflow.
#[inline]
pub(super) fn is_valid_measure(
    count: i64,
    non_null_count: i64,
    sum: i64,
    (min, max): (i64, i64),
) -> bool {
    (0..=count).contains(&non_null_count)
        && (non_null_count * min..=non_null_count * max).contains(&sum)
}

impl Add for Totals {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(array::from_fn(|index| self.0[index].wrapping_add(other.0[index])))
    }
}

impl Sub for Totals {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self(array::from_fn(|index| self.0[index].wrapping_sub(other.0[index])))
    }
}
