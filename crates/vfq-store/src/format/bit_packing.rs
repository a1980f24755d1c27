//! Fixed-width packing of 32-bit integers, in the blocks of the `bitpacking` crate.

use bitpacking::{BitPacker, BitPacker4x};
use serde::{Deserialize, Serialize};

const BLOCK_LENGTH: usize = BitPacker4x::BLOCK_LEN;

/// A sequence of integers, each stored in the number of bits that the largest one needs.
#[derive(Serialize, Deserialize)]
pub struct PackedIntegers {
    bit_width: u8,
    /// The last block is padded with zeros.
    bytes: bytes::Bytes,
}

impl PackedIntegers {
    /// Packs `values`.
    pub fn pack(mut values: Vec<u32>) -> Self {
        let bit_width =
            (u32::BITS - values.iter().fold(0, |bits, value| bits | value).leading_zeros()) as u8;
        values.resize(values.len().next_multiple_of(BLOCK_LENGTH), 0);
        let (packer, block_size) =
            (BitPacker4x::new(), BitPacker4x::compressed_block_size(bit_width));
        let mut bytes = vec![0; values.len() / BLOCK_LENGTH * block_size];
        for (index, block) in values.chunks_exact(BLOCK_LENGTH).enumerate() {
            packer.compress(block, &mut bytes[index * block_size..], bit_width);
        }
        Self { bit_width, bytes: bytes.into() }
    }

    /// Returns the values, or `None` if the length of the data does not match `value_count`.
    pub fn unpack(&self, value_count: usize) -> Option<Vec<u32>> {
        let (packer, block_size) =
            (BitPacker4x::new(), BitPacker4x::compressed_block_size(self.bit_width));
        let block_count = value_count.div_ceil(BLOCK_LENGTH);
        if u32::from(self.bit_width) > u32::BITS
            || self.bytes.len() != block_count.checked_mul(block_size)?
        {
            return None;
        }
        let mut values = vec![0; block_count * BLOCK_LENGTH];
        for (index, block) in values.chunks_exact_mut(BLOCK_LENGTH).enumerate() {
            packer.decompress(&self.bytes[index * block_size..], block, self.bit_width);
        }
        values.truncate(value_count);
        Some(values)
    }

    /// Returns whether every value is 0.
    pub fn is_zero(&self) -> bool {
        self.bit_width == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trips_every_bit_width() {
        for bit_width in 0..=32 {
            let max_value = ((1u64 << bit_width) - 1) as u32;
            for value_count in [0, 1, 7, 128, 129] {
                let values: Vec<u32> = (0..value_count as u32)
                    .map(|index| !index.wrapping_mul(0x9e37_79b9) & max_value)
                    .collect();
                assert_eq!(PackedIntegers::pack(values.clone()).unpack(value_count), Some(values));
            }
        }
    }

    #[test]
    fn rejects_wrong_value_count() {
        let packed = PackedIntegers::pack(vec![1, 2, 255]);
        assert!(packed.unpack(129).is_none());
        assert!(packed.unpack(usize::MAX).is_none());
    }
}
