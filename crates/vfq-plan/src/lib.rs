//! Plans, and the check that a plan computes its query.
//!
//! A plan only chooses the resolution of histograms and rankings, and what masking counts.
//! [`bind_plan`] derives the scans from the query, so no plan, however it was made, can change what
//! the result means.

mod arithmetic;
mod cell;
mod corrections;
mod differences;
mod evaluation;
mod grouping;
mod histogram;
mod key_mapping;
mod masking_scans;
mod merging;
mod outer_select;
mod owner_classes;
pub mod parallel;
mod patient_scans;
pub mod query;
mod ranking;
mod record_counts;
mod resolution;
mod result_group;
mod subquery;
pub mod table;
mod term_bounds;
mod term_values;

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::corrections::{Correction, check_negated_owners, list_corrections};
pub use self::evaluation::{Evaluation, EvaluationError};
use self::key_mapping::KeyMapping;
use self::masking_scans::{MaskingScans, list_dispersions, list_sums};
pub use self::owner_classes::MAX_OWNER_CLASSES;
pub use self::ranking::Ranking;
pub use self::resolution::{MAX_HISTOGRAM_BOUNDARIES, Resolution};
pub use self::subquery::{Decomposition, Quantity, Subquery};
use crate::query::Query;
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::row_scan::{MAX_SUBQUERY_COUNT, RowScan};
use vfq_core::schema::{Attribute, find_patient_key};
use vfq_core::state::RegistryState;
use vfq_core::value::Value;
use vfq_core::view::MAX_MEASURES;

/// A quantity, with the index of the aggregate filter that selects its rows, if any.
type Source = (Option<usize>, Quantity);

/// The planner's choices.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Plan {
    /// Owners evaluate the row scans, and commit their results in a round.
    OnDemand,
    /// Like `OnDemand`, with this resolution for each of [`Query::list_histograms`], or for the
    /// key of a [`Ranking`].
    Refined(Vec<Resolution>),
    /// Like `Refined`, or `OnDemand` without resolutions, with [`Decomposition::add_masking_scans`].
    Masked(Option<Vec<Resolution>>),
    /// Like `Masked`, and also counts the records and patients that add something other than 0 to each sum.
    MaskedSums(Option<Vec<Resolution>>),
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
    /// The quantities that the result takes from each of `row_scans`.
    sources: Vec<Vec<Source>>,
    /// The two indexes into `sources` of each one that is subtracted. A scan can have one source
    /// twice, added and subtracted.
    subtracted_sources: Vec<(usize, usize)>,
    /// The quantities outside result groups, each with its scan's index and whether it is subtracted.
    checks: Vec<(usize, Quantity, bool)>,
    query: Arc<Query>,
    schema: Arc<Vec<Attribute>>,
    partitions: Vec<Vec<Value>>,
    keys: KeyMapping,
    aggregates_owner_id: bool,
    masking_scans: Option<MaskingScans>,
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
    /// The resolutions do not match the query's histograms or ranking.
    #[error(
        "the plan needs one resolution of at most {MAX_HISTOGRAM_BOUNDARIES} boundaries for each \
         histogram, or for the key of a ranking"
    )]
    InvalidResolutions,
    /// Several groups of a scan would make one result group.
    #[error(
        "this GROUP BY expression on {attribute} is not supported with patient_id, because patient \
         counts do not add up across the values that it merges: group by a function of one column, \
         or count each class with FILTER"
    )]
    #[allow(missing_docs, reason = "the message describes the field")]
    MergedGroups { attribute: String },
    /// Patient scans have no sums.
    #[error(
        "SUM and AVG of records are not supported with a condition on patient_id or on a cohort: \
         count the records or the patients instead"
    )]
    SumOverPatients,
    /// Patient scans group only by counts.
    #[error(
        "GROUP BY a condition on a patient's SUM is not supported: count each range with \
         FILTER (WHERE condition)"
    )]
    GroupedSum,
    /// The rows without a patient key are known only as a difference of counts.
    #[error(
        "an aggregate other than COUNT is not supported with a condition that selects rows because \
         they have no patient_id: add `patient_id IS NOT NULL`"
    )]
    StatisticOfUnkeyedRows,
    /// The statement does not ask an owner whose rows without a key would decide `NOT IN`.
    #[error(
        "NOT IN is not supported on the records of owners that the statement does not select, \
         because one without patient_id would make it unknown: add `patient_id IS NOT NULL` to its \
         subquery, or use NOT EXISTS"
    )]
    UnselectedOwnerInNegation,
    /// A scan has one condition on rows and one on patients.
    #[error(
        "OR between a condition on a record and one on its patient's other records is not \
         supported: put both in subqueries on patient_id"
    )]
    MixedCondition,
    /// The days around the index date are no single range.
    #[error(
        "a comparison with the index date is supported only as one range of days that AND joins to \
         the other conditions, not under OR, <> or a negated range"
    )]
    InvalidWindow,
    /// One scan needs too many aggregates for each patient.
    #[error(
        "the cohort needs {subquery_count} aggregates for each patient; the limit is {MAX_SUBQUERY_COUNT}"
    )]
    #[allow(missing_docs, reason = "the message describes the field")]
    TooManySubqueries { subquery_count: usize },
}

