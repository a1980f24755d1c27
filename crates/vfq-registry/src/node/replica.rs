//! A node that is out of recovery: it drives Raft, applies batches and signs checkpoints.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use raft::eraftpb::{self, MessageType};
use raft::{GetEntriesContext, ProgressState, RawNode, SnapshotStatus, StateRole};
use vfq_core::checkpoint::{NodeSignature, RegistryKeySet};
use vfq_core::hash::Hash;
use vfq_core::keys::{PublicKey, Signature};
use vfq_core::sync::Nonce;

use super::append_queue::AppendQueue;
use super::message::{PeerMessage, RaftMessage};
use super::reachability::Reachability;
use super::round_trips::RoundTrips;
use super::sequencer::Sequencer;
use super::signing::UnsignedSeals;
use super::slow_leader::SlowLeader;
use super::store::Store;
use super::verification::{VerificationError, verify_snapshot};
use super::voters::{apply_key_set, build_conf_state, get_raft_id};
use super::{Environment, IncarnationError, NodeSettings, count_ticks};
use crate::state_machine::SealedLog;
use crate::storage::raft_log::{LogId, RaftEntry, RaftLog, RaftStorage, Snapshot};

const HEARTBEAT_INTERVAL_TICKS: usize = count_ticks(100) as usize;

/// The silence after which a leader steps down and a follower votes for another. Slow round trips
/// lengthen this and the following timeout.
const LEADER_TIMEOUT_TICKS: usize = count_ticks(500) as usize;

/// Each voter campaigns this much later than the one before it. Distinct fixed timeouts avoid split
/// votes as random ones do, and keep the node deterministic.
const ELECTION_STAGGER_TICKS: usize = count_ticks(100) as usize;

/// After a storage error, or after clients could not reach it, a node campaigns last for this long.
const DEFERRAL_PERIOD_TICKS: u64 = count_ticks(60_000);

/// The time for which a node neither follows nor elects a peer whose data has failed verification.
const REFUSAL_PERIOD_TICKS: u64 = count_ticks(30_000);

/// The time after which an unacknowledged snapshot is sent again.
const SNAPSHOT_TIMEOUT_TICKS: u64 = count_ticks(2_000);

/// The silence after which a leader stops keeping entries for the receiver of a snapshot.
const CATCH_UP_TIMEOUT_TICKS: u64 = count_ticks(10_000);

const MAX_UNCOMMITTED_BATCH_COUNT: u64 = 8;
const MAX_INFLIGHT_APPEND_COUNT: usize = 16;
const MAX_APPEND_SIZE_BYTES: u64 = 1 << 20;

pub(super) struct RaftReplica {
    settings: Arc<NodeSettings>,
    raw_node: RawNode<RaftStorage>,
    /// The key set of the applied state, whose nodes `raw_node` has.
    key_set: RegistryKeySet,
    /// The term in which this node last led, and that term's queue.
    leadership: Option<(u64, Sequencer)>,
    unsigned_seals: UnsignedSeals,
    /// The latest committed recovery nonce of each node.
    applied_nonces: BTreeMap<usize, Nonce>,
    /// The ticks since each unacknowledged snapshot was sent, by Raft id.
    snapshot_ages: BTreeMap<u64, u64>,
    /// The followers that were sent a snapshot and still lag, by Raft id.
    catch_ups: BTreeMap<u64, CatchUp>,
    /// Set by each published checkpoint, and cleared by the node.
    pub has_new_checkpoint: bool,
    appends: AppendQueue,
    /// The leader's term and the index of the latest successful response to an append.
    acknowledged_id: Option<LogId>,
    /// The tick until which each peer is refused as a leader.
    refused_peers: BTreeMap<usize, u64>,
    round_trips: RoundTrips,
    reachability: Reachability,
    slow_leader: SlowLeader,
    /// Until this tick, every other node gets to campaign first.
    deferral_end_tick: u64,
    /// The ticks for which the next campaign has been deferred.
    deferred_tick_count: usize,
    tick_count: u64,
}

struct CatchUp {
    /// The index of the first snapshot that was sent, or a later one that the follower has matched.
    held_index: u64,
    /// Whether the follower has acknowledged a snapshot.
    has_snapshot: bool,
    /// The tick of the follower's latest message.
    contact_tick: u64,
}

