//! Brings a cluster's processes up, and waits until they serve.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::path::Path;
use std::time::Duration;

use anyhow::{bail, ensure};
use vfq_admin::{NETWORK_FILE, Network, PartyRole};
use vfq_core::ids::OwnerId;
use vfq_owner::ControlClient;

use super::directory::{ClusterDirectory, ProcessKind, ProcessSpec};
use super::status::fetch_node_status;
use crate::owner_host::{HostReport, is_serving};
use crate::time::wait_until;

/// The longest time in which no further process or owner becomes ready.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(600);
const OWNER_STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// The number of log lines shown for a process that exits while it starts.
const LOG_TAIL_LINE_COUNT: usize = 5;

/// How far one process has started.
#[derive(Clone, Copy, Default, PartialEq)]
struct Readiness {
    is_ready: bool,
    ready_owner_count: usize,
}

impl ClusterDirectory {
    /// Returns the processes that are assigned to `host`: `None` in a cluster on one machine.
    pub fn select_processes(&self, host: Option<&str>) -> anyhow::Result<Vec<&ProcessSpec>> {
        let all = self.processes().iter();
        let selected: Vec<_> =
            all.clone().filter(|process| process.host.as_deref() == host).collect();
        let hosts: BTreeSet<_> = all.filter_map(|process| process.host.as_ref()).collect();
        ensure!(!selected.is_empty(), "--host must name one of the cluster's hosts: {hosts:?}");
        Ok(selected)
    }

    /// Returns the owners that the steward has revoked, according to the cluster's network file.
    pub(crate) fn read_revoked_owners(&self) -> anyhow::Result<BTreeSet<OwnerId>> {
        let membership = Network::read(&self.path.join(NETWORK_FILE))?.membership;
        let revoked = membership.iter().filter(|enrollment| {
            enrollment.is_revoked && matches!(enrollment.party.role, PartyRole::Owner { .. })
        });
        Ok(revoked.map(|enrollment| OwnerId(enrollment.id)).collect())
    }

    /// Starts those of `processes` that are not running.
    pub fn start_processes(
        &self,
        executable: &Path,
        processes: &[&ProcessSpec],
    ) -> anyhow::Result<()> {
        for process in processes.iter().filter(|process| self.find_pid(&process.name).is_none()) {
            self.start_process(executable, process)?;
        }
        Ok(())
    }

    /// Waits until `processes` serve: each of their owners has a logged root, and is connected
    /// unless it is in a scheduled outage. `report_progress` receives the number of ready owners.
    pub fn wait_until_ready(
        &self,
        processes: &[&ProcessSpec],
        mut report_progress: impl FnMut(usize),
    ) -> anyhow::Result<()> {
        let mut states = vec![Readiness::default(); processes.len()];
        while let Some(pending_index) = states.iter().position(|state| !state.is_ready) {
            let previous_states = states.clone();
            let has_changed = wait_until(PROGRESS_TIMEOUT, || {
                for (state, process) in
                    states.iter_mut().zip(processes).filter(|(state, _)| !state.is_ready)
                {
                    *state = self.get_readiness(process);
                }
                states != previous_states || self.check_running(processes).is_err()
            });
            self.check_running(processes)?;
            let name = &processes[pending_index].name;
            ensure!(
                has_changed,
                "{name} made no progress in {PROGRESS_TIMEOUT:?}; {}",
                self.describe_log(name)
            );
            report_progress(states.iter().map(|state| state.ready_owner_count).sum());
        }
        Ok(())
    }

    /// Returns whether `process` serves within `timeout`, or an error if it exits.
    pub fn wait_for_process(
        &self,
        process: &ProcessSpec,
        timeout: Duration,
    ) -> anyhow::Result<bool> {
        let has_exited = || self.find_pid(&process.name).is_none();
        let is_ready = wait_until(timeout, || has_exited() || self.get_readiness(process).is_ready);
        self.check_running(&[process]).map(|()| is_ready)
    }

    /// Fails with the end of its log if one of `processes` has exited.
    pub(crate) fn check_running(&self, processes: &[&ProcessSpec]) -> anyhow::Result<()> {
        match processes.iter().find(|process| self.find_pid(&process.name).is_none()) {
            Some(ProcessSpec { name, .. }) => {
                bail!("{name} has exited; {}", self.describe_log(name))
            }
            None => Ok(()),
        }
    }

    fn get_readiness(&self, process: &ProcessSpec) -> Readiness {
        let is_ready = match &process.kind {
            ProcessKind::Registry { log_url, .. } => {
                fetch_node_status(log_url).is_some_and(|node| node.checkpoint_size.is_some())
                    || Network::read(&self.path.join(NETWORK_FILE)).is_ok_and(|network| {
                        network
                            .membership
                            .iter()
                            .any(|it| it.is_revoked && it.party.name == process.name)
                    })
            }
            ProcessKind::Coordinator { address } | ProcessKind::Certifier { address } => {
                TcpStream::connect(address).is_ok()
            }
            ProcessKind::StandaloneOwner { owner } => {
                self.is_owner_serving(*owner).unwrap_or(false)
                    || self.read_revoked_owners().is_ok_and(|owners| owners.contains(owner))
            }
            ProcessKind::Auditor => true,
            ProcessKind::OwnerHost { .. } => {
                let report = HostReport::read(self, &process.name).unwrap_or_default();
                let is_ready = report.load_start_ms >= Some(self.manifest.load_start_ms);
                return Readiness { is_ready, ready_owner_count: report.ready_owner_count };
            }
        };
        Readiness { is_ready, ready_owner_count: if is_ready { process.owners().len() } else { 0 } }
    }

    fn is_owner_serving(&self, owner: OwnerId) -> anyhow::Result<bool> {
        let data_directory = self.get_owner_config(owner)?.data_directory;
        let check_status = async {
            Ok(match ControlClient::connect(&data_directory, OWNER_STATUS_TIMEOUT).await? {
                Some(mut client) => is_serving(&client.get_status().await?),
                None => false,
            })
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime
            .block_on(async { tokio::time::timeout(OWNER_STATUS_TIMEOUT, check_status).await })?
    }

    fn describe_log(&self, name: &str) -> String {
        let path = self.get_log_file(name);
        let log = std::fs::read_to_string(&path).unwrap_or_default();
        let lines: Vec<&str> = log.lines().collect();
        let tail = &lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..];
        format!("{} ends with:\n{}", path.display(), tail.join("\n"))
    }
}
