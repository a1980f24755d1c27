//! Bit strings, least significant bit first.

use super::FormatError;

/// The fewest bits that [`BitReader::peek`] returns.
pub(super) const PEEK_BITS: u32 = 57;

/// Returns the number of bits in `value` without its leading zeros.
#[inline]
pub fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// Returns the low `width` bits of `word`. `width` is below 64.
#[inline(always)]
pub(super) fn keep_low_bits(word: u64, width: u32) -> u64 {
    word & ((1 << width) - 1)
}

/// Maps integers of small magnitude to small unsigned integers.
#[inline]
pub fn encode_zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

/// The inverse of [`encode_zigzag`].
#[inline]
pub fn decode_zigzag(value: u64) -> i64 {
    (value >> 1) as i64 ^ -((value & 1) as i64)
}

/// Returns the bits that identify a value within its class. Above class 0 the top bit is implied.
#[inline]
pub(super) fn count_payload_bits(class: u32, order: u32) -> u32 {
    (order + class.saturating_sub(1)).min(u64::BITS - 1)
}

/// Reads one record from the start of untrusted bytes.
///
/// Reads cannot fail: past the end they yield zeros, and [`BitReader::finish`] reports it. A read
/// can return any value that fits its width, so callers check ranges.
#[derive(Clone)]
pub struct BitReader<'a> {
    bytes: &'a [u8],
    bit_index: usize,
}

impl<'a> BitReader<'a> {
    /// Starts at the first bit of `bytes`.
    #[inline(always)]
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, bit_index: 0 }
    }

    /// Returns a word that starts with the next [`PEEK_BITS`] bits.
    #[inline(always)]
    pub(super) fn peek(&self) -> u64 {
        let byte_index = self.bit_index / 8;
        let word = match self.bytes.get(byte_index..byte_index + 8) {
            Some(bytes) => u64::from_le_bytes(bytes.try_into().expect("the range has 8 bytes")),
            None => read_last_bytes(self.bytes, byte_index),
        };
        word >> (self.bit_index % 8)
    }

    /// Advances by `width` bits.
    #[inline(always)]
    pub(super) fn skip_bits(&mut self, width: u32) {
        self.bit_index += width as usize;
    }

    /// Goes back by `width` of the bits that have been read.
    #[inline(always)]
    pub(super) fn unread_bits(&mut self, width: u32) {
        self.bit_index -= width as usize;
    }

    /// Reads `width` bits. `width` is at most [`PEEK_BITS`].
    #[inline(always)]
    pub(super) fn read_narrow_bits(&mut self, width: u32) -> u64 {
        let value = keep_low_bits(self.peek(), width);
        self.skip_bits(width);
        value
    }

    /// Reads `width` bits. `width` is at most 64.
    #[inline(always)]
    pub fn read_bits(&mut self, width: u32) -> u64 {
        if width > PEEK_BITS {
            std::hint::cold_path();
            return self.read_narrow_bits(32) | self.read_narrow_bits(width - 32) << 32;
        }
        self.read_narrow_bits(width)
    }

    /// Reads one bit.
    #[inline(always)]
    pub fn read_flag(&mut self) -> bool {
        self.read_narrow_bits(1) == 1
    }

    /// Reads as many bits as `max` has, which is at most 57. The result can exceed `max`.
    #[inline(always)]
    pub fn read_bounded(&mut self, max: u64) -> u64 {
        self.read_narrow_bits(count_bits(max))
    }

    /// Reads a value in the gamma code of `order`.
    #[inline(always)]
    pub fn read_gamma(&mut self, order: u32) -> u64 {
        let word = self.peek();
        let class = (word | 1 << (PEEK_BITS - 1)).trailing_zeros();
        let width = count_payload_bits(class, order);
        self.skip_bits(class + 1);
        let payload = if class + width < PEEK_BITS {
            self.skip_bits(width);
            keep_low_bits(word >> 1 >> class, width)
        } else {
            std::hint::cold_path();
            self.read_bits(width)
        };
        payload | u64::from(class > 0) << width
    }

    /// Returns the bytes of the record and the bytes after it.
    #[inline(always)]
    pub fn finish(self) -> Result<(&'a [u8], &'a [u8]), FormatError> {
        self.bytes.split_at_checked((self.bit_index + 7) >> 3).ok_or(FormatError::Truncated)
    }
}

/// Returns the fewer than 8 bytes from `byte_index` on, extended with zeros.
#[cold]
fn read_last_bytes(bytes: &[u8], byte_index: usize) -> u64 {
    match bytes.last_chunk() {
        Some(last) if byte_index < bytes.len() => {
            u64::from_le_bytes(*last) >> (8 * (byte_index + 8 - bytes.len()))
        }
        _ => bytes.iter().skip(byte_index).rfold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tree_format::writer::BitWriter;

    #[test]
    fn round_trips_every_width_at_every_alignment() {
        let mut writer = BitWriter::default();
        for (padding, width) in
            (0..8).flat_map(|padding| (0..=64).map(move |width| (padding, width)))
        {
            let value = 0xd6e8_feb8_6659_fd93_u64.unbounded_shr(64 - width);
            writer.write_bits(0, padding);
            writer.write_bits(value, width);
            writer.write_gamma(value, 8 + padding);
            let record: Vec<u8> = writer.take_record();

            let mut reader = BitReader::new(&record);
            reader.skip_bits(padding);
            assert_eq!((reader.read_bits(width), reader.read_gamma(8 + padding)), (value, value));
            assert_eq!(reader.finish(), Ok((&record[..], &[][..])));
        }
    }

    #[test]
    fn reports_a_read_past_the_end() {
        let mut reader = BitReader::new(&[0xff]);
        assert_eq!(reader.read_bits(9), 0xff);
        assert_eq!(reader.finish(), Err(FormatError::Truncated));
    }

    #[test]
    fn zigzag_orders_by_magnitude() {
        let values = [0, -1, 1, i64::MAX, i64::MIN];
        assert_eq!(values.map(encode_zigzag), [0, 1, 2, u64::MAX - 1, u64::MAX]);
        assert_eq!(values.map(encode_zigzag).map(decode_zigzag), values);
    }
}
