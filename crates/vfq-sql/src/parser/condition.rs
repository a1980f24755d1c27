//! Translates `WHERE` and `HAVING` conditions to the sets on which they are TRUE.
//!
//! `NOT` moves inward by De Morgan's laws, which hold in three-valued logic. A negated comparison
//! is the opposite comparison, so it still excludes NULL.

use std::cmp::Ordering;

use sqlparser::ast::{BinaryOperator, Expr, InTarget, UnaryOperator};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::query::{GroupExpression, HavingColumn, OwnerLiteral, QueryColumn, Term};
use vfq_core::schema::{Domain, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

use super::error::{Diagnostic, Translation};
use super::expression::{Operand, Scope, list_arguments, strip_parentheses};
use super::literal::{Literal, Position};
use super::pattern::select_matches;
use super::select::GroupScope;
use super::spelling::{LiteralRules, TextSubject};

/// A condition on one expression, without connectives.
pub(super) enum Test<'a> {
    /// The expression has one of these orderings relative to the other expression.
    Compare(&'static [Ordering], &'a Expr),
    /// The expression matches the pattern, which has this escape character.
    Like(&'a Expr, Option<char>),
    IsNull,
    IsTrue,
}

/// A clause in which conditions appear.
pub(super) trait ConditionScope {
    type Column: Copy + Ord;

    /// Returns where `test` of `subject` has the value `truth`.
    fn translate_test(
        &self,
        subject: &Expr,
        test: Test,
        truth: bool,
    ) -> Translation<Predicate<Self::Column>>;

    /// Returns the predicate of a condition that has the same `value` in every row.
    fn translate_constant(&self, value: bool) -> Predicate<Self::Column> {
        if value { Predicate::TRUE } else { Predicate::FALSE }
    }

    /// Returns the items of `list`, the argument of `ANY` or `ALL`.
    fn list_items<'a>(&self, list: &'a Expr) -> Translation<&'a [Expr]> {
        list_array_items(list)
    }

    /// Returns where `subject` has the value `truth` in the test of any item of `list`, or of all.
    fn translate_quantifier<'a>(
        &self,
        subject: &Expr,
        list: &'a Expr,
        is_conjunction: bool,
        truth: bool,
        build_test: impl Fn(&'a Expr) -> Test<'a>,
    ) -> Translation<Predicate<Self::Column>> {
        // An empty list makes no comparison, but `subject` must still be valid.
        self.translate_test(subject, Test::IsNull, truth)?;
        match self.list_items(strip_parentheses(list))? {
            [] => Ok(self.translate_constant(is_conjunction)),
            items => combine_operands(
                items.iter().map(|item| self.translate_test(subject, build_test(item), truth)),
                is_conjunction,
            ),
        }
    }

    /// Returns where `syntax` has the value `truth`.
    fn translate_condition(
        &self,
        syntax: &Expr,
        truth: bool,
    ) -> Translation<Predicate<Self::Column>> {
        use Ordering::{Equal, Greater, Less};
        let compare = |left, orderings, right, truth| {
            self.translate_test(left, Test::Compare(orderings, right), truth)
        };
        match syntax {
            Expr::Nested(inner) => self.translate_condition(inner, truth),
            Expr::UnaryOp { op: UnaryOperator::Not, expr } => {
                self.translate_condition(expr, !truth)
            }
            Expr::BinaryOp {
                op: connective @ (BinaryOperator::And | BinaryOperator::Or), ..
            } => {
                let operands = list_chain_operands(syntax, connective)
                    .map(|operand| self.translate_condition(operand, truth));
                combine_operands(operands, (*connective == BinaryOperator::And) == truth)
            }
            Expr::BinaryOp { left, op, right } => {
                let (orderings, mirrored) = parse_comparison(op, syntax)?;
                match (Literal::parse(left)?, Literal::parse(right)?) {
                    (Some(left), Some(right)) => {
                        let ordering = left
                            .compare(&right)
                            .map_err(|message| Diagnostic::at(syntax, message))?;
                        let value = ordering.map(|ordering| orderings.contains(&ordering));
                        Ok(self.translate_constant(value == Some(truth)))
                    }
                    (Some(_), None) => compare(right, mirrored, left, truth),
                    (None, _) => compare(left, orderings, right, truth),
                }
            }
            Expr::Between { expr, negated, low, high } => {
                let truth = truth != *negated;
                combine_operands(
                    [
                        compare(expr, &[Greater, Equal], low, truth),
                        compare(expr, &[Less, Equal], high, truth),
                    ],
                    truth,
                )
            }
            Expr::In { expr, target: InTarget::List(items), negated, global: false } => {
                let truth = truth != *negated;
                combine_operands(
                    items.iter().map(|item| compare(expr, &[Equal], item, truth)),
                    !truth,
                )
            }
            Expr::AnyOp { left, compare_op, right, .. }
            | Expr::AllOp { left, compare_op, right } => {
                let (orderings, _) = parse_comparison(compare_op, syntax)?;
                let is_conjunction = matches!(syntax, Expr::AllOp { .. }) == truth;
                let build_test = |item| Test::Compare(orderings, item);
                self.translate_quantifier(left, right, is_conjunction, truth, build_test)
            }
            Expr::In { .. } => Err(Diagnostic::at(
                syntax,
                "IN needs a list of literals; a subquery is not supported",
            )),
            Expr::Like { negated, any, expr, pattern, escape_char } => {
                let escape = escape_char.as_deref().map(parse_escape).transpose()?;
                let (build_test, is_match) = (|item| Test::Like(item, escape), truth != *negated);
                match find_argument_of_all(pattern) {
                    _ if *any => {
                        self.translate_quantifier(expr, pattern, !truth, is_match, build_test)
                    }
                    Some(list) => {
                        self.translate_quantifier(expr, list, truth, is_match, build_test)
                    }
                    None => self.translate_test(expr, build_test(pattern), is_match),
                }
            }
            Expr::IsNull(subject) => self.translate_test(subject, Test::IsNull, truth),
            Expr::IsNotNull(subject) => self.translate_test(subject, Test::IsNull, !truth),
            Expr::IsTrue(inner)
            | Expr::IsNotTrue(inner)
            | Expr::IsFalse(inner)
            | Expr::IsNotFalse(inner)
                if !is_truth_test(inner) =>
            {
                let matching = self.translate_condition(
                    inner,
                    matches!(syntax, Expr::IsTrue(_) | Expr::IsNotTrue(_)),
                )?;
                let is_positive = matches!(syntax, Expr::IsTrue(_) | Expr::IsFalse(_)) == truth;
                Ok(if is_positive { matching } else { matching.complement() })
            }
            _ => match Literal::parse(syntax)? {
                Some(Literal::Boolean(value)) => Ok(self.translate_constant(value == truth)),
                Some(Literal::Null) => Ok(self.translate_constant(false)),
                _ => self.translate_test(syntax, Test::IsTrue, truth),
            },
        }
    }
}

