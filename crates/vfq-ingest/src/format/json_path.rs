//! Paths to nested JSON values: `patient.age`, `coding.0.code`, `coding[0].code` and
//! `coding[system=urn:icd].code`.

use serde_json::value::RawValue;
use serde_json::{Map, Value};

use crate::value::is_null_marker;

/// The selection of one child of an object or an array.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct PathStep {
    pub parent_path: String,
    pub child_path: String,
    /// A key, an index or `KEY=TEXT`.
    selector: String,
}

/// Returns each step of `path` after its first key.
pub fn list_steps(path: &str) -> Vec<PathStep> {
    let (mut boundaries, mut is_in_brackets) = (Vec::new(), false);
    for (index, character) in path.char_indices() {
        if !is_in_brackets && matches!(character, '.' | '[') {
            boundaries.push(index);
        }
        is_in_brackets = character == '[' || is_in_brackets && character != ']';
    }
    boundaries.push(path.len());
    let steps = boundaries.array_windows().map(|&[start, end]| PathStep {
        parent_path: path[..start].into(),
        child_path: path[..end].into(),
        selector: path[start + 1..end].trim_end_matches(']').into(),
    });
    steps.collect()
}

impl PathStep {
    /// Whether `parent` is empty, or has the JSON type from which this step selects.
    pub fn fits_parent(&self, parent: &RawValue) -> bool {
        let parse_object = || serde_json::from_str::<Map<_, _>>(parent.get()).unwrap_or_default();
        match parent.get().as_bytes() {
            [b'[' | b'{' | b'"', content @ .., _] if content.trim_ascii().is_empty() => true,
            [b'[', ..] => self.selector.contains('=') || self.selector.parse::<usize>().is_ok(),
            [b'{', ..] if self.child_path.ends_with(']') => false,
            [b'{', ..] => {
                self.selector != "0"
                    || parse_object().keys().any(|key| key.parse::<usize>().is_ok())
            }
            [b'"', text @ .., b'"'] | text => is_null_marker(text),
        }
    }

    /// Whether this step selects the `element` that has `index` in its array.
    pub fn selects_element(&self, index: usize, element: &RawValue) -> bool {
        let Some((key, expected)) = self.selector.split_once('=') else {
            return self.selector.parse() == Ok(index);
        };
        serde_json::from_str(element.get()).is_ok_and(|element: Value| match &element[key] {
            Value::String(text) => text == expected,
            value => expected.parse().is_ok_and(|expected: Value| *value == expected),
        })
    }
}
