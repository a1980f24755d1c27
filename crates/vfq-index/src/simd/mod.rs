//! The kernels that have one implementation for each instruction set, and their selection.
//!
//! All `unsafe` code of the crate is in this module. A [`Simd`] exists only for an instruction set
//! that the processor has. The kernels themselves are safe code and use no pointers.
#![allow(unsafe_code, reason = "vector instructions that are selected at run time")]

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;

/// The number of rows in a block, whose selection is one `u64`.
pub const BLOCK_ROWS: usize = 64;
/// A kernel can read this many bytes after its input, and write this many values after its output.
pub const PADDING: usize = 64;

/// The values of the rows of one block.
pub type Block<T> = [T; BLOCK_ROWS];

/// An instruction set that this processor supports.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Simd(InstructionSet);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum InstructionSet {
    #[cfg(target_arch = "x86_64")]
    Avx512,
    #[cfg(target_arch = "x86_64")]
    Avx2,
    Portable,
}

/// Consecutive rows. Both ends are multiples of 8, so they are byte boundaries in every column.
pub type Span = std::ops::Range<usize>;

/// A function of bytes below `length`.
pub struct ByteTable {
    pub values: [u8; 256],
    pub length: usize,
}

macro_rules! define_kernels {
    ($($(#[$doc:meta])* fn $name:ident($($argument:ident: $type:ty),*) $(-> $output:ty)?;)*) => {$(
        $(#[$doc])*
        #[inline(always)]
        pub(crate) fn $name(self, $($argument: $type),*) $(-> $output)? {
            match self.0 {
                // SAFETY: `list_supported` has detected the features.
                #[cfg(target_arch = "x86_64")]
                InstructionSet::Avx512 => unsafe { avx512::$name($($argument),*) },
                // SAFETY: `list_supported` has detected the features.
                #[cfg(target_arch = "x86_64")]
                InstructionSet::Avx2 => unsafe { avx2::$name($($argument),*) },
                InstructionSet::Portable => portable::$name($($argument),*),
            }
        }
    )*};
}

/// Compiles the functions with the features, and defines `is_supported` to detect the same ones.
#[cfg(target_arch = "x86_64")]
macro_rules! enable_features {
    (@function [$($feature:tt),*] $function:item) => {
        #[inline]
        $(#[target_feature(enable = $feature)])*
        $function
    };
    (@detect [$($feature:tt),*]) => { $(is_x86_feature_detected!($feature))&&* };
    ($features:tt $($function:item)*) => {
        pub fn is_supported() -> bool {
            enable_features!(@detect $features)
        }
        $(enable_features!(@function $features $function);)*
    };
}
#[cfg(target_arch = "x86_64")]
use enable_features;

impl Simd {
    /// Iterates over the supported instruction sets, from the fastest to the portable one.
    pub fn list_supported() -> impl Iterator<Item = Self> {
        let candidates = [
            #[cfg(target_arch = "x86_64")]
            avx512::is_supported().then_some(InstructionSet::Avx512),
            #[cfg(target_arch = "x86_64")]
            avx2::is_supported().then_some(InstructionSet::Avx2),
            Some(InstructionSet::Portable),
        ];
        candidates.into_iter().flatten().map(Self)
    }

    /// Calls a copy of `function` that is compiled for this instruction set, so that its kernels
    /// are inlined and its loops are vectorized. `function` must be `#[inline(always)]`.
    #[inline(always)]
    pub(crate) fn vectorize<T>(self, function: impl FnOnce(Self) -> T) -> T {
        match self.0 {
            // SAFETY: `list_supported` has detected the features.
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx512 => unsafe { avx512::vectorize(function) },
            // SAFETY: `list_supported` has detected the features.
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2 => unsafe { avx2::vectorize(function) },
            InstructionSet::Portable => portable::vectorize(function),
        }
    }

    define_kernels! {
        /// Writes the rows of `spans` to `output`. A row of `packed` has `width <= 8` bits.
        fn unpack_bytes(packed: &[u8], width: usize, spans: &[Span], output: &mut [u8]);
        /// Like [`Self::unpack_bytes`], for any `width` at which no value touches five bytes.
        fn unpack_words(packed: &[u8], width: usize, spans: &[Span], output: &mut [u32]);
        /// Applies `table` to each byte.
        fn look_up_bytes(table: &ByteTable, bytes: &Block<u8>) -> Block<u8>;
        /// Returns a bit for each byte, which is set if it equals `value`.
        fn match_byte(bytes: &Block<u8>, value: u8) -> u64;
        /// Returns a bit for each word, which is set if it is in `start..start + length`.
        fn match_range(words: &Block<u32>, start: u32, length: u32) -> u64;
        /// Returns the number of `keys` below `limit`. They must be ascending.
        fn count_below(keys: &[u64; 16], limit: u64) -> u32;
        /// Returns the sum of the words whose bits are set in `masks`, for at most 1,024 `blocks`.
        fn sum_words(blocks: &[Block<u32>], masks: &[u64]) -> u64;
        /// Writes the words whose bits are set in `mask` to the start of `output`.
        fn compress_words(words: &Block<u32>, mask: u64, output: &mut Block<u32>);
    }
}

impl Default for Simd {
    fn default() -> Self {
        Self::list_supported().next().expect("the portable kernels are always supported")
    }
}

/// Starts to load the cache lines of `items`.
#[inline(always)]
pub fn prefetch_slice<T>(items: &[T]) {
    let addresses = items.as_ptr_range();
    let mut address = addresses.start.map_addr(|address| address & !63);
    while address < addresses.end {
        prefetch_item(address);
        address = address.wrapping_byte_add(64);
    }
}

/// Starts to load the cache line at `address`.
#[inline(always)]
pub fn prefetch_item<T>(address: *const T) {
    // SAFETY: Every x86-64 processor has SSE, and a prefetch accepts any address.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Calls `unpack` for each `ROWS` rows of `spans`, with the bytes from their first one on.
#[inline(always)]
fn unpack_spans<T, const ROWS: usize>(
    packed: &[u8],
    width: usize,
    spans: &[Span],
    mut output: &mut [T],
    unpack: impl Fn(&[u8; PADDING]) -> [T; ROWS],
) {
    for span in spans {
        let mut offset = span.start / 8 * width;
        for values in &mut output.as_chunks_mut().0[..span.len().div_ceil(ROWS)] {
            *values = unpack(packed[offset..offset + PADDING].try_into().expect("equal lengths"));
            offset += ROWS / 8 * width;
        }
        output = &mut output[span.len()..];
    }
}

/// Returns the sum of up to 2^16 words from that sum modulo 2^32, and the sum of their high halves.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn combine_sums(wrapped_sum: u32, high_sum: u32) -> u64 {
    (u64::from(high_sum) << 16) + u64::from(wrapped_sum.wrapping_sub(high_sum << 16))
}

/// Returns the mask of the low `width <= 32` bits.
#[inline(always)]
fn create_mask(width: usize) -> u64 {
    (1 << width) - 1
}

/// Returns the steps that spread 8 values of `width` bits over 8 bytes, by halves. A step
/// `(mask, shift, distance)` turns `bits` into `bits & mask | (bits >> shift & mask) << distance`.
#[inline(always)]
fn list_spread_steps(width: usize) -> [(u64, usize, usize); 3] {
    [
        (create_mask(4 * width), 4 * width, 32),
        (create_mask(2 * width) * 0x1_0000_0001, 2 * width, 16),
        (create_mask(width) * 0x1_0001_0001_0001, width, 8),
    ]
}
