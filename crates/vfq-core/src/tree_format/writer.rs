//! The encoders of records. Each is the inverse of a reader in a sibling module.

use multiversion::multiversion;

use super::bits::{PEEK_BITS, count_bits, count_payload_bits, encode_zigzag};
use super::column::{BASE_ORDER, BLOCK_LENGTH, MAX_BASE, MAX_EXCESS_BITS, WIDTH_ORDER};
use super::leaf::{KEY_COUNT_ORDER, MAX_BITMAP_SPARSITY, MeasureModel};
use super::record::{VIEW_ID_ORDER, VIEW_TOTALS_ORDER, count_axis_bits, select_written_fields};
use super::text::{ALPHABETS, Alphabet, MAX_STEP, count_form_bits, count_forms, increment_text};
use super::{
    Axis, Interval, KeyBox, KeySpace, Leaf, MAX_LEAF_CELLS, MapRecord, Split, Totals, TreeRecord,
};
use crate::view::View;

/// Writes one record.
#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    pending: u64,
    pending_bit_count: u32,
}

impl BitWriter {
    /// Writes the low `width` bits of `value`. `width` is at most 64.
    #[inline]
    pub fn write_bits(&mut self, value: u64, width: u32) {
        let value = value & !u64::MAX.unbounded_shl(width);
        self.pending |= value << self.pending_bit_count;
        self.pending_bit_count += width;
        if self.pending_bit_count >= u64::BITS {
            self.bytes.extend_from_slice(&self.pending.to_le_bytes());
            self.pending_bit_count -= u64::BITS;
            self.pending = value.unbounded_shr(width - self.pending_bit_count);
        }
    }

    /// Writes one bit.
    #[inline]
    pub fn write_flag(&mut self, flag: bool) {
        self.write_bits(flag.into(), 1);
    }

    /// Writes `value` in as many bits as `max` has.
    #[inline]
    pub fn write_bounded(&mut self, value: u64, max: u64) {
        self.write_bits(value, count_bits(max));
    }

    /// Writes `value` in the gamma code of `order`: its class in unary, then its payload.
    ///
    /// # Panics
    /// If `value` has more than `order + 56` bits.
    pub fn write_gamma(&mut self, value: u64, order: u32) {
        let class = classify_value(value, order);
        assert!(
            class < PEEK_BITS,
            "value {value} is too large for the gamma code of order {order}"
        );
        self.write_bits(1 << class, class + 1);
        self.write_bits(value, count_payload_bits(class, order));
    }

    /// Pads the record with zeros, converts it, and starts the next one.
    pub fn take_record<T: for<'a> From<&'a [u8]>>(&mut self) -> T {
        let pending_byte_count = self.pending_bit_count.div_ceil(8) as usize;
        self.bytes.extend_from_slice(&self.pending.to_le_bytes()[..pending_byte_count]);
        let record = T::from(&self.bytes);
        self.bytes.clear();
        (self.pending, self.pending_bit_count) = (0, 0);
        record
    }
}

impl MapRecord {
    /// Writes the record of an inner node. `boundary` is below 2^62.
    pub fn write_branch(writer: &mut BitWriter, boundary: u64) {
        writer.write_flag(true);
        writer.write_gamma(boundary, VIEW_ID_ORDER);
    }

    /// Writes the record of `view`. The count of an unfiltered view is implied by the owner root.
    pub fn write_view(writer: &mut BitWriter, view: &View, totals: &Totals) {
        writer.write_flag(false);
        for &field in &totals.0[select_written_fields(view)] {
            writer.write_gamma(encode_zigzag(field), VIEW_TOTALS_ORDER);
        }
    }
}

impl TreeRecord {
    /// Writes the record of an inner node with `totals`, of which `left` are in its left child.
    pub fn write_inner(
        writer: &mut BitWriter,
        space: &KeySpace,
        key_box: &KeyBox,
        totals: &Totals,
        split: Split,
        left: &Totals,
    ) {
        writer.write_flag(true);
        split.write(writer, space, key_box);
        left.write_part(writer, space.view(), totals);
    }

    /// Writes the record of a leaf whose cells add up to `totals`.
    pub fn write_leaf(
        writer: &mut BitWriter,
        space: &KeySpace,
        key_box: &KeyBox,
        totals: &Totals,
        leaf: &Leaf,
    ) {
        writer.write_flag(false);
        leaf.write(writer, space, key_box, totals);
    }
}

impl Split {
    fn write(self, writer: &mut BitWriter, space: &KeySpace, key_box: &KeyBox) {
        writer.write_bits(self.axis as u64, count_axis_bits(key_box));
        let Interval { min, max } = key_box[self.axis];
        match space.axes()[self.axis].text_length {
            None => writer.write_bounded(self.boundary.wrapping_sub(min), max - min),
            Some(length) => write_text(writer, self.boundary, min, length),
        }
    }
}

