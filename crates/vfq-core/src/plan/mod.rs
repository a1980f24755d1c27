//! Plans, and the check that a plan computes its query.
//!
//! A plan only chooses views. [`bind_plan`] derives the scans from the query, so no plan, however
//! it was made, can change what the result means.

mod evaluation;
mod owner_classes;
mod subquery;

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::owner_classes::MAX_OWNER_CLASSES;
pub use self::subquery::{Decomposition, Quantity, Subquery};
use crate::ids::{AttributeId, OwnerId, ViewId};
use crate::predicate::Predicate;
use crate::query::Query;
use crate::scan::Scan;
use crate::state::{Catalog, RegistryState};
use crate::value::Value;
use crate::view::{Dimension, View};

/// The planner's choices.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The view for each of [`Decomposition::subqueries`].
    pub views: Vec<ViewId>,
}

/// The scans that compute a query at one registry state.
#[derive(Debug, Clone)]
pub struct BoundPlan {
    /// The owners that the query's owner conditions select, ascending: the base of coverage.
    pub selected_owners: Vec<OwnerId>,
    /// The attributes that an owner must hold to contribute.
    pub required_attributes: BTreeSet<AttributeId>,
    /// The scans. Their targets can lack the view or an attribute.
    pub scans: Vec<BoundScan>,
    /// What each of `scans` contributes to the result.
    pub scan_roles: Vec<ScanRole>,
    query: Query,
    catalog: Catalog,
    partitions: Vec<Vec<Value>>,
    dimensions: Vec<Dimension>,
}

/// A scan with its view and the owners that must prove it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BoundScan {
    /// The view that `scan` reads.
    pub view: Arc<View>,
    /// What each target proves.
    pub scan: Scan,
    /// The owners, ascending, each with its partition.
    pub targets: Vec<(OwnerId, u32)>,
}

/// The meaning of one scan in terms of rows.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ScanRole {
    /// The scan totals exactly the rows that satisfy this condition.
    pub row_filter: Predicate<AttributeId>,
    /// The quantities that the result takes from the scan.
    pub quantities: Vec<Quantity>,
    owner_class: usize,
}

/// The reason that a plan does not compute a query.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// The query has an index, a level or a sum that the schema does not allow.
    #[error("the query does not match the schema")]
    InvalidQuery,
    /// The owner conditions are too varied.
    #[error(
        "the conditions on owner columns produce more than {MAX_OWNER_CLASSES} distinct row filters"
    )]
    TooManyOwnerClasses,
    /// The plan has the first number of views, and the query the second number of subqueries.
    #[error("the plan names {0} views, expected {1}")]
    WrongViewCount(usize, usize),
    /// The view is not in the catalog or cannot serve its subquery.
    #[error("view {0} does not serve the query")]
    UnsuitableView(ViewId),
}

/// Derives the scans with which the views of `plan` compute `query`.
pub fn bind_plan(
    query: &Query,
    plan: &Plan,
    state: &RegistryState,
) -> Result<BoundPlan, PlanError> {
    let Decomposition { subqueries, owner_classes, partitions, dimensions } =
        Decomposition::new(query, state)?;
    if plan.views.len() != subqueries.len() {
        return Err(PlanError::WrongViewCount(plan.views.len(), subqueries.len()));
    }
    let (mut scans, mut scan_roles) = (Vec::<BoundScan>::new(), Vec::<ScanRole>::new());
    for (subquery, &id) in subqueries.into_iter().zip(&plan.views) {
        let view = &state.catalog().get_view(id).ok_or(PlanError::UnsuitableView(id))?.view;
        let scan = subquery.build_scan(view).ok_or(PlanError::UnsuitableView(id))?;
        let Subquery { owner_class, filter, quantity, .. } = subquery;
        let mut earlier = scans.iter().zip(&mut scan_roles);
        match earlier.find(|(bound, role)| role.owner_class == owner_class && bound.scan == scan) {
            Some((_, role)) => role.quantities.push(quantity),
            None => {
                scans.push(BoundScan {
                    view: view.clone(),
                    scan,
                    targets: owner_classes[owner_class].clone(),
                });
                scan_roles.push(ScanRole {
                    row_filter: filter,
                    quantities: vec![quantity],
                    owner_class,
                });
            }
        }
    }
    let mut selected_owners: Vec<_> =
        owner_classes.iter().flatten().map(|&(owner, _)| owner).collect();
    selected_owners.sort();
    Ok(BoundPlan {
        selected_owners,
        required_attributes: query.list_attributes(),
        scans,
        scan_roles,
        query: query.clone(),
        catalog: state.catalog().clone(),
        partitions,
        dimensions,
    })
}
