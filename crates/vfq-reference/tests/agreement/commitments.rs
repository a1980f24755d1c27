//! Mutated trees and cells that an owner has committed, so that only the decoders can reject them.

use rand::Rng;
use rand::seq::IndexedRandom;
use serde::Serialize;
use serde::de::DeserializeOwned;
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::CellCodec;
use vfq_reference::{Type, decode_cells, read_tree_proof};
use vfq_verify::proof::{ProofError, ProofInput, ScanVerifier};

use crate::mutate_byte;
use crate::mutations::run_seeded_cases;
use crate::network::NETWORK;
use crate::valid_answers::plan_statements;

/// Two owners with few rows, because a mutation of a short proof is more often well formed.
const OWNERS: [OwnerId; 2] = [OwnerId(3), OwnerId(5)];

#[test]
fn mutated_trees_get_equal_verdicts_and_cells() {
    let scans = plan_statements().flat_map(|other| NETWORK.bind_statement(&other).view_scans);
    let (scans, schema) = (Vec::from_iter(scans), convert_schema());
    run_seeded_cases(20_000, |random, case| {
        let (bound, owner) = (scans.choose(random).unwrap(), OWNERS.choose(random).unwrap());
        let mut proof = Vec::new();
        NETWORK.owners[owner].views.prove(&bound.scan, &mut proof).unwrap();
        mutate_bytes(&mut proof, random);
        let record = NETWORK.registry.state().get_owner(*owner).unwrap();
        let mut root = record.current_root().unwrap().clone();
        let (scan, view) = convert_type(&(&bound.scan, &bound.view.definition));
        let reference = read_tree_proof(&proof, (&scan, &view), &schema, root.row_count);
        if let Ok((slot_hash, _)) = reference {
            root.view_slots[usize::from(bound.view.slot)] = Hash(slot_hash);
        }
        let reference = reference.and_then(|(_, cells)| {
            cells.keys().flatten().try_for_each(|value| value.check_text()).map(|()| cells)
        });
        let mut verifier = ScanVerifier::new(&bound.view, &bound.scan).unwrap();
        let input = ProofInput { root: &root, partition: 0, proof: &proof };
        match (verifier.verify_batch(&[input]).remove(0), reference) {
            (Ok(()), Ok(cells)) => {
                let groups =
                    verifier.finish().into_iter().map(|(key, totals)| (key.values, totals));
                assert_eq!(encode(&Vec::from_iter(groups)), encode(&cells), "{case}");
                true
            }
            (Err(error), Err(_)) if error != ProofError::RootMismatch => false,
            (fast, reference) => panic!("{case}: {fast:?}, but {:?}", reference.map(drop)),
        }
    });
}

#[test]
fn mutated_cells_get_equal_verdicts_and_values() {
    let scans = plan_statements().flat_map(|other| NETWORK.bind_statement(&other).row_scans);
    let inputs = scans.map(|bound| (NETWORK.encode_cells(OWNERS[1], &bound.scan), bound.scan));
    let (inputs, schema) = (Vec::from_iter(inputs), convert_schema());
    run_seeded_cases(20_000, |random, case| {
        let (mut bytes, scan) = inputs.choose(random).unwrap().clone();
        mutate_bytes(&mut bytes, random);
        let row_count = *[80, 900_000_000].choose(random).unwrap();
        let fast = CellCodec::new(&scan, NETWORK.schema()).unwrap().decode_cells(&bytes, row_count);
        let reference = decode_cells(&bytes, &convert_type(&scan), &schema, row_count);
        let are_equal = fast.as_ref().ok().map(encode) == reference.as_ref().ok().map(encode);
        assert!(are_equal, "{case}: {fast:?}, but {reference:?}");
        fast.is_ok()
    });
}

fn mutate_bytes(bytes: &mut Vec<u8>, random: &mut impl Rng) {
    for _ in 0..random.random_range(1..3) {
        match bytes.len() {
            0 => bytes.push(random.random()),
            length => mutate_byte(bytes, random.random_range(0..length), random),
        }
    }
}

fn convert_schema() -> Vec<Type> {
    NETWORK.schema().iter().map(|attribute| convert_type(&attribute.value_type)).collect()
}

fn convert_type<T: DeserializeOwned>(value: &impl Serialize) -> T {
    decode(&encode(value)).unwrap()
}
