//! The kernels for AVX-512 with VBMI: Ice Lake, Zen 4 and later.

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::must_cast as cast;

use super::{
    Block, ByteTable, InstructionSet, Simd, Span, create_mask, enable_features, unpack_spans,
};

enable_features! {
    [
        "avx512f", "avx512bw", "avx512dq", "avx512vl", "avx512vbmi", "avx512vpopcntdq",
        "bmi1", "bmi2", "lzcnt", "popcnt"
    ]

    pub fn vectorize<T>(function: impl FnOnce(Simd) -> T) -> T {
        function(Simd(InstructionSet::Avx512))
    }

    pub fn unpack_bytes(packed: &[u8], width: usize, spans: &[Span], output: &mut [u8]) {
        // Each 64-bit lane receives the bytes of 8 rows, and then shifts each row into one byte.
        const BYTE_INDEXES: u64 = 0x0706_0504_0302_0100;
        let sources: [u64; 8] =
            from_fn(|lane| (lane * width) as u64 * 0x0101_0101_0101_0101 + BYTE_INDEXES);
        let shifts = _mm512_set1_epi64((BYTE_INDEXES * width as u64) as i64);
        let (sources, mask) = (cast(sources), _mm512_set1_epi8(create_mask(width) as i8));
        unpack_spans::<_, 64>(packed, width, spans, output, |bytes| {
            let lanes = _mm512_permutexvar_epi8(sources, cast(*bytes));
            cast(_mm512_and_si512(_mm512_multishift_epi64_epi8(shifts, lanes), mask))
        });
    }

    pub fn unpack_words(packed: &[u8], width: usize, spans: &[Span], output: &mut [u32]) {
        let lanes: [u32; 16] = from_fn(|lane| lane as u32);
        let first_bits = _mm512_mullo_epi32(cast(lanes), _mm512_set1_epi32(width as i32));
        let first_bytes = _mm512_srli_epi32::<3>(first_bits);
        let sources = _mm512_mullo_epi32(first_bytes, _mm512_set1_epi32(0x0101_0101));
        let sources = _mm512_add_epi32(sources, _mm512_set1_epi32(0x0302_0100));
        let shifts = _mm512_and_si512(first_bits, _mm512_set1_epi32(7));
        let mask = _mm512_set1_epi32(create_mask(width) as i32);
        unpack_spans::<_, 16>(packed, width, spans, output, |bytes| {
            let lanes = _mm512_permutexvar_epi8(sources, cast(*bytes));
            cast(_mm512_and_si512(_mm512_srlv_epi32(lanes, shifts), mask))
        });
    }

    pub fn look_up_bytes(table: &ByteTable, bytes: &Block<u8>) -> Block<u8> {
        let (parts, indexes): ([__m512i; 4], _) = (cast(table.values), cast(*bytes));
        let low = _mm512_permutex2var_epi8(parts[0], indexes, parts[1]);
        if table.length <= 128 {
            return cast(low);
        }
        let high = _mm512_permutex2var_epi8(parts[2], indexes, parts[3]);
        cast(_mm512_mask_blend_epi8(_mm512_movepi8_mask(indexes), low, high))
    }

    pub fn match_byte(bytes: &Block<u8>, value: u8) -> u64 {
        _mm512_cmpeq_epi8_mask(cast(*bytes), _mm512_set1_epi8(value as i8))
    }

    pub fn match_range(words: &Block<u32>, start: u32, length: u32) -> u64 {
        let mut mask = 0;
        for (index, &part) in words.as_chunks::<16>().0.iter().enumerate() {
            let offsets = _mm512_sub_epi32(cast(part), _mm512_set1_epi32(start as i32));
            let matches = _mm512_cmplt_epu32_mask(offsets, _mm512_set1_epi32(length as i32));
            mask |= u64::from(matches) << (16 * index);
        }
        mask
    }

    pub fn count_below(keys: &[u64; 16], limit: u64) -> u32 {
        let ([low, high], limit): ([__m512i; 2], _) = (cast(*keys), _mm512_set1_epi64(limit as i64));
        let masks = [_mm512_cmplt_epu64_mask(low, limit), _mm512_cmplt_epu64_mask(high, limit)];
        u16::from_le_bytes(masks).count_ones()
    }

    pub fn compress_words(words: &Block<u32>, mask: u64, output: &mut Block<u32>) {
        let mut length = 0;
        for (index, &part) in words.as_chunks::<16>().0.iter().enumerate() {
            let (part, mask) = (cast(part), (mask >> (16 * index)) as u16);
            let selected: [u32; 16] = cast(_mm512_mask_compress_epi32(part, mask, part));
            output[length..length + 16].copy_from_slice(&selected);
            length += mask.count_ones() as usize;
        }
    }
}
