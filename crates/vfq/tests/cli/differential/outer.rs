//! Compares outer `SELECT`s, windows, dispersions and weeks from Sunday with DuckDB.

use rand::seq::IndexedRandom;

use super::*;

/// Dispersions and sums of doubles depend on the order of their terms.
pub const TOLERANCE: f64 = 1e-9;

const ANALYSES: &[&str] = &[
    "SELECT LEFT(drug_code, 1) AS class, STDDEV(days_supply), VAR_POP(age) FILTER (WHERE sex = 'F'),
     MEDIAN(days_supply) FROM records GROUP BY 1 ORDER BY 1",
    "SELECT STDDEV_SAMP(age), STDDEV_POP(dispense_amount), VARIANCE(age) FROM records WHERE age = 110",
    "SELECT sex, payer, COUNT(*) AS n, ROUND(100.0 * n / SUM(n) OVER (PARTITION BY sex), 2) AS share,
     share * 2 AS twice, COUNT(*) OVER () AS group_count FROM records GROUP BY sex, payer HAVING n > 3
     ORDER BY sex, share DESC, payer LIMIT 9 OFFSET 1",
    "SELECT * FROM (SELECT payer, SUM(age) / SUM(SUM(age)) OVER () AS share FROM records GROUP BY 1)
     WHERE share > 0.1 ORDER BY ALL",
    "SELECT PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY rate) AS median, STDDEV_SAMP(rate),
     PERCENTILE_DISC(0.9) WITHIN GROUP (ORDER BY rate) AS decile FROM (
     SELECT owner_id, 1.0 * COUNT(*) FILTER (WHERE drug_code LIKE 'J%') / NULLIF(COUNT(*), 0) AS rate
     FROM records WHERE drug_code IS NOT NULL GROUP BY owner_id) AS sites",
    "WITH weekly AS (SELECT owner_id, DATE_TRUNC('week', service_date + 1)::DATE - 1 AS week, COUNT(*) AS N
     FROM records GROUP BY 1, 2), sites AS (SELECT owner_id, STDDEV(n) / AVG(w.n) AS cv, MIN(week) AS first
     FROM weekly w GROUP BY owner_id) SELECT sites.*, cv - AVG(cv) OVER () AS excess FROM sites ORDER BY 1",
    "SELECT DATE_TRUNC('week', service_date + INTERVAL 1 DAY) - INTERVAL 1 DAY AS week, COUNT(*) FROM records
     WHERE week >= '2026-03-03' GROUP BY 1 ORDER BY 1",
    "SELECT DATE_TRUNC('week', service_date + 1)::DATE - 1 AS week, COUNT(*), MEDIAN(age) FROM records
     GROUP BY 1 ORDER BY 1",
    "SELECT Band, N FROM (SELECT CASE WHEN age < 18 THEN 'Child' ELSE 'Adult' END AS band, COUNT(*) AS n
     FROM records GROUP BY 1) WHERE band = 'Child'",
    "SELECT COUNT(*), SUM(n), MAX(n), 1 AS one FROM (SELECT sex, COUNT(*) AS n FROM records GROUP BY 1) WHERE n < 0",
    "SELECT n > 2 AS is_common, COUNT(*) FROM (SELECT age, COUNT(*) AS n FROM records GROUP BY 1
     ORDER BY n, age LIMIT 50) GROUP BY ALL ORDER BY ALL",
];

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "needs DuckDB; scripts/test runs it"]
async fn outer_selects_match_duckdb() {
    let seed = read_setting("VFQ_TEST_SEED").unwrap_or(1);
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let cluster = start_cluster(seed, &list_columns(), rng);
    let generated =
        (0..read_setting("VFQ_TEST_STATEMENT_COUNT").unwrap_or(60)).map(|_| generate_sql(rng));
    let statements = generated.chain(ANALYSES.iter().map(ToString::to_string));
    let cases = build_cases(statements);
    let results = run_statements(&cluster, &cases).await;
    let reference_sqls = cases.iter().map(|case| case.sql.replace("FROM records", "FROM exported"));
    let expected_results = run_duckdb(&cluster, reference_sqls);
    for ((case, expected), result) in cases.iter().zip(expected_results).zip(results) {
        let Observation { table: actual, excluded_owners, .. } = result.expect(&case.sql);
        assert!(excluded_owners.is_empty());
        assert!(
            is_equivalent(&actual, &expected, TOLERANCE),
            "{}\n  vfq:    {:.1500}\n  DuckDB: {:.1500}",
            case.sql,
            actual.to_string(),
            expected.to_string()
        );
    }
}

