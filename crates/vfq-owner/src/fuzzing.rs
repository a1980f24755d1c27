//! The entry points through which `vfq-fuzz` reaches private decoders.

use std::path::Path;

pub use crate::control::fuzzing::{build_control_requests, check_control_request};
use vfq_files::disk::LocalDisk;
use vfq_files::record_log::{scan_records, write_record_at};

use crate::storage::journal::read_journal;

/// Returns the payloads of the record file at `path`.
pub fn read_payloads(path: &Path) -> Vec<Vec<u8>> {
    let mut payloads = Vec::new();
    let result = scan_records(path, |_, payload| {
        payloads.push(payload.to_vec());
        Ok(())
    });
    result.map_or(Vec::new(), |()| payloads)
}

/// Writes a new record file with valid checksums, so that `payloads` reach their decoder.
pub fn write_payloads(path: &Path, payloads: &[&[u8]]) {
    payloads.iter().fold(0, |offset, payload| {
        write_record_at(&LocalDisk, path, offset, payload).unwrap().byte_range().end
    });
}

/// Returns the numbers of the versions in the journal of `directory`.
pub fn list_journaled_versions(directory: &Path) -> Option<Vec<u64>> {
    Some(read_journal(directory).ok()?.0.iter().map(|record| record.root().version).collect())
}
