mod summaries;

use vfq_core::encoding::{decode, encode};
use vfq_core::entry::{MemberEnrollment, OwnerEnrollment, Role, RootUpdate, Write};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{PublicKey, SecretKey, Signed};
use vfq_core::merkle::{LogHasher, TreeHasher};
use vfq_core::state::{DeltaError, OwnerRecord, RecordsDelta, RegistryState, Row};
use vfq_core::sync::{Nonce, PrefixProof, SealedCheckpoint, StateUpdate, SyncScope};
use vfq_replica::testing::{ORIGIN, TestRegistry, derive_key};
use vfq_verify::{ForkError, ForkEvidence, SyncError, VerifiedOwnerState, VerifiedState};

use crate::{OWNER, start_session, verify_state};

fn replace_records(update: &mut StateUpdate, owners: Vec<Row<OwnerRecord>>) {
    update.delta.records = RecordsDelta::Full { members: Vec::new(), owners, roots: Vec::new() };
}

/// Returns an update in which every registry node has signed a state with an edited record.
fn sign_false_state(
    registry: &TestRegistry,
    known: &VerifiedState,
    edit: impl FnOnce(&mut OwnerRecord),
) -> StateUpdate {
    let mut update = registry.build_update(SyncScope::Full, known.tree_size());
    let (original, index, changed_at) =
        (known.get_owner(OWNER).unwrap(), OWNER.0, known.tree_size());
    let mut value = original.clone();
    edit(&mut value);
    replace_records(&mut update, vec![Row { index, changed_at, value }]);
    seal_false_delta(registry, known, update)
}

/// Replaces the checkpoint of `update` by one that every registry node has signed for its delta.
fn seal_false_delta(
    registry: &TestRegistry,
    known: &VerifiedState,
    mut update: StateUpdate,
) -> StateUpdate {
    let mut seal = update.checkpoint.seal;
    if let Ok(state) = RegistryState::apply_summary_delta(Some(known), &update.delta) {
        seal.state_root = state.root();
    }
    let mut log = registry.log().clone();
    log.push(LogHasher::hash_leaf(&seal.to_leaves()[0]));
    let signed = registry.sign_checkpoint(&log);
    update.checkpoint = SealedCheckpoint::build(&log, signed, seal).unwrap();
    update.prefix_proof = Some(PrefixProof::build(&log, known.tree_size(), log.size()).unwrap());
    update
}

/// Returns an update that names `public_key`, but is signed with `key`.
fn sign_root_as(registry: &TestRegistry, key: &SecretKey, public_key: PublicKey) -> Write {
    let (root, proof) = registry.build_root(OWNER, 11);
    let Write::UpdateRoot(update) = registry.sign_usable_root(root, proof, key) else {
        unreachable!()
    };
    Write::UpdateRoot(Box::new(RootUpdate { public_key, ..*update }))
}

#[test]
fn update_carries_only_changed_roots() {
    let (mut registry, trust, known) = start_session();
    registry.publish_root(OWNER, 17).unwrap();
    let mut update = registry.build_update(SyncScope::Full, known.tree_size());
    assert!(
        matches!(&update.delta.records, RecordsDelta::Full { owners, roots, .. } if owners.is_empty() && roots.len() == 1)
    );
    let next = VerifiedState::advance(&trust, Some(&known), &update).unwrap();
    assert!(next.owners().map(OwnerRecord::row_count).eq([17, 0, 0]));
    assert!(known.owners().map(OwnerRecord::row_count).eq([10, 0, 0]));
    assert_eq!(VerifiedState::restore(&trust, &next.to_update()).unwrap().root(), next.root());

    let unchanged = registry.build_update(SyncScope::Full, next.tree_size());
    assert_eq!(
        VerifiedState::advance(&trust, Some(&next), &unchanged).unwrap().root(),
        next.root()
    );
    replace_records(&mut update, Vec::new());
    let result = VerifiedState::advance(&trust, Some(&known), &update);
    assert!(matches!(result, Err(SyncError::StateRootMismatch { .. })));
}

