//! The faults of the simulation. They overlap freely, with one limit: at most a minority of hosts
//! has lost data at any time.

use std::collections::BTreeSet;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use vfq_core::checkpoint::Epoch;
use vfq_core::keys::{SecretKey, Signed};
use vfq_replica::testing::derive_key;

use super::checker::Violation;
use super::cluster::Cluster;
use super::host::Host;
use super::network::Event;
use crate::log_copy::{CopyRequest, CopyResponse, History, SignedSnapshot};
use crate::storage::memory_disk::Files;
use crate::{NodeRole, WriteFault, sign_next_key_set};

pub(super) const WRITE_FAULTS: [WriteFault; 3] =
    [WriteFault::DiskFull, WriteFault::NotPersisted, WriteFault::Persisted];

const HOUR_MS: i64 = 3_600_000;

impl Cluster {
    /// Injects one fault or ends some, and then lets the cluster run for a random time.
    pub fn inject_random_fault(&mut self) -> Result<(), Violation> {
        let node_count = self.hosts.len();
        let random_index = self.rng.random_range(0..node_count);
        let index =
            self.find_leader().filter(|_| self.rng.random_bool(0.4)).unwrap_or(random_index);
        match self.rng.random_range(0..22) {
            0 => self.kill_node(index),
            1 => self.cut_power(index),
            2 => {
                self.hosts[index].paused_until_ms =
                    self.network.now_ms + self.rng.random_range(0..5_000)
            }
            3 => self.partition_network(|sender, _| sender == index),
            4 => self.partition_network(|_, recipient| recipient == index),
            5 => self.isolate_nodes(&[index, random_index]),
            6 => {
                let link_bits = self.rng.random::<u32>() & self.rng.random::<u32>();
                self.partition_network(|sender, recipient| {
                    link_bits.rotate_right((sender * node_count + recipient) as u32) & 1 == 1
                });
            }
            7 => self.network.fault_probability = self.rng.random_range(0.0..0.3),
            8 => {
                self.hosts[index].clock_offset_ms +=
                    [HOUR_MS, -HOUR_MS].choose(&mut self.rng).unwrap()
            }
            9 => {
                let schedule =
                    (self.rng.random_range(0..12), *WRITE_FAULTS.choose(&mut self.rng).unwrap());
                *self.hosts[index].write_fault.0.lock() = Some(schedule);
            }
            10 => self.flip_random_bit(index),
            11 => self.restore_disk(index, Files::new()),
            12 => self.restore_disk(index, self.hosts[index].backup.clone()),
            13 => self.restore_backup_behind_partition()?,
            14 => self.replace_node(index),
            15 => self.restart_after_power_loss(&BTreeSet::new()),
            16 => self.run_disaster_recovery(index)?,
            17 => {
                self.kill_node(index);
                self.start_node(index);
            }
            _ => self.end_faults(),
        }
        if !self.hosts[random_index].is_degraded {
            self.hosts[random_index].backup = self.hosts[random_index].disk.copy_files();
        }
        let max_duration_ms = *[100, 1_000, 3_000].choose(&mut self.rng).unwrap();
        let duration_ms = self.rng.random_range(0..max_duration_ms);
        self.run_for(duration_ms)
    }

    pub fn end_faults(&mut self) {
        self.network.blocked_links.clear();
        self.network.fault_probability = 0.0;
        self.network.drops_blocks = false;
        for index in 0..self.hosts.len() {
            self.hosts[index].paused_until_ms = 0;
            *self.hosts[index].write_fault.0.lock() = None;
            self.start_node(index);
        }
    }

    pub fn find_leader(&self) -> Option<usize> {
        self.hosts.iter().position(|host| host.get_role() == Some(NodeRole::Leader))
    }

    pub fn kill_node(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        (host.node, host.latest_log) = (None, None);
        let key = host.key.public_key();
        for peer in 0..self.hosts.len() {
            if self.rng.random_bool(0.7) {
                self.network.schedule_event(1, peer, Event::Disconnect(key));
            }
        }
    }

