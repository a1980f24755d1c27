//! The AVX-512 IFMA backend.

#![allow(unsafe_code, reason = "intrinsics need a run-time check of the processor")]

use std::arch::x86_64::*;
use std::mem::transmute;

use super::{InstructionSet, LANE_COUNT, Vector, Words};

/// Only [`dispatch`](super::dispatch) may name this type, and only within [`run_kernel`].
#[derive(Clone, Copy)]
pub struct Avx512(__m512i);

/// Runs `kernel`, and whatever is inlined into it, with AVX-512 IFMA instructions.
pub fn run_kernel<T>(kernel: impl FnOnce() -> T) -> T {
    #[target_feature(enable = "avx512dq,avx512ifma")]
    fn run_with_features<T>(kernel: impl FnOnce() -> T) -> T {
        kernel()
    }
    assert!(InstructionSet::Avx512.is_supported());
    // SAFETY: The processor has both features.
    unsafe { run_with_features(kernel) }
}

// SAFETY: These run only within `run_kernel`, which has checked the processor. None reads a
// pointer, and every bit pattern is valid for both `Words` and `__m512i`.
impl Vector for Avx512 {
    #[inline(always)]
    fn load(words: &Words) -> Self {
        Self(unsafe { transmute::<Words, __m512i>(*words) })
    }

    #[inline(always)]
    fn store(self) -> Words {
        unsafe { transmute::<__m512i, Words>(self.0) }
    }

    #[inline(always)]
    fn splat(word: u64) -> Self {
        Self(unsafe { _mm512_set1_epi64(word as i64) })
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(unsafe { _mm512_add_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(unsafe { _mm512_sub_epi64(self.0, other.0) })
    }

    #[inline(always)]
    fn multiply_by_19(self) -> Self {
        Self(unsafe { _mm512_mullo_epi64(self.0, Self::splat(19).0) })
    }

    #[inline(always)]
    fn and(self, mask: u64) -> Self {
        Self(unsafe { _mm512_and_si512(self.0, Self::splat(mask).0) })
    }

    #[inline(always)]
    fn shift_left(self, bit_count: u32) -> Self {
        Self(unsafe { _mm512_sllv_epi64(self.0, Self::splat(bit_count.into()).0) })
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u32) -> Self {
        Self(unsafe { _mm512_srav_epi64(self.0, Self::splat(bit_count.into()).0) })
    }

    #[inline(always)]
    fn shift_right_unsigned(self, bit_count: u32) -> Self {
        Self(unsafe { _mm512_srlv_epi64(self.0, Self::splat(bit_count.into()).0) })
    }

    #[inline(always)]
    fn multiply_add([low, high]: [Self; 2], left: Self, right: Self) -> [Self; 2] {
        [
            Self(unsafe { _mm512_madd52lo_epu64(low.0, left.0, right.0) }),
            Self(unsafe { _mm512_madd52hi_epu64(high.0, left.0, right.0) }),
        ]
    }

    #[inline(always)]
    fn blend(self, other: Self, mask: Self) -> Self {
        Self(unsafe { _mm512_mask_blend_epi64(_mm512_movepi64_mask(mask.0), self.0, other.0) })
    }

    #[inline(always)]
    fn is_zero(self) -> bool {
        unsafe { _mm512_test_epi64_mask(self.0, self.0) == 0 }
    }

    #[inline(always)]
    fn prefetch_line(address: *const Words) {
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
    }

    #[inline(always)]
    fn transpose(mut rows: [Self; LANE_COUNT]) -> [Self; LANE_COUNT] {
        let even = Self::load(&Words([0, 2, 4, 6, 8, 10, 12, 14]));
        let odd = even.add(Self::splat(1));
        for _ in 0..3 {
            let previous = rows;
            for index in 0..4 {
                let (left, right) = (previous[2 * index].0, previous[2 * index + 1].0);
                rows[index].0 = unsafe { _mm512_permutex2var_epi64(left, even.0, right) };
                rows[index + 4].0 = unsafe { _mm512_permutex2var_epi64(left, odd.0, right) };
            }
        }
        rows
    }
}
