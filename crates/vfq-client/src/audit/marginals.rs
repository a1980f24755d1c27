//! Finds contradictions between opened views, and turns one into a fraud proof.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::quality::RandomState;
use vfq_core::aggregate::Aggregate;
use vfq_core::bounds::is_valid_subset;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::scan::Scan;
use vfq_core::schema::Domain;
use vfq_core::state::Catalog;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::{Dimension, View};
use vfq_tree::PartialTree;
use vfq_verify::Trust;
use vfq_verify::fraud::{AttributeRange, FraudProof, LoggedRoot, Opening, derive_scans};

use super::fingerprint::compute_fingerprints;

/// The most contradicting groups of one pair of views for which a proof is built.
const MAX_CANDIDATES_PER_PAIR: usize = 4;
/// The search for a smaller fraud proof stops at this size.
const SMALL_PROOF_BYTES: usize = 100_000;
/// The most groups in memory. A larger marginal is compared in several passes.
const MAX_GROUP_COUNT: usize = 100_000;

/// The known cells of one view in one root.
pub(super) struct OpenedView<'a> {
    pub root: &'a LoggedRoot,
    pub tree: &'a PartialTree,
    /// The cells that were requested.
    pub scan: &'a Scan,
}

/// The totals of a view's selected cells, grouped by attributes that it shares with another view.
struct Marginal {
    filter: Predicate<u8>,
    groups: Vec<Dimension>,
}

/// The subset and the superset, each as the index of a view and one of its marginals.
type Pair = [(usize, Marginal); 2];

/// Compares each pair of indexes into `views`, subset first. Returns a verified proof.
pub(super) fn find_fraud(
    trust: &Trust,
    catalog: &Catalog,
    views: &[OpenedView],
    pairs: &[[usize; 2]],
) -> Option<FraudProof> {
    let mut pairs: Vec<Pair> = (pairs.iter())
        .map(|&[subset, superset]| {
            let [subset_marginal, superset_marginal] =
                select_marginals(&views[subset], &views[superset]);
            [(subset, subset_marginal), (superset, superset_marginal)]
        })
        .collect();
    remove_equal_pairs(views, &mut pairs);

    // Smaller views are faster to compare, and yield smaller proofs.
    pairs.sort_by_key(|pair| {
        pair.iter().map(|(index, _)| views[*index].tree.size_bytes()).sum::<usize>()
    });
    let mut smallest: Option<FraudProof> = None;
    for [(first, subset_marginal), (second, superset_marginal)] in &pairs {
        let (subset, superset) = (&views[*first], &views[*second]);
        let keys = find_contradictions(
            [(subset.tree, subset_marginal), (superset.tree, superset_marginal)],
            MAX_GROUP_COUNT,
        );
        let proofs = keys.iter().filter_map(|key| {
            let ranges = subset_marginal
                .groups
                .iter()
                .zip(key)
                .map(|(group, value)| find_raw_range(catalog, *group, value));
            build_proof(ranges.collect(), subset, superset)
                .filter(|proof| proof.verify(trust, catalog).is_ok())
        });
        smallest = proofs.chain(smallest).min_by_key(count_proof_bytes);
        if smallest.as_ref().is_some_and(|proof| count_proof_bytes(proof) <= SMALL_PROOF_BYTES) {
            break;
        }
    }
    smallest
}

fn count_proof_bytes(proof: &FraudProof) -> usize {
    proof.subset.proof.len() + proof.superset.proof.len()
}

impl OpenedView<'_> {
    fn view(&self) -> &View {
        self.tree.view()
    }
}

/// Removes the pairs of whole, different views whose fingerprints match: all, for an honest owner.
fn remove_equal_pairs(views: &[OpenedView], pairs: &mut Vec<Pair>) {
    let must_be_equal = |pair: &Pair| {
        views[pair[0].0].view().id != views[pair[1].0].view().id
            && pair.iter().all(|(_, marginal)| marginal.filter.is_true())
    };
    let mut groupings = BTreeMap::<usize, BTreeSet<&[Dimension]>>::new();
    for (index, marginal) in pairs.iter().filter(|pair| must_be_equal(pair)).flatten() {
        groupings.entry(*index).or_default().insert(&marginal.groups);
    }
    let (mut fingerprints, hasher) = (vec![BTreeMap::new(); views.len()], RandomState::default());
    for (index, groupings) in groupings {
        let (view, groupings) = (&views[index], Vec::from_iter(groupings));
        let values = compute_fingerprints(view.tree, view.scan, &groupings, &hasher);
        fingerprints[index].extend(groupings.into_iter().map(Vec::from).zip(values));
    }
    pairs.retain(|pair| {
        let [(first, first_marginal), (second, second_marginal)] = pair;
        !must_be_equal(pair)
            || !fingerprints[*first][&first_marginal.groups].matches(
                views[*first].view(),
                &fingerprints[*second][&second_marginal.groups],
                views[*second].view(),
            )
    });
}

fn select_marginals(subset: &OpenedView, superset: &OpenedView) -> [Marginal; 2] {
    let (first, second) = (subset.view(), superset.view());
    let mut groups: Vec<_> = (first.definition.dimensions.iter())
        .filter_map(|&Dimension { attribute, level }| {
            let other_level =
                second.definition.dimensions[second.definition.find_dimension(attribute)?].level;
            Some(Dimension::new(attribute, level.find_common(other_level)?))
        })
        .collect();
    groups.sort();
    // A baseline holds only a part of its view, so the other cells need no groups.
    let scope = (first.id == second.id).then_some(&subset.scan.filter);
    derive_scans(&[], first, second).map(|scan| Marginal {
        filter: Predicate::and(scope.cloned().into_iter().chain([scan.filter])),
        groups: groups.clone(),
    })
}

