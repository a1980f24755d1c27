//! One false contribution either needs a row proof, or leaves the table within the stated bound.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::{AGE, DAYS_SUPPLY, DISPENSE_AMOUNT, PAYER, SEX};
use vfq_core::value::Value;
use vfq_plan::Plan;
use vfq_plan::table::Cell;
use vfq_rows::{Column, RowBatch};
use vfq_verify::answer::{AnswerError, CommittedAnswer, PROVE_ALL, Statement};

use crate::network::{DISHONEST_OWNER, FalseRows, NETWORK, Network};

const SHARE: f64 = 0.05;
const FROM: &str = "FROM records WHERE owner_id > 0 AND age IS NOT NULL";
/// The greatest absolute `days_supply` of an honest row.
const MAX_DAYS_SUPPLY: f64 = 39.0;
const KEYS: [&[&str]; 7] = [
    &[],
    &["payer"],
    &["owner_id"],
    &["owner_id", "sex"],
    &["owner_region", "payer"],
    &["FLOOR(age / 20) * 20", "sex = 'F'"],
    &["CASE WHEN age < 18 THEN 'child' ELSE 'adult' END"],
];
const AGGREGATES: [&str; 12] = [
    "COUNT(*)",
    "COUNT(days_supply)",
    "COUNT(*) FILTER (WHERE sex = 'F')",
    "SUM(days_supply)",
    "AVG(days_supply)",
    "MIN(dispense_amount)",
    "MAX(dispense_amount)",
    "MIN(days_supply)",
    "MAX(days_supply) FILTER (WHERE sex = 'F')",
    "MIN(age)",
    "MEDIAN(days_supply)",
    "QUANTILE_DISC(dispense_amount, 0.001)",
];

/// Returns a network whose dishonest owner reports only `row_count` rows with `values`.
fn build_network(row_count: usize, values: &[Value; 5], min_group_count: usize) -> Network {
    let columns = [PAYER, SEX, AGE, DAYS_SUPPLY, DISPENSE_AMOUNT].into_iter().zip(values);
    let columns = columns.map(|(id, value)| {
        let value_type = &NETWORK.schema()[id.index()].value_type;
        (id, Column::from_values(value_type, vec![value.clone(); row_count]))
    });
    let rows = RowBatch { row_count, columns: columns.collect() };
    Network { false_rows: Some(FalseRows { rows, min_group_count }), ..NETWORK.clone() }
}

fn collect_committed(network: &Network, sql: &str) -> CommittedAnswer {
    network.collect_committed(Statement::new(sql, Plan::OnDemand))
}

fn needs_proof(answer: &CommittedAnswer, share: f64) -> Result<bool, AnswerError> {
    let missing = answer.clone().require_proofs(share)?.list_missing_proofs()?;
    Ok(missing.iter().any(|missing| missing.owners.contains(&DISHONEST_OWNER)))
}

fn list_rows(answer: CommittedAnswer) -> Vec<Vec<Cell>> {
    answer.finish().unwrap().table().rows.iter().map(|row| row.cells.clone()).collect()
}

fn is_within_bound(aggregate: &str, honest: &Cell, actual: &Cell) -> bool {
    let [base, value] = [honest, actual].map(|cell| cell.to_string().parse::<f64>().unwrap_or(0.0));
    match aggregate.split_once('(').unwrap().0 {
        "COUNT" => value - base <= f64::max(25.0, SHARE * base),
        "SUM" => (value - base).abs() <= f64::max(25.0 * MAX_DAYS_SUPPLY, SHARE * base),
        "MIN" | "MAX" => actual == honest,
        _ => *honest == Cell::Null || *actual != Cell::Null,
    }
}

/// Returns a statement that selects and orders its rows by a formula of `aggregates`.
fn generate_statement(keys: &[&str], [left, right]: [&str; 2], random: &mut impl Rng) -> String {
    let formulas = [
        format!("{left} + {right}"),
        format!("{left} - {right}"),
        format!("ROUND({left} + {right}, 1)"),
        format!("CAST({left} + {right} AS DOUBLE)"),
        format!("{left} / NULLIF({right}, 0)"),
        format!("CASE WHEN {left} > 9 THEN {right} ELSE COALESCE({left}, 0) END"),
    ];
    let formula = formulas.choose(random).unwrap();
    let comparison = ["<", ">="].choose(random).unwrap();
    let threshold = [-5, 0, 20, 80, 500, 1_000].choose(random).unwrap();
    let having = format!("HAVING {formula} {comparison} {threshold}");
    let direction = ["", "DESC", "NULLS FIRST"].choose(random).unwrap();
    let limit = ["LIMIT 1", "LIMIT 3", "LIMIT 2 OFFSET 2"].choose(random).unwrap();
    let order = format!("ORDER BY {formula} {direction} {limit}");
    let clauses = [format!("{having} {order}"), having, order, String::new()];
    let outputs = [keys, &[formula, "COUNT(*)"]].concat().join(", ");
    format!("SELECT {outputs} {FROM} GROUP BY ALL {}", clauses.choose(random).unwrap())
}

