//! Adds and removes the registry nodes of a running cluster on one machine.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use vfq_admin::{AdminError, NETWORK_FILE, Network, Party, PartyRole, Steward};
use vfq_files::{read_secret_key, write_toml};
use vfq_registry::RegistryConfig;

use super::ProcessKind;
use super::directory::{ClusterDirectory, get_relative_key_file};
use super::ports::PortAllocator;
use crate::time::wait_until;

const PROMOTION_TIMEOUT: Duration = Duration::from_secs(60);

impl ClusterDirectory {
    /// Enrolls, starts and promotes a node, and returns its name. If an interrupted call has left a
    /// learner, that is the node.
    pub async fn add_registry_node(&mut self, executable: &Path) -> anyhow::Result<String> {
        let mut steward = self.connect_steward().await?;
        let is_local = self.processes().iter().all(|process| process.host.is_none());
        ensure!(is_local, "the cluster has several machines; follow docs/runbook.md");
        let mut ports = PortAllocator::default();
        let mut allocate_address = || ports.allocate_port().map(|port| format!("127.0.0.1:{port}"));
        let (address, peer_address) = (allocate_address()?, allocate_address()?);
        let log_address = allocate_address()?;
        self._ports = Arc::new(ports);

        let network = steward.network();
        let node_count = network.membership.iter().filter(|known| known.is_registry_node()).count();
        let last_node = network.key_set().body.get_node(node_count - 1);
        let learner = last_node.filter(|node| !node.is_voter);
        let index = node_count - usize::from(learner.is_some());
        let (name, mut changes) = (format!("registry-{index}"), Vec::new());
        if learner.is_none() {
            ensure!(self.find_process(&name).is_err(), "the name {name:?} is already used");
            let public_key = match read_secret_key(&self.path.join(get_relative_key_file(&name))) {
                Err(error) if error.is_not_found() => self.generate_key(&name)?.public_key(),
                result => result?.public_key(),
            };
            let role = PartyRole::Registry { address, peer_address };
            let row = Party { name: name.clone(), public_key, role }.into();
            changes = network.membership.plan_enrollments(&[row])?;
        }
        let network = steward.apply_changes(&changes).await?;
        if self.find_process(&name).is_err() {
            let key_set_file = PathBuf::from(format!("{name}.key-set.toml"));
            write_toml(&self.path.join(&key_set_file), network.key_set())?;
            let config = RegistryConfig {
                key_set_file: Some(key_set_file),
                ..network.build_registry_config(index)
            };
            let process = self.write_registry_config(&network, config, None, &log_address)?;
            self.update_manifest(|manifest| {
                let position = manifest.processes.partition_point(|known| known.kind.is_registry());
                manifest.processes.insert(position, process)
            })?;
        }
        let process = self.find_process(&name)?;
        self.start_processes(executable, &[process])?;
        tokio::task::block_in_place(|| self.wait_until_ready(&[process], |_| {}))?;
        steward = self.connect_steward().await?;
        steward.promote_node(&name).await?;
        let is_voting = || {
            let mut processes = self.get_status().processes.into_iter();
            processes.any(|it| it.name == name && it.node.is_some_and(|node| node.is_voter))
        };
        let is_voter = tokio::task::block_in_place(|| wait_until(PROMOTION_TIMEOUT, is_voting));
        ensure!(is_voter, "{name} is promoted, but has not learned that in {PROMOTION_TIMEOUT:?}");
        Ok(name)
    }

    /// Revokes and stops the node called `name`, and keeps its files.
    pub async fn remove_registry_node(&mut self, name: &str) -> anyhow::Result<()> {
        let steward = self.connect_steward().await?;
        let changes = steward.network().membership.plan_revocations(&[name.to_owned()]);
        let changes = changes.map_err(AdminError::from)?;
        steward.apply_changes(&changes).await?;
        self.kill_processes(&[name])?;
        self.update_manifest(|manifest| manifest.processes.retain(|process| process.name != name))
    }

    /// Lists the current nodes in the coordinators' and certifiers' configurations, as `vfq party
    /// join` does. A server that loses its data has no other way to find the registry.
    pub fn update_registry_addresses(&self) -> anyhow::Result<()> {
        let network = Network::read(&self.path.join(NETWORK_FILE))?;
        for process in self.processes() {
            if let ProcessKind::Coordinator { .. } | ProcessKind::Certifier { .. } = process.kind {
                network.set_registry_nodes(&self.get_config_file(&process.name))?;
            }
        }
        Ok(())
    }

    pub(super) async fn connect_steward(&self) -> anyhow::Result<Steward> {
        let mut steward = Steward::open(&self.get_config_file("steward"))?;
        steward.connect().await?;
        Ok(steward)
    }
}
