//! Order-preserving maps between the values of one column and small integers (ranks).
//!
//! NULL has rank 0, and the other values have ranks from 1 on.

use vfq_core::value::Value;

/// The most values of a [`Dictionary::Range`].
pub const MAX_RANGE_LENGTH: u64 = 1 << 30;
/// The keys in one node of a search tree, which fill two cache lines.
const NODE_KEYS: usize = 16;

/// The non-NULL values of a column, in ascending order.
pub enum Dictionary {
    /// The `length` integers from `min` on, whether or not a row has them.
    Range { min: i64, length: u32 },
    /// Texts of at most 8 bytes.
    ShortTexts(ShortTexts),
    /// Longer texts, or integers that are too far apart for a range.
    Values(Box<[Value]>),
}

/// A static search tree of texts, each a big-endian integer that is padded with zero bytes.
pub struct ShortTexts {
    /// The levels, from the leaves to the root. An inner node has the last key of each child.
    /// Every level ends with at least one `u64::MAX`, which is above every text.
    nodes: Box<[Node]>,
    /// The index of the first node of each level, from the root to the leaves.
    level_starts: smallvec::SmallVec<[u32; 6]>,
    length: u32,
}

#[derive(Clone, Copy)]
#[repr(align(64))]
struct Node([u64; NODE_KEYS]);

impl Dictionary {
    /// Creates the dictionary of the strictly ascending, non-NULL `values`.
    pub fn from_values(values: Vec<Value>) -> Self {
        let pack_value =
            |value: &Value| value.as_text().filter(|text| text.len() <= 8).map(pack_text);
        match values.iter().map(pack_value).collect() {
            Some(keys) => Self::ShortTexts(ShortTexts::new(keys)),
            None => Self::Values(values.into()),
        }
    }

    /// Returns the number of ranks, that of NULL included.
    pub fn rank_count(&self) -> u32 {
        1 + match self {
            Self::Range { length, .. } | Self::ShortTexts(ShortTexts { length, .. }) => *length,
            Self::Values(values) => values.len() as u32,
        }
    }

    /// Returns the value of `rank`.
    pub fn get_value(&self, rank: u32) -> Value {
        match self {
            _ if rank == 0 => Value::Null,
            Self::Range { min, .. } => Value::Integer(min + i64::from(rank) - 1),
            Self::ShortTexts(texts) => {
                let bytes = texts.get_key(rank).to_be_bytes();
                str::from_utf8(&bytes).expect("the key is a text").trim_end_matches('\0').into()
            }
            Self::Values(values) => values[rank as usize - 1].clone(),
        }
    }

    /// Returns the number of ranks whose values are below `boundary`, which can be of any type.
    #[inline(always)]
    pub fn find_rank(&self, boundary: &Value) -> u32 {
        match (self, boundary) {
            (_, Value::Null) => 0,
            (Self::Range { min, length }, Value::Integer(integer)) => {
                1 + integer.saturating_sub(*min).clamp(0, i64::from(*length)) as u32
            }
            (Self::Range { length, .. }, Value::Text(_)) => 1 + length,
            (Self::ShortTexts(_), Value::Integer(_)) => 1,
            (Self::ShortTexts(texts), Value::Text(text)) => {
                // A value has no zero byte, so such a boundary is above the value with its key.
                let is_above_key = text.len() > 8 || text.ends_with('\0');
                1 + texts.count_keys_below(pack_text(text) + u64::from(is_above_key))
            }
            (Self::Values(values), _) => {
                1 + values.partition_point(|value| value < boundary) as u32
            }
        }
    }

    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Range { .. } => 0,
            Self::ShortTexts(texts) => size_of_val(&*texts.nodes),
            Self::Values(values) => size_of_val(&**values),
        }
    }
}

impl ShortTexts {
    fn new(mut keys: Vec<u64>) -> Self {
        let (length, mut nodes, mut level_starts) = (keys.len() as u32, Vec::new(), Vec::new());
        while level_starts.is_empty() || keys.len() > 1 {
            level_starts.push(nodes.len() as u32);
            keys.resize((keys.len() + 1).next_multiple_of(NODE_KEYS), u64::MAX);
            let level = keys.as_chunks().0;
            nodes.extend(level.iter().copied().map(Node));
            keys = level.iter().map(|node| node[NODE_KEYS - 1]).collect();
        }
        Self { nodes: nodes.into(), level_starts: level_starts.into_iter().rev().collect(), length }
    }

    /// Returns the padded text of `rank`. That of NULL is empty.
    #[inline(always)]
    pub fn get_key(&self, rank: u32) -> u64 {
        let Some(index) = (rank as usize).checked_sub(1) else { return 0 };
        self.nodes[index / NODE_KEYS].0[index % NODE_KEYS]
    }

    /// It has no branch on a key, so the cache misses of consecutive searches overlap.
    #[inline(always)]
    fn count_keys_below(&self, limit: u64) -> u32 {
        let mut index = 0;
        for level_start in &self.level_starts {
            let Node(keys) = &self.nodes[(level_start + index) as usize];
            let count = keys.iter().map(|&key| u32::from(key < limit)).sum::<u32>();
            index = index * NODE_KEYS as u32 + count;
        }
        index
    }
}

/// Returns the first 8 bytes of `text`. The result is below `u64::MAX - 1`, as UTF-8 lacks 0xff.
#[inline(always)]
pub fn pack_text(text: &str) -> u64 {
    let bytes = &text.as_bytes()[..text.len().min(8)];
    match (bytes.first_chunk(), bytes.last_chunk()) {
        (Some(&first), Some(&last)) => {
            let [first, last] = [first, last].map(|half| u64::from(u32::from_be_bytes(half)));
            first << 32 | last << (64 - 8 * bytes.len())
        }
        _ => bytes.iter().rev().fold(0, |key, &byte| key >> 8 | u64::from(byte) << 56),
    }
}
