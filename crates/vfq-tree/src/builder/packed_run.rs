//! The cells of a view between two segments, compressed.
//!
//! The sparse views of a large owner have millions of cells each. Compression lets several times as
//! many of them share a pass, and merging one block at a time needs no second copy.

use vfq_core::tree_format::{decode_zigzag, encode_zigzag};

use super::cell_run::{CellRun, KeyFormat};
use super::planes::Planes;
use crate::cells::find_partition_point;

/// An unpacked block fits the second-level cache.
const BLOCK_CELLS: usize = 2_048;

/// Cells with distinct keys, in ascending order.
pub(super) struct PackedRun {
    blocks: Vec<Block>,
    /// The cells after those of `blocks`. There are fewer than `BLOCK_CELLS`.
    tail: CellRun,
    /// The number of cells in `blocks` that have a single row.
    singleton_count: usize,
}

/// `BLOCK_CELLS` cells in zigzag-encoded columns.
struct Block {
    first_key: Vec<u64>,
    /// For each word of a key, its difference from the same word of the previous key.
    key_differences: Vec<Planes>,
    fields: Vec<Planes>,
}

impl PackedRun {
    /// Returns the union of `earlier` and the cells of a `later` segment.
    pub fn merge(earlier: Option<Self>, later: &CellRun) -> Self {
        let tail = CellRun::empty(later.format.clone(), later.field_count);
        let mut merged = Self { blocks: Vec::new(), tail, singleton_count: 0 };
        let mut start = 0;
        if let Some(earlier) = earlier {
            let rank_tables = earlier.tail.format.translate_ranks(&later.format);
            for mut part in earlier.into_parts() {
                part.translate_keys(&later.format, rank_tables.as_deref());
                let last_key = part.get_key(part.cell_count() - 1);
                let end = find_partition_point(start..later.cell_count(), |index| {
                    later.get_key(index) <= last_key
                });
                merged.tail.append_union(&part, later, start..end);
                merged.pack_tail();
                start = end;
            }
        }
        for start in (start..later.cell_count()).step_by(BLOCK_CELLS) {
            merged.tail.append_cells(later, start..later.cell_count().min(start + BLOCK_CELLS));
            merged.pack_tail();
        }
        merged
    }

    pub fn cell_count(&self) -> usize {
        self.blocks.len() * BLOCK_CELLS + self.tail.cell_count()
    }

    pub fn size_bytes(&self) -> usize {
        let columns =
            self.blocks.iter().flat_map(|block| block.key_differences.iter().chain(&block.fields));
        columns.map(Planes::plane_count).sum::<usize>() * BLOCK_CELLS + self.tail.size_bytes()
    }

    /// Returns the size of the result of [`Self::unpack`].
    pub fn unpacked_size_bytes(&self) -> usize {
        self.cell_count() * self.tail.cell_size_bytes()
    }

    /// Returns the share of the cells that have a single row.
    pub fn compute_singleton_share(&self) -> f64 {
        let singleton_count =
            self.singleton_count + count_singletons(&self.tail.fields, self.tail.field_count);
        singleton_count as f64 / self.cell_count() as f64
    }

    pub fn unpack(self) -> CellRun {
        let mut run = CellRun::empty(self.tail.format.clone(), self.tail.field_count);
        run.keys.reserve_exact(self.cell_count() * run.format.word_count);
        run.fields.reserve_exact(self.cell_count() * run.field_count);
        self.into_parts().for_each(|part| run.append_cells(&part, 0..part.cell_count()));
        run
    }

    /// Iterates over consecutive non-empty parts, and frees each block once it is unpacked.
    fn into_parts(self) -> impl Iterator<Item = CellRun> {
        let format = self.tail.format.clone();
        let parts = self.blocks.into_iter().map(move |block| block.unpack(format.clone()));
        parts.chain([self.tail]).filter(|part| part.cell_count() > 0)
    }

    fn pack_tail(&mut self) {
        let CellRun { format, field_count, keys, fields } = &mut self.tail;
        let key_blocks = keys.chunks_exact(BLOCK_CELLS * format.word_count);
        let cell_count = key_blocks.len() * BLOCK_CELLS;
        for (keys, fields) in key_blocks.zip(fields.chunks_exact(BLOCK_CELLS * *field_count)) {
            self.singleton_count += count_singletons(fields, *field_count);
            self.blocks.push(Block::pack(keys, fields));
        }
        keys.drain(..cell_count * format.word_count);
        fields.drain(..cell_count * *field_count);
    }
}

impl Block {
    fn pack(keys: &[u64], fields: &[i64]) -> Self {
        let (word_count, field_count) = (keys.len() / BLOCK_CELLS, fields.len() / BLOCK_CELLS);
        let pack_differences = |word_index: usize| {
            let get_word = |index: usize| keys[index * word_count + word_index] as i64;
            pack_column(|index| get_word(index) - get_word(index.saturating_sub(1)))
        };
        let pack_field =
            |field_index| pack_column(|index| fields[index * field_count + field_index]);
        Self {
            first_key: keys[..word_count].to_vec(),
            key_differences: (0..word_count).map(pack_differences).collect(),
            fields: (0..field_count).map(pack_field).collect(),
        }
    }

    fn unpack(self, format: KeyFormat) -> CellRun {
        let (word_count, field_count) = (format.word_count, self.fields.len());
        let (mut keys, mut fields) =
            (vec![0; BLOCK_CELLS * word_count], vec![0; BLOCK_CELLS * field_count]);
        for (word_index, column) in self.key_differences.iter().enumerate() {
            let mut word = self.first_key[word_index];
            for (key, difference) in keys.chunks_exact_mut(word_count).zip(unpack_column(column)) {
                word = word.wrapping_add_signed(difference);
                key[word_index] = word;
            }
        }
        for (field_index, column) in self.fields.iter().enumerate() {
            for (cell, field) in fields.chunks_exact_mut(field_count).zip(unpack_column(column)) {
                cell[field_index] = field;
            }
        }
        CellRun { format, field_count, keys, fields }
    }
}

fn pack_column(get_value: impl Fn(usize) -> i64) -> Planes {
    Planes::from_words(&(0..BLOCK_CELLS).map(get_value).map(encode_zigzag).collect::<Vec<_>>())
}

fn unpack_column(column: &Planes) -> impl Iterator<Item = i64> {
    let mut words = vec![0u64; BLOCK_CELLS];
    column.insert_numbers(&mut words, 0, 0);
    words.into_iter().map(decode_zigzag)
}

fn count_singletons(fields: &[i64], field_count: usize) -> usize {
    fields.iter().step_by(field_count).filter(|&&count| count == 1).count()
}
