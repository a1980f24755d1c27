//! A bit stream of integers in an adaptive exponential Golomb code. `docs/row-index.md` specifies
//! it.
//!
//! Each integer has exactly one code, and each code contains a one bit. So the zero bits that
//! complete the last byte also end the stream.

/// The recent bit lengths of one field, from which its next integer is coded.
#[derive(Debug, Clone, Copy)]
pub struct FieldModel {
    /// Four times a moving average of the bit lengths. It is at most 256.
    scaled_length: u32,
}

impl FieldModel {
    /// Expects integers of the bit length of `value`.
    #[inline]
    pub fn new(value: u64) -> Self {
        Self { scaled_length: 4 * count_bits(value) }
    }

    /// Returns the number of low bits that every code holds. It is at most 63.
    #[inline]
    fn get_order(self) -> u32 {
        self.scaled_length.saturating_sub(1) / 4
    }

    #[inline]
    fn update(&mut self, value: u64) {
        self.scaled_length = self.scaled_length * 3 / 4 + count_bits(value);
    }
}

/// Appends codes to a buffer.
pub struct BitWriter<'a> {
    output: &'a mut Vec<u8>,
    pending_bits: u64,
    /// Below 64.
    pending_count: u32,
}

impl<'a> BitWriter<'a> {
    pub fn new(output: &'a mut Vec<u8>) -> Self {
        Self { output, pending_bits: 0, pending_count: 0 }
    }

    #[inline(always)]
    pub fn write_integer(&mut self, model: &mut FieldModel, value: u64) {
        let order = model.get_order();
        let zero_count = count_bits(value >> order);
        let low_count = order + zero_count.saturating_sub(1);
        let suffix = (value & ((1 << low_count) - 1)) << 1 | 1;
        if zero_count + low_count < 64 {
            self.write_bits(suffix << zero_count, zero_count + low_count + 1);
        } else {
            self.write_bits(0, zero_count);
            self.write_bits(suffix, low_count + 1);
        }
        model.update(value);
    }

    /// Completes the last byte.
    pub fn finish(self) {
        let byte_count = self.pending_count.div_ceil(8) as usize;
        self.output.extend_from_slice(&self.pending_bits.to_le_bytes()[..byte_count]);
    }

    #[inline(always)]
    fn write_bits(&mut self, bits: u64, bit_count: u32) {
        self.pending_bits |= bits << self.pending_count;
        if self.pending_count + bit_count >= 64 {
            self.output.extend_from_slice(&self.pending_bits.to_le_bytes());
            self.pending_bits = bits.unbounded_shr(64 - self.pending_count);
        }
        self.pending_count = (self.pending_count + bit_count) % 64;
    }
}

/// Reads codes from untrusted bytes, which it extends with zeros.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    /// The last 8 bytes, or all of fewer bytes.
    tail: u64,
    position: usize,
    /// The bits from `position` to `window_end`, so that consecutive codes need no memory access.
    window: u64,
    window_end: usize,
}

impl<'a> BitReader<'a> {
    /// The number of valid bits in the result of [`Self::peek_bits`].
    const PEEKED_BITS: usize = 57;

    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        let tail = match bytes.last_chunk() {
            Some(&chunk) => u64::from_le_bytes(chunk),
            None => bytes.iter().rfold(0, |tail, &byte| tail << 8 | u64::from(byte)),
        };
        Self { bytes, tail, position: 0, window: 0, window_end: 0 }
    }

    /// Returns whether only the zero bits that complete the last byte remain. After a truncated
    /// code that is never true, and the next read fails.
    #[inline(always)]
    pub fn is_finished(&self) -> bool {
        (8 * self.bytes.len()).wrapping_sub(self.position) < 8 && self.peek_bits(0) == 0
    }

    /// Speeds up the reads of the next [`Self::PEEKED_BITS`] bits. No result depends on it.
    #[inline(always)]
    pub fn fill_window(&mut self) {
        (self.window, self.window_end) = (self.peek_bits(0), self.position + Self::PEEKED_BITS);
    }

    /// Returns `None` if no code follows or its integer exceeds 64 bits.
    #[inline(always)]
    pub fn read_integer(&mut self, model: &mut FieldModel) -> Option<u64> {
        let order = model.get_order();
        let count_low_bits = |zero_count: u32| order + zero_count.saturating_sub(1);
        let count_code_bits = |zero_count| zero_count + 1 + count_low_bits(zero_count);
        let mut zero_count = self.window.trailing_zeros();
        let mut suffix = self.window.wrapping_shr(zero_count);
        if self.position + count_code_bits(zero_count) as usize > self.window_end {
            std::hint::cold_path();
            zero_count = self.peek_word(0).trailing_zeros();
            suffix = self.peek_word(zero_count as usize);
            if suffix & 1 == 0 || order + zero_count > 64 {
                return None;
            }
            self.window_end = 0;
        }
        self.position += count_code_bits(zero_count) as usize;
        self.window = self.window.wrapping_shr(count_code_bits(zero_count));
        let low_count = count_low_bits(zero_count);
        let value = u64::from(zero_count > 0) << low_count | suffix >> 1 & ((1 << low_count) - 1);
        model.update(value);
        Some(value)
    }

    /// Like [`Self::peek_bits`], with all 64 bits valid.
    #[inline(always)]
    fn peek_word(&self, offset: usize) -> u64 {
        self.peek_bits(offset) | self.peek_bits(offset + 32) << 32
    }

    /// Returns the bits from `offset` after the position on. Those that it omits are zero.
    #[inline(always)]
    fn peek_bits(&self, offset: usize) -> u64 {
        let (position, tail_index) = (self.position + offset, self.bytes.len().saturating_sub(8));
        match self.bytes.get(position / 8..position / 8 + 8).and_then(<[u8]>::as_array) {
            Some(&chunk) => u64::from_le_bytes(chunk) >> (position % 8),
            None => self.tail.unbounded_shr((position - 8 * tail_index) as u32),
        }
    }
}

#[inline]
fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}
