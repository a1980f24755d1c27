//! Random statements over the whole grammar. It shares no code with the parser.

mod terms;

use chrono::{Datelike, NaiveDate, Weekday};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use self::terms::Term;
use super::columns::Column;
use super::columns::ColumnType::{Boolean, Date, Decimal, Enumerated, Integer, Text};

const COMPARISONS: [&str; 7] = ["=", "<>", "!=", "<", "<=", ">", ">="];
const ORDERINGS: [&str; 6] =
    ["", " ASC", " DESC", " NULLS FIRST", " DESC NULLS FIRST", " DESC NULLS LAST"];

/// The fields of a date, each with its least and its greatest value in recent dates.
const DATE_FIELDS: [(&str, u32, u32); 9] = [
    ("year", 2017, 2026),
    ("isoyear", 2017, 2026),
    ("quarter", 1, 4),
    ("month", 1, 12),
    ("week", 1, 53),
    ("day", 1, 31),
    ("dow", 0, 6),
    ("isodow", 1, 7),
    ("doy", 1, 366),
];
const INTERVALS: [&str; 6] = [
    "+ 30",
    "- INTERVAL 1 MONTH",
    "+ INTERVAL '1' YEAR",
    "- INTERVAL '1 year 2 weeks'",
    "+ INTERVAL 90 DAYS",
    "- 1 + INTERVAL '-1 quarter'",
];

pub struct Case {
    pub sql: String,
    /// `sql` with the group keys as its last sort keys, which is the order that vfq gives ties,
    /// and with `LIKE ANY` and `LIKE ALL` written out.
    pub duckdb_sql: String,
}

pub struct Generator<'a> {
    pub columns: Vec<&'a Column>,
    pub rng: &'a mut ChaCha8Rng,
    /// Each generated condition that DuckDB lacks, and its equivalent.
    pub rewrites: Vec<(String, String)>,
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
    Extract((&'static str, u32, u32)),
    Bucket(f64),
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
            sql += &format!(" WHERE {}", self.generate_filter(depth));
        }
        let keys = terms.iter().filter(|term| term.is_key);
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
        let ordered = format!("{sql}{}{limit}", format_clause(" ORDER BY", all_sort_keys));
        Case {
            duckdb_sql: self
                .rewrites
                .iter()
                .rfold(ordered, |sql, (from, to)| sql.replace(from, to)),
            sql: format!("{sql}{}{limit}", format_clause(" ORDER BY", sort_keys)),
        }
    }

    fn generate_filter(&mut self, depth: u32) -> String {
        self.generate_condition(depth, &|generator| {
            let scalar = generator.generate_scalar(0.2);
            generator.generate_test(&scalar)
        })
    }

    fn generate_scalar(&mut self, function_probability: f64) -> Scalar<'a> {
        let column = *self.columns.choose(self.rng).unwrap();
        self.apply_function(column, function_probability)
    }

    fn apply_function(&mut self, column: &'a Column, function_probability: f64) -> Scalar<'a> {
        let name = column.name;
        let function = match column.column_type {
            _ if !self.rng.random_bool(function_probability) => Function::Identity,
            Boolean => Function::Identity,
            Date if self.rng.random_ratio(1, 3) => Function::Extract(self.choose(&DATE_FIELDS)),
            Date => Function::DateTrunc(self.choose(&["year", "quarter", "month", "week"])),
            Integer => Function::Bucket(self.choose(&[2.0, 5.0, 7.0, 10.0, 10.0, 30.0])),
            // DuckDB divides in floating point, which is exact only for such binary fractions.
            Decimal => Function::Bucket(self.choose(&[0.25, 2.5, 1.0, 10.0, 50.0, 100.0])),
            Text | Enumerated => Function::Left(self.choose(&[1, 2, 3, 3, 4, 5, 9])),
        };
        let sql = match function {
            Function::Identity => name.to_owned(),
            Function::Left(length) => format!("LEFT({name}, {length})"),
            Function::DateTrunc(unit) => format!("DATE_TRUNC('{unit}', {name})"),
            Function::Extract((field, ..)) if self.rng.random() => {
                format!("EXTRACT({field} FROM {name})")
            }
            Function::Extract((field, ..)) => format!("DATE_PART('{field}', {name})"),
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
            self.generate_literal(scalar)
        };
        match (self.rng.random_range(0..12), column.column_type) {
            (0, _) => format!("{sql} IS {negation}NULL"),
            (1 | 2, _) => {
                let [low, high] = [(); 2].map(|()| self.generate_literal(scalar));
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
            (6, Text) => {
                let [first, second] = [(); 2].map(|()| self.generate_pattern(scalar));
                let (quantifier, connective) = self.choose(&[("ANY", "OR"), ("ALL", "AND")]);
                let (like, escape) = (format!("{sql} {negation}LIKE"), "ESCAPE '!'");
                let condition = format!("({like} {quantifier}([{first}, {second}]) {escape})");
                let equivalent =
                    format!("({like} {first} {escape} {connective} {like} {second} {escape})");
                self.rewrites.push((condition.clone(), equivalent));
                condition
            }
            (6..9, Text | Enumerated) => {
                let pattern = self.generate_pattern(scalar);
                let escape = if pattern.contains('!') { " ESCAPE '!'" } else { "" };
                format!("{sql} {negation}LIKE {pattern}{escape}")
            }
            _ => format!("{sql} {comparison} {literal}"),
        }
    }

    fn generate_pattern(&mut self, scalar: &Scalar) -> String {
        let (length, wildcard) =
            self.choose(&[(0, "%"), (1, "%"), (2, "%"), (3, "%"), (5, "%"), (99, "")]);
        let prefix: String = self.generate_text(scalar).chars().take(length).collect();
        quote_text(&(prefix.replace('_', "!_") + wildcard))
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
            (Date, Function::Identity) => format!("{}'{value}'", self.choose(&["DATE ", ""])),
            (_, Function::Identity) => value.clone(),
            _ => self.generate_literal(scalar),
        }
    }

    /// Returns the result of the text `scalar` in some row.
    fn generate_text(&mut self, Scalar { column, function, .. }: &Scalar) -> String {
        let length = if let Function::Left(length) = function { *length } else { usize::MAX };
        column.values.choose(self.rng).unwrap().chars().take(length).collect()
    }

    /// Returns a value that rows hold, a boundary of a level, or a value between stored values.
    fn generate_literal(&mut self, Scalar { column, function, .. }: &Scalar) -> String {
        let value = column.values.choose(self.rng).unwrap();
        match (column.column_type, self.rng.random_range(0..40)) {
            (_, 0) => "NULL".to_owned(),
            _ if let Function::Extract((_, min, max)) = *function => {
                self.rng.random_range(min..=max).to_string()
            }
            (Date, 1..12) => format!("DATE '{value}' {}", self.choose(&INTERVALS)),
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
        "week" => return date.week(Weekday::Mon).first_day(),
        "year" => 12,
        "quarter" => 3,
        _ => 1,
    };
    NaiveDate::from_ymd_opt(date.year(), date.month0() / month_count * month_count + 1, 1).unwrap()
}

fn quote_text(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
