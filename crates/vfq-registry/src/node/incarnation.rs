//! A node between one load of its disk and the next: first in recovery, then a replica.

use std::sync::Arc;

use vfq_core::sync::Nonce;

use super::block_transfer::{BlockTransfer, Scrubber, read_requested_blocks};
use super::message::{PeerMessage, RaftMessage};
use super::recovery::{
    Exemption, Recovery, RecoveryReport, RecoveryRequest, RecoveryTarget, ReportedPhase,
    get_generation,
};
use super::replica::{Replica, get_raft_id};
use super::store::{DiskCondition, Store};
use super::{Environment, HaltReason, NodeSettings, Peer, Stop, count_ticks};
use crate::state_machine::StateMachine;
use crate::storage::raft_log::{LogId, LogImage, RaftLog, Snapshot};

/// The time after which a recovering node asks for a log again.
const LOG_REQUEST_TIMEOUT_TICKS: u64 = count_ticks(1_000);

pub(super) enum Phase {
    Recovering(Box<Recovery>),
    Active(Box<Replica>),
}

pub(super) struct Incarnation {
    pub phase: Phase,
    pub store: Store,
    nonce: Nonce,
    download: Option<Download>,
    block_transfer: BlockTransfer,
    scrubber: Scrubber,
    tick_count: u64,
    next_log_request_tick: u64,
}

/// A peer's snapshot that waits for its archive blocks. A node acknowledges a snapshot only when
/// it holds the whole history, so compaction never reduces the number of copies of an entry.
struct Download {
    machine: StateMachine,
    purpose: DownloadPurpose,
}

enum DownloadPurpose {
    Recovery { target: RecoveryTarget, log: RaftLog },
    CatchUp { leader: usize, term: u64, snapshot: Snapshot },
}

impl Incarnation {
    /// Loads the disk, and skips recovery if the restart mark proves it current.
    pub fn open(settings: Arc<NodeSettings>, nonce: Nonce) -> Result<Self, Stop> {
        let (mut store, log, condition) = Store::open(settings)?;
        Ok(match condition {
            DiskCondition::Current => {
                Self::new(Phase::Active(Box::new(Replica::start(&mut store, log)?)), store, nonce)
            }
            DiskCondition::Unproved { lost_id } => {
                Self::start_recovery(store, log, nonce, lost_id, None)
            }
        })
    }

    /// Discards all volatile state and enters recovery as a new incarnation.
    pub fn reenter_recovery(self, nonce: Nonce, exemption: Option<Exemption>) -> Self {
        let log = self.get_log().clone();
        Self::start_recovery(self.store, log, nonce, LogId::default(), exemption)
    }

    pub fn get_log(&self) -> &RaftLog {
        match &self.phase {
            Phase::Recovering(recovery) => &recovery.log,
            Phase::Active(replica) => replica.get_log(),
        }
    }

    pub fn tick(&mut self, environment: &mut dyn Environment) -> Result<(), Stop> {
        self.tick_count += 1;
        self.block_transfer.tick();
        self.scrubber.tick(&self.store.machine.archive);
        match &mut self.phase {
            Phase::Recovering(recovery) => {
                if let Some(request) = recovery.tick() {
                    self.store
                        .settings
                        .broadcast_message(environment, &PeerMessage::RecoveryRequest(request));
                }
            }
            Phase::Active(replica) => {
                replica.tick();
                self.store.tick(replica.get_log())?;
            }
        }
        Ok(())
    }

