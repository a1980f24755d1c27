use vfq_core::schema::find_attribute;

use super::*;

fn find_id(registry: &TestRegistry, name: &str) -> Option<AttributeId> {
    find_attribute(registry.state().catalog().attributes(), name)
}

fn sign_retirement(registry: &TestRegistry, role: &str, ids: &[AttributeId]) -> Write {
    registry.sign_action(role, Action::RetireAttributes(ids.into()))
}

#[test]
fn retirement_frees_the_name_and_the_views_but_keeps_the_type() {
    let mut registry = TestRegistry::new(1);
    let base_views = registry.state().catalog().views().to_vec();
    let announced = build_attribute("score", 9);
    registry.announce_attribute(OWNER, announced.clone()).unwrap();
    let (id, known) = (find_id(&registry, "score").unwrap(), registry.state().clone());
    assert_rejected!(
        registry,
        sign_retirement(&registry, "analyst", &[id]),
        Rejection::Unauthorized(_)
    );
    assert_rejected!(
        registry,
        sign_retirement(&registry, "steward", &[id, AGE]),
        Rejection::BaseAttribute(_)
    );
    assert_rejected!(
        registry,
        sign_retirement(&registry, "steward", &[id, AttributeId(99)]),
        Rejection::Malformed(_)
    );
    registry.submit_with_retry(sign_retirement(&registry, "steward", &[id, id]));
    assert_rejected!(
        registry,
        sign_retirement(&registry, "steward", &[id]),
        Rejection::Malformed(_)
    );

    let synced =
        RegistryState::apply_delta(Some(&known), &registry.state().delta_since(known.tree_size()))
            .unwrap();
    let retired = &synced.catalog().attributes()[id.index()];
    assert_eq!(
        (synced.root(), synced.catalog().views()),
        (registry.state().root(), &base_views[..])
    );
    assert_eq!((retired.is_retired(), retired.to_announced()), (true, announced));
    assert_eq!([find_id(&registry, "score"), find_id(&registry, &retired.name)], [None; 2]);
    assert!(matches!(
        registry.announce_attribute(OWNER, retired.clone()),
        Err(Rejection::Malformed(_))
    ));
    registry.announce_attribute(OWNER, build_attribute("score", 99)).unwrap();
    assert_eq!(find_id(&registry, "score"), Some(AttributeId(id.0 + 1)));
}

#[test]
fn upgrade_lifts_the_attribute_limit_and_later_announcements_add_no_views() {
    let mut registry = TestRegistry::with_format_version(17, FormatVersion::V1);
    let announce = |registry: &mut TestRegistry, owner, index: u32| {
        let (attribute, key) =
            (build_attribute(&format!("a{index}"), 9), derive_key("owner", owner));
        let write =
            Write::sign_announcement(OwnerId(owner), attribute, registry.state().network(), &key);
        registry.apply_write(&write).is_ok()
    };
    assert_eq!((0..).find(|&index| !announce(&mut registry, index / 256, index)), Some(4_087));
    let first_id = find_id(&registry, "a0").unwrap();
    assert_rejected!(
        registry,
        sign_retirement(&registry, "steward", &[first_id]),
        Rejection::OutOfSequence { .. }
    );
    registry.submit(&registry.sign_action("steward", Action::Upgrade(FormatVersion::V2))).unwrap();
    let view_count = registry.state().catalog().view_count();
    assert!(announce(&mut registry, 16, 5_000));
    assert_eq!(registry.state().catalog().view_count(), view_count);

    assert!(!announce(&mut registry, 0, 5_001));
    registry.submit(&sign_retirement(&registry, "steward", &[first_id])).unwrap();
    assert!(announce(&mut registry, 0, 5_001));
}

/// The leader applies each write that it may refuse to a clone of the state.
#[test]
fn announcement_copies_no_category_values_of_a_cloned_state() {
    let list_addresses = |state: &Replica| {
        let attributes = state.catalog().attributes().iter();
        Vec::from_iter(attributes.filter_map(|attribute| match &attribute.value_type {
            ValueType::Category { values: Some(values) } => Some(values.as_ptr()),
            _ => None,
        }))
    };
    let mut registry = TestRegistry::new(1);
    let original = registry.state().clone();
    registry.announce_attribute(OWNER, build_attribute("bmi", 90)).unwrap();
    assert!(!list_addresses(&original).is_empty());
    assert_eq!(list_addresses(registry.state()), list_addresses(&original));
}

#[test]
fn patient_key_needs_format_4_and_a_free_name_and_is_never_retired() {
    use vfq_core::format_version::FormatVersion;
    use vfq_core::schema::{PATIENT_KEY_NAME, ValueType, find_patient_key};

    let key = Attribute::new(PATIENT_KEY_NAME, ValueType::PatientKey);
    let mut registry = crate::testing::TestRegistry::with_format_version(1, FormatVersion::V3);
    let find_key = |registry: &crate::testing::TestRegistry| {
        find_patient_key(registry.state().catalog().attributes())
    };
    assert!(matches!(
        registry.announce_attribute(OWNER, key.clone()),
        Err(Rejection::Malformed(_))
    ));
    registry.announce_attribute(OWNER, build_attribute(PATIENT_KEY_NAME, 9)).unwrap();
    let ordinary_id =
        find_attribute(registry.state().catalog().attributes(), PATIENT_KEY_NAME).unwrap();
    let steward = derive_key("steward", 0);
    registry.submit_action(Action::Upgrade(FormatVersion::V4), &steward).unwrap();
    let result = registry.announce_attribute(OWNER, key.clone());
    assert!(
        matches!(result, Err(Rejection::AttributeConflict { .. })) && find_key(&registry).is_none()
    );

    registry.submit_action(Action::RetireAttributes([ordinary_id].into()), &steward).unwrap();
    let misnamed = Attribute::new("person", ValueType::PatientKey);
    assert!(matches!(registry.announce_attribute(OWNER, misnamed), Err(Rejection::Malformed(_))));
    registry.announce_attribute(OWNER, key).unwrap();
    let retirement = Action::RetireAttributes([find_key(&registry).unwrap()].into());
    assert!(matches!(registry.submit_action(retirement, &steward), Err(Rejection::Malformed(_))));
}
