//! The hook through which tests inject disk and clock faults.

use std::io;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_files::disk::Disk;

use super::directory::Directory;

/// How an injected write failure behaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteFault {
    /// Part of the data is written, then the write fails with `ENOSPC`.
    DiskFull,
    /// The write fails and changes nothing.
    NotPersisted,
    /// The write takes effect, but reports an error.
    Persisted,
}

/// Injects disk and clock faults. Only tests and the simulator implement it.
pub trait FaultHook: Send + Sync {
    /// Called before each write to the data directory.
    fn get_write_fault(&self) -> Option<WriteFault>;
    /// Added to each reading of the wall clock.
    fn get_clock_offset_ms(&self) -> i64;
}

/// Returns `directory` on a disk whose writes fail when `hook` says so.
pub(crate) fn inject_faults(
    mut directory: Directory,
    hook: Option<Arc<dyn FaultHook>>,
) -> Directory {
    if let Some(hook) = hook {
        directory.disk = Arc::new(FaultyDisk { disk: directory.disk, hook });
    }
    directory
}

/// A disk whose writes fail when `hook` says so.
pub(crate) struct FaultyDisk {
    pub disk: Arc<dyn Disk>,
    pub hook: Arc<dyn FaultHook>,
}

impl FaultyDisk {
    /// Calls `write` with the part of `bytes` that the current fault lets through.
    fn write_bytes(
        &self,
        bytes: &[u8],
        write: impl FnOnce(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let injected_error = || Err(io::Error::other("injected write failure"));
        match self.hook.get_write_fault() {
            None => write(bytes),
            Some(WriteFault::NotPersisted) => injected_error(),
            Some(WriteFault::Persisted) => write(bytes).and(injected_error()),
            Some(WriteFault::DiskFull) => {
                if !bytes.is_empty() {
                    write(&bytes[..bytes.len() / 2])?;
                }
                Err(io::ErrorKind::StorageFull.into())
            }
        }
    }

    /// Like [`Self::write_bytes`], for an operation that cannot take partial effect.
    fn write_atomically(&self, write: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.write_bytes(&[], |_| write())
    }
}

impl Disk for FaultyDisk {
    fn write_at(&self, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_bytes(bytes, |bytes| self.disk.write_at(path, offset, bytes))
    }

    fn truncate(&self, path: &Path, length: u64) -> io::Result<()> {
        self.write_atomically(|| self.disk.truncate(path, length))
    }

    fn sync(&self, path: &Path) -> io::Result<()> {
        self.write_atomically(|| self.disk.sync(path))
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.write_atomically(|| self.disk.rename(source, target))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.write_atomically(|| self.disk.remove(path))
    }

    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        self.disk.create_directory(directory)
    }

    fn read_length(&self, path: &Path) -> io::Result<Option<u64>> {
        self.disk.read_length(path)
    }

    fn read_at(&self, path: &Path, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.disk.read_at(path, offset, length)
    }

    fn list_links(&self, directory: &Path) -> io::Result<Vec<String>> {
        self.disk.list_links(directory)
    }
}
