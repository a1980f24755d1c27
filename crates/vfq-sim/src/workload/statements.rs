//! Random SQL statements of each traffic class. Queried codes are as skewed as the data.

use std::collections::BTreeSet;

use rand::seq::{IndexedRandom, SliceRandom, index};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{LogNormal, Zipf};
use vfq_core::base_schema::{CARE_SETTINGS, PAYERS, SEXES};

use super::QueryClass;
use crate::data::{CodeList, Dataset, FIRST_YEAR, LAST_YEAR};

const CODE_SET_COUNT: usize = 100;
const MAX_WIDE_GROUP_COUNT: usize = 250;
const YEAR_COUNT: i32 = LAST_YEAR - FIRST_YEAR + 1;

const COUNT: &str = "COUNT(*) AS n";
const SUM: &str = "SUM(dispense_amount) AS total";
const YEAR: &str = "DATE_TRUNC('year', service_date)";
const QUARTER: &str = "DATE_TRUNC('quarter', service_date)";
const MONTH: &str = "DATE_TRUNC('month', service_date)";
const AGE_DECADE: &str = "FLOOR(age / 10) * 10";
const DIAGNOSIS_CATEGORY: &str = "LEFT(diagnosis_code, 3)";

/// A generated statement.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Statement {
    /// The SQL text.
    pub sql: String,
    /// The kind of statement within its class, such as `trend`.
    pub shape: &'static str,
}

/// Generates statements. Generators with one seed share their recurring code sets.
pub struct StatementGenerator {
    dataset: Dataset,
    rng: ChaCha8Rng,
    /// The `IN` condition of each code set, most popular first.
    code_sets: Vec<String>,
    /// Statements name only owners below this.
    pub(super) owner_count: u32,
}

#[derive(Clone, Copy)]
enum CodeColumn {
    Diagnosis,
    Drug,
}

/// The two ways in which a statement can use one attribute.
struct AttributeUse {
    filter: String,
    /// The grouping expression and its number of groups.
    grouping: Option<(&'static str, usize)>,
}

impl StatementGenerator {
    /// Creates a generator for the codes of `dataset`.
    pub fn new(dataset: Dataset, seed: u64) -> Self {
        let mut generator = Self {
            dataset,
            rng: ChaCha8Rng::seed_from_u64(seed),
            code_sets: Vec::new(),
            owner_count: 1,
        };
        generator.rng.set_stream(u64::MAX - 1);
        generator.code_sets = (0..CODE_SET_COUNT).map(|_| generator.sample_code_set()).collect();
        generator
    }

    /// Draws later statements from another random stream, and keeps the code sets.
    pub(super) fn select_stream(&mut self, stream: u64) {
        self.rng.set_stream(stream);
    }

    /// Generates the next statement of `class`.
    pub fn generate_statement(&mut self, class: QueryClass) -> Statement {
        match class {
            QueryClass::Standard => self.generate_standard(),
            QueryClass::CodeSet => {
                let popularity =
                    Zipf::new(CODE_SET_COUNT as f64, 1.0).expect("parameters are positive");
                let code_set = self.code_sets[self.rng.sample(popularity) as usize - 1].clone();
                if self.rng.random_ratio(1, 4) {
                    return self.generate_cohort(code_set);
                }
                let is_monthly = self.rng.random();
                self.generate_series(code_set, is_monthly)
            }
            QueryClass::Wide => {
                let attribute_count = self.rng.random_range(2..=4);
                self.generate_mix(attribute_count)
            }
            QueryClass::Heavy => self.generate_heavy(),
            QueryClass::ByOwner => self.generate_table_by_owner(),
            QueryClass::FewOwners => self.generate_few_owners(),
            QueryClass::AdHoc => self.generate_ad_hoc(),
            QueryClass::Patients => {
                let filters = [self.sample_code_list(), self.sample_years()];
                let (shape, groups): (_, &[&str]) = match self.rng.random_range(0..4) {
                    0 | 1 => ("count", &[]),
                    2 => ("trend", &[self.choose(&[YEAR, QUARTER])]),
                    _ => ("strata", &[AGE_DECADE, "sex"]),
                };
                format_statement(shape, "COUNT(DISTINCT patient_id) AS n", &filters, groups)
            }
            QueryClass::Cohorts => self.generate_patient_cohort(),
        }
    }

