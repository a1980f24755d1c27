//! The patient key: a keyed hash of a site's patient identifier.
//!
//! Spreadsheets and data frames change an identifier's case, Unicode form, leading zeros and number format. The key
//! ignores those, so a person has one key in all files. Owners store keys, so the computation must
//! never change.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use unicode_normalization::UnicodeNormalization;
use vfq_core::schema::MAX_PATIENT_KEY;
use vfq_core::value::Value;

use crate::error::ValueError;
use crate::field::Field;
use crate::key_secret::KeySecret;
use crate::number::is_scientific_integer;

const GROUP_SEPARATORS: [char; 6] = [',', '.', '\'', ' ', '\u{a0}', '\u{202f}'];

/// Converts identifiers to the keys of one owner.
pub(crate) struct PatientHasher {
    key: [u8; 32],
    /// Maps the hash of each identifier of the file so far to the hash of its spelling.
    spellings: FxHashMap<u64, u64>,
}

impl PatientHasher {
    pub fn new(secret: KeySecret) -> Self {
        let key = blake3::derive_key("vfq/patient-key/v1", &secret.0);
        Self { key, spellings: FxHashMap::default() }
    }

    /// Returns the key of the non-empty `identifier`.
    pub fn compute_key(&self, identifier: &str) -> Result<Value, ValueError> {
        let is_float_text = identifier.ends_with(".0")
            && identifier.parse().is_ok_and(|number| Field::Double(number).is_rounded_integer());
        if is_float_text || is_scientific_integer(identifier.as_bytes()) {
            return Err(ValueError::RoundedIdentifier);
        } else if identifier.contains(char::is_control) {
            return Err(ValueError::ControlCharacter);
        }
        Ok(Value::Integer(1 + (self.hash_identifier(identifier) % MAX_PATIENT_KEY as u64) as i64))
    }

    /// Fails if the file has another spelling of `identifier`, which may be another person's.
    pub fn check_spelling(&mut self, identifier: &str) -> Result<(), ValueError> {
        let spelling = self.hash_text(remove_zero_fraction(identifier));
        match self.spellings.entry(self.hash_identifier(identifier)) {
            Entry::Occupied(entry) if *entry.get() != spelling => {
                Err(ValueError::SimilarIdentifiers)
            }
            entry => Ok(_ = entry.or_insert(spelling)),
        }
    }

    fn hash_identifier(&self, identifier: &str) -> u64 {
        let text = match identifier.is_ascii() {
            true => remove_number_format(identifier).to_ascii_lowercase(),
            false => remove_number_format(&String::from_iter(identifier.nfkc())).to_lowercase(),
        };
        self.hash_text(if is_digits(&text) { text.trim_start_matches('0') } else { &text })
    }

    fn hash_text(&self, text: &str) -> u64 {
        let hash = blake3::keyed_hash(&self.key, text.as_bytes());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Returns `1234567` for `1,234,567`, `'1234567` and `1234567.00`. Any other text is unchanged.
fn remove_number_format(identifier: &str) -> String {
    // An apostrophe makes a spreadsheet keep a number as text.
    let digits = identifier.strip_prefix('\'').filter(|digits| is_digits(digits));
    let integer = digits.unwrap_or_else(|| remove_zero_fraction(identifier));
    let groups = Vec::from_iter(integer.split(GROUP_SEPARATORS));
    let has_group_size = |(index, group): (usize, &&str)| {
        is_digits(group) && (group.len() == 3 || index == 0 && group.len() < 3)
    };
    if groups.iter().enumerate().all(has_group_size) { groups.concat() } else { integer.into() }
}

/// Removes a fraction of zeros, of any scale. Three zeros that can be a digit group are one.
fn remove_zero_fraction(identifier: &str) -> &str {
    let Some(index) = identifier.rfind(['.', ',']) else { return identifier };
    let (integer, (separator, fraction)) = (&identifier[..index], identifier[index..].split_at(1));
    let is_group = fraction.len() == 3 && integer.split(separator).all(|group| group.len() <= 3);
    let is_zero = !fraction.is_empty() && fraction.bytes().all(|byte| byte == b'0');
    let is_number = integer.split(GROUP_SEPARATORS).all(is_digits);
    if is_number && is_zero && !is_group { integer } else { identifier }
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}