/// `WHERE`.
impl ConditionScope for Scope<'_> {
    type Column = QueryColumn;

    fn translate_test(
        &self,
        subject: &Expr,
        test: Test,
        truth: bool,
    ) -> Translation<Predicate<QueryColumn>> {
        let Operand::Scalar(scalar) = self.resolve_operand(subject)? else {
            return Err(Diagnostic::at(subject, "WHERE cannot contain an aggregate; use HAVING"));
        };
        let value_type = scalar.column.get_type(self.schema);
        let results = select_values(subject, scalar, self, test, truth)?;
        Ok(Predicate::in_set(scalar.column, find_preimage(results, scalar, value_type)))
    }
}

/// `HAVING`.
impl ConditionScope for GroupScope<'_> {
    type Column = HavingColumn;

    fn translate_test(
        &self,
        subject: &Expr,
        test: Test,
        truth: bool,
    ) -> Translation<Predicate<HavingColumn>> {
        let term = self.resolve_having_term(subject)?;
        let has_only_literals = match test {
            Test::Compare(_, other) => Literal::parse(other)?.is_some(),
            _ => true,
        };
        if let (Term::Key(index), true) = (term, has_only_literals) {
            let (key, _) = self.get_key(index);
            return Ok(Predicate::in_set(
                HavingColumn::Key(index),
                select_values(subject, key, self.names, test, truth)?,
            ));
        }
        let left = self.require_number(term, subject)?;
        let (right, signs) = match test {
            Test::IsNull => (left, select_nulls(truth)),
            Test::Compare(orderings, other) => {
                let right = match Literal::parse(other)? {
                    None => self.require_number(self.resolve_having_term(other)?, other)?,
                    Some(Literal::Number(number)) => {
                        Term::Constant { unscaled: number.mantissa(), scale: number.scale() as u8 }
                    }
                    Some(Literal::Null) => return Ok(Predicate::FALSE),
                    Some(_) => return Err(Diagnostic::unsupported(other, "a number")),
                };
                (
                    right,
                    select_orderings(Position { start: 0.into(), end: 1.into() }, orderings, truth),
                )
            }
            Test::Like(..) | Test::IsTrue => {
                return Err(Diagnostic::unsupported(subject, "a comparison"));
            }
        };
        Ok(Predicate::in_set(HavingColumn::Difference(left, right), signs))
    }
}

