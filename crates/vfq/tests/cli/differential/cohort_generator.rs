//! Generates statements that nest subqueries, joins, set operations and windows on the patient key.

use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use vfq_sql::{Parameter, Template};

use super::generator::Case;
use super::outer::choose;

/// Determines the literals and functions that suit an expression.
#[derive(Clone, Copy, PartialEq)]
enum ValueKind {
    /// A category with some of its values.
    Text(&'static [&'static str]),
    /// A code with some patterns.
    Code(&'static [&'static str]),
    Date,
    /// A patient's `MIN(service_date)`.
    IndexDate,
    Year,
    Age,
    Amount,
    Count,
    Sum,
    OwnerId,
    Flag,
}

use ValueKind::{Age, Amount, Code, Count, Date, Flag, IndexDate, OwnerId, Sum, Text, Year};

type Expression = (String, ValueKind);

const RECORD_COLUMNS: [(&str, ValueKind); 11] = [
    ("sex", Text(&["F", "M", "U"])),
    ("care_setting", Text(&["emergency", "inpatient"])),
    ("payer", Text(&["medicare", "self_pay"])),
    ("owner_kind", Text(&["clinic", "pharmacy"])),
    ("diagnosis_code", Code(&["E11%", "E%", "Z99%"])),
    ("drug_code", Code(&["A10%", "V10%"])),
    ("service_date", Date),
    ("days_supply", Amount),
    ("dispense_amount", Amount),
    ("age", Age),
    ("owner_id", OwnerId),
];

/// A `FROM` clause with its `WHERE` clause.
struct Source {
    sql: String,
    key: String,
    columns: Vec<Expression>,
}

pub struct CohortGenerator<'a> {
    rng: &'a mut ChaCha8Rng,
    table_count: usize,
    /// The value of each placeholder, and its literal.
    parameters: Vec<(Parameter, String)>,
    /// The probability that a table on `records` excludes the rows without a key.
    keyed_probability: f64,
}

impl<'a> CohortGenerator<'a> {
    /// vfq binds the statement's parameters, and DuckDB gets literals.
    pub fn generate_case(rng: &'a mut ChaCha8Rng) -> Case {
        let keyed_probability = *[0.0, 0.0, 0.5, 1.0].choose(rng).unwrap();
        let mut generator = Self { rng, table_count: 0, parameters: Vec::new(), keyed_probability };
        let template = generator.generate_statement();
        let find_value = |name: &str| Some(&generator.parameters[name.parse::<usize>().ok()?].0);
        let sql = Template::parse(&template).unwrap().bind_values(find_value).unwrap().sql;
        let literals = generator.parameters.iter().enumerate().rev();
        let duckdb_sql = literals.fold(template, |sql, (index, (_, literal))| {
            sql.replace(&format!("${index}"), literal)
        });
        Case { sql, duckdb_sql }
    }

    fn generate_statement(&mut self) -> String {
        let depth = *[1, 1, 1, 2, 2].choose(self.rng).unwrap();
        let Source { sql, key, columns } = self.generate_source(depth);
        let key_count = *[0, 0, 0, 1, 1, 2].choose(self.rng).unwrap();
        let keys = (0..key_count).filter_map(|_| self.generate_key(&columns));
        let mut outputs = Vec::from_iter(keys.map(|key| key.0));
        let positions = Vec::from_iter((1..=outputs.len()).map(|position| position.to_string()));
        for _ in 0..self.rng.random_range(1..=2) {
            let number = self.choose_column(&columns, &[Count, Amount]);
            let mut output = match (self.rng.random_range(0..10), number) {
                (0..3, _) => format!("COUNT(DISTINCT {key})"),
                (3..5, Some((number, _))) => {
                    let names = ["SUM", "AVG", "MAX", "MIN", "MEDIAN", "STDDEV", "COUNT"];
                    format!("{}({number})", choose(self.rng, &names))
                }
                (5, _) if let Some((column, _)) = columns.choose(self.rng) => {
                    format!("COUNT({column})")
                }
                _ => "COUNT(*)".to_owned(),
            };
            if self.rng.random_bool(0.2) {
                output +=
                    &format!(" FILTER (WHERE {})", self.generate_condition(&columns, &key, 1));
            }
            outputs.push(output);
        }
        let groups = if positions.is_empty() { "" } else { " GROUP BY " };
        format!(
            "SELECT {} FROM {sql}{groups}{} ORDER BY ALL",
            outputs.join(", "),
            positions.join(", ")
        )
    }

