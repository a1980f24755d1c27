//! Answers that an analyst, or a registry quorum, has changed and signed again.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_client::SavedAnswer;
use vfq_core::encoding::{decode, encode};
use vfq_core::ids::OwnerId;
use vfq_core::merkle::{LogHasher, TreeHasher};
use vfq_core::state::RegistryState;
use vfq_core::sync::{NonceProof, PrefixProof, SealedCheckpoint};
use vfq_replica::testing::derive_key;
use vfq_verify::Trust;
use vfq_verify::answer::ReportedReason;

use crate::network::{LARGE_OWNER, NETWORK, OWNER_COUNT};
use crate::{build_trust, compare_on_file, compare_verifiers, mutate_byte, sign_file};

/// Runs `check_case` with each seed, and requires that it returns both outcomes.
pub fn run_seeded_cases(case_count: u64, check_case: impl Fn(&mut ChaCha8Rng, &str) -> bool) {
    let scale = std::env::var("VFQ_TEST_SCALE").map_or(1, |scale| scale.parse().unwrap());
    let seeds = 0..case_count * scale;
    let run_case =
        |&seed: &u64| check_case(&mut ChaCha8Rng::seed_from_u64(seed), &format!("seed {seed}"));
    let accepted_count = seeds.clone().filter(run_case).count() as u64;
    println!("{accepted_count} of {} cases were accepted", seeds.end);
    assert!((1..seeds.end).contains(&accepted_count));
}

#[test]
fn mutated_bytes_get_equal_outcomes() {
    let saved = NETWORK.collect_mixed_answer(&[3]);
    let (body, state_size) = (encode(&saved), encode(&saved.state).len());
    let regions = [0..1_200, 0..state_size, state_size..state_size + 400, state_size..body.len()];
    run_seeded_cases(800, |random, case| {
        let (mut body, region) = (body.clone(), regions.choose(random).unwrap().clone());
        mutate_byte(&mut body, random.random_range(region), random);
        compare_on_file(&sign_file(&body, &derive_key("analyst", 0)), &build_trust(), case).is_ok()
    });
}

#[test]
fn mutated_structures_get_equal_outcomes() {
    let saved = NETWORK.collect_mixed_answer(&[3]);
    run_seeded_cases(400, |random, case| {
        let mut saved = saved.clone();
        (0..random.random_range(1..4)).for_each(|_| mutate_structure(&mut saved, random));
        compare_verifiers(&saved, case).is_ok()
    });
}

#[test]
fn mutated_row_proofs_get_equal_outcomes() {
    let sql = "SELECT SUM(days_supply) FROM records WHERE diagnosis_code LIKE 'E11%'";
    let saved = NETWORK.collect_answer(vec![NETWORK.plan_statement(sql)], &[LARGE_OWNER.0]);
    run_seeded_cases(150, |random, case| {
        let mut saved = saved.clone();
        let proof = saved.row_proofs[0].get_mut(&LARGE_OWNER).unwrap();
        let field =
            if random.random_ratio(1, 8) { &mut proof.cells[0] } else { &mut proof.argument };
        // The chunk trees are at the start of a proof.
        let (mut bytes, limit) = (field.to_vec(), *[8, 800, usize::MAX].choose(random).unwrap());
        mutate_byte(&mut bytes, random.random_range(0..field.len().min(limit)), random);
        *field = bytes.into();
        compare_verifiers(&saved, case).is_ok()
    });
}

#[test]
fn mutated_records_that_a_quorum_seals_get_equal_outcomes() {
    let saved =
        NETWORK.collect_answer(vec![NETWORK.plan_statement("SELECT COUNT(*) FROM records")], &[]);
    run_seeded_cases(500, |random, case| {
        let (mut saved, mut bytes) = (saved.clone(), encode(&saved.state.delta.records));
        let index = random.random_range(0..bytes.len());
        mutate_byte(&mut bytes, index, random);
        let Ok(records) = decode(&bytes) else { return false };
        saved.state.delta.records = records;
        seal_and_compare(saved, case)
    });
}

#[test]
fn mutated_catalogs_that_a_quorum_seals_get_equal_outcomes() {
    let sql = "SELECT sex, SUM(days_supply) FROM records WHERE owner_id = 3 GROUP BY 1";
    let saved = NETWORK.collect_answer(vec![NETWORK.plan_statement(sql)], &[]);
    run_seeded_cases(1_000, |random, case| {
        let (mut saved, mut bytes) = (saved.clone(), encode(&saved.state.delta.catalog));
        let index = random.random_range(0..bytes.len());
        mutate_byte(&mut bytes, index, random);
        let Ok(catalog) = decode(&bytes) else { return false };
        saved.state.delta.catalog = catalog;
        seal_and_compare(saved, case)
    });
}

