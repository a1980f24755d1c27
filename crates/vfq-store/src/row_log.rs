//! The row log: an RFC 6962 tree with one salted leaf for each row.
//!
//! A leaf is the BLAKE3 hash, keyed with the owner's secret, of the row's little-endian 32-bit
//! index and its non-NULL fields by ascending attribute, padded with zeros to whole blocks. A field
//! is `attribute + 1` as a varint, then either a text's length and bytes, or `0x80 + n` and the `n`
//! significant little-endian bytes of a zigzag-encoded integer.
//!
//! NULL has no encoding, so a leaf does not change when attributes are added. No field starts with
//! a zero byte, so the padding is unambiguous.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vfq_core::batch_hash::{BLOCK_BYTES, HashKey, compute_padded_size};
use vfq_core::encoding::encode;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{AttributeId, NetworkId, OwnerId};
use vfq_core::keys::SecretKey;
use vfq_core::merkle::{self, Blake3Hasher, MerkleError, NodeReader, TreeHasher};
use vfq_core::schema::{MAX_MAGNITUDE, MAX_ROW_COUNT};
use vfq_replica::MAX_ATTRIBUTES;
use vfq_rows::{Column, NULL_INTEGER, RowBatch};

/// The number of rows that are encoded together, so that they stay in the first-level cache.
const CHUNK_ROWS: usize = 128;
/// The number of leaves that are reduced together. Only the top levels leave SIMD lanes unused.
const SUBTREE_LEAVES: usize = 2048;
const ROW_INDEX_BYTES: usize = size_of::<u32>();
/// A field of at most this size is written with one store.
const WORD_BYTES: usize = size_of::<u128>();

const _: () = assert!(MAX_ROW_COUNT <= u32::MAX as u64);
// An integer's field has at most 3 bytes of attribute, 1 of length and 5 of value.
const _: () = assert!(MAX_ATTRIBUTES < 1 << 21 && MAX_MAGNITUDE < 1 << 39);

/// The hashes of consecutive rows, as the roots of their maximal complete subtrees.
///
/// Adjacent ranges concatenate, so the log can be extended and proved without the rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowLogRange {
    rows: Range<u64>,
    /// The level and the root of each subtree, in row order.
    subtrees: Vec<(u8, Hash)>,
}

impl RowLogRange {
    /// Returns the range without rows that starts at `first_row`.
    pub fn empty(first_row: u64) -> Self {
        Self { rows: first_row..first_row, subtrees: Vec::new() }
    }

    /// Returns the indexes of the rows.
    pub fn rows(&self) -> Range<u64> {
        self.rows.clone()
    }

    /// Returns the root of the log. The range must start at row 0.
    pub fn root(&self) -> Hash {
        merkle::compute_root(&Subtrees(&self.subtrees), self.rows.end)
            .expect("the range is a prefix")
    }

    /// Proves that this range, which must start at row 0, is a prefix of itself plus `appended`.
    pub fn prove_extension(&self, appended: &Self) -> Vec<Hash> {
        let subtrees = [&self.subtrees[..], &appended.subtrees].concat();
        merkle::prove_consistency(&Subtrees(&subtrees), self.rows.end, appended.rows.end)
            .expect("the ranges are adjacent and form a prefix")
    }

    /// Appends `other`, which must start where this range ends.
    pub fn append(&mut self, other: &Self) {
        assert_eq!(self.rows.end, other.rows.start, "row log ranges are not adjacent");
        other.subtrees.iter().for_each(|&(level, root)| self.push_subtree(level, root));
    }

    /// Hashes and appends the rows of a validated `batch`.
    pub fn append_batch(&mut self, hasher: &RowHasher, batch: &RowBatch) {
        self.push_leaves(&hasher.hash_leaves(self.rows.end, batch));
    }

    pub(crate) fn push_leaves(&mut self, mut leaves: &[Hash]) {
        while !leaves.is_empty() {
            let level =
                self.rows.end.trailing_zeros().min(leaves.len().min(SUBTREE_LEAVES).ilog2());
            let (subtree_leaves, remainder) = leaves.split_at(1 << level);
            self.push_subtree(level as u8, hash_subtree(subtree_leaves));
            leaves = remainder;
        }
    }

    fn push_subtree(&mut self, mut level: u8, mut root: Hash) {
        self.rows.end += 1 << level;
        while self.rows.end.trailing_zeros() > u32::from(level)
            && let Some((_, left)) = self.subtrees.pop_if(|(left_level, _)| *left_level == level)
        {
            root = Blake3Hasher::hash_children(&left, &root);
            level += 1;
        }
        self.subtrees.push((level, root));
    }
}

/// The secret that salts one owner's leaves.
#[derive(Clone, Copy)]
pub struct RowHasher(HashKey);

