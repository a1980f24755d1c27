//! Exclusive use of a data directory.
//!
//! The lock on the directory itself gives the exclusion. A permanent owner first locks the file
//! `run.lock`, which keeps further temporary owners from starting, and then waits for the directory.
//! Otherwise a continuous series of commands could keep it from ever starting.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::time::Duration;

use vfq_files::FileError;

use crate::error::OwnerError;

const PRIORITY_FILE_NAME: &str = "run.lock";
/// A temporary owner tests `run.lock` by locking it briefly, so one failed attempt proves nothing.
const MAX_PRIORITY_RETRIES: u32 = 20;
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// The held locks. The operating system releases them if the process dies.
pub struct DirectoryLock(Vec<File>);

impl DirectoryLock {
    /// Locks `directory`. If `is_permanent`, this blocks while a temporary owner uses it.
    pub fn acquire(directory: &Path, is_permanent: bool) -> Result<Self, OwnerError> {
        let result =
            if is_permanent { lock_with_priority(directory) } else { lock_if_unclaimed(directory) };
        result.map(Self).map_err(|error| match error {
            TryLockError::WouldBlock => OwnerError::DirectoryInUse(directory.to_owned()),
            TryLockError::Error(error) => FileError::with_path(directory)(error).into(),
        })
    }

    /// Releases the locks.
    pub fn unlock(&self) -> io::Result<()> {
        self.0.iter().try_for_each(File::unlock)
    }
}

fn lock_with_priority(path: &Path) -> Result<Vec<File>, TryLockError> {
    let priority_file = vfq_files::open_private_file(&path.join(PRIORITY_FILE_NAME))
        .map_err(TryLockError::Error)?;
    for retry_count in 0.. {
        match priority_file.try_lock() {
            Ok(()) => break,
            Err(TryLockError::WouldBlock) if retry_count < MAX_PRIORITY_RETRIES => {
                std::thread::sleep(RETRY_DELAY)
            }
            Err(error) => return Err(error),
        }
    }
    let directory = File::open(path).map_err(TryLockError::Error)?;
    if directory.try_lock().is_err() {
        tracing::info!("waiting for a command to finish with {}", path.display());
        directory.lock().map_err(TryLockError::Error)?;
    }
    Ok(vec![directory, priority_file])
}

fn lock_if_unclaimed(path: &Path) -> Result<Vec<File>, TryLockError> {
    if let Ok(priority_file) = File::open(path.join(PRIORITY_FILE_NAME)) {
        priority_file.try_lock_shared()?;
    }
    let directory = File::open(path).map_err(TryLockError::Error)?;
    directory.try_lock()?;
    Ok(vec![directory])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn permanent_owner_waits_for_a_temporary_one_and_precedes_the_next() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let temporary_lock = DirectoryLock::acquire(path, false).unwrap();
        let is_claimed = || {
            File::open(path.join(PRIORITY_FILE_NAME))
                .is_ok_and(|file| file.try_lock_shared().is_err())
        };
        std::thread::scope(|scope| {
            let waiter = scope.spawn(|| DirectoryLock::acquire(path, true));
            while !is_claimed() && !waiter.is_finished() {
                std::thread::sleep(Duration::from_millis(5));
            }
            assert!(!waiter.is_finished());
            temporary_lock.unlock().unwrap();
            let expected = Some(OwnerError::DirectoryInUse(path.to_owned()));
            assert_eq!(DirectoryLock::acquire(path, false).err(), expected);

            let permanent_lock = waiter.join().unwrap().unwrap();
            assert_eq!(DirectoryLock::acquire(path, true).err(), expected);
            permanent_lock.unlock().unwrap();
            assert!(DirectoryLock::acquire(path, false).is_ok());
        });
    }
}
