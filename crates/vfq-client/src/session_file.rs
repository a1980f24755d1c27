//! The files through which separate processes share one session.
//!
//! The small checkpoint file holds the latest checkpoint, against which forks are detected. Every
//! checkpoint that the session uses passes through it by compare-and-swap, and it has a backup
//! copy. Both are overwritten in place, one after the other, so a crash damages at most one. The
//! session file holds the state at that checkpoint or an earlier one, from which the next process
//! takes the coordinators and starts its first sync. It is written rarely.
//!
//! The lock covers local file operations and is never held across a network request, so a slow
//! sync delays no other process.

use std::fs::{File, TryLockError};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vfq_core::checkpoint::{Checkpoint, SignedCheckpoint};
use vfq_core::keys::PublicKey;
use vfq_core::sync::StateUpdate;
use vfq_files::{FileError, FileFormat, write_atomically};
use vfq_verify::{ForkEvidence, Trust, VerifiedCheckpoint, VerifiedState};

use crate::QueryError;
use crate::blocking::run_blocking;

/// The format of a file that holds one [`ForkEvidence`].
pub const FORK_EVIDENCE_FORMAT: FileFormat = FileFormat { magic: b"vfq-fork\n", version: 1 };

const SESSION_FORMAT: FileFormat = FileFormat { magic: b"vfq-session\n", version: 1 };
const CHECKPOINT_FORMAT: FileFormat = FileFormat { magic: b"vfq-session-checkpoint\n", version: 1 };
/// A process writes the state when the coordinators change, and at this interval.
const STATE_WRITE_INTERVAL_MS: u64 = 3_600_000;
/// Its first write waits until the stored state is this old. At peak load, the next process then
/// verifies the changes in about the time of that write.
const FIRST_WRITE_AGE_MS: u64 = 10_000;
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub(crate) struct SessionFile {
    path: PathBuf,
    /// Its lock queues the writes of this process, so that they do not poll the file lock.
    last_state_write: Arc<Mutex<Option<StateWrite>>>,
    /// The checkpoint that this process has last stored, which needs no second verification.
    last_stored: Arc<Mutex<Option<VerifiedCheckpoint>>>,
}

struct StateWrite {
    /// The registry clock at which the next write is due.
    due_ms: u64,
    /// The key and the address of each coordinator in the state.
    coordinators: Vec<(PublicKey, String)>,
}

impl StateWrite {
    fn new(state: &VerifiedState, interval_ms: u64) -> Self {
        let coordinators = state.catalog().coordinators();
        let coordinators = coordinators.map(|member| (member.public_key, member.address.into()));
        let due_ms = state.catalog().clock_ms().saturating_add(interval_ms);
        Self { due_ms, coordinators: coordinators.collect() }
    }
}

/// Holds the lock on a file until it is dropped or the process ends.
struct LockGuard(File);

impl Drop for LockGuard {
    /// Closing the file would not release the lock while a forked child has the descriptor.
    fn drop(&mut self) {
        if let Err(error) = self.0.unlock() {
            tracing::warn!("cannot unlock the session file: {error}");
        }
    }
}

