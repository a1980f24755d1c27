//! Translates `WHERE` and `HAVING` conditions to the sets on which they are TRUE.
//!
//! `NOT` moves inward by De Morgan's laws, which hold in three-valued logic. A negated comparison
//! is the opposite comparison, so it still excludes NULL.

use std::cmp::Ordering;

use sqlparser::ast::{BinaryOperator, Expr, InTarget, UnaryOperator};
use vfq_core::predicate::{MAX_PREDICATE_DEPTH, Predicate};
use vfq_core::value_set::ValueSet;
use vfq_plan::query::{QueryColumn, Scalar};

use super::Dialect;
use super::call::Call;
use super::error::{Diagnostic, Translation};
use super::literal::{Literal, parse_number_cast};
use super::scalar::{Scope, strip_parentheses};
use super::value_test::Subject;

/// The most tests of a recurring date field, such as the month. Each visits every valid date.
const MAX_RECURRING_FIELD_TESTS: usize = 400;

/// A condition on one expression, without connectives.
#[derive(Clone, Copy)]
pub(super) enum Test<'a> {
    /// The expression has one of these orderings relative to the other expression.
    Compare(&'static [Ordering], &'a Expr),
    /// The expression matches the pattern, which has this escape character.
    Like(&'a Expr, Option<char>),
    /// The expression is `BETWEEN` this text literal and itself.
    SingleTextRange(&'a Expr),
    IsNull,
    IsTrue,
}

/// A clause in which conditions appear.
pub(super) trait ConditionScope {
    type Column: Copy + Ord;

    fn names(&self) -> &Scope<'_>;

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

    /// Returns where `syntax`, which is `EXISTS` or `IN` without a list, has the value `truth`.
    fn translate_subquery(
        &self,
        syntax: &Expr,
        _truth: bool,
    ) -> Translation<Predicate<Self::Column>> {
        Err(reject_subquery(syntax))
    }

    /// Returns the items of `list`, the argument of `ANY` or `ALL`.
    fn list_items<'a>(&self, list: &'a Expr) -> Translation<&'a [Expr]> {
        match list {
            _ if self.names().parameter_types.is_some_and(|types| types.record_list(list)) => {
                Ok(std::slice::from_ref(list))
            }
            Expr::Array(array) => Ok(&array.elem),
            _ => Err(Diagnostic::unsupported(list, "a list of literals such as ['E10', 'E11']")),
        }
    }

    /// Returns where `CASE operand WHEN condition` selects its branch.
    fn translate_when(
        &self,
        operand: Option<&Expr>,
        condition: &Expr,
    ) -> Translation<Predicate<Self::Column>> {
        match operand {
            Some(operand) => {
                self.translate_test(operand, Test::Compare(&[Ordering::Equal], condition), true)
            }
            None => self.translate_condition(condition, true),
        }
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
            _ if is_chained_comparison(syntax) && !self.names().is_legacy => Err(Diagnostic::at(
                syntax,
                "a comparison needs parentheses before IN, BETWEEN or another comparison; for a \
                 range, use BETWEEN or AND",
            )),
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
                match (Literal::parse_operand(left)?, Literal::parse_operand(right)?) {
                    (Some(left), Some(right)) => {
                        let ordering = left
                            .compare(&right)
                            .map_err(|message| Diagnostic::at(syntax, message))?;
                        let value = ordering.map(|ordering| orderings.contains(&ordering));
                        Ok(self.translate_constant(value == Some(truth)))
                    }
                    _ if Literal::parse(left)?.is_some() => compare(right, mirrored, left, truth),
                    _ => compare(left, orderings, right, truth),
                }
            }
            Expr::Between { expr, negated, low, high } => {
                let truth = truth != *negated;
                if matches!(Literal::parse(low), Ok(Some(Literal::Text(_)))) && low == high {
                    return self.translate_test(expr, Test::SingleTextRange(low), truth);
                }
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
            Expr::AnyOp { right, .. } | Expr::AllOp { right, .. }
                if matches!(**right, Expr::Subquery(_)) =>
            {
                self.translate_subquery(syntax, truth)
            }
            Expr::AnyOp { left, compare_op, right, .. }
            | Expr::AllOp { left, compare_op, right } => {
                let (orderings, _) = parse_comparison(compare_op, syntax)?;
                let is_conjunction = matches!(syntax, Expr::AllOp { .. }) == truth;
                let build_test = |item| Test::Compare(orderings, item);
                self.translate_quantifier(left, right, is_conjunction, truth, build_test)
            }
            Expr::In { .. } | Expr::Exists { .. } => self.translate_subquery(syntax, truth),
            Expr::Like { negated, any, expr, pattern, escape_char } => {
                let escape = escape_char.as_deref().map(parse_escape).transpose()?;
                let escape = escape.or((self.names().dialect != Dialect::DuckDb).then_some('\\'));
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
            Expr::IsNull(subject) | Expr::IsNotNull(subject)
                if let Some(literal) = self.names().parse_null_test_subject(subject)? =>
            {
                let value = (literal == Literal::Null) == matches!(syntax, Expr::IsNull(_));
                Ok(self.translate_constant(value == truth))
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

impl Scope<'_> {
    /// Returns the rows for which `syntax` is TRUE.
    pub fn translate_filter(&self, syntax: &Expr) -> Translation<Predicate<QueryColumn>> {
        self.normalize_filter(&self.translate_condition(syntax, true)?)
    }

    /// Returns a literal that is NULL exactly if `syntax` is, or `None` if `syntax` is no literal.
    fn parse_null_test_subject(&self, syntax: &Expr) -> Translation<Option<Literal>> {
        match Literal::parse_operand(syntax)? {
            None if !self.is_legacy => parse_number_cast(syntax),
            literal => Ok(literal),
        }
    }

    /// Gives each set its canonical form, so that equivalent conditions have equal scans.
    pub fn normalize_filter(
        &self,
        filter: &Predicate<QueryColumn>,
    ) -> Translation<Predicate<QueryColumn>> {
        let mut normalize_set = |column: QueryColumn, set: &ValueSet| {
            Some(Predicate::in_set(column, set.normalize(&column.get_type(self.schema).domain())))
        };
        (filter.substitute(&mut normalize_set))
            .filter(|filter| filter.depth() < MAX_PREDICATE_DEPTH)
            .ok_or_else(|| Diagnostic::new("the condition is nested too deeply"))
    }
}

/// Conditions on one row.
impl ConditionScope for Scope<'_> {
    type Column = QueryColumn;

    fn names(&self) -> &Scope<'_> {
        self
    }

    fn translate_test(
        &self,
        syntax: &Expr,
        test: Test,
        truth: bool,
    ) -> Translation<Predicate<QueryColumn>> {
        if self.patients.is_some()
            && let Some(filter) = self.translate_patient_test(syntax, test, truth)?
        {
            return Ok(filter);
        }
        let find_type =
            |operand: &Expr| Ok(self.resolve_scalar(operand)?.get_cell_type(self.schema));
        if self.record_placeholder_test(syntax, test, find_type)? {
            return Ok(Predicate::TRUE);
        }
        self.translate_scalar_test(syntax, self.resolve_scalar(syntax)?, test, truth)
    }

    fn translate_subquery(
        &self,
        syntax: &Expr,
        truth: bool,
    ) -> Translation<Predicate<QueryColumn>> {
        match self.patients {
            Some(_) => self.translate_patient_subquery(syntax, truth),
            None => Err(reject_subquery(syntax)),
        }
    }
}

