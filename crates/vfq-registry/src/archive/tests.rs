use vfq_core::merkle::{compute_root, prove_inclusion, verify_inclusion};

use super::cold_storage::{ArchiveAction, move_files};
use super::tile_reader::TileReader;
use super::*;
use crate::storage::directory::Directory;
use crate::storage::memory_disk::MemoryDisk;

/// Enough for two full levels of tiles and a third partial one.
const ENTRY_COUNT: u64 = 66_000;
/// Enough for two complete files of offsets.
const LONG_ENTRY_COUNT: u64 = 265_000;

fn build_entry(index: u64) -> Vec<u8> {
    index.to_string().repeat(index as usize % 7).into_bytes()
}

/// Returns an archive, and its size and root after each append.
fn build_archive(directory: Directory, entry_count: u64) -> (Archive, Vec<(u64, Hash)>) {
    let mut archive =
        Archive { store: Arc::new(BlockStore::new(directory)), head: ArchiveHead::default() };
    let entries: Vec<_> = (0..entry_count).map(build_entry).collect();
    let mut roots = Vec::new();
    for chunk in entries.chunks(997) {
        archive.append_entries(chunk).unwrap();
        roots.push((archive.head.frontier.size(), archive.head.frontier.root()));
    }
    (archive, roots)
}

#[test]
fn reads_back_entries_across_blocks() {
    let (archive, _) = build_archive(Arc::new(MemoryDisk::default()).to_directory(), ENTRY_COUNT);
    for range in [0..0, 0..1, 255..1300, 1024..1024, 65_900..ENTRY_COUNT, ENTRY_COUNT..ENTRY_COUNT]
    {
        let bundle = archive.read_bundle(range.clone()).unwrap();
        assert!(split_bundle(&bundle).eq(range.map(build_entry)));
    }
    for end in [ENTRY_COUNT + 1, u64::MAX] {
        assert!(matches!(archive.read_bundle(0..end), Err(ArchiveError::OutOfRange)));
    }
}

#[test]
fn proves_inclusion_at_every_earlier_size() {
    let (archive, roots) =
        build_archive(Arc::new(MemoryDisk::default()).to_directory(), ENTRY_COUNT);
    let reader = TileReader::new(&archive);
    for (size, root) in roots {
        assert_eq!(compute_root(&reader, size).unwrap(), root);
        for index in [0, size / 3, size - 1] {
            let proof = prove_inclusion(&reader, index, size).unwrap();
            let leaf_hash = LogHasher::hash_leaf(&build_entry(index));
            verify_inclusion::<LogHasher>(&leaf_hash, index, size, &proof, &root).unwrap();
        }
    }
    assert!(compute_root(&reader, ENTRY_COUNT + 1).is_err());
}

#[test]
fn reports_a_damaged_block_until_it_is_rewritten() {
    let disk = Arc::new(MemoryDisk::default());
    let (archive, _) = build_archive(disk.to_directory(), ENTRY_COUNT);
    let id = BlockId { stream: Stream::Hashes(0), index: 3 };
    let block = archive.store.read_block(id).unwrap();
    archive.store.sync().unwrap();

    disk.flip_bit(&id.get_file_name(), id.get_file_offset() as usize * 8 + 77);
    assert!(matches!(archive.read_hashes(0, 768..1024), Err(ArchiveError::DamagedBlock(_))));
    assert_eq!(archive.store.list_damaged_blocks(), [id]);

    archive.store.write_blocks(id, block.as_chunks().0).unwrap();
    assert_eq!(archive.read_hashes(0, 768..1024).unwrap(), block);
    assert_eq!(archive.store.list_damaged_blocks(), []);
}

#[test]
fn splits_a_write_at_a_file_boundary() {
    let directory = tempfile::tempdir().unwrap();
    let store = BlockStore::new(Directory::new(directory.path().to_owned()));
    let first = BlockId { stream: Stream::Entries, index: (1 << 17) - 1 };
    let blocks = [1, 2, 3].map(|byte| [byte; BLOCK_SIZE_BYTES]);
    store.write_blocks(first, &blocks).unwrap();
    for (id, expected) in first.iter_from().zip(blocks) {
        assert_eq!(store.read_block(id).unwrap(), expected);
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 2);
}

