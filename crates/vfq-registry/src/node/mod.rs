//! A registry node as a deterministic state machine.
//!
//! [`Node`] holds consensus, recovery and signing. It has no socket, thread or clock: its driver
//! feeds it ticks and messages, and supplies a [`Directory`] and an [`Environment`]. The server and the
//! simulation therefore run the same code.

mod append_queue;
mod block_transfer;
mod incarnation;
pub(crate) mod message;
mod reachability;
pub(crate) mod recovery;
mod replica;
mod restoration;
mod round_trips;
mod scrubber;
pub(crate) mod sequencer;
mod signing;
pub(crate) mod slow_leader;
mod store;
pub(crate) mod verification;
mod voters;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::encoding::encode;
use vfq_core::entry::{Genesis, Write};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::keys::{PublicKey, SecretKey, Signed};
use vfq_core::round::ResultBlocks;
use vfq_core::sync::Nonce;
use vfq_protocol::RequestError;
use vfq_protocol::rounds::{Admission, RoundProposal};

use self::incarnation::{Incarnation, Phase};
use self::message::PeerMessage;
use self::replica::RaftReplica;
use self::sequencer::{AuthenticatedWrite, Sequencer};
use crate::key_set::check_key_set;
use crate::rounds::AuthenticatedRequest;
use crate::state_machine::SealedLog;
use crate::status::{NodeRole, NodeStatus};
use crate::storage::directory::Directory;
use crate::storage::raft_log::RaftLog;
use crate::storage::usage_marker::UsageMarker;

/// The interval at which the driver calls [`Node::tick`]. It must skip ticks that it misses, so
/// that a stall of this node does not look like the silence of its peers.
pub(crate) const TICK_INTERVAL: Duration = Duration::from_millis(50);

/// The wait after a storage error before the disk is loaded again.
const REOPEN_DELAY_TICKS: u64 = count_ticks(500);

/// A node that has had no checkpoint for this long reports a problem, whatever the cause.
pub(crate) const STALL_TIMEOUT_MS: u64 = 10_000;

const KEY_SET_BROADCAST_INTERVAL_TICKS: u64 = count_ticks(500);

/// The effects of a node, apart from its disks.
pub(crate) trait Environment {
    /// Sends `message` to node `peer` without blocking. The message may be lost.
    fn send_message(&mut self, peer: usize, message: PeerMessage);

    /// Sets the signed checkpoint that clients are served from. With `None` they get no answer.
    fn publish_log(&mut self, log: Option<Arc<SealedLog>>);

    /// Runs `task`, possibly on another thread. The driver flushes the node after it has ended.
    fn run_task(&mut self, task: Box<dyn FnOnce() + Send>) {
        task();
    }

    /// Tells coordinators of a round that this node proposes.
    fn publish_proposal(&mut self, proposal: RoundProposal);

    /// Returns the time since any fixed instant. Only the lengths of rounds and batches depend on it.
    fn read_monotonic_clock(&self) -> Duration;

    /// Only the timestamps of seals depend on this.
    fn read_wall_clock_ms(&self) -> u64;
}

pub(crate) struct NodeSettings {
    pub node_index: usize,
    pub secret_key: SecretKey,
    pub genesis: Arc<Signed<Genesis>>,
    /// A verified key set that has the public key of `secret_key` at `node_index`.
    pub key_set: Signed<RegistryKeySet>,
    /// Applies if it exceeds a majority of the voters.
    pub min_signature_count: usize,
    /// The growth of the write-ahead log that causes a compaction.
    pub compaction_size_bytes: usize,
    pub data_directory: Directory,
    pub mark_directory: Directory,
    pub mark_name: String,
    pub usage_marker: Option<UsageMarker>,
}

pub(crate) struct Node {
    settings: Arc<NodeSettings>,
    /// The latest key set that the steward is known to have signed. It authorizes peers.
    key_set: Signed<RegistryKeySet>,
    /// The nonce of the latest incarnation.
    nonce: Nonce,
    incarnation: Result<Incarnation, Outage>,
    tick_count: u64,
    /// The `tick_count` at the latest checkpoint of any incarnation.
    checkpoint_tick: u64,
    /// Whether storage has failed since the latest replica started.
    has_storage_failed: bool,
}

/// An authenticated sender.
#[derive(Clone, Copy)]
struct Peer {
    index: usize,
    key: PublicKey,
}

/// Why an incarnation ends.
enum IncarnationError {
    /// The outcome of a disk operation is unknown, so memory may differ from the disk.
    Storage(io::Error),
    /// With the log, if it has been replaced on the disk.
    Recover(Option<RaftLog>),
    Halt(HaltReason),
}