impl Totals {
    /// Writes these totals as a part of `whole`. A field that `whole` determines takes no bits.
    fn write_part(&self, writer: &mut BitWriter, view: &View, whole: &Self) {
        writer.write_bounded(self.count() as u64, whole.count() as u64);
        for index in 0..view.measure_ranges.len() {
            let (non_null_count, sum) = self.get_measure(index);
            let (min, spread) = whole.bound_non_null_count(index, self.count());
            writer.write_bounded(non_null_count.wrapping_sub(min) as u64, spread);
            if whole.infer_sum(index, non_null_count).is_none() {
                writer.write_gamma(encode_zigzag(sum), whole.choose_sum_order(index));
            }
        }
    }
}

impl Leaf {
    fn write(&self, writer: &mut BitWriter, space: &KeySpace, key_box: &KeyBox, totals: &Totals) {
        for ((keys, axis), interval) in self.dictionaries.iter().zip(space.axes()).zip(key_box) {
            write_dictionary(writer, keys, axis, *interval);
        }
        self.write_positions(writer);

        let last_index = self.positions.len() - 1;
        let counts = &self.columns[0][..last_index];
        write_column(writer, counts.iter().map(|count| count.wrapping_sub(1)));
        for (index, [non_null_counts, sums]) in self.columns[1..].as_chunks().0.iter().enumerate() {
            let model = MeasureModel::new(totals, index);
            let pairs = counts.iter().zip(non_null_counts);
            write_column(writer, pairs.map(|(&count, &part)| model.map_count(count, part)));
            let pairs = non_null_counts[..last_index].iter().zip(sums);
            let residuals = pairs.map(|(&part, sum)| sum.wrapping_sub(model.predict_sum(part)));
            write_column(writer, residuals.map(|residual| encode_zigzag(residual as i64)));
        }
    }

    fn write_positions(&self, writer: &mut BitWriter) {
        let (positions, grid_size) =
            (&self.positions, self.compute_grid_size().unwrap_or(u64::MAX));
        let cell_count = positions.len() as u64;
        // Only gaps can express the positions of a forged leaf.
        let is_dense = grid_size <= MAX_BITMAP_SPARSITY * cell_count
            && positions.iter().chain([&grid_size]).is_sorted_by(|left, right| left < right);
        writer.write_flag(is_dense);
        if !is_dense {
            writer.write_bounded(cell_count - 1, grid_size.min(MAX_LEAF_CELLS as u64) - 1);
            return write_gaps(writer, positions, 0);
        }
        writer.write_flag(cell_count == grid_size);
        if cell_count != grid_size {
            write_bitmap(writer, positions, grid_size);
        }
    }
}

fn write_dictionary(writer: &mut BitWriter, keys: &[u64], axis: &Axis, interval: Interval) {
    let Interval { min, max } = interval;
    if min == max {
        return;
    }
    writer.write_gamma(keys.len() as u64 - 1, KEY_COUNT_ORDER);
    if let Some(length) = axis.text_length {
        write_text(writer, keys[0], min, length);
        for &[previous, key] in keys.array_windows() {
            let is_increment = key == increment_text(previous);
            writer.write_flag(is_increment);
            if !is_increment {
                write_text(writer, key, previous, length);
            }
        }
    } else {
        let has_gaps = keys.array_windows().any(|&[key, next]| next != key.wrapping_add(1));
        writer.write_bounded(keys[0].wrapping_sub(min), max - min);
        writer.write_flag(has_gaps);
        if has_gaps {
            write_gaps(writer, keys, 1);
        }
    }
}

/// Writes one bit for each integer below `bit_count`, which says whether `values` has it.
fn write_bitmap(writer: &mut BitWriter, mut values: &[u64], bit_count: u64) {
    for start in (0..bit_count).step_by(u64::BITS as usize) {
        let end = bit_count.min(start + u64::from(u64::BITS));
        let (members, rest) = values.split_at(values.partition_point(|&value| value < end));
        let word = members.iter().fold(0, |word, value| word | 1 << (value - start));
        writer.write_bits(word, (end - start) as u32);
        values = rest;
    }
}

/// Writes the column of the gaps before those of `values` from `first_index` on. A gap is the
/// number of integers that are skipped.
fn write_gaps(writer: &mut BitWriter, values: &[u64], first_index: usize) {
    let get_gap = |index: usize| match index {
        0 => values[0],
        _ => values[index].wrapping_sub(values[index - 1]).wrapping_sub(1),
    };
    write_column(writer, (first_index..values.len()).map(get_gap));
}

