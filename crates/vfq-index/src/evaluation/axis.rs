//! Axes: the map from one group's ranks in a segment to small, ascending positions.
//!
//! The index of a cell is the sum of each axis's position times its stride.

use std::ops::Range;

use vfq_core::level::Level;
use vfq_core::row_scan::{Classes, KeyLayout, Partition};
use vfq_core::value::{MIN_DATE, Value};

use super::steps::{Step, add_products};
use crate::calendar::{find_month, find_month_start};
use crate::segment::dictionary::{Dictionary, MAX_RANGE_LENGTH};
use crate::simd::{Block, Simd};

/// One group of a scan in one segment. Positions are defined only for ranks that the filter allows.
pub struct Axis<'a> {
    /// The index of the column, or `None` if every matching row has position 0.
    pub column: Option<usize>,
    pub position_count: u32,
    pub stride: u32,
    pub positions: Positions,
    keys: Keys<'a>,
}

/// The position of each rank.
pub enum Positions {
    Quotient(Quotient),
    Steps(Vec<Step>),
}

/// Position 0 for NULL, and otherwise `1 + unit / divisor`. The unit is `rank + rank_offset`, or
/// the month of that day minus `first_month`.
#[derive(Clone, Copy)]
pub struct Quotient {
    rank_offset: u32,
    first_month: Option<u32>,
    divisor: Divisor,
}

/// Divides integers below 2^31 by multiplying them.
#[derive(Clone, Copy)]
pub struct Divisor {
    value: u32,
    multiplier: u32,
    shift: u32,
}

/// The key of each position.
enum Keys<'a> {
    /// Position 0 is NULL. Any other plus this offset is its digit in the [`KeyLayout`].
    Consecutive(u64),
    Digits(Vec<u64>),
    /// Big-endian, padded texts.
    ShortTexts(Vec<u64>),
    Texts(Vec<&'a str>),
}

/// Ranks or periods that add `cell_offset` to the index of the cell.
#[derive(Clone)]
pub struct Piece {
    pub range: Range<u32>,
    pub cell_offset: u32,
}

impl<'a> Axis<'a> {
    /// Creates the axis for the nonempty `intervals` of ranks, with a stride of 0. `find_digit` is
    /// [`KeyLayout::find_digit`] for this group.
    pub fn new(
        simd: Simd,
        column: Option<usize>,
        dictionary: &'a Dictionary,
        intervals: &[Range<u32>],
        partition: &Partition,
        find_digit: impl Fn(&Value) -> Option<u64>,
    ) -> Self {
        let bounds = intervals[0].start..intervals[intervals.len() - 1].end;
        let ranks = intervals.iter().cloned().flatten();
        let get_key = |rank| partition.apply(&dictionary.get_value(rank));
        let get_digit = |rank| find_digit(&get_key(rank)).expect("the domain is finite");
        let prefix_length = match partition {
            Partition::Level(Level::Prefix(length)) => usize::from(*length),
            _ => usize::MAX,
        };
        let is_open_text = find_digit(&Value::Null).is_none();
        let (positions, position_count, keys) = match (partition, dictionary) {
            (Partition::Classes(classes), _) => list_classes(simd, classes, dictionary, bounds),
            (_, Dictionary::ShortTexts(texts)) if is_open_text => {
                let mask = !u64::MAX.unbounded_shr(8 * prefix_length.min(8) as u32);
                list_steps(ranks, |rank| texts.get_key(rank) & mask, Keys::ShortTexts)
            }
            (_, Dictionary::Values(values)) if is_open_text => {
                let get_prefix = |rank: u32| {
                    let text =
                        rank.checked_sub(1).and_then(|index| values[index as usize].as_text());
                    text.map_or("", |text| &text[..text.floor_char_boundary(prefix_length)])
                };
                list_steps(ranks, get_prefix, Keys::Texts)
            }
            _ if bounds.end == 1 => list_steps(ranks, |_| 0, Keys::Digits),
            (_, &Dictionary::Range { min, .. }) => {
                let first_rank = bounds.start.max(1);
                let [first_digit, last_digit] = [first_rank, bounds.end - 1].map(get_digit);
                match Quotient::new(partition, min, first_rank).filter(|_| first_digit < last_digit)
                {
                    Some(quotient) => (
                        Positions::Quotient(quotient),
                        (last_digit - first_digit + 2) as u32,
                        Keys::Consecutive(first_digit - 1),
                    ),
                    None => list_steps(list_changes(bounds, get_digit), get_digit, Keys::Digits),
                }
            }
            _ => list_steps(ranks, get_digit, Keys::Digits),
        };
        let column = column.filter(|_| position_count > 1);
        Self { column, position_count, stride: 0, positions, keys }
    }

