//! Levels: monotonic maps from an attribute's raw values to coarser keys.
//!
//! Because every map is monotonic, a range of keys stands for a range of raw values, and a range
//! lies within one coarser group exactly if its two ends do. NULL maps to NULL at every level.

use chrono::{Datelike, NaiveDate};
use serde::{Deserialize, Serialize};

use crate::schema::{Domain, MAX_MAGNITUDE, ValueType};
use crate::value::{Value, decode_date, encode_date};

/// The starts of the logarithmic buckets within one power of ten.
const DECADE_STEPS: [i64; 3] = [1, 2, 5];

/// The granularity at which a query distinguishes an attribute's values.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Level {
    /// The key is the raw value.
    Exact,
    /// The key is this many leading characters of a code.
    Prefix(u8),
    /// The key is the calendar year.
    Year,
    /// The key is `year * 4 + quarter`, with quarters counted from 0.
    Quarter,
    /// The key is `year * 12 + month`, with months counted from 0.
    Month,
    /// The key is the stored integer divided by this width, rounded down.
    Bucket(i64),
    /// Keys 1, 2, 3, 4, ... begin at 1, 2, 5, 10, ... times this stored integer. Smaller values
    /// have key 0, or -1 if they are negative. About ten keys decide the usual round thresholds.
    Logarithmic(i64),
}

impl Level {
    /// Returns whether the level applies to `value_type`.
    ///
    /// A level that distinguishes all values must be written `Exact`, so each has one spelling.
    /// The other methods require a valid level.
    pub fn is_valid_for(self, value_type: &ValueType) -> bool {
        match (self, value_type) {
            (Self::Exact, _) | (Self::Year | Self::Quarter | Self::Month, ValueType::Date) => true,
            (Self::Prefix(length), ValueType::Code { max_length, .. }) => {
                (1..*max_length).contains(&length)
            }
            (Self::Bucket(width), ValueType::Integer { .. } | ValueType::Decimal { .. }) => {
                (2..=2 * MAX_MAGNITUDE).contains(&width)
            }
            (Self::Logarithmic(start), ValueType::Integer { .. } | ValueType::Decimal { .. }) => {
                (1..=MAX_MAGNITUDE).contains(&start)
            }
            _ => false,
        }
    }

    /// Returns whether a key at this level determines the key at `coarser`.
    pub fn refines(self, coarser: Self) -> bool {
        match (self, coarser) {
            (Self::Exact, _) | (Self::Month, Self::Quarter | Self::Year) => true,
            (Self::Quarter, Self::Year) => true,
            (Self::Prefix(fine), Self::Prefix(coarse)) => fine >= coarse,
            (Self::Bucket(fine), Self::Bucket(coarse) | Self::Logarithmic(coarse)) => {
                coarse.checked_rem(fine) == Some(0)
            }
            _ => self == coarser,
        }
    }

    /// Returns the coarser of this level and `other`, or the narrowest bucket that both refine.
    pub fn find_common(self, other: Self) -> Option<Self> {
        let (Self::Bucket(width), Self::Bucket(other_width)) = (self, other) else {
            return [self, other]
                .into_iter()
                .find(|&level| self.refines(level) && other.refines(level));
        };
        let (mut divisor, mut remainder) = (width, other_width);
        while remainder != 0 {
            (divisor, remainder) = (remainder, divisor % remainder);
        }
        (width / divisor).checked_mul(other_width).map(Self::Bucket)
    }

    /// Returns the key of the `raw` value.
    pub fn apply(self, raw: &Value) -> Value {
        Self::Exact.coarsen(raw, self)
    }

    /// Returns the key of the non-NULL `raw` integer.
    #[inline]
    pub fn apply_integer(self, raw: i64) -> i64 {
        Self::Exact.coarsen_integer(raw, self)
    }

    /// Maps a `key` of this level to the level `coarser`, which this level must refine.
    pub fn coarsen(self, key: &Value, coarser: Self) -> Value {
        match (key, coarser) {
            (Value::Integer(key), _) => Value::Integer(self.coarsen_integer(*key, coarser)),
            (Value::Text(text), Self::Prefix(length)) => {
                text[..text.floor_char_boundary(length.into())].into()
            }
            _ => key.clone(),
        }
    }

    /// [`Level::coarsen`] for a non-NULL integer key.
    #[inline]
    pub fn coarsen_integer(self, key: i64, coarser: Self) -> i64 {
        match (self, coarser) {
            (Self::Exact, Self::Year | Self::Quarter | Self::Month) => {
                let date = decode_date(key);
                let month = i64::from(date.year()) * 12 + i64::from(date.month0());
                month.div_euclid(coarser.width())
            }
            _ if self == coarser => key,
            (_, Self::Logarithmic(start)) => {
                find_logarithmic_key(key.div_euclid(start / self.width()))
            }
            _ => key.div_euclid(coarser.width() / self.width()),
        }
    }

