//! Bit strings and their integer codes. Bits are read from the least significant one.

use anyhow::{Context, Result, ensure};

pub struct BitReader<'a> {
    bytes: &'a [u8],
    pub position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    pub fn count_remaining(&self) -> usize {
        8 * self.bytes.len() - self.position
    }

    pub fn read_bit(&mut self) -> Result<bool> {
        let byte = self.bytes.get(self.position / 8).context("the bit string is truncated")?;
        let bit = (byte >> (self.position % 8)) & 1;
        self.position += 1;
        Ok(bit == 1)
    }

    pub fn read_bits(&mut self, width: u32) -> Result<u64> {
        ensure!(width <= 64, "a value has {width} bits, over 64");
        (0..width).map(|index| Ok(u64::from(self.read_bit()?) << index)).sum()
    }

    /// Reads `bounded(max)`, and rejects a value above `max`.
    pub fn read_bounded(&mut self, max: u64) -> Result<u64> {
        let value = self.read_bits(count_bits(max))?;
        ensure!(value <= max, "the value {value} exceeds its bound {max}");
        Ok(value)
    }

    /// Reads `gamma(order)`.
    pub fn read_gamma(&mut self, order: u32) -> Result<u64> {
        let mut class = 0;
        while !self.read_bit()? && class < 56 {
            class += 1;
        }
        let width = (order + class.max(1) - 1).min(63);
        Ok((u64::from(class > 0) << width) | self.read_bits(width)?)
    }

    /// Reads a `column` of `length` values, whose base and blocks have at most `max_width` bits.
    pub fn read_column(&mut self, length: usize, max_width: u32) -> Result<Vec<u64>> {
        let mut values = Vec::new();
        if length == 0 {
            return Ok(values);
        }
        let (base, least_width) = (self.read_gamma(0)?, self.read_gamma(1)?);
        ensure!(count_bits(base) <= max_width, "a column's base has over {max_width} bits");
        let excess_width = self.read_bits(3)? as u32;
        while values.len() < length {
            let width = least_width + self.read_bits(excess_width)?;
            ensure!(width <= max_width.into(), "a column's block has over {max_width} bits");
            for _ in 0..(length - values.len()).min(4) {
                values.push(base.wrapping_add(self.read_bits(width as u32)?));
            }
        }
        Ok(values)
    }

    /// Reads `text(reference)` on an axis of `byte_count` bytes.
    pub fn read_text(&mut self, reference: u64, byte_count: usize) -> Result<u64> {
        let form = self.read_bits([3, 4, 5, 6, 6, 7, 7, 7][byte_count - 1])?;
        if form == 0 || form > 124 {
            return Ok(reference);
        }
        let (mut form, mut byte_index) = (form - 1, 0);
        while form >= 2 + 3 * (byte_index + 1) {
            form -= 2 + 3 * (byte_index + 1);
            byte_index += 1;
        }
        let leading_bytes = reference >> (8 * byte_index);
        if form < 2 {
            return Ok(leading_bytes.wrapping_add(form + 1) << (8 * byte_index));
        }
        let (width, first_symbol) = [(4, b'*'), (6, b' '), (8, 0)][(form - 2) as usize % 3];
        let mut key = (leading_bytes & !0xff) << (8 * byte_index);
        for index in (form - 2) / 3..=byte_index {
            key |= (u64::from(first_symbol) + self.read_bits(width)?) << (8 * index);
        }
        Ok(key)
    }

    /// Skips the padding up to a whole byte. Returns the bytes from the bit position `start` on.
    pub fn finish_record(&mut self, start: usize) -> &'a [u8] {
        self.position = self.position.next_multiple_of(8);
        &self.bytes[start / 8..self.position / 8]
    }
}

/// Returns the bit length of `value`, which is 0 for 0.
pub fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

pub fn decode_zigzag(value: u64) -> i64 {
    let half = (value / 2) as i64;
    if value.is_multiple_of(2) { half } else { -half - 1 }
}