    pub fn cut_power(&mut self, index: usize) {
        self.kill_node(index);
        self.hosts[index].disk.drop_unsynced_writes();
        self.hosts[index].mark_disk.drop_unsynced_writes();
    }

    /// Cuts the power of all hosts, and starts all but `missing_nodes` again.
    pub fn restart_after_power_loss(&mut self, missing_nodes: &BTreeSet<usize>) {
        for index in 0..self.hosts.len() {
            self.cut_power(index);
            if !missing_nodes.contains(&index) {
                self.start_node(index);
            }
        }
    }

    pub fn isolate_nodes(&mut self, indexes: &[usize]) {
        self.partition_network(|sender, recipient| {
            indexes.contains(&sender) != indexes.contains(&recipient)
        });
    }

    /// Restarts a node on `files`, unless a majority would then have lost data.
    pub fn restore_disk(&mut self, index: usize, files: Files) {
        if !self.try_degrade_host(index) {
            return;
        }
        if self.rng.random() {
            self.cut_power(index);
        }
        self.kill_node(index);
        self.hosts[index].disk.restore_files(files);
        self.start_node(index);
        self.count_event("old or empty disk");
    }

    /// A bare majority commits entries. One of its nodes then returns with a backup from before
    /// them, and can reach only the nodes that never received them. Returns the other nodes of
    /// that majority.
    pub fn hide_newest_entries(&mut self) -> Result<BTreeSet<usize>, Violation> {
        let mut majority: Vec<_> = (0..self.hosts.len()).collect();
        majority.shuffle(&mut self.rng);
        majority.truncate(self.hosts.len() / 2 + 1);
        let backup = self.hosts[majority[0]].disk.copy_files();
        self.isolate_nodes(&majority);
        self.run_for(2_000)?;
        self.isolate_nodes(&majority[1..]);
        self.restore_disk(majority[0], backup);
        Ok(majority.drain(1..).collect())
    }

    /// Sends `request` to node `index`, from the holder of `key`.
    pub fn send_copy_request(
        &mut self,
        index: usize,
        key: &SecretKey,
        request: CopyRequest,
    ) -> Result<Option<CopyResponse>, Violation> {
        let mut response = None;
        self.step_node(index, |node, effects| {
            response = node.handle_copy_request(key.public_key(), request, effects).ok()
        })?;
        Ok(response)
    }

