//! Compares the verified answers to random statements with DuckDB's results on the same rows.
//!
//! `VFQ_TEST_PYTHON` names an interpreter that has the `duckdb` package; `scripts/test` sets it.
//! `VFQ_TEST_SEED` and `VFQ_TEST_STATEMENT_COUNT` select another or a longer run.

mod cohort_generator;
mod cohorts;
mod columns;
mod generator;
mod outer;
mod patients;
mod rankings;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use vfq_client::{Answer, Basis, CoverageScope, QueryError, QueryOptions, Session, SessionOptions};
use vfq_plan::query::Term;
use vfq_sql::PlanningError;

use self::columns::{Column, Origin, add_sampled_values, list_columns, write_random_rows};
use self::generator::{Case, Generator};
use crate::harness::{TestCluster, run_vfq};

const SIMULATED_OWNER_COUNT: usize = 5;
const SESSION_COUNT: usize = 8;
/// Concurrent statements share rounds, which shortens the test.
const CONCURRENT_STATEMENT_COUNT: usize = 320;
/// The timeout of queries and syncs. The statements saturate a small or busy machine.
const TIMEOUT: Duration = Duration::from_secs(600);
const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The parts of an answer that the comparison needs.
struct Observation {
    basis: Basis,
    table: Value,
    excluded_owners: Vec<usize>,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "needs DuckDB; scripts/test runs it"]
async fn random_statements_match_duckdb() {
    let seed = read_setting("VFQ_TEST_SEED").unwrap_or(1);
    let statement_count = read_setting("VFQ_TEST_STATEMENT_COUNT").unwrap_or(320);
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let mut columns = list_columns();
    let cluster = start_cluster(seed, &columns, rng);
    add_sampled_values(&mut columns, &cluster.get_path("export.csv"), 150);

    let generate_case = |_| {
        let has_announced = rng.random_ratio(1, 4);
        let columns = columns.iter().filter(|column| has_announced || !is_announced(column));
        Generator { columns: columns.collect(), rng, rewrites: Vec::new() }.generate_case()
    };
    let cases: Vec<_> = (0..statement_count).map(generate_case).chain(list_fixed_cases()).collect();
    let results = run_statements(&cluster, &cases).await;
    let reference_sqls = cases.iter().zip(&results).map(|(case, result)| {
        let excluded = result.as_ref().map_or(&[][..], |answer| &answer.excluded_owners);
        build_reference_sql(case, excluded, &columns)
    });
    let expected_results = run_duckdb(&cluster, reference_sqls);

    let (mut outcome_counts, mut failures) = (BTreeMap::<String, u64>::new(), Vec::new());
    for ((Case { sql, .. }, expected), result) in cases.iter().zip(expected_results).zip(results) {
        match result {
            Ok(Observation { basis, table: actual, .. })
                if is_equivalent(&actual, &expected, 1e-15) =>
            {
                let outcome = if actual["rows"] == json!([]) {
                    "no rows".into()
                } else {
                    format!("{basis:?}")
                };
                *outcome_counts.entry(outcome).or_default() += 1;
            }
            Ok(Observation { table: actual, .. }) => {
                let [actual, expected] = [actual, expected].map(|table| table.to_string());
                failures.push(format!("{sql}\n  vfq:    {actual:.600}\n  DuckDB: {expected:.600}"));
            }
            Err(QueryError::Planning(PlanningError::Disclosure(_)))
                if sql.contains("age") && sql.contains("_date") =>
            {
                *outcome_counts.entry("refused".into()).or_default() += 1;
            }
            // An answer from no owner is refused, here because no selected owner has an attribute.
            Err(QueryError::Refused { summary, .. })
                if summary.statements.iter().all(|statement| {
                    statement.owners.included.is_empty()
                        && statement.owners.coverage.in_scope.owner_count == 0
                }) =>
            {
                *outcome_counts.entry("refused".into()).or_default() += 1;
            }
            Err(error) => failures.push(format!("{sql}\n  vfq: {error}")),
        }
    }
    println!("seed {seed}: {outcome_counts:?}");
    assert!(failures.is_empty(), "{} failures:\n{:.20000}", failures.len(), failures.join("\n"));
    let get_percent = |outcome| outcome_counts.get(outcome).unwrap_or(&0) * 100 / statement_count;
    assert!(
        get_percent("no rows") < 35
            && get_percent("refused") < 10
            && get_percent("OnDemandExact") > 10
    );
}

fn read_setting(name: &str) -> Option<u64> {
    std::env::var(name).ok().map(|text| text.parse().unwrap())
}

