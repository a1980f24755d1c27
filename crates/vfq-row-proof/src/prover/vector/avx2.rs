//! The AVX2 backend, which gets exact 104-bit products from fused multiply-adds of doubles.
//!
//! Adding 2^104 to a product rounds it to its high digit. A second fused operation subtracts that
//! digit from the exact product, which leaves the low digit. Both results have a fixed exponent, so
//! their bits are the digits plus a constant.

#![allow(unsafe_code, reason = "intrinsics need a run-time check of the processor")]

use std::arch::asm;
use std::arch::x86_64::*;
use std::mem::transmute;

use super::{InstructionSet, LANE_COUNT, LOW_52_BITS, Vector, Words};

const RADIX: f64 = (1_u64 << 52) as f64;
const HIGH_OFFSET: f64 = RADIX * RADIX;
/// The middle of the doubles that are 1 apart, since a low digit has either sign.
const LOW_OFFSET: f64 = 1.5 * RADIX;

/// Only [`dispatch`](super::dispatch) may name this type, and only within [`run_kernel`].
#[derive(Clone, Copy)]
pub struct Avx2([__m256i; 2]);

/// Runs `kernel`, and whatever is inlined into it, with AVX2 and FMA instructions.
pub fn run_kernel<T>(kernel: impl FnOnce() -> T) -> T {
    #[target_feature(enable = "avx2,fma")]
    fn run_with_features<T>(kernel: impl FnOnce() -> T) -> T {
        kernel()
    }
    assert!(InstructionSet::Avx2.is_supported());
    // SAFETY: The processor has both features.
    unsafe { run_with_features(kernel) }
}

// SAFETY: The rest runs only within `run_kernel`, which has checked the processor. No intrinsic
// reads a pointer, and every bit pattern is valid for both `Words` and `[__m256i; 2]`.

/// Applies `intrinsic` to both halves of two vectors.
macro_rules! map_halves {
    ($intrinsic:ident, $left:expr, $right:expr) => {{
        let (Avx2(left), Avx2(right)) = ($left, $right);
        Avx2(unsafe { [$intrinsic(left[0], right[0]), $intrinsic(left[1], right[1])] })
    }};
}

/// Returns the low 52 bits of each word as a double.
#[inline(always)]
fn convert_to_doubles(words: __m256i) -> __m256d {
    unsafe {
        let mantissas = _mm256_and_si256(words, Avx2::splat(LOW_52_BITS).0[0]);
        let bits = _mm256_or_si256(mantissas, Avx2::splat(RADIX.to_bits()).0[0]);
        _mm256_sub_pd(_mm256_castsi256_pd(bits), _mm256_set1_pd(RADIX))
    }
}

/// Adds the digits of a product to `low` and `high`, less the bits of [`LOW_OFFSET`] and plus those
/// of [`HIGH_OFFSET`].
///
/// This is assembly because the compiler would start all of a kernel's products first, and spill them.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_digits([mut low, mut high]: [__m256i; 2], left: __m256d, right: __m256d) -> [__m256i; 2] {
    unsafe {
        asm!(
            "vmovapd {digit}, {high_offset}",
            "vfmadd231pd {digit}, {left}, {right}",
            "vpaddq {high}, {high}, {digit}",
            "vsubpd {digit}, {digit}, {offset_difference}",
            "vfnmadd231pd {digit}, {left}, {right}",
            "vpsubq {low}, {low}, {digit}",
            digit = out(ymm_reg) _,
            low = inout(ymm_reg) low,
            high = inout(ymm_reg) high,
            left = in(ymm_reg) left,
            right = in(ymm_reg) right,
            high_offset = in(ymm_reg) _mm256_set1_pd(HIGH_OFFSET),
            offset_difference = in(ymm_reg) _mm256_set1_pd(HIGH_OFFSET - LOW_OFFSET),
            options(nomem, nostack, preserves_flags),
        );
    }
    [low, high]
}

impl Vector for Avx2 {
    const HAS_SIGNED_DIGITS: bool = true;

    #[inline(always)]
    fn load(words: &Words) -> Self {
        Self(unsafe { transmute::<Words, [__m256i; 2]>(*words) })
    }

    #[inline(always)]
    fn store(self) -> Words {
        unsafe { transmute::<[__m256i; 2], Words>(self.0) }
    }

