//! What all lanes of the machine share, and the actions that they request.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use vfq_core::assignment::Routes;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{DecompressedKey, PublicKey, SecretKey, Signed};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Lane, LaneId, ResultBlocks, Round, SubscriptionId};
use vfq_core::state::RegistryState;
use vfq_protocol::lane::OwnerReply;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::LaneUpdate;

use super::delays::DelayBudgets;
use super::links::{ConnectionId, OwnerLinks};
use super::takeover::PeerRecord;
use super::timing::MAX_VERIFICATION_JOBS;
use super::verification::{Signer, VerificationJob};

/// What the driver of the machine must do.
pub enum Action {
    /// Send each target a [`LaneRequest`](vfq_protocol::rounds::LaneRequest).
    SendLane {
        /// The owners' queue.
        lane: Lane,
        /// The encoded [`LaneTask`](vfq_protocol::rounds::LaneTask).
        task: Bytes,
        /// Each connection with the version of its owner's root.
        targets: Vec<(ConnectionId, u64)>,
    },
    /// Run the job, and pass its result to the machine.
    Verify(VerificationJob),
    /// Send the replies of a new entry to every certifier, without waiting.
    Feed(Box<NewEntry>),
    /// Submit the entry to the registry's leader. Its response does not matter.
    Submit {
        /// The entry.
        entry: Signed<ResultBlocks>,
        /// Whether an earlier submission has had no visible effect.
        is_repeat: bool,
    },
    /// Send an update to a subscription, if the analyst has it.
    SendUpdate(MemberId, SubscriptionId, LaneUpdate),
}

/// All that rebuilds an entry.
#[derive(Debug)]
pub struct NewEntry {
    /// The entry.
    pub entry: ResultBlocks,
    /// Its round.
    pub round: Arc<Round>,
    /// The secret from which the blocks' salts derive.
    pub salt_seed: Hash,
    /// Ascending by owner.
    pub replies: Arc<[OwnerReply]>,
}

/// The failures of owners that the coordinator's own condition may have caused.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Reachability {
    /// Whether the coordinator reaches no owner.
    pub is_isolated: bool,
    /// The owners that have had no time to redial since the coordinator's start or outage.
    pub redialing_owners: OwnerSet,
}

/// The state from which a round's requests to owners follow.
pub struct RoundBasis {
    /// The state at the round's seal, or an earlier one if the round is only proposed.
    pub state: RegistryState,
    /// The state that fixes the owners' roots: that of the round's pin, or else `state`.
    pub root_state: RegistryState,
    pub is_pinned: bool,
    /// The versions that, according to the leader, replace those of `state`.
    pub proposed_versions: Option<BTreeMap<OwnerId, u64>>,
    pub routes: Routes,
    /// This coordinator's index in `routes`.
    pub own_index: usize,
}

pub struct Context {
    pub key: SecretKey,
    pub links: OwnerLinks,
    pub delay_budgets: DelayBudgets,
    pub reachability: Reachability,
    pub actions: VecDeque<Action>,
    /// When each unfinished lane must next advance.
    pub wakeups: BTreeMap<LaneId, Duration>,
    /// The unfinished [`VerificationJob`]s of all lanes.
    pub job_count: usize,
    /// The lanes whose replies wait for those.
    pub unverified_lanes: BTreeSet<LaneId>,
    /// Has each coordinator of any lane so far.
    pub peers: BTreeMap<MemberId, PeerRecord>,
    /// The memory of all retained rounds.
    pub memory_bytes: usize,
    salt_key: [u8; 32],
    next_serial_number: u64,
    /// Indexed by owner.
    signers: Vec<Option<Signer>>,
}

impl RoundBasis {
    pub fn is_committed(&self) -> bool {
        self.proposed_versions.is_none()
    }

    /// Returns this coordinator's owners. Their indexes are those of a lane's slots.
    pub fn get_owners(&self) -> &[OwnerId] {
        self.routes.get_coordinators()[self.own_index].get_owners()
    }

    pub fn count_primary_owners(&self) -> usize {
        self.routes.get_coordinators()[self.own_index].get_primary_owners().len()
    }

    /// Returns the number of the primary and secondary owners. The others are asked only by a retry.
    pub fn count_active_owners(&self) -> usize {
        self.routes.get_coordinators()[self.own_index].count_active_owners()
    }