/// Why a node has no incarnation.
enum Outage {
    NotOpened,
    StorageFailed { error: io::Error, reopen_tick: u64 },
    Halted(HaltReason),
}

/// A condition that the node must not repair by itself.
#[derive(Debug, thiserror::Error)]
enum HaltReason {
    #[error("data_directory belongs to another network than genesis_file")]
    WrongNetwork,
    #[error("the steward has removed this node, or replaced its key")]
    Replaced,
    #[error(
        "this node's log has diverged from the cluster's; keep data_directory as evidence, and \
         restart the node on an empty one"
    )]
    Diverged,
}

impl Node {
    /// Loads the disk. `nonce_seed` must never have been used before, by any node.
    pub fn open(
        settings: NodeSettings,
        nonce_seed: Nonce,
        environment: &mut dyn Environment,
    ) -> Self {
        let mut node = Self {
            key_set: settings.key_set.clone(),
            settings: Arc::new(settings),
            nonce: nonce_seed,
            incarnation: Err(Outage::NotOpened),
            tick_count: 0,
            checkpoint_tick: 0,
            has_storage_failed: false,
        };
        node.open_incarnation(environment);
        node
    }

    pub fn get_key_set(&self) -> &Signed<RegistryKeySet> {
        &self.key_set
    }

    /// Returns the status without `checkpoint_size`, which the environment knows.
    pub fn get_status(&self) -> NodeStatus {
        let node_index = self.settings.node_index;
        let mut status = NodeStatus { node_index, ..NodeStatus::default() };
        (status.role, status.problem) = match &self.incarnation {
            Err(Outage::NotOpened) => (NodeRole::Recovering, None),
            Err(Outage::StorageFailed { error, .. }) => {
                (NodeRole::StorageFailed, Some(error.to_string()))
            }
            Err(Outage::Halted(reason)) => (NodeRole::NeedsOperator, Some(reason.to_string())),
            Ok(incarnation) => {
                status.term = incarnation.get_log().hard_state.term;
                let archive = &incarnation.store.machine.archive;
                let missing_blocks = archive.get_missing_blocks();
                let unreadable_blocks = archive.store.list_damaged_blocks().into_iter();
                status.damaged_block_count =
                    unreadable_blocks.filter(|&id| !missing_blocks.contains(id)).count();
                status.missing_block_count =
                    missing_blocks.iter().map(|(_, indexes)| indexes.end - indexes.start).sum();
                status.lacks_history = incarnation.block_transfer.lacks_history(archive);
                match &incarnation.phase {
                    Phase::Recovering(recovery) => match recovery.find_problem() {
                        Some(problem) => (NodeRole::NeedsOperator, Some(problem.to_string())),
                        None => (NodeRole::Recovering, None),
                    },
                    Phase::Active(replica) => {
                        status.leader_index = replica.get_leader_index();
                        let is_leader = status.leader_index == Some(node_index);
                        (if is_leader { NodeRole::Leader } else { NodeRole::Follower }, None)
                    }
                }
            }
        };
        if let Ok(incarnation) = &self.incarnation
            && self.tick_count - self.checkpoint_tick >= count_ticks(STALL_TIMEOUT_MS)
        {
            status.problem.get_or_insert_with(|| {
                format!(
                    "no checkpoint for over {STALL_TIMEOUT_MS} ms: {}",
                    incarnation.describe_wait()
                )
            });
        }
        status.is_voter = self.key_set.body.list_voters().contains(&node_index);
        let is_closed = self.key_set.body.epoch.is_closed && self.incarnation.is_ok();
        status.steward_action = status.problem.clone().filter(|_| is_closed);
        status
    }

    pub fn tick(&mut self, environment: &mut dyn Environment) {
        self.tick_count += 1;
        // The error may recur, and would then end each term that this node wins.
        if self.has_storage_failed
            && let Some(replica) = self.get_replica()
        {
            replica.defer_campaigns();
            self.has_storage_failed = false;
        }
        if self.tick_count % KEY_SET_BROADCAST_INTERVAL_TICKS == 1 {
            let message = PeerMessage::KeySet(self.key_set.clone());
            self.settings.broadcast_message(&self.key_set.body, environment, &message);
            self.propose_key_set();
        }
        match self.incarnation {
            Err(Outage::StorageFailed { reopen_tick, .. }) if self.tick_count >= reopen_tick => {
                self.open_incarnation(environment);
            }
            _ => self.run_incarnation(environment, Incarnation::tick),
        }
    }

