//! `bind_plan` derives the scans and their owners from the query alone.

use vfq_core::base_schema::AGE;
use vfq_core::entry::{OwnerEnrollment, Write};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::level::Level;
use vfq_plan::query::{GroupExpression, Query, QueryColumn, Scalar, Term};
use vfq_plan::{MAX_OWNER_CLASSES, Plan, PlanError, bind_plan};
use vfq_replica::testing::derive_key;

use crate::network::{Network, format_count};

#[test]
fn rejects_a_query_that_does_not_match_the_schema() {
    let network = Network::new(1);
    let edits: [fn(&mut Query); 5] = [
        |query| query.outputs[0].term = Term::Formula(0),
        |query| query.outputs[0].term = Term::Key(1),
        |query| query.outputs[0].term = Term::Sum(AttributeId(0)),
        |query| query.outputs[0].term = Term::Count(AttributeId(999)),
        |query| {
            query.groups[0] =
                GroupExpression::Scalar(Scalar::new(QueryColumn::Attribute(AGE), Level::Bucket(0)))
        },
    ];
    for edit in edits {
        let mut query = network.parse_query(&format_count("GROUP BY age"));
        edit(&mut query);
        let result = bind_plan(&query, &Plan::OnDemand, network.registry.state());
        assert_eq!(result.unwrap_err(), PlanError::InvalidQuery);
    }
}

#[test]
fn owner_conditions_select_owners_and_their_scans() {
    let network = Network::new(4);
    let query =
        network.parse_query(&format_count("WHERE owner_id <> 3 AND (owner_id = 1 OR age > 50)"));
    let plan = bind_plan(&query, &Plan::OnDemand, network.registry.state()).unwrap();
    assert_eq!(plan.selected_owners, [0, 1, 2].map(OwnerId));
    assert_eq!(plan.row_scans[0].targets, [(OwnerId(0), 0), (OwnerId(2), 0)]);
    assert_eq!(plan.row_scans[1].targets, [(OwnerId(1), 0)]);
    assert_eq!([0, 1].map(|index| plan.row_scans[index].scan.filter.is_true()), [false, true]);
}

#[test]
fn only_conditions_on_owner_columns_select_owners() {
    // A revoked owner is never selected.
    let mut network = Network::new(5);
    let state = network.registry.state();
    let enrollment = state.get_owner(OwnerId(4)).unwrap().enrollment.body.clone();
    let revocation = OwnerEnrollment { sequence: 1, is_revoked: true, ..enrollment };
    let revocation = Signed::sign(revocation, state.network(), &derive_key("steward", 0));
    network.registry.submit(&Write::EnrollOwner(revocation)).unwrap();
    for (condition, expected) in [
        ("FALSE", &[0, 1, 2, 3][..]),
        ("age > 200", &[0, 1, 2, 3]),
        ("owner_id = 1 AND FALSE", &[1]),
        ("owner_id = 1 OR FALSE", &[1]),
        ("NOT (owner_id <> 1 OR 1 = 1)", &[1]),
        ("owner_id = 1 AND sex = ANY([])", &[1]),
        ("owner_kind = 'clinic' AND age < 5 AND age > 5", &[0, 2]),
        ("(owner_id = 1 AND NULL) OR (owner_region = 'west' AND age < 0)", &[1, 3]),
        ("(owner_id = 1 OR sex = 'F') AND FALSE", &[0, 1, 2, 3]),
        ("owner_id = 1 AND owner_id = 2", &[]),
    ] {
        let sql = format_count(&format!("WHERE {condition}"));
        let plan = network.plan_query(&sql).unwrap().plan;
        let bound = bind_plan(&network.parse_query(&sql), &plan, network.registry.state()).unwrap();
        let selected = Vec::from_iter(bound.selected_owners.iter().map(|owner| owner.0));
        assert_eq!(selected, expected, "{condition}");
    }
}

#[test]
fn plans_fine_groups_under_a_filter_that_is_always_false() {
    let sql = "SELECT COUNT(*), FLOOR(dispense_amount / 0.25) * 0.25, LEFT(drug_code, 4), \
               DATE_TRUNC('year', service_date) FROM records WHERE 1 = 0 GROUP BY ALL";
    assert!(Network::new(4).plan_query(sql).unwrap().estimated_bytes < 10_000);
}

#[test]
fn limits_the_number_of_owner_classes() {
    let network = Network::new(MAX_OWNER_CLASSES as u32 + 1);
    let terms: Vec<_> =
        (0..=MAX_OWNER_CLASSES).map(|id| format!("owner_id = {id} AND age = {id}")).collect();
    let result = network.plan_query(&format_count(&format!("WHERE {}", terms.join(" OR "))));
    assert_eq!(result.unwrap_err(), PlanError::TooManyOwnerClasses.into());
}