impl Scope<'_> {
    /// Returns where `test` of `scalar`, which is the meaning of `syntax`, has the value `truth`.
    pub fn translate_scalar_test(
        &self,
        syntax: &Expr,
        scalar: Scalar,
        test: Test,
        truth: bool,
    ) -> Translation<Predicate<QueryColumn>> {
        self.recurring_field_tests
            .update(|count| count + usize::from(!scalar.function.is_monotonic()));
        if self.recurring_field_tests.get() > MAX_RECURRING_FIELD_TESTS {
            return Err(Diagnostic::at(
                syntax,
                "the statement has too many tests of date fields: use BETWEEN",
            ));
        }
        let subject = Subject::new(syntax, scalar, self.schema);
        self.select_values(
            scalar.column,
            subject.find_preimage(subject.select_results(test, truth, self)?),
        )
    }
}

fn reject_subquery(syntax: &Expr) -> Diagnostic {
    Diagnostic::at(
        syntax,
        "a subquery is not supported here: only in FROM, and with IN or EXISTS on patient_id",
    )
}

/// Returns whether the outermost operator of `syntax` makes it a condition.
pub(super) fn is_condition(syntax: &Expr) -> bool {
    use BinaryOperator::{And, Eq, Gt, GtEq, Lt, LtEq, NotEq, Or};
    match syntax {
        Expr::IsTrue(inner)
        | Expr::IsNotTrue(inner)
        | Expr::IsFalse(inner)
        | Expr::IsNotFalse(inner) => !is_truth_test(inner),
        Expr::BinaryOp { op: And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq, .. }
        | Expr::UnaryOp { op: UnaryOperator::Not, .. }
        | Expr::Between { .. }
        | Expr::In { .. }
        | Expr::Exists { .. }
        | Expr::AnyOp { .. }
        | Expr::AllOp { .. }
        | Expr::Like { .. }
        | Expr::IsNull(_)
        | Expr::IsNotNull(_) => true,
        _ => false,
    }
}

/// Returns whether `sqlparser` has read a comparison without parentheses as the subject of `syntax`.
/// DuckDB and PostgreSQL read `a = b IN (c)` as `a = (b IN (c))`, and reject `1 < a < 5`.
fn is_chained_comparison(syntax: &Expr) -> bool {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};
    let is_comparison = |syntax: &Expr| {
        matches!(syntax, Expr::BinaryOp { op: Eq | NotEq | Lt | LtEq | Gt | GtEq, .. })
    };
    match syntax {
        // `a > 1 = TRUE` has only one meaning.
        Expr::BinaryOp { left, right, .. } if is_comparison(syntax) && is_comparison(left) => {
            !matches!(Literal::parse(right), Ok(Some(Literal::Boolean(_))))
        }
        Expr::In { expr: subject, .. }
        | Expr::Between { expr: subject, .. }
        | Expr::AnyOp { left: subject, .. }
        | Expr::AllOp { left: subject, .. } => is_comparison(subject),
        _ => false,
    }
}

/// Returns the list in `LIKE ALL(list)`, which `sqlparser` reads as a call.
fn find_argument_of_all(pattern: &Expr) -> Option<&Expr> {
    let Expr::Function(function) = pattern else { return None };
    let Call { name, arguments, filter } = Call::parse(function).ok()?;
    if let ("all", &[list], None) = (name.as_str(), &arguments[..], filter) { list } else { None }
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
