//! The axes of a view, and how a box of keys relates to a scan.
//!
//! The key of one dimension is a list of digits: the padded bytes of a text, or else one number.

use anyhow::Result;
use vfq_sql::model::{Attribute, Domain, Level, Predicate, Value};

use crate::binding::ViewScan;
use crate::bits::count_bits;
use crate::cells::{convert_boundaries, decode_value, find_least_number, list_radixes};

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

pub struct KeySpace<'a> {
    pub scan: &'a ViewScan<'a>,
    pub domains: Vec<Domain>,
    pub root_bounds: Vec<Interval>,
}

impl<'a> KeySpace<'a> {
    pub fn new(scan: &'a ViewScan, schema: &[Attribute]) -> Self {
        let (mut domains, mut root_bounds) = (Vec::new(), Vec::new());
        for (dimension, (attribute, level)) in scan.view.dimensions.iter().enumerate() {
            let domain = level.apply_domain(schema[attribute.index()].value_type.domain());
            for radixes in list_radixes(&domain).chunks(8) {
                let text_length = matches!(domain, Domain::Texts { .. }).then_some(radixes.len());
                let max = radixes.iter().fold(0, |max, radix| max * radix + (radix - 1));
                root_bounds.push(Interval { dimension, text_length, min: 0, max });
            }
            domains.push(domain);
        }
        Self { scan, domains, root_bounds }
    }

    /// A box is `Inside` only if it is also in one group.
    pub fn classify_box(&self, bounds: &[Interval]) -> Relation {
        let is_in_one_group = self.scan.groups.iter().all(|&(dimension, level)| {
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
        self.evaluate_filter(&self.scan.filter, bounds).min(limit)
    }

    /// Returns the number of 64-bit words in a packed group key: 32 bits, and then each grouped axis.
    pub fn count_group_words(&self) -> usize {
        let (mut word_count, mut used_bit_count) = (1, 32);
        for axis in &self.root_bounds {
            if self.scan.groups.iter().any(|&(dimension, _)| dimension == axis.dimension) {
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
        let values = self.scan.groups.iter().map(|&(dimension, level)| {
            let [least, _] = find_corners(bounds, dimension);
            self.find_group(least, dimension, level)
        });
        values.collect()
    }

    fn find_group(&self, key: Vec<u64>, dimension: usize, level: Level) -> Result<Value> {
        let (domain, mut digits) = (&self.domains[dimension], key.into_iter());
        let (_, view_level) = self.scan.view.dimensions[dimension];
        match level {
            Level::Prefix(length) => decode_value(domain, &mut digits.take(length.into())),
            _ => Ok(view_level.coarsen(&decode_value(domain, &mut digits)?, level)),
        }
    }

    fn evaluate_filter(&self, filter: &Predicate<usize>, bounds: &[Interval]) -> Relation {
        let evaluate = |operand| self.evaluate_filter(operand, bounds);
        match filter {
            Predicate::And(operands) => {
                operands.iter().map(evaluate).fold(Relation::Inside, Ord::min)
            }
            Predicate::Or(operands) => {
                operands.iter().map(evaluate).fold(Relation::Outside, Ord::max)
            }
            Predicate::In(dimension, set) => {
                let domain = &self.domains[*dimension];
                let keys = convert_boundaries(set, |boundary| convert_boundary(boundary, domain));
                let corners = find_corners(bounds, *dimension);
                match corners.map(|corner| keys.iter().filter(|&key| *key <= corner).count()) {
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
