//! The keys of a view as points with unsigned 64-bit coordinates.
//!
//! Each dimension maps its keys to words in a way that keeps their order. NULL is 0. Integers and
//! listed categories are numbered from 1. Text is its bytes, padded with zeros to the longest
//! length, and takes one axis for every 8 bytes. So trees handle nothing but words.

use std::ops::Range;
use std::sync::Arc;

use crate::schema::Domain;
use crate::value::{MAX_TEXT_BYTES, Value};
use crate::view::{MAX_DIMENSIONS, View};

/// The coordinate of NULL on every axis.
pub const NULL_KEY: u64 = 0;

/// The most axes of a key space.
pub(super) const MAX_AXES: usize = MAX_DIMENSIONS * MAX_TEXT_BYTES.div_ceil(WORD_BYTES);

const WORD_BYTES: usize = size_of::<u64>();

/// The axes of a view's trees.
#[derive(Debug, Clone)]
pub struct KeySpace {
    view: Arc<View>,
    axes: Arc<[Axis]>,
}

/// One coordinate of a key space.
#[derive(Debug, Clone, Copy)]
pub struct Axis {
    /// The index of the dimension that the axis belongs to.
    pub dimension: usize,
    /// The number of text bytes in a key, or `None` if keys are numbered.
    pub text_length: Option<u32>,
    /// The greatest key.
    pub max_key: u64,
}

/// The keys from `min` to `max` inclusive. It is never empty.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Interval {
    /// The least key.
    pub min: u64,
    /// The greatest key.
    pub max: u64,
}

/// The keys that a node covers: one interval for each axis.
pub type KeyBox = [Interval];

impl Interval {
    /// The interval that holds only `key`.
    pub fn point(key: u64) -> Self {
        Self { min: key, max: key }
    }
}

impl KeySpace {
    /// Derives the axes of `view`.
    pub fn new(view: Arc<View>) -> Self {
        let mut axes = Vec::new();
        for (dimension, domain) in view.domains.iter().enumerate() {
            let mut add_axis =
                |text_length, max_key| axes.push(Axis { dimension, text_length, max_key });
            match domain {
                Domain::Integers { min, max } => add_axis(None, max.abs_diff(*min) + 1),
                Domain::Enumerated(values) => add_axis(None, values.len() as u64),
                Domain::Texts { max_length } => [0xff; MAX_TEXT_BYTES][..usize::from(*max_length)]
                    .chunks(WORD_BYTES)
                    .for_each(|bytes| add_axis(Some(bytes.len() as u32), pack_bytes(bytes))),
            }
        }
        Self { view, axes: axes.into() }
    }

    /// Returns the view.
    #[inline]
    pub fn view(&self) -> &Arc<View> {
        &self.view
    }

    /// Returns the axes, in the order of their dimensions.
    #[inline]
    pub fn axes(&self) -> &[Axis] {
        &self.axes
    }

    /// Returns the number of integers in the totals of a node or a cell.
    #[inline]
    pub fn field_count(&self) -> usize {
        1 + 2 * self.view.measure_ranges.len()
    }

    /// Returns the indexes of the axes of `dimension`.
    pub fn find_axes(&self, dimension: usize) -> Range<usize> {
        let count_below = |limit| self.axes.partition_point(|axis| axis.dimension < limit);
        count_below(dimension)..count_below(dimension + 1)
    }

    /// Returns the box of all keys.
    pub fn build_root_box(&self) -> Vec<Interval> {
        self.axes.iter().map(|axis| Interval { min: NULL_KEY, max: axis.max_key }).collect()
    }
}

