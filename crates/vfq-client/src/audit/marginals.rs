//! Finds contradictions between opened views, and turns the smallest into a fraud proof.

use std::collections::{BTreeMap, BTreeSet};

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

/// The known cells of one view in one root.
pub(super) struct OpenedView<'a> {
    pub root: &'a LoggedRoot,
    pub tree: &'a PartialTree,
    /// The cells that were requested.
    pub scan: &'a Scan,
}

/// The totals of a view's selected cells, grouped by attributes that it shares with another view.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Marginal {
    filter: Predicate<u8>,
    groups: Vec<Dimension>,
}

/// The subset and the superset, each as the index of a view and one of its marginals.
type Pair = [(usize, Marginal); 2];

type MarginalTotals = HashMap<Vec<Value>, Aggregate>;

/// Compares each pair of indexes into `views`, subset first. Returns the smallest verified proof.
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

    // Many pairs need the same marginal, and one pass over a view computes all of its marginals.
    let mut totals = vec![BTreeMap::new(); views.len()];
    for (index, marginal) in pairs.as_flattened() {
        totals[*index].insert(marginal, MarginalTotals::default());
    }
    let is_complete: Vec<_> = views
        .iter()
        .zip(&mut totals)
        .map(|(view, totals)| compute_marginals(view, totals))
        .collect();

    let mut proofs = Vec::new();
    for &[(first, ref subset_marginal), (second, ref superset_marginal)] in &pairs {
        // The known cells of an incomplete view are still a subset, but no longer a superset.
        if !is_complete[second] {
            continue;
        }
        let (subset, superset) = (&views[first], &views[second]);
        let (superset_totals, zero) = (
            &totals[second][superset_marginal],
            Aggregate::zero(superset.view().measure_ranges.len()),
        );
        let contradictions = totals[first][subset_marginal].iter().filter(|(key, total)| {
            !is_valid_subset(
                total,
                subset.view(),
                superset_totals.get(*key).unwrap_or(&zero),
                superset.view(),
            )
        });
        proofs.extend(contradictions.take(MAX_CANDIDATES_PER_PAIR).filter_map(|(key, _)| {
            let ranges = subset_marginal
                .groups
                .iter()
                .zip(key)
                .map(|(group, value)| find_raw_range(catalog, *group, value));
            build_proof(ranges.collect(), subset, superset)
        }));
    }
    proofs.sort_by_key(|proof| proof.subset.proof.len() + proof.superset.proof.len());
    proofs.into_iter().find(|proof| proof.verify(trust, catalog).is_ok())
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

/// Fills in `totals`, and returns whether every cell that they need is known.
fn compute_marginals(view: &OpenedView, totals: &mut BTreeMap<&Marginal, MarginalTotals>) -> bool {
    let definition = &view.view().definition;
    let mut group_key = Vec::new();
    let scan = Scan::select_cells(
        view.view(),
        Predicate::or(totals.keys().map(|marginal| marginal.filter.clone())),
    );
    let gaps = view.tree.visit_cells(&scan, |key, aggregate| {
        for (marginal, groups) in totals.iter_mut() {
            if !marginal.filter.evaluate(&|index, set| set.contains(&key[usize::from(index)])) {
                continue;
            }
            group_key.clear();
            group_key.extend(marginal.groups.iter().map(|group| {
                let index =
                    definition.find_dimension(group.attribute).expect("both views have each group");
                definition.dimensions[index].level.coarsen(&key[index], group.level)
            }));
            match groups.get_mut(&group_key) {
                Some(total) => add_cell(total, aggregate),
                None => drop(groups.insert(group_key.clone(), aggregate.clone())),
            }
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
