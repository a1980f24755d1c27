//! Assembles a query from the clauses of a `SELECT`.

use std::cell::RefCell;

use sqlparser::ast::{
    self, Expr, GroupByExpr, LimitClause, OrderByKind, OrderByOptions, OrderBySort, SelectItem,
};
use sqlparser::tokenizer::TokenWithSpan;
use vfq_core::level::Level;
use vfq_core::predicate::{MAX_PREDICATE_DEPTH, Predicate};
use vfq_core::query::{GroupExpression, Output, Query, QueryColumn, SortKey, Term};
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::value_set::ValueSet;

use super::clauses::check_clauses;
use super::condition::ConditionScope;
use super::error::{Diagnostic, Translation};
use super::expression::{Operand, Scope};
use super::heading::derive_heading;
use super::owner_filter::translate_owner_filter;
use super::spelling::LiteralRules;

/// An output's syntax and its resolution.
type Item<'a> = (&'a Expr, Operand);

/// The names that the clauses after `GROUP BY` can use.
pub(super) struct GroupScope<'a> {
    pub names: &'a Scope<'a>,
    /// A function of a grouped column is appended at its first use, which divides no group.
    groups: RefCell<Vec<GroupExpression>>,
}

pub(super) fn translate_query(
    query: &ast::Query,
    tokens: &[TokenWithSpan],
    schema: &[Attribute],
    is_view: bool,
    literal_rules: LiteralRules,
) -> Translation<Query> {
    let (select, table_name) = check_clauses(query, tokens)?;
    let mut names = Scope { is_view, literal_rules, ..Scope::new(schema, table_name) };
    let (items, headings) = resolve_outputs(select, &mut names)?;
    let groups = translate_groups(&select.group_by, &items, &names)?;
    let scope = GroupScope { groups: groups.into(), names: &names };
    let terms = items
        .iter()
        .map(|&(syntax, operand)| scope.find_term(operand, syntax))
        .collect::<Translation<Vec<_>>>()?;
    let having = select.having.as_ref().map(|syntax| scope.translate_condition(syntax, true));
    let order = query.order_by.as_ref().map(|order_by| scope.translate_order(order_by, &items));
    let (offset, limit) = translate_limit(query.limit_clause.as_ref())?;
    let (mut filter, mut owner_filter) = (Predicate::TRUE, Predicate::TRUE);
    if let Some(syntax) = &select.selection {
        filter = translate_filter(syntax, &names)?;
        owner_filter = translate_owner_filter(syntax, &filter, &names)?;
    }
    Ok(Query {
        outputs: headings
            .into_iter()
            .zip(terms)
            .map(|(name, term)| Output { name, term })
            .collect(),
        filter,
        owner_filter,
        owner_literals: names.owner_literals.take(),
        announced_attributes: names.announced_attributes.take(),
        having: having.unwrap_or(Ok(Predicate::TRUE))?,
        order: order.transpose()?.unwrap_or_default(),
        groups: scope.groups.into_inner(),
        offset: offset.unwrap_or(0),
        limit,
    })
}

/// Returns the outputs of `select` and their headings, and adds their aliases to `names`.
pub(super) fn resolve_outputs<'a>(
    select: &'a ast::Select,
    names: &mut Scope,
) -> Translation<(Vec<Item<'a>>, Vec<String>)> {
    let (mut items, mut headings) = (Vec::new(), Vec::new());
    for item in &select.projection {
        let (SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. }) = item else {
            return Err(Diagnostic::at(
                item,
                format!("row selection (SELECT {item}) is not supported: select COUNT, SUM or AVG"),
            ));
        };
        let operand = names.resolve_operand(expr)?;
        items.push((expr, operand));
        headings.push(match item {
            SelectItem::ExprWithAlias { alias, .. } => {
                names.aliases.push((alias.value.clone(), operand));
                alias.value.clone()
            }
            _ => derive_heading(expr),
        });
    }
    Ok((items, headings))
}