impl RowHasher {
    /// Derives the secret from `key`.
    pub fn new(key: &SecretKey, network: NetworkId, owner: OwnerId) -> Self {
        let key_material = encode(&(key.to_seed(), network, owner));
        Self(HashKey(blake3::derive_key("vfq/row-log-salt/v1", &key_material)))
    }

    /// Returns the leaves of a validated `batch` whose first row has the index `first_row`.
    pub(crate) fn hash_leaves(&self, first_row: u64, batch: &RowBatch) -> Vec<Hash> {
        let mut leaves = Vec::with_capacity(batch.row_count);
        let get_index = |offset| (first_row + offset as u64) as u32;
        RowEncoder::new(batch).hash_batch(&self.0, get_index, |hashes| leaves.extend(hashes));
        leaves
    }

    /// Returns a keyed hash of the values of each row of a validated `batch`. Key entries store it.
    pub(crate) fn hash_values(&self, batch: &RowBatch) -> Vec<u128> {
        let key = HashKey(blake3::derive_key("vfq/row-values/v1", &self.0.0));
        let mut values = Vec::with_capacity(batch.row_count);
        let truncate =
            |hash: Hash| u128::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer"));
        RowEncoder::new(batch).hash_batch(
            &key,
            |_| 0,
            |hashes| values.extend(hashes.into_iter().map(truncate)),
        );
        values
    }

    /// Returns a hash of `value` with which only a holder of the secret can test a guess.
    pub(crate) fn hash_secretly(&self, domain: &str, value: &impl Serialize) -> Hash {
        Hash(blake3::keyed_hash(&blake3::derive_key(domain, &self.0.0), &encode(value)).into())
    }

    /// Derives the secret with which a command hashes the keys of records.
    pub fn derive_source_key(&self) -> [u8; 16] {
        let key = blake3::derive_key("vfq/source-fingerprint-key/v1", &self.0.0);
        *key.first_chunk().expect("a derived key has 32 bytes")
    }

    /// Returns a value that identifies the secret without revealing it.
    pub fn fingerprint(&self) -> u64 {
        let digest = hash_value("vfq/row-log-fingerprint/v1", &self.0.0);
        u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

/// Encodes rows column by column, each row into its own slot of `stride` bytes.
struct RowEncoder<'a> {
    row_count: usize,
    columns: Vec<ColumnEncoder<'a>>,
    stride: usize,
    slots: Vec<u8>,
    lengths: Vec<usize>,
}

impl<'a> RowEncoder<'a> {
    fn new(batch: &'a RowBatch) -> Self {
        let columns: Vec<_> =
            batch.columns.iter().map(|(&id, column)| ColumnEncoder::new(id, column)).collect();
        let field_bytes: usize = columns.iter().map(ColumnEncoder::max_field_bytes).sum();
        let stride = compute_padded_size(ROW_INDEX_BYTES + field_bytes) + WORD_BYTES;
        Self { row_count: batch.row_count, columns, stride, slots: Vec::new(), lengths: Vec::new() }
    }

    /// Passes the hashes of all rows to `visit`, in order. `get_index` maps a row's offset.
    fn hash_batch(
        mut self,
        key: &HashKey,
        get_index: impl Fn(usize) -> u32,
        mut visit: impl FnMut(Vec<Hash>),
    ) {
        for start in (0..self.row_count).step_by(CHUNK_ROWS) {
            self.encode_rows(start..self.row_count.min(start + CHUNK_ROWS), &get_index);
            visit(self.hash_rows(key));
        }
    }

    fn encode_rows(&mut self, rows: Range<usize>, get_index: impl Fn(usize) -> u32) {
        self.slots.clear();
        self.slots.resize(rows.len() * self.stride, 0);
        self.lengths.clear();
        self.lengths.resize(rows.len(), ROW_INDEX_BYTES);
        for (slot, offset) in self.slots.chunks_exact_mut(self.stride).zip(rows.clone()) {
            slot[..ROW_INDEX_BYTES].copy_from_slice(&get_index(offset).to_le_bytes());
        }
        for column in &self.columns {
            let outputs = self.slots.chunks_exact_mut(self.stride).zip(&mut self.lengths);
            column.append_fields(rows.clone(), outputs);
        }
    }

