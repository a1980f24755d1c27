//! Keys of a text axis, each coded relative to a nearby key.
//!
//! A key either increments the last character of its reference, or keeps a prefix of the reference
//! and spells the rest in 4-bit symbols, which favor the characters of medical codes.

use super::bits::{BitReader, BitWriter};

// Symbols 0 to 9 are the digits.
const DOT: u64 = 10;
const END: u64 = 11;
/// This symbol and the next start an 8-bit code for the bytes from `@` to `_`.
const UPPERCASE: u64 = 12;
/// This symbol and the next start an 11-bit code for any byte.
const ESCAPE: u64 = 14;

/// Writes `key`, a big-endian string of `length` bytes.
pub(super) fn write_text(writer: &mut BitWriter, key: u64, reference: u64, length: u32) {
    let is_increment = key == increment_text(reference);
    writer.write_flag(is_increment);
    if is_increment {
        return;
    }
    let first_byte_index = ((key ^ reference) | 1).ilog2() / 8;
    writer.write_bounded(first_byte_index.into(), (length - 1).into());
    for byte_index in (0..=first_byte_index).rev() {
        if key.trailing_zeros() / 8 > byte_index {
            return writer.write_bits(END, 4);
        }
        let byte = key >> (8 * byte_index) & 0xff;
        match byte as u8 {
            b'0'..=b'9' => writer.write_bits(byte, 4),
            b'.' => writer.write_bits(DOT, 4),
            b'@'..=b'_' => writer.write_bits(UPPERCASE | byte & 1 | byte >> 1 << 4, 8),
            _ => writer.write_bits(ESCAPE | byte & 1 | byte >> 1 << 4, 11),
        }
    }
}

/// Reads a key. It can be longer than `length` bytes, so callers check its range.
#[inline(always)]
pub(super) fn read_text(reader: &mut BitReader, reference: u64, length: u32) -> u64 {
    if reader.read_flag() {
        return increment_text(reference);
    }
    let first_byte_index = reader.read_bounded((length - 1).into());
    let mut key = reference & !0xff << (8 * first_byte_index);
    for byte_index in (0..first_byte_index + 1).rev() {
        let byte = match reader.read_bits(4) {
            digit @ ..DOT => u64::from(b'0') | digit,
            DOT => b'.'.into(),
            END => break,
            symbol @ UPPERCASE..ESCAPE => u64::from(b'@') | symbol & 1 | reader.read_bits(4) << 1,
            symbol => symbol & 1 | reader.read_bits(7) << 1,
        };
        key |= byte << (8 * byte_index);
    }
    key
}

/// Adds one to the last nonzero byte of `key`.
#[inline]
fn increment_text(key: u64) -> u64 {
    key.wrapping_add(1_u64.wrapping_shl(key.trailing_zeros() / 8 * 8))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trips_relative_to_any_reference() {
        let texts = [
            *b"\0\0\0\0\0\0\0\0",
            *b"A10BA02\0",
            *b"E11.8\0\0\0",
            *b"E11.9\0\0\0",
            *b"E11.9\0\0\x01",
            *b"S72.001A",
            *b"caf\xc3\xa9 _@",
            [0xff; 8],
        ];
        for length in 1..=8 {
            let keys = texts.map(|text| u64::from_be_bytes(text) >> (64 - 8 * length));
            for (key, reference) in keys.iter().flat_map(|&key| keys.map(|other| (key, other))) {
                let mut writer = BitWriter::default();
                write_text(&mut writer, key, reference, length);
                let record: Vec<u8> = writer.take_record();
                assert_eq!(read_text(&mut BitReader::new(&record), reference, length), key);
            }
        }
    }
}
