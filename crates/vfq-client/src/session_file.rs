//! The files through which separate processes share one session.
//!
//! The session file changes only by compare-and-swap. Its lock covers local file operations and is
//! never held across a network request, so a slow sync delays no other process.

use std::fs::{File, TryLockError};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use vfq_core::checkpoint::{Checkpoint, SignedCheckpoint};
use vfq_core::sync::StateUpdate;
use vfq_files::{FileError, FileFormat};
use vfq_verify::{ForkEvidence, VerifiedState};

use crate::blocking::run_blocking;

/// The format of a file that holds one [`ForkEvidence`].
pub const FORK_EVIDENCE_FORMAT: FileFormat = FileFormat { magic: b"vfq-fork\n", version: 1 };

const SESSION_FORMAT: FileFormat = FileFormat { magic: b"vfq-session\n", version: 1 };
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The outcome of [`SessionFile::replace_state`].
pub(crate) enum Replacement {
    Stored,
    /// The file holds this checkpoint, which the caller did not expect.
    Conflict(Box<SignedCheckpoint>),
    /// Another process, probably a paused one, held the lock for [`LOCK_TIMEOUT`].
    Locked,
}

#[derive(Clone)]
pub(crate) struct SessionFile {
    pub path: PathBuf,
}

impl SessionFile {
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

    /// Stores `state`, unless the file holds a checkpoint other than `expected`.
    pub async fn replace_state(
        &self,
        expected: Option<Checkpoint>,
        state: &VerifiedState,
    ) -> Result<Replacement, FileError> {
        let (file, state) = (self.clone(), state.clone());
        run_blocking(move || {
            let Some(_lock) = file.wait_for_lock()? else { return Ok(Replacement::Locked) };
            if let Ok(StateUpdate { checkpoint, .. }) = SESSION_FORMAT.read(&file.path)
                && Some(&checkpoint.signed.body) != expected.as_ref()
            {
                return Ok(Replacement::Conflict(Box::new(checkpoint.signed)));
            }
            SESSION_FORMAT.write(&file.path, &state.to_update()).map(|()| Replacement::Stored)
        })
        .await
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

    /// Dropping the result releases the lock, as does a crash.
    fn wait_for_lock(&self) -> Result<Option<File>, FileError> {
        // The session file is replaced by renaming, so the lock needs a file of its own.
        let path = self.path.with_added_extension("lock");
        let opened = File::options().append(true).create(true).mode(0o600).open(&path);
        let (file, start) = (opened.map_err(FileError::with_path(&path))?, Instant::now());
        while start.elapsed() < LOCK_TIMEOUT {
            match file.try_lock() {
                Ok(()) => return Ok(Some(file)),
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_POLL_INTERVAL),
                Err(TryLockError::Error(error)) => return Err(FileError::with_path(&path)(error)),
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::ids::OwnerId;
    use vfq_core::sync::SyncScope;
    use vfq_core::testing::TestRegistry;
    use vfq_files::fixtures::{get_fixture_path, should_regenerate_fixtures};
    use vfq_verify::Trust;

    use super::*;

    #[tokio::test]
    async fn session_fixture_holds_a_verified_state() {
        let (mut registry, file) =
            (TestRegistry::new(2), SessionFile { path: get_fixture_path("analyst.session") });
        let trust = Trust::from_catalog(registry.state().catalog());
        let verify_state = |update| VerifiedState::advance(&trust, None, &update).unwrap();
        if should_regenerate_fixtures() {
            registry.publish_root(OwnerId(1), 42, Default::default()).unwrap();
            let state = verify_state(registry.build_update(SyncScope::Full, 0));
            SESSION_FORMAT.write(&file.path, &state.to_update()).unwrap();
        }
        let state = verify_state(file.read_state().await.unwrap().expect("the fixture is intact"));
        assert_eq!(Vec::from_iter(state.owners().map(|record| record.row_count())), [0, 42]);
    }
}
