//! Derives the scans of a query that reads the patient key.
//!
//! A patient scan skips the rows without a key. Where a count includes those, they are the rows of
//! an ordinary scan less those of a patient scan with the same filter.

use std::collections::BTreeSet;

use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{
    MAX_SUBQUERY_COUNT, MAX_WINDOW_DAYS, Partition, PatientAggregate, PatientScan, PatientSubquery,
    RowGrouping, Window,
};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

use crate::query::{
    DerivedColumn, Patients, Query, Term, decide_tests, find_required_rows, implies,
    select_narrowest, separate_conditions,
};
use crate::{PlanError, Quantity, Subquery};

type Filter = Predicate<AttributeId>;

/// The scans of one class of owners.
pub(super) struct PatientPlanner<'a> {
    pub query: &'a Query,
    pub patients: &'a Patients,
    /// The condition that each of [`Patients::list_filters`] puts on the rows of those owners.
    pub filters: &'a [Filter],
}

impl PatientPlanner<'_> {
    /// Returns the parts of `whole`, whose filter and groups can have derived columns and the key.
    pub fn split_subquery(&self, whole: Subquery) -> Result<Vec<Subquery>, PlanError> {
        let [keyed, mut unkeyed] =
            [true, false].map(|has_key| self.decide_key(&whole.filter, has_key));
        let (filter_index, aggregates) = (whole.filter_index, self.query.list_aggregates());
        let has_derived_column = keyed
            .columns()
            .into_iter()
            .chain(whole.groups.iter().map(|grouping| grouping.attribute))
            .any(is_derived);
        let mut keyed = Subquery { filter: keyed, ..whole.clone() };
        match whole.quantity {
            Quantity::Patients => {
                let counts_rows = aggregates.contains(&(filter_index, Term::CountRows));
                return self.count_parts(keyed, counts_rows);
            }
            Quantity::PatientsWithValue(_) => return self.count_parts(keyed, true),
            Quantity::Histogram(_) if self.patients.is_per_patient => {
                return self.count_parts(keyed, false);
            }
            _ if keyed.filter == unkeyed && !has_derived_column => return Ok(vec![keyed]),
            Quantity::Measure(id) => {
                if [Term::Sum(id), Term::Average(id)]
                    .iter()
                    .any(|&sum| aggregates.contains(&(filter_index, sum)))
                {
                    return Err(PlanError::SumOverPatients);
                }
                for filter in [&mut keyed.filter, &mut unkeyed] {
                    *filter =
                        Predicate::and([filter.clone(), Predicate::In(id, ValueSet::non_null())]);
                }
            }
            _ => {}
        }
        let mut parts = self.count_parts(keyed, true)?;
        if !unkeyed.is_false() {
            if matches!(whole.quantity, Quantity::Histogram(_))
                || self.query.aggregates_owner_id()
                || unkeyed.columns().into_iter().any(is_derived)
            {
                return Err(PlanError::StatisticOfUnkeyedRows);
            }
            parts.extend(self.count_unkeyed_rows(Subquery { filter: unkeyed, ..whole })?);
        }
        Ok(parts)
    }

    /// Returns the subqueries that check `keyed_filter` and `undated_filter`.
    pub fn list_checks(&self, owner_class: usize) -> Result<Vec<Subquery>, PlanError> {
        let build_check = |index: usize, quantity| {
            let filter = Some(self.filters[index].clone()).filter(|filter| !filter.is_false())?;
            Some(Subquery::new(owner_class, (None, quantity), filter, Vec::new()))
        };
        let unkeyed = build_check(1, Quantity::ForbiddenUnkeyedRows)
            .map(|check| self.count_unkeyed_rows(check));
        let unkeyed = unkeyed.transpose()?.into_iter().flatten();
        Ok(unkeyed.chain(build_check(2, Quantity::ForbiddenUndatedRows)).collect())
    }

    /// The filter of `rows` has neither a derived column nor the key.
    pub fn count_unkeyed_rows(&self, rows: Subquery) -> Result<[Subquery; 2], PlanError> {
        Ok([rows.clone(), Subquery { is_subtracted: true, ..self.count_patients(rows, true)? }])
    }

    /// Like `count_patients`, for a filter that can put another cohort condition on each group's rows.
    fn count_parts(&self, rows: Subquery, counts_rows: bool) -> Result<Vec<Subquery>, PlanError> {
        let is_aggregate = |id| find_aggregate(id).is_some();
        let mut filters = separate_conditions(&rows.filter, &|id| !is_aggregate(id), &is_aggregate)
            .ok_or(PlanError::MixedCondition)?;
        if filters.is_empty() {
            filters.push(Predicate::FALSE);
        }
        // Counts of patients add up only if no group has rows of two parts.
        for (index, filter) in filters.iter().enumerate() {
            let is_separate = |other: &Filter| {
                rows.groups.iter().any(|RowGrouping { attribute, partition }| {
                    has_disjoint_keys(
                        partition,
                        [filter, other].map(|part| part.project(*attribute)),
                    )
                })
            };
            if !filters[..index].iter().all(is_separate) {
                return Err(PlanError::MixedCondition);
            }
        }
        filters
            .into_iter()
            .map(|filter| self.count_patients(Subquery { filter, ..rows.clone() }, counts_rows))
            .collect()
    }

    /// Returns `rows`, whose filter does not test the key, as a patient scan. Unless it
    /// `counts_rows`, the scan can select fewer rows of the same patients.
    fn count_patients(&self, rows: Subquery, counts_rows: bool) -> Result<Subquery, PlanError> {
        let filter = decide_tests(&rows.filter, |id, set| self.decide_constant_test(id, set));
        let has_aggregate = |conjunct: &Filter| {
            conjunct.columns().into_iter().any(|id| find_aggregate(id).is_some())
        };
        let (mut cohort, row_conditions): (Vec<_>, Vec<_>) =
            filter.conjuncts().iter().cloned().partition(has_aggregate);
        let (count_groups, groups): (Vec<_>, Vec<_>) =
            rows.groups.into_iter().partition(|grouping| is_derived(grouping.attribute));
        let mut filter = Predicate::and(row_conditions);
        if !counts_rows && groups.is_empty() {
            let get_filter = |id| Some(self.get_aggregate(find_aggregate(id)?).0);
            let candidates =
                cohort.iter().map(|conjunct| find_required_rows(conjunct, &get_filter));
            let days = DerivedColumn::DaysSinceIndex.to_id();
            let candidates = candidates
                .map(|candidate| decide_tests(&candidate, |id, _| (id == days).then_some(true)));
            let candidates = candidates.filter(|candidate| implies(candidate, &filter));
            filter = select_narrowest([filter.clone()].into_iter().chain(candidates));
        }
        cohort.retain(|conjunct| !implies(&filter, &self.find_sufficient_rows(conjunct)));
        for index in (0..cohort.len()).rev() {
            let sufficient = self.find_sufficient_rows(&cohort[index]);
            let get_filter = |id| Some(self.get_aggregate(find_aggregate(id)?).0);
            let mut others = cohort.iter().enumerate().filter(|other| other.0 != index);
            if others
                .any(|(_, other)| implies(&find_required_rows(other, &get_filter), &sufficient))
            {
                cohort.remove(index);
            }
        }
        let (filter, window) = split_window(&filter)?;
        let scan = self.build_scan(Predicate::and(cohort), count_groups, window)?;
        Ok(Subquery { filter, groups, patients: Some((self.patients.key, scan)), ..rows })
    }

    /// Numbers the derived columns of `cohort` and `groups` as the scan's subqueries.
    fn build_scan(
        &self,
        cohort: Filter,
        mut groups: Vec<RowGrouping>,
        window: Option<Window>,
    ) -> Result<PatientScan, PlanError> {
        let is_sum = |id| matches!(DerivedColumn::from_id(id), Some(DerivedColumn::Sum(_)));
        if groups.iter().any(|grouping| is_sum(grouping.attribute)) {
            return Err(PlanError::GroupedSum);
        }
        let mut ids = cohort.columns();
        ids.extend(groups.iter().map(|grouping| grouping.attribute));
        if ids.len() > MAX_SUBQUERY_COUNT {
            return Err(PlanError::TooManySubqueries { subquery_count: ids.len() });
        }
        let build_subquery = |&id: &AttributeId| {
            let (filter, aggregate) =
                self.get_aggregate(find_aggregate(id).ok_or(PlanError::InvalidWindow)?);
            split_window(&filter).map(|(filter, window)| PatientSubquery {
                filter,
                window,
                aggregate,
            })
        };
        let subqueries: Vec<_> = ids.iter().map(build_subquery).collect::<Result<_, _>>()?;
        let renumber = |id| AttributeId(ids.range(..id).count() as u32);
        groups.iter_mut().for_each(|grouping| grouping.attribute = renumber(grouping.attribute));
        let cohort =
            cohort.substitute(&mut |id, set| Some(Predicate::In(renumber(id), set.clone())));
        let has_window =
            window.is_some() || subqueries.iter().any(|subquery| subquery.window.is_some());
        let index_filter = has_window.then(|| self.decide_key(&self.filters[0], true));
        let cohort = cohort.expect("every column has a replacement");
        Ok(PatientScan { subqueries, cohort, groups, index_filter, window })
    }

    /// Returns the value of a test of an aggregate, if it is the same for all patients.
    fn decide_constant_test(&self, id: AttributeId, set: &ValueSet) -> Option<bool> {
        let (filter, aggregate) = self.get_aggregate(find_aggregate(id)?);
        let values = match aggregate {
            _ if filter.is_false() => ValueSet::single(0.into()),
            PatientAggregate::Sum(_) => ValueSet::non_null(),
            _ => ValueSet::range(0.into(), None),
        };
        let is_true = values.is_subset(set);
        (is_true || values.intersection(set).is_empty()).then_some(is_true)
    }

    /// Returns a filter such that every patient with a matching row is in `cohort`.
    fn find_sufficient_rows(&self, cohort: &Filter) -> Filter {
        match cohort {
            Predicate::In(id, set)
                if let Some((filter, PatientAggregate::Count)) =
                    find_aggregate(*id).map(|index| self.get_aggregate(index))
                    && ValueSet::range(1.into(), None).is_subset(set) =>
            {
                filter
            }
            Predicate::In(..) => Predicate::FALSE,
            Predicate::And(operands) => {
                Predicate::and(operands.iter().map(|it| self.find_sufficient_rows(it)))
            }
            Predicate::Or(operands) => {
                Predicate::or(operands.iter().map(|it| self.find_sufficient_rows(it)))
            }
        }
    }

    fn get_aggregate(&self, index: usize) -> (Filter, PatientAggregate) {
        (self.decide_key(&self.filters[3 + index], true), self.patients.aggregates[index].1)
    }

    /// Returns the condition that `filter` puts on the rows with a key, or on those without.
    pub fn decide_key(&self, filter: &Filter, has_key: bool) -> Filter {
        let key = if has_key { Value::Integer(1) } else { Value::Null };
        decide_tests(filter, |id, set| (id == self.patients.key).then(|| set.contains(&key)))
    }
}

