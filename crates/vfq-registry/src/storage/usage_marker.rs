//! The usage marker: a file outside the data directory that shows how much of the log a key has had.
//!
//! Unlike the restart mark it survives a reboot. It can lag, so it can only show that a disk is old.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use vfq_core::encoding::encode;
use vfq_files::disk::Disk;

use super::directory::{decode_record, frame_record};
use super::raft_log::LogId;

pub(crate) struct UsageMarker {
    pub disk: Arc<dyn Disk>,
    pub path: PathBuf,
}

impl UsageMarker {
    /// Returns a committed entry that the node has had, or `None` if the file does not exist.
    pub fn read_committed_id(&self) -> io::Result<Option<LogId>> {
        let Some(length) = self.disk.read_length(&self.path)? else { return Ok(None) };
        let bytes = self.disk.read_at(&self.path, 0, length as usize)?;
        Ok(Some(decode_record(&bytes).unwrap_or_default()))
    }

    /// Creates the file durably, unless it exists.
    pub fn create_file(&self) -> io::Result<()> {
        if self.disk.read_length(&self.path)?.is_some() {
            return Ok(());
        }
        self.write_committed_id(LogId::default())?;
        self.disk.sync(&self.path)?;
        let directory = self.path.parent().filter(|path| !path.as_os_str().is_empty());
        self.disk.sync(directory.unwrap_or(".".as_ref()))
    }

    /// Does not wait for the disk.
    pub fn write_committed_id(&self, id: LogId) -> io::Result<()> {
        self.disk.write_at(&self.path, 0, &frame_record(&encode(&id)))
    }
}
