//! Converts the corners of boxes to values.

use vfq_core::schema::Domain;
use vfq_core::tree_format::{decode_key, encode_key};
use vfq_core::value::Value;

/// Returns the greatest member of `domain`, or NULL, whose words are at or below `words`.
pub(super) fn round_key_down(domain: &Domain, words: &[u64]) -> Value {
    if let Some(value) = decode_key(domain, words) {
        return value;
    }
    // Only text domains have words that are no value. Append the greatest character that fits.
    let mut result = Value::Null;
    loop {
        let prefix = result.as_text().unwrap_or_default();
        let extend_prefix = |code: u32| {
            let character = (0..=code)
                .rev()
                .filter_map(char::from_u32)
                .find(|character| !character.is_control())?;
            let (text, mut text_words) =
                (Value::Text(prefix.chars().chain([character]).collect()), Vec::new());
            (domain.contains(&text)
                && encode_key(domain, &text, &mut text_words)
                && *text_words <= *words)
                .then_some(text)
        };
        let bits = (0..=u32::from(char::MAX).ilog2()).rev().map(|shift| 1 << shift);
        let code = bits.fold(u32::from(' '), |code, bit| {
            if code + bit <= char::MAX.into() && extend_prefix(code + bit).is_some() {
                code + bit
            } else {
                code
            }
        });
        match extend_prefix(code) {
            Some(text) => result = text,
            None => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_word_lies_between_its_rounded_key_and_the_next_member() {
        let domain = Domain::Texts { max_length: 2 };
        let encode_word = |value: &Value| {
            let mut words = Vec::new();
            assert!(domain.contains(value) && encode_key(&domain, value, &mut words));
            words[0]
        };
        for word in (0..=0xffff).step_by(7).chain([0x6100, 0x6101, 0xffff]) {
            let key = round_key_down(&domain, &[word]);
            let end = domain.find_next_member(&key).map_or(u64::MAX, |next| encode_word(&next));
            assert!((encode_word(&key)..end).contains(&word), "word {word:#x} rounds to {key:?}");
            assert!(
                (encode_word(&key) + 1..end.min(0x1_0000)).take(300).all(|between| decode_key(
                    &domain,
                    &[between]
                )
                .is_none())
            );
        }
    }
}
