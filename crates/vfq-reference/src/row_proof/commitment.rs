//! Keys, chunks and segments: `docs/row-proofs.md`, "Commitment".

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Context, Result, ensure};
use curve25519_dalek::Scalar;
use serde::{Deserialize, Serialize};

use super::relation::{CHUNK_SIZE, GROUP_SIZE};
use crate::encoding::{Hash, encode, hash_encoded};
use crate::model::*;

/// The least and the greatest prefix of the diagnosis keys, and of the drug keys.
type Bounds = [[u64; 2]; 2];
const FULL_BOUNDS: Bounds = [[0, (1 << 21) - 1], [0, (1 << 35) - 1]];

/// The columns that the scans read, by attribute.
pub type Columns<'a> = BTreeMap<usize, Column<'a>>;

pub struct Column<'a> {
    attribute: usize,
    pub value_type: &'a Type,
    pub group: usize,
    /// The first slot within `group`.
    pub slot: usize,
    pub word_count: usize,
    pub max_word: u64,
    /// The least key of each piece, strictly ascending from 0.
    pub piece_starts: Vec<Key>,
}

/// A chunk that a proof opens.
pub struct Chunk {
    pub row_count: usize,
    pub bounds: Bounds,
    /// The encoded commitment to the page of each opened group.
    pub pages: BTreeMap<usize, [u8; 32]>,
}

#[derive(Serialize, Deserialize)]
pub struct PrunedTree {
    pub row_count: u64,
    pub column_groups: Vec<u32>,
    other_roots: Vec<Hash>,
    items: Vec<([BoundsChange; 2], ItemContent)>,
}

type BoundsChange = Option<(i64, u64)>;

#[derive(Serialize, Deserialize)]
enum ItemContent {
    Chunk(Vec<[u8; 32]>),
    Omitted { chunk_count: u32, digests: Vec<Hash> },
}

/// A node's digest in the tree of each opened group, and its bounds.
type Node = (Vec<Hash>, Bounds);

pub fn hash_value(name: &str, value: &impl Serialize) -> Hash {
    hash_encoded(&format!("vfq/row-proof/{name}/v1"), &encode(value))
}

/// Returns the columns of `scans`, each in one piece.
pub fn list_columns<'a>(schema: &'a [Type], scans: &[&RowScan]) -> Columns<'a> {
    let (mut columns, mut group, mut slot) = (Columns::new(), 0, 0);
    for (attribute, value_type) in schema.iter().enumerate() {
        let (word_count, max_word) = match *value_type {
            Type::Code(_, max_length) => (usize::from(max_length).div_ceil(8), (1 << 56) - 1),
            Type::Category(None) => (8, u64::MAX),
            _ => (1, value_type.get_domain().get_max_number()),
        };
        if slot + word_count > GROUP_SIZE {
            (group, slot) = (group + 1, 0);
        }
        let is_read_by = |scan: &&RowScan| {
            scan.measures.contains(&attribute)
                || scan.groups.iter().any(|group| group.0 == attribute)
                || scan.filter.list_sets().iter().any(|set| set.0 == attribute)
        };
        if scans.iter().any(is_read_by) {
            let piece_starts = vec![vec![0; word_count]];
            let column =
                Column { attribute, value_type, group, slot, word_count, max_word, piece_starts };
            columns.insert(attribute, column);
        }
        slot += word_count;
    }
    columns
}