    /// Rows of equal padded size are hashed together. Usually that is all of them.
    fn hash_rows(&self, key: &HashKey) -> Vec<Hash> {
        let mut leaves = vec![Hash::ZERO; self.lengths.len()];
        let max_size = compute_padded_size(self.lengths.iter().copied().max().unwrap_or(0));
        for size in (BLOCK_BYTES..=max_size).step_by(BLOCK_BYTES) {
            let indexes =
                (0..leaves.len()).filter(|&index| compute_padded_size(self.lengths[index]) == size);
            let mut inputs = Vec::with_capacity(leaves.len() * size);
            for index in indexes.clone() {
                inputs.extend_from_slice(&self.slots[index * self.stride..][..size]);
            }
            let mut hashes = Vec::with_capacity(leaves.len());
            key.hash_many(&inputs, size, &mut hashes);
            indexes.zip(hashes).for_each(|(index, hash)| leaves[index] = hash);
        }
        leaves
    }
}

enum ColumnEncoder<'a> {
    Integers {
        tag: Vec<u8>,
        values: &'a [i64],
    },
    /// `spans` locates, in `fields`, the field of each dictionary entry that a row uses. At least
    /// `WORD_BYTES` zeros follow each field, and the empty field of NULL.
    Texts {
        fields: Vec<u8>,
        spans: Vec<(u32, u32)>,
        indexes: &'a [u32],
    },
}

impl<'a> ColumnEncoder<'a> {
    fn new(attribute: AttributeId, column: &'a Column) -> Self {
        let tag = encode(&(attribute.0 + 1));
        let (dictionary, indexes) = match column {
            Column::Integers(values) => return Self::Integers { tag, values },
            Column::Texts { dictionary, indexes } => (dictionary, indexes),
        };
        let mut is_used = vec![false; dictionary.len()];
        indexes.iter().for_each(|&index| is_used[index as usize] = true);
        let (mut fields, mut spans) = (vec![0; WORD_BYTES], vec![(0, 0); dictionary.len()]);
        for index in (0..dictionary.len()).filter(|&index| is_used[index]) {
            if let Some(text) = dictionary[index].as_text() {
                spans[index] = (fields.len() as u32, (tag.len() + 1 + text.len()) as u32);
                for part in [&tag, &[text.len() as u8][..], text.as_bytes(), &[0; WORD_BYTES]] {
                    fields.extend_from_slice(part);
                }
            }
        }
        Self::Texts { fields, spans, indexes }
    }

    fn max_field_bytes(&self) -> usize {
        match self {
            Self::Integers { tag, .. } => tag.len() + 6,
            Self::Texts { spans, .. } => {
                spans.iter().map(|span| span.1).max().unwrap_or(0) as usize
            }
        }
    }

    /// Each field is written as a zero-padded word, which avoids a branch on its length or on NULL.
    fn append_fields<'b>(
        &self,
        rows: Range<usize>,
        outputs: impl Iterator<Item = (&'b mut [u8], &'b mut usize)>,
    ) {
        match self {
            Self::Integers { tag, values } => {
                let tag_word = tag.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
                for ((slot, length), &value) in outputs.zip(&values[rows]) {
                    let mask = u64::from(value != NULL_INTEGER).wrapping_neg();
                    let zigzag = ((value << 1) ^ (value >> 63)) as u64;
                    let byte_count = u64::from((zigzag << 8 | 1).ilog2() / 8);
                    let word = zigzag << 8 | 0x80 | byte_count;
                    slot[*length..][..8].copy_from_slice(&(tag_word & mask).to_le_bytes());
                    slot[*length + tag.len()..][..8].copy_from_slice(&(word & mask).to_le_bytes());
                    *length += (tag.len() + 1 + byte_count as usize) & mask as usize;
                }
            }
            Self::Texts { fields, spans, indexes } => {
                for ((slot, length), &index) in outputs.zip(&indexes[rows]) {
                    let (offset, size) = spans[index as usize];
                    let (field, size) = (&fields[offset as usize..], size as usize);
                    slot[*length..][..WORD_BYTES].copy_from_slice(&field[..WORD_BYTES]);
                    if size > WORD_BYTES {
                        slot[*length..][..size].copy_from_slice(&field[..size]);
                    }
                    *length += size;
                }
            }
        }
    }
}

/// Returns the root of the complete subtree with `leaves`, whose count is a power of two.
fn hash_subtree(leaves: &[Hash]) -> Hash {
    let mut nodes: Vec<[u8; 32]> = leaves.iter().map(|leaf| leaf.0).collect();
    let mut parents = Vec::with_capacity(nodes.len() / 2);
    while nodes.len() > 1 {
        HashKey(Blake3Hasher::NODE_KEY).hash_many(nodes.as_flattened(), BLOCK_BYTES, &mut parents);
        nodes.clear();
        nodes.extend(parents.drain(..).map(|parent| parent.0));
    }
    Hash(nodes[0])
}

/// Complete subtrees that cover the log from row 0 on.
struct Subtrees<'a>(&'a [(u8, Hash)]);