    /// Returns the condition of a recurring code set or of one category.
    fn sample_code_list(&mut self) -> String {
        match self.choose(&[None, Some(CodeColumn::Diagnosis), Some(CodeColumn::Drug)]) {
            Some(column) => self.sample_category(column),
            None => self.code_sets[self.rng.random_range(0..CODE_SET_COUNT)].clone(),
        }
    }

    fn generate_patient_cohort(&mut self) -> Statement {
        let [first, second] = [(); 2].map(|()| self.sample_code_list());
        let years = self.sample_years();
        let patients = format!(
            "FROM records WHERE patient_id IS NOT NULL AND {years} AND {first} GROUP BY patient_id"
        );
        let (shape, sql) = match self.rng.random_range(0..4) {
            0 => (
                "both",
                format!(
                    "SELECT sex, COUNT(DISTINCT patient_id) AS n FROM records WHERE {years} AND {first} AND \
                 patient_id IN (SELECT patient_id FROM records WHERE {second}) GROUP BY sex"
                ),
            ),
            1 => (
                "exclusion",
                format!(
                    "SELECT COUNT(*) AS n FROM (SELECT patient_id {patients} HAVING COUNT(*) >= 2 \
                 EXCEPT SELECT patient_id FROM records WHERE {second}) AS cohort"
                ),
            ),
            2 => (
                "histogram",
                format!(
                    "SELECT record_count, COUNT(*) AS n FROM (SELECT COUNT(*) AS record_count {patients}) AS cohort \
                 GROUP BY record_count"
                ),
            ),
            _ => (
                "outcome",
                format!(
                    "WITH cohort AS (SELECT patient_id, MIN(service_date) AS index_date {patients}) \
                 SELECT COUNT(*) AS n FROM cohort c WHERE EXISTS (SELECT 1 FROM records r WHERE \
                 r.patient_id = c.patient_id AND {second} AND \
                 r.service_date BETWEEN c.index_date + 1 AND c.index_date + 90)"
                ),
            ),
        };
        Statement { sql, shape }
    }

    fn generate_standard(&mut self) -> Statement {
        let column = self.choose(&[CodeColumn::Diagnosis, CodeColumn::Drug]);
        let (code, category) = (self.sample_code(column), self.sample_category(column));
        match self.rng.random_range(0..10) {
            0..3 => self.generate_series(code, false),
            3..6 => self.generate_series(category, true),
            6..8 => self.generate_cohort(category),
            _ => self.generate_histogram(category),
        }
    }

    /// Generates a count, a sum or a trend over whole months or whole years.
    fn generate_series(&mut self, codes: String, is_monthly: bool) -> Statement {
        let (window, period) =
            if is_monthly { (self.sample_months(), MONTH) } else { (self.sample_years(), YEAR) };
        let filters = [codes, window];
        let total_filters = &filters[..self.choose(&[1, 2, 2, 2])];
        match self.rng.random_range(0..3) {
            0 => format_statement("count", COUNT, total_filters, &[]),
            1 => format_statement("sum", SUM, total_filters, &[]),
            _ => format_statement("trend", COUNT, &filters, &[period]),
        }
    }

    fn generate_cohort(&mut self, codes: String) -> Statement {
        let groups = self.choose(&[[AGE_DECADE, "sex"], ["care_setting", "payer"]]);
        format_statement("cohort", COUNT, &[codes, self.sample_years()], &groups)
    }

    fn generate_histogram(&mut self, category: String) -> Statement {
        let value_index = self.rng.random_range(0..3);
        let mut filters = vec![match value_index {
            _ if self.rng.random_ratio(1, 3) => self.sample_years(),
            0 => category,
            _ => self.sample_prefix(CodeColumn::Drug, 3),
        }];
        let group = match value_index {
            0 => self.choose(&["FLOOR(age / 5) * 5", AGE_DECADE]).to_owned(),
            1 => self.choose(&["days_supply", "FLOOR(days_supply / 30) * 30"]).to_owned(),
            _ => {
                let width = self.choose(&[10, 20, 50]);
                filters.push(format_range("dispense_amount", 0, width * self.choose(&[10, 20])));
                format!("FLOOR(dispense_amount / {width}) * {width}")
            }
        };
        format_statement("histogram", COUNT, &filters, &[&group])
    }

