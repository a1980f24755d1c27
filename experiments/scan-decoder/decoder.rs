//! Decodes a row scan as [`decode`] does, several times faster.
//!
//! Most of a scan's bytes are the short texts of a code list, and every owner decodes every scan.

use compact_str::CompactString;
use serde::Deserialize;

use super::RowScan;
use crate::encoding::decode;
use crate::ids::AttributeId;
use crate::predicate::{MAX_PREDICATE_DEPTH, Predicate};
use crate::value::Value;
use crate::value_set::ValueSet;

/// The first byte of an encoded [`Value::Text`]. Its length follows.
const TEXT_TAG: u8 = 2;
/// A text of up to this many bytes is copied and compared as one integer.
const WINDOW_BYTES: usize = 16;
/// The bytes that are validated as UTF-8 at once.
const REGION_BYTES: usize = 512;

impl RowScan {
    /// Returns the scan that occupies all of `bytes`, if they are an encoding of one.
    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let filter = take_predicate(&mut bytes, 0)?;
        let (groups, measures) = decode(bytes).ok()?;
        Some(Self { filter, groups, measures })
    }
}

fn take_predicate(bytes: &mut &[u8], depth: usize) -> Option<Predicate<AttributeId>> {
    let combine = match take_value::<u32>(bytes)? {
        0 => return Some(Predicate::In(take_value(bytes)?, take_set(bytes)?)),
        1 if depth < MAX_PREDICATE_DEPTH => Predicate::And,
        2 if depth < MAX_PREDICATE_DEPTH => Predicate::Or,
        _ => return None,
    };
    let operands = (0..take_value::<usize>(bytes)?).map(|_| take_predicate(bytes, depth + 1));
    Some(combine(operands.collect::<Option<_>>()?))
}

fn take_set(bytes: &mut &[u8]) -> Option<ValueSet> {
    let count: usize = take_value(bytes)?;
    let mut boundaries: Vec<Value> = Vec::with_capacity(count.min(bytes.len() / 2));
    while boundaries.len() < count {
        let value = take_value(bytes)?;
        boundaries.last().is_none_or(|last| *last < value).then(|| boundaries.push(value))?;
        take_short_texts(bytes, count, &mut boundaries);
    }
    Some(ValueSet::from_ascending_boundaries(boundaries))
}

/// Continues `boundaries` up to `count` items, for as long as the next one is a short ASCII text above
/// a previous one. It leaves every other case, and so every error, to the caller.
fn take_short_texts(bytes: &mut &[u8], count: usize, boundaries: &mut Vec<Value>) {
    let Some(Value::Text(last)) = boundaries.last() else { return };
    let mut last_window = [0; WINDOW_BYTES];
    let Some(prefix) = last_window.get_mut(..last.len()) else { return };
    prefix.copy_from_slice(last.as_bytes());
    let mut last_key = (u128::from_be_bytes(last_window), last.len());
    // Tags and short lengths are ASCII, so one validation covers many texts.
    let region = &bytes[..bytes.len().min(REGION_BYTES)];
    let mut region = str::from_utf8(region).unwrap_or_else(|error| {
        str::from_utf8(&region[..error.valid_up_to()]).expect("the prefix is valid")
    });
    while boundaries.len() < count
        && let [TEXT_TAG, length, remainder @ ..] = region.as_bytes()
        && let length @ 1..=WINDOW_BYTES = usize::from(*length)
        && let Some(window) = remainder.first_chunk().filter(|window| window.is_ascii())
        && let text = u128::from_be_bytes(*window) & u128::MAX << (8 * (WINDOW_BYTES - length))
        && (text, length) > last_key
    {
        // A copy of a fixed size is several times faster than one of `length` bytes.
        let value = Value::Text(CompactString::new(&region[2..2 + WINDOW_BYTES]));
        if let Value::Text(text) = boundaries.push_mut(value) {
            text.truncate(length);
        }
        (*bytes, region, last_key) = (&bytes[2 + length..], &region[2 + length..], (text, length));
    }
}

fn take_value<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}
