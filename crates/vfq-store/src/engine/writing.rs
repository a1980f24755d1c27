//! Writes the rows and the key entries of a load. Hashing and encoding run in parallel, without
//! the store.

use rayon::prelude::*;
use vfq_core::schema::MAX_ROW_COUNT;
use vfq_files::FileError;
use vfq_rows::RowBatch;

use super::StoreHost;
use super::bitmap::Bitmap;
use super::input::Input;
use super::key_join::INPUT_TAG;
use super::planning::Changes;
use super::repair::adopt_identity;
use super::spill::PARTITION_COUNT;
use crate::error::StoreError;
use crate::format::block::{EncodedBlock, MAX_BLOCK_ROWS};
use crate::format::key_entry::{EncodedKeyBlock, KeyEntry, encode_key_blocks};
use crate::format::{LoadHeader, compute_digest};
use crate::outcome::LoadSummary;
use crate::position::Position;
use crate::row_log::RowHasher;

/// The blocks or partitions that are in memory at once.
const PARALLEL_COUNT: usize = 16;
/// Partitions are joined into groups of about this many entries, so that small loads get few blocks.
const GROUP_ENTRY_COUNT: u64 = 1 << 15;

/// The load in progress.
pub struct LoadWriter<'a, H> {
    host: &'a H,
    hasher: RowHasher,
    start: Position,
    end: Position,
    retracted_rows: Vec<u32>,
}

impl<'a, H: StoreHost> LoadWriter<'a, H> {
    /// Checks the limits, and writes nothing. `retracted_rows` is ascending. A load that
    /// `affects_later_loads` advances the position even if it changes no row.
    pub fn new(
        host: &'a H,
        added_count: u64,
        retracted_rows: Vec<u32>,
        affects_later_loads: bool,
    ) -> Result<Self, StoreError> {
        let (hasher, start, is_recovering) = host.access_store(|store| {
            (store.get_hasher(), store.get_position(), store.is_recovering())
        });
        let is_rowless = affects_later_loads && added_count == 0 && retracted_rows.is_empty();
        let end = Position {
            appended_count: start.appended_count.saturating_add(added_count),
            retracted_count: start.retracted_count + retracted_rows.len() as u64,
            rowless_count: start.rowless_count + u64::from(is_rowless),
        };
        if end.appended_count > MAX_ROW_COUNT {
            return Err(StoreError::TooManyRows { max_rows: MAX_ROW_COUNT });
        }
        // The registry has already admitted what a replacement repeats.
        if !is_recovering {
            host.check_limits(start, end)?;
        }
        Ok(Self { host, hasher, start, end, retracted_rows })
    }

    /// Fails, and discards earlier replacements, if the load does not fit the gap that it starts.
    pub fn check_gap(&self) -> Result<(), StoreError> {
        self.host.access_store(|store| store.check_load_end(self.end))
    }

    /// Writes consecutive blocks, each given with the number of the load's rows before it.
    pub fn write_blocks<T: Sync>(
        &self,
        blocks: &[(u64, T)],
        read_block: impl Fn(&T) -> Result<RowBatch, FileError> + Sync,
    ) -> Result<(), StoreError> {
        let encode_block = |(offset, block): &(u64, T)| {
            Ok(EncodedBlock::new(
                &self.hasher,
                self.start.appended_count + offset,
                &read_block(block)?,
            ))
        };
        for blocks in blocks.chunks(PARALLEL_COUNT) {
            let blocks: Vec<_> =
                blocks.par_iter().map(encode_block).collect::<Result<_, FileError>>()?;
            for block in &blocks {
                self.host.access_store(|store| store.write_block(block))?;
                self.host.check_space()?;
            }
        }
        Ok(())
    }

    pub fn write_key_block(&self, block: &EncodedKeyBlock) -> Result<(), StoreError> {
        self.host.access_store(|store| store.write_key_block(block))
    }