    /// Filters or groups by each of `attribute_count` random attributes.
    fn generate_mix(&mut self, attribute_count: usize) -> Statement {
        let mut uses = self.sample_attribute_uses();
        uses.shuffle(&mut self.rng);
        let (mut filters, mut groups, mut group_count) = (Vec::new(), Vec::new(), 1);
        for AttributeUse { filter, grouping } in uses.into_iter().take(attribute_count) {
            match grouping.filter(|_| self.rng.random()) {
                Some((group, count)) if group_count * count <= MAX_WIDE_GROUP_COUNT => {
                    groups.push(group);
                    group_count *= count;
                }
                _ => filters.push(filter),
            }
        }
        let (shape, measure) =
            if self.rng.random_ratio(1, 4) { ("sum", SUM) } else { ("count", COUNT) };
        format_statement(shape, measure, &filters, &groups)
    }

    fn generate_heavy(&mut self) -> Statement {
        let (shape, groups): (_, &[&str]) = match self.rng.random_range(0..6) {
            0 => ("table", &[DIAGNOSIS_CATEGORY]),
            1 => ("table", &["LEFT(drug_code, 5)"]),
            2 => ("table", &[MONTH, AGE_DECADE]),
            3 => ("table", &["LEFT(drug_code, 3)", YEAR]),
            _ => ("most_frequent", &[DIAGNOSIS_CATEGORY]),
        };
        let mut statement = format_statement(shape, COUNT, &[], groups);
        if shape == "most_frequent" {
            statement.sql += &format!(" ORDER BY n DESC, 1 LIMIT {}", self.choose(&[10, 20, 50]));
        }
        statement
    }

    fn generate_table_by_owner(&mut self) -> Statement {
        let column = self.choose(&[CodeColumn::Diagnosis, CodeColumn::Drug]);
        let filters = [self.sample_years(), self.sample_category(column)];
        match self.rng.random_range(0..6) {
            0..2 => format_statement("count", COUNT, &filters, &["owner_id"]),
            2 => format_statement("sum", SUM, &filters, &["owner_id"]),
            3 => format_statement("trend", COUNT, &filters, &["owner_id", YEAR]),
            4 => format_statement("denominator", COUNT, &filters[..1], &["owner_id"]),
            _ => {
                let mut statement = format_statement("ranking", COUNT, &filters, &["owner_id"]);
                statement.sql += " ORDER BY n DESC, 1 LIMIT 20";
                statement
            }
        }
    }

    fn generate_few_owners(&mut self) -> Statement {
        let (count, owner_count) = (self.choose(&[1, 5, 20, 60]), self.owner_count as usize);
        let owners = index::sample(&mut self.rng, owner_count, count.min(owner_count));
        let owners = Vec::from_iter(owners.into_iter().map(|owner| owner.to_string()));
        let column = self.choose(&[CodeColumn::Diagnosis, CodeColumn::Drug]);
        let filter =
            format!("{} AND owner_id IN ({})", self.sample_category(column), owners.join(", "));
        match self.rng.random_range(0..3) {
            0 => self.generate_cohort(filter),
            form => self.generate_series(filter, form == 1),
        }
    }

    fn generate_ad_hoc(&mut self) -> Statement {
        if self.rng.random() {
            let attribute_count = self.rng.random_range(5..=6);
            return self.generate_mix(attribute_count);
        }
        let year = self.rng.random_range(FIRST_YEAR..LAST_YEAR);
        let [start, end] = [year, year + 1].map(|year| {
            format!(
                "DATE '{year}-{:02}-{:02}'",
                self.rng.random_range(1..=12),
                self.rng.random_range(2..=28)
            )
        });
        let filters =
            [self.sample_category(CodeColumn::Diagnosis), format_range("service_date", start, end)];
        format_statement("exact_days", COUNT, &filters, &[self.choose(&["sex", "payer"])])
    }

    fn sample_attribute_uses(&mut self) -> [AttributeUse; 9] {
        let periods = [(YEAR, 1), (QUARTER, 4), (MONTH, 12)]
            .map(|(group, count)| (group, count * YEAR_COUNT as usize));
        let min_age = self.rng.random_range(0..=16) * 5;
        let max_age = min_age + self.choose(&[10, 20, 30]);
        [
            (self.sample_months(), Some(self.choose(&periods))),
            (self.sample_category(CodeColumn::Diagnosis), Some(("LEFT(diagnosis_code, 1)", 27))),
            (self.sample_category(CodeColumn::Drug), Some(("LEFT(drug_code, 1)", 15))),
            (format!("dispense_amount >= {}", self.choose(&[10, 50, 100, 500])), None),
            (
                format!("days_supply >= {}", self.choose(&[30, 60, 90])),
                Some(("FLOOR(days_supply / 30) * 30", 5)),
            ),
            (format_range("age", min_age, max_age), Some((AGE_DECADE, 12))),
            (format!("sex = '{}'", self.choose(&SEXES[..2])), Some(("sex", 3))),
            (
                format!("care_setting = '{}'", self.choose(&CARE_SETTINGS)),
                Some(("care_setting", 5)),
            ),
            (format!("payer = '{}'", self.choose(&PAYERS)), Some(("payer", 5))),
        ]
        .map(|(filter, grouping)| AttributeUse { filter, grouping })
    }

