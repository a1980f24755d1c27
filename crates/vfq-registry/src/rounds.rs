//! The recent rounds that a node holds in memory, and the leader's checks that precede them.
//!
//! The checks need no exclusive access to the state, so they run off the consensus thread.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use vfq_catalog::disclosure::check_scan;
use vfq_catalog::scan_cost::{ScanCost, estimate_scan_cost};
use vfq_core::encoding::decode;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{Signable, Signed};
use vfq_core::merkle::PrunedTree;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::old::{Manifest, Round, RoundScan};
use vfq_core::round::{
    Lane, LaneId, LeafIndexes, LogOrder, MAX_REQUEST_BYTES, MAX_REQUEST_SCANS,
    ROUND_REQUEST_LIFETIME_MS, ResultRoot, ResultRoots, RoundId, RoundRequest,
};
use vfq_core::row_scan::RowScan;
use vfq_core::state::Principal;
use vfq_core::state::RegistryState;
use vfq_protocol::old_rounds::SubmittedRoot;
use vfq_replica::{Rejection, Replica, require_rounds};
use vfq_verify::round::{KeyTable, SignatureCheck};

use crate::mac_keys::MacKeys;

/// A scan that is expected to take an owner longer goes to the slow lane,
const MAX_FAST_EVALUATION_US: u64 = 500;
/// and so does one with a larger result
const MAX_FAST_RESULT_BYTES: u64 = 8 << 10;
/// or a longer encoding.
const MAX_FAST_SCAN_BYTES: usize = 32 << 10;
/// Costs assume an owner's uplink of 16 Mbit/s,
const UPLINK_BYTES_PER_US: u64 = 2;
/// and a downlink of 80 Mbit/s.
const DOWNLINK_BYTES_PER_US: u64 = 10;
/// The salt, the path and the signature that accompany a result.
const RESULT_OVERHEAD_BYTES: u64 = 220;
const ROW_COUNT_SAMPLE_SIZE: usize = 128;

/// The rounds that still admit result roots, ascending. No snapshot holds them, so a node can lack
/// some. Clones share their content.
#[derive(Clone, Default)]
pub(crate) struct RecentRounds {
    rounds: Arc<VecDeque<Arc<RecentRound>>>,
    order: LogOrder,
    keys: Arc<Mutex<KeyTable>>,
}

pub(crate) struct RecentRound {
    pub id: RoundId,
    pub content: Arc<Round>,
    manifest: Manifest,
    state: Replica,
    order: LogOrder,
    /// Shared by all rounds, so that each owner's key is decompressed once.
    shared_keys: Arc<Mutex<KeyTable>>,
    keys: OnceLock<KeyTable>,
    asked_counts: [OnceLock<usize>; Lane::ALL.len()],
    /// The trees of the entries that this node has proposed, by root.
    trees: Mutex<BTreeMap<Hash, Arc<(LeafIndexes, PrunedTree)>>>,
}

/// A request with a valid signature of an analyst, and valid scans.
pub(crate) struct AuthenticatedRequest {
    pub digest: Hash,
    pub analyst: MemberId,
    pub scans: Vec<ClassifiedScan>,
}

pub(crate) struct ClassifiedScan {
    pub scan: Bytes,
    pub owners: OwnerSet,
    pub lane: Lane,
    /// The time for which the scan occupies the processor and the link of an average owner.
    pub cost_us: u64,
}

/// The digests of result roots that their owners have authenticated and that match the round.
pub(crate) struct AuthenticatedRoots {
    pub round: Arc<RecentRound>,
    pub lane: Lane,
    pub digests: Vec<(OwnerId, Hash)>,
}

/// Submitted result roots whose tags have been checked.
pub(crate) struct RootChecks {
    roots: AuthenticatedRoots,
    invalid_owners: Vec<OwnerId>,
    /// The signatures of the roots without a valid tag.
    checks: Vec<SignatureCheck>,
}

impl RootChecks {
    pub fn has_signatures(&self) -> bool {
        !self.checks.is_empty()
    }

