//! How much of the network an answer covers.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use vfq_core::entry::OwnerEnrollment;
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::state::RegistryState;

use super::Exclusion;

/// The coverage below which an answer is refused.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct CoveragePolicy {
    /// The least fraction of owners, and of rows, from 0 to 1.
    pub min_coverage: f64,
    /// The owners of which those fractions are taken.
    pub scope: CoverageScope,
}

/// The denominator of coverage. Revoked owners are never part of it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CoverageScope {
    /// The owners that the statement's conditions on owner columns select.
    #[default]
    All,
    /// Those of them that hold every attribute that is read.
    Holders,
}

/// A number of owners, and of their live rows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct OwnerTotals {
    /// The number of owners.
    pub owner_count: u64,
    /// The sum of their roots' `row_count`.
    pub row_count: u64,
}

/// The included owners' share of the owners in scope.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct Coverage {
    /// The fraction of owners, or 1 if the statement selects none.
    pub owners: f64,
    /// The fraction of rows: 0 if every owner is excluded, or else 1 if no row is in scope.
    pub rows: f64,
    /// The numerators.
    #[serde(skip)]
    pub included: OwnerTotals,
    /// The denominators.
    #[serde(skip)]
    pub in_scope: OwnerTotals,
}

/// The owners that one statement selects, divided into included and excluded ones.
#[derive(Debug, Clone, PartialEq)]
pub struct CoverageReport {
    /// The owners whose rows the result counts, ascending.
    pub included: Vec<OwnerId>,
    /// The other owners, ascending.
    pub excluded: Vec<Exclusion>,
    /// The overall coverage.
    pub coverage: Coverage,
}

impl CoveragePolicy {
    /// Returns whether both fractions of `coverage` reach the threshold. No threshold admits an
    /// answer from which every owner is excluded, whose counts would all be 0.
    pub fn is_met_by(&self, coverage: &Coverage) -> bool {
        coverage.owners > 0.0
            && coverage.owners >= self.min_coverage
            && coverage.rows >= self.min_coverage
    }
}

impl Coverage {
    /// Adds up the owners in scope, each given as its row count and whether it is included.
    pub(super) fn compute(owners: impl IntoIterator<Item = (u64, bool)>) -> Self {
        let (mut included, mut in_scope) = (OwnerTotals::default(), OwnerTotals::default());
        for (row_count, is_included) in owners {
            in_scope.add_owner(row_count);
            if is_included {
                included.add_owner(row_count);
            }
        }
        let divide = |part, whole| if whole == 0 { 1.0 } else { part as f64 / whole as f64 };
        let owners = divide(included.owner_count, in_scope.owner_count);
        Self { owners, rows: divide(included.row_count, in_scope.row_count), included, in_scope }
    }
}

/// Percentages are rounded down, so that 100% means all.
impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [owners, rows] =
            [self.owners, self.rows].map(|fraction| (fraction * 1000.0 + 1e-9).floor() / 10.0);
        let (included, total) = (self.included.owner_count, self.in_scope.owner_count);
        write!(formatter, "{included} of {total} owners ({owners:.1}%), {rows:.1}% of rows")
    }
}

impl OwnerTotals {
    fn add_owner(&mut self, row_count: u64) {
        self.owner_count += 1;
        self.row_count = self.row_count.saturating_add(row_count);
    }
}

impl CoverageReport {
    /// Returns the most that the excluded owners could add to any count: their logged rows.
    pub fn count_excluded_rows(&self) -> u64 {
        self.excluded.iter().fold(0, |total, exclusion| total.saturating_add(exclusion.row_count))
    }

    /// Returns an upper bound on the live rows of included owners that predate `attribute`, and so
    /// hold NULL in it.
    pub fn count_predating_rows(&self, state: &RegistryState, attribute: AttributeId) -> u64 {
        let records = self.included.iter().filter_map(|&owner| state.get_owner(owner));
        records.filter_map(|record| record.count_predating_rows(attribute)).sum()
    }

    /// Returns the coverage of each group of owners that have the same key, such as a region.
    pub fn compute_coverage_by(
        &self,
        state: &RegistryState,
        get_key: impl Fn(&OwnerEnrollment) -> &str,
    ) -> BTreeMap<String, Coverage> {
        let included = self.included.iter().map(|&owner| (owner, None));
        let excluded = self.excluded.iter().filter(|exclusion| exclusion.is_in_scope);
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        let excluded = excluded.map(|exclusion| (exclusion.owner, Some(exclusion.row_count)));
        for (owner, excluded_row_count) in included.chain(excluded) {
            if let Some(record) = state.get_owner(owner) {
                let group = groups.entry(get_key(&record.enrollment.body)).or_default();
                let row_count = excluded_row_count.unwrap_or(record.row_count());
                group.push((row_count, excluded_row_count.is_none()));
            }
        }
        groups
            .into_iter()
            .map(|(key, owners)| (key.to_owned(), Coverage::compute(owners)))
            .collect()
    }
}
