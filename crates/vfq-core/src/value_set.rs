//! Sets of values of one column, held as sorted half-open ranges.

use std::sync::Arc;

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};

use crate::level::Level;
use crate::schema::Domain;
use crate::value::Value;

/// A set of values, NULL included.
///
/// A value is a member if an odd number of the strictly ascending boundaries are at or below it.
/// So boundaries alternate between inclusive starts and exclusive ends, and the last range can be
/// unbounded. Clones share the boundaries.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct ValueSet(Arc<Vec<Value>>);

impl ValueSet {
    /// The set without members.
    pub fn empty() -> Self {
        Self::default()
    }

    /// Every value, NULL included.
    pub fn all() -> Self {
        Self::range(Value::Null, None)
    }

    /// Every value except NULL.
    pub fn non_null() -> Self {
        Self::range(Value::MIN_NON_NULL, None)
    }

    /// Only `value`.
    pub fn single(value: Value) -> Self {
        let end = value.successor();
        Self::range(value, end)
    }

    /// The values at or above `start` and below `end`. `None` is no upper bound.
    pub fn range(start: Value, end: Option<Value>) -> Self {
        match end {
            Some(end) if end <= start => Self::empty(),
            Some(end) => Self(vec![start, end].into()),
            None => Self(vec![start].into()),
        }
    }

    /// The texts that start with `prefix`.
    pub fn with_prefix(prefix: &str) -> Self {
        let mut stem = prefix.trim_end_matches(char::MAX).chars();
        let next_character = stem.next_back().and_then(|last| (last..=char::MAX).nth(1));
        let end = next_character.map(|next| Value::Text(stem.chain([next]).collect()));
        Self::range(prefix.into(), end)
    }

    /// The union of `sets`, in time `n log n` of their boundaries.
    pub fn union_all<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut ranges: Vec<_> = sets.into_iter().flat_map(Self::ranges).collect();
        ranges.sort_by_key(|&(start, _)| start);
        let mut boundaries: Vec<Value> = Vec::new();
        for (start, end) in ranges {
            let overlapped_end = boundaries.pop_if(|previous_end| *start <= *previous_end);
            if overlapped_end.is_none() {
                boundaries.push(start.clone());
            }
            let Some(end) = end else { break };
            boundaries.extend(overlapped_end.max(Some(end.clone())));
        }
        Self(boundaries.into())
    }

    /// The values in either set.
    pub fn union(&self, other: &Self) -> Self {
        Self::union_all([self, other])
    }

    /// The values in both sets.
    pub fn intersection(&self, other: &Self) -> Self {
        self.complement().union(&other.complement()).complement()
    }

    /// The values not in the set. Unlike SQL's NOT, this includes NULL if the set lacks it.
    pub fn complement(&self) -> Self {
        match self.0.as_slice() {
            [Value::Null, rest @ ..] => Self(rest.to_vec().into()),
            boundaries => Self([&[Value::Null], boundaries].concat().into()),
        }
    }

    /// Returns the boundaries in ascending order.
    pub fn boundaries(&self) -> &[Value] {
        &self.0
    }

    /// Iterates over the ranges as an inclusive start and an exclusive end.
    pub fn ranges(&self) -> impl ExactSizeIterator<Item = (&Value, Option<&Value>)> {
        self.0.chunks(2).map(|range| (&range[0], range.get(1)))
    }

    /// Returns whether `value` is a member.
    pub fn contains(&self, value: &Value) -> bool {
        self.0.partition_point(|boundary| boundary <= value) % 2 == 1
    }

    /// Returns whether every member is in `other`.
    pub fn is_subset(&self, other: &Self) -> bool {
        self.ranges().all(|(start, end)| {
            let index = other.0.partition_point(|boundary| boundary <= start);
            index % 2 == 1
                && other.0.get(index).is_none_or(|limit| end.is_some_and(|end| end <= limit))
        })
    }

    /// Returns whether the set has no members.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether the set holds every value, NULL included.
    pub fn is_all(&self) -> bool {
        *self.0 == [Value::Null]
    }

    /// Returns a set with the same members within `domain`, in canonical form.
    ///
    /// Each boundary of the result is `Null`, [`Value::MIN_NON_NULL`], or of the domain's type.
    /// Except in a `Texts` domain, the latter are members of the domain above its least one.
    pub fn normalize(&self, domain: &Domain) -> Self {
        let mut boundaries: Vec<Value> = Vec::with_capacity(self.0.len());
        for boundary in self.0.iter().map_while(|boundary| round_up(boundary, domain)) {
            if boundaries.pop_if(|previous| *previous == boundary).is_none() {
                boundaries.push(boundary);
            }
        }
        Self(boundaries.into())
    }

    /// Converts a set of raw values of `domain` to the set of their keys at `level`.
    ///
    /// Returns `None` if the set may hold only some of the raw values that share a key.
    pub fn to_level(&self, domain: &Domain, level: Level) -> Option<Self> {
        let map_boundary = |boundary: Value| match (&boundary, level) {
            (&Value::Integer(raw), _) if boundary != Value::MIN_NON_NULL => {
                let key = level.apply_integer(raw);
                (level.apply_integer(raw - 1) < key).then_some(Value::Integer(key))
            }
            (Value::Text(text), Level::Prefix(length)) if text.len() > length.into() => None,
            _ => Some(boundary),
        };
        let keys: Option<Vec<_>> =
            self.normalize(domain).0.iter().cloned().map(map_boundary).collect();
        Some(Self(keys?.into()))
    }
}

