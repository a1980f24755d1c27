//! Suggests the column that an unknown name was meant to be.

use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::schema::{Attribute, OWNER_COLUMN_NAMES};

/// The least Jaro-Winkler similarity at which a column is suggested.
const MIN_SIMILARITY: f64 = 0.8;
/// The weight of a match with one word of a column's name, as `date` has with `service_date`.
const WORD_WEIGHT: f64 = 0.9;

/// Names the nearest column, or the columns that every network has if none is near.
pub(super) fn describe_unknown_column(name: &str, schema: &[Attribute]) -> String {
    let name = format!("{name:.80}");
    let attribute_names = schema
        .iter()
        .filter(|attribute| !attribute.is_retired())
        .map(|attribute| attribute.name.as_str());
    let candidates = attribute_names.clone().chain(OWNER_COLUMN_NAMES).rev();
    let nearest = candidates
        .map(|known| (compute_similarity(known, &name), known))
        .max_by(|left, right| left.0.total_cmp(&right.0));
    match nearest {
        Some((similarity, known)) if similarity >= MIN_SIMILARITY => {
            format!("unknown column {name:?}; did you mean {known}?")
        }
        _ => {
            let common: Vec<_> =
                attribute_names.take(BASE_ATTRIBUTE_COUNT).chain(OWNER_COLUMN_NAMES).collect();
            format!("unknown column {name:?}; the columns include {}", common.join(", "))
        }
    }
}

fn compute_similarity(known: &str, name: &str) -> f64 {
    let known_words = known.split('_').map(|word| strsim::jaro_winkler(word, name));
    let name_words = name.split('_').map(|word| strsim::jaro_winkler(known, word));
    let by_word = known_words.chain(name_words).fold(0.0, f64::max);
    strsim::jaro_winkler(known, name).max(WORD_WEIGHT * by_word)
}

#[cfg(test)]
mod tests {
    use vfq_core::base_schema::build_base_schema;

    use super::*;

    #[test]
    fn suggests_by_spelling_or_by_one_word() {
        for (name, expected) in [
            ("diagnossis", "did you mean diagnosis_code?"),
            ("date", "did you mean service_date?"),
            ("region", "did you mean owner_region?"),
            ("amout", "did you mean dispense_amount?"),
            ("patient_age", "did you mean age?"),
            ("gender", "the columns include service_date, "),
        ] {
            let message = describe_unknown_column(name, &build_base_schema());
            assert!(message.contains(expected), "{message}");
        }
    }
}
