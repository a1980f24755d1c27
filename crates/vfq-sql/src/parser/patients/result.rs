//! Completes the `SELECT` that aggregates a relation over patients.

use sqlparser::ast::{Expr, Function};
use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::predicate::Predicate;
use vfq_core::schema::Domain;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_plan::query::{
    ColumnUse, DerivedColumn, GroupExpression, HavingColumn, MAX_PART_COUNT, Operation, Operator,
    Query, QueryColumn, Scalar, Term, find_required_rows, implies,
};
use vfq_plan::table::CellType;

use super::{Filter, PatientScope, is_aggregate_column};
use crate::parser::call::Call;
use crate::parser::error::{Diagnostic, Translation};
use crate::parser::scalar::Scope;
use crate::parser::term::{GroupScope, build_constant};

impl GroupScope<'_> {
    /// Resolves the aggregates that depend on the relation. Returns `None` for any other call.
    pub(in crate::parser) fn resolve_relation_aggregate(
        &self,
        function: &Function,
    ) -> Translation<Option<Term>> {
        let (names, None) = (self.names, &function.over) else { return Ok(None) };
        let (Call { name, arguments, filter }, is_distinct) = Call::parse_aggregate(function)?;
        let (context, is_per_patient) = (names.get_context(), names.is_per_patient());
        let select_rows = |condition| -> Translation<Filter> {
            let filter =
                filter.map_or(Ok(Predicate::TRUE), |filter| names.translate_filter(filter))?;
            names.normalize_filter(&Predicate::and([filter, condition]))
        };
        let has_key = match arguments[..] {
            [Some(syntax)] if name == "count" => names.resolve_key(syntax)?,
            _ => None,
        };
        if let (Some(has_key), true) = (&has_key, is_distinct) {
            context.counts_patients.set(true);
            return self
                .add_count(
                    Term::CountPatients,
                    context.decide_key(&select_rows(has_key.clone())?, true),
                )
                .map(Some);
        } else if is_distinct || matches!(&*name, "round" | "nullif" | "coalesce") {
            return Ok(None);
        }
        context.aggregates_rows.set(true);
        let (syntax, value) = match (&*name, &arguments[..], has_key) {
            (.., Some(has_key)) => return self.count_rows(select_rows(has_key)?).map(Some),
            ("count", [] | [None], _) => {
                return self.count_rows(select_rows(Predicate::TRUE)?).map(Some);
            }
            ("count" | "count_if" | "sum" | "avg", &[Some(syntax)], _) => {
                (syntax, names.resolve_argument(syntax)?)
            }
            _ => return Ok(None),
        };
        // A patient scan has no sums, so it counts each value.
        let reads_patients = |filter: Filter| {
            filter.columns().into_iter().any(|column| context.is_patient_column(column))
        };
        let uses = Vec::from_iter(
            self.query
                .borrow()
                .groups
                .iter()
                .flat_map(GroupExpression::list_column_uses)
                .map(ColumnUse::column),
        );
        let has_histogram = is_per_patient
            || name != "count"
                && (context.selects_patients.get()
                    || uses.into_iter().any(|column| context.is_patient_column(column))
                    || reads_patients(select_rows(Predicate::TRUE)?));
        if !has_histogram
            && value.as_scalar().is_some_and(|scalar| scalar.column.as_derived().is_none())
        {
            return Ok(None);
        }
        let argument = names.analyze_argument(syntax, &value)?;
        let count = self.count_rows(select_rows(argument.has_value.clone())?)?;
        if name == "count" {
            return Ok(Some(count));
        }
        let reject = || {
            Diagnostic::unsupported(
                function,
                "a sum of a patient's count or of constants; select the rows of another sum with FILTER",
            )
        };
        let scale = argument
            .cell_type
            .exact_scale()
            .or((argument.cell_type == CellType::Boolean && name != "avg").then_some(0))
            .ok_or_else(reject)?;
        let mut total = Term::Constant { unscaled: 0, scale };
        let add = |operator, left, right| self.add_arithmetic(syntax, operator, left, right);
        for (constant, condition) in argument.constants.iter().filter(|entry| *entry.0 != 0.into())
        {
            let factor = Term::Constant {
                unscaled: constant.as_integer().ok_or_else(reject)?.into(),
                scale,
            };
            total = add(
                Operator::Add,
                total,
                add(Operator::Multiply, factor, self.count_rows(select_rows(condition.clone())?)?)?,
            )?;
        }
        if !argument.scalars.is_empty() {
            let (attribute, condition) =
                argument.find_attribute().filter(|_| has_histogram).ok_or_else(reject)?;
            let operation = Operation::HistogramSum {
                attribute,
                filter_index: self.add_row_filter(select_rows(condition)?)?,
            };
            let sum = self.add_formula(operation, argument.cell_type)?;
            let has_sum = Predicate::In(HavingColumn::Difference(sum, sum), ValueSet::non_null());
            total = self.add_case(
                syntax,
                [Ok((has_sum, add(Operator::Add, total, sum)?)), Ok((Predicate::TRUE, total))],
            )?;
        }
        let result = if name == "avg" { add(Operator::Divide, total, count)? } else { total };
        let has_rows = Predicate::In(
            HavingColumn::Difference(count, build_constant(0.into())),
            ValueSet::single(1.into()),
        );
        self.add_case(syntax, [Ok((has_rows, result))]).map(Some)
    }

    /// Returns the number of rows of the table in `FROM` that match `filter`.
    pub(in crate::parser) fn count_rows(&self, filter: Filter) -> Translation<Term> {
        self.add_count(
            if self.names.is_per_patient() { Term::CountPatients } else { Term::CountRows },
            filter,
        )
    }

    fn add_count(&self, aggregate: Term, filter: Filter) -> Translation<Term> {
        self.add_row_filter(filter)?.map_or(Ok(aggregate), |filter_index| {
            self.add_formula(
                Operation::Filter { aggregate, filter_index },
                self.get_cell_type(aggregate),
            )
        })
    }

    fn add_row_filter(&self, filter: Filter) -> Translation<Option<usize>> {
        let is_redundant = filter.is_true()
            || self.names.is_per_patient() && filter == self.names.get_context().require_key();
        (!is_redundant).then(|| self.intern_filter(filter)).transpose()
    }
}

