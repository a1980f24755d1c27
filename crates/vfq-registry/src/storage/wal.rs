//! The write-ahead log: one file with a [`LogImage`] followed by updates.
//!
//! Compaction replaces the file atomically, so a snapshot and its entries can never disagree.

use std::io;

use serde::Serialize;
use vfq_core::encoding::{decode, encode, encode_into};
use vfq_files::record_log::{RecordWriter, scan_bytes};

use super::directory::{Directory, FRAMING};
use super::mark::RestartMark;
use super::raft_log::{HardState, LogId, LogImage, RaftEntry, RaftLog, Snapshot};

pub(crate) const WAL_FILE_NAME: &str = "raft.wal";

/// The payload of the first record. It covers the archive's files too, and rises with the network's
/// format version: a release that opens the file skips the writes that it cannot decode, and signs
/// the rest.
const FORMAT_VERSION: u32 = 4;

/// This version and the next have no record with the file's identity.
const OLDEST_FORMAT_VERSION: u32 = 2;

/// The most that one call of [`WalWriter::scrub_next_part`] reads.
const SCRUB_PART_SIZE_BYTES: usize = 512 << 10;

/// What [`load_wal`] found.
#[derive(Default)]
pub(crate) struct WalContents {
    /// `None` if the file is absent or its image is unreadable.
    pub snapshot: Option<Snapshot>,
    /// The state after the last record that precedes any unreadable record.
    pub log: RaftLog,
    /// The mark of the state before the last update. A crash between an update and the write of
    /// its mark leaves this one behind.
    pub previous_mark: Option<RestartMark>,
    /// Whether a record that was once durable is unreadable. A torn final record does not count.
    pub is_damaged: bool,
    /// Whether the list of missing blocks was stored before this file.
    pub requires_missing_list: bool,
    /// Whether the file is a copy of the one that the node wrote, and so can be of any age.
    pub is_copied: bool,
    /// Whether the release that wrote the file kept no usage marker.
    pub predates_usage_marker: bool,
}

/// Reads the write-ahead log without changing it. Fails on an unknown format version, so that an
/// older program never treats a newer directory as damaged and overwrites it.
pub(crate) fn load_wal(directory: &Directory) -> io::Result<WalContents> {
    let Some(bytes) = directory.read_file(WAL_FILE_NAME)? else {
        return Ok(WalContents::default());
    };
    // Each record is synced before the next is written, so a record after a gap rules out a torn
    // write.
    let records = Vec::from_iter(
        scan_bytes(&bytes, FRAMING).map(|(extent, payload)| (extent.byte_range(), payload)),
    );
    let mut end_offset = 0;
    let consecutive = records
        .iter()
        .take_while(|(range, _)| std::mem::replace(&mut end_offset, range.end) == range.start);
    let consecutive_count = consecutive.count();
    let mut payloads = records[..consecutive_count].iter().map(|(_, payload)| *payload);
    let version = payloads.next().and_then(|payload| decode::<u32>(payload).ok());
    let is_copied = version == Some(FORMAT_VERSION)
        && payloads.next() != Some(&directory.read_identity(WAL_FILE_NAME));
    let image = match version {
        Some(OLDEST_FORMAT_VERSION..=FORMAT_VERSION) => read_image(&mut payloads),
        Some(version) => {
            return Err(io::Error::other(format!(
                "{WAL_FILE_NAME} has format version {version}, expected {FORMAT_VERSION}"
            )));
        }
        None => None,
    };
    let Some(mut log) = image.as_ref().and_then(RaftLog::from_image) else {
        return Ok(WalContents { is_damaged: true, ..WalContents::default() });
    };
    let (mut previous_mark, mut is_damaged) = (None, consecutive_count < records.len());
    for payload in payloads {
        let (mark, update) =
            (RestartMark::from(&log), decode::<(HardState, Vec<RaftEntry>)>(payload));
        if !update.is_ok_and(|(hard_state, entries)| log.update(hard_state, &entries)) {
            is_damaged = true;
            break;
        }
        previous_mark = Some(mark);
    }
    Ok(WalContents {
        snapshot: image.map(|image| image.snapshot),
        log,
        previous_mark,
        is_damaged,
        requires_missing_list: version > Some(OLDEST_FORMAT_VERSION),
        is_copied,
        predates_usage_marker: version == Some(OLDEST_FORMAT_VERSION),
    })
}

/// Writes the write-ahead log, and reads it back to find damage.
#[derive(Default)]
pub(crate) struct WalWriter {
    writer: Option<RecordWriter>,
    /// Reused, because page faults in a new buffer for each snapshot stall consensus.
    buffer: Vec<u8>,
    image_size_bytes: usize,
    written: Prefix,
    scrubbed: Prefix,
}

