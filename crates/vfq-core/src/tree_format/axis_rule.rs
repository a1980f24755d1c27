//! What a scan does with one axis by itself: which keys it selects, and how it groups them.

use std::hint::select_unpredictable;

use super::key_space::{Interval, NULL_KEY};
use super::record::Split;
use crate::level::Level;

/// The filter and the grouping of one axis.
#[derive(Debug)]
pub struct AxisRule {
    /// An interval that contains every selected key.
    hull: Interval,
    /// The boundaries of the selected keys, as in a `ValueSet`, unless all of `hull` is selected.
    boundaries: Option<Box<[u64]>>,
    /// The bits of a key that make up its *group word*: none, those of a text prefix, or all.
    pub(super) group_mask: u64,
    /// Replaces `group_mask` if the groups are at a coarser level than the keys.
    pub(super) coarsening: Option<Coarsening>,
}

/// The selected keys of an interval.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SelectedKeys {
    /// The least and the greatest of them.
    pub hull: Interval,
    /// Whether all keys of `hull` are selected.
    pub is_contiguous: bool,
}

/// A monotonic map from numbered keys other than NULL to the keys of a coarser level.
#[derive(Debug)]
pub(super) enum Coarsening {
    /// Maps a key to `(key + offset) / divisor`.
    Divide { offset: u64, divisor: u64 },
    /// Maps between any levels. Each level comes with the integer that has key 1.
    Convert { fine: (Level, i64), coarse: (Level, i64) },
}

impl AxisRule {
    /// Selects every key, and does not group.
    pub(super) const ALL: Self = Self {
        hull: Interval { min: 0, max: u64::MAX },
        boundaries: None,
        group_mask: 0,
        coarsening: None,
    };

    /// Returns the keys of `interval` that the filter selects, if there are any.
    #[inline(always)]
    pub fn select_keys(&self, interval: Interval) -> Option<SelectedKeys> {
        if let Some(boundaries) = &self.boundaries {
            return search_boundaries(boundaries, interval);
        }
        let (min, max) = (interval.min.max(self.hull.min), interval.max.min(self.hull.max));
        (min <= max).then_some(SelectedKeys { hull: Interval { min, max }, is_contiguous: true })
    }

    /// Returns whether the scan groups by the axis.
    #[inline]
    pub fn is_grouped(&self) -> bool {
        self.group_mask != 0
    }

    /// Returns the word that identifies the group of `key`, or 0 without grouping.
    #[inline(always)]
    pub fn find_group_word(&self, key: u64) -> u64 {
        match &self.coarsening {
            None => key & self.group_mask,
            Some(_) if key == NULL_KEY => NULL_KEY,
            Some(Coarsening::Divide { offset, divisor }) => (key + offset) / divisor,
            Some(Coarsening::Convert { fine, coarse }) => coarsen_key(key, fine, coarse),
        }
    }

    /// Applies [`Self::find_group_word`] to each of `keys`.
    #[inline(always)]
    pub fn replace_with_group_words(&self, keys: &mut [u64]) {
        if self.group_mask != u64::MAX || self.coarsening.is_some() {
            keys.iter_mut().for_each(|key| *key = self.find_group_word(*key));
        }
    }

    /// Returns whether all keys of `interval` are in one group.
    #[inline(always)]
    pub fn is_one_group(&self, interval: Interval) -> bool {
        self.find_group_word(interval.min) == self.find_group_word(interval.max)
    }

    /// Returns false if no key is selected, and true if all are selected and in one group.
    #[inline(always)]
    pub(super) fn evaluate(&self, interval: Interval) -> Option<bool> {
        let Some(SelectedKeys { hull, is_contiguous }) = self.select_keys(interval) else {
            return Some(false);
        };
        let is_whole = is_contiguous & (hull.max - hull.min == interval.max - interval.min);
        (is_whole && self.is_one_group(interval)).then_some(true)
    }

