//! A bit stream of integers in an adaptive exponential Golomb code. `docs/row-index.md` specifies
//! it.
//!
//! Each integer has exactly one code, and each code contains a one bit. So the zero bits that
//! complete the last byte also end the stream.

/// The recent bit lengths of one field, from which its next integer is coded.
#[derive(Clone, Copy)]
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

/// Reads codes from untrusted bytes.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    /// The last 16 bytes, or all of fewer bytes, which start at the bit `tail_position`.
    tail: u128,
    tail_position: usize,
    position: usize,
}

impl<'a> BitReader<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        let (mut tail, start) = ([0; 16], bytes.len().saturating_sub(16));
        tail[..bytes.len() - start].copy_from_slice(&bytes[start..]);
        Self { bytes, tail: u128::from_le_bytes(tail), tail_position: 8 * start, position: 0 }
    }

    /// Returns whether only the zero bits that complete the last byte remain.
    #[inline(always)]
    pub fn is_finished(&self) -> bool {
        self.position.div_ceil(8) == self.bytes.len() && self.peek_bits() == 0
    }

    /// Returns `None` if the code is truncated or its integer exceeds 64 bits.
    #[inline(always)]
    pub fn read_integer(&mut self, model: &mut FieldModel) -> Option<u64> {
        let (order, zero_count) = (model.get_order(), self.peek_bits().trailing_zeros());
        let low_count = order + zero_count.saturating_sub(1);
        self.position += zero_count as usize;
        let suffix = self.peek_bits();
        self.position += low_count as usize + 1;
        if suffix & 1 == 0 || low_count > 63 || self.position > 8 * self.bytes.len() {
            return None;
        }
        let value = u64::from(zero_count > 0) << low_count | suffix >> 1 & ((1 << low_count) - 1);
        model.update(value);
        Some(value)
    }

    /// Returns the next 64 bits. Those after the end are zero.
    #[inline(always)]
    fn peek_bits(&self) -> u64 {
        match self.bytes.get(self.position / 8..).and_then(<[u8]>::first_chunk) {
            Some(&chunk) => (u128::from_le_bytes(chunk) >> (self.position % 8)) as u64,
            None => self.tail.unbounded_shr((self.position - self.tail_position) as u32) as u64,
        }
    }
}

#[inline]
fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}