    pub fn handle_message(
        &mut self,
        peer: Peer,
        message: PeerMessage,
        environment: &mut dyn Environment,
    ) -> Result<(), Stop> {
        let generation = get_generation(self.get_log().hard_state.term);
        match (message, &mut self.phase) {
            (
                PeerMessage::Raft(RaftMessage { term, .. }) | PeerMessage::Snapshot { term, .. },
                Phase::Active(_),
            ) if get_generation(term) > generation => {
                return Err(Stop::Recover(None));
            }
            (PeerMessage::Raft(message), Phase::Active(replica)) => {
                replica.handle_raft_message(peer.index, message)?
            }
            (PeerMessage::Snapshot { term, snapshot }, Phase::Active(_))
                if get_generation(term) == generation =>
            {
                let purpose = DownloadPurpose::CatchUp {
                    leader: peer.index,
                    term,
                    snapshot: snapshot.clone(),
                };
                self.start_download(peer.index, &snapshot, purpose)?;
            }
            (PeerMessage::Signature { size, signature }, Phase::Active(replica)) => {
                replica.handle_signature(peer.index, size, signature, environment);
            }
            (PeerMessage::Checkpoint { size, root, signatures }, Phase::Active(replica))
                if replica.get_leader_index() == Some(peer.index) =>
            {
                replica.handle_checkpoint(size, root, signatures, environment)?;
            }
            (PeerMessage::RecoveryRequest(request), _) => {
                self.answer_recovery_request(peer, request, environment)?
            }
            (PeerMessage::RecoveryReport { nonce, round, report }, Phase::Recovering(recovery)) => {
                recovery.add_report(peer.index, nonce, round, report);
            }
            (PeerMessage::LogRequest { target, position }, _) => {
                let log = self.get_log();
                if log.get_last_id() >= target.last_id
                    && let Ok(is_contained) = self.store.contains_position(log, &position)
                {
                    let image = is_contained.then(|| self.store.build_image(log));
                    environment
                        .send_message(peer.index, PeerMessage::LogResponse { target, image });
                }
            }
            (PeerMessage::LogResponse { target, image }, Phase::Recovering(_))
                if target.nonce == self.nonce =>
            {
                self.receive_log(
                    peer.index,
                    target,
                    &image.ok_or(Stop::Halt(HaltReason::Diverged))?,
                )?;
            }
            (PeerMessage::BlockRequest { first, block_count, generation }, _) => {
                let response =
                    read_requested_blocks(&self.store.machine, first, block_count, generation);
                environment.send_message(peer.index, response);
            }
            (PeerMessage::BlockResponse { first, blocks }, _) => {
                self.block_transfer.store_blocks(&self.store.machine.archive, first, &blocks)?;
            }
            // In particular, a recovering node ignores Raft and therefore counts toward no quorum.
            _ => {}
        }
        Ok(())
    }

    pub fn flush(&mut self, environment: &mut dyn Environment) -> Result<(), Stop> {
        self.advance_recovery(environment)?;
        self.advance_download()?;
        let target = self.download.as_ref().map(|download| &download.machine);
        self.block_transfer.request_blocks(&self.store, target, environment);
        match &mut self.phase {
            Phase::Recovering(_) => Ok(()),
            Phase::Active(replica) => replica.flush(&mut self.store, environment),
        }
    }

    fn new(phase: Phase, store: Store, nonce: Nonce) -> Self {
        Self {
            phase,
            store,
            nonce,
            download: None,
            block_transfer: BlockTransfer::default(),
            scrubber: Scrubber::default(),
            tick_count: 0,
            next_log_request_tick: 0,
        }
    }

    fn start_recovery(
        store: Store,
        log: RaftLog,
        nonce: Nonce,
        lost_id: LogId,
        exemption: Option<Exemption>,
    ) -> Self {
        tracing::info!(tree_size = store.machine.state.tree_size(), "entering recovery");
        let NodeSettings { node_index, key_set, .. } = &*store.settings;
        let recovery = Recovery::new(*node_index, &key_set.body, nonce, log, lost_id, exemption);
        Self::new(Phase::Recovering(Box::new(recovery)), store, nonce)
    }

