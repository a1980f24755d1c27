//! The count and the sum of each aggregate in each group.

use std::collections::BTreeMap;

use rust_decimal::Decimal;

use super::expression::Datum;

/// For each group key, the total of each aggregate argument.
pub(super) type Groups = BTreeMap<Vec<Datum>, Vec<Total>>;

/// The count and the sum of the non-NULL values of one aggregate argument.
#[derive(Clone, Copy, Default)]
pub(super) struct Total {
    pub count: u64,
    pub sum: Decimal,
}

/// Adds `totals` to the group with `key`.
pub(super) fn add_group(
    groups: &mut Groups,
    key: Vec<Datum>,
    totals: impl ExactSizeIterator<Item = Total>,
) {
    let sums = groups.entry(key).or_insert_with(|| vec![Total::default(); totals.len()]);
    sums.iter_mut().zip(totals).for_each(|(sum, total)| *sum = *sum + total);
}

impl std::ops::Add for Total {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { count: self.count + other.count, sum: self.sum + other.sum }
    }
}