    /// Handles a message from the holder of `sender_key`. Apart from a key set, which carries the
    /// steward's signature, it is ignored unless that key is in the current key set.
    pub fn handle_message(
        &mut self,
        sender_key: PublicKey,
        message: PeerMessage,
        environment: &mut dyn Environment,
    ) {
        if let PeerMessage::KeySet(key_set) = message {
            self.adopt_later_key_set(&key_set, environment);
        } else if let Some(peer) = self.find_peer(sender_key)
            && let Ok(incarnation) = &mut self.incarnation
            && let Err(stop) =
                incarnation.handle_message(peer, message, &self.key_set.body, environment)
        {
            self.stop_incarnation(stop, environment);
        }
    }

    pub fn handle_disconnect(&mut self, peer_key: PublicKey) {
        if let Some(peer) = self.find_peer(peer_key)
            && let Some(replica) = self.get_replica()
        {
            replica.handle_disconnect(peer.index);
        }
    }

    pub fn submit_write(&mut self, write: AuthenticatedWrite) {
        match self.get_sequencer() {
            Ok(sequencer) => sequencer.add_write(write),
            Err(error) => drop(write.reply.send(Err(error))),
        }
    }

    pub fn submit_nonce_root(
        &mut self,
        client_key: PublicKey,
        root: Hash,
    ) -> Result<(), RequestError> {
        if let Some(replica) = self.get_replica() {
            replica.record_client(client_key);
        }
        self.get_sequencer()?.add_nonce_root(client_key, root)
    }

    pub fn submit_round_request(
        &mut self,
        request: AuthenticatedRequest,
        environment: &dyn Environment,
    ) -> Result<Admission, RequestError> {
        let sequencer = self.get_sequencer()?;
        sequencer.advance_time(environment.read_monotonic_clock());
        sequencer.add_request(request)
    }

    /// Queues an `entry` that its coordinator has signed and sent.
    pub fn submit_blocks(
        &mut self,
        entry: Signed<ResultBlocks>,
        environment: &dyn Environment,
    ) -> Result<(), RequestError> {
        let sequencer = self.get_sequencer()?;
        sequencer.advance_time(environment.read_monotonic_clock());
        sequencer.add_entry(entry)
    }

    /// Returns the time on the monotonic clock at which the driver must flush the node again.
    pub fn get_deadline(&mut self) -> Option<Duration> {
        self.get_replica()?.get_sequencer()?.get_deadline()
    }

    /// Does the disk writes and sends that the calls since the last flush require.
    pub fn flush(&mut self, environment: &mut dyn Environment) {
        if self.key_set.body.epoch.is_closed && self.get_replica().is_some() {
            self.stop_incarnation(IncarnationError::Recover(None), environment);
        }
        if let Ok(Incarnation { phase: Phase::Recovering(recovery), .. }) = &mut self.incarnation {
            recovery.record_key_set(&self.key_set.body);
        }
        self.run_incarnation(environment, Incarnation::flush);
        if self.get_replica().is_some_and(|replica| std::mem::take(&mut replica.has_new_checkpoint))
        {
            self.checkpoint_tick = self.tick_count;
        }
        self.adopt_logged_key_set(environment);
    }

    fn open_incarnation(&mut self, environment: &mut dyn Environment) {
        match Incarnation::open(self.settings.clone(), self.derive_next_nonce()) {
            Ok(incarnation) => self.incarnation = Ok(incarnation),
            Err(stop) => self.stop_incarnation(stop, environment),
        }
        self.adopt_logged_key_set(environment);
    }

    fn run_incarnation(
        &mut self,
        environment: &mut dyn Environment,
        operation: impl FnOnce(&mut Incarnation, &mut dyn Environment) -> Result<(), IncarnationError>,
    ) {
        if let Ok(incarnation) = &mut self.incarnation
            && let Err(stop) = operation(incarnation, environment)
        {
            self.stop_incarnation(stop, environment);
        }
    }

    fn stop_incarnation(&mut self, stop: IncarnationError, environment: &mut dyn Environment) {
        environment.publish_log(None);
        self.has_storage_failed |= matches!(stop, IncarnationError::Storage(_));
        let previous = std::mem::replace(&mut self.incarnation, Err(Outage::NotOpened));
        self.incarnation = match stop {
            IncarnationError::Storage(error) => Err(Outage::StorageFailed {
                error,
                reopen_tick: self.tick_count + REOPEN_DELAY_TICKS,
            }),
            IncarnationError::Recover(stored_log) => previous.map(|incarnation| {
                incarnation.reenter_recovery(self.derive_next_nonce(), stored_log)
            }),
            IncarnationError::Halt(reason) => Err(Outage::Halted(reason)),
        };
    }

