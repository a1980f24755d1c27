//! Translates tables, set operations and the `SELECT`s that keep patients apart.

use sqlparser::ast::{
    self, Distinct, Expr, GroupByExpr, SelectItem, SetExpr, SetOperator, SetQuantifier, TableFactor,
};
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::schema::OWNER_COLUMN_NAMES;
use vfq_plan::query::{GroupExpression, OwnerColumn, QueryColumn, Scalar, ScalarFunction};

use super::{Column, Filter, NamedColumn, PatientGroup, PatientScope, Relation};
use crate::parser::clauses::{
    MAX_SELECT_COUNT, SelectSyntax, TableSource, check_query, check_select, find_table,
    report_clause,
};
use crate::parser::error::{Diagnostic, Translation};
use crate::parser::heading::derive_heading;
use crate::parser::scalar::{Scope, strip_parentheses};
use crate::parser::select::{find_position, parse_item};
use crate::parser::term::intern_item;

/// The most tables and subqueries of a statement. One that `WITH` defines counts at each use.
const MAX_TABLE_COUNT: usize = 256;
/// The stack that one level of subqueries may need.
pub(super) const STACK_BYTES: usize = 1 << 20;

/// The meaning of a query.
pub(super) enum Source<'a> {
    Relation(Relation),
    /// A `SELECT` with this scope that aggregates over patients, and each one that reads the one before.
    Aggregate(Box<Scope<'a>>, Vec<SelectSyntax<'a>>),
}

