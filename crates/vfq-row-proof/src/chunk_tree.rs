//! The Merkle trees over a segment's chunks, whose bounds let a proof omit subtrees.
//!
//! Each column group has its own tree, so a proof has nothing but the root of a group that it does
//! not read. All trees of a segment have the same shape and bounds.

use std::ops::{Deref, Range};
use std::sync::Arc;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};
use smallvec::SmallVec;
use vfq_core::base_schema::{DIAGNOSIS_CODE, DRUG_CODE, SERVICE_DATE};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::AttributeId;
use vfq_core::value::{MAX_DATE, MIN_DATE};

use crate::error::{Result, VerifyError, require};
use crate::field::{ONE, Scalar};
use crate::generators::{CHUNK_ROW_COUNT, EncodedPoint};
use crate::layout::{
    ListKind, MIN_SORTED_ROW_COUNT, SegmentSummary, count_chunks, validate_segment,
};

/// The attributes that have bounds. The identifier of each is also its slot in column group 0.
pub const BOUNDED_ATTRIBUTES: [AttributeId; 3] = [DIAGNOSIS_CODE, DRUG_CODE, SERVICE_DATE];
/// The low key bits that a bound omits. It keeps 3 characters of a diagnosis, 5 of a drug, and a
/// date's period of 256 days.
pub const SUFFIX_BITS: [u32; 3] = [35, 21, 8];
const MAX_KEYS: [u64; 3] = [(1 << 56) - 1, (1 << 56) - 1, (MAX_DATE - MIN_DATE + 1) as u64];

/// Identifies the column of marks, which a scan proof commits to. No schema has this attribute.
pub const MARK_ATTRIBUTE: AttributeId = AttributeId(u32::MAX);

/// The least and the greatest key prefix of each of [`BOUNDED_ATTRIBUTES`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Bounds(pub [[u64; 2]; 3]);

/// A chunk's commitment for each of some column groups.
pub type Commitments = SmallVec<[EncodedPoint; 1]>;

/// A node's digest in the tree of each of some column groups.
pub type Digests = SmallVec<[Hash; 1]>;

#[derive(Debug, Clone, Serialize)]
pub struct TreeNode {
    pub digests: Digests,
    pub bounds: Bounds,
}

