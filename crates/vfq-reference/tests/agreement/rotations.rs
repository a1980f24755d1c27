use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::encoding::encode;
use vfq_core::entry::Write;
use vfq_core::keys::Signed;
use vfq_core::sync::SyncScope;
use vfq_replica::testing::derive_key;
use vfq_verify::Trust;

use crate::network::{NETWORK, Network};
use crate::{build_trust, compare_on_file, sign_file};

fn save_answer(network: &Network) -> Vec<u8> {
    let statement = network.plan_statement("SELECT COUNT(*) FROM records");
    sign_file(&encode(&network.collect_answer(vec![statement], &[3])), &derive_key("analyst", 0))
}

/// Logs a key set in which the thief of steward key `key_index` holds all but `kept_count` nodes.
fn replace_registry(network: &mut Network, key_index: u32, kept_count: usize) {
    let registry = &mut network.registry;
    let mut key_set =
        RegistryKeySet { sequence: 9, ..registry.state().catalog().key_set().body.clone() };
    for (index, key) in key_set.keys.iter_mut().enumerate().skip(kept_count) {
        registry.node_keys[index] = derive_key("thief", index as u32);
        key.public_key = registry.node_keys[index].public_key();
    }
    let signed =
        Signed::sign(key_set, registry.state().network(), &derive_key("steward", key_index));
    registry.submit(&Write::InstallKeySet(signed)).unwrap();
}

#[test]
fn both_count_replaced_nodes_only_for_a_key_set_with_an_end_index() {
    let keys = Vec::from_iter((0..5).map(|index| derive_key("registry", index).public_key()));
    for (epoch_number, sequence, replaced_count, is_valid) in [
        (1, 1, 5, true),
        (1, 2, 5, false),
        (1, 9, 3, false),
        (2, 1, 5, false),
        (2, 9, 3, false),
        (2, 1, 0, true),
    ] {
        let mut network = NETWORK.clone();
        let mut key_set = network.registry.state().catalog().key_set().body.clone();
        (key_set.epoch.number, key_set.sequence) = (epoch_number, sequence);
        let signed = Signed::sign(key_set, build_trust().network(), &derive_key("steward", 0));
        network.registry.submit(&Write::InstallKeySet(signed)).unwrap();
        let trust = Trust {
            epoch: 1,
            key_set_end_indexes: vec![i64::MAX as u64; 2],
            replaced_registry_keys: keys[..replaced_count].to_vec(),
            ..build_trust()
        };
        match compare_on_file(&save_answer(&network), &trust, "replaced nodes") {
            Ok(_) => assert!(is_valid, "epoch {epoch_number}, sequence {sequence}"),
            Err(errors) => {
                let has_reason = |error: &String| error.contains("replaced_registry_keys");
                assert!(!is_valid && errors.iter().all(has_reason), "{errors:?}");
            }
        }
    }
}

#[test]
fn both_accept_earlier_answers_and_trust_files_but_nothing_new_from_a_replaced_key() {
    let rotate_key = |network: &Network, key_index, signers: &[(&str, u32)], threshold| {
        let signers = Vec::from_iter(signers.iter().map(|&(role, index)| derive_key(role, index)));
        let mut next = network.clone();
        next.registry
            .submit(&network.registry.build_rotation(key_index, &signers, threshold))
            .unwrap();
        next
    };
    let anchored = rotate_key(&NETWORK, 1, &[("steward", 0)], 2);
    let rotated = rotate_key(&anchored, 2, &[("steward", 1)], 0);
    let recovered = rotate_key(&rotated, 3, &[("recovery", 0), ("recovery", 2)], 2);
    let latest_trust = Trust {
        registry_keys: (0..5).map(|index| derive_key("registry", index).public_key()).collect(),
        min_known_signatures: 3,
        ..Trust::from_catalog(recovered.registry.state().catalog())
    };
    for (key_index, network) in (0..).zip([&*NETWORK, &anchored, &rotated, &recovered]) {
        let file = save_answer(network);
        for trust in [&build_trust(), &latest_trust] {
            compare_on_file(&file, trust, "honest").unwrap();
        }
        let mut forged = network.clone();
        replace_registry(&mut forged, key_index, 2);
        let result = compare_on_file(&save_answer(&forged), &latest_trust, "replaced registry");
        assert_eq!(result.is_ok(), key_index == 3);
    }

    // The thief of the first key can build a longer chain, but not one with the trusted anchor.
    let mut forged = rotate_key(&NETWORK, 7, &[("steward", 0)], 1);
    for key_index in [8, 9] {
        forged = rotate_key(&forged, key_index, &[("recovery", 1)], 1);
    }
    replace_registry(&mut forged, 9, 0);
    let errors = compare_on_file(&save_answer(&forged), &latest_trust, "other chain").unwrap_err();
    assert!(errors.iter().all(|error| error.contains("replaced key")), "{errors:?}");

    // Each signed part of the rotations is covered, even if the last key signs the altered set.
    let edits: [fn(&mut RegistryKeySet); 7] = [
        |set| set.steward.signatures[2].truncate(1),
        |set| set.steward.signatures[2].reverse(),
        |set| set.steward.signatures.truncate(2),
        |set| set.steward.rotations[0].threshold = 1,
        |set| set.steward.rotations[1].first_index += 1,
        |set| set.steward.rotations[2].recovery_keys.clear(),
        |set| set.sequence = 2_001,
    ];
    for edit in edits {
        let mut forged = recovered.clone();
        let mut key_set = forged.registry.state().catalog().key_set().body.clone();
        edit(&mut key_set);
        forged.registry.force_key_set(key_set, &derive_key("steward", 3));
        let mut saved = recovered
            .collect_answer(vec![recovered.plan_statement("SELECT COUNT(*) FROM records")], &[3]);
        saved.state = forged.registry.build_update(SyncScope::Summary, 0);
        let file = sign_file(&encode(&saved), &derive_key("analyst", 0));
        let errors = compare_on_file(&file, &build_trust(), "altered rotations").unwrap_err();
        assert!(errors[0].contains("key set"), "{errors:?}");
    }
}
