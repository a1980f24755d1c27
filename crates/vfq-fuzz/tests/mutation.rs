//! Runs every fuzz target on seeded mutations of its valid inputs.

use std::panic::catch_unwind;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_fuzz::{TARGETS, Target};

/// `VFQ_MUTANT_COUNT` overrides it.
const DEFAULT_MUTANT_COUNT: usize = 3000;
const MAX_VARINT: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01";

#[test]
fn every_target_accepts_its_seeds_and_survives_their_mutants() {
    std::thread::scope(|scope| {
        for target in TARGETS {
            scope.spawn(|| check_target(target));
        }
    });
}

#[test]
fn every_target_has_a_libfuzzer_entry_point() {
    let manifest = include_str!("../../../fuzz/Cargo.toml");
    for Target { name, .. } in TARGETS {
        assert!(manifest.contains(&format!("name = \"{name}\"")), "{name} is missing");
    }
}

fn check_target(&Target { name, build_seeds, check_input }: &Target) {
    let (seeds, mut random) = (build_seeds(), ChaCha8Rng::seed_from_u64(1));
    assert!(!seeds.is_empty(), "{name} has no seed");
    for (index, seed) in seeds.iter().enumerate() {
        assert!(check_input(seed).is_some(), "{name} rejects seed {index}");
    }
    let mut rejected_count = 0;
    let mutant_count = std::env::var("VFQ_MUTANT_COUNT")
        .map_or(DEFAULT_MUTANT_COUNT, |count| count.parse().unwrap());
    for _ in 0..mutant_count {
        let mut input = seeds.choose(&mut random).unwrap().clone();
        (0..random.random_range(1..=3)).for_each(|_| mutate_input(&mut input, &seeds, &mut random));
        match catch_unwind(|| check_input(&input)) {
            Ok(result) => rejected_count += usize::from(result.is_none()),
            Err(_) => panic!("{name} fails on {}", hex::encode(input)),
        }
    }
    assert!(rejected_count > 0, "{name} accepts every mutant");
}

/// Replaces a short range of `input`.
fn mutate_input(input: &mut Vec<u8>, seeds: &[Vec<u8>], random: &mut ChaCha8Rng) {
    let start = random.random_range(0..=input.len());
    let range = start..input.len().min(start + [1, 1, 2, 4, 16].choose(random).unwrap());
    let original = &input[range.clone()];
    let replacement = match random.random_range(0..8) {
        0 => return input.truncate(start),
        1 => Vec::new(),
        2 => MAX_VARINT[random.random_range(0..MAX_VARINT.len())..].to_vec(),
        // Repetition produces deep nesting and long lists.
        3 => original.repeat(1 << random.random_range(1..14)),
        4 => {
            let seed = seeds.choose(random).unwrap();
            seed[random.random_range(0..seed.len())..].iter().take(32).copied().collect()
        }
        5 => original.iter().map(|_| random.random()).collect(),
        _ => original.iter().map(|byte| byte ^ 1 << random.random_range(0..8)).collect(),
    };
    input.splice(range, replacement);
}
