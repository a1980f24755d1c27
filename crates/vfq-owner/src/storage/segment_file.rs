//! The `segment-START-END` files: the encoded form of the rows with those indexes. If some of
//! them are purged, the name ends in the number of the others.
//!
//! A file is one checksummed record with the segment's summary, followed by the segment's bytes,
//! which have their own checksums. The bytes are omitted if the disk has no space for them. Both
//! can be derived from the rows, so nothing is synced, and a damaged file counts as missing.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use vfq_core::encoding::{decode, encode};
use vfq_files::disk::Disk;
use vfq_files::record_log::{RecordReader, write_record_at};
use vfq_row_proof::{SegmentLocation, SegmentSource, SegmentSummary};

const FILE_NAME_PREFIX: &str = "segment-";

/// The bytes of a stored segment. They stay readable if the file is deleted or replaced.
pub struct SegmentFile {
    file: File,
    offset: u64,
}

impl SegmentSource for SegmentFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, self.offset + offset)
    }
}

/// Returns the summary of the segment at `location`, and its bytes if they are stored.
pub fn open_segment_file(
    directory: &Path,
    location: &SegmentLocation,
) -> Option<(SegmentSummary, Option<SegmentFile>)> {
    let path = directory.join(get_file_name(location));
    let reader = RecordReader::open(&path).ok()?;
    let extent = reader.locate_first_record()?;
    let (summary, size_bytes) = reader.read_record(extent, |payload| decode(payload).ok()).ok()?;
    let (file, offset) = (reader.into_file(), extent.byte_range().end);
    let has_bytes = file.metadata().ok()?.len().checked_sub(offset) == Some(size_bytes);
    Some((summary, has_bytes.then_some(SegmentFile { file, offset })))
}

/// Replaces the file of the segment at `location`. It gets the `bytes` only if `stores_bytes`.
pub fn write_segment_file(
    disk: &dyn Disk,
    directory: &Path,
    location: &SegmentLocation,
    (summary, bytes): (&SegmentSummary, &[u8]),
    stores_bytes: bool,
) -> io::Result<()> {
    // Two proofs can rebuild one segment at once.
    let temporary_path =
        directory.join(format!("{FILE_NAME_PREFIX}{:x}.tmp", rand::random::<u64>()));
    let write_file = || {
        let extent = write_record_at(disk, &temporary_path, 0, &encode(&(summary, bytes.len())))?;
        if stores_bytes {
            disk.write_at(&temporary_path, extent.byte_range().end, bytes)?;
        }
        disk.rename(&temporary_path, &directory.join(get_file_name(location)))
    };
    write_file().inspect_err(|_| _ = disk.remove(&temporary_path))
}

/// Deletes every segment file but those at `kept_locations`.
pub fn remove_segment_files<'a>(
    disk: &dyn Disk,
    directory: &Path,
    kept_locations: impl Iterator<Item = &'a SegmentLocation>,
) -> io::Result<()> {
    let kept_names: Vec<_> = kept_locations.map(get_file_name).collect();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        if name.starts_with(FILE_NAME_PREFIX) && !kept_names.contains(&name) {
            disk.remove(&directory.join(name))?;
        }
    }
    Ok(())
}

fn get_file_name(location: &SegmentLocation) -> String {
    let (&Range { start, end }, row_count) = (&location.indexes, location.row_count);
    match row_count == end - start {
        true => format!("{FILE_NAME_PREFIX}{start}-{end}"),
        false => format!("{FILE_NAME_PREFIX}{start}-{end}-{row_count}"),
    }
}
