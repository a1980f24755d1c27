//! Sequences of integers whose length the reader knows.
//!
//! A column holds its least value and each value's difference from it, in one of three codes. The
//! unary parts of all values precede their binary parts, so that decoding one value does not wait
//! for the previous one.

use super::FormatError;
use super::bits::{
    BitReader, BitWriter, PEEK_BITS, classify_value, count_bits, count_payload_bits,
};

const BASE_ORDER: u32 = 0;
const WIDTH_ORDER: u32 = 1;
/// The greatest number that a writer puts in unary.
const MAX_UNARY: u64 = 64;
/// The gamma code decodes slowest, so it is chosen only if it saves a bit for this many values.
const GAMMA_VALUES_PER_PENALTY_BIT: u64 = 4;

/// The codes, from the fastest to decode. Each has a width as its parameter.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Code {
    /// Each value has `width` bits.
    Fixed,
    /// The low `width` bits are binary and the rest is unary. Best for values of one magnitude.
    Rice,
    /// The gamma code of order `width`. Best if a few values are much larger than the others.
    Gamma,
}

/// Writes `values` in the code that makes them shortest. An empty column takes no bits.
pub(super) fn write_column(writer: &mut BitWriter, values: impl Iterator<Item = u64>) {
    let mut values: Vec<_> = values.collect();
    let Some(&base) = values.iter().min() else { return };
    values.iter_mut().for_each(|value| *value -= base);
    let (code, width) = choose_code(&values);
    writer.write_gamma(base, BASE_ORDER);
    writer.write_gamma(width.into(), WIDTH_ORDER);
    writer.write_flag(code != Code::Fixed);
    if code != Code::Fixed {
        writer.write_flag(code == Code::Gamma);
    }
    let values = values.iter().copied();
    if code == Code::Gamma {
        values.clone().for_each(|value| writer.write_unary(classify_value(value, width)));
        let get_width = |value| count_payload_bits(classify_value(value, width), width);
        return values.for_each(|value| writer.write_bits(value, get_width(value)));
    }
    if code == Code::Rice {
        values.clone().for_each(|value| writer.write_unary((value >> width) as u32));
    }
    if width > 0 {
        values.for_each(|value| writer.write_bits(value, width));
    }
}

/// Fills `values` from a column. Arithmetic wraps, so callers check the range of each value.
pub(super) fn read_column(reader: &mut BitReader, values: &mut [u64]) -> Result<(), FormatError> {
    if values.is_empty() {
        return Ok(());
    }
    let base = reader.read_gamma(BASE_ORDER);
    let width = reader.read_gamma(WIDTH_ORDER).min(PEEK_BITS.into()) as u32;
    let has_unary_parts = reader.read_flag();
    let is_gamma = has_unary_parts && reader.read_flag();
    if has_unary_parts {
        read_unary_parts(reader, values)?;
    } else {
        values.fill(0);
    }
    // A local copy keeps the bit index in a register.
    let mut local = reader.clone();
    if is_gamma {
        replace_values(values, base, |class| local.read_payload(class as u32, width));
    } else if width > 0 {
        replace_values(values, base, |high| high << width | local.read_bits(width));
    } else if base > 0 {
        replace_values(values, base, |value| value);
    }
    *reader = local;
    Ok(())
}

#[inline(always)]
fn replace_values(values: &mut [u64], base: u64, mut decode: impl FnMut(u64) -> u64) {
    for value in values {
        *value = base.wrapping_add(decode(*value));
    }
}

/// Returns the code and the width that take the fewest bits.
fn choose_code(values: &[u64]) -> (Code, u32) {
    let upper_bound = values.iter().fold(0, |bits, value| bits | value);
    let (value_count, max_width) = (values.len() as u64, count_bits(upper_bound));
    if max_width <= 1 {
        return (Code::Fixed, max_width);
    }
    let mut best = (u64::MAX, Code::Gamma, 0);
    let mut consider_code = |code, width: u32, extra_bits| {
        if width <= PEEK_BITS {
            best = best.min((value_count * u64::from(width) + extra_bits, code, width));
        }
    };
    consider_code(Code::Fixed, max_width, 0);

    let mean = values.iter().copied().fold(0, u64::wrapping_add) / value_count;
    let width = (mean | 1).ilog2();
    if upper_bound >> width <= MAX_UNARY {
        consider_code(Code::Rice, width, values.iter().map(|value| (value >> width) + 1).sum());
    }

    let mut counts_by_width = [0_u16; u64::BITS as usize + 1];
    values.iter().for_each(|&value| counts_by_width[count_bits(value) as usize] += 1);
    // A value of class `c` takes `width + 1` bits, and `2c - 1` more if `c` is positive.
    let (mut wider_count, mut class_sum) = (0, 0);
    for width in (0..max_width).rev() {
        wider_count += u64::from(counts_by_width[width as usize + 1]);
        class_sum += wider_count;
        let penalty = value_count / GAMMA_VALUES_PER_PENALTY_BIT;
        consider_code(Code::Gamma, width, value_count + 2 * class_sum - wider_count + penalty);
    }
    (best.1, best.2)
}

/// Reads a unary number for each of `values`, by iterating over the set bits of whole words.
#[inline(never)]
fn read_unary_parts(reader: &mut BitReader, values: &mut [u64]) -> Result<(), FormatError> {
    let (mut index, mut zero_count) = (0, 0);
    while zero_count <= MAX_UNARY {
        let mut window = reader.peek();
        // The offset at which the current number starts. It wraps if that is before the window.
        let mut start = zero_count.wrapping_neg();
        while window != 0 {
            let end = u64::from(window.trailing_zeros());
            values[index] = end.wrapping_sub(start);
            (index, start, window) = (index + 1, end + 1, window & (window - 1));
            if index == values.len() {
                reader.skip_bits(start as u32);
                return Ok(());
            }
        }
        reader.skip_bits(PEEK_BITS);
        zero_count = u64::from(PEEK_BITS).wrapping_sub(start);
    }
    Err(FormatError::Truncated)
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
