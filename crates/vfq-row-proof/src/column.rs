//! The order-preserving encoding of attribute values as keys, and their position in pages.
//!
//! A text column has keys that encode no admitted value. Such a key stands for the greatest
//! admitted value below it. Every threshold is the key of an admitted value, so no scan can tell
//! the two apart.

use smallvec::{SmallVec, smallvec};
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, CodeSystem, Domain, ValueType};
use vfq_core::value::{MAX_TEXT_BYTES, Value};
use vfq_core::value_set::ValueSet;

use crate::generators::PAGE_SLOT_COUNT;

const CHARACTERS_PER_WORD: usize = 8;

/// An unsigned integer, most significant word first. NULL is 0.
pub type Key = SmallVec<[u64; 1]>;

/// A set of keys: those with an odd number of these ascending thresholds at or below them.
pub struct KeySet(pub Vec<Key>);

/// How one attribute is committed.
pub struct ColumnFormat {
    pub attribute: AttributeId,
    pub value_type: ValueType,
    pub domain: Domain,
    /// Selects the page of each chunk.
    pub column_group: u32,
    /// The page slot of the most significant word.
    pub first_slot: usize,
    pub word_count: usize,
}

/// Returns the formats of the attributes for which `is_needed` holds, in order.
///
/// Attributes fill the slots of column groups in schema order, and none spans two groups.
pub fn list_formats(
    schema: &[Attribute],
    is_needed: impl Fn(AttributeId) -> bool,
) -> Vec<ColumnFormat> {
    let (mut formats, mut column_group, mut first_slot) = (Vec::new(), 0, 0);
    for (attribute, Attribute { value_type, .. }) in (0..=u16::MAX).map(AttributeId).zip(schema) {
        let word_count = match *value_type {
            ValueType::Category { values: None } => MAX_TEXT_BYTES / CHARACTERS_PER_WORD,
            ValueType::Code { max_length, .. } => {
                usize::from(max_length).div_ceil(CHARACTERS_PER_WORD)
            }
            _ => 1,
        };
        if first_slot + word_count > PAGE_SLOT_COUNT {
            (column_group, first_slot) = (column_group + 1, 0);
        }
        if is_needed(attribute) {
            formats.push(ColumnFormat {
                attribute,
                value_type: value_type.clone(),
                domain: value_type.domain(),
                column_group,
                first_slot,
                word_count,
            });
        }
        first_slot += word_count;
    }
    formats
}

/// Returns the number of the ascending `thresholds` that are at or below `key`.
#[inline]
pub fn count_thresholds(thresholds: &[Key], key: &[u64]) -> usize {
    match *key {
        [word] => thresholds.partition_point(|threshold| threshold[0] <= word),
        _ => thresholds.partition_point(|threshold| **threshold <= *key),
    }
}

impl KeySet {
    #[inline]
    pub fn contains(&self, key: &[u64]) -> bool {
        count_thresholds(&self.0, key) % 2 == 1
    }

    /// Returns whether the set has a key in `first..=last`.
    pub fn intersects(&self, first: &[u64], last: &[u64]) -> bool {
        self.contains(first) || count_thresholds(&self.0, first) < count_thresholds(&self.0, last)
    }
}

impl ColumnFormat {
    pub fn null_key(&self) -> Key {
        smallvec![0; self.word_count]
    }

    /// Returns the greatest value of a word. The greatest key has it in every word.
    pub fn max_word(&self) -> u64 {
        match &self.domain {
            Domain::Integers { min, max } => max.abs_diff(*min) + 1,
            Domain::Enumerated(values) => values.len() as u64,
            Domain::Texts { .. } => u64::MAX >> (64 - CHARACTERS_PER_WORD * self.character_bits()),
        }
    }

    /// Returns the key below `key`, which must not be 0.
    pub fn find_predecessor(&self, key: &Key) -> Key {
        let mut key = key.clone();
        let index = key.iter().rposition(|&word| word != 0).expect("key is not 0");
        key[index] -= 1;
        key[index + 1..].fill(self.max_word());
        key
    }