impl Scope<'_> {
    /// Returns whether the rows of the table in `FROM` are patients instead of records.
    fn is_per_patient(&self) -> bool {
        self.patients.as_ref().is_some_and(|patients| patients.relation.distinct_keys.is_some())
    }

    /// Returns `selection` unless the relation has that condition already.
    pub(in crate::parser) fn find_own_selection<'b>(
        &self,
        selection: Option<&'b Expr>,
    ) -> Option<&'b Expr> {
        selection.filter(|_| {
            !self.patients.as_ref().is_some_and(|patients| patients.relation.has_selection)
        })
    }

    /// Records whether the relation, or the `WHERE` condition `selection`, depends on patients.
    pub(in crate::parser) fn inspect_selection(&self, selection: Option<&Expr>) -> Translation<()> {
        let Some(PatientScope { context, relation, .. }) = &self.patients else { return Ok(()) };
        let counts = [&context.table_count, &context.operator_count, &self.recurring_field_tests]
            .map(|count| (count, count.get()));
        let selection = self.find_own_selection(selection);
        let filter = selection.map(|syntax| self.translate_filter(syntax)).transpose()?;
        let mut columns = filter.iter().chain([&relation.filter]).flat_map(Predicate::columns);
        context.selects_patients.set(columns.any(|column| context.is_patient_column(column)));
        counts.into_iter().for_each(|(count, value)| count.set(value));
        Ok(())
    }

    /// Adds the relation to `query`, which has the other clauses of the `SELECT` that reads it.
    pub(in crate::parser) fn complete_patient_query(&self, query: &mut Query) -> Translation<()> {
        let (context, relation) = (self.get_context(), &self.get_patients().relation);
        let mut filter = Predicate::and([relation.filter.clone(), query.filter.clone()]);
        let (aggregates_rows, is_per_patient) =
            (context.aggregates_rows.get(), self.is_per_patient());
        let is_single = context.decide_key(&relation.repeated_filter, true).complement();
        if aggregates_rows && !implies(&context.decide_key(&filter, true), &is_single) {
            return Err(Diagnostic::new(
                "only COUNT(DISTINCT patient_id) is supported on a UNION ALL, or on a JOIN that can \
                 repeat rows: join a subquery with SELECT DISTINCT patient_id instead",
            ));
        }
        let distinct_keys = relation
            .distinct_keys
            .iter()
            .flatten()
            .filter(|key| aggregates_rows && !query.groups.contains(key));
        let distinct_keys = Vec::from_iter(distinct_keys.cloned());
        if !distinct_keys.is_empty() && context.counts_patients.get() {
            return Err(Diagnostic::new(
                "COUNT(DISTINCT patient_id) is not supported beside another aggregate of a subquery \
                 with several rows for each patient and group",
            ));
        }
        for (_, attribute) in query.list_histograms() {
            if DerivedColumn::from_id(attribute)
                .is_some_and(|column| !is_per_patient || !matches!(column, DerivedColumn::Count(_)))
            {
                return Err(Diagnostic::new(
                    "a statistic of a patient's aggregate is supported only for a COUNT, in a subquery with one row for each patient",
                ));
            }
        }
        let reads_rows = query.groups.iter().any(|group| context.is_row_expression(group))
            || query.aggregate_filters.iter().any(|filter| context.reads_rows(filter));
        if !aggregates_rows && !reads_rows && context.separate_conditions(&filter).len() > 1 {
            // A patient can have rows in several parts of the filter.
            filter = context.require_member(&filter)?;
            context.needs_keys.set(true);
        }
        let mut index_rows = Predicate::TRUE;
        for group in &mut query.groups {
            *group = self.replace_extremes(group, &filter, &mut index_rows)?;
        }
        let mut grouped_columns =
            query.groups.iter().flat_map(GroupExpression::list_column_uses).map(ColumnUse::column);
        let groups_patients =
            grouped_columns.any(|column| column == context.key || is_aggregate_column(column));
        let has_tuple = context.has_key_tuple.get();
        if groups_patients || is_per_patient || has_tuple || context.needs_keys.get() {
            if aggregates_rows || has_tuple || !query.groups.is_empty() {
                context.forbid_unkeyed_rows(&filter);
            }
            filter = Predicate::and([filter, context.require_key()]);
        }
        query.filter = self.normalize_filter(&Predicate::and([filter, index_rows]))?;
        let mut patients = context.patients.borrow().clone();
        if let Some(index) = context.index_date.get() {
            patients.index_filter = context.extremes.borrow()[index].0.clone();
        }
        let aggregated =
            patients.aggregates.iter().filter_map(|(_, aggregate)| aggregate.attribute());
        self.announced_attributes.borrow_mut().extend(aggregated);
        (patients.is_per_patient, patients.distinct_keys) = (is_per_patient, distinct_keys);
        query.patients = Some(patients);
        Ok(())
    }

    /// Returns `group` without a patient's minimum or maximum. That of a listed category becomes a
    /// `CASE`. Any other becomes the value of the rows that attain it, which `index_rows` selects.
    fn replace_extremes(
        &self,
        group: &GroupExpression,
        filter: &Filter,
        index_rows: &mut Filter,
    ) -> Translation<GroupExpression> {
        let context = self.get_context();
        let (scalar, index, attribute) = match group {
            GroupExpression::Case(branches, cell_type) => {
                let branches = branches.iter().map(|(condition, result)| {
                    Ok((condition.clone(), self.replace_extremes(result, filter, index_rows)?))
                });
                return Ok(GroupExpression::Case(
                    branches.collect::<Translation<_>>()?,
                    *cell_type,
                ));
            }
            GroupExpression::Scalar(scalar)
                if let Some(DerivedColumn::Extreme(index, attribute)) =
                    scalar.column.as_derived() =>
            {
                (*scalar, index, attribute)
            }
            other => return Ok(other.clone()),
        };
        let (rows, is_maximum) = context.extremes.borrow()[index].clone();
        let cell_type = scalar.get_cell_type(self.schema);
        if let Domain::Enumerated(mut values) = scalar.column.get_type(self.schema).domain() {
            if is_maximum {
                values.reverse();
            }
            let branches = values.into_iter().map(Value::Text).map(|value| {
                let has_value = Predicate::In(attribute.into(), ValueSet::single(value.clone()));
                let condition = context.require_row(
                    self.normalize_filter(&Predicate::and([rows.clone(), has_value]))?,
                )?;
                Ok((
                    condition,
                    GroupExpression::Constant(scalar.function.evaluate(&value), cell_type),
                ))
            });
            return Ok(GroupExpression::Case(branches.collect::<Translation<_>>()?, cell_type));
        }
        let get_filter = |column: QueryColumn| match column.as_derived()? {
            DerivedColumn::Count(index) => {
                Some(context.patients.borrow().aggregates[index].0.clone())
            }
            _ => None,
        };
        let has_index_row = filter
            .conjuncts()
            .iter()
            .any(|conjunct| implies(&find_required_rows(conjunct, &get_filter), &rows));
        let days = DerivedColumn::DaysSinceIndex.into();
        let reject = || {
            Diagnostic::new(format!(
                "GROUP BY a patient's MIN or MAX is supported only for one that each patient has, if it is \
                 MIN(service_date) or has at most {MAX_PART_COUNT} groups: group by a CASE with conditions on it instead"
            ))
        };
        if self.get_patients().relation.has_row_columns() || !(has_index_row || rows.is_true()) {
            return Err(reject());
        }
        let scalar = Scalar { column: attribute.into(), ..scalar };
        let attaining_rows =
            if attribute == SERVICE_DATE && !is_maximum && !rows.columns().contains(&days) {
                self.set_index_date(index)?;
                let is_undated = Predicate::In(SERVICE_DATE.into(), ValueSet::single(Value::Null));
                context.patients.borrow_mut().undated_filter =
                    Predicate::and([context.decide_key(&rows, true), is_undated]);
                Predicate::In(days, ValueSet::single(0.into()))
            } else {
                let classes = self.list_classes(scalar, &rows.project(scalar.column));
                let mut classes =
                    classes.filter(|_| scalar.function.is_monotonic()).ok_or_else(reject)?;
                // Rows of an earlier class take precedence. NULL is the extreme only without a value.
                if is_maximum {
                    classes.reverse();
                }
                classes.sort_by_key(|class| class.0.is_null());
                let (mut alternatives, mut earlier) = (Vec::new(), ValueSet::empty());
                for (_, set) in classes {
                    let earlier_rows = Predicate::and([
                        rows.clone(),
                        Predicate::in_set(scalar.column, earlier.clone()),
                    ]);
                    let is_first = context.require_row(earlier_rows)?.complement();
                    earlier = earlier.union(&set);
                    alternatives
                        .push(Predicate::and([Predicate::in_set(scalar.column, set), is_first]));
                }
                Predicate::or(alternatives)
            };
        let attaining_rows = Predicate::and([rows, attaining_rows]);
        if !index_rows.is_true() && *index_rows != attaining_rows {
            return Err(reject());
        }
        *index_rows = attaining_rows;
        Ok(GroupExpression::Scalar(scalar))
    }
}
