//! Compares generated statements on cohorts with DuckDB. Each has DuckDB's result or is refused.

use vfq_client::ErrorKind;

use super::cohort_generator::CohortGenerator;
use super::outer::TOLERANCE;
use super::patients::run_reference;
use super::*;

/// Statements whose results were once wrong.
const REGRESSIONS: &[&str] = &[
    "SELECT COUNT(*) FROM records r WHERE NOT EXISTS (SELECT 1 FROM records d WHERE d.patient_id = r.patient_id
     GROUP BY d.patient_id HAVING COUNT(*) FILTER (WHERE d.owner_kind = 'pharmacy' AND d.drug_code LIKE 'A10%') >= 2)",
    "SELECT payer = 'medicare', COUNT(*) FILTER (WHERE payer = 'medicare' OR EXISTS (SELECT 1 FROM records s
     WHERE s.patient_id = r.patient_id AND s.sex = 'M')) FROM records r GROUP BY 1 ORDER BY 1",
    "SELECT COUNT(*) FROM (SELECT patient_id, COALESCE(sex, 'U') AS sex FROM {r} GROUP BY 1, 2 HAVING sex = 'U')",
    "SELECT COUNT(*) FROM (SELECT patient_id, COALESCE(sex, 'U') AS sex FROM {r} GROUP BY patient_id, sex HAVING sex = 'U')",
    "SELECT COUNT(*) FROM (SELECT patient_id, LEFT(drug_code, 3) AS drug_code FROM {r} GROUP BY 1, 2
     HAVING LEFT(drug_code, 3) = 'A10')",
    "SELECT COUNT(*) FROM (SELECT patient_id, COUNT(*) AS n FROM (SELECT patient_id, COUNT(*) AS n FROM {r} GROUP BY 1) a
     JOIN records USING (patient_id) WHERE payer = 'medicare' GROUP BY 1 HAVING n > 1)",
    "SELECT COUNT(*) FROM records JOIN (SELECT DISTINCT patient_id FROM {r} WHERE age > 50 GROUP BY patient_id, sex
     HAVING sex = 'F') USING (patient_id)",
    "SELECT COUNT(*) FROM (SELECT DISTINCT patient_id, sex, SUM(days_supply) FROM {r} GROUP BY patient_id, sex)",
    "SELECT COUNT(*) FROM records a WHERE EXISTS (SELECT 1 FROM records b, records c
     WHERE c.patient_id = a.patient_id AND b.patient_id = a.patient_id AND b.sex = 'F' AND c.sex = 'M')",
    "SELECT COUNT(DISTINCT r.patient_id) FROM (SELECT patient_id, MIN(service_date) FILTER (WHERE FALSE) AS day
     FROM {r} GROUP BY 1) u JOIN records r USING (patient_id) WHERE r.service_date BETWEEN u.day + 1 AND u.day + 90::INTEGER",
    "SELECT COUNT(*) FROM (SELECT patient_id FROM {r} GROUP BY 1 HAVING BOOL_OR(sex = 'F' OR age > 99) AND COUNT_IF(sex = 'M') = 0)",
    // DuckDB interpolates in doubles, which hold this fraction exactly.
    "SELECT sex, QUANTILE_CONT(dispense_amount, 0.375) FROM records WHERE dispense_amount < 10 GROUP BY 1 ORDER BY 1",
];

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "needs DuckDB; scripts/test runs it"]
async fn composed_cohort_statements_match_duckdb() {
    let seed = read_setting("VFQ_TEST_SEED").unwrap_or(1);
    let statement_count = read_setting("VFQ_TEST_STATEMENT_COUNT").unwrap_or(1_000);
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let cluster = TestCluster::new().start_processes(&format!(
        "--owners 1 --rows 100..200 --analysts 8 --registry-nodes 1 --patients --seed {seed}"
    ));
    for (name, kind) in [("north", "clinic"), ("south", "pharmacy")] {
        cluster.run_cluster_command(&format!("add-owner {name} --kind {kind}")).assert_success();
        cluster.allow_cohorts(name);
        let config = cluster.get_path(&format!("{name}.toml"));
        run_vfq(["owner", "announce", "--config", &config, "patient_id"]).assert_success();
        load_rows(&cluster, name, 120, true, rng);
    }
    let mut failures = Vec::new();
    // First all rows have a key, then one owner has a few without, and then both.
    for owner in [None, Some("south"), Some("north")] {
        if let Some(name) = owner {
            load_rows(&cluster, name, 5, false, rng);
        }
        export_rows(&cluster);
        let keyed = "(SELECT * FROM records WHERE patient_id IS NOT NULL)";
        let mut cases = build_cases(REGRESSIONS.iter().map(|sql| sql.replace("{r}", keyed)));
        cases.extend((0..statement_count.div_ceil(3)).map(|_| CohortGenerator::generate_case(rng)));
        failures.extend(compare_cases(&cluster, &cases).await);
    }
    failures.sort_by_key(String::len);
    assert!(failures.is_empty(), "{} failures:\n{:.20000}", failures.len(), failures.join("\n"));
}

