//! `LIKE` patterns.

use vfq_core::schema::Domain;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

use super::spelling::{LiteralRules, TextSubject, describe_mismatch, describe_wildcard};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Element {
    Character(char),
    /// `_`.
    AnyCharacter,
    /// `%`.
    AnyText,
}

/// Returns the texts of `subject` that match `pattern`.
///
/// A list of values can be matched against any pattern. Elsewhere only a prefix is a range.
pub(super) fn select_matches(
    pattern: &str,
    escape: Option<char>,
    subject: TextSubject,
) -> Result<ValueSet, String> {
    let is_verbatim = subject.rules == LiteralRules::Verbatim;
    let (stem, wildcards) = pattern.split_at(pattern.trim_end_matches('%').len());
    let stem = if is_verbatim { subject.insert_icd_dot(stem) } else { stem.to_owned() };
    let elements = parse_pattern(&(stem + wildcards), escape)?;
    if let Domain::Enumerated(values) = subject.value_type.domain() {
        let results =
            values.into_iter().map(|value| subject.function.evaluate(&Value::Text(value)));
        let matches: ValueSet = results
            .filter(|result| result.as_text().is_some_and(|text| is_match(&elements, text)))
            .collect();
        if matches.is_empty() && !is_verbatim {
            return Err(describe_mismatch(pattern, &format!("expected {}", subject.value_type)));
        }
        return Ok(matches);
    }
    let prefix: String = (elements.iter())
        .map_while(|element| match element {
            Element::Character(character) => Some(character),
            Element::AnyCharacter | Element::AnyText => None,
        })
        .collect();
    match &elements[prefix.chars().count()..] {
        [] if prefix.ends_with('*') && !is_verbatim => {
            Err(format!("the pattern '{pattern:.80}' is invalid: {}", describe_wildcard('*')))
        }
        [] if is_verbatim => Ok(ValueSet::single(prefix.as_str().into())),
        [] => Ok(ValueSet::single(subject.normalize_value(&prefix)?.as_str().into())),
        suffix if suffix.iter().all(|element| *element == Element::AnyText) => {
            Ok(ValueSet::with_prefix(&subject.normalize_prefix(&prefix)?))
        }
        [Element::AnyCharacter, ..] => {
            Err("LIKE with the wildcard _ is not supported: to match an underscore, \
             write '\\_' ESCAPE '\\'"
                .to_owned())
        }
        _ => {
            Err("LIKE with % before other characters is not supported: expected 'prefix%'"
                .to_owned())
        }
    }
}

fn parse_pattern(pattern: &str, escape: Option<char>) -> Result<Vec<Element>, &'static str> {
    let (mut characters, mut elements) = (pattern.chars(), Vec::new());
    while let Some(character) = characters.next() {
        elements.push(match character {
            _ if Some(character) == escape => Element::Character(
                characters.next().ok_or("the LIKE pattern ends with its escape character")?,
            ),
            '_' => Element::AnyCharacter,
            '%' => Element::AnyText,
            _ => Element::Character(character),
        });
    }
    Ok(elements)
}

fn is_match(elements: &[Element], text: &str) -> bool {
    // The suffixes of `text` that can follow the elements read so far, longest first.
    let mut suffixes = vec![text];
    for element in elements {
        let remainders = suffixes.iter().copied();
        suffixes = match *element {
            Element::Character(first) => {
                remainders.filter_map(|suffix| suffix.strip_prefix(first)).collect()
            }
            Element::AnyCharacter => remainders.filter_map(skip_character).collect(),
            Element::AnyText => {
                std::iter::successors(suffixes.first().copied(), |suffix| skip_character(suffix))
                    .collect()
            }
        };
    }
    suffixes.contains(&"")
}

fn skip_character(text: &str) -> Option<&str> {
    text.strip_prefix(|_: char| true)
}
