//! The usage marker: a file outside the data directory that shows how much of the log a key has had.
//!
//! Unlike the restart mark it survives a reboot. It can lag, so it can only show that a disk is old.
//! A new network's set-up creates it, so a node without one may have lost any entry.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vfq_core::encoding::{decode, encode};
use vfq_core::hash::hash_value;
use vfq_core::ids::NetworkId;
use vfq_core::keys::PublicKey;
use vfq_files::disk::{Disk, LocalDisk};
use vfq_files::record_log::scan_bytes;
use vfq_files::{FileError, read_secret_key, write_atomically};

use super::directory::{FRAMING, frame_record};
use super::raft_log::LogId;

/// The payload before a key's first use. Any other is an encoded [`LogId`].
const UNUSED_PAYLOAD: &[u8] = b"unused";

pub(crate) struct UsageMarker {
    pub disk: Arc<dyn Disk>,
    pub path: PathBuf,
}

/// The content of a usage marker.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyUsage {
    /// The file is missing or damaged.
    Unknown,
    /// The node has never left recovery.
    Unused,
    /// The node has had this committed entry.
    Used(LogId),
}

/// Records that the node with `secret_key_file` has never run in `network`, unless a usage marker
/// exists. A new registry starts only if a majority of its nodes has this record.
pub fn create_usage_marker(secret_key_file: &Path, network: NetworkId) -> Result<(), FileError> {
    let public_key = read_secret_key(secret_key_file)?.public_key();
    let path = UsageMarker::new(secret_key_file, network, public_key).path;
    if path.exists() { Ok(()) } else { write_atomically(&path, &frame_record(UNUSED_PAYLOAD)) }
}

impl UsageMarker {
    /// Returns the marker beside `secret_key_file`.
    pub fn new(secret_key_file: &Path, network: NetworkId, public_key: PublicKey) -> Self {
        let id = hash_value("vfq/usage-marker/v1", &(network, public_key));
        let path = secret_key_file.with_file_name(format!("{id}.used"));
        Self { disk: Arc::new(LocalDisk), path }
    }

    pub fn read_usage(&self) -> io::Result<KeyUsage> {
        let Some(length) = self.disk.read_length(&self.path)? else { return Ok(KeyUsage::Unknown) };
        let bytes = self.disk.read_at(&self.path, 0, length as usize)?;
        Ok(match scan_bytes(&bytes, FRAMING).next() {
            Some((_, UNUSED_PAYLOAD)) => KeyUsage::Unused,
            Some((_, payload)) => decode(payload).map_or(KeyUsage::Unknown, KeyUsage::Used),
            None => KeyUsage::Unknown,
        })
    }

    /// Durably writes `id`, unless the file already shows a use.
    pub fn record_first_use(&self, id: LogId) -> io::Result<()> {
        if let KeyUsage::Used(_) = self.read_usage()? {
            return Ok(());
        }
        self.write_committed_id(id)?;
        self.disk.sync(&self.path)?;
        let directory = self.path.parent().filter(|path| !path.as_os_str().is_empty());
        self.disk.sync(directory.unwrap_or(".".as_ref()))
    }

    /// Does not wait for the disk.
    pub fn write_committed_id(&self, id: LogId) -> io::Result<()> {
        self.disk.write_at(&self.path, 0, &frame_record(&encode(&id)))
    }
}
