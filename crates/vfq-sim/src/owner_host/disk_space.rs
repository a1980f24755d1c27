//! Decides whether a machine has the disk space for the segments of its simulated owners.
//!
//! Segments make row proofs fast. For 4,000 owners, they take tens of gigabytes.

use std::ops::Range;
use std::time::Duration;

use vfq_core::ids::OwnerId;
use vfq_owner::OwnerOptions;
use vfq_rows::RowSource;
use walkdir::WalkDir;

use crate::cluster::ClusterDirectory;

const SEGMENT_BYTES_PER_ROW: u64 = 9;
/// The owners share one disk, which takes about one sync of a query log in this time.
const SYNC_TIME: Duration = Duration::from_millis(50);

/// Returns options under which `owner_ids` fit the disk share of one of `host_count` hosts.
pub(super) fn select_storage_options(
    directory: &ClusterDirectory,
    owner_ids: Range<u32>,
    host_count: usize,
) -> anyhow::Result<OwnerOptions> {
    let disk = rustix::fs::statvfs(directory.path())?;
    let (mut usable_bytes, mut row_count) = (disk.f_bavail * disk.f_frsize / host_count as u64, 0);
    for id in owner_ids.clone().map(OwnerId) {
        let files = WalkDir::new(directory.get_owner_config(id)?.data_directory).into_iter();
        usable_bytes +=
            files.flatten().flat_map(|file| file.metadata()).map(|file| file.len()).sum::<u64>();
        row_count += directory.dataset().owner(id).row_count();
    }
    let mut options = OwnerOptions::default();
    let owner_count = (owner_ids.len() * host_count) as u32;
    options.query_log_sync_interval = options.query_log_sync_interval.max(SYNC_TIME * owner_count);
    if row_count * SEGMENT_BYTES_PER_ROW > usable_bytes {
        tracing::warn!(
            "the disk has no space for segments, so each row proof will encode them again"
        );
        options.stores_segments = false;
    }
    Ok(options)
}
