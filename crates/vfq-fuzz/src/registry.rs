//! Writes, log leaves, state updates and checkpoints.

use std::cmp::Ordering;

use vfq_core::checkpoint::SignedCheckpoint;
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::{Action, MemberEnrollment, OwnerEnrollment, Role, Write};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::root::RowCommitment;
use vfq_core::schema::Attribute;
use vfq_core::state::{OwnerState, RegistryState};
use vfq_core::sync::{Nonce, StateUpdate, SyncScope};
use vfq_replica::testing::derive_key;
use vfq_replica::verify_evidence;
use vfq_row_proof::{Change, Lists, build_transition};
use vfq_verify::{SyncError, VerifiedCheckpoint, VerifiedOwnerState, VerifiedState};

use crate::Target;
use crate::fixture::{FIXTURE, Fixture, OWNER};

pub const WRITE: Target = Target {
    name: "write",
    build_seeds: || build_writes().iter().map(encode).collect(),
    check_input: check_write,
};
pub const LOG_LEAF: Target =
    Target { name: "log_leaf", build_seeds: build_leaves, check_input: check_leaf };
pub const STATE_UPDATE: Target =
    Target { name: "state_update", build_seeds: build_updates, check_input: check_update };
pub const CHECKPOINT_NOTE: Target = Target {
    name: "checkpoint_note",
    build_seeds: || vec![FIXTURE.state.checkpoint().signed().to_note().into_bytes()],
    check_input: check_note,
};

/// Returns writes that the fixture's state admits.
pub fn build_writes() -> Vec<Write> {
    let Fixture { registry, state, root, .. } = &*FIXTURE;
    let (network, catalog) = (state.network(), state.catalog());
    let [steward, owner, analyst] = ["steward", "owner", "analyst"].map(|role| derive_key(role, 0));
    let new_key = derive_key("new", 0).public_key();
    let role = Role::Coordinator { address: "127.0.0.1:0".into() };
    let new_member = MemberEnrollment::new(MemberId(4), new_key, "name", role);
    let new_owner = OwnerEnrollment::new(OwnerId(2), new_key, "clinic", "west", 1000);
    // The fixture's commitment has no segments to open, so its owner clears them.
    let (mut next_root, row_log_proof) = registry.build_root(OWNER, root.row_count);
    let (empty, counters) = (Lists::default(), &mut next_root.counters);
    let clearing = build_transition(&empty, counters, Some(&Change::Clear), &Lists::default());
    (counters.retracted_count, counters.purged_count) = (root.row_count, root.row_count);
    next_root.row_count = 0;
    next_root.row_commitment =
        Some(RowCommitment { hash: empty.compute_commitment(), segment_row_counts: [].into() });
    let mut root_update = registry.sign_usable_root(next_root, row_log_proof, &owner);
    if let Write::UpdateRoot(update) = &mut root_update {
        update.row_transition.proof = clearing.unwrap().proof.into();
    }
    let mut writes = vec![
        root_update,
        registry.build_rotation(1, std::slice::from_ref(&steward), 0),
        registry.build_rotation(1, std::slice::from_ref(&steward), 2),
        Write::EnrollMember(Signed::sign(new_member, network, &steward)),
        Write::EnrollOwner(Signed::sign(new_owner, network, &steward)),
        Write::sign_request(registry.build_fraud_report(OWNER), catalog, &analyst),
        Write::sign_request(
            Action::SetRetractionQuota { owner: OWNER, row_count: Some(7) },
            catalog,
            &steward,
        ),
        Write::sign_request(
            Action::CreatePin { name: "a".into(), lifetime_ms: 7 },
            catalog,
            &steward,
        ),
        Write::sign_request(Action::SetCoordinatorsPerOwner(2), catalog, &steward),
        Write::sign_request(Action::ResetOwner(OWNER), catalog, &steward),
    ];
    writes.extend(catalog.attributes().iter().map(|attribute| {
        let attribute = Attribute { name: "copy".into(), ..attribute.clone() };
        Write::sign_announcement(OWNER, attribute, network, &owner)
    }));
    writes
}

