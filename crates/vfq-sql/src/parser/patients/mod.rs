//! Statements that name the patient key.
//!
//! Subqueries, joins and set operations on the key have many spellings, and all become one thing: a
//! [`Relation`], which is a condition on `records` and named expressions. Both can read derived
//! columns, such as a patient's number of matching rows. The `SELECT` that aggregates the relation
//! is then translated like one on `records`.

mod condition;
mod enumeration;
mod grouping;
mod join;
mod patient_aggregate;
mod relation;
mod result;
mod window;

use std::cell::{Cell, RefCell};

use sqlparser::ast::{self, Cte, Expr, Ident};
use sqlparser::tokenizer::{Token, TokenWithSpan};
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::PatientAggregate;
use vfq_core::schema::{PATIENT_KEY_NAME, find_patient_key};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_plan::query::{
    ColumnUse, DerivedColumn, GroupExpression, Patients, QueryColumn, Scalar, ScalarFunction,
    decide_tests, find_required_rows, separate_conditions,
};

use self::relation::Source;
use super::clauses::{SelectSyntax, is_table_name};
use super::error::{Diagnostic, Translation};
use super::scalar::{Scope, strip_parentheses};
use super::suggestion::describe_unknown_column;
use super::term::intern_item;

pub(super) const KEY_USES: &str = "patient_id is never an output, a group or a literal's operand: use \
    COUNT(DISTINCT patient_id), IS NULL, or a subquery or a join on it";

type Filter = Predicate<QueryColumn>;

/// What all `SELECT`s of one statement share.
pub(super) struct Context<'a> {
    tokens: &'a [TokenWithSpan],
    key: QueryColumn,
    patients: RefCell<Patients>,
    /// The rows of each [`DerivedColumn::Extreme`], and whether it is a maximum.
    extremes: RefCell<Vec<(Filter, bool)>>,
    /// The extreme that is the index date.
    index_date: Cell<Option<usize>>,
    /// The number of tables so far, which also numbers them.
    table_count: Cell<usize>,
    /// The number of operators that [`Scope::enumerate_formula`] has tried.
    operator_count: Cell<usize>,
    /// Whether the aggregated rows depend on the key or on a patient's other records.
    selects_patients: Cell<bool>,
    /// Whether a tuple has the key, so that SQL would not skip the rows without one.
    has_key_tuple: Cell<bool>,
    /// Whether a condition does not describe the rows without a key exactly.
    needs_keys: Cell<bool>,
    /// Whether the statement has `COUNT(DISTINCT patient_id)`,
    counts_patients: Cell<bool>,
    /// and whether it has another aggregate.
    aggregates_rows: Cell<bool>,
}

/// The part of a [`Scope`] that only a statement with the patient key has.
#[derive(Clone)]
pub(super) struct PatientScope<'a> {
    context: &'a Context<'a>,
    /// The tables that `WITH` defines, earliest first.
    definitions: Vec<&'a Cte>,
    relation: Relation,
    /// The columns of the enclosing `SELECT`s, which describe the same patient.
    outer_columns: Vec<NamedColumn>,
    /// Present where aggregates are over the rows of one patient.
    group: Option<PatientGroup>,
}

/// The rows of one patient that an aggregate reads.
#[derive(Clone)]
struct PatientGroup {
    rows: Filter,
    /// The other group keys. A group has only the rows with the scanned record's values of these.
    keys: Vec<GroupExpression>,
    can_be_empty: bool,
    /// In `HAVING`, the outputs whose aliases take precedence over the relation's columns.
    aliases: Vec<NamedColumn>,
}

/// A table that the rows of `records` determine.
#[derive(Clone)]
struct Relation {
    columns: Vec<NamedColumn>,
    filter: Filter,
    /// With `None`, the table has a row for each record that matches `filter`. Otherwise it has one
    /// for each patient and each value of these among those records.
    distinct_keys: Option<Vec<GroupExpression>>,
    /// Selects the rows that a join or `UNION ALL` has repeated an unknown number of times.
    repeated_filter: Filter,
    /// Whether `filter` has the `WHERE` condition of the `SELECT` that reads the table.
    has_selection: bool,
}