impl SessionFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path, last_state_write: Arc::default(), last_stored: Arc::default() }
    }

    /// Returns `None` if the file is absent or damaged. The network can supply the state again.
    pub async fn read_state(&self) -> Result<Option<StateUpdate>, FileError> {
        let path = self.path.clone();
        match run_blocking(move || SESSION_FORMAT.read(&path)).await {
            Err(error) if error.is_not_found() => Ok(None),
            Err(error @ FileError::Invalid { .. }) => {
                tracing::warn!("downloading the state again: {error}");
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Records that the session file holds `state`, and that it is valid.
    pub fn record_restored_state(&self, state: &VerifiedState) {
        *self.last_state_write.lock() = Some(StateWrite::new(state, FIRST_WRITE_AGE_MS));
    }

    /// Stores `checkpoint`, and its `state` if that is due. Returns the stored checkpoint instead
    /// if that is not `expected`.
    pub async fn replace_checkpoint(
        &self,
        expected: Option<Checkpoint>,
        checkpoint: &VerifiedCheckpoint,
        state: Option<&VerifiedState>,
    ) -> Result<Option<SignedCheckpoint>, QueryError> {
        let (file, checkpoint, state) = (self.clone(), checkpoint.clone(), state.cloned());
        run_blocking(move || {
            let deadline = Instant::now() + LOCK_TIMEOUT;
            let mut last_state_write = file.last_state_write.lock();
            let _lock = file.wait_for_lock(deadline)?;
            let stored = file.recover_checkpoint()?;
            if stored.as_ref().is_some_and(|stored| Some(&stored.body) != expected.as_ref()) {
                return Ok(stored);
            }
            if !file.path.exists() {
                // The results file belongs to a session that has ended.
                file.remove_result_checkpoint()?;
            }
            let write_file = if stored.is_some() { overwrite_file } else { write_atomically };
            file.write_copies(checkpoint.signed(), write_file)?;
            *file.last_stored.lock() = Some(checkpoint);
            let Some(state) = state else { return Ok(None) };
            let next = StateWrite::new(&state, STATE_WRITE_INTERVAL_MS);
            let is_current = |write: &StateWrite| {
                state.catalog().clock_ms() < write.due_ms && write.coordinators == next.coordinators
            };
            if stored.is_none() || !last_state_write.as_ref().is_some_and(is_current) {
                SESSION_FORMAT.write(&file.path, &state.to_update())?;
                *last_state_write = Some(next);
            }
            Ok(None)
        })
        .await
    }

    /// Returns the checkpoint that earlier versions kept in the results file. They wrote it without
    /// a sync, so a torn file is no error.
    pub fn read_result_checkpoint(&self) -> Result<Option<SignedCheckpoint>, FileError> {
        match CHECKPOINT_FORMAT.read(&self.get_results_path()) {
            Ok(stored) => Ok(Some(stored)),
            Err(error @ FileError::Io { .. }) if !error.is_not_found() => Err(error),
            Err(_) => Ok(None),
        }
    }

    pub fn remove_result_checkpoint(&self) -> Result<(), FileError> {
        let path = self.get_results_path();
        match std::fs::remove_file(&path).map_err(FileError::with_path(&path)) {
            Err(error) if error.is_not_found() => Ok(()),
            result => result,
        }
    }

    fn get_results_path(&self) -> PathBuf {
        self.path.with_added_extension("results")
    }

    pub fn get_evidence_path(&self) -> PathBuf {
        self.path.with_added_extension("fork")
    }

    pub fn read_evidence(&self) -> Result<Option<ForkEvidence>, FileError> {
        match FORK_EVIDENCE_FORMAT.read(&self.get_evidence_path()) {
            Err(error) if error.is_not_found() => Ok(None),
            result => result.map(Some),
        }
    }

    fn get_checkpoint_path(&self) -> PathBuf {
        self.path.with_added_extension("checkpoint")
    }

    fn get_backup_path(&self) -> PathBuf {
        self.get_checkpoint_path().with_added_extension("backup")
    }

    /// Returns the stored checkpoint.
    pub async fn read_checkpoint(&self) -> Result<Option<SignedCheckpoint>, QueryError> {
        let file = self.clone();
        run_blocking(move || {
            let deadline = Instant::now() + LOCK_TIMEOUT;
            let _process_lock = file.last_state_write.lock();
            let _lock = file.wait_for_lock(deadline)?;
            Ok(file.recover_checkpoint()?)
        })
        .await
    }

    /// Returns the stored checkpoint, after which both copies hold it. The caller must hold the lock.
    ///
    /// Removing the session file ends the session, whether or not the checkpoint file remains.
    fn recover_checkpoint(&self) -> Result<Option<SignedCheckpoint>, FileError> {
        if !self.path.try_exists().map_err(FileError::with_path(&self.path))? {
            return Ok(None);
        }
        let copies = [self.get_checkpoint_path(), self.get_backup_path()]
            .map(|path| CHECKPOINT_FORMAT.read::<SignedCheckpoint>(&path));
        let latest = match copies {
            [Ok(first), Ok(backup)] if first == backup => return Ok(Some(first)),
            // A process has ended between its two writes.
            [Ok(first), Ok(backup)] => Ok(std::cmp::max_by_key(backup, first, |stored| {
                (stored.epoch_number(), stored.body.size)
            })),
            [Ok(first), Err(_)] => Ok(first),
            [Err(error), Ok(backup)] => {
                tracing::warn!("using the backup of the session's checkpoint: {error}");
                Ok(backup)
            }
            [Err(error), _] if !error.is_not_found() => Err(error),
            // A session can consist of the session file alone.
            [_, Err(error)] if error.is_not_found() => {
                SESSION_FORMAT.read(&self.path).map(|state: StateUpdate| state.checkpoint.signed)
            }
            [_, Err(error)] => Err(error),
        };
        let latest = latest.map_err(|error| match error {
            FileError::Invalid { path, reason } => self.report_damage(&path, &reason),
            error => error,
        })?;
        self.write_copies(&latest, write_atomically)?;
        Ok(Some(latest))
    }

    fn write_copies(
        &self,
        checkpoint: &SignedCheckpoint,
        write_file: fn(&Path, &[u8]) -> Result<(), FileError>,
    ) -> Result<(), FileError> {
        let content = CHECKPOINT_FORMAT.encode(checkpoint);
        let paths = [self.get_backup_path(), self.get_checkpoint_path()];
        paths.iter().try_for_each(|path| write_file(path, &content))
    }

    /// Verifies a checkpoint from one of the files, which can predate a raise of `min_signatures`.
    pub fn verify_checkpoint(
        &self,
        trust: &Trust,
        stored: &SignedCheckpoint,
    ) -> Result<VerifiedCheckpoint, FileError> {
        if let Some(known) = self.last_stored.lock().as_ref().filter(|it| it.signed() == stored) {
            return Ok(known.clone());
        }
        let mut trust = trust.clone();
        trust.min_signatures = 0;
        VerifiedCheckpoint::verify(&trust, stored)
            .map_err(|error| self.report_damage(&self.path, &error.to_string()))
    }

    fn report_damage(&self, path: &Path, reason: &str) -> FileError {
        let reason = format!(
            "{reason}; without the stored checkpoint, a fork or rollback of the registry cannot be \
             detected; to accept that, remove {} to start a new session",
            self.path.display()
        );
        FileError::invalid(path, reason)
    }

    fn wait_for_lock(&self, deadline: Instant) -> Result<LockGuard, QueryError> {
        // The session file is replaced by renaming, so the lock needs a file of its own.
        let path = self.path.with_added_extension("lock");
        let opened = vfq_files::open_private_file(&path);
        let file = opened.map_err(FileError::with_path(&path))?;
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(LockGuard(file)),
                Err(TryLockError::Error(error)) => return Err(FileError::Io { path, error }.into()),
                Err(TryLockError::WouldBlock) if Instant::now() >= deadline => {
                    return Err(QueryError::Unavailable(format!(
                        "{}: another process has held the lock for {LOCK_TIMEOUT:?}",
                        path.display()
                    )));
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_POLL_INTERVAL),
            }
        }
    }
}

