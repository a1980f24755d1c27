//! The patient key: a keyed hash of a site's patient identifier.
//!
//! Spreadsheets and data frames change an identifier's case, Unicode form, leading zeros and number format. The key
//! ignores those, so a person has one key in all files. Owners store keys, so the computation must
//! never change. It can merge two people and split one, so the owner also compares [`PatientSpelling`]s.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use unicode_normalization::UnicodeNormalization;
use vfq_core::value::Value;
use vfq_store::PatientSpelling;

use crate::error::ValueError;
use crate::field::Field;
use crate::key_secret::KeySecret;
use crate::number::is_scientific_integer;

const GROUP_SEPARATORS: [char; 6] = [',', '.', '\'', ' ', '\u{a0}', '\u{202f}'];
/// What programs write for a missing identifier, in lower case and without punctuation.
const PLACEHOLDER_WORDS: [&str; 12] = [
    "anon",
    "anonymous",
    "missing",
    "nil",
    "notavailable",
    "notknown",
    "redacted",
    "tbd",
    "undefined",
    "unidentified",
    "unk",
    "unknown",
];
/// A sequence of identifiers can reach a shorter run of zeros or nines.
const MIN_PLACEHOLDER_DIGIT_COUNT: usize = 9;

/// Converts identifiers to the keys of one owner.
pub(crate) struct PatientHasher {
    key: [u8; 32],
    /// Maps the hash of each identifier of the file so far to the hash of its spelling.
    spellings: FxHashMap<u64, u64>,
    /// Whether identifiers that differ only in case are declared to be one person.
    ignores_case: bool,
    /// The spellings that the owner has not yet received.
    pub new_spellings: Vec<PatientSpelling>,
}

impl PatientHasher {
    pub fn new(secret: KeySecret, ignores_case: bool) -> Self {
        let key = blake3::derive_key("vfq/patient-key/v1", &secret.0);
        Self { key, spellings: FxHashMap::default(), ignores_case, new_spellings: Vec::new() }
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
        Ok(PatientSpelling::compute_key(self.hash_normalized(&normalize_identifier(identifier)))
            .into())
    }

    /// Records the spelling of `identifier`. Fails if the file has another, which may be another person's.
    pub fn check_spelling(&mut self, identifier: &str) -> Result<(), ValueError> {
        let spelling = match self.ignores_case {
            true => self.hash_text(&remove_zero_fraction(identifier).to_lowercase()),
            false => self.hash_text(remove_zero_fraction(identifier)),
        };
        let text = normalize_identifier(identifier);
        let hash = self.hash_normalized(&text);
        match self.spellings.entry(hash) {
            Entry::Occupied(entry) if *entry.get() == spelling => return Ok(()),
            Entry::Occupied(_) => return Err(ValueError::SimilarIdentifiers),
            Entry::Vacant(entry) => entry.insert(spelling),
        };
        if !is_digits(&text) {
            let has_letters = text.contains(char::is_alphabetic);
            let cased_text = has_letters.then(|| String::from_iter(identifier.nfkc()));
            self.new_spellings.push(PatientSpelling {
                key: PatientSpelling::compute_key(hash),
                bare_hash: self.hash_normalized(&extract_bare_form(&text)),
                case_hash: cased_text.map_or(0, |text| self.hash_text(&text) as u32),
            });
        }
        Ok(())
    }

    fn hash_normalized(&self, text: &str) -> u64 {
        self.hash_text(if is_digits(text) { text.trim_start_matches('0') } else { text })
    }

    fn hash_text(&self, text: &str) -> u64 {
        let hash = blake3::keyed_hash(&self.key, text.as_bytes());
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Fails if `identifier` stands for a missing one. Returns whether it may.
pub(crate) fn check_placeholder(identifier: &str) -> Result<bool, ValueError> {
    // A slash can also be a digit of Base64, so it must follow a word or the type of a FHIR reference.
    let is_reference = |prefix: &str| {
        prefix.bytes().all(|byte| byte.is_ascii_alphabetic())
            || prefix.rsplit('/').next().is_some_and(|name| name.eq_ignore_ascii_case("patient"))
    };
    let text = remove_zero_fraction(identifier);
    let reference = text.rsplit_once('/').filter(|(prefix, _)| is_reference(prefix));
    let text = reference.map_or(text, |(_, id)| id);
    let characters = text.chars().filter(|character| character.is_alphanumeric());
    let characters = characters.map(|character| character.to_ascii_lowercase());
    let is_run = ['0', '9'].iter().any(|&digit| characters.clone().all(|other| other == digit));
    let run_length = if is_run { characters.clone().count() } else { 0 };
    if run_length >= MIN_PLACEHOLDER_DIGIT_COUNT
        || !identifier.contains(char::is_alphanumeric)
        || text.starts_with(char::is_alphabetic)
            && PLACEHOLDER_WORDS.iter().any(|word| characters.clone().eq(word.chars()))
    {
        return Err(ValueError::PlaceholderIdentifier);
    }
    Ok(!identifier.contains('/') && (run_length >= 4 || text == "-1"))
}

/// Returns the text that the patient key covers, apart from the leading zeros of a number.
fn normalize_identifier(identifier: &str) -> String {
    match identifier.is_ascii() {
        true => remove_number_format(identifier).to_ascii_lowercase(),
        false => remove_number_format(&String::from_iter(identifier.nfkc())).to_lowercase(),
    }
}

/// Returns the letters and digits of a normalized identifier, or of the id in a FHIR reference.
fn extract_bare_form(text: &str) -> String {
    let text = text.split_once("/_history/").map_or(text, |(reference, _)| reference);
    let text = text.rsplit_once("patient/").map_or(text, |(_, id)| id);
    let text = text.strip_prefix("urn:uuid:").unwrap_or(text);
    text.chars().filter(|character| character.is_alphanumeric()).collect()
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
