//! The declared key, version and deletion flag of each row.
//!
//! A key is a pseudorandom function of its fields, so it reveals nothing without the owner's secret.
//! Owners store keys and versions, so their computation must never change.

use std::borrow::Cow;
use std::hash::Hasher;

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::Offset;
use siphasher::sip128::{Hasher128, SipHasher24};
use vfq_store::{NO_VERSION, RecordVersion, VersionKind};

use crate::columns::normalize_name;
use crate::error::{IngestError, KeyError, Position};
use crate::field::Field;
use crate::key_secret::KeySecret;
use crate::number::is_scientific_integer;
use crate::options::{DecimalSeparator, IngestOptions};
use crate::partition::Partition;
use crate::value::{is_null_marker, parse_boolean};

const ISO_DATE_SIZE_BYTES: usize = "2024-12-31".len();

/// The keys and versions of consecutive rows. Each list is empty unless its columns are declared.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct RecordKeys {
    /// The keyed hash of each row's key.
    pub hashes: Vec<u128>,
    /// As [`vfq_store::LoadBatch::key_aliases`].
    pub aliases: Vec<(u128, u128)>,
    /// The version of each row.
    pub versions: Vec<RecordVersion>,
}

/// What the declared columns say about one row.
#[derive(Clone, Default)]
pub(crate) struct RowKey {
    is_deleted: bool,
    hash: Option<u128>,
    /// The hash without fractions of several zeros, if the key has any.
    alias: Option<u128>,
    version: Option<RecordVersion>,
    /// The index of the invalid column in [`KeyReader::names`], and the cause.
    pub error: Option<(usize, KeyError)>,
}

/// Reads the declared columns of a row.
#[derive(Clone)]
pub(crate) struct KeyReader {
    /// The columns of the key in the order of their normalized names, then those of the version,
    /// then those of `--delete-if`.
    pub names: Vec<String>,
    pub key_column_count: usize,
    version_column_count: usize,
    /// One entry for each column of `--delete-if`.
    deletion_rules: Vec<DeletionRule>,
    deletes_all_rows: bool,
    /// For each of `names`, the field of a row that lacks the column.
    default_fields: Vec<Vec<u8>>,
    decimal_separator: Option<DecimalSeparator>,
    pub secret: KeySecret,
    /// As [`crate::ReadSettings::has_legacy_rules`].
    pub has_legacy_rules: bool,
}

/// The conditions on one column.
#[derive(Clone, Default)]
struct DeletionRule {
    deleted_texts: Vec<String>,
    /// If there are any, every other text is deleted.
    kept_texts: Vec<String>,
}

impl RowKey {
    /// Whether the row is valid, and is not to be stored.
    #[inline]
    pub fn is_deletion(&self) -> bool {
        self.is_deleted && self.error.is_none()
    }
}

impl RecordKeys {
    pub fn push_key(&mut self, key: &RowKey) {
        self.hashes.extend(key.hash);
        self.aliases.extend(key.hash.zip(key.alias));
        self.versions.extend(key.version);
    }

    pub fn append_keys(&mut self, other: Self) {
        self.hashes.extend(other.hashes);
        self.aliases.extend(other.aliases);
        self.versions.extend(other.versions);
    }
}

impl KeyReader {
    pub fn new(options: &IngestOptions, partition: &Partition, secret: KeySecret) -> Self {
        let mut names = options.id_columns.clone();
        names.sort_by_cached_key(|name| String::from_iter(normalize_name(name)));
        names.extend(options.version_columns.iter().cloned());
        let (first_rule_index, mut deletion_rules) = (names.len(), Vec::new());
        let deletes_all_rows = options.lists_keys();
        for condition in options.delete_if.iter().filter(|_| !deletes_all_rows) {
            let mut columns = names[first_rule_index..].iter();
            let index = columns.position(|name| *name == condition.column).unwrap_or_else(|| {
                names.push(condition.column.clone());
                deletion_rules.push(DeletionRule::default());
                deletion_rules.len() - 1
            });
            let DeletionRule { deleted_texts, kept_texts } = &mut deletion_rules[index];
            let texts = if condition.is_negated { kept_texts } else { deleted_texts };
            texts.push(condition.text.clone());
        }
        let find_field = |name: &String| partition.find_value(name).unwrap_or_default().into();
        Self {
            default_fields: names.iter().map(find_field).collect(),
            names,
            key_column_count: options.id_columns.len(),
            version_column_count: options.version_columns.len(),
            deletion_rules,
            deletes_all_rows,
            decimal_separator: options.decimal_separator,
            secret,
            has_legacy_rules: false,
        }
    }