/// Durably replaces the content of `path`, but not atomically. Unlike a rename, that takes one sync
/// and no change of the directory.
fn overwrite_file(path: &Path, content: &[u8]) -> Result<(), FileError> {
    let write_content = |mut file: File| {
        file.write_all(content)?;
        if file.metadata()?.len() > content.len() as u64 {
            file.set_len(content.len() as u64)?;
        }
        file.sync_data()
    };
    let opened = File::options().write(true).open(path);
    opened.and_then(write_content).map_err(FileError::with_path(path))
}

#[cfg(test)]
mod tests {
    use vfq_files::fixtures::get_fixture_path;
    use vfq_replica::testing::TestRegistry;

    use super::*;

    #[test]
    fn lock_is_released_while_a_duplicate_descriptor_is_open() {
        let directory = tempfile::tempdir().unwrap();
        let file = SessionFile::new(directory.path().join("session"));
        let _inherited = file.wait_for_lock(Instant::now()).unwrap().0.try_clone().unwrap();
        file.wait_for_lock(Instant::now()).unwrap();
    }

    #[tokio::test]
    async fn session_fixture_holds_a_verified_state() {
        let (registry, file) =
            (TestRegistry::new(2), SessionFile::new(get_fixture_path("analyst.session")));
        let trust = Trust::from_catalog(registry.state().catalog());
        let verify_state = |update| VerifiedState::advance(&trust, None, &update).unwrap();
        let state = verify_state(file.read_state().await.unwrap().expect("the fixture is intact"));
        assert_eq!(Vec::from_iter(state.owners().map(|record| record.row_count())), [0, 42]);
    }
}
