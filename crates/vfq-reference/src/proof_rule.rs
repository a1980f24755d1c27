//! Which owners need a row proof: `docs/trust-model.md`, "When a row proof is required".

use std::collections::{BTreeMap, BTreeSet};

use crate::binding::{Evaluation, Groups, Scan};
use crate::model::Totals;

const EXEMPT_RECORD_COUNT: f64 = 25.0;

/// Returns the owners that need a row proof. `row_counts` has an entry for each included owner, and
/// `groups` has their totals in each of `scans`.
pub fn list_required_owners(
    share: f64,
    row_counts: &BTreeMap<usize, u64>,
    (scans, groups): (&[Scan], &[Groups]),
    evaluation: &Evaluation,
) -> BTreeSet<usize> {
    if share == 1.0 {
        return BTreeSet::new();
    }
    let max_row_count = share * row_counts.values().sum::<u64>() as f64;
    let has_many_rows = |owner: &usize| share == 0.0 || row_counts[owner] as f64 > max_row_count;
    let mut owners = BTreeSet::from_iter(row_counts.keys().copied().filter(has_many_rows));
    for (index, scan) in scans.iter().zip(groups).enumerate() {
        let (cells, extremes) =
            (&evaluation.cell_indexes[index], &evaluation.extreme_indexes[index]);
        owners.extend(list_large_contributors(share, EXEMPT_RECORD_COUNT, scan, cells));
        if extremes.iter().any(Option::is_some) {
            owners.extend(list_large_contributors(share, 0.0, scan, extremes));
        }
    }
    owners
}

/// Applies the rule to one scan. `cell_indexes` has the deciding cell of each of its groups.
fn list_large_contributors(
    share: f64,
    exempt_record_count: f64,
    (scan, groups): (&Scan, &Groups),
    cell_indexes: &[Option<usize>],
) -> Vec<usize> {
    let is_large = |own: f64, total: f64, record_value: f64| {
        own > share * (total - own) && own > exempt_record_count * record_value
    };
    let is_large_count = |own: u64, total: u64| is_large(own as f64, total as f64, 1.0);

    // Absolute totals by (cell, owner), where `None` stands for all deciding cells or all owners.
    let mut sums = BTreeMap::<(Option<usize>, Option<usize>), Totals>::new();
    let cell_by_group = BTreeMap::from_iter(groups.keys().zip(cell_indexes));
    let total_count = groups.values().map(|totals| totals.count).sum();
    let mut owners = Vec::new();
    for (&owner, cells) in &scan.contributions {
        if is_large_count(cells.values().map(|totals| totals.count).sum(), total_count) {
            owners.push(owner);
        }
        for (key, mut totals) in cells.clone() {
            let cell @ Some(_) = *cell_by_group[&(scan.targets[&owner], key)] else { continue };
            totals.measures.iter_mut().for_each(|(_, sum)| *sum = sum.abs());
            for key in [(cell, Some(owner)), (cell, None), (None, Some(owner)), (None, None)] {
                sums.entry(key).or_default().add_totals(&totals);
            }
        }
    }

    for (&key, own) in &sums {
        let (cell @ Some(_), Some(owner)) = key else { continue };
        let total = &sums[&(cell, None)];
        let is_large_measure = |index: usize| {
            let compute_record_value = |cell| {
                let (value_count, sum) = sums[&(cell, None)].measures[index];
                let (_, own_sum) = sums[&(cell, Some(owner))].measures[index];
                (sum - own_sum) as f64 / value_count.max(1) as f64
            };
            let record_value = compute_record_value(cell).max(compute_record_value(None));
            let (own, total) = (own.measures[index], total.measures[index]);
            is_large_count(own.0, total.0) || is_large(own.1 as f64, total.1 as f64, record_value)
        };
        if is_large_count(own.count, total.count) || (0..own.measures.len()).any(is_large_measure) {
            owners.push(owner);
        }
    }
    owners
}
