//! A store in a temporary directory, whose host stands in for the owner and the registry.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::{fs, io};

use parking_lot::Mutex;
use tempfile::TempDir;
use vfq_core::base_schema::{AGE, DISPENSE_AMOUNT, SERVICE_DATE};
use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_core::ids::{AttributeId, NetworkId, OwnerId};
use vfq_core::keys::SecretKey;
use vfq_files::disk::{Disk, LocalDisk};

use crate::load_index::LoadIndex;
use crate::testing::{Row, build_batch, list_batch_rows};
use crate::*;

pub const FIRST_DATE: i64 = 20_000;
/// The store does not know the types of attributes, so an integer stands in for the patient key.
pub const PATIENT_ATTRIBUTE: AttributeId = AGE;

/// Fails every operation after a number of them, as a killed process does. The first failed one
/// takes effect.
pub struct CrashingDisk(pub AtomicI64);

pub struct Site {
    pub directory: TempDir,
    pub disk: Arc<CrashingDisk>,
    pub store: Mutex<RowStore>,
    pub hasher: RowHasher,
    pub legacy_change_count: u64,
    pub empty_list_count: u32,
    pub erased_list_end: u64,
    /// The loads that the registry holds.
    pub logged: LoadDigest,
    pub reset_count: u32,
}

impl CrashingDisk {
    fn run_operation(&self, operation: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let remaining_count = self.0.fetch_sub(1, Ordering::Relaxed);
        if remaining_count >= 0 {
            operation()?;
        }
        if remaining_count > 0 { Ok(()) } else { Err(io::Error::other("killed")) }
    }
}

impl Disk for CrashingDisk {
    fn write_at(&self, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.run_operation(|| LocalDisk.write_at(path, offset, bytes))
    }

    fn truncate(&self, path: &Path, length: u64) -> io::Result<()> {
        self.run_operation(|| LocalDisk.truncate(path, length))
    }

    fn sync(&self, _: &Path) -> io::Result<()> {
        self.run_operation(|| Ok(()))
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.run_operation(|| LocalDisk.rename(source, target))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.run_operation(|| LocalDisk.remove(path))
    }
}

impl StoreHost for Site {
    fn access_store<T>(&self, operation: impl FnOnce(&mut RowStore) -> T) -> T {
        operation(&mut self.store.lock())
    }

    fn check_limits(&self, _: Position, _: Position) -> Result<(), StoreError> {
        Ok(())
    }

    fn check_space(&self) -> Result<(), StoreError> {
        Ok(())
    }

    fn get_patient_attribute(&self) -> Option<AttributeId> {
        Some(PATIENT_ATTRIBUTE)
    }

    fn get_legacy_change_count(&self) -> u64 {
        self.legacy_change_count
    }

    fn get_empty_list_count(&self) -> u32 {
        self.empty_list_count
    }

    fn get_erased_list_end(&self) -> u64 {
        self.erased_list_end
    }

    fn get_clock_ms(&self) -> u64 {
        1
    }
}

impl Site {
    pub fn new() -> Self {
        let hasher =
            RowHasher::new(&SecretKey::from_seed([1; 32]), NetworkId(Hash([2; 32])), OwnerId(3));
        Self::open(tempfile::tempdir().unwrap(), hasher)
    }

    pub fn open(directory: TempDir, hasher: RowHasher) -> Self {
        let disk = Arc::new(CrashingDisk(i64::MAX.into()));
        let store = RowStore::open(disk.clone(), directory.path(), None, hasher).unwrap().into();
        let index = LoadIndex::read(&directory.path().join("rows")).unwrap();
        let (logged, reset_count) = (LoadDigest::default(), index.reset_count.unwrap_or(0));
        let mut site = Self {
            directory,
            disk,
            store,
            hasher,
            legacy_change_count: 0,
            empty_list_count: 0,
            erased_list_end: 0,
            logged,
            reset_count,
        };
        site.publish();
        site
    }

    pub fn get_path(&self) -> PathBuf {
        self.directory.path().join("rows")
    }

    pub fn read_file(&self) -> Vec<u8> {
        fs::read(self.get_path()).unwrap_or_default()
    }

    /// Opens the store again, and returns how it falls short of the log.
    pub fn restart(&mut self) -> Option<RowLoss> {
        self.disk.0.store(i64::MAX, Ordering::Relaxed);
        let mut store =
            RowStore::open(self.disk.clone(), self.directory.path(), None, self.hasher).unwrap();
        let (reset_count, logged) = (self.reset_count, Some(self.logged.position));
        let resets =
            LoggedResets { reset_count, logged, purged_count: u64::MAX, ..LoggedResets::default() };
        if store.reconcile_resets(&resets).unwrap() {
            store.reconcile(self.logged).unwrap();
        }
        self.store = store.into();
        self.store.lock().loss().cloned()
    }

    pub fn restore_file(&mut self, bytes: &[u8]) -> Option<RowLoss> {
        fs::write(self.get_path(), bytes).unwrap();
        self.restart()
    }

    pub fn flip_bit(&mut self, offset: usize) -> Option<RowLoss> {
        let mut bytes = self.read_file();
        bytes[offset] ^= 1;
        self.restore_file(&bytes)
    }

    /// Logs and confirms all loads.
    pub fn publish(&mut self) {
        let store = self.store.get_mut();
        assert_eq!(store.loss(), None);
        self.logged = store.compute_load_digest(store.get_position()).unwrap();
        store.reconcile(self.logged).unwrap();
        store.confirm_retractions().unwrap();
    }