/// Returns the keys of some groups in which the subset, the first side, contradicts the superset.
fn find_contradictions(
    [subset, superset]: [(&PartialTree, &Marginal); 2],
    max_group_count: usize,
) -> Vec<Vec<Value>> {
    let (subset_view, superset_view, hasher) =
        (subset.0.view(), superset.0.view(), RandomState::default());
    let zero = Aggregate::zero(superset_view.measure_ranges.len());
    // A pass takes the groups whose hash has one remainder, and is divided if they are too many.
    let mut passes = vec![(0, 1)];
    while let Some((remainder, modulus)) = passes.pop() {
        let (mut groups, mut is_overfull) =
            (HashMap::<Vec<Value>, [Aggregate; 2]>::default(), false);
        visit_groups(subset, |key, cell| {
            if let Some([total, _]) = groups.get_mut(key) {
                add_cell(total, cell);
            } else if hasher.hash_one(key) % modulus == remainder {
                is_overfull |= groups.len() == max_group_count;
                if !is_overfull {
                    groups.insert(key.to_vec(), [cell.clone(), zero.clone()]);
                }
            }
        });
        if is_overfull {
            passes.extend((0..4).map(|part| (remainder + part * modulus, 4 * modulus)));
            continue;
        }
        // The known cells of an incomplete view are still a subset, but no longer a superset.
        let is_complete = visit_groups(superset, |key, cell| {
            if let Some([_, total]) = groups.get_mut(key) {
                add_cell(total, cell);
            }
        });
        if !is_complete {
            break;
        }
        groups.retain(|_, [part, whole]| !is_valid_subset(part, subset_view, whole, superset_view));
        if !groups.is_empty() {
            return groups.into_keys().take(MAX_CANDIDATES_PER_PAIR).collect();
        }
    }
    Vec::new()
}

/// Calls `visit` with the group and the totals of each selected cell. Returns whether all are known.
fn visit_groups(
    (tree, marginal): (&PartialTree, &Marginal),
    mut visit: impl FnMut(&[Value], &Aggregate),
) -> bool {
    let definition = &tree.view().definition;
    let (scan, mut group_key) =
        (Scan::select_cells(tree.view(), marginal.filter.clone()), Vec::new());
    let gaps = tree.visit_cells(&scan, |key, cell| {
        if marginal.filter.evaluate(&|index, set| set.contains(&key[usize::from(index)])) {
            group_key.clear();
            group_key.extend(marginal.groups.iter().map(|group| {
                let index =
                    definition.find_dimension(group.attribute).expect("both views have each group");
                definition.dimensions[index].level.coarsen(&key[index], group.level)
            }));
            visit(&group_key, cell);
        }
    });
    gaps.is_ok_and(|gaps| gaps.is_empty())
}

/// The cells of one tree hold at most `MAX_ROW_COUNT` rows, so this cannot overflow.
fn add_cell(total: &mut Aggregate, cell: &Aggregate) {
    total.count += cell.count;
    for (total, cell) in total.measures.iter_mut().zip(&cell.measures) {
        total.non_null_count += cell.non_null_count;
        total.sum += cell.sum;
    }
}

/// Returns the raw values that have `key` at the level of `group`.
fn find_raw_range(
    catalog: &Catalog,
    Dimension { attribute, level }: Dimension,
    key: &Value,
) -> AttributeRange {
    let (start, end) =
        match (key, level, catalog.attributes()[attribute.index()].value_type.domain()) {
            (&Value::Integer(key), _, Domain::Integers { min, max }) => {
                let find_first_raw = |key| {
                    let (mut low, mut high) = (min, max + 1);
                    while low < high {
                        let middle = low + (high - low) / 2;
                        (low, high) = if level.apply_integer(middle) < key {
                            (middle + 1, high)
                        } else {
                            (low, middle)
                        };
                    }
                    Value::Integer(low)
                };
                (find_first_raw(key), Some(find_first_raw(key + 1)))
            }
            (Value::Text(prefix), Level::Prefix(length), _)
                if prefix.len() == usize::from(length) =>
            {
                (key.clone(), ValueSet::with_prefix(prefix).boundaries().get(1).cloned())
            }
            _ => (key.clone(), key.successor()),
        };
    AttributeRange { attribute, start, end }
}

fn build_proof(
    region: Vec<AttributeRange>,
    subset: &OpenedView,
    superset: &OpenedView,
) -> Option<FraudProof> {
    let [subset_scan, superset_scan] = derive_scans(&region, subset.view(), superset.view());
    let build_opening = |side: &OpenedView, scan: Scan| {
        Some(Opening {
            root: side.root.clone(),
            view: scan.view,
            proof: side.tree.prove(&scan).ok()?,
        })
    };
    Some(FraudProof {
        region,
        subset: build_opening(subset, subset_scan)?,
        superset: build_opening(superset, superset_scan)?,
    })
}

#[cfg(test)]
mod tests {
    use super::super::tests::open_amounts;
    use super::*;

    #[test]
    fn finds_moved_count_in_any_number_of_passes() {
        let (earlier, later) =
            (open_amounts(0..500), open_amounts((0..501).filter(|&amount| amount != 77)));
        let marginal = Marginal {
            filter: Predicate::TRUE,
            groups: earlier.view().definition.dimensions.clone(),
        };
        for max_group_count in [10, 499, 500] {
            let compare_with = |superset| {
                find_contradictions([(&earlier, &marginal), (superset, &marginal)], max_group_count)
            };
            assert_eq!(compare_with(&later), [[Value::Integer(77)]]);
            assert!(compare_with(&earlier).is_empty());
        }
    }
}