    /// Returns the side and the interval of the child that has all selected keys and some others,
    /// if one does. `interval` must have a selected key.
    #[inline(always)]
    pub(super) fn find_spine_child(
        &self,
        split: Split,
        interval: Interval,
    ) -> Option<(bool, Interval)> {
        let ([left, right], hull) = (split.divide_interval(interval), self.hull);
        let is_right = right.min <= hull.min;
        let min = select_unpredictable(is_right, right.min, left.min);
        let max = select_unpredictable(is_right, right.max, left.max);
        let divides_hull = left.max.wrapping_sub(hull.min) < hull.max - hull.min;
        let has_other_keys = max - min > hull.max - hull.min;
        (!divides_hull && has_other_keys).then_some((is_right, Interval { min, max }))
    }

    pub(super) fn has_filter(&self) -> bool {
        self.hull != Self::ALL.hull || self.boundaries.is_some()
    }

    /// Selects the keys that have an odd number of the ascending `boundaries` at or below them.
    pub(super) fn set_filter(&mut self, boundaries: &[u64]) {
        match *boundaries {
            [min] => self.hull.min = min,
            [min, end] => self.hull = Interval { min, max: end - 1 },
            _ => self.boundaries = Some(boundaries.into()),
        }
    }
}

impl Coarsening {
    /// Returns the map from the keys of `level`, whose key 1 is the integer `min`, to `coarser`.
    pub(super) fn new(level: Level, min: i64, coarser: Level) -> Self {
        let Some(divisor) = level.find_divisor(coarser) else {
            return Self::Convert {
                fine: (level, min),
                coarse: (coarser, level.coarsen_integer(min, coarser)),
            };
        };
        let offset = min.rem_euclid(divisor) + divisor - 1;
        Self::Divide { offset: offset as u64, divisor: divisor as u64 }
    }
}

fn search_boundaries(boundaries: &[u64], Interval { min, max }: Interval) -> Option<SelectedKeys> {
    let [first, last] = [min, max].map(|key| boundaries.partition_point(|&other| other <= key));
    if first == last && first % 2 == 0 {
        return None;
    }
    let min = if first % 2 == 1 { min } else { boundaries[first] };
    let max = if last % 2 == 1 { max } else { boundaries[last - 1] - 1 };
    Some(SelectedKeys { hull: Interval { min, max }, is_contiguous: first / 2 == (last - 1) / 2 })
}

#[inline(never)]
fn coarsen_key(
    key: u64,
    &(level, min): &(Level, i64),
    &(coarser, coarser_min): &(Level, i64),
) -> u64 {
    level.coarsen_integer(min + key as i64 - 1, coarser).abs_diff(coarser_min) + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn agrees_with_enumeration_for_every_set_and_interval_of_few_keys() {
        let mut spine_count = 0;
        for mask in 0..64_u64 {
            let boundaries = Vec::from_iter((0..6).filter(|key| mask >> key & 1 == 1));
            let is_selected = |key: &u64| (mask << (63 - key)).count_ones() % 2 == 1;
            let mut rule = AxisRule::ALL;
            rule.set_filter(&boundaries);
            for (min, max) in (0..8).flat_map(|min| (min..8).map(move |max| (min, max))) {
                let keys = Vec::from_iter((min..=max).filter(is_selected));
                let expected = keys.first().zip(keys.last()).map(|(&min, &max)| SelectedKeys {
                    hull: Interval { min, max },
                    is_contiguous: keys.len() as u64 == max - min + 1,
                });
                assert_eq!(rule.select_keys(Interval { min, max }), expected, "{boundaries:?}");
                for boundary in (min + 1..=max).filter(|_| !keys.is_empty()) {
                    let (split, interval) = (Split { axis: 0, boundary }, Interval { min, max });
                    if let Some((is_right, child)) = rule.find_spine_child(split, interval) {
                        let side = usize::from(is_right);
                        let children = split.divide_interval(interval);
                        assert_eq!((child, rule.evaluate(child)), (children[side], None));
                        assert_eq!(rule.evaluate(children[1 - side]), Some(false));
                        spine_count += 1;
                    }
                }
            }
        }
        assert!(spine_count > 100, "only {spine_count} splits were on a spine");
    }
}