    /// Returns the number of integer keys of this level in each key of `coarser`, if it is constant.
    pub fn find_divisor(self, coarser: Self) -> Option<i64> {
        match (self, coarser) {
            (Self::Month | Self::Quarter, _) | (Self::Exact | Self::Bucket(_), Self::Bucket(_)) => {
                Some(coarser.width() / self.width())
            }
            _ => None,
        }
    }

    /// Returns the least raw value with `key`, which must be the key of some valid raw value.
    pub fn find_start(self, key: &Value) -> Value {
        let Value::Integer(key) = key else { return key.clone() };
        let start = key * self.width();
        Value::Integer(match self {
            Self::Year | Self::Quarter | Self::Month => {
                let date = NaiveDate::from_ymd_opt((start / 12) as i32, (start % 12) as u32 + 1, 1);
                encode_date(date.expect("the key of a valid date is a valid month"))
            }
            Self::Logarithmic(unit) => find_logarithmic_start(*key, unit),
            _ => start,
        })
    }

    /// Returns the keys that the raw values in `domain` map to.
    pub fn apply_domain(self, domain: Domain) -> Domain {
        match (self, domain) {
            (_, Domain::Integers { min, max }) => {
                Domain::Integers { min: self.apply_integer(min), max: self.apply_integer(max) }
            }
            (Self::Prefix(max_length), _) => Domain::Texts { max_length },
            (_, domain) => domain,
        }
    }

    /// Returns the months in a calendar level, or the stored integers in a bucket.
    fn width(self) -> i64 {
        match self {
            Self::Year => 12,
            Self::Quarter => 3,
            Self::Bucket(width) => width,
            Self::Exact | Self::Month | Self::Prefix(_) | Self::Logarithmic(_) => 1,
        }
    }
}

/// Returns the key of the values that are `multiple` times the start of key 1, rounded down.
#[inline]
fn find_logarithmic_key(multiple: i64) -> i64 {
    let Some(exponent) = multiple.checked_ilog10() else { return multiple.signum() };
    let steps = DECADE_STEPS.iter().filter(|&step| multiple / step >= 10_i64.pow(exponent));
    (exponent as usize * DECADE_STEPS.len() + steps.count()) as i64
}

/// Returns the least value with any `key`, given that of key 1.
fn find_logarithmic_start(key: i64, unit: i64) -> i64 {
    if key <= 0 {
        return key.signum() * MAX_MAGNITUDE;
    }
    let (index, step_count) =
        (u32::try_from(key - 1).unwrap_or(u32::MAX), DECADE_STEPS.len() as u32);
    (10_i64.saturating_pow(index / step_count))
        .saturating_mul(DECADE_STEPS[(index % step_count) as usize] * unit)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn maps_raw_values_to_keys() {
        assert_eq!(Level::Year.apply_integer(-1), 1969);
        assert_eq!(Level::Quarter.apply_integer(90), 1970 * 4 + 1);
        assert_eq!(Level::Month.apply_integer(31), 1970 * 12 + 1);
        assert_eq!(Level::Bucket(10).apply_integer(-1), -1);
        assert_eq!(Level::Prefix(3).apply(&"E11.9".into()), "E11".into());
        assert_eq!(Level::Prefix(3).apply(&"E1".into()), "E1".into());
        assert_eq!(Level::Year.apply(&Value::Null), Value::Null);
    }

    #[test]
    fn logarithmic_keys_start_at_one_two_and_five_times_a_power_of_ten() {
        let level = Level::Logarithmic(10);
        for (key, start) in (0..).zip([0, 10, 20, 50, 100, 200, 500, 1_000, 2_000]) {
            assert_eq!([start - 1, start].map(|raw| level.apply_integer(raw)), [key - 1, key]);
            assert_eq!(level.find_start(&key.into()), start.into());
        }
        assert_eq!([i64::MIN, MAX_MAGNITUDE].map(|raw| level.apply_integer(raw)), [-1, 28]);
        assert_eq!(level.find_start(&i64::MAX.into()), i64::MAX.into());
        assert_eq!(level.find_common(Level::Bucket(5)), Some(level));
        assert_eq!(level.find_common(Level::Bucket(4)), None);
    }

    #[test]
    fn coarsening_a_key_equals_mapping_the_raw_value() {
        use Level::*;
        let pairs = [
            (Month, Quarter),
            (Month, Year),
            (Quarter, Year),
            (Bucket(5), Bucket(30)),
            (Bucket(5), Logarithmic(10)),
        ];
        for (fine, coarse) in pairs {
            assert!(fine.refines(coarse) && !coarse.refines(fine));
            for raw in -800..800 {
                let key = fine.apply_integer(raw);
                assert_eq!(fine.coarsen_integer(key, coarse), coarse.apply_integer(raw));
            }
        }
    }
}
