//! A flat directory of a node, on a [`Disk`] that a simulation can replace.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use serde::de::DeserializeOwned;
use vfq_core::encoding::{decode, encode};
use vfq_files::FileError;
use vfq_files::disk::{Disk, LocalDisk, evict_from_page_cache};
use vfq_files::record_log::{Framing, RecordWriter, scan_bytes};

/// The framing of every record that a node stores.
pub(crate) const FRAMING: Framing = Framing::Plain;

/// After an error, any part of the failed write may have taken effect.
#[derive(Clone)]
pub(crate) struct Directory {
    pub disk: Arc<dyn Disk>,
    pub path: PathBuf,
}

impl Directory {
    /// Returns a directory of the local file system.
    pub fn new(path: PathBuf) -> Self {
        Self { disk: Arc::new(LocalDisk), path }
    }

    /// Returns the contents of the file, or `None` if it does not exist.
    pub fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        let length = self.access_file(name, |path| self.disk.read_length(path))?;
        length.map(|length| self.read_at(name, 0, length as usize)).transpose()
    }

    pub fn read_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.access_file(name, |path| self.disk.read_at(path, offset, length))
    }

    /// Writes at `offset`, creating the file if needed. Not durable before [`Self::sync_file`].
    pub fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.access_file(name, |path| {
            self.disk.create_directory(&self.path)?;
            self.disk.write_at(path, offset, bytes)
        })
    }

    /// Makes the file's contents and its directory entry durable.
    pub fn sync_file(&self, name: &str) -> io::Result<()> {
        self.access_file(name, |path| {
            self.disk.sync(path).and_then(|()| self.disk.sync(&self.path))
        })
    }

    /// Returns the file's encoded inode number and creation time. A rename keeps them, but a copy,
    /// such as one that is restored from a backup, has others.
    pub fn read_identity(&self, name: &str) -> Vec<u8> {
        read_file_identity(&self.path.join(name))
    }

    /// Replaces the file atomically and durably with one record for each of `payloads`.
    pub fn replace_records(&self, name: &str, payloads: &[&[u8]]) -> io::Result<RecordWriter> {
        self.replace_file(name, None, payloads)
    }

    /// Like [`Self::replace_records`], after records with `format_version` and the file's identity.
    pub fn replace_log(
        &self,
        name: &str,
        format_version: u32,
        payloads: &[&[u8]],
    ) -> io::Result<RecordWriter> {
        self.replace_file(name, Some(format_version), payloads)
    }

    fn replace_file(
        &self,
        name: &str,
        format_version: Option<u32>,
        payloads: &[&[u8]],
    ) -> io::Result<RecordWriter> {
        self.disk.create_directory(&self.path)?;
        let path = self.path.join(name);
        // A fixed name means that repeated crashes leave one temporary file, not many.
        let temporary_path = path.with_extension("tmp");
        let write_file = || {
            let mut writer = RecordWriter::open(self.disk.clone(), temporary_path.clone(), 0)?
                .with_framing(FRAMING);
            if let Some(version) = format_version {
                writer.append(&encode(&version))?;
                writer.append(&read_file_identity(&temporary_path))?;
            }
            payloads.iter().try_for_each(|payload| writer.append(payload).map(drop))?;
            writer.rename(&path).map(|()| writer)
        };
        write_file().map_err(io::Error::other)
    }

    /// Deletes the file, if it exists.
    pub fn remove_file(&self, name: &str) -> io::Result<()> {
        self.access_file(name, |path| match self.disk.read_length(path)? {
            Some(_) => self.disk.remove(path),
            None => Ok(()),
        })
    }

    /// Drops the clean pages of the file from the page cache. A later read reports any error.
    pub fn evict_file(&self, name: &str) {
        let _ = evict_from_page_cache(&self.path.join(name));
    }

    pub fn list_links(&self) -> io::Result<Vec<String>> {
        self.disk.create_directory(&self.path)?;
        self.access_file("", |path| self.disk.list_links(path))
    }

    /// Runs `operation` on the path of `name`, and adds that path to its error.
    fn access_file<T>(
        &self,
        name: &str,
        operation: impl FnOnce(&Path) -> io::Result<T>,
    ) -> io::Result<T> {
        let path = self.path.join(name);
        operation(&path).map_err(|error| io::Error::other(FileError::Io { path, error }))
    }
}

/// A disk that discards every write and has no files.
pub(crate) struct NullDisk;

impl Disk for NullDisk {
    fn write_at(&self, _: &Path, _: u64, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn truncate(&self, _: &Path, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn rename(&self, _: &Path, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn create_directory(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn read_at(&self, _: &Path, _: u64, _: usize) -> io::Result<Vec<u8>> {
        Err(io::ErrorKind::NotFound.into())
    }
}

/// All files of a simulated disk have the same identity.
fn read_file_identity(path: &Path) -> Vec<u8> {
    encode(&path.metadata().ok().map(|metadata| {
        let time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        (metadata.ino(), time)
    }))
}

/// Decodes the content of a file with one record, unless it is damaged.
pub(crate) fn decode_record<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    decode(scan_bytes(bytes, FRAMING).next()?.1).ok()
}

/// Returns the bytes of a record. Those of [`FRAMING`] do not depend on its offset.
pub(crate) fn frame_record(payload: &[u8]) -> Vec<u8> {
    [&FRAMING.build_header(0, payload), payload].concat()
}
