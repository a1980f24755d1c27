//! The file in which an owner host tells `vfq cluster` how far it has started.

use serde::{Deserialize, Serialize};

use crate::cluster::ClusterDirectory;

const EXTENSION: &str = "report";

/// An owner host's progress.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HostReport {
    /// Distinguishes the running process from an earlier one.
    pub pid: u32,
    /// The number of owners that can answer at a logged root.
    pub ready_owner_count: usize,
    /// The number of owners that report lost rows.
    pub row_loss_count: usize,
    /// Identifies the load in effect, once every owner that is not in an outage has connected.
    pub load_start_ms: Option<u64>,
}

impl HostReport {
    /// Reads the report of the running process called `name`.
    pub fn read(directory: &ClusterDirectory, name: &str) -> Option<Self> {
        let report: Self = vfq_files::read_toml(&directory.get_run_path(name, EXTENSION)).ok()?;
        (directory.find_pid(name)?.cast_unsigned() == report.pid).then_some(report)
    }

    pub fn write(
        &self,
        directory: &ClusterDirectory,
        name: &str,
    ) -> Result<(), vfq_files::FileError> {
        vfq_files::write_toml(&directory.get_run_path(name, EXTENSION), self)
    }
}
