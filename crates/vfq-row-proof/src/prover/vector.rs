//! Vectors of eight 64-bit words, with an AVX-512 IFMA backend and a portable one.
//!
//! This is the crate's only `unsafe` code. A kernel is a function that is generic over [`Vector`],
//! always inlined, and called through [`dispatch`].

use std::array::from_fn;
use std::cell::Cell;

use crate::argument::table::LANE_BITS;

pub const LANE_COUNT: usize = 1 << LANE_BITS;
pub const LOW_52_BITS: u64 = (1 << 52) - 1;

/// A vector in memory.
#[derive(Debug, Clone, Copy, Default)]
#[repr(C, align(64))]
pub struct Words(pub [u64; LANE_COUNT]);

/// A vector in registers. Arithmetic wraps.
pub trait Vector: Copy {
    fn load(words: &Words) -> Self;
    fn store(self) -> Words;
    fn splat(word: u64) -> Self;
    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn mul(self, factor: u64) -> Self;
    fn and(self, mask: u64) -> Self;
    fn shift_left(self, bit_count: u32) -> Self;
    /// Extends the sign.
    fn shift_right(self, bit_count: u32) -> Self;
    /// Adds the low and the high 52 bits of the product of two 52-bit operands to `sums`.
    fn multiply_add(sums: [Self; 2], left: Self, right: Self) -> [Self; 2];
    fn transpose(rows: [Self; LANE_COUNT]) -> [Self; LANE_COUNT];

    /// Multiplies two numbers of five limbs below 2^52, in radix 2^52, and adds them to `sums`.
    ///
    /// With `IS_RADIX_51`, the radix is 2^51 and `sums` must be zero.
    #[inline(always)]
    fn convolve<const IS_RADIX_51: bool>(
        mut sums: [Self; 10],
        left: &[Self; 5],
        right: &[Self; 5],
    ) -> [Self; 10] {
        for (i, &left) in left.iter().enumerate() {
            for (j, &right) in right.iter().enumerate() {
                sums[i + j + 1] = Self::multiply_add([sums[i + j + 1]; 2], left, right)[1];
            }
        }
        if IS_RADIX_51 {
            for sum in &mut sums {
                *sum = sum.add(*sum);
            }
        }
        for (i, &left) in left.iter().enumerate() {
            for (j, &right) in right.iter().enumerate() {
                sums[i + j] = Self::multiply_add([sums[i + j]; 2], left, right)[0];
            }
        }
        sums
    }
}

thread_local! {
    static IS_SIMD_ENABLED: Cell<bool> = const { Cell::new(true) };
}

/// Calls `kernel::<V>(arguments)` with the fastest backend `V` that the processor has.
macro_rules! dispatch {
    ($kernel:ident $(::<$parameter:tt>)? ($($argument:expr),*)) => {
        'result: {
            #[cfg(target_arch = "x86_64")]
            if $crate::prover::vector::has_simd() {
                use $crate::prover::vector::avx512::{Avx512, run_kernel};
                break 'result run_kernel(
                    #[inline(always)]
                    || $kernel::<Avx512 $(, $parameter)?>($($argument),*),
                );
            }
            break 'result $kernel::<$crate::prover::vector::Words $(, $parameter)?>($($argument),*);
        }
    };
}
pub(crate) use dispatch;

/// Runs `function` as on a processor without AVX-512. Its results are the same.
pub fn run_without_simd<T>(function: impl FnOnce() -> T) -> T {
    let was_enabled = IS_SIMD_ENABLED.replace(false);
    let result = function();
    IS_SIMD_ENABLED.set(was_enabled);
    result
}

#[inline]
pub fn has_simd() -> bool {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma") {
        return IS_SIMD_ENABLED.get();
    }
    false
}

impl Vector for Words {
    #[inline]
    fn load(words: &Words) -> Self {
        *words
    }

    #[inline]
    fn store(self) -> Words {
        self
    }

