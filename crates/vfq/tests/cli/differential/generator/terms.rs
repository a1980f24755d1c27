//! Random group keys, aggregates and formulas.

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{COMPARISONS, Function, Generator, Scalar};
use crate::differential::columns::ColumnType::{Date, Decimal, Integer};
use crate::differential::columns::{Column, Origin};

/// With more keys, conditions and order statistics could exceed the limit on grouped attributes.
const MAX_COMPOUND_KEYS: usize = 2;
/// Results of `CASE` that have a common type.
const RESULT_LISTS: [[&str; 4]; 4] = [
    ["'low'", "'High'", "'0-17'", "NULL"],
    ["1", "0", "-7", "NULL"],
    ["0.5", "2", "-1.25", "2.0"],
    ["DATE '2020-01-01'", "DATE '2020-03-31' - INTERVAL 1 MONTH", "NULL", "NULL"],
];

/// An expression that is defined for each group.
pub struct Term<'a> {
    pub sql: String,
    pub is_key: bool,
    values: Values<'a>,
    /// The position in the `SELECT` list, if the term is in it.
    pub position: Option<usize>,
    pub alias: Option<String>,
}

/// The values that a term has.
enum Values<'a> {
    Scalar(Scalar<'a>),
    Number,
    /// Values that can be ordered against this literal.
    Comparable(&'static str),
}

impl<'a> Generator<'a> {
    pub(super) fn generate_terms(&mut self) -> Vec<Term<'a>> {
        let key_count = self.choose(&[0, 0, 1, 1, 1, 2, 2, 3, 5]);
        let term_count = key_count + self.choose(&[1, 1, 2, 3, 6]);
        let generate_term = |index| {
            let is_key = index < key_count;
            let is_compound = key_count <= MAX_COMPOUND_KEYS && self.rng.random_ratio(1, 4);
            let (sql, values) = match (is_key, is_compound) {
                (true, true) => self.generate_compound_key(),
                (true, false) => {
                    let scalar = self.generate_scalar(0.75);
                    (scalar.sql.clone(), Values::Scalar(scalar))
                }
                (false, true) => self.generate_order_statistic(),
                (false, false) if self.rng.random_ratio(1, 4) => {
                    (self.generate_formula(), Values::Number)
                }
                (false, false) => (self.generate_aggregate(), Values::Number),
            };
            Term { sql, is_key, values, position: None, alias: None }
        };
        let mut terms: Vec<_> = (0..term_count).map(generate_term).collect();
        terms.shuffle(self.rng);
        for (position, term) in (1..).zip(&mut terms) {
            // DuckDB names such outputs after its own rewriting of them.
            let needs_alias = matches!(term.values, Values::Comparable(_))
                || ["CASE", "COALESCE", "CAST", "::", "EXTRACT", "WHERE", "-"]
                    .iter()
                    .any(|word| term.sql.contains(word));
            term.position = Some(position);
            term.alias = (self.rng.random() || needs_alias).then(|| format!("c{position}"));
            if self.rng.random_ratio(1, 12) {
                break;
            }
        }
        terms
    }

    pub(super) fn generate_group_test(&mut self, terms: &[Term]) -> String {
        let term = terms.choose(self.rng).unwrap();
        let sql = term.alias.clone().filter(|_| self.rng.random()).unwrap_or(term.sql.clone());
        let comparison = self.choose(&COMPARISONS);
        match (&term.values, self.rng.random_range(0..6)) {
            (Values::Scalar(scalar), _) => self.generate_test(&Scalar { sql, ..*scalar }),
            (_, 0) => format!("{sql} IS {}NULL", self.choose(&["", "NOT "])),
            (Values::Comparable(literal), _) => format!("{sql} {comparison} {literal}"),
            (Values::Number, 1) => format!("{sql} {comparison} {}", self.generate_aggregate()),
            (Values::Number, _) => {
                format!(
                    "{sql} {comparison} {}",
                    self.choose(&["-1", "0", "1", "2.5", "10", "30", "500"])
                )
            }
        }
    }

    /// Returns a condition or a `CASE` on up to two columns.
    fn generate_compound_key(&mut self) -> (String, Values<'a>) {
        let (scalar, other) = (self.generate_scalar(0.3), self.generate_scalar(0.3));
        let generate_test = |generator: &mut Self| {
            let subject = generator.choose(&[&scalar, &scalar, &other]);
            generator.generate_test(subject)
        };
        let [first, second, third] =
            [1, 0, 0].map(|depth| self.generate_condition(depth, &generate_test));
        let results = self.choose(&RESULT_LISTS);
        let [middle, last] = [(); 2].map(|()| self.choose(&results));
        let sql = match self.rng.random_range(0..7) {
            0 => return (format!("({first})"), Values::Comparable("TRUE")),
            1 => return (format!("({second})"), Values::Comparable("FALSE")),
            2 | 3 => {
                let result = self.apply_function(scalar.column, 0.9);
                let sql = format!(
                    "CASE WHEN {second} THEN NULL WHEN NOT {third} THEN {} END",
                    result.sql
                );
                return (sql, Values::Comparable("NULL"));
            }
            4 => format!(
                "CASE {} WHEN {} THEN {} ELSE {last} END",
                scalar.sql,
                self.generate_result(&scalar),
                results[0]
            ),
            5 => format!(
                "CASE WHEN {first} THEN {last} ELSE CASE WHEN {second} THEN {} END END",
                results[0]
            ),
            _ => format!(
                "CASE WHEN {second} THEN {} WHEN {third} THEN {middle} ELSE {last} END",
                results[0]
            ),
        };
        (sql, Values::Comparable(results[0]))
    }

    fn generate_order_statistic(&mut self) -> (String, Values<'a>) {
        let column @ &Column { name, column_type, origin, .. } =
            *self.columns.choose(self.rng).unwrap();
        let call = match self.choose(&["MIN", "max", "MEDIAN", "QUANTILE_DISC"]) {
            _ if origin == Origin::Registry => return self.generate_order_statistic(),
            "MEDIAN" if matches!(column_type, Integer | Decimal) => {
                return (self.add_filter(format!("MEDIAN({name})")), Values::Number);
            }
            function
                if function == "QUANTILE_DISC" || function == "MEDIAN" && column_type == Date =>
            {
                format!(
                    "QUANTILE_DISC({name}, {})",
                    self.choose(&["0", "0.1", "0.25", "0.5", "0.9", "0.999", "1"])
                )
            }
            function => format!("{function}({name})"),
        };
        (
            self.add_filter(call),
            Values::Scalar(Scalar { column, sql: String::new(), function: Function::Identity }),
        )
    }

    /// Returns arithmetic that neither overflows nor magnifies the rounding error of an average.
    fn generate_formula(&mut self) -> String {
        let [left, right] = [(); 2].map(|()| self.generate_exact_aggregate());
        let factor = self.choose(&["100", "100.0", "0.001", "1e3", "-3"]);
        let (operator, digits) =
            (self.choose(&["+", "-", "*", "/"]), self.choose(&["", ", 1", ", 2", ", 5", ", -1"]));
        let target = self.choose(&["DOUBLE", "BIGINT", "NUMERIC", "DECIMAL(30, 1)"]);
        match self.rng.random_range(0..9) {
            0 | 1 => format!("({left} {operator} {right})"),
            2 => format!("({factor} {operator} -{left})"),
            3 => format!("ROUND({factor} * {left} / NULLIF({right}, 0){digits})"),
            4 => format!("ROUND({left} * {factor}{digits})"),
            // DuckDB would round an operand with more fractional digits than a decimal sum.
            5 => format!("COALESCE({left}, {})", self.choose(&["0", "-0.5", "1e3", "SUM(age), 0"])),
            6 => format!(
                "CAST({left} / NULLIF({}, 0) AS {target})",
                self.choose(&["2", "8", "COUNT(*)"])
            ),
            7 => format!("({left}::{target} + {right})"),
            _ => format!(
                "CASE WHEN {right} > 10 THEN {left} / {right} WHEN {left} < 5 THEN {factor} END"
            ),
        }
    }

    fn generate_exact_aggregate(&mut self) -> String {
        let mut aggregates = std::iter::repeat_with(|| self.generate_aggregate());
        aggregates.find(|sql| !sql.starts_with('A')).unwrap()
    }

    fn generate_aggregate(&mut self) -> String {
        let column = *self.columns.choose(self.rng).unwrap();
        let is_measure = matches!(column.column_type, Integer | Decimal);
        let call = match self.rng.random_range(0..8) {
            _ if is_measure => {
                format!("{}({})", self.choose(&["SUM", "sum", "AVG", "Avg", "COUNT"]), column.name)
            }
            0 => format!("COUNT({})", column.name),
            1 | 2 => self.choose(&["COUNT(*)", "count(*)", "COUNT(1)"]).to_owned(),
            _ => return self.generate_aggregate(),
        };
        self.add_filter(call)
    }

    fn add_filter(&mut self, call: String) -> String {
        match self.rng.random_range(0..12) {
            depth @ 0..2 => format!("{call} FILTER (WHERE {})", self.generate_filter(depth)),
            _ => call,
        }
    }
}
