//! A `rows` file with each kind of load, as a seed for fuzzing.

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use vfq_core::hash::Hash;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::keys::SecretKey;
use vfq_files::disk::LocalDisk;

use super::{Model, Operation};
use crate::{
    LoadInput, PatientSpelling, Position, RowHasher, RowStore, StoreError, StoreHost, assign_loads,
    commit_load, undo_load,
};

struct UnlimitedHost(Mutex<RowStore>);

impl StoreHost for UnlimitedHost {
    fn access_store<T>(&self, operation: impl FnOnce(&mut RowStore) -> T) -> T {
        operation(&mut self.0.lock())
    }

    fn check_limits(&self, _: Position, _: Position) -> Result<(), StoreError> {
        Ok(())
    }

    fn check_space(&self) -> Result<(), StoreError> {
        Ok(())
    }

    fn get_clock_ms(&self) -> u64 {
        0
    }

    fn read_wall_clock_ms(&self) -> u64 {
        0
    }
}

/// Runs `operation_count` generated operations on the store in `directory`, and ignores refusals.
pub fn run_sample_operations(
    directory: &Path,
    seed: u64,
    operation_count: usize,
) -> Result<(), StoreError> {
    let hasher = RowHasher::new(&SecretKey::from_seed([1; 32]), NetworkId(Hash::ZERO), OwnerId(0));
    let host = UnlimitedHost(RowStore::open(Arc::new(LocalDisk), directory, None, hasher)?.into());
    let mut model = Model::new(seed);
    for _ in 0..operation_count {
        let operation = model.generate_operation();
        model.apply_operation(&operation);
        host.0.lock().begin_load(false)?;
        let result = match operation {
            Operation::Undo { number, cascades } => undo_load(&host, number, cascades).map(drop),
            Operation::Load(load) => LoadInput::new(
                load.declaration.clone(),
                Vec::new(),
                hasher,
                directory,
            )
            .and_then(|input| {
                let mut batch = load.build_batches(usize::MAX).swap_remove(0);
                batch.spellings.push(PatientSpelling { key: 1, bare_hash: seed, case_hash: 1 });
                input.add_batch(0, &batch)?;
                commit_load(&host, input, &load.build_request(None)).map(drop)
            }),
        };
        if !matches!(result, Err(StoreError::Refused(_))) {
            result?;
        }
    }
    let last_load = host.0.lock().list_last_loads().pop();
    if let Some(load) = last_load {
        host.0.lock().begin_load(false)?;
        assign_loads(&host, &[load.number], &load.source.unwrap_or_default())?;
    }
    Ok(())
}