/// Writes `key`, a big-endian string of `length` bytes.
pub(super) fn write_text(writer: &mut BitWriter, key: u64, reference: u64, length: u32) {
    let mut write_form = |index: usize| writer.write_bits(index as u64, count_form_bits(length));
    let Some(first_index) = (key ^ reference).checked_ilog2().map(|bit| bit as usize / 8) else {
        return write_form(0);
    };
    let last_index = first_index.min(key.trailing_zeros() as usize / 8);
    let bytes = &key.to_le_bytes()[last_index..=first_index];
    if let &[byte] = bytes
        && let Some(step) = byte.checked_sub(reference.to_le_bytes()[first_index])
        && usize::from(step) <= MAX_STEP
    {
        return write_form(find_step_form(first_index, step.into()));
    }
    let has_bytes = |alphabet: &Alphabet| bytes.iter().all(|&byte| alphabet.contains(byte));
    let alphabet_index = ALPHABETS.iter().position(has_bytes).expect("one alphabet has all bytes");
    write_form(find_symbol_form(first_index, last_index, alphabet_index));
    let Alphabet { first_byte, symbol_bits, .. } = ALPHABETS[alphabet_index];
    bytes.iter().for_each(|byte| writer.write_bits((byte - first_byte).into(), symbol_bits));
}

const fn find_step_form(byte_index: usize, step: usize) -> usize {
    count_forms(byte_index) + step - 1
}

const fn find_symbol_form(first_index: usize, last_index: usize, alphabet_index: usize) -> usize {
    count_forms(first_index) + MAX_STEP + ALPHABETS.len() * last_index + alphabet_index
}

impl Alphabet {
    fn contains(&self, byte: u8) -> bool {
        u32::from(byte.wrapping_sub(self.first_byte)) >> self.symbol_bits == 0
    }
}

/// Writes `values`. An empty column takes no bits.
pub(super) fn write_column(writer: &mut BitWriter, values: impl Iterator<Item = u64>) {
    write_values(writer, &mut values.collect::<Vec<_>>());
}

#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
fn write_values(writer: &mut BitWriter, values: &mut [u64]) {
    let Some(base) = values.iter().copied().min().map(|min| min.min(MAX_BASE)) else { return };
    values.iter_mut().for_each(|value| *value -= base);
    // The loops over a complete block have a constant length, and unroll.
    let (blocks, last_block) = values.as_chunks::<BLOCK_LENGTH>();
    let find_width = |block: &[u64]| count_bits(block.iter().fold(0, |bits, value| bits | value));
    let mut widths = vec![find_width(last_block); values.len().div_ceil(BLOCK_LENGTH)];
    for (width, block) in widths.iter_mut().zip(blocks) {
        *width = find_width(block);
    }
    let (min_width, excess_bits) = choose_widths(&widths);
    writer.write_gamma(base, BASE_ORDER);
    writer.write_gamma(min_width.into(), WIDTH_ORDER);
    writer.write_bounded(excess_bits.into(), MAX_EXCESS_BITS);
    for (block, &width) in blocks.iter().zip(&widths) {
        write_block(writer, block, width, min_width, excess_bits);
    }
    if let Some(&width) = widths.get(blocks.len()) {
        write_block(writer, last_block, width, min_width, excess_bits);
    }
}

#[inline(always)]
fn write_block(
    writer: &mut BitWriter,
    block: &[u64],
    width: u32,
    min_width: u32,
    excess_bits: u32,
) {
    let width = width.max(min_width);
    let (excess, block_bits) = (u64::from(width - min_width), width * block.len() as u32);
    if excess_bits + block_bits < u64::BITS {
        let word = block.iter().rfold(0, |word, value| word << width | value);
        writer.write_bits(word << excess_bits | excess, excess_bits + block_bits);
    } else {
        writer.write_bits(excess, excess_bits);
        block.iter().for_each(|&value| writer.write_bits(value, width));
    }
}

/// Returns the least width and the excess bits that are shortest for blocks that need `widths`.
#[inline(always)]
fn choose_widths(widths: &[u32]) -> (u32, u32) {
    let widen = |(min, max): (u32, u32), &width: &u32| (min.min(width), max.max(width));
    let (least, greatest) = widths.iter().fold((u64::BITS, 0), widen);
    let mut shortest = (u32::MAX, 0, 0);
    for excess_bits in 0..count_bits((greatest - least).into()) + 1 {
        let min_width = greatest.saturating_sub((1 << excess_bits) - 1);
        let width_sum: u32 = widths.iter().map(|&width| width.max(min_width)).sum();
        let column_bits = width_sum * BLOCK_LENGTH as u32 + excess_bits * widths.len() as u32;
        shortest = shortest.min((column_bits, excess_bits, min_width));
    }
    let (_, excess_bits, min_width) = shortest;
    (min_width, excess_bits)
}

/// Returns the class of `value` in the gamma code of `order`: its bits beyond `order`.
#[inline]
fn classify_value(value: u64, order: u32) -> u32 {
    count_bits(value).saturating_sub(order)
}