    /// Acts as the steward, who reaches only `indexes` and holds `copy`. Returns whether a majority
    /// has started the epoch.
    pub fn start_epoch(
        &mut self,
        indexes: &[usize],
        copy: Option<SignedSnapshot>,
    ) -> Result<bool, Violation> {
        let key = derive_key("steward", 0);
        let (mut key_set, mut epoch_number) = (self.get_steward_key_set().body, 1);
        let mut indexes = indexes.to_vec();
        indexes.retain(|index| key_set.list_voters().contains(index));
        for index in std::mem::take(&mut indexes) {
            if let Some(CopyResponse::Report(report)) =
                self.send_copy_request(index, &key, CopyRequest::PROBE)?
            {
                epoch_number = epoch_number.max(report.epoch_number + 1);
                indexes.push(index);
            }
        }
        if indexes.len() < key_set.quorum_size() {
            return Ok(false);
        }
        let checkpoint = copy.as_ref().map(|copy| copy.get_checkpoint().clone());
        let known_size = checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.body.size);
        let mut logs = Vec::new();
        for &index in &indexes {
            if self.send_copy_request(index, &key, CopyRequest::Stop(epoch_number))?.is_some()
                && let Some(CopyResponse::Log(log)) =
                    self.send_copy_request(index, &key, CopyRequest::ReadLog(known_size))?
            {
                logs.push(History::from_node_log(&self.genesis, *log).unwrap());
            }
        }
        if logs.len() < key_set.quorum_size() {
            return Ok(false);
        }
        let history = History::select_node_log(logs, checkpoint.as_ref());
        let history = history.or(copy.map(History::from_copy)).unwrap();
        (key_set.sequence, key_set.first_index) =
            (key_set.sequence + 1, history.get_state().tree_size());
        key_set.epoch = Epoch { number: epoch_number, is_closed: false, has_own_origin: true };
        let key_set = Signed::sign(key_set, self.genesis.body.network(), &key);
        let (image, mut restored_count) = (history.build_image(&key_set, &[]).unwrap(), 0);
        for index in indexes {
            // The steward's later key sets follow this one.
            self.hosts[index].key_set = key_set.clone();
            self.step_node(index, |node, effects| {
                restored_count += usize::from(node.restore_log(&image, effects).is_ok())
            })?;
        }
        Ok(restored_count >= key_set.body.quorum_size())
    }

    fn restore_backup_behind_partition(&mut self) -> Result<(), Violation> {
        self.hide_newest_entries()?;
        self.run_for(1_500)
    }

    fn partition_network(&mut self, is_blocked: impl Fn(usize, usize) -> bool) {
        let indexes = 0..self.hosts.len();
        let links = indexes
            .clone()
            .flat_map(|sender| indexes.clone().map(move |recipient| (sender, recipient)));
        self.network.blocked_links =
            links.filter(|&(sender, recipient)| is_blocked(sender, recipient)).collect();
    }

    fn flip_random_bit(&mut self, index: usize) {
        let files = self.hosts[index].disk.copy_files();
        if let Some((name, bytes)) =
            files.iter().filter(|(_, bytes)| !bytes.is_empty()).choose(&mut self.rng)
            && self.try_degrade_host(index)
        {
            self.hosts[index].disk.flip_bit(name, self.rng.random_range(0..bytes.len() * 8));
            self.count_event("flipped bit");
        }
    }

    /// The steward signs the next key set once the log has the previous one.
    fn replace_node(&mut self, index: usize) {
        let current = self.get_steward_key_set();
        if !self.is_key_set_logged() || !self.try_degrade_host(index) {
            return;
        }
        let key = SecretKey::from_seed(self.rng.random());
        let key_set = sign_next_key_set(
            &self.genesis.body,
            &current,
            &[(index, key.public_key())],
            0,
            &derive_key("steward", 0),
        );
        self.kill_node(index);
        self.hosts[index] = Host { is_degraded: true, ..Host::new(key, key_set.unwrap()) };
        self.start_node(index);
        self.count_event("replacement");
    }

    /// The missing node counts as one that has lost data, so this must lose no write.
    fn run_disaster_recovery(&mut self, missing_node: usize) -> Result<(), Violation> {
        if !self.try_degrade_host(missing_node) {
            return Ok(());
        }
        self.restart_after_power_loss(&[missing_node].into());
        self.run_for(5_500)?;
        let indexes = Vec::from_iter((0..self.hosts.len()).filter(|&index| index != missing_node));
        // Disk faults and pauses can end the command at any step. The steward then repeats it.
        if !self.start_epoch(&indexes, None)? {
            self.count_event("interrupted recovery");
            self.run_for(600)?;
            for host in &mut self.hosts {
                (host.paused_until_ms, *host.write_fault.0.lock()) = (0, None);
            }
            self.run_for(600)?;
            assert!(self.start_epoch(&indexes, None)?);
        }
        self.count_event("disaster recovery");
        Ok(())
    }

    /// Marks a host as having lost data, unless that would make a majority.
    fn try_degrade_host(&mut self, index: usize) -> bool {
        for host in self.hosts.iter_mut().filter(|host| host.is_degraded) {
            host.is_degraded = !host.is_intact();
        }
        let degraded_count = self.hosts.iter().filter(|host| host.is_degraded).count();
        let is_below_limit =
            degraded_count < (self.min_voter_count - 1) / 2 && !self.hosts[index].is_removed;
        self.hosts[index].is_degraded |= is_below_limit;
        self.hosts[index].is_degraded
    }
}
