//! Values, types, levels, filters and scans: `docs/saved-answers.md`, "Values and scans".
#![allow(missing_docs, reason = "the specification defines the variants and fields")]

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use chrono::{Datelike, NaiveDate};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Value {
    Null,
    Integer(i64),
    Text(Vec<u8>),
}

#[derive(Serialize, Deserialize)]
pub enum Type {
    Category(Option<Vec<Vec<u8>>>),
    Code(CodeSystem, u8),
    Integer(i64, i64),
    Decimal(i64, i64, u8),
    Date,
    Boolean,
}

#[derive(Serialize, Deserialize)]
pub enum CodeSystem {
    Plain,
    Icd10,
    Atc,
}

#[derive(Serialize)]
pub enum Domain {
    Integers(i64, i64),
    Listed(Vec<Vec<u8>>),
    Texts(u8),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Level {
    Exact,
    Prefix(u8),
    Year,
    Quarter,
    Month,
    Bucket(i64),
    Logarithmic(i64),
}

#[derive(Serialize, Deserialize)]
pub enum Partition {
    Level(Level),
    Week,
    Classes(Vec<Value>, Vec<u32>),
}

#[derive(Serialize, Deserialize)]
pub enum Filter {
    In(usize, Vec<Value>),
    And(Vec<Filter>),
    Or(Vec<Filter>),
}

/// A scan whose columns are attributes.
#[derive(Serialize, Deserialize)]
pub struct RowScan {
    pub filter: Filter,
    pub groups: Vec<(usize, Partition)>,
    pub measures: Vec<usize>,
}

/// A scan whose columns are the dimensions of `view`.
#[derive(Deserialize)]
pub struct ViewScan {
    pub view: u32,
    pub filter: Filter,
    pub groups: Vec<(usize, Level)>,
}

#[derive(Serialize, Deserialize)]
pub struct ViewDefinition {
    pub dimensions: Vec<(usize, Level)>,
    pub measures: Vec<usize>,
    pub filter: Filter,
}

#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct Totals {
    pub count: u64,
    /// The non-null count and the sum of each measure.
    pub measures: Vec<(u64, i128)>,
}

pub type Cells = BTreeMap<Vec<Value>, Totals>;

/// The words of a key in a tree or in a row commitment, most significant first.
pub type Key = Vec<u64>;

/// The keys with an odd number of these boundaries at or below them.
pub struct KeySet(pub Vec<Key>);

impl Value {
    /// Removes the zero padding of `bytes`. All zeros are NULL.
    pub fn from_padded(bytes: &[u8]) -> Self {
        let last_index = bytes.iter().rposition(|&byte| byte != 0);
        last_index.map_or(Self::Null, |index| Self::Text(bytes[..=index].into()))
    }

    /// Rejects a text that is not UTF-8 or has a control character.
    pub fn check_text(&self) -> Result<()> {
        if let Self::Text(text) = self {
            ensure!(!str::from_utf8(text)?.contains(char::is_control), "invalid key {self:?}");
        }
        Ok(())
    }
}

impl Type {
    pub fn get_domain(&self) -> Domain {
        match *self {
            Self::Category(Some(ref values)) => Domain::Listed(values.clone()),
            Self::Category(None) => Domain::Texts(64),
            Self::Code(_, max_length) => Domain::Texts(max_length),
            Self::Integer(min, max) | Self::Decimal(min, max, _) => Domain::Integers(min, max),
            Self::Date => Domain::Integers(-25_567, 47_481),
            Self::Boolean => Domain::Integers(0, 1),
        }
    }

    /// Returns the least and the greatest value of a numeric type.
    pub fn get_range(&self) -> (i64, i64) {
        if let Domain::Integers(min, max) = self.get_domain() { (min, max) } else { (0, 0) }
    }
}

/// The values of `Integers` and `Listed` are numbered from 1, and NULL is 0.
impl Domain {
    pub fn get_max_number(&self) -> u64 {
        match self {
            Self::Integers(min, max) => max.abs_diff(*min) + 1,
            Self::Listed(values) => values.len() as u64,
            Self::Texts(_) => 0,
        }
    }

    pub fn get_value(&self, number: u64) -> Value {
        match self {
            Self::Integers(min, _) if number > 0 => Value::Integer(min + number as i64 - 1),
            Self::Listed(values) if number > 0 => Value::Text(values[number as usize - 1].clone()),
            _ => Value::Null,
        }
    }

    /// Returns the least number whose value satisfies the monotonic `predicate`.
    pub fn find_number(&self, predicate: impl Fn(Value) -> bool) -> Option<u64> {
        let Range { mut start, mut end } = 0..self.get_max_number() + 1;
        while start < end {
            let middle = start.midpoint(end);
            if predicate(self.get_value(middle)) { end = middle } else { start = middle + 1 }
        }
        (start <= self.get_max_number()).then_some(start)
    }
}

