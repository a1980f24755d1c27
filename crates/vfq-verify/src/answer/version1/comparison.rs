//! Compares each owner's totals in an on-demand view with its totals in standing views.
//!
//! A [`ScanVerifier`] keeps only the sum over owners, so the accepted proofs are read again, one at
//! a time. A group's key is decoded and matched with the other view's once, not once per owner.

use std::collections::{BTreeMap, HashMap};

use vfq_core::aggregate::Aggregate;
use vfq_core::ids::OwnerId;
use vfq_core::value::Value;
use vfq_core::view::View;

use super::{BoundCrossCheck, ScanProofs};
use crate::bounds::is_valid_subset;
use crate::proof::ScanVerifier;

/// One owner's totals, by the index of a group that both views distinguish.
type SharedTotals = HashMap<usize, Aggregate>;

/// The comparison of the checked scan with one standing view.
struct Comparison<'a> {
    check: &'a BoundCrossCheck,
    /// The index of each group that both views distinguish, by its key in the standing view.
    shared_groups: BTreeMap<Vec<Value>, usize>,
    /// The shared index of each group of the checked scan.
    checked_indexes: Vec<usize>,
    /// For each of `check.scans`: its proofs, their reader, and the shared index of each group.
    bounds: Vec<(&'a ScanProofs, ScanVerifier, Vec<usize>)>,
}

/// Runs the `checks` of the scan `checked`, each of which comes with the proofs of its own scans.
///
/// An owner that lacks one of the proofs is skipped, since the answer excludes it anyway.
pub(super) fn list_contradicting_owners(
    checked: &ScanProofs,
    checks: &[(&BoundCrossCheck, &[ScanProofs])],
) -> Vec<OwnerId> {
    let mut owners: Vec<_> = checked.slots().list_filled().map(|(owner, _)| owner).collect();
    for standing in checks.iter().flat_map(|(_, scans)| *scans) {
        owners.retain(|&owner| standing.slots().is_filled(owner));
    }
    let mut comparisons: Vec<_> =
        checks.iter().map(|&(check, scans)| Comparison::new(check, scans)).collect();
    let (view, mut reader) = (&checked.bound().view, checked.create_verifier());
    let failed_owners = owners.iter().copied().filter(|&owner| {
        let totals = checked.read_owner_totals(&mut reader, owner);
        !comparisons.iter_mut().all(|other| other.is_within_bounds(owner, view, &reader, &totals))
    });
    failed_owners.collect()
}

impl<'a> Comparison<'a> {
    fn new(check: &'a BoundCrossCheck, scans: &'a [ScanProofs]) -> Self {
        let bounds = scans.iter().map(|scan| (scan, scan.create_verifier(), Vec::new())).collect();
        Self { check, shared_groups: BTreeMap::new(), checked_indexes: Vec::new(), bounds }
    }

    /// Returns whether the `totals` of `owner` in `view`, as `reader` has returned them, can be a
    /// subset of the upper bound and a superset of the lower bound.
    fn is_within_bounds(
        &mut self,
        owner: OwnerId,
        view: &View,
        reader: &ScanVerifier,
        totals: &[(usize, Aggregate)],
    ) -> bool {
        let Self { check, shared_groups, checked_indexes, bounds } = self;
        let mut intern_key = |key| {
            let next_index = shared_groups.len();
            *shared_groups.entry(key).or_insert(next_index)
        };
        let new_keys = reader.group_keys()[checked_indexes.len()..].iter();
        checked_indexes.extend(new_keys.map(|key| intern_key(check.coarsen_key(&key.values))));
        let checked = (&merge_totals(totals, checked_indexes), view);

        let read_bound = |(scan, reader, indexes): &mut (&ScanProofs, ScanVerifier, Vec<usize>)| {
            let totals = scan.read_owner_totals(reader, owner);
            let new_keys = reader.group_keys()[indexes.len()..].iter();
            indexes.extend(new_keys.map(|key| intern_key(key.values.clone())));
            merge_totals(&totals, indexes)
        };
        let bounds: Vec<_> = bounds.iter_mut().map(read_bound).collect();
        let get_bound = |index: usize| (&bounds[index], &*check.standing_view);
        is_subset(checked, get_bound(0))
            && check.lower_index.is_none_or(|index| is_subset(get_bound(index), checked))
    }
}

fn merge_totals(totals: &[(usize, Aggregate)], shared_indexes: &[usize]) -> SharedTotals {
    let mut merged = SharedTotals::with_capacity(totals.len());
    for (index, aggregate) in totals {
        merged
            .entry(shared_indexes[*index])
            .and_modify(|total| {
                *total = total.checked_add(aggregate).expect("one owner's totals are bounded");
            })
            .or_insert_with(|| aggregate.clone());
    }
    merged
}

/// Returns whether the rows of each group in the first totals can be among the second's.
fn is_subset(
    (subsets, subset_view): (&SharedTotals, &View),
    (supersets, superset_view): (&SharedTotals, &View),
) -> bool {
    let empty = Aggregate::zero(superset_view.definition.measures.len());
    subsets.iter().all(|(index, subset)| {
        is_valid_subset(subset, subset_view, supersets.get(index).unwrap_or(&empty), superset_view)
    })
}
