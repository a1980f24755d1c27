//! Statements that realistic workloads seldom have, and the announced attributes that they use.

use anyhow::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::{AGE, BASE_ATTRIBUTE_COUNT, DIAGNOSIS_CODE, SERVICE_DATE};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::row_scan::{Classes, Partition, RowGrouping};
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::value::Value;
use vfq_replica::testing::TestRegistry;
use vfq_rows::{Column, NULL_INTEGER, RowBatch};
use vfq_sim::data::{CodeList, Dataset};

use crate::{Statement, bind_scan};

/// The number of statements of each shape.
const VARIANT_COUNT: usize = 10;
/// The name of each announced attribute, its number of values, and the rows for each that has one.
const ATTRIBUTES: [(&str, u64, u64); 3] =
    [("smoker", 2, 1), ("weight", 2_000, 2), ("score", 100, 1_000)];
const YEAR: &str = "service_date BETWEEN '2024-03-10' AND '2025-03-09'";
const MONTH: &str = "DATE_TRUNC('month', service_date)";

pub fn list_statements(dataset: &Dataset, registry: &mut TestRegistry) -> Result<Vec<Statement>> {
    for (name, value_count, _) in ATTRIBUTES {
        let value_type = ValueType::Integer { min: 0, max: value_count as i64 };
        registry.announce_attribute(OwnerId(0), Attribute::new(name, value_type))?;
    }
    let (rng, mut statements) = (&mut ChaCha8Rng::seed_from_u64(0), Vec::new());
    for _ in 0..VARIANT_COUNT {
        let diagnoses = format_list(rng, "diagnosis_code", dataset.diagnoses(), 3);
        let many_diagnoses = format_list(rng, "diagnosis_code", dataset.diagnoses(), 5_000);
        let drugs = format_list(rng, "drug_code", dataset.drugs(), 3);
        let pairs = (0..50).map(|age| {
            format!("{} AND age > {age}", format_list(rng, "drug_code", dataset.drugs(), 1))
        });
        let pairs = Vec::from_iter(pairs).join(" OR ");
        let bind = |condition: &str, groups: &str, aggregate: &str| {
            let sql = format!(
                "SELECT {groups}, {aggregate} FROM records WHERE {condition} GROUP BY {groups}"
            );
            bind_scan(&sql, registry.state())
        };
        let count = |condition: &str, groups: &str| bind(condition, groups, "COUNT(*)");
        let count_by = |condition: &str, attribute, partition| {
            let mut scan = count(condition, "sex")?;
            scan.groups.insert(0, RowGrouping { attribute, partition });
            anyhow::Ok(scan)
        };
        let code_boundaries = count(&many_diagnoses, "sex")?.filter.project(DIAGNOSIS_CODE);
        let code_classes = build_classes(code_boundaries.boundaries().to_vec());
        let age_classes = build_classes([2, 6, 12, 18, 45, 65].map(Value::from).into());
        let scans = [
            (
                "announced_with_codes",
                bind(&format!("{diagnoses} AND smoker = 1"), "sex", "AVG(weight)"),
            ),
            ("announced_one_year", count(&format!("smoker = 1 AND {YEAR}"), "sex")),
            ("announced_all_rows", count("age >= 18", "FLOOR(weight / 100) * 100")),
            ("announced_sparse", bind("score > 50", "sex", "AVG(score)")),
            ("or_both_codes", count(&format!("({diagnoses} OR {drugs}) AND {YEAR}"), "sex")),
            ("or_code_and_age", count(&format!("{diagnoses} OR age >= 65"), "sex")),
            ("or_age_and_payer", count("age >= 65 OR payer = 'medicare'", MONTH)),
            ("or_50_pairs", count(&pairs, "sex")),
            ("and_both_codes", count(&format!("{diagnoses} AND {drugs}"), "sex")),
            ("literals_5000", count(&format!("{many_diagnoses} AND {YEAR}"), "sex")),
            ("literals_5000_and_drug", count(&format!("{many_diagnoses} AND {drugs}"), "sex")),
            ("not_in_list", count(&format!("NOT {diagnoses} AND {YEAR}"), "sex")),
            ("groups_all_codes", count("age >= 18", "diagnosis_code")),
            ("groups_all_days", count(&diagnoses, "service_date")),
            ("groups_code_pairs", count(YEAR, "LEFT(diagnosis_code, 3), LEFT(drug_code, 3)")),
            ("groups_exact_pairs", count(YEAR, "diagnosis_code, drug_code")),
            ("groups_exact_amounts", count(&drugs, "dispense_amount")),
            ("sum_all_rows", bind("age >= 18", MONTH, "SUM(dispense_amount)")),
            ("classes_of_age", count_by(YEAR, AGE, age_classes)),
            ("classes_of_codes", count_by(YEAR, DIAGNOSIS_CODE, code_classes)),
            ("weeks_with_codes", count_by(&diagnoses, SERVICE_DATE, Partition::Week)),
            ("weeks_one_year", count_by(YEAR, SERVICE_DATE, Partition::Week)),
        ];
        for (class, scan) in scans {
            statements.push(Statement { class: class.into(), scan: scan? });
        }
    }
    Ok(statements)
}

/// Returns `batch`, which starts at the row `first_row`, with the announced attributes.
pub fn add_announced_columns(batch: &RowBatch, first_row: u64) -> RowBatch {
    let mut batch = batch.clone();
    let ids = (0..).map(AttributeId).skip(BASE_ATTRIBUTE_COUNT);
    for (id, (_, value_count, spacing)) in ids.zip(ATTRIBUTES) {
        let mut rng = ChaCha8Rng::seed_from_u64(value_count);
        rng.set_word_pos(2 * u128::from(first_row));
        let values =
            rng.random_iter::<u64>().take(batch.row_count).map(|word| match word % spacing {
                0 => (word / spacing % value_count) as i64,
                _ => NULL_INTEGER,
            });
        batch.columns.insert(id, Column::Integers(values.collect()));
    }
    batch
}

/// Formats a condition on `code_count` codes, which are drawn by their frequency.
fn format_list(rng: &mut ChaCha8Rng, column: &str, codes: &CodeList, code_count: usize) -> String {
    let codes = Vec::from_iter((0..code_count).map(|_| codes.get_code(codes.sample_index(rng))));
    format!("{column} IN ('{}')", codes.join("', '"))
}

fn build_classes(boundaries: Vec<Value>) -> Partition {
    let classes = (0..20).cycle().take(boundaries.len() + 1).collect();
    Partition::Classes(Classes { boundaries, classes })
}