/// Returns what the generator lacks: the longest lists, aliases that shadow columns, and outputs
/// that depend on other outputs or on keys.
fn list_fixed_cases() -> impl Iterator<Item = Case> {
    let codes = ('A'..='E').flat_map(|letter| {
        (0..1_000).map(move |number| format!("'{letter}{:02}.{}'", number / 10, number % 10))
    });
    let pairs =
        (0..2_500).map(|index| format!("age = {} AND days_supply = {}", index % 83, index % 91));
    let statements = [
        &format!(
            "SELECT COUNT(*) FROM records WHERE diagnosis_code IN ({})",
            codes.collect::<Vec<_>>().join(", ")
        ),
        &format!("SELECT SUM(age) FROM records WHERE {}", pairs.collect::<Vec<_>>().join(" OR ")),
        "SELECT FLOOR(age / 10) * 10 AS age, COUNT(*) FROM records GROUP BY age ORDER BY age, 2",
        "SELECT FLOOR(age / 10) * 10 AS age FROM records WHERE age > 35
         GROUP BY 1 HAVING age < 55 ORDER BY 1",
        "SELECT SUM(age) AS age FROM records GROUP BY age HAVING age > 100 ORDER BY age DESC",
        "SELECT SUM(Age) AS age, AVG(r.age) FROM records r WHERE 1 = 1 HAVING SUM(age) > 0;",
        "SELECT 'all' AS cohort, COUNT(*) AS n, n * 2 AS twice, n > 5 AS is_large, MAX(age) - MIN(age),
         COUNT(*) FILTER (WHERE age > 64) FROM records GROUP BY ALL",
        "SELECT CASE WHEN age < 18 THEN 'child' END AS band, age + 1, COUNT(*) FROM records GROUP BY age ORDER BY age",
        "SELECT COALESCE(payer, 'none') AS p, CASE WHEN age > 89 THEN 90 ELSE age END AS a, YEAR(service_date),
         COUNT(*) FROM records GROUP BY ALL HAVING p <> 'other' ORDER BY ALL",
        "SELECT FLOOR(dispense_amount / 100) * 100, MEDIAN(dispense_amount) FROM records GROUP BY 1 ORDER BY 1",
        "SELECT DATE_TRUNC('week', service_date)::DATE AS week, MAX(service_date) FROM records GROUP BY 1 ORDER BY 1",
        "SELECT LEFT(payer, 3), COUNT(*) FROM records GROUP BY payer ORDER BY ALL",
        "SELECT sex, 5 * FLOOR(\"age\" / 5), COUNT() FROM records GROUP BY ALL ORDER BY ALL DESC",
    ];
    statements.map(|sql| Case { sql: sql.to_owned(), duckdb_sql: sql.to_owned() }).into_iter()
}

/// Starts simulated owners and a standalone owner of edge values, and writes `export.csv`.
fn start_cluster(seed: u64, columns: &[Column], rng: &mut impl Rng) -> TestCluster {
    let cluster = TestCluster::start(&format!(
        "--owners {SIMULATED_OWNER_COUNT} --registry-nodes 1 --seed {seed}"
    ));
    cluster.run_cluster_command("add-owner edge").assert_success();
    let [config, rows] = ["edge.toml", "edge.csv"].map(|name| cluster.get_path(name));
    for column in columns {
        if let Origin::Announcement(flags) = column.origin {
            let command = ["owner", "announce", "--config", &config, column.name];
            run_vfq(command.into_iter().chain(flags.split(' '))).assert_success();
        }
    }
    write_random_rows(&rows, columns, 1_000, rng);
    run_vfq(["owner", "ingest", "--sentinel-dates=keep", "--config", &config, &rows])
        .assert_success();
    export_rows(&cluster);
    cluster
}

/// Writes the rows of all owners to `export.csv`.
fn export_rows(cluster: &TestCluster) {
    let [answer, export] = ["all.answer", "export.csv"].map(|name| cluster.get_path(name));
    let flags = ["--min-coverage", "1", "--save", &answer];
    cluster.run_query(&flags, "SELECT COUNT(*) FROM records").assert_success();
    cluster
        .run_cluster_command(&format!("export --answer {answer} --output {export}"))
        .assert_success();
}

/// Returns cases whose statements DuckDB runs unchanged.
fn build_cases(statements: impl Iterator<Item = String>) -> Vec<Case> {
    statements.map(|sql| Case { duckdb_sql: sql.clone(), sql }).collect()
}

async fn run_statements(
    cluster: &TestCluster,
    cases: &[Case],
) -> Vec<Result<Observation, QueryError>> {
    run_with_options(cluster, cases, QueryOptions::default()).await
}

async fn run_with_options(
    cluster: &TestCluster,
    cases: &[Case],
    options: QueryOptions,
) -> Vec<Result<Observation, QueryError>> {
    let (directory, mut sessions) = (cluster.open_directory(), Vec::new());
    for index in 0..SESSION_COUNT {
        let config = directory.get_analyst_config(index);
        let options = SessionOptions { request_timeout: TIMEOUT, ..SessionOptions::default() };
        sessions.push(Session::connect_with(&config, options).await.unwrap());
    }
    let tasks = cases.iter().zip(sessions.iter().cloned().cycle()).map(|(case, session)| {
        tokio::spawn(run_statement(session, case.sql.clone(), options.clone()))
    });
    stream::iter(tasks).buffered(CONCURRENT_STATEMENT_COUNT).map(Result::unwrap).collect().await
}

