//! The admission of rounds, and of coordinators' entries for their lanes.
//!
//! Only admission needs the open rounds, so they are outside the state root and clients do not
//! receive them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};
use vfq_core::assignment::{MIN_COORDINATORS_PER_OWNER, Routes};
use vfq_core::entry::Entry;
use vfq_core::format_version::{Flagged, FormatVersion};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{PublicKey, Signable, Signed};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Lane, LaneId, LoggedBlocks, ROUND_LIFETIME_MS, ResultBlocks, RoundId};
use vfq_core::state::{MAX_ENROLLMENTS, Principal, RegistryState};

use crate::{Rejection, Replica};

/// A round that still admits entries.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct OpenRound {
    id: RoundId,
    /// The registry clock of the seal before the round's entry.
    opened_at_ms: u64,
    manifest_digest: Hash,
    members: Arc<RoundMembers>,
    lanes: [OpenLane; Lane::ALL.len()],
    /// The hash of the other fields, so that a seal hashes only the rounds that have changed.
    #[serde(skip)]
    digest: OnceLock<Hash>,
}

/// The rounds of the last [`ROUND_LIFETIME_MS`], ascending.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct OpenRounds {
    rounds: Arc<VecDeque<Arc<OpenRound>>>,
    /// Those of the latest round, which the next one shares if they are equal.
    #[serde(skip)]
    latest_members: Arc<RoundMembers>,
}

/// What determines the routes at a round's checkpoint.
#[derive(Debug, Default, Serialize, Deserialize)]
struct RoundMembers {
    coordinators: Vec<(MemberId, PublicKey)>,
    /// The number of owners, and of each one's coordinators beyond two.
    counts: Flagged<u8>,
    #[serde(skip)]
    routes: OnceLock<Routes>,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct OpenLane {
    logged_owners: OwnerSet,
    /// The digest of each coordinator's latest entry, and the registry clock at its admission.
    latest_entries: BTreeMap<MemberId, (Hash, u64)>,
}

/// Fails unless the network's format version has rounds.
pub(crate) fn require_rounds(state: &RegistryState) -> Result<(), Rejection> {
    if state.catalog().format_version() < FormatVersion::V2 {
        return Err(Rejection::RoundsUnsupported);
    }
    Ok(())
}

/// Verifies that the current key of its coordinator has signed `entry`.
pub fn authenticate_blocks(
    state: &RegistryState,
    entry: &Signed<ResultBlocks>,
) -> Result<(), Rejection> {
    let member = state.get_member(entry.body.coordinator).ok_or(Rejection::InvalidSignature)?;
    let key = &member.enrollment.body.public_key;
    entry.verify(state.network(), key).map_err(|_| Rejection::InvalidSignature)
}

impl OpenRound {
    /// Returns the content of the round's entry.
    pub fn get_manifest_digest(&self) -> Hash {
        self.manifest_digest
    }

    /// Returns the routes at the round's checkpoint.
    pub fn get_routes(&self) -> &Routes {
        let RoundMembers { coordinators, counts: Flagged(owner_count, extra_count), routes } =
            &*self.members;
        let coordinators_per_owner = MIN_COORDINATORS_PER_OWNER + usize::from(*extra_count);
        // A snapshot can state any `owner_count`.
        let owner_count = (*owner_count).min(MAX_ENROLLMENTS as u32);
        routes.get_or_init(|| Routes::new(coordinators, owner_count, coordinators_per_owner))
    }

    /// Returns the owners that any entry of `lane` has.
    pub fn get_logged_owners(&self, lane: Lane) -> &OwnerSet {
        &self.lanes[lane.index()].logged_owners
    }
}

impl OpenRounds {
    pub fn expire_rounds(&mut self, clock_ms: u64) {
        let is_expired = |round: &Arc<OpenRound>| {
            round.opened_at_ms.saturating_add(ROUND_LIFETIME_MS) <= clock_ms
        };
        if let expired_count @ 1.. = self.rounds.partition_point(is_expired) {
            Arc::make_mut(&mut self.rounds).drain(..expired_count);
        }
    }

    /// Returns the oldest round, and the registry clock before its entry.
    pub fn get_first(&self) -> Option<(RoundId, u64)> {
        self.rounds.front().map(|round| (round.id, round.opened_at_ms))
    }

    pub fn list_digests(&self) -> Vec<Hash> {
        let get_digest = |round: &Arc<OpenRound>| {
            *round.digest.get_or_init(|| hash_value("vfq/open-round/v1", round))
        };
        self.rounds.iter().map(get_digest).collect()
    }

    fn push_round(&mut self, state: &RegistryState, manifest_digest: Hash) {
        let coordinators = state.catalog().coordinators();
        let coordinators = Vec::from_iter(coordinators.map(|it| (it.member, it.public_key)));
        let extra_count = state.catalog().get_coordinators_per_owner() - MIN_COORDINATORS_PER_OWNER;
        let counts = Flagged(state.owners().len() as u32, extra_count as u8);
        let latest = &mut self.latest_members;
        if (&coordinators, &counts) != (&latest.coordinators, &latest.counts) {
            *latest = Arc::new(RoundMembers { coordinators, counts, routes: OnceLock::new() });
        }
        Arc::make_mut(&mut self.rounds).push_back(Arc::new(OpenRound {
            id: RoundId(state.tree_size()),
            opened_at_ms: state.catalog().clock_ms(),
            manifest_digest,
            members: latest.clone(),
            lanes: Default::default(),
            digest: OnceLock::new(),
        }));
    }