    /// Divides `intervals` where the position changes.
    pub fn split_intervals(&self, intervals: &[Range<u32>]) -> Vec<Piece> {
        let mut pieces = Vec::with_capacity(intervals.len() + self.position_count as usize);
        let mut step_index = 0;
        for &Range { mut start, end } in intervals {
            while start < end {
                let (position, next_start) = match &self.positions {
                    Positions::Quotient(quotient) => quotient.find_step(start),
                    Positions::Steps(steps) => {
                        let later_steps = steps[step_index + 1..].iter();
                        step_index += later_steps.take_while(|step| step.start <= start).count();
                        let next = steps.get(step_index + 1);
                        (steps[step_index].value, next.map_or(end, |step| step.start))
                    }
                };
                let range = start..next_start.min(end);
                start = range.end;
                pieces.push(Piece { range, cell_offset: position * self.stride });
            }
        }
        pieces
    }

    /// Adds the key of `position` to `words`.
    #[inline(always)]
    pub fn add_key(
        &self,
        layout: &KeyLayout,
        group_index: usize,
        position: u32,
        words: &mut [u64],
    ) {
        let index = position as usize;
        match &self.keys {
            Keys::Consecutive(_) if position == 0 => {}
            Keys::Consecutive(offset) => {
                layout.add_digit(group_index, offset + index as u64, words)
            }
            Keys::Digits(digits) => layout.add_digit(group_index, digits[index], words),
            Keys::ShortTexts(keys) => {
                layout.add_text(group_index, &keys[index].to_be_bytes(), words)
            }
            Keys::Texts(texts) => layout.add_text(group_index, texts[index].as_bytes(), words),
        }
    }
}

impl Quotient {
    /// Returns the positions from `first_rank` on in a range from `min`, if they are quotients.
    fn new(partition: &Partition, min: i64, first_rank: u32) -> Option<Self> {
        let first_value = min + i64::from(first_rank) - 1;
        let divide_values = |origin: i64, width: i64| Self {
            rank_offset: ((first_value - origin).rem_euclid(width) as u32).wrapping_sub(first_rank),
            first_month: None,
            divisor: Divisor::new(width as u32),
        };
        let divide_months = |width: u32| Self {
            rank_offset: (min - 1 - MIN_DATE) as u32,
            first_month: Some(find_month((first_value - MIN_DATE) as u32) / width * width),
            divisor: Divisor::new(width),
        };
        Some(match *partition {
            Partition::Level(Level::Exact) => divide_values(0, 1),
            Partition::Level(Level::Bucket(width)) if width as u64 <= MAX_RANGE_LENGTH => {
                divide_values(0, width)
            }
            // 1900-01-01 was a Monday.
            Partition::Week => divide_values(MIN_DATE, 7),
            Partition::Level(Level::Month) => divide_months(1),
            Partition::Level(Level::Quarter) => divide_months(3),
            Partition::Level(Level::Year) => divide_months(12),
            _ => return None,
        })
    }

    /// Returns the position of `rank`, and the first rank of the next position.
    #[inline]
    pub fn find_step(self, rank: u32) -> (u32, u32) {
        let position = self.find_position(rank);
        let end_unit = position * self.divisor.value;
        let end = self.first_month.map_or(end_unit, |month| find_month_start(month + end_unit));
        (position, if rank == 0 { 1 } else { end.wrapping_sub(self.rank_offset) })
    }

    /// Adds `factor` times the position of each of `ranks` to `totals`.
    pub fn add_positions(
        self,
        simd: Simd,
        ranks: &[Block<u32>],
        factor: u32,
        totals: &mut [Block<u32>],
    ) {
        simd.vectorize(
            #[inline(always)]
            move |_| {
                add_products(
                    ranks,
                    factor,
                    totals,
                    #[inline(always)]
                    move |rank| self.find_position(rank),
                )
            },
        );
    }