    /// Returns the index in `routes` of the secondary of a primary owner with `slot_index`, and of
    /// the primary of any other. That is this coordinator if it is the only one.
    pub fn get_peer_index(&self, slot_index: usize) -> usize {
        let route = self.routes.get_route(self.get_owners()[slot_index]);
        route.expect("the owner has a route")[usize::from(slot_index < self.count_primary_owners())]
    }

    pub fn find_slot(&self, owner: OwnerId) -> Option<usize> {
        let rank =
            self.routes.get_route(owner)?.iter().position(|&index| index == self.own_index)?;
        self.routes.get_coordinators()[self.own_index].find_index(owner, rank)
    }

    /// Returns the version and the row count of `owner`, unless no answer can include it.
    pub fn get_root(&self, owner: OwnerId) -> Option<(u64, u64)> {
        let record = self.root_state.get_owner(owner)?;
        let proposed = self.proposed_versions.as_ref().and_then(|versions| versions.get(&owner));
        let version = proposed
            .copied()
            .or_else(|| Some(record.select_active_root(self.is_pinned)?.version))?;
        Some((version, record.row_count()))
    }

    /// Returns the key of `analyst`. An unknown one gets a key of small order, and so no valid tag.
    pub fn get_analyst_key(&self, analyst: MemberId) -> PublicKey {
        let member = self.state.get_member(analyst);
        member.map_or(PublicKey([0; 32]), |member| member.enrollment.body.public_key)
    }
}

impl Context {
    pub fn new(key: SecretKey, salt_key: [u8; 32]) -> Self {
        Self {
            key,
            links: OwnerLinks::default(),
            delay_budgets: DelayBudgets::default(),
            reachability: Reachability::default(),
            actions: VecDeque::new(),
            wakeups: BTreeMap::new(),
            job_count: 0,
            unverified_lanes: BTreeSet::new(),
            peers: BTreeMap::new(),
            memory_bytes: 0,
            salt_key,
            next_serial_number: 0,
            signers: Vec::new(),
        }
    }

    /// Makes `lane` advance at the next timeout.
    pub fn wake_lane(&mut self, lane: LaneId) {
        self.wakeups.insert(lane, Duration::ZERO);
    }

    /// Returns a lane that must advance at `now`, the oldest first.
    pub fn take_due_lane(&mut self, now: Duration) -> Option<LaneId> {
        let can_verify = self.job_count < MAX_VERIFICATION_JOBS;
        let find_due = || Some(*self.wakeups.iter().find(|(_, time)| **time <= now)?.0);
        let lane =
            can_verify.then(|| self.unverified_lanes.pop_first()).flatten().or_else(find_due)?;
        self.wakeups.remove(&lane);
        Some(lane)
    }

    /// Records an outcome or progress of `connection`.
    pub fn record_activity(&mut self, connection: ConnectionId, now: Duration) {
        let wake_lane = |lane| _ = self.wakeups.insert(lane, Duration::ZERO);
        self.links.record_activity(connection, now, wake_lane);
    }

    pub fn take_serial_number(&mut self) -> u64 {
        self.next_serial_number += 1;
        self.next_serial_number
    }

    pub fn generate_salt_seed(&mut self) -> Hash {
        let serial_number = self.take_serial_number();
        Hash(blake3::keyed_hash(&self.salt_key, &serial_number.to_le_bytes()).into())
    }

    /// Returns what is known about the signatures of `owner`, whose key is `key`.
    pub(super) fn get_signer(&mut self, owner: OwnerId, key: &PublicKey) -> &mut Signer {
        if self.signers.len() <= owner.index() {
            self.signers.resize(owner.index() + 1, None);
        }
        let signer = &mut self.signers[owner.index()];
        signer.take_if(|signer| signer.key.public_key() != key);
        signer.get_or_insert_with(|| Signer { key: DecompressedKey::new(*key), is_suspect: false })
    }

    /// Returns `reason`, or [`MissingReason::NotInRound`] if `owner` may not be its cause.
    pub fn attribute_failure(&self, owner: OwnerId, reason: MissingReason) -> MissingReason {
        let is_excused = matches!(reason, MissingReason::Offline | MissingReason::Stalled)
            && self.reachability.redialing_owners.contains(owner);
        if is_excused { MissingReason::NotInRound } else { reason }
    }
}
