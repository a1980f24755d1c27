//! The stored form of a sealed segment, from which a prover reads single chunks.
//!
//! | Section | Content |
//! | --- | --- |
//! | Version | One byte |
//! | Tree | Each node in symmetric order: a digest for each column group, and six bounds in 5 bytes each |
//! | Offsets | The start of each chunk and the end of the last, in 8 bytes each |
//! | Chunks | For each: a checksum, the encoded [`StoredPage`]s and the packed slots |

use std::io;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;

use super::commit::Page;
use super::packing::{SlotEncoding, pack_slot};
use crate::chunk_tree::{
    Bounds, ChunkHeader, Commitments, ItemContent, PrunedTree, TreeItem, TreeNode, is_opened,
    split_chunks,
};
use crate::error::ProveError;
use crate::field::{decode_scalar, encode_scalar};
use crate::generators::{CHUNK_ROW_COUNT, EncodedPoint, PAGE_SLOT_COUNT};
use crate::layout::{SegmentSummary, count_chunks};
use crate::scan_proof::FormatVersion;

const BOUND_BYTES: usize = 5;
const CHECKSUM_BYTES: usize = 16;
/// More than the stored size of any page.
const MAX_PAGE_BYTES: u64 = 32_768;
/// The most chunks in a subtree that one thread searches.
const MAX_TASK_CHUNK_COUNT: usize = 256;

/// The bytes of one sealed segment.
pub trait SegmentSource: Send + Sync {
    /// Fills `buffer` with the bytes from `offset`.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
}

/// A committed range of the row log.
#[derive(Clone, PartialEq, Eq)]
pub struct SealedSegment {
    /// The public description.
    pub summary: SegmentSummary,
    /// The rows and blinding factors, which must stay as secret as the rows.
    pub bytes: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct StoredPage<Bytes> {
    commitment: EncodedPoint,
    blinding: [u8; 32],
    encodings: [SlotEncoding; PAGE_SLOT_COUNT],
    packed_slots: Bytes,
}

/// Builds a [`SealedSegment`] from its chunks.
pub struct SegmentWriter {
    summary: SegmentSummary,
    bytes: Vec<u8>,
    leaves: Vec<TreeNode>,
    offsets: Vec<usize>,
}

#[derive(Clone, Copy)]
pub struct SegmentReader<'a> {
    pub summary: &'a SegmentSummary,
    pub source: &'a dyn SegmentSource,
}

/// An opened chunk, or a subtree that a proof omits.
pub struct Subtree {
    pub chunks: Range<usize>,
    pub is_opened: bool,
    node: TreeNode,
}

impl SegmentSource for Vec<u8> {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        io::Read::read_exact(&mut self.get(offset as usize..).unwrap_or_default(), buffer)
    }
}

impl SegmentSource for SealedSegment {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.bytes.read_exact_at(buffer, offset)
    }
}

impl SegmentSummary {
    pub(super) fn count_chunk_rows(&self, chunk: usize) -> usize {
        (self.row_count as usize - chunk * CHUNK_ROW_COUNT).min(CHUNK_ROW_COUNT)
    }

    /// Returns the byte position of the offset of `chunk`.
    fn locate_offset(&self, chunk: usize) -> usize {
        1 + (2 * count_chunks(self.row_count) - 1) * self.count_node_bytes() + 8 * chunk
    }

    /// Returns the bytes of the node that covers `chunks`.
    fn locate_node(&self, chunks: &Range<usize>) -> Range<usize> {
        let index = if chunks.len() == 1 {
            2 * chunks.start
        } else {
            2 * split_chunks(chunks)[1].start - 1
        };
        1 + index * self.count_node_bytes()..1 + (index + 1) * self.count_node_bytes()
    }

    fn count_node_bytes(&self) -> usize {
        32 * self.column_groups.len() + 6 * BOUND_BYTES
    }