    /// Returns the roots with a valid tag or signature, and the owners of the others.
    pub fn check_signatures(self) -> (AuthenticatedRoots, OwnerSet) {
        let Self { mut roots, mut invalid_owners, checks } = self;
        let RecentRound { keys, shared_keys, state, .. } = &*roots.round;
        let get_keys = || keys.get_or_init(|| shared_keys.lock().update(state));
        let validity_flags = (!checks.is_empty()).then(|| get_keys().verify_signatures(&checks));
        for (is_valid, check) in validity_flags.into_iter().flatten().zip(checks) {
            if is_valid {
                roots.digests.push((check.owner, check.digest));
            } else {
                invalid_owners.push(check.owner);
            }
        }
        (roots, invalid_owners.into_iter().collect())
    }
}

impl RecentRounds {
    /// Adds the round whose entry `state` has just admitted.
    pub fn push_round(&mut self, content: Round, manifest: Manifest, state: &Replica) {
        self.order = self.order.update(state);
        Arc::make_mut(&mut self.rounds).push_back(Arc::new(RecentRound {
            id: RoundId(state.tree_size() - 1),
            content: Arc::new(content),
            manifest,
            state: state.clone(),
            order: self.order.clone(),
            shared_keys: self.keys.clone(),
            keys: OnceLock::new(),
            asked_counts: Default::default(),
            trees: Mutex::default(),
        }));
    }

    /// Removes the rounds that have expired in `state`.
    pub fn expire_rounds(&mut self, state: &Replica) {
        while self.rounds.front().is_some_and(|round| !state.is_round_open(round.id)) {
            Arc::make_mut(&mut self.rounds).pop_front();
        }
    }

    /// Iterates over the rounds from `first` on.
    pub fn list_from(&self, first: RoundId) -> impl Iterator<Item = &Arc<RecentRound>> {
        self.rounds.range(self.rounds.partition_point(|round| round.id < first)..)
    }

    pub fn get_round(&self, id: RoundId) -> Option<&Arc<RecentRound>> {
        self.list_from(id).next().filter(|round| round.id == id)
    }
}

impl RecentRound {
    /// Returns the number of active owners that any scan of `lane` asks.
    pub fn count_asked_owners(&self, lane: Lane) -> usize {
        let count = || count_owners(&self.content.lanes[lane.index()], &self.state).0;
        *self.asked_counts[lane.index()].get_or_init(count)
    }

    /// Checks each tag against the owner's root and assignment in this round.
    pub fn check_tags(
        self: Arc<Self>,
        lane: Lane,
        roots: &[SubmittedRoot],
        mac_keys: &MacKeys,
    ) -> RootChecks {
        let (mut checks, mut invalid_owners) = (Vec::new(), Vec::new());
        let mut digests = Vec::with_capacity(roots.len());
        let mut assignments = BTreeMap::new();
        for &SubmittedRoot { owner, tree_root, signature, tag } in roots {
            let positions = Vec::from_iter(self.content.list_positions(lane, owner));
            let Some(owner_root) =
                self.state.get_root_digest(owner).filter(|_| !positions.is_empty())
            else {
                invalid_owners.push(owner);
                continue;
            };
            let assignment = *assignments.entry(positions).or_insert_with_key(|positions| {
                self.manifest.build_assignment(lane, positions).compute_digest()
            });
            let lane = LaneId { round: self.id, lane };
            let root = ResultRoot { owner, lane, owner_root, assignment, tree_root };
            let digest = root.compute_digest(self.state.network());
            let record = self.state.get_owner(owner);
            if record.is_some_and(|record| mac_keys.verify_tag(record, &digest, &tag)) {
                digests.push((owner, digest));
            } else {
                checks.push(SignatureCheck { owner, digest, signature });
            }
        }
        let roots = AuthenticatedRoots { round: self, lane, digests };
        RootChecks { roots, invalid_owners, checks }
    }

    /// Builds the entry of `digests`, and keeps its tree. Returns `None` if there is no digest.
    pub fn build_entry(&self, lane: Lane, digests: Vec<(OwnerId, Hash)>) -> Option<ResultRoots> {
        let (entry, tree) = self.order.build_entry(LaneId { round: self.id, lane }, digests)?;
        let indexes = self.order.index_leaves(&entry.owners)?;
        self.trees.lock().insert(entry.root, Arc::new((indexes, tree)));
        Some(entry)
    }

    /// Returns the leaves of `owners` and then their siblings, in the entry's tree with `root`.
    pub fn prove_roots(&self, root: &Hash, owners: &OwnerSet) -> Option<Vec<Hash>> {
        let (indexes, tree) = &*self.trees.lock().get(root).cloned()?;
        tree.prove(&indexes.build_layout(owners)?.1)
    }
}

