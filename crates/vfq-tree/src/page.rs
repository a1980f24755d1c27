//! Pages: small subtrees in one byte string, without pointers or hashes.
//!
//! A hash and an allocation for each node would take more memory than the cells do. So the bottom
//! levels of a tree keep only their records, and a hash is recomputed when a proof prunes its node.
//!
//! ```text
//! page = (nothing)                                        a subtree without rows
//!      | 2 * fields.len(), fields, record                 a leaf
//!      | 2 * record.len() + 1, record, left.len(), left, right
//! ```
//!
//! The first number is one byte, `left.len()` is two, and `fields` are the leaf's totals as
//! varints. `left` and `right` are pages. Pages exist only in memory, and do not affect any hash.

use std::sync::Arc;

use vfq_core::hash::Hash;
use vfq_core::tree_format::{HashInput, NodeKind, Totals};

/// The most bytes that the first byte of a page can describe. The fields of any totals fit.
const MAX_HEADER_BYTES: usize = 127;

/// The root of a page.
pub(crate) enum PageRoot<'a> {
    Empty,
    Leaf { fields: &'a [u8], record: &'a [u8] },
    Inner { record: &'a [u8], children: [&'a [u8]; 2] },
}

/// The totals of a page's root, of which the view uses `field_count` fields.
#[derive(Default)]
struct PageTotals {
    totals: Totals,
    field_count: usize,
}

impl<'a> PageRoot<'a> {
    #[inline]
    pub fn new(page: &'a [u8]) -> Self {
        let Some((&first_byte, rest)) = page.split_first() else { return Self::Empty };
        let (header, rest) = rest.split_at(usize::from(first_byte / 2));
        if first_byte % 2 == 0 {
            return Self::Leaf { fields: header, record: rest };
        }
        let (left_size, rest) = rest.split_first_chunk().expect("an inner node has a left size");
        let children = rest.split_at(u16::from_le_bytes(*left_size).into()).into();
        Self::Inner { record: header, children }
    }
}

/// Returns the page of one leaf.
pub(crate) fn encode_leaf_page(fields: &[i64], record: &[u8]) -> Arc<[u8]> {
    let (mut header, mut size) = ([0; MAX_HEADER_BYTES], 0);
    for field in fields {
        size += postcard::to_slice(field, &mut header[size..]).expect("all fields fit").len();
    }
    [&[2 * size as u8], &header[..size], record].concat().into()
}

/// Returns the page of an inner node, unless it would exceed `max_page_bytes`.
pub(crate) fn join_pages(
    record: &[u8],
    [left, right]: [&[u8]; 2],
    max_page_bytes: u16,
) -> Option<Arc<[u8]>> {
    let (first_byte, left_size) = ((2 * record.len() + 1) as u8, left.len() as u16);
    let parts = [&[first_byte], record, &left_size.to_le_bytes(), left, right];
    let size: usize = parts.iter().map(|part| part.len()).sum();
    (record.len() <= MAX_HEADER_BYTES && size <= max_page_bytes.into())
        .then(|| parts.concat().into())
}

/// Returns the hash of the root of `page`, in time proportional to its size.
pub(crate) fn compute_page_hash(page: &[u8]) -> Hash {
    hash_subtree(page, &mut PageTotals::default())
}

/// Returns the hash of the root of `page`, and stores its totals in the zeroed `output`.
fn hash_subtree(page: &[u8], output: &mut PageTotals) -> Hash {
    match PageRoot::new(page) {
        PageRoot::Empty => Hash::ZERO,
        PageRoot::Leaf { mut fields, record } => {
            while let Ok((field, rest)) = postcard::take_from_bytes(fields) {
                (output.totals.0[output.field_count], fields) = (field, rest);
                output.field_count += 1;
            }
            HashInput { kind: NodeKind::Leaf, fields: output.fields(), record }.compute_hash(&[])
        }
        PageRoot::Inner { record, children: [left, right] } => {
            let mut right_output = PageTotals::default();
            let hashes = [hash_subtree(left, output), hash_subtree(right, &mut right_output)];
            output.totals = output.totals + right_output.totals;
            output.field_count = output.field_count.max(right_output.field_count);
            let input = HashInput { kind: NodeKind::Inner, fields: output.fields(), record };
            input.compute_hash(&hashes)
        }
    }
}

impl PageTotals {
    fn fields(&self) -> &[i64] {
        &self.totals.0[..self.field_count]
    }
}
