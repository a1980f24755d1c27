//! Files of checksummed records. They are never synced: a reader detects what a crash has lost.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use vfq_files::record_log::{Extent, buffer_record};
use vfq_files::{FileError, open_private_file};

/// Appends records to a new file.
pub struct RecordFile {
    pub path: PathBuf,
    written_bytes: u64,
    buffer: Vec<u8>,
}

impl RecordFile {
    /// Deletes any file at `path`. The first flush creates another.
    pub fn create(path: PathBuf) -> Self {
        let _ = fs::remove_file(&path);
        Self { path, written_bytes: 0, buffer: Vec::new() }
    }

    /// Buffers a record.
    pub fn push_record(&mut self, payload: &[u8]) -> Extent {
        buffer_record(&mut self.buffer, self.written_bytes, payload)
    }

    /// Writes the buffered records if they have at least `min_bytes`. An error discards them.
    pub fn flush_records(&mut self, min_bytes: usize) -> Result<(), FileError> {
        if self.buffer.len() >= min_bytes.max(1) {
            let buffer = std::mem::take(&mut self.buffer);
            write_at(&self.path, self.written_bytes, &buffer)?;
            self.written_bytes += buffer.len() as u64;
        }
        Ok(())
    }

    pub fn count_bytes(&self) -> u64 {
        self.written_bytes + self.buffer.len() as u64
    }
}

/// Writes `bytes` at `offset`, and creates the file if necessary.
pub fn write_at(path: &Path, offset: u64, bytes: &[u8]) -> Result<(), FileError> {
    let result = open_private_file(path).and_then(|file| file.write_all_at(bytes, offset));
    result.map_err(FileError::with_path(path))
}

/// Returns the names in `directory` that are numbers, ascending.
pub fn list_numbers(directory: &Path) -> Vec<u64> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let mut numbers =
        Vec::from_iter(entries.filter_map(|it| it.file_name().to_str()?.parse().ok()));
    numbers.sort_unstable();
    numbers
}

/// Returns the total size of the files in `directory`, without those of its subdirectories.
pub fn measure_directory(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries.filter_map(|entry| Some(entry.metadata().ok()?.len())).sum()
}