#[derive(Clone)]
struct NamedColumn {
    table_number: usize,
    table_name: String,
    name: String,
    /// Whether `USING` has given the unqualified name to another table, or a subquery to an alias.
    needs_table_name: bool,
    column: Column,
}

#[derive(Clone)]
enum Column {
    /// The patient key. It is NULL unless the condition holds.
    Key(Filter),
    Value(GroupExpression),
    /// A sum for each patient. At most one condition holds, and selects a column or else 0.
    Sum {
        attribute: AttributeId,
        branches: Vec<(Filter, Option<QueryColumn>)>,
        /// The group keys beside the patient key. A patient has one sum for each of their values.
        keys: Vec<GroupExpression>,
    },
    /// A value of a record other than the one that is scanned.
    OtherRecord,
}

impl<'a> Context<'a> {
    /// Returns `None` unless the schema has a patient key, and `tokens` name it.
    pub fn new(tokens: &'a [TokenWithSpan], names: &Scope) -> Option<Self> {
        let is_key = |token: &TokenWithSpan| matches!(&token.token, Token::Word(word) if word.value.eq_ignore_ascii_case(PATIENT_KEY_NAME));
        let key = tokens.iter().any(is_key).then(|| find_patient_key(names.schema))??;
        Some(Self {
            tokens,
            key: key.into(),
            patients: Patients::new(key).into(),
            extremes: RefCell::default(),
            index_date: Cell::default(),
            table_count: Cell::default(),
            operator_count: Cell::default(),
            selects_patients: Cell::default(),
            has_key_tuple: Cell::default(),
            needs_keys: Cell::default(),
            counts_patients: Cell::default(),
            aggregates_rows: Cell::default(),
        })
    }

    /// Returns the first `SELECT` of `query` that aggregates over patients, each one that reads the
    /// one before, and the scope of the first.
    pub fn list_selects(
        &'a self,
        query: &'a ast::Query,
        names: &Scope<'a>,
    ) -> Translation<(Vec<SelectSyntax<'a>>, Scope<'a>)> {
        let relation = Relation::new(Vec::new(), Predicate::TRUE, None);
        let (definitions, outer_columns) = Default::default();
        let scope =
            PatientScope { context: self, definitions, relation, outer_columns, group: None };
        match names.create_patient_scope(scope).translate_source(query)? {
            Source::Aggregate(scope, selects) => Ok((selects, *scope)),
            Source::Relation(_) => Err(Diagnostic::new(KEY_USES)),
        }
    }

    fn require_key(&self) -> Filter {
        Predicate::In(self.key, ValueSet::non_null())
    }

    /// Returns the condition that `filter` puts on the rows with a key, or on those without.
    fn decide_key(&self, filter: &Filter, has_key: bool) -> Filter {
        let key = if has_key { Value::Integer(1) } else { Value::Null };
        decide_tests(filter, |column, set| (column == self.key).then(|| set.contains(&key)))
    }

    /// Returns whether `column` can differ among the records of one patient.
    fn is_row_column(&self, column: QueryColumn) -> bool {
        column.attribute().is_some() && column != self.key && !is_aggregate_column(column)
    }

    fn reads_rows(&self, filter: &Filter) -> bool {
        filter.columns().into_iter().any(|column| self.is_row_column(column))
    }

    fn is_row_expression(&self, expression: &GroupExpression) -> bool {
        expression.list_column_uses().into_iter().any(|usage| self.is_row_column(usage.column()))
    }