impl RaftReplica {
    /// Starts from a `log` that is known to be current.
    pub fn start(store: &mut Store, log: RaftLog) -> Result<Self, IncarnationError> {
        // After a failed sync, a read can return data that is not on the disk. Writing everything
        // again makes it durable, and removes a torn final record.
        store.rewrite_wal(&log)?;
        let settings = store.settings.clone();
        let key_set = store.machine.state.catalog().key_set().body.clone();
        let config = raft::Config {
            id: get_raft_id(settings.node_index),
            applied: store.machine.applied_id.index,
            heartbeat_tick: HEARTBEAT_INTERVAL_TICKS,
            election_tick: LEADER_TIMEOUT_TICKS,
            min_election_tick: LEADER_TIMEOUT_TICKS + 1,
            max_election_tick: LEADER_TIMEOUT_TICKS + 2,
            pre_vote: true,
            check_quorum: true,
            max_inflight_msgs: MAX_INFLIGHT_APPEND_COUNT,
            max_size_per_msg: MAX_APPEND_SIZE_BYTES,
            ..raft::Config::default()
        };
        let storage = RaftStorage { log, conf_state: build_conf_state(&key_set) };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut replica = Self {
            settings,
            raw_node: RawNode::new(&config, storage, &logger)
                .expect("the Raft configuration is valid"),
            key_set,
            leadership: None,
            unsigned_seals: UnsignedSeals::default(),
            applied_nonces: BTreeMap::new(),
            snapshot_ages: BTreeMap::new(),
            catch_ups: BTreeMap::new(),
            has_new_checkpoint: false,
            appends: AppendQueue::default(),
            acknowledged_id: None,
            refused_peers: BTreeMap::new(),
            round_trips: RoundTrips::default(),
            reachability: Reachability::default(),
            slow_leader: SlowLeader::default(),
            deferral_end_tick: 0,
            deferred_tick_count: 0,
            tick_count: 0,
        };
        replica.expire_leader_timeout();
        Ok(replica)
    }

    /// Returns the durable part of the Raft state.
    pub fn get_log(&self) -> &RaftLog {
        &self.raw_node.store().log
    }

    pub fn get_leader_index(&self) -> Option<usize> {
        (self.raw_node.raft.leader_id as usize).checked_sub(1)
    }

    /// Returns `None` unless this node is the leader.
    pub fn get_sequencer(&mut self) -> Option<&mut Sequencer> {
        let raft = &self.raw_node.raft;
        let leading_term = (raft.state == StateRole::Leader).then_some(raft.term);
        if self.leadership.as_ref().map(|(term, _)| *term) != leading_term {
            tracing::info!(
                term = raft.term,
                is_leader = leading_term.is_some(),
                "leadership changed"
            );
            self.leadership = leading_term.map(|term| (term, Sequencer::default()));
            self.reachability = Reachability::default();
        }
        self.leadership.as_mut().map(|(_, sequencer)| sequencer)
    }

    pub fn has_applied_nonce(&self, node_index: usize, nonce: Nonce) -> bool {
        self.applied_nonces.get(&node_index) == Some(&nonce)
    }

    /// Lets the other nodes win the elections of the next [`DEFERRAL_PERIOD_TICKS`], if they can.
    pub fn defer_campaigns(&mut self) {
        self.deferral_end_tick = self.tick_count + DEFERRAL_PERIOD_TICKS;
    }

    /// Records that the client with `client_key` has sent this node a request for the leader.
    pub fn record_client(&mut self, client_key: PublicKey) {
        if self.get_sequencer().is_some() {
            self.reachability.record_request(client_key, self.tick_count);
        } else {
            self.reachability.unreported_clients.insert(client_key);
        }
    }

    pub fn handle_redirects(&mut self, client_keys: BTreeSet<PublicKey>) {
        if self.get_sequencer().is_some() {
            self.reachability.record_redirects(client_keys, self.tick_count);
        }
    }

    pub fn handle_pong(&mut self, peer: usize, ping_tick: u64, environment: &mut dyn Environment) {
        self.round_trips.add_sample(peer, ping_tick, self.tick_count);
        let is_slow = self.round_trips.check_slowness(peer, self.key_set.keys.len());
        if is_slow && self.raw_node.raft.promotable() && self.get_leader_index() == Some(peer) {
            environment.send_message(peer, PeerMessage::SlowLeader(None));
        }
    }

