use vfq_core::checkpoint::{Epoch, RegistryKeySet, RegistryNode, VerifierKey};
use vfq_core::entry::Role;

use super::*;

fn find_principal(registry: &TestRegistry, role: &str, index: u32) -> Option<Principal> {
    registry.state().find_principal(&derive_key(role, index).public_key())
}

#[test]
fn genesis_identifies_every_party() {
    let registry = TestRegistry::new(2);
    assert_eq!(find_principal(&registry, "steward", 0), Some(Principal::Steward));
    assert_eq!(find_principal(&registry, "registry", 4), Some(Principal::RegistryNode(4)));
    assert_eq!(find_principal(&registry, "analyst", 1), Some(Principal::Analyst(MemberId(1))));
    assert_eq!(
        find_principal(&registry, "coordinator", 0),
        Some(Principal::Coordinator(MemberId(2)))
    );
    assert_eq!(find_principal(&registry, "owner", 1), Some(Principal::Owner(OwnerId(1))));
    assert_eq!(find_principal(&registry, "owner", 2), None);
}

#[test]
fn rejects_invalid_genesis() {
    let edits: [fn(&mut Genesis); 6] = [
        |genesis| genesis.owners[0].body.max_rows -= 1,
        |genesis| genesis.members[0].body.name.push('x'),
        |genesis| genesis.key_set.body.keys.truncate(1),
        |genesis| genesis.owners.swap(0, 1),
        |genesis| genesis.attributes.truncate(3),
        |genesis| genesis.views[0].slot = ON_DEMAND_SLOTS.start,
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut genesis = build_versioned_genesis(2, FormatVersion::V3);
        edit(&mut genesis);
        assert!(
            Replica::from_genesis(&genesis.sign(&derive_key("steward", 0))).is_err(),
            "edit {index}"
        );
    }
    let forged = build_genesis(2).sign(&derive_key("analyst", 0));
    assert_eq!(Replica::from_genesis(&forged).err(), Some(Rejection::InvalidSignature));
}

#[test]
fn enrolls_only_next_identifier_with_unused_key_and_steward_signature() {
    let mut registry = TestRegistry::new(1);
    let build_enrollment = |id, role| {
        OwnerEnrollment::new(OwnerId(id), derive_key(role, 0).public_key(), "clinic", "west", 100)
    };
    let sign_enrollment =
        |registry: &TestRegistry, body| Write::EnrollOwner(registry.sign_as_steward(body));

    assert_rejected!(
        registry,
        sign_enrollment(&registry, build_enrollment(2, "new")),
        Rejection::OutOfSequence { .. }
    );
    for role in ["steward", "registry", "analyst", "owner"] {
        assert_rejected!(
            registry,
            sign_enrollment(&registry, build_enrollment(1, role)),
            Rejection::KeyInUse(_)
        );
    }
    let self_signed =
        Signed::sign(build_enrollment(1, "new"), registry.state().network(), &derive_key("new", 0));
    assert_rejected!(registry, Write::EnrollOwner(self_signed), Rejection::InvalidSignature);
    assert_rejected!(
        registry,
        registry.sign_owner_change(|body| body.kind = "a\nb".into()),
        Rejection::Malformed(_)
    );
    assert_rejected!(
        registry,
        registry.sign_owner_change(|body| body.max_rows += 1),
        Rejection::LimitExceeded { .. }
    );
    assert_rejected!(
        registry,
        Write::EnrollOwner(registry.get_record().enrollment.clone()),
        Rejection::Malformed(_)
    );

    registry.submit_with_retry(sign_enrollment(&registry, build_enrollment(1, "new")));
    assert_eq!(find_principal(&registry, "new", 0), Some(Principal::Owner(OwnerId(1))));
}

#[test]
fn rotation_and_revocation_disable_keys_and_cannot_be_replayed() {
    let mut registry = TestRegistry::new(1);
    let (old_key, new_key) = (derive_key("owner", 0), derive_key("new", 0));
    registry.publish_root(OWNER, 5).unwrap();
    let rotation = registry.sign_owner_change(|body| body.public_key = new_key.public_key());
    registry.submit_with_retry(rotation.clone());
    assert_eq!(find_principal(&registry, "owner", 0), None);
    assert_eq!(registry.get_record().get_status(), OwnerStatus::Active);
    assert_rejected!(registry, registry.sign_root(6, &old_key, |_| ()), Rejection::Unauthorized(_));
    registry.submit(&registry.sign_root(6, &new_key, |_| ())).unwrap();

    registry.submit(&registry.sign_owner_change(|body| body.is_revoked = true)).unwrap();
    assert_eq!(find_principal(&registry, "new", 0), None);
    assert_eq!(registry.get_record().active_root(), None);
    assert_rejected!(registry, registry.sign_root(7, &new_key, |_| ()), Rejection::Unauthorized(_));
    assert_rejected!(registry, rotation, Rejection::OutOfSequence { .. });
}

#[test]
fn member_changes_update_coordinator_list_and_authorization() {
    let mut registry = TestRegistry::new(0);
    let role = Role::Coordinator { address: "moved.invalid:1".into() };
    assert_rejected!(
        registry,
        registry.sign_member_change(0, |body| body.role = role.clone()),
        Rejection::Malformed(_)
    );
    registry.submit_with_retry(registry.sign_member_change(3, |body| body.role = role));
    registry.submit_with_retry(registry.sign_member_change(2, |body| body.is_revoked = true));
    let coordinators = registry.state().catalog().coordinators();
    assert!(coordinators.map(|coordinator| coordinator.address).eq(["moved.invalid:1"]));

    registry.submit(&registry.sign_member_change(0, |body| body.is_revoked = true)).unwrap();
    assert_rejected!(
        registry,
        registry.sign_action("analyst", build_declaration(1)),
        Rejection::Unauthorized(_)
    );
}

