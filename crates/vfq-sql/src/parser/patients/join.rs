//! Translates `FROM`, with its joins on the patient key.
//!
//! A scan reads one record at a time. So the first table with columns of records supplies that
//! record, and any other one only says whether the patient has a matching row.

use sqlparser::ast::{self, BinaryOperator, Expr, JoinConstraint, JoinOperator};
use vfq_core::predicate::Predicate;
use vfq_plan::query::GroupExpression;

use super::relation::{Source, is_owner_id};
use super::{Column, Filter, NamedColumn, Relation};
use crate::parser::error::{Diagnostic, Translation};
use crate::parser::scalar::{Scope, strip_parentheses};

const JOIN_FORMS: &str =
    "JOIN or LEFT JOIN of subqueries on records, with an equality of patient_id";

#[derive(Clone, Copy, PartialEq)]
enum JoinKind {
    Inner,
    Left,
    Semi,
    Anti,
}

impl<'a> Scope<'a> {
    /// Returns the meaning of the `FROM` clause of `select`, and its name if it is one table.
    pub(super) fn translate_from(
        &self,
        select: &'a ast::Select,
    ) -> Translation<(Source<'a>, &'a str)> {
        let mut tables = Vec::new();
        for item in &select.from {
            tables.push((&item.relation, &JoinConstraint::None, JoinKind::Inner));
            for join in &item.joins {
                use JoinOperator::{Anti, CrossJoin, Inner, Join, Left, LeftOuter, Semi};
                tables.push(match &join.join_operator {
                    Join(constraint) | Inner(constraint) | CrossJoin(constraint) => {
                        (&join.relation, constraint, JoinKind::Inner)
                    }
                    Left(constraint) | LeftOuter(constraint) => {
                        (&join.relation, constraint, JoinKind::Left)
                    }
                    Semi(constraint) => (&join.relation, constraint, JoinKind::Semi),
                    Anti(constraint) => (&join.relation, constraint, JoinKind::Anti),
                    _ => return Err(Diagnostic::unsupported(join, JOIN_FORMS)),
                });
            }
        }
        match tables[..] {
            [] => {
                return Err(Diagnostic::new(
                    "the statement needs FROM records; count several cohorts with FILTER (WHERE patient_id IN (subquery))",
                ));
            }
            [(table, ..)] => return self.translate_table(table),
            _ => {}
        }
        let context = self.get_context();
        let mut joined = Relation::new(Vec::new(), Predicate::TRUE, Some(Vec::new()));
        let mut conditions = Vec::from_iter(select.selection.iter().flat_map(list_conjuncts));
        // The numbers of the tables with columns of records. All but the first have their filters.
        let (mut row_tables, mut filters) = (Vec::<(usize, Filter)>::new(), Vec::new());
        for (index, (table, constraint, kind)) in tables.into_iter().enumerate() {
            let reject_join = || Diagnostic::unsupported(table, JOIN_FORMS);
            let Source::Relation(mut right) = self.translate_table(table)?.0 else {
                return Err(reject_join());
            };
            let number = right.columns[0].table_number;
            let (own_conditions, shared_key) = match constraint {
                JoinConstraint::On(condition) => (list_conjuncts(condition), None),
                JoinConstraint::None => (Vec::new(), None),
                JoinConstraint::Using(names) => (
                    Vec::new(),
                    Some(merge_columns(names, &joined, &mut right).ok_or_else(reject_join)?),
                ),
                _ => return Err(reject_join()),
            };
            let first_column = joined.columns.len();
            joined.columns.extend(right.columns.iter().cloned());
            let scope = self.read_relation(joined.clone());
            let candidates =
                own_conditions.iter().chain(conditions.iter().filter(|_| kind == JoinKind::Inner));
            let is_outer = |other| scope.is_outer_table(other);
            let is_earlier = |other| other != number && !is_outer(other);
            let links_table = |is_other: &dyn Fn(usize) -> bool| {
                scope.links_patients(candidates.clone().copied(), &|it| it == number, is_other)
            };
            // The enclosing patient links two tables only if both are equated with it.
            let is_linked = index == 0
                || shared_key.is_some()
                || links_table(&is_earlier)
                || links_table(&is_outer)
                    && scope.links_patients(conditions.iter().copied(), &is_earlier, &is_outer);
            if !is_linked {
                return Err(Diagnostic::at(
                    table,
                    format!("this JOIN is not supported: expected {JOIN_FORMS}"),
                ));
            }
            let has_key = (index > 0).then(|| context.require_key());
            right.filter =
                Predicate::and([right.filter.clone()].into_iter().chain(shared_key).chain(has_key));
            if kind != JoinKind::Inner {
                let scope = scope.select_record(Some(number));
                let rows =
                    own_conditions.into_iter().map(|condition| scope.translate_filter(condition));
                let rows =
                    rows.chain([Ok(right.filter.clone())]).collect::<Translation<Vec<_>>>()?;
                let is_matched = context.require_member(&Predicate::and(rows))?;
                if kind != JoinKind::Left {
                    joined.columns.truncate(first_column);
                    filters.push(if kind == JoinKind::Semi {
                        is_matched
                    } else {
                        is_matched.complement()
                    });
                    continue;
                }
                joined.columns[first_column..]
                    .iter_mut()
                    .for_each(|column| self.make_optional(column, &is_matched));
                let is_repeated = right.has_row_columns() || !right.repeated_filter.is_false();
                joined.repeated_filter = Predicate::or(
                    [joined.repeated_filter].into_iter().chain(is_repeated.then_some(is_matched)),
                );
                continue;
            }
            conditions.extend(own_conditions);
            if right.has_row_columns() && !row_tables.is_empty() {
                right.repeated_filter = Predicate::TRUE;
                row_tables.push((number, right.filter));
            } else {
                if right.has_row_columns() {
                    row_tables.push((number, Predicate::TRUE));
                    joined.distinct_keys = right.distinct_keys;
                }
                filters.push(right.filter);
            }
            joined.repeated_filter = Predicate::or([joined.repeated_filter, right.repeated_filter]);
        }
        let all = self.read_relation(joined.clone());
        let scope = all.select_record(row_tables.first().map(|table| table.0));
        let others = row_tables.get_mut(1..).unwrap_or_default();
        for condition in conditions {
            let error = match scope.try_translation(|| scope.translate_filter(condition)) {
                Ok(filter) => {
                    filters.push(filter);
                    continue;
                }
                Err(error) => error,
            };
            let mut translations = others.iter_mut().filter_map(|(number, rows)| {
                let scope = all.select_record(Some(*number));
                Some((rows, scope.try_translation(|| scope.translate_filter(condition)).ok()?))
            });
            let (rows, filter) = translations.next().ok_or(error)?;
            *rows = Predicate::and([rows.clone(), filter]);
        }
        for (_, rows) in others {
            filters.push(context.require_member(rows)?);
        }
        let (columns, filter) =
            (scope.get_patients().relation.columns.clone(), Predicate::and(filters));
        Ok((Source::Relation(Relation { columns, filter, has_selection: true, ..joined }), ""))
    }

