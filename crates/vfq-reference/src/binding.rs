//! Step 2: derives the scans of a statement from its SQL and its plan.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use vfq_sql::model::*;

use crate::format::{Plan, View};
use crate::state::{Registry, list_records};

const MAX_MEASURES: usize = 4;

/// A statement with its scans. The lists have one element for each of `plan.row_scans`.
pub struct Statement<'a> {
    pub sql: &'a str,
    pub plan: BoundPlan,
    /// Empty if owners answer in a round.
    pub view_scans: Vec<ViewScan<'a>>,
    /// The verified cells of each owner, which step 4 adds.
    pub contributions: Vec<BTreeMap<OwnerId, Cells>>,
}

/// Selects cells of a view and adds them up by group. Its columns are indexes of dimensions.
pub struct ViewScan<'a> {
    pub view: &'a View,
    pub filter: Predicate<usize>,
    pub groups: Vec<(usize, Level)>,
}

pub fn bind_statement<'a>(
    sql: &'a str,
    plan: &Plan,
    registry: &Registry<'a>,
    file_version: u8,
) -> Result<Statement<'a>> {
    let Registry { state, schema, .. } = registry;
    let query = vfq_sql::parse_saved_query(sql, schema, file_version.into())?;
    let enrollments = list_records(&state.owners).map(|owner| &owner.enrollment.body);
    let owners = enrollments.map(|enrollment| OwnerValues {
        id: enrollment.owner,
        kind: &enrollment.kind,
        region: &enrollment.region,
        is_revoked: enrollment.is_revoked,
    });
    let resolutions = if let Plan::Refined(list) = plan { Some(&list[..]) } else { None };
    let parts = Decomposition::for_owners(&query, schema.clone(), owners, resolutions)?;
    let (view_scans, scan_indexes) = match plan {
        Plan::Views(views) => assign_view_scans(&parts, views, registry)?,
        Plan::OnDemand | Plan::Refined(_) => (Vec::new(), assign_round_scans(&parts)),
    };
    let plan = BoundPlan::new(&query, parts, &scan_indexes);
    Ok(Statement { sql, plan, view_scans, contributions: Vec::new() })
}

/// Returns the index of each subquery's scan.
fn assign_round_scans(parts: &Decomposition) -> Vec<usize> {
    let (mut scans, mut scan_indexes) = (Vec::<(_, BTreeSet<_>)>::new(), Vec::new());
    for subquery in &parts.subqueries {
        let RowScan { filter, groups, measures } = subquery.build_row_scan();
        let rows = (subquery.owner_class, filter, groups);
        let shared_index = scans.iter().position(|(earlier_rows, earlier_measures)| {
            *earlier_rows == rows && earlier_measures.len() + measures.len() <= MAX_MEASURES
        });
        let index = shared_index.unwrap_or(scans.len());
        if shared_index.is_none() {
            scans.push((rows, BTreeSet::new()));
        }
        scans[index].1.extend(measures);
        scan_indexes.push(index);
    }
    scan_indexes
}

/// Returns the distinct scans, and the index of each subquery's scan.
fn assign_view_scans<'a>(
    parts: &Decomposition,
    view_ids: &[u32],
    registry: &Registry<'a>,
) -> Result<(Vec<ViewScan<'a>>, Vec<usize>)> {
    ensure!(view_ids.len() == parts.subqueries.len(), "the plan needs one view for each subquery");
    let (mut scans, mut scan_indexes, mut index_by_scan) =
        (Vec::new(), Vec::new(), BTreeMap::new());
    for (subquery, &id) in parts.subqueries.iter().zip(view_ids) {
        let view = list_records(&registry.state.catalog.views).flatten().find(|view| view.id == id);
        let scan =
            view.and_then(|view| bind_view(&subquery.build_row_scan(), view, &registry.schema));
        let scan = scan.with_context(|| format!("view {id} does not serve the statement"))?;
        let key = (subquery.owner_class, id, scan.filter.clone(), scan.groups.clone());
        let index = *index_by_scan.entry(key).or_insert(scans.len());
        if index == scans.len() {
            scans.push(scan);
        }
        scan_indexes.push(index);
    }
    Ok((scans, scan_indexes))
}

/// Returns the scan of `view` that totals the same rows as `scan`, if the view serves it.
pub fn bind_view<'a>(scan: &RowScan, view: &'a View, schema: &[Attribute]) -> Option<ViewScan<'a>> {
    let find_dimension = |attribute| {
        let index = view.dimensions.iter().position(|&(other, _)| other == attribute)?;
        Some((index, view.dimensions[index].1))
    };
    let (conditions, view_conditions) = (scan.filter.conjuncts(), view.filter.conjuncts());
    let is_implied = |required| conditions.iter().any(|condition| implies(condition, required));
    let has_measures = scan.measures.iter().all(|measure| view.measures.contains(measure));
    if !has_measures || !view_conditions.iter().all(is_implied) {
        return None;
    }
    let mut groups = Vec::new();
    for group in &scan.groups {
        let Partition::Level(level) = group.partition else { return None };
        let (index, view_level) = find_dimension(group.attribute)?;
        groups.push(view_level.refines(level).then_some((index, level))?);
    }
    let remaining = conditions.iter().filter(|condition| !view_conditions.contains(condition));
    let filter =
        Predicate::And(remaining.cloned().collect()).substitute(&mut |attribute, set| {
            let (index, level) = find_dimension(attribute)?;
            let domain = schema[attribute.index()].value_type.domain();
            Some(Predicate::in_set(index, set.to_level(&domain, level)?))
        })?;
    Some(ViewScan { view, filter, groups })
}

fn implies(condition: &Predicate<AttributeId>, required: &Predicate<AttributeId>) -> bool {
    match (condition, required) {
        (Predicate::In(column, set), Predicate::In(required_column, required_set)) => {
            column == required_column && set.is_subset(required_set)
        }
        _ => condition == required,
    }
}