/// The outcome of [`WalWriter::scrub_next_part`].
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum ScrubResult {
    Unfinished,
    Intact,
    Damaged,
}

/// The size and checksum of the start of the file.
#[derive(Default, PartialEq, Eq)]
struct Prefix {
    size_bytes: usize,
    checksum: u32,
}

impl WalWriter {
    /// Returns whether the updates exceed both `min_size_bytes` and the image that they follow.
    pub fn has_grown_by(&self, min_size_bytes: usize) -> bool {
        self.written.size_bytes >= self.image_size_bytes + min_size_bytes.max(self.image_size_bytes)
    }

    /// Durably replaces the file with `state`, which is the state machine after `applied_id`, and
    /// the later entries of `log`.
    pub fn replace_file(
        &mut self,
        directory: &Directory,
        state: &impl Serialize,
        applied_id: LogId,
        log: &RaftLog,
    ) -> io::Result<()> {
        let entries: Vec<_> = log.iter_after(applied_id.index).collect();
        self.fill_buffer(state);
        let position = encode(&(applied_id, log.hard_state, entries));
        let payloads = [&self.buffer[..], &position];
        self.writer = Some(directory.replace_log(WAL_FILE_NAME, FORMAT_VERSION, &payloads)?);
        (self.written, self.scrubbed) = Default::default();
        self.written.add_record(&encode(&FORMAT_VERSION));
        self.written.add_record(&directory.read_identity(WAL_FILE_NAME));
        payloads.iter().for_each(|payload| self.written.add_record(payload));
        self.image_size_bytes = self.written.size_bytes;
        Ok(())
    }

    /// Durably appends the arguments of a [`RaftLog::update`].
    pub fn append_update(
        &mut self,
        hard_state: HardState,
        entries: &[RaftEntry],
    ) -> io::Result<()> {
        self.fill_buffer(&(hard_state, entries));
        let writer = self.writer.as_mut().expect("a replica starts by replacing the file");
        writer.append(&self.buffer).and_then(|_| writer.sync()).map_err(io::Error::other)?;
        self.written.add_record(&self.buffer);
        Ok(())
    }

    fn fill_buffer(&mut self, value: &impl Serialize) {
        self.buffer.clear();
        self.buffer = encode_into(std::mem::take(&mut self.buffer), value);
    }

    /// Reads the next part of the file. At its end, compares it with what was written and starts
    /// again.
    pub fn scrub_next_part(&mut self, directory: &Directory) -> ScrubResult {
        let offset = self.scrubbed.size_bytes;
        if offset == 0 {
            directory.evict_file(WAL_FILE_NAME);
        }
        let length = (self.written.size_bytes - offset).min(SCRUB_PART_SIZE_BYTES);
        if let Ok(bytes) = directory.read_at(WAL_FILE_NAME, offset as u64, length) {
            self.scrubbed.extend(&bytes);
            if self.scrubbed.size_bytes < self.written.size_bytes {
                return ScrubResult::Unfinished;
            }
        }
        let is_intact = std::mem::take(&mut self.scrubbed) == self.written;
        if is_intact { ScrubResult::Intact } else { ScrubResult::Damaged }
    }
}

impl Prefix {
    fn add_record(&mut self, payload: &[u8]) {
        self.extend(&FRAMING.build_header(self.size_bytes as u64, payload));
        self.extend(payload);
    }

    fn extend(&mut self, bytes: &[u8]) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(bytes);
        *self = Self { size_bytes: self.size_bytes + bytes.len(), checksum: hasher.finalize() };
    }
}

fn read_image<'a>(payloads: &mut impl Iterator<Item = &'a [u8]>) -> Option<LogImage> {
    let data = payloads.next()?.to_vec().into();
    let (last_id, hard_state, entries) = decode(payloads.next()?).ok()?;
    Some(LogImage { hard_state, snapshot: Snapshot { last_id, data }, entries })
}

