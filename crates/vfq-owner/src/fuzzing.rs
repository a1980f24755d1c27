//! The entry points through which `vfq-fuzz` reaches private decoders.

use std::path::Path;

pub use crate::control::fuzzing::{build_control_requests, check_control_request};
use vfq_core::encoding::{decode, encode};
use vfq_files::disk::LocalDisk;
use vfq_files::record_log::{scan_records, write_record_at};

use crate::erasure::{self, Compaction, record_compaction};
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

const LATEST_COMPACTION: Compaction = Compaction { reset_count: 1, purged_count: 30, clock_ms: 90 };

/// Returns the content of a `compactions` file.
pub fn build_compactions() -> Vec<u8> {
    let earlier = Compaction { purged_count: 20, clock_ms: 60, ..LATEST_COMPACTION };
    encode(&vec![earlier, LATEST_COMPACTION])
}

/// Records a compaction in a file with `content`. No record may then permit the erasure of a
/// retraction that the log has not purged, or have a negative age.
pub fn check_compactions(directory: &Path, content: &[u8]) -> Option<()> {
    let stored: Vec<Compaction> = decode(content).ok()?;
    erasure::FORMAT.write(&directory.join(erasure::FILE_NAME), &stored).unwrap();
    let compactions = record_compaction(directory, LATEST_COMPACTION, 10).unwrap();
    assert_eq!(compactions.last().unwrap().purged_count, LATEST_COMPACTION.purged_count);
    for Compaction { reset_count, purged_count, clock_ms } in compactions {
        assert_eq!(reset_count, LATEST_COMPACTION.reset_count);
        assert!(purged_count <= LATEST_COMPACTION.purged_count);
        assert!(clock_ms <= LATEST_COMPACTION.clock_ms);
    }
    Some(())
}
