//! A disk in memory that loses unsynced writes on power loss.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use vfq_files::disk::Disk;

use super::directory::Directory;

/// The contents of a disk, by file name.
pub(crate) type Files = BTreeMap<String, Vec<u8>>;

#[derive(Default)]
pub(crate) struct MemoryDisk {
    cached: Mutex<Files>,
    durable: Mutex<Files>,
    /// The synced contents of the files whose directory entries are not durable yet.
    unlinked: Mutex<Files>,
}

impl MemoryDisk {
    /// Returns the disk's only directory, whose path is empty.
    pub fn to_directory(self: &Arc<Self>) -> Directory {
        Directory { disk: self.clone(), path: PathBuf::new() }
    }

    pub fn drop_unsynced_writes(&self) {
        *self.cached.lock() = self.copy_files();
        self.unlinked.lock().clear();
    }

    pub fn copy_files(&self) -> Files {
        self.durable.lock().clone()
    }

    pub fn restore_files(&self, files: Files) {
        *self.durable.lock() = files;
        self.drop_unsynced_writes();
    }

    #[cfg(test)]
    pub fn flip_bit(&self, name: &str, bit_index: usize) {
        assert!(bit_index / 8 < self.durable.lock()[name].len());
        for files in [&self.cached, &self.durable, &self.unlinked] {
            if let Some(byte) =
                files.lock().get_mut(name).and_then(|file| file.get_mut(bit_index / 8))
            {
                *byte ^= 1 << (bit_index % 8);
            }
        }
    }
}

impl Disk for MemoryDisk {
    fn write_at(&self, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut files = self.cached.lock();
        let file = files.entry(get_name(path)).or_default();
        let range = offset as usize..offset as usize + bytes.len();
        file.resize(file.len().max(range.end), 0);
        file[range].copy_from_slice(bytes);
        Ok(())
    }

    fn truncate(&self, path: &Path, length: u64) -> io::Result<()> {
        self.cached.lock().entry(get_name(path)).or_default().resize(length as usize, 0);
        Ok(())
    }

    fn sync(&self, path: &Path) -> io::Result<()> {
        let name = get_name(path);
        let bytes = self.cached.lock().get(&name).cloned();
        let (mut durable, mut unlinked) = (self.durable.lock(), self.unlinked.lock());
        if name.is_empty() {
            durable.append(&mut unlinked);
            return Ok(());
        }
        let is_linked = durable.contains_key(&name) && !unlinked.contains_key(&name);
        let mut files = if is_linked { durable } else { unlinked };
        files.insert(name, bytes.ok_or(io::ErrorKind::NotFound)?);
        Ok(())
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        let (source, mut cached) = (get_name(source), self.cached.lock());
        let bytes = cached.remove(&source).ok_or(io::ErrorKind::NotFound)?;
        cached.insert(get_name(target), bytes);
        let (durable_bytes, mut unlinked) =
            (self.durable.lock().remove(&source), self.unlinked.lock());
        let synced_bytes = unlinked.remove(&source).or(durable_bytes);
        unlinked.insert(get_name(target), synced_bytes.unwrap_or_default());
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        for files in [&self.cached, &self.durable, &self.unlinked] {
            files.lock().remove(&get_name(path));
        }
        Ok(())
    }

    fn create_directory(&self, _directory: &Path) -> io::Result<()> {
        Ok(())
    }

    fn read_length(&self, path: &Path) -> io::Result<Option<u64>> {
        Ok(self.cached.lock().get(&get_name(path)).map(|file| file.len() as u64))
    }

    fn read_at(&self, path: &Path, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let files = self.cached.lock();
        let file = files.get(&get_name(path)).ok_or(io::ErrorKind::NotFound)?;
        let start = offset as usize;
        Ok(file.get(start..start + length).ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn list_links(&self, _directory: &Path) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }
}

fn get_name(path: &Path) -> String {
    path.display().to_string()
}
