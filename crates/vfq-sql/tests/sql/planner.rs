use vfq_core::ids::OwnerId;
use vfq_core::schema::{Attribute, CodeSystem, MAX_MAGNITUDE, ValueType};
use vfq_sql::{PlanningError, describe_view, parse_query, parse_view};

use crate::network::{Network, format_count};

/// Standing views serve this with large proofs.
const CODE_SET: &str =
    "WHERE diagnosis_code IN ('C50.9', 'E11.9', 'F32.1', 'I10', 'J45.2', 'N18.3')";
/// No standing view serves this.
const EXACT_DAYS: &str = "WHERE diagnosis_code LIKE 'E11%' AND service_date > '2024-03-17'";

#[test]
fn standing_views_serve_the_usual_first_queries() {
    let mut network = Network::new(2);
    for (name, value_type) in [
        ("lab", ValueType::Code { system: CodeSystem::Plain, max_length: 32 }),
        ("cost", ValueType::Decimal { min: -MAX_MAGNITUDE, max: MAX_MAGNITUDE, scale: 2 }),
        ("score", ValueType::Integer { min: 0, max: 100 }),
        ("is_urgent", ValueType::Boolean),
    ] {
        network.registry.announce_attribute(OwnerId(0), Attribute::new(name, value_type)).unwrap();
    }
    network.publish_roots(0..1);
    network.options.standing_only = true;
    for (outputs, clauses) in [
        ("COUNT(*), SUM(dispense_amount), AVG(days_supply), AVG(age)", ""),
        (
            "COUNT(*), SUM(dispense_amount), AVG(days_supply), AVG(age)",
            "GROUP BY sex, owner_region",
        ),
        ("SUM(dispense_amount)", "GROUP BY DATE_TRUNC('month', service_date), payer"),
        (
            "SUM(dispense_amount)",
            "WHERE drug_code LIKE 'A10%' GROUP BY DATE_TRUNC('year', service_date)",
        ),
        ("COUNT(*)", "WHERE diagnosis_code = 'I48.91' GROUP BY DATE_TRUNC('year', service_date)"),
        ("COUNT(*)", "WHERE service_date BETWEEN '2018-02-03' AND '2018-04-05'"),
        ("COUNT(*)", "WHERE age BETWEEN 18 AND 64 GROUP BY care_setting"),
        ("COUNT(drug_code)", ""),
        ("COUNT(*)", "WHERE lab LIKE '01%' GROUP BY DATE_TRUNC('year', service_date)"),
        ("SUM(cost), COUNT(*)", "WHERE service_date >= '2020-01-01'"),
        ("AVG(score)", "GROUP BY FLOOR(score / 5) * 5"),
        ("COUNT(*)", "GROUP BY is_urgent"),
    ] {
        let sql = format!("SELECT {outputs} FROM records {clauses}");
        assert_eq!(network.list_planned_views(&sql).unwrap().len(), 1, "{sql}");
    }
}

#[test]
fn a_new_view_replaces_a_working_plan_only_when_that_costs_no_coverage() {
    let (mut network, sql) = (Network::new(100), format_count(CODE_SET));
    let initial = network.list_planned_views(&sql);
    let view = network.declare_view(CODE_SET);
    for owners in [0..0, 0..50, 50..99] {
        network.publish_roots(owners);
        assert_eq!(network.list_planned_views(&sql), initial);
    }
    network.publish_roots(99..100);
    assert_eq!(network.list_planned_views(&sql).unwrap(), [view]);
}

#[test]
fn a_round_replaces_tree_proofs_that_take_longer_to_download() {
    let [code_set, exact_days, total] = [CODE_SET, EXACT_DAYS, ""].map(format_count);
    for (owner_count, expected) in [(10, [true, false, true]), (4_000, [false, false, true])] {
        let network = Network::new(owner_count);
        let reads_views =
            [&code_set, &exact_days, &total].map(|sql| network.list_planned_views(sql).is_some());
        assert_eq!(reads_views, expected, "owner_count {owner_count}");
    }
}

#[test]
fn only_standing_only_reads_a_view_that_an_owner_lacks() {
    let (mut network, sql) = (Network::new(100), format_count(EXACT_DAYS));
    let view = network.declare_view(EXACT_DAYS);
    network.publish_roots(0..99);
    assert_eq!(network.list_planned_views(&sql), None);
    network.options.standing_only = true;
    assert_eq!(network.list_planned_views(&sql).unwrap(), [view]);
}

#[test]
fn a_view_that_every_owner_must_decline_is_never_used() {
    let (mut network, filter) = (Network::new(1), "WHERE age BETWEEN 18 AND 65");
    // The log admits it, but its last band holds only the age 65.
    let view = network.declare_view(&format!("{filter} GROUP BY service_date, FLOOR(age / 5) * 5"));
    network.publish_roots(0..1);
    network.options.standing_only = true;
    let planned = network.plan_query(&format_count(&format!("{filter} GROUP BY service_date")));
    assert!(matches!(planned, Err(PlanningError::NoStandingView(_))), "view {view}: {planned:?}");
}

