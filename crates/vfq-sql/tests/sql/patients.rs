//! What statements with the patient key refuse and mask. The CLI's tests compare results with DuckDB.

use vfq_core::base_schema::{SERVICE_DATE, build_base_schema};
use vfq_core::ids::OwnerId;
use vfq_core::schema::{Attribute, ValueType};
use vfq_plan::Plan;
use vfq_sql::{check_plan, parse_query};

use crate::evaluation::Owner;
use crate::network::Network;

const DIABETICS: &str = "(SELECT patient_id FROM records WHERE diagnosis_code LIKE 'E11%')";

#[test]
fn names_each_unsupported_construct() {
    let mut schema = build_base_schema();
    schema.push(Attribute::new("patient_id", ValueType::PatientKey));
    for (sql, expected) in [
        ("SELECT patient_id, COUNT(*) FROM records GROUP BY 1", "patient"),
        ("SELECT COUNT(*) FROM records WHERE patient_id = 7", "never"),
        ("SELECT COUNT(*) FROM records WHERE patient_id IN (1, 2)", "never"),
        ("SELECT COUNT(*) FROM records WHERE patient_id > 0", "never"),
        ("SELECT MAX(patient_id) FROM records", "never"),
        ("SELECT SUM(patient_id) FROM records", "never"),
        ("SELECT FLOOR(patient_id / 10) * 10, COUNT(*) FROM records GROUP BY 1", "never"),
        ("SELECT MIN(p) FROM (SELECT patient_id AS p FROM records GROUP BY 1) t", "never"),
        ("SELECT * FROM $ t", "patient"),
        ("SELECT COUNT(DISTINCT drug_code) FROM records", "DISTINCT"),
        ("SELECT COUNT(*) FROM records r JOIN $ d USING (patient_id)", "JOIN"),
        ("SELECT COUNT(*) FROM $ a FULL JOIN $ b USING (patient_id)", "JOIN"),
        ("SELECT COUNT(*) FROM ($ INTERSECT ALL $) t", "INTERSECT ALL"),
        ("SELECT COUNT(*) FROM (SELECT patient_id FROM records GROUP BY 1 LIMIT 1) t", "LIMIT"),
        ("SELECT COUNT(*) FROM records WHERE age IN (SELECT age FROM records)", "patient_id"),
        ("SELECT COUNT(*) FROM records WHERE EXISTS (SELECT 1 FROM records)", "EXISTS"),
        (
            "SELECT COUNT(*) FROM (SELECT patient_id FROM records GROUP BY 1 HAVING AVG(age) > 1) t",
            "AVG",
        ),
        ("SELECT COUNT(*) FROM (SELECT DISTINCT patient_id, SUM(days_supply) FROM records GROUP BY 1, sex)", "SUM"),
        (
            "SELECT COUNT(DISTINCT patient_id) FROM records JOIN (SELECT patient_id, SUM(days_supply) AS days
             FROM records GROUP BY 1, sex) t USING (patient_id) WHERE days > 9 OR age > 9",
            "two records",
        ),
        (
            "SELECT COUNT(*) FROM (SELECT patient_id, MAX(a.age) AS age FROM records a
             JOIN records b USING (patient_id) GROUP BY 1 HAVING age > 50)",
            "ambiguous",
        ),
        (
            "SELECT COUNT(*) FROM (SELECT patient_id FROM records GROUP BY 1, FLOOR(age / 10) * 10 HAVING age > 45)",
            "must be in GROUP BY",
        ),
        (
            "SELECT COUNT(*) FROM (SELECT patient_id, COUNT(*) > 1 AND sex = 'F' FROM records GROUP BY 1)",
            "must be in GROUP BY",
        ),
        (
            "SELECT COUNT(*) FROM records a WHERE EXISTS (SELECT 1 FROM records b, records c
             WHERE c.patient_id = a.patient_id AND b.sex = 'F')",
            "JOIN",
        ),
        (
            "SELECT COUNT(*) FROM (SELECT patient_id, COUNT(*) AS n FROM records GROUP BY 1) a
             WHERE EXISTS (SELECT age AS n FROM records b WHERE b.patient_id = a.patient_id AND n > 3)",
            "column",
        ),
    ] {
        let error = parse_query(&sql.replace('$', DIABETICS), &schema).expect_err(sql);
        assert!(error.message.contains(expected), "{sql}: {error}");
    }
}

