//! Splits a query into the parts that one row scan each can total.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::key_mapping::KeyMapping;
use super::masking_scans::{MaskingScans, select_nonzero_values};
use super::owner_classes::OwnerClasses;
use super::patient_scans::PatientPlanner;
use super::{PlanError, Resolution, Source};
use crate::query::{ColumnUse, DerivedColumn, Query, Term, implies};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{PatientScan, RowGrouping, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::state::OwnerValues;
use vfq_core::state::RegistryState;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

/// A query as a list of subqueries. It depends only on the query and the registry state.
#[derive(Debug, Clone)]
pub struct Decomposition {
    /// The subqueries. For each owner class and filter the row count comes last, since any scan yields it.
    pub subqueries: Vec<Subquery>,
    /// For each class of owners with the same row filter, its owners and their partitions.
    pub owner_classes: Vec<Vec<(OwnerId, u32)>>,
    /// For each partition, the keys of the owner columns that the query groups by, followed by its only
    /// owner's identifier if the query aggregates `owner_id`.
    pub(super) partitions: Vec<Vec<Value>>,
    pub(super) keys: KeyMapping,
    pub(super) schema: Arc<Vec<Attribute>>,
    pub(super) masking_scans: Option<MaskingScans>,
}

/// One quantity, by group, over the matching rows of one class of owners.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Subquery {
    /// The index into [`Decomposition::owner_classes`].
    pub owner_class: usize,
    /// The condition on rows, in canonical form with normalized sets.
    pub filter: Predicate<AttributeId>,
    /// The index of the aggregate filter that `filter` includes, if any.
    pub filter_index: Option<usize>,
    /// The grouping keys.
    pub groups: Vec<RowGrouping>,
    /// What to total.
    pub quantity: Quantity,
    /// Makes the scan a patient scan, of this key.
    pub patients: Option<(AttributeId, PatientScan)>,
    /// Whether the count is subtracted from that of the other subqueries with the same quantity.
    pub is_subtracted: bool,
}

/// What a subquery totals.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Quantity {
    /// The count and the sum of the non-NULL values of a numeric attribute.
    Measure(AttributeId),
    /// The non-NULL values of another attribute. The subquery's filter excludes NULL.
    Values(AttributeId),
    /// The same for any attribute, by which the subquery also groups.
    Histogram(AttributeId),
    /// The rows.
    Rows,
    /// The distinct patients.
    Patients,
    /// Those with a non-NULL value of an attribute. The subquery's filter excludes NULL.
    PatientsWithValue(AttributeId),
    /// Those with a value other than 0, and their rows that have one.
    PatientsWithNonzero(AttributeId),
    /// The rows with a value other than 0, whether or not they have a patient key.
    NonzeroValues(AttributeId),
    /// The part of `Rows` whose `owner_id` is not 0. No subquery has it.
    RowsOfNonzeroOwners,
    /// The same for `Patients`.
    PatientsOfNonzeroOwners,
    /// The rows without a patient key, which the answer reports.
    UnkeyedRows,
    /// The rows that violate [`Patients::keyed_filter`](crate::query::Patients::keyed_filter).
    ForbiddenUnkeyedRows,
    /// The rows that match [`Patients::undated_filter`](crate::query::Patients::undated_filter).
    ForbiddenUndatedRows,
}

impl Decomposition {
    /// Evaluates the owner columns of `query` for each owner in `state` that is not revoked.
    pub fn new(query: &Query, state: &RegistryState) -> Result<Self, PlanError> {
        Self::with_resolutions(query, state, None)
    }

    pub(super) fn with_resolutions(
        query: &Query,
        state: &RegistryState,
        resolutions: Option<&[Resolution]>,
    ) -> Result<Self, PlanError> {
        let owners = state.list_owner_values();
        Self::for_owners(query, state.catalog().share_attributes(), owners, resolutions)
    }