/// Returns the items of a list written as `[a, b]` or `ARRAY[a, b]`.
pub(super) fn list_array_items(list: &Expr) -> Translation<&[Expr]> {
    match list {
        Expr::Array(array) => Ok(&array.elem),
        _ => Err(Diagnostic::unsupported(list, "a list of literals such as ['E10', 'E11']")),
    }
}

/// Returns the list in `LIKE ALL(list)`, which `sqlparser` reads as a call.
fn find_argument_of_all(pattern: &Expr) -> Option<&Expr> {
    let Expr::Function(function) = pattern else { return None };
    match list_arguments(function).ok()?[..] {
        [list] if function.name.to_string().eq_ignore_ascii_case("all") => list,
        _ => None,
    }
}

/// Returns the orderings that satisfy `operator`, and those that do with its operands exchanged.
fn parse_comparison(
    operator: &BinaryOperator,
    syntax: &Expr,
) -> Translation<(&'static [Ordering], &'static [Ordering])> {
    use Ordering::{Equal, Greater, Less};
    Ok(match operator {
        BinaryOperator::Eq => (&[Equal], &[Equal]),
        BinaryOperator::NotEq => (&[Less, Greater], &[Less, Greater]),
        BinaryOperator::Lt => (&[Less], &[Greater]),
        BinaryOperator::Gt => (&[Greater], &[Less]),
        BinaryOperator::LtEq => (&[Less, Equal], &[Greater, Equal]),
        BinaryOperator::GtEq => (&[Greater, Equal], &[Less, Equal]),
        _ => {
            return Err(Diagnostic::at(
                syntax,
                format!("the operator {operator} is not supported"),
            ));
        }
    })
}

/// Iterates over a left-deep chain of `connective` without recursion.
fn list_chain_operands<'a>(
    chain: &'a Expr,
    connective: &BinaryOperator,
) -> impl Iterator<Item = &'a Expr> {
    let mut remainder = Some(chain);
    std::iter::from_fn(move || match remainder.take()? {
        Expr::BinaryOp { left, op, right } if op == connective => {
            remainder = Some(left);
            Some(&**right)
        }
        first => Some(first),
    })
}

fn combine_operands<C: Copy + Ord>(
    operands: impl IntoIterator<Item = Translation<Predicate<C>>>,
    is_conjunction: bool,
) -> Translation<Predicate<C>> {
    let operands = operands.into_iter().collect::<Translation<Vec<_>>>()?;
    Ok(if is_conjunction { Predicate::and(operands) } else { Predicate::or(operands) })
}

/// Returns the results of `scalar`, written as `subject`, for which `test` has the value `truth`.
fn select_values(
    subject: &Expr,
    scalar: GroupExpression,
    names: &Scope,
    test: Test,
    truth: bool,
) -> Translation<ValueSet> {
    let (value_type, rules) = (scalar.column.get_type(names.schema), names.literal_rules);
    let texts = TextSubject { value_type, level: scalar.level, rules };
    // Only the registry knows the values of an owner column, so binding checks those literals.
    let require_match = |syntax: &Expr, results: ValueSet| {
        if let (QueryColumn::Owner(column), LiteralRules::Normalized) = (scalar.column, rules) {
            let (text, values) = (syntax.to_string(), find_preimage(results, scalar, value_type));
            names.owner_literals.borrow_mut().insert(OwnerLiteral { column, text, values });
        }
    };
    match test {
        Test::IsNull => Ok(select_nulls(truth)),
        Test::IsTrue if *value_type == ValueType::Boolean => {
            Ok(ValueSet::single(i64::from(truth).into()))
        }
        Test::IsTrue => Err(Diagnostic::unsupported(subject, "a comparison or a boolean column")),
        Test::Like(..) if !value_type.is_text() => {
            Err(Diagnostic::at(subject, "LIKE needs a code or category column"))
        }
        Test::Like(syntax, escape) => {
            let Literal::Text(pattern) = Literal::require(syntax)? else {
                return Err(Diagnostic::unsupported(syntax, "a LIKE pattern such as 'prefix%'"));
            };
            let matching = select_matches(&pattern, escape, scalar, texts)
                .map_err(|message| Diagnostic::at(syntax, message))?;
            require_match(syntax, matching.clone());
            Ok(if truth {
                matching
            } else {
                matching.complement().intersection(&ValueSet::non_null())
            })
        }
        Test::Compare(orderings, syntax) => {
            let mut literal = Literal::require(syntax)?;
            let locate_error = |message| Diagnostic::at(syntax, message);
            let is_equality =
                orderings.contains(&Ordering::Less) == orderings.contains(&Ordering::Greater);
            if let (Literal::Text(text), true) = (&mut literal, value_type.is_text()) {
                let spelling = if is_equality {
                    texts.normalize_value(text)
                } else {
                    texts.normalize_bound(text)
                };
                *text = spelling.map_err(locate_error)?;
            }
            let Some(position) = literal.locate(value_type).map_err(locate_error)? else {
                return Ok(ValueSet::empty());
            };
            if is_equality && rules == LiteralRules::Normalized {
                check_group_start(&position, scalar, value_type).map_err(|reason| {
                    locate_error(format!("{syntax} can match no value: {reason}"))
                })?;
                require_match(
                    syntax,
                    ValueSet::range(position.start.clone(), Some(position.end.clone())),
                );
            }
            Ok(select_orderings(position, orderings, truth))
        }
    }
}

