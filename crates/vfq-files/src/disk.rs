//! The file operations on a server's data directory.
//!
//! Each operation opens and closes its file, so an idle server holds no file descriptor for it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};

/// Every write of a server goes through this trait, so that tests can fail each one. The provided
/// methods use the local file system, and a simulated disk replaces them too.
///
/// An operation that returns an error may have taken effect fully, partly or not at all.
pub trait Disk: Send + Sync {
    /// Writes `bytes` at `offset`, creating the file if needed. Not durable until [`Disk::sync`].
    fn write_at(&self, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Sets the length of the file, creating it if needed. Not durable until [`Disk::sync`].
    fn truncate(&self, path: &Path, length: u64) -> io::Result<()>;

    /// Makes the content of a file, or the entries of a directory, durable.
    fn sync(&self, path: &Path) -> io::Result<()>;

    /// Atomically replaces `target` with `source`. Not durable until the directory is synced.
    fn rename(&self, source: &Path, target: &Path) -> io::Result<()>;

    /// Deletes a file. Not durable until the directory is synced.
    fn remove(&self, path: &Path) -> io::Result<()>;

    /// Durably creates `directory`, unless it exists.
    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        crate::create_private_directory(directory).map_err(io::Error::other)
    }

    /// Returns the length of the file, or `None` if it does not exist.
    fn read_length(&self, path: &Path) -> io::Result<Option<u64>> {
        match path.metadata() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => Ok(Some(result?.len())),
        }
    }

    /// Returns exactly `length` bytes from `offset`.
    fn read_at(&self, path: &Path, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        File::open(path)?.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }

    /// Returns the names of the symbolic links in `directory`, without following them.
    fn list_links(&self, directory: &Path) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in directory.read_dir()? {
            let entry = entry?;
            if entry.file_type()?.is_symlink() {
                names.extend(entry.file_name().into_string());
            }
        }
        Ok(names)
    }
}

/// The local file system. New files are readable only by their user.
pub struct LocalDisk;

impl Disk for LocalDisk {
    fn write_at(&self, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        change_file(path, |file| file.write_all_at(bytes, offset))
    }

    fn truncate(&self, path: &Path, length: u64) -> io::Result<()> {
        change_file(path, |file| file.set_len(length))
    }

    fn sync(&self, path: &Path) -> io::Result<()> {
        File::open(path)?.sync_all()
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        fs::rename(source, target)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }
}

/// Drops the clean pages of the file from the page cache, so that the next read checks the disk.
///
/// Call it before each pass of a scrubber. A missing file is no error.
pub fn evict_from_page_cache(path: &Path) -> io::Result<()> {
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        file => Ok(posix_fadvise(file?, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?),
    }
}

/// A network file system can report a failed write only to `close`, whose result `Drop` discards.
fn change_file(path: &Path, change: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
    let file = crate::open_private_file(path)?;
    change(&file)?;
    Ok(nix::unistd::close(file)?)
}
