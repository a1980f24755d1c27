//! The proposed and the committed rounds that the machine holds, and when it drops them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use vfq_core::checkpoint::{Checkpoint, SignedCheckpoint};
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::merkle::{LogHasher, MerkleWindow};
use vfq_core::round::{Asker, Lane, LaneId, LoggedBlocks, Manifest, Round, RoundId};
use vfq_core::sync::PrefixProof;
use vfq_protocol::RequestError;
use vfq_protocol::lane::LanePlan;
use vfq_protocol::rounds::{CheckpointLink, EntryInclusion};
use vfq_replica::Replica;

use super::context::{Context, RoundBasis};
use super::lane::LaneRun;
use super::timing::{
    LINKED_CHECKPOINTS, MAX_PROPOSALS, MAX_RETENTION, MIN_RETENTION, PROPOSAL_LIFETIME, RETENTION,
};

#[derive(Default)]
pub struct RetainedRounds {
    rounds: BTreeMap<RoundId, Box<RetainedRound>>,
    /// The rounds that have not committed.
    proposals: BTreeSet<RoundId>,
    /// The manifest digest and the time of each recent proposal that no commit has confirmed.
    unconfirmed_proposals: Vec<(Hash, Duration)>,
    /// The committed rounds that admit entries.
    open_rounds: BTreeSet<RoundId>,
    expiries: BTreeSet<(Duration, RoundId)>,
    /// The committed rounds of each request. A failover can put it into two.
    requests: BTreeSet<(Hash, RoundId)>,
}

struct RetainedRound {
    content: Arc<Round>,
    manifest_digest: Hash,
    lanes: [Option<LaneRun>; Lane::ALL.len()],
    is_closed: bool,
    start_time: Duration,
    expiry_time: Duration,
    /// For each lane, the size and the root of each checkpoint with an entry.
    checkpoints: [Vec<(u64, Hash)>; Lane::ALL.len()],
}

impl RetainedRounds {
    pub fn can_accept_proposal(&mut self, now: Duration) -> bool {
        self.unconfirmed_proposals.retain(|(_, time)| now < *time + PROPOSAL_LIFETIME);
        self.unconfirmed_proposals.len() < MAX_PROPOSALS
    }

    pub fn get_next_expiry(&self) -> Option<Duration> {
        self.expiries.first().map(|(time, _)| *time)
    }

    /// Returns a lane whose round is proposed or admits entries.
    pub fn get_open_lane(&mut self, id: LaneId) -> Option<&mut LaneRun> {
        self.rounds.get_mut(&id.round).filter(|round| !round.is_closed)?.lanes[id.lane.index()]
            .as_mut()
    }

    pub fn get_committed_lane(&mut self, id: LaneId) -> Option<&mut LaneRun> {
        let lane = self.rounds.get_mut(&id.round)?.lanes[id.lane.index()].as_mut();
        lane.filter(|lane| lane.requests.basis.is_committed())
    }

    /// Returns the lanes of the committed rounds that have `request`.
    pub fn find_lanes(&self, request: &Hash) -> Vec<LaneId> {
        let rounds = self.requests.range((*request, RoundId(0))..=(*request, RoundId::MAX));
        rounds.flat_map(|&(_, round)| Lane::ALL.map(|lane| LaneId { round, lane })).collect()
    }

    /// Adds a proposed or committed round. Of an earlier proposal with its index, a commit keeps
    /// what it confirms. Failover reuses indexes, so that is decided by the manifest.
    pub fn insert_round(
        &mut self,
        context: &mut Context,
        (id, content, manifest): (RoundId, Arc<Round>, &Manifest),
        basis: Arc<RoundBasis>,
        now: Duration,
    ) {
        let manifest_digest = manifest.compute_digest();
        let mut confirmed_lanes = [None, None];
        if let Some(proposed) =
            self.rounds.get_mut(&id).filter(|round| round.manifest_digest == manifest_digest)
        {
            if !basis.is_committed() {
                return;
            }
            confirmed_lanes = proposed
                .lanes
                .each_mut()
                .map(|lane| lane.take_if(|lane| lane.commit_basis(&basis)));
        }
        self.remove_round(context, id);
        let lanes = Lane::ALL.map(|lane| {
            confirmed_lanes[lane.index()].take().or_else(|| {
                let plan = LanePlan::new(LaneId { round: id, lane }, content.clone(), manifest)?;
                Some(LaneRun::new(context, Arc::new(plan), basis.clone(), now))
            })
        });
        let expiry_time = now + if basis.is_committed() { RETENTION } else { PROPOSAL_LIFETIME };
        let round = RetainedRound {
            content,
            manifest_digest,
            lanes,
            is_closed: false,
            start_time: now,
            expiry_time,
            checkpoints: Default::default(),
        };
        if basis.is_committed() {
            self.open_rounds.insert(id);
            self.unconfirmed_proposals.retain(|(digest, _)| *digest != manifest_digest);
            self.requests.extend(round.list_askers().map(|asker| (asker.request, id)));
            Lane::ALL.into_iter().for_each(|lane| context.wake_lane(LaneId { round: id, lane }));
        } else {
            self.proposals.insert(id);
            self.unconfirmed_proposals.push((manifest_digest, now));
        }
        self.expiries.insert((expiry_time, id));
        self.rounds.insert(id, Box::new(round));
    }