    fn derive_next_nonce(&mut self) -> Nonce {
        self.nonce = Nonce(hash_value("vfq/recovery-nonce/v1", &self.nonce).0);
        self.nonce
    }

    fn find_peer(&self, key: PublicKey) -> Option<Peer> {
        let index = usize::from(self.key_set.body.find_node(&key)?.index);
        (index != self.settings.node_index).then_some(Peer { index, key })
    }

    fn get_replica(&mut self) -> Option<&mut RaftReplica> {
        match &mut self.incarnation {
            Ok(Incarnation { phase: Phase::Active(replica), .. }) => Some(replica),
            _ => None,
        }
    }

    fn get_sequencer(&mut self) -> Result<&mut Sequencer, RequestError> {
        let leader_index = self.get_replica().and_then(|replica| replica.get_leader_index());
        let leader = (leader_index.filter(|&index| index != self.settings.node_index))
            .and_then(|index| Some(self.key_set.body.get_node(index)?.key.public_key));
        self.get_replica()
            .and_then(RaftReplica::get_sequencer)
            .ok_or(RequestError::NotLeader { leader })
    }

    fn get_logged_key_set(&self) -> Option<&Signed<RegistryKeySet>> {
        Some(self.incarnation.as_ref().ok()?.store.machine.state.catalog().key_set())
    }

    fn adopt_logged_key_set(&mut self, environment: &mut dyn Environment) {
        if let Some(logged) = self.get_logged_key_set()
            && !logged.body.is_replaced_by(&self.key_set.body)
            && *logged != self.key_set
        {
            self.adopt_key_set(logged.clone(), environment);
        }
    }

    /// Adopts `key_set`, from any sender, if the steward has signed it after the known one.
    fn adopt_later_key_set(
        &mut self,
        key_set: &Signed<RegistryKeySet>,
        environment: &mut dyn Environment,
    ) {
        // A set that is not logged may be an offline change, which follows an interrupted epoch.
        let is_abandoned = key_set.body.has_later_epoch(&self.key_set.body)
            && self.get_logged_key_set() == Some(&self.key_set);
        if (is_abandoned || key_set.body.supersedes(&self.key_set.body))
            && !self.restores_replaced_key(&key_set.body)
            && check_key_set(key_set, &self.settings.genesis.body).is_ok()
        {
            self.adopt_key_set(key_set.clone(), environment);
        }
    }

    /// Returns whether `key_set` has a key that the log has replaced. It is then of an abandoned
    /// history, whatever its numbers, unless a later key of the steward has signed it.
    fn restores_replaced_key(&self, key_set: &RegistryKeySet) -> bool {
        let Ok(incarnation) = &self.incarnation else { return false };
        let mut replaced_keys = incarnation.store.machine.state.get_replaced_keys().iter();
        self.key_set.body.continues_steward(key_set)
            && replaced_keys.any(|(key, _)| {
                key_set.find_node(key).is_some() && self.key_set.body.find_node(key).is_none()
            })
    }

    fn adopt_key_set(
        &mut self,
        key_set: Signed<RegistryKeySet>,
        environment: &mut dyn Environment,
    ) {
        self.key_set = key_set;
        let own_node = self.key_set.body.get_node(self.settings.node_index);
        if own_node.is_none_or(|node| node.key.public_key != self.settings.secret_key.public_key())
        {
            self.stop_incarnation(IncarnationError::Halt(HaltReason::Replaced), environment);
        }
    }

    /// As the leader, logs a key set that a replacement node has introduced.
    fn propose_key_set(&mut self) {
        if self
            .get_logged_key_set()
            .is_some_and(|logged| self.key_set.body.supersedes(&logged.body))
        {
            let encoded_write = encode(&Write::InstallKeySet(self.key_set.clone())).into();
            self.submit_write(AuthenticatedWrite { encoded_write, reply: oneshot::channel().0 });
        }
    }
}

impl NodeSettings {
    /// Returns the indexes of the other nodes of `key_set`.
    fn list_peers(&self, key_set: &RegistryKeySet) -> Vec<usize> {
        let indexes = key_set.list_nodes().into_iter().map(|node| node.index.into());
        indexes.filter(|&index| index != self.node_index).collect()
    }

    fn broadcast_message(
        &self,
        key_set: &RegistryKeySet,
        environment: &mut dyn Environment,
        message: &PeerMessage,
    ) {
        for peer in self.list_peers(key_set) {
            environment.send_message(peer, message.clone());
        }
    }
}

impl From<io::Error> for IncarnationError {
    fn from(error: io::Error) -> Self {
        Self::Storage(error)
    }
}

const fn count_ticks(duration_ms: u64) -> u64 {
    duration_ms / TICK_INTERVAL.as_millis() as u64
}
