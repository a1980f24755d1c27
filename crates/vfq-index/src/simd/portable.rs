//! The kernels for any processor.

use std::array::from_fn;

use super::{
    Block, ByteTable, InstructionSet, Simd, Span, create_mask, list_spread_steps, unpack_spans,
};

#[inline(never)]
pub fn vectorize<T>(function: impl FnOnce(Simd) -> T) -> T {
    function(Simd(InstructionSet::Portable))
}

#[inline]
pub fn unpack_bytes(packed: &[u8], width: usize, spans: &[Span], output: &mut [u8]) {
    let steps = list_spread_steps(width);
    let spread = |bits: u64, &(mask, shift, distance): &(u64, usize, usize)| {
        bits & mask | (bits >> shift & mask) << distance
    };
    unpack_spans(packed, width, spans, output, |bytes| {
        steps.iter().fold(read_u64(bytes), spread).to_le_bytes()
    });
}

#[inline]
pub fn unpack_words(packed: &[u8], width: usize, spans: &[Span], output: &mut [u32]) {
    let mask = create_mask(width);
    unpack_spans::<_, 8>(packed, width, spans, output, |bytes| {
        from_fn(|index| {
            let first_bit = index * width % 256;
            (read_u64(&bytes[first_bit / 8..]) >> (first_bit % 8) & mask) as u32
        })
    });
}

#[inline]
pub fn look_up_bytes(table: &ByteTable, bytes: &Block<u8>) -> Block<u8> {
    from_fn(|index| table.values[usize::from(bytes[index])])
}

#[inline]
pub fn match_byte(bytes: &Block<u8>, value: u8) -> u64 {
    collect_flags(from_fn(|index| u8::from(bytes[index] == value)))
}

#[inline]
pub fn match_range(words: &Block<u32>, start: u32, length: u32) -> u64 {
    collect_flags(from_fn(|index| u8::from(words[index].wrapping_sub(start) < length)))
}

#[inline]
pub fn count_below(keys: &[u64; 16], limit: u64) -> u32 {
    keys.partition_point(|&key| key < limit) as u32
}

#[inline]
pub fn compress_words(words: &Block<u32>, mut mask: u64, output: &mut Block<u32>) {
    for target in &mut output[..mask.count_ones() as usize] {
        *target = words[mask.trailing_zeros() as usize % 64];
        mask &= mask - 1;
    }
}

#[inline]
fn read_u64(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("the input is padded"))
}

/// Converts bytes of 0 or 1 to bits. The product has the eight flags of a `u64` in its top byte.
#[inline]
fn collect_flags(flags: Block<u8>) -> u64 {
    u64::from_le_bytes(from_fn(|index| {
        (read_u64(&flags[8 * index..]).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
    }))
}
