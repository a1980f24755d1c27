//! Random statements over the whole grammar. It shares no code with the parser.

use chrono::{Datelike, NaiveDate};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_chacha::ChaCha8Rng;

use super::columns::ColumnType::{Boolean, Date, Decimal, Enumerated, Integer, Text};
use super::columns::{Column, Origin};

const COMPARISONS: [&str; 7] = ["=", "<>", "!=", "<", "<=", ">", ">="];
const ORDERINGS: [&str; 6] =
    ["", " ASC", " DESC", " NULLS FIRST", " DESC NULLS FIRST", " DESC NULLS LAST"];

pub struct Case {
    pub sql: String,
    /// `sql` with the group keys as its last sort keys, which is the order that vfq gives ties.
    pub fully_ordered_sql: String,
}

pub struct Generator<'a> {
    pub columns: Vec<&'a Column>,
    pub rng: &'a mut ChaCha8Rng,
}

/// A column, or a function of it.
#[derive(Clone)]
struct Scalar<'a> {
    column: &'a Column,
    sql: String,
    function: Function,
}

/// The function that a scalar applies to its column.
#[derive(Clone, Copy)]
enum Function {
    Identity,
    Left(usize),
    DateTrunc(&'static str),
    Bucket(f64),
}

/// An expression that is defined for each group.
struct Term<'a> {
    sql: String,
    /// The group key, unless the term is an aggregate.
    key: Option<Scalar<'a>>,
    /// The position in the `SELECT` list, if the term is in it.
    position: Option<usize>,
    alias: Option<String>,
}

impl<'a> Generator<'a> {
    pub fn generate_case(&mut self) -> Case {
        let terms = self.generate_terms();
        let outputs = terms.iter().filter(|term| term.position.is_some()).map(|term| {
            term.alias.as_ref().map_or(term.sql.clone(), |alias| format!("{} AS {alias}", term.sql))
        });
        let mut sql = format_clause("SELECT", outputs) + " FROM records";
        if self.rng.random_ratio(9, 10) {
            let depth = self.choose(&[0, 1, 1, 2, 2, 3]);
            let filter = self.generate_condition(depth, &|generator| {
                let scalar = generator.generate_scalar(0.2);
                generator.generate_test(&scalar)
            });
            sql += &format!(" WHERE {filter}");
        }
        let keys = terms.iter().filter(|term| term.key.is_some());
        sql += &format_clause(" GROUP BY", keys.clone().map(|key| self.format_reference(key)));
        if self.rng.random_ratio(1, 4) {
            let depth = self.choose(&[0, 0, 1, 2]);
            let having =
                self.generate_condition(depth, &|generator| generator.generate_group_test(&terms));
            sql += &format!(" HAVING {having}");
        }

        let sort_key_count = self.choose(&[0, 0, 1, 1, 2]);
        let sort_keys: Vec<_> = (terms.choose_multiple(self.rng, sort_key_count))
            .map(|term| self.format_reference(term) + self.choose(&ORDERINGS))
            .collect();
        let all_sort_keys = sort_keys.iter().cloned().chain(keys.map(|key| key.sql.clone()));
        let limit = match self.rng.random_ratio(1, 4) {
            true => {
                self.choose(&[" LIMIT 0", " LIMIT 1", " LIMIT 5", " LIMIT 50", " LIMIT 9 OFFSET 2"])
            }
            false => "",
        };
        Case {
            fully_ordered_sql: format!("{sql}{}{limit}", format_clause(" ORDER BY", all_sort_keys)),
            sql: format!("{sql}{}{limit}", format_clause(" ORDER BY", sort_keys)),
        }
    }