/// Returns a description of each result that is neither DuckDB's nor a refusal.
async fn compare_cases(cluster: &TestCluster, cases: &[Case]) -> Vec<String> {
    // Row proofs do not depend on what a statement means, and would take most of the time.
    let options = QueryOptions { max_unproved_share: 1.0, ..QueryOptions::default() };
    let results = run_with_options(cluster, cases, options).await;
    let (mut failures, mut answered, mut tables) = (Vec::new(), Vec::new(), Vec::new());
    for (index, (Case { sql, duckdb_sql }, result)) in cases.iter().zip(results).enumerate() {
        match result {
            Ok(observation) => {
                answered.push(Case { sql: sql.clone(), duckdb_sql: duckdb_sql.clone() });
                tables.push(observation.table);
            }
            Err(error) if error.kind() == ErrorKind::Usage && index >= REGRESSIONS.len() => {}
            // The statement's conditions select no owner.
            Err(QueryError::Refused { summary, .. })
                if summary.statements[0].owners.coverage.in_scope.owner_count == 0 => {}
            Err(error) => failures.push(format!("{sql}\n  vfq: {error}")),
        }
    }
    let mut unsupported_count = 0;
    for ((case, table), expected) in
        answered.iter().zip(tables).zip(run_reference(cluster, &answered))
    {
        let error = expected["error"].as_str().unwrap_or_default();
        if error.starts_with("Not implemented") || error.starts_with("INTERNAL") {
            unsupported_count += 1;
        } else if !is_equivalent(&table["rows"], &expected["rows"], TOLERANCE) {
            let [actual, expected] = [&table["rows"], &expected["rows"]].map(Value::to_string);
            failures.push(format!(
                "{}\n  vfq:    {actual:.200}\n  DuckDB: {expected:.200} {error:.200}",
                case.sql
            ));
        }
    }
    let (case_count, compared_count) = (cases.len(), answered.len() - unsupported_count);
    println!(
        "{case_count} statements, {compared_count} compared, {unsupported_count} that DuckDB lacks"
    );
    assert!(compared_count * 4 > case_count, "only {compared_count} of {case_count} were compared");
    failures
}

fn load_rows(
    cluster: &TestCluster,
    name: &str,
    row_count: usize,
    has_keys: bool,
    rng: &mut ChaCha8Rng,
) {
    let mut columns = list_columns();
    columns.retain(|column| !is_announced(column));
    let dates = (1..=7).flat_map(|month| [1, 2, 11].map(|day| format!("2026-0{month}-{day:02}")));
    columns[0].values = dates.chain(["2025-12-31".to_owned()]).collect();
    let [config, path] = [format!("{name}.toml"), format!("{name}-{has_keys}.csv")]
        .map(|name| cluster.get_path(&name));
    write_random_rows(&path, &columns, row_count, rng);
    let text = fs::read_to_string(&path).unwrap();
    let lines = text.lines().enumerate().map(|(index, line)| match index {
        0 => format!("{line},patient_id\n"),
        _ if has_keys => format!("{line},MRN-{}\n", rng.random_range(1..40)),
        _ => format!("{line},\n"),
    });
    fs::write(&path, String::from_iter(lines)).unwrap();
    run_vfq(["owner", "ingest", "--mode=append", "--config", &config, &path]).assert_success();
}
