//! Group keys as fixed-length sequences of integers (words) that order as the keys do.
//!
//! A value of a finite domain is one digit: 0 for NULL, and its members from 1 on. A text is one
//! digit for each byte, padded with zeros. Consecutive digits share a word, in mixed radix.

use std::ops::Range;

use smallvec::{SmallVec, smallvec};

use super::{Partition, RowGrouping, RowScan};
use crate::schema::{Attribute, Domain};
use crate::value::Value;

/// A word has at most this many bits, unless it is a single digit and not the first word.
pub(super) const WORD_BITS: u32 = 40;
/// With fewer possible keys, a grid saves nothing.
const MIN_GRID_KEYS: u64 = 17;
/// Bounds the table in which the columns of a grid are found.
const MAX_GRID_COLUMNS: u64 = 1 << 16;

/// Converts between the group keys of one scan and their words.
#[derive(Debug, Clone)]
pub struct KeyLayout {
    groups: Vec<GroupLayout>,
    pub(super) digits: Vec<Digit>,
    /// Each word is below its limit. There is at least one.
    pub(super) word_limits: SmallVec<[u64; 2]>,
}

#[derive(Debug, Clone)]
struct GroupLayout {
    domain: Domain,
    is_nullable: bool,
    digit_indexes: Range<usize>,
}

#[derive(Debug, Clone)]
pub(super) struct Digit {
    pub word_index: usize,
    pub weight: u64,
    pub radix: u64,
}

impl Digit {
    #[inline]
    pub fn extract_value(&self, words: &[u64]) -> u64 {
        words[self.word_index] / self.weight % self.radix
    }
}

impl KeyLayout {
    /// `scan` must be valid for `schema`.
    pub(super) fn new(scan: &RowScan, schema: &[Attribute]) -> Self {
        let mut layout = Self { groups: Vec::new(), digits: Vec::new(), word_limits: smallvec![1] };
        layout.push_groups(&scan.groups, schema);
        if let Some(patients) = scan.patients.as_ref().filter(|it| !it.groups.is_empty()) {
            layout.push_groups(&patients.groups, &patients.build_subquery_schema(schema));
        }
        layout
    }

    fn push_groups(&mut self, groupings: &[RowGrouping], schema: &[Attribute]) {
        for RowGrouping { attribute, partition } in groupings {
            let domain = partition.apply_domain(schema[attribute.index()].value_type.domain());
            let first_index = self.digits.len();
            match &domain {
                Domain::Integers { min, max } => self.push_digit(max.abs_diff(*min) + 2),
                Domain::Enumerated(values) => self.push_digit(values.len() as u64 + 1),
                Domain::Texts { max_length } => (0..*max_length).for_each(|_| self.push_digit(256)),
            }
            let is_nullable = !matches!(partition, Partition::Classes(_));
            let digit_indexes = first_index..self.digits.len();
            self.groups.push(GroupLayout { domain, is_nullable, digit_indexes });
        }
    }

    /// Returns the number of words of a key.
    #[inline]
    pub fn word_count(&self) -> usize {
        self.word_limits.len()
    }

    /// Returns the weight of the first digit, if cells with such keys can be a grid.
    #[inline]
    pub(super) fn get_line_weight(&self) -> Option<u64> {
        let weight = self.digits.first()?.weight;
        let allows_grid = matches!(self.word_limits[..], [limit] if limit >= MIN_GRID_KEYS)
            && weight <= MAX_GRID_COLUMNS
            && !matches!(self.groups[0].domain, Domain::Texts { .. });
        allows_grid.then_some(weight)
    }

    /// Returns the digit of `value`, a key of the group `group_index`, unless it is open-ended text.
    #[inline]
    pub fn find_digit(&self, group_index: usize, value: &Value) -> Option<u64> {
        match (&self.groups[group_index].domain, value) {
            (Domain::Texts { .. }, _) => None,
            (Domain::Integers { min, .. }, Value::Integer(integer)) => {
                Some(integer.wrapping_sub(min - 1) as u64)
            }
            (Domain::Enumerated(values), Value::Text(text)) => {
                Some(values.partition_point(|value| value <= text) as u64)
            }
            _ => Some(0),
        }
    }

    /// Adds a result of [`Self::find_digit`] to `words`, which start as zeros.
    #[inline]
    pub fn add_digit(&self, group_index: usize, digit: u64, words: &mut [u64]) {
        let Digit { word_index, weight, .. } = self.get_digits(group_index)[0];
        words[word_index] = words[word_index].wrapping_add(digit.wrapping_mul(weight));
    }

    /// Adds the key of a group without a single digit to `words`. NULL is the empty `text`.
    #[inline]
    pub fn add_text(&self, group_index: usize, text: &[u8], words: &mut [u64]) {
        for (digit, &byte) in self.get_digits(group_index).iter().zip(text) {
            words[digit.word_index] += u64::from(byte) * digit.weight;
        }
    }

    /// Adds every value of `key` to `words`.
    pub(super) fn add_key(&self, key: &[Value], words: &mut [u64]) {
        for (index, value) in key.iter().enumerate() {
            match self.find_digit(index, value) {
                Some(digit) => self.add_digit(index, digit, words),
                None => self.add_text(index, value.as_text().unwrap_or("").as_bytes(), words),
            }
        }
    }

    /// Returns the key of `words`, which are below their limits, if it is within the domains.
    pub(super) fn parse_key(&self, words: &[u64]) -> Option<Vec<Value>> {
        let parse_value = |(index, group): (usize, &GroupLayout)| {
            let mut digits =
                (self.get_digits(index).iter()).map(|digit| digit.extract_value(words));
            if digits.clone().all(|digit| digit == 0) {
                return group.is_nullable.then_some(Value::Null);
            }
            let value = match &group.domain {
                Domain::Integers { min, .. } => Value::Integer(min - 1 + digits.next()? as i64),
                Domain::Enumerated(texts) => {
                    Value::Text(texts[digits.next()? as usize - 1].clone())
                }
                Domain::Texts { .. } => {
                    let bytes: SmallVec<[u8; 16]> = digits.map(|digit| digit as u8).collect();
                    str::from_utf8(&bytes).ok()?.trim_end_matches('\0').into()
                }
            };
            group.domain.contains(&value).then_some(value)
        };
        self.groups.iter().enumerate().map(parse_value).collect()
    }

    #[inline]
    fn get_digits(&self, group_index: usize) -> &[Digit] {
        &self.digits[self.groups[group_index].digit_indexes.clone()]
    }

    fn push_digit(&mut self, radix: u64) {
        if u128::from(self.word_limits[self.word_count() - 1]) * u128::from(radix) > 1 << WORD_BITS
        {
            self.word_limits.push(1);
        }
        let word_index = self.word_count() - 1;
        self.word_limits[word_index] *= radix;
        for digit in self.digits.iter_mut().rev().take_while(|digit| digit.word_index == word_index)
        {
            digit.weight *= radix;
        }
        self.digits.push(Digit { word_index, weight: 1, radix });
    }
}
