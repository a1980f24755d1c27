//! Copies the complete files of the archive to cold storage, and replaces the old ones with symbolic
//! links. The newer ones are copied too, because a coordinator holds far fewer files than a node.
//!
//! The node may be running: it opens a file by name for each read, and a link replaces a file
//! atomically.

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use vfq_files::{FileError, create_private_directory, inherit_ownership, sync_directory};

use super::Archive;
use super::block_id::{BLOCKS_PER_FILE, BlockId, RECORD_SIZE_BYTES};
use super::block_set::BlockSet;
use super::blocks::BlockStore;
use crate::RegistryError;
use crate::state_machine::StateMachine;
use crate::storage::directory::Directory;
use crate::storage::wal::load_wal;

const FILE_SIZE_BYTES: u64 = BLOCKS_PER_FILE * RECORD_SIZE_BYTES as u64;
const READ_BUFFER_BYTES: usize = 1 << 20;

/// What [`move_to_cold_storage`] does with one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArchiveAction {
    /// Copies a kept file to cold storage.
    Copy,
    /// Copies an old file, and replaces it with a link.
    Move,
    /// Links a file that the node lacks. The node trusts a link, but no file that it has not written.
    Link,
    /// Replaces the link to a kept file with a copy, once the node has durably confirmed the file.
    Restore,
}

/// Copies the complete block files in `data_directory` to this network's subdirectory of
/// `cold_directory`, and links all but the newest `kept_file_count` of each stream. Calls `report_file`
/// with the path of each file that it has linked or written.
///
/// Nodes can share `cold_directory`. A file that it has and the node lacks is linked, even the
/// newest. Every file is first checked against the node's Merkle tree.
pub fn move_to_cold_storage(
    data_directory: &Path,
    cold_directory: &Path,
    kept_file_count: u64,
    report_file: impl FnMut(&Path, ArchiveAction),
) -> Result<(), RegistryError> {
    let directory = Directory::new(data_directory.to_owned());
    // The blocks of the stored snapshot are durable, and no replay writes them again.
    let contents = load_wal(&directory)?;
    let snapshot = contents.snapshot.ok_or_else(|| {
        FileError::invalid(data_directory, "the node has no log yet; wait until it is ready")
    })?;
    let machine = StateMachine::from_snapshot(&snapshot, Arc::new(BlockStore::new(directory)))?;
    let result = machine.archive.load_missing_blocks(contents.requires_missing_list);
    result.map_err(FileError::with_path(data_directory))?;
    // `cold_directory` must exist, so that a mistyped path does not fill the local disk.
    let parent = cold_directory.canonicalize().map_err(FileError::with_path(cold_directory))?;
    let cold_directory = parent.join(machine.state.network().0.to_string());
    Ok(move_files(&machine.archive, data_directory, &cold_directory, kept_file_count, report_file)?)
}