fn generate_sql(rng: &mut ChaCha8Rng) -> String {
    let key = choose(rng, &["owner_id", "payer", "LEFT(drug_code, 3)", "YEAR(service_date)"]);
    let subquery = format!(
        "(SELECT sex, {key} AS k, COUNT(*) AS n, SUM(dispense_amount) AS total, MAX(service_date) AS last_date,
          SUM(days_supply) / COUNT(*) AS rate FROM records GROUP BY 1, 2)"
    );
    let filter = generate_condition(rng);
    let [first, second] = [(); 2].map(|()| generate_aggregate(rng));
    let partition = choose(rng, &["", "PARTITION BY sex", "PARTITION BY k, n > 20"]);
    match rng.random_range(0..4) {
        0 => format!("SELECT {first} AS a, {second} AS b FROM {subquery} WHERE {filter}"),
        1 => format!(
            "SELECT k, {first} AS a, {second} AS b, SUM(n) / SUM(SUM(n)) OVER () AS share FROM {subquery}
             WHERE {filter} GROUP BY k HAVING MAX(n) > {} ORDER BY k DESC LIMIT 30",
            rng.random_range(0..30)
        ),
        2 => format!(
            "SELECT *, {first} OVER ({partition}) AS a FROM {subquery} WHERE {filter} ORDER BY n, sex, k"
        ),
        _ => format!(
            "WITH t AS {subquery} SELECT {filter} AS c, sex, {first} AS a FROM t GROUP BY ALL ORDER BY 1, 2"
        ),
    }
}

fn generate_aggregate(rng: &mut ChaCha8Rng) -> String {
    let number = choose(rng, &["n", "total", "rate", "n * 2 - 9", "total / n", "NULLIF(n, 1)"]);
    let value = choose(rng, &[number, "sex", "last_date", "k"]);
    let fraction = choose(rng, &["0", "0.1", "0.25", "0.5", "0.9", "1"]);
    let call = match rng.random_range(0..6) {
        0 => format!("{}({value})", choose(rng, &["COUNT", "MIN", "MAX"])),
        1 => format!("COUNT(DISTINCT {value})"),
        2 => format!("{}({number})", choose(rng, &["SUM", "AVG", "MEDIAN"])),
        3 => format!("{}({number})", choose(rng, &["STDDEV", "STDDEV_POP", "VAR_SAMP", "VAR_POP"])),
        4 => format!("QUANTILE_CONT({number}, {fraction})"),
        _ => format!("QUANTILE_DISC({value}, {fraction})"),
    };
    if rng.random_bool(0.3) {
        format!("{call} FILTER (WHERE {})", generate_condition(rng))
    } else {
        call
    }
}

fn generate_condition(rng: &mut ChaCha8Rng) -> &'static str {
    let conditions = [
        "n > 0",
        "n BETWEEN 3 AND 60",
        "sex IN ('F', 'U')",
        "(NOT total > 1000 OR k IS NULL)",
        "last_date >= '2026-06-01'",
        "rate < n",
    ];
    choose(rng, &conditions)
}

pub fn choose<'a>(rng: &mut ChaCha8Rng, items: &[&'a str]) -> &'a str {
    items.choose(rng).unwrap()
}