    #[inline(always)]
    pub fn find_position(self, rank: u32) -> u32 {
        let value = rank.wrapping_add(self.rank_offset);
        let quotient = match self.first_month {
            Some(first_month) => {
                self.divisor.divide_months(find_month(value).wrapping_sub(first_month))
            }
            None if self.divisor.value == 1 => value,
            None => self.divisor.divide(value),
        };
        if rank == 0 { 0 } else { quotient.wrapping_add(1) }
    }
}

impl Divisor {
    /// `value` must be from 1 to 2^31.
    pub fn new(value: u32) -> Self {
        let shift = 31 + value.next_power_of_two().ilog2();
        Self { value, multiplier: (1_u64 << shift).div_ceil(value.into()) as u32, shift }
    }

    #[inline(always)]
    pub fn divide(self, dividend: u32) -> u32 {
        ((u64::from(dividend) * u64::from(self.multiplier)) >> self.shift) as u32
    }

    /// [`Self::divide`] in 32-bit arithmetic, for `dividend < 2^14` and a divisor of at most 12.
    #[inline(always)]
    fn divide_months(self, dividend: u32) -> u32 {
        dividend.wrapping_mul((self.multiplier >> 15) + 1) >> (self.shift - 15)
    }
}

/// Gives a position to each run of `ranks` with the same key, which must not descend.
#[inline(always)]
fn list_steps<'a, K: PartialEq>(
    ranks: impl Iterator<Item = u32>,
    get_key: impl Fn(u32) -> K,
    wrap_keys: fn(Vec<K>) -> Keys<'a>,
) -> (Positions, u32, Keys<'a>) {
    let (mut steps, mut keys) = (Vec::with_capacity(8), Vec::with_capacity(8));
    ranks.for_each(|start| {
        let key = get_key(start);
        if keys.last() != Some(&key) {
            steps.push(Step { start, value: keys.len() as u32 });
            keys.push(key);
        }
    });
    (Positions::Steps(steps), keys.len() as u32, wrap_keys(keys))
}

/// Iterates over the first rank in `bounds` of each value of the monotonic `get_digit`.
fn list_changes(bounds: Range<u32>, get_digit: impl Fn(u32) -> u64) -> impl Iterator<Item = u32> {
    let last_digit = get_digit(bounds.end - 1);
    std::iter::successors(Some(bounds.start), move |&start| {
        let digit = Some(get_digit(start)).filter(|&digit| digit < last_digit)?;
        let (mut equal_rank, mut greater_rank) = (start, bounds.end - 1);
        while equal_rank + 1 < greater_rank {
            match equal_rank.midpoint(greater_rank) {
                middle if get_digit(middle) == digit => equal_rank = middle,
                middle => greater_rank = middle,
            }
        }
        Some(greater_rank)
    })
}

/// Gives a position to each class that a rank in `bounds` has.
fn list_classes<'a>(
    simd: Simd,
    Classes { boundaries, classes }: &Classes,
    dictionary: &Dictionary,
    bounds: Range<u32>,
) -> (Positions, u32, Keys<'a>) {
    let (mut steps, mut start) = (Vec::new(), bounds.start);
    let ends = dictionary.find_ranks(simd, boundaries).into_iter().map(|rank| rank.min(bounds.end));
    for (end, &value) in ends.chain([bounds.end]).zip(classes) {
        if start < end {
            steps.push(Step { start, value });
            start = end;
        }
    }
    let (mut positions, mut digits) = (vec![None; classes.len()], Vec::new());
    steps.iter().for_each(|step| positions[step.value as usize] = Some(0));
    for (digit, position) in (1..).zip(&mut positions).filter(|(_, position)| position.is_some()) {
        *position = Some(digits.len() as u32);
        digits.push(digit);
    }
    steps.iter_mut().for_each(|step| step.value = positions[step.value as usize].unwrap_or(0));
    (Positions::Steps(steps), digits.len() as u32, Keys::Digits(digits))
}