    pub fn dispatch_round(&mut self, context: &mut Context, round: RoundId, now: Duration) {
        for lane in Lane::ALL {
            if let Some(lane) = self.get_open_lane(LaneId { round, lane }) {
                lane.dispatch_lane(context, now);
            }
        }
    }

    /// Records that `checkpoint`, which `log` reaches, has the entry `logged` at `index`.
    pub fn add_logged_entry(
        &mut self,
        context: &mut Context,
        (index, logged): (u64, LoggedBlocks),
        checkpoint: &SignedCheckpoint,
        log: &MerkleWindow<LogHasher>,
        now: Duration,
    ) {
        let (id, Checkpoint { size, root, .. }) = (logged.entry.body.lane, &checkpoint.body);
        let Some(round) =
            self.rounds.get_mut(&id.round).filter(|_| self.open_rounds.contains(&id.round))
        else {
            return;
        };
        let own_checkpoints = &mut round.checkpoints[id.lane.index()];
        if own_checkpoints.last() != Some(&(*size, *root)) {
            own_checkpoints.push((*size, *root));
        }
        let prove_entry = |links_all: bool| {
            let mut heads = BTreeMap::from([(*size, *root)]);
            for (lane, checkpoints) in Lane::ALL.into_iter().zip(&round.checkpoints) {
                let count = if lane == id.lane { 1 + LINKED_CHECKPOINTS } else { 1 };
                heads.extend(checkpoints.iter().copied().rev().take(if links_all {
                    usize::MAX
                } else {
                    count
                }));
            }
            let mut previous_size = id.round.checkpoint_size();
            let links = heads.into_iter().map(|(size, root)| {
                let prefix =
                    PrefixProof::build(log, std::mem::replace(&mut previous_size, size), size);
                Some(CheckpointLink { size, root, prefix: prefix.ok()? })
            });
            let (links, inclusion_proof) =
                (links.collect::<Option<_>>()?, log.prove_inclusion(index, *size).ok()?);
            let (logged, checkpoint) = (logged.clone(), checkpoint.clone());
            Some(EntryInclusion { logged, index, checkpoint, inclusion_proof, links })
        };
        if let Some(lane) = &mut round.lanes[id.lane.index()] {
            lane.handle_logged_entry(context, &logged.entry.body, prove_entry, now);
        }
    }

    /// Drops the proposals that `state` has passed, and stops the rounds that it has closed.
    pub fn close_rounds(&mut self, context: &mut Context, state: &Replica) {
        while let Some(&id) = self.proposals.first().filter(|id| id.0 < state.tree_size()) {
            self.remove_round(context, id);
        }
        while let Some(&id) = self.open_rounds.first().filter(|&&id| !state.is_round_open(id)) {
            self.open_rounds.remove(&id);
            self.rounds.get_mut(&id).expect("an open round is retained").is_closed = true;
        }
    }

    pub fn expire_rounds(&mut self, context: &mut Context, now: Duration) {
        while let Some(&(_, id)) = self.expiries.first().filter(|(time, _)| *time <= now) {
            self.remove_round(context, id);
        }
    }

    /// Drops the finished round that expires first, and returns whether there was one.
    pub fn evict_round(&mut self, context: &mut Context, now: Duration) -> bool {
        let is_evictable = |&round: &RoundId| {
            now >= self.rounds[&round].start_time + MIN_RETENTION
                && Lane::ALL
                    .iter()
                    .all(|&lane| !context.wakeups.contains_key(&LaneId { round, lane }))
        };
        let evicted = self.expiries.iter().map(|(_, id)| *id).find(is_evictable);
        evicted.inspect(|&id| self.remove_round(context, id)).is_some()
    }

    pub fn renew_round(
        &mut self,
        reader: Option<MemberId>,
        id: RoundId,
        now: Duration,
    ) -> Result<(), RequestError> {
        let round = self.rounds.get_mut(&id).filter(|_| !self.proposals.contains(&id));
        let round = round.ok_or_else(|| build_unknown_round_error(id))?;
        if reader.is_some_and(|reader| round.list_askers().all(|asker| asker.analyst != reader)) {
            return Err(RequestError::Forbidden);
        }
        self.expiries.remove(&(round.expiry_time, id));
        round.expiry_time = (now + RETENTION).min(round.start_time + MAX_RETENTION);
        self.expiries.insert((round.expiry_time, id));
        Ok(())
    }

    fn remove_round(&mut self, context: &mut Context, id: RoundId) {
        let Some(round) = self.rounds.remove(&id) else { return };
        self.proposals.remove(&id);
        self.open_rounds.remove(&id);
        self.expiries.remove(&(round.expiry_time, id));
        round.list_askers().for_each(|asker| _ = self.requests.remove(&(asker.request, id)));
        context.memory_bytes -=
            round.lanes.iter().flatten().map(|lane| lane.size_bytes).sum::<usize>();
    }
}

impl RetainedRound {
    fn list_askers(&self) -> impl Iterator<Item = &Asker> {
        self.content.lanes.iter().flatten().flat_map(|scan| &scan.askers)
    }
}

pub fn build_unknown_round_error(round: RoundId) -> RequestError {
    RequestError::Unavailable(format!("the coordinator does not hold round {round}"))
}
