//! Translates a test against a literal to the set of values that pass it.

use std::cmp::Ordering;

use sqlparser::ast::Expr;
use vfq_core::schema::{Attribute, Domain, ValueType};
use vfq_core::value::{MAX_DATE, MIN_DATE, Value};
use vfq_core::value_set::ValueSet;
use vfq_plan::query::{OwnerColumn, OwnerLiteral, QueryColumn, Scalar, ScalarFunction};

use super::condition::Test;
use super::error::{Diagnostic, Translation};
use super::literal::{Literal, Position, check_year_digits};
use super::pattern::select_matches;
use super::scalar::Scope;
use super::spelling::{LiteralRules, TextSubject};

/// What is tested: the results of `function` on values of `argument_type`.
#[derive(Clone, Copy)]
pub(super) struct Subject<'a> {
    pub syntax: &'a Expr,
    pub argument_type: &'a ValueType,
    pub function: ScalarFunction,
    /// The owner column that holds the values, if one does.
    pub owner_column: Option<OwnerColumn>,
    /// Whether an attribute holds the values.
    pub is_attribute: bool,
}

impl<'a> Subject<'a> {
    pub fn new(
        syntax: &'a Expr,
        Scalar { column, function }: Scalar,
        schema: &'a [Attribute],
    ) -> Self {
        let owner_column =
            if let QueryColumn::Owner(column) = column { Some(column) } else { None };
        let is_attribute = owner_column.is_none();
        Self {
            syntax,
            argument_type: column.get_type(schema),
            function,
            owner_column,
            is_attribute,
        }
    }

    /// Returns the results for which `test` has the value `truth`.
    pub fn select_results(self, test: Test, truth: bool, names: &Scope) -> Translation<ValueSet> {
        match test {
            Test::IsNull => Ok(select_nulls(truth)),
            Test::IsTrue if *self.argument_type == ValueType::Boolean => {
                Ok(ValueSet::single(i64::from(truth).into()))
            }
            Test::IsTrue => {
                Err(Diagnostic::unsupported(self.syntax, "a comparison or a boolean column"))
            }
            Test::Like(..) if !self.argument_type.is_text() => {
                Err(Diagnostic::at(self.syntax, "LIKE needs a code or category column"))
            }
            Test::Like(syntax, _) if Literal::require(syntax)? == Literal::Null => {
                Ok(ValueSet::empty())
            }
            Test::Like(syntax, escape) => {
                let Literal::Text(pattern) = Literal::require(syntax)? else {
                    return Err(Diagnostic::unsupported(
                        syntax,
                        "a LIKE pattern such as 'prefix%'",
                    ));
                };
                let matching = select_matches(&pattern, escape, self.describe_texts(names))
                    .map_err(|message| Diagnostic::at(syntax, message))?;
                self.record_owner_literal(syntax, matching.clone(), names);
                Ok(if truth {
                    matching
                } else {
                    matching.complement().intersection(&ValueSet::non_null())
                })
            }
            Test::SingleTextRange(syntax) => {
                let literal = Literal::require(syntax)?;
                let position = match &literal {
                    Literal::Text(text) if self.describe_texts(names).is_storable_code(text) => {
                        (literal.locate(self.argument_type))
                            .map_err(|message| Diagnostic::at(syntax, message))?
                    }
                    _ => {
                        self.locate_literal(syntax, &[Ordering::Greater, Ordering::Equal], names)?
                    }
                };
                Ok(position.map_or_else(ValueSet::empty, |position| {
                    select_orderings(position, &[Ordering::Equal], truth)
                }))
            }
            Test::Compare(orderings, syntax) => {
                let position = self.locate_literal(syntax, orderings, names)?;
                Ok(position.map_or_else(ValueSet::empty, |position| {
                    select_orderings(position, orderings, truth)
                }))
            }
        }
    }

    /// Returns the arguments that the function maps into `results`.
    pub fn find_preimage(self, results: ValueSet) -> ValueSet {
        if self.function == ScalarFunction::IDENTITY {
            return results;
        } else if !self.function.is_monotonic() {
            let dates = [Value::Null].into_iter().chain((MIN_DATE..=MAX_DATE).map(Value::Integer));
            return dates.filter(|date| results.contains(&self.function.evaluate(date))).collect();
        }
        let ranges = results.ranges().filter_map(|(start, end)| {
            let end = end.and_then(|end| self.find_least_argument(end));
            Some(ValueSet::range(self.find_least_argument(start)?, end))
        });
        ValueSet::union_all(&ranges.collect::<Vec<_>>())
    }

