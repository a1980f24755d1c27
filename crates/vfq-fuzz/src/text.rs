//! The text formats that people supply.

use vfq_core::ids::AttributeId;
use vfq_ingest::{IngestOptions, RowReader};

use crate::Target;
use crate::answers::run_query;
use crate::fixture::FIXTURE;

pub const SQL: Target = Target {
    name: "sql",
    build_seeds: || STATEMENTS.map(Vec::from).into(),
    check_input: check_sql,
};
pub const CSV: Target =
    Target { name: "csv", build_seeds: || FILES.map(Vec::from).into(), check_input: check_csv };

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

const FILES: [&str; 3] = [
    "service_date,diagnosis_code,age,sex,note\n2026-01-31,E11.9,45,F,\"a, \"\"b\"\"\"\n,I10,,M,\n",
    "\u{feff}SERVICE_DATE;drug_code;dispense_amount;smoker\r\n31.01.2026; A10BA02 ;-12,50;true\r\n",
    "service_date|diagnosis_code|days_supply|payer\n31-Jan-2026|E119|030|medicare\n\n",
];

fn check_sql(input: &[u8]) -> Option<()> {
    run_query(str::from_utf8(input).ok()?).ok().map(drop)
}

/// Every batch that the reader returns satisfies the schema.
fn check_csv(input: &[u8]) -> Option<()> {
    let schema = FIXTURE.state.catalog().attributes();
    let attributes = Vec::from_iter((0..).map(AttributeId).zip(schema.iter().cloned()));
    let reader = RowReader::from_stream(input, &attributes, &IngestOptions::default());
    let batches: Result<Vec<_>, _> = reader.and_then(Iterator::collect);
    for batch in batches.map_err(|error| error.to_string()).ok()? {
        batch.validate(schema).unwrap();
    }
    Some(())
}
