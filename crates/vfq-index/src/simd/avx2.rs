//! The kernels for AVX2: Haswell, Zen and later.

use std::arch::x86_64::*;
use std::array::from_fn;

use bytemuck::{must_cast as cast, pod_read_unaligned};

use super::{
    Block, ByteTable, InstructionSet, PADDING, Simd, Span, create_mask, enable_features,
    list_spread_steps, unpack_spans,
};

/// For each byte, the indexes of its one bits.
static BIT_INDEXES: [[u8; 8]; 256] = {
    let (mut table, mut byte) = ([[0; 8]; 256], 0_usize);
    while byte < 256 {
        let (mut bits, mut length) = (byte, 0);
        while bits != 0 {
            table[byte][length] = bits.trailing_zeros() as u8;
            (bits, length) = (bits & (bits - 1), length + 1);
        }
        byte += 1;
    }
    table
};

enable_features! {
    ["avx2", "bmi1", "bmi2", "lzcnt", "popcnt"]

    pub fn vectorize<T>(function: impl FnOnce(Simd) -> T) -> T {
        function(Simd(InstructionSet::Avx2))
    }

    pub fn unpack_bytes(packed: &[u8], width: usize, spans: &[Span], output: &mut [u8]) {
        let sources: [u8; 32] = from_fn(|index| (index / 8 % 2 * width + index % 8) as u8);
        let steps = list_spread_steps(width);
        unpack_spans::<_, 32>(packed, width, spans, output, |bytes| {
            let mut bits = _mm256_shuffle_epi8(load_halves(bytes, 2 * width), cast(sources));
            for (mask, shift, distance) in steps {
                let mask = _mm256_set1_epi64x(mask as i64);
                let high = _mm256_srlv_epi64(bits, _mm256_set1_epi64x(shift as i64));
                let high = _mm256_and_si256(high, mask);
                let high = _mm256_sllv_epi64(high, _mm256_set1_epi64x(distance as i64));
                bits = _mm256_or_si256(_mm256_and_si256(bits, mask), high);
            }
            cast(bits)
        });
    }

    pub fn unpack_words(packed: &[u8], width: usize, spans: &[Span], output: &mut [u32]) {
        let high_offset = width / 2;
        let first_bits: [u32; 8] =
            from_fn(|lane| (lane * width - lane / 4 * 8 * high_offset) as u32);
        let sources = cast(first_bits.map(|bit| bit / 8 * 0x0101_0101 + 0x0302_0100));
        let shifts = cast(first_bits.map(|bit| bit % 8));
        let mask = _mm256_set1_epi32(create_mask(width) as i32);
        unpack_spans::<_, 8>(packed, width, spans, output, |bytes| {
            let lanes = _mm256_shuffle_epi8(load_halves(bytes, high_offset), sources);
            cast(_mm256_and_si256(_mm256_srlv_epi32(lanes, shifts), mask))
        });
    }

    pub fn look_up_bytes(table: &ByteTable, bytes: &Block<u8>) -> Block<u8> {
        let (mut indexes, mut output): ([__m256i; 2], _) =
            (cast(*bytes), [_mm256_setzero_si256(); 2]);
        for &part in table.values.as_chunks::<16>().0.iter().take(table.length.div_ceil(16)) {
            let part = _mm256_broadcastsi128_si256(cast(part));
            for (indexes, output) in indexes.iter_mut().zip(&mut output) {
                // An index outside this part gets its top bit set, for which the shuffle gives 0.
                let sources = _mm256_adds_epu8(*indexes, _mm256_set1_epi8(0x70));
                *output = _mm256_or_si256(*output, _mm256_shuffle_epi8(part, sources));
                *indexes = _mm256_sub_epi8(*indexes, _mm256_set1_epi8(16));
            }
        }
        cast(output)
    }

    pub fn match_byte(bytes: &Block<u8>, value: u8) -> u64 {
        let mut mask = 0;
        for (index, &half) in bytes.as_chunks::<32>().0.iter().enumerate() {
            let matches = _mm256_cmpeq_epi8(cast(half), _mm256_set1_epi8(value as i8));
            mask |= u64::from(_mm256_movemask_epi8(matches) as u32) << (32 * index);
        }
        mask
    }

    pub fn match_range(words: &Block<u32>, start: u32, length: u32) -> u64 {
        // With the top bits inverted, the signed comparison orders unsigned values.
        let start = _mm256_set1_epi32(start as i32 ^ i32::MIN);
        let (length, mut mask) = (_mm256_set1_epi32(length as i32 ^ i32::MIN), 0);
        for (index, &part) in words.as_chunks::<8>().0.iter().enumerate() {
            let matches = _mm256_cmpgt_epi32(length, _mm256_sub_epi32(cast(part), start));
            mask |= (_mm256_movemask_ps(cast(matches)) as u64) << (8 * index);
        }
        mask
    }

    pub fn count_below(keys: &[u64; 16], limit: u64) -> u32 {
        super::portable::count_below(keys, limit)
    }

    pub fn compress_words(words: &Block<u32>, mask: u64, output: &mut Block<u32>) {
        let mut length = 0;
        for (index, &part) in words.as_chunks::<8>().0.iter().enumerate() {
            let mask = (mask >> (8 * index)) as u8;
            let sources = _mm_cvtsi64_si128(cast(BIT_INDEXES[usize::from(mask)]));
            let selected: [u32; 8] =
                cast(_mm256_permutevar8x32_epi32(cast(part), _mm256_cvtepu8_epi32(sources)));
            output[length..length + 8].copy_from_slice(&selected);
            length += mask.count_ones() as usize;
        }
    }

    /// Loads the first 16 bytes, and the 16 from `high_offset <= 16` on.
    fn load_halves(bytes: &[u8; PADDING], high_offset: usize) -> __m256i {
        let high = pod_read_unaligned(&bytes[high_offset % 32..][..16]);
        _mm256_set_m128i(high, pod_read_unaligned(&bytes[..16]))
    }
}
