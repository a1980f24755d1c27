//! The limits on an owner's CPU, disk, bandwidth and memory.

mod analyst_rate;
mod bandwidth;
mod disk;

use std::io;

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

pub(crate) use self::analyst_rate::AnalystLimit;
pub(crate) use self::bandwidth::UploadLimit;
pub(crate) use self::disk::{
    check_space_for_root, check_space_for_rows, compute_share, limit_disk, measure_directory,
};

/// A lower `disk_bytes` would leave too little for the version journal.
const MIN_DISK_BYTES: u64 = 1 << 20;
/// The allowance for the header of a record of the query log, and for the attributes that it defines.
const LOG_RECORD_OVERHEAD_BYTES: u64 = 4 << 10;

/// The resources that an owner may use.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ResourceLimits {
    /// The number of cores that the owner and its commands share. 0 means all.
    pub cpu_cores: usize,
    /// The total size of the files in the data directory.
    pub disk_bytes: Option<u64>,
    /// The mean rate at which the owner sends proofs, over all its connections.
    pub upload_bytes_per_second: Option<u64>,
    /// The scans that the owner answers for one analyst in a minute. A statement is usually one.
    pub analyst_scans_per_minute: Option<u32>,
    /// Ignored. The configurations of release 0.1.0 have this key.
    #[serde(skip_serializing)]
    pub on_demand_view_bytes: usize,
    /// Ignored. The configurations of earlier releases have this key.
    #[serde(skip_serializing)]
    pub superseded_version_bytes: usize,
    /// The disk space for the log of queries. 0 disables the log.
    pub query_log_bytes: u64,
}

impl ResourceLimits {
    /// Confines the calling thread, and each thread that it starts later, to `cpu_cores` cores.
    ///
    /// Every process takes the last of its permitted cores, so the limit applies to their sum.
    pub fn restrict_cores(&self) -> io::Result<()> {
        if self.cpu_cores == 0 {
            return Ok(());
        }
        let (permitted_cores, mut selected_cores) = (sched_getaffinity(None)?, CpuSet::new());
        let indexes = (0..CpuSet::MAX_CPU).rev().filter(|&index| permitted_cores.is_set(index));
        indexes.take(self.cpu_cores).for_each(|index| selected_cores.set(index));
        Ok(sched_setaffinity(None, &selected_cores)?)
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        match self.disk_bytes {
            Some(disk_bytes @ ..MIN_DISK_BYTES) => {
                Err(format!("limits.disk_bytes {disk_bytes} is below the minimum {MIN_DISK_BYTES}"))
            }
            _ => Ok(()),
        }
    }

    /// Returns `query_log_bytes`, reduced to the query log's share of `disk_bytes`.
    pub(crate) fn get_query_log_bytes(&self) -> u64 {
        self.query_log_bytes.min(self.disk_bytes.map_or(u64::MAX, disk::compute_share))
    }

    /// Returns the size of the largest scan that keeps one of the query log's two files within its
    /// half of the share of `disk_bytes`.
    pub(crate) fn get_max_logged_scan_bytes(&self) -> Option<usize> {
        Some((compute_share(self.disk_bytes?) / 2).saturating_sub(LOG_RECORD_OVERHEAD_BYTES)
            as usize)
    }
}

impl Default for ResourceLimits {
    fn default() -> Self {
        Self {
            cpu_cores: 0,
            disk_bytes: None,
            upload_bytes_per_second: None,
            analyst_scans_per_minute: None,
            on_demand_view_bytes: 0,
            superseded_version_bytes: 0,
            query_log_bytes: 1 << 30,
        }
    }
}
