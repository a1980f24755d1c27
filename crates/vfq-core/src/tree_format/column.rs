//! Sequences of integers whose length the reader knows.
//!
//! A column holds its least value and each value's difference from it, either in a fixed width or
//! in a gamma code. With a gamma code all classes precede all payloads, so that decoding one value
//! does not wait for the previous one.

use super::FormatError;
use super::bits::{
    BitReader, BitWriter, PEEK_BITS, classify_value, count_bits, count_payload_bits,
};

const BASE_ORDER: u32 = 0;
const WIDTH_ORDER: u32 = 1;

/// Writes `values` in the code that makes them shortest. An empty column takes no bits.
pub(super) fn write_column(writer: &mut BitWriter, values: impl Iterator<Item = u64> + Clone) {
    let Some(base) = values.clone().min() else { return };
    let differences = values.map(|value| value - base);
    let (is_gamma, width) = choose_code(differences.clone());
    writer.write_gamma(base, BASE_ORDER);
    writer.write_gamma(width.into(), WIDTH_ORDER);
    writer.write_flag(is_gamma);
    if is_gamma {
        differences.clone().for_each(|value| writer.write_unary(classify_value(value, width)));
        for value in differences {
            writer.write_bits(value, count_payload_bits(classify_value(value, width), width));
        }
    } else {
        differences.for_each(|value| writer.write_bits(value, width));
    }
}

/// Fills `values` from a column. Arithmetic wraps, so callers check the range of each value.
pub(super) fn read_column(reader: &mut BitReader, values: &mut [u64]) -> Result<(), FormatError> {
    if values.is_empty() {
        return Ok(());
    }
    let base = reader.read_gamma(BASE_ORDER);
    let width = reader.read_gamma(WIDTH_ORDER).min(u64::BITS.into()) as u32;
    if reader.read_flag() {
        read_classes(reader, values)?;
        for value in values {
            *value = base.wrapping_add(reader.read_payload(*value as u32, width));
        }
    } else if width == 0 {
        values.fill(base);
    } else {
        values.fill_with(|| base.wrapping_add(reader.read_bits(width)));
    }
    Ok(())
}

/// Returns whether a gamma code is shortest, and its order or else the fixed width.
fn choose_code(values: impl Iterator<Item = u64>) -> (bool, u32) {
    let mut counts_by_width = [0; u64::BITS as usize + 1];
    let (mut value_count, mut max_width) = (0, 0);
    for width in values.map(count_bits) {
        counts_by_width[width as usize] += 1;
        value_count += 1;
        max_width = max_width.max(width);
    }
    let mut best = (value_count * max_width, false, max_width);
    // A value of class `c` takes `order + 1` bits, and `2c - 1` more if `c` is positive.
    let (mut wider_count, mut class_sum) = (0, 0);
    for order in (0..max_width).rev() {
        wider_count += counts_by_width[order as usize + 1];
        class_sum += wider_count;
        best = best.min((value_count * (order + 1) + 2 * class_sum - wider_count, true, order));
    }
    (best.1, best.2)
}

/// Reads one unary number for each of `classes` by iterating over the set bits of whole words.
#[inline]
fn read_classes(reader: &mut BitReader, classes: &mut [u64]) -> Result<(), FormatError> {
    const WINDOW_MASK: u64 = (1 << PEEK_BITS) - 1;
    let mut window = reader.peek() & WINDOW_MASK;
    // The offset at which the current number starts, negative if before the window.
    let mut start = 0_i64;
    for class in classes {
        while window == 0 {
            reader.skip_bits(PEEK_BITS);
            window = reader.peek() & WINDOW_MASK;
            start -= i64::from(PEEK_BITS);
            if start < -i64::from(u64::BITS) {
                return Err(FormatError::Truncated);
            }
        }
        let end = i64::from(window.trailing_zeros());
        *class = (end - start) as u64;
        start = end + 1;
        window &= window - 1;
    }
    reader.skip_bits(start as u32);
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn encode_column(values: &[u64]) -> Vec<u8> {
        let mut writer = BitWriter::default();
        write_column(&mut writer, values.iter().copied());
        writer.take_record()
    }

    #[test]
    fn round_trips_values_of_every_magnitude() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..5_000 {
            let shifts = [rng.random_range(0..=64), rng.random_range(0..=64)];
            let expected: Vec<_> = (0..rng.random_range(0..100))
                .map(|_| {
                    rng.random::<u64>().unbounded_shr(shifts[usize::from(rng.random_bool(0.1))])
                })
                .collect();
            let record = encode_column(&expected);
            let (mut reader, mut values) = (BitReader::new(&record), vec![0; expected.len()]);
            read_column(&mut reader, &mut values).unwrap();
            assert_eq!(values, expected);
            assert_eq!(reader.finish(), Ok((&record[..], &[][..])));
        }
    }

    #[test]
    fn size_depends_on_typical_values_not_on_outliers() {
        let mut values = [0; 800];
        assert_eq!(encode_column(&values).len(), 1);
        values[7] = 1 << 40;
        assert_eq!(encode_column(&values).len(), 111);
    }
}