impl Partition {
    pub fn map_value(&self, value: &Value) -> Value {
        match (self, value) {
            (Self::Classes(boundaries, classes), _) => {
                Value::Integer(classes[boundaries.partition_point(|other| other <= value)].into())
            }
            (&Self::Level(Level::Prefix(length)), Value::Text(text)) => {
                Value::from_padded(&text[..text.len().min(length.into())])
            }
            (_, &Value::Integer(integer)) => Value::Integer(self.map_integer(integer)),
            _ => value.clone(),
        }
    }

    pub fn map_domain(&self, domain: Domain) -> Domain {
        match (self, domain) {
            (Self::Classes(_, classes), _) => {
                Domain::Integers(0, classes.iter().max().map_or(0, |&class| class.into()))
            }
            (&Self::Level(Level::Prefix(length)), _) => Domain::Texts(length),
            (_, Domain::Integers(min, max)) => {
                Domain::Integers(self.map_integer(min), self.map_integer(max))
            }
            (_, domain) => domain,
        }
    }

    fn map_integer(&self, value: i64) -> i64 {
        let count_months = || {
            let date = NaiveDate::from_epoch_days(value as i32).unwrap_or_default();
            12 * i64::from(date.year()) + i64::from(date.month0())
        };
        match *self {
            Self::Level(Level::Year) => count_months() / 12,
            Self::Level(Level::Quarter) => count_months() / 3,
            Self::Level(Level::Month) => count_months(),
            Self::Level(Level::Bucket(width)) => value.div_euclid(width),
            Self::Level(Level::Logarithmic(_)) if value < 0 => -1,
            Self::Level(Level::Logarithmic(unit)) => {
                let starts = (0..).flat_map(|power| [1, 2, 5].map(|step| step * 10_i64.pow(power)));
                starts.take_while(|&start| start <= value / unit).count() as i64
            }
            Self::Week => (value + 3).div_euclid(7),
            _ => value,
        }
    }
}

impl Filter {
    /// Evaluates the filter in three-valued logic, in which `None` is undecided.
    pub fn evaluate(&self, test: &impl Fn(usize, &[Value]) -> Option<bool>) -> Option<bool> {
        let (operands, absorbing) = match self {
            Self::In(column, boundaries) => return test(*column, boundaries),
            Self::And(operands) => (operands, false),
            Self::Or(operands) => (operands, true),
        };
        let results = Vec::from_iter(operands.iter().map(|operand| operand.evaluate(test)));
        let dominant = [Some(absorbing), None].into_iter().find(|result| results.contains(result));
        dominant.unwrap_or(Some(!absorbing))
    }

    /// Returns the column and the boundaries of each `In`.
    pub fn list_sets(&self) -> Vec<(usize, &[Value])> {
        match self {
            Self::In(column, boundaries) => vec![(*column, boundaries)],
            Self::And(list) | Self::Or(list) => list.iter().flat_map(Self::list_sets).collect(),
        }
    }
}

impl KeySet {
    /// Collects `boundaries`, of which two equal ones cancel.
    pub fn new(boundaries: impl Iterator<Item = Key>) -> Self {
        let mut keys = BTreeSet::new();
        for key in boundaries {
            if !keys.remove(&key) {
                keys.insert(key);
            }
        }
        Self(keys.into_iter().collect())
    }

    /// Returns whether the keys `first..=last` are members, or `None` if only some are.
    pub fn test_range(&self, first: &Key, last: &Key) -> Option<bool> {
        let counts = [first, last].map(|key| self.0.partition_point(|boundary| boundary <= key));
        (counts[0] == counts[1]).then_some(counts[0] % 2 == 1)
    }
}

impl Totals {
    /// Requires that some rows whose measures are within `ranges` have these totals.
    pub fn check_ranges(&self, ranges: &[(i64, i64)]) -> Result<()> {
        for (&(non_null_count, sum), &(min, max)) in self.measures.iter().zip(ranges) {
            let [min, max] = [min, max].map(|bound| i128::from(bound) * i128::from(non_null_count));
            ensure!(non_null_count <= self.count && min <= sum && sum <= max, "invalid {self:?}");
        }
        Ok(())
    }

    pub fn add_totals(&mut self, other: &Self) {
        self.count += other.count;
        self.measures.resize(other.measures.len(), (0, 0));
        for (total, addend) in self.measures.iter_mut().zip(&other.measures) {
            *total = (total.0 + addend.0, total.1 + addend.1);
        }
    }

    /// Returns these totals minus `part`. Both `part` and the difference must be valid.
    pub fn subtract_part(&self, part: &Self, ranges: &[(i64, i64)]) -> Result<Self> {
        part.check_ranges(ranges)?;
        ensure!(part.count <= self.count, "{part:?} exceeds {self:?}");
        let mut difference = Self { count: self.count - part.count, measures: Vec::new() };
        for (total, measure) in self.measures.iter().zip(&part.measures) {
            ensure!(measure.0 <= total.0, "{part:?} exceeds {self:?}");
            difference.measures.push((total.0 - measure.0, total.1 - measure.1));
        }
        difference.check_ranges(ranges)?;
        Ok(difference)
    }
}