/// Appends the words of `value` to `words`.
///
/// For a `value` outside `domain` it appends words that are above exactly the members below
/// `value`. If no such words exist, it appends nothing and returns false.
pub fn encode_key(domain: &Domain, value: &Value, words: &mut Vec<u64>) -> bool {
    let key = match (domain, value) {
        (Domain::Texts { max_length }, _) => {
            let bytes = &mut [0; MAX_TEXT_BYTES][..usize::from(*max_length)];
            if !value.is_null() {
                pad_text(value.as_text().unwrap_or_default().as_bytes(), bytes);
            }
            words.extend(bytes.chunks(WORD_BYTES).map(pack_bytes));
            return true;
        }
        (_, Value::Null) => Some(NULL_KEY),
        (Domain::Integers { min, max }, Value::Integer(integer)) => {
            (integer <= max).then(|| integer.max(min).abs_diff(*min) + 1)
        }
        (Domain::Enumerated(values), Value::Text(text)) => {
            let index = values.partition_point(|value| value < text);
            (index < values.len()).then_some(index as u64 + 1)
        }
        // Every integer orders before every text.
        (Domain::Enumerated(_), Value::Integer(_)) => Some(1),
        (Domain::Integers { .. }, Value::Text(_)) => None,
    };
    words.extend(key);
    key.is_some()
}

/// Returns the member of `domain`, or NULL, that `words` stand for, if there is one.
pub fn decode_key(domain: &Domain, words: &[u64]) -> Option<Value> {
    if words.iter().all(|&word| word == NULL_KEY) {
        return Some(Value::Null);
    }
    let value = match domain {
        Domain::Integers { min, .. } => Value::Integer(min.checked_add_unsigned(words[0] - 1)?),
        Domain::Enumerated(values) => Value::Text(values.get(words[0] as usize - 1)?.clone()),
        Domain::Texts { max_length } => {
            let bytes = &mut [0; MAX_TEXT_BYTES][..usize::from(*max_length)];
            for (chunk, word) in bytes.chunks_mut(WORD_BYTES).zip(words) {
                chunk.copy_from_slice(&word.to_be_bytes()[WORD_BYTES - chunk.len()..]);
            }
            str::from_utf8(bytes).ok()?.trim_end_matches('\0').into()
        }
    };
    domain.contains(&value).then_some(value)
}

/// Writes to the zeroed `padded` a string that orders among valid texts as `text` does.
fn pad_text(text: &[u8], padded: &mut [u8]) {
    // A valid text is not empty, has no zero byte, and fits.
    let length = text.iter().take(padded.len()).take_while(|&&byte| byte != 0).count();
    padded[..length].copy_from_slice(&text[..length]);
    if length == 0 {
        padded[0] = 1;
    } else if length < text.len() {
        // UTF-8 has no byte 0xff, so this cannot carry.
        padded[padded.len() - 1] += 1;
    }
}

fn pack_bytes(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_order_members_against_any_value_as_values_do() {
        let texts = ["", "\0", "A", "A\0", "A\0B", "AB", "ABC", "ABCD", "ABCDEFGHI", "é", "éé"];
        let integers = [i64::MIN, -3, -2, 0, 5, 6, i64::MAX];
        let values = [&[Value::Null][..], &texts.map(Value::from), &integers.map(Value::from)];
        let values = values.concat();
        for domain in [
            Domain::Integers { min: -2, max: 5 },
            Domain::Enumerated(vec!["AB".into(), "ABCD".into()]),
            Domain::Texts { max_length: 1 },
            Domain::Texts { max_length: 3 },
            Domain::Texts { max_length: 20 },
        ] {
            let encode = |value| {
                let mut words = Vec::new();
                encode_key(&domain, value, &mut words).then_some(words)
            };
            for member in values.iter().filter(|value| domain.contains(value)) {
                let words = encode(member).unwrap();
                assert_eq!(decode_key(&domain, &words).as_ref(), Some(member));
                for value in &values {
                    let is_below = encode(value).is_none_or(|boundary| words < boundary);
                    assert_eq!(is_below, member < value, "{domain:?} {member:?} {value:?}");
                }
            }
        }
    }

    #[test]
    fn rejects_words_that_are_not_valid_text() {
        for bytes in [b"\0AB", b"A\0B", b"A\nB", b"A\xc3\0"] {
            assert_eq!(decode_key(&Domain::Texts { max_length: 3 }, &[pack_bytes(bytes)]), None);
        }
    }
}