impl NodeReader for Subtrees<'_> {
    type Hasher = Blake3Hasher;
    type Error = MerkleError;

    fn read_node(&self, level: u8, index: u64) -> Result<Hash, MerkleError> {
        let mut first_row = 0;
        for &(subtree_level, root) in self.0 {
            if (subtree_level, first_row) == (level, index << level) {
                return Ok(root);
            }
            first_row += 1 << subtree_level;
        }
        let child_level =
            level.checked_sub(1).ok_or(MerkleError::NodeUnavailable { level, index })?;
        let left = self.read_node(child_level, 2 * index)?;
        Ok(Blake3Hasher::hash_children(&left, &self.read_node(child_level, 2 * index + 1)?))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use vfq_core::merkle::{Frontier, verify_consistency};
    use vfq_core::schema::ValueType;
    use vfq_core::value::Value;

    use super::*;

    const HASHER: RowHasher = RowHasher(HashKey([7; 32]));

    /// Has tags of one to three bytes, NULL, and rows of one to three blocks.
    fn generate_batch(row_count: usize) -> RowBatch {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let columns = [0, 1, 126, 127, 4095, 199_998, 199_999].map(|id| {
            let value_type =
                if id % 2 == 0 { ValueType::Date } else { ValueType::Category { values: None } };
            let values = (0..row_count).map(|_| match random.random_range(0..80) {
                0 | 65.. => Value::Null,
                length if value_type.is_text() => "x".repeat(length).as_str().into(),
                shift => {
                    (random.random_range(-MAX_MAGNITUDE..=MAX_MAGNITUDE) >> (shift - 1)).into()
                }
            });
            (AttributeId(id), Column::from_values(&value_type, values))
        });
        RowBatch { row_count, columns: columns.into() }
    }

    fn hash_range(batch: &RowBatch, rows: Range<usize>) -> RowLogRange {
        let mut range = RowLogRange::empty(rows.start as u64);
        range.append_batch(&HASHER, &batch.slice(rows));
        range
    }

    /// Follows the module's description literally.
    fn compute_reference_leaf(batch: &RowBatch, row_index: usize) -> Hash {
        let mut bytes = (row_index as u32).to_le_bytes().to_vec();
        for (attribute, column) in &batch.columns {
            let (flag, content) = match column.get_value(row_index) {
                Value::Null => continue,
                Value::Text(text) => (0, text.as_bytes().to_vec()),
                Value::Integer(value) => {
                    let mut content =
                        (2 * value.abs() - i64::from(value < 0)).to_le_bytes().to_vec();
                    while content.pop_if(|byte| *byte == 0).is_some() {}
                    (0x80, content)
                }
            };
            bytes.extend(
                [encode(&(attribute.0 + 1)), vec![flag + content.len() as u8], content].concat(),
            );
        }
        bytes.resize(bytes.len().next_multiple_of(64), 0);
        Hash(blake3::keyed_hash(&HASHER.0.0, &bytes).into())
    }

    #[test]
    fn root_matches_the_reference_for_any_batch_boundary() {
        let batch = generate_batch(2_500);
        let mut expected = Frontier::<Blake3Hasher>::new();
        (0..2_500).for_each(|row_index| expected.push(compute_reference_leaf(&batch, row_index)));
        for boundary in [0, 1, 777, 1_024, 1_025, 2_500] {
            let mut range = hash_range(&batch, 0..boundary);
            range.append(&hash_range(&batch, boundary..2_500));
            assert_eq!(range.root(), expected.root(), "boundary {boundary}");
        }
    }

    #[test]
    fn proves_consistency_between_all_small_sizes() {
        let batch = generate_batch(70);
        for new_size in 0..=70 {
            let new_root = hash_range(&batch, 0..new_size).root();
            for old_size in 0..=new_size {
                let prefix = hash_range(&batch, 0..old_size);
                let proof = prefix.prove_extension(&hash_range(&batch, old_size..new_size));
                verify_consistency::<Blake3Hasher>(
                    old_size as u64,
                    &prefix.root(),
                    new_size as u64,
                    &new_root,
                    &proof,
                )
                .unwrap();
            }
        }
    }

    /// A change of this value makes every existing owner's rows differ from its logged root.
    #[test]
    fn root_matches_the_test_vector() {
        let hasher =
            RowHasher::new(&SecretKey::from_seed([1; 32]), NetworkId(Hash([2; 32])), OwnerId(3));
        let codes = Column::Texts {
            dictionary: ["E11.9".into(), Value::Null].into(),
            indexes: vec![0, 0, 1],
        };
        let columns = [
            (AttributeId(1), codes),
            (AttributeId(3), Column::Integers(vec![-1_250, NULL_INTEGER, 0])),
        ];
        let mut range = RowLogRange::empty(0);
        range.append_batch(&hasher, &RowBatch { row_count: 3, columns: columns.into() });
        assert_eq!(
            range.root().to_string(),
            "a9691fa7c87ab7c6d1749545712a3cbae78003bdde6e0b31d46fd9b52a493900"
        );
    }
}