    /// A follower passes a complaint on, because the coordinator's own link to the leader is slow.
    pub fn handle_coordinator_report(
        &mut self,
        coordinator_key: PublicKey,
        slow_node_indexes: &[usize],
        environment: &mut dyn Environment,
    ) {
        let own_index = self.settings.node_index;
        let is_complaint = slow_node_indexes.contains(&own_index);
        self.slow_leader.record_coordinator(coordinator_key, is_complaint, self.tick_count);
        if let Some(leader) = self.get_leader_index()
            && leader != own_index
            && slow_node_indexes.contains(&leader)
        {
            environment.send_message(leader, PeerMessage::SlowLeader(Some(coordinator_key)));
        }
    }

    pub fn handle_complaint(&mut self, peer: usize, coordinator_key: Option<PublicKey>) {
        match coordinator_key {
            Some(key) => self.slow_leader.record_coordinator(key, true, self.tick_count),
            None => self.slow_leader.record_follower_complaint(peer, self.tick_count),
        }
    }

    pub fn record_step_down(&mut self) {
        self.slow_leader.record_step_down(self.tick_count);
    }

    /// Counts the progress of a long message from or to `peer` as the heartbeat that it delays.
    /// Returns whether `peer` is this node's leader.
    pub fn record_transfer(&mut self, peer: usize) -> bool {
        self.record_contact(peer);
        let (raft, raft_id) = (&mut self.raw_node.raft, get_raft_id(peer));
        if let Some(progress) = raft.mut_prs().get_mut(raft_id) {
            progress.recent_active = true;
        }
        self.snapshot_ages.entry(raft_id).and_modify(|age| *age = 0);
        let is_leader = raft.leader_id == raft_id && !self.refused_peers.contains_key(&peer);
        if is_leader {
            raft.election_elapsed = 0;
        }
        is_leader
    }

    pub fn tick(&mut self, environment: &mut dyn Environment) {
        self.tick_count += 1;
        self.refused_peers.retain(|_, end_tick| *end_tick > self.tick_count);
        if self.round_trips.advance_to(self.tick_count) {
            let ping = PeerMessage::Ping { tick: self.tick_count };
            for peer in self.key_set.list_voters() {
                if peer != self.settings.node_index {
                    environment.send_message(peer, ping.clone());
                }
            }
        }
        self.check_reachability(environment);
        self.tick_raft();
        if let Some(sequencer) = self.get_sequencer() {
            sequencer.advance_time(environment.read_monotonic_clock());
            sequencer.tick();
        }
        self.snapshot_ages.values_mut().for_each(|age| *age += 1);
        for (raft_id, _) in
            self.snapshot_ages.extract_if(.., |_, age| *age >= SNAPSHOT_TIMEOUT_TICKS)
        {
            // The library ignores this report if the follower has acknowledged the snapshot.
            self.raw_node.report_snapshot(raft_id, SnapshotStatus::Failure);
        }
    }

    /// Shortens the wait for an election when the leader's connection closes. If the leader is
    /// alive, the other followers refuse the pre-vote.
    pub fn handle_disconnect(&mut self, peer: usize) {
        if self.get_leader_index() == Some(peer) {
            self.expire_leader_timeout();
        }
    }

    pub fn handle_raft_message(
        &mut self,
        peer: usize,
        message: RaftMessage,
    ) -> Result<(), IncarnationError> {
        let Some(message) = message.into_library() else { return Ok(()) };
        self.record_contact(peer);
        let raft = &self.raw_node.raft;
        if message.msg_type == MessageType::MsgHeartbeat
            && message.term >= raft.term
            && message.commit > raft.raft_log.last_index()
        {
            tracing::error!("the leader holds an acknowledgment for entries that this node lacks");
            return Err(IncarnationError::Recover(None));
        }
        match message.msg_type {
            MessageType::MsgAppend
            | MessageType::MsgHeartbeat
            | MessageType::MsgRequestPreVote
            | MessageType::MsgRequestVote
                if self.refused_peers.contains_key(&peer) => {}
            MessageType::MsgAppend => {
                self.appends.push_append(eraftpb::Message { from: get_raft_id(peer), ..message })
            }
            MessageType::MsgAppendResponse if !message.reject && message.term == raft.term => {
                self.finish_snapshot(peer, message.index);
                self.finish_empty_probe(peer, message.index);
                self.step(peer, message);
            }
            MessageType::MsgHeartbeatResponse => self.handle_heartbeat_response(peer, message),
            _ => self.step(peer, message),
        }
        Ok(())
    }

