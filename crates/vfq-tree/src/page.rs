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

use std::cell::RefCell;

use vfq_core::batch_hash::ForestHasher;
use vfq_core::hash::Hash;
use vfq_core::tree_format::{HashInput, NodeKind, TREE_HASH_KEY, Totals};

/// The most bytes that the first byte of a page can describe. The fields of any totals fit.
const MAX_HEADER_BYTES: usize = 127;
/// The hash inputs of this many pages fill the SIMD lanes, and fit the second-level cache.
const HASH_BATCH_PAGES: usize = 64;

thread_local! {
    static HASHER: RefCell<ForestHasher> = RefCell::new(ForestHasher::new(TREE_HASH_KEY));
}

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

/// Appends the page of one leaf to `output`.
pub(crate) fn write_leaf_page(output: &mut Vec<u8>, fields: &[i64], record: &[u8]) {
    let (mut header, mut size) = ([0; MAX_HEADER_BYTES], 0);
    for field in fields {
        size += postcard::to_slice(field, &mut header[size..]).expect("all fields fit").len();
    }
    output.push(2 * size as u8);
    output.extend_from_slice(&header[..size]);
    output.extend_from_slice(record);
}

/// Appends to `output` what precedes the children in the page of an inner node. Returns false
/// instead if the page would exceed `max_page_bytes`.
pub(crate) fn write_inner_header(
    output: &mut Vec<u8>,
    record: &[u8],
    [left_size, right_size]: [usize; 2],
    max_page_bytes: u16,
) -> bool {
    let size = 1 + record.len() + size_of::<u16>() + left_size + right_size;
    let fits = record.len() <= MAX_HEADER_BYTES && size <= max_page_bytes.into();
    if fits {
        output.push(2 * record.len() as u8 + 1);
        output.extend_from_slice(record);
        output.extend((left_size as u16).to_le_bytes());
    }
    fits
}

/// Returns [`compute_page_hash`] of each of `pages`, several times faster. Their view has
/// `field_count` fields.
pub(crate) fn hash_pages(field_count: usize, pages: &[impl AsRef<[u8]>]) -> Vec<Hash> {
    HASHER.with_borrow_mut(|hasher| {
        let (mut hashes, mut offsets) = (Vec::with_capacity(pages.len()), [0; HASH_BATCH_PAGES]);
        for pages in pages.chunks(HASH_BATCH_PAGES) {
            hasher.clear();
            for (page, offset) in pages.iter().zip(&mut offsets) {
                *offset = hasher.add_root();
                add_inputs(hasher, field_count, page.as_ref(), 0, *offset);
            }
            hasher.hash_inputs();
            hashes.extend(offsets[..pages.len()].iter().map(|&offset| hasher.get_digest(offset)));
        }
        hashes
    })
}

/// Adds the nodes of `page`, which is at `depth` in its own page, to `hasher`. Returns its totals.
fn add_inputs(
    hasher: &mut ForestHasher,
    field_count: usize,
    page: &[u8],
    depth: usize,
    digest_offset: usize,
) -> Totals {
    match PageRoot::new(page) {
        PageRoot::Empty => Totals::default(),
        PageRoot::Leaf { fields, record } => {
            let totals = PageTotals::decode(fields);
            let input = HashInput { kind: NodeKind::Leaf, fields: totals.fields(), record };
            input.write(hasher.add_input(input.size_bytes(), None, digest_offset).1);
            totals.totals
        }
        PageRoot::Inner { record, children } => {
            let mut totals = Totals::default();
            let input = HashInput {
                kind: NodeKind::Inner,
                fields: &Totals::default().0[..field_count],
                record,
            };
            let (offset, _) = hasher.add_input(input.size_bytes(), Some(depth), digest_offset);
            for (child, hash_offset) in children.into_iter().zip(HashInput::HASH_OFFSETS) {
                totals = totals
                    + add_inputs(hasher, field_count, child, depth + 1, offset + hash_offset);
            }
            HashInput { fields: &totals.0[..field_count], ..input }
                .write(hasher.get_input_mut(offset));
            totals
        }
    }
}

/// Returns the hash of the root of `page`, in time proportional to its size.
pub(crate) fn compute_page_hash(page: &[u8]) -> Hash {
    hash_subtree(page, &mut PageTotals::default())
}

/// Returns the hash of the root of `page`, and stores its totals in the zeroed `output`.
fn hash_subtree(page: &[u8], output: &mut PageTotals) -> Hash {
    match PageRoot::new(page) {
        PageRoot::Empty => Hash::ZERO,
        PageRoot::Leaf { fields, record } => {
            *output = PageTotals::decode(fields);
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
    fn decode(mut fields: &[u8]) -> Self {
        let mut output = Self::default();
        while let Ok((field, rest)) = postcard::take_from_bytes(fields) {
            (output.totals.0[output.field_count], fields) = (field, rest);
            output.field_count += 1;
        }
        output
    }

    fn fields(&self) -> &[i64] {
        &self.totals.0[..self.field_count]
    }
}