#[test]
fn update_spans_several_versions_and_carries_only_the_last_root() {
    let (mut registry, trust, first) = start_session();
    let mut states = vec![first];
    for row_count in 11..14 {
        registry.publish_root(OWNER, row_count).unwrap();
        states.push(crate::verify_state(&registry));
    }
    let sizes = [0, 1, 2].map(|index| {
        let update = registry.build_update(SyncScope::Full, states[index].tree_size());
        let next = VerifiedState::advance(&trust, Some(&states[index]), &update).unwrap();
        assert_eq!(next.get_owner(OWNER), registry.state().get_owner(OWNER));
        encode(&update.delta.records).len()
    });
    assert!(sizes.iter().all(|&size| size == sizes[0] && size < 200), "{sizes:?} bytes");
}

#[test]
fn rejects_root_signed_with_the_key_that_a_rotation_replaced() {
    let (mut registry, trust, known) = start_session();
    let (old_key, new_key) = (derive_key("owner", 0), derive_key("new", 0));
    let public_key = new_key.public_key();
    let enrollment = known.get_owner(OWNER).unwrap().enrollment.body.clone();
    let enrollment = OwnerEnrollment { sequence: 1, public_key, ..enrollment };
    let enrollment = Signed::sign(enrollment, trust.network(), &derive_key("steward", 0));
    registry.submit(&Write::EnrollOwner(enrollment)).unwrap();
    for (key, expected) in [(new_key, None), (old_key, Some(SyncError::InvalidRecordSignature))] {
        let mut branch = registry.clone();
        branch.apply_write(&sign_root_as(&branch, &key, public_key)).unwrap();
        branch.seal(Vec::new());
        let update = branch.build_update(SyncScope::Full, known.tree_size());
        assert_eq!(VerifiedState::advance(&trust, Some(&known), &update).err(), expected);
    }
}

#[test]
fn rejects_every_altered_byte_without_reporting_fork() {
    let (mut registry, trust, known) = start_session();
    let owner_scope = SyncScope::Owner(OWNER);
    let known_to_owner =
        VerifiedOwnerState::advance(&trust, OWNER, None, &registry.build_update(owner_scope, 0))
            .unwrap();
    let attribute =
        vfq_core::schema::Attribute::new("smoker", vfq_core::schema::ValueType::Boolean);
    registry.announce_attribute(OwnerId(1), attribute).unwrap();
    registry.publish_root(OWNER, 11).unwrap();
    for scope in [SyncScope::Full, SyncScope::Summary, owner_scope] {
        let advance_state = |update: &StateUpdate| match scope {
            SyncScope::Full | SyncScope::Summary => {
                VerifiedState::advance(&trust, Some(&known), update).map(drop)
            }
            SyncScope::Owner(owner) => {
                VerifiedOwnerState::advance(&trust, owner, Some(&known_to_owner), update).map(drop)
            }
        };
        let update = registry.build_update(scope, known.tree_size());
        assert_eq!(advance_state(&update), Ok(()));
        let bytes = encode(&update);
        for index in 0..bytes.len() {
            let mut altered = bytes.clone();
            altered[index] ^= 1 << (index % 8);
            let Ok(altered) = decode(&altered) else { continue };
            let result = advance_state(&altered);
            assert!(
                !matches!(result, Ok(()) | Err(SyncError::Fork(_))),
                "byte {index} of {scope:?}: {result:?}"
            );
        }
    }
}

#[test]
fn rejects_stale_checkpoint_and_missing_consistency_proof() {
    let (mut registry, trust, old) = start_session();
    registry.seal(Vec::new());
    let new =
        VerifiedState::advance(&trust, None, &registry.build_update(SyncScope::Full, 0)).unwrap();
    assert!(matches!(
        VerifiedState::advance(&trust, Some(&new), &old.to_update()),
        Err(SyncError::Stale { .. })
    ));
    assert!(matches!(
        VerifiedState::advance(&trust, Some(&old), &new.to_update()),
        Err(SyncError::Consistency(_))
    ));
}

