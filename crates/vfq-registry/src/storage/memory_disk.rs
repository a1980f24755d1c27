//! A disk in memory that loses unsynced writes on power loss.

use std::collections::BTreeMap;
use std::io;

use parking_lot::Mutex;

use super::disk::Disk;

/// The contents of a disk, by file name.
pub(crate) type Files = BTreeMap<String, Vec<u8>>;

#[derive(Default)]
pub(crate) struct MemoryDisk {
    cached: Mutex<Files>,
    durable: Mutex<Files>,
}

impl MemoryDisk {
    pub fn drop_unsynced_writes(&self) {
        *self.cached.lock() = self.copy_files();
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
        for files in [&self.cached, &self.durable] {
            files.lock().get_mut(name).expect("the file exists")[bit_index / 8] ^=
                1 << (bit_index % 8);
        }
    }
}

impl Disk for MemoryDisk {
    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        Ok(self.cached.lock().get(name).cloned())
    }

    fn read_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let files = self.cached.lock();
        let file = files.get(name).ok_or(io::ErrorKind::NotFound)?;
        let start = offset as usize;
        Ok(file.get(start..start + length).ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut files = self.cached.lock();
        let file = files.entry(name.to_owned()).or_default();
        let range = offset as usize..offset as usize + bytes.len();
        file.resize(file.len().max(range.end), 0);
        file[range].copy_from_slice(bytes);
        Ok(())
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        let bytes = self.read_file(name)?.ok_or(io::ErrorKind::NotFound)?;
        self.durable.lock().insert(name.to_owned(), bytes);
        Ok(())
    }

    fn append_to_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        for files in [&self.cached, &self.durable] {
            files.lock().get_mut(name).ok_or(io::ErrorKind::NotFound)?.extend_from_slice(bytes);
        }
        Ok(())
    }

    fn replace_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.cached.lock().insert(name.to_owned(), bytes.to_vec());
        self.sync_file(name)
    }
}