    fn generate_source(&mut self, depth: usize) -> Source {
        let mut source = self.generate_table(depth);
        while depth > 0 && self.rng.random_bool(0.25) {
            let right = self.generate_table(depth);
            let kind = choose(self.rng, &["INNER", "INNER", "LEFT", "LEFT", "SEMI", "ANTI"]);
            source.sql += &format!(" {kind} JOIN {} ON {} = {}", right.sql, source.key, right.key);
            if self.rng.random_bool(0.4) {
                let columns = [right.columns.clone(), list_aggregates(&source.columns)].concat();
                source.sql += &format!(" AND {}", self.generate_condition(&columns, &right.key, 0));
            }
            if matches!(kind, "INNER" | "LEFT") {
                source.columns.extend(right.columns);
                source.columns.push((format!("({} IS NULL)", right.key), Flag));
            }
        }
        if self.rng.random_bool(0.6) {
            let condition = self.generate_condition(&source.columns, &source.key, depth);
            source.sql += &format!(" WHERE {condition}");
        }
        source
    }

    fn generate_table(&mut self, depth: usize) -> Source {
        let (table, columns) = if depth > 0 && self.rng.random_bool(0.65) {
            self.generate_subquery(depth - 1)
        } else {
            let table = match self.rng.random_bool(self.keyed_probability) {
                true => "(SELECT * FROM records WHERE patient_id IS NOT NULL)",
                false => "records",
            };
            (table.to_owned(), RECORD_COLUMNS.map(|(name, kind)| (name.to_owned(), kind)).into())
        };
        self.table_count += 1;
        let name = format!("t{}", self.table_count);
        let columns = columns.into_iter().map(|(column, kind)| (format!("{name}.{column}"), kind));
        let (key, columns) = (format!("{name}.patient_id"), columns.collect());
        Source { sql: format!("{table} {name}"), key, columns }
    }

    /// Returns a subquery that keeps patients apart, and its columns beside `patient_id`.
    fn generate_subquery(&mut self, depth: usize) -> (String, Vec<Expression>) {
        if self.rng.random_bool(0.12) {
            let [left, right] = [(); 2].map(|()| {
                let Source { sql, key, .. } = self.generate_source(depth);
                format!("SELECT {key} FROM {sql}")
            });
            let operator = choose(self.rng, &["UNION", "UNION ALL", "INTERSECT", "EXCEPT"]);
            return (format!("({left} {operator} {right})"), Vec::new());
        }
        let Source { mut sql, key, columns } = self.generate_source(depth);
        let is_grouped = self.rng.random_bool(0.65);
        let key_count = if is_grouped { self.rng.random_range(0..3) / 2 } else { 2 };
        let keys = Vec::from_iter((0..key_count).filter_map(|_| self.generate_key(&columns)));
        let mut outputs = keys.clone();
        outputs.retain(|_| self.rng.random_bool(0.6));
        for _ in 0..if is_grouped { self.rng.random_range(0..=2) } else { 0 } {
            outputs.push(self.generate_aggregate(&columns, &key));
        }
        let (mut items, mut aliases) = (vec![key.clone()], Vec::<Expression>::new());
        for (index, (output, kind)) in outputs.into_iter().enumerate() {
            // An alias often has the name of an input, and especially of one that it reads.
            let names = columns.iter().filter(|column| {
                !column.0.ends_with(')') && (output.contains(&column.0) || column.1 == Count)
            });
            let names =
                Vec::from_iter(names.filter_map(|column| Some(column.0.split_once('.')?.1)));
            let name = names.choose(self.rng).filter(|_| self.rng.random_bool(0.5));
            let name = name
                .map_or_else(|| format!("c{}_{index}", self.table_count), |name| name.to_string());
            let name = if aliases.iter().any(|alias| alias.0 == name) { name + "b" } else { name };
            items.push(format!("{output} AS {name}"));
            aliases.push((name, kind));
        }
        if is_grouped {
            let keys_sql = keys.iter().map(|key| format!(", {}", key.0));
            sql += &format!(" GROUP BY {key}{}", String::from_iter(keys_sql));
            if self.rng.random_bool(0.5) {
                let aggregate = self.generate_aggregate(&columns, &key);
                let operands = [vec![aggregate], keys, aliases.clone()].concat();
                sql += &format!(" HAVING {}", self.generate_condition(&operands, &key, 0));
            }
        }
        let is_distinct = self.rng.random_bool(if is_grouped { 0.25 } else { 0.5 });
        let quantifier = if is_distinct { "DISTINCT " } else { "" };
        (format!("(SELECT {quantifier}{} FROM {sql})", items.join(", ")), aliases)
    }