#[test]
fn rejects_current_checkpoint_with_earlier_seal() {
    let (mut registry, trust, old) = start_session();
    let signed = registry.publish_root(OWNER, 11).unwrap().checkpoint;
    let mut update = old.to_update();
    update.checkpoint.seal_proof =
        registry.log().prove_inclusion(old.tree_size() - 1, signed.body.size).unwrap();
    update.checkpoint.signed = signed;
    assert!(matches!(
        VerifiedState::advance(&trust, None, &update),
        Err(SyncError::SealNotLast { .. })
    ));
}

#[test]
fn accepts_nonce_only_in_its_own_seal() {
    let (mut registry, trust, old) = start_session();
    let (nonce, other_nonce) = (Nonce([1; 32]), Nonce([2; 32]));
    let update = registry.build_fresh_update(SyncScope::Full, old.tree_size(), nonce);
    let fresh = VerifiedState::advance(&trust, Some(&old), &update).unwrap();
    let proof = update.nonce_proof.as_ref();
    assert_eq!(fresh.verify_nonce(&nonce, proof), Ok(()));
    assert_eq!(fresh.verify_nonce(&other_nonce, proof), Err(SyncError::MissingNonce));
    assert_eq!(fresh.verify_nonce(&nonce, None), Err(SyncError::MissingNonce));
    assert_eq!(old.verify_nonce(&nonce, proof), Err(SyncError::MissingNonce));
}

#[test]
fn fork_yields_evidence_at_every_pair_of_sizes() {
    let (registry, trust, _) = start_session();
    let build_branch = |row_count, seal_count: u64| {
        let mut branch = registry.clone();
        branch.publish_root(OWNER, row_count).unwrap();
        branch.advance_clock(seal_count * 2_000);
        branch
    };
    for known_seal_count in 0..6 {
        let update = build_branch(11, known_seal_count).build_update(SyncScope::Full, 0);
        let known = VerifiedState::advance(&trust, None, &update).unwrap();
        for seal_count in known_seal_count..6 {
            let update =
                build_branch(12, seal_count).build_update(SyncScope::Full, known.tree_size());
            let Err(SyncError::Fork(evidence)) =
                VerifiedState::advance(&trust, Some(&known), &update)
            else {
                panic!("no fork reported for seal counts {known_seal_count} and {seal_count}");
            };
            assert_eq!(evidence.verify(&trust).unwrap().len(), 5);

            let honest =
                build_branch(11, seal_count).build_update(SyncScope::Full, known.tree_size());
            let mut fabricated = ForkEvidence { longer: honest.checkpoint.signed, ..*evidence };
            assert!(matches!(fabricated.verify(&trust), Err(ForkError::InvalidProof(_))));
            fabricated.prefix_proof = honest.prefix_proof.unwrap();
            assert_eq!(fabricated.verify(&trust), Err(ForkError::NoFork));
        }
    }
}

#[test]
fn registry_quorum_cannot_forge_or_roll_back_records() {
    let (mut registry, trust, first) = start_session();
    registry.publish_root(OWNER, 11).unwrap();
    registry.publish_root(OwnerId(1), 5).unwrap();
    let known =
        VerifiedState::advance(&trust, None, &registry.build_update(SyncScope::Full, 0)).unwrap();
    let advance_edited = |edit: &dyn Fn(&mut OwnerRecord)| {
        VerifiedState::advance(&trust, Some(&known), &sign_false_state(&registry, &known, edit))
            .err()
    };
    let sign_root = |row_count, role| {
        Some(Signed::sign(
            registry.build_root(OWNER, row_count).0,
            trust.network(),
            &derive_key(role, 0),
        ))
    };
    let mut forged_enrollment = known.get_owner(OWNER).unwrap().enrollment.clone();
    forged_enrollment.body.public_key = derive_key("registry", 0).public_key();
    let invalid_signature = Some(SyncError::InvalidRecordSignature);

    assert_eq!(advance_edited(&|record| record.root = sign_root(12, "owner")), None);
    assert_eq!(
        advance_edited(&|record| record.root = sign_root(12, "registry")),
        invalid_signature
    );
    assert_eq!(
        advance_edited(&|record| record.enrollment = forged_enrollment.clone()),
        invalid_signature
    );
    let forge_replaced_enrollment = |record: &mut OwnerRecord| {
        (record.root, record.root_enrollment) =
            (sign_root(12, "registry"), Some(forged_enrollment.clone().into()));
    };
    assert_eq!(advance_edited(&forge_replaced_enrollment), invalid_signature);
    assert!(matches!(
        advance_edited(&|record| record.root = sign_root(u64::MAX, "owner")),
        Some(SyncError::TooManyRows { .. })
    ));
    for root in [None, first.get_owner(OWNER).unwrap().root.clone()] {
        assert_eq!(
            advance_edited(&|record| record.root = root.clone()),
            Some(SyncError::RolledBack(OWNER))
        );
    }
    assert_eq!(
        advance_edited(&|record| *record = known.get_owner(OwnerId(1)).unwrap().clone()),
        Some(DeltaError::WrongIdentifier { index: 0 }.into())
    );
}