/// Rejects a `position` inside a period or a bucket, because `scalar` returns only their starts.
fn check_group_start(
    position: &Position,
    scalar: GroupExpression,
    value_type: &ValueType,
) -> Result<(), String> {
    if value_type.is_text() || !value_type.admits(&position.start) {
        return Ok(());
    }
    match scalar.evaluate(&position.start) {
        start if start == position.start => Ok(()),
        start => Err(format!("its period or bucket starts at {}", value_type.format_value(&start))),
    }
}

/// A chain of these tests needs parentheses, so that the nesting limit bounds its cost.
fn is_truth_test(syntax: &Expr) -> bool {
    matches!(syntax, Expr::IsTrue(_) | Expr::IsNotTrue(_) | Expr::IsFalse(_) | Expr::IsNotFalse(_))
}

fn parse_escape(syntax: &Expr) -> Translation<char> {
    match Literal::require(syntax)? {
        Literal::Text(text) if let Ok(character) = text.parse() => Ok(character),
        _ => Err(Diagnostic::unsupported(syntax, "one ESCAPE character")),
    }
}

fn select_nulls(is_null: bool) -> ValueSet {
    if is_null { ValueSet::single(Value::Null) } else { ValueSet::non_null() }
}

fn select_orderings(
    Position { start, end }: Position,
    orderings: &[Ordering],
    truth: bool,
) -> ValueSet {
    let ranges = [
        (Ordering::Less, Value::MIN_NON_NULL, Some(start.clone())),
        (Ordering::Equal, start, Some(end.clone())),
        (Ordering::Greater, end, None),
    ];
    let selected =
        ranges.into_iter().filter(|(ordering, ..)| orderings.contains(ordering) == truth);
    selected
        .map(|(_, start, end)| ValueSet::range(start, end))
        .reduce(|left, right| left.union(&right))
        .unwrap_or_default()
}

/// Returns the raw values that `scalar` maps into `results`.
///
/// The map is monotonic, so each boundary moves to the least raw value whose result reaches it.
fn find_preimage(results: ValueSet, scalar: GroupExpression, value_type: &ValueType) -> ValueSet {
    if scalar.level == Level::Exact {
        return results;
    }
    let move_boundary = |boundary: &Value| match (boundary, value_type.domain()) {
        (Value::Integer(_), Domain::Integers { min, max }) => {
            let (mut low, mut high) = (min, max + 1);
            while low < high {
                let middle = low + (high - low) / 2;
                if scalar.evaluate(&middle.into()) < *boundary {
                    low = middle + 1
                } else {
                    high = middle
                }
            }
            Some(low.into())
        }
        _ => match scalar.evaluate(boundary) {
            Value::Text(prefix) if boundary.as_text() != Some(&prefix) => {
                ValueSet::with_prefix(&prefix).boundaries().get(1).cloned()
            }
            _ => Some(boundary.clone()),
        },
    };
    let ranges = results.ranges().filter_map(|(start, end)| {
        Some(ValueSet::range(move_boundary(start)?, end.and_then(move_boundary)))
    });
    ValueSet::union_all(&ranges.collect::<Vec<_>>())
}
