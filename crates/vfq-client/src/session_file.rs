//! The files through which separate processes share one session.
//!
//! A process holds the lock from reading the session until it has written the next one. So each
//! stored checkpoint has been verified against the one before it, whichever process fetched it.

use std::fs::{File, TryLockError};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use vfq_core::sync::StateUpdate;
use vfq_files::{FileError, FileFormat};
use vfq_verify::ForkEvidence;

use crate::QueryError;

/// The format of a file that holds one [`ForkEvidence`].
pub const FORK_EVIDENCE_FORMAT: FileFormat = FileFormat { magic: b"vfq-fork\n", version: 1 };

const SESSION_FORMAT: FileFormat = FileFormat { magic: b"vfq-session\n", version: 1 };
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The content of a session file.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredSession {
    /// The number of syncs that have written the file.
    pub sync_count: u64,
    pub state: StateUpdate,
}

pub(crate) struct SessionFile {
    pub path: PathBuf,
}

impl SessionFile {
    /// Takes the lock if it is free. Dropping the result releases it, as does a crash.
    pub fn try_lock(&self) -> Result<Option<File>, FileError> {
        // The session file is replaced by renaming, so the lock needs a file of its own.
        let path = self.path.with_added_extension("lock");
        let opened = File::options().append(true).create(true).mode(0o600).open(&path);
        let locked = opened.and_then(|file| match file.try_lock() {
            Ok(()) => Ok(Some(file)),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        });
        locked.map_err(FileError::with_path(&path))
    }

    pub async fn wait_for_lock(&self, timeout: Duration) -> Result<File, QueryError> {
        let deadline = Instant::now() + timeout;
        loop {
            match self.try_lock()? {
                Some(lock) => return Ok(lock),
                None if Instant::now() < deadline => sleep(LOCK_POLL_INTERVAL).await,
                None => {
                    return Err(QueryError::Unavailable(format!(
                        "other processes have kept the session {} locked for {} ms",
                        self.path.display(),
                        timeout.as_millis()
                    )));
                }
            }
        }
    }

    /// Returns `None` if the file is absent or damaged. The network can supply the state again.
    pub async fn read_session(&self) -> Result<Option<StoredSession>, FileError> {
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

    /// Writes `session` and then releases `lock`, even if the caller is cancelled meanwhile.
    pub async fn write_session(&self, session: StoredSession, lock: File) -> Result<(), FileError> {
        let path = self.path.clone();
        run_blocking(move || {
            let _lock = lock;
            SESSION_FORMAT.write(&path, &session)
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
}

async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(operation).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down and is about to drop the caller.
        Err(Err(_)) => std::future::pending().await,
    }
}
