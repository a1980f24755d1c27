use vfq_sql::PlanningError;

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
