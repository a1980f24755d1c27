//! A node between one load of its disk and the next: first in recovery, then a replica.

use std::sync::Arc;

use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::sync::Nonce;

use super::block_transfer::{BlockTransfer, read_requested_blocks};
use super::message::{PeerMessage, RaftMessage};
use super::recovery::{
    Recovery, RecoveryReport, RecoveryRequest, RecoveryTarget, ReportedPhase, get_generation,
    is_stopped,
};
use super::replica::RaftReplica;
use super::scrubber::Scrubber;
use super::store::{DiskCondition, Store};
use super::verification::{verify_entries, verify_snapshot};
use super::voters::get_raft_id;
use super::{Environment, HaltReason, IncarnationError, NodeSettings, Peer, count_ticks};
use crate::storage::raft_log::{LogId, LogImage, RaftLog};

/// The time after which a recovering node asks for a log again.
const LOG_REQUEST_TIMEOUT_TICKS: u64 = count_ticks(1_000);

pub(super) enum Phase {
    Recovering(Box<Recovery>),
    Active(Box<RaftReplica>),
}

pub(super) struct Incarnation {
    pub phase: Phase,
    pub store: Store,
    nonce: Nonce,
    /// The peer that recovery last asked for its log.
    log_source: Option<usize>,
    pub block_transfer: BlockTransfer,
    scrubber: Scrubber,
    tick_count: u64,
    next_log_request_tick: u64,
}

impl Incarnation {
    /// Loads the disk, and skips recovery if the restart mark proves it current.
    pub fn open(settings: Arc<NodeSettings>, nonce: Nonce) -> Result<Self, IncarnationError> {
        let (mut store, log, condition) = Store::open(settings)?;
        Ok(match condition {
            DiskCondition::Current if is_stopped(&log) => {
                Self::start_recovery(store, log, nonce, LogId::default())
            }
            DiskCondition::Current => Self::new(
                Phase::Active(Box::new(RaftReplica::start(&mut store, log)?)),
                store,
                nonce,
            ),
            DiskCondition::Unproved { lost_id } => Self::start_recovery(store, log, nonce, lost_id),
        })
    }

    /// Discards all volatile state and enters recovery as a new incarnation. `stored_log` is the
    /// log, if it has been replaced on the disk.
    pub fn reenter_recovery(self, nonce: Nonce, stored_log: Option<RaftLog>) -> Self {
        let log = stored_log.unwrap_or_else(|| self.get_log().clone());
        Self::start_recovery(self.store, log, nonce, LogId::default())
    }

    pub fn get_log(&self) -> &RaftLog {
        match &self.phase {
            Phase::Recovering(recovery) => &recovery.log,
            Phase::Active(replica) => replica.get_log(),
        }
    }

    /// Describes what a node without recent checkpoints is waiting for.
    pub fn describe_wait(&self) -> String {
        match (&self.phase, self.log_source) {
            (Phase::Recovering(_), Some(source)) => format!(
                "recovery waits for the log of node {source}; check the link to it, and restore \
                 any block file that it reports as damaged"
            ),
            (Phase::Recovering(_), None) => "recovery waits for the other nodes to commit its \
                 nonce, or to stop restarting; check their status"
                .to_owned(),
            (Phase::Active(replica), _) => match replica.get_leader_index() {
                None => "no leader is elected; a majority of nodes must be running, connected and \
                     out of recovery"
                    .to_owned(),
                Some(leader) => format!(
                    "node {leader} leads, but this node lags, or too few nodes sign with a key of \
                     key set {}",
                    self.store.machine.state.catalog().key_set().body.sequence
                ),
            },
        }
    }

    pub fn tick(&mut self, environment: &mut dyn Environment) -> Result<(), IncarnationError> {
        self.tick_count += 1;
        self.block_transfer.tick();
        self.scrubber.tick(&self.store.machine.archive)?;
        match &mut self.phase {
            Phase::Recovering(recovery) => {
                if let Some(request) = recovery.tick() {
                    let message = PeerMessage::RecoveryRequest(request);
                    self.store.settings.broadcast_message(&recovery.key_set, environment, &message);
                }
            }
            Phase::Active(replica) => {
                replica.tick(environment);
                self.store.tick(replica.get_log())?;
            }
        }
        Ok(())
    }