/// Seals the state of `saved`, if it has a root, and returns whether both verifiers accept it and
/// expect the same owners. `saved` must report every owner as offline.
fn seal_and_compare(mut saved: SavedAnswer, case: &str) -> bool {
    let Ok(state) = RegistryState::apply_summary_delta(None, &saved.state.delta) else {
        return false;
    };
    let (mut seal, mut log) = (saved.state.checkpoint.seal, NETWORK.registry.log().clone());
    seal.state_root = state.root();
    log.push(LogHasher::hash_leaf(&seal.to_leaves()[0]));
    let signed = NETWORK.registry.sign_checkpoint(&log);
    saved.state.checkpoint = SealedCheckpoint::build(&log, signed, seal).unwrap();
    let Err(errors) = compare_verifiers(&saved, case) else { return true };
    let [fast, reference] = errors.each_ref().map(|error| error.contains("no owner"));
    assert_eq!(fast, reference, "{case}: {errors:?}");
    fast
}

#[test]
fn both_reject_row_proof_that_omits_selected_chunks() {
    let (mut saved, mut proof) =
        (NETWORK.collect_mixed_answer(&[0]), NETWORK.prove_scans(LARGE_OWNER, &[]));
    proof.cells.push(Vec::new().into());
    saved.row_proofs[1].insert(LARGE_OWNER, proof);
    assert!(compare_verifiers(&saved, "omitted").unwrap_err()[1].contains("omitted chunk"));
}

#[test]
fn both_accept_only_an_analyst_as_author() {
    let mut saved = NETWORK.collect_mixed_answer(&[3]);
    for role in ["analyst", "coordinator", "owner", "registry", "unknown"] {
        let key = derive_key(role, 1);
        saved.author = key.public_key();
        let outcome = compare_on_file(&sign_file(&encode(&saved), &key), &build_trust(), role);
        assert_eq!(outcome.ok().map(|answer| answer.author), (role == "analyst").then_some(1));
        assert!(compare_verifiers(&saved, role).is_err());
    }
}

#[test]
fn both_apply_the_limits_of_the_trust_file() {
    let saved = NETWORK.collect_mixed_answer(&[3]);
    let (file, size) =
        (sign_file(&encode(&saved), &derive_key("analyst", 0)), saved.state.checkpoint.size());
    for (min_signatures, end_index, is_valid) in
        [(5, size, true), (6, size, false), (0, size - 1, false)]
    {
        let trust = Trust { min_signatures, key_set_end_indexes: vec![end_index], ..build_trust() };
        assert_eq!(compare_on_file(&file, &trust, "trust").is_ok(), is_valid);
    }
    for (end_index, is_valid) in [(size - 1, false), (i64::MAX as u64, true)] {
        let trust = Trust { epoch: 1, key_set_end_indexes: vec![end_index], ..build_trust() };
        assert_eq!(compare_on_file(&file, &trust, "later epoch").is_ok(), is_valid);
    }
}

#[test]
fn both_reject_padded_integer_under_the_original_signature() {
    let mut file =
        sign_file(&encode(&NETWORK.collect_mixed_answer(&[3])), &derive_key("analyst", 0));
    file.truncate(file.len() - 32);
    // The length of the checkpoint's origin follows the author.
    let index = vfq_client::ANSWER_FORMAT.magic.len() + 2 + 32;
    drop(file.splice(index..=index, [file[index] | 0x80, 0]));
    file.extend(blake3::hash(&file).as_bytes());
    assert!(compare_on_file(&file, &build_trust(), "padded").is_err());
}

fn mutate_structure(saved: &mut SavedAnswer, random: &mut ChaCha8Rng) {
    use ReportedReason::*;
    let reason = *[Offline, Timeout, TooManyGroups, NoRowProof, OtherStatement, CrossCheckFailed]
        .choose(random)
        .unwrap();
    let owner = OwnerId(*[0, 1, 3, 5, 12, 15, OWNER_COUNT].choose(random).unwrap());
    let Some(proofs) = saved.row_proofs.last_mut() else { return };
    match random.random_range(6..20) {
        6..9 => _ = saved.exclusions.insert(owner, reason),
        9 => _ = saved.exclusions.remove(&owner),
        10 => drop(proofs.pop_first()),
        11 => proofs.extend(proofs.values().next().cloned().map(|proof| (owner, proof))),
        12 => proofs.values_mut().for_each(|proof| mutate_list(&mut proof.cells, random)),
        13 => mutate_list(&mut saved.statements, random),
        14 => mutate_list(&mut saved.row_proofs, random),
        15 => {
            (0..3).for_each(|_| mutate_list(&mut saved.state.checkpoint.signed.signatures, random))
        }
        16 | 17 => {
            saved.policy.min_coverage = *[-0.1, 0.01, 0.2, 0.26, f64::NAN].choose(random).unwrap()
        }
        18 => saved.state.prefix_proof = PrefixProof::build(NETWORK.registry.log(), 1, 2).ok(),
        _ => {
            saved.state.nonce_proof =
                Some(NonceProof { index: 0, nonce_count: 1, proof: Vec::new() })
        }
    }
}

/// Removes, repeats or moves one element.
fn mutate_list<T: Clone>(list: &mut Vec<T>, random: &mut ChaCha8Rng) {
    if !list.is_empty() {
        let index = random.random_range(0..list.len());
        match random.random_range(0..3) {
            0 => drop(list.remove(index)),
            1 => list.push(list[index].clone()),
            _ => list.swap(0, index),
        }
    }
}