    /// Returns the derived column that is `aggregate` over each patient's `rows`.
    fn add_aggregate(&self, rows: Filter, aggregate: PatientAggregate) -> Translation<QueryColumn> {
        if rows.columns().into_iter().any(is_aggregate_column) {
            return Err(Diagnostic::new(
                "a condition on a patient's other records is not supported inside an aggregate for each \
                 patient, or under OR with a condition on one record: join it with AND in WHERE",
            ));
        }
        let index = check_index(intern_item(
            &mut self.patients.borrow_mut().aggregates,
            (rows, aggregate),
        ))?;
        let is_sum = matches!(aggregate, PatientAggregate::Sum(_));
        Ok(if is_sum { DerivedColumn::Sum(index) } else { DerivedColumn::Count(index) }.into())
    }

    /// Returns the condition that a patient has one of `rows`.
    fn require_row(&self, rows: Filter) -> Translation<Filter> {
        if rows.is_false() {
            return Ok(rows);
        }
        let count = self.add_aggregate(rows, PatientAggregate::Count)?;
        Ok(Predicate::In(count, ValueSet::range(1.into(), None)))
    }

    /// Returns the conjuncts of `filter` that hold for a record, and those that hold for a patient.
    /// One on only the owner and the key is in both.
    fn split_filter(&self, filter: &Filter) -> (Filter, Filter) {
        let conjuncts = || filter.conjuncts().iter().cloned();
        let is_for_record = |conjunct: &Filter| {
            self.reads_rows(conjunct) || !conjunct.columns().into_iter().any(is_aggregate_column)
        };
        let for_patient = conjuncts().filter(|conjunct| !self.reads_rows(conjunct));
        (Predicate::and(conjuncts().filter(is_for_record)), Predicate::and(for_patient))
    }

    /// Returns the condition that a patient has a record that matches `filter`.
    fn require_member(&self, filter: &Filter) -> Translation<Filter> {
        let require_part = |part: &Filter| {
            let (rows, cohort) = self.split_filter(part);
            let has_row =
                if self.reads_rows(&rows) { self.require_row(rows)? } else { Predicate::TRUE };
            Ok(Predicate::and([cohort, has_row]))
        };
        self.separate_conditions(filter)
            .iter()
            .map(require_part)
            .collect::<Translation<Vec<_>>>()
            .map(Predicate::or)
    }

    fn separate_conditions(&self, filter: &Filter) -> Vec<Filter> {
        let parts =
            separate_conditions(filter, &|column| self.is_row_column(column), &is_aggregate_column);
        parts.unwrap_or_else(|| vec![filter.clone()])
    }

    /// Returns whether `column` is the key or a derived column.
    fn is_patient_column(&self, column: QueryColumn) -> bool {
        column == self.key || column.as_derived().is_some()
    }

    /// Makes the statement fail if rows without a key could satisfy `filter`, alone or as one group.
    /// Returns the condition that it puts on those rows.
    fn forbid_unkeyed_rows(&self, filter: &Filter) -> Filter {
        let select_unkeyed = |filter: &Filter| {
            let is_window = |column: QueryColumn| column == DerivedColumn::DaysSinceIndex.into();
            decide_tests(&self.decide_key(filter, false), |column, _| {
                is_window(column).then_some(true)
            })
        };
        let (filter, patients) = (select_unkeyed(filter), &mut *self.patients.borrow_mut());
        let required = find_required_rows(&filter, &|column| match column.as_derived()? {
            DerivedColumn::Count(index) | DerivedColumn::Sum(index) => {
                Some(select_unkeyed(&patients.aggregates[index].0))
            }
            _ => None,
        });
        let rows = decide_tests(&filter, |column, _| is_aggregate_column(column).then_some(true));
        let rows = if required.is_true() || !required.is_false() && self.reads_rows(&rows) {
            rows
        } else {
            required
        };
        patients.keyed_filter = Predicate::or([patients.keyed_filter.clone(), rows.clone()]);
        rows
    }
}

impl Relation {
    fn new(
        columns: Vec<NamedColumn>,
        filter: Filter,
        distinct_keys: Option<Vec<GroupExpression>>,
    ) -> Self {
        Self {
            columns,
            filter,
            distinct_keys,
            repeated_filter: Predicate::FALSE,
            has_selection: false,
        }
    }