#[test]
fn false_contribution_needs_a_proof_or_stays_within_the_bound() {
    let mut outcome_counts = [0; 3];
    for seed in 0..400 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let keys = *KEYS.choose(random).unwrap();
        let [left, right] = [(); 2].map(|()| *AGGREGATES.choose(random).unwrap());
        let sql = generate_statement(keys, [left, right], random);
        let values = [
            vec![Value::Null, "medicare".into(), "other".into()],
            vec!["F".into(), "U".into()],
            vec![0.into(), 50.into()],
            vec![Value::Null, (-9_999).into(), 20.into(), 9_999.into()],
            vec![Value::Null, (-90_000_000).into(), 500.into(), 90_000_000.into()],
        ]
        .map(|values: Vec<Value>| values.choose(random).unwrap().clone());
        let row_count = *[1, 2, 20, 26, 80].choose(random).unwrap();
        let liar = build_network(row_count, &values, *[0, 0, 1, 2].choose(random).unwrap());
        let others = build_network(0, &values, 0);

        let answer = collect_committed(&liar, &sql);
        if needs_proof(&answer, SHARE).unwrap() {
            outcome_counts[0] += 1;
            continue;
        }
        if list_rows(answer) == list_rows(collect_committed(&others, &sql)) {
            outcome_counts[1] += 1;
            continue;
        }
        outcome_counts[2] += 1;
        let (mut keys, mut aggregates) = (keys, vec![left, right, "COUNT(*)"]);
        // The rows of a table by owner are bounded only in their totals.
        if keys.first() == Some(&"owner_id") && !sql.contains("LIMIT") {
            keys = &keys[1..];
            aggregates.retain(|name| name.starts_with("COUNT") || name.starts_with("SUM"));
        }
        let outputs = [keys, &aggregates].concat().join(", ");
        let [honest_rows, actual_rows] = [&others, &liar].map(|network| {
            list_rows(collect_committed(network, &format!("SELECT {outputs} {FROM} GROUP BY ALL")))
        });
        for actual in actual_rows {
            let honest = honest_rows.iter().find(|row| row[..keys.len()] == actual[..keys.len()]);
            for (index, aggregate) in (keys.len()..).zip(&aggregates) {
                let honest = honest.map_or(&Cell::Null, |row| &row[index]);
                assert!(
                    is_within_bound(aggregate, honest, &actual[index]),
                    "seed {seed}: {aggregate} is {} instead of {honest} in {sql}",
                    actual[index]
                );
            }
        }
    }
    assert!(outcome_counts.iter().all(|&count| count >= 30), "{outcome_counts:?}");
}

fn build_network_with_one_false_row() -> Network {
    let values = ["other".into(), "F".into(), 50.into(), 9_999.into(), 90_000_000.into()];
    build_network(1, &values, 0)
}

#[test]
fn false_record_that_fails_a_statement_needs_a_proof() {
    for outputs in [
        "days_supply > 100, CAST(1 / (COUNT(*) - 1) AS INTEGER)",
        "CAST(MAX(days_supply) AS DECIMAL(3, 0))",
    ] {
        let sql = format!("SELECT {outputs} {FROM} AND days_supply IS NOT NULL GROUP BY ALL");
        let answer = collect_committed(&build_network_with_one_false_row(), &sql);
        assert!(matches!(answer.clone().finish(), Err(AnswerError::Evaluation { .. })), "{sql}");
        for share in [PROVE_ALL, SHARE] {
            assert!(needs_proof(&answer, share).is_ok_and(|is_needed| is_needed), "{sql}");
        }
    }
}

#[test]
fn unfiltered_scan_that_omits_rows_needs_a_proof() {
    let sql = "SELECT sex, COUNT(*) FROM records GROUP BY 1";
    let answer = collect_committed(&build_network_with_one_false_row(), sql);
    assert!(needs_proof(&answer, SHARE).unwrap());
    assert!(!needs_proof(&collect_committed(&NETWORK, sql), SHARE).unwrap());
}

#[test]
fn false_record_that_prolongs_a_search_needs_a_proof() {
    let sql = format!("SELECT MAX(dispense_amount) {FROM}");
    let statements = [Statement::new(&sql, Plan::OnDemand)];
    let mut answer = build_network_with_one_false_row().run_plans(&statements, &|_| true);
    for share in [PROVE_ALL, SHARE] {
        answer.set_refinement_count(&sql, 3);
        assert!(matches!(needs_proof(&answer, share), Err(AnswerError::Evaluation { .. })));
        answer.set_refinement_count(&sql, 4);
        assert!(needs_proof(&answer, share).unwrap());
    }
}
