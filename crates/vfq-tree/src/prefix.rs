//! Finds how much of one scan's proof another scan's proof of the same tree repeats.
//!
//! A proof lists each node's pruned children before its opened ones. So two proofs of one tree are
//! equal up to the first node that one opens and the other prunes.

use std::sync::Arc;

use vfq_core::batch_hash::HASH_BYTES;
use vfq_core::scan::{Scan, ScanError};
use vfq_core::tree_format::{
    BitReader, Interval, KeySpace, Leaf, MAX_DEPTH, MapRecord, Overlap, Selector, Totals,
    TreeRecord, Undecided,
};
use vfq_core::view::View;

/// Compares the proofs of two scans of one view, given only the first.
pub struct PrefixFinder {
    space: KeySpace,
    /// The selectors of the cached scan and of the new scan.
    selectors: [Selector; 2],
    root_box: Vec<Interval>,
    root_overlaps: [Overlap; 2],
    key_box: Vec<Interval>,
    leaf: Leaf,
}

/// Where a subtree is in the cached proof.
#[derive(Clone, Copy)]
struct Location {
    depth: usize,
    /// Whether the subtree extends to the end of the proof.
    is_last: bool,
}

impl PrefixFinder {
    /// Compiles both scans, which must apply to `view`.
    pub fn new(view: &Arc<View>, cached_scan: &Scan, new_scan: &Scan) -> Result<Self, ScanError> {
        let space = KeySpace::new(view.clone());
        let selectors = [Selector::new(&space, cached_scan)?, Selector::new(&space, new_scan)?];
        let (root_box, leaf) = (space.build_root_box(), Leaf::new(&space));
        let root_overlaps = selectors.each_ref().map(|selector| selector.classify_box(&root_box));
        Ok(Self { space, selectors, key_box: root_box.clone(), root_box, root_overlaps, leaf })
    }

    /// Returns a number of leading bytes of `cached_proof` with which the proof of the new scan
    /// starts, for the same slot hash and `row_count`. It is the whole length exactly if both
    /// proofs are equal. The result is arbitrary unless `cached_proof` is valid.
    pub fn find_shared_length(&mut self, cached_proof: &[u8], row_count: u64) -> usize {
        let mut unread = cached_proof;
        if let Ok(totals) = MapRecord::skip_path(&mut unread, self.space.view(), row_count) {
            self.key_box.copy_from_slice(&self.root_box);
            let location = Location { depth: 0, is_last: true };
            self.skip_subtree(&mut unread, &totals, self.root_overlaps, location);
        }
        cached_proof.len() - unread.len()
    }

    /// Advances `unread` past the subtree of the current box. Returns `None` if it stops earlier,
    /// at the first difference.
    #[inline(always)]
    fn skip_subtree(
        &mut self,
        unread: &mut &[u8],
        totals: &Totals,
        overlaps: [Overlap; 2],
        location: Location,
    ) -> Option<()> {
        match overlaps {
            _ if totals.count() == 0 => Some(()),
            [Overlap::Partial(cached), Overlap::Partial(new)] => {
                self.skip_node(unread, totals, [cached, new], location)
            }
            [Overlap::Partial(_), _] | [_, Overlap::Partial(_)] => None,
            _ => unread.split_off(..HASH_BYTES).map(drop),
        }
    }

    fn skip_node(
        &mut self,
        unread: &mut &[u8],
        totals: &Totals,
        undecided: [Undecided; 2],
        Location { depth, is_last }: Location,
    ) -> Option<()> {
        let mut reader = BitReader::new(unread);
        let split = TreeRecord::read_split(&mut reader, &self.space, &self.key_box).ok();
        let Some(split) = split.filter(|_| depth < MAX_DEPTH)? else {
            // Most proofs open one leaf, which then needs no decoding.
            *unread = if is_last {
                &[]
            } else {
                self.leaf.read(&mut reader, &self.space, &self.key_box, totals).ok()?;
                reader.finish().ok()?.1
            };
            return Some(());
        };
        let left = totals.read_part(&mut reader, &self.space.view().measure_ranges).ok()?;
        let parts = [left, *totals - left];
        *unread = reader.finish().ok()?.1;

        let interval = self.key_box[split.axis];
        let cached = self.selectors[0].order_children(undecided[0], split, &mut self.key_box);
        let mut new = self.selectors[1].order_children(undecided[1], split, &mut self.key_box);
        if cached[0].side != new[0].side {
            // The order matters unless one child has no bytes.
            parts.iter().find(|part| part.count() == 0)?;
            new.reverse();
        }
        let are_last = [is_last && parts[cached[1].side].count() == 0, is_last];
        for ((cached, new), is_last) in cached.into_iter().zip(new).zip(are_last) {
            self.key_box[split.axis] = cached.interval;
            let location = Location { depth: depth + 1, is_last };
            self.skip_subtree(
                unread,
                &parts[cached.side],
                [cached.overlap, new.overlap],
                location,
            )?;
        }
        self.key_box[split.axis] = interval;
        Some(())
    }
}
