//! Adds up the groups of a plan's scans by result group.
//!
//! A statement can have a million groups in each scan. So they are sorted instead of inserted into
//! a map, and the result keys of a group that several scans have are computed once.

use smallvec::SmallVec;

use super::key_mapping::KeyMapping;
use super::parallel::{map_items, sort_items};
use super::result_group::{ResultGroup, Totals};
use super::{BoundPlan, Quantity, Source};
use crate::query::QueryColumn;
use vfq_core::aggregate::{Aggregate, MeasureTotal};
use vfq_core::row_scan::RowScan;
use vfq_core::scan::GroupKey;
use vfq_core::value::Value;

/// One group of one scan.
pub(super) struct ScanGroup<'a> {
    pub scan_index: u32,
    /// The index among the scan's groups, in key order.
    pub group_index: u32,
    pub key: &'a GroupKey,
    pub total: &'a Aggregate,
}

/// Scan groups with equal keys and groupings, and their values of the `GROUP BY` expressions.
pub(super) struct KeyedRun<'a> {
    pub keys: SmallVec<[Value; 3]>,
    pub scan_groups: &'a [ScanGroup<'a>],
}

/// Maps a group and a measure's index to the total of the absolute values of the owners' sums.
pub(super) type AbsoluteSums<'a> = &'a (dyn Fn(&ScanGroup, usize) -> u128 + Sync);

impl BoundPlan {
    /// Divides `scan_groups` into runs, and returns those by ascending result keys.
    pub(super) fn sort_groups<'a>(
        &self,
        scan_groups: &'a mut [ScanGroup<'a>],
    ) -> Vec<KeyedRun<'a>> {
        let histogram_indexes = Vec::from_iter(
            self.sources.iter().map(|sources| self.keys.find_histogram(*sources.first()?)),
        );
        let get_run_key =
            |group: &ScanGroup<'a>| (histogram_indexes[group.scan_index as usize], group.key);
        // Each scan is already sorted, so this only merges them.
        scan_groups.sort_by_key(get_run_key);
        let runs = scan_groups.chunk_by(|left, right| get_run_key(left) == get_run_key(right));
        let mut runs = map_items(&Vec::from_iter(runs), |&scan_groups| KeyedRun {
            keys: self.evaluate_keys(&scan_groups[0]),
            scan_groups,
        });
        sort_items(&mut runs, |left, right| left.keys.cmp(&right.keys));
        runs
    }

    /// Adds up `runs`, which have the same keys. Only a query without `GROUP BY` can have none.
    pub(super) fn merge_runs<'a>(
        &'a self,
        runs: &'a [KeyedRun<'a>],
        get_absolute_sum: AbsoluteSums,
    ) -> ResultGroup<'a> {
        let first_groups = runs.iter().take(1).flat_map(|run| run.scan_groups);
        let source_counts = first_groups.map(|group| self.sources[group.scan_index as usize].len());
        let mut totals = Totals::with_capacity(source_counts.sum());
        for group in runs.iter().flat_map(|run| run.scan_groups) {
            let (index, key) = (group.scan_index as usize, group.key);
            let scan = &self.row_scans[index].scan;
            let last_key = self.partitions[key.partition as usize].last();
            let owner_id =
                last_key.filter(|_| self.aggregates_owner_id).and_then(Value::as_integer);
            for (source_index, &source) in self.sources[index].iter().enumerate() {
                if self.subtracted_sources.contains(&(index, source_index)) {
                    totals.get_measure_mut(source).subtracted_count += group.total.count;
                } else if !self.is_null_in_histogram(source, key) {
                    let get_absolute_sum = |measure_index| get_absolute_sum(group, measure_index);
                    let nonzero_part = owner_id.filter(|&id| id != 0).and(match source.1 {
                        Quantity::Rows => Some(Quantity::RowsOfNonzeroOwners),
                        Quantity::Patients => Some(Quantity::PatientsOfNonzeroOwners),
                        _ => None,
                    });
                    for quantity in [source.1].into_iter().chain(nonzero_part) {
                        add_cell(
                            &mut totals,
                            (source.0, quantity),
                            scan,
                            (key, group.total),
                            (self, owner_id),
                            get_absolute_sum,
                        );
                    }
                }
            }
        }
        ResultGroup::new(self, runs.first().map_or(&[], |run| &run.keys), totals)
    }

    /// Returns the values of the `GROUP BY` expressions for `group`.
    fn evaluate_keys(
        &self,
        &ScanGroup { scan_index, key, .. }: &ScanGroup,
    ) -> SmallVec<[Value; 3]> {
        let groupings = self.keys.get_groupings(self.sources[scan_index as usize][0]);
        let get_value = |column: QueryColumn| {
            // A query that groups by a test of the patient key selects only rows that have one.
            if self.query.patients.as_ref().is_some_and(|patients| column == patients.key.into()) {
                return Value::Integer(1);
            }
            // Attributes are ordered before owner columns.
            let keys = key.values.iter().chain(&self.partitions[key.partition as usize]);
            let entry = groupings.iter().zip(keys).find(|((other, _), _)| **other == column);
            let ((_, grouping), key) = entry.expect("each grouped column has a key");
            grouping.find_start(key)
        };
        self.query.groups.iter().map(|group| group.evaluate(&get_value)).collect()
    }

    /// Returns whether `source` is a histogram, and `key` is that of NULL in it. Its filter
    /// excludes NULL, so only a false contribution has that key.
    fn is_null_in_histogram(&self, source: Source, key: &GroupKey) -> bool {
        let Quantity::Histogram(attribute) = source.1 else { return false };
        let grouping = &self.keys.get_groupings(source)[&QueryColumn::Attribute(attribute)];
        find_histogram_key(source, &self.keys, key)
            .is_some_and(|key| grouping.find_start(key).is_null())
    }
}