    /// Lets the acknowledgment of a snapshot, up to `index`, count as a successful probe. Otherwise
    /// the library probes afterwards, and repeats that append for each heartbeat that has queued
    /// behind the snapshot.
    fn finish_snapshot(&mut self, peer: usize, index: u64) {
        if let Some(progress) = self.raw_node.raft.mut_prs().get_mut(get_raft_id(peer))
            && progress.state == ProgressState::Snapshot
            && index >= progress.pending_snapshot
        {
            progress.become_probe();
        }
    }

    /// The library repeats an unanswered probe for each heartbeat response. On a slow link, the copies
    /// would queue behind the first, so they go without its entries.
    fn handle_heartbeat_response(&mut self, peer: usize, response: eraftpb::Message) {
        let message_count = self.raw_node.raft.msgs.len();
        self.step(peer, response);
        let raft = &mut self.raw_node.raft;
        let progress = raft.prs().get(get_raft_id(peer));
        if progress.is_some_and(|progress| progress.state == ProgressState::Probe) {
            raft.msgs[message_count..].iter_mut().for_each(eraftpb::Message::clear_entries);
        }
    }

    /// The library ignores the acknowledgment of a probe without entries if `index` had matched before.
    fn finish_empty_probe(&mut self, peer: usize, index: u64) {
        if let Some(progress) = self.raw_node.raft.mut_prs().get_mut(get_raft_id(peer))
            && progress.state == ProgressState::Probe
            && (index, index.saturating_add(1)) == (progress.matched, progress.next_idx)
        {
            progress.become_replicate();
        }
    }

    pub fn handle_snapshot(&mut self, peer: usize, term: u64, snapshot: Snapshot, store: &Store) {
        let (raft, last_id) = (&self.raw_node.raft, snapshot.last_id);
        if self.refused_peers.contains_key(&peer) || term < raft.term.max(1) || last_id.term == 0 {
            return;
        }
        let mut message = eraftpb::Message { term, ..Default::default() };
        if last_id.index < raft.raft_log.committed
            || raft.raft_log.match_term(last_id.index, last_id.term)
        {
            // The log covers the snapshot. An empty append has the same effect and response.
            message.msg_type = MessageType::MsgAppend;
            (message.index, message.log_term) = (last_id.index, last_id.term);
            message.commit = last_id.index;
        } else {
            let conf_state = match verify_snapshot(&store.machine.state, &snapshot) {
                Ok(state) => build_conf_state(&state.catalog().key_set().body),
                Err(error) => return self.refuse_peer(peer, &error),
            };
            message.msg_type = MessageType::MsgSnapshot;
            message.set_snapshot(snapshot.into_library(conf_state));
        }
        self.step(peer, message);
    }

    pub fn handle_signature(
        &mut self,
        peer: usize,
        size: u64,
        signature: Signature,
        store: &mut Store,
        environment: &mut dyn Environment,
    ) {
        self.unsigned_seals.add_signature(peer, size, signature);
        self.distribute_checkpoint(store, environment);
    }

    pub fn handle_checkpoint(
        &mut self,
        size: u64,
        root: Hash,
        signatures: Vec<NodeSignature>,
        store: &mut Store,
        environment: &mut dyn Environment,
    ) -> Result<(), IncarnationError> {
        if let Some(log) = self
            .unsigned_seals
            .take_with_signatures(size, root, signatures)
            .map_err(IncarnationError::Halt)?
        {
            self.publish_checkpoint(log, store, environment);
        }
        Ok(())
    }

    /// Proposes the batches that are due, and does all disk writes and sends that Raft asks for.
    pub fn flush(
        &mut self,
        store: &mut Store,
        environment: &mut dyn Environment,
    ) -> Result<(), IncarnationError> {
        self.propose_batches(store, environment);
        self.step_appends(store, environment);
        while self.raw_node.has_ready() {
            self.process_ready(store, environment)?;
            self.propose_batches(store, environment);
            self.step_appends(store, environment);
        }
        self.trim_log(store);
        Ok(store.compact_if_due(&mut self.raw_node.mut_store().log)?)
    }