    /// Splits `query` for `owners`, which are all enrolled owners in ascending order. Its histograms
    /// get `resolutions`, or else those with which a search starts.
    pub fn for_owners<'a>(
        query: &Query,
        schema: Arc<Vec<Attribute>>,
        owners: impl Iterator<Item = OwnerValues<'a>> + Clone,
        resolutions: Option<&[Resolution]>,
    ) -> Result<Self, PlanError> {
        validate_query(query, &schema)?;
        let keys = KeyMapping::new(query, &schema, resolutions)?;
        let OwnerClasses { filters, members: owner_classes, partitions } =
            OwnerClasses::new(query, &keys.groupings, owners)?;
        let mut subqueries = Vec::new();
        for (owner_class, filters) in filters.iter().enumerate() {
            let planner = query.patients.as_ref().map(|patients| PatientPlanner {
                query,
                patients,
                filters: &filters[1 + query.aggregate_filters.len()..],
            });
            let mut patient_filters = Vec::new();
            for source @ (filter_index, quantity) in list_sources(query, &schema) {
                let mut filter = filters[0].clone();
                if let Some(index) = filter_index {
                    filter = Predicate::and([filter, filters[1 + index].clone()]);
                }
                patient_filters.extend(quantity.counts_patients().then(|| filter.clone()));
                if let Quantity::Values(id)
                | Quantity::Histogram(id)
                | Quantity::PatientsWithValue(id) = quantity
                {
                    filter = Predicate::and([filter, Predicate::In(id, ValueSet::non_null())]);
                }
                let subquery =
                    Subquery::new(owner_class, source, filter, keys.list_row_groupings(source));
                match &planner {
                    Some(planner) => subqueries.extend(planner.split_subquery(subquery)?),
                    None => subqueries.push(subquery),
                }
            }
            let Some(planner) = planner else { continue };
            subqueries.extend(planner.list_checks(owner_class)?);
            // A window remains if no row can define the index date.
            let days = DerivedColumn::DaysSinceIndex.to_id();
            if planner.patients.aggregates.is_empty()
                && planner.patients.index_filter.is_false()
                && !patient_filters.iter().any(|filter| filter.columns().contains(&days))
                && !query.is_per_patient()
            {
                // One scan of each kind usually counts these rows already.
                let filters = patient_filters.iter().map(|filter| planner.decide_key(filter, true));
                let filters = BTreeSet::from_iter(filters);
                let is_widest =
                    |filter: &&Predicate<_>| filters.iter().all(|other| implies(other, filter));
                let filter = filters
                    .iter()
                    .find(is_widest)
                    .cloned()
                    .unwrap_or_else(|| Predicate::or(filters.clone()));
                let source = (None, Quantity::UnkeyedRows);
                let rows =
                    Subquery::new(owner_class, source, filter, keys.list_row_groupings(source));
                subqueries.extend(planner.count_unkeyed_rows(rows)?);
            }
        }
        Ok(Self { subqueries, owner_classes, partitions, keys, schema, masking_scans: None })
    }
}

impl Subquery {
    pub(super) fn new(
        owner_class: usize,
        (filter_index, quantity): Source,
        filter: Predicate<AttributeId>,
        groups: Vec<RowGrouping>,
    ) -> Self {
        Self {
            owner_class,
            filter,
            filter_index,
            groups,
            quantity,
            patients: None,
            is_subtracted: false,
        }
    }

    /// Returns the row scan that totals the subquery's rows.
    pub fn build_row_scan(&self) -> RowScan {
        let (key, patients) = self.patients.clone().unzip();
        let measure = self.get_measure();
        let (filter, groups) = (self.filter.clone(), self.groups.clone());
        RowScan {
            filter,
            groups,
            measures: Vec::from_iter(key.or(measure)),
            patients: patients.map(Box::new),
        }
    }

    /// Returns the attribute that a scan of rows sums for the subquery. A count of the values other
    /// than 0 that reads their attribute for nothing else sums them too, so that an owner's
    /// `max_attributes` exempts its test. Any other does not: a sum of two ages narrows to a single age.
    pub(super) fn get_measure(&self) -> Option<AttributeId> {
        let only_skips_zeros = |id| {
            self.groups.iter().all(|group| group.attribute != id)
                && (self.filter.conjuncts().iter())
                    .all(|test| !test.columns().contains(&id) || *test == select_nonzero_values(id))
        };
        match self.quantity {
            Quantity::Measure(id) => Some(id),
            Quantity::NonzeroValues(id) if only_skips_zeros(id) => Some(id),
            _ => None,
        }
    }
}

