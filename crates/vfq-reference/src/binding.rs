//! Step 2: derives the scans of a statement from its SQL and its plan.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use vfq_sql::model::*;

use crate::format::Plan;
use crate::ranking::RangeCheck;
use crate::state::{Registry, list_records};

const MAX_MEASURES: usize = 4;

/// A statement with its scans.
pub struct Statement<'a> {
    pub sql: &'a str,
    pub plan: BoundPlan,
    pub range_check: Option<RangeCheck>,
}

pub fn bind_statement<'a>(
    sql: &'a str,
    plan: &Plan,
    registry: &Registry,
    has_earlier_mask: bool,
) -> Result<Statement<'a>> {
    let Registry { state, schema, .. } = registry;
    let mut query = vfq_sql::parse_query(sql, schema)?;
    query.has_earlier_mask = has_earlier_mask;
    let enrollments = list_records(&state.owners).map(|owner| &owner.enrollment.body);
    let owners = enrollments.map(|enrollment| OwnerValues {
        id: enrollment.owner,
        kind: &enrollment.kind,
        region: &enrollment.region,
        is_revoked: enrollment.is_revoked,
    });
    let resolutions = match plan {
        Plan::Refined(list) => Some(&list[..]),
        Plan::Masked(list) | Plan::MaskedSums(list) => list.as_deref(),
        Plan::OnDemand => None,
    };
    let mut parts = Decomposition::for_owners(&query, schema.clone(), owners, resolutions)?;
    if let Plan::Masked(_) | Plan::MaskedSums(_) = plan {
        let counts_nonzero = matches!(plan, Plan::MaskedSums(_));
        parts.add_masking_scans(&query, counts_nonzero, |id, key| {
            registry.get_owner(id).holds_attribute(key)
        })?;
    }
    let scan_indexes = assign_round_scans(&parts);
    let mut range_check = None;
    if let Some([Resolution::CodeRanges(boundaries)]) = resolutions {
        let ranking = Ranking::find(&query, schema).context("the statement is no ranking")?;
        range_check = Some(RangeCheck::new(ranking, boundaries, &parts, &scan_indexes)?);
    }
    let plan = BoundPlan::new(&query, parts, &scan_indexes);
    Ok(Statement { sql, plan, range_check })
}

/// Returns the index of each subquery's scan.
fn assign_round_scans(parts: &Decomposition) -> Vec<usize> {
    let (mut scans, mut scan_indexes) = (Vec::<(_, BTreeSet<_>)>::new(), Vec::new());
    for subquery in &parts.subqueries {
        let RowScan { filter, groups, measures, patients } = subquery.build_row_scan();
        let rows = (subquery.owner_class, filter, groups, patients);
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