    fn generate_key(&mut self, columns: &[Expression]) -> Option<Expression> {
        let column @ (sql, kind) = columns.choose(self.rng)?;
        Some(match *kind {
            _ if self.rng.random_bool(0.2) || matches!(kind, Amount | Sum) => {
                let test = self.generate_test(column);
                match self.rng.random() {
                    true => (format!("({test})"), Flag),
                    false => (format!("CASE WHEN {test} THEN 1 ELSE 0 END"), Count),
                }
            }
            Date | IndexDate if self.rng.random() => (format!("YEAR({sql})"), Year),
            Date | IndexDate => (format!("DATE_TRUNC('quarter', {sql})::DATE"), Date),
            Age => (format!("FLOOR({sql} / 20) * 20"), Age),
            Code(_) => (format!("LEFT({sql}, 3)"), *kind),
            Text(values) if self.rng.random_bool(0.3) => {
                (format!("COALESCE({sql}, '{}')", values[0]), *kind)
            }
            Count if self.rng.random_bool(0.2) => (format!("COALESCE({sql}, 0)"), Count),
            Count if self.rng.random_bool(0.2) => (format!("LEAST({sql}, 2)"), Count),
            _ => column.clone(),
        })
    }

    /// Returns an aggregate over the rows of one patient.
    fn generate_aggregate(&mut self, columns: &[Expression], key: &str) -> Expression {
        let (date, amount) =
            (self.choose_column(columns, &[Date]), self.choose_column(columns, &[Amount]));
        let (mut sql, kind) = match (self.rng.random_range(0..12), columns.choose(self.rng)) {
            (0..3, _) if let Some((date, _)) = date => (format!("MIN({date})"), IndexDate),
            (3, _) if let Some((amount, _)) = amount => (format!("SUM({amount})"), Sum),
            (4, Some((column, _))) => {
                (format!("COUNT({}{column})", choose(self.rng, &["", "DISTINCT "])), Count)
            }
            (5, Some((column, kind))) => {
                (format!("{}({column})", choose(self.rng, &["MIN", "MAX"])), *kind)
            }
            (6, Some(column)) => {
                let name = choose(self.rng, &["BOOL_OR", "BOOL_AND"]);
                (format!("{name}({})", self.generate_test(column)), Flag)
            }
            (7, Some(column)) => {
                let name = choose(self.rng, &["SUM", "MAX", "MIN"]);
                let otherwise = choose(self.rng, &["ELSE 0 ", ""]);
                (
                    format!(
                        "{name}(CASE WHEN {} THEN 1 {otherwise}END)",
                        self.generate_test(column)
                    ),
                    Count,
                )
            }
            _ => ("COUNT(*)".to_owned(), Count),
        };
        if self.rng.random_bool(0.35) {
            sql += &format!(" FILTER (WHERE {})", self.generate_condition(columns, key, 0));
        }
        (sql, kind)
    }

    fn generate_condition(&mut self, columns: &[Expression], key: &str, depth: usize) -> String {
        let generate_operand = |this: &mut Self| this.generate_condition(columns, key, depth);
        match self.rng.random_range(0..100) {
            0..15 => {
                let connective = choose(self.rng, &["AND", "AND", "OR"]);
                format!("({} {connective} {})", generate_operand(self), generate_operand(self))
            }
            15..20 => format!("NOT ({})", generate_operand(self)),
            20..22 => choose(self.rng, &["TRUE", "FALSE", "1 = 0", "NULL"]).to_owned(),
            22..25 if let Some(column) = columns.choose(self.rng) => {
                let (test, connective) =
                    (self.generate_test(column), choose(self.rng, &["AND", "OR"]));
                format!("({test} {connective} NOT ({test}))")
            }
            25..29 => format!("{key} IS {}NULL", choose(self.rng, &["", "NOT "])),
            29..58 if depth > 0 => self.generate_membership(columns, key, depth),
            58..80 if let Some(window) = self.generate_window(columns, columns) => window,
            _ => match columns.choose(self.rng) {
                Some(column) => self.generate_test(column),
                None => format!("{key} IS NOT NULL"),
            },
        }
    }

