//! Compares tables of the most frequent codes with DuckDB, on enough owners for ranges of codes.

use super::*;

const KEYS: [&str; 4] =
    ["diagnosis_code", "drug_code", "LEFT(diagnosis_code, 3)", "LEFT(diagnosis_code, 5)"];
/// Outputs, and what follows `FROM records`. A sum makes the cells large enough for a hint.
const SHAPES: [(&str, &str); 7] = [
    ("COUNT(*) AS n, SUM(age)", "GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10"),
    ("COUNT(*) AS n, AVG(age)", "WHERE k IS NOT NULL GROUP BY 1 ORDER BY n DESC, 1 DESC LIMIT 25"),
    (
        "COUNT(*) AS n, SUM(dispense_amount) AS cost, COUNT(*) FILTER (WHERE sex = 'F')",
        "WHERE age > 17 GROUP BY 1 HAVING n >= 11 ORDER BY n DESC, cost, 1 LIMIT 5 OFFSET 3",
    ),
    ("COUNT(*) AS n, SUM(age)", "GROUP BY 1 HAVING n > 1000 ORDER BY n DESC, 1 LIMIT 20"),
    (
        "COUNT(DISTINCT patient_id) AS n, COUNT(*), SUM(age)",
        "WHERE k IS NOT NULL GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10",
    ),
    (
        "COUNT(*) AS n, COUNT(DISTINCT patient_id)",
        "WHERE owner_id < 7 OR sex = 'M' GROUP BY 1 ORDER BY n DESC, 1 LIMIT 3",
    ),
    ("COUNT(*) AS n, SUM(age)", "WHERE age = 50 GROUP BY 1 ORDER BY n DESC, 1 LIMIT 10"),
];

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "needs DuckDB; scripts/test runs it"]
async fn rankings_match_duckdb() {
    let seed = read_setting("VFQ_TEST_SEED").unwrap_or(1);
    let cluster = TestCluster::new().start_processes(&format!(
        "--owners 20 --rows 12000..16000 --registry-nodes 1 --certifiers 0 --patients --seed {seed}"
    ));
    export_rows(&cluster);
    let sqls = Vec::from_iter(KEYS.iter().flat_map(|key| {
        SHAPES.map(|(outputs, clauses)| {
            format!("SELECT {key} AS k, {outputs} FROM records {clauses}")
        })
    }));
    let reference_sqls = sqls.iter().map(|sql| sql.replace("FROM records", "FROM exported"));
    let session = Session::connect(&cluster.open_directory().get_analyst_config(0)).await.unwrap();
    let options = QueryOptions {
        min_coverage: 1.0,
        max_unproved_share: vfq_client::PROVE_NONE,
        timeout: TIMEOUT,
        ..QueryOptions::default()
    };
    let mut ranged_count = 0;
    for (sql, expected) in sqls.iter().zip(run_duckdb(&cluster, reference_sqls)) {
        for is_masked in [false, true] {
            let options = QueryOptions { is_masked, ..options.clone() };
            let answer = query_until_admitted(&session, sql, &options).await.expect(sql);
            let (actual, expected) = (json!(answer.table().rows), &expected["rows"]);
            assert!(is_equivalent(&actual, expected, 1e-15), "{sql}\n{actual}\n{expected}");
            if answer.summary().statements[0].statement.plan.get_resolutions().is_none() {
                continue;
            }
            ranged_count += 1;
            // A formula in `ORDER BY` needs all cells. Rows also hold the counts that decide masks.
            let plain_sql = sql.replace(" LIMIT", ", n + 1 LIMIT");
            let plain = query_until_admitted(&session, &plain_sql, &options).await.expect(sql);
            assert_eq!(plain.summary().statements[0].statement.plan.get_resolutions(), None);
            assert_eq!(answer.table(), plain.table(), "{sql}");
        }
    }
    assert!(ranged_count >= 20, "{ranged_count} answers had ranges");
}
