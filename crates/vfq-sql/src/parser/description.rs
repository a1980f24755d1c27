//! Derives the types of a statement's outputs and placeholders before any value is bound.
//!
//! A description only tells a driver how to encode and decode values. The bound statement is
//! parsed again, so nothing here affects what a statement means.

use std::cell::{Cell, RefCell};
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::identity;

use sqlparser::ast::{self, BinaryOperator, DataType, Expr};
use vfq_plan::query::Term;
use vfq_plan::table::{CellType, ResultColumn};

use super::condition::Test;
use super::error::Translation;
use super::formula::parse_number_type;
use super::literal::{Literal, split_cast};
use super::scalar::{Scope, strip_parentheses};

/// The types in a statement that may have placeholders.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct StatementTypes {
    /// The result columns.
    pub columns: Vec<ResultColumn>,
    /// The type of each placeholder whose context determines it, by its name without `$`.
    pub parameter_types: BTreeMap<String, ParameterType>,
    /// Whether the bound values can change the scale of a decimal column, through a cast to
    /// `NUMERIC` without a precision, or as the digits of `ROUND`.
    pub has_variable_scale: bool,
    /// The placeholders whose type comes, at least once, from a context other than a cast.
    pub uncast_names: BTreeSet<String>,
    /// The placeholders without a cast that are, at least once, an operand of a formula.
    pub operand_names: BTreeSet<String>,
    /// The comparisons of two placeholders without a cast, which give neither a type.
    pub comparisons: Vec<PlaceholderComparison>,
    /// The comparisons of a placeholder without a cast and a text literal.
    pub text_comparisons: Vec<TextComparison>,
}

/// A comparison such as `$1 < $2`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PlaceholderComparison {
    /// The names of the left and the right placeholder.
    pub names: [String; 2],
    /// The orderings for which the comparison is true.
    pub orderings: &'static [Ordering],
}

/// A comparison such as `$1 < '10'`.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct TextComparison {
    /// The name of the placeholder.
    pub name: String,
    /// The value of the literal.
    pub text: String,
    /// The orderings of the placeholder relative to the literal for which the comparison is true.
    pub orderings: Vec<Ordering>,
}

/// What a placeholder stands for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ParameterType {
    /// The type of the value, or of the items of a list.
    pub cell_type: CellType,
    /// Whether the placeholder is the argument of `ANY` or `ALL`.
    pub is_list: bool,
    /// Whether the placeholder has no cast, and is only compared with integers.
    pub is_integer_bound: bool,
}

/// The types found so far.
#[derive(Default)]
pub(super) struct ParameterTypes {
    types: RefCell<BTreeMap<String, ParameterType>>,
    /// The assumed number of fractional digits of a placeholder that is an operand of a formula.
    operand_scale: u8,
    /// Whether the statement has a cast to `NUMERIC` without a precision, or `ROUND(number, $1)`.
    pub has_variable_scale: Cell<bool>,
    pub uncast_names: RefCell<BTreeSet<String>>,
    pub operand_names: RefCell<BTreeSet<String>>,
    pub comparisons: RefCell<Vec<PlaceholderComparison>>,
    pub text_comparisons: RefCell<Vec<TextComparison>>,
}

impl ParameterTypes {
    pub fn new(operand_scale: u8) -> Self {
        Self { operand_scale, ..Self::default() }
    }

    /// Returns a number that stands for `syntax`, if that is a placeholder without a cast.
    pub fn record_operand(&self, syntax: &Expr) -> Option<Term> {
        let is_placeholder = matches!(strip_parentheses(syntax), Expr::Value(_))
            && self.record_type(syntax, CellType::Decimal { scale: 0 });
        self.operand_names
            .borrow_mut()
            .extend(find_uncast_placeholder(syntax).filter(|_| is_placeholder));
        is_placeholder.then_some(Term::Constant { unscaled: 1, scale: self.operand_scale })
    }

    /// Records `cell_type` and returns true if `syntax` is a placeholder.
    pub fn record_type(&self, syntax: &Expr, cell_type: CellType) -> bool {
        self.uncast_names.borrow_mut().extend(find_uncast_placeholder(syntax));
        self.update_type(syntax, |known| {
            known.is_integer_bound = false;
            // A driver would truncate a fraction that another use of the placeholder accepts.
            if !(cell_type == CellType::Integer && known.cell_type.is_number()) {
                known.cell_type = cell_type;
            }
        })
    }

    /// Like [`Self::record_type`], for a value that is cast to `cell_type`, or is compared with or
    /// replaces one of it. An integer becomes a decimal, so that a driver sends every digit.
    pub fn record_value(&self, syntax: &Expr, cell_type: CellType) -> bool {
        let is_integer = cell_type == CellType::Integer;
        self.record_type(
            syntax,
            if is_integer { CellType::Decimal { scale: 0 } } else { cell_type },
        )
    }

    /// Like [`Self::record_value`], for a value that is compared with an operand of `cell_type`.
    fn record_bound(&self, syntax: &Expr, cell_type: CellType) {
        let is_integer_bound = cell_type == CellType::Integer
            && find_uncast_placeholder(syntax).is_some_and(|name| {
                let types = self.types.borrow();
                (types.get(&name))
                    .is_none_or(|known| known.is_integer_bound || known.cell_type == CellType::Text)
            });
        self.record_value(syntax, cell_type);
        self.update_type(syntax, |known| known.is_integer_bound = is_integer_bound);
    }

