//! The records of view maps and of aggregate trees.
//!
//! The first bit of a record is 1 for a node with two children, and 0 for a leaf.

use super::FormatError;
use super::bits::{BitReader, count_bits, decode_zigzag};
use super::key_space::{Interval, KeyBox, KeySpace, MAX_AXES};
use super::leaf::Leaf;
use super::text::read_text;
use super::totals::Totals;
use crate::batch_hash::HASH_BYTES;
use crate::schema::MAX_ROW_COUNT;
use crate::view::View;

pub(super) const VIEW_ID_ORDER: u32 = 6;
pub(super) const VIEW_TOTALS_ORDER: u32 = 20;

/// A node on the path from a view slot to a view.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum MapRecord {
    /// An inner node. Views with an identifier below this one are in its left child.
    Branch(u64),
    /// The view, with the totals of its whole tree.
    View(Totals),
}

/// A node of an aggregate tree that has rows. A node without rows has no record.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TreeRecord {
    /// An inner node, with the totals of its left and right child.
    Inner(Split, [Totals; 2]),
    /// A leaf, whose cells are in the [`Leaf`] that was passed to the reader.
    Leaf,
}

/// The division of a box between two children.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Split {
    /// The index of the divided axis.
    pub axis: usize,
    /// The least key of the right child on that axis.
    pub boundary: u64,
}

impl MapRecord {
    /// Reads and checks a record on the path to `view`, in a root of `row_count` rows.
    #[inline(always)]
    pub fn read(reader: &mut BitReader, view: &View, row_count: u64) -> Result<Self, FormatError> {
        if reader.read_flag() {
            return Ok(Self::Branch(reader.read_gamma(VIEW_ID_ORDER)));
        }
        let mut totals = Totals::from_fields(&[row_count as i64]);
        for field in &mut totals.0[select_written_fields(view)] {
            *field = decode_zigzag(reader.read_gamma(VIEW_TOTALS_ORDER));
        }
        totals.check(view, row_count.min(MAX_ROW_COUNT) as i64)?;
        Ok(Self::View(totals))
    }

    /// Advances `proof` past the path to `view` without hashing it, and returns the view's totals.
    pub fn skip_path(
        proof: &mut &[u8],
        view: &View,
        row_count: u64,
    ) -> Result<Totals, FormatError> {
        loop {
            let mut reader = BitReader::new(proof);
            let record = Self::read(&mut reader, view, row_count)?;
            (_, *proof) = reader.finish()?;
            match record {
                Self::Branch(_) => proof.split_off(..HASH_BYTES).ok_or(FormatError::Truncated)?,
                Self::View(totals) => return Ok(totals),
            };
        }
    }
}

impl TreeRecord {
    /// Reads and checks the record of a node with `key_box` and valid `totals` of at least one row.
    #[inline]
    pub fn read(
        reader: &mut BitReader,
        space: &KeySpace,
        key_box: &KeyBox,
        totals: &Totals,
        leaf: &mut Leaf,
    ) -> Result<Self, FormatError> {
        let Some(split) = Self::read_split(reader, space, key_box)? else {
            return leaf.read(reader, space, key_box, totals).map(|()| Self::Leaf);
        };
        let left = totals.read_part(reader, &space.view().measure_ranges)?;
        Ok(Self::Inner(split, [left, *totals - left]))
    }

    /// Reads only the start of a record: the checked split of an inner node, or `None` for a leaf.
    /// [`Totals::read_part`] or [`Leaf::read`] reads the rest.
    #[inline(always)]
    pub fn read_split(
        reader: &mut BitReader,
        space: &KeySpace,
        key_box: &KeyBox,
    ) -> Result<Option<Split>, FormatError> {
        if reader.read_flag() { Split::read(reader, space, key_box).map(Some) } else { Ok(None) }
    }
}

impl Split {
    /// Returns the intervals of the left and the right child, given their parent's.
    #[inline]
    pub fn divide_interval(self, Interval { min, max }: Interval) -> [Interval; 2] {
        [Interval { min, max: self.boundary - 1 }, Interval { min: self.boundary, max }]
    }

    #[inline(always)]
    fn read(
        reader: &mut BitReader,
        space: &KeySpace,
        key_box: &KeyBox,
    ) -> Result<Self, FormatError> {
        let axis = reader.read_narrow_bits(count_axis_bits(key_box)) as usize;
        let &Interval { min, max } = key_box.get(axis).ok_or(FormatError::UnknownAxis(axis))?;
        let boundary = match space.axes()[axis].text_length {
            None => min + reader.read_bounded(max - min),
            Some(length) => read_text(reader, min, length),
        };
        if boundary <= min || boundary > max {
            return Err(FormatError::SplitOutsideBox(axis));
        }
        Ok(Self { axis, boundary })
    }
}

#[inline(always)]
pub(super) fn count_axis_bits(key_box: &KeyBox) -> u32 {
    count_bits((key_box.len().wrapping_sub(1) % MAX_AXES) as u64)
}

#[inline]
pub(super) fn select_written_fields(view: &View) -> std::ops::Range<usize> {
    usize::from(view.definition.filter.is_true())..1 + 2 * view.measure_ranges.len()
}
