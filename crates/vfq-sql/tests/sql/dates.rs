//! The forms of date literals.

use vfq_core::base_schema::build_base_schema;
use vfq_sql::LiteralRules::Normalized;
use vfq_sql::{parse_legacy_query, parse_query};

#[test]
fn rejects_a_comparison_with_a_date_whose_year_is_abbreviated() {
    let schema = build_base_schema();
    for clause in [
        "WHERE service_date >= '01-02-24'",
        "WHERE service_date BETWEEN DATE '01-02-24' AND '2024-3-1'",
        "WHERE DATE_TRUNC('month', service_date) < ('01-02-24'::DATE + INTERVAL 1 MONTH)",
        "HAVING MAX(service_date) > '01-02-24'",
    ] {
        let sql = format!("SELECT COUNT(*) FROM records {clause}");
        assert!(parse_query(&sql, &schema).expect_err(&sql).message.contains("YYYY-MM-DD"));
        let expected = parse_query(&sql.replace("'01-", "'0001-"), &schema).unwrap();
        assert_eq!(parse_legacy_query(&sql, &schema, Normalized), Ok(expected));
    }
}
