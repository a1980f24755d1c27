//! A bit stream of integers in an adaptive exponential Golomb code. `docs/row-index.md` specifies
//! it. Each integer has exactly one code.

/// The recent bit lengths of one field, from which its next integer is coded.
///
/// Each integer has a `scale`, and is expected to be proportional to the scale's square root, as
/// the sampling error of a total of `scale` rows is.
#[derive(Debug, Clone, Copy)]
pub struct FieldModel {
    /// A moving average of the bit lengths less half of those of the scales, in 1/16 bit.
    mean_length: i32,
    /// The next integer has the weight 2^-`weight_shift` in the average.
    weight_shift: u32,
}

impl FieldModel {
    /// Expects a first integer of `bit_length` bits.
    #[inline]
    pub const fn new(bit_length: u32) -> Self {
        Self { mean_length: 16 * bit_length as i32, weight_shift: 0 }
    }

    /// Returns the number of low bits that every code holds.
    #[inline]
    fn get_order(self, scale: u64) -> u32 {
        ((self.mean_length + 8 * count_bits(scale) as i32) >> 4).clamp(0, 63) as u32
    }

    #[inline]
    fn update(&mut self, scale: u64, value: u64) {
        let length = 16 * count_bits(value) as i32 - 8 * count_bits(scale) as i32;
        self.mean_length += (length - self.mean_length) >> self.weight_shift;
        self.weight_shift = (self.weight_shift + 1).min(3);
    }
}

/// What the encoder and the decoder expect of an integer. A poor prediction only costs bits: every
/// integer still has exactly one code.
#[derive(Debug, Clone, Copy)]
pub struct Prediction {
    pub value: u64,
    /// The scale of the difference, for its [`FieldModel`].
    pub scale: u64,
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

    /// `bits` must be below 2^`bit_count`.
    #[inline(always)]
    pub fn write_bits(&mut self, bits: u64, bit_count: u32) {
        self.pending_bits |= bits << self.pending_count;
        if self.pending_count + bit_count >= 64 {
            self.output.extend_from_slice(&self.pending_bits.to_le_bytes());
            self.pending_bits = bits.unbounded_shr(64 - self.pending_count);
        }
        self.pending_count = (self.pending_count + bit_count) % 64;
    }

    #[inline(always)]
    pub fn write_integer(&mut self, model: &mut FieldModel, value: u64) {
        self.write_code(model, 0, value);
    }

    #[inline(always)]
    pub fn write_predicted(&mut self, model: &mut FieldModel, prediction: Prediction, value: u64) {
        let difference = prediction.value.wrapping_sub(value);
        let zigzag = difference << 1 ^ (difference >> 63).wrapping_neg();
        self.write_code(model, prediction.scale, zigzag);
    }

    /// Completes the last byte.
    pub fn finish(self) {
        let byte_count = self.pending_count.div_ceil(8) as usize;
        self.output.extend_from_slice(&self.pending_bits.to_le_bytes()[..byte_count]);
    }

    #[inline(always)]
    fn write_code(&mut self, model: &mut FieldModel, scale: u64, value: u64) {
        let order = model.get_order(scale);
        let zero_count = count_bits(value >> order);
        let low_count = order + zero_count.saturating_sub(1);
        let suffix = (value & ((1 << low_count) - 1)) << 1 | 1;
        if zero_count + low_count < 64 {
            self.write_bits(suffix << zero_count, zero_count + low_count + 1);
        } else {
            self.write_bits(0, zero_count);
            self.write_bits(suffix, low_count + 1);
        }
        model.update(scale, value);
    }
}

/// Reads codes from untrusted bytes, which it extends with zeros.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    /// The last 8 bytes, or all of fewer bytes.
    tail: u64,
    position: usize,
}

impl<'a> BitReader<'a> {
    /// The number of valid bits in the result of [`Self::peek_bits`].
    const PEEKED_BITS: u32 = 57;

    #[inline]
    pub fn new(bytes: &'a [u8]) -> Self {
        let tail = match bytes.last_chunk() {
            Some(&chunk) => u64::from_le_bytes(chunk),
            None => bytes.iter().rfold(0, |tail, &byte| tail << 8 | u64::from(byte)),
        };
        Self { bytes, tail, position: 0 }
    }

    /// Returns whether only the zero bits that complete the last byte remain. After a read beyond
    /// the last byte that is never true.
    #[inline(always)]
    pub fn is_finished(&self) -> bool {
        (8 * self.bytes.len()).wrapping_sub(self.position) < 8 && self.peek_bits(0) == 0
    }

    /// `bit_count` must be at most [`Self::PEEKED_BITS`].
    #[inline(always)]
    pub fn read_bits(&mut self, bit_count: u32) -> u64 {
        let bits = self.peek_bits(0) & ((1 << bit_count) - 1);
        self.position += bit_count as usize;
        bits
    }

    /// Returns `None` if no code follows or its integer exceeds 64 bits.
    #[inline(always)]
    pub fn read_integer(&mut self, model: &mut FieldModel) -> Option<u64> {
        self.read_code(model, 0)
    }

    /// Fails as [`Self::read_integer`] does.
    #[inline(always)]
    pub fn read_predicted(
        &mut self,
        model: &mut FieldModel,
        prediction: Prediction,
    ) -> Option<u64> {
        let zigzag = self.read_code(model, prediction.scale)?;
        Some(prediction.value.wrapping_sub(zigzag >> 1 ^ (zigzag & 1).wrapping_neg()))
    }

    #[inline(always)]
    fn read_code(&mut self, model: &mut FieldModel, scale: u64) -> Option<u64> {
        let (order, bits) = (model.get_order(scale), self.peek_bits(0));
        let mut zero_count = bits.trailing_zeros();
        let mut suffix = bits.wrapping_shr(zero_count);
        if order + 2 * zero_count >= Self::PEEKED_BITS {
            std::hint::cold_path();
            zero_count = self.peek_word(0).trailing_zeros();
            suffix = self.peek_word(zero_count as usize);
            if suffix & 1 == 0 || order + zero_count > 64 {
                return None;
            }
        }
        let low_count = order + zero_count.saturating_sub(1);
        self.position += (zero_count + 1 + low_count) as usize;
        let value = u64::from(zero_count > 0) << low_count | suffix >> 1 & ((1 << low_count) - 1);
        model.update(scale, value);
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
pub fn count_bits(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}