#[test]
fn links_no_cold_file_of_another_history() {
    let root = tempfile::tempdir().unwrap();
    let [abandoned_data, data, cold] = ["old", "new", "cold"].map(|name| root.path().join(name));
    let (abandoned, _) = build_archive(Directory::new(abandoned_data.clone()), ENTRY_COUNT);
    move_files(&abandoned, &abandoned_data, &cold, 0, |_, _| ()).unwrap();
    let store = Arc::new(BlockStore::new(Directory::new(data.clone())));
    let mut archive = Archive { store, head: ArchiveHead::default() };
    let mut entries: Vec<_> = (0..ENTRY_COUNT).map(build_entry).collect();
    entries[30_000].reverse();
    archive.append_entries(&entries).unwrap();
    archive.store.mark_missing(Stream::Entries, 0..1);
    archive.store.sync().unwrap();
    let error = move_files(&archive, &data, &cold, 0, |_, _| ()).unwrap_err();
    assert!(error.to_string().contains("another history"), "{error}");
}

#[test]
fn cold_files_belong_to_the_owner_of_the_data() {
    use std::os::unix::fs::{MetadataExt, chown};
    let root = tempfile::tempdir().unwrap();
    let [data, cold] = ["data", "cold"].map(|name| root.path().join(name));
    let (archive, _) = build_archive(Directory::new(data.clone()), ENTRY_COUNT);
    let get_user_id = |path: &std::path::Path| path.metadata().unwrap().uid();
    if get_user_id(&data) == 0 {
        chown(&data, Some(4711), None).unwrap();
    }
    let mut user_ids = Vec::new();
    move_files(&archive, &data, &cold, 0, |path, _| user_ids.push(get_user_id(path))).unwrap();
    user_ids.dedup();
    assert_eq!((user_ids, get_user_id(&cold)), (vec![get_user_id(&data)], get_user_id(&data)));
}

#[test]
fn links_no_tiles_or_offsets_of_another_history() {
    for stream in [Stream::Offsets, Stream::Hashes(0)] {
        let root = tempfile::tempdir().unwrap();
        let [data, cold] = ["data", "cold"].map(|name| root.path().join(name));
        let (archive, _) = build_archive(Directory::new(data.clone()), LONG_ENTRY_COUNT);
        move_files(&archive, &data, &cold, 0, |_, _| ()).unwrap();
        let (id, cold_store) =
            (BlockId { stream, index: 127 }, BlockStore::new(Directory::new(cold.clone())));
        let foreign_block = cold_store.read_block(BlockId { index: 126, ..id }).unwrap();
        cold_store.write_blocks(id, foreign_block.as_chunks().0).unwrap();
        let path = data.join(id.get_file_name());
        std::fs::remove_file(&path).unwrap();
        archive.store.mark_missing(stream, 0..1);
        assert!(move_files(&archive, &data, &cold, 0, |_, _| ()).is_err() && !path.is_symlink());
    }
}