/// Returns the number of active owners that any of `scans` asks, and of all active owners.
pub(crate) fn count_owners(scans: &[RoundScan], state: &RegistryState) -> (usize, usize) {
    let asked = scans.iter().fold(OwnerSet::default(), |all, scan| all.union(&scan.list_owners()));
    let active = state.owners().filter(|record| record.active_root().is_some());
    active.fold((0, 0), |(asked_count, active_count), record| {
        (asked_count + usize::from(asked.contains(record.id())), active_count + 1)
    })
}

/// Checks `request` against `state`, and assigns each of its scans a lane and a cost.
pub(crate) fn authenticate_request(
    state: &Replica,
    request: Signed<RoundRequest>,
) -> Result<AuthenticatedRequest, Rejection> {
    require_rounds(state)?;
    let digest = request.body.compute_digest(state.network());
    let RoundRequest { analyst, issued_at_ms, scans, .. } = request.body;
    let member = state.get_member(analyst).ok_or(Rejection::InvalidSignature)?;
    let key = member.enrollment.body.public_key;
    if state.find_principal(&key) != Some(Principal::Analyst(analyst)) {
        return Err(Rejection::Unauthorized(key));
    }
    key.verify_bytes(&digest.0, &request.signature).map_err(|_| Rejection::InvalidSignature)?;
    let clock_ms = state.catalog().clock_ms();
    if clock_ms.abs_diff(issued_at_ms) >= ROUND_REQUEST_LIFETIME_MS {
        return Err(Rejection::RequestExpired { issued_at_ms, clock_ms });
    }
    let size_bytes: usize = scans.iter().map(|(scan, _)| scan.len()).sum();
    if !(1..=MAX_REQUEST_SCANS).contains(&scans.len()) || size_bytes > MAX_REQUEST_BYTES {
        return Err(Rejection::Malformed(format!(
            "the request has {} scans of {size_bytes} bytes, expected 1 to {MAX_REQUEST_SCANS} \
             scans of at most {MAX_REQUEST_BYTES} bytes",
            scans.len()
        )));
    }
    let scans = scans.into_iter().map(|(scan, owners)| classify_scan(state, scan, owners));
    Ok(AuthenticatedRequest { digest, analyst, scans: scans.collect::<Result<_, _>>()? })
}

fn classify_scan(
    state: &Replica,
    scan: Bytes,
    owners: OwnerSet,
) -> Result<ClassifiedScan, Rejection> {
    let schema = state.catalog().attributes();
    let decoded: RowScan = decode(&scan).map_err(reject_scan)?;
    decoded.validate(schema).map_err(reject_scan)?;
    check_scan(state.catalog().limits().disclosure, &decoded, schema)?;
    let ScanCost { evaluation_us, result_bytes } =
        estimate_scan_cost(&decoded, schema, estimate_mean_row_count(state, &owners));
    let is_fast = evaluation_us <= MAX_FAST_EVALUATION_US
        && result_bytes <= MAX_FAST_RESULT_BYTES
        && scan.len() <= MAX_FAST_SCAN_BYTES;
    let cost_us = evaluation_us
        + (result_bytes + RESULT_OVERHEAD_BYTES) / UPLINK_BYTES_PER_US
        + scan.len() as u64 / DOWNLINK_BYTES_PER_US;
    Ok(ClassifiedScan {
        scan,
        owners,
        lane: if is_fast { Lane::Fast } else { Lane::Slow },
        cost_us,
    })
}

/// Returns the mean row count of the active ones among `owners`, from a sample if they are all.
fn estimate_mean_row_count(state: &RegistryState, owners: &OwnerSet) -> u64 {
    let owner_count = state.owners().len();
    let step = if *owners == OwnerSet::all() { 1 + owner_count / ROW_COUNT_SAMPLE_SIZE } else { 1 };
    let sample =
        (0..owner_count as u32).step_by(step).map(OwnerId).filter(|&id| owners.contains(id));
    let roots = sample.filter_map(|owner| state.get_owner(owner)?.active_root());
    let (sum, count) = roots.fold((0, 0), |(sum, count), root| (sum + root.row_count, count + 1));
    sum / count.max(1)
}

fn reject_scan(error: impl std::fmt::Display) -> Rejection {
    Rejection::Malformed(format!("invalid row scan: {error}"))
}