    /// Returns the key of an admitted `value`, or `None` if `value` does not fit the column.
    #[inline]
    pub fn encode_value(&self, value: &Value) -> Option<Key> {
        match (value, &self.domain) {
            (Value::Null, _) => Some(self.null_key()),
            (Value::Integer(integer), Domain::Integers { min, max }) => {
                (min..=max).contains(&integer).then(|| [integer.abs_diff(*min) + 1].into())
            }
            (Value::Text(text), Domain::Enumerated(values)) => {
                Some([values.binary_search(text).ok()? as u64 + 1].into())
            }
            (Value::Text(text), Domain::Texts { .. }) => {
                let (mut key, bits) = (self.null_key(), self.character_bits());
                for (index, byte) in text.bytes().enumerate() {
                    let shift = bits * (CHARACTERS_PER_WORD - 1 - index % CHARACTERS_PER_WORD);
                    *key.get_mut(index / CHARACTERS_PER_WORD)? |= u64::from(byte) << shift;
                }
                Some(key)
            }
            _ => None,
        }
    }

    /// Inverts [`Self::encode_value`].
    pub fn decode_key(&self, key: &[u64]) -> Value {
        let Some(index) = key[0].checked_sub(1) else { return Value::Null };
        match &self.domain {
            Domain::Integers { min, .. } => min.wrapping_add_unsigned(index).into(),
            Domain::Enumerated(values) => {
                values.get(index as usize).cloned().map_or(Value::Null, Value::Text)
            }
            Domain::Texts { .. } => {
                let bits = self.character_bits();
                let split_word = |&word: &u64| {
                    let indexes = (0..CHARACTERS_PER_WORD).rev();
                    indexes.map(move |index| ((word >> (bits * index)) % (1 << bits)) as u8)
                };
                let bytes = key.iter().flat_map(split_word).take_while(|&byte| byte != 0);
                String::from_utf8_lossy(&bytes.collect::<Vec<_>>()).as_ref().into()
            }
        }
    }

    /// Returns the key of the least admitted value at or above `boundary`, if there is one.
    pub fn encode_threshold(&self, boundary: &Value) -> Option<Key> {
        let value = match (boundary, &self.domain) {
            (Value::Null, _) => Value::Null,
            (_, Domain::Integers { min, .. }) => boundary.as_integer()?.max(*min).into(),
            (_, Domain::Enumerated(values)) => {
                let text = boundary.as_text().unwrap_or_default();
                values.get(values.partition_point(|value| value.as_str() < text))?.as_str().into()
            }
            (_, &Domain::Texts { max_length }) => {
                self.round_text_up(boundary.as_text().unwrap_or_default(), max_length.into())?
            }
        };
        self.encode_value(&value)
    }

    pub fn encode_set(&self, set: &ValueSet) -> KeySet {
        let mut thresholds: Vec<Key> = Vec::new();
        for key in set.boundaries().iter().map_while(|boundary| self.encode_threshold(boundary)) {
            if thresholds.pop_if(|previous| *previous == key).is_none() {
                thresholds.push(key);
            }
        }
        KeySet(thresholds)
    }

    fn character_bits(&self) -> usize {
        if matches!(self.value_type, ValueType::Code { .. }) { 7 } else { 8 }
    }

    /// Returns the least admitted text at or above `text`.
    fn round_text_up(&self, text: &str, max_length: usize) -> Option<Value> {
        let (last_character, is_upper_case) = match self.value_type {
            ValueType::Code { system, .. } => ('~', system != CodeSystem::Plain),
            _ => (char::MAX, false),
        };
        let is_permitted = |character: char| {
            character <= last_character
                && !character.is_control()
                && !(is_upper_case && character.is_ascii_lowercase())
        };
        // Permitted characters that fit lack at most the dot of a long ICD-10 code.
        let find_least_extension = |prefix: &str| {
            let admit = |text: &str| Some(text.into()).filter(|text| self.value_type.admits(text));
            admit(prefix).or_else(|| admit(&format!("{prefix:0$}.", max_length - 1)))
        };
        let text = if text.is_empty() { " " } else { text };
        find_least_extension(text).or_else(|| {
            let head = &text[..text.ceil_char_boundary(max_length)];
            head.char_indices().rev().find_map(|(index, replaced)| {
                let successors = (replaced..=last_character).skip(1);
                // A later character succeeds where the first fails only if it is that dot.
                let mut candidates = (successors.filter(|&next| is_permitted(next)).take(1))
                    .chain(Some('.').filter(|&dot| dot > replaced));
                candidates
                    .find_map(|next| find_least_extension(&format!("{}{next}", &text[..index])))
            })
        })
    }
}
