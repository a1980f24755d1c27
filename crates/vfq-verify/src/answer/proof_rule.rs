//! The rule that decides which contributions an answer may count only with a row proof.
//!
//! With `max_unproved_share` of 0.05, that is a contribution that adds more than 5% of the other
//! owners' total, and more than [`MAX_UNPROVED_RECORDS`] records, to a deciding cell or to the
//! total count of a scan. `docs/trust-model.md` states the whole rule.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use vfq_core::row_scan::GroupSummary;
use vfq_core::scan::GroupKey;

use super::scan_summary::ScanSummary;

/// The `max_unproved_share` at which every included owner needs a row proof.
pub const PROVE_ALL: f64 = 0.0;
/// The `max_unproved_share` at which no owner needs a row proof.
pub const PROVE_NONE: f64 = 1.0;
/// An owner may add this many records to any cell without a row proof.
pub const MAX_UNPROVED_RECORDS: u64 = 25;

/// The rule for one scan.
pub(super) struct ProofRule<'a> {
    max_unproved_share: f64,
    max_unproved_records: u64,
    /// The deciding cell of each group that has one.
    cell_indexes: BTreeMap<&'a GroupKey, usize>,
    /// The totals of all included owners in each deciding cell.
    cells: BTreeMap<usize, Magnitudes>,
    /// The sum of `cells`.
    returned_total: Magnitudes,
    /// The count of all groups, deciding or not.
    total_count: u64,
}

/// A count, and for each measure a count of values and an absolute sum.
#[derive(Default)]
struct Magnitudes {
    count: f64,
    measures: SmallVec<[(f64, f64); 2]>,
}

impl<'a> ProofRule<'a> {
    /// `summary` is of all included owners, and `cell_indexes` has an entry for each of its groups.
    pub fn new(
        summary: &'a ScanSummary,
        cell_indexes: &[Option<usize>],
        max_unproved_share: f64,
    ) -> Self {
        let (mut cells, mut returned_total) =
            (BTreeMap::<_, Magnitudes>::new(), Magnitudes::default());
        let returned = summary.groups.iter().zip(cell_indexes);
        let returned = returned.filter_map(|((key, group), &index)| Some((key, group, index?)));
        for (_, group, index) in returned.clone() {
            returned_total.add_totals(group);
            cells.entry(index).or_default().add_totals(group);
        }
        let cell_indexes = returned.map(|(key, _, index)| (key, index)).collect();
        Self {
            max_unproved_share,
            max_unproved_records: MAX_UNPROVED_RECORDS,
            cell_indexes,
            cells,
            returned_total,
            total_count: summary.count_records(),
        }
    }

    /// Returns the rule for the records that have a minimum or a maximum, if the scan has any. One
    /// false record can set such a value, so no number of records is exempt.
    pub fn for_extremes(
        summary: &'a ScanSummary,
        extreme_indexes: &[Option<usize>],
        max_unproved_share: f64,
    ) -> Option<Self> {
        (extreme_indexes.iter().any(Option::is_some)).then(|| Self {
            max_unproved_records: 0,
            ..Self::new(summary, extreme_indexes, max_unproved_share)
        })
    }

    /// Returns false only if none of the included owners in `summary` needs a proof. For a single
    /// owner, returns whether it does.
    pub fn may_require_proof(&self, summary: &ScanSummary) -> bool {
        self.is_large_total(summary.max_owner_count) || !self.list_large_cells(summary).is_empty()
    }

    /// Returns whether an owner needs a proof because its cells have `total_count` records.
    pub fn is_large_total(&self, total_count: u64) -> bool {
        self.is_large(total_count as f64, self.total_count as f64, 1.0)
    }

