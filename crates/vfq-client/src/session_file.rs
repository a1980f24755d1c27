//! The files through which separate processes share one session.
//!
//! The small checkpoint file holds the latest checkpoint, against which forks are detected. Each
//! sync changes it by compare-and-swap. The session file holds the state at that checkpoint or an
//! earlier one, which only shortens the first sync of the next process, so it is written rarely.
//! The results file holds the checkpoint of the last results, which the next process compares too.
//!
//! The lock covers local file operations and is never held across a network request, so a slow
//! sync delays no other process.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vfq_core::checkpoint::{Checkpoint, SignedCheckpoint};
use vfq_core::sync::StateUpdate;
use vfq_files::{FileError, FileFormat};
use vfq_verify::{ForkEvidence, VerifiedState};

use crate::blocking::run_blocking;

/// The format of a file that holds one [`ForkEvidence`].
pub const FORK_EVIDENCE_FORMAT: FileFormat = FileFormat { magic: b"vfq-fork\n", version: 1 };

const SESSION_FORMAT: FileFormat = FileFormat { magic: b"vfq-session\n", version: 1 };
const CHECKPOINT_FORMAT: FileFormat = FileFormat { magic: b"vfq-session-checkpoint\n", version: 1 };
/// A process writes the state at its first sync, and then at this interval.
const STATE_WRITE_INTERVAL: Duration = Duration::from_secs(3600);
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Clone)]
pub(crate) struct SessionFile {
    path: PathBuf,
    writes: Arc<Mutex<WriteHistory>>,
}

#[derive(Default)]
struct WriteHistory {
    state_write_time: Option<Instant>,
    is_failing: bool,
}

impl SessionFile {
    pub fn new(path: PathBuf) -> Self {
        Self { path, writes: Arc::default() }
    }

    /// Returns `None` if the file is absent or damaged. The network can supply the state again.
    pub async fn read_state(&self) -> Result<Option<StateUpdate>, FileError> {
        let path = self.path.clone();
        match run_blocking(move || SESSION_FORMAT.read(&path)).await {
            Err(error) if error.is_not_found() => Ok(None),
            Err(error @ FileError::Invalid { .. }) => {
                tracing::warn!("starting a new session: {error}");
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    /// Stores the checkpoint of `state`, or returns the stored one if that is not `expected`.
    ///
    /// A failed write is only logged, because nonces alone keep checkpoints in order.
    pub async fn replace_checkpoint(
        &self,
        expected: Option<Checkpoint>,
        state: &VerifiedState,
    ) -> Option<SignedCheckpoint> {
        let (file, state) = (self.clone(), state.clone());
        run_blocking(move || {
            let lock = file.wait_for_lock();
            let stored = file.read_checkpoint();
            if stored.as_ref().is_some_and(|stored| Some(&stored.body) != expected.as_ref()) {
                return stored;
            }
            let mut writes = file.writes.lock();
            let result = lock.and_then(|_lock| file.write_files(&state, &mut writes));
            let was_failing = std::mem::replace(&mut writes.is_failing, result.is_err());
            if let (Err(error), false) = (result, was_failing) {
                tracing::warn!("the session continues without storing its checkpoint: {error}");
            }
            None
        })
        .await
    }

    /// Queries wait for this, so it neither locks nor syncs. A torn file fails its checksum.
    pub async fn write_result_checkpoint(&self, checkpoint: &SignedCheckpoint) {
        let (path, bytes) = (self.get_results_path(), CHECKPOINT_FORMAT.encode(checkpoint));
        if let Err(error) = run_blocking(move || std::fs::write(path, bytes)).await {
            tracing::debug!("cannot store the checkpoint of results: {error}");
        }
    }

    /// Removes the results file instead if the session has ended.
    pub fn read_result_checkpoint(&self) -> Option<SignedCheckpoint> {
        if !self.path.exists() {
            std::fs::remove_file(self.get_results_path()).ok()?;
        }
        CHECKPOINT_FORMAT.read(&self.get_results_path()).ok()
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

    /// Removing the session file ends the session, whether or not the checkpoint file remains.
    fn read_checkpoint(&self) -> Option<SignedCheckpoint> {
        self.path.exists().then_some(())?;
        let stored = CHECKPOINT_FORMAT.read(&self.get_checkpoint_path()).or_else(|_| {
            SESSION_FORMAT.read(&self.path).map(|state: StateUpdate| state.checkpoint.signed)
        });
        stored.ok()
    }

    fn write_files(
        &self,
        state: &VerifiedState,
        writes: &mut WriteHistory,
    ) -> Result<(), FileError> {
        CHECKPOINT_FORMAT.write(&self.get_checkpoint_path(), state.checkpoint().signed())?;
        let is_recent = |time: Instant| time.elapsed() < STATE_WRITE_INTERVAL;
        if !(writes.state_write_time.is_some_and(is_recent) && self.path.exists()) {
            SESSION_FORMAT.write(&self.path, &state.to_update())?;
            writes.state_write_time = Some(Instant::now());
        }
        Ok(())
    }

    /// Dropping the result releases the lock, as does a crash.
    fn wait_for_lock(&self) -> Result<File, FileError> {
        // The session file is replaced by renaming, so the lock needs a file of its own.
        let path = self.path.with_added_extension("lock");
        let opened = File::options().append(true).create(true).mode(0o600).open(&path);
        let (file, start) = (opened.map_err(FileError::with_path(&path))?, Instant::now());
        while start.elapsed() < LOCK_TIMEOUT {
            match file.try_lock() {
                Ok(()) => return Ok(file),
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_POLL_INTERVAL),
                Err(TryLockError::Error(error)) => return Err(FileError::with_path(&path)(error)),
            }
        }
        let reason = format!("another process has held the lock for {LOCK_TIMEOUT:?}");
        Err(FileError::Io { path, error: io::Error::new(io::ErrorKind::TimedOut, reason) })
    }
}

#[cfg(test)]
mod tests {
    use vfq_files::fixtures::get_fixture_path;
    use vfq_replica::testing::TestRegistry;
    use vfq_verify::Trust;

    use super::*;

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