impl<'a> Scope<'a> {
    pub(super) fn translate_source(&self, query: &'a ast::Query) -> Translation<Source<'a>> {
        check_query(query, self.get_context().tokens)?;
        let mut patients = self.get_patients().clone();
        patients.definitions.extend(query.with.iter().flat_map(|with| &with.cte_tables));
        let source =
            self.create_patient_scope(patients).translate_body(&query.body, Some(query))?;
        let clause = query
            .limit_clause
            .as_ref()
            .map(|_| "LIMIT")
            .or(query.order_by.as_ref().map(|_| "ORDER BY"));
        match (&source, clause) {
            (Source::Relation(_), Some(clause)) => Err(Diagnostic::new(format!(
                "{clause} is not supported in a SELECT of single patients: {}",
                super::KEY_USES
            ))),
            _ => Ok(source),
        }
    }

    /// Returns the relation of `source`, whose `filter` selects its patients, and for each column
    /// whether it is the patient key. Any other must be `owner_id`.
    pub(super) fn translate_patient_list(
        &self,
        source: Source,
    ) -> Translation<(Relation, Vec<bool>)> {
        let reject = || {
            Diagnostic::new(
                "IN, UNION, INTERSECT and EXCEPT are supported only on subqueries that select patient_id",
            )
        };
        let Source::Relation(mut relation) = source else { return Err(reject()) };
        let mut key_flags = Vec::new();
        for NamedColumn { column, .. } in &relation.columns {
            key_flags.push(match column {
                Column::Key(has_key) if *has_key == self.get_context().require_key() => true,
                Column::Value(value) if is_owner_id(value) => false,
                _ => return Err(reject()),
            });
        }
        relation.filter = self.get_context().require_member(&relation.filter)?;
        key_flags.contains(&true).then_some((relation, key_flags)).ok_or_else(reject)
    }

    /// `query` has the clauses that follow `body`, unless that is an operand.
    fn translate_body(
        &self,
        body: &'a SetExpr,
        query: Option<&'a ast::Query>,
    ) -> Translation<Source<'a>> {
        self.add_table()?;
        stacker::maybe_grow(STACK_BYTES, 4 * STACK_BYTES, || match body {
            SetExpr::Select(select) => self.translate_select(select, query),
            SetExpr::Query(inner)
                if let Source::Relation(relation) = self.translate_source(inner)? =>
            {
                Ok(Source::Relation(relation))
            }
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                let translate =
                    |operand| self.translate_patient_list(self.translate_body(operand, None)?);
                let ((left, left_keys), (right, right_keys)) =
                    (translate(left)?, translate(right)?);
                let unkeyed_rows = self.select_unkeyed_rows(op, &left.filter, &right.filter);
                let (filter, is_repeated) = match (op, set_quantifier) {
                    _ if left_keys != right_keys => {
                        return Err(Diagnostic::new(format!(
                            "the operands of {op} have different columns"
                        )));
                    }
                    (
                        SetOperator::Union,
                        SetQuantifier::None | SetQuantifier::Distinct | SetQuantifier::All,
                    ) => (
                        Predicate::or([left.filter, right.filter]),
                        *set_quantifier == SetQuantifier::All,
                    ),
                    (SetOperator::Intersect, SetQuantifier::None | SetQuantifier::Distinct) => {
                        (Predicate::and([left.filter, right.filter]), false)
                    }
                    (SetOperator::Except, SetQuantifier::None | SetQuantifier::Distinct) => {
                        (Predicate::and([left.filter, right.filter.complement()]), false)
                    }
                    _ => {
                        return Err(Diagnostic::new(format!(
                            "{op} {set_quantifier} is not supported"
                        )));
                    }
                };
                let filter = Predicate::or([filter, unkeyed_rows]);
                let repeated_filter = if is_repeated { Predicate::TRUE } else { Predicate::FALSE };
                let relation =
                    Relation::new(left.columns, self.normalize_filter(&filter)?, Some(Vec::new()));
                Ok(Source::Relation(Relation { repeated_filter, ..relation }))
            }
            other => Err(Diagnostic::unsupported(other, "SELECT")),
        })
    }

    /// Returns further rows without a key that can put NULL in the result of `operator`. SQL treats
    /// those of all owners as one patient, so the operands' conditions on owners do not combine.
    fn select_unkeyed_rows(&self, operator: &SetOperator, left: &Filter, right: &Filter) -> Filter {
        let context = self.get_context();
        let tests_owner = |filter: &Filter| {
            let columns = context.decide_key(filter, false).columns();
            columns.iter().any(|column| column.attribute().is_none())
        };
        let operand = match (operator, tests_owner(left), tests_owner(right)) {
            (SetOperator::Except, true, true) => left,
            (SetOperator::Intersect, true, _) if !context.decide_key(right, false).is_false() => {
                left
            }
            (SetOperator::Intersect, _, true) if !context.decide_key(left, false).is_false() => {
                right
            }
            _ => return Predicate::FALSE,
        };
        Predicate::and([context.require_key().complement(), operand.clone()])
    }

    fn translate_select(
        &self,
        select: &'a ast::Select,
        query: Option<&'a ast::Query>,
    ) -> Translation<Source<'a>> {
        let tokens = self.get_context().tokens;
        check_select(select, tokens, true)?;
        let names = self.shadow_outer_columns(select);
        let (source, table_name) = names.translate_from(select)?;
        let (scope, mut selects) = match source {
            Source::Aggregate(scope, selects) => (scope, selects),
            Source::Relation(relation) => {
                let scope = names.read_relation(relation);
                if scope.keeps_patients_apart(select)? {
                    return scope.translate_patient_select(select).map(Source::Relation);
                }
                (scope.into(), Vec::new())
            }
        };
        if select.distinct == Some(Distinct::Distinct) {
            return Err(report_clause(tokens, "DISTINCT"));
        } else if selects.len() == MAX_SELECT_COUNT {
            return Err(Diagnostic::new(format!(
                "the statement nests more than {MAX_SELECT_COUNT} SELECTs"
            )));
        }
        let message =
            "UNION, INTERSECT and EXCEPT are supported only on subqueries that select patient_id";
        selects.push(SelectSyntax {
            query: query.ok_or_else(|| Diagnostic::new(message))?,
            select,
            table_name,
        });
        Ok(Source::Aggregate(scope, selects))
    }

    /// Returns this scope, in which no enclosing column has the unqualified name of an alias of `select`.
    pub(super) fn shadow_outer_columns(&self, select: &ast::Select) -> Self {
        let mut patients = self.get_patients().clone();
        for column in &mut patients.outer_columns {
            column.needs_table_name |= select.projection.iter().any(|item| {
                matches!(item, SelectItem::ExprWithAlias { alias, .. } if alias.value.eq_ignore_ascii_case(&column.name))
            });
        }
        self.create_patient_scope(patients)
    }

    /// Returns the meaning and the name of one table in `FROM`.
    pub(super) fn translate_table(
        &self,
        table: &'a TableFactor,
    ) -> Translation<(Source<'a>, &'a str)> {
        let (mut patients, table_number) = (self.get_patients().clone(), self.add_table()?);
        let (table_name, source) = find_table(table, &patients.definitions)?;
        patients.outer_columns.clear();
        let mut source = match source {
            TableSource::Records => {
                Source::Relation(Relation::new(self.list_record_columns(), Predicate::TRUE, None))
            }
            TableSource::Subquery(query) => {
                self.create_patient_scope(patients).translate_source(query)?
            }
            TableSource::Definition(index, query) => {
                patients.definitions.truncate(index);
                self.create_patient_scope(patients).translate_source(query)?
            }
        };
        if let Source::Relation(relation) = &mut source {
            for column in &mut relation.columns {
                (column.table_number, column.table_name) = (table_number, table_name.into());
            }
        }
        Ok((source, table_name))
    }

    fn add_table(&self) -> Translation<usize> {
        let table_count = &self.get_context().table_count;
        table_count.update(|count| count + 1);
        let message =
            || format!("the statement has more than {MAX_TABLE_COUNT} tables and subqueries");
        Some(table_count.get())
            .filter(|&count| count <= MAX_TABLE_COUNT)
            .ok_or_else(|| Diagnostic::new(message()))
    }

    fn list_record_columns(&self) -> Vec<NamedColumn> {
        let context = self.get_context();
        let attributes = (0..)
            .map(AttributeId)
            .zip(self.schema)
            .filter(|(_, attribute)| !attribute.is_retired());
        let attributes =
            attributes.map(|(id, attribute)| (&*attribute.name, QueryColumn::Attribute(id)));
        let owner_columns = OWNER_COLUMN_NAMES
            .into_iter()
            .filter_map(|name| Some((name, QueryColumn::find(&[], name)?)));
        let build_column = |(name, column)| match column == context.key {
            true => NamedColumn::new(name, Column::Key(context.require_key())),
            false => NamedColumn::new(name, Column::from_column(column)),
        };
        attributes.chain(owner_columns).map(build_column).collect()
    }

    /// Returns whether each row of `select` belongs to one patient.
    pub(super) fn keeps_patients_apart(&self, select: &ast::Select) -> Translation<bool> {
        let is_key = |syntax: &Expr| self.find_key_table(syntax).is_some();
        let keys = self.list_group_keys(select)?;
        let has_key = select.projection.iter().any(|item| match item {
            SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => is_key(expr),
            _ => true,
        });
        Ok(keys.iter().copied().any(is_key) || keys.is_empty() && has_key)
    }

    /// Returns the `GROUP BY` keys of `select`, with the output for each position or alias.
    pub(super) fn list_group_keys<'b>(
        &self,
        select: &'b ast::Select,
    ) -> Translation<Vec<&'b Expr>> {
        let items = || {
            select.projection.iter().map(|item| parse_item(item, self.get_context().tokens, self))
        };
        let resolve_key = |key: &'b Expr| {
            if let Some(index) = find_position(key, select.projection.len(), self)? {
                return Ok(items().nth(index).expect("the position is in range")?.0);
            }
            let is_alias = |alias: &str| {
                matches!(strip_parentheses(key), Expr::Identifier(name) if name.value.eq_ignore_ascii_case(alias))
                    && matches!(self.find_column(key), Ok(None))
            };
            let mut aliased =
                items().flatten().filter(|item| item.1.is_some_and(|alias| is_alias(&alias.value)));
            Ok(aliased.next_back().map_or(key, |item| item.0))
        };
        match &select.group_by {
            GroupByExpr::All(modifiers) if modifiers.is_empty() => {
                let outputs =
                    items().collect::<Translation<Vec<_>>>()?.into_iter().map(|item| item.0);
                // Any other output must be an aggregate, and `list_outputs` reports its error.
                let is_key =
                    |output: &&Expr| self.try_translation(|| self.resolve_output(output)).is_ok();
                Ok(outputs.filter(is_key).collect())
            }
            GroupByExpr::Expressions(keys, modifiers) if modifiers.is_empty() => {
                keys.iter().map(resolve_key).collect()
            }
            other => Err(Diagnostic::unsupported(other, "GROUP BY without modifiers")),
        }
    }

    /// Returns this scope, whose relation also has the `WHERE` condition of `select`.
    pub(super) fn apply_selection(&self, select: &ast::Select) -> Translation<Self> {
        let mut relation = self.get_patients().relation.clone();
        if let Some(condition) = select.selection.as_ref().filter(|_| !relation.has_selection) {
            relation.filter = Predicate::and([relation.filter, self.translate_filter(condition)?]);
        }
        Ok(self.read_relation(relation))
    }

    /// Returns this scope, in which aggregates are over the rows of one patient.
    pub(super) fn group_by_patient(&self, keys: Vec<GroupExpression>, can_be_empty: bool) -> Self {
        let patients = self.get_patients().clone();
        let rows = self.get_context().split_filter(&patients.relation.filter).0;
        self.create_patient_scope(PatientScope {
            group: Some(PatientGroup { rows, keys, can_be_empty, aliases: Vec::new() }),
            ..patients
        })
    }

    /// Translates a `SELECT` on the scope's relation that keeps patients apart.
    pub(super) fn translate_patient_select(&self, select: &ast::Select) -> Translation<Relation> {
        let (context, rows) = (self.get_context(), self.apply_selection(select)?);
        let input = rows.get_patients().relation.clone();
        let mut group_keys = Vec::new();
        for syntax in self.list_group_keys(select)? {
            group_keys.push((syntax, rows.resolve_output(syntax)?));
        }
        let mut keys = rows.list_row_keys(group_keys.iter().map(|key| &key.1))?;
        let is_grouped = !group_keys.is_empty();
        let scope = if is_grouped { rows.group_by_patient(keys.clone(), false) } else { rows };
        let explain_error = |error| Diagnostic { is_outside_rows: false, ..error };
        let columns = scope.list_outputs(select).map_err(explain_error)?;
        let mut relation = Relation { columns, has_selection: false, ..input };
        let mut having = Predicate::TRUE;
        if let Some(condition) = &select.having {
            if !is_grouped {
                return Err(Diagnostic::unsupported(
                    condition,
                    "a condition on aggregates, after GROUP BY patient_id",
                ));
            }
            let scope = scope.add_aliases(&relation.columns, &group_keys);
            having = scope.translate_filter(condition).map_err(explain_error)?;
            scope.check_grouping(condition, &group_keys)?;
        }
        if is_grouped {
            scope.check_outputs(select, &relation.columns, &group_keys)?;
        }
        if select.distinct == Some(Distinct::Distinct) {
            if !relation.columns.iter().any(|named| matches!(named.column, Column::Key(_))) {
                return Err(report_clause(context.tokens, "DISTINCT"));
            }
            keys = scope.list_row_keys(relation.columns.iter().map(|named| &named.column))?;
        } else if !is_grouped {
            return Ok(relation);
        }
        let filter = match (keys.is_empty(), context.reads_rows(&having)) {
            (false, _) => Predicate::and([relation.filter, having]),
            (true, false) => Predicate::and([context.require_member(&relation.filter)?, having]),
            // `DISTINCT` has dropped a key that `HAVING` reads.
            (true, true) => context.require_member(&Predicate::and([relation.filter, having]))?,
        };
        relation = Relation::new(relation.columns, filter, Some(keys));
        Ok(relation)
    }

    /// Returns those of the keys `columns` that can differ among one patient's rows.
    fn list_row_keys<'b>(
        &self,
        columns: impl Iterator<Item = &'b Column> + Clone,
    ) -> Translation<Vec<GroupExpression>> {
        let (context, mut keys) = (self.get_context(), Vec::new());
        let mut key_conditions = columns
            .clone()
            .filter_map(
                |column| if let Column::Key(has_key) = column { Some(has_key) } else { None },
            )
            .peekable();
        if key_conditions.peek().is_some()
            && key_conditions.all(|has_key| *has_key != context.require_key())
        {
            return Err(Diagnostic::new(
                "grouping by the patient_id of the right table of a LEFT JOIN is not supported: use that of the left table",
            ));
        }
        for column in columns.clone() {
            match column {
                Column::Value(value) if context.is_row_expression(value) => {
                    _ = intern_item(&mut keys, value.clone())
                }
                Column::OtherRecord => {
                    return Err(Diagnostic::new(
                        "grouping by columns of two joined records is not supported",
                    ));
                }
                Column::Key(_) | Column::Value(_) | Column::Sum { .. } => {}
            }
        }
        let is_undetermined = |column: &Column| matches!(column, Column::Sum { keys: sum_keys, .. } if !sum_keys.iter().all(|key| keys.contains(key)));
        if columns.into_iter().any(is_undetermined) {
            return Err(Diagnostic::new(
                "DISTINCT or GROUP BY on a patient's SUM is supported only together with all group keys of that sum",
            ));
        }
        Ok(keys)
    }

    fn list_outputs(&self, select: &ast::Select) -> Translation<Vec<NamedColumn>> {
        let (PatientScope { relation, context, .. }, mut columns) =
            (self.get_patients(), Vec::new());
        for item in &select.projection {
            if let SelectItem::Wildcard(_) | SelectItem::QualifiedWildcard(..) = item {
                let (text, count) = (item.to_string(), columns.len());
                let is_selected = |named: &&NamedColumn| {
                    text == "*" && !named.needs_table_name
                        || text.eq_ignore_ascii_case(&format!("{}.*", named.table_name))
                };
                let selected = relation.columns.iter().filter(is_selected);
                columns.extend(
                    selected.map(|named| NamedColumn::new(&named.name, named.column.clone())),
                );
                if columns.len() == count {
                    return Err(Diagnostic::unsupported(item, "* of a table, without a modifier"));
                }
                continue;
            }
            let (syntax, alias) = parse_item(item, context.tokens, self)?;
            let is_own = |found: &NamedColumn| {
                relation.columns.iter().any(|own| own.table_number == found.table_number)
            };
            if self.find_column(syntax)?.is_some_and(|found| !is_own(found)) {
                return Err(Diagnostic::unsupported(
                    syntax,
                    "a column of the subquery's own table",
                ));
            }
            let name = alias.map_or_else(|| derive_heading(syntax), |alias| alias.value.clone());
            columns.push(NamedColumn::new(&name, self.resolve_output(syntax)?));
        }
        Ok(columns)
    }

    /// Resolves an output or a group key of a `SELECT` that keeps patients apart.
    pub(super) fn resolve_output(&self, syntax: &Expr) -> Translation<Column> {
        match self.resolve_patient_column(syntax)? {
            Some(column) => Ok(column),
            None => self.resolve_argument(syntax).map(Column::Value),
        }
    }
}

pub(super) fn is_owner_id(expression: &GroupExpression) -> bool {
    let column = QueryColumn::Owner(OwnerColumn::Id);
    expression.as_scalar() == Some(Scalar { column, function: ScalarFunction::IDENTITY })
}
