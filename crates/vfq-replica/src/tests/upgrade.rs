use vfq_core::root::{MAX_SEGMENT_COUNT, RowCommitment};

use super::*;

const UPGRADE: Action = Action::Upgrade(FormatVersion::V2);

#[test]
fn new_network_has_the_current_version() {
    let mut registry = TestRegistry::new(1);
    assert_eq!(registry.state().catalog().format_version(), FormatVersion::CURRENT);
    let downgrade = registry.sign_action("steward", Action::Upgrade(FormatVersion::V1));
    assert_rejected!(registry, downgrade, Rejection::OutOfSequence { .. });
}

#[test]
fn upgrade_by_the_steward_removes_on_demand_views_and_reaches_synced_states() {
    let mut registry = TestRegistry::with_format_version(1, FormatVersion::V1);
    let standing_views = registry.state().catalog().views().to_vec();
    registry.submit(&registry.sign_action("analyst", build_declaration(1))).unwrap();
    assert_rejected!(
        registry,
        registry.sign_action("analyst", UPGRADE),
        Rejection::Unauthorized(_)
    );
    let known = registry.state().clone();
    registry.submit_with_retry(registry.sign_action("steward", UPGRADE));
    for action in [UPGRADE, build_declaration(1), Action::RenewView(ViewId(0))] {
        let write = registry.sign_action("steward", action);
        assert_rejected!(registry, write, Rejection::OutOfSequence { .. });
    }

    let delta = decode(&encode(&registry.state().delta_since(known.tree_size()))).unwrap();
    let synced = RegistryState::apply_delta(Some(&known), &delta).unwrap();
    assert_eq!(synced.catalog().format_version(), FormatVersion::V2);
    assert_eq!(synced.catalog().views(), standing_views);
    assert_eq!(synced.root(), registry.state().root());
}

#[test]
fn state_root_binds_the_version() {
    let mut state = RegistryState::clone(TestRegistry::new(1).state());
    let root = state.root();
    state.catalog_mut().counters_mut().format_version = FormatVersion::V1;
    assert_ne!(state.root(), root);
}

#[test]
fn row_commitment_needs_version_2_and_must_continue_from_the_logged_one() {
    let (mut registry, key) =
        (TestRegistry::with_format_version(1, FormatVersion::V1), derive_key("owner", 0));
    let sign_uncommitted_root = |registry: &TestRegistry| {
        let (root, proof) = registry.build_root(OWNER, 5);
        Write::sign_root(root, proof, registry.state().network(), &key)
    };
    assert_rejected!(
        registry,
        TestRegistry::new(1).sign_root(5, &key, |_| ()),
        Rejection::Malformed(_)
    );
    registry.submit(&sign_uncommitted_root(&registry)).unwrap();
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Active);
    for write in [registry.sign_action("steward", UPGRADE), sign_uncommitted_root(&registry)] {
        registry.submit(&write).unwrap();
        assert_eq!(registry.get_record().get_status(), OwnerStatus::NoRowCommitment);
    }
    registry.publish_root(OWNER, 5).unwrap();
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Active);

    assert_rejected!(registry, sign_uncommitted_root(&registry), Rejection::Malformed(_));
    let Write::UpdateRoot(update) = registry.sign_root(9, &key, |_| ()) else { unreachable!() };
    let (hash, row_count) = update.row_transition.base.unwrap();
    for base in [None, Some((Hash::ZERO, row_count)), Some((hash, row_count - 1))] {
        let mut update = update.clone();
        update.row_transition.base = base;
        assert_rejected!(registry, Write::UpdateRoot(update), Rejection::Malformed(_));
    }
    let segment_row_counts = vec![0; MAX_SEGMENT_COUNT + 1].into();
    let commitment = Some(RowCommitment { hash, segment_row_counts });
    let write = registry.sign_root(9, &key, |root| root.row_commitment = commitment);
    assert_rejected!(registry, write, Rejection::LimitExceeded { .. });
    registry.submit_with_retry(Write::UpdateRoot(update));
}

#[test]
fn upgrade_from_version_2_keeps_the_owners_and_admits_detached_fraud_reports() {
    let (mut registry, owner) =
        (TestRegistry::with_format_version(1, FormatVersion::V2), OwnerId(0));
    let (root, proof) = registry.build_root(owner, 5);
    registry.submit(&registry.sign_usable_root(root, proof, &derive_key("owner", 0))).unwrap();
    let challenge = registry.build_challenge(owner);
    let report =
        registry.sign_action("analyst", Action::ReportDetachedFraud(challenge.subject.clone()));
    registry.submit(&registry.sign_action("analyst", Action::Challenge(challenge))).unwrap();
    assert_rejected!(registry, report.clone(), Rejection::OutOfSequence { .. });
    let record = registry.get_record().clone();
    registry.submit(&registry.sign_action("steward", Action::Upgrade(FormatVersion::V3))).unwrap();
    assert_eq!(*registry.get_record(), record);
    registry.submit(&report).unwrap();
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Suspended);
}