    fn find_index(&self, id: RoundId) -> Option<usize> {
        self.rounds.binary_search_by_key(&id, |round| round.id).ok()
    }
}

impl Replica {
    /// Returns whether the network's format version has the entry [`ResultBlocks`].
    pub fn has_result_blocks(&self) -> bool {
        self.catalog().format_version() >= FormatVersion::V4
    }

    /// Returns `None` unless the round admits entries. A state that was built from deltas has no
    /// open round.
    pub fn get_open_round(&self, id: RoundId) -> Option<&OpenRound> {
        Some(&self.open_rounds.rounds[self.open_rounds.find_index(id)?])
    }

    /// Returns the owners that any entry of `lane` has, or `None` unless its round is open.
    pub fn get_admitted_owners(&self, lane: LaneId) -> Option<&OwnerSet> {
        Some(self.get_open_round(lane.round)?.get_logged_owners(lane.lane))
    }

    /// Returns a round before which none admits entries.
    pub fn get_first_open_round(&self) -> RoundId {
        self.open_rounds.get_first().map_or(RoundId(self.tree_size()), |(id, _)| id)
    }

    /// Returns whether `round` still admits entries.
    pub fn is_round_open(&self, round: RoundId) -> bool {
        self.get_open_round(round).is_some()
    }

    /// Opens the round whose manifest has `manifest_digest`, and returns the leaves to append. The
    /// next entry must be a seal, or no client accepts the round.
    pub fn open_round(&mut self, manifest_digest: Hash) -> Result<Vec<Vec<u8>>, Rejection> {
        require_rounds(self)?;
        if self.has_result_blocks() {
            self.open_rounds.push_round(&self.state, manifest_digest);
        } else {
            self.open_rounds_v2.push_round(&self.state);
        }
        Ok(self.count_leaves(&Entry::Round(manifest_digest)))
    }

    /// Applies every rule but the signature and the limit for each seal, and returns the owners of
    /// `entry` ascending.
    pub fn check_result_blocks(&self, entry: &ResultBlocks) -> Result<Vec<OwnerId>, Rejection> {
        let &ResultBlocks { lane: LaneId { round: id, lane }, coordinator, .. } = entry;
        let round = self.get_open_round(id).ok_or(Rejection::RoundNotOpen(id))?;
        if entry.manifest != round.manifest_digest {
            return Err(Rejection::WrongManifest { round: id, manifest: entry.manifest });
        }
        let is_current =
            |key| self.find_principal(key) == Some(Principal::Coordinator(coordinator));
        let owners = (round.get_routes().find_coordinator(coordinator))
            .filter(|routes| is_current(&routes.public_key))
            .and_then(|routes| routes.resolve_indexes(&entry.owners))
            .ok_or(Rejection::UnassignedCoordinator { coordinator, round: id })?;
        if owners.is_empty() {
            return Err(Rejection::Malformed("the entry has no owner".into()));
        }
        let latest = round.lanes[lane.index()].latest_entries.get(&coordinator);
        if latest.is_some_and(|(digest, _)| *digest == entry.compute_digest(self.network())) {
            return Err(Rejection::RepeatedBlocks { coordinator, round: id });
        }
        Ok(owners)
    }

    /// Admits an authenticated `entry`, and returns it as it is logged, with the leaves to append.
    /// A rejection leaves the state unchanged.
    pub fn admit_result_blocks(
        &mut self,
        entry: &Signed<ResultBlocks>,
    ) -> Result<(LoggedBlocks, Vec<Vec<u8>>), Rejection> {
        let owners = self.check_result_blocks(&entry.body)?;
        let ResultBlocks { lane: LaneId { round: id, lane }, coordinator, .. } = entry.body;
        let index = self.open_rounds.find_index(id).ok_or(Rejection::RoundNotOpen(id))?;
        // Every seal advances the clock, so it identifies the interval between two seals.
        let latest = (entry.body.compute_digest(self.network()), self.catalog().clock_ms());
        let round = Arc::make_mut(&mut Arc::make_mut(&mut self.open_rounds.rounds)[index]);
        let OpenLane { logged_owners, latest_entries } = &mut round.lanes[lane.index()];
        if latest_entries.get(&coordinator).is_some_and(|(_, clock_ms)| *clock_ms == latest.1) {
            return Err(Rejection::SecondBlocksInSeal { coordinator, round: id });
        }
        latest_entries.insert(coordinator, latest);
        let repeated_owners =
            owners.iter().copied().filter(|&owner| logged_owners.contains(owner)).collect();
        let owners = OwnerSet::from_iter(owners);
        *logged_owners = logged_owners.union(&owners);
        round.digest.take();
        let opened_at_ms = round.opened_at_ms;
        self.record_results(id, opened_at_ms, &owners);
        let logged = LoggedBlocks { entry: entry.clone(), repeated_owners };
        let leaves = self.count_leaves(&Entry::ResultBlocks(logged.clone().into()));
        Ok((logged, leaves))
    }

    pub(crate) fn count_leaves(&mut self, entry: &Entry) -> Vec<Vec<u8>> {
        let leaves = entry.to_leaves();
        self.state.catalog_mut().counters_mut().tree_size += leaves.len() as u64;
        leaves
    }
}
