use vfq_plan::{Plan, bind_plan};
use vfq_sql::{PlanningError, describe_scan};

use crate::network::{Network, format_count};

#[test]
fn refuses_queries_above_the_disclosure_and_size_limits() {
    let network = Network::new(400);
    let plan_count = |clauses| network.plan_query(&format_count(clauses)).unwrap_err();
    for clauses in [
        "GROUP BY sex, payer, care_setting, age, days_supply, drug_code",
        "WHERE age = 40 GROUP BY service_date",
        "WHERE age = 40 AND service_date = '2020-02-29'",
    ] {
        assert!(matches!(plan_count(clauses), PlanningError::Disclosure(_)), "{clauses}");
    }
    assert!(matches!(
        plan_count("GROUP BY diagnosis_code, drug_code, service_date"),
        PlanningError::TooLarge { .. }
    ));
}

#[test]
fn a_described_scan_parses_to_the_same_scan() {
    let network = Network::new(1);
    let bind_scan = |sql: &str| {
        let plan = bind_plan(&network.parse_query(sql), &Plan::OnDemand, network.registry.state());
        plan.unwrap().row_scans.remove(0).scan
    };
    for clauses in [
        "WHERE diagnosis_code IN ('C50.9', 'E11.9', 'I10') GROUP BY LEFT(drug_code, 3), sex",
        "WHERE diagnosis_code LIKE 'C4Z%' AND service_date > '2024-03-17'",
        "WHERE diagnosis_code NOT LIKE 'Z%' GROUP BY DATE_TRUNC('week', service_date)",
        "WHERE FALSE GROUP BY FLOOR(age / 5) * 5",
        "WHERE drug_code > 'o''c' AND (sex <> 'F' OR dispense_amount BETWEEN -1.5 AND 2)",
        "WHERE age IS NULL OR age NOT IN (3, 5) OR diagnosis_code BETWEEN 'E10' AND 'E11.9'",
    ] {
        let scan = bind_scan(&format_count(clauses));
        let sql = describe_scan(&scan, network.schema());
        assert_eq!(bind_scan(&sql), scan, "{sql}");
    }
}
