//! The time of the next random check, for processes that end before their own first one is due.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use vfq_files::FileFormat;

use crate::blocking::run_blocking;

const FORMAT: FileFormat = FileFormat { magic: b"vfq-check-schedule\n", version: 1 };

/// A file beside the session file. It holds the wall-clock interval in which no check is due.
pub(super) struct StoredSchedule(PathBuf);

impl StoredSchedule {
    pub fn new(session_file: &Path) -> Self {
        Self(session_file.with_added_extension("schedule"))
    }

    /// Returns whether a check is due, or `None` if the file is absent or damaged.
    pub async fn is_check_due(&self) -> Option<bool> {
        let path = self.0.clone();
        let (start, end): (SystemTime, SystemTime) =
            run_blocking(move || FORMAT.read(&path)).await.ok()?;
        Some(!(start..end).contains(&SystemTime::now()))
    }

    /// Makes the next check due after `delay`.
    pub async fn store_delay(&self, delay: Duration) {
        let (path, now) = (self.0.clone(), SystemTime::now());
        // A time before 1970 has no encoding.
        let start = now.max(SystemTime::UNIX_EPOCH);
        if let Err(error) = run_blocking(move || FORMAT.write(&path, &(start, start + delay))).await
        {
            tracing::warn!(%error, "cannot store the time of the next random check");
        }
    }
}
