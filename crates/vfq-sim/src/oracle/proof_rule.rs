//! The default rule for row proofs, as `docs/trust-model.md` states it, applied to scanned rows.
//!
//! It covers an owner's rows, its total count, the returned cells, and the counts of each dropped
//! cell that one owner's contribution has kept from being returned.

use std::collections::BTreeSet;

use rust_decimal::prelude::ToPrimitive;
use vfq_core::ids::OwnerId;

use super::OwnerRows;
use super::expression::{Datum, Expression};
use super::groups::{Groups, Total, add_group};
use super::select::Select;

pub(crate) const MAX_UNPROVED_SHARE: f64 = 0.05;
const MAX_UNPROVED_RECORD_COUNT: f64 = 25.0;

/// Returns those of `owners` that need a row proof. `contributions` has the groups of each.
pub(super) fn list_large_contributors(
    select: &Select,
    owners: &[OwnerRows],
    contributions: &[Groups],
    returned_keys: &BTreeSet<Vec<Datum>>,
) -> Vec<OwnerId> {
    let count_records = |groups: &Groups| add_totals(groups, 0).count;
    let row_count: u64 = owners.iter().map(|owner| owner.row_count).sum();
    let record_count: u64 = contributions.iter().map(count_records).sum();
    let all_cells = build_cells(select, contributions, returned_keys);
    let all_totals =
        Vec::from_iter((0..select.arguments.len()).map(|index| add_totals(&all_cells, index)));
    let has_large_cell = |own_cells: &Groups, index: usize| {
        let scan_mean = compute_mean(add_totals(own_cells, index), all_totals[index]);
        own_cells.iter().any(|(key, totals)| {
            let (own, all) = (totals[index], all_cells[key][index]);
            is_large(own.count, all.count, 1.0)
                || is_large(own.sum, all.sum, compute_mean(own, all).max(scan_mean))
        })
    };
    let displaced_keys = select.list_displaced_keys(contributions, returned_keys);
    let displaced_cells = build_cells(select, contributions, &displaced_keys);
    let has_large_displaced_cell = |groups: &Groups| {
        let own_cells = build_cells(select, std::slice::from_ref(groups), &displaced_keys);
        (own_cells.iter())
            .any(|(key, totals)| is_large(totals[0].count, displaced_cells[key][0].count, 1.0))
    };
    let large = owners.iter().zip(contributions).filter(|&(owner, groups)| {
        let own_cells = build_cells(select, std::slice::from_ref(groups), returned_keys);
        owner.row_count as f64 > MAX_UNPROVED_SHARE * row_count as f64
            || is_large(count_records(groups), record_count, 1.0)
            || (0..all_totals.len()).any(|index| has_large_cell(&own_cells, index))
            || has_large_displaced_cell(groups)
    });
    large.map(|(owner, _)| owner.id).collect()
}

/// Adds up the counts and the absolute sums of the returned groups. Without `LIMIT`, groups that
/// differ only in `owner_id` are one cell.
fn build_cells(
    select: &Select,
    contributions: &[Groups],
    returned_keys: &BTreeSet<Vec<Datum>>,
) -> Groups {
    let (owner_id, mut cells) = (Expression::Column("owner_id".into()), Groups::new());
    let groups = contributions.iter().flatten();
    for (key, totals) in groups.filter(|(key, _)| returned_keys.contains(*key)) {
        let parts = key.iter().zip(&select.groups);
        let parts = parts.filter(|(_, group)| **group != owner_id || select.limit < usize::MAX);
        let totals = totals.iter().map(|&total| Total { sum: total.sum.abs(), ..total });
        add_group(&mut cells, parts.map(|(part, _)| part.clone()).collect(), totals);
    }
    cells
}

/// Returns the total of the aggregate argument with `index` over all of `groups`.
fn add_totals(groups: &Groups, index: usize) -> Total {
    groups.values().fold(Total::default(), |sum, totals| sum + totals[index])
}

/// Returns the other owners' sum divided by all owners' number of values.
fn compute_mean(own: Total, all: Total) -> f64 {
    (all.sum - own.sum).to_f64().unwrap_or_default() / all.count.max(1) as f64
}

fn is_large<T: ToPrimitive>(own: T, all: T, record_value: f64) -> bool {
    let [own, all] = [own, all].map(|value| value.to_f64().unwrap_or_default());
    own > MAX_UNPROVED_SHARE * (all - own) && own > MAX_UNPROVED_RECORD_COUNT * record_value
}
