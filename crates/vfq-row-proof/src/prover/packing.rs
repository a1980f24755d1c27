//! The compact encoding of one slot of a stored chunk.

use serde::{Deserialize, Serialize};

/// A dictionary rarely shortens narrower values.
const MAX_DIRECT_BIT_WIDTH: u32 = 14;

/// Integers, as indexes into a dictionary or else as offsets from the least.
#[derive(Serialize, Deserialize)]
pub struct SlotEncoding {
    min: u64,
    /// The differences between the ascending distinct values, or empty for offsets.
    dictionary_steps: Vec<u64>,
    bit_width: u32,
}

/// Appends the packed bits of `values` to `output`.
pub fn pack_slot(values: &[u64], output: &mut Vec<u8>) -> SlotEncoding {
    let (min, max) =
        values.iter().fold((u64::MAX, 0), |(min, max), &value| (value.min(min), value.max(max)));
    let mut encoding =
        SlotEncoding { min, dictionary_steps: Vec::new(), bit_width: count_bits(max - min) };
    let mut dictionary = Vec::new();
    if encoding.bit_width >= MAX_DIRECT_BIT_WIDTH {
        dictionary.extend_from_slice(values);
        dictionary.sort_unstable();
        dictionary.dedup();
        let dictionary_steps: Vec<_> =
            dictionary.windows(2).map(|pair| pair[1] - pair[0]).collect();
        let dictionary_bits: u32 =
            dictionary_steps.iter().map(|&step| 8 * count_bits(step).div_ceil(7)).sum();
        let bit_width = count_bits(dictionary_steps.len() as u64);
        if dictionary_bits < (encoding.bit_width - bit_width) * values.len() as u32 {
            encoding = SlotEncoding { min, dictionary_steps, bit_width };
        }
    }
    let (mut buffer, mut bit_count) = (0_u128, 0);
    for value in values {
        let code = match encoding.dictionary_steps.is_empty() {
            true => value - min,
            false => dictionary.partition_point(|entry| entry < value) as u64,
        };
        (buffer, bit_count) =
            (buffer | u128::from(code) << bit_count, bit_count + encoding.bit_width);
        if bit_count >= 64 {
            output.extend((buffer as u64).to_le_bytes());
            (buffer, bit_count) = (buffer >> 64, bit_count - 64);
        }
    }
    if bit_count > 0 {
        output.extend((buffer as u64).to_le_bytes());
    }
    encoding
}

impl SlotEncoding {
    /// Fills `values` from the start of `input`, and advances it. Returns `None` if it is invalid.
    pub fn unpack_slot(&self, input: &mut &[u8], values: &mut [u64]) -> Option<()> {
        let bit_width = self.bit_width as usize;
        let bytes = input.split_off(..(values.len() * bit_width).div_ceil(64) * 8)?;
        let mask = u64::MAX.checked_shr(64_u32.checked_sub(self.bit_width)?).unwrap_or(0);
        let bytes = [bytes, &[0; 16]].concat();
        let positions = values.iter_mut().zip((0..).map(|index| index * bit_width));
        match bit_width {
            0 => positions.for_each(|(value, _)| *value = 0),
            ..=57 => {
                for (value, bit) in positions {
                    *value = u64::from_le_bytes(*bytes[bit / 8..][..8].first_chunk()?) >> (bit % 8)
                        & mask;
                }
            }
            _ => {
                for (value, bit) in positions {
                    *value = (u128::from_le_bytes(*bytes[bit / 8..].first_chunk()?) >> (bit % 8))
                        as u64
                        & mask;
                }
            }
        }
        if self.dictionary_steps.is_empty() {
            values.iter_mut().for_each(|value| *value = value.wrapping_add(self.min));
            return Some(());
        }
        let mut dictionary = vec![self.min; self.dictionary_steps.len() + 1];
        for (index, &step) in self.dictionary_steps.iter().enumerate() {
            dictionary[index + 1] = dictionary[index].wrapping_add(step);
        }
        values
            .iter_mut()
            .try_for_each(|value| dictionary.get(*value as usize).map(|entry| *value = *entry))
    }
}

fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}