    /// `key_set` is the latest that the node knows.
    pub fn handle_message(
        &mut self,
        peer: Peer,
        message: PeerMessage,
        key_set: &RegistryKeySet,
        environment: &mut dyn Environment,
    ) -> Result<(), IncarnationError> {
        let generation = get_generation(self.get_log().hard_state.term);
        match (message, &mut self.phase) {
            (
                PeerMessage::Raft(RaftMessage { term, .. }) | PeerMessage::Snapshot { term, .. },
                Phase::Active(_),
            ) if get_generation(term) > generation => {
                return Err(IncarnationError::Recover(None));
            }
            (PeerMessage::Raft(message), Phase::Active(replica)) => {
                replica.handle_raft_message(peer.index, message)?
            }
            (PeerMessage::Snapshot { term, snapshot }, Phase::Active(replica))
                if get_generation(term) == generation =>
            {
                replica.handle_snapshot(peer.index, term, snapshot, &self.store);
            }
            (PeerMessage::Signature { size, signature }, Phase::Active(replica)) => {
                replica.handle_signature(peer.index, size, signature, &mut self.store, environment);
            }
            (PeerMessage::Checkpoint { size, root, signatures }, Phase::Active(replica))
                if replica.get_leader_index() == Some(peer.index) =>
            {
                replica.handle_checkpoint(size, root, signatures, &mut self.store, environment)?;
            }
            (PeerMessage::Ping { tick }, Phase::Active(_)) => {
                environment.send_message(peer.index, PeerMessage::Pong { tick });
            }
            (PeerMessage::Pong { tick }, Phase::Active(replica)) => {
                replica.handle_pong(peer.index, tick, environment);
            }
            (PeerMessage::PartialMessage, Phase::Active(replica)) => {
                let is_from_leader = replica.record_transfer(peer.index);
                if is_from_leader {
                    environment.send_message(peer.index, PeerMessage::PartialMessageAck);
                }
            }
            (PeerMessage::PartialMessageAck, Phase::Active(replica)) => {
                replica.record_transfer(peer.index);
            }
            (PeerMessage::Redirects(client_keys), Phase::Active(replica)) => {
                replica.handle_redirects(client_keys);
            }
            (PeerMessage::SlowLeader(coordinator_key), Phase::Active(replica)) => {
                replica.handle_complaint(peer.index, coordinator_key);
            }
            (PeerMessage::SlowLeaderSteppedDown, Phase::Active(replica)) => {
                replica.record_step_down();
            }
            (PeerMessage::RecoveryRequest(request), _) => {
                self.answer_recovery_request(peer, request, key_set, environment)
            }
            (PeerMessage::RecoveryReport { nonce, round, report }, Phase::Recovering(recovery)) => {
                recovery.add_report(peer.index, nonce, round, report);
            }
            (PeerMessage::LogRequest { target, position }, _) => {
                let log = self.get_log();
                if log.get_last_id() >= target.last_id {
                    let is_contained = self.store.contains_position(log, &position);
                    let image = is_contained.then(|| self.store.build_image(log, &position));
                    environment
                        .send_message(peer.index, PeerMessage::LogResponse { target, image });
                }
            }
            (PeerMessage::LogResponse { target, image }, Phase::Recovering(_))
                if target.nonce == self.nonce =>
            {
                let image = image.ok_or(IncarnationError::Halt(HaltReason::Diverged))?;
                self.adopt_image(peer.index, target, &image)?;
            }
            (PeerMessage::BlockRequest { first, block_count, generation }, _) => {
                let response =
                    read_requested_blocks(&self.store.machine, first, block_count, generation);
                environment.send_message(peer.index, response);
            }
            (PeerMessage::BlockResponse { first, blocks }, _) => {
                self.block_transfer.store_blocks(&self.store.machine.archive, first, &blocks)?;
            }
            (PeerMessage::BlockUnavailable { first, next_index, is_cold, unconfirmed_tile }, _) => {
                let (archive, tile) = (&self.store.machine.archive, unconfirmed_tile.as_deref());
                let lacking_peer = (!is_cold).then_some(peer.index);
                self.block_transfer.handle_unavailable(
                    archive,
                    first,
                    next_index,
                    lacking_peer,
                    tile,
                )?;
            }
            // In particular, a recovering node ignores Raft and therefore counts toward no quorum.
            _ => {}
        }
        Ok(())
    }

    pub fn flush(&mut self, environment: &mut dyn Environment) -> Result<(), IncarnationError> {
        self.advance_recovery(environment)?;
        self.block_transfer.flush(&self.store, environment)?;
        match &mut self.phase {
            Phase::Recovering(_) => Ok(()),
            Phase::Active(replica) => {
                let get_index = |store: &Store| store.machine.state.catalog().key_set_index();
                let key_set_index = get_index(&self.store);
                replica.flush(&mut self.store, environment)?;
                // Otherwise only the next entry stores the commit of a key set, and after a power
                // loss before it, recovery would wait for a removed node.
                if get_index(&self.store) != key_set_index {
                    self.store.append_entries(replica.get_log(), &[])?;
                }
                Ok(())
            }
        }
    }

    fn new(phase: Phase, store: Store, nonce: Nonce) -> Self {
        Self {
            phase,
            store,
            nonce,
            log_source: None,
            block_transfer: BlockTransfer::default(),
            scrubber: Scrubber::default(),
            tick_count: 0,
            next_log_request_tick: 0,
        }
    }