#[test]
fn cold_storage_and_the_incomplete_files_restore_a_log_that_no_node_had_moved() {
    let root = tempfile::tempdir().unwrap();
    let [data, wiped_data, cold] = ["data", "wiped", "cold"].map(|name| root.path().join(name));
    let (archive, _) = build_archive(Directory::new(data.clone()), LONG_ENTRY_COUNT);
    move_files(&archive, &data, &cold, 100, |_, action| assert_eq!(action, ArchiveAction::Copy))
        .unwrap();
    let store = Arc::new(BlockStore::new(Directory::new(wiped_data.clone())));
    let wiped = Archive { store, head: archive.head.clone() }.include_cold_storage();
    wiped.mark_missing_after(&ArchiveHead::default());
    for stream in archive.head.list_streams() {
        let file_count = archive.head.get_block_count(stream) / block_id::BLOCKS_PER_FILE;
        let first = BlockId { stream, index: file_count * block_id::BLOCKS_PER_FILE };
        let blocks = archive.read_local_blocks(first, usize::MAX);
        wiped.store.write_blocks(first, blocks.as_chunks().0).unwrap();
    }
    wiped.store.sync().unwrap();
    let list_actions = |kept_file_count| {
        let store = Arc::new(BlockStore::new(Directory::new(wiped_data.clone())));
        assert!(store.load_missing_blocks(true).unwrap());
        let (stored, mut actions) = (Archive { store, head: archive.head.clone() }, Vec::new());
        move_files(&stored, &wiped_data, &cold, kept_file_count, |_, it| actions.push(it)).unwrap();
        actions
    };
    let file_count = cold.read_dir().unwrap().count();
    assert_eq!(list_actions(1), vec![ArchiveAction::Link; file_count]);
    wiped.store.load_cold_blocks().unwrap();
    let expected = archive.read_bundle(0..LONG_ENTRY_COUNT).unwrap();
    assert!(wiped.read_verified_bundle(0..LONG_ENTRY_COUNT).unwrap() == expected);

    // After a restart, the node would still take a local copy for missing.
    assert_eq!(list_actions(100), []);
    wiped.store.sync().unwrap();
    assert_eq!(list_actions(100), vec![ArchiveAction::Restore; file_count]);
    assert_eq!(list_actions(100), []);
    std::fs::remove_dir_all(&cold).unwrap();
    assert!(wiped.read_verified_bundle(0..LONG_ENTRY_COUNT).unwrap() == expected);
}

#[test]
fn reports_a_cold_copy_of_a_kept_file_that_is_of_another_history() {
    let root = tempfile::tempdir().unwrap();
    let [abandoned_data, data, cold] = ["old", "new", "cold"].map(|name| root.path().join(name));
    let (abandoned, _) = build_archive(Directory::new(abandoned_data.clone()), ENTRY_COUNT);
    move_files(&abandoned, &abandoned_data, &cold, 100, |_, _| ()).unwrap();
    let store = Arc::new(BlockStore::new(Directory::new(data.clone())));
    let mut archive = Archive { store, head: ArchiveHead::default() };
    let build_new_entry = |index| build_entry(index + u64::from(index >= 1000));
    archive.append_entries(&(0..ENTRY_COUNT).map(build_new_entry).collect::<Vec<_>>()).unwrap();
    let error = move_files(&archive, &data, &cold, 100, |_, _| ()).unwrap_err();
    assert!(error.to_string().contains("another directory"), "{error}");
}