/// Signatures are not checked, since a dishonest member signs whatever it likes.
fn check_write(input: &[u8]) -> Option<()> {
    let write: Write = decode(input).ok()?;
    let initial = FIXTURE.registry.state();
    if let Write::InstallKeySet(Signed { body: key_set, .. }) = &write {
        let known = &initial.catalog().key_set().body;
        assert_eq!(key_set.compare(known), known.compare(key_set).map(Ordering::reverse));
        assert_eq!(key_set.compare(key_set), Some(Ordering::Equal));
    }
    verify_evidence(initial, &write).ok()?;
    let mut state = initial.clone();
    let applied = state.apply_write(&write).inspect_err(|rejection| {
        let message = rejection.to_string();
        assert_eq!(state.root(), initial.root(), "a rejection changed the state: {message}");
    });

    let mut replica = initial.clone();
    for leaf in applied.ok()?.leaves {
        replica.replay_leaf(&leaf).expect("an admitted write replays");
    }
    assert_eq!(replica.root(), state.root());
    let delta =
        decode(&encode(&state.delta_since(initial.tree_size()))).expect("the delta decodes");
    assert_eq!(RegistryState::apply_delta(Some(initial), &delta).unwrap().root(), state.root());
    Some(())
}

fn build_leaves() -> Vec<Vec<u8>> {
    let seal = FIXTURE.registry.state().clone().seal(vec![FIXTURE.state.root()], 1);
    build_writes().iter().flat_map(Write::to_leaves).chain(seal.to_leaves()).collect()
}

fn check_leaf(input: &[u8]) -> Option<()> {
    let mut state = FIXTURE.registry.state().clone();
    state.replay_leaf(input).ok()??;
    assert_eq!(state.tree_size(), FIXTURE.state.tree_size() + 1);
    Some(())
}

fn build_updates() -> Vec<Vec<u8>> {
    let known_size = FIXTURE.first_state.tree_size();
    let (full, summary, owner) = (SyncScope::Full, SyncScope::Summary, SyncScope::Owner(OWNER));
    [(full, 0), (full, known_size), (summary, 0), (summary, known_size), (owner, 0)]
        .map(|(scope, size)| encode(&FIXTURE.registry.build_update(scope, size)))
        .into()
}

fn check_update(input: &[u8]) -> Option<()> {
    let Fixture { trust, first_state, state: expected, .. } = &*FIXTURE;
    let update: StateUpdate = decode(input).ok()?;
    if OwnerState::apply_delta(None, &update.delta).is_ok() {
        let state = VerifiedOwnerState::advance(trust, OWNER, None, &update).ok()?;
        assert_eq!(Some(state.record()), expected.get_owner(OWNER));
        return Some(());
    }
    let previous = update.prefix_proof.as_ref().map(|_| first_state);
    let result = VerifiedState::advance(trust, previous, &update);
    assert!(
        !matches!(result, Err(SyncError::Fork(_))),
        "a fork is reported for the honest registry"
    );
    let state = result.ok()?;
    assert_eq!(state.summary_delta_since(0), expected.summary_delta_since(0));
    for (actual, expected) in state.owners().zip(expected.owners()) {
        assert!(actual.root.is_none() || actual == expected);
    }
    assert!(state.verify_nonce(&Nonce([1; 32]), update.nonce_proof.as_ref()).is_err());
    Some(())
}

fn check_note(input: &[u8]) -> Option<()> {
    let expected = FIXTURE.state.checkpoint().signed();
    let signed =
        SignedCheckpoint::parse_note(str::from_utf8(input).ok()?, expected.key_set.clone());
    let checkpoint = VerifiedCheckpoint::verify(&FIXTURE.trust, &signed.ok()?).ok()?;
    assert_eq!(checkpoint.body(), &expected.body);
    Some(())
}