    /// Returns the least argument for which a monotonic function reaches `boundary`.
    fn find_least_argument(self, boundary: &Value) -> Option<Value> {
        match (boundary, self.argument_type.domain()) {
            (Value::Integer(_), Domain::Integers { min, max }) => {
                let (mut low, mut high) = (min, max + 1);
                while low < high {
                    let middle = low + (high - low) / 2;
                    if self.function.evaluate(&middle.into()) < *boundary {
                        low = middle + 1
                    } else {
                        high = middle
                    }
                }
                Some(low.into())
            }
            _ => match self.function.evaluate(boundary) {
                Value::Text(prefix) if boundary.as_text() != Some(&prefix) => {
                    ValueSet::with_prefix(&prefix).boundaries().get(1).cloned()
                }
                _ => Some(boundary.clone()),
            },
        }
    }

    /// Locates the literal `syntax` among the results. Returns `None` for NULL.
    fn locate_literal(
        self,
        syntax: &Expr,
        orderings: &[Ordering],
        names: &Scope,
    ) -> Translation<Option<Position>> {
        let [has_less, has_equal, has_greater] =
            [Ordering::Less, Ordering::Equal, Ordering::Greater]
                .map(|item| orderings.contains(&item));
        let is_equality = has_less == has_greater;
        let (mut literal, texts) = (Literal::require(syntax)?, self.describe_texts(names));
        let locate_error = |message| Diagnostic::at(syntax, message);
        if let (Literal::Text(text), true) = (&mut literal, self.argument_type.is_text()) {
            let spelling = if is_equality {
                texts.normalize_value(text)
            } else {
                texts.normalize_bound(text, has_less == has_equal)
            };
            *text = spelling.map_err(locate_error)?;
        }
        let result_type = match self.function {
            ScalarFunction::Extract(part) => {
                &ValueType::Integer { min: *part.range().start(), max: *part.range().end() }
            }
            _ => self.argument_type,
        };
        let position = literal.locate(result_type).map_err(locate_error)?;
        if *result_type == ValueType::Date && !names.is_legacy {
            check_year_digits(syntax)?;
        }
        if let Some(Position { start, end }) = &position
            && is_equality
            && names.literal_rules == LiteralRules::Normalized
        {
            self.check_result(start, result_type)
                .and_then(|()| self.check_domain(start, end, names))
                .map_err(|reason| locate_error(format!("{syntax} can match no value: {reason}")))?;
            self.record_owner_literal(
                syntax,
                ValueSet::range(start.clone(), Some(end.clone())),
                names,
            );
        }
        Ok(position)
    }

    /// Rejects a `value` that no field of a date has, or that lies inside a period or a bucket.
    fn check_result(self, value: &Value, result_type: &ValueType) -> Result<(), String> {
        match (self.function, result_type.admits(value)) {
            (ScalarFunction::Extract(_), false) => Err(format!("expected an {result_type}")),
            (ScalarFunction::Extract(_), true) | (_, false) => Ok(()),
            (function, true) => match function.evaluate(value) {
                start if start == *value => Ok(()),
                start => Err(format!(
                    "its period or bucket starts at {}",
                    result_type.format_value(&start)
                )),
            },
        }
    }

    /// Rejects a number or a date at `start..end` that the attribute's range or scale excludes.
    fn check_domain(self, start: &Value, end: &Value, names: &Scope) -> Result<(), String> {
        if self.is_attribute
            && !names.is_legacy
            && let Domain::Integers { min, max } = self.argument_type.domain()
        {
            let [min, max] = [min, max].map(|bound| self.function.evaluate(&bound.into()));
            if start == end {
                return Err("it has too many fractional digits".to_owned());
            } else if self.function.is_monotonic() && !(min..=max).contains(start) {
                return Err(format!("the column has the type {}", self.argument_type));
            }
        }
        Ok(())
    }

    /// Only the registry knows the values of an owner column, so binding checks those literals.
    fn record_owner_literal(self, syntax: &Expr, results: ValueSet, names: &Scope) {
        if let (Some(column), LiteralRules::Normalized) = (self.owner_column, names.literal_rules) {
            let (text, values) = (syntax.to_string(), self.find_preimage(results));
            names.owner_literals.borrow_mut().insert(OwnerLiteral { column, text, values });
        }
    }

    pub fn describe_texts(self, names: &Scope) -> TextSubject<'a> {
        TextSubject {
            value_type: self.argument_type,
            function: self.function,
            rules: names.literal_rules,
            is_legacy: names.is_legacy,
            is_attribute: self.is_attribute,
        }
    }
}

pub(super) fn select_nulls(is_null: bool) -> ValueSet {
    if is_null { ValueSet::single(Value::Null) } else { ValueSet::non_null() }
}

pub(super) fn select_orderings(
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
