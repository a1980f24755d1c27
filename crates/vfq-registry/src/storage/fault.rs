//! The hook through which tests inject disk and clock faults.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::disk::Disk;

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
    fn list_links(&self) -> io::Result<Vec<String>> {
        self.disk.list_links()
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        self.disk.read_file(name)
    }

    fn read_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.disk.read_at(name, offset, length)
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_bytes(bytes, |bytes| self.disk.write_at(name, offset, bytes))
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.write_atomically(|| self.disk.sync_file(name))
    }

    fn append_to_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.write_bytes(bytes, |bytes| self.disk.append_to_file(name, bytes))
    }

    fn replace_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.write_atomically(|| self.disk.replace_file(name, bytes))
    }
}
