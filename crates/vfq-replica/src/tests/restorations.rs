use vfq_core::entry::OwnerRestoration;

use super::*;

fn sign_restoration(registry: &TestRegistry, edit: impl FnOnce(&mut OwnerRestoration)) -> Write {
    let mut restoration = OwnerRestoration::from(registry.get_record());
    edit(&mut restoration);
    registry.sign_action("steward", Action::RestoreOwner(restoration))
}

#[test]
fn owner_is_excluded_until_a_root_has_the_lost_rows_or_it_is_reset() {
    for (reset_count, is_reset_again) in [(0, false), (2, false), (0, true)] {
        let mut registry = TestRegistry::new(1);
        registry.publish_root(OWNER, 5).unwrap();
        let row_log_root = registry.build_root(OWNER, 9).0.row_log_root;
        let write = sign_restoration(&registry, |lost| {
            (lost.reset_count, lost.row_count, lost.row_log_root) = (reset_count, 9, row_log_root)
        });
        registry.submit_with_retry(write);
        assert_eq!(registry.get_record().reset_count, reset_count);
        assert_eq!(registry.get_record().row_count(), if reset_count > 0 { 0 } else { 5 });
        let lowered = registry.sign_owner_change(|enrollment| enrollment.max_rows = 8);
        assert_rejected!(registry, lowered, Rejection::LimitExceeded { .. });
        registry.publish_root(OWNER, 8).unwrap();
        assert_eq!(registry.get_record().get_status(), OwnerStatus::NoRoot);

        if is_reset_again {
            registry.submit(&registry.sign_action("steward", Action::ResetOwner(OWNER))).unwrap();
        }
        registry.publish_root(OWNER, if is_reset_again { 1 } else { 9 }).unwrap();
        assert_eq!(registry.get_record().get_status(), OwnerStatus::Active);
    }
}

#[test]
fn root_that_was_signed_before_the_restoration_does_not_end_the_exclusion() {
    for (logged_row_count, row_count) in [(5, 9), (5, 12), (10, 10), (10, 12)] {
        let mut registry = TestRegistry::new(1);
        registry.publish_root(OWNER, logged_row_count).unwrap();
        let (root, proof) = registry.build_root(OWNER, row_count);
        let pending = registry.sign_usable_root(root, proof, &derive_key("owner", 0));
        let restoration = sign_restoration(&registry, |lost| {
            (lost.row_count, lost.row_log_root) = (9, Hash([1; 32]))
        });
        registry.submit(&restoration).unwrap();
        registry.submit(&pending).unwrap();
        assert_eq!(registry.get_record().get_status(), OwnerStatus::NoRoot);
    }
}

#[test]
fn only_the_steward_restores_and_only_what_the_log_could_have_held() {
    let mut registry = TestRegistry::new(1);
    let id = AttributeId(registry.state().catalog().attributes().len() as u32);
    let restore_attribute = |id| Action::RestoreAttribute(id, build_attribute("score", 9));
    for action in [restore_attribute(id), Action::RestoreOwner(registry.get_record().into())] {
        let write = registry.sign_action("analyst", action.clone());
        assert_rejected!(registry, write, Rejection::Unauthorized(_));
        let mut old = TestRegistry::with_format_version(1, FormatVersion::V2);
        assert_rejected!(old, old.sign_action("steward", action), Rejection::OutOfSequence { .. });
    }
    let write = registry.sign_action("steward", restore_attribute(AttributeId(id.0 + 1)));
    assert_rejected!(registry, write, Rejection::OutOfSequence { .. });
    for attribute in [AGE, id] {
        let write = sign_restoration(&registry, |lost| lost.attributes.push((attribute, 0)));
        assert_rejected!(registry, write, Rejection::Malformed(_));
    }
    let write = sign_restoration(&registry, |lost| lost.suspended_reset_counts.push(1));
    assert_rejected!(registry, write, Rejection::LimitExceeded { .. });

    registry.submit(&registry.sign_action("steward", restore_attribute(id))).unwrap();
    registry.submit(&sign_restoration(&registry, |lost| lost.attributes.push((id, 0)))).unwrap();
    let (network, key) = (registry.state().network(), derive_key("owner", 0));
    let announcement = Write::sign_announcement(OWNER, build_attribute("score", 9), network, &key);
    let expected_index = registry.state().tree_size();
    assert_eq!(registry.submit_with_retry(announcement), expected_index);
    assert_eq!(registry.get_record().attributes.len(), 1);
}