#[test]
fn installs_only_valid_next_key_set() {
    let mut registry = TestRegistry::new(1);
    let sign_key_set = |registry: &TestRegistry, edit: fn(&mut RegistryKeySet)| {
        let mut key_set = registry.state().catalog().key_set().body.clone();
        key_set.sequence += 1;
        key_set.first_index = registry.state().tree_size();
        key_set.keys[1].public_key = derive_key("new", 0).public_key();
        edit(&mut key_set);
        Write::InstallKeySet(registry.sign_as_steward(key_set))
    };
    assert_rejected!(
        registry,
        sign_key_set(&registry, |set| set.sequence = 0),
        Rejection::OutOfSequence { .. }
    );
    assert_rejected!(
        registry,
        sign_key_set(&registry, |set| set.keys.truncate(3)),
        Rejection::OutOfSequence { .. }
    );
    assert_rejected!(
        registry,
        sign_key_set(&registry, |set| set.first_index += 1),
        Rejection::LimitExceeded { .. }
    );
    assert_rejected!(
        registry,
        sign_key_set(&registry, |set| set.keys[0] = set.keys[1].clone()),
        Rejection::Malformed(_)
    );
    assert_rejected!(
        registry,
        sign_key_set(&registry, |set| set.keys.swap(2, 3)),
        Rejection::KeyInUse(_)
    );

    registry.submit_with_retry(sign_key_set(&registry, |_| ()));
    assert_eq!(find_principal(&registry, "new", 0), Some(Principal::RegistryNode(1)));
    assert_eq!(find_principal(&registry, "registry", 1), None);
}

#[test]
fn voters_change_one_at_a_time_and_only_from_or_to_a_learner() {
    let mut registry = TestRegistry::new(1);
    let sign_key_set = |registry: &TestRegistry, edit: fn(&mut Vec<RegistryNode>)| {
        let mut key_set = registry.state().catalog().key_set().body.clone();
        let mut nodes = key_set.list_nodes();
        edit(&mut nodes);
        key_set.set_nodes(nodes);
        key_set.sequence += 1;
        Write::InstallKeySet(registry.sign_as_steward(key_set))
    };
    fn build_node(index: u8, role: &str, is_voter: bool) -> RegistryNode {
        let key = VerifierKey { name: "new".into(), public_key: derive_key(role, 0).public_key() };
        RegistryNode { index, key, is_voter, addresses: None }
    }
    let invalid_edits: [fn(&mut Vec<RegistryNode>); 7] = [
        |nodes| nodes.push(build_node(5, "new", true)),
        |nodes| nodes.push(build_node(4, "new", false)),
        |nodes| nodes.push(build_node(5, "registry", false)),
        |nodes| nodes.truncate(4),
        |nodes| nodes[..2].iter_mut().for_each(|node| node.is_voter = false),
        |nodes| (nodes[0].is_voter, nodes[1]) = (false, build_node(1, "new", true)),
        |nodes| nodes[0].addresses = Some(Default::default()),
    ];
    for edit in invalid_edits {
        assert_rejected!(registry, sign_key_set(&registry, edit), Rejection::Malformed(_));
    }
    assert_rejected!(
        registry,
        sign_key_set(&registry, |nodes| nodes.push(build_node(5, "owner", false))),
        Rejection::KeyInUse(_)
    );
    let steps: [fn(&mut Vec<RegistryNode>); 4] = [
        |nodes| nodes.push(build_node(5, "new", false)),
        |nodes| nodes[0].is_voter = false,
        |nodes| drop(nodes.remove(0)),
        |nodes| nodes[4].is_voter = true,
    ];
    for edit in steps {
        registry.apply_write(&sign_key_set(&registry, edit)).unwrap();
    }
    assert_eq!(find_principal(&registry, "new", 0), Some(Principal::RegistryNode(5)));
    assert_eq!(find_principal(&registry, "registry", 0), None);
    let removed = (derive_key("registry", 0).public_key(), Principal::RegistryNode(0));
    assert_eq!(Vec::from_iter(registry.state().get_replaced_keys().iter().copied()), [removed]);
}

#[test]
fn only_a_recovery_skips_key_sets_of_format_3_and_no_key_set_lowers_the_epoch() {
    let mut registry =
        TestRegistry::with_format_version(0, vfq_core::format_version::FormatVersion::V3);
    for (sequence, number, is_closed, expected) in [
        (2, 0, false, false),
        (2, 0, true, true),
        (1, 0, true, false),
        (3, 0, false, false),
        (4, 1, false, true),
        (6, 1, false, false),
        (5, 0, true, false),
        (5, 1, false, true),
    ] {
        let (current, epoch) = (
            registry.state().catalog().key_set(),
            Epoch { number, is_closed, has_own_origin: false },
        );
        let next = RegistryKeySet { sequence, epoch, ..current.body.clone() };
        let signed = Signed::sign(next, registry.state().network(), &derive_key("steward", 0));
        let result = registry.apply_write(&Write::InstallKeySet(signed));
        assert_eq!(result.is_ok(), expected, "key set {sequence} of {epoch:?}");
    }
}

#[test]
fn only_an_upgraded_network_enrolls_an_auditor() {
    use vfq_core::format_version::FormatVersion::{V1, V2};
    for (version, expected) in [(V1, Some(Rejection::RoundsUnsupported)), (V2, None)] {
        let mut registry = TestRegistry::with_format_version(1, version);
        let write = registry.sign_member_change(0, |body| body.role = Role::Auditor);
        assert_eq!(registry.submit(&write).err(), expected);
        assert_eq!(registry.state().is_auditor(MemberId(0)), expected.is_none());
    }
}