    /// Returns whether the rows of one patient can differ.
    fn has_row_columns(&self) -> bool {
        self.distinct_keys.as_ref().is_none_or(|keys| !keys.is_empty())
    }
}

impl NamedColumn {
    fn new(name: &str, column: Column) -> Self {
        Self {
            table_number: 0,
            table_name: String::new(),
            name: name.into(),
            needs_table_name: false,
            column,
        }
    }

    /// Returns the column as a condition on another record of the same patient sees it.
    fn hide_record(mut self, context: &Context) -> Self {
        let depends_on_record = match &self.column {
            Column::Value(value) => context.is_row_expression(value),
            Column::Sum { keys, .. } => !keys.is_empty(),
            Column::Key(_) | Column::OtherRecord => false,
        };
        if depends_on_record {
            self.column = Column::OtherRecord;
        }
        self
    }
}

impl Column {
    fn from_column(column: QueryColumn) -> Self {
        Self::Value(GroupExpression::Scalar(Scalar::new(column, Level::Exact)))
    }
}

impl<'a> Scope<'a> {
    fn get_patients(&self) -> &PatientScope<'a> {
        self.patients.as_ref().expect("only a statement with the patient key has relations")
    }

    fn get_context(&self) -> &'a Context<'a> {
        self.get_patients().context
    }

    /// Tries one reading of an expression that has several. If `translate` fails, the index date
    /// and the checks of the statement are as before. An interned aggregate stays, because no scan
    /// has one that no condition reads.
    pub(super) fn try_translation<T>(
        &self,
        translate: impl FnOnce() -> Translation<T>,
    ) -> Translation<T> {
        let Some(PatientScope { context, .. }) = self.patients else { return translate() };
        let flags = [&context.has_key_tuple, &context.needs_keys].map(|flag| (flag, flag.get()));
        let index_date = context.index_date.get();
        let get_checks =
            |patients: &Patients| (patients.keyed_filter.clone(), patients.negated_owners.clone());
        let checks = get_checks(&context.patients.borrow());
        translate().inspect_err(|_| {
            flags.into_iter().for_each(|(flag, value)| flag.set(value));
            context.index_date.set(index_date);
            let patients = &mut *context.patients.borrow_mut();
            (patients.keyed_filter, patients.negated_owners) = checks;
        })
    }

    /// Returns this scope with the columns of `relation`.
    fn read_relation(&self, relation: Relation) -> Self {
        self.create_patient_scope(PatientScope {
            relation,
            group: None,
            ..self.get_patients().clone()
        })
    }

    /// Returns the value of a relation's column, a patient's aggregate or a correlated subquery, or
    /// `None` if `syntax` is none of those.
    pub(super) fn resolve_patient_value(
        &self,
        syntax: &Expr,
    ) -> Translation<Option<GroupExpression>> {
        match self.resolve_patient_column(syntax)? {
            None => Ok(None),
            Some(Column::Value(expression)) => Ok(Some(expression)),
            Some(Column::Key(_)) => Err(Diagnostic::at(syntax, KEY_USES)),
            Some(Column::Sum { .. }) => Err(Diagnostic::unsupported(
                syntax,
                "a count; a patient's SUM can only be compared with a literal",
            )),
            Some(Column::OtherRecord) => Err(Diagnostic::unsupported(
                syntax,
                "a column of this record or of the patient; a condition cannot relate two records, \
                 except to the date MIN(service_date)",
            )),
        }
    }

    fn resolve_patient_column(&self, syntax: &Expr) -> Translation<Option<Column>> {
        let Some(patients) = &self.patients else { return Ok(None) };
        let column = match strip_parentheses(syntax) {
            Expr::Function(function) if let Some(sum) = self.resolve_coalesced_sum(function)? => {
                return Ok(Some(sum));
            }
            Expr::Function(function) if let Some(group) = &patients.group => {
                return self.resolve_patient_aggregate(syntax, function, group);
            }
            Expr::BinaryOp { .. } => {
                return Ok(self.enumerate_formula(syntax, None).map(Column::Value));
            }
            Expr::Subquery(query) => return self.resolve_scalar_subquery(syntax, query).map(Some),
            _ => self.find_column(syntax)?.map(|named| named.column.clone()),
        };
        if let Some(Column::Value(expression)) = &column {
            let attributes = expression.list_column_uses().into_iter().map(ColumnUse::column);
            let attributes = attributes
                .filter(|column| column.as_derived().is_none())
                .filter_map(QueryColumn::attribute);
            self.announced_attributes
                .borrow_mut()
                .extend(attributes.filter(|id| id.index() >= BASE_ATTRIBUTE_COUNT));
            self.column_reference_count.update(|count| count + 1);
        }
        Ok(column)
    }

    /// Returns the column that `syntax` names, in this `SELECT` or else in an enclosing one.
    fn find_column(&self, syntax: &Expr) -> Translation<Option<&NamedColumn>> {
        let (table, name) = match strip_parentheses(syntax) {
            Expr::Identifier(name) => (&[][..], name),
            Expr::CompoundIdentifier(parts) if let [table @ .., name] = &parts[..] => (table, name),
            _ => return Ok(None),
        };
        let is_named = |column: &&NamedColumn| {
            column.name.eq_ignore_ascii_case(&name.value)
                && if table.is_empty() {
                    !column.needs_table_name
                } else {
                    is_table_name(table, &column.table_name)
                }
        };
        let PatientScope { relation, outer_columns, group, .. } = self.get_patients();
        let mut aliases = group.iter().flat_map(|group| &group.aliases);
        if let Some(alias) = aliases.rfind(is_named) {
            return Ok(Some(alias));
        }
        let mut matches = relation.columns.iter().filter(is_named);
        match (matches.next(), matches.next()) {
            (_, Some(_)) => Err(Diagnostic::at(
                syntax,
                format!("the column name {name} is ambiguous: write its table's name before it"),
            )),
            (column, None) => Ok(column.or_else(|| outer_columns.iter().find(is_named))),
        }
    }

    /// Returns the column of which `syntax` names the result of `function`, if applying `function`
    /// again changes nothing, as in `LEFT(code, 3) AS code ... HAVING LEFT(code, 3) = 'E11'`.
    pub(super) fn find_truncated_column(
        &self,
        syntax: &Expr,
        function: ScalarFunction,
    ) -> Translation<Option<QueryColumn>> {
        if self.patients.is_none()
            || matches!(function, ScalarFunction::Extract(_) | ScalarFunction::IDENTITY)
        {
            return Ok(None);
        }
        let Some(NamedColumn { column: Column::Value(value), .. }) = self.find_column(syntax)?
        else {
            return Ok(None);
        };
        if value.as_scalar().is_none_or(|scalar| scalar.function != function) {
            return Ok(None);
        }
        Ok(Some(self.resolve_scalar(syntax)?.column))
    }

    /// Reports that the relation lacks the column `name`.
    pub(super) fn reject_patient_name(&self, name: &Ident) -> Diagnostic {
        let names =
            Vec::from_iter(self.get_patients().relation.columns.iter().map(|column| &*column.name));
        let message = match names.len() > self.schema.len() {
            true => describe_unknown_column(&name.value.to_ascii_lowercase(), self.schema),
            false => {
                format!("the subquery has no column {name}; its columns are {}", names.join(", "))
            }
        };
        Diagnostic::with_span(name.span, message)
    }
}

/// Returns whether `column` is computed from all rows of a patient.
fn is_aggregate_column(column: QueryColumn) -> bool {
    column.as_derived().is_some_and(|derived| derived != DerivedColumn::DaysSinceIndex)
}

fn check_index(index: usize) -> Translation<usize> {
    const MAX_COUNT: usize = DerivedColumn::MAX_COUNT;
    let message = || format!("the statement has more than {MAX_COUNT} aggregates for each patient");
    Some(index).filter(|&index| index < MAX_COUNT).ok_or_else(|| Diagnostic::new(message()))
}