impl Plan {
    /// Returns the resolutions of the histograms, unless they are those with which a search starts.
    pub fn get_resolutions(&self) -> Option<&[Resolution]> {
        match self {
            Self::OnDemand => None,
            Self::Refined(resolutions) => Some(resolutions),
            Self::Masked(resolutions) | Self::MaskedSums(resolutions) => resolutions.as_deref(),
        }
    }

    /// Returns this plan with the scans, if any, that count the patients on whom the values of
    /// `query` rest.
    pub fn with_masking_scans(self, query: &Query, schema: &[Attribute]) -> Self {
        let resolutions = self.get_resolutions().map(Vec::from);
        match find_patient_key(schema) {
            _ if !list_sums(query).is_empty() => Self::MaskedSums(resolutions),
            Some(_) if !list_dispersions(query).is_empty() => Self::MaskedSums(resolutions),
            Some(_) if query.patients.is_none() => Self::Masked(resolutions),
            _ => self,
        }
    }

    /// Returns whether the plan has [`Decomposition::add_masking_scans`].
    pub fn is_masked(&self) -> bool {
        matches!(self, Self::Masked(_) | Self::MaskedSums(_))
    }

    /// Returns whether a mask cannot tell how many of the values that `query` sums are 0.
    pub fn lacks_nonzero_counts(&self, query: &Query) -> bool {
        !matches!(self, Self::MaskedSums(_))
            && !query.has_earlier_mask
            && !list_sums(query).is_empty()
    }

    /// Restores the boundaries of `previous` that this refinement of it has removed.
    pub fn keep_boundaries(&mut self, previous: &Self) {
        if let (Self::Refined(resolutions), Self::Refined(others)) = (self, previous) {
            resolutions
                .iter_mut()
                .zip(others)
                .for_each(|(resolution, other)| resolution.merge(other));
        }
    }
}

/// Derives the scans with which `plan` computes `query`.
pub fn bind_plan(
    query: &Query,
    plan: &Plan,
    state: &RegistryState,
) -> Result<BoundPlan, PlanError> {
    let mut decomposition = Decomposition::with_resolutions(query, state, plan.get_resolutions())?;
    if plan.is_masked() {
        decomposition.add_masking_scans(
            query,
            matches!(plan, Plan::MaskedSums(_)),
            |owner, key| state.get_owner(owner).is_some_and(|record| record.has_attribute(key)),
        )?;
    }
    Ok(BoundPlan::from_decomposition(query, decomposition))
}

impl BoundPlan {
    /// Returns whether the scan with `scan_index` decides only which values are masked: a patient
    /// scan of a query that does not read the key, or a count of the values other than 0.
    fn is_masking_scan(&self, scan_index: usize) -> bool {
        let sources = &self.sources[scan_index];
        self.query.patients.is_none() && self.row_scans[scan_index].scan.patients.is_some()
            || !sources.is_empty()
                && sources.iter().all(|source| matches!(source.1, Quantity::NonzeroValues(_)))
                && self.checks.iter().all(|check| check.0 != scan_index)
    }