    /// Gives a cast placeholder the type of its cast. Any other use of it takes precedence.
    fn record_cast_type(&self, syntax: &Expr) {
        let Some((_, operand, data_type)) = split_cast(syntax) else { return };
        let cell_type = match data_type {
            DataType::Boolean => CellType::Boolean,
            DataType::Date => CellType::Date,
            DataType::SmallInt(None) => CellType::Integer,
            _ if let Some((cell_type, _)) = parse_number_type(data_type) => cell_type,
            _ => return,
        };
        if find_uncast_placeholder(operand)
            .is_some_and(|name| !self.types.borrow().contains_key(&name))
        {
            self.record_value(syntax, cell_type);
        }
    }

    /// Records that `syntax` is a list, and returns true, if it is a placeholder.
    pub fn record_list(&self, syntax: &Expr) -> bool {
        self.update_type(syntax, |known| known.is_list = true)
    }

    pub fn into_map(self) -> BTreeMap<String, ParameterType> {
        self.types.into_inner()
    }

    fn update_type(&self, syntax: &Expr, update: impl FnOnce(&mut ParameterType)) -> bool {
        let Some(name) = find_placeholder(syntax) else { return false };
        let text =
            ParameterType { cell_type: CellType::Text, is_list: false, is_integer_bound: false };
        update(self.types.borrow_mut().entry(name.to_owned()).or_insert(text));
        true
    }
}

impl Scope<'_> {
    /// In a description, returns a text that stands for the result `syntax` of a `CASE`, if that is a
    /// placeholder without a cast or with one to a text.
    pub fn describe_text_result(&self, syntax: &Expr) -> Option<Literal> {
        let operand = match split_cast(syntax) {
            Some((_, operand, DataType::Text | DataType::Varchar(None))) => operand,
            _ => strip_parentheses(syntax),
        };
        // Any other use of the placeholder determines its type, which is a text by default.
        (matches!(operand, Expr::Value(_)) && self.parameter_types?.update_type(operand, |_| ()))
            .then(|| Literal::Text(String::new()))
    }

    /// In a description, returns true if one operand of a test is a placeholder, and gives it the
    /// type that `find_type` returns for the other.
    pub fn record_placeholder_test(
        &self,
        subject: &Expr,
        test: Test,
        find_type: impl Fn(&Expr) -> Translation<CellType>,
    ) -> Translation<bool> {
        let Some(types) = self.parameter_types else { return Ok(false) };
        let is_placeholder = |syntax| find_placeholder(syntax).is_some();
        let (Test::Compare(_, other) | Test::Like(other, _)) = test else {
            types.record_cast_type(subject);
            return Ok(is_placeholder(subject));
        };
        if let (Test::Compare(orderings, _), [Some(left), Some(right)]) =
            (test, [subject, other].map(find_uncast_placeholder))
        {
            let comparison = PlaceholderComparison { names: [left, right], orderings };
            types.comparisons.borrow_mut().push(comparison);
        }
        let (operand, value) =
            if is_placeholder(subject) { (other, subject) } else { (subject, other) };
        let Some(name) = find_placeholder(value) else { return Ok(false) };
        if let Some(literal) = Literal::parse(operand)? {
            if let (Test::Compare(orderings, _), Literal::Text(text), Some(name)) =
                (test, &literal, find_uncast_placeholder(value))
                && !matches!(strip_parentheses(operand), Expr::Cast { .. })
            {
                let orient = if is_placeholder(subject) { identity } else { Ordering::reverse };
                let orderings = orderings.iter().copied().map(orient).collect();
                let comparison = TextComparison { name, text: text.clone(), orderings };
                types.text_comparisons.borrow_mut().push(comparison);
            }
            // Any other use of the placeholder takes precedence.
            if !types.types.borrow().contains_key(name)
                && let Some((constant, cell_type)) = literal.to_value()
                && !constant.is_null()
            {
                types.record_value(value, cell_type);
            }
        } else if !is_placeholder(operand) {
            let cell_type = find_type(operand)?;
            // A cast to a number resolves by itself, which records the cast's type.
            if find_type(value).is_err() {
                types.record_bound(value, cell_type);
            }
        }
        Ok(true)
    }
}

/// Returns the name of the placeholder `syntax`, which may be cast or shifted by an interval.
pub(super) fn find_placeholder(syntax: &Expr) -> Option<&str> {
    find_placeholder_name(syntax, true)
}

fn find_uncast_placeholder(syntax: &Expr) -> Option<String> {
    find_placeholder_name(syntax, false).map(str::to_owned)
}

fn find_placeholder_name(mut syntax: &Expr, allows_cast: bool) -> Option<&str> {
    loop {
        syntax = match syntax {
            Expr::Nested(operand) => operand,
            Expr::Cast { expr: operand, .. } if allows_cast => operand,
            Expr::BinaryOp { left, op: BinaryOperator::Plus | BinaryOperator::Minus, .. } => left,
            Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(text), .. }) => {
                return text.strip_prefix('$');
            }
            _ => return None,
        };
    }
}