pub(super) fn move_files(
    archive: &Archive,
    data_directory: &Path,
    cold_directory: &Path,
    kept_file_count: u64,
    mut report_file: impl FnMut(&Path, ArchiveAction),
) -> Result<(), FileError> {
    // This still has the linked files that the node has not durably confirmed.
    let missing_blocks = archive.get_missing_blocks();
    archive.store.load_cold_blocks().map_err(FileError::with_path(data_directory))?;
    create_private_directory(cold_directory)?;
    // If root runs this, the node's user must still read the directory and its files.
    let result =
        File::open(cold_directory).and_then(|file| inherit_ownership(&file, data_directory));
    result.map_err(FileError::with_path(cold_directory))?;
    let (mut files, mut cold_blocks) = (Vec::new(), BlockSet::default());
    for stream in archive.head.list_streams() {
        let file_count = archive.head.get_block_count(stream) / BLOCKS_PER_FILE;
        for file_index in 0..file_count {
            let first = BlockId { stream, index: file_index * BLOCKS_PER_FILE };
            let [path, cold_path] = [data_directory, cold_directory]
                .map(|directory| directory.join(first.get_file_name()));
            let is_missing = missing_blocks.overlaps(stream, &first.list_file_indexes());
            let is_copied = cold_path.metadata().is_ok_and(|file| file.len() == FILE_SIZE_BYTES);
            let is_kept = file_count - file_index <= kept_file_count;
            let action = match (path.is_symlink(), is_missing) {
                (true, false) if is_kept => ArchiveAction::Restore,
                (true, _) => continue,
                (false, true) if is_copied => {
                    cold_blocks.insert(stream, first.list_file_indexes());
                    ArchiveAction::Link
                }
                (false, true) => continue,
                (false, false) if !is_kept => ArchiveAction::Move,
                // Another history differs in every block from where it has diverged.
                (false, false) if is_copied && has_same_last_record(&path, &cold_path)? => continue,
                (false, false) => ArchiveAction::Copy,
            };
            files.push((first, path, cold_path, is_copied, is_kept, action));
        }
    }
    // The check of one file reads its neighbors, its offsets and the tiles above it. Those of the
    // newest files may still be missing, which must not hold up the older files.
    files.sort_by_key(|&(.., is_kept, _)| is_kept);
    let store = archive.store.open_overlay(cold_blocks, Directory::new(cold_directory.to_owned()));
    let archive = Archive { store: Arc::new(store), head: archive.head.clone() };
    for (first, path, cold_path, is_copied, _, action) in files {
        let source = if action == ArchiveAction::Link { &cold_path } else { &path };
        archive
            .verify_file(first)
            .map_err(|error| FileError::invalid(source, error.to_string()))?;
        if matches!(action, ArchiveAction::Copy | ArchiveAction::Move) {
            let expected = hash_blocks(&path, first)?;
            if !is_copied {
                copy_durably(&path, &cold_path).map_err(FileError::with_path(&cold_path))?;
            }
            sync_directory(cold_directory)?;
            if hash_blocks(&cold_path, first)? != expected {
                let reason = format!(
                    "the content differs from that of {}; if a new epoch has abandoned entries, \
                     archive to another directory",
                    path.display()
                );
                return Err(FileError::invalid(&cold_path, reason));
            }
        }
        let result = match action {
            ArchiveAction::Copy => Ok(()),
            ArchiveAction::Move | ArchiveAction::Link => replace_with_link(&path, &cold_path),
            // This reads through the link, and then replaces it.
            ArchiveAction::Restore => copy_durably(&path, &path),
        };
        result.map_err(FileError::with_path(&path))?;
        sync_directory(data_directory)?;
        report_file(if action == ArchiveAction::Restore { &path } else { &cold_path }, action);
    }
    Ok(())
}

fn has_same_last_record(path: &Path, cold_path: &Path) -> Result<bool, FileError> {
    let read_last_record = |path: &Path| {
        let (mut record, offset) =
            ([0; RECORD_SIZE_BYTES], FILE_SIZE_BYTES - RECORD_SIZE_BYTES as u64);
        let result = File::open(path).and_then(|file| file.read_exact_at(&mut record, offset));
        result.map(|()| record).map_err(FileError::with_path(path))
    };
    Ok(read_last_record(path)? == read_last_record(cold_path)?)
}

/// Checks every block of the complete file that starts with `first`, and returns their hash.
fn hash_blocks(path: &Path, first: BlockId) -> Result<blake3::Hash, FileError> {
    let file = File::open(path).map_err(FileError::with_path(path))?;
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, file);
    let (mut hasher, mut record) = (blake3::Hasher::new(), [0; RECORD_SIZE_BYTES]);
    for id in first.iter_from().take(BLOCKS_PER_FILE as usize) {
        reader.read_exact(&mut record).map_err(FileError::with_path(path))?;
        hasher.update(id.parse_record(&record).ok_or_else(|| {
            FileError::invalid(
                path,
                format!("the block at offset {} is damaged", id.get_file_offset()),
            )
        })?);
    }
    Ok(hasher.finalize())
}

fn copy_durably(source: &Path, target: &Path) -> io::Result<()> {
    let directory = target.parent().expect("the target is a file in a directory");
    let mut copy = tempfile::NamedTempFile::new_in(directory)?;
    inherit_ownership(copy.as_file(), directory)?;
    io::copy(&mut File::open(source)?, copy.as_file_mut())?;
    copy.as_file().sync_all()?;
    Ok(copy.persist(target).map(drop)?)
}

fn replace_with_link(path: &Path, target: &Path) -> io::Result<()> {
    let link_path = path.with_extension("tmp");
    // An interrupted run may have left it.
    let _ = fs::remove_file(&link_path);
    std::os::unix::fs::symlink(target, &link_path)?;
    fs::rename(link_path, path)
}
