//! Moves the bytes of one proof into hash inputs, so that no byte is read without being hashed.

use vfq_core::batch_hash::{ForestHasher, compute_padded_size};
use vfq_core::tree_format::{BitReader, FormatError, HashInput, MAX_DEPTH, NodeKind};

/// Nearly every record other than a leaf's fits this size.
const SHORT_RECORD_BYTES: usize = 16;

/// The unread bytes of a proof.
#[derive(Clone, Copy)]
pub(super) struct Cursor<'a>(pub &'a [u8]);

/// Where a node is in the Merkle tree.
#[derive(Clone, Copy)]
pub(super) struct Link {
    pub depth: usize,
    /// The offset of the node's hash in the hasher.
    pub digest_offset: usize,
}

impl<'a> Cursor<'a> {
    /// Returns a reader of the next record.
    #[inline(always)]
    pub fn start_record(self) -> BitReader<'a> {
        BitReader::new(self.0)
    }

    /// Advances past the record that `reader` has read, and queues the hash of its node.
    /// Returns the links of the two hashes that the node covers, unless it is a leaf.
    #[inline(always)]
    pub fn finish_record(
        &mut self,
        reader: BitReader<'a>,
        hasher: &mut ForestHasher,
        (kind, fields): (NodeKind, &[i64]),
        link: Link,
    ) -> Result<[Link; 2], FormatError> {
        if link.depth >= MAX_DEPTH {
            return Err(FormatError::TooDeep);
        }
        let (record, unread) = reader.finish()?;
        let input = HashInput { kind, fields, record };
        let depth = (kind != NodeKind::Leaf).then_some(link.depth);
        let compute_size =
            |record: &[u8]| compute_padded_size(HashInput { record, ..input }.size_bytes());
        let start = match depth.and_then(|_| pad_record(self.0, record.len())) {
            // Inputs are padded with zeros anyway, and one of constant size is written without branches.
            Some(ref record) if compute_size(record) == compute_size(&[]) => {
                queue_input(hasher, HashInput { record, ..input }, depth, link)
            }
            _ => queue_input(hasher, input, depth, link),
        };
        self.0 = unread;
        let link_child = |offset| Link { depth: link.depth + 1, digest_offset: start + offset };
        Ok(HashInput::HASH_OFFSETS.map(link_child))
    }

    /// Reads the hash of a pruned node.
    #[inline(always)]
    pub fn read_hash(&mut self, hasher: &mut ForestHasher, link: Link) -> Result<(), FormatError> {
        let (hash, unread) = self.0.split_first_chunk().ok_or(FormatError::Truncated)?;
        self.0 = unread;
        hasher.set_digest(link.digest_offset, hash);
        Ok(())
    }
}

/// Adds `input` to `hasher` and returns its offset.
#[inline(always)]
fn queue_input(
    hasher: &mut ForestHasher,
    input: HashInput,
    depth: Option<usize>,
    link: Link,
) -> usize {
    let (offset, bytes) = hasher.add_input(input.size_bytes(), depth, link.digest_offset);
    input.write(bytes);
    offset
}

/// Returns the first `length` of `bytes` followed by zeros, if one load of constant size gets them.
#[inline(always)]
fn pad_record(bytes: &[u8], length: usize) -> Option<[u8; SHORT_RECORD_BYTES]> {
    const MASKS: &[u8] = [[0xff; SHORT_RECORD_BYTES], [0; SHORT_RECORD_BYTES]].as_flattened();
    let mask = MASKS[SHORT_RECORD_BYTES.checked_sub(length)?..].first_chunk()?;
    Some((u128::from_ne_bytes(*bytes.first_chunk()?) & u128::from_ne_bytes(*mask)).to_ne_bytes())
}