    fn start_recovery(store: Store, log: RaftLog, nonce: Nonce, lost_id: LogId) -> Self {
        tracing::info!(tree_size = store.machine.state.tree_size(), "entering recovery");
        let NodeSettings { node_index, key_set, .. } = &*store.settings;
        let log_end = store.machine.compute_log_end(&log);
        let recovery = Recovery::new(
            *node_index,
            &key_set.body,
            nonce,
            (log, log_end),
            lost_id,
            store.machine.state.catalog().format_version(),
        );
        Self::new(Phase::Recovering(Box::new(recovery)), store, nonce)
    }

    fn answer_recovery_request(
        &mut self,
        peer: Peer,
        request: RecoveryRequest,
        known_set: &RegistryKeySet,
        environment: &mut dyn Environment,
    ) {
        let RecoveryRequest { nonce, round } = request;
        let key_set_sequence = known_set.sequence;
        let report = match &mut self.phase {
            Phase::Recovering(recovery) => {
                RecoveryReport { key_set_sequence, ..recovery.get_report() }
            }
            Phase::Active(replica) => {
                // A replacement's nonce must follow the entry that installs its key. Then the
                // majority that commits the nonce has also stopped listening to the old key.
                let key_set = &self.store.machine.state.catalog().key_set().body;
                if key_set.find_node(&peer.key).is_some()
                    && let Some(sequencer) = replica.get_sequencer()
                {
                    sequencer.add_recovery_nonce(peer.index, nonce);
                }
                RecoveryReport {
                    incarnation: self.nonce,
                    key_set_sequence,
                    term: replica.get_log().hard_state.term,
                    last_id: replica.get_log().get_last_id(),
                    phase: ReportedPhase::Active {
                        has_applied_nonce: replica.has_applied_nonce(peer.index, nonce),
                        has_latest_voters: key_set.list_voters() == known_set.list_voters(),
                    },
                    log_end: self.store.machine.compute_log_end(replica.get_log()),
                    copied_position: Default::default(),
                    needs_copies: super::recovery::needs_copies(
                        replica.get_log(),
                        self.store.machine.state.catalog().format_version(),
                    ),
                }
            }
        };
        environment.send_message(peer.index, PeerMessage::RecoveryReport { nonce, round, report });
    }

    fn advance_recovery(
        &mut self,
        environment: &mut dyn Environment,
    ) -> Result<(), IncarnationError> {
        if let Phase::Recovering(recovery) = &mut self.phase
            && self.tick_count >= self.next_log_request_tick
            && let Some((source, target)) = recovery.find_target()
        {
            if source == self.store.settings.node_index {
                let log = recovery.log.clone();
                return self.leave_recovery(target.term, log);
            }
            environment.send_message(
                source,
                PeerMessage::LogRequest {
                    target,
                    position: self.store.get_position(target.last_id),
                },
            );
            self.log_source = Some(source);
            self.next_log_request_tick = self.tick_count + LOG_REQUEST_TIMEOUT_TICKS;
        }
        Ok(())
    }

    /// Leaves recovery with the log of node `source`, unless that fails verification.
    fn adopt_image(
        &mut self,
        source: usize,
        target: RecoveryTarget,
        image: &LogImage,
    ) -> Result<(), IncarnationError> {
        let Some(mut log) = RaftLog::from_image(image) else { return Ok(()) };
        let (machine, own_log) = (&self.store.machine, self.get_log().clone());
        // Released programs stored snapshots without signatures, which this makes unnecessary.
        let last_id = image.snapshot.last_id;
        let extends_own_log =
            last_id.index >= machine.applied_id.index && own_log.contains_id(last_id);
        let result = if extends_own_log {
            let own_entries = own_log.iter_after(machine.applied_id.index).cloned();
            let shared = Vec::from_iter(own_entries.take_while(|entry| entry.id <= last_id));
            verify_entries(machine.state.clone(), &shared, &image.entries)
        } else {
            verify_snapshot(&machine.state, &image.snapshot)
                .and_then(|state| verify_entries(state, &[], &image.entries))
        };
        if let Err(error) = result {
            tracing::error!("the log of node {source} is refused, and may be forged: {error}");
            return Ok(());
        }
        if extends_own_log {
            log = own_log;
            log.truncate_after(last_id.index);
            assert!(log.update(image.hard_state, &image.entries), "the entries follow the log");
        } else {
            self.store.install_snapshot(&image.snapshot, &own_log)?;
        }
        self.block_transfer.fetchers[0].peer = Some(source);
        self.leave_recovery(target.term, log)
    }

    pub fn leave_recovery(
        &mut self,
        min_term: u64,
        mut log: RaftLog,
    ) -> Result<(), IncarnationError> {
        log.hard_state.term = log.hard_state.term.max(min_term);
        // An earlier incarnation may have voted in this term. A vote for itself elects nobody,
        // because a campaign starts a new term.
        log.hard_state.vote = get_raft_id(self.store.settings.node_index);
        self.phase = Phase::Active(Box::new(RaftReplica::start(&mut self.store, log)?));
        tracing::info!(tree_size = self.store.machine.state.tree_size(), "recovery finished");
        Ok(())
    }
}