    #[inline(always)]
    fn splat(word: u64) -> Self {
        Self([unsafe { _mm256_set1_epi64x(word as i64) }; 2])
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        map_halves!(_mm256_add_epi64, self, other)
    }

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        map_halves!(_mm256_sub_epi64, self, other)
    }

    #[inline(always)]
    fn multiply_by_19(self) -> Self {
        self.shift_left(4).add(self.shift_left(1)).add(self)
    }

    #[inline(always)]
    fn and(self, mask: u64) -> Self {
        map_halves!(_mm256_and_si256, self, Self::splat(mask))
    }

    #[inline(always)]
    fn shift_left(self, bit_count: u32) -> Self {
        map_halves!(_mm256_sllv_epi64, self, Self::splat(bit_count.into()))
    }

    #[inline(always)]
    fn shift_right(self, bit_count: u32) -> Self {
        let unsigned = self.add(Self::splat(1 << 63));
        unsigned.shift_right_unsigned(bit_count).sub(Self::splat(1 << (63 - bit_count)))
    }

    #[inline(always)]
    fn shift_right_unsigned(self, bit_count: u32) -> Self {
        map_halves!(_mm256_srlv_epi64, self, Self::splat(bit_count.into()))
    }

    #[inline(always)]
    fn multiply_add([mut low, mut high]: [Self; 2], left: Self, right: Self) -> [Self; 2] {
        for half in 0..2 {
            let (left, right) =
                (convert_to_doubles(left.0[half]), convert_to_doubles(right.0[half]));
            [low.0[half], high.0[half]] =
                unsafe { add_digits([low.0[half], high.0[half]], left, right) };
        }
        [low.add(Self::splat(LOW_OFFSET.to_bits())), high.sub(Self::splat(HIGH_OFFSET.to_bits()))]
    }

    #[inline(always)]
    fn blend(mut self, other: Self, mask: Self) -> Self {
        for half in 0..2 {
            self.0[half] = unsafe { _mm256_blendv_epi8(self.0[half], other.0[half], mask.0[half]) };
        }
        self
    }

    #[inline(always)]
    fn is_zero(self) -> bool {
        let bits = unsafe { _mm256_or_si256(self.0[0], self.0[1]) };
        unsafe { _mm256_testz_si256(bits, bits) == 1 }
    }

    #[inline(always)]
    fn prefetch_line(address: *const Words) {
        unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
    }

    #[inline(always)]
    fn transpose(rows: [Self; LANE_COUNT]) -> [Self; LANE_COUNT] {
        let mut columns = rows;
        for (half, &[a, b, c, d]) in rows.as_chunks().0.iter().enumerate() {
            let even = [
                map_halves!(_mm256_unpacklo_epi64, a, b),
                map_halves!(_mm256_unpacklo_epi64, c, d),
            ];
            let odd = [
                map_halves!(_mm256_unpackhi_epi64, a, b),
                map_halves!(_mm256_unpackhi_epi64, c, d),
            ];
            for block in 0..4 {
                let ([top, bottom], column) =
                    (if block % 2 == 0 { even } else { odd }, block / 2 * 4 + block % 2);
                let (top, bottom) = (top.0[block / 2], bottom.0[block / 2]);
                columns[column].0[half] = unsafe { _mm256_permute2x128_si256::<0x20>(top, bottom) };
                columns[column + 2].0[half] =
                    unsafe { _mm256_permute2x128_si256::<0x31>(top, bottom) };
            }
        }
        columns
    }

    /// Finishes one half before the other, which has no registers left.
    #[inline(always)]
    fn convolve<const IS_RADIX_51: bool>(
        mut sums: [Self; 10],
        left: &[Self; 5],
        right: &[Self; 5],
    ) -> [Self; 10] {
        convolve_half::<IS_RADIX_51>(&mut sums, left, right, 0);
        convolve_half::<IS_RADIX_51>(&mut sums, left, right, 1);
        sums
    }
}

#[inline(always)]
fn convolve_half<const IS_RADIX_51: bool>(
    sums: &mut [Avx2; 10],
    left: &[Avx2; 5],
    right: &[Avx2; 5],
    half: usize,
) {
    let mut operands = [[unsafe { _mm256_setzero_pd() }; 2]; 5];
    for (index, pair) in operands.iter_mut().enumerate() {
        *pair = [convert_to_doubles(left[index].0[half]), convert_to_doubles(right[index].0[half])];
    }
    let (zero, high_factor) = (Avx2::splat(0).0[0], 1 + u64::from(IS_RADIX_51));
    let mut carry = zero;
    macro_rules! add_columns {
        ($($column:literal)*) => {$(unsafe {
            let [low_count, high_count] = const { [5 - 4_u64.abs_diff($column), 5 - 5_u64.abs_diff($column)] };
            let offset = (LOW_OFFSET.to_bits().wrapping_mul(low_count))
                .wrapping_sub(HIGH_OFFSET.to_bits().wrapping_mul(high_factor * high_count));
            let mut digits = [_mm256_add_epi64(carry, Avx2::splat(offset).0[0]), zero];
            for index in usize::saturating_sub($column, 4)..usize::min($column + 1, 5) {
                digits = add_digits(digits, operands[index][0], operands[$column - index][1]);
            }
            sums[$column].0[half] = _mm256_add_epi64(sums[$column].0[half], digits[0]);
            carry = if IS_RADIX_51 { _mm256_add_epi64(digits[1], digits[1]) } else { digits[1] };
        })*};
    }
    add_columns!(0 1 2 3 4 5 6 7 8 9);
    let _ = carry;
}