impl Column<'_> {
    /// Returns the first slot, numbered across all groups.
    pub fn get_table_slot(&self) -> usize {
        self.group * GROUP_SIZE + self.slot
    }

    /// Returns the least and the greatest key within `bounds`, if the column has bounds.
    pub fn get_bounded_range(&self, bounds: &Bounds) -> Option<[Key; 2]> {
        let ([least, greatest], shift) = match self.attribute {
            1 => (bounds[0], 35),
            2 => (bounds[1], 21),
            _ => return None,
        };
        Some([vec![least << shift], vec![((greatest + 1) << shift) - 1]])
    }

    /// Returns the key of the least admitted value at or above `boundary`.
    pub fn find_threshold(&self, boundary: &Value) -> Option<Key> {
        let domain = self.value_type.get_domain();
        let Domain::Texts(max_length) = domain else {
            return Some(vec![domain.find_number(|value| value >= *boundary)?]);
        };
        let find_text = |least| self.find_admitted_text(String::new(), least, max_length.into());
        let text = match boundary {
            Value::Null => String::new(),
            Value::Integer(_) => find_text("")?,
            Value::Text(text) => find_text(str::from_utf8(text).ok()?)?,
        };
        let (mut bytes, width) = (text.into_bytes(), self.max_word.count_ones() / 8);
        bytes.resize(8 * self.word_count, 0);
        let append_byte = |word, &byte| word << width | u64::from(byte);
        Some(bytes.chunks(8).map(|bytes| bytes.iter().fold(0, append_byte)).collect())
    }

    pub fn encode_set(&self, boundaries: &[Value]) -> KeySet {
        KeySet::new(boundaries.iter().filter_map(|boundary| self.find_threshold(boundary)))
    }

    /// Returns 1 for each piece in the set and 0 for the others, or the reverse if `is_negated`.
    pub fn list_indicators(&self, boundaries: &[Value], is_negated: bool) -> Vec<Scalar> {
        let set = self.encode_set(boundaries);
        let is_selected = |start| set.test_range(start, start) != Some(is_negated);
        self.piece_starts.iter().map(|start| u8::from(is_selected(start)).into()).collect()
    }

    /// Returns the keys that the monotonic `partition` maps to `value`.
    pub fn find_preimage(&self, partition: &Partition, value: &Value) -> KeySet {
        let domain = self.value_type.get_domain();
        if !matches!(domain, Domain::Texts(_)) {
            let start = domain.find_number(|raw| partition.map_value(&raw) >= *value);
            let end = domain.find_number(|raw| partition.map_value(&raw) > *value);
            return KeySet::new(start.into_iter().chain(end).map(|number| vec![number]));
        }
        // The byte 0 is below every character of a text, and 0x7f is above those of a code.
        let end = match (value, partition) {
            (Value::Text(text), &Partition::Level(Level::Prefix(length)))
                if text.len() == usize::from(length) =>
            {
                Value::Text([text, &[0x7f][..]].concat())
            }
            (Value::Text(text), _) => Value::Text([text, &[0][..]].concat()),
            _ => Value::Text(Vec::new()),
        };
        self.encode_set(&[value.clone(), end])
    }

    /// Returns the least admitted text that is `prefix` followed by at least `rest`.
    fn find_admitted_text(&self, prefix: String, rest: &str, max_length: usize) -> Option<String> {
        let is_icd10 = matches!(self.value_type, Type::Code(CodeSystem::Icd10, _));
        let lacks_dot = is_icd10 && prefix.len() > 3 && !prefix.contains('.');
        if rest.is_empty() && !prefix.is_empty() && !lacks_dot {
            return Some(prefix);
        }
        let (last, has_lowercase) = match self.value_type {
            Type::Code(system, _) => ('~', matches!(system, CodeSystem::Plain)),
            _ => (char::MAX, true),
        };
        (rest.chars().next().unwrap_or('\0')..=last)
            .take_while(|next| prefix.len() + next.len_utf8() <= max_length)
            .filter(|next| !next.is_control() && (has_lowercase || !next.is_ascii_lowercase()))
            .find_map(|next| {
                let rest = rest.strip_prefix(next).unwrap_or("");
                self.find_admitted_text(format!("{prefix}{next}"), rest, max_length)
            })
    }
}

