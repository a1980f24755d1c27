//! Files of checksummed records. They are never synced: a reader detects what a crash has lost.
//!
//! Their writeback starts at once. Otherwise the kernel collects gigabytes, and writing those delays
//! every `fsync` on the same disk for seconds.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use vfq_files::record_log::{Extent, buffer_record};
use vfq_files::{FileError, open_private_file};

/// The size of the written records at which their writeback starts.
const WRITEBACK_BYTES: u64 = 256 << 10;

/// Appends records to a new file.
pub struct RecordFile {
    pub path: PathBuf,
    written_bytes: u64,
    /// The offset up to which writeback has started.
    writeback_offset: u64,
    is_cached: bool,
    buffer: Vec<u8>,
}

impl RecordFile {
    /// Deletes any file at `path`. The first flush creates another.
    pub fn create(path: PathBuf) -> Self {
        let _ = fs::remove_file(&path);
        Self { path, written_bytes: 0, writeback_offset: 0, is_cached: true, buffer: Vec::new() }
    }

    /// Releases the file's pages once they are on the disk, for a file that is read much later.
    pub fn without_cache(self) -> Self {
        Self { is_cached: false, ..self }
    }

    /// Buffers a record.
    pub fn push_record(&mut self, payload: &[u8]) -> Extent {
        buffer_record(&mut self.buffer, self.written_bytes, payload)
    }

    /// Writes the buffered records if they have at least `min_bytes`. An error discards them.
    pub fn flush_records(&mut self, min_bytes: usize) -> Result<(), FileError> {
        if self.buffer.len() >= min_bytes.max(1) {
            let buffer = std::mem::take(&mut self.buffer);
            let file = write_at(&self.path, self.written_bytes, &buffer)?;
            self.written_bytes += buffer.len() as u64;
            if self.written_bytes >= self.writeback_offset + WRITEBACK_BYTES {
                let start = if self.is_cached { self.writeback_offset } else { 0 };
                start_writeback(&file, start..self.written_bytes);
                self.writeback_offset = self.written_bytes;
            }
        }
        Ok(())
    }

    pub fn count_bytes(&self) -> u64 {
        self.written_bytes + self.buffer.len() as u64
    }
}

/// Writes `bytes` at `offset`, and returns the file, which it creates if necessary.
pub fn write_at(path: &Path, offset: u64, bytes: &[u8]) -> Result<File, FileError> {
    let write = |file: File| file.write_all_at(bytes, offset).map(|()| file);
    open_private_file(path).and_then(write).map_err(FileError::with_path(path))
}

/// Starts writing the dirty pages of `range` without waiting for them, and releases the clean ones.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn start_writeback(file: &File, range: Range<u64>) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(
        file,
        range.start,
        std::num::NonZero::new(range.end - range.start),
        rustix::fs::Advice::DontNeed,
    );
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