impl GroupScope<'_> {
    /// Resolves `syntax` in `HAVING`, where only a grouped column takes precedence over an alias.
    pub fn resolve_having_term(&self, syntax: &Expr) -> Translation<Term> {
        self.find_term(self.names.resolve_operand(syntax)?, syntax)
            .or_else(|error| self.find_term(self.names.find_alias(syntax).ok_or(error)?, syntax))
    }

    pub fn get_key(&self, index: usize) -> (GroupExpression, &ValueType) {
        let key = self.groups.borrow()[index];
        (key, key.column.get_type(self.names.schema))
    }

    pub fn require_number(&self, term: Term, syntax: &Expr) -> Translation<Term> {
        match term {
            Term::Key(index) if self.get_key(index).1.numeric_scale().is_none() => {
                Err(Diagnostic::unsupported(syntax, "a number"))
            }
            _ => Ok(term),
        }
    }

    fn find_term(&self, operand: Operand, syntax: &Expr) -> Translation<Term> {
        let scalar = match operand {
            Operand::Aggregate(term) => return Ok(term),
            Operand::Scalar(scalar) => scalar,
        };
        let mut groups = self.groups.borrow_mut();
        if !groups.contains(&scalar)
            && groups.contains(&GroupExpression { level: Level::Exact, ..scalar })
        {
            groups.push(scalar);
        }
        groups.iter().position(|group| *group == scalar).map(Term::Key).ok_or_else(|| {
            let advice = "must be in GROUP BY or inside COUNT, SUM or AVG";
            Diagnostic::at(syntax, format!("row selection is not supported: `{syntax}` {advice}"))
        })
    }

    fn translate_order(
        &self,
        order_by: &ast::OrderBy,
        items: &[Item],
    ) -> Translation<Vec<SortKey>> {
        let reject_order = || {
            Diagnostic::unsupported(order_by, "ORDER BY with ASC, DESC, NULLS FIRST or NULLS LAST")
        };
        let build_key = |(syntax, operand): Item, options: &OrderByOptions| match options.sort {
            Some(OrderBySort::Using(_)) => Err(reject_order()),
            _ => Ok(SortKey {
                term: self.find_term(operand, syntax)?,
                is_descending: options.sort == Some(OrderBySort::Desc),
                has_nulls_first: options.nulls_first == Some(true),
            }),
        };
        match &order_by.kind {
            OrderByKind::All(options) => {
                items.iter().map(|&item| build_key(item, options)).collect()
            }
            OrderByKind::Expressions(keys)
                if order_by.interpolate.is_none()
                    && keys.iter().all(|key| key.with_fill.is_none()) =>
            {
                let translate_key = |key: &ast::OrderByExpr| {
                    let operand = self
                        .names
                        .find_alias(&key.expr)
                        .map_or_else(|| resolve_key(&key.expr, items, self.names), Ok)?;
                    build_key((&key.expr, operand), &key.options)
                };
                keys.iter().map(translate_key).collect()
            }
            OrderByKind::Expressions(_) => Err(reject_order()),
        }
    }
}

/// Returns the filter with each set in canonical form, so that equal filters share views.
fn translate_filter(syntax: &Expr, names: &Scope) -> Translation<Predicate<QueryColumn>> {
    let mut normalize_set = |column: QueryColumn, set: &ValueSet| {
        Some(Predicate::in_set(column, set.normalize(&column.get_type(names.schema).domain())))
    };
    let filter = names.translate_condition(syntax, true)?.substitute(&mut normalize_set);
    filter
        .filter(|filter| filter.depth() < MAX_PREDICATE_DEPTH)
        .ok_or_else(|| Diagnostic::new("the condition is nested too deeply"))
}

fn translate_groups(
    group_by: &GroupByExpr,
    items: &[Item],
    names: &Scope,
) -> Translation<Vec<GroupExpression>> {
    let get_scalar =
        |operand| if let Operand::Scalar(scalar) = operand { Some(scalar) } else { None };
    match group_by {
        GroupByExpr::All(modifiers) if modifiers.is_empty() => {
            Ok(items.iter().filter_map(|&(_, operand)| get_scalar(operand)).collect())
        }
        GroupByExpr::Expressions(keys, modifiers) if modifiers.is_empty() => {
            let translate_key = |key| {
                get_scalar(resolve_key(key, items, names)?)
                    .ok_or_else(|| Diagnostic::at(key, "GROUP BY cannot contain an aggregate"))
            };
            keys.iter().map(translate_key).collect()
        }
        _ => Err(Diagnostic::unsupported(group_by, "GROUP BY without modifiers")),
    }
}

/// Resolves a `GROUP BY` or `ORDER BY` key, in which a number is the position of an output.
fn resolve_key(syntax: &Expr, items: &[Item], names: &Scope) -> Translation<Operand> {
    if !matches!(syntax, Expr::Value(_)) {
        return names.resolve_operand(syntax);
    }
    let item = (parse_count(syntax)? as usize).checked_sub(1).and_then(|index| items.get(index));
    item.map(|&(_, operand)| operand).ok_or_else(|| {
        Diagnostic::at(syntax, format!("position {syntax} is not between 1 and {}", items.len()))
    })
}

/// Returns the offset and the limit.
fn translate_limit(clause: Option<&LimitClause>) -> Translation<(Option<u64>, Option<u64>)> {
    match clause {
        None => Ok((None, None)),
        Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => Ok((
            offset.as_ref().map(|offset| parse_count(&offset.value)).transpose()?,
            limit.as_ref().map(parse_count).transpose()?,
        )),
        Some(clause) => Err(Diagnostic::unsupported(clause, "LIMIT count OFFSET count")),
    }
}

fn parse_count(syntax: &Expr) -> Translation<u64> {
    syntax
        .to_string()
        .parse()
        .map_err(|_| Diagnostic::unsupported(syntax, "a non-negative whole number"))
}
