//! Checksummed fixed-size blocks of the archive's byte streams.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use vfq_core::encoding::encode;

use super::ArchiveError;
use super::block_id::{BLOCK_SIZE_BYTES, BLOCKS_PER_FILE, BlockId, RECORD_SIZE_BYTES, Stream};
use super::block_set::BlockSet;
use crate::storage::directory::{Directory, NullDisk, decode_record};

/// Holds one record: [`MISSING_FORMAT_VERSION`] and the [`BlockSet`] of missing blocks.
const MISSING_FILE_NAME: &str = "missing.ranges";
const MISSING_FORMAT_VERSION: u32 = 1;

/// Further damaged blocks are found again by the next scrub.
const MAX_DAMAGED_BLOCK_COUNT: usize = 4096;

/// Reads and writes blocks, and records which of them it does not hold.
/// Clones share those records.
#[derive(Clone)]
pub(crate) struct BlockStore {
    directory: Directory,
    unsynced_files: Arc<Mutex<BTreeSet<String>>>,
    /// The blocks whose last read failed.
    damaged_blocks: Arc<Mutex<BTreeSet<BlockId>>>,
    /// The blocks that a snapshot has skipped. Whatever the disk has at their offsets is
    /// *unconfirmed*: it may be of entries that never committed.
    missing_blocks: Arc<Mutex<BlockSet>>,
    /// The content of [`MISSING_FILE_NAME`], or `None` if it must be written again.
    stored_missing_blocks: Arc<Mutex<Option<BlockSet>>>,
    /// The blocks in cold storage. They are never repaired.
    cold_blocks: Arc<Mutex<BlockSet>>,
    /// Whether reads may access `cold_blocks`, which can block the thread indefinitely.
    reads_cold_blocks: bool,
    /// Whether the store keeps nothing, so that a failed read is no damage.
    is_discarding: bool,
    /// The blocks that are read from another directory.
    overlay: Option<(BlockSet, Directory)>,
}

impl BlockStore {
    /// Creates a store that accepts every block with a valid checksum.
    pub fn new(directory: Directory) -> Self {
        Self {
            directory,
            unsynced_files: Arc::default(),
            damaged_blocks: Arc::default(),
            missing_blocks: Arc::default(),
            stored_missing_blocks: Arc::new(Mutex::new(Some(BlockSet::default()))),
            cold_blocks: Arc::default(),
            reads_cold_blocks: false,
            is_discarding: false,
            overlay: None,
        }
    }

    /// Creates a store that keeps nothing, for a replay that needs only the archive's head.
    pub fn new_discarding() -> Self {
        let directory = Directory { disk: Arc::new(NullDisk), path: Default::default() };
        Self { is_discarding: true, ..Self::new(directory) }
    }

    /// Returns another store on the same disk, which also reads unconfirmed blocks.
    pub fn open_unconfirmed(&self) -> Self {
        let (cold_blocks, reads_cold_blocks) = (self.cold_blocks.clone(), self.reads_cold_blocks);
        Self { cold_blocks, reads_cold_blocks, ..Self::new(self.directory.clone()) }
    }

    /// Returns a clone that also reads cold storage.
    pub(super) fn include_cold_storage(&self) -> Self {
        Self { reads_cold_blocks: true, ..self.clone() }
    }

    /// Returns another store for reading, which takes `blocks` from `directory`.
    pub(super) fn open_overlay(&self, blocks: BlockSet, directory: Directory) -> Self {
        let mut missing_blocks = self.get_missing_blocks();
        blocks.iter().for_each(|(stream, indexes)| missing_blocks.remove(stream, indexes));
        Self {
            missing_blocks: Arc::new(missing_blocks.into()),
            reads_cold_blocks: true,
            overlay: Some((blocks, directory)),
            ..self.open_unconfirmed()
        }
    }

    /// Loads the set of missing blocks. Returns `false` if its file is damaged, or absent although
    /// it `is_required`.
    pub(super) fn load_missing_blocks(&self, is_required: bool) -> io::Result<bool> {
        *self.stored_missing_blocks.lock() = None;
        let Some(bytes) = self.directory.read_file(MISSING_FILE_NAME)? else {
            return Ok(!is_required);
        };
        let Some((MISSING_FORMAT_VERSION, blocks)) = decode_record(&bytes) else {
            return Ok(false);
        };
        *self.missing_blocks.lock() = blocks;
        Ok(true)
    }

    /// Notices the files that an operator has moved to cold storage or back.
    pub fn load_cold_blocks(&self) -> io::Result<()> {
        let mut cold_blocks = BlockSet::default();
        for name in self.directory.list_links()? {
            let Some(first) = parse_file_name(&name) else { continue };
            cold_blocks.insert(first.stream, first.list_file_indexes());
            self.missing_blocks.lock().remove(first.stream, first.list_file_indexes());
        }
        self.damaged_blocks.lock().retain(|&id| !cold_blocks.contains(id));
        *self.cold_blocks.lock() = cold_blocks;
        Ok(())
    }

    /// The change is not durable before [`Self::sync`].
    pub fn mark_missing(&self, stream: Stream, indexes: Range<u64>) {
        self.missing_blocks.lock().insert(stream, indexes);
    }

    /// Returns the first block from `id` on, in its stream, that is not cold.
    pub fn skip_cold_blocks(&self, id: BlockId) -> BlockId {
        self.cold_blocks.lock().skip_members(id)
    }