#[test]
fn rejects_patch_that_owner_did_not_sign() {
    let (mut registry, trust, known) = start_session();
    let write =
        sign_root_as(&registry, &derive_key("registry", 0), derive_key("owner", 0).public_key());
    registry.apply_write(&write).unwrap();
    registry.seal(Vec::new());
    let update = registry.build_update(SyncScope::Full, known.tree_size());
    assert!(matches!(&update.delta.records, RecordsDelta::Full { roots, .. } if roots.len() == 1));
    assert_eq!(
        VerifiedState::advance(&trust, Some(&known), &update).err(),
        Some(SyncError::InvalidRecordSignature)
    );
}

#[test]
fn root_verifies_under_key_that_admitted_it() {
    let (mut registry, trust, known) = start_session();
    for sequence in 1..=2 {
        let public_key = derive_key("new", sequence).public_key();
        let enrollment = OwnerEnrollment {
            sequence,
            public_key,
            ..known.get_owner(OWNER).unwrap().enrollment.body.clone()
        };
        registry
            .submit(&Write::EnrollOwner(Signed::sign(
                enrollment,
                trust.network(),
                &derive_key("steward", 0),
            )))
            .unwrap();
        let state =
            VerifiedState::advance(&trust, None, &registry.build_update(SyncScope::Full, 0))
                .unwrap();
        assert_eq!(state.get_owner(OWNER).unwrap().active_root().unwrap().row_count, 10);
    }
}

#[test]
fn rejects_update_of_another_scope() {
    let (registry, trust, _) = start_session();
    let wrong_scope = SyncError::Delta(DeltaError::WrongScope);
    for scope in [SyncScope::Full, SyncScope::Owner(OwnerId(1))] {
        let update = registry.build_update(scope, 0);
        assert_eq!(
            VerifiedOwnerState::advance(&trust, OWNER, None, &update).unwrap_err(),
            wrong_scope
        );
    }
    let update = registry.build_update(SyncScope::Owner(OWNER), 0);
    assert_eq!(VerifiedState::advance(&trust, None, &update).unwrap_err(), wrong_scope);
}

#[test]
fn valid_proof_of_another_prefix_is_no_fork() {
    let (mut registry, trust, known) = start_session();
    registry.seal(Vec::new());
    let (expected, actual) = (known.tree_size(), known.tree_size() - 1);
    let update = registry.build_update(SyncScope::Full, actual);
    assert_eq!(
        VerifiedState::advance(&trust, Some(&known), &update).unwrap_err(),
        ForkError::WrongPrefixSize { expected, actual }.into()
    );
}

#[test]
fn rejects_state_with_another_network_or_key_set_than_its_checkpoint() {
    let (registry, trust, known) = start_session();
    let (mut other_network, mut other_key_set) = (known.to_update(), known.to_update());
    let mut bytes = encode(&other_network.delta);
    let origin_offset = bytes.windows(ORIGIN.len()).position(|text| text == ORIGIN.as_bytes());
    bytes[origin_offset.unwrap()] = b'x';
    other_network.delta = decode(&bytes).unwrap();
    let mut key_set = known.catalog().key_set().body.clone();
    key_set.sequence = 1;
    other_key_set.checkpoint.signed.key_set =
        Signed::sign(key_set, trust.network(), &derive_key("steward", 0));
    for update in [seal_false_delta(&registry, &known, other_network), other_key_set] {
        let result = VerifiedState::advance(&trust, None, &update);
        assert_eq!(result.unwrap_err(), SyncError::SettingsMismatch);
    }
}