#[test]
fn cohorts_have_stricter_disclosure_limits_than_counts_of_patients() {
    let mut network = Network::new(1);
    let key = Attribute::new("patient_id", ValueType::PatientKey);
    network.registry.announce_attribute(OwnerId(0), key).unwrap();
    let plan_query = |keys: &str, condition: &str| {
        let sql = format!(
            "SELECT {keys}, COUNT(DISTINCT patient_id) FROM records WHERE {condition} GROUP BY ALL"
        );
        check_plan(&network.parse_query(&sql), Plan::OnDemand, network.registry.state()).map(drop)
    };
    let cohort = format!("patient_id IN {DIABETICS}");
    for (keys, expected) in [
        ("sex, payer, care_setting", "at most 2 groupings"),
        ("diagnosis_code", "only by a prefix"),
        ("LEFT(drug_code, 7)", "only by a prefix"),
        ("service_date", "single day"),
        ("age", "single year of age"),
    ] {
        plan_query(keys, "TRUE").unwrap();
        let error = plan_query(keys, &cohort).expect_err(keys);
        assert!(error.to_string().contains(expected), "{keys}: {error}");
    }
    plan_query("LEFT(diagnosis_code, 3), FLOOR(age / 10) * 10", &cohort).unwrap();
    for subquery in [
        "WHERE age = 47",
        "WHERE service_date = '2026-03-04'",
        "GROUP BY 1 HAVING MIN(service_date) = '2026-03-04'",
    ] {
        plan_query("sex", &format!("patient_id IN (SELECT patient_id FROM records {subquery})"))
            .expect_err(subquery);
    }
}

#[test]
fn names_each_group_that_scans_do_not_support() {
    let mut network = Network::new(1);
    let key = Attribute::new("patient_id", ValueType::PatientKey);
    network.registry.announce_attribute(OwnerId(0), key).unwrap();
    for (group, expected) in [("service_date > first_day", "index date"), ("total > 90", "SUM")] {
        let query = network.parse_query(&format!(
            "SELECT {group}, COUNT(*) FROM records JOIN (
            SELECT patient_id, MIN(service_date) AS first_day, SUM(days_supply) AS total
            FROM records GROUP BY 1) t USING (patient_id) GROUP BY 1"
        ));
        let result = check_plan(&query, Plan::OnDemand, network.registry.state());
        let error = result.map(drop).expect_err(group);
        assert!(error.to_string().contains(expected), "{group}: {error}");
    }
}

/// Each of 40 patients has one record of 1.00. The last patient also has 15 weekly ones of 9.00.
fn build_owner_with_refills() -> Owner {
    Owner::new([(50, 100); 40].into_iter().chain([(50, 900); 15]))
        .with_patient_keys((1..=40).chain([40; 15]))
        .with_column(SERVICE_DATE, [0; 40].into_iter().chain(1..=15).map(|week| 20_000 + 7 * week))
}

/// Returns the number that masking compares with `--min-cell-count` for the first value of `sql`.
fn get_masking_count(sql: &str) -> u64 {
    build_owner_with_refills().list_masking_counts(sql)[0]
}

#[test]
fn masks_a_difference_in_which_the_patients_cancel() {
    let (records, patients) = ("COUNT(patient_id)", "COUNT(DISTINCT patient_id)");
    for (output, expected) in [
        (format!("{records} - {patients}"), 1),
        (format!("{records} / {patients} - 1"), 1),
        (format!("{records} - {records} FILTER (WHERE dispense_amount < 5)"), 1),
        (format!("{records} - {records} FILTER (WHERE age > 17)"), 40),
        (format!("{records} / {patients}"), 40),
        (format!("{records} + {patients}"), 40),
    ] {
        let actual = get_masking_count(&format!("SELECT {output} FROM records"));
        assert_eq!(actual, expected, "{output}");
    }
}

#[test]
fn outer_select_masks_a_difference_of_one_patient() {
    let inner = "SELECT COUNT(patient_id) AS a, COUNT(DISTINCT patient_id) AS b, \
                 SUM(dispense_amount) AS total FROM records";
    for (output, expected) in [
        ("a - b", 1),
        ("a / b - 1", 1),
        ("SUM(a) - SUM(b)", 1),
        ("a + b", 40),
        ("a / b", 40),
        ("total / a - 1", 40),
    ] {
        assert_eq!(
            get_masking_count(&format!("SELECT {output} FROM ({inner}) t")),
            expected,
            "{output}"
        );
        let nested = format!("SELECT {output} FROM (SELECT * FROM ({inner}) t) u");
        assert_eq!(get_masking_count(&nested), expected, "{output}");
    }
}

#[test]
fn masking_counts_patients_in_a_statement_without_the_key() {
    let (refills, others) = ("dispense_amount > 5", "dispense_amount < 5");
    for (sql, expected) in [
        (format!("SELECT COUNT(*) FROM records WHERE {refills}"), 1),
        (format!("SELECT MEDIAN(dispense_amount) FROM records WHERE {refills}"), 1),
        (format!("SELECT SUM(dispense_amount) FILTER (WHERE {refills}) FROM records"), 1),
        (format!("SELECT COUNT(*) - COUNT(*) FILTER (WHERE {others}) FROM records"), 1),
        (format!("SELECT COUNT(*) FROM records GROUP BY {refills} ORDER BY 1"), 1),
        // The 15 weeks are on one weekday.
        (
            format!(
                "SELECT COUNT(*) FROM records WHERE {refills} GROUP BY EXTRACT(dow FROM service_date)"
            ),
            1,
        ),
        (
            format!(
                "SELECT SUM(n) FROM (SELECT COUNT(*) AS n FROM records WHERE {refills} GROUP BY service_date) t"
            ),
            1,
        ),
        ("SELECT COUNT(*) FROM records".into(), 40),
        ("SELECT SUM(dispense_amount) - SUM(age) FROM records".into(), 40),
        ("SELECT COUNT(*) FROM records WHERE age > 90".into(), 0),
    ] {
        assert_eq!(get_masking_count(&sql), expected, "{sql}");
    }
}

