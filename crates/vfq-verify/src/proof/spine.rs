//! Reads inner nodes.
//!
//! Most of a proof is a *spine*: a chain of nodes that each have one child outside the scan. The
//! side of that child is unpredictable, so the loop here never branches on it.

use std::hint::select_unpredictable;

use vfq_core::batch_hash::ForestHasher;
use vfq_core::tree_format::{
    FormatError, KeyBox, KeySpace, NodeKind, Selector, Split, Totals, TreeRecord, Undecided,
};

use super::cursor::{Cursor, Link};

/// What the ancestors of a node determine, apart from its box.
#[derive(Clone, Copy)]
pub(super) struct Node {
    pub totals: Totals,
    pub link: Link,
}

/// The first node that is not on a spine.
pub(super) enum SpineEnd {
    /// A subtree without rows.
    Empty,
    /// A leaf, whose record is still unread.
    Leaf(Node),
    /// An inner node, whose left and right child are still unread.
    Fork(Split, [Node; 2]),
}

/// Reads the opened `node` and the spine below it, and narrows `key_box` to the spine's end.
///
/// `MEASURE_COUNT` is that of the view. As a constant, it lets the totals stay in registers.
#[inline(always)]
pub(super) fn read_spine<const MEASURE_COUNT: usize>(
    (space, selector): (&KeySpace, &Selector),
    hasher: &mut ForestHasher,
    cursor: &mut Cursor,
    key_box: &mut KeyBox,
    node: &Node,
    undecided: Undecided,
) -> Result<SpineEnd, FormatError> {
    let ranges = &space.view().measure_ranges[..MEASURE_COUNT];
    let field_count = 1 + 2 * MEASURE_COUNT;
    let mut totals = Totals::from_fields(&node.totals.0[..field_count]);
    let mut link = node.link;
    assert!(key_box.len() == space.axes().len() && key_box.len() == selector.rules().len());
    while totals.count() != 0 {
        let mut reader = cursor.start_record();
        let Some(split) = TreeRecord::read_split(&mut reader, space, key_box)? else {
            return Ok(SpineEnd::Leaf(Node { totals, link }));
        };
        let left = totals.read_part(&mut reader, ranges)?;
        let header = (NodeKind::Inner, &totals.0[..field_count]);
        let links = cursor.finish_record(reader, hasher, header, link)?;

        let interval = &mut key_box[split.axis];
        let Some((is_right, child)) = selector.find_spine_child(undecided, split, *interval) else {
            let right = Node { totals: totals - left, link: links[1] };
            return Ok(SpineEnd::Fork(split, [Node { totals: left, link: links[0] }, right]));
        };
        let parent_count = totals.count();
        for (field, left) in totals.0[..field_count].iter_mut().zip(left.0) {
            *field = select_unpredictable(is_right, field.wrapping_sub(left), left);
        }
        let offsets = links.map(|link| link.digest_offset);
        let get_link = |is_right| Link {
            digest_offset: select_unpredictable(is_right, offsets[1], offsets[0]),
            ..links[0]
        };
        if totals.count() != parent_count {
            cursor.read_hash(hasher, get_link(!is_right))?;
        }
        (*interval, link) = (child, get_link(is_right));
    }
    Ok(SpineEnd::Empty)
}