/// The trees of a segment's opened column groups, with some subtrees replaced by their digests.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PrunedTree {
    pub row_count: u64,
    pub column_groups: Vec<u32>,
    /// The root digest of each column group that is not opened.
    pub other_roots: Vec<Hash>,
    /// The chunks and omitted subtrees, from left to right.
    #[serde(deserialize_with = "deserialize_non_empty")]
    pub items: Vec<TreeItem>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TreeItem {
    /// For each pair of bounds that differs from the previous item's: the least prefix minus the
    /// previous greatest, and the greatest minus the least.
    pub bounds_changes: [Option<(i64, u64)>; 3],
    pub content: ItemContent,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ItemContent {
    Chunk(#[serde(deserialize_with = "deserialize_non_empty")] Commitments),
    Omitted {
        chunk_count: u32,
        #[serde(deserialize_with = "deserialize_non_empty")]
        digests: Digests,
    },
}

/// A chunk that a proof opens.
#[derive(Debug, Clone)]
pub struct ChunkHeader {
    pub list: ListKind,
    /// The index of the segment in its list. Only a scan proof sets it.
    pub segment_index: usize,
    /// The index of the chunk in its segment.
    pub index: usize,
    pub row_count: usize,
    pub bounds: Bounds,
    /// The value of `Formula::One` on the chunk's rows. It is 1 except in a row sum.
    pub weight: Scalar,
    /// The least and the greatest mark of the chunk's rows in a row sum.
    pub mark_range: Option<[u8; 2]>,
    /// The opened column groups of the segment, and the commitment of each.
    column_groups: Arc<[u32]>,
    commitments: Commitments,
}

impl ChunkHeader {
    /// Returns the header of a full chunk that is in no segment, and so has no column group.
    pub fn without_bounds() -> Self {
        Self {
            segment_index: 0,
            list: ListKind::Rows,
            index: 0,
            row_count: CHUNK_ROW_COUNT,
            bounds: Bounds::ALL,
            weight: ONE,
            mark_range: None,
            column_groups: Arc::default(),
            commitments: Commitments::new(),
        }
    }

    /// Returns the identity if the segment does not list `group`, which must have been requested.
    pub fn find_commitment(&self, group: u32) -> EncodedPoint {
        self.column_groups.binary_search(&group).map_or([0; 32], |index| self.commitments[index])
    }

    /// Returns the least and the greatest key of `attribute`, if the chunk restricts it.
    pub fn get_key_range(&self, attribute: AttributeId) -> Option<[u64; 2]> {
        match (attribute, self.mark_range, self.list) {
            (MARK_ATTRIBUTE, Some(range), _) => Some(range.map(u64::from)),
            (MARK_ATTRIBUTE, None, ListKind::Rows) => Some([0, 1]),
            (MARK_ATTRIBUTE, None, ListKind::Retractions) => Some([2, 3]),
            _ => self.bounds.get_key_range(attribute),
        }
    }
}

impl Bounds {
    pub const ALL: Self = Self([
        [0, MAX_KEYS[0] >> SUFFIX_BITS[0]],
        [0, MAX_KEYS[1] >> SUFFIX_BITS[1]],
        [0, MAX_KEYS[2] >> SUFFIX_BITS[2]],
    ]);

    /// Returns the least and the greatest key of `attribute`, if it has bounds.
    pub fn get_key_range(&self, attribute: AttributeId) -> Option<[u64; 2]> {
        let index = BOUNDED_ATTRIBUTES.iter().position(|&bounded| bounded == attribute)?;
        let ([first, last], shift) = (self.0[index], SUFFIX_BITS[index]);
        Some([first << shift, MAX_KEYS[index].min(((last + 1) << shift) - 1)])
    }

    /// Returns the narrowest bounds that contain both operands.
    pub fn join(self, other: Self) -> Self {
        let pairs = [0, 1, 2].map(|index| (self.0[index], other.0[index]));
        Self(pairs.map(|(left, right)| [left[0].min(right[0]), left[1].max(right[1])]))
    }

    /// Returns the [`TreeItem::bounds_changes`] that lead from `previous` to these bounds.
    pub fn list_changes(self, previous: Self) -> [Option<(i64, u64)>; 3] {
        [0, 1, 2].map(|index| {
            let ([first, last], previous) = (self.0[index], previous.0[index]);
            ([first, last] != previous)
                .then(|| (first.wrapping_sub(previous[1]) as i64, last.wrapping_sub(first)))
        })
    }

    /// Returns `None` if the result is not within [`Self::ALL`]. It cannot be empty.
    fn apply_changes(mut self, changes: [Option<(i64, u64)>; 3]) -> Option<Self> {
        for ((pair, change), [_, max]) in self.0.iter_mut().zip(changes).zip(Self::ALL.0) {
            if let Some((offset, width)) = change {
                let first = pair[1].checked_add_signed(offset)?;
                *pair = [first, first.checked_add(width).filter(|&last| last <= max)?];
            }
        }
        Some(self)
    }
}

impl TreeNode {
    pub fn from_chunk(commitments: &[EncodedPoint], bounds: Bounds) -> Self {
        let hash_chunk = |commitment| hash_value("vfq/row-proof/chunk/v1", commitment);
        Self { digests: commitments.iter().map(hash_chunk).collect(), bounds }
    }

    pub fn from_children([left, right]: [Self; 2]) -> Self {
        let hash_pair =
            |digests| hash_value("vfq/row-proof/node/v1", &(digests, left.bounds, right.bounds));
        let digests = left.digests.iter().zip(&right.digests).map(hash_pair).collect();
        Self { digests, bounds: left.bounds.join(right.bounds) }
    }

    pub fn compute_segment_digest(&self) -> Hash {
        hash_value("vfq/row-proof/segment/v1", self)
    }
}

/// Returns, for each of [`BOUNDED_ATTRIBUTES`], the most distinct ranges that contain one key in a
/// sorted segment of `chunk_count` chunks.
///
/// A key is within at most 3 ranges of a sorted run, and each stripe is a run of drugs.
pub const fn get_max_overlaps(chunk_count: usize) -> [usize; 3] {
    [9, 3 * ((chunk_count / 2).isqrt() + 6), 4]
}

/// Checks `headers`, the opened chunks of one segment, against [`get_max_overlaps`]. The verifier
/// lists an interval for each range that contains a piece, so overlaps multiply its work.
pub fn check_overlaps(summary: &SegmentSummary, headers: &[ChunkHeader]) -> Result<()> {
    let max_counts = get_max_overlaps(count_chunks(summary.row_count));
    for (attribute, max_count) in max_counts.into_iter().enumerate() {
        let mut ranges = Vec::from_iter(headers.iter().map(|header| header.bounds.0[attribute]));
        ranges.sort_unstable();
        ranges.dedup();
        let mut ends = Vec::from_iter(ranges.iter().map(|&[_, last]| last));
        ends.sort_unstable();
        // Range `max_count + index` may start only after `index + 1` ranges have ended.
        let mut pairs = ends.iter().zip(ranges.iter().skip(max_count));
        require(
            pairs.all(|(end, [first, _])| end < first),
            "the bounds of a segment overlap more than those of sorted rows",
        )?;
    }
    Ok(())
}

/// Returns whether a proof opens the tree of `group`. That of group 0 authenticates the bounds.
pub fn is_opened(group: u32, requested_groups: &[u32]) -> bool {
    group == 0 || requested_groups.binary_search(&group).is_ok()
}

/// Returns the chunks of the two children of the node that covers at least two `chunks`.
pub fn split_chunks(chunks: &Range<usize>) -> [Range<usize>; 2] {
    let middle = chunks.start + chunks.len().next_power_of_two() / 2;
    [chunks.start..middle, middle..chunks.end]
}

impl PrunedTree {
    /// Returns the segment's summary, and the opened chunks as those of a row segment.
    ///
    /// Fails if `is_selected` holds for the bounds of an omitted subtree.
    pub fn open_chunks(
        &self,
        requested_groups: &[u32],
        is_selected: &dyn Fn(&Bounds) -> bool,
    ) -> Result<(SegmentSummary, Vec<ChunkHeader>)> {
        let Self { row_count, ref column_groups, ref other_roots, ref items } = *self;
        validate_segment(row_count, column_groups)?;
        let groups = column_groups.iter().copied();
        let opened_groups: Arc<[_]> =
            groups.filter(|&group| is_opened(group, requested_groups)).collect();
        require(
            opened_groups.len() + other_roots.len() == column_groups.len(),
            "a segment does not have one root for each column group",
        )?;
        let (mut nodes, mut headers, mut bounds, mut index) =
            (Vec::new(), Vec::new(), Bounds::ALL, 0_usize);
        for item in items {
            bounds = (bounds.apply_changes(item.bounds_changes))
                .ok_or(VerifyError::Malformed("a bound is out of range"))?;
            require(
                row_count >= MIN_SORTED_ROW_COUNT || bounds == Bounds::ALL,
                "a segment below MIN_SORTED_ROW_COUNT has bounds",
            )?;
            let (chunk_count, node) = match &item.content {
                ItemContent::Omitted { .. } if is_selected(&bounds) => {
                    return Err(VerifyError::OmittedChunk);
                }
                ItemContent::Omitted { chunk_count, digests } => {
                    (*chunk_count as usize, TreeNode { digests: digests.clone(), bounds })
                }
                ItemContent::Chunk(commitments) => (1, TreeNode::from_chunk(commitments, bounds)),
            };
            require(
                node.digests.len() == opened_groups.len(),
                "a tree item does not have one element for each opened column group",
            )?;
            if let ItemContent::Chunk(commitments) = &item.content {
                let remaining_count =
                    (row_count as usize).saturating_sub(index.saturating_mul(CHUNK_ROW_COUNT));
                headers.push(ChunkHeader {
                    list: ListKind::Rows,
                    segment_index: 0,
                    index,
                    row_count: remaining_count.min(CHUNK_ROW_COUNT),
                    bounds,
                    weight: ONE,
                    mark_range: None,
                    column_groups: opened_groups.clone(),
                    commitments: commitments.clone(),
                });
            }
            index = index.saturating_add(chunk_count);
            nodes.push((chunk_count, node));
        }
        let mut nodes = nodes.as_slice();
        let root = (assemble_subtree(0..count_chunks(row_count), &mut nodes))
            .filter(|_| nodes.is_empty())
            .ok_or(VerifyError::Malformed("the tree items do not cover the segment"))?;
        let mut roots = [other_roots.iter(), root.digests.iter()];
        let take_root =
            |&group: &u32| roots[usize::from(is_opened(group, requested_groups))].next().copied();
        let digests = column_groups.iter().filter_map(take_root).collect();
        let digest = TreeNode { digests, bounds: root.bounds }.compute_segment_digest();
        Ok((SegmentSummary { row_count, column_groups: column_groups.clone(), digest }, headers))
    }
}

/// Rejects an empty list, with which a few bytes would decode to a whole tree or item.
fn deserialize_non_empty<'de, D: Deserializer<'de>, List, T>(
    deserializer: D,
) -> Result<List, D::Error>
where
    List: Deserialize<'de> + Deref<Target = [T]>,
{
    let list = List::deserialize(deserializer)?;
    if list.is_empty() { Err(D::Error::invalid_length(0, &"at least 1")) } else { Ok(list) }
}

/// Consumes the leading (chunk count, node) pairs of `nodes` that cover `chunks`.
fn assemble_subtree(chunks: Range<usize>, nodes: &mut &[(usize, TreeNode)]) -> Option<TreeNode> {
    let (&(chunk_count, ref node), rest) = nodes.split_first()?;
    if chunk_count == chunks.len() {
        *nodes = rest;
        return Some(node.clone());
    }
    let [left, right] = (chunks.len() > 1).then(|| split_chunks(&chunks))?;
    Some(TreeNode::from_children([assemble_subtree(left, nodes)?, assemble_subtree(right, nodes)?]))
}
