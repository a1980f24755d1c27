use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;

use super::*;

const NEW_ATTRIBUTE: AttributeId = AttributeId(BASE_ATTRIBUTE_COUNT as u32);

#[test]
fn admits_one_root_per_version() {
    let (mut registry, key) = (TestRegistry::new(2), derive_key("owner", 0));
    assert_eq!(registry.get_record().get_status(), OwnerStatus::NoRoot);
    let (first, competing) =
        (registry.sign_root(5, &key, |_| ()), registry.sign_root(6, &key, |_| ()));
    registry.submit_with_retry(first.clone());
    assert_rejected!(registry, competing, Rejection::RootConflict { current_version: 1, .. });
    registry.publish_root(OWNER, 9).unwrap();
    assert_rejected!(registry, first, Rejection::RootConflict { current_version: 2, .. });
    assert_eq!(registry.get_record().active_root().unwrap().row_count, 9);
}

#[test]
fn rejects_roots_that_do_not_extend_logged_one() {
    let (mut registry, key) =
        (TestRegistry::with_format_version(2, FormatVersion::V3), derive_key("owner", 0));
    registry.submit(&registry.sign_owner_change(|body| body.max_rows = 100)).unwrap();
    registry.publish_root(OWNER, 5).unwrap();
    let other_hash = Hash([1; 32]);

    assert_rejected!(
        registry,
        registry.sign_root(9, &derive_key("owner", 1), |_| ()),
        Rejection::Unauthorized(_)
    );
    assert_rejected!(
        registry,
        registry.sign_root(9, &key, |root| root.version += 1),
        Rejection::RootConflict { .. }
    );
    assert_rejected!(
        registry,
        registry.sign_root(9, &key, |root| root.previous_root = other_hash),
        Rejection::RootConflict { .. }
    );
    assert_rejected!(
        registry,
        registry.sign_root(4, &key, |_| ()),
        Rejection::InconsistentRowLog { .. }
    );
    for row_count in [5, 9] {
        let write = registry.sign_root(row_count, &key, |root| root.row_log_root = other_hash);
        assert_rejected!(registry, write, Rejection::InconsistentRowLog { .. });
    }
    assert_rejected!(
        registry,
        registry.sign_root(101, &key, |_| ()),
        Rejection::LimitExceeded { limit: 100, .. }
    );
    assert_rejected!(
        registry,
        registry.sign_root(9, &key, |root| root.legacy_views.as_mut().unwrap().view_count += 1),
        Rejection::LimitExceeded { .. }
    );
    assert_rejected!(
        registry,
        registry.sign_root(9, &key, |root| root.legacy_views.as_mut().unwrap().view_count -= 1),
        Rejection::Malformed(_)
    );
    assert_rejected!(
        registry,
        registry.sign_root(9, &key, |root| root.attribute_count = 1),
        Rejection::LimitExceeded { .. }
    );
    registry.publish_root(OWNER, 100).unwrap();
    assert_rejected!(
        registry,
        registry.sign_owner_change(|body| body.max_rows = 99),
        Rejection::LimitExceeded { .. }
    );
}

#[test]
fn reset_restarts_row_log_and_keeps_versions_rising() {
    let mut registry = TestRegistry::new(1);
    let old_root = registry.sign_root(50, &derive_key("owner", 0), |_| ());
    registry.submit(&old_root).unwrap();
    assert_rejected!(
        registry,
        registry.sign_action("analyst", Action::ResetOwner(OWNER)),
        Rejection::Unauthorized(_)
    );
    registry.submit_with_retry(registry.sign_action("steward", Action::ResetOwner(OWNER)));
    assert_eq!(registry.get_record().get_status(), OwnerStatus::NoRoot);
    assert_rejected!(registry, old_root, Rejection::RootConflict { .. });

    registry.publish_root(OWNER, 3).unwrap();
    let record = registry.get_record();
    assert_eq!(
        (record.reset_count, record.active_root().unwrap().version, record.row_count()),
        (1, 2, 3)
    );
}

#[test]
fn announcement_creates_views_that_count_from_next_root() {
    let (mut registry, key) =
        (TestRegistry::with_format_version(2, FormatVersion::V3), derive_key("owner", 0));
    registry.publish_root(OWNER, 5).unwrap();
    let network = registry.state().network();
    registry.submit_with_retry(Write::sign_announcement(
        OWNER,
        build_attribute("bmi", 90),
        network,
        &key,
    ));
    let view = registry.state().catalog().views().last().unwrap().view.clone();
    assert!(view.definition.attributes().contains(&NEW_ATTRIBUTE));

    registry.submit(&registry.sign_root(8, &key, |root| root.attribute_count = 0)).unwrap();
    assert!(!registry.get_record().has_view(&view));
    registry.publish_root(OWNER, 20).unwrap();
    registry.publish_root(OWNER, 30).unwrap();
    assert!(registry.get_record().has_view(&view));
    assert_eq!(registry.get_record().count_predating_rows(NEW_ATTRIBUTE), Some(8));
    registry.publish_root(OwnerId(1), 20).unwrap();
    assert!(!registry.state().get_owner(OwnerId(1)).unwrap().has_view(&view));
}

#[test]
fn identical_announcement_adopts_and_conflicting_one_shows_both_definitions() {
    let mut registry = TestRegistry::new(2);
    registry.announce_attribute(OwnerId(1), build_attribute("bmi", 90)).unwrap();
    let changed_at = registry.state().catalog().changed_at();

    let message =
        registry.announce_attribute(OWNER, build_attribute("bmi", 80)).unwrap_err().to_string();
    assert!(message.contains("0 to 90") && message.contains("0 to 80"), "{message}");
    let age = registry.state().catalog().attributes()[AGE.index()].clone();
    assert_eq!(
        registry.announce_attribute(OWNER, age),
        Err(Rejection::BaseAttribute("age".into()))
    );
    assert!(matches!(
        registry.announce_attribute(OWNER, build_attribute("owner_id", 9)),
        Err(Rejection::Malformed(_))
    ));

    registry.announce_attribute(OWNER, build_attribute("bmi", 90)).unwrap();
    assert_eq!(registry.get_record().attributes[0].attribute, NEW_ATTRIBUTE);
    assert_eq!(registry.state().catalog().changed_at(), changed_at);
}

#[test]
fn one_owner_cannot_use_up_the_attributes_of_the_network() {
    let mut registry = TestRegistry::new(2);
    for index in 0..MAX_ATTRIBUTES_PER_AUTHOR {
        registry.announce_attribute(OWNER, build_attribute(&format!("a{index}"), 9)).unwrap();
    }
    let (network, key) = (registry.state().network(), derive_key("owner", 0));
    let write = Write::sign_announcement(OWNER, build_attribute("bmi", 90), network, &key);
    assert_rejected!(registry, write.clone(), Rejection::LimitExceeded { .. });
    registry.announce_attribute(OwnerId(1), build_attribute("bmi", 90)).unwrap();
    registry.submit_with_retry(write);
}