    /// Applies a reset of the log as the publisher does, and publishes unless it returns a loss.
    pub fn reset_log(&mut self) -> Option<RowLoss> {
        let Self { reset_count, logged: loads, legacy_change_count, .. } = *self;
        let voided = Some(VoidedRoot { reset_count, loads, legacy_change_count });
        let mut resets =
            LoggedResets { reset_count: self.reset_count + 1, voided, ..LoggedResets::default() };
        let store = self.store.get_mut();
        if store.reconcile_resets(&resets).unwrap() {
            store.reconcile(LoadDigest::default()).unwrap();
        }
        if let Some(loss) = store.loss() {
            return Some(loss.clone());
        }
        (resets.logged, resets.purged_count) = (Some(store.get_position()), u64::MAX);
        assert!(store.reconcile_resets(&resets).unwrap());
        self.legacy_change_count = store.get_legacy_change_count();
        self.reset_count += 1;
        self.publish();
        None
    }

    /// Moves loads to `source`, and publishes that.
    pub fn assign_loads(&mut self, numbers: &[u64], source: &str) -> Result<(), StoreError> {
        self.run_load(|| assign_loads(self, numbers, source))?;
        self.publish();
        Ok(())
    }

    /// Runs `operation` as the owner runs a load.
    pub fn run_load<T>(
        &self,
        operation: impl FnOnce() -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        self.store.lock().begin_load(false)?;
        let result = operation();
        self.store.lock().abort_load();
        result
    }

    pub fn commit(
        &self,
        declaration: &Declaration,
        batches: &[LoadBatch],
        request: &CommitRequest,
    ) -> Result<LoadOutcome, StoreError> {
        let input =
            LoadInput::new(declaration.clone(), Vec::new(), self.hasher, self.directory.path())?;
        // Both comparisons must give the same result.
        if batches.len() % 2 == 1 {
            input.prepare_comparison(self.get_snapshot())?;
        }
        let mut first_record = 0;
        for batch in batches {
            input.add_batch(first_record, batch)?;
            first_record += batch.rows.row_count as u64;
        }
        self.run_load(|| commit_load(self, input, request))
    }

    /// Commits `batch`, identified by its content.
    pub fn load(
        &self,
        declaration: &Declaration,
        batch: &LoadBatch,
    ) -> Result<LoadOutcome, StoreError> {
        self.commit(declaration, std::slice::from_ref(batch), &build_request(batch))
    }

    /// Stores and publishes `batch`, confirming its plan.
    pub fn store_batch(&mut self, declaration: &Declaration, batch: &LoadBatch) -> Plan {
        let mut outcome = self.load(declaration, batch).unwrap();
        if let LoadOutcome::Refused(plan) = outcome {
            let request =
                CommitRequest { confirm_code: Some(plan.confirm_code), ..build_request(batch) };
            outcome = self.commit(declaration, std::slice::from_ref(batch), &request).unwrap();
        }
        let LoadOutcome::Stored(_, plan) = outcome else { panic!("not stored: {outcome:?}") };
        self.publish();
        plan
    }

    pub fn refuse_batch(&self, declaration: &Declaration, batch: &LoadBatch) -> Refusal {
        let (expected_bytes, result) = (self.read_file(), self.load(declaration, batch));
        assert_eq!(self.read_file(), expected_bytes);
        let Err(StoreError::Refused(refusal)) = result else { panic!("not refused: {result:?}") };
        refusal
    }

    pub fn undo(&self, number: u64, cascades: bool) -> Result<UndoOutcome, StoreError> {
        self.run_load(|| undo_load(self, number, cascades))
    }

    pub fn get_snapshot(&self) -> StoredRows {
        self.store.lock().create_snapshot()
    }

    /// Returns the live rows, sorted.
    pub fn list_rows(&self) -> Vec<Row> {
        let (stored, mut rows) = (self.get_snapshot(), Vec::new());
        let mut retracted = stored.list_retractions(0..u64::MAX);
        retracted.sort_unstable();
        assert!(retracted.is_sorted_by(|left, right| left < right), "a row is retracted twice");
        let mut collect_rows = |batch: &_| rows.extend(list_batch_rows(batch));
        stored
            .read_rows_except(
                0..stored.get_position().appended_count,
                &retracted,
                None,
                &mut collect_rows,
            )
            .unwrap();
        rows.sort();
        rows
    }
}

pub fn build_request(batch: &LoadBatch) -> CommitRequest {
    CommitRequest::new(ContentHasher::new(&encode(batch)[..]).finish().unwrap())
}

/// Returns a declaration with the key `id` if `has_key`.
pub fn declare(mode: LoadMode, has_key: bool, as_of_us: i64) -> Declaration {
    let key_columns = Vec::from_iter(has_key.then(|| "id".into()));
    Declaration {
        mode: Some(mode),
        key_columns,
        as_of_us: Some(as_of_us),
        ..Declaration::default()
    }
}

/// Returns distinct rows on ten dates. Row `n` has the date `FIRST_DATE + n % 10`.
pub fn build_rows(numbers: impl IntoIterator<Item = i64>, age: i64) -> Vec<Row> {
    let build_row = |number: i64| {
        [(SERVICE_DATE, FIRST_DATE + number % 10), (DISPENSE_AMOUNT, number), (AGE, age)]
            .map(|(id, value)| (id, value.into()))
            .into()
    };
    let mut rows: Vec<Row> = numbers.into_iter().map(build_row).collect();
    rows.sort();
    rows
}

pub fn build_keyless(rows: &[Row]) -> LoadBatch {
    build_batch(rows).into()
}

/// The key of a row is its number plus `key_offset`.
pub fn build_keyed(rows: &[Row], key_offset: i64) -> LoadBatch {
    let keys =
        rows.iter().map(|row| (row[&DISPENSE_AMOUNT].as_integer().unwrap() + key_offset) as u128);
    LoadBatch { keys: keys.collect(), ..build_keyless(rows) }
}
