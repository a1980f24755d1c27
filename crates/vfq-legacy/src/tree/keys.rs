//! The axes of a view, and how a box of keys relates to a scan.
//!
//! The key of one dimension is a list of digits: the padded bytes of a text, or else one number.

use anyhow::{Context, Result, ensure};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::scan::{Grouping, Scan};
use vfq_core::schema::Domain;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::View;

use super::bits::count_bits;

/// The keys from `min` to `max` on one axis. A box has one interval for each axis.
#[derive(Clone, Copy)]
pub struct Interval {
    pub dimension: usize,
    /// The number of bytes of a text axis, or `None` on a numbered axis.
    pub text_length: Option<usize>,
    pub min: u64,
    pub max: u64,
}

/// How a box relates to a scan. `AND` takes the minimum, and `OR` the maximum.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Relation {
    Outside,
    Undecided,
    Inside,
}

/// A scan's filter, in which each set is the ascending keys of its boundaries.
enum KeyFilter {
    In(usize, Vec<Vec<u64>>),
    And(Vec<KeyFilter>),
    Or(Vec<KeyFilter>),
}

pub struct KeySpace<'a> {
    pub view: &'a View,
    pub root_bounds: Vec<Interval>,
    filter: KeyFilter,
    /// The dimension and the level of each grouping key.
    groups: Vec<(usize, Level)>,
}

impl<'a> KeySpace<'a> {
    /// `scan` must be valid for `view`.
    pub fn new(view: &'a View, scan: &Scan) -> Self {
        let mut root_bounds = Vec::new();
        for (dimension, domain) in view.domains.iter().enumerate() {
            for radixes in list_radixes(domain).chunks(8) {
                let text_length = matches!(domain, Domain::Texts { .. }).then_some(radixes.len());
                let max = radixes.iter().fold(0, |max, radix| max * radix + (radix - 1));
                root_bounds.push(Interval { dimension, text_length, min: 0, max });
            }
        }
        let groups =
            scan.groups.iter().map(|&Grouping { dimension, level }| (dimension.into(), level));
        Self {
            view,
            root_bounds,
            filter: KeyFilter::new(&scan.filter, view),
            groups: groups.collect(),
        }
    }

    /// A box is `Inside` only if it is also in one group.
    pub fn classify_box(&self, bounds: &[Interval]) -> Relation {
        let is_in_one_group = self.groups.iter().all(|&(dimension, level)| {
            let [least, greatest] = find_corners(bounds, dimension);
            match level {
                Level::Exact => least == greatest,
                Level::Prefix(length) => least[..length.into()] == greatest[..length.into()],
                _ => {
                    let find_group = |key| self.find_group(key, dimension, level).ok();
                    find_group(least) == find_group(greatest)
                }
            }
        });
        let limit = if is_in_one_group { Relation::Inside } else { Relation::Undecided };
        self.filter.evaluate(bounds).min(limit)
    }

    /// Returns the number of 64-bit words in a packed group key: 32 bits, and then each grouped axis.
    pub fn count_group_words(&self) -> usize {
        let (mut word_count, mut used_bit_count) = (1, 32);
        for axis in &self.root_bounds {
            if self.groups.iter().any(|&(dimension, _)| dimension == axis.dimension) {
                let bit_count = count_bits(axis.max).max(1);
                used_bit_count += bit_count;
                if used_bit_count > 64 {
                    (word_count, used_bit_count) = (word_count + 1, bit_count);
                }
            }
        }
        word_count
    }

    /// Returns the group of a box that is in one group.
    pub fn decode_group_key(&self, bounds: &[Interval]) -> Result<Vec<Value>> {
        let values = self.groups.iter().map(|&(dimension, level)| {
            let [least, _] = find_corners(bounds, dimension);
            self.find_group(least, dimension, level)
        });
        values.collect()
    }

    fn find_group(&self, key: Vec<u64>, dimension: usize, level: Level) -> Result<Value> {
        let (domain, mut digits) = (&self.view.domains[dimension], key.into_iter());
        let view_level = self.view.definition.dimensions[dimension].level;
        match level {
            Level::Prefix(length) => decode_value(domain, &mut digits.take(length.into())),
            _ => Ok(view_level.coarsen(&decode_value(domain, &mut digits)?, level)),
        }
    }
}

impl KeyFilter {
    fn new(filter: &Predicate<u8>, view: &View) -> Self {
        let convert_all =
            |operands: &[_]| operands.iter().map(|other| Self::new(other, view)).collect();
        match filter {
            Predicate::And(operands) => Self::And(convert_all(operands)),
            Predicate::Or(operands) => Self::Or(convert_all(operands)),
            &Predicate::In(dimension, ref set) => {
                let domain = &view.domains[usize::from(dimension)];
                let mut keys = convert_boundaries(set, |value| convert_boundary(value, domain));
                keys.sort();
                Self::In(dimension.into(), keys)
            }
        }
    }