#[test]
fn cohort_of_one_patient_has_no_weekly_history() {
    let check_groups = |groups: &str| {
        build_owner_with_refills().check_statement(&format!(
            "SELECT {groups}, COUNT(*) FROM records
            WHERE patient_id IN (SELECT patient_id FROM records WHERE dispense_amount > 5) GROUP BY ALL"
        ))
    };
    for period in ["week", "month", "quarter"] {
        let period = format!("DATE_TRUNC('{period}', service_date)");
        let error = check_groups(&format!("{period}, LEFT(drug_code, 5)")).unwrap_err();
        assert!(error.contains("history"), "{period}: {error}");
        check_groups(&format!("{period}, sex")).unwrap();
    }
    check_groups("EXTRACT(year FROM service_date), LEFT(drug_code, 5)").unwrap();
}

#[test]
fn refuses_a_second_index_date_in_every_clause() {
    let mut schema = build_base_schema();
    schema.push(Attribute::new("patient_id", ValueType::PatientKey));
    let rows = "FROM records r WHERE r.patient_id = c.patient_id AND r.service_date > c.second";
    for clauses in [
        format!("FROM cases c WHERE EXISTS (SELECT 1 {rows})"),
        format!("FROM cases c WHERE (SELECT COUNT(*) {rows}) > 1"),
        format!("FROM cases c WHERE (SELECT COUNT(*) {rows}) + 1 > 2"),
        format!("FILTER (WHERE (SELECT SUM(age) {rows}) = 30) FROM cases c"),
        "FROM cases c JOIN records r USING (patient_id) WHERE service_date > second".to_owned(),
        "FROM cases c GROUP BY YEAR(second)".to_owned(),
    ] {
        let sql = format!(
            "WITH dates AS (SELECT patient_id, MIN(service_date) FILTER (WHERE sex = 'F') AS first,
            MIN(service_date) AS second FROM records GROUP BY 1), cases AS (SELECT * FROM dates d WHERE
            EXISTS (SELECT 1 FROM records r WHERE r.patient_id = d.patient_id AND service_date > first))
            SELECT COUNT(*) {clauses}"
        );
        let error = parse_query(&sql, &schema).expect_err(&clauses);
        assert!(error.message.contains("second index date"), "{clauses}: {error}");
    }
}

#[test]
fn refuses_not_in_on_the_unkeyed_rows_of_unselected_owners() {
    let mut network = Network::new(2);
    for owner in [0, 1].map(OwnerId) {
        let key = Attribute::new("patient_id", ValueType::PatientKey);
        network.registry.announce_attribute(owner, key).unwrap();
        network.registry.publish_root(owner, 1_000_001).unwrap();
    }
    let plan_query = |owners: &str, rows: &str| {
        network.plan_query(&format!(
            "SELECT COUNT(*) FROM records WHERE {owners}
            AND patient_id NOT IN (SELECT patient_id FROM records WHERE age > 50 AND {rows})"
        ))
    };
    let error = plan_query("owner_id = 0", "TRUE").unwrap_err();
    assert!(error.to_string().contains("NOT IN"), "{error}");
    plan_query("TRUE", "TRUE").unwrap();
    plan_query("owner_id = 0", "owner_id = 0").unwrap();
    plan_query("owner_id = 0", "patient_id IS NOT NULL").unwrap();
}

#[test]
fn intersection_of_two_owners_checks_their_unkeyed_rows() {
    let mut schema = build_base_schema();
    schema.push(Attribute::new("patient_id", ValueType::PatientKey));
    let sql = "SELECT COUNT(*) FROM (SELECT patient_id FROM records WHERE owner_id = 0
        INTERSECT SELECT patient_id FROM records WHERE owner_id = 1)";
    assert!(!parse_query(sql, &schema).unwrap().patients.unwrap().keyed_filter.is_false());
}

#[test]
fn refinement_that_isolates_a_day_of_a_cohort_is_refused() {
    let mut network = Network::new(1);
    let key = Attribute::new("patient_id", ValueType::PatientKey);
    network.registry.announce_attribute(OwnerId(0), key).unwrap();
    let query = network.parse_query(&format!(
        "SELECT MIN(service_date) FROM records WHERE service_date >= '2024-01-01' AND patient_id IN {DIABETICS}"
    ));
    check_plan(&query, Plan::OnDemand, network.registry.state()).unwrap();
    let days = vfq_plan::Resolution::Ranges((19_800..19_830).collect());
    let error = check_plan(&query, Plan::Refined(vec![days]), network.registry.state());
    assert!(error.unwrap_err().to_string().contains("single day"));
}
