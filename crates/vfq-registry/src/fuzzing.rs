//! The entry points through which `vfq-fuzz` reaches private decoders.
//!
//! Peers are trusted to follow Raft, and the Raft library panics if they do not. So these checks end
//! where a message has been decoded and converted, and do not step a node with it.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use vfq_core::encoding::{decode, encode};
use vfq_core::entry::Genesis;
use vfq_core::keys::Signed;
use vfq_core::sync::Nonce;
use vfq_files::record_log::scan_bytes;
use vfq_replica::testing::{build_genesis, derive_key};
use vfq_verify::Trust;

use crate::archive::blocks::BlockStore;
use crate::log_copy::{CopyRequest, CopyResponse, History};
use crate::node::message::{PeerMessage, RaftMessage};
use crate::node::{Environment, Node, NodeSettings};
use crate::state_machine::{SealedLog, StateMachine};
use crate::storage::directory::{FRAMING, frame_record};
use crate::storage::memory_disk::MemoryDisk;
use crate::storage::raft_log::{RaftLog, Snapshot};
use crate::storage::wal::{WAL_FILE_NAME, load_wal};

/// Enough for a new cluster to recover, elect a leader and sign a checkpoint.
const TICK_COUNT: usize = 160;

/// What the nodes of a new cluster have sent and stored.
pub struct Recording {
    /// The encoded messages, one of each length.
    pub messages: Vec<Vec<u8>>,
    /// The payloads of one node's write-ahead log.
    pub wal_payloads: Vec<Vec<u8>>,
    /// The encoded responses of one node to the steward.
    pub copy_responses: Vec<Vec<u8>>,
}

#[derive(Default)]
struct Network {
    sender: usize,
    /// The sender, the recipient and the message.
    queue: VecDeque<(usize, usize, PeerMessage)>,
    latest_log: Option<Arc<SealedLog>>,
}

/// Runs a new cluster in memory.
pub fn record_cluster() -> Recording {
    let genesis = build_genesis(1);
    let (key_set, genesis) =
        (genesis.key_set.clone(), Arc::new(genesis.sign(&derive_key("steward", 0))));
    let (keys, mut network, mut messages) = (&key_set.body.keys, Network::default(), Vec::new());
    let disks = Vec::from_iter(keys.iter().map(|_| Arc::new(MemoryDisk::default())));
    let mut nodes = Vec::from_iter(disks.iter().enumerate().map(|(node_index, disk)| {
        let settings = NodeSettings {
            node_index,
            secret_key: derive_key("registry", node_index as u32),
            genesis: genesis.clone(),
            key_set: key_set.clone(),
            min_signature_count: key_set.body.quorum_size(),
            compaction_size_bytes: 1 << 20,
            data_directory: disk.to_directory(),
            mark_directory: disk.to_directory(),
            usage_marker: None,
            mark_name: "mark".to_owned(),
        };
        Node::open(settings, Nonce([node_index as u8; 32]), &mut network)
    }));
    for index in (0..nodes.len()).cycle().take(TICK_COUNT * nodes.len()) {
        network.sender = index;
        nodes[index].tick(&mut network);
        nodes[index].flush(&mut network);
        while let Some((sender, recipient, message)) = network.queue.pop_front() {
            messages.push(encode(&message));
            network.sender = recipient;
            nodes[recipient].handle_message(keys[sender].public_key, message, &mut network);
            nodes[recipient].flush(&mut network);
        }
    }
    messages.sort_by_key(Vec::len);
    messages.dedup_by_key(|message| message.len());
    let wal = &disks[0].copy_files()[WAL_FILE_NAME];
    let wal_payloads = scan_bytes(wal, FRAMING).map(|(_, payload)| payload.to_vec()).collect();
    let snapshot =
        CopyResponse::Snapshot(network.latest_log.as_deref().map(|log| Box::new(log.into())));
    let responses = [CopyRequest::PROBE, CopyRequest::ReadLog(1)].map(|request| {
        nodes[0].handle_copy_request(genesis.body.steward_key, request, &mut network).unwrap()
    });
    let copy_responses = responses.iter().chain([&snapshot]).map(encode).collect();
    Recording { messages, wal_payloads, copy_responses }
}

