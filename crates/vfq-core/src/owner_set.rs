//! Sets of owners with a compact, canonical encoding.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ids::{MAX_ENROLLMENTS, OwnerId};

/// The number of identifiers that owners can have.
const ID_COUNT: u32 = MAX_ENROLLMENTS as u32;

/// A set of owners. Clones share their content.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "EncodedSet", try_from = "EncodedSet")]
pub struct OwnerSet {
    /// The start and the end of each run of members, strictly ascending.
    boundaries: Arc<[u32]>,
}

/// A set is encoded as a bitmap if that has fewer elements.
#[derive(Serialize, Deserialize)]
enum EncodedSet {
    /// The lengths of alternating runs of non-members and members. Only the first can be 0.
    Runs(Vec<u32>),
    /// Owner `n` is bit `n % 8` of byte `n / 8`.
    Bitmap(Vec<u8>),
}

impl OwnerSet {
    /// Returns the set of every owner that can ever be enrolled.
    pub fn all() -> Self {
        Self { boundaries: [0, ID_COUNT].into() }
    }

    /// Returns whether the set is [`Self::all`].
    pub fn is_all(&self) -> bool {
        *self.boundaries == [0, ID_COUNT]
    }

    /// Returns whether `owner` is a member.
    pub fn contains(&self, owner: OwnerId) -> bool {
        self.boundaries.partition_point(|&boundary| boundary <= owner.0) % 2 == 1
    }

    /// Returns the number of members.
    pub fn len(&self) -> usize {
        self.runs().map(|run| run.len()).sum()
    }

    /// Returns whether there is no member.
    pub fn is_empty(&self) -> bool {
        self.boundaries.is_empty()
    }

    /// Iterates over the members in ascending order.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = OwnerId> + Clone {
        self.runs().flatten().map(OwnerId)
    }

    /// Returns the members of either set.
    pub fn union(&self, other: &Self) -> Self {
        Self::from_runs(self.runs().chain(other.runs()).collect())
    }

    fn runs(&self) -> impl DoubleEndedIterator<Item = Range<u32>> + Clone {
        self.boundaries.as_chunks().0.iter().map(|&[start, end]| start..end)
    }

    fn from_runs(mut runs: Vec<Range<u32>>) -> Self {
        runs.sort_by_key(|run| run.start);
        let mut boundaries = Vec::new();
        for Range { start, end } in runs {
            match boundaries.last_mut() {
                Some(last_end) if start <= *last_end => *last_end = end.max(*last_end),
                _ => boundaries.extend([start, end]),
            }
        }
        Self { boundaries: boundaries.into() }
    }
}

/// Ignores identifiers that no owner can have.
impl FromIterator<OwnerId> for OwnerSet {
    fn from_iter<I: IntoIterator<Item = OwnerId>>(owners: I) -> Self {
        let owners = owners.into_iter().filter(|owner| owner.0 < ID_COUNT);
        Self::from_runs(owners.map(|owner| owner.0..owner.0 + 1).collect())
    }
}

impl From<OwnerSet> for EncodedSet {
    fn from(set: OwnerSet) -> Self {
        let bitmap_bytes = set.boundaries.last().map_or(0, |end| end.div_ceil(8) as usize);
        if bitmap_bytes < set.boundaries.len() {
            let mut bitmap = vec![0; bitmap_bytes];
            set.iter().for_each(|owner| bitmap[owner.index() / 8] |= 1 << (owner.0 % 8));
            return Self::Bitmap(bitmap);
        }
        let starts = [0].iter().chain(&*set.boundaries);
        Self::Runs(set.boundaries.iter().zip(starts).map(|(end, start)| end - start).collect())
    }
}

impl TryFrom<EncodedSet> for OwnerSet {
    type Error = &'static str;

    fn try_from(encoded: EncodedSet) -> Result<Self, Self::Error> {
        match encoded {
            EncodedSet::Runs(lengths)
                if lengths.len() % 2 == 0
                    && lengths.iter().skip(1).all(|&length| length > 0)
                    && lengths.iter().copied().map(u64::from).sum::<u64>() <= ID_COUNT.into() =>
            {
                let boundaries = lengths.into_iter().scan(0, |end, length| {
                    *end += length;
                    Some(*end)
                });
                Ok(Self { boundaries: boundaries.collect() })
            }
            EncodedSet::Bitmap(bitmap) if bitmap.len() <= ID_COUNT as usize / 8 => {
                // A boundary is a bit that differs from the one before it.
                let (mut boundaries, mut previous_bit) = (Vec::new(), 0);
                for (index, byte) in (0..).zip(bitmap.into_iter().chain([0])) {
                    let mut changes = byte ^ (byte << 1 | previous_bit);
                    while changes != 0 {
                        boundaries.push(8 * index + changes.trailing_zeros());
                        changes &= changes - 1;
                    }
                    previous_bit = byte >> 7;
                }
                Ok(Self { boundaries: boundaries.into() })
            }
            _ => Err("the owner set has an empty run or an identifier that is out of range"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::encoding::{decode, encode};

    #[test]
    fn agrees_with_a_reference_set_at_every_density() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut previous = BTreeSet::new();
        for density in [0.0, 0.002, 0.1, 0.5, 0.985, 1.0] {
            let owners = (0..4_000).map(OwnerId);
            let expected = BTreeSet::from_iter(owners.filter(|_| random.random_bool(density)));
            let set = OwnerSet::from_iter(expected.iter().rev().copied());
            assert!(set.iter().eq(expected.iter().copied()));
            assert!((0..4_001).map(OwnerId).all(|id| set.contains(id) == expected.contains(&id)));
            assert_eq!(set.len(), expected.len());
            assert_eq!(decode(&encode(&set)), Ok(set.clone()));
            assert!(encode(&set).len() <= 503);
            let union = set.union(&previous.iter().copied().collect());
            assert!(union.iter().eq(expected.union(&previous).copied()));
            previous = expected;
        }
    }

    #[test]
    fn rejects_empty_runs_and_identifiers_out_of_range() {
        for lengths in [vec![1], vec![1, 0], vec![0, 1, 0, 1], vec![1, ID_COUNT]] {
            assert!(decode::<OwnerSet>(&encode(&EncodedSet::Runs(lengths))).is_err());
        }
        assert!(decode::<OwnerSet>(&encode(&OwnerSet::all())).unwrap().is_all());
    }
}