    /// Keeps the entries that follow a sent snapshot until its follower has caught up. Otherwise a
    /// transfer that outlasts the retained writes would be followed by another, without end.
    fn trim_log(&mut self, store: &mut Store) {
        let raft = &self.raw_node.raft;
        self.catch_ups.retain(|&raft_id, catch_up| {
            let matched_index = raft.prs().get(raft_id).map_or(0, |progress| progress.matched);
            catch_up.held_index = catch_up.held_index.max(matched_index);
            catch_up.has_snapshot |= matched_index == catch_up.held_index;
            raft.state == StateRole::Leader
                && self.tick_count < catch_up.contact_tick + CATCH_UP_TIMEOUT_TICKS
        });
        let held_indexes = self.catch_ups.values().map(|catch_up| catch_up.held_index);
        let max_index = held_indexes.min().unwrap_or(u64::MAX);
        if let Some(index) = store.trim_log_if_due(&mut self.raw_node.mut_store().log, max_index) {
            self.catch_ups
                .retain(|_, catch_up| !catch_up.has_snapshot || catch_up.held_index < index);
        }
    }

    fn record_contact(&mut self, peer: usize) {
        if let Some(catch_up) = self.catch_ups.get_mut(&get_raft_id(peer)) {
            catch_up.contact_tick = self.tick_count;
        }
    }

    /// Steps Raft with each append whose verification has succeeded.
    fn step_appends(&mut self, store: &Store, environment: &mut dyn Environment) {
        while let Some((append, result)) =
            self.appends.pop_append(&self.raw_node.raft, &store.machine, environment)
        {
            let peer = append.from as usize - 1;
            match result {
                Ok(()) => self.step(peer, append),
                Err(error) => self.refuse_peer(peer, &error),
            }
        }
    }

    /// Without the heartbeats of `peer`, this node takes part in electing another leader.
    fn refuse_peer(&mut self, peer: usize, error: &VerificationError) {
        tracing::error!("node {peer} is refused as the leader, and may be compromised: {error}");
        self.refused_peers.insert(peer, self.tick_count + REFUSAL_PERIOD_TICKS);
    }

    /// A follower reports the clients that it has redirected, and a leader acts on such reports
    /// and on complaints of slowness.
    fn check_reachability(&mut self, environment: &mut dyn Environment) {
        let client_keys = std::mem::take(&mut self.reachability.unreported_clients);
        if self.get_sequencer().is_some() {
            if !self.raw_node.raft.promotable() {
                tracing::info!("stepping down, because this node no longer votes");
            } else if self.reachability.check_cut_off(self.tick_count) {
                tracing::warn!("stepping down, because clients reach only the other nodes");
            } else if self.slow_leader.check_step_down(self.key_set.keys.len(), self.tick_count) {
                tracing::warn!("stepping down, because the other nodes answer much faster");
                self.record_step_down();
                self.settings.broadcast_message(
                    &self.key_set,
                    environment,
                    &PeerMessage::SlowLeaderSteppedDown,
                );
            } else {
                return;
            }
            let raft = &mut self.raw_node.raft;
            raft.become_follower(raft.term, raft::INVALID_ID);
            self.defer_campaigns();
        } else if let Some(leader) = self.get_leader_index().filter(|_| !client_keys.is_empty()) {
            environment.send_message(leader, PeerMessage::Redirects(client_keys));
        }
    }

    /// The library's timeouts are fixed, so this lengthens them by holding its election timer.
    fn tick_raft(&mut self) {
        let factor = self.round_trips.get_timeout_factor(self.key_set.quorum_size());
        let voters = self.key_set.list_voters();
        if self.get_leader_index().is_some_and(|leader| !voters.contains(&leader)) {
            self.expire_leader_timeout();
        }
        let mut deferral_ticks =
            voters.range(..self.settings.node_index).count() * ELECTION_STAGGER_TICKS;
        if self.tick_count < self.deferral_end_tick {
            deferral_ticks += LEADER_TIMEOUT_TICKS + voters.len() * ELECTION_STAGGER_TICKS;
        }
        let mut is_held = !self.tick_count.is_multiple_of(factor);
        let raft = &mut self.raw_node.raft;
        // Those entries can change the voters.
        let has_unapplied_entries = raft.raft_log.applied < raft.raft_log.committed;
        let elapsed_ticks = &mut raft.election_elapsed;
        if *elapsed_ticks < LEADER_TIMEOUT_TICKS {
            self.deferred_tick_count = 0;
        } else if has_unapplied_entries {
            return;
        } else if !is_held && self.deferred_tick_count < deferral_ticks {
            self.deferred_tick_count += 1;
            is_held = true;
        }
        *elapsed_ticks = elapsed_ticks.saturating_sub(is_held.into());
        self.raw_node.tick();
    }

