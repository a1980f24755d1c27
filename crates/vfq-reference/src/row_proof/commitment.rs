//! "Segments": the pruned Merkle trees over the committed chunks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::{Context, Result, ensure};
use curve25519_dalek::RistrettoPoint;
use serde::{Deserialize, Serialize};
use vfq_sql::model::{RowScan, Value, ValueSet};

use super::argument::decode_point;
use super::columns::{Bounds, Column, Columns, DATE, DIAGNOSIS, DRUG, Key, MARK};
use super::{CHUNK_ROWS, hash_named};
use crate::hashing::Hash;

const MAX_SEGMENT_ROWS: usize = 1 << 22;
const MIN_SORTED_ROWS: usize = 16_384;
pub const FULL_BOUNDS: Bounds = [[0, (1 << 21) - 1], [0, (1 << 35) - 1], [0, 285]];

pub struct Chunk {
    pub is_retraction: bool,
    pub row_count: usize,
    pub bounds: Bounds,
    /// The commitment of each opened group. A group that the segment does not list has none.
    pub pages: BTreeMap<usize, RistrettoPoint>,
}

#[derive(Serialize, Deserialize)]
pub struct PrunedTree {
    pub row_count: usize,
    pub column_groups: Vec<u32>,
    other_roots: Vec<Hash>,
    items: Vec<(BoundsChanges, ItemContent)>,
}

/// An offset and a width for each attribute whose bounds differ from the previous item's.
type BoundsChanges = [Option<(i64, u64)>; 3];

#[derive(Serialize, Deserialize)]
enum ItemContent {
    Chunk(Vec<[u8; 32]>),
    Omitted { chunk_count: u32, digests: Vec<Hash> },
}

struct Subtree {
    chunk_count: usize,
    bounds: Bounds,
    /// One for each opened group.
    digests: Vec<Hash>,
}

impl Chunk {
    /// Returns the first and the last key that a row can have in `column`.
    pub fn find_key_range(&self, column: &Column) -> (Key, Key) {
        match (column.attribute, self.is_retraction) {
            (MARK, false) => (vec![0], vec![1]),
            (MARK, true) => (vec![2], vec![3]),
            _ => column.find_key_range(self.bounds),
        }
    }
}

impl PrunedTree {
    /// Returns the digest of the segment, and its opened chunks.
    pub fn open(
        &self,
        scans: &[&RowScan],
        columns: &Columns,
        read_groups: &BTreeSet<usize>,
        is_retraction: bool,
    ) -> Result<(Hash, Vec<Chunk>)> {
        let row_count = self.row_count;
        ensure!((1..=MAX_SEGMENT_ROWS).contains(&row_count), "a segment has {row_count} rows");
        let groups = Vec::from_iter(self.column_groups.iter().map(|&group| group as usize));
        ensure!(groups.starts_with(&[0]) && groups.is_sorted_by(usize::lt), "invalid groups");
        let is_opened = |&group: &usize| group == 0 || read_groups.contains(&group);
        let (opened, others): (Vec<_>, Vec<_>) = groups.into_iter().partition(is_opened);
        ensure!(self.other_roots.len() == others.len(), "expected {} other roots", others.len());

        let (mut items, mut chunks) = (VecDeque::new(), Vec::new());
        let (mut bounds, mut remaining_rows) = (FULL_BOUNDS, row_count);
        for (changes, content) in &self.items {
            bounds = apply_changes(bounds, changes).context("a chunk's bounds are out of range")?;
            ensure!(row_count >= MIN_SORTED_ROWS || bounds == FULL_BOUNDS, "unexpected bounds");
            let (chunk_count, digests) = match content {
                ItemContent::Chunk(points) => {
                    let pages: Result<Vec<_>> = points.iter().copied().map(decode_point).collect();
                    let pages = opened.iter().copied().zip(pages?).collect();
                    chunks.push(Chunk {
                        is_retraction,
                        row_count: remaining_rows.min(CHUNK_ROWS),
                        bounds,
                        pages,
                    });
                    (1, points.iter().map(|point| hash_named("chunk", point)).collect())
                }
                ItemContent::Omitted { chunk_count, digests } => {
                    let can_match = |id, set: &ValueSet| self.can_match(&columns[&id], set, bounds);
                    let is_needed = scans.iter().any(|scan| scan.filter.evaluate(&can_match));
                    ensure!(!is_needed, "a scan can select rows of an omitted chunk");
                    (*chunk_count as usize, digests.clone())
                }
            };
            ensure!(digests.len() == opened.len(), "an item needs each opened group");
            remaining_rows = remaining_rows.saturating_sub(chunk_count * CHUNK_ROWS);
            items.push_back(Subtree { chunk_count, bounds, digests });
        }

        check_overlaps(&chunks, row_count.div_ceil(CHUNK_ROWS))?;
        let root = join_items(&mut items, row_count.div_ceil(CHUNK_ROWS))?;
        ensure!(items.is_empty(), "a chunk tree has a surplus item");
        let mut roots = BTreeMap::from_iter(others.iter().zip(&self.other_roots));
        roots.extend(opened.iter().zip(&root.digests));
        Ok((hash_named("segment", (Vec::from_iter(roots.values()), root.bounds)), chunks))
    }

