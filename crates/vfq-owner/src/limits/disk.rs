//! Keeps the data directory within `limits.disk_bytes`.
//!
//! One eighth belongs to the query log, which limits itself. Loads and segments may fill
//! six eighths. Loads that append no row may also fill half of the last eighth, so that an owner which
//! refuses new rows can still delete. The other half is for the version journal and for
//! confirmations, so that it can publish each load that it has accepted.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use vfq_files::FileError;
use vfq_files::disk::Disk;

use crate::config::OwnerConfig;
use crate::error::OwnerError;
use crate::query_log;

/// Returns `disk`, made to refuse each write that would exceed the limit of `config`.
pub fn limit_disk(disk: Arc<dyn Disk>, config: &OwnerConfig) -> Arc<dyn Disk> {
    match DiskBudget::new(config) {
        Some(budget) => Arc::new(LimitedDisk { disk, budget: Mutex::new(budget) }),
        None => disk,
    }
}

/// Fails if the files, with `growth_bytes` more, use the reserve for deletions and the journal.
pub fn check_space_for_rows(config: &OwnerConfig, growth_bytes: u64) -> Result<(), OwnerError> {
    check_space(config, growth_bytes, DiskBudget::get_data_bytes)
}

/// Fails if the files, with `growth_bytes` more, use the journal's half of the reserve.
pub fn check_space_for_root(config: &OwnerConfig, growth_bytes: u64) -> Result<(), OwnerError> {
    check_space(config, growth_bytes, |budget| {
        budget.get_data_bytes() + compute_share(budget.disk_bytes) / 2
    })
}

fn check_space(
    config: &OwnerConfig,
    growth_bytes: u64,
    get_max_bytes: impl Fn(&DiskBudget) -> u64,
) -> Result<(), OwnerError> {
    let Some(budget) = DiskBudget::new(config) else { return Ok(()) };
    Ok(budget
        .check_growth(growth_bytes, get_max_bytes(&budget))
        .map_err(FileError::with_path(&budget.directory))?)
}

/// Returns the query log's share of `disk_bytes`, which equals the reserve.
pub fn compute_share(disk_bytes: u64) -> u64 {
    disk_bytes / 8
}

/// Returns the size of the files in `directory` and its subdirectories, without the query log.
pub fn measure_directory(directory: &Path) -> io::Result<u64> {
    let mut size_bytes = 0;
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        size_bytes += match entry.metadata() {
            _ if entry.file_name().to_string_lossy().starts_with(query_log::FILE_NAME) => 0,
            Ok(metadata) if metadata.is_dir() => measure_directory(&entry.path()).unwrap_or(0),
            metadata => metadata.map_or(0, |metadata| metadata.len()),
        };
    }
    Ok(size_bytes)
}

struct DiskBudget {
    directory: PathBuf,
    disk_bytes: u64,
}

struct LimitedDisk {
    disk: Arc<dyn Disk>,
    /// Locked from the check of a write to its end.
    budget: Mutex<DiskBudget>,
}

impl DiskBudget {
    fn new(config: &OwnerConfig) -> Option<Self> {
        Some(Self {
            disk_bytes: config.limits.disk_bytes?,
            directory: config.data_directory.clone(),
        })
    }

    /// Returns the size up to which loads and segments are accepted.
    fn get_data_bytes(&self) -> u64 {
        self.disk_bytes - 2 * compute_share(self.disk_bytes)
    }

    /// Checks that the file at `path` may grow to `length`.
    fn check_length(&self, path: &Path, length: u64) -> io::Result<()> {
        let reserve_bytes = compute_share(self.disk_bytes);
        match length.saturating_sub(path.metadata().map_or(0, |metadata| metadata.len())) {
            0 => Ok(()),
            growth_bytes => self.check_growth(growth_bytes, self.get_data_bytes() + reserve_bytes),
        }
    }

    /// The directory holds few files, so measuring it is cheap and cannot drift.
    fn check_growth(&self, growth_bytes: u64, max_bytes: u64) -> io::Result<()> {
        let size_bytes = growth_bytes + measure_directory(&self.directory)?;
        if size_bytes <= max_bytes {
            return Ok(());
        }
        let message = format!(
            "the disk limit is reached: rows and their segments would take {size_bytes} bytes \
             or more, and limits.disk_bytes {} leaves them {max_bytes}",
            self.disk_bytes
        );
        Err(io::Error::new(ErrorKind::QuotaExceeded, message))
    }
}

impl Disk for LimitedDisk {
    fn write_at(&self, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let budget = self.budget.lock();
        budget.check_length(path, offset + bytes.len() as u64)?;
        self.disk.write_at(path, offset, bytes)
    }

    fn truncate(&self, path: &Path, length: u64) -> io::Result<()> {
        let budget = self.budget.lock();
        budget.check_length(path, length)?;
        self.disk.truncate(path, length)
    }

    fn sync(&self, path: &Path) -> io::Result<()> {
        self.disk.sync(path)
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        // A concurrent measurement could miss the file under both names.
        let _budget = self.budget.lock();
        self.disk.rename(source, target)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.disk.remove(path)
    }
}