    /// Whether the column with `index` in `names` is one of `--delete-if` that keeps a row without it.
    pub fn is_optional_column(&self, index: usize) -> bool {
        let rule_index = index.checked_sub(self.key_column_count + self.version_column_count);
        rule_index.is_some_and(|index| !self.deletion_rules[index].matches_field(b"", false, false))
    }

    /// Reads one row. `get_field` takes an index into `names`, and returns `None` if the row lacks
    /// that column.
    #[inline]
    pub fn read_row<'a>(&'a self, get_field: impl Fn(usize) -> Option<Cow<'a, [u8]>>) -> RowKey {
        let get_field =
            |index| get_field(index).unwrap_or_else(|| self.default_fields[index][..].into());
        let first_rule_index = self.key_column_count + self.version_column_count;
        let mut row = RowKey { is_deleted: self.deletes_all_rows, ..RowKey::default() };
        for (rule, index) in self.deletion_rules.iter().zip(first_rule_index..) {
            let field = get_field(index);
            let text = trim_field(&field);
            let matches_text =
                |has_groups| rule.matches_field(text, has_groups, self.has_legacy_rules);
            let is_match = matches_text(self.has_groups());
            let mut texts = rule.deleted_texts.iter().chain(&rule.kept_texts);
            if (self.is_ambiguous(text) || texts.any(|it| self.is_ambiguous(it.as_bytes())))
                && is_match != matches_text(true)
            {
                row.error = Some((index, KeyError::AmbiguousZeros));
            }
            row.is_deleted |= is_match;
        }
        if self.key_column_count > 0 {
            match self.hash_key(get_field, false) {
                Ok((hash, has_zero_fraction)) => {
                    row.hash = Some(hash);
                    if has_zero_fraction {
                        row.alias = self.hash_key(get_field, true).ok().map(|(hash, _)| hash);
                    }
                }
                Err(error) => row.error = Some(error),
            }
        }
        if self.version_column_count > 0 && row.error.is_none() {
            match self.parse_version(get_field) {
                Ok(version) => row.version = Some(version),
                Err(error) => row.error = Some(error),
            }
        }
        row
    }

    /// Returns the error of the `row` at `position`, if it has one.
    pub fn report_error(&self, row: &RowKey, position: Position) -> Option<IngestError> {
        let (index, cause) = row.error?;
        Some(IngestError::InvalidKey { position, column: self.names[index].clone(), cause })
    }

    /// Whether a point separates groups of thousands.
    #[inline]
    fn has_groups(&self) -> bool {
        self.decimal_separator == Some(DecimalSeparator::Comma)
    }

    /// Whether `text` is like `2.000`, and no option says what its point means.
    #[inline]
    fn is_ambiguous(&self, text: &[u8]) -> bool {
        can_be_group(text) && self.decimal_separator.is_none() && !self.has_legacy_rules
    }

    /// Also returns whether any field has a fraction that `removes_fractions` removes.
    #[inline]
    fn hash_key<'a>(
        &self,
        get_field: impl Fn(usize) -> Cow<'a, [u8]>,
        removes_fractions: bool,
    ) -> Result<(u128, bool), (usize, KeyError)> {
        let (mut hasher, mut is_empty) = (SipHasher24::new_with_key(&self.secret.0), true);
        let mut has_zero_fraction = false;
        for index in 0..self.key_column_count {
            let field = get_field(index);
            if is_rounded_integer(field.trim_ascii()) {
                return Err((index, KeyError::RoundedKey));
            }
            let text = trim_field(&field);
            if self.is_ambiguous(text) {
                return Err((index, KeyError::AmbiguousZeros));
            }
            let integer = remove_zero_fraction(text, self.has_groups());
            has_zero_fraction |= integer.len() < text.len();
            let text = if removes_fractions { integer } else { text };
            is_empty &= is_null(text);
            hasher.write(&(text.len() as u64).to_le_bytes());
            hasher.write(text);
        }
        match is_empty {
            true => Err((0, KeyError::EmptyKey)),
            false => Ok((hasher.finish128().as_u128(), has_zero_fraction)),
        }
    }

    fn parse_version<'a>(
        &self,
        get_field: impl Fn(usize) -> Cow<'a, [u8]>,
    ) -> Result<RecordVersion, (usize, KeyError)> {
        let mut version = NO_VERSION;
        for (part_index, index) in (0..self.version_column_count).zip(self.key_column_count..) {
            let field = get_field(index);
            if self.is_ambiguous(trim_field(&field)) {
                return Err((index, KeyError::AmbiguousZeros));
            }
            version[part_index] = parse_version_field(&field, self.has_groups())
                .ok_or((index, KeyError::InvalidVersion))?;
        }
        if version == NO_VERSION {
            return Err((self.key_column_count, KeyError::EmptyVersion));
        }
        Ok(version)
    }
}