/// Decodes a message about a copy of the log, and verifies it as the steward does.
pub fn check_copy_message(input: &[u8]) -> Option<()> {
    static GENESIS: LazyLock<Signed<Genesis>> =
        LazyLock::new(|| build_genesis(1).sign(&derive_key("steward", 0)));
    let _ = CopyRequest::decode(input);
    match decode(input).ok()? {
        CopyResponse::Snapshot(Some(snapshot)) => {
            let body = &snapshot.get_checkpoint().body;
            // The signatures would hide every change of the checkpoint from this check.
            snapshot.head.matches_checkpoint(body).then_some(())?;
            snapshot
                .verify(&Trust::new(&GENESIS.body.origin, GENESIS.body.steward_key))
                .ok()
                .map(drop)
        }
        CopyResponse::Log(log) => History::from_node_log(&GENESIS, *log).ok().map(drop),
        _ => Some(()),
    }
}

/// Decodes a message between nodes, with the Raft message, snapshot or log inside it.
pub fn check_peer_message(input: &[u8]) -> Option<()> {
    match decode(input).ok()? {
        PeerMessage::Raft(message) => {
            let converted = RaftMessage::from_library(message.clone().into_library()?);
            assert_eq!(encode(&converted), encode(&Some(message)));
            Some(())
        }
        PeerMessage::Snapshot { snapshot, .. } => check_snapshot(&snapshot),
        PeerMessage::LogResponse { image: Some(image), .. } if !image.snapshot.data.is_empty() => {
            check_log(&RaftLog::from_image(&image)?, &image.snapshot)
        }
        _ => Some(()),
    }
}

/// Loads a write-ahead log whose records have `payloads` and valid checksums.
pub fn check_wal(payloads: &[&[u8]]) -> Option<()> {
    let disk = Arc::new(MemoryDisk::default());
    let bytes = payloads.iter().flat_map(|payload| frame_record(payload));
    disk.restore_files([(WAL_FILE_NAME.to_owned(), bytes.collect())].into());
    let contents = load_wal(&disk.to_directory()).ok()?;
    check_log(&contents.log, &contents.snapshot?).filter(|()| !contents.is_damaged)
}

/// The entries of an accepted log follow its snapshot without a gap, and reach its commit index.
fn check_log(log: &RaftLog, snapshot: &Snapshot) -> Option<()> {
    let last_index = log.iter_after(0).fold(snapshot.last_id.index, |previous_index, entry| {
        assert_eq!(entry.id.index - 1, previous_index);
        entry.id.index
    });
    assert!((snapshot.last_id.index..=last_index).contains(&log.hard_state.commit_index));
    check_snapshot(snapshot)
}

/// The state of an accepted snapshot survives the next snapshot.
fn check_snapshot(snapshot: &Snapshot) -> Option<()> {
    let blocks = Arc::new(BlockStore::new(Arc::new(MemoryDisk::default()).to_directory()));
    let machine = StateMachine::from_snapshot(snapshot, blocks.clone()).ok()?;
    let snapshot = machine.get_snapshot_content().build_snapshot();
    let restored = StateMachine::from_snapshot(&snapshot, blocks).unwrap();
    assert_eq!(restored.state.root(), machine.state.root());
    Some(())
}

impl Environment for Network {
    fn send_message(&mut self, peer: usize, message: PeerMessage) {
        self.queue.push_back((self.sender, peer, message));
    }

    fn publish_log(&mut self, log: Option<Arc<SealedLog>>) {
        self.latest_log = log;
    }

    fn publish_proposal(&mut self, _: vfq_protocol::rounds::RoundProposal) {}

    fn read_monotonic_clock(&self) -> std::time::Duration {
        std::time::Duration::ZERO
    }

    fn read_wall_clock_ms(&self) -> u64 {
        0
    }
}