impl FromIterator<Value> for ValueSet {
    fn from_iter<I: IntoIterator<Item = Value>>(values: I) -> Self {
        Self::union_all(&values.into_iter().map(Self::single).collect::<Vec<_>>())
    }
}

impl<'de> Deserialize<'de> for ValueSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let boundaries = Vec::<Value>::deserialize(deserializer)?;
        if !boundaries.is_sorted_by(|left, right| left < right) {
            return Err(D::Error::custom("set boundaries are not strictly ascending"));
        }
        Ok(Self(boundaries.into()))
    }
}

/// Returns the canonical boundary that divides `domain` as `boundary` does, or `None` if
/// `boundary` is above the whole domain.
fn round_up(boundary: &Value, domain: &Domain) -> Option<Value> {
    match (boundary, domain) {
        (Value::Null, _) => Some(Value::Null),
        (Value::Text(_), Domain::Integers { .. }) => None,
        (Value::Integer(integer), Domain::Integers { min, max }) if integer > min => {
            (integer <= max).then(|| boundary.clone())
        }
        (Value::Text(text), Domain::Enumerated(values)) if values.first() < Some(text) => {
            values.iter().find(|&value| value >= text).cloned().map(Value::Text)
        }
        (Value::Text(text), Domain::Texts { .. }) if !text.is_empty() => Some(boundary.clone()),
        _ => Some(Value::MIN_NON_NULL),
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::encoding::{decode, encode};

    fn list_values() -> impl Iterator<Item = Value> {
        [Value::Null].into_iter().chain((-6..6).map(Value::Integer))
    }

    #[test]
    fn operations_match_membership() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let domain = Domain::Integers { min: -3, max: 2 };
        let level = Level::Bucket(2);
        for _ in 0..2_000 {
            let [left, right]: [ValueSet; 2] =
                std::array::from_fn(|_| list_values().filter(|_| rng.random()).collect());
            assert_eq!(decode(&encode(&left.union(&right))), Ok(left.union(&right)));
            assert_eq!(left.is_subset(&right), left.union(&right) == right);
            let keys = left.to_level(&domain, level);
            let is_aligned = [-2, 0]
                .into_iter()
                .all(|raw| left.contains(&raw.into()) == left.contains(&(raw + 1).into()));
            assert_eq!(keys.is_some(), is_aligned);
            for value in list_values() {
                let (in_left, in_right) = (left.contains(&value), right.contains(&value));
                assert_eq!(left.union(&right).contains(&value), in_left || in_right);
                assert_eq!(left.intersection(&right).contains(&value), in_left && in_right);
                assert_eq!(left.complement().contains(&value), !in_left);
                if domain.contains(&value) {
                    assert_eq!(left.normalize(&domain).contains(&value), in_left);
                    assert!(keys.iter().all(|keys| keys.contains(&level.apply(&value)) == in_left));
                }
            }
        }
    }

    #[test]
    fn converts_only_whole_prefixes() {
        let to_category =
            |set: ValueSet| set.to_level(&Domain::Texts { max_length: 8 }, Level::Prefix(3));
        let expected = ValueSet::range("E11".into(), Some("E12".into()));
        assert_eq!(to_category(ValueSet::with_prefix("E11")), Some(expected));
        assert_eq!(to_category(ValueSet::with_prefix("E11.")), None);
        assert_eq!(to_category(ValueSet::single("I10".into())), None);
    }

    #[test]
    fn normalizes_enumerated_sets() {
        let domain = Domain::Enumerated(vec!["F".into(), "M".into()]);
        let listed: ValueSet = ["F", "M", "X"].map(Value::from).into_iter().collect();
        assert_eq!(listed.normalize(&domain), ValueSet::non_null());
        assert!(ValueSet::single("G".into()).normalize(&domain).is_empty());
    }

    #[test]
    fn rejects_unsorted_boundaries() {
        assert!(decode::<ValueSet>(&encode(&vec![Value::Integer(2), Value::Integer(2)])).is_err());
    }
}
