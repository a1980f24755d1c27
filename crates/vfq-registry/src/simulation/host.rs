//! One simulated machine: its disks, its clock and the node that may be running on it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::keys::{SecretKey, Signed};
use vfq_protocol::rounds::RoundProposal;

use crate::archive::block_id::BlockId;
use crate::archive::blocks::BlockStore;
use crate::node::message::PeerMessage;
use crate::node::{Environment, Node};
use crate::state_machine::SealedLog;
use crate::storage::mark::RestartMark;
use crate::storage::memory_disk::{Files, MemoryDisk};
use crate::storage::wal::load_wal;
use crate::{FaultHook, NodeRole, WriteFault};

pub(super) const MARK_NAME: &str = "mark";

pub(super) struct Host {
    pub key: SecretKey,
    pub key_set: Signed<RegistryKeySet>,
    pub disk: Arc<MemoryDisk>,
    pub mark_disk: Arc<MemoryDisk>,
    /// Holds the usage marker. With `None`, the node has no evidence of its earlier use.
    pub key_disk: Option<Arc<MemoryDisk>>,
    pub backup: Files,
    pub write_fault: Arc<DelayedFault>,
    pub clock_offset_ms: i64,
    pub paused_until_ms: u64,
    pub node: Option<Node>,
    pub latest_log: Option<Arc<SealedLog>>,
    /// The host has lost data, and has not been seen intact since.
    pub is_degraded: bool,
    pub is_removed: bool,
    /// The ticks since the node started or published a checkpoint.
    pub stalled_tick_count: u64,
}

/// The number of writes that still succeed, and the way in which all later ones fail.
#[derive(Default)]
pub(super) struct DelayedFault(pub Mutex<Option<(u32, WriteFault)>>);

/// Records the effects of one step of a node.
#[derive(Default)]
pub(super) struct Effects {
    pub wall_clock_ms: u64,
    pub now: Duration,
    pub proposals: Vec<RoundProposal>,
    pub messages: Vec<(usize, PeerMessage)>,
    pub published_logs: Vec<Option<Arc<SealedLog>>>,
    /// With `None`, a task runs at once.
    pub tasks: Option<Vec<Box<dyn FnOnce() + Send>>>,
}

impl Host {
    pub fn new(key: SecretKey, key_set: Signed<RegistryKeySet>) -> Self {
        Self {
            key,
            key_set,
            disk: Arc::default(),
            mark_disk: Arc::default(),
            key_disk: None,
            backup: Files::new(),
            write_fault: Arc::default(),
            clock_offset_ms: 0,
            paused_until_ms: 0,
            node: None,
            latest_log: None,
            is_degraded: false,
            is_removed: false,
            stalled_tick_count: 0,
        }
    }

    pub fn get_role(&self) -> Option<NodeRole> {
        self.node.as_ref().map(|node| node.get_status().role)
    }

    pub fn get_checkpoint_size(&self) -> Option<u64> {
        self.latest_log.as_ref().map(|log| log.get_size())
    }

    /// Returns whether the node serves, and its disk holds everything that it should.
    pub fn is_intact(&self) -> bool {
        let Some(archive) = self.latest_log.as_ref().map(|log| &log.archive) else {
            return false;
        };
        let head = &archive.head;
        // A separate store, so that these reads do not tell the node which blocks to repair.
        let store = BlockStore::new(self.disk.to_directory());
        let is_stream_intact = |stream| {
            (0..head.get_block_count(stream))
                .all(|index| store.read_block(BlockId { stream, index }).is_ok())
        };
        let mark = RestartMark::read(&self.mark_disk.to_directory(), MARK_NAME);
        mark.is_some_and(|mark| mark.matches_wal(&load_wal(&self.disk.to_directory()).unwrap()))
            && archive.get_missing_blocks().iter().next().is_none()
            && head.list_streams().all(is_stream_intact)
    }

    /// Makes the next start skip recovery, whatever the disk holds.
    pub fn forge_mark(&self) {
        RestartMark::from(&load_wal(&self.disk.to_directory()).unwrap().log)
            .write(&self.mark_disk.to_directory(), MARK_NAME)
            .unwrap();
    }
}

impl FaultHook for DelayedFault {
    fn get_write_fault(&self) -> Option<WriteFault> {
        let mut schedule = self.0.lock();
        match schedule.as_mut()? {
            (0, fault) => return Some(*fault),
            (remaining_count, _) => *remaining_count -= 1,
        }
        None
    }

    fn get_clock_offset_ms(&self) -> i64 {
        0
    }
}

impl Environment for Effects {
    fn send_message(&mut self, peer: usize, message: PeerMessage) {
        self.messages.push((peer, message));
    }

    fn publish_log(&mut self, log: Option<Arc<SealedLog>>) {
        self.published_logs.push(log);
    }

    fn run_task(&mut self, task: Box<dyn FnOnce() + Send>) {
        match &mut self.tasks {
            Some(tasks) => tasks.push(task),
            None => task(),
        }
    }

    fn publish_proposal(&mut self, proposal: RoundProposal) {
        self.proposals.push(proposal);
    }

    fn read_monotonic_clock(&self) -> Duration {
        self.now
    }

    fn read_wall_clock_ms(&self) -> u64 {
        self.wall_clock_ms
    }
}
