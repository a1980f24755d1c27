//! The write-ahead log: one file with a [`LogImage`] followed by updates.
//!
//! A record is `length: u32, payload CRC-32, header CRC-32, payload`, little-endian. Compaction
//! replaces the file atomically, so a snapshot and its entries can never disagree.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use vfq_core::encoding::{decode, encode_into};

use super::disk::Disk;
use super::mark::Mark;
use super::raft_log::{HardState, LogId, LogImage, RaftEntry, RaftLog, Snapshot};

pub(crate) const WAL_FILE_NAME: &str = "raft.wal";

/// The payload of the first record. It covers the archive's files too.
const FORMAT_VERSION: u32 = 2;

const HEADER_SIZE_BYTES: usize = 12;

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
    pub previous_mark: Option<Mark>,
    /// Whether a record that was once durable is unreadable. A torn final record does not count.
    pub is_damaged: bool,
}

/// Reads the write-ahead log without changing it. Fails on an unknown format version, so that an
/// older program never treats a newer directory as damaged and overwrites it.
pub(crate) fn load_wal(disk: &dyn Disk) -> io::Result<WalContents> {
    let Some(bytes) = disk.read_file(WAL_FILE_NAME)? else {
        return Ok(WalContents::default());
    };
    let mut input = bytes.as_slice();
    let image = match read_record::<u32>(&mut input) {
        Some(FORMAT_VERSION) => read_image(&mut input),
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
    let mut previous_mark = None;
    while let Some((hard_state, entries)) = read_record::<(HardState, Vec<RaftEntry>)>(&mut input) {
        let mark = Mark::from(&log);
        if !log.update(hard_state, &entries) {
            break;
        }
        previous_mark = Some(mark);
    }
    // Each record is synced before the next is written, so a readable record after an unreadable
    // one rules out a torn write.
    let is_damaged = (0..input.len()).any(|offset| split_record(&input[offset..]).is_some());
    Ok(WalContents { snapshot: image.map(|image| image.snapshot), log, previous_mark, is_damaged })
}

/// Writes the write-ahead log, and reads it back to find damage.
#[derive(Default)]
pub(crate) struct WalWriter {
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
        disk: &dyn Disk,
        state: &impl Serialize,
        applied_id: LogId,
        log: &RaftLog,
    ) -> io::Result<()> {
        let entries: Vec<_> = log.iter_after(applied_id.index).collect();
        self.buffer.clear();
        push_record(&FORMAT_VERSION, &mut self.buffer);
        push_record(state, &mut self.buffer);
        push_record(&(applied_id, log.hard_state, entries), &mut self.buffer);
        disk.replace_file(WAL_FILE_NAME, &self.buffer)?;
        (self.written, self.scrubbed) = Default::default();
        self.written.extend(&self.buffer);
        self.image_size_bytes = self.buffer.len();
        Ok(())
    }

    /// Durably appends the arguments of a [`RaftLog::update`].
    pub fn append_update(
        &mut self,
        disk: &dyn Disk,
        hard_state: HardState,
        entries: &[RaftEntry],
    ) -> io::Result<()> {
        self.buffer.clear();
        push_record(&(hard_state, entries), &mut self.buffer);
        disk.append_to_file(WAL_FILE_NAME, &self.buffer)?;
        self.written.extend(&self.buffer);
        Ok(())
    }

    /// Reads the next part of the file. At its end, compares it with what was written and starts
    /// again.
    pub fn scrub_next_part(&mut self, disk: &dyn Disk) -> ScrubResult {
        let offset = self.scrubbed.size_bytes;
        let length = (self.written.size_bytes - offset).min(SCRUB_PART_SIZE_BYTES);
        if let Ok(bytes) = disk.read_at(WAL_FILE_NAME, offset as u64, length) {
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
    fn extend(&mut self, bytes: &[u8]) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(bytes);
        *self = Self { size_bytes: self.size_bytes + bytes.len(), checksum: hasher.finalize() };
    }
}

pub(crate) fn encode_record(value: &impl Serialize) -> Vec<u8> {
    let mut record = Vec::new();
    push_record(value, &mut record);
    record
}

fn push_record(value: &impl Serialize, buffer: &mut Vec<u8>) {
    let offset = buffer.len();
    buffer.extend([0; HEADER_SIZE_BYTES]);
    *buffer = encode_into(std::mem::take(buffer), value);
    let (header, payload) = buffer[offset..].split_at_mut(HEADER_SIZE_BYTES);
    let length = u32::try_from(payload.len()).expect("a record is smaller than 4 GiB");
    let (fields, header_checksum) = header.split_at_mut(8);
    fields.copy_from_slice([length, crc32fast::hash(payload)].map(u32::to_le_bytes).as_flattened());
    header_checksum.copy_from_slice(&crc32fast::hash(fields).to_le_bytes());
}

fn read_image(input: &mut &[u8]) -> Option<LogImage> {
    let (state, rest) = split_record(input)?;
    *input = rest;
    let (last_id, hard_state, entries) = read_record(input)?;
    let snapshot = Snapshot { last_id, data: state.to_vec().into() };
    Some(LogImage { hard_state, snapshot, entries })
}

/// Decodes the record at the start of `input` and, if it is valid, advances past it.
pub(crate) fn read_record<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    let (payload, rest) = split_record(input)?;
    let value = decode(payload).ok()?;
    *input = rest;
    Some(value)
}