    fn evaluate(&self, bounds: &[Interval]) -> Relation {
        let evaluate = |operand: &Self| operand.evaluate(bounds);
        match self {
            Self::And(operands) => operands.iter().map(evaluate).fold(Relation::Inside, Ord::min),
            Self::Or(operands) => operands.iter().map(evaluate).fold(Relation::Outside, Ord::max),
            Self::In(dimension, keys) => {
                let corners = find_corners(bounds, *dimension);
                match corners.map(|corner| keys.partition_point(|key| *key <= corner)) {
                    [least_rank, greatest_rank] if least_rank != greatest_rank => {
                        Relation::Undecided
                    }
                    [rank, _] if rank % 2 == 1 => Relation::Inside,
                    _ => Relation::Outside,
                }
            }
        }
    }
}

/// Returns the least and the greatest key that a box has in `dimension`.
fn find_corners(bounds: &[Interval], dimension: usize) -> [Vec<u64>; 2] {
    let mut corners = [Vec::new(), Vec::new()];
    for axis in bounds.iter().filter(|axis| axis.dimension == dimension) {
        for (digits, word) in corners.iter_mut().zip([axis.min, axis.max]) {
            match axis.text_length {
                Some(length) => digits.extend(&word.to_be_bytes().map(u64::from)[8 - length..]),
                None => digits.push(word),
            }
        }
    }
    corners
}

fn convert_boundary(boundary: &Value, domain: &Domain) -> Option<Vec<u64>> {
    let Domain::Texts { max_length } = *domain else {
        return Some(vec![find_least_number(domain, boundary)?]);
    };
    let text = boundary.as_text().unwrap_or_default();
    let bytes = text.bytes().take_while(|&byte| byte != 0).take(max_length.into());
    let mut key = Vec::from_iter(bytes.map(u64::from));
    let is_cut = key.len() < text.len();
    if text.is_empty() && !boundary.is_null() {
        key.push(1);
    }
    key.resize(max_length.into(), 0);
    *key.last_mut()? += u64::from(is_cut);
    Some(key)
}

/// Takes the digits of one value: the bytes of a text, or else its number, which is 0 for NULL.
fn decode_value(domain: &Domain, digits: &mut impl Iterator<Item = u64>) -> Result<Value> {
    if let Domain::Texts { max_length } = *domain {
        let bytes = digits.take(max_length.into()).map(|digit| digit as u8);
        let padded = String::from_utf8(bytes.collect())?;
        let text = padded.trim_end_matches('\0');
        ensure!(!text.contains(char::is_control), "the key {text:?} has a control character");
        return Ok(if text.is_empty() { Value::Null } else { text.into() });
    }
    Ok(match (domain, digits.next().context("a key lacks a digit")?) {
        (Domain::Integers { min, .. }, number @ 1..) => Value::Integer(min + number as i64 - 1),
        (Domain::Enumerated(texts), number @ 1..) => {
            Value::Text(texts[number as usize - 1].clone())
        }
        _ => Value::Null,
    })
}

/// Returns the radix of each digit of a value in `domain`.
fn list_radixes(domain: &Domain) -> Vec<u64> {
    match domain {
        Domain::Integers { min, max } => vec![max.abs_diff(*min) + 2],
        Domain::Enumerated(texts) => vec![texts.len() as u64 + 1],
        Domain::Texts { max_length } => vec![256; usize::from(*max_length)],
    }
}

/// Returns the number of the least value at or above `boundary`, in a domain other than `Texts`.
fn find_least_number(domain: &Domain, boundary: &Value) -> Option<u64> {
    match (domain, boundary) {
        (_, Value::Null) => Some(0),
        (Domain::Integers { min, max }, Value::Integer(value)) if value <= max => {
            Some(value.max(min).abs_diff(*min) + 1)
        }
        (Domain::Enumerated(texts), _) => {
            Some(texts.iter().position(|text| Value::Text(text.clone()) >= *boundary)? as u64 + 1)
        }
        _ => None,
    }
}

/// Returns the keys of the boundaries of `set`. Two boundaries with the same key cancel.
fn convert_boundaries(
    set: &ValueSet,
    find_key: impl Fn(&Value) -> Option<Vec<u64>>,
) -> Vec<Vec<u64>> {
    let mut keys = Vec::new();
    for key in set.boundaries().iter().filter_map(find_key) {
        if keys.pop_if(|last| *last == key).is_none() {
            keys.push(key);
        }
    }
    keys
}