    /// Iterates over the scans that decide more than which values are masked.
    pub fn list_value_scans(&self) -> impl Iterator<Item = &RowScan> {
        let indexes = (0..self.row_scans.len()).filter(|&index| !self.is_masking_scan(index));
        indexes.map(|index| &self.row_scans[index].scan)
    }

    /// Returns whether masking counts patients instead of records.
    fn counts_patients(&self) -> bool {
        self.query.patients.is_some() || self.masking_scans.is_some_and(|scans| scans.has_key)
    }

    /// Returns `false` only if the result takes nothing but patient counts from the scan.
    pub fn uses_record_counts(&self, scan_index: usize) -> bool {
        let counts_patients = |source: &Source| match source.1 {
            Quantity::Patients | Quantity::PatientsWithValue(_) => true,
            Quantity::Histogram(_) => self.query.is_per_patient(),
            _ => false,
        };
        !self.sources[scan_index].iter().all(counts_patients)
            || self.checks.iter().any(|check| check.0 == scan_index)
    }

    /// Returns the plan in which subqueries share row scans where they can.
    pub fn from_decomposition(query: &Query, decomposition: Decomposition) -> Self {
        let scan_indexes = assign_row_scans(&decomposition.subqueries);
        Self::new(query, decomposition, &scan_indexes)
    }

    /// Returns the plan in which the row scan with index `scan_indexes[i]` totals subquery `i`.
    ///
    /// Scans are numbered in order of first use. Subqueries that share one must have the same
    /// owners, rows and groups.
    pub fn new(query: &Query, decomposition: Decomposition, scan_indexes: &[usize]) -> Self {
        let Decomposition { subqueries, owner_classes, partitions, keys, schema, masking_scans } =
            decomposition;
        assert_eq!(scan_indexes.len(), subqueries.len(), "each subquery needs a scan");
        let (mut row_scans, mut sources) = (Vec::new(), Vec::new());
        let (mut subtracted_sources, mut checks) = (Vec::new(), Vec::new());
        for (subquery, &index) in subqueries.iter().zip(scan_indexes) {
            let scan = subquery.build_row_scan();
            if index == row_scans.len() {
                let targets = owner_classes[subquery.owner_class].clone();
                row_scans.push(BoundRowScan { scan, targets });
                sources.push(Vec::new());
            } else {
                let measures = &mut row_scans[index].scan.measures;
                measures.extend(scan.measures);
                measures.sort();
                measures.dedup();
            }
            let source = (subquery.filter_index, subquery.quantity);
            if subquery.quantity.is_check() {
                checks.push((index, subquery.quantity, subquery.is_subtracted));
            } else {
                let source_index = sources[index].len();
                sources[index].push(source);
                subtracted_sources.extend(subquery.is_subtracted.then_some((index, source_index)));
            }
        }
        let mut selected_owners: Vec<_> =
            owner_classes.iter().flatten().map(|&(owner, _)| owner).collect();
        selected_owners.sort();
        selected_owners.dedup();
        Self {
            selected_owners,
            required_attributes: query.list_attributes(),
            row_scans,
            sources,
            subtracted_sources,
            checks,
            query: Arc::new(query.clone()),
            schema,
            partitions,
            keys,
            aggregates_owner_id: query.aggregates_owner_id(),
            masking_scans,
        }
    }
}

/// Returns the index of each subquery's row scan: the first scan of the same rows that has room
/// for its measure, or else a new one.
fn assign_row_scans(subqueries: &[Subquery]) -> Vec<usize> {
    let mut scans = Vec::<(_, BTreeSet<AttributeId>)>::new();
    let assign_scan = |subquery| {
        let &Subquery { owner_class, ref filter, ref groups, ref patients, .. } = subquery;
        let rows = (owner_class, filter, groups, patients);
        let measure = subquery.get_measure().filter(|_| patients.is_none());
        let shared_index = scans.iter().position(|(earlier, measures)| {
            *earlier == rows && (measure.is_none() || measures.len() < MAX_MEASURES)
        });
        let index = shared_index.unwrap_or(scans.len());
        scans.extend(shared_index.is_none().then(|| (rows, BTreeSet::new())));
        scans[index].1.extend(measure);
        index
    };
    subqueries.iter().map(assign_scan).collect()
}