#[test]
fn registry_quorum_cannot_undo_a_revocation() {
    let (mut registry, trust, first) = start_session();
    let original = &first.get_owner(OWNER).unwrap().enrollment;
    let revocation = OwnerEnrollment { sequence: 1, is_revoked: true, ..original.body.clone() };
    let revocation = Signed::sign(revocation, trust.network(), &derive_key("steward", 0));
    registry.submit(&Write::EnrollOwner(revocation)).unwrap();
    let known = verify_state(&registry);
    let update = sign_false_state(&registry, &known, |record| record.enrollment = original.clone());
    let result = VerifiedState::advance(&trust, Some(&known), &update);
    assert_eq!(result.unwrap_err(), SyncError::RolledBack(OWNER));
}

#[test]
fn registry_quorum_cannot_enroll_a_member() {
    let coordinator = Role::Coordinator { address: "127.0.0.1:0".into() };
    // Owners receive only the coordinators.
    for (role, is_sent_to_owners) in [(Role::Analyst, false), (coordinator, true)] {
        let ((mut registry, trust, _), key) = (start_session(), derive_key("new", 0));
        let enrollment = MemberEnrollment::new(MemberId(4), key.public_key(), "new", role);
        let enrollment = Signed::sign(enrollment, trust.network(), &key);
        registry.apply_write(&Write::EnrollMember(enrollment)).unwrap();
        registry.seal(Vec::new());
        let expected = SyncError::InvalidRecordSignature;
        let update = registry.build_update(SyncScope::Full, 0);
        assert_eq!(VerifiedState::advance(&trust, None, &update).unwrap_err(), expected);
        let update = registry.build_update(SyncScope::Owner(OWNER), 0);
        let result = VerifiedOwnerState::advance(&trust, OWNER, None, &update);
        assert_eq!(result.err(), is_sent_to_owners.then_some(expected));
    }
}

#[test]
fn session_accepts_nothing_new_from_a_replaced_key_of_the_steward() {
    let (mut registry, trust, first) = start_session();
    let (mut fork, [old, new]) =
        (registry.clone(), [0, 1].map(|index| derive_key("steward", index)));
    let enroll_again = |record: &OwnerRecord, key: &SecretKey| {
        let body = record.enrollment.body.clone();
        Signed::sign(OwnerEnrollment { sequence: body.sequence + 1, ..body }, trust.network(), key)
    };
    // The old key logs an enrollment after the `first_index` of its rotation.
    let rotation = registry.build_rotation(1, std::slice::from_ref(&old), 0);
    registry
        .submit(&Write::EnrollOwner(enroll_again(first.get_owner(OWNER).unwrap(), &old)))
        .unwrap();
    registry.submit(&rotation).unwrap();
    let update = registry.build_update(SyncScope::Full, first.tree_size());
    let known = VerifiedState::advance(&trust, Some(&first), &update).unwrap();
    assert_eq!(verify_state(&registry).root(), known.root());

    for (key, expected) in [(&old, Some(SyncError::InvalidRecordSignature)), (&new, None)] {
        let update = sign_false_state(&registry, &known, |record| {
            (record.enrollment, record.enrollment_index) = (enroll_again(record, key), 1);
        });
        assert_eq!(VerifiedState::advance(&trust, Some(&known), &update).err(), expected);
    }

    // Neither a later sequence, a new epoch nor a rotation of its own helps the old key.
    fork.submit(&fork.build_rotation(2, &[old], 0)).unwrap();
    for epoch_number in [0, 1] {
        let mut key_set = fork.state().catalog().key_set().body.clone();
        (key_set.sequence, key_set.epoch.number) = (9, epoch_number);
        fork.force_key_set(key_set, &derive_key("steward", 2));
        fork.seal(Vec::new());
        let update = fork.build_update(SyncScope::Full, known.tree_size());
        let result = VerifiedState::advance(&trust, Some(&known), &update);
        assert!(matches!(result, Err(SyncError::ReplacedKeySet { .. })), "{result:?}");
    }
}
