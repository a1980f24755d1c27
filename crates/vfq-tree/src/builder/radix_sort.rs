//! Sorts packed keys by their digits.

use super::planes::Word;

/// The counters of a digit fit the first-level cache.
const MAX_DIGIT_BITS: u32 = 11;
/// For fewer words, a comparison sort is faster.
const MIN_RADIX_SORT_WORDS: usize = 512;

/// Sorts `words` by their `key_bits` bits above the lowest `shift`. Higher bits must be 0.
pub(super) fn sort_words<W: Word>(words: &mut Vec<W>, shift: u32, key_bits: u32) {
    if words.len() < MIN_RADIX_SORT_WORDS {
        return words.sort_unstable();
    }
    let mut sorted = vec![W::from(0); words.len()];
    let pass_count = key_bits.div_ceil(MAX_DIGIT_BITS);
    for pass in 0..pass_count {
        let digit_bits = key_bits.div_ceil(pass_count);
        let mask = ((1 << digit_bits) - 1) % (1 << MAX_DIGIT_BITS);
        let get_digit = |word: W| (word.into() >> (shift + pass * digit_bits)) as usize & mask;
        let mut positions = [0u32; 1 << MAX_DIGIT_BITS];
        words.iter().for_each(|&word| positions[get_digit(word)] += 1);
        positions[..=mask]
            .iter_mut()
            .fold(0, |start, count| start + std::mem::replace(count, start));
        for &word in words.iter() {
            let position = &mut positions[get_digit(word)];
            sorted[*position as usize] = word;
            *position += 1;
        }
        std::mem::swap(words, &mut sorted);
    }
}
