//! The rule of file version 3 for the cells that an answer may count only with a row proof.

use std::collections::BTreeMap;

use vfq_core::aggregate::Aggregate;
use vfq_core::scan::GroupKey;
use vfq_plan::Evaluation;

/// An owner can add this many records to a cell without a row proof.
const EXEMPT_RECORDS: f64 = 25.0;

/// What some owners add to some groups.
#[derive(Clone, Default)]
pub(super) struct Amounts {
    count: u128,
    pub measures: Vec<MeasureAmounts>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct MeasureAmounts {
    value_count: u128,
    /// The total of the absolute values of each owner's sum in each group.
    pub absolute_sum: u128,
}

/// The rule for one scan.
pub(super) struct ProofRule<'a> {
    share: f64,
    total_count: u128,
    cells: DecidingCells<'a>,
    /// The records that have a deciding minimum or maximum.
    extremes: DecidingCells<'a>,
}

/// The cell of each group that has one, and what all included owners add to each cell.
struct DecidingCells<'a> {
    indexes: BTreeMap<&'a GroupKey, usize>,
    totals: BTreeMap<usize, Amounts>,
}

impl<'a> ProofRule<'a> {
    /// `groups` is what all included owners add to the scan with `scan_index`.
    pub fn new(
        share: f64,
        groups: &'a BTreeMap<GroupKey, Amounts>,
        evaluation: &Evaluation,
        scan_index: usize,
    ) -> Self {
        Self {
            share,
            total_count: groups.values().map(|group| group.count).sum(),
            cells: DecidingCells::new(groups, &evaluation.cell_indexes[scan_index]),
            extremes: DecidingCells::new(groups, &evaluation.extreme_indexes[scan_index]),
        }
    }

    /// Returns whether an included owner that has contributed `groups` needs a row proof.
    pub fn requires_proof(&self, groups: &[(GroupKey, Aggregate)]) -> bool {
        let is_large = |own: u128, total: u128, exemption: f64| {
            own as f64 > exemption.max(self.share * (total - own) as f64)
        };
        let compute_mean = |own: &Amounts, total: &Amounts, index: usize| {
            let (own, total) = (own.measures[index], total.measures[index]);
            (total.absolute_sum - own.absolute_sum) as f64 / total.value_count.max(1) as f64
        };
        let own_cells = self.cells.merge_groups(groups);
        let [own_sum, total_sum] = [&own_cells, &self.cells.totals].map(|cells| {
            let mut sum = Amounts::default();
            cells.values().for_each(|cell| sum.add(cell));
            sum
        });
        let is_large_in_cell = |(index, own): (&usize, &Amounts)| {
            let total = &self.cells.totals[index];
            let mut measures = own.measures.iter().zip(&total.measures).enumerate();
            is_large(own.count, total.count, EXEMPT_RECORDS)
                || measures.any(|(index, (part, whole))| {
                    let mean = compute_mean(own, total, index)
                        .max(compute_mean(&own_sum, &total_sum, index));
                    is_large(part.value_count, whole.value_count, EXEMPT_RECORDS)
                        || is_large(part.absolute_sum, whole.absolute_sum, EXEMPT_RECORDS * mean)
                })
        };
        let own_count = groups.iter().map(|(_, group)| u128::from(group.count)).sum();
        let exemption = if self.extremes.totals.is_empty() { EXEMPT_RECORDS } else { 0.0 };
        is_large(own_count, self.total_count, exemption)
            || own_cells.iter().any(is_large_in_cell)
            || (self.extremes.merge_groups(groups).iter())
                .any(|(index, own)| is_large(own.count, self.extremes.totals[index].count, 0.0))
    }
}

impl<'a> DecidingCells<'a> {
    fn new(groups: &'a BTreeMap<GroupKey, Amounts>, cell_indexes: &[Option<usize>]) -> Self {
        let mut cells = Self { indexes: BTreeMap::new(), totals: BTreeMap::new() };
        for ((key, group), &index) in groups.iter().zip(cell_indexes) {
            let Some(index) = index else { continue };
            cells.indexes.insert(key, index);
            cells.totals.entry(index).or_default().add(group);
        }
        cells
    }

    /// Returns what `groups` add to each cell.
    fn merge_groups(&self, groups: &[(GroupKey, Aggregate)]) -> BTreeMap<usize, Amounts> {
        let mut cells = BTreeMap::<_, Amounts>::new();
        for (key, group) in groups {
            if let Some(&index) = self.indexes.get(key) {
                cells.entry(index).or_default().add(&group.into());
            }
        }
        cells
    }
}

impl Amounts {
    pub fn add(&mut self, other: &Self) {
        self.count += other.count;
        self.measures.resize(other.measures.len(), MeasureAmounts::default());
        for (total, measure) in self.measures.iter_mut().zip(&other.measures) {
            total.value_count += measure.value_count;
            total.absolute_sum += measure.absolute_sum;
        }
    }
}

impl From<&Aggregate> for Amounts {
    fn from(totals: &Aggregate) -> Self {
        let measures = totals.measures.iter().map(|measure| MeasureAmounts {
            value_count: measure.non_null_count.into(),
            absolute_sum: measure.sum.unsigned_abs(),
        });
        Self { count: totals.count.into(), measures: measures.collect() }
    }
}
