//! `LIKE` patterns.

use vfq_core::query::GroupExpression;
use vfq_core::schema::Domain;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Element {
    Character(char),
    /// `_`.
    AnyCharacter,
    /// `%`.
    AnyText,
}

/// Returns the results of `scalar` that match `pattern`, where its column has `domain`.
///
/// A list of values can be matched against any pattern. Elsewhere only a prefix is a range.
pub(super) fn select_matches(
    pattern: &str,
    escape: Option<char>,
    scalar: GroupExpression,
    domain: Domain,
) -> Result<ValueSet, &'static str> {
    let elements = parse_pattern(pattern, escape)?;
    if let Domain::Enumerated(values) = domain {
        let results = values.into_iter().map(|value| scalar.evaluate(&Value::Text(value)));
        let matches =
            results.filter(|result| result.as_text().is_some_and(|text| is_match(&elements, text)));
        return Ok(matches.collect());
    }
    let prefix: String = (elements.iter())
        .map_while(|element| match element {
            Element::Character(character) => Some(character),
            Element::AnyCharacter | Element::AnyText => None,
        })
        .collect();
    match &elements[prefix.chars().count()..] {
        [] => Ok(ValueSet::single(prefix.as_str().into())),
        suffix if suffix.iter().all(|element| *element == Element::AnyText) => {
            Ok(ValueSet::with_prefix(&prefix))
        }
        [Element::AnyCharacter, ..] => {
            Err("LIKE with the wildcard _ is not supported: to match an underscore, \
             write '\\_' ESCAPE '\\'")
        }
        _ => Err("LIKE with % before other characters is not supported: expected 'prefix%'"),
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
