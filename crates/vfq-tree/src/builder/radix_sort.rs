//! Sorts packed keys by their digits.

use super::planes::Word;

/// The counters of a digit fit the first-level cache.
const MAX_DIGIT_BITS: u32 = 11;
/// For fewer words, a comparison sort is faster.
const MIN_RADIX_SORT_WORDS: usize = 512;
/// Words of this size and their copy fit the second-level cache.
const MAX_CACHED_BYTES: usize = 256 << 10;
/// More words are first partitioned by a short leading digit, so that few writes miss the cache.
const PARTITION_BITS: u32 = 8;

/// Sorts `words` by their `key_bits` bits above the lowest `shift`. Higher bits must be equal.
pub(super) fn sort_words<W: Word>(words: &mut [W], shift: u32, key_bits: u32) {
    sort_partition(words, &mut vec![W::from(0); words.len()], false, shift, key_bits);
}

/// Sorts `words`, and overwrites a `buffer` of the same length. The result is in `buffer` if
/// `ends_in_buffer`, and otherwise in `words`.
fn sort_partition<W: Word>(
    words: &mut [W],
    buffer: &mut [W],
    ends_in_buffer: bool,
    shift: u32,
    key_bits: u32,
) {
    if words.len() < MIN_RADIX_SORT_WORDS || key_bits == 0 {
        if key_bits > 0 {
            words.sort_unstable();
        }
        if ends_in_buffer {
            buffer.copy_from_slice(words);
        }
    } else if size_of_val(words) > MAX_CACHED_BYTES && key_bits > MAX_DIGIT_BITS {
        let (low_bits, mut start) = (key_bits - PARTITION_BITS, 0);
        for end in scatter_words(words, buffer, shift + low_bits, PARTITION_BITS) {
            let part = std::mem::replace(&mut start, end as usize)..end as usize;
            sort_partition(
                &mut buffer[part.clone()],
                &mut words[part],
                !ends_in_buffer,
                shift,
                low_bits,
            );
        }
    } else {
        let digit_bits = key_bits.div_ceil(key_bits.div_ceil(MAX_DIGIT_BITS));
        scatter_words(words, buffer, shift, digit_bits);
        sort_partition(buffer, words, !ends_in_buffer, shift + digit_bits, key_bits - digit_bits);
    }
}

/// Copies `source` to `target`, stably sorted by the `digit_bits` bits above the lowest `shift`.
/// Returns the end of each digit's words.
fn scatter_words<W: Word>(source: &[W], target: &mut [W], shift: u32, digit_bits: u32) -> Vec<u32> {
    /// Reading several words before the first store lets their loads overlap.
    const STEP: usize = 4;
    let mut positions = vec![0u32; 1 << digit_bits];
    let mask = positions.len() - 1;
    let take_position = |positions: &mut [u32], word: W| {
        let position = &mut positions[(word >> shift).into() as usize & mask];
        std::mem::replace(position, *position + 1) as usize
    };
    let (steps, last_words) = source.as_chunks::<STEP>();
    steps
        .iter()
        .copied()
        .flatten()
        .chain(last_words.iter().copied())
        .for_each(|word| _ = take_position(&mut positions, word));
    positions.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
    for &words in steps {
        let indexes = words.map(|word| take_position(&mut positions, word));
        indexes.into_iter().zip(words).for_each(|(index, word)| target[index] = word);
    }
    last_words.iter().for_each(|&word| target[take_position(&mut positions, word)] = word);
    positions
}
