//! The encoding of a list of summaries in a transition. It omits repeated column groups, so that
//! all segments of an owner with hundreds of them fit into one proof.

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serializer};
use vfq_core::hash::Hash;
use vfq_core::root::MAX_SEGMENT_COUNT;

use crate::layout::{MAX_GROUP_COUNT, SegmentSummary, validate_segment};

/// The column groups before the first summary.
const INITIAL_GROUPS: &[u32] = &[0];
/// The most column groups of all summaries of a list together. Repeated ones take no bytes in a
/// proof, but cost the verifier time and memory.
const MAX_TOTAL_GROUP_COUNT: usize = 512 * MAX_SEGMENT_COUNT;

pub fn serialize<S: Serializer>(list: &[SegmentSummary], serializer: S) -> Result<S::Ok, S::Error> {
    let mut previous = INITIAL_GROUPS;
    serializer.collect_seq(list.iter().map(
        |SegmentSummary { row_count, column_groups, digest }| {
            let is_changed = std::mem::replace(&mut previous, column_groups) != column_groups;
            (row_count, is_changed.then_some(column_groups), digest)
        },
    ))
}

/// Accepts only valid summaries.
pub fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<SegmentSummary>, D::Error> {
    let entries = Vec::<(u64, Option<Vec<u32>>, Hash)>::deserialize(deserializer)?;
    let (mut list, mut column_groups) = (Vec::new(), INITIAL_GROUPS.to_vec());
    let mut total_group_count = 0;
    for (row_count, changed_groups, digest) in entries {
        column_groups = changed_groups.unwrap_or(column_groups);
        total_group_count += column_groups.len();
        if list.len() == MAX_SEGMENT_COUNT
            || column_groups.len() > MAX_GROUP_COUNT
            || total_group_count > MAX_TOTAL_GROUP_COUNT
        {
            return Err(D::Error::custom("the list has too many segments or column groups"));
        }
        validate_segment(row_count, &column_groups).map_err(D::Error::custom)?;
        list.push(SegmentSummary { row_count, column_groups: column_groups.clone(), digest });
    }
    Ok(list)
}