    /// Returns the first block from `id` on, in its stream, that is not missing.
    pub fn skip_missing_blocks(&self, id: BlockId) -> BlockId {
        self.missing_blocks.lock().skip_members(id)
    }

    pub fn has_cold_blocks(&self) -> bool {
        !self.cold_blocks.lock().is_empty()
    }

    pub fn get_missing_blocks(&self) -> BlockSet {
        self.missing_blocks.lock().clone()
    }

    /// Returns the first block from `id` on, in its stream, that is neither missing nor cold.
    pub fn find_local_block(&self, mut id: BlockId) -> BlockId {
        loop {
            let held = self.skip_missing_blocks(id);
            id = self.skip_cold_blocks(held);
            if id == held {
                return id;
            }
        }
    }

    /// Reads a block that must exist. One that is missing or fails its checksum is queued for
    /// repair.
    pub fn read_block(&self, id: BlockId) -> Result<Vec<u8>, ArchiveError> {
        let is_missing = self.is_discarding || self.missing_blocks.lock().contains(id);
        let overlay = self.overlay.as_ref().filter(|(blocks, _)| blocks.contains(id));
        let directory = overlay.map_or(&self.directory, |(_, directory)| directory);
        if !is_missing
            && (self.reads_cold_blocks || !self.cold_blocks.lock().contains(id))
            && let Ok(mut record) =
                directory.read_at(&id.get_file_name(), id.get_file_offset(), RECORD_SIZE_BYTES)
            && id.parse_record(&record).is_some()
        {
            // An operator may have restored the file.
            self.damaged_blocks.lock().remove(&id);
            record.truncate(BLOCK_SIZE_BYTES);
            return Ok(record);
        }
        if self.cold_blocks.lock().contains(id) {
            return Err(ArchiveError::ColdBlock(id));
        }
        let error = ArchiveError::DamagedBlock(id);
        let mut damaged_blocks = self.damaged_blocks.lock();
        if damaged_blocks.len() < MAX_DAMAGED_BLOCK_COUNT
            && damaged_blocks.insert(id)
            && !is_missing
        {
            tracing::warn!("{error}");
        }
        Err(error)
    }

    /// Writes consecutive blocks from `first` on. They are not durable before [`Self::sync`].
    pub fn write_blocks(
        &self,
        first: BlockId,
        blocks: &[[u8; BLOCK_SIZE_BYTES]],
    ) -> io::Result<()> {
        let indexes = first.index..first.index + blocks.len() as u64;
        let mut blocks: Vec<_> = first.iter_from().zip(blocks).collect();
        let cold_blocks = self.cold_blocks.lock().clone();
        for (id, block) in blocks.extract_if(.., |(id, _)| cold_blocks.contains(*id)) {
            if self
                .include_cold_storage()
                .read_block(id)
                .is_ok_and(|cold_block| cold_block != block)
            {
                let name = id.get_file_name();
                return Err(io::Error::other(format!(
                    "{name} links to another history; remove it"
                )));
            }
        }
        for file_blocks in blocks.chunk_by(|_, (next, _)| next.get_file_offset() != 0) {
            let mut records = Vec::with_capacity(file_blocks.len() * RECORD_SIZE_BYTES);
            for &(id, block) in file_blocks {
                records.extend(block);
                records.extend(id.compute_checksum(block));
            }
            let (id, _) = file_blocks[0];
            self.directory.write_at(&id.get_file_name(), id.get_file_offset(), &records)?;
            self.unsynced_files.lock().insert(id.get_file_name());
        }
        self.missing_blocks.lock().remove(first.stream, indexes);
        let mut damaged_blocks = self.damaged_blocks.lock();
        for (id, _) in blocks {
            damaged_blocks.remove(&id);
        }
        Ok(())
    }

    /// Makes every written block durable, and then the set of missing blocks.
    pub fn sync(&self) -> io::Result<()> {
        let names = std::mem::take(&mut *self.unsynced_files.lock());
        names.iter().try_for_each(|name| self.directory.sync_file(name))?;
        let (blocks, mut stored) = (self.get_missing_blocks(), self.stored_missing_blocks.lock());
        if stored.as_ref() != Some(&blocks) {
            let payload = encode(&(MISSING_FORMAT_VERSION, &blocks));
            self.directory.replace_records(MISSING_FILE_NAME, &[&payload])?;
            *stored = Some(blocks);
        }
        Ok(())
    }

    /// Makes the next read of the file of block `id` reach the disk.
    pub fn evict_file(&self, id: BlockId) {
        self.directory.evict_file(&id.get_file_name());
    }

    pub fn list_damaged_blocks(&self) -> Vec<BlockId> {
        self.damaged_blocks.lock().iter().copied().collect()
    }
}

/// Returns the first block of the file that has `name`.
fn parse_file_name(name: &str) -> Option<BlockId> {
    let (prefix, file_index) = name.strip_suffix(".blocks")?.rsplit_once('-')?;
    let stream = match prefix {
        "entries" => Stream::Entries,
        "offsets" => Stream::Offsets,
        _ => Stream::Hashes(prefix.strip_prefix("tiles-")?.parse().ok()?),
    };
    Some(BlockId { stream, index: u64::from(file_index.parse::<u32>().ok()?) * BLOCKS_PER_FILE })
}
