//! Saved answers at a pin: which state they may hold, and which owners they may exclude.

use vfq_client::SavedAnswer;
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::Action;
use vfq_core::ids::{OwnerId, PinId};
use vfq_core::sync::SyncScope;
use vfq_replica::testing::derive_key;
use vfq_verify::answer::ReportedReason;

use crate::network::{NETWORK, Network};
use crate::{compare_verifiers, mutate_byte};

const PIN: PinId = PinId(0);
const OWNERS: [u32; 6] = [1, 2, 4, 6, 7, 8];

fn submit_action(network: &mut Network, action: Action) {
    network.registry.submit_action(action, &derive_key("steward", 0)).unwrap();
}

/// Returns a network with a pin, and an answer at that pin without a current state yet.
fn create_pinned_answer() -> (Network, SavedAnswer) {
    let mut network = NETWORK.clone();
    let sql = "SELECT sex, COUNT(*) FROM records WHERE owner_id IN (1, 2, 4, 6, 7, 8) GROUP BY 1";
    let mut saved = network.collect_answer(vec![network.plan_statement(sql)], &OWNERS);
    submit_action(&mut network, Action::CreatePin { name: "study".into(), lifetime_ms: 1 << 30 });
    let pinned = network.registry.state().select_root_state(Some(PIN)).unwrap();
    (saved.pin, saved.exclusions) = (Some((PIN, pinned.to_delta())), Default::default());
    (network, saved)
}

fn move_to_checkpoint(saved: &SavedAnswer, network: &Network) -> SavedAnswer {
    SavedAnswer { state: network.registry.build_update(SyncScope::Summary, 0), ..saved.clone() }
}

#[test]
fn logged_events_exclude_owners_and_later_roots_do_not() {
    let (mut network, saved) = create_pinned_answer();
    let expected = compare_verifiers(&move_to_checkpoint(&saved, &network), "at once").unwrap();
    network.registry.publish_root(OwnerId(1), 5_000).unwrap();
    network.enroll_again(OwnerId(8), |owner| owner.public_key = derive_key("new", 8).public_key());
    let actual = compare_verifiers(&move_to_checkpoint(&saved, &network), "new root").unwrap();
    assert_eq!(actual.statements, expected.statements);

    network.enroll_again(OwnerId(2), |owner| owner.is_revoked = true);
    let report = network.registry.build_fraud_report(OwnerId(6));
    submit_action(&mut network, report);
    [4, 6].into_iter().for_each(|id| submit_action(&mut network, Action::ResetOwner(OwnerId(id))));
    network.registry.submit_action(Action::DropPin(PIN), &derive_key("owner", 7)).unwrap();
    let mut saved = move_to_checkpoint(&saved, &network);
    assert!(compare_verifiers(&saved, "includes the excluded owners").is_err());
    saved.row_proofs[0].retain(|owner, _| [1, 8].contains(&owner.0));
    let excluded = compare_verifiers(&saved, "events").unwrap().statements.remove(0).excluded;
    let expected = [(2, "revoked"), (4, "reset"), (6, "suspended"), (7, "data_lost")];
    assert_eq!(excluded, expected.map(|(id, reason)| (OwnerId(id), reason.to_owned())));
}

#[test]
fn owner_that_is_overdue_before_or_after_the_creation_of_a_pin_stays_in_it() {
    let (mut network, saved) = create_pinned_answer();
    let expected = compare_verifiers(&move_to_checkpoint(&saved, &network), "at once").unwrap();
    network.registry.mark_overdue(OwnerId(4));
    submit_action(&mut network, Action::CreatePin { name: "later".into(), lifetime_ms: 1 << 30 });
    let later = network.registry.state().select_root_state(Some(PinId(1))).unwrap().to_delta();
    for pin in [saved.pin.clone(), Some((PinId(1), later))] {
        let saved = SavedAnswer { pin, ..move_to_checkpoint(&saved, &network) };
        assert_eq!(compare_verifiers(&saved, "overdue").unwrap().statements, expected.statements);
    }
}

#[test]
fn author_cannot_report_an_outage_or_substitute_a_state() {
    let (mut network, saved) = create_pinned_answer();
    submit_action(&mut network, Action::CreatePin { name: "other".into(), lifetime_ms: 1 << 30 });
    let saved = move_to_checkpoint(&saved, &network);
    for (reason, is_valid) in [
        (ReportedReason::Offline, false),
        (ReportedReason::DataLost, false),
        (ReportedReason::NoRowProof, false),
        (ReportedReason::NotRequested, true),
    ] {
        let mut saved = saved.clone();
        saved.row_proofs[0].remove(&OwnerId(4));
        saved.exclusions.insert(OwnerId(4), reason);
        assert_eq!(compare_verifiers(&saved, "exclusion").is_ok(), is_valid, "{reason:?}");
    }
    let (_, state) = saved.pin.clone().unwrap();
    let current = network.registry.state().to_delta();
    for pin in [(PinId(1), state.clone()), (PinId(2), state), (PIN, current)] {
        let saved = SavedAnswer { pin: Some(pin), ..saved.clone() };
        assert!(compare_verifiers(&saved, "another state").is_err());
    }
    submit_action(&mut network, Action::RemovePin(PIN));
    assert!(compare_verifiers(&move_to_checkpoint(&saved, &network), "removed").is_err());
}

#[test]
fn verifiers_agree_on_altered_pinned_states_and_pin_records() {
    use rand::{Rng, SeedableRng};
    let (network, saved) = create_pinned_answer();
    let (saved, random) =
        (move_to_checkpoint(&saved, &network), &mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let original = encode(&(&saved.state.delta.catalog, &saved.pin));
    for case in 0..200 {
        // The pins' records are at the start of a catalog.
        let (mut bytes, end) = (original.clone(), if case % 2 == 0 { 100 } else { original.len() });
        mutate_byte(&mut bytes, random.random_range(0..end), random);
        let (mut saved, Ok(parts)) = (saved.clone(), decode(&bytes)) else { continue };
        (saved.state.delta.catalog, saved.pin) = parts;
        let is_unchanged = encode(&(&saved.state.delta.catalog, &saved.pin)) == original;
        assert_eq!(compare_verifiers(&saved, &format!("case {case}")).is_ok(), is_unchanged);
    }
}
