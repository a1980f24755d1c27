//! Assigns each owner to two or three coordinators by rendezvous hashing.
//!
//! Owners and clients compute the assignment independently from the registry's state, so the
//! weight function is part of the protocol. Log entries name owners by their indexes in [`Routes`].

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ids::{MemberId, OwnerId};
use crate::keys::PublicKey;
use crate::owner_set::OwnerSet;
use crate::state::RegistryState;

/// The coordinators that ask an owner without a client's request: its primary and its secondary.
pub const MIN_COORDINATORS_PER_OWNER: usize = 2;
/// The most coordinators to which an owner connects.
pub const MAX_COORDINATORS_PER_OWNER: usize = 3;
/// Their number from format version 5 on, until the steward sets another.
pub const DEFAULT_COORDINATORS_PER_OWNER: usize = 3;

/// The indexes of an owner's coordinators, the primary first. If there are fewer, the last repeats.
pub type Route = [usize; MAX_COORDINATORS_PER_OWNER];

/// The assignment of all owners at one checkpoint. Clones share their content.
#[derive(Debug, Clone, Default)]
pub struct Routes {
    coordinators: Arc<[CoordinatorRoutes]>,
    /// Indexed by owner id: the result of [`select_coordinators`].
    routes: Arc<[Option<Route>]>,
    coordinators_per_owner: usize,
}

/// The owners of one coordinator.
#[derive(Debug, Clone)]
pub struct CoordinatorRoutes {
    /// The coordinator.
    pub id: MemberId,
    /// Its key.
    pub public_key: PublicKey,
    /// Its primary, its secondary and its tertiary owners, each ascending.
    owners: Vec<OwnerId>,
    primary_count: usize,
    tertiary_count: usize,
}

/// Some indexes in [`CoordinatorRoutes::get_owners`]. A coordinator's owners are scattered among
/// all identifiers, but these form a few runs.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerIndexes(OwnerSet);

impl Routes {
    /// Returns the routes at `state`. That costs almost nothing if they equal these.
    pub fn update(&self, state: &RegistryState) -> Self {
        let members =
            || state.catalog().coordinators().map(|entry| (entry.member, entry.public_key));
        let owner_count = state.owners().len();
        let coordinators_per_owner = state.catalog().get_coordinators_per_owner();
        if (owner_count, coordinators_per_owner) == (self.routes.len(), self.coordinators_per_owner)
            && members().eq(self.coordinators.iter().map(|known| (known.id, known.public_key)))
        {
            return self.clone();
        }
        Self::new(&Vec::from_iter(members()), owner_count as u32, coordinators_per_owner)
    }

    /// Assigns the first `owner_count` owners to `coordinators`.
    pub fn new(
        coordinators: &[(MemberId, PublicKey)],
        owner_count: u32,
        coordinators_per_owner: usize,
    ) -> Self {
        let keys = || coordinators.iter().map(|(_, key)| key);
        let owners = (0..owner_count).map(OwnerId);
        let routes: Arc<[_]> = owners
            .map(|owner| select_coordinators(owner, keys(), coordinators_per_owner))
            .collect();
        let mut lists = vec![<[Vec<_>; MAX_COORDINATORS_PER_OWNER]>::default(); coordinators.len()];
        for (owner, route) in (0..).map(OwnerId).zip(routes.iter().flatten()) {
            for (rank, &index) in route.iter().enumerate() {
                if !route[..rank].contains(&index) {
                    lists[index][rank].push(owner);
                }
            }
        }
        let coordinators =
            coordinators.iter().zip(lists).map(|(&(id, public_key), lists)| CoordinatorRoutes {
                id,
                public_key,
                primary_count: lists[0].len(),
                tertiary_count: lists[2].len(),
                owners: lists.concat(),
            });
        Self { coordinators: coordinators.collect(), routes, coordinators_per_owner }
    }

    /// Returns the unrevoked coordinators, in the order of the catalog.
    pub fn get_coordinators(&self) -> &[CoordinatorRoutes] {
        &self.coordinators
    }

    /// Returns the routes of the coordinator with `id`, unless it is unknown or revoked.
    pub fn find_coordinator(&self, id: MemberId) -> Option<&CoordinatorRoutes> {
        self.coordinators.iter().find(|coordinator| coordinator.id == id)
    }

    /// Returns the indexes in [`Self::get_coordinators`] of those of `owner`, the primary first.
    pub fn get_route(&self, owner: OwnerId) -> Option<Route> {
        *self.routes.get(owner.index())?
    }
}

impl CoordinatorRoutes {
    /// Returns the primary, the secondary and the tertiary owners, each ascending.
    pub fn get_owners(&self) -> &[OwnerId] {
        &self.owners
    }

    /// Returns the primary owners, ascending.
    pub fn get_primary_owners(&self) -> &[OwnerId] {
        &self.owners[..self.primary_count]
    }

    /// Returns the number of the primary and the secondary owners.
    pub fn count_active_owners(&self) -> usize {
        self.owners.len() - self.tertiary_count
    }

