//! A real node on a disk in memory, for simulations in virtual time.
//!
//! It takes the place of `server`. It verifies no evidence in writes, since the proof of one row
//! transition would take longer than a whole simulation.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use vfq_core::encoding::encode;
use vfq_core::entry::Genesis;
use vfq_core::keys::{PublicKey, SecretKey, Signed};
use vfq_core::round::{Lane, hash_encoded_scan};
use vfq_core::sync::Nonce;
use vfq_protocol::rounds::RoundProposal;
use vfq_protocol::{Request, RequestError, Response};

use crate::NodeRole;
use crate::log_copy::CopyRequest;
use crate::node::message::PeerMessage;
use crate::node::sequencer::AuthenticatedWrite;
use crate::node::{Environment, Node, NodeSettings, TICK_INTERVAL};
use crate::rounds::{authenticate_request, authenticate_submission};
use crate::state_machine::SealedLog;
use crate::storage::memory_disk::MemoryDisk;

/// The wall clock at the virtual time 0.
pub const START_TIME_MS: u64 = 1_800_000_000_000;

thread_local! {
    /// Whether a [`VirtualNode`] is running on this thread.
    pub(crate) static SKIPS_EVIDENCE: Cell<bool> = const { Cell::new(false) };
}

/// A message between two nodes.
pub struct NodeMessage(Box<PeerMessage>);

/// An effect of a [`VirtualNode`].
pub enum NodeOutput {
    /// A message for the node with this index.
    Message(usize, NodeMessage),
    /// A round that the node proposes.
    Proposal(RoundProposal),
}

/// A node whose caller supplies the time and carries its messages.
pub struct VirtualNode {
    /// Whether it lets exclusive requests share a scan, as a dishonest leader could.
    pub ignores_exclusivity: bool,
    index: usize,
    key: SecretKey,
    genesis: Arc<Signed<Genesis>>,
    disks: [Arc<MemoryDisk>; 2],
    node: Option<Node>,
    next_tick: Duration,
    effects: Effects,
}

#[derive(Default)]
struct Effects {
    now: Duration,
    outputs: Vec<NodeOutput>,
    log: Option<Arc<SealedLog>>,
}

impl VirtualNode {
    /// Creates the stopped node with `index` in the key set of `genesis`.
    pub fn new(genesis: Arc<Signed<Genesis>>, index: usize, key: SecretKey) -> Self {
        let (disks, node, next_tick, effects) = Default::default();
        Self { ignores_exclusivity: false, index, key, genesis, disks, node, next_tick, effects }
    }

    /// Loads the disk, in place of any running process. `nonce` must be new.
    pub fn start_process(&mut self, now: Duration, nonce: Nonce) {
        let key_set = self.genesis.body.key_set.clone();
        let settings = NodeSettings {
            node_index: self.index,
            secret_key: self.key.clone(),
            genesis: self.genesis.clone(),
            min_signature_count: key_set.body.quorum_size(),
            key_set,
            compaction_size_bytes: 64 << 10,
            data_directory: self.disks[0].to_directory(),
            mark_directory: self.disks[1].to_directory(),
            mark_name: "mark".into(),
            usage_marker: None,
        };
        (self.effects, self.next_tick) = (Effects { now, ..Effects::default() }, now);
        self.node = Some(Node::open(settings, nonce, &mut self.effects));
    }

    /// Returns whether the node believes that it leads.
    pub fn is_leader(&self) -> bool {
        self.node.as_ref().is_some_and(|node| node.get_status().role == NodeRole::Leader)
    }

    /// Returns the size of the checkpoint that the node serves.
    pub fn get_checkpoint_size(&self) -> Option<u64> {
        self.effects.log.as_ref().map(|log| log.get_size())
    }

    /// Returns what a coordinator's feed sends after the checkpoint of `known_size`.
    pub fn read_feed(&self, known_size: u64) -> Vec<Response> {
        let log = self.effects.log.as_ref().filter(|log| log.get_size() > known_size);
        log.and_then(|log| log.read_feed(known_size, true).ok()).unwrap_or_default()
    }

    /// Handles a message from the node with `sender_key`.
    pub fn handle_message(&mut self, now: Duration, sender_key: PublicKey, message: NodeMessage) {
        self.step_node(now, |node, effects| node.handle_message(sender_key, *message.0, effects));
    }

