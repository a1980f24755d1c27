//! Asks each process of a cluster for its condition.

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vfq_registry::{NodeRole, NodeStatus};

use super::directory::{ClusterDirectory, ProcessKind, ProcessSpec};

/// A paused registry node accepts connections but never replies.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// The output of `vfq cluster status`.
#[derive(Debug, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// The registry nodes, coordinators, certifiers and owner processes.
    pub processes: Vec<ProcessStatus>,
    /// The processes that only use the network: the auditor.
    pub clients: Vec<ProcessStatus>,
}

/// The condition of one process.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct ProcessStatus {
    /// The name to pass to `vfq cluster start`.
    pub name: String,
    /// `registry`, `coordinator`, `certifier`, `owner` or `auditor`.
    pub role: String,
    /// The pid of its latest start on this machine.
    pub pid: Option<i32>,
    /// Whether it is running on this machine.
    pub running: bool,
    /// Its data directory. A coordinator has none.
    pub data_dir: PathBuf,
    /// Whether it is a registry node that considers itself the leader.
    pub leader: bool,
    /// The machine that it is assigned to.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub host: Option<String>,
    /// Where a registry node serves the log.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub log_url: Option<String>,
    /// A registry node's signed-note key.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub verifier_key: Option<String>,
    /// What a registry node reports, if it replies.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub node: Option<NodeStatus>,
    /// The identifiers of the owners that it runs.
    #[serde(default, skip_serializing_if = "Range::is_empty")]
    pub owner_ids: Range<u32>,
}

impl ClusterDirectory {
    /// Returns the condition of every process.
    pub fn get_status(&self) -> ClusterStatus {
        let mut processes = Vec::new();
        processes.resize_with(self.processes().len(), ProcessStatus::default);
        std::thread::scope(|scope| {
            for (status, process) in processes.iter_mut().zip(self.processes()) {
                scope.spawn(|| *status = self.get_process_status(process));
            }
        });
        let (clients, processes) =
            processes.into_iter().partition(|status| status.role == "auditor");
        ClusterStatus { processes, clients }
    }

    fn get_process_status(&self, process: &ProcessSpec) -> ProcessStatus {
        let common = ProcessStatus {
            name: process.name.clone(),
            pid: self.read_last_pid(&process.name),
            running: self.find_pid(&process.name).is_some(),
            data_dir: self.get_data_directory(&process.name),
            host: process.host.clone(),
            owner_ids: process.owners(),
            ..Default::default()
        };
        match &process.kind {
            ProcessKind::Registry { log_url, verifier_key } => {
                // Another program may have taken the port of a stopped local node.
                let is_reachable = common.running || process.host.is_some();
                let node = is_reachable.then(|| fetch_node_status(log_url)).flatten();
                ProcessStatus {
                    role: "registry".into(),
                    leader: node.as_ref().is_some_and(|node| node.role == NodeRole::Leader),
                    log_url: Some(log_url.clone()),
                    verifier_key: Some(verifier_key.clone()),
                    node,
                    ..common
                }
            }
            ProcessKind::Coordinator { .. } => {
                ProcessStatus { role: "coordinator".into(), ..common }
            }
            ProcessKind::Certifier { .. } => ProcessStatus { role: "certifier".into(), ..common },
            ProcessKind::Auditor => ProcessStatus { role: "auditor".into(), ..common },
            ProcessKind::OwnerHost { .. } | ProcessKind::StandaloneOwner { .. } => {
                ProcessStatus { role: "owner".into(), ..common }
            }
        }
    }
}

/// Returns what the registry node at `log_url` reports, if it replies in time.
pub(crate) fn fetch_node_status(log_url: &str) -> Option<NodeStatus> {
    serde_json::from_str(&fetch_node_file(log_url, "status")?).ok()
}

/// Returns the text at `path` of the registry node at `log_url`, if it replies in time.
pub(crate) fn fetch_node_file(log_url: &str, path: &str) -> Option<String> {
    let request = ureq::get(format!("{log_url}/{path}")).config();
    let request = request.proxy(None).max_redirects(0).timeout_global(Some(STATUS_TIMEOUT)).build();
    request.call().ok()?.body_mut().read_to_string().ok()
}