    fn expire_leader_timeout(&mut self) {
        let elapsed_ticks = &mut self.raw_node.raft.election_elapsed;
        *elapsed_ticks = LEADER_TIMEOUT_TICKS.max(*elapsed_ticks);
    }

    fn step(&mut self, peer: usize, mut message: eraftpb::Message) {
        (message.from, message.to) = (get_raft_id(peer), self.raw_node.raft.id);
        if let Err(error) = self.raw_node.step(message) {
            tracing::warn!(peer, %error, "Raft refused a message");
        }
    }

    fn propose_batches(&mut self, store: &Store, environment: &mut dyn Environment) {
        self.get_sequencer();
        let Some((_, sequencer)) = &mut self.leadership else { return };
        sequencer.advance_time(environment.read_monotonic_clock());
        // A leader that is about to step down must not remove itself.
        sequencer.replaceable_sequence =
            self.raw_node.raft.promotable().then_some(self.key_set.sequence);
        let raft_log = &self.raw_node.raft.raft_log;
        if !sequencer.is_started() {
            // `store` has yet to install this snapshot.
            if raft_log.unstable_snapshot().is_some() {
                return;
            }
            let first_index = store.machine.applied_id.index + 1;
            let entries = raft_log.entries(first_index, None, GetEntriesContext::empty(false));
            let entries = entries.expect("unapplied entries are not compacted");
            sequencer.start(&store.machine, entries.into_iter().map(RaftEntry::from));
        }
        for index in raft_log.last_index() + 1..=raft_log.committed + MAX_UNCOMMITTED_BATCH_COUNT {
            let timestamp_ms = environment.read_wall_clock_ms();
            let Some((batch, proposal)) = sequencer.take_batch(index, timestamp_ms) else { break };
            proposal.into_iter().for_each(|proposal| environment.publish_proposal(proposal));
            self.raw_node.propose(Vec::new(), batch.encode()).expect("a leader accepts proposals");
        }
    }

    fn process_ready(
        &mut self,
        store: &mut Store,
        environment: &mut dyn Environment,
    ) -> Result<(), IncarnationError> {
        let mut ready = self.raw_node.ready();
        // Only a leader has messages that may precede the sync, which then overlaps the followers'.
        self.send_messages(ready.take_messages(), store, environment);
        // These entries are already on the disk, so their signatures need not wait for the sync.
        let committed_entries = ready.take_committed_entries();
        let has_committed_entries = !committed_entries.is_empty();
        self.apply_entries(committed_entries, store, environment)?;

        let hard_state = self.raw_node.raft.hard_state().into();
        let entries: Vec<_> = ready.take_entries().into_iter().map(RaftEntry::from).collect();
        let has_snapshot = !ready.snapshot().is_empty();
        let log = &mut self.raw_node.mut_store().log;
        if has_snapshot {
            let snapshot = Snapshot::from(ready.snapshot());
            store.install_snapshot(&snapshot, log)?;
            *log = RaftLog::new(hard_state, snapshot.last_id);
        }
        assert!(log.update(hard_state, &entries), "Raft appends consecutive entries");
        if has_snapshot {
            store.rewrite_wal(log)?;
        } else if ready.must_sync() {
            store.append_entries(log, &entries)?;
        }
        let mut responses = ready.take_persisted_messages();
        responses
            .retain(|response| !(self.record_acknowledgment(response) && has_committed_entries));
        self.send_messages(responses, store, environment);

        let mut remainder = self.raw_node.advance_append(ready);
        self.raw_node.mut_store().log.hard_state = self.raw_node.raft.hard_state().into();
        self.send_messages(remainder.take_messages(), store, environment);
        self.apply_entries(remainder.take_committed_entries(), store, environment)?;
        self.raw_node.advance_apply();
        self.update_voters(store);
        Ok(())
    }

