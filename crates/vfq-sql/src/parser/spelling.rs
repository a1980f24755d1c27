//! Gives text literals the spelling that ingest stores, and rejects those that match no value.

use vfq_core::level::Level;
use vfq_core::schema::spelling::{normalize_code_prefix, normalize_text};
use vfq_core::schema::{CodeSystem, ValueType};
use vfq_plan::query::ScalarFunction;

/// Characters that other tools use as wildcards, or to write a range of codes.
const WILDCARDS: [char; 6] = ['*', '?', '%', '_', '[', '-'];

/// What the literals of a statement mean.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LiteralRules {
    /// A literal is normalized as ingest does, and one that can match no value is an error.
    Normalized,
    /// As in release 0.1.0, a literal is compared as written, apart from the dot of an ICD code.
    Verbatim,
}

/// The texts with which a literal is compared: a column's values, or their first characters.
#[derive(Clone, Copy)]
pub(super) struct TextSubject<'a> {
    pub value_type: &'a ValueType,
    pub function: ScalarFunction,
    pub rules: LiteralRules,
    /// Whether the statement comes from a saved answer before version 3.
    pub is_legacy: bool,
    /// Whether the texts come from an attribute, whose values ingest has trimmed.
    pub is_attribute: bool,
}

impl TextSubject<'_> {
    /// Returns the spelling of `text` in a test of equality.
    pub fn normalize_value(self, text: &str) -> Result<String, String> {
        match self.rules {
            LiteralRules::Verbatim => Ok(self.insert_icd_dot(text)),
            LiteralRules::Normalized => {
                let trimmed = self.trim_value(text);
                // Rows of release 0.1.0 can hold a code in a spelling that ingest now changes.
                let is_storable = !self.is_legacy && self.is_storable_code(trimmed);
                let message = match self.find_value(trimmed) {
                    Ok(value) if value == trimmed || !is_storable => return Ok(value),
                    Ok(value) => format!("'{text}' is ambiguous: ingest stores it as '{value}'"),
                    Err(reason) => describe_mismatch(text, &reason),
                };
                if !is_storable {
                    return Err(message);
                }
                Err(format!(
                    "{message}; for rows that release 0.1.0 stored in this spelling, write \
                     BETWEEN '{0}' AND '{0}'",
                    trimmed.replace('\'', "''")
                ))
            }
        }
    }

    /// Returns whether some release can have stored `text` as a code in exactly this spelling.
    /// Exports end codes with `*` or `-`. Any other wildcard is taken for a misplaced pattern.
    pub fn is_storable_code(self, text: &str) -> bool {
        self.get_code_system() != CodeSystem::Plain
            && text == text.trim()
            && !text.strip_suffix(['*', '-']).unwrap_or(text).contains(WILDCARDS)
            && (1..=self.get_max_length()).contains(&text.len())
            && self.value_type.admits(&text.into())
    }

    /// Returns the spelling of `text` in the pattern `'text%'`.
    pub fn normalize_prefix(self, text: &str) -> Result<String, String> {
        match self.rules {
            LiteralRules::Normalized if !text.is_empty() => (self
                .find_prefix(self.trim_start(text)))
            .map_err(|reason| describe_mismatch(&format!("{text}%"), &reason)),
            _ => Ok(text.to_owned()),
        }
    }

    /// Returns the spelling of `text` as the bound of a range, which need not be a value.
    /// `is_inclusive_end` holds for `<=` and its negation.
    pub fn normalize_bound(self, text: &str, is_inclusive_end: bool) -> Result<String, String> {
        let bound = match (self.rules, self.get_code_system()) {
            (LiteralRules::Verbatim, _) => text.to_owned(),
            (_, CodeSystem::Plain) => match self.find_value(text) {
                Ok(value) if self.is_legacy => value,
                Ok(value) if self.is_attribute && value != text => {
                    return Err(format!(
                        "the bound '{text:.80}' is ambiguous, because text is ordered by bytes: \
                         write '{value}', or list the values with IN"
                    ));
                }
                _ => text.to_owned(),
            },
            (_, system) => {
                // `[` follows `Z`, so it ends the range of a prefix such as `Z`.
                reject_wildcards(text.strip_suffix('[').unwrap_or(text))
                    .map_err(|reason| describe_mismatch(text, &reason))?;
                if let Err(error) = normalize_code_prefix(system, text)
                    && text != "["
                    && !text.trim().starts_with(|first: char| first.is_ascii_alphabetic())
                {
                    return Err(format!("the bound '{text:.80}' is invalid: {error}"));
                }
                text.trim().to_ascii_uppercase()
            }
        };
        let dotted = self.insert_icd_dot(&bound);
        if dotted != bound && self.is_undotted_code(bound.as_bytes(), is_inclusive_end) {
            return Err(format!(
                "the bound '{text}' is ambiguous, because codes are ordered with their dot: write \
                 '{dotted}'"
            ));
        }
        Ok(bound)
    }

    /// Adds the dot to an ICD code that is written without it. Returns any other text unchanged.
    pub fn insert_icd_dot(self, text: &str) -> String {
        let is_undotted =
            text.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
        match self.get_code_system() {
            system @ CodeSystem::Icd10 if is_undotted => system.normalize_code(text).into(),
            _ => text.to_owned(),
        }
    }

    /// Returns whether an undotted `bound` of over three characters names an ICD code. A category
    /// that only `Z` follows, such as `E11Z`, is the usual bound above all of its codes. With one
    /// `Z` it can also be a code, such as `C91.Z`, which only an inclusive end selects either way.
    fn is_undotted_code(self, bound: &[u8], is_inclusive_end: bool) -> bool {
        let (has_category, suffix) = (bound[1].is_ascii_digit(), &bound[3..]);
        let ends_category =
            suffix.iter().all(|&byte| byte == b'Z') && (is_inclusive_end || suffix.len() > 1);
        suffix[0].is_ascii_digit() || !self.is_legacy && has_category && !ends_category
    }

    /// Returns whether literals lose their padding here. A list of values has its own matching.
    fn is_trimmed(self) -> bool {
        let is_listed = matches!(self.value_type, ValueType::Category { values: Some(_) });
        self.is_attribute && !self.is_legacy && !is_listed
    }

    fn trim_start(self, text: &str) -> &str {
        if self.is_trimmed() { text.trim_start() } else { text }
    }

    /// A result of `LEFT` that has the full length can end with a space.
    fn trim_value(self, text: &str) -> &str {
        let text = self.trim_start(text);
        if self.is_trimmed() && text.chars().count() != self.get_max_length() {
            text.trim_end()
        } else {
            text
        }
    }

    fn find_value(self, text: &str) -> Result<String, String> {
        let normalize_as = |value_type| match normalize_text(value_type, text) {
            Ok(value) => Ok(value.into_string()),
            Err(error) => Err(error.to_string()),
        };
        if let ValueType::Category { values: Some(values) } = self.value_type {
            let prefixes = values.iter().map(|value| value.chars().take(self.get_max_length()));
            let mut values: Vec<_> = prefixes.map(Iterator::collect).collect();
            values.dedup();
            return normalize_text(&ValueType::Category { values: Some(values.into()) }, text)
                .map(Into::into)
                .map_err(|error| error.to_string());
        }
        let is_icd = self.get_code_system() == CodeSystem::Icd10;
        let prefix =
            self.find_prefix(if is_icd { text.trim_end_matches(['†', '+']) } else { text })?;
        // Code lists write `E11.x` for every code of a category, and exports pad `I10` to `I10X`.
        let is_whole_prefix = prefix.chars().count() == self.get_max_length();
        if is_icd
            && prefix.len() > 3
            && (text.ends_with('x') || !is_whole_prefix && has_only_placeholders(text))
        {
            return Err(describe_wildcard('x'));
        }
        if is_whole_prefix { Ok(prefix) } else { normalize_as(self.value_type) }
    }

    fn find_prefix(self, text: &str) -> Result<String, String> {
        if self.get_code_system() != CodeSystem::Plain {
            reject_wildcards(text)?;
        }
        let prefix = normalize_code_prefix(self.get_code_system(), text);
        let prefix = prefix.map_err(|error| error.to_string())?;
        let (length, max_length) = (prefix.chars().count(), self.get_max_length());
        if length == 0 {
            Err("an empty field is stored as NULL, which IS NULL selects".to_owned())
        } else if length > max_length {
            Err(format!(
                "'{prefix:.80}' has {length} characters, and LEFT returns at most {max_length}; \
                 select prefixes of any length with LIKE ANY(['I21%', 'I25.2%'])"
            ))
        } else if !self.value_type.admits(&prefix.as_str().into()) {
            Err(format!("expected {}", self.value_type))
        } else {
            Ok(prefix.into())
        }
    }

    fn get_code_system(self) -> CodeSystem {
        match self.value_type {
            ValueType::Code { system, .. } => *system,
            _ => CodeSystem::Plain,
        }
    }

    fn get_max_length(self) -> usize {
        if let ScalarFunction::Truncate(Level::Prefix(length)) = self.function {
            length.into()
        } else {
            usize::MAX
        }
    }
}

/// Returns the message for a literal `text` that matches no value for `reason`.
pub(super) fn describe_mismatch(text: &str, reason: &str) -> String {
    format!("'{text:.80}' can match no value: {reason}")
}

/// Returns the hint for a literal that uses `character` as a wildcard.
pub(super) fn describe_wildcard(character: char) -> String {
    format!(
        "{character} has no special meaning here; write LIKE 'prefix%' for a prefix, or BETWEEN \
         for a range"
    )
}

fn reject_wildcards(code: &str) -> Result<(), String> {
    let wildcard = code.chars().find(|character| WILDCARDS.contains(character));
    wildcard.map_or(Ok(()), |character| Err(describe_wildcard(character)))
}

/// Returns whether `code` has a dot that nothing but `X` follows.
fn has_only_placeholders(code: &str) -> bool {
    code.trim().trim_end_matches('X').ends_with('.')
}
