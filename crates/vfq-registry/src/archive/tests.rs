use vfq_core::merkle::{compute_root, prove_inclusion, verify_inclusion};

use super::tile_reader::TileReader;
use super::*;
use crate::storage::memory_disk::MemoryDisk;

/// Enough for two full levels of tiles and a third partial one.
const ENTRY_COUNT: u64 = 66_000;

fn build_entry(index: u64) -> Vec<u8> {
    index.to_string().repeat(index as usize % 7).into_bytes()
}

/// Returns an archive, and its size and root after each append.
fn build_archive(disk: Arc<MemoryDisk>) -> (Archive, Vec<(u64, Hash)>) {
    let mut archive =
        Archive { store: Arc::new(BlockStore::new(disk)), head: ArchiveHead::default() };
    let entries: Vec<_> = (0..ENTRY_COUNT).map(build_entry).collect();
    let mut roots = Vec::new();
    for chunk in entries.chunks(997) {
        archive.append_entries(chunk).unwrap();
        roots.push((archive.head.frontier.size(), archive.head.frontier.root()));
    }
    (archive, roots)
}

#[test]
fn reads_back_entries_across_blocks() {
    let (archive, _) = build_archive(Arc::default());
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
    let (archive, roots) = build_archive(Arc::default());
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
    let (archive, _) = build_archive(disk.clone());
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
    let disk = crate::storage::disk::DirectoryDisk::new(directory.path().to_owned());
    let store = BlockStore::new(Arc::new(disk));
    let first = BlockId { stream: Stream::Entries, index: (1 << 17) - 1 };
    let blocks = [1, 2, 3].map(|byte| [byte; BLOCK_SIZE_BYTES]);
    store.write_blocks(first, &blocks).unwrap();
    for (id, expected) in first.iter_from().zip(blocks) {
        assert_eq!(store.read_block(id).unwrap(), expected);
    }
    assert_eq!(directory.path().read_dir().unwrap().count(), 2);
}