    pub fn commit(self, mut header: LoadHeader) -> Result<LoadSummary, StoreError> {
        // The record has the gaps between retracted rows, and each byte beyond a gap's first skips 128.
        let retracted_count = self.retracted_rows.len() as u64;
        let extra_bytes = (self.start.appended_count / 128).min(4 * retracted_count);
        self.host.check_reserve(retracted_count + extra_bytes)?;
        self.host.access_store(|store| adopt_identity(store, self.end, &mut header))?;
        header.is_rowless = self.end.rowless_count > self.start.rowless_count;
        header.clock_ms = Some(self.host.get_clock_ms());
        header.stored_at_ms = Some(self.host.read_wall_clock_ms());
        self.host.access_store(|store| store.commit_load(header, self.retracted_rows))
    }
}

/// Appends `records` in the order of the input, joining the blocks of the input that have few.
pub fn write_added_records(
    writer: &LoadWriter<impl StoreHost>,
    input: &Input,
    records: &Bitmap,
) -> Result<(), StoreError> {
    let (mut groups, mut row_count) = (Vec::<(u64, Vec<_>)>::new(), 0);
    for block in &input.blocks {
        let block_count = records.count_range(block.records.clone());
        match groups.last_mut() {
            _ if block_count == 0 => {}
            Some((offset, blocks))
                if row_count + block_count - *offset <= MAX_BLOCK_ROWS as u64 =>
            {
                blocks.push(block);
            }
            _ => groups.push((row_count, vec![block])),
        }
        row_count += block_count;
    }
    writer.write_blocks(&groups, |blocks| {
        let batches = (blocks.par_iter())
            .map(|block| input.read_block(block, &records.list_range(block.records.clone()), None));
        batches.collect::<Result<_, _>>().map(RowBatch::concatenate)
    })
}

/// Binds the changed entries to their rows and writes them. Returns their number and their digest.
pub fn write_changed_entries(
    writer: &LoadWriter<impl StoreHost>,
    changes: &Changes,
) -> Result<(u64, u64), StoreError> {
    let Changes { added_records, adopted_rows, changed_entries, .. } = changes;
    let (get_rank, first_row) = (added_records.index_ranks(), writer.start.appended_count as u32);
    let find_row = |record| match added_records.contains(record) {
        true => first_row + get_rank(record),
        false => adopted_rows[record as usize],
    };
    let bind_entry = |entry: KeyEntry| match entry.tag {
        INPUT_TAG => KeyEntry { tag: 0, ..entry.map_index(find_row) },
        _ => entry,
    };
    let entry_count = changed_entries.count_values();
    if entry_count == 0 {
        return Ok((0, 0));
    }
    let group_size = (PARTITION_COUNT as u64 * GROUP_ENTRY_COUNT / entry_count).max(1) as usize;
    let encode_group = |first_partition: &usize| {
        let mut entries = Vec::new();
        for partition in *first_partition..PARTITION_COUNT.min(first_partition + group_size) {
            entries.extend(changed_entries.read_partition(partition)?.into_iter().map(bind_entry));
        }
        entries.sort_unstable();
        let blocks = encode_key_blocks(&entries).into_iter();
        Ok(Vec::from_iter(blocks.map(|block| (*blake3::hash(&block.payload).as_bytes(), block))))
    };
    let mut digest = 0;
    for groups in Vec::from_iter((0..PARTITION_COUNT).step_by(group_size)).chunks(PARALLEL_COUNT) {
        let groups: Vec<_> =
            groups.par_iter().map(encode_group).collect::<Result<_, FileError>>()?;
        for (hash, block) in groups.iter().flatten() {
            writer.write_key_block(block)?;
            digest = compute_digest(&(digest, hash));
        }
        // A deletion must be possible when the space for rows is full.
        if writer.end.appended_count > writer.start.appended_count {
            writer.host.check_space()?;
        }
    }
    Ok((entry_count, digest))
}
