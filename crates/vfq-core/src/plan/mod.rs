//! Plans, and the check that a plan computes its query.
//!
//! A plan only chooses views, or the resolution of histograms. [`bind_plan`] derives the scans from
//! the query, so no plan, however it was made, can change what the result means.

mod arithmetic;
mod evaluation;
mod grouping;
mod histogram;
mod key_mapping;
mod owner_classes;
mod result_group;
mod subquery;
mod term_bounds;

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::evaluation::{Evaluation, EvaluationError};
pub use self::histogram::{MAX_HISTOGRAM_BOUNDARIES, Resolution};
use self::key_mapping::KeyMapping;
pub use self::owner_classes::MAX_OWNER_CLASSES;
pub use self::subquery::{Decomposition, Quantity, Subquery};
use crate::ids::{AttributeId, OwnerId, ViewId};
use crate::query::Query;
use crate::row_scan::RowScan;
use crate::scan::Scan;
use crate::state::{Catalog, RegistryState};
use crate::value::Value;
use crate::view::{MAX_MEASURES, View};

/// A quantity, with the index of the aggregate filter that selects its rows, if any.
type Source = (Option<usize>, Quantity);

/// The planner's choices.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Plan {
    /// Owners prove scans of these views, one for each of [`Decomposition::subqueries`].
    Views(Vec<ViewId>),
    /// Owners evaluate the row scans, and commit their results in a round.
    OnDemand,
    /// Like `OnDemand`, with this resolution for each of [`Query::list_histograms`].
    Refined(Vec<Resolution>),
}

/// The scans that compute a query at one registry state.
#[derive(Debug, Clone)]
pub struct BoundPlan {
    /// The owners that the query's owner conditions select, ascending: the base of coverage.
    pub selected_owners: Vec<OwnerId>,
    /// The attributes that an owner must hold to contribute.
    pub required_attributes: BTreeSet<AttributeId>,
    /// The scans. Their targets can lack an attribute.
    pub row_scans: Vec<BoundRowScan>,
    /// For [`Plan::Views`], the scan of a view that totals the same rows as each of `row_scans`.
    pub view_scans: Vec<BoundScan>,
    /// The quantities that the result takes from each of `row_scans`.
    sources: Vec<Vec<Source>>,
    query: Query,
    catalog: Catalog,
    partitions: Vec<Vec<Value>>,
    keys: KeyMapping,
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

/// A row scan with the owners that must answer it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BoundRowScan {
    /// What each target totals.
    pub scan: RowScan,
    /// The owners, ascending, each with its partition.
    pub targets: Vec<(OwnerId, u32)>,
}

/// The reason that a plan does not compute a query.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum PlanError {
    /// The query has an index, a level or a sum that the schema does not allow.
    #[error("the query does not match the schema")]
    InvalidQuery,
    /// A literal matches no enrolled owner.
    #[error("no owner's {column} matches {literal}; the values are {values}")]
    #[allow(missing_docs, reason = "the message describes the fields")]
    UnknownOwnerValue { column: &'static str, literal: String, values: String },
    /// The owner conditions are too varied.
    #[error(
        "the conditions on owner columns produce more than {MAX_OWNER_CLASSES} distinct row filters"
    )]
    TooManyOwnerClasses,
    /// The plan has the first number of views, and the query the second number of subqueries.
    #[error("the plan names {0} views, expected {1}")]
    WrongViewCount(usize, usize),
    /// The resolutions do not match the query's histograms.
    #[error(
        "the plan needs one resolution of at most {MAX_HISTOGRAM_BOUNDARIES} boundaries for each histogram"
    )]
    InvalidResolutions,
    /// The view is not in the catalog or cannot serve its subquery.
    #[error("view {0} does not serve the query")]
    UnsuitableView(ViewId),
}

impl Plan {
    /// Returns whether owners answer in a round.
    pub fn is_on_demand(&self) -> bool {
        !matches!(self, Self::Views(_))
    }

    /// Returns the views that the plan reads.
    pub fn views(&self) -> &[ViewId] {
        if let Self::Views(views) = self { views } else { &[] }
    }
}

/// Derives the scans with which `plan` computes `query`.
pub fn bind_plan(
    query: &Query,
    plan: &Plan,
    state: &RegistryState,
) -> Result<BoundPlan, PlanError> {
    let resolutions =
        if let Plan::Refined(resolutions) = plan { Some(&resolutions[..]) } else { None };
    let Decomposition { subqueries, owner_classes, partitions, keys } =
        Decomposition::with_resolutions(query, state, resolutions)?;
    if !plan.is_on_demand() && plan.views().len() != subqueries.len() {
        return Err(PlanError::WrongViewCount(plan.views().len(), subqueries.len()));
    }
    let mut selected_owners: Vec<_> =
        owner_classes.iter().flatten().map(|&(owner, _)| owner).collect();
    selected_owners.sort();
    let mut bound = BoundPlan {
        selected_owners,
        required_attributes: query.list_attributes(),
        row_scans: Vec::new(),
        view_scans: Vec::new(),
        sources: Vec::new(),
        query: query.clone(),
        catalog: state.catalog().clone(),
        partitions,
        keys,
    };
    for (index, subquery) in subqueries.iter().enumerate() {
        let targets = &owner_classes[subquery.owner_class];
        let bind_view = |&id: &ViewId| {
            let view = &state.catalog().get_view(id).ok_or(PlanError::UnsuitableView(id))?.view;
            let scan = subquery.build_scan(view).ok_or(PlanError::UnsuitableView(id))?;
            Ok(BoundScan { view: view.clone(), scan, targets: targets.clone() })
        };
        bound.add_subquery(subquery, plan.views().get(index).map(bind_view).transpose()?, targets);
    }
    Ok(bound)
}

impl BoundPlan {
    /// Assigns the quantity of `subquery` to an earlier scan of the same rows, or to a new one.
    fn add_subquery(
        &mut self,
        subquery: &Subquery,
        view_scan: Option<BoundScan>,
        targets: &[(OwnerId, u32)],
    ) {
        let (scan, source) =
            (subquery.build_row_scan(), (subquery.filter_index, subquery.quantity));
        let shared_index = match &view_scan {
            Some(view_scan) => self.view_scans.iter().position(|earlier| earlier == view_scan),
            None => self.row_scans.iter().position(|earlier| {
                (&earlier.scan.filter, &earlier.scan.groups) == (&scan.filter, &scan.groups)
                    && earlier.targets == targets
                    && earlier.scan.measures.len() + scan.measures.len() <= MAX_MEASURES
            }),
        };
        if let Some(index) = shared_index {
            let measures = &mut self.row_scans[index].scan.measures;
            measures.extend(scan.measures);
            measures.sort();
            measures.dedup();
            self.sources[index].push(source);
        } else {
            self.row_scans.push(BoundRowScan { scan, targets: targets.to_vec() });
            self.view_scans.extend(view_scan);
            self.sources.push(vec![source]);
        }
    }
}