    /// Returns the index of `owner` in [`Self::get_owners`], given this coordinator's `rank` in its route.
    pub fn find_index(&self, owner: OwnerId, rank: usize) -> Option<usize> {
        let bounds = [0, self.primary_count, self.count_active_owners(), self.owners.len()];
        Some(
            bounds[rank]
                + self.owners[bounds[rank]..bounds[rank + 1]].binary_search(&owner).ok()?,
        )
    }

    /// Returns the owners with `indexes` ascending, or `None` if an index is out of range.
    pub fn resolve_indexes(&self, indexes: &OwnerIndexes) -> Option<Vec<OwnerId>> {
        let owners = indexes.iter().map(|index| self.owners.get(index).copied());
        let mut owners = owners.collect::<Option<Vec<_>>>()?;
        // The stable sort merges the ascending runs in linear time.
        owners.sort();
        Some(owners)
    }
}

impl OwnerIndexes {
    /// Iterates over the indexes in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(OwnerId::index)
    }
}

impl FromIterator<usize> for OwnerIndexes {
    fn from_iter<I: IntoIterator<Item = usize>>(indexes: I) -> Self {
        Self(indexes.into_iter().map(|index| OwnerId(index as u32)).collect())
    }
}

/// Returns the indexes of `owner`'s first `count` coordinators within `coordinator_keys`, or `None`
/// if there is none. The selected keys do not depend on the order of `coordinator_keys`.
pub fn select_coordinators<'a>(
    owner: OwnerId,
    coordinator_keys: impl IntoIterator<Item = &'a PublicKey>,
    count: usize,
) -> Option<Route> {
    let mut ranking = [None; MAX_COORDINATORS_PER_OWNER];
    for (index, key) in coordinator_keys.into_iter().enumerate() {
        let mut candidate = Some((compute_weight(owner, key), key, index));
        for ranked in ranking.iter_mut().take(count) {
            if *ranked < candidate {
                std::mem::swap(ranked, &mut candidate);
            }
        }
    }
    let last = *ranking.iter().flatten().next_back()?;
    Some(ranking.map(|ranked| ranked.unwrap_or(last).2))
}

/// Returns output number `owner` of SplitMix64, seeded with the first 8 bytes of `key`.
fn compute_weight(owner: OwnerId, key: &PublicKey) -> u64 {
    let seed = u64::from_le_bytes(*key.0.first_chunk().expect("a key has 32 bytes"));
    let mut state = seed.wrapping_add((u64::from(owner.0) + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    state = (state ^ (state >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    state = (state ^ (state >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    state ^ (state >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn generate_keys(count: u8) -> Vec<PublicKey> {
        (0..count)
            .map(|index| crate::keys::SecretKey::from_seed([index; 32]).public_key())
            .collect()
    }

    #[test]
    fn weight_matches_the_first_output_of_splitmix64() {
        assert_eq!(compute_weight(OwnerId(0), &PublicKey([0; 32])), 0xe220_a839_7b1d_cdaf);
    }

    #[test]
    fn handles_fewer_than_two_coordinators() {
        assert_eq!(select_coordinators(OwnerId(7), &generate_keys(0), 3), None);
        assert_eq!(select_coordinators(OwnerId(7), &generate_keys(1), 3), Some([0; 3]));
    }

    #[test]
    fn indexes_resolve_only_to_assigned_owners() {
        for (coordinator_count, coordinators_per_owner) in [(1, 3), (2, 3), (4, 2), (4, 3)] {
            let members = Vec::from_iter((0..).map(MemberId).zip(generate_keys(coordinator_count)));
            let routes = Routes::new(&members, 100, coordinators_per_owner);
            for (index, coordinator) in routes.get_coordinators().iter().enumerate() {
                let is_assigned = |owner: &_| routes.get_route(*owner).unwrap().contains(&index);
                let expected = Vec::from_iter((0..100).map(OwnerId).filter(is_assigned));
                let resolve = |count| coordinator.resolve_indexes(&(0..count).collect());
                assert_eq!(resolve(expected.len() + 1), None);
                assert_eq!(resolve(expected.len()), Some(expected));
            }
        }
    }

    #[test]
    fn balances_owners_and_promotes_the_secondary_of_a_removed_primary() {
        let keys = generate_keys(4);
        let mut owner_counts = [0; 4];
        for owner in (0..4000).map(OwnerId) {
            let [primary, secondary, tertiary] = select_coordinators(owner, &keys, 3).unwrap();
            assert!(primary != secondary && ![primary, secondary].contains(&tertiary));
            assert_eq!(select_coordinators(owner, &keys, 2), Some([primary, secondary, secondary]));
            owner_counts[primary] += 1;
            let reversed = select_coordinators(owner, keys.iter().rev(), 3);
            assert_eq!(reversed, Some([3 - primary, 3 - secondary, 3 - tertiary]));
            let expected = if primary == 3 { secondary } else { primary };
            assert_eq!(select_coordinators(owner, &keys[..3], 3).unwrap()[0], expected);
        }
        assert!(owner_counts.iter().all(|count| (900..1100).contains(count)), "{owner_counts:?}");
    }
}