#[test]
fn cold_storage_bounds_every_stream_and_is_needed_only_for_old_entries_and_proofs() {
    let root = tempfile::tempdir().unwrap();
    let [data, wiped_data, cold, offline] =
        ["data", "wiped", "cold", "offline"].map(|name| root.path().join(name));
    let (archive, roots) = build_archive(Directory::new(data.clone()), LONG_ENTRY_COUNT);
    let expected = archive.read_bundle(0..LONG_ENTRY_COUNT).unwrap();
    let count_moved_files = |archive: &Archive, directory| {
        let mut count = 0;
        let count_link = |_: &_, action| count += u32::from(action != ArchiveAction::Copy);
        move_files(archive, directory, &cold, 1, count_link).map(|()| count)
    };
    let store = Arc::new(BlockStore::new(Directory::new(wiped_data.clone())));
    let wiped = Archive { store, head: archive.head.clone() };
    wiped.mark_missing_after(&ArchiveHead::default());
    wiped.store.sync().unwrap();
    assert_eq!(count_moved_files(&wiped, &wiped_data).unwrap(), 0);

    let first = BlockId { stream: Stream::Entries, index: 0 };
    let [path, cold_path] = [&data, &cold].map(|directory| directory.join(first.get_file_name()));
    let intact = std::fs::read(&path).unwrap();
    for damaged_path in [&path, &cold_path] {
        std::fs::write(damaged_path, [&intact[1..], &[0]].concat()).unwrap();
        assert!(count_moved_files(&archive, &data).is_err() && !path.is_symlink());
        std::fs::write(&path, &intact).unwrap();
    }
    std::fs::remove_file(cold_path).unwrap();
    // Three files of entries, one of offsets and seven of tiles.
    assert_eq!(count_moved_files(&archive, &data).unwrap(), 11);
    assert_eq!(count_moved_files(&archive, &data).unwrap(), 0);
    assert!(matches!(archive.read_bundle(0..1), Err(ArchiveError::ColdBlock(_))));
    let (archive, wiped) = (archive.include_cold_storage(), wiped.include_cold_storage());
    assert!(archive.read_bundle(0..LONG_ENTRY_COUNT).unwrap() == expected);

    // The wiped node fetches the blocks that its peer has kept, and links the others.
    assert!(move_files(&wiped, &wiped_data, &cold, 1, |_, _| ()).is_err());
    for stream in archive.head.list_streams() {
        let first = archive.store.find_local_block(BlockId { stream, index: 0 });
        let blocks = archive.read_local_blocks(first, usize::MAX);
        assert!(blocks.len() < 2 * block_id::BLOCKS_PER_FILE as usize * BLOCK_SIZE_BYTES);
        wiped.store.write_blocks(first, blocks.as_chunks().0).unwrap();
    }
    assert_eq!(count_moved_files(&wiped, &wiped_data).unwrap(), 11);
    wiped.store.load_cold_blocks().unwrap();
    assert_eq!(wiped.get_missing_blocks().iter().count(), 0);
    assert!(wiped.read_verified_bundle(0..LONG_ENTRY_COUNT).unwrap() == expected);
    for &(size, root) in &roots {
        assert_eq!(compute_root(&TileReader::new(&wiped), size).unwrap(), root);
    }

    std::fs::rename(&cold, offline).unwrap();
    assert!(matches!(archive.read_bundle(0..1), Err(ArchiveError::ColdBlock(_))));
    for (size, root) in roots {
        match compute_root(&TileReader::new(&archive), size) {
            Err(ArchiveError::ColdBlock(_)) if size < 7 << 15 => {}
            result => assert_eq!(result.unwrap(), root),
        }
    }
    assert_eq!(archive.store.list_damaged_blocks(), []);
}

#[tokio::test]
async fn hung_cold_storage_holds_few_threads_and_delays_no_local_read() {
    let root = tempfile::tempdir().unwrap();
    let [data, cold] = ["data", "cold"].map(|name| root.path().join(name));
    let (archive, _) = build_archive(Directory::new(data.clone()), LONG_ENTRY_COUNT);
    move_files(&archive, &data, &cold, 1, |_, _| ()).unwrap();
    archive.store.load_cold_blocks().unwrap();
    let is_mounted = Arc::new(std::sync::OnceLock::<()>::new());
    let mut reads = tokio::task::JoinSet::new();
    for _ in 0..cold_reads::MAX_COLD_READ_COUNT + 50 {
        let (archive, is_mounted) = (archive.clone(), is_mounted.clone());
        let read = move |it: &Archive| it.read_bundle(0..1).inspect(|_| *is_mounted.wait());
        reads.spawn(async move { archive.run_read(read).await.unwrap() });
    }
    let mut refusals = Vec::new();
    let collect_refusals = async {
        for _ in 0..50 {
            refusals.push(reads.join_next().await.unwrap().unwrap());
        }
        archive.run_read(|it| it.read_bundle(LONG_ENTRY_COUNT - 1..LONG_ENTRY_COUNT)).await
    };
    let local = tokio::time::timeout(std::time::Duration::from_secs(60), collect_refusals).await;
    is_mounted.set(()).unwrap();
    local.unwrap().unwrap().unwrap();
    assert!(refusals.iter().all(|result| matches!(result, Err(ArchiveError::ColdBlock(_)))));
    assert!(reads.join_all().await.iter().all(Result::is_ok));
}
