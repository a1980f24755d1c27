//! Fixed-width packing of unsigned integers, least significant bit first.

use serde::{Deserialize, Serialize};

/// A sequence of integers, each stored in the number of bits that the largest one needs.
#[derive(Serialize, Deserialize)]
pub struct PackedIntegers {
    bit_width: u8,
    bytes: bytes::Bytes,
}

impl PackedIntegers {
    /// Packs `values`, none of which may exceed `max_value`.
    pub fn pack(values: impl ExactSizeIterator<Item = u64>, max_value: u64) -> Self {
        let bit_width = u64::BITS - max_value.leading_zeros();
        let mut bytes = Vec::with_capacity((values.len() * bit_width as usize).div_ceil(8));
        let (mut buffer, mut bit_count) = (0u128, 0);
        for value in values {
            buffer |= u128::from(value) << bit_count;
            bit_count += bit_width;
            if bit_count >= u64::BITS {
                bytes.extend_from_slice(&(buffer as u64).to_le_bytes());
                buffer >>= u64::BITS;
                bit_count -= u64::BITS;
            }
        }
        bytes.extend_from_slice(&buffer.to_le_bytes()[..bit_count.div_ceil(8) as usize]);
        Self { bit_width: bit_width as u8, bytes: bytes.into() }
    }

    /// Returns the values, or `None` if the length of the data does not match `value_count`.
    pub fn unpack(&self, value_count: usize) -> Option<impl ExactSizeIterator<Item = u64>> {
        let bit_width = usize::from(self.bit_width);
        if bit_width > 64 || self.bytes.len() != value_count.checked_mul(bit_width)?.div_ceil(8) {
            return None;
        }
        let mask = (1u128 << bit_width) - 1;
        // The padding lets every value be read with one 16-byte load.
        let padded = [&self.bytes[..], &[0; 16]].concat();
        Some((0..value_count).map(move |index| {
            let bit_offset = index * bit_width;
            let window = padded[bit_offset / 8..].first_chunk().expect("the data is padded");
            ((u128::from_le_bytes(*window) >> (bit_offset % 8)) & mask) as u64
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trips_every_bit_width() {
        for bit_width in 0..=64 {
            let max_value = ((1u128 << bit_width) - 1) as u64;
            for value_count in [0, 1, 7, 64, 65] {
                let values: Vec<u64> = (0..value_count as u64)
                    .map(|index| !index.wrapping_mul(0x9e37_79b9_7f4a_7c15) & max_value)
                    .collect();
                let packed = PackedIntegers::pack(values.iter().copied(), max_value);
                assert_eq!(packed.unpack(value_count).unwrap().collect::<Vec<_>>(), values);
            }
        }
    }

    #[test]
    fn rejects_wrong_value_count() {
        let packed = PackedIntegers::pack([1, 2, 255].into_iter(), 255);
        assert!(packed.unpack(2).is_none());
        assert!(packed.unpack(usize::MAX).is_none());
    }
}
