//! Paths to nested JSON values: `patient.age`, `coding.0.code`, `coding[0].code` and
//! `coding[system=urn:icd].code`.

use serde_json::Value;
use serde_json::value::RawValue;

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