#[test]
fn a_view_of_an_unrelated_attribute_is_never_used() {
    let mut network = Network::new(100);
    for owner in (0..99).map(OwnerId) {
        network
            .registry
            .announce_attribute(owner, Attribute::new("flag", ValueType::Boolean))
            .unwrap();
    }
    let view = network.declare_view(&format!("{CODE_SET} GROUP BY flag"));
    network.publish_roots(0..100);
    network.registry.advance_clock(60_000);
    assert_ne!(network.list_planned_views(&format_count(CODE_SET)).unwrap(), [view]);
}

#[test]
fn standing_only_names_the_view_that_the_steward_could_create() {
    let mut network = Network::new(2);
    network.options.standing_only = true;
    let sql = format_count(EXACT_DAYS);
    let Err(PlanningError::NoStandingView(view_sql)) = network.plan_query(&sql) else {
        panic!("expected NoStandingView");
    };
    assert_eq!(parse_view(&view_sql, network.schema()), parse_view(&sql, network.schema()));
}

#[test]
fn every_suggested_view_serves_its_statement() {
    let mut network = Network::new(1);
    network.options.standing_only = true;
    for condition in ["LIKE 'Z%'", "NOT LIKE 'Z%'", "LIKE 'C4Z%'", "LIKE 'S72.0Z%'"] {
        let sql =
            format_count(&format!("WHERE diagnosis_code {condition} GROUP BY drug_code, payer"));
        let Err(PlanningError::NoStandingView(view_sql)) = network.plan_query(&sql) else {
            panic!("expected NoStandingView for {sql}");
        };
        let filters =
            [&view_sql, &sql].map(|sql| parse_view(sql, network.schema()).unwrap().filter);
        assert_eq!(filters[0], filters[1]);
    }
    for group in ["DATE_TRUNC('week', service_date)", "CASE WHEN age >= 65 THEN 1 END"] {
        let error = network.plan_query(&format_count(&format!("GROUP BY {group}"))).unwrap_err();
        assert!(error.to_string().contains("no view can serve"), "{error}");
    }
}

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
fn a_described_view_parses_to_the_same_definition() {
    let mut network = Network::new(1);
    for clauses in [
        CODE_SET,
        EXACT_DAYS,
        "WHERE FALSE",
        "WHERE drug_code > 'o''c' AND (sex <> 'F' OR dispense_amount BETWEEN -1.5 AND 2)",
        "WHERE age IS NULL OR age NOT IN (3, 5) OR diagnosis_code BETWEEN 'E10' AND 'E11.9'",
    ] {
        network.declare_view(clauses);
    }
    for record in network.registry.state().catalog().views() {
        let sql = describe_view(&record.view.definition, network.schema());
        assert_eq!(parse_view(&sql, network.schema()).unwrap(), record.view.definition, "{sql}");
    }
}

#[test]
fn logarithmic_view_serves_round_thresholds_only() {
    let mut network = Network::new(2);
    let grouping = "GROUP BY service_date, LOG_BUCKET(dispense_amount, 10)";
    let view = network.declare_view(grouping);
    network.publish_roots(0..2);
    for (threshold, expected) in [(0, true), (20, true), (500, true), (5, false), (30, false)] {
        let clauses =
            format!("WHERE service_date = '2024-03-17' AND dispense_amount >= {threshold}");
        assert_eq!(
            network.list_planned_views(&format_count(&clauses)),
            expected.then(|| vec![view]),
            "{clauses}"
        );
    }
    assert!(parse_query(&format_count(grouping), network.schema()).is_err());
    for start in ["0", "-1", "0.001", "1e20", "'a'"] {
        let sql = format_count(&format!("GROUP BY LOG_BUCKET(dispense_amount, {start})"));
        assert!(parse_view(&sql, network.schema()).is_err(), "{sql}");
    }
}

#[test]
fn count_avoids_a_view_with_measures_at_any_owner_size() {
    let mut network = Network::new(1);
    for row_count in (1..=200).map(|step| 750_000 + step * 250_000) {
        network.registry.publish_root(OwnerId(0), row_count, Default::default()).unwrap();
        for clauses in ["WHERE diagnosis_code LIKE 'E11%'", "WHERE drug_code = 'A10BA02'"] {
            let views = network.list_planned_views(&format_count(clauses)).unwrap();
            let record = network.registry.state().catalog().get_view(views[0]).unwrap();
            assert_eq!(record.view.definition.measures, [], "row_count {row_count}: {clauses}");
        }
    }
}