/// Returns the payload of the first record and the bytes after it, if both checksums match.
pub(crate) fn split_record(input: &[u8]) -> Option<(&[u8], &[u8])> {
    let (header, rest) = input.split_first_chunk::<HEADER_SIZE_BYTES>()?;
    let (fields, _) = header.as_chunks::<4>();
    let [length, payload_checksum, header_checksum] =
        [0, 1, 2].map(|index| u32::from_le_bytes(fields[index]));
    if crc32fast::hash(&header[..8]) != header_checksum {
        return None;
    }
    rest.split_at_checked(length as usize)
        .filter(|(payload, _)| crc32fast::hash(payload) == payload_checksum)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::memory_disk::MemoryDisk;
    use crate::storage::raft_log::LogId;

    /// Writes entries 1 and 2, then replaces entry 2. Returns the offset of the last record.
    fn write_sample(disk: &MemoryDisk) -> usize {
        let mut writer = WalWriter::default();
        writer.replace_file(disk, &"state", LogId::default(), &RaftLog::default()).unwrap();
        let mut last_offset = 0;
        for (term, index) in [(1, 1), (1, 2), (2, 2)] {
            last_offset = read_bytes(disk).len();
            let entry = RaftEntry { id: LogId { term, index }, data: "batch".into() };
            writer
                .append_update(disk, HardState { term, vote: 1, commit_index: 1 }, &[entry])
                .unwrap();
        }
        last_offset
    }

    fn read_bytes(disk: &MemoryDisk) -> Vec<u8> {
        disk.read_file(WAL_FILE_NAME).unwrap().unwrap()
    }

    #[test]
    fn replays_updates_that_truncate_the_log() {
        let disk = MemoryDisk::default();
        write_sample(&disk);
        let contents = load_wal(&disk).unwrap();
        let terms: Vec<u64> = contents.log.iter_after(0).map(|entry| entry.id.term).collect();
        assert_eq!(terms, [1, 2]);
        assert_eq!(contents.previous_mark.unwrap().last_id, LogId { term: 1, index: 2 });
        assert!(!contents.is_damaged);
    }

    #[test]
    fn drops_a_torn_final_record_without_reporting_damage() {
        let disk = MemoryDisk::default();
        let last_offset = write_sample(&disk);
        let bytes = read_bytes(&disk);
        for length in last_offset..bytes.len() {
            disk.replace_file(WAL_FILE_NAME, &bytes[..length]).unwrap();
            let contents = load_wal(&disk).unwrap();
            assert_eq!(contents.log.get_last_id(), LogId { term: 1, index: 2 });
            assert!(!contents.is_damaged, "length {length}");
        }
    }

    #[test]
    fn detects_every_flipped_bit() {
        let disk = MemoryDisk::default();
        let last_offset = write_sample(&disk);
        let mark = Mark::from(&load_wal(&disk).unwrap().log);
        for bit_index in 0..read_bytes(&disk).len() * 8 {
            disk.flip_bit(WAL_FILE_NAME, bit_index);
            let contents = load_wal(&disk).unwrap();
            assert!(!mark.matches_wal(&contents), "bit_index {bit_index}");
            assert_eq!(contents.is_damaged, bit_index / 8 < last_offset, "bit_index {bit_index}");
            disk.flip_bit(WAL_FILE_NAME, bit_index);
        }
    }

    #[test]
    fn scrub_finds_a_flipped_bit_in_any_part_and_a_truncation() {
        let (disk, mut writer) = (MemoryDisk::default(), WalWriter::default());
        let state = vec![7u8; 2 * SCRUB_PART_SIZE_BYTES];
        writer.replace_file(&disk, &state, LogId::default(), &RaftLog::default()).unwrap();
        assert_eq!(writer.scrub_next_part(&disk), ScrubResult::Unfinished);
        writer.append_update(&disk, HardState::default(), &[]).unwrap();
        let mut finish_scrub = || {
            let mut results = std::iter::repeat_with(|| writer.scrub_next_part(&disk));
            results.find(|result| *result != ScrubResult::Unfinished).unwrap()
        };
        let bytes = read_bytes(&disk);
        for offset in [0, SCRUB_PART_SIZE_BYTES, bytes.len() - 1] {
            assert_eq!(finish_scrub(), ScrubResult::Intact);
            disk.flip_bit(WAL_FILE_NAME, offset * 8);
            assert_eq!(finish_scrub(), ScrubResult::Damaged, "offset {offset}");
            disk.flip_bit(WAL_FILE_NAME, offset * 8);
        }
        disk.replace_file(WAL_FILE_NAME, &bytes[..bytes.len() - 1]).unwrap();
        assert_eq!(finish_scrub(), ScrubResult::Damaged);
    }

    #[test]
    fn refuses_an_unknown_format_version() {
        let disk = MemoryDisk::default();
        disk.replace_file(WAL_FILE_NAME, &encode_record(&3u32)).unwrap();
        let error = load_wal(&disk).err().unwrap();
        assert_eq!(error.to_string(), "raft.wal has format version 3, expected 2");
    }
}
