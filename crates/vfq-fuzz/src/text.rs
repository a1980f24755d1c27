//! SQL.

use crate::Target;
use crate::answers::run_query;

pub const SQL: Target = Target {
    name: "sql",
    build_seeds: || STATEMENTS.map(Vec::from).into(),
    check_input: check_sql,
};

pub const STATEMENTS: [&str; 8] = [
    "SELECT COUNT(*) FROM records",
    "SELECT sex, COUNT(*) AS n FROM records GROUP BY 1 HAVING n > 3 ORDER BY n DESC LIMIT 2",
    "SELECT owner_region, SUM(dispense_amount), AVG(age) FROM records GROUP BY owner_region",
    "SELECT FLOOR(age / 10) * 10 AS band, COUNT(*) FROM records GROUP BY band",
    "SELECT DATE_TRUNC('month', service_date), COUNT(*) FROM records \
     WHERE diagnosis_code LIKE 'E11%' AND service_date >= DATE '2026-01-01' GROUP BY 1",
    "SELECT LEFT(drug_code, 3), COUNT(days_supply) FROM records \
     WHERE drug_code IS NOT NULL AND NOT (payer IN ('other', 'medicare')) GROUP BY 1",
    "SELECT COUNT(*) FROM records WHERE owner_id <> 1 OR age BETWEEN 18 AND 64",
    "SELECT COUNT(*) FROM records WHERE dispense_amount < -1.25e2 AND smoker = TRUE",
];

fn check_sql(input: &[u8]) -> Option<()> {
    run_query(str::from_utf8(input).ok()?).ok().map(drop)
}
