//! The caches of earlier releases. They describe rows, and no erasure would reach them.

use std::path::Path;
use std::{fs, io};

use vfq_files::disk::Disk;

/// The starts of the names of stored views, and of the index of fingerprints.
const NAME_PREFIXES: [&str; 3] = ["snapshot-", "snapshot.tmp", "history-index-"];

/// Deletes those files in `directory`.
pub fn remove_obsolete_files(disk: &dyn Disk, directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        if NAME_PREFIXES.iter().any(|prefix| name.starts_with(prefix))
            && entry.file_type()?.is_file()
        {
            disk.remove(&entry.path())?;
        }
    }
    Ok(())
}