    /// Returns a condition on the other records of the patient with `key`.
    fn generate_membership(&mut self, outer: &[Expression], key: &str, depth: usize) -> String {
        let Source { mut sql, key: inner_key, columns } = self.generate_table(depth);
        let mut condition = String::new();
        if self.rng.random_bool(0.7) {
            let columns = [columns.clone(), list_aggregates(outer)].concat();
            condition +=
                &format!(" AND {}", self.generate_condition(&columns, &inner_key, depth - 1));
        }
        if let Some(window) = self.generate_window(&columns, outer).filter(|_| self.rng.random()) {
            condition += &format!(" AND {window}");
        }
        if self.rng.random_bool(0.1) {
            let other = self.generate_table(0);
            sql += &format!(", {}", other.sql);
            let test = self.generate_condition(&other.columns, &other.key, 0);
            condition += &format!(
                " AND {test} AND {} = {}",
                other.key,
                choose(self.rng, &[key, &inner_key])
            );
        }
        let negation = choose(self.rng, &["", "NOT "]);
        let clauses = format!("FROM {sql} WHERE {inner_key} = {key}{condition}");
        match self.rng.random_range(0..10) {
            0..4 => {
                format!("{key} {negation}IN (SELECT {inner_key} FROM {sql} WHERE TRUE{condition})")
            }
            4..7 => format!("{negation}EXISTS (SELECT 1 {clauses})"),
            7 => {
                let aggregate = self.generate_aggregate(&columns, &inner_key);
                let having = self.generate_test(&aggregate);
                format!(
                    "{negation}EXISTS (SELECT 1 {clauses} GROUP BY {inner_key} HAVING {having})"
                )
            }
            _ => {
                let (aggregate, kind) = self.generate_aggregate(&columns, &inner_key);
                self.generate_test(&(format!("(SELECT {aggregate} {clauses})"), kind))
            }
        }
    }

    /// Compares a date of `columns` with an index date of `index_columns`, if there are such.
    fn generate_window(
        &mut self,
        columns: &[Expression],
        index_columns: &[Expression],
    ) -> Option<String> {
        let (date, _) = self.choose_column(columns, &[Date, IndexDate])?;
        let (index, _) = self.choose_column(index_columns, &[IndexDate])?;
        let day_count = self.choose_number(&[10, 30, 90]);
        Some(match self.rng.random_range(0..4) {
            0 => format!("{date} > {index}"),
            1 => format!("{date} BETWEEN {index} + 1 AND {index} + {day_count}"),
            2 => format!("{date} - {index} <= {day_count}"),
            _ => format!("{index} + {day_count} < {date}"),
        })
    }

    fn generate_test(&mut self, (sql, kind): &Expression) -> String {
        let operator = choose(self.rng, &["<", "<=", ">", ">=", "=", "<>"]);
        let bound = choose(self.rng, &["<", ">="]);
        match *kind {
            _ if self.rng.random_bool(0.1) => {
                format!("{sql} IS {}NULL", choose(self.rng, &["", "NOT "]))
            }
            Text(values) => {
                let operator = choose(self.rng, &["=", "=", "<>"]);
                format!("{sql} {operator} {}", self.choose_text(values))
            }
            Code(patterns) => format!("{sql} LIKE {}", self.choose_text(patterns)),
            Date | IndexDate => {
                format!("{sql} {bound} DATE '{}'", choose(self.rng, &["2026-02-01", "2026-05-01"]))
            }
            Year => format!("{sql} {operator} 2026"),
            Age => format!("{sql} {bound} {}", self.choose_number(&[20, 50])),
            Amount | Sum => format!("{sql} {operator} {}", self.choose_number(&[0, 10, 30])),
            Count => format!("{sql} {operator} {}", self.choose_number(&[0, 1, 2, 3])),
            OwnerId => format!("{sql} {operator} 1"),
            Flag => choose(self.rng, &["@", "NOT @", "@ IS NOT TRUE"]).replace('@', sql),
        }
    }

    fn choose_column(&mut self, columns: &[Expression], kinds: &[ValueKind]) -> Option<Expression> {
        let columns = Vec::from_iter(columns.iter().filter(|column| kinds.contains(&column.1)));
        columns.choose(self.rng).map(|&column| column.clone())
    }

    fn choose_number(&mut self, numbers: &[i64]) -> String {
        let number = *numbers.choose(self.rng).unwrap();
        self.format_value(Parameter::Number(number.into()), number.to_string())
    }

    fn choose_text(&mut self, texts: &[&str]) -> String {
        let text = choose(self.rng, texts);
        self.format_value(Parameter::Text(text.to_owned()), format!("'{text}'"))
    }

    /// Returns `literal`, or sometimes a new placeholder for `value`.
    fn format_value(&mut self, value: Parameter, literal: String) -> String {
        if self.rng.random_bool(0.7) {
            return literal;
        }
        self.parameters.push((value, literal));
        format!("${}", self.parameters.len() - 1)
    }
}

/// Returns those of `columns` that usually describe a patient instead of a record.
fn list_aggregates(columns: &[Expression]) -> Vec<Expression> {
    columns.iter().filter(|column| matches!(column.1, Count | Sum | IndexDate)).cloned().collect()
}