async fn run_statement(
    session: Session,
    sql: String,
    options: QueryOptions,
) -> Result<Observation, QueryError> {
    let options = QueryOptions {
        min_coverage: 1.0,
        coverage_scope: CoverageScope::Holders,
        timeout: TIMEOUT,
        ..options
    };
    let answer = match query_until_admitted(&session, &sql, &options).await {
        // None of the selected owners holds the attributes. The empty result is still compared.
        Err(QueryError::Refused { summary, .. })
            if summary.statements[0].owners.coverage.in_scope.owner_count == 0 =>
        {
            let options = QueryOptions { min_coverage: 0.0, ..options };
            query_until_admitted(&session, &sql, &options).await?
        }
        result => result?,
    };
    let names: Vec<_> = answer.table().columns.iter().map(|column| &column.name).collect();
    let types = answer.table().columns.iter().map(|column| match column.term {
        Term::Key(_) if column.cell_type.is_number() => format!("{} key", column.cell_type.name()),
        _ => column.cell_type.name().to_owned(),
    });
    Ok(Observation {
        basis: answer.basis(),
        table: json!({"columns": names, "types": Vec::from_iter(types), "rows": answer.table().rows}),
        excluded_owners: answer
            .excluded()
            .iter()
            .map(|exclusion| exclusion.owner.index())
            .collect(),
    })
}

/// Repeats `sql` while it is refused as overloaded.
async fn query_until_admitted(
    session: &Session,
    sql: &str,
    options: &QueryOptions,
) -> Result<Answer, QueryError> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match session.query(sql, options).await {
            Err(QueryError::Overloaded(_)) if Instant::now() < deadline => {
                tokio::time::sleep(OVERLOAD_RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

/// Leaves out `excluded_owners`. Only a simulated owner can be one, for lack of an attribute.
fn build_reference_sql(case: &Case, excluded_owners: &[usize], columns: &[Column]) -> String {
    let sql = &case.duckdb_sql;
    let has_announced =
        columns.iter().any(|column| is_announced(column) && sql.contains(column.name));
    assert!(
        excluded_owners.iter().all(|&owner| has_announced && owner < SIMULATED_OWNER_COUNT),
        "{sql}"
    );
    format!("WITH records AS (FROM exported WHERE owner_id NOT IN {excluded_owners:?}) {sql}")
}

fn run_duckdb(cluster: &TestCluster, queries: impl Iterator<Item = String>) -> Vec<Value> {
    let path = cluster.get_path("export.csv");
    let has_announced =
        csv::Reader::from_path(&path).unwrap().headers().unwrap().iter().any(|name| name == "dose");
    let announced_types =
        if has_announced { ", dose: 'DECIMAL(18, 3)', lab_code: 'TEXT'" } else { "" };
    let setup = format!(
        "SET threads = 1;
         SET enable_progress_bar = false;
         CREATE TABLE exported AS FROM read_csv('{path}', quote = '\"', sample_size = -1, types = {{
             dispense_amount: 'DECIMAL(18, 2)'{announced_types}}})"
    );
    let input_path = cluster.get_path("statements.json");
    fs::write(&input_path, Value::from_iter([setup].into_iter().chain(queries)).to_string())
        .unwrap();
    let output = Command::new(std::env::var_os("VFQ_TEST_PYTHON").unwrap_or("python3".into()))
        .args(["-c", include_str!("run_duckdb.py")])
        .stdin(File::open(input_path).unwrap())
        .stderr(Stdio::inherit())
        .output()
        .unwrap();
    assert!(output.status.success(), "DuckDB failed; scripts/test installs it");
    serde_json::from_slice::<Vec<_>>(&output.stdout).unwrap().split_off(1)
}

fn is_announced(column: &Column) -> bool {
    matches!(column.origin, Origin::Announcement(_))
}

/// Requires equality, except in buckets and for a relative `tolerance` in floating-point numbers.
fn is_equivalent(actual: &Value, expected: &Value, tolerance: f64) -> bool {
    match (actual, expected) {
        (Value::Object(actual), Value::Object(_)) => {
            actual.iter().all(|(name, member)| is_equivalent(member, &expected[name], tolerance))
        }
        (Value::Array(actual), Value::Array(expected)) => {
            actual.len() == expected.len()
                && actual
                    .iter()
                    .zip(expected)
                    .all(|(actual, expected)| is_equivalent(actual, expected, tolerance))
        }
        (Value::Number(actual), Value::Number(expected)) if expected.is_f64() => {
            let [actual, expected] = [actual, expected].map(|number| number.as_f64().unwrap());
            (actual - expected).abs() <= expected.abs() * tolerance
        }
        // A bucket of decimals is a decimal here.
        (Value::String(actual), Value::Number(expected)) if expected.is_f64() => {
            actual.parse().ok() == expected.as_f64()
        }
        // The type of a bucket is that of its column here.
        (Value::String(actual), _) if let Some(type_name) = actual.strip_suffix(" key") => {
            expected == type_name || expected == "float"
        }
        _ => actual == expected,
    }
}