    /// Returns some groups, each with a count. An owner in `summary` that reaches none of those
    /// counts needs no proof for any cell.
    pub fn list_count_thresholds(&self, summary: &ScanSummary) -> BTreeMap<&GroupKey, u64> {
        let cells = self.list_large_cells(summary).into_iter().map(|index| (index, Vec::new()));
        let mut keys_by_cell = BTreeMap::from_iter(cells);
        for (&key, index) in &self.cell_indexes {
            keys_by_cell.entry(*index).and_modify(|keys| keys.push(key));
        }
        let share_of_total = self.max_unproved_share / (1.0 + self.max_unproved_share);
        let thresholds = keys_by_cell.into_iter().flat_map(|(index, keys)| {
            let Magnitudes { count, measures } = &self.cells[&index];
            let max_count = self.max_unproved_records.max((count * share_of_total) as u64);
            // One record can make a sum large.
            let threshold = if measures.is_empty() { max_count / keys.len() as u64 } else { 1 };
            keys.into_iter().map(move |key| (key, threshold))
        });
        thresholds.collect()
    }

    /// Returns the groups of one owner's `summary` that add to a cell for which it needs a proof.
    pub fn list_large_groups<'b>(&self, summary: &'b ScanSummary) -> Vec<&'b GroupKey> {
        let cells = self.list_large_cells(summary);
        let is_large = |key: &&GroupKey| {
            self.cell_indexes.get(key).is_some_and(|index| cells.binary_search(index).is_ok())
        };
        summary.groups.keys().filter(is_large).collect()
    }

    /// Returns the ascending indexes of the cells for which an owner in `summary` may need a proof.
    fn list_large_cells(&self, summary: &ScanSummary) -> Vec<usize> {
        let mut maxima = BTreeMap::<_, Magnitudes>::new();
        for (key, group) in &summary.groups {
            if let Some(&index) = self.cell_indexes.get(key) {
                maxima.entry(index).or_default().add_maxima(group);
            }
        }
        // A lie must not raise the worth of a record, so the mean omits the owner's own sums.
        let compute_mean = |(index, &(value_count, sum)): (usize, &(f64, f64))| {
            let own_sum: f64 = maxima.values().map(|cell| cell.measures[index].1).sum();
            (sum - own_sum) / value_count.max(1.0)
        };
        let scan_means =
            Vec::from_iter(self.returned_total.measures.iter().enumerate().map(compute_mean));
        let is_large_in_cell = |&(index, own): &(&usize, &Magnitudes)| {
            let cell = &self.cells[index];
            let mut measures = own.measures.iter().zip(&cell.measures).zip(&scan_means);
            self.is_large(own.count, cell.count, 1.0)
                || measures.any(|((&(own_count, own_sum), &(value_count, sum)), &scan_mean)| {
                    let mean = f64::max((sum - own_sum) / value_count.max(1.0), scan_mean);
                    self.is_large(own_count, value_count, 1.0) || self.is_large(own_sum, sum, mean)
                })
        };
        maxima.iter().filter(is_large_in_cell).map(|(&index, _)| index).collect()
    }

    fn is_large(&self, own: f64, total: f64, record_value: f64) -> bool {
        own > self.max_unproved_share * (total - own)
            && own > self.max_unproved_records as f64 * record_value
    }
}

impl Magnitudes {
    fn add_totals(&mut self, group: &GroupSummary) {
        let measures = group.total.measures.iter().zip(&group.magnitudes);
        let measures =
            measures.map(|(total, sums)| (total.non_null_count, sums.total_absolute_sum));
        self.add(group.total.count, measures);
    }

    /// Adds upper bounds for any one of the owners in `group`.
    fn add_maxima(&mut self, group: &GroupSummary) {
        let measures = group.total.measures.iter().zip(&group.magnitudes).map(|(total, sums)| {
            (total.non_null_count.min(group.max_count), sums.max_absolute_sum.into())
        });
        self.add(group.max_count, measures);
    }

    fn add(&mut self, count: u64, measures: impl ExactSizeIterator<Item = (u64, u128)>) {
        self.count += count as f64;
        self.measures.resize(measures.len(), (0.0, 0.0));
        for (total, (value_count, sum)) in self.measures.iter_mut().zip(measures) {
            *total = (total.0 + value_count as f64, total.1 + sum as f64);
        }
    }
}
