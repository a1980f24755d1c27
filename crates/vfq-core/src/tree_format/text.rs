//! Keys of a text axis, each coded relative to a nearby key.
//!
//! A key is the index of a [`Form`], and then the symbols that the form calls for. A form fixes
//! which bytes of the reference are kept and how many symbols of which alphabet follow, so a key
//! decodes with one table lookup and no branch.

use super::bits::{BitReader, count_bits};

/// The digits with `.` and `-`, those with the uppercase letters, and all bytes.
pub(super) const ALPHABETS: [Alphabet; 3] =
    [Alphabet::new(b'*', 4), Alphabet::new(b' ', 6), Alphabet::new(0, 8)];
/// A form without symbols adds up to this much to one byte of the reference, and ends the key there.
pub(super) const MAX_STEP: usize = 2;

/// Form 0 is the reference itself. The others are ordered by the first byte that they change,
/// counted from the end, so a shorter axis needs fewer bits for the index.
static FORMS: [Form; 128] = build_forms();

/// The `2^symbol_bits` bytes from `first_byte` on.
pub(super) struct Alphabet {
    pub first_byte: u8,
    pub symbol_bits: u32,
    /// Three steps give each of eight packed symbols a byte: they move the upper four, then the
    /// upper two of each four, then the upper one of each two. A step is the mask of the bits to
    /// move, and `2^distance - 1`.
    spread_steps: [(u64, u64); 3],
}

/// The key `(reference & kept_mask) + addend + (symbols << shift)`, with one symbol in each byte.
#[derive(Clone, Copy)]
struct Form {
    kept_mask: u64,
    addend: u64,
    alphabet: &'static Alphabet,
    /// The size of all symbols together.
    bit_count: u32,
    shift: u32,
}

/// Reads a key. It can be longer than `length` bytes, so callers check its range.
#[inline(always)]
pub(super) fn read_text(reader: &mut BitReader, reference: u64, length: u32) -> u64 {
    let form = &FORMS[reader.read_narrow_bits(count_form_bits(length)) as usize % FORMS.len()];
    let mut symbols = reader.read_bits(form.bit_count);
    for (mask, factor) in form.alphabet.spread_steps {
        symbols += (symbols & mask) * factor;
    }
    (reference & form.kept_mask).wrapping_add(form.addend).wrapping_add(symbols << form.shift)
}

/// Adds one to the last nonzero byte of `key`.
#[inline]
pub(super) fn increment_text(key: u64) -> u64 {
    key.wrapping_add(1_u64.wrapping_shl(key.trailing_zeros() / 8 * 8))
}

impl Alphabet {
    const fn new(first_byte: u8, symbol_bits: u32) -> Self {
        /// Moves the upper `symbol_count` symbols of the groups that start at the `group_bits`.
        const fn build_step(symbol_bits: u32, symbol_count: u32, group_bits: u64) -> (u64, u64) {
            let width = symbol_count * symbol_bits;
            ((((1 << width) - 1) << width) * group_bits, (1 << (8 * symbol_count - width)) - 1)
        }
        let spread_steps = [
            build_step(symbol_bits, 4, 1),
            build_step(symbol_bits, 2, 0x0000_0001_0000_0001),
            build_step(symbol_bits, 1, 0x0001_0001_0001_0001),
        ];
        Self { first_byte, symbol_bits, spread_steps }
    }
}

/// Returns the number of forms that change only the last `length` bytes.
pub(super) const fn count_forms(length: usize) -> usize {
    1 + MAX_STEP * length + ALPHABETS.len() * length * (length + 1) / 2
}

/// Returns the size of a form's index on an axis of `length` bytes.
#[inline(always)]
pub(super) fn count_form_bits(length: u32) -> u32 {
    static BIT_COUNTS: [u32; 8] = [3, 4, 5, 6, 6, 7, 7, 7];
    let bit_count = BIT_COUNTS[(length - 1) as usize % BIT_COUNTS.len()];
    debug_assert_eq!(bit_count, count_bits(count_forms(length as usize) as u64 - 1));
    bit_count
}

const fn build_forms() -> [Form; 128] {
    let identity =
        Form { kept_mask: u64::MAX, addend: 0, alphabet: &ALPHABETS[0], bit_count: 0, shift: 0 };
    let mut forms = [identity; 128];
    let (mut index, mut first_index) = (1, 0);
    while index < count_forms(size_of::<u64>()) {
        if index == count_forms(first_index + 1) {
            first_index += 1;
        }
        let (offset, first_shift) = (index - count_forms(first_index), 8 * first_index as u32);
        forms[index] = if let Some(offset) = offset.checked_sub(MAX_STEP) {
            let alphabet = &ALPHABETS[offset % ALPHABETS.len()];
            let (kept_mask, shift) = (!0xff << first_shift, 8 * (offset / ALPHABETS.len()) as u32);
            let addend = u64::from_le_bytes([alphabet.first_byte; 8]) << shift & !kept_mask;
            let bit_count = ((first_shift - shift) / 8 + 1) * alphabet.symbol_bits;
            Form { kept_mask, addend, alphabet, bit_count, shift }
        } else {
            let addend = (offset as u64 + 1) << first_shift;
            Form { kept_mask: u64::MAX << first_shift, addend, ..identity }
        };
        index += 1;
    }
    forms
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tree_format::writer::{BitWriter, write_text};

    #[test]
    fn round_trips_relative_to_any_reference() {
        let texts = [
            *b"\0\0\0\0\0\0\0\0",
            *b")*9:\x1f _`",
            *b"*-.09876",
            *b"A10BA02\0",
            *b"E11.6\0\0\0",
            *b"E11.7123",
            *b"E11.8\0\0\0",
            *b"E11.9\0\0\0",
            *b"E11.9\0\0\x01",
            *b"S72.001A",
            *b"caf\xc3\xa9 _@",
            [0xff; 8],
        ];
        for length in 1..=8 {
            let keys = texts.map(|text| u64::from_be_bytes(text) >> (64 - 8 * length));
            for (key, reference) in keys.iter().flat_map(|&key| keys.map(|other| (key, other))) {
                let mut writer = BitWriter::default();
                write_text(&mut writer, key, reference, length);
                let record: Vec<u8> = writer.take_record();
                let mut reader = BitReader::new(&record);
                assert_eq!(read_text(&mut reader, reference, length), key);
                assert_eq!(reader.finish(), Ok((&record[..], &[][..])));
            }
        }
    }
}