    /// Handles the end of the connection to the node with `peer_key`.
    pub fn handle_disconnect(&mut self, now: Duration, peer_key: PublicKey) {
        self.step_node(now, |node, _| node.handle_disconnect(peer_key));
    }

    /// Handles `QueueScans`, `SubmitBlocks` or `Submit`, which gets no receipt. Few rows make no
    /// scan costly, so the leader sends a quarter of all scans to the slow lane.
    pub fn handle_request(
        &mut self,
        now: Duration,
        client_key: PublicKey,
        request: Request,
    ) -> Result<Response, RequestError> {
        let (ignores_exclusivity, keys) = (self.ignores_exclusivity, self.genesis.clone());
        self.step_node(now, |node, effects| {
            let status = node.get_status();
            if status.role != NodeRole::Leader {
                let get_key = |index: usize| keys.body.key_set.body.keys[index].public_key;
                return Err(RequestError::NotLeader { leader: status.leader_index.map(get_key) });
            }
            let log = effects.log.clone();
            let log = log.ok_or_else(|| RequestError::Unavailable("no checkpoint".into()))?;
            match request {
                Request::QueueScans(request) => {
                    let mut request = authenticate_request(&log.sealed.state, request)
                        .map_err(RequestError::Rejected)?;
                    request.is_exclusive &= !ignores_exclusivity;
                    for scan in &mut request.scans {
                        if hash_encoded_scan(&scan.scan).0[0] < 64 {
                            scan.lane = Lane::Slow;
                        }
                    }
                    node.submit_round_request(request, effects).map(Response::Admission)
                }
                Request::SubmitBlocks(entry) => {
                    authenticate_submission(&log.sealed.state, client_key, &entry)?;
                    node.submit_blocks(entry, effects).map(|()| Response::Done)
                }
                Request::Submit(write) => {
                    let (encoded_write, reply) = (encode(&write).into(), oneshot::channel().0);
                    node.submit_write(AuthenticatedWrite { encoded_write, reply });
                    Ok(Response::Done)
                }
                _ => Err(RequestError::Forbidden),
            }
        })
    }

    /// Ticks if that is due, and flushes. Returns the effects, and when to call this again.
    pub fn flush_node(&mut self, now: Duration) -> (Vec<NodeOutput>, Duration) {
        let is_tick_due = now >= self.next_tick;
        if is_tick_due {
            self.next_tick = now + TICK_INTERVAL;
        }
        let deadline = self.step_node(now, |node, effects| {
            if is_tick_due {
                node.tick(effects);
            }
            // A new cluster starts once the coordinators have reported that they hold no copy.
            if is_tick_due && effects.log.is_none() {
                for key in node.list_coordinator_keys() {
                    let (checkpoint, slow_node_indexes) = Default::default();
                    let report = CopyRequest::Report {
                        copy_end: (0, 0),
                        checkpoint,
                        is_copy_stated: true,
                        is_copy_complete: true,
                        slow_node_indexes,
                    };
                    let _ = node.handle_copy_request(key, report, effects);
                }
            }
            node.flush(effects);
            node.get_deadline()
        });
        let deadline = deadline.map_or(self.next_tick, |deadline| deadline.min(self.next_tick));
        (std::mem::take(&mut self.effects.outputs), deadline)
    }

    fn step_node<T>(
        &mut self,
        now: Duration,
        step: impl FnOnce(&mut Node, &mut Effects) -> T,
    ) -> T {
        self.effects.now = now;
        SKIPS_EVIDENCE.set(true);
        let result = step(self.node.as_mut().expect("the node has started"), &mut self.effects);
        SKIPS_EVIDENCE.set(false);
        result
    }
}

impl Environment for Effects {
    fn send_message(&mut self, peer: usize, message: PeerMessage) {
        self.outputs.push(NodeOutput::Message(peer, NodeMessage(message.into())));
    }

    fn publish_log(&mut self, log: Option<Arc<SealedLog>>) {
        self.log = log;
    }

    fn publish_proposal(&mut self, proposal: RoundProposal) {
        self.outputs.push(NodeOutput::Proposal(proposal));
    }

    fn read_monotonic_clock(&self) -> Duration {
        self.now
    }

    fn read_wall_clock_ms(&self) -> u64 {
        START_TIME_MS + self.now.as_millis() as u64
    }
}
