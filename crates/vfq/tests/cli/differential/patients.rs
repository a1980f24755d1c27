//! Compares counts of patients, cohorts and windows with DuckDB.

use rand::seq::IndexedRandom;

use super::outer::{TOLERANCE, choose};
use super::*;

/// `{a}`, `{b}` and `{c}` are conditions on a row, `{k}` is a group key and `{n}` a threshold.
/// `{r}` is the records that have a patient key and a date.
const TEMPLATES: &[&str] = &[
    "SELECT COUNT(DISTINCT patient_id) AS p, COUNT(patient_id) AS k, COUNT(*) AS n FROM records WHERE {a}",
    "SELECT {k} AS k, COUNT(DISTINCT patient_id) AS p, COUNT(DISTINCT patient_id) FILTER (WHERE {a}) AS q,
     SUM(days_supply) AS s, MEDIAN(age) AS m FROM records WHERE {b} GROUP BY 1 ORDER BY 1",
    "SELECT {k} AS k, sex AS s, COUNT(*) / COUNT(DISTINCT patient_id) AS rate FROM records GROUP BY ALL
     HAVING COUNT(DISTINCT patient_id) > {n} ORDER BY ALL",
    "SELECT COUNT(DISTINCT CASE WHEN {a} THEN patient_id END) AS p FROM records WHERE patient_id IS NOT NULL",
    "SELECT MAX(p) AS p FROM (SELECT {k} AS k, COUNT(DISTINCT patient_id) AS p FROM records GROUP BY 1) t",
    "SELECT COUNT(*) AS n FROM (SELECT DISTINCT patient_id FROM {r} WHERE {a}) t",
    "SELECT k, COUNT(*) AS n FROM (SELECT DISTINCT patient_id, {k} AS k FROM {r} WHERE {a}) t GROUP BY 1 ORDER BY 1",
    "SELECT COUNT(*) AS n FROM (SELECT patient_id FROM {r} GROUP BY patient_id
     HAVING COUNT(*) FILTER (WHERE {a}) >= {n} AND COUNT(*) FILTER (WHERE {b}) = 0) AS cohort",
    "SELECT COUNT(patient_id) AS n FROM (SELECT patient_id FROM {r} WHERE {a} GROUP BY 1
     HAVING SUM(CASE WHEN {b} THEN 1 ELSE 0 END) > {n} OR NOT COUNT(CASE WHEN {c} THEN 1 END) < 2) t",
    "SELECT COUNT(*) AS n FROM (SELECT patient_id FROM {r} WHERE {a} GROUP BY patient_id
     HAVING COUNT(DISTINCT service_date) >= {n}) t",
    "SELECT COUNT(*) AS n FROM (SELECT patient_id FROM {r} GROUP BY patient_id
     HAVING BOOL_OR({a}) AND NOT BOOL_AND({b})) t",
    "SELECT COUNT(*) AS n FROM (SELECT patient_id FROM {r} GROUP BY patient_id HAVING COUNT_IF({a}) < {n}) t",
    "SELECT COUNT(*) AS n FROM (SELECT patient_id FROM {r} GROUP BY patient_id
     HAVING MIN(service_date) FILTER (WHERE {a}) >= DATE '2026-03-01' OR NOT MAX(age) >= 65) t",
    "SELECT COUNT(*) AS n FROM (SELECT patient_id, SUM(days_supply) AS days FROM {r} WHERE {a} GROUP BY 1) t
     WHERE days < {n}0",
    "SELECT n, COUNT(*) AS p FROM (SELECT patient_id, COUNT(*) AS n FROM {r} WHERE {a} GROUP BY patient_id) t
     GROUP BY n ORDER BY n",
    "SELECT CASE WHEN n < 3 THEN 'few' WHEN n < 20 THEN 'some' ELSE 'many' END AS band, COUNT(*) AS p
     FROM (SELECT patient_id, COUNT(*) FILTER (WHERE {a}) AS n FROM {r} GROUP BY 1) t GROUP BY 1 ORDER BY 1",
    "SELECT AVG(n) AS mean, MAX(n) AS high, MEDIAN(n) AS median, SUM(n) AS total
     FROM (SELECT COUNT(DISTINCT diagnosis_code) AS n FROM {r} WHERE {a} GROUP BY patient_id) t",
    "SELECT owner_id, COUNT(*) AS n FROM (SELECT owner_id, patient_id FROM {r} WHERE {a} GROUP BY 1, 2
     HAVING COUNT(*) >= {n}) t GROUP BY 1 ORDER BY 1",
    "SELECT x, y, COUNT(*) AS n FROM (SELECT patient_id, MAX(CASE WHEN {a} THEN 1 ELSE 0 END) AS x,
     COUNT(*) FILTER (WHERE {b}) > 0 AS y FROM {r} GROUP BY 1) t GROUP BY x, y ORDER BY x, y",
    "SELECT sex, COUNT(DISTINCT patient_id) AS p FROM records
     WHERE {a} AND patient_id IN (SELECT patient_id FROM records WHERE {b}) GROUP BY sex ORDER BY sex",
    "SELECT COUNT(DISTINCT patient_id) AS p, COUNT(*) AS n FROM records
     WHERE {a} AND patient_id IS NOT NULL AND patient_id NOT IN (SELECT DISTINCT patient_id FROM {r} WHERE {b})",
    "SELECT COUNT(DISTINCT patient_id) AS p FROM records WHERE patient_id IN (
     SELECT patient_id FROM records WHERE {a} GROUP BY patient_id HAVING COUNT(*) >= {n})
     AND patient_id IN (SELECT patient_id FROM records WHERE {b}
     AND patient_id IN (SELECT patient_id FROM records WHERE {c}))",
    "SELECT COUNT(DISTINCT r.patient_id) AS p, COUNT(*) AS n FROM records r WHERE {a}
     AND NOT EXISTS (SELECT 1 FROM records s WHERE s.patient_id = r.patient_id AND {b})
     AND EXISTS (SELECT * FROM records t WHERE r.patient_id = t.patient_id AND r.owner_id = t.owner_id AND {c})",
    "SELECT COUNT(DISTINCT patient_id) AS p FROM records r
     WHERE (SELECT COUNT(*) FROM records s WHERE s.patient_id = r.patient_id AND {a}) >= {n}",
    "SELECT COUNT(*) AS n FROM (SELECT patient_id FROM {r} WHERE {a} INTERSECT SELECT patient_id FROM records WHERE {b}
     EXCEPT SELECT patient_id FROM records WHERE {c}) t",
    "SELECT COUNT(*) AS n FROM ((SELECT patient_id FROM {r} WHERE {a} UNION SELECT patient_id FROM {r} WHERE {b})
     EXCEPT SELECT patient_id FROM records WHERE {c} GROUP BY 1 HAVING COUNT(*) > {n}) t",
    "SELECT COUNT(DISTINCT patient_id) AS n FROM (SELECT patient_id FROM records WHERE {a}
     UNION ALL SELECT patient_id FROM records WHERE {b}) t",
    "WITH x AS (SELECT DISTINCT patient_id FROM records WHERE {a}), y AS (SELECT DISTINCT patient_id AS id FROM records WHERE {b})
     SELECT COUNT(*) AS n FROM x JOIN y ON x.patient_id = y.id",
    "WITH x AS (SELECT DISTINCT patient_id FROM {r} WHERE {a}), y AS (SELECT DISTINCT patient_id FROM records WHERE {b})
     SELECT COUNT(*) AS n, COUNT(y.patient_id) AS m, COUNT(*) FILTER (WHERE y.patient_id IS NULL) AS k,
     100.0 * COUNT(y.patient_id) / NULLIF(COUNT(*), 0) AS percent FROM x LEFT JOIN y USING (patient_id)",
    "WITH x AS (SELECT patient_id FROM records WHERE {a} GROUP BY patient_id HAVING COUNT(*) >= {n})
     SELECT care_setting, COUNT(DISTINCT r.patient_id) AS p, COUNT(*) AS n
     FROM records r INNER JOIN x ON x.patient_id = r.patient_id GROUP BY 1 ORDER BY 1",
    "SELECT COUNT(DISTINCT x.patient_id) AS p FROM records x, records y
     WHERE x.patient_id = y.patient_id AND x.diagnosis_code LIKE 'E%' AND y.drug_code LIKE 'A%'",
    "WITH x AS (SELECT patient_id, MIN(service_date) AS start FROM {r} WHERE {a} GROUP BY patient_id)
     SELECT COUNT(*) AS n FROM x WHERE EXISTS (SELECT 1 FROM records r WHERE r.patient_id = x.patient_id AND {b}
     AND r.service_date BETWEEN x.start + 1 AND x.start + {n}0) AND NOT EXISTS (SELECT 1 FROM records r
     WHERE r.patient_id = x.patient_id AND {c} AND service_date < start AND service_date >= start - INTERVAL 30 DAY)",
    "WITH x AS (SELECT patient_id, MIN(service_date) AS start FROM {r} WHERE {a} GROUP BY patient_id)
     SELECT DATE_TRUNC('month', start) AS month, COUNT(DISTINCT x.patient_id) AS n, COUNT(DISTINCT r.patient_id) AS m
     FROM x LEFT JOIN records r ON r.patient_id = x.patient_id AND {b} AND r.service_date > start GROUP BY 1 ORDER BY 1",
    "SELECT sex, COUNT(*) AS n FROM (SELECT patient_id, sex FROM {r} WHERE {a} GROUP BY patient_id, sex
     HAVING COUNT(*) >= {n} AND COUNT(*) FILTER (WHERE {b}) < 2) t GROUP BY sex ORDER BY sex",
    "SELECT COUNT(*) AS n FROM (SELECT patient_id, DATE_TRUNC('quarter', service_date) AS q, SUM(days_supply) AS days
     FROM {r} WHERE service_date BETWEEN '2025-10-01' AND '2026-12-31' GROUP BY 1, 2) t WHERE COALESCE(days, 0) < {n}0",
    "SELECT COUNT(DISTINCT patient_id) AS p FROM (SELECT patient_id, payer FROM {r} GROUP BY ALL HAVING COUNT(*) > {n}) t",
    "SELECT FLOOR(oldest / 20) * 20 AS band, COUNT(*) AS n FROM (SELECT patient_id, MAX(age) AS oldest FROM {r}
     WHERE {a} GROUP BY 1) t GROUP BY 1 ORDER BY 1",
    "SELECT LEAST(n, {n}) AS k, COUNT(*) AS p FROM (SELECT patient_id, COUNT(*) AS n FROM {r} WHERE {a} GROUP BY 1) t
     GROUP BY 1 ORDER BY 1",
    "SELECT COUNT(*) AS n FROM (SELECT patient_id FROM {r} GROUP BY 1
     HAVING COUNT(*) FILTER (WHERE {a}) + COUNT(*) FILTER (WHERE {b}) > {n}) t",
    "SELECT x + y AS score, COUNT(*) AS n, SUM(x * y) AS m FROM (SELECT patient_id, MAX(CASE WHEN {a} THEN 1 ELSE 0 END) AS x,
     MAX(({b})::INT) AS y FROM {r} GROUP BY 1) t GROUP BY 1 ORDER BY 1",
    "SELECT COUNT(*) AS n FROM (SELECT patient_id FROM {r} WHERE LEFT(diagnosis_code, 3) IN ('E11', 'I10', 'Z99')
     GROUP BY 1 HAVING COUNT(DISTINCT LEFT(diagnosis_code, 3)) = 2) t",
    "SELECT payer, SUM(dispense_amount) AS s, AVG(days_supply) AS m, COUNT(*) AS n FROM records
     WHERE {a} AND patient_id = ANY (SELECT patient_id FROM records WHERE {b}) GROUP BY 1 ORDER BY 1",
    "SELECT COUNT(DISTINCT patient_id) AS p FROM records WHERE {a} OR patient_id IN (SELECT patient_id FROM records WHERE {b})",
    "SELECT COUNT(DISTINCT (owner_id, patient_id)) AS p FROM {r}
     WHERE (owner_id, patient_id) IN (SELECT owner_id, patient_id FROM records WHERE {a})",
    "SELECT COUNT(*) AS n FROM records r ANTI JOIN (SELECT patient_id FROM records WHERE {a}) x USING (patient_id)
     SEMI JOIN records y ON y.patient_id = r.patient_id AND y.drug_code IS NOT NULL",
    "WITH x AS (SELECT patient_id, MIN(service_date) AS day FROM {r} WHERE {a} GROUP BY 1),
     y AS (SELECT patient_id, MIN(service_date) AS day FROM {r} WHERE {b} GROUP BY 1)
     SELECT COUNT(*) AS n, COUNT(*) FILTER (WHERE y.day > x.day) AS m FROM x LEFT JOIN y USING (patient_id)",
    "SELECT YEAR(m) AS y, LEFT(c, 1) AS c, SUM(n)::float / 7 AS n FROM (SELECT DATE_TRUNC('month', service_date) AS m,
     LEFT(drug_code, 3) AS c, COUNT(*) AS n FROM records WHERE {a} GROUP BY 1, 2) t GROUP BY 1, 2 ORDER BY 1, 2",
    "SELECT {k} AS k, PERCENTILE_CONT(0.25) WITHIN GROUP (ORDER BY days_supply) AS q FROM records GROUP BY 1 ORDER BY 1",
];