/// Returns true only if no key of `partition` has values in both `sets`.
fn has_disjoint_keys(partition: &Partition, sets: [ValueSet; 2]) -> bool {
    if let Partition::Classes(classes) = partition {
        let [left, right] = sets.map(|set| {
            let values = set
                .boundaries()
                .iter()
                .chain(&classes.boundaries)
                .filter(|value| set.contains(value));
            BTreeSet::from_iter(values.map(|value| partition.apply(value)))
        });
        return left.is_disjoint(&right);
    }
    let starts_key = |boundary: &Value| match (boundary, partition) {
        (_, Partition::Level(Level::Exact)) | (Value::Null | Value::Integer(i64::MIN), _) => true,
        (&Value::Integer(value), _) => {
            partition.apply(&(value - 1).into()) != partition.apply(boundary)
        }
        (Value::Text(text), &Partition::Level(Level::Prefix(length))) => {
            text.chars().count() <= length.into()
        }
        _ => false,
    };
    sets[0].intersection(&sets[1]).is_empty()
        && sets.iter().any(|set| set.boundaries().iter().all(starts_key))
}

fn is_derived(id: AttributeId) -> bool {
    DerivedColumn::from_id(id).is_some()
}

/// Returns the index into [`Patients::aggregates`] of the column `id`, if it has one.
fn find_aggregate(id: AttributeId) -> Option<usize> {
    match DerivedColumn::from_id(id)? {
        DerivedColumn::Count(index) | DerivedColumn::Sum(index) => Some(index),
        _ => None,
    }
}

/// Separates the condition on [`DerivedColumn::DaysSinceIndex`] from the rest of `filter`.
fn split_window(filter: &Filter) -> Result<(Filter, Option<Window>), PlanError> {
    let (days, mut window) = (DerivedColumn::DaysSinceIndex.to_id(), None);
    let mut others = Vec::new();
    for conjunct in filter.conjuncts() {
        match conjunct {
            Predicate::In(id, set)
                if *id == days
                    && let [(&Value::Integer(start), end)] = Vec::from_iter(set.ranges())[..] =>
            {
                let last_day =
                    end.and_then(Value::as_integer).map_or(MAX_WINDOW_DAYS, |end| end - 1);
                window = Some(Window { first_day: start.max(-MAX_WINDOW_DAYS), last_day });
            }
            _ if conjunct.columns().contains(&days) => return Err(PlanError::InvalidWindow),
            _ => others.push(conjunct.clone()),
        }
    }
    Ok((Predicate::and(others), window))
}
