//! Lossless compression of an encoded row scan, which every owner receives and logs.
//!
//! Most of a scan's bytes are the boundaries of a code list: each code, and then that code with a
//! zero byte. Neighboring codes share a prefix, so the 15 bytes of a typical pair become 2 or 3.
//!
//! | Token | Followed by | Stands for |
//! | --- | --- | --- |
//! | `0nnnnnnn` | `n` bytes | Those bytes |
//! | `10kkknnn` | `n + 1` bytes | The encoded `Value::Text` of the previous text's first `k` bytes and those |
//! | `11kkknnn` | `n + 1` bytes | The same, and then that of the same text with a zero byte |

use vfq_core::round::MAX_REQUEST_BYTES;

/// The first byte of an encoded `Value::Text`. The text's length follows.
const TEXT_TAG: u8 = 2;
const TEXT_FLAG: u8 = 0x80;
const SUCCESSOR_FLAG: u8 = 0x40;
/// The most bytes that a text keeps of the previous one.
const MAX_KEPT_BYTES: usize = 7;
/// The most bytes that it adds. The longest diagnosis codes have this many.
const MAX_ADDED_BYTES: usize = 8;

/// Compresses any `bytes`.
pub fn compress_scan(mut bytes: &[u8]) -> Vec<u8> {
    let (mut output, mut previous_text) = (Vec::<u8>::new(), &[][..]);
    let mut literal_token_index: Option<usize> = None;
    while let [byte, remainder @ ..] = bytes {
        if let Some((text, remainder)) = split_text(bytes)
            && let pairs = text.iter().zip(previous_text).take(MAX_KEPT_BYTES)
            && let kept_length = pairs.take_while(|(left, right)| left == right).count()
            && let added_length @ 1..=MAX_ADDED_BYTES = text.len() - kept_length
        {
            let successor =
                split_text(remainder).filter(|(next, _)| next.strip_suffix(&[0]) == Some(text));
            let flags = TEXT_FLAG | successor.map_or(0, |_| SUCCESSOR_FLAG);
            output.push(flags | (kept_length << 3 | (added_length - 1)) as u8);
            output.extend_from_slice(&text[kept_length..]);
            bytes = successor.map_or(remainder, |(_, remainder)| remainder);
            (previous_text, literal_token_index) = (text, None);
        } else {
            literal_token_index.take_if(|index| output[*index] == TEXT_FLAG - 1);
            let token_index = *literal_token_index.get_or_insert_with(|| {
                output.push(0);
                output.len() - 1
            });
            output[token_index] += 1;
            output.push(*byte);
            bytes = remainder;
        }
    }
    output
}

/// Replaces `output` with the bytes that [`compress_scan`] turned into `compressed`. Leaves it
/// empty, which is no scan, if `compressed` is malformed or they exceed [`MAX_REQUEST_BYTES`].
pub fn expand_scan(compressed: &[u8], output: &mut Vec<u8>) {
    output.clear();
    if expand_tokens(compressed, output).is_none() {
        output.clear();
    }
}

fn expand_tokens(mut tokens: &[u8], output: &mut Vec<u8>) -> Option<()> {
    // Little-endian, and zero beyond its length.
    let mut text = 0_u128;
    while let Some(&token) = tokens.split_off_first() {
        if token < TEXT_FLAG {
            output.extend_from_slice(tokens.split_off(..token.into())?);
        } else {
            let mut length = usize::from(token >> 3) & MAX_KEPT_BYTES;
            text &= (1 << (8 * length)) - 1;
            for &byte in tokens.split_off(..=usize::from(token) % MAX_ADDED_BYTES)? {
                text |= u128::from(byte) << (8 * length);
                length += 1;
            }
            append_text(output, text, length);
            if token & SUCCESSOR_FLAG != 0 {
                append_text(output, text, length + 1);
            }
        }
        (output.len() <= MAX_REQUEST_BYTES).then_some(())?;
    }
    Some(())
}

/// A store of a fixed size is several times faster than a copy of `length` bytes.
#[inline(always)]
fn append_text(output: &mut Vec<u8>, text: u128, length: usize) {
    let end = output.len() + 2 + length;
    output.extend_from_slice(&[TEXT_TAG, length as u8]);
    output.extend_from_slice(&text.to_le_bytes());
    output.truncate(end);
}

/// Returns the text with which `bytes` appear to start, and the bytes after it.
fn split_text(bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let [TEXT_TAG, length, remainder @ ..] = bytes else { return None };
    remainder.split_at_checked(usize::from(*length))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use vfq_core::encoding::encode;
    use vfq_core::value_set::ValueSet;

    use super::*;

    fn expand_to_vec(compressed: &[u8]) -> Vec<u8> {
        let mut output = vec![1];
        expand_scan(compressed, &mut output);
        output
    }

    #[test]
    fn a_code_list_takes_under_three_bytes_a_code() {
        let codes = (0..500).map(|index| format!("S72.{:03}{}", index / 10, index % 10));
        let bytes = encode(&ValueSet::from_iter(codes.map(|code| code.as_str().into())));
        let compressed = compress_scan(&bytes);
        assert!(compressed.len() < 3 * 500, "{}", compressed.len());
        assert_eq!(expand_to_vec(&compressed), bytes);
    }

    #[test]
    fn restores_texts_of_each_length_and_common_prefix() {
        for (kept_length, added_length) in (0..20 * 20).map(|index| (index / 20, index % 20)) {
            let texts = ["B", "C"].map(|end| "A".repeat(kept_length) + &end.repeat(added_length));
            let texts = texts.into_iter().chain(["A".repeat(kept_length)]);
            let bytes = encode(&ValueSet::from_iter(texts.map(|text| text.as_str().into())));
            assert_eq!(expand_to_vec(&compress_scan(&bytes)), bytes);
        }
    }

    #[test]
    fn restores_any_bytes_and_expands_any_tokens() {
        let mut rng = StdRng::seed_from_u64(1);
        for max_byte in [0, 2, 3, 9, 16, 255].repeat(500) {
            let length = rng.random_range(0..400);
            let bytes = Vec::from_iter((0..length).map(|_| rng.random_range(0..=max_byte)));
            assert_eq!(expand_to_vec(&compress_scan(&bytes)), bytes);
            assert!(expand_to_vec(&bytes).len() <= 18 * length);
        }
    }

    #[test]
    fn rejects_truncated_tokens_and_oversized_scans() {
        for compressed in
            [&[3, 1, 2][..], &[0x82, b'A'], &[0xf8, b'A'].repeat(MAX_REQUEST_BYTES / 20)]
        {
            assert!(expand_to_vec(compressed).is_empty());
        }
    }
}