/// In SQL, the rows without a key form one more patient, and make `NOT IN` unknown. vfq fails instead.
const AMBIGUOUS_STATEMENTS: &[&str] = &[
    "SELECT COUNT(*) FROM (SELECT patient_id FROM records GROUP BY 1 HAVING COUNT(*) > 2) t",
    "SELECT COUNT(DISTINCT patient_id) FROM records WHERE patient_id NOT IN (SELECT patient_id FROM records WHERE sex = 'F')",
];

const ROW_CONDITIONS: &[&str] = &[
    "diagnosis_code LIKE 'E%'",
    "diagnosis_code LIKE 'E11%'",
    "(diagnosis_code LIKE 'I%' OR diagnosis_code LIKE 'J%')",
    "diagnosis_code NOT LIKE 'Z%'",
    "drug_code LIKE 'A10%'",
    "drug_code IS NOT NULL",
    "care_setting IN ('emergency', 'inpatient')",
    "age >= 65",
    "(sex = 'F' AND days_supply > 28)",
    "service_date >= DATE '2026-05-01'",
    "payer <> 'medicare'",
];

const GROUP_KEYS: &[&str] = &[
    "payer",
    "owner_id",
    "owner_region",
    "LEFT(diagnosis_code, 1)",
    "YEAR(service_date)",
    "DATE_TRUNC('quarter', service_date)",
    "FLOOR(age / 10) * 10",
    "CASE WHEN age < 18 OR age >= 65 THEN 'dependent' ELSE 'working' END",
    "CASE WHEN diagnosis_code LIKE 'E11%' THEN 'x' WHEN diagnosis_code LIKE 'I%' THEN 'x' ELSE 'y' END",
    "COALESCE(payer, 'other')",
    "care_setting IN ('emergency', 'telehealth')",
];

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "needs DuckDB; scripts/test runs it"]
async fn patient_statements_match_duckdb() {
    let seed = read_setting("VFQ_TEST_SEED").unwrap_or(4);
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let cluster = start_patient_cluster(seed);
    load_standalone_owner(&cluster, rng);
    export_rows(&cluster);

    let count =
        read_setting("VFQ_TEST_STATEMENT_COUNT").map_or(TEMPLATES.len(), |count| count as usize);
    let statements =
        TEMPLATES.iter().cycle().take(count).map(|template| fill_template(template, rng));
    let cases = build_cases(statements);
    let results = run_statements(&cluster, &cases).await;
    let mut failures = Vec::new();
    for ((case, expected), result) in cases.iter().zip(run_reference(&cluster, &cases)).zip(results)
    {
        match result {
            Ok(Observation { table, .. }) if is_equivalent(&table, &expected, TOLERANCE) => {}
            Ok(Observation { table, .. }) => {
                let [actual, expected] = [table, expected].map(|table| table.to_string());
                failures.push(format!(
                    "{}\n  vfq:    {actual:.600}\n  DuckDB: {expected:.600}",
                    case.sql
                ));
            }
            Err(error) => failures.push(format!("{}\n  vfq: {error}", case.sql)),
        }
    }
    assert!(failures.is_empty(), "{} failures:\n{:.20000}", failures.len(), failures.join("\n"));
    for sql in AMBIGUOUS_STATEMENTS {
        let output = cluster.run_query(&["--min-coverage", "1"], sql);
        assert!(
            output.stdout.is_empty() && output.stderr.contains("patient_id IS NOT NULL"),
            "{output:?}"
        );
    }
}