impl PrunedTree {
    /// Returns the segment's digest, and appends its opened chunks to `chunks`.
    pub fn open_segment(
        &self,
        columns: &Columns,
        scans: &[&RowScan],
        chunks: &mut Vec<Chunk>,
    ) -> Result<Hash> {
        let row_count = self.row_count as usize;
        ensure!((1..=1 << 22).contains(&self.row_count), "a segment has {row_count} rows");
        let groups = Vec::from_iter(self.column_groups.iter().map(|&group| group as usize));
        let is_ascending = groups.is_sorted_by(|left, right| left < right);
        ensure!(groups.first() == Some(&0) && is_ascending, "invalid column_groups {groups:?}");
        let mut opened = groups.clone();
        opened.retain(|&group| group == 0 || columns.values().any(|column| column.group == group));
        ensure!(opened.len() + self.other_roots.len() == groups.len(), "invalid other_roots");

        let can_contain = |bounds: &Bounds, column: &Column, boundaries: &[Value]| {
            let (set, null) = (column.encode_set(boundaries), &column.piece_starts[0]);
            match column.get_bounded_range(bounds) {
                Some([first, last]) => set.test_range(&first, &last) != Some(false),
                None => groups.contains(&column.group) || set.test_range(null, null) == Some(true),
            }
        };
        let (mut nodes, mut bounds, mut first_row) = (VecDeque::new(), FULL_BOUNDS, 0);
        for (changes, content) in &self.items {
            bounds = change_bounds(bounds, changes).context("a bound is out of range")?;
            ensure!(row_count >= 16_384 || bounds == FULL_BOUNDS, "a small segment has bounds");
            ensure!(first_row < row_count, "a segment has a surplus item");
            let (chunk_count, digests) = match content {
                ItemContent::Chunk(commitments) => {
                    let pages = opened.iter().copied().zip(commitments.clone()).collect();
                    let row_count = CHUNK_SIZE.min(row_count - first_row);
                    chunks.push(Chunk { row_count, bounds, pages });
                    (1, commitments.iter().map(|point| hash_value("chunk", point)).collect())
                }
                ItemContent::Omitted { chunk_count, digests } => {
                    let test = |id, set: &[Value]| Some(can_contain(&bounds, &columns[&id], set));
                    let is_false = |scan: &&RowScan| scan.filter.evaluate(&test) == Some(false);
                    ensure!(scans.iter().all(is_false), "a filter can select an omitted chunk");
                    (*chunk_count as usize, digests.clone())
                }
            };
            ensure!(digests.len() == opened.len(), "an item lacks one element for each group");
            nodes.push_back((chunk_count, (digests, bounds)));
            first_row += chunk_count * CHUNK_SIZE;
        }

        let root = assemble_subtree(row_count.div_ceil(CHUNK_SIZE), &mut nodes);
        let (digests, bounds) = root.context("the items are not subtrees of the segment")?;
        let mut roots = [self.other_roots.iter(), digests.iter()];
        let take_root = |group| roots[usize::from(opened.contains(group))].next();
        Ok(hash_value("segment", &(Vec::from_iter(groups.iter().filter_map(take_root)), bounds)))
    }
}

fn change_bounds(mut bounds: Bounds, changes: &[BoundsChange; 2]) -> Option<Bounds> {
    for ((pair, change), [_, max]) in bounds.iter_mut().zip(changes).zip(FULL_BOUNDS) {
        if let Some((offset, width)) = *change {
            let least = pair[1].checked_add_signed(offset)?;
            *pair = [least, least.checked_add(width).filter(|&greatest| greatest <= max)?];
        }
    }
    Some(bounds)
}

/// Consumes the leading `nodes`, each with its number of chunks, that cover `chunk_count` chunks.
fn assemble_subtree(chunk_count: usize, nodes: &mut VecDeque<(usize, Node)>) -> Option<Node> {
    if let Some((_, node)) = nodes.pop_front_if(|(count, _)| *count == chunk_count) {
        return Some(node);
    }
    let left_count = 1 << (chunk_count - 1).checked_ilog2()?;
    let (left_digests, left) = assemble_subtree(left_count, nodes)?;
    let (right_digests, right) = assemble_subtree(chunk_count - left_count, nodes)?;
    let pairs = left_digests.iter().zip(&right_digests);
    let digests = pairs.map(|pair| hash_value("node", &(pair, left, right))).collect();
    let join = |left: [u64; 2], right: [u64; 2]| [left[0].min(right[0]), left[1].max(right[1])];
    Some((digests, [join(left[0], right[0]), join(left[1], right[1])]))
}
