//! Decides whether a machine has the disk space for its simulated owners' snapshots.
//!
//! Snapshots make a cluster resume faster, but those of 4,000 owners take tens of gigabytes.

use std::ops::Range;

use vfq_core::ids::OwnerId;
use vfq_core::rows::RowSource;
use walkdir::WalkDir;

use crate::cluster::ClusterDirectory;

/// A snapshot takes up to 10 bytes a row, and an owner briefly holds two.
const REQUIRED_BYTES_PER_ROW: u64 = 20;

/// Returns whether the snapshots of `owner_ids` fit the disk share of one of `host_count` hosts.
pub(super) fn has_snapshot_space(
    directory: &ClusterDirectory,
    owner_ids: Range<u32>,
    host_count: usize,
) -> anyhow::Result<bool> {
    let disk = rustix::fs::statvfs(directory.path())?;
    let (mut usable_bytes, mut row_count) = (disk.f_bavail * disk.f_frsize / host_count as u64, 0);
    for id in owner_ids.map(OwnerId) {
        let files = WalkDir::new(directory.get_owner_config(id)?.data_directory).into_iter();
        usable_bytes +=
            files.flatten().flat_map(|file| file.metadata()).map(|file| file.len()).sum::<u64>();
        row_count += directory.dataset().owner(id).row_count();
    }
    Ok(row_count * REQUIRED_BYTES_PER_ROW <= usable_bytes)
}