    /// Draws 10 to 600 codes in up to 30 runs of neighboring codes. The sizes have a median of 25
    /// and a 90th percentile of 250, like those of the CMS chronic condition sets.
    fn sample_code_set(&mut self) -> String {
        let column =
            if self.rng.random_ratio(1, 4) { CodeColumn::Drug } else { CodeColumn::Diagnosis };
        let codes = column.get_codes(&self.dataset);
        let sizes = LogNormal::new(25f64.ln(), 1.8).expect("the deviation is finite");
        let size = (self.rng.sample(sizes) as usize).clamp(10, 600);
        let run_count = self.rng.random_range(1..=size.min(30));
        let mut indexes = BTreeSet::new();
        for run_index in 0..run_count {
            let start = codes.sample_index(&mut self.rng);
            let unused = (start..codes.code_count())
                .chain(0..start)
                .filter(|index| !indexes.contains(index));
            let run: Vec<_> = unused.take((size + run_index) / run_count).collect();
            indexes.extend(run);
        }
        let literals: Vec<_> =
            indexes.into_iter().map(|index| quote_text(codes.get_code(index))).collect();
        format!("{} IN ({})", column.name(), literals.join(", "))
    }

    fn sample_code(&mut self, column: CodeColumn) -> String {
        let codes = column.get_codes(&self.dataset);
        format!(
            "{} = {}",
            column.name(),
            quote_text(codes.get_code(codes.sample_index(&mut self.rng)))
        )
    }

    /// Draws an ICD-10 category or an ATC chemical subgroup.
    fn sample_category(&mut self, column: CodeColumn) -> String {
        match column {
            CodeColumn::Diagnosis => self.sample_prefix(column, 3),
            CodeColumn::Drug => self.sample_prefix(column, 5),
        }
    }

    fn sample_prefix(&mut self, column: CodeColumn, length: usize) -> String {
        let codes = column.get_codes(&self.dataset);
        let code = codes.get_code(codes.sample_index(&mut self.rng));
        format!("{} LIKE {}", column.name(), quote_text(&format!("{code:.length$}%")))
    }

    fn sample_years(&mut self) -> String {
        let year_count = self.rng.random_range(1..=5);
        let first_year = self.rng.random_range(0..=YEAR_COUNT - year_count);
        format_months(first_year * 12, year_count * 12)
    }

    fn sample_months(&mut self) -> String {
        let month_count = self.rng.random_range(3..=36);
        format_months(self.rng.random_range(0..=YEAR_COUNT * 12 - month_count), month_count)
    }

    fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        *options.choose(&mut self.rng).expect("options is not empty")
    }
}

impl CodeColumn {
    fn name(self) -> &'static str {
        match self {
            Self::Diagnosis => "diagnosis_code",
            Self::Drug => "drug_code",
        }
    }

    fn get_codes(self, dataset: &Dataset) -> &CodeList {
        match self {
            Self::Diagnosis => dataset.diagnoses(),
            Self::Drug => dataset.drugs(),
        }
    }
}

fn format_statement(
    shape: &'static str,
    measure: &str,
    filters: &[String],
    groups: &[&str],
) -> Statement {
    let mut sql = format!("SELECT {} FROM records", [groups, &[measure]].concat().join(", "));
    if !filters.is_empty() {
        sql += &format!(" WHERE {}", filters.join(" AND "));
    }
    if !groups.is_empty() {
        sql += &format!(" GROUP BY {}", groups.join(", "));
    }
    Statement { sql, shape }
}

/// Formats the condition for `month_count` months from `first_month`, counted from the history's start.
fn format_months(first_month: i32, month_count: i32) -> String {
    let format_month =
        |month| format!("DATE '{}-{:02}-01'", FIRST_YEAR + month / 12, month % 12 + 1);
    format_range("service_date", format_month(first_month), format_month(first_month + month_count))
}

fn format_range<T: std::fmt::Display>(column: &str, start: T, end: T) -> String {
    format!("{column} >= {start} AND {column} < {end}")
}

fn quote_text(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
