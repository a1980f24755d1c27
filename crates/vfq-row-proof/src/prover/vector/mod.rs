//! Vectors of eight 64-bit words, with a backend for each [`InstructionSet`].
//!
//! The backends are the crate's only `unsafe` code. A kernel is a function that is generic over
//! [`Vector`], always inlined, and called through [`dispatch`].

#[cfg(target_arch = "x86_64")]
pub mod avx2;
#[cfg(target_arch = "x86_64")]
pub mod avx512;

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
    /// Whether the low digit of a product is in -2^51..=2^51, and not in 0..2^52.
    const HAS_SIGNED_DIGITS: bool = false;

    fn load(words: &Words) -> Self;
    fn store(self) -> Words;
    fn splat(word: u64) -> Self;
    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn multiply_by_19(self) -> Self;
    fn and(self, mask: u64) -> Self;
    fn shift_left(self, bit_count: u32) -> Self;
    /// Extends the sign.
    fn shift_right(self, bit_count: u32) -> Self;
    fn shift_right_unsigned(self, bit_count: u32) -> Self;
    /// Adds the two digits, in radix 2^52, of the product of the operands' low 52 bits to `sums`.
    fn multiply_add(sums: [Self; 2], left: Self, right: Self) -> [Self; 2];
    fn transpose(rows: [Self; LANE_COUNT]) -> [Self; LANE_COUNT];
    /// Takes `other` in each lane where `mask` is all ones. It must be zero in the others.
    fn blend(self, other: Self, mask: Self) -> Self;
    fn is_zero(self) -> bool;
    /// Starts to load the cache line at `_address`, which need not be valid.
    #[inline(always)]
    fn prefetch_line(_address: *const Words) {}

    /// Starts to load `values[index]` into the cache. `index` may be out of bounds.
    #[inline(always)]
    fn prefetch<T>(values: &[T], index: usize) {
        for line in 0..size_of::<T>().div_ceil(size_of::<Words>()) {
            Self::prefetch_line(
                values.as_ptr().wrapping_add(index).cast::<Words>().wrapping_add(line),
            );
        }
    }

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

/// The instructions that the prover computes with. All give the same results.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum InstructionSet {
    /// AVX-512 with IFMA.
    Avx512,
    /// AVX2 with FMA.
    Avx2,
    /// Those of any processor.
    Portable,
}

thread_local! {
    static SELECTED: Cell<InstructionSet> = Cell::new(InstructionSet::list_supported()[0]);
}

/// Calls `kernel::<V>(arguments)` with the backend `V` of the selected [`InstructionSet`].
macro_rules! dispatch {
    ($kernel:ident $(::<$parameter:tt>)? ($($argument:expr),*)) => {{
        use $crate::prover::vector::{self, InstructionSet};
        match InstructionSet::get_selected() {
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx512 => vector::avx512::run_kernel(
                #[inline(always)]
                || $kernel::<vector::avx512::Avx512 $(, $parameter)?>($($argument),*),
            ),
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2 => vector::avx2::run_kernel(
                #[inline(always)]
                || $kernel::<vector::avx2::Avx2 $(, $parameter)?>($($argument),*),
            ),
            _ => $kernel::<vector::Words $(, $parameter)?>($($argument),*),
        }
    }};
}
pub(crate) use dispatch;

impl InstructionSet {
    /// Returns those that this processor has, the fastest first.
    pub fn list_supported() -> Vec<Self> {
        [Self::Avx512, Self::Avx2, Self::Portable]
            .into_iter()
            .filter(|set| set.is_supported())
            .collect()
    }

    /// Makes the calling thread use these instructions instead of the fastest.
    ///
    /// # Panics
    ///
    /// Panics if the processor lacks them.
    pub fn select_for_thread(self) {
        assert!(self.is_supported(), "the processor lacks instruction set {self:?}");
        SELECTED.set(self);
    }

    #[inline]
    pub(crate) fn get_selected() -> Self {
        SELECTED.get()
    }

    #[inline]
    fn is_supported(self) -> bool {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Avx512 => {
                is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma")
            }
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma"),
            _ => self == Self::Portable,
        }
    }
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
    fn multiply_by_19(self) -> Self {
        Self(self.0.map(|word| word.wrapping_mul(19)))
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
    fn shift_right_unsigned(self, bit_count: u32) -> Self {
        Self(self.0.map(|word| word >> bit_count))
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

    #[inline]
    fn blend(self, other: Self, mask: Self) -> Self {
        Self(from_fn(|lane| self.0[lane] & !mask.0[lane] | other.0[lane] & mask.0[lane]))
    }

    #[inline]
    fn is_zero(self) -> bool {
        self.0 == [0; LANE_COUNT]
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