impl DeletionRule {
    /// Case is ignored, since formats differ in `true` and `True`.
    #[inline]
    fn matches_field(&self, field: &[u8], has_groups: bool, has_legacy_rules: bool) -> bool {
        let is_equal = |text: &String| match text.as_bytes() {
            [] => is_null(field),
            text if has_legacy_rules => trim_field(text).eq_ignore_ascii_case(field),
            text => is_same_flag(
                remove_zero_fraction(trim_field(text), has_groups),
                remove_zero_fraction(field, has_groups),
            ),
        };
        self.deleted_texts.iter().any(is_equal)
            || !self.kept_texts.is_empty() && !self.kept_texts.iter().any(is_equal)
    }
}

/// A word such as `true` equals every spelling of its boolean. Two single characters can be different
/// codes, as `F` and `N` are.
#[inline]
fn is_same_flag(text: &[u8], field: &[u8]) -> bool {
    text.eq_ignore_ascii_case(field)
        || text.len().max(field.len()) > 1
            && parse_boolean(text).is_some_and(|flag| parse_boolean(field) == Some(flag))
}

/// NULL precedes every value. A timestamp counts nanoseconds. Without an offset it is in UTC, so that no option changes it.
fn parse_version_field(field: &[u8], has_groups: bool) -> Option<i128> {
    let text = remove_zero_fraction(trim_field(field), has_groups);
    if is_null(text) {
        return Some(NO_VERSION[0]);
    }
    let text = str::from_utf8(text).ok()?;
    if text.as_bytes().get(4) != Some(&b'-') {
        let integer = text.parse().ok().filter(|_| !is_rounded_integer(field.trim_ascii()))?;
        return VersionKind::Integer.encode_part(integer);
    }
    let text = text.strip_suffix(" UTC").unwrap_or(text);
    let instant = match text.get(ISO_DATE_SIZE_BYTES..)?.contains(['Z', 'z', '+', '-']) {
        true => text.replacen(" +", "+", 1).replacen(" -", "-", 1).parse::<Timestamp>(),
        false => Offset::UTC.to_timestamp(text.parse::<DateTime>().ok()?),
    };
    VersionKind::Timestamp.encode_part(instant.ok()?.as_nanosecond())
}

#[inline]
fn is_null(text: &[u8]) -> bool {
    text.is_empty() || is_null_marker(text)
}

/// Removes whitespace, and what spreadsheets and data frames add: `="703"` and `703.0` are `703`.
#[inline]
fn trim_field(field: &[u8]) -> &[u8] {
    match field.trim_ascii() {
        [b'=', b'"', text @ .., b'"'] => text,
        field @ [b'-' | b'0'..=b'9', digits @ .., b'.', b'0']
            if digits.iter().all(u8::is_ascii_digit) =>
        {
            &field[..field.len() - ".0".len()]
        }
        field => field,
    }
}

/// Returns `703` for `703.000`, as which databases export an integer of a DECIMAL column.
/// With `has_groups`, zeros that can be a group of thousands stay.
#[inline]
fn remove_zero_fraction(text: &[u8], has_groups: bool) -> &[u8] {
    if has_groups && can_be_group(text) {
        return text;
    }
    let zero_count = text.iter().rev().take_while(|&&byte| byte == b'0').count();
    match &text[..text.len() - zero_count] {
        [b'-' | b'0'..=b'9', digits @ .., b'.']
            if zero_count > 0 && digits.iter().all(u8::is_ascii_digit) =>
        {
            &text[..=digits.len()]
        }
        _ => text,
    }
}

/// Whether `text` can be a multiple of 1,000 with one point as its group separator.
#[inline]
fn can_be_group(text: &[u8]) -> bool {
    text.strip_suffix(b".000").is_some_and(|integer| {
        let digits = integer.strip_prefix(b"-").unwrap_or(integer);
        matches!(digits, [b'1'..=b'9', rest @ ..] if rest.len() < 3 && rest.iter().all(u8::is_ascii_digit))
    })
}

/// Whether `field` is like `1.23457E+11` or `202503010000000512.0`, which a float has rounded.
#[inline]
fn is_rounded_integer(field: &[u8]) -> bool {
    let parse_float = || str::from_utf8(field).ok()?.parse().ok().map(Field::Double);
    is_scientific_integer(field)
        || field.ends_with(b".0") && parse_float().is_some_and(|field| field.is_rounded_integer())
}
