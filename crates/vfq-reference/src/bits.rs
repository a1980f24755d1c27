//! Bit strings and their integer codes. Bits are read from the least significant one.

use anyhow::{Context, Result, ensure};

pub struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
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
}

/// Returns the bit length of `value`, which is 0 for 0.
pub fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

pub fn decode_zigzag(value: u64) -> i64 {
    let half = (value / 2) as i64;
    if value.is_multiple_of(2) { half } else { -half - 1 }
}
