//! "Keys": where an attribute is committed, and how its values become integers.

use std::collections::{BTreeMap, BTreeSet};

use vfq_sql::model::{Attribute, AttributeId, CodeSystem, Domain, Value, ValueSet, ValueType};

use super::{ATTRIBUTE_SLOTS, GROUP_SLOTS};
use crate::cells::{convert_boundaries, find_least_number, list_radixes};

/// Identifies the column of marks, which follows those of all attributes.
pub const MARK: AttributeId = AttributeId(u32::MAX - 1);

/// The least and the greatest prefix of the diagnosis, of the drug and of the date.
pub type Bounds = [[u64; 2]; 3];

pub const DATE: AttributeId = AttributeId(0);
pub const DIAGNOSIS: AttributeId = AttributeId(1);
pub const DRUG: AttributeId = AttributeId(2);

/// In group 0.
pub const PATIENT_SLOT: usize = 9;

/// Words from 0 to `max_word`, the most significant first.
pub type Key = Vec<u64>;
pub type Columns = BTreeMap<AttributeId, Column>;

#[derive(Clone)]
pub struct Column {
    pub attribute: AttributeId,
    pub value_type: ValueType,
    pub group: usize,
    /// The slot of the first word, within the group.
    pub slot: usize,
    pub word_count: usize,
    pub max_word: u64,
    /// The first key of each piece. Every leaf of a formula is constant within a piece.
    pub piece_starts: BTreeSet<Key>,
}

/// Returns the columns of `attributes`, each as one piece.
pub fn locate_columns(schema: &[Attribute], attributes: &BTreeSet<AttributeId>) -> Columns {
    let (mut columns, mut group, mut slot) = (Columns::new(), 0, 0);
    for (attribute, Attribute { value_type, .. }) in (0..).map(AttributeId).zip(schema) {
        let (word_count, max_word) = match value_type {
            ValueType::Code { max_length, .. } => (max_length.div_ceil(8).into(), (1 << 56) - 1),
            ValueType::Category { values: None } => (8, u64::MAX),
            _ => (1, list_radixes(&value_type.domain())[0] - 1),
        };
        let is_patient = *value_type == ValueType::PatientKey;
        if !is_patient && slot + word_count > ATTRIBUTE_SLOTS {
            (group, slot) = (group + 1, 0);
        }
        if attributes.contains(&attribute) {
            let (value_type, piece_starts) = (value_type.clone(), [vec![0; word_count]].into());
            let (group, slot) = if is_patient { (0, PATIENT_SLOT) } else { (group, slot) };
            let column =
                Column { attribute, value_type, group, slot, word_count, max_word, piece_starts };
            columns.insert(attribute, column);
        }
        slot += if is_patient { 0 } else { word_count };
    }
    columns
}

impl Column {
    pub fn has_key_table(&self) -> bool {
        self.max_word > 511
    }

    /// Returns the slot of the first word, counted across all groups.
    pub fn find_slot(&self) -> usize {
        GROUP_SLOTS * self.group + self.slot
    }

    /// Returns the first and the last key of a chunk with `bounds`.
    pub fn find_key_range(&self, [diagnosis, drug, date]: Bounds) -> (Key, Key) {
        let ([least, greatest], shift) = match self.attribute {
            DIAGNOSIS => (diagnosis, 35),
            DRUG => (drug, 21),
            DATE => (date, 8),
            _ => return (vec![0; self.word_count], vec![self.max_word; self.word_count]),
        };
        (vec![least << shift], vec![self.max_word.min(((greatest + 1) << shift) - 1)])
    }

    /// Returns the key before `key`. The key before 0 is the greatest one.
    pub fn decrement_key(&self, mut key: Key) -> Key {
        for word in key.iter_mut().rev() {
            if *word > 0 {
                *word -= 1;
                break;
            }
            *word = self.max_word;
        }
        key
    }

    pub fn list_thresholds(&self, set: &ValueSet) -> Vec<Key> {
        convert_boundaries(set, |boundary| self.find_threshold(boundary))
    }

    /// Returns the key of the least admitted value at or above `boundary`.
    pub fn find_threshold(&self, boundary: &Value) -> Option<Key> {
        match self.value_type.domain() {
            Domain::Texts { .. } if boundary.is_null() => Some(self.encode_text("")),
            Domain::Texts { max_length } => {
                let boundary = boundary.as_text().unwrap_or_default();
                Some(self.encode_text(&self.find_least_text(boundary, max_length.into())?))
            }
            domain => Some(vec![find_least_number(&domain, boundary)?]),
        }
    }

    /// The result is `boundary`, or else the longest possible prefix of it and a greater character.
    /// An ICD-10 code can need a dot after that, and is least with spaces before the dot.
    fn find_least_text(&self, boundary: &str, max_length: usize) -> Option<String> {
        if self.is_admitted(boundary, max_length) {
            return Some(boundary.to_owned());
        }
        let mut splits = (0..max_length).rev().filter_map(|index| boundary.split_at_checked(index));
        splits.find_map(|(prefix, rest)| {
            let replaced = rest.chars().next().unwrap_or('\0');
            // No run of characters that are not admitted is longer, except one that has no end.
            let mut characters = (replaced..=char::MAX).skip(1).take(128);
            characters.find_map(|character| {
                let text = format!("{prefix}{character}");
                let dotted = format!("{text:width$}.", width = max_length - 1);
                [text, dotted].into_iter().find(|text| self.is_admitted(text, max_length))
            })
        })
    }

    fn is_admitted(&self, text: &str, max_length: usize) -> bool {
        let is_text = (1..=max_length).contains(&text.len()) && !text.contains(char::is_control);
        let ValueType::Code { system, .. } = self.value_type else { return is_text };
        is_text
            && text.is_ascii()
            && (system == CodeSystem::Plain || !text.contains(char::is_lowercase))
            && (system != CodeSystem::Icd10 || text.len() <= 3 || text.contains('.'))
    }

    fn encode_text(&self, text: &str) -> Key {
        let character_width = self.max_word.count_ones() / 8;
        let mut bytes = text.as_bytes().to_vec();
        bytes.resize(8 * self.word_count, 0);
        let append_byte = |word: u64, &byte| (word << character_width) | u64::from(byte);
        bytes.chunks(8).map(|bytes| bytes.iter().fold(0, append_byte)).collect()
    }
}
