use vfq_core::entry::Limits;
use vfq_core::ids::OwnerId;
use vfq_core::schema::{Attribute, CodeSystem, MAX_MAGNITUDE, ValueType};
use vfq_sql::{Outcome, PlanningError, describe_view, parse_query, parse_view};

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
    let standing = network.list_planned_views(&sql).unwrap();
    let view = network.declare_view(CODE_SET);
    for owners in [0..0, 0..50, 50..99] {
        network.publish_roots(owners);
        assert_eq!(network.list_planned_views(&sql).unwrap(), standing);
    }
    network.publish_roots(99..100);
    assert_eq!(network.list_planned_views(&sql).unwrap(), [view]);
}

#[test]
fn a_few_offline_owners_delay_a_view_only_until_the_timeout() {
    let (mut network, sql) = (Network::new(100), format_count(CODE_SET));
    let view = network.declare_view(CODE_SET);
    network.publish_roots(0..96);
    network.registry.advance_clock(60_000);
    assert_ne!(network.list_planned_views(&sql).unwrap(), [view]);
    network.publish_roots(96..98);
    assert_eq!(network.list_planned_views(&sql).unwrap(), [view]);
}

#[test]
fn a_query_waits_for_a_pending_view_instead_of_declaring_another() {
    let (mut network, sql) = (Network::new(100), format_count(EXACT_DAYS));
    let view = network.declare_view(&format!("{EXACT_DAYS} GROUP BY payer"));
    network.publish_roots(0..90);
    let definition = &network.list_required_views(&sql)[0].definition;
    assert_eq!(network.registry.state().catalog().find_view(definition).unwrap().view.id, view);
    network.publish_roots(90..98);
    assert_eq!(network.list_planned_views(&sql).unwrap(), [view]);
    network.options.min_coverage = 1.0;
    assert_eq!(network.list_planned_views(&sql), None);
    network.options.accept_incomplete_views = true;
    assert_eq!(network.list_planned_views(&sql).unwrap(), [view]);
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
fn one_use_of_a_code_set_prepares_its_counts_sums_trends_and_cohorts() {
    let mut network = Network::new(10);
    for request in network.plan_query(&format_count(CODE_SET)).unwrap().views_to_learn {
        network.declare_request(request);
    }
    network.publish_roots(0..10);
    for (output, clauses) in [
        ("SUM(dispense_amount)", "AND service_date >= '2023-05-01'"),
        ("COUNT(*)", "GROUP BY DATE_TRUNC('quarter', service_date)"),
        ("COUNT(*)", "AND service_date < '2020-01-01' GROUP BY sex, FLOOR(age / 10) * 10"),
        ("COUNT(*)", "GROUP BY care_setting, payer"),
    ] {
        let planned = network
            .plan_query(&format!("SELECT {output} FROM records {CODE_SET} {clauses}"))
            .unwrap();
        assert!(matches!(planned.outcome, Outcome::Ready(_)) && planned.views_to_learn.is_empty());
        assert!(planned.estimated_bytes < 10 * 625, "{clauses}: {planned:?}");
    }
}

#[test]
fn single_use_views_neither_evict_nor_share_a_slot_with_the_views_of_a_code_set() {
    let limits = Limits { max_on_demand_views: 4, ..Limits::default() };
    let (mut network, sql) = (Network::with_limits(2, limits), format_count(CODE_SET));
    for request in network.plan_query(&sql).unwrap().views_to_learn {
        network.declare_request(request);
    }
    for age in 0..5 {
        network.registry.advance_clock(limits.min_view_lifetime_ms);
        network.declare_view(&format!("WHERE age = {age}"));
    }
    assert_eq!(network.plan_query(&sql).unwrap().views_to_learn, []);
    let [code_set @ .., single_use] =
        network.registry.state().catalog().views().last_chunk::<4>().unwrap();
    assert!(code_set.iter().all(|record| record.view.slot > single_use.view.slot));
}

#[test]
fn a_required_view_also_serves_drill_downs() {
    let mut network = Network::new(2);
    let [request] = network.list_required_views(&format_count(EXACT_DAYS)).try_into().unwrap();
    let view = network.declare_request(request);
    network.publish_roots(0..2);
    let drill_down = format_count(&format!("{EXACT_DAYS} AND age >= 60 GROUP BY sex"));
    assert_eq!(network.list_planned_views(&drill_down).unwrap(), [view]);
}

#[test]
fn a_sweep_proposes_one_view_for_all_codes_only_if_storage_is_spare() {
    for (max_on_demand_cells, is_shared) in
        [(Limits::default().max_on_demand_cells, true), (10_000, false)]
    {
        let network = Network::with_limits(2, Limits { max_on_demand_cells, ..Limits::default() });
        let [first, second] = ["E11", "I48"].map(|category| {
            let filter = format!("diagnosis_code LIKE '{category}%'");
            let sql = format!("SELECT AVG(days_supply) FROM records WHERE {filter} GROUP BY age");
            network.plan_query(&sql).unwrap().views_to_learn_if_recurring
        });
        assert_eq!((first.len(), &first), (usize::from(is_shared), &second));
    }
}

#[test]
fn standing_only_names_the_view_that_the_steward_could_create() {
    let mut network = Network::new(2);
    network.declare_view(EXACT_DAYS);
    network.publish_roots(0..2);
    network.options.standing_only = true;
    let sql = format_count(EXACT_DAYS);
    let Err(PlanningError::NoStandingView(view_sql)) = network.plan_query(&sql) else {
        panic!("an on-demand view was used");
    };
    assert_eq!(parse_view(&view_sql, network.schema()), parse_view(&sql, network.schema()));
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