    fn generate_terms(&mut self) -> Vec<Term<'a>> {
        let mut terms = Vec::new();
        for _ in 0..self.choose(&[0, 0, 1, 1, 1, 2, 2, 3, 5]) {
            let key = self.generate_scalar(0.75);
            terms.push(Term { sql: key.sql.clone(), key: Some(key), position: None, alias: None });
        }
        for _ in 0..self.choose(&[1, 1, 2, 3, 6]) {
            terms.push(Term {
                sql: self.generate_aggregate(),
                key: None,
                position: None,
                alias: None,
            });
        }
        terms.shuffle(self.rng);
        for (position, term) in (1..).zip(&mut terms) {
            term.position = Some(position);
            term.alias = self.rng.random::<bool>().then(|| format!("c{position}"));
            if self.rng.random_ratio(1, 12) {
                break;
            }
        }
        terms
    }

    fn generate_aggregate(&mut self) -> String {
        let column = *self.columns.choose(self.rng).unwrap();
        let is_measure = matches!(column.column_type, Integer | Decimal);
        match self.rng.random_range(0..8) {
            _ if is_measure => {
                format!("{}({})", self.choose(&["SUM", "sum", "AVG", "Avg", "COUNT"]), column.name)
            }
            0 => format!("COUNT({})", column.name),
            1 | 2 => self.choose(&["COUNT(*)", "count(*)", "COUNT(1)"]).to_owned(),
            _ => self.generate_aggregate(),
        }
    }

    fn generate_scalar(&mut self, function_probability: f64) -> Scalar<'a> {
        let column @ &Column { name, .. } = *self.columns.choose(self.rng).unwrap();
        let function = match column.column_type {
            _ if !self.rng.random_bool(function_probability) => Function::Identity,
            Boolean => Function::Identity,
            Date => Function::DateTrunc(self.choose(&["year", "quarter", "month"])),
            Integer => Function::Bucket(self.choose(&[2.0, 5.0, 7.0, 10.0, 10.0, 30.0])),
            // DuckDB divides in floating point, which is exact only for such binary fractions.
            Decimal => Function::Bucket(self.choose(&[0.25, 2.5, 1.0, 10.0, 50.0, 100.0])),
            Text | Enumerated => Function::Left(self.choose(&[1, 2, 3, 3, 4, 5, 9])),
        };
        let sql = match function {
            Function::Identity => name.to_owned(),
            Function::Left(length) => format!("LEFT({name}, {length})"),
            Function::DateTrunc(unit) => format!("DATE_TRUNC('{unit}', {name})"),
            Function::Bucket(width) => format!("FLOOR({name} / {width}) * {width}"),
        };
        Scalar { column, sql, function }
    }

    fn generate_condition(
        &mut self,
        depth: u32,
        generate_test: &dyn Fn(&mut Self) -> String,
    ) -> String {
        if depth == 0 {
            return generate_test(self);
        }
        let mut condition = self.generate_condition(depth - 1, generate_test);
        for _ in 0..self.choose(&[1, 1, 2, 3]) {
            let operand_depth = self.rng.random_range(0..depth);
            condition += self.choose(&[" AND ", " AND ", " OR ", " AND NOT ", " OR NOT "]);
            condition += &self.generate_condition(operand_depth, generate_test);
        }
        match self.rng.random_range(0..10) {
            0..4 => condition,
            4..7 => format!("({condition})"),
            7..9 => format!("NOT ({condition})"),
            _ => format!(
                "({condition}) IS {}",
                self.choose(&["TRUE", "NOT TRUE", "FALSE", "NOT FALSE"])
            ),
        }
    }

    fn generate_test(&mut self, scalar @ Scalar { column, sql, .. }: &Scalar) -> String {
        let (negation, comparison) = (self.choose(&["", "", "NOT "]), self.choose(&COMPARISONS));
        let literal = if COMPARISONS[..3].contains(&comparison) {
            self.generate_result(scalar)
        } else {
            self.generate_literal(column)
        };
        match (self.rng.random_range(0..12), column.column_type) {
            (0, _) => format!("{sql} IS {negation}NULL"),
            (1 | 2, _) => {
                let [low, high] = [(); 2].map(|()| self.generate_literal(column));
                format!("{sql} {negation}BETWEEN {low} AND {high}")
            }
            (3 | 4, _) => {
                let count = self.choose(&[1, 2, 5, 25]);
                let literals: Vec<_> = (0..count).map(|_| self.generate_result(scalar)).collect();
                format!("{sql} {negation}IN ({})", literals.join(", "))
            }
            (5, _) => format!("{literal} {comparison} {sql}"),
            (6..9, Boolean) => sql.clone(),
            (6, Enumerated) => {
                let text = self.generate_text(scalar);
                let mut replace_character = |character| self.choose(&[character, '_', '%']);
                let pattern: String = text.chars().map(&mut replace_character).collect();
                format!("{sql} {negation}LIKE '{pattern}'")
            }
            (6..9, Text | Enumerated) => {
                let (length, wildcard) =
                    self.choose(&[(0, "%"), (1, "%"), (2, "%"), (3, "%"), (5, "%"), (99, "")]);
                let prefix: String = self.generate_text(scalar).chars().take(length).collect();
                let pattern = prefix.replace('_', "!_") + wildcard;
                let escape = if pattern.contains('!') { " ESCAPE '!'" } else { "" };
                format!("{sql} {negation}LIKE {}{escape}", quote_text(&pattern))
            }
            _ => format!("{sql} {comparison} {literal}"),
        }
    }

    fn generate_group_test(&mut self, terms: &[Term]) -> String {
        let term = terms.choose(self.rng).unwrap();
        let sql = term.alias.clone().filter(|_| self.rng.random()).unwrap_or(term.sql.clone());
        let comparison = self.choose(&COMPARISONS);
        match (&term.key, self.rng.random_range(0..6)) {
            (Some(key), _) => self.generate_test(&Scalar { sql, ..*key }),
            (None, 0) => format!("{sql} IS {}NULL", self.choose(&["", "NOT "])),
            (None, 1) => format!("{sql} {comparison} {}", self.generate_aggregate()),
            (None, _) => format!(
                "{sql} {comparison} {}",
                self.choose(&["-1", "0", "1", "2.5", "10", "30", "500"])
            ),
        }
    }

    /// Returns a literal that `scalar` can equal. Any other is an error in a test of equality.
    fn generate_result(&mut self, scalar @ Scalar { column, .. }: &Scalar) -> String {
        let value = column.values.choose(self.rng).unwrap();
        match (column.column_type, scalar.function) {
            _ if self.rng.random_ratio(1, 40) => "NULL".to_owned(),
            (Text | Enumerated, _) => quote_text(&self.generate_text(scalar)),
            (_, Function::Bucket(width)) => {
                ((value.parse::<f64>().unwrap() / width).floor() * width).to_string()
            }
            (_, Function::DateTrunc(unit)) => {
                format!("'{}'", truncate_date(value.parse().unwrap(), unit))
            }
            _ if column.origin == Origin::Registry => value.clone(),
            _ => self.generate_literal(column),
        }
    }

    /// Returns the result of the text `scalar` in some row.
    fn generate_text(&mut self, Scalar { column, function, .. }: &Scalar) -> String {
        let length = if let Function::Left(length) = function { *length } else { usize::MAX };
        column.values.choose(self.rng).unwrap().chars().take(length).collect()
    }

    /// Returns a value that rows hold, a boundary of a level, or a value between stored values.
    fn generate_literal(&mut self, column: &Column) -> String {
        let value = column.values.choose(self.rng).unwrap();
        match (column.column_type, self.rng.random_range(0..40)) {
            (_, 0) => "NULL".to_owned(),
            (Integer | Decimal, 1..6) => {
                format!("{:.4}", value.parse::<f64>().unwrap() + self.choose(&[-0.0005, 0.5, 1.0]))
            }
            (Integer | Decimal, 6..18) => {
                (value.parse::<f64>().unwrap() as i64 / 10 * 10).to_string()
            }
            (Integer | Decimal | Boolean, _) => value.clone(),
            (Text | Enumerated, 1..12) => quote_text(&self.generate_prefix(column)),
            (Text | Enumerated, _) => quote_text(value),
            (Date, _) => {
                let day: NaiveDate = value.parse().unwrap();
                let date =
                    self.choose(&[Some(day), day.succ_opt(), day.with_day(1), day.with_ordinal(1)]);
                format!("{}'{}'", self.choose(&["DATE ", ""]), date.unwrap())
            }
        }
    }

    fn generate_prefix(&mut self, column: &Column) -> String {
        let length = self.choose(&[0, 1, 1, 2, 3, 3, 3, 4, 5, 5, 9]);
        column.values.choose(self.rng).unwrap().chars().take(length).collect()
    }

    /// Refers to `term` by alias, by position or in full.
    fn format_reference(&mut self, term: &Term) -> String {
        let references =
            [term.alias.clone(), term.position.map(|position| position.to_string()), None];
        references.choose(self.rng).cloned().flatten().unwrap_or(term.sql.clone())
    }

    fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(self.rng).unwrap()
    }
}

fn format_clause(keyword: &str, items: impl IntoIterator<Item = String>) -> String {
    let list = items.into_iter().collect::<Vec<_>>().join(", ");
    if list.is_empty() { list } else { format!("{keyword} {list}") }
}

fn truncate_date(date: NaiveDate, unit: &str) -> NaiveDate {
    let month_count = match unit {
        "year" => 12,
        "quarter" => 3,
        _ => 1,
    };
    NaiveDate::from_ymd_opt(date.year(), date.month0() / month_count * month_count + 1, 1).unwrap()
}

fn quote_text(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