    #[inline]
    fn splat(word: u64) -> Self {
        Self([word; LANE_COUNT])
    }

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(from_fn(|lane| self.0[lane].wrapping_add(other.0[lane])))
    }

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self(from_fn(|lane| self.0[lane].wrapping_sub(other.0[lane])))
    }

    #[inline]
    fn mul(self, factor: u64) -> Self {
        Self(self.0.map(|word| word.wrapping_mul(factor)))
    }

    #[inline]
    fn and(self, mask: u64) -> Self {
        Self(self.0.map(|word| word & mask))
    }

    #[inline]
    fn shift_left(self, bit_count: u32) -> Self {
        Self(self.0.map(|word| word << bit_count))
    }

    #[inline]
    fn shift_right(self, bit_count: u32) -> Self {
        Self(self.0.map(|word| (word as i64 >> bit_count) as u64))
    }

    #[inline]
    fn multiply_add([mut low, mut high]: [Self; 2], left: Self, right: Self) -> [Self; 2] {
        for lane in 0..LANE_COUNT {
            let product = u128::from(left.0[lane] << 12) * u128::from(right.0[lane] & LOW_52_BITS);
            low.0[lane] = low.0[lane].wrapping_add(product as u64 >> 12);
            high.0[lane] = high.0[lane].wrapping_add((product >> 64) as u64);
        }
        [low, high]
    }

    #[inline]
    fn transpose(rows: [Self; LANE_COUNT]) -> [Self; LANE_COUNT] {
        from_fn(|column| Self(from_fn(|row| rows[row].0[column])))
    }

    /// Splits each sum of products only once.
    #[inline(never)]
    fn convolve<const IS_RADIX_51: bool>(
        mut sums: [Self; 10],
        left: &[Self; 5],
        right: &[Self; 5],
    ) -> [Self; 10] {
        for lane in 0..LANE_COUNT {
            let mut products = [0_u128; 9];
            for (i, left) in left.iter().enumerate() {
                for (j, right) in right.iter().enumerate() {
                    products[i + j] += u128::from(left.0[lane]) * u128::from(right.0[lane]);
                }
            }
            for (index, product) in products.into_iter().enumerate() {
                sums[index].0[lane] += product as u64 & LOW_52_BITS;
                sums[index + 1].0[lane] += ((product >> 52) as u64) << u32::from(IS_RADIX_51);
            }
        }
        sums
    }
}

#[cfg(target_arch = "x86_64")]
#[allow(unsafe_code, reason = "AVX-512 intrinsics need a run-time check of the processor")]
pub mod avx512 {
    use std::arch::x86_64::*;
    use std::mem::transmute;

    use super::{LANE_COUNT, Vector, Words};

    /// Only [`dispatch`](super::dispatch) may name this type, and only within [`run_kernel`].
    #[derive(Clone, Copy)]
    pub struct Avx512(__m512i);

    /// Runs `kernel`, and whatever is inlined into it, with AVX-512 IFMA instructions.
    pub fn run_kernel<T>(kernel: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512dq,avx512ifma")]
        fn run_with_features<T>(kernel: impl FnOnce() -> T) -> T {
            kernel()
        }
        assert!(super::has_simd());
        // SAFETY: The processor has both features.
        unsafe { run_with_features(kernel) }
    }

    // SAFETY: These run only within `run_kernel`, which has checked the processor. None takes a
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
        fn mul(self, factor: u64) -> Self {
            Self(unsafe { _mm512_mullo_epi64(self.0, Self::splat(factor).0) })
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
        fn multiply_add([low, high]: [Self; 2], left: Self, right: Self) -> [Self; 2] {
            [
                Self(unsafe { _mm512_madd52lo_epu64(low.0, left.0, right.0) }),
                Self(unsafe { _mm512_madd52hi_epu64(high.0, left.0, right.0) }),
            ]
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
}