    fn answer_recovery_request(
        &mut self,
        peer: Peer,
        request: RecoveryRequest,
        environment: &mut dyn Environment,
    ) -> Result<(), Stop> {
        let RecoveryRequest { nonce, round, exemption } = request;
        let report = match &mut self.phase {
            Phase::Recovering(recovery) => recovery.get_report(),
            Phase::Active(replica) => {
                // A replacement's nonce must follow the entry that installs its key. Then the
                // majority that commits the nonce has also stopped listening to the old key.
                let key_set = &self.store.machine.state.catalog().key_set().body;
                if key_set.find_key(&peer.key).is_some()
                    && let Some(sequencer) = replica.get_sequencer()
                {
                    sequencer.add_recovery_nonce(peer.index, nonce);
                }
                RecoveryReport {
                    incarnation: self.nonce,
                    term: replica.get_log().hard_state.term,
                    last_id: replica.get_log().get_last_id(),
                    phase: ReportedPhase::Active {
                        has_applied_nonce: replica.has_applied_nonce(peer.index, nonce),
                    },
                }
            }
        };
        if exemption
            .as_ref()
            .is_some_and(|exemption| exemption.generation > get_generation(report.term))
        {
            return Err(Stop::Recover(exemption));
        }
        environment.send_message(peer.index, PeerMessage::RecoveryReport { nonce, round, report });
        Ok(())
    }

    fn advance_recovery(&mut self, environment: &mut dyn Environment) -> Result<(), Stop> {
        if let Phase::Recovering(recovery) = &mut self.phase
            && self.download.is_none()
            && self.tick_count >= self.next_log_request_tick
            && let Some((source, target)) = recovery.find_target()
        {
            if source == self.store.settings.node_index {
                let log = recovery.log.clone();
                return self.leave_recovery(target, log);
            }
            environment.send_message(
                source,
                PeerMessage::LogRequest { target, position: self.store.get_position() },
            );
            self.next_log_request_tick = self.tick_count + LOG_REQUEST_TIMEOUT_TICKS;
        }
        Ok(())
    }

    fn receive_log(
        &mut self,
        source: usize,
        target: RecoveryTarget,
        image: &LogImage,
    ) -> Result<(), Stop> {
        match RaftLog::from_image(image) {
            Some(log) => self.start_download(
                source,
                &image.snapshot,
                DownloadPurpose::Recovery { target, log },
            ),
            None => Ok(()),
        }
    }

    fn start_download(
        &mut self,
        source: usize,
        snapshot: &Snapshot,
        purpose: DownloadPurpose,
    ) -> Result<(), Stop> {
        if self.download.is_none() {
            let machine =
                StateMachine::from_snapshot(snapshot, self.store.machine.archive.store.clone())?;
            self.download = Some(Download { machine, purpose });
            (self.block_transfer.peer, self.block_transfer.failure_count) = (source, 0);
        }
        Ok(())
    }

    /// Installs the download if its blocks are complete, and abandons it if no peer supplies them.
    fn advance_download(&mut self) -> Result<(), Stop> {
        if self.block_transfer.failure_count >= self.store.settings.get_node_count() {
            self.download = None;
        }
        let archive = &self.store.machine.archive;
        let is_complete = |download: &mut Download| {
            self.block_transfer.find_missing_block(archive, &download.machine.archive).is_none()
        };
        let Some(Download { machine, purpose }) = self.download.take_if(is_complete) else {
            return Ok(());
        };
        match (purpose, &mut self.phase) {
            (DownloadPurpose::Recovery { target, log }, Phase::Recovering(_)) => {
                self.store.machine = machine;
                self.leave_recovery(target, log)?;
            }
            (DownloadPurpose::CatchUp { leader, term, snapshot }, Phase::Active(replica)) => {
                replica.handle_snapshot(leader, term, snapshot);
            }
            _ => unreachable!("the phase does not change during a download"),
        }
        Ok(())
    }

    fn leave_recovery(&mut self, target: RecoveryTarget, mut log: RaftLog) -> Result<(), Stop> {
        log.hard_state.term = log.hard_state.term.max(target.term);
        // An earlier incarnation may have voted in this term. A vote for itself elects nobody,
        // because a campaign starts a new term.
        log.hard_state.vote = get_raft_id(self.store.settings.node_index);
        self.phase = Phase::Active(Box::new(Replica::start(&mut self.store, log)?));
        tracing::info!(tree_size = self.store.machine.state.tree_size(), "recovery finished");
        Ok(())
    }
}
