//! The event loop that runs the hosts, the workload and the checker.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::sync::oneshot;
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::encoding::encode;
use vfq_core::entry::{Genesis, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::round::ResultBlocks;
use vfq_core::sync::Nonce;
use vfq_protocol::rounds::RoundProposal;
use vfq_replica::testing::{build_genesis, derive_key};

use super::checker::{Checker, Violation};
use super::host::{Effects, Host, MARK_NAME};
use super::network::{Event, Network};
use super::workload::Workload;
use crate::NodeRole;
use crate::log_copy::CopyRequest;
use crate::node::message::PeerMessage;
use crate::node::sequencer::AuthenticatedWrite;
use crate::node::{Node, NodeSettings, STALL_TIMEOUT_MS, TICK_INTERVAL};
use crate::storage::directory::Directory;
use crate::storage::fault::FaultyDisk;
use crate::storage::memory_disk::MemoryDisk;
use crate::storage::usage_marker::UsageMarker;

#[derive(Default)]
pub(super) struct RoundWorkload {
    pub proposals: Vec<RoundProposal>,
    pub submitted: Vec<Signed<ResultBlocks>>,
}

/// Service must resume within this time after the last fault.
const LIVENESS_TIMEOUT_MS: u64 = 10_000;

/// A node notices a checkpoint at its next flush, which the simulation delays at random.
const FLUSH_MARGIN_MS: u64 = 1_000;

const OWNER_COUNT: u32 = 3;
const WORKLOAD_INTERVAL_MS: u64 = 20;
const TICK_INTERVAL_MS: u64 = TICK_INTERVAL.as_millis() as u64;
const START_TIME_MS: u64 = 1_800_000_000_000;

pub(super) struct Cluster {
    pub rng: ChaCha8Rng,
    pub genesis: Arc<Signed<Genesis>>,
    pub hosts: Vec<Host>,
    pub network: Network,
    pub checker: Checker,
    /// `None` stops the writes.
    pub workload: Option<Workload>,
    pub round_workload: Option<RoundWorkload>,
    /// If false, every node starts with a mark that matches its disk.
    pub is_recovery_enabled: bool,
    /// Whether a verification takes time, so that other events overtake it.
    pub delays_tasks: bool,
    /// The coordinators that report a complete copy without entries at each tick of a node.
    pub coordinator_keys: Vec<PublicKey>,
    /// For the nodes that start from now on. `None` selects a small size at random.
    pub compaction_size_bytes: Option<usize>,
    pub event_counts: BTreeMap<&'static str, u64>,
    /// The key set of the latest change of members.
    pub changed_key_set: Option<Signed<RegistryKeySet>>,
    /// The lower number of voters, before and after that change.
    pub min_voter_count: usize,
    latest_receipt_index: u64,
}

impl Cluster {
    /// Starts a new cluster, and runs it until every node serves.
    pub fn start(seed: u64, node_count: usize) -> Result<Self, Violation> {
        Self::start_with_format_version(seed, node_count, FormatVersion::CURRENT)
    }

    pub fn start_with_format_version(
        seed: u64,
        node_count: usize,
        format_version: FormatVersion,
    ) -> Result<Self, Violation> {
        let steward_key = derive_key("steward", 0);
        let mut genesis = build_genesis(OWNER_COUNT);
        genesis.format_version = format_version;
        genesis.views.clear();
        genesis.key_set.body.keys.truncate(node_count);
        genesis.key_set =
            Signed::sign(genesis.key_set.body.clone(), genesis.network(), &steward_key);
        let keys = (0..node_count as u32).map(|index| derive_key("registry", index));
        let mut cluster = Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            hosts: keys.map(|key| Host::new(key, genesis.key_set.clone())).collect(),
            network: Network::default(),
            checker: Checker::new(&genesis),
            workload: Some(Workload::new(genesis.clone())),
            genesis: Arc::new(genesis.sign(&steward_key)),
            round_workload: None,
            is_recovery_enabled: true,
            delays_tasks: false,
            coordinator_keys: Vec::from_iter(
                (0..2).map(|index| derive_key("coordinator", index).public_key()),
            ),
            compaction_size_bytes: None,
            event_counts: BTreeMap::new(),
            changed_key_set: None,
            min_voter_count: node_count,
            latest_receipt_index: 0,
        };
        for index in 0..node_count {
            cluster.network.schedule_event(
                cluster.rng.random_range(0..TICK_INTERVAL_MS),
                index,
                Event::Tick,
            );
            cluster.start_node(index);
        }
        cluster.wait_for_service()?;
        Ok(cluster)
    }

    /// Does nothing if the node is running.
    pub fn start_node(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        if host.node.is_some() {
            return;
        }
        if !self.is_recovery_enabled {
            host.forge_mark();
        }
        let add_faults = |disk: &Arc<MemoryDisk>| {
            let faulty_disk = FaultyDisk { disk: disk.clone(), hook: host.write_fault.clone() };
            Directory { disk: Arc::new(faulty_disk), ..disk.to_directory() }
        };
        let settings = NodeSettings {
            node_index: index,
            secret_key: host.key.clone(),
            genesis: self.genesis.clone(),
            key_set: host.key_set.clone(),
            min_signature_count: 0,
            compaction_size_bytes: (self.compaction_size_bytes)
                .unwrap_or_else(|| 1 << self.rng.random_range(12..17)),
            data_directory: add_faults(&host.disk),
            mark_directory: add_faults(&host.mark_disk),
            usage_marker: (host.key_disk.as_ref().map(|disk| disk.to_directory()))
                .map(|Directory { disk, path }| UsageMarker { disk, path: path.join("used") }),
            mark_name: MARK_NAME.to_owned(),
        };
        host.stalled_tick_count = 0;
        host.node = Some(Node::open(settings, Nonce(self.rng.random()), &mut Effects::default()));
    }

    pub fn run_for(&mut self, duration_ms: u64) -> Result<(), Violation> {
        let end_ms = self.network.now_ms + duration_ms;
        while self.network.now_ms < end_ms {
            let deadline_ms = end_ms.min(self.network.now_ms + WORKLOAD_INTERVAL_MS);
            while let Some((index, event)) = self.network.pop_event(deadline_ms) {
                self.handle_event(index, event)?;
            }
            self.run_workload()?;
            self.run_round_workload()?;
        }
        Ok(())
    }

    /// Fails unless `is_reached` holds within the liveness timeout.
    pub fn wait_until(
        &mut self,
        expected: &'static str,
        is_reached: impl Fn(&Self) -> bool,
    ) -> Result<(), Violation> {
        let deadline_ms = self.network.now_ms + LIVENESS_TIMEOUT_MS;
        while !is_reached(self) {
            if self.network.now_ms >= deadline_ms {
                let statuses: Vec<_> = self
                    .hosts
                    .iter()
                    .map(|host| host.node.as_ref().map(Node::get_status))
                    .collect();
                return Err(Violation::NoProgress {
                    expected,
                    timeout_ms: LIVENESS_TIMEOUT_MS,
                    statuses: format!("{statuses:?}"),
                });
            }
            self.run_for(100)?;
        }
        Ok(())
    }

    /// Waits for the receipt of a new write, and until every running node serves it.
    pub fn wait_for_service(&mut self) -> Result<(), Violation> {
        let size = self.checker.get_latest_size();
        self.wait_until("service", |cluster| {
            let is_serving = |host: &Host| {
                host.node.is_none() || host.is_removed || host.get_checkpoint_size() > Some(size)
            };
            cluster.latest_receipt_index > size && cluster.hosts.iter().all(is_serving)
        })
    }

    /// Ends all faults, and checks liveness and the final logs.
    pub fn check_after_faults(&mut self) -> Result<(), Violation> {
        self.end_faults();
        self.wait_for_service()?;
        self.wait_until("repair", |cluster| {
            cluster.hosts.iter().all(|host| host.is_removed || host.is_intact())
        })?;
        let logs: Vec<_> = self
            .hosts
            .iter()
            .filter_map(|host| host.latest_log.as_deref().filter(|_| !host.is_removed))
            .collect();
        self.checker.check_final_logs(&self.genesis, &logs)
    }

    /// Returns the latest key set that the steward has signed.
    pub fn get_steward_key_set(&self) -> Signed<RegistryKeySet> {
        let key_sets = self.hosts.iter().map(|host| &host.key_set).chain(&self.changed_key_set);
        key_sets.max_by_key(|key_set| key_set.body.sequence).unwrap().clone()
    }

    pub fn is_key_set_logged(&self) -> bool {
        let key_set = self.get_steward_key_set();
        let mut logs = self.hosts.iter().flat_map(|host| &host.latest_log);
        logs.any(|log| log.get_checkpoint().key_set == key_set)
    }

    pub fn count_event(&mut self, event: &'static str) {
        *self.event_counts.entry(event).or_default() += 1;
    }

    /// Runs `operation` and a flush on a node, if it is running, and processes their effects.
    pub fn step_node(
        &mut self,
        index: usize,
        operation: impl FnOnce(&mut Node, &mut Effects),
    ) -> Result<(), Violation> {
        let host = &mut self.hosts[index];
        let Some(node) = host.node.as_mut().filter(|_| host.paused_until_ms <= self.network.now_ms)
        else {
            return Ok(());
        };
        let wall_clock_ms =
            (START_TIME_MS + self.network.now_ms).strict_add_signed(host.clock_offset_ms);
        let mut effects = Effects {
            wall_clock_ms,
            now: std::time::Duration::from_millis(self.network.now_ms),
            tasks: self.delays_tasks.then(Vec::new),
            ..Effects::default()
        };
        operation(node, &mut effects);
        // The server handles all queued inputs before it flushes.
        if self.rng.random_bool(0.8) {
            node.flush(&mut effects);
            let status = node.get_status();
            if status.role == NodeRole::Leader {
                self.checker.check_leader(status.term, index)?;
            }
            let is_stalled =
                host.stalled_tick_count * TICK_INTERVAL_MS > STALL_TIMEOUT_MS + FLUSH_MARGIN_MS;
            if is_stalled && effects.published_logs.is_empty() && status.problem.is_none() {
                return Err(Violation::UnreportedStall { node_index: index });
            }
        }
        for log in effects.published_logs {
            if let Some(log) = &log {
                let (previous_size, size) =
                    (host.get_checkpoint_size().unwrap_or(0), log.get_size());
                if size <= previous_size {
                    return Err(Violation::Regression { previous_size, size });
                }
                self.checker.check_checkpoint(log.get_checkpoint())?;
                host.stalled_tick_count = 0;
            }
            host.latest_log = log;
        }
        let key = host.key.public_key();
        if let Some(workload) = &mut self.round_workload {
            workload.proposals.append(&mut effects.proposals);
        }
        for task in effects.tasks.into_iter().flatten() {
            let max_delay_ms = if self.rng.random_bool(0.05) { 1_000 } else { 20 };
            let delay_ms = self.rng.random_range(0..max_delay_ms);
            self.network.schedule_event(delay_ms, index, Event::Task(task));
        }
        for (peer, message) in effects.messages {
            match message {
                PeerMessage::Signature { size, signature } => {
                    self.checker.record_signature(key, size, signature)
                }
                PeerMessage::Snapshot { .. } => self.count_event("snapshot"),
                PeerMessage::LogResponse { .. } => self.count_event("log transfer"),
                PeerMessage::BlockResponse { .. } => self.count_event("block transfer"),
                _ => {}
            }
            self.network.send_message(&mut self.rng, (index, peer), key, &message);
        }
        Ok(())
    }

    fn handle_event(&mut self, index: usize, event: Event) -> Result<(), Violation> {
        match event {
            Event::Tick => {
                let delay_ms = self.rng.random_range(TICK_INTERVAL_MS - 5..=TICK_INTERVAL_MS + 5);
                self.network.schedule_event(delay_ms, index, Event::Tick);
                let host = &mut self.hosts[index];
                host.stalled_tick_count += u64::from(host.paused_until_ms <= self.network.now_ms);
                let coordinator_keys = self.coordinator_keys.clone();
                self.step_node(index, |node, effects| {
                    node.tick(effects);
                    if matches!(
                        node.get_status().role,
                        NodeRole::Recovering | NodeRole::NeedsOperator
                    ) {
                        for key in coordinator_keys {
                            let report = CopyRequest::Report {
                                copy_end: (0, 0),
                                checkpoint: None,
                                is_copy_stated: true,
                                is_copy_complete: true,
                                slow_node_indexes: Vec::new(),
                            };
                            let _ = node.handle_copy_request(key, report, effects);
                        }
                    }
                })
            }
            event if self.hosts[index].paused_until_ms > self.network.now_ms => {
                self.network.schedule_event(4 * TICK_INTERVAL_MS, index, event);
                Ok(())
            }
            Event::Message(key, message) => {
                self.step_node(index, |node, effects| node.handle_message(key, *message, effects))
            }
            Event::Task(task) => self.step_node(index, |_, _| task()),
            Event::Disconnect(key) => self.step_node(index, |node, _| node.handle_disconnect(key)),
        }
    }

    fn run_workload(&mut self) -> Result<(), Violation> {
        if self.changed_key_set.is_some() && !self.is_key_set_logged() {
            let encoded_write = encode(&Write::InstallKeySet(self.get_steward_key_set())).into();
            let write = AuthenticatedWrite { encoded_write, reply: oneshot::channel().0 };
            if let Some(leader) = self.find_leader() {
                self.step_node(leader, |node, _| node.submit_write(write))?;
            }
        }
        let Some(workload) = &mut self.workload else { return Ok(()) };
        let receipts = workload.collect_receipts(self.network.now_ms)?;
        for write in workload.start_attempts(self.network.now_ms) {
            let index = self.rng.random_range(0..self.hosts.len());
            self.step_node(index, |node, _| node.submit_write(write))?;
        }
        for (write, receipt) in receipts {
            self.checker.check_receipt(&write, &receipt)?;
            self.latest_receipt_index = self.latest_receipt_index.max(receipt.index);
            self.count_event("receipt");
        }
        Ok(())
    }
}