    fn compute_checksum(&self, chunk: usize, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut key = self.digest.0;
        key[..8].copy_from_slice(&(chunk as u64).to_le_bytes());
        *blake3::keyed_hash(&key, bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

impl SegmentWriter {
    pub fn new(row_count: u64, column_groups: Vec<u32>) -> Self {
        let summary = SegmentSummary { row_count, column_groups, digest: Hash::ZERO };
        let mut bytes = encode(&FormatVersion::V1);
        bytes.resize(summary.locate_offset(count_chunks(row_count) + 1), 0);
        Self { summary, offsets: vec![bytes.len()], bytes, leaves: Vec::new() }
    }

    /// Returns the leaf and the content of `chunk`, which has a committed page for each column group.
    pub fn encode_chunk<'a>(
        &self,
        chunk: usize,
        pages: impl Iterator<Item = &'a Page>,
        bounds: Bounds,
    ) -> (TreeNode, Vec<u8>) {
        let row_count = self.summary.count_chunk_rows(chunk);
        let store_page = |page: &Page| {
            let mut packed_slots = Vec::new();
            let encodings = std::array::from_fn(|slot| {
                pack_slot(&page.get_slot(slot)[..row_count], &mut packed_slots)
            });
            StoredPage {
                commitment: page.commitment,
                blinding: encode_scalar(page.blinding),
                encodings,
                packed_slots,
            }
        };
        let pages: Vec<_> = pages.map(store_page).collect();
        let commitments: Commitments = pages.iter().map(|page| page.commitment).collect();
        (TreeNode::from_chunk(&commitments, bounds), encode(&pages))
    }

    /// Appends a result of [`Self::encode_chunk`].
    pub fn add_chunk(&mut self, (leaf, content): (TreeNode, Vec<u8>)) {
        self.leaves.push(leaf);
        self.bytes.extend([0; CHECKSUM_BYTES]);
        self.bytes.extend(content);
        self.offsets.push(self.bytes.len());
    }

    pub fn finish(mut self) -> SealedSegment {
        self.summary.digest = self.write_subtree(0..self.leaves.len()).compute_segment_digest();
        let Self { summary, mut bytes, offsets, .. } = self;
        for (chunk, &start) in offsets.iter().enumerate() {
            bytes[summary.locate_offset(chunk)..][..8]
                .copy_from_slice(&(start as u64).to_le_bytes());
            if let Some(&end) = offsets.get(chunk + 1) {
                let (checksum, content) = bytes[start..end].split_at_mut(CHECKSUM_BYTES);
                checksum.copy_from_slice(&summary.compute_checksum(chunk, content));
            }
        }
        bytes.shrink_to_fit();
        SealedSegment { summary, bytes }
    }

    fn write_subtree(&mut self, chunks: Range<usize>) -> TreeNode {
        let node = match chunks.len() {
            1 => self.leaves[chunks.start].clone(),
            _ => {
                TreeNode::from_children(split_chunks(&chunks).map(|half| self.write_subtree(half)))
            }
        };
        let (digests, bounds) = self.bytes[self.summary.locate_node(&chunks)].as_chunks_mut();
        digests.iter_mut().zip(&node.digests).for_each(|(bytes, digest)| *bytes = digest.0);
        for (bytes, bound) in bounds.chunks_mut(BOUND_BYTES).zip(node.bounds.0.as_flattened()) {
            bytes.copy_from_slice(&bound.to_le_bytes()[..BOUND_BYTES]);
        }
        node
    }
}

impl SegmentReader<'_> {
    /// Returns the chunks that `is_selected` accepts, and the subtrees around them.
    pub fn select_chunks(
        &self,
        is_selected: &(dyn Fn(&Bounds) -> bool + Sync),
    ) -> Result<Vec<Subtree>, ProveError> {
        decode::<FormatVersion>(&self.read_bytes(0, 1)?).map_err(|_| self.report_corruption())?;
        self.list_subtrees(0..count_chunks(self.summary.row_count), is_selected)
    }

    fn list_subtrees(
        &self,
        chunks: Range<usize>,
        is_selected: &(dyn Fn(&Bounds) -> bool + Sync),
    ) -> Result<Vec<Subtree>, ProveError> {
        let node = self.read_node(&chunks)?;
        let is_opened = is_selected(&node.bounds);
        if !is_opened || chunks.len() == 1 {
            return Ok(vec![Subtree { chunks, is_opened, node }]);
        }
        let [left, right] =
            split_chunks(&chunks).map(|half| || self.list_subtrees(half, is_selected));
        let (left, right) = if chunks.len() > MAX_TASK_CHUNK_COUNT {
            rayon::join(left, right)
        } else {
            (left(), right())
        };
        let mut subtrees = left?;
        subtrees.extend(right?);
        Ok(subtrees)
    }

    /// Returns the tree of `subtrees` that opens `column_groups`, and appends to `headers`. Takes
    /// one of `commitments` for each opened chunk.
    pub fn build_tree(
        &self,
        subtrees: Vec<Subtree>,
        column_groups: &[u32],
        commitments: &mut impl Iterator<Item = Commitments>,
        headers: &mut Vec<ChunkHeader>,
    ) -> Result<PrunedTree, ProveError> {
        let (mut items, mut previous_bounds) = (Vec::new(), Bounds::ALL);
        for Subtree { chunks, is_opened, node: TreeNode { digests, bounds } } in subtrees {
            let content = if is_opened {
                let commitments = commitments.next().expect("each opened chunk was read");
                ItemContent::Chunk(self.filter_groups(commitments, column_groups, true).collect())
            } else {
                ItemContent::Omitted {
                    chunk_count: chunks.len() as u32,
                    digests: self.filter_groups(digests, column_groups, true).collect(),
                }
            };
            items.push(TreeItem { bounds_changes: bounds.list_changes(previous_bounds), content });
            previous_bounds = bounds;
        }
        let roots = self.read_node(&(0..count_chunks(self.summary.row_count)))?.digests;
        let tree = PrunedTree {
            row_count: self.summary.row_count,
            column_groups: self.summary.column_groups.clone(),
            other_roots: self.filter_groups(roots, column_groups, false).collect(),
            items,
        };
        let is_intact =
            tree.open_chunks(column_groups, &|_| false, headers).as_ref() == Ok(self.summary);
        is_intact.then_some(tree).ok_or_else(|| self.report_corruption())
    }

    /// Returns all commitments of `chunk`, and its page of each of `column_groups`.
    pub fn read_chunk(
        &self,
        chunk: usize,
        column_groups: &[u32],
    ) -> Result<(Commitments, Vec<Page>), ProveError> {
        let offsets = self.read_bytes(self.summary.locate_offset(chunk) as u64, 16)?;
        let [start, end] = [0, 1].map(|index| u64::from_le_bytes(offsets.as_chunks().0[index]));
        let max_length = MAX_PAGE_BYTES * self.summary.column_groups.len() as u64;
        if !(start..start.saturating_add(max_length)).contains(&end) || end > i64::MAX as u64 {
            return Err(self.report_corruption());
        }
        let bytes = self.read_bytes(start, (end - start) as usize)?;
        self.decode_chunk(chunk, &bytes, column_groups).ok_or_else(|| self.report_corruption())
    }

    /// Keeps the `values` of either the opened or the other column groups of the segment.
    fn filter_groups<T>(
        &self,
        values: impl IntoIterator<Item = T>,
        requested_groups: &[u32],
        keeps_opened: bool,
    ) -> impl Iterator<Item = T> {
        let pairs = self.summary.column_groups.iter().zip(values);
        pairs.filter_map(move |(&group, value)| {
            (is_opened(group, requested_groups) == keeps_opened).then_some(value)
        })
    }

    fn decode_chunk(
        &self,
        chunk: usize,
        bytes: &[u8],
        column_groups: &[u32],
    ) -> Option<(Commitments, Vec<Page>)> {
        let (checksum, content) = bytes.split_first_chunk()?;
        let is_intact = *checksum == self.summary.compute_checksum(chunk, content);
        let stored: Vec<StoredPage<&[u8]>> = decode(is_intact.then_some(content)?).ok()?;
        let decode_page = |group| {
            let mut page = Page::default();
            if let Ok(index) = self.summary.column_groups.binary_search(group) {
                let StoredPage { commitment, blinding, ref encodings, mut packed_slots } =
                    *stored.get(index)?;
                (page.commitment, page.blinding) = (commitment, decode_scalar(blinding)?);
                for (slot, encoding) in encodings.iter().enumerate() {
                    let values =
                        &mut page.get_slot_mut(slot)[..self.summary.count_chunk_rows(chunk)];
                    encoding.unpack_slot(&mut packed_slots, values)?;
                }
            }
            expose_to_tests!(ReadPage(self.summary, &mut page));
            Some(page)
        };
        let pages = column_groups.iter().map(decode_page).collect::<Option<_>>()?;
        Some((stored.iter().map(|page| page.commitment).collect(), pages))
    }

    fn read_node(&self, chunks: &Range<usize>) -> Result<TreeNode, ProveError> {
        let range = self.summary.locate_node(chunks);
        let bytes = self.read_bytes(range.start as u64, range.len())?;
        let (digests, bounds) = bytes.as_chunks();
        let get_bound = |index: usize| {
            let bytes = bounds[index * BOUND_BYTES..][..BOUND_BYTES].iter();
            bytes.rfold(0, |bound, &byte| bound << 8 | u64::from(byte))
        };
        Ok(TreeNode {
            digests: digests.iter().copied().map(Hash).collect(),
            bounds: Bounds([[0, 1], [2, 3], [4, 5]].map(|pair| pair.map(get_bound))),
        })
    }

    fn read_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>, ProveError> {
        let mut bytes = vec![0; length];
        match self.source.read_exact_at(&mut bytes, offset) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(self.report_corruption())
            }
            result => Ok(result.map(|()| bytes)?),
        }
    }

    fn report_corruption(&self) -> ProveError {
        ProveError::CorruptSegment { digest: self.summary.digest }
    }
}
