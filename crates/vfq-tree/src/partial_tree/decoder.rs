//! Converts the words of cells and boxes to values.

use std::ops::Range;

use smallvec::SmallVec;
use vfq_core::aggregate::{Aggregate, MeasureTotal};
use vfq_core::schema::Domain;
use vfq_core::tree_format::{
    Interval, KeyBox, KeySpace, Leaf, NULL_KEY, Totals, decode_key, encode_key,
};
use vfq_core::value::Value;

/// Converts cells to values. Consecutive cells share most of their key, so it decodes only the
/// dimensions that changed.
pub(super) struct CellDecoder<'a> {
    /// The index, domain and axes of each dimension to decode. The others stay NULL.
    dimensions: Vec<(usize, &'a Domain, Range<usize>)>,
    /// The words of `key`.
    words: Vec<u64>,
    key: Vec<Value>,
    aggregate: Aggregate,
}

impl<'a> CellDecoder<'a> {
    pub fn new(space: &'a KeySpace, is_decoded: fn(&Domain) -> bool) -> Self {
        let view = space.view();
        let domains = view.domains.iter().enumerate().filter(|(_, domain)| is_decoded(domain));
        Self {
            dimensions: domains
                .map(|(index, domain)| (index, domain, space.find_axes(index)))
                .collect(),
            words: vec![NULL_KEY; space.axes().len()],
            key: vec![Value::Null; view.domains.len()],
            aggregate: Aggregate::zero(view.measure_ranges.len()),
        }
    }

    pub fn decode_cell(
        &mut self,
        point: &KeyBox,
        totals: &Totals,
    ) -> Option<(&[Value], &Aggregate)> {
        for (index, domain, axes) in &self.dimensions {
            let (words, known_words) = (
                point[axes.clone()].iter().map(|interval| interval.min),
                &mut self.words[axes.clone()],
            );
            if !words.clone().eq(known_words.iter().copied()) {
                let words: SmallVec<[u64; 8]> = words.collect();
                self.key[*index] = decode_key(domain, &words)?;
                known_words.copy_from_slice(&words);
            }
        }
        self.aggregate.count = totals.count() as u64;
        for (index, measure) in self.aggregate.measures.iter_mut().enumerate() {
            let (non_null_count, sum) = totals.get_measure(index);
            *measure = MeasureTotal { non_null_count: non_null_count as u64, sum: sum.into() };
        }
        Some((&self.key, &self.aggregate))
    }
}

pub(super) fn visit_leaf_cells(leaf: &Leaf, mut visit_cell: impl FnMut(&KeyBox, &Totals)) {
    let (mut point, mut totals) =
        (vec![Interval::point(0); leaf.dictionaries.len()], Totals::default());
    for index in 0..leaf.positions.len() {
        leaf.locate_cell(index, &mut point);
        for (field, column) in totals.0.iter_mut().zip(&leaf.columns) {
            *field = column[index] as i64;
        }
        visit_cell(&point, &totals);
    }
}

/// Returns the greatest member of `domain`, or NULL, whose words are at or below `words`.
pub(super) fn round_key_down(domain: &Domain, words: &[u64]) -> Value {
    if let Some(value) = decode_key(domain, words) {
        return value;
    }
    // Only text domains have words that are no value. Append the greatest character that fits.
    let mut result = Value::Null;
    loop {
        let prefix = result.as_text().unwrap_or_default();
        let extend_prefix = |code: u32| {
            let character = (0..=code)
                .rev()
                .filter_map(char::from_u32)
                .find(|character| !character.is_control())?;
            let (text, mut text_words) =
                (Value::Text(prefix.chars().chain([character]).collect()), Vec::new());
            (domain.contains(&text)
                && encode_key(domain, &text, &mut text_words)
                && *text_words <= *words)
                .then_some(text)
        };
        let bits = (0..=u32::from(char::MAX).ilog2()).rev().map(|shift| 1 << shift);
        let code = bits.fold(u32::from(' '), |code, bit| {
            if code + bit <= char::MAX.into() && extend_prefix(code + bit).is_some() {
                code + bit
            } else {
                code
            }
        });
        match extend_prefix(code) {
            Some(text) => result = text,
            None => return result,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_word_lies_between_its_rounded_key_and_the_next_member() {
        let domain = Domain::Texts { max_length: 2 };
        let encode_word = |value: &Value| {
            let mut words = Vec::new();
            assert!(domain.contains(value) && encode_key(&domain, value, &mut words));
            words[0]
        };
        for word in (0..=0xffff).step_by(7).chain([0x6100, 0x6101, 0xffff]) {
            let key = round_key_down(&domain, &[word]);
            let end = domain.find_next_member(&key).map_or(u64::MAX, |next| encode_word(&next));
            assert!((encode_word(&key)..end).contains(&word), "word {word:#x} rounds to {key:?}");
            assert!(
                (encode_word(&key) + 1..end.min(0x1_0000)).take(300).all(|between| decode_key(
                    &domain,
                    &[between]
                )
                .is_none())
            );
        }
    }
}
