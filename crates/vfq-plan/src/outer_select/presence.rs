//! What it reveals that a row is in a result, or that it is not.
//!
//! A row that a test of its values has rejected stays in the evaluation as an absent row. So it
//! masks the aggregates that it would have been part of, and no others.

use vfq_core::predicate::Predicate;

use crate::query::HavingColumn;
use crate::record_counts::{TermTraces, find_greatest_count, find_least_count};
use crate::term_values::{TermError, TermValues};

#[derive(Clone, Copy)]
pub struct Presence {
    pub is_present: bool,
    /// The [`TermTraces::count_test`] of the conditions that explain `is_present`.
    pub test_count: u64,
}

impl Presence {
    /// That of a row which nothing has tested.
    pub const CERTAIN: Self = Self { is_present: true, test_count: 0 };

    /// Returns whether the row adds a value or a test to any later result.
    pub fn is_relevant(self) -> bool {
        self.is_present || self.test_count > 0
    }

    /// Returns the presence of `row` once `condition` has filtered it.
    pub fn apply_condition(
        self,
        row: &impl TermTraces,
        condition: &Predicate<HavingColumn>,
    ) -> Result<Self, TermError> {
        let outcome = row.get_values().evaluate_condition(condition);
        let counts = [self.test_count, row.count_test(condition)];
        let (is_present, test_count) = match (self.is_present, outcome) {
            (true, Ok(true)) => (true, find_least_count(counts)),
            (true, Ok(false)) => (false, counts[1]),
            (true, Err(error)) => return Err(error),
            (false, Ok(false)) => (false, find_greatest_count(counts)),
            (false, _) => (false, counts[0]),
        };
        Ok(Self { is_present, test_count })
    }

    /// Applies `LIMIT` and `OFFSET`, under which each row can displace any other. `test_count` is
    /// the least of all rows.
    pub fn apply_limit(self, is_in_range: bool, test_count: u64) -> Self {
        Self { is_present: self.is_present && is_in_range, test_count }
    }
}
