//! The write-ahead log: one file with a [`LogImage`] followed by updates.
//!
//! A record is `length: u32, payload CRC-32, header CRC-32, payload`, little-endian. Compaction
//! replaces the file atomically, so a snapshot and its entries can never disagree.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use vfq_core::encoding::{decode, encode};

use super::disk::Disk;
use super::mark::Mark;
use super::raft_log::{HardState, LogImage, RaftEntry, RaftLog, Snapshot};

pub(crate) const WAL_FILE_NAME: &str = "raft.wal";

/// The payload of the first record. It covers the archive's files too.
const FORMAT_VERSION: u32 = 1;

const HEADER_SIZE_BYTES: usize = 12;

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
        Some(FORMAT_VERSION) => read_record::<LogImage>(&mut input),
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

/// Durably replaces the write-ahead log with `image`.
pub(crate) fn replace_wal(disk: &dyn Disk, image: &LogImage) -> io::Result<()> {
    let mut bytes = encode_record(&FORMAT_VERSION);
    bytes.extend(encode_record(image));
    disk.replace_file(WAL_FILE_NAME, &bytes)
}

/// Durably appends the arguments of a [`RaftLog::update`], and returns the record's size.
pub(crate) fn append_to_wal(
    disk: &dyn Disk,
    hard_state: HardState,
    entries: &[RaftEntry],
) -> io::Result<usize> {
    let record = encode_record(&(hard_state, entries));
    disk.append_to_file(WAL_FILE_NAME, &record)?;
    Ok(record.len())
}

pub(super) fn encode_record(value: &impl Serialize) -> Vec<u8> {
    let payload = encode(value);
    let length = u32::try_from(payload.len()).expect("a record is smaller than 4 GiB");
    let mut record = Vec::with_capacity(HEADER_SIZE_BYTES + payload.len());
    record.extend(length.to_le_bytes());
    record.extend(crc32fast::hash(&payload).to_le_bytes());
    record.extend(crc32fast::hash(&record).to_le_bytes());
    record.extend(payload);
    record
}

/// Decodes the record at the start of `input` and, if it is valid, advances past it.
pub(super) fn read_record<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    let (payload, rest) = split_record(input)?;
    let value = decode(payload).ok()?;
    *input = rest;
    Some(value)
}

/// Returns the payload of the first record and the bytes after it, if both checksums match.
fn split_record(input: &[u8]) -> Option<(&[u8], &[u8])> {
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
        replace_wal(disk, &LogImage::default()).unwrap();
        let mut last_offset = 0;
        for (term, index) in [(1, 1), (1, 2), (2, 2)] {
            last_offset = read_bytes(disk).len();
            let entry = RaftEntry { id: LogId { term, index }, data: "batch".into() };
            append_to_wal(disk, HardState { term, vote: 1, commit_index: 1 }, &[entry]).unwrap();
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
    fn refuses_an_unknown_format_version() {
        let disk = MemoryDisk::default();
        disk.replace_file(WAL_FILE_NAME, &encode_record(&2u32)).unwrap();
        let error = load_wal(&disk).err().unwrap();
        assert_eq!(error.to_string(), "raft.wal has format version 2, expected 1");
    }
}