    /// Returns whether `response` repeats the previous acknowledgment. The leader needs no such
    /// response to an append that only advances the commit index. If the previous one was lost, a
    /// heartbeat causes an append that advances nothing.
    fn record_acknowledgment(&mut self, response: &eraftpb::Message) -> bool {
        let id = LogId { term: response.term, index: response.index };
        response.msg_type == MessageType::MsgAppendResponse
            && !response.reject
            && self.acknowledged_id.replace(id) == Some(id)
    }

    fn update_voters(&mut self, store: &Store) {
        let key_set = &store.machine.state.catalog().key_set().body;
        if *key_set != self.key_set {
            apply_key_set(&mut self.raw_node, key_set);
            self.key_set = key_set.clone();
        }
    }

    fn send_messages(
        &mut self,
        messages: Vec<eraftpb::Message>,
        store: &Store,
        environment: &mut dyn Environment,
    ) {
        for message in messages {
            let peer = message.to as usize - 1;
            if message.msg_type == MessageType::MsgSnapshot {
                self.snapshot_ages.insert(message.to, 0);
                let snapshot = store.signed_content.build_snapshot();
                self.catch_ups.entry(message.to).or_insert(CatchUp {
                    held_index: snapshot.last_id.index,
                    has_snapshot: false,
                    contact_tick: self.tick_count,
                });
                environment
                    .send_message(peer, PeerMessage::Snapshot { term: message.term, snapshot });
            } else if let Some(message) = RaftMessage::from_library(message) {
                environment.send_message(peer, PeerMessage::Raft(message));
            }
        }
    }

    fn apply_entries(
        &mut self,
        entries: Vec<eraftpb::Entry>,
        store: &mut Store,
        environment: &mut dyn Environment,
    ) -> Result<(), IncarnationError> {
        entries
            .into_iter()
            .try_for_each(|entry| self.apply_entry(&entry.into(), store, environment))
    }

    fn apply_entry(
        &mut self,
        entry: &RaftEntry,
        store: &mut Store,
        environment: &mut dyn Environment,
    ) -> Result<(), IncarnationError> {
        let Some(batch) = store.machine.apply_entry(entry)? else { return Ok(()) };
        self.applied_nonces.extend(batch.recovery_nonces);
        let size = batch.sealed_log.get_size();
        let signature = self.unsigned_seals.sign_seal(&self.settings, batch.sealed_log);
        if let Some(sequencer) = self.get_sequencer() {
            sequencer.record_results(entry.id.index, size, batch.results);
            // In a cluster of one node, the leader's own signature is a quorum.
            self.distribute_checkpoint(store, environment);
        } else if let Some(log) =
            self.unsigned_seals.take_early_checkpoint().map_err(IncarnationError::Halt)?
        {
            self.publish_checkpoint(log, store, environment);
        } else if let (Some(leader), Some(signature)) = (self.get_leader_index(), signature) {
            environment.send_message(leader, PeerMessage::Signature { size, signature });
        }
        Ok(())
    }

    /// Publishes the latest seal that has enough signatures, and sends it to all peers.
    fn distribute_checkpoint(&mut self, store: &mut Store, environment: &mut dyn Environment) {
        let Some(log) = self.unsigned_seals.take_signed(self.settings.min_signature_count) else {
            return;
        };
        let checkpoint = log.get_checkpoint();
        let (size, root, signatures) =
            (checkpoint.body.size, checkpoint.body.root, checkpoint.signatures.clone());
        // Coordinators follow the leader, so nothing waits for the peers' copies.
        self.publish_checkpoint(log, store, environment);
        self.settings.broadcast_message(
            &self.key_set,
            environment,
            &PeerMessage::Checkpoint { size, root, signatures },
        );
    }

    fn publish_checkpoint(
        &mut self,
        log: SealedLog,
        store: &mut Store,
        environment: &mut dyn Environment,
    ) {
        store.signed_content = (&log).into();
        self.has_new_checkpoint = true;
        let log = Arc::new(log);
        // A client that holds a receipt must find its checkpoint on this node.
        environment.publish_log(Some(log.clone()));
        if let Some(sequencer) = self.get_sequencer() {
            sequencer.advance_time(environment.read_monotonic_clock());
            sequencer.answer_writes(&log);
        }
    }
}