/// Each analysis is one statement, so its saved answer holds all of its figures.
#[test]
#[ignore = "needs DuckDB; scripts/test runs it"]
fn nineteen_analyses_of_real_networks_run_and_verify() {
    let cluster = start_patient_cluster(4);
    export_rows(&cluster);
    let cases = build_cases(
        include_str!("analyses.sql").split_terminator(";\n").map(|sql| format!("\n{sql}")),
    );
    assert_eq!(cases.len(), 19);
    let check_analysis = |index: usize, sql: &str, expected: Value| {
        let path = cluster.get_path(&format!("{index}.answer"));
        let flags = ["--min-coverage", "1", "--timeout", "600", "--save", &path];
        let answer = cluster.run_query(&flags, sql).assert_success().parse_json();
        assert!(
            is_equivalent(&answer["rows"], &expected["rows"], TOLERANCE),
            "{sql}\n{answer:.900}\n{expected:.900}"
        );
        let verification = format!("verify --format json --trust DIR/trust.toml {path}");
        assert_eq!(
            cluster.run_command(&verification).assert_success().parse_json()["rows"],
            answer["rows"]
        );
    };
    std::thread::scope(|scope| {
        for (index, (case, expected)) in
            cases.iter().zip(run_reference(&cluster, &cases)).enumerate()
        {
            scope.spawn(move || check_analysis(index, &case.sql, expected));
        }
    });
}