    /// Returns whether one of `conditions` equates the patient key of a table whose number
    /// `is_first` with that of one whose number `is_second`.
    pub(super) fn links_patients<'b>(
        &self,
        mut conditions: impl Iterator<Item = &'b Expr>,
        is_first: &dyn Fn(usize) -> bool,
        is_second: &dyn Fn(usize) -> bool,
    ) -> bool {
        let is_link = |left, right| is_first(left) && is_second(right);
        conditions.any(|condition| {
            matches!(condition, Expr::BinaryOp { left, op: BinaryOperator::Eq, right }
                if self.find_key_table(left).zip(self.find_key_table(right))
                    .is_some_and(|(left, right)| is_link(left, right) || is_link(right, left)))
        })
    }

    /// Returns the number of the table whose patient key `syntax` names without ambiguity.
    pub(super) fn find_key_table(&self, syntax: &Expr) -> Option<usize> {
        match self.find_column(syntax) {
            Ok(Some(&NamedColumn { column: Column::Key(_), table_number, .. })) => {
                Some(table_number)
            }
            _ => None,
        }
    }

    /// Returns whether the table with `table_number` belongs to an enclosing `SELECT`.
    pub(super) fn is_outer_table(&self, table_number: usize) -> bool {
        self.get_patients().outer_columns.iter().any(|column| column.table_number == table_number)
    }

    /// Returns this scope, in which only the table with `table_number` has columns of records.
    fn select_record(&self, table_number: Option<usize>) -> Self {
        let mut relation = self.get_patients().relation.clone();
        for column in
            relation.columns.iter_mut().filter(|column| Some(column.table_number) != table_number)
        {
            *column = column.clone().hide_record(self.get_context());
        }
        self.read_relation(relation)
    }

    /// Makes a column of the right table of a `LEFT JOIN` NULL unless `is_matched` holds.
    fn make_optional(&self, named: &mut NamedColumn, is_matched: &Filter) {
        *named = named.clone().hide_record(self.get_context());
        let restrict = |condition: &mut Filter| {
            *condition = Predicate::and([condition.clone(), is_matched.clone()])
        };
        match &mut named.column {
            Column::Key(condition) => restrict(condition),
            Column::Sum { branches, .. } => {
                branches.iter_mut().for_each(|branch| restrict(&mut branch.0))
            }
            Column::Value(value) => {
                let cell_type = value.get_cell_type(self.schema);
                *value =
                    GroupExpression::Case([(is_matched.clone(), value.clone())].into(), cell_type);
            }
            Column::OtherRecord => {}
        }
    }
}

/// Applies `USING (names)`. Returns the condition that both keys are present, or `None` unless the
/// names are the patient key and any `owner_id`.
fn merge_columns(
    names: &[ast::ObjectName],
    left: &Relation,
    right: &mut Relation,
) -> Option<Filter> {
    let mut shared_key = None;
    for name in names {
        let [part] = &name.0[..] else { return None };
        let name = &part.as_ident()?.value;
        let is_named = |column: &NamedColumn| {
            !column.needs_table_name && column.name.eq_ignore_ascii_case(name)
        };
        let [left] = Vec::from_iter(left.columns.iter().filter(|column| is_named(column)))[..]
        else {
            return None;
        };
        let right = right.columns.iter_mut().find(|column| is_named(column))?;
        right.needs_table_name = true;
        match (&left.column, &right.column) {
            (Column::Key(left), Column::Key(right)) => {
                shared_key = Some(Predicate::and([left.clone(), right.clone()]))
            }
            (Column::Value(left), Column::Value(right))
                if is_owner_id(left) && is_owner_id(right) => {}
            _ => return None,
        }
    }
    shared_key
}

/// Returns the operands of `AND` in `condition`, at any depth.
pub(super) fn list_conjuncts(condition: &Expr) -> Vec<&Expr> {
    let (mut pending, mut conjuncts) = (vec![condition], Vec::new());
    while let Some(syntax) = pending.pop() {
        match strip_parentheses(syntax) {
            Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
                pending.extend([&**right, &**left])
            }
            conjunct => conjuncts.push(conjunct),
        }
    }
    conjuncts
}
