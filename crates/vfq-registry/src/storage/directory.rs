//! The file operations that a node uses, so that a simulation can replace them.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use vfq_files::create_private_directory;

/// A flat directory of files. After an error, any part of the failed write may have taken effect.
pub(crate) trait Disk: Send + Sync {
    /// Returns the contents of the file, or `None` if it does not exist.
    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>>;

    /// Returns exactly `length` bytes from `offset`.
    fn read_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Writes at `offset`, creating the file if needed. Not durable before [`Disk::sync_file`].
    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Makes the file's contents and its directory entry durable.
    fn sync_file(&self, name: &str) -> io::Result<()>;

    /// Appends to an existing file. Durable on return.
    fn append_to_file(&self, name: &str, bytes: &[u8]) -> io::Result<()>;

    /// Creates or replaces the file atomically. Durable on return.
    fn replace_file(&self, name: &str, bytes: &[u8]) -> io::Result<()>;

    /// Returns the names that are symbolic links, without following them.
    fn list_links(&self) -> io::Result<Vec<String>> {
        Ok(Vec::new())
    }
}

/// A directory of the real file system.
///
/// Each operation opens its file by name. A file that is deleted or replaced under a running node
/// therefore causes an error, instead of writes to an unlinked inode.
pub(crate) struct DirectoryDisk {
    directory: PathBuf,
}

impl DirectoryDisk {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    /// Runs `operation` on the path of `name`, and adds that path to its error.
    fn access_file<T>(
        &self,
        name: &str,
        operation: impl FnOnce(&Path) -> io::Result<T>,
    ) -> io::Result<T> {
        let path = self.directory.join(name);
        operation(&path)
            .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }

    fn open_for_writing(&self, path: &Path, truncate: bool) -> io::Result<File> {
        create_private_directory(&self.directory).map_err(io::Error::other)?;
        OpenOptions::new().write(true).create(true).truncate(truncate).mode(0o600).open(path)
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }
}

impl Disk for DirectoryDisk {
    fn list_links(&self) -> io::Result<Vec<String>> {
        create_private_directory(&self.directory).map_err(io::Error::other)?;
        let mut names = Vec::new();
        for entry in self.directory.read_dir()? {
            let entry = entry?;
            if entry.file_type()?.is_symlink() {
                names.extend(entry.file_name().into_string());
            }
        }
        Ok(names)
    }

    fn read_file(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        match self.access_file(name, |path| std::fs::read(path)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    fn read_at(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.access_file(name, |path| File::open(path)?.read_exact_at(&mut bytes, offset))?;
        Ok(bytes)
    }

    fn write_at(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.access_file(name, |path| {
            self.open_for_writing(path, false)?.write_all_at(bytes, offset)
        })
    }

    fn sync_file(&self, name: &str) -> io::Result<()> {
        self.access_file(name, |path| {
            File::open(path)?.sync_data()?;
            self.sync_directory()
        })
    }

    fn append_to_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.access_file(name, |path| {
            let mut file = OpenOptions::new().append(true).open(path)?;
            file.write_all(bytes)?;
            file.sync_data()
        })
    }

    fn replace_file(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.access_file(name, |path| {
            // A fixed name means that repeated crashes leave one temporary file, not many.
            let temporary_path = path.with_extension("tmp");
            let mut file = self.open_for_writing(&temporary_path, true)?;
            file.write_all(bytes)?;
            file.sync_data()?;
            std::fs::rename(temporary_path, path)?;
            self.sync_directory()
        })
    }
}