impl Quantity {
    /// Returns whether the quantity belongs to no result group.
    pub(super) fn is_check(self) -> bool {
        matches!(self, Self::UnkeyedRows | Self::ForbiddenUnkeyedRows | Self::ForbiddenUndatedRows)
    }

    fn counts_patients(self) -> bool {
        matches!(self, Self::Patients | Self::PatientsWithValue(_))
    }

    /// Returns the quantity that counts the patients who contribute to this one.
    pub(super) fn to_patients(self) -> Self {
        match self {
            Self::Measure(id) | Self::Values(id) | Self::Histogram(id)
                if DerivedColumn::from_id(id).is_none() =>
            {
                Self::PatientsWithValue(id)
            }
            Self::PatientsWithNonzero(_) => self,
            Self::RowsOfNonzeroOwners => Self::PatientsOfNonzeroOwners,
            _ => Self::Patients,
        }
    }

    /// Returns the quantity from which `term` is computed.
    pub(super) fn for_term(term: Term, schema: &[Attribute]) -> Self {
        match term.attribute() {
            None if term == Term::CountPatients => Self::Patients,
            Some(id) if schema[id.index()].value_type.numeric_scale().is_some() => {
                Self::Measure(id)
            }
            Some(id) => Self::Values(id),
            None => Self::Rows,
        }
    }
}

/// Checks every index and level in `query`, which may have been parsed for another schema.
fn validate_query(query: &Query, schema: &[Attribute]) -> Result<(), PlanError> {
    let is_defined = |term, formula_count| match term {
        Term::Key(index) => index < query.groups.len(),
        Term::Formula(index) => index < formula_count,
        Term::Column { .. } => false,
        _ => true,
    };
    let is_valid_filter =
        |index: Option<usize>| index.is_none_or(|index| index < query.aggregate_filters.len());
    let is_valid_aggregate = |term| match term {
        Term::Sum(id) | Term::Average(id) => {
            schema[id.index()].value_type.numeric_scale().is_some()
        }
        _ => term.is_aggregate(),
    };
    let mut column_uses = query.groups.iter().flat_map(|group| group.list_column_uses());
    let is_valid = query.list_attributes().iter().all(|id| id.index() < schema.len())
        && query.list_terms().into_iter().all(|term| is_defined(term, query.formulas.len()))
        && query.formulas.iter().enumerate().all(|(index, formula)| {
            formula.operation.list_operands().into_iter().all(|term| is_defined(term, index))
        })
        && (query.list_aggregates().into_iter())
            .all(|(filter_index, term)| is_valid_filter(filter_index) && is_valid_aggregate(term))
        && query.list_histograms().into_iter().all(|(filter_index, _)| is_valid_filter(filter_index))
        && !column_uses.any(|column_use| matches!(column_use, ColumnUse::Result(scalar) if !scalar.is_valid(schema)));
    if is_valid { Ok(()) } else { Err(PlanError::InvalidQuery) }
}

/// Saved answers hold the scans of these, so neither the list nor its order may change.
fn list_sources(query: &Query, schema: &[Attribute]) -> BTreeSet<Source> {
    let aggregates = (query.list_aggregates().into_iter())
        .map(|(filter_index, term)| (filter_index, Quantity::for_term(term, schema)));
    let histograms = (query.list_histograms().into_iter())
        .map(|(filter_index, id)| (filter_index, Quantity::Histogram(id)));
    // A group exists if it has rows, even if they are NULL in every counted attribute. The plans
    // of release 0.1.0, which had no formulas, also count rows for a constant in `HAVING`.
    let counts_rows = !query.groups.is_empty()
        || query.formulas.is_empty() && !query.list_terms().into_iter().all(Term::is_aggregate);
    let mut sources = BTreeSet::from_iter(aggregates.chain(histograms));
    let mut group_quantity = Quantity::Rows;
    if let Some(patients) = &query.patients {
        // Masking needs the patients of each aggregate.
        sources.extend(Vec::from_iter(
            sources.iter().map(|source| (source.0, source.1.to_patients())),
        ));
        if !query.filter.project(patients.key.into()).contains(&Value::Null) {
            group_quantity = Quantity::Patients;
        }
    }
    sources.extend(counts_rows.then_some((None, group_quantity)));
    sources
}