impl RestartMark {
    /// Returns whether this mark proves `contents` current.
    pub fn matches_wal(&self, contents: &WalContents) -> bool {
        !contents.is_damaged
            && (*self == Self::from(&contents.log) || Some(*self) == contents.previous_mark)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::storage::directory::frame_record;
    use crate::storage::memory_disk::MemoryDisk;
    use crate::storage::raft_log::LogId;

    /// Writes entries 1 and 2, then replaces entry 2. Returns the offset of the last record.
    fn write_sample(disk: &Arc<MemoryDisk>) -> usize {
        let mut writer = WalWriter::default();
        writer
            .replace_file(&disk.to_directory(), &"state", LogId::default(), &RaftLog::default())
            .unwrap();
        let mut last_offset = 0;
        for (term, index) in [(1, 1), (1, 2), (2, 2)] {
            last_offset = read_bytes(disk).len();
            let entry = RaftEntry { id: LogId { term, index }, data: "batch".into() };
            writer.append_update(HardState { term, vote: 1, commit_index: 1 }, &[entry]).unwrap();
        }
        last_offset
    }

    fn read_bytes(disk: &Arc<MemoryDisk>) -> Vec<u8> {
        disk.copy_files()[WAL_FILE_NAME].clone()
    }

    fn write_bytes(disk: &MemoryDisk, bytes: &[u8]) {
        disk.restore_files([(WAL_FILE_NAME.to_owned(), bytes.to_vec())].into());
    }

    #[test]
    fn replays_updates_that_truncate_the_log() {
        let disk = Arc::new(MemoryDisk::default());
        write_sample(&disk);
        let contents = load_wal(&disk.to_directory()).unwrap();
        let terms: Vec<u64> = contents.log.iter_after(0).map(|entry| entry.id.term).collect();
        assert_eq!(terms, [1, 2]);
        assert_eq!(contents.previous_mark.unwrap().last_id, LogId { term: 1, index: 2 });
        assert!(!contents.is_damaged);
    }

    #[test]
    fn drops_a_torn_final_record_without_reporting_damage() {
        let disk = Arc::new(MemoryDisk::default());
        let last_offset = write_sample(&disk);
        let bytes = read_bytes(&disk);
        for length in last_offset..bytes.len() {
            write_bytes(&disk, &bytes[..length]);
            let contents = load_wal(&disk.to_directory()).unwrap();
            assert_eq!(contents.log.get_last_id(), LogId { term: 1, index: 2 });
            assert!(!contents.is_damaged, "length {length}");
        }
    }

    #[test]
    fn detects_every_flipped_bit() {
        let disk = Arc::new(MemoryDisk::default());
        let last_offset = write_sample(&disk);
        let mark = RestartMark::from(&load_wal(&disk.to_directory()).unwrap().log);
        for bit_index in 0..read_bytes(&disk).len() * 8 {
            disk.flip_bit(WAL_FILE_NAME, bit_index);
            let contents = load_wal(&disk.to_directory()).unwrap();
            assert!(!mark.matches_wal(&contents), "bit_index {bit_index}");
            assert_eq!(contents.is_damaged, bit_index / 8 < last_offset, "bit_index {bit_index}");
            disk.flip_bit(WAL_FILE_NAME, bit_index);
        }
    }

    #[test]
    fn scrub_finds_a_flipped_bit_in_any_part_and_a_truncation() {
        let (disk, mut writer) = (Arc::new(MemoryDisk::default()), WalWriter::default());
        let state = vec![7u8; 2 * SCRUB_PART_SIZE_BYTES];
        writer
            .replace_file(&disk.to_directory(), &state, LogId::default(), &RaftLog::default())
            .unwrap();
        assert_eq!(writer.scrub_next_part(&disk.to_directory()), ScrubResult::Unfinished);
        writer.append_update(HardState::default(), &[]).unwrap();
        let mut finish_scrub = || {
            let mut results =
                std::iter::repeat_with(|| writer.scrub_next_part(&disk.to_directory()));
            results.find(|result| *result != ScrubResult::Unfinished).unwrap()
        };
        let bytes = read_bytes(&disk);
        for offset in [0, SCRUB_PART_SIZE_BYTES, bytes.len() - 1] {
            assert_eq!(finish_scrub(), ScrubResult::Intact);
            disk.flip_bit(WAL_FILE_NAME, offset * 8);
            assert_eq!(finish_scrub(), ScrubResult::Damaged, "offset {offset}");
            disk.flip_bit(WAL_FILE_NAME, offset * 8);
        }
        write_bytes(&disk, &bytes[..bytes.len() - 1]);
        assert_eq!(finish_scrub(), ScrubResult::Damaged);
    }

    #[test]
    fn writes_a_format_version_that_earlier_releases_refuse() {
        let disk = Arc::new(MemoryDisk::default());
        write_sample(&disk);
        for version in [2u32, 3] {
            assert!(!read_bytes(&disk).starts_with(&frame_record(&encode(&version))));
        }
    }

    #[test]
    fn refuses_an_unknown_format_version() {
        let disk = Arc::new(MemoryDisk::default());
        write_bytes(&disk, &frame_record(&encode(&5u32)));
        let error = load_wal(&disk.to_directory()).err().unwrap();
        assert_eq!(error.to_string(), "raft.wal has format version 5, expected 4");
    }
}
