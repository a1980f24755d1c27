//! Marks: the per-proof column that matches each cancelled row with an equal retraction.
//!
//! A scan proof has the four constants below. A row sum numbers its runs of retractions instead, and
//! marks a cancelled row like its retraction: see [`crate::row_sum::RowScope::list_mark_ranges`].

use vfq_core::schema::ValueType;

use crate::argument::circuit::{Formula, Leaf, Step};
use crate::argument::fractions::{Numerator, Series};
use crate::argument::lookup::Column;
use crate::argument::table::{RowFunction, Table};
use crate::argument::transcript::Transcript;
use crate::chunk_tree::{ChunkHeader, MARK_ATTRIBUTE};
use crate::column::ColumnFormat;
use crate::field::{ONE, Scalar, ZERO, iterate_powers};
use crate::generators::PAGE_SLOT_COUNT;
use crate::layout::ListKind;

/// The mark of a row that counts.
pub const LIVE: u8 = 0;
/// The mark of a row that a matched retraction equals.
pub const CANCELLED: u8 = 1;
/// The mark of a retraction that a cancelled row equals.
pub const MATCHED: u8 = 2;
/// The mark of a retraction whose row is in no opened chunk. No scan may select it.
pub const UNMATCHED: u8 = 3;

/// The challenges that follow the commitments to the marks.
pub struct MarkChallenges {
    unmatched_weight: Scalar,
    pole: Scalar,
    base: Scalar,
    /// The number of column groups. The page of marks follows theirs.
    group_count: usize,
}

impl MarkChallenges {
    pub fn draw(transcript: &mut Transcript, group_count: usize) -> Self {
        let [unmatched_weight, pole, base] = [(); 3].map(|()| transcript.draw_challenge());
        Self { unmatched_weight, pole, base, group_count }
    }

    /// Returns the column of marks, with a piece for each. Its lookup restricts rows to the first
    /// two, retractions to the others, and padding to 0.
    pub fn build_column(&self) -> Column {
        let marks = [LIVE, CANCELLED, MATCHED, UNMATCHED];
        let piece_starts = marks.map(|mark| [u64::from(mark)].into()).into();
        Column { piece_starts, ..self.build_range_column(UNMATCHED) }
    }

    /// Returns a column of one piece for the marks up to `max_mark`. Its lookup restricts each row to
    /// the range of its chunk.
    pub fn build_range_column(&self, max_mark: u8) -> Column {
        let value_type = ValueType::Integer { min: 1, max: max_mark.into() };
        let format = ColumnFormat {
            attribute: MARK_ATTRIBUTE,
            domain: value_type.domain(),
            value_type,
            column_group: 0,
            first_slot: 0,
            word_count: 1,
        };
        Column::new(self.group_count, format)
    }

    /// Returns the factor of every scan, given the index of the column of marks. A selected,
    /// unmatched retraction adds a multiple of a weight that no cell has.
    pub fn build_leaf(&self, column: usize) -> Formula {
        let create_step = |(mark, value): (u8, _)| Step {
            column,
            pieces: usize::from(mark)..usize::from(mark) + 1,
            value,
        };
        let steps = [(LIVE, ONE), (UNMATCHED, self.unmatched_weight)].map(create_step).into();
        Formula::Leaf(Leaf { steps, slot_weights: Vec::new() })
    }

    /// Returns the fractions with numerator 1 for a cancelled row and -1 for a matched retraction.
    /// Their sum over all parts is zero only if both are the same multiset of committed words.
    ///
    /// In a row sum, the numerators are the mark and its negation, and the mark is one of the words.
    pub fn build_series<'a>(&self, table: &'a Table, headers: &[ChunkHeader]) -> Series<'a> {
        let mark_slot = self.group_count * PAGE_SLOT_COUNT;
        let get_offset = |header: &ChunkHeader| match (header.list, header.mark_range) {
            (ListKind::Rows, _) => ZERO,
            (ListKind::Retractions, None) => -Scalar::from(UNMATCHED),
            (ListKind::Retractions, Some([mark, _])) => -Scalar::from(2 * u64::from(mark)),
        };
        let numerator = Numerator::Affine(RowFunction {
            constant: ZERO,
            slot_weights: vec![(mark_slot, ONE)],
            row_terms: headers.iter().map(get_offset).collect(),
        });
        let is_row_sum = headers.iter().any(|header| header.mark_range.is_some());
        let slots = 0..mark_slot + usize::from(is_row_sum);
        let slot_weights = slots.zip(iterate_powers(self.base)).collect();
        let denominator = RowFunction { constant: self.pole, slot_weights, row_terms: Vec::new() };
        Series { table, numerator, denominator }
    }
}
