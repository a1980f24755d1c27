use vfq_core::checkpoint::SignedCheckpoint;
use vfq_core::entry::Write;
use vfq_core::keys::Signed;
use vfq_core::sync::{Receipt, SyncScope};
use vfq_replica::testing::derive_key;
use vfq_verify::{
    CheckpointError, SyncError, Trust, VerifiedCheckpoint, VerifiedState, verify_receipt,
};

use crate::{OWNER, start_session};

#[test]
fn requires_majority_or_higher_threshold_of_distinct_keys() {
    let (_, trust, state) = start_session();
    let verify_signers = |min_signatures, indexes: &[usize]| {
        let mut checkpoint = state.checkpoint().signed().clone();
        checkpoint.signatures = indexes.iter().map(|&index| checkpoint.signatures[index]).collect();
        VerifiedCheckpoint::verify(&Trust { min_signatures, ..trust.clone() }, &checkpoint).err()
    };
    assert_eq!(verify_signers(0, &[4, 0, 2]), None);
    assert_eq!(verify_signers(4, &[0, 1, 2, 3]), None);
    assert_eq!(
        verify_signers(1, &[0, 1]),
        Some(CheckpointError::TooFewSignatures { signature_count: 2, threshold: 3 })
    );
    assert_eq!(
        verify_signers(4, &[0, 1, 2]),
        Some(CheckpointError::TooFewSignatures { signature_count: 3, threshold: 4 })
    );
    assert_eq!(verify_signers(0, &[0, 1, 0]), Some(CheckpointError::InvalidKeyIndex(0)));
}

#[test]
fn rejects_altered_checkpoint_and_key_set_without_steward_signature() {
    let (_, trust, state) = start_session();
    let verify_edited = |edit: &dyn Fn(&mut SignedCheckpoint)| {
        let mut checkpoint = state.checkpoint().signed().clone();
        edit(&mut checkpoint);
        VerifiedCheckpoint::verify(&trust, &checkpoint).unwrap_err()
    };
    assert_eq!(
        verify_edited(&|checkpoint| checkpoint.body.size += 1),
        CheckpointError::InvalidSignature
    );
    assert_eq!(
        verify_edited(&|checkpoint| checkpoint.body.root.0[0] ^= 1),
        CheckpointError::InvalidSignature
    );
    assert_eq!(
        verify_edited(&|checkpoint| checkpoint.signatures[0].key_index = 5),
        CheckpointError::InvalidKeyIndex(5)
    );
    assert!(matches!(
        verify_edited(&|checkpoint| checkpoint.body.origin.push('2')),
        CheckpointError::WrongOrigin { .. }
    ));
    let self_signed = Signed::sign(
        state.catalog().key_set().body.clone(),
        trust.network(),
        &derive_key("registry", 0),
    );
    assert_eq!(
        verify_edited(&|checkpoint| checkpoint.key_set = self_signed.clone()),
        CheckpointError::InvalidSignature
    );
}

#[test]
fn key_set_change_keeps_old_checkpoints_valid_and_retires_old_keys() {
    let (mut registry, trust, old_state) = start_session();
    let mut retired_registry = registry.clone();
    let mut key_set = old_state.catalog().key_set().body.clone();
    (key_set.sequence, key_set.first_index) = (1, old_state.tree_size());
    registry.node_keys = (0..5).map(|index| derive_key("new", index)).collect();
    for (key, node_key) in key_set.keys.iter_mut().zip(&registry.node_keys) {
        key.public_key = node_key.public_key();
    }
    let write =
        Write::InstallKeySet(Signed::sign(key_set, trust.network(), &derive_key("steward", 0)));
    let end_index = registry.submit(&write).unwrap().index;
    let update = registry.build_update(SyncScope::Full, old_state.tree_size());
    let new_state = VerifiedState::advance(&trust, Some(&old_state), &update).unwrap();

    let mut mixed = new_state.checkpoint().signed().clone();
    mixed.signatures.truncate(3);
    mixed.signatures[0].signature = mixed.body.sign(&derive_key("registry", 0));
    assert_eq!(VerifiedCheckpoint::verify(&trust, &mixed), Err(CheckpointError::InvalidSignature));
    let mut backdated = new_state.checkpoint().signed().clone();
    backdated.body = old_state.checkpoint().body().clone();
    assert!(matches!(
        VerifiedCheckpoint::verify(&trust, &backdated),
        Err(CheckpointError::KeySetOutOfRange { .. })
    ));

    retired_registry.advance_clock(10_000);
    let update = retired_registry.build_update(SyncScope::Full, new_state.tree_size());
    assert_eq!(
        VerifiedState::advance(&trust, Some(&new_state), &update).unwrap_err(),
        SyncError::ReplacedKeySet { sequence: 0, known_sequence: 1 }
    );
    let trust = Trust { key_set_end_indexes: vec![end_index], ..trust };
    assert!(matches!(
        VerifiedCheckpoint::verify(&trust, &update.checkpoint.signed),
        Err(CheckpointError::KeySetOutOfRange { .. })
    ));
    for state in [old_state, new_state] {
        VerifiedState::advance(&trust, None, &state.to_update()).unwrap();
    }
}

#[test]
fn receipt_proves_only_its_own_write() {
    let (mut registry, trust, _) = start_session();
    let [write, other_write] = [11, 12].map(|row_count| {
        let (root, proof) = registry.build_root(OWNER, row_count);
        registry.sign_usable_root(root, proof, &derive_key("owner", 0))
    });
    let receipt = registry.submit(&write).unwrap();
    registry.advance_clock(100_000);
    let retry_receipt = registry.submit(&write).unwrap();
    for valid in [&receipt, &retry_receipt] {
        assert_eq!(verify_receipt(&trust, &write, valid).unwrap().index(), receipt.index);
    }
    assert!(verify_receipt(&trust, &other_write, &receipt).is_err());
    for invalid in [
        Receipt { index: receipt.index - 1, ..receipt.clone() },
        Receipt { index: u64::MAX, ..receipt.clone() },
        Receipt { proofs: Vec::new(), ..receipt.clone() },
        Receipt { checkpoint: retry_receipt.checkpoint, ..receipt.clone() },
        Receipt {
            checkpoint: SignedCheckpoint { signatures: Vec::new(), ..receipt.checkpoint },
            ..receipt
        },
    ] {
        assert!(verify_receipt(&trust, &write, &invalid).is_err());
    }
}

#[test]
fn one_key_cannot_be_a_quorum_by_recurring_in_its_set() {
    let (_, trust, state) = start_session();
    let mut checkpoint = state.checkpoint().signed().clone();
    let (mut key_set, signature) = (checkpoint.key_set.body, checkpoint.signatures[0].signature);
    key_set.keys = vec![key_set.keys[0].clone(); key_set.keys.len()];
    checkpoint.key_set = Signed::sign(key_set, trust.network(), &derive_key("steward", 0));
    checkpoint.signatures.iter_mut().for_each(|other| other.signature = signature);
    assert_eq!(
        VerifiedCheckpoint::verify(&trust, &checkpoint),
        Err(CheckpointError::MalformedKeySet)
    );
}
