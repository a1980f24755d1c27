//! States that hold the summaries of roots instead of the roots.

use vfq_core::format_version::FormatVersion;
use vfq_core::root::OwnerRoot;
use vfq_core::state::{RootChange, RootSummary, SummarizedRecord};
use vfq_verify::Trust;
use vfq_verify::fraud::LoggedRoot;
use vfq_verify::row_proof::RootError;

use super::*;

fn advance_state(registry: &TestRegistry, known: Option<&VerifiedState>) -> VerifiedState {
    let trust = Trust::from_catalog(registry.state().catalog());
    let update =
        registry.build_update(SyncScope::Summary, known.map_or(0, |known| known.tree_size()));
    VerifiedState::advance(&trust, known, &decode(&encode(&update)).unwrap()).unwrap()
}

fn get_signed_root(registry: &TestRegistry) -> Signed<OwnerRoot> {
    registry.state().get_owner(OWNER).unwrap().root.clone().unwrap()
}

fn get_root_changes(update: &mut StateUpdate) -> &mut Vec<Row<RootChange>> {
    let RecordsDelta::Summary { owners, roots, .. } = &mut update.delta.records else {
        panic!("the update has another scope")
    };
    assert_eq!(owners.len(), 0);
    roots
}

#[test]
fn summaries_follow_appends_retractions_and_changed_records() {
    let (mut registry, _, _) = start_session();
    let mut known = advance_state(&registry, None);
    for (appended_count, retracted_count, max_size_bytes) in [(20, 0, 45), (30, 4, 75), (40, 4, 45)]
    {
        let (mut root, proof) = registry.build_root(OWNER, appended_count);
        (root.row_count, root.counters.retracted_count) =
            (appended_count - retracted_count, retracted_count);
        registry.submit(&registry.sign_usable_root(root, proof, &derive_key("owner", 0))).unwrap();
        let mut update = registry.build_update(SyncScope::Summary, known.tree_size());
        let size_bytes = encode(get_root_changes(&mut update)).len();
        assert!((33..=max_size_bytes).contains(&size_bytes), "{size_bytes} bytes");

        known = advance_state(&registry, Some(&known));
        let record = known.get_owner(OWNER).unwrap();
        assert_eq!((&record.root, record.row_count()), (&None, appended_count - retracted_count));
        let clock_ms = known.catalog().clock_ms();
        assert_eq!(record.retraction_limits.count_recent_retractions(clock_ms), retracted_count);
    }
    let attribute =
        vfq_core::schema::Attribute::new("smoker", vfq_core::schema::ValueType::Boolean);
    registry.announce_attribute(OWNER, attribute).unwrap();
    let (known, whole) = (advance_state(&registry, Some(&known)), verify_state(&registry));
    assert_eq!(known.owner_summaries(), whole.owner_summaries());
    let restored = known.with_roots([&get_signed_root(&registry)]).unwrap();
    assert!(restored.owners().eq(whole.owners()));
}

#[test]
fn state_accepts_only_the_logged_root_with_its_signature() {
    let (mut registry, trust, _) = start_session();
    let replaced = get_signed_root(&registry);
    registry.publish_root(OWNER, 11).unwrap();
    let (state, root) = (advance_state(&registry, None), get_signed_root(&registry));
    assert_eq!(LoggedRoot::from_state(&state, OWNER), None);
    let completed = state.with_roots([&root]).unwrap();
    LoggedRoot::from_state(&completed, OWNER).unwrap().verify(&trust).unwrap();
    let saved = VerifiedState::advance(&trust, None, &completed.to_update()).unwrap();
    assert_eq!(saved.get_owner(OWNER).unwrap().root.as_ref(), Some(&root));

    let sign_root = |body, role| Signed::sign(body, trust.network(), &derive_key(role, 0));
    let mut unlogged = root.body.clone();
    unlogged.row_commitment.as_mut().unwrap().hash.0[0] ^= 1;
    for (root, expected) in [
        (replaced, RootError::NotLogged { owner: OWNER, version: 1 }),
        (sign_root(unlogged, "owner"), RootError::NotLogged { owner: OWNER, version: 2 }),
        (
            sign_root(root.body, "registry"),
            RootError::InvalidSignature { owner: OWNER, version: 2 },
        ),
    ] {
        assert_eq!(state.with_roots([&root]).err(), Some(expected));
    }
}

#[test]
fn registry_quorum_cannot_pair_a_root_with_a_false_summary() {
    let (mut registry, trust, _) = start_session();
    let known = advance_state(&registry, None);
    registry.publish_root(OWNER, 11).unwrap();
    let advance_edited = |edit: fn(&mut RootSummary)| {
        let mut update = registry.build_update(SyncScope::Summary, known.tree_size());
        edit(&mut get_root_changes(&mut update)[0].value.summary);
        VerifiedState::advance(&trust, Some(&known), &seal_false_delta(&registry, &known, update))
    };
    let state = advance_edited(|summary| summary.page_count += 1).unwrap();
    let expected = RootError::NotLogged { owner: OWNER, version: 2 };
    assert_eq!(state.verify_root(&get_signed_root(&registry)), Err(expected));
    let result = advance_edited(|summary| summary.version = 1);
    assert_eq!(result.err(), Some(SyncError::RolledBack(OWNER)));
    let result = advance_edited(|summary| summary.row_count = u64::MAX);
    assert!(matches!(result, Err(SyncError::TooManyRows { .. })));
}

/// The row of an earlier format does not hash a summary, so a coordinator could invent one.
#[test]
fn rejects_a_summary_in_a_row_of_an_earlier_format() {
    let (registry, _, known) = start_session();
    let mut state = RegistryState::clone(&known);
    state.catalog_mut().counters_mut().format_version = FormatVersion::V3;
    state.set_owner(state.get_owner(OwnerId(1)).unwrap().clone());
    let record = state.get_owner(OwnerId(1)).unwrap().clone();
    let (summary, digest) = (RootSummary::default(), vfq_core::hash::Hash::ZERO);
    let (index, changed_at) = (1, state.tree_size());
    let value = SummarizedRecord { record, omitted_root: Some((summary, digest)) };
    let record_row = Row { index, changed_at, value };
    let value = RootChange { summary, digest, retraction_limits: None };
    let change_row = Row { index, changed_at, value };
    for (owners, roots) in [(vec![record_row], vec![]), (vec![], vec![change_row])] {
        let mut delta = registry.state().summary_delta_since(state.tree_size());
        delta.records = RecordsDelta::Summary { members: Vec::new(), owners, roots };
        let result = RegistryState::apply_summary_delta(Some(&state), &delta);
        assert_eq!(result.err(), Some(DeltaError::UncommittedSummary { index }));
    }
}

/// The state root does not cover root signatures, so a node could replace one in a snapshot.
#[test]
fn snapshot_needs_every_root_with_a_valid_signature() {
    let (registry, trust, _) = start_session();
    let result = RegistryState::apply_delta(None, &registry.state().summary_delta_since(0));
    assert_eq!(result.err(), Some(DeltaError::WrongScope));

    let mut delta = registry.state().delta_since(0);
    let RecordsDelta::Full { owners, .. } = &mut delta.records else { unreachable!() };
    owners[0].value.root.as_mut().unwrap().signature =
        derive_key("registry", 0).sign_bytes(b"root");
    let state = RegistryState::apply_delta(None, &delta).unwrap();
    assert_eq!(state.root(), registry.state().root());
    assert_eq!(trust.verify_root_signatures(registry.state()), Ok(()));
    assert_eq!(trust.verify_root_signatures(&state), Err(SyncError::InvalidRecordSignature));
}
