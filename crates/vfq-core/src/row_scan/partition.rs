//! Partitions: the maps from an attribute's raw values to the group keys of a row scan.

use serde::{Deserialize, Serialize};

use crate::level::Level;
use crate::schema::{Domain, ValueType};
use crate::value::Value;

/// 1970-01-01 was a Thursday, this many days after a Monday.
const EPOCH_WEEKDAY: i64 = 3;

/// How a row scan groups the values of one attribute.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Partition {
    /// The key is the value's key at this level, as in a view.
    Level(Level),
    /// The key counts weeks from Monday, 1969-12-29. NULL maps to NULL.
    Week,
    /// The key is the class of the value, and is never NULL.
    Classes(Classes),
    /// The key counts weeks from Sunday, 1969-12-28. NULL maps to NULL.
    SundayWeek,
}

/// Assigns a class to each range of values. NULL is below every other value.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Classes {
    /// The least value of each range but the first, strictly ascending.
    pub boundaries: Vec<Value>,
    /// The class of each range. Ranges can share one, and each is below the number of ranges.
    pub classes: Vec<u32>,
}

impl Partition {
    /// Returns whether the partition applies to `value_type`. The other methods require that.
    pub fn is_valid_for(&self, value_type: &ValueType) -> bool {
        match self {
            Self::Level(level) => level.is_valid_for(value_type),
            Self::Week | Self::SundayWeek => *value_type == ValueType::Date,
            Self::Classes(Classes { boundaries, classes }) => {
                classes.len() == boundaries.len() + 1
                    && boundaries.is_sorted_by(|left, right| left < right)
                    && classes.iter().all(|&class| (class as usize) < classes.len())
            }
        }
    }

    /// Returns the key of the `raw` value.
    pub fn apply(&self, raw: &Value) -> Value {
        match (self, raw) {
            (Self::Level(level), _) => level.apply(raw),
            (Self::Week, Value::Integer(day)) => find_week(*day).into(),
            (Self::SundayWeek, Value::Integer(day)) => find_week(day + 1).into(),
            (Self::Week | Self::SundayWeek, _) => Value::Null,
            (Self::Classes(Classes { boundaries, classes }), _) => {
                i64::from(classes[boundaries.partition_point(|boundary| boundary <= raw)]).into()
            }
        }
    }

    /// Returns the non-NULL keys that the raw values in `domain` can map to.
    pub fn apply_domain(&self, domain: Domain) -> Domain {
        match (self, domain) {
            (Self::Level(level), domain) => level.apply_domain(domain),
            (Self::Week, Domain::Integers { min, max }) => {
                Domain::Integers { min: find_week(min), max: find_week(max) }
            }
            (Self::SundayWeek, Domain::Integers { min, max }) => {
                Domain::Integers { min: find_week(min + 1), max: find_week(max + 1) }
            }
            (Self::Week | Self::SundayWeek, domain) => domain,
            (Self::Classes(Classes { classes, .. }), _) => {
                Domain::Integers { min: 0, max: classes.iter().copied().max().unwrap_or(0).into() }
            }
        }
    }
}

fn find_week(day: i64) -> i64 {
    (day + EPOCH_WEEKDAY).div_euclid(7)
}