fn start_patient_cluster(seed: u64) -> TestCluster {
    TestCluster::start(&format!("--owners 3 --registry-nodes 1 --patients --seed {seed}"))
}

/// Adds an owner of edge values, whose patients change their sex and age, and whose rows lack keys.
fn load_standalone_owner(cluster: &TestCluster, rng: &mut ChaCha8Rng) {
    cluster.run_cluster_command("add-owner edge").assert_success();
    let [config, rows] = ["edge.toml", "edge.csv"].map(|name| cluster.get_path(name));
    cluster.allow_cohorts("edge");
    let mut columns = list_columns();
    columns.retain(|column| !is_announced(column));
    let dates = (1..=9).flat_map(|month| [1, 2, 11].map(|day| format!("2026-0{month}-{day:02}")));
    columns[0].values = dates.collect();
    let values = (1..60).map(|number| format!("MRN-{number}")).collect();
    columns.push(Column { name: "patient_id", values, ..columns[1] });
    write_random_rows(&rows, &columns, 400, rng);
    run_vfq(["owner", "announce", "--config", &config, "patient_id"]).assert_success();
    run_vfq(["owner", "ingest", "--config", &config, &rows]).assert_success();
}

fn fill_template(template: &str, rng: &mut ChaCha8Rng) -> String {
    let conditions = ROW_CONDITIONS.choose_multiple(rng, 3);
    let fields = ["{a}", "{b}", "{c}"].into_iter().zip(conditions);
    let sql =
        fields.fold(template.to_owned(), |sql, (field, condition)| sql.replace(field, condition));
    sql.replace("{k}", choose(rng, GROUP_KEYS))
        .replace("{n}", choose(rng, &["1", "2", "3", "7"]))
        .replace("{r}", "(SELECT * FROM records WHERE patient_id IS NOT NULL AND service_date IS NOT NULL) AS keyed")
}

pub fn run_reference(cluster: &TestCluster, cases: &[Case]) -> Vec<Value> {
    let view = "CREATE VIEW records AS FROM exported".to_owned();
    run_duckdb(cluster, [view].into_iter().chain(cases.iter().map(|case| case.duckdb_sql.clone())))
        .split_off(1)
}
