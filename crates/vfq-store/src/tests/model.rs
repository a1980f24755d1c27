//! Random operations, crashes, damage and restores, compared with the model.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::harness::Site;
use crate::testing::{Effect, Model, Operation};
use crate::{LoadMode, LoadOutcome, StoreError, erase_retractions};

/// Confirms any plan. Returns `None` after a disk error.
pub fn run_operation(site: &Site, operation: &Operation, batch_size: usize) -> Option<Effect> {
    let result = match operation {
        Operation::Load(load) => {
            let batches = load.build_batches(batch_size);
            let commit = |code| site.commit(&load.declaration, &batches, &load.build_request(code));
            let result = match commit(None) {
                Ok(LoadOutcome::Refused(plan)) => commit(Some(plan.confirm_code)),
                result => result,
            };
            result.map(|outcome| match outcome {
                LoadOutcome::Stored(..) => Effect::Stored,
                LoadOutcome::Duplicate(_) => Effect::Duplicate,
                _ => panic!("a confirmed plan has the outcome {outcome:?}"),
            })
        }
        &Operation::Undo { number, cascades } => (site.undo(number, cascades)).map(|outcome| {
            if outcome.undone_loads.is_empty() { Effect::Duplicate } else { Effect::Stored }
        }),
    };
    match result {
        Err(StoreError::Refused(_) | StoreError::ReloadTooLong { .. }) => Some(Effect::Refused),
        Err(StoreError::File(_) | StoreError::LoadOutcomeUnknown(_)) => None,
        result => Some(result.unwrap()),
    }
}

/// Returns how often each effect occurred.
pub fn run_case(
    mut site: Site,
    mut model: Model,
    seed: u64,
    step_count: usize,
) -> BTreeMap<Effect, usize> {
    let (mut random, mut counts) = (ChaCha8Rng::seed_from_u64(seed), BTreeMap::new());
    // The stored operations since the backup, each with the offset of its first column if it has any.
    let (mut backup, mut operations) = (site.read_file(), Vec::<(Operation, Option<usize>)>::new());
    for step in 0..step_count {
        let (operation, earlier_rows) = (model.generate_operation(), model.list_rows());
        let context = format!("seed {seed}, step {step}: {operation:?}");
        let (expected, batch_size) =
            (model.apply_operation(&operation), random.random_range(1..20));
        let (offset, row_count) = (site.read_file().len(), site.logged.position.appended_count);
        if random.random_ratio(1, 5) {
            site.disk.0.store(random.random_range(0..8), Ordering::Relaxed);
        }
        match run_operation(&site, &operation, batch_size) {
            Some(actual) => assert_eq!(actual, expected, "{context}"),
            None => {
                assert_eq!(site.restart(), None, "{context}");
                assert!([earlier_rows, model.list_rows()].contains(&site.list_rows()), "{context}");
                assert_ne!(
                    run_operation(&site, &operation, batch_size),
                    Some(Effect::Refused),
                    "{context}"
                );
            }
        }
        site.disk.0.store(i64::MAX, Ordering::Relaxed);
        site.publish();
        *counts.entry(expected).or_default() += 1;
        if expected == Effect::Stored {
            operations.push((
                operation,
                (site.logged.position.appended_count > row_count).then_some(offset),
            ));
        }
        let (logged, retractions) =
            (site.logged, site.get_snapshot().list_retractions(0..u64::MAX));
        match random.random_range(0..24) {
            0 => (backup, operations) = (site.read_file(), Vec::new()),
            1 => {
                site.disk.0.store(random.random_range(0..200), Ordering::Relaxed);
                if erase_retractions(&site, u64::MAX).is_err() {
                    assert_eq!(
                        (site.restart(), site.list_rows()),
                        (None, model.list_rows()),
                        "{context}"
                    );
                    erase_retractions(&site, u64::MAX).unwrap();
                }
                site.disk.0.store(i64::MAX, Ordering::Relaxed);
                model.erase_retractions();
                (backup, operations) = (site.read_file(), Vec::new());
            }
            2 => {
                let has_effect = |(operation, _): &(Operation, _)| match operation {
                    Operation::Load(load) => load.declaration.get_mode() != LoadMode::Append,
                    Operation::Undo { .. } => true,
                };
                let loss = site.restore_file(&backup);
                assert!(loss.is_some() || !operations.iter().any(has_effect), "{context}");
                for (operation, offset) in &mut operations {
                    assert_eq!(
                        run_operation(&site, operation, 7),
                        Some(Effect::Stored),
                        "{context}"
                    );
                    *offset = None;
                }
            }
            3 if !operations.is_empty() => {
                let index = random.random_range(0..operations.len());
                let (operation, offset) = &mut operations[index];
                if let Some(offset) = offset.take() {
                    assert!(site.flip_bit(offset + 14).is_some(), "{context}");
                    assert_eq!(
                        run_operation(&site, operation, 7),
                        Some(Effect::Stored),
                        "{context}"
                    );
                }
            }
            4 => assert_eq!(site.restart(), None, "{context}"),
            _ => {}
        }
        site.publish();
        let stored = site.get_snapshot();
        assert_eq!(
            (site.logged, stored.list_retractions(0..u64::MAX)),
            (logged, retractions),
            "{context}"
        );
        assert_eq!(
            stored.hash_rows(&site.hasher, 0..logged.position.appended_count).unwrap().root(),
            logged.row_log_root
        );
        assert_eq!(site.list_rows(), model.list_rows(), "{context}");
    }
    counts
}

#[test]
fn random_operations_match_the_model() {
    use rayon::prelude::*;
    let seed_count = std::env::var("VFQ_SEED_COUNT").map_or(48, |count| count.parse().unwrap());
    let cases = (0..seed_count)
        .into_par_iter()
        .map(|seed| run_case(Site::new(), Model::new(seed), seed, 60));
    let cases: Vec<_> = cases.collect();
    for (effect, min_share) in
        [(Effect::Stored, 0.4), (Effect::Duplicate, 0.02), (Effect::Refused, 0.1)]
    {
        let count: usize = cases.iter().filter_map(|counts| counts.get(&effect)).sum();
        assert!(count as f64 > min_share * 60.0 * seed_count as f64, "only {count} are {effect:?}");
    }
}