/// Returns the part of `key` that is a range of the histogram `source`, if that is a histogram.
pub(super) fn find_histogram_key<'a>(
    source: Source,
    keys: &KeyMapping,
    key: &'a GroupKey,
) -> Option<&'a Value> {
    key.values.get(keys.get_groupings(source).keys().position(|column| {
        column.attribute().is_some_and(|id| source.1 == Quantity::Histogram(id))
    })?)
}

/// Adds the quantity of `source` in one cell of `scan` to `totals`.
fn add_cell<'a>(
    totals: &mut Totals<'a>,
    source: Source,
    scan: &RowScan,
    (key, aggregate): (&'a GroupKey, &Aggregate),
    (plan, owner_id): (&BoundPlan, Option<i64>),
    get_absolute_sum: impl Fn(usize) -> u128,
) {
    let count_patients = || aggregate.measures[0].non_null_count;
    let addend = match source.1 {
        Quantity::Histogram(_) => {
            if let Some(key) = find_histogram_key(source, &plan.keys, key) {
                *totals.histograms.entry(source).or_default().entry(key).or_default() +=
                    if plan.query.is_per_patient() { count_patients() } else { aggregate.count };
                if scan.patients.is_some() && *key != Value::Integer(0) {
                    let max_cell_count = &mut totals.get_measure_mut(source).max_cell_count;
                    *max_cell_count = count_patients().max(*max_cell_count);
                }
            }
            return;
        }
        Quantity::Patients
        | Quantity::PatientsOfNonzeroOwners
        | Quantity::PatientsWithValue(_)
        | Quantity::PatientsWithNonzero(_) => {
            let max_cell_count = &mut totals.get_measure_mut(source).max_cell_count;
            *max_cell_count = count_patients().max(*max_cell_count);
            MeasureTotal { non_null_count: count_patients(), sum: aggregate.count.into() }
        }
        Quantity::Measure(id) if scan.patients.is_none() => {
            let index =
                scan.measures.binary_search(&id).expect("binding gave the scan its measures");
            totals.get_measure_mut(source).absolute_sum += get_absolute_sum(index) as i128;
            aggregate.measures[index]
        }
        _ => {
            let sum = i128::from(aggregate.count) * i128::from(owner_id.unwrap_or(0));
            MeasureTotal { non_null_count: aggregate.count, sum }
        }
    };
    let total = &mut totals.get_measure_mut(source).total;
    *total = (total.checked_add(addend))
        .expect("2^32 owners within MAX_ROW_COUNT and MAX_MAGNITUDE cannot overflow");
}