    /// Returns whether a row of this segment within `bounds` can have a value in `set`.
    fn can_match(&self, column: &Column, set: &ValueSet, bounds: Bounds) -> bool {
        if ![DIAGNOSIS, DRUG, DATE].contains(&column.attribute) {
            let is_listed = self.column_groups.contains(&(column.group as u32));
            return is_listed || set.contains(&Value::Null);
        }
        let (first, last) = column.find_key_range(bounds);
        let thresholds = column.list_thresholds(set);
        let count_below = |key| thresholds.iter().filter(|&threshold| threshold <= key).count();
        count_below(&first) % 2 == 1 || count_below(&first) != count_below(&last)
    }
}

/// If some prefix is in too many ranges, so is the least prefix of one of them.
fn check_overlaps(chunks: &[Chunk], chunk_count: usize) -> Result<()> {
    for (index, max_count) in [9, 3 * (chunk_count / 2).isqrt() + 18, 4].into_iter().enumerate() {
        let mut greatest_prefixes = Vec::new();
        for [least, greatest] in BTreeSet::from_iter(chunks.iter().map(|chunk| chunk.bounds[index]))
        {
            greatest_prefixes.retain(|&other| other >= least);
            greatest_prefixes.push(greatest);
            ensure!(greatest_prefixes.len() <= max_count, "too many bounds contain prefix {least}");
        }
    }
    Ok(())
}

fn apply_changes(mut bounds: Bounds, changes: &BoundsChanges) -> Option<Bounds> {
    for (index, change) in changes.iter().enumerate() {
        if let Some((offset, width)) = *change {
            let least = bounds[index][1].checked_add_signed(offset)?;
            let greatest = least.checked_add(width).filter(|&sum| sum <= FULL_BOUNDS[index][1])?;
            bounds[index] = [least, greatest];
        }
    }
    Some(bounds)
}

/// Takes the items that form the next subtree of `chunk_count` chunks.
fn join_items(items: &mut VecDeque<Subtree>, chunk_count: usize) -> Result<Subtree> {
    if chunk_count == 1 || items.front().is_some_and(|item| item.chunk_count == chunk_count) {
        let item = items.pop_front().filter(|item| item.chunk_count == chunk_count);
        return item.context("the items do not form a chunk tree");
    }
    let left = join_items(items, chunk_count.next_power_of_two() / 2)?;
    let right = join_items(items, chunk_count - left.chunk_count)?;
    let pairs = left.digests.iter().zip(&right.digests);
    let digests = pairs.map(|pair| hash_named("node", (pair, left.bounds, right.bounds))).collect();
    let bounds = [0, 1, 2].map(|index| {
        let (left, right) = (left.bounds[index], right.bounds[index]);
        [left[0].min(right[0]), left[1].max(right[1])]
    });
    Ok(Subtree { chunk_count, bounds, digests })
}
