//! Gives the files that root creates to the user who owns their directory. Otherwise a command such
//! as `sudo vfq party join` would leave private files that the service's user cannot open.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, fchown};
use std::path::Path;

use nix::fcntl::OFlag;
use nix::unistd::geteuid;

use crate::get_parent_directory;

/// Opens `path` for writing. If it does not exist, creates it, readable only by its owner.
pub fn open_private_file(path: &Path) -> io::Result<File> {
    let mut options = OpenOptions::new();
    match options.write(true).open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        result => return result,
    }
    // `create_new` follows no symbolic link, so only a file in this directory changes its owner.
    match options.clone().create_new(true).mode(0o600).open(path) {
        Ok(file) => inherit_ownership(&file, get_parent_directory(path)).map(|()| file),
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => options.open(path),
        error => error,
    }
}

/// [`inherit_ownership`] for a new `directory`. It follows no symbolic link at that path.
pub(crate) fn inherit_directory_ownership(directory: &Path) -> io::Result<()> {
    let flags = (OFlag::O_DIRECTORY | OFlag::O_NOFOLLOW).bits();
    let handle = OpenOptions::new().read(true).custom_flags(flags).open(directory)?;
    inherit_ownership(&handle, get_parent_directory(directory))
}

/// If this process runs as root, gives the new `file` to the owner of `directory`.
pub fn inherit_ownership(file: &File, directory: &Path) -> io::Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    match directory.metadata()? {
        metadata if metadata.uid() == 0 => Ok(()),
        metadata => fchown(file, Some(metadata.uid()), Some(metadata.gid())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::{Disk, LocalDisk};
    use crate::{create_private_directory, write_atomically};

    #[test]
    fn new_files_belong_to_the_owner_of_their_directory() {
        let root = tempfile::tempdir().unwrap();
        let user_id = if geteuid().is_root() { 4711 } else { geteuid().as_raw() };
        std::os::unix::fs::chown(&root, Some(user_id), None).unwrap();
        let paths =
            ["data/nested", "data/nested/rows", "owner.toml"].map(|name| root.path().join(name));
        create_private_directory(&paths[0]).unwrap();
        LocalDisk.write_at(&paths[1], 0, b"rows").unwrap();
        write_atomically(&paths[2], b"version = 1").unwrap();
        assert_eq!(paths.map(|path| path.metadata().unwrap().uid()), [user_id; 3]);
    }
}
