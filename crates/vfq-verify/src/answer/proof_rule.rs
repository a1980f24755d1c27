//! The rule that decides which contributions an answer may count only with a row proof.
//!
//! With `max_unproved_share` of 0.05, that is a contribution that adds more than 5% of the other
//! owners' total, and more than [`MAX_UNPROVED_RECORDS`] records, to a deciding cell or to the
//! total count of a scan. `docs/trust-model.md` states the whole rule.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use vfq_core::row_scan::{CellAccumulator, GroupSummary, RowScan};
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
    cells: Vec<Magnitudes>,
    /// The sum of `cells`.
    returned_total: Magnitudes,
    /// The count of all groups, deciding or not.
    total_count: u64,
    /// For a patient scan, the same of its patients.
    patient_count: Option<u64>,
}

/// A count, and for each measure a count of values and an absolute sum.
#[derive(Clone, Default)]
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
        // A scan can have few of a statement's cells, so the rule numbers only those.
        let mut used_indexes = Vec::from_iter(cell_indexes.iter().flatten().copied());
        used_indexes.sort_unstable();
        used_indexes.dedup();
        let (mut cells, mut returned_total) =
            (vec![Magnitudes::default(); used_indexes.len()], Magnitudes::default());
        let returned = summary.groups.iter().zip(cell_indexes);
        let returned = Vec::from_iter(returned.filter_map(|((key, group), &index)| {
            Some((key, group, used_indexes.binary_search(&index?).ok()?))
        }));
        for &(_, group, index) in &returned {
            let totals = Magnitudes::from_totals(group);
            returned_total.add(&totals);
            cells[index].add(&totals);
        }
        let cell_indexes = returned.into_iter().map(|(key, _, index)| (key, index)).collect();
        Self {
            max_unproved_share,
            max_unproved_records: MAX_UNPROVED_RECORDS,
            cell_indexes,
            cells,
            returned_total,
            total_count: summary.count_records(),
            patient_count: None,
        }
    }

    /// Applies the rule on the total count also to the patients of `summary`, if `scan` counts any.
    pub fn with_patients(self, scan: &RowScan, summary: &ScanSummary) -> Self {
        let counts = summary.groups.values().map(|group| group.total.measures[0].non_null_count);
        Self { patient_count: scan.patients.as_ref().map(|_| counts.sum()), ..self }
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
        self.may_exceed_total(summary) || !self.list_large_cells(summary).is_empty()
    }

    /// Like [`Self::may_require_proof`], for the total counts alone.
    pub fn may_exceed_total(&self, summary: &ScanSummary) -> bool {
        let groups = summary.groups.values();
        let counts =
            groups.map(|group| group.total.measures[0].non_null_count.min(group.max_count));
        self.is_large_total(summary.max_owner_count, counts)
    }

    /// Returns whether an owner needs a proof because its cells have `total_count` records, or
    /// `patient_counts`. Those are read only for a patient scan.
    pub fn is_large_total(
        &self,
        total_count: u64,
        patient_counts: impl Iterator<Item = u64>,
    ) -> bool {
        let is_large = |own: u64, total: u64| self.is_large(own as f64, total as f64, 1.0);
        is_large(total_count, self.total_count)
            || self.patient_count.is_some_and(|total| is_large(patient_counts.sum(), total))
    }

    /// Returns a function that tells whether one of the owners in `summary` needs a proof for a cell.
    /// Each call must pass the same accumulator, to which that owner's cells were added last.
    pub fn create_owner_check(
        &self,
        summary: &ScanSummary,
    ) -> impl FnMut(&CellAccumulator) -> bool {
        let thresholds_by_cell = self.list_count_thresholds(summary);
        // The deciding cell and the threshold of each group of the accumulator.
        let (mut cell_indexes, mut thresholds) = (Vec::new(), Vec::new());
        move |accumulator| {
            for key in &accumulator.group_keys()[cell_indexes.len()..] {
                let index = *cell_indexes.push_mut(self.cell_indexes.get(key).copied());
                thresholds.push(index.map_or(u64::MAX, |index| thresholds_by_cell[index]));
            }
            if accumulator.list_last_counts().all(|(group, count)| count < thresholds[group]) {
                return false;
            }
            let measure_count = self.returned_total.measures.len();
            let groups = accumulator.list_last_counts().enumerate();
            let groups = groups.filter_map(|(position, (group, count))| {
                let measures = &accumulator.get_last_measures()[position * measure_count..];
                let measures = (measures[..measure_count].iter())
                    .map(|&(value_count, sum)| (value_count, sum.unsigned_abs().into()));
                Some((cell_indexes[group]?, Magnitudes::new(count, measures)))
            });
            !self.select_large_cells(groups.collect()).is_empty()
        }
    }

    /// Returns a count for each cell. An owner in `summary` that reaches it in no group of the cell
    /// needs no proof for that cell.
    fn list_count_thresholds(&self, summary: &ScanSummary) -> Vec<u64> {
        let mut group_counts = vec![0; self.cells.len()];
        self.cell_indexes.values().for_each(|&index| group_counts[index] += 1);
        let share_of_total = self.max_unproved_share / (1.0 + self.max_unproved_share);
        let mut thresholds = vec![u64::MAX; self.cells.len()];
        for index in self.list_large_cells(summary) {
            let Magnitudes { count, measures } = &self.cells[index];
            let max_count = self.max_unproved_records.max((count * share_of_total) as u64);
            // One record can make a sum large.
            thresholds[index] =
                if measures.is_empty() { max_count / group_counts[index] } else { 1 };
        }
        thresholds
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
        let groups = summary.groups.iter().filter_map(|(key, group)| {
            Some((*self.cell_indexes.get(key)?, Magnitudes::from_maxima(group)))
        });
        self.select_large_cells(groups.collect())
    }

    /// Like [`Self::list_large_cells`], for the `maxima` of some groups, each with its cell's index.
    fn select_large_cells(&self, mut maxima: Vec<(usize, Magnitudes)>) -> Vec<usize> {
        maxima.sort_by_key(|&(index, _)| index);
        maxima.dedup_by(|(index, group), (cell_index, cell)| {
            if index == cell_index {
                cell.add(group);
            }
            index == cell_index
        });
        // A lie must not raise the worth of a record, so the mean omits the owner's own sums.
        let compute_mean = |(index, &(value_count, sum)): (usize, &(f64, f64))| {
            let own_sum: f64 = maxima.iter().map(|(_, cell)| cell.measures[index].1).sum();
            (sum - own_sum) / value_count.max(1.0)
        };
        let scan_means =
            Vec::from_iter(self.returned_total.measures.iter().enumerate().map(compute_mean));
        let is_large_in_cell = |(index, own): &&(usize, Magnitudes)| {
            let cell = &self.cells[*index];
            let mut measures = own.measures.iter().zip(&cell.measures).zip(&scan_means);
            self.is_large(own.count, cell.count, 1.0)
                || measures.any(|((&(own_count, own_sum), &(value_count, sum)), &scan_mean)| {
                    let mean = f64::max((sum - own_sum) / value_count.max(1.0), scan_mean);
                    self.is_large(own_count, value_count, 1.0) || self.is_large(own_sum, sum, mean)
                })
        };
        maxima.iter().filter(is_large_in_cell).map(|&(index, _)| index).collect()
    }

    fn is_large(&self, own: f64, total: f64, record_value: f64) -> bool {
        own > self.max_unproved_share * (total - own)
            && own > self.max_unproved_records as f64 * record_value
    }
}

impl Magnitudes {
    fn new(count: u64, measures: impl Iterator<Item = (u64, u128)>) -> Self {
        let measures = measures.map(|(value_count, sum)| (value_count as f64, sum as f64));
        Self { count: count as f64, measures: measures.collect() }
    }

    fn from_totals(group: &GroupSummary) -> Self {
        let measures = group.total.measures.iter().zip(&group.magnitudes);
        let measures =
            measures.map(|(total, sums)| (total.non_null_count, sums.total_absolute_sum));
        Self::new(group.total.count, measures)
    }

    /// Returns upper bounds for any one of the owners in `group`.
    fn from_maxima(group: &GroupSummary) -> Self {
        let measures = group.total.measures.iter().zip(&group.magnitudes).map(|(total, sums)| {
            (total.non_null_count.min(group.max_count), sums.max_absolute_sum.into())
        });
        Self::new(group.max_count, measures)
    }

    fn add(&mut self, other: &Self) {
        self.count += other.count;
        self.measures.resize(other.measures.len(), (0.0, 0.0));
        for (total, (value_count, sum)) in self.measures.iter_mut().zip(&other.measures) {
            *total = (total.0 + value_count, total.1 + sum);
        }
    }
}
