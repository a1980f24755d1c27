//! Key entries, which bind keys to rows.
//!
//! A load stores entries only for the keys that it changes, and then all entries of such a key. So
//! the state of a key is that in the source's latest load that has it and is not undone. An undo
//! writes no entry.

use serde::{Deserialize, Serialize};
use vfq_core::encoding::encode;
use vfq_files::FileError;
use vfq_files::record_log::{Extent, RecordReader};

use super::{RowRecord, read_column};
use crate::declaration::{NO_VERSION, RecordVersion};

/// A lookup of one key reads one block, of about 120 kB.
pub const MAX_BLOCK_ENTRIES: usize = 4096;

const IS_TOMBSTONE: u8 = 1;
const HAS_TAG: u8 = 2;
const HAS_VERSION: [u8; 2] = [4, 8];

/// A row of a key, or its tombstone. The fields are in the order by which a join sorts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct KeyEntry {
    /// Covers the names of the key's columns, and is uniformly distributed.
    pub key: u128,
    /// Its meaning depends on the step of a join. It is 0 in the `rows` file.
    pub tag: u32,
    pub version: RecordVersion,
    /// A keyed hash of the row's values, and the row's index. `None` for a deletion.
    pub row: Option<(u64, u32)>,
}

/// Consecutive entries of one load, sorted by key.
#[derive(Serialize, Deserialize)]
pub struct KeyBlock {
    /// The high 32 bits of the first and the last key.
    pub prefixes: (u32, u32),
    pub extent: Extent,
}

pub struct EncodedKeyBlock {
    pub prefixes: (u32, u32),
    pub payload: Vec<u8>,
}

impl KeyEntry {
    pub fn encode_to(&self, output: &mut Vec<u8>) {
        let flag = |is_set: bool, flag: u8| if is_set { flag } else { 0 };
        let has_version = self.version.map(|part| part != i128::MIN);
        output.push(
            flag(self.row.is_none(), IS_TOMBSTONE)
                | flag(self.tag != 0, HAS_TAG)
                | flag(has_version[0], HAS_VERSION[0])
                | flag(has_version[1], HAS_VERSION[1]),
        );
        output.extend_from_slice(&self.key.to_le_bytes());
        if let Some((value_hash, index)) = self.row {
            output.extend_from_slice(&value_hash.to_le_bytes());
            output.extend_from_slice(&index.to_le_bytes());
        }
        if self.tag != 0 {
            output.extend_from_slice(&self.tag.to_le_bytes());
        }
        for part in self.version.iter().filter(|&&part| part != i128::MIN) {
            let mut buffer = [0; 19];
            let bytes = postcard::to_slice(part, &mut buffer).expect("a varint has 19 bytes");
            output.extend_from_slice(bytes);
        }
    }

    /// Decodes the first entry of `input`, and advances past it.
    #[inline(always)]
    pub fn decode_from(input: &mut &[u8]) -> Option<Self> {
        let [flags] = take_bytes(input)?;
        let key = u128::from_le_bytes(take_bytes(input)?);
        let mut entry = Self { key, tag: 0, version: NO_VERSION, row: None };
        if flags & IS_TOMBSTONE == 0 {
            let value_hash = u64::from_le_bytes(take_bytes(input)?);
            entry.row = Some((value_hash, u32::from_le_bytes(take_bytes(input)?)));
        }
        if flags & HAS_TAG != 0 {
            entry.tag = u32::from_le_bytes(take_bytes(input)?);
        }
        for (part, flag) in entry.version.iter_mut().zip(HAS_VERSION) {
            if flags & flag != 0 {
                (*part, *input) = postcard::take_from_bytes(input).ok()?;
            }
        }
        Some(entry)
    }

    /// Returns the entry with another row index.
    pub fn map_index(self, map: impl FnOnce(u32) -> u32) -> Self {
        Self { row: self.row.map(|(value_hash, index)| (value_hash, map(index))), ..self }
    }
}

impl KeyBlock {
    /// Returns the entries whose key has a prefix that `is_needed`.
    pub fn read_entries(
        &self,
        reader: &RecordReader,
        is_needed: impl Fn(u32) -> bool,
    ) -> Result<Vec<KeyEntry>, FileError> {
        read_column(reader, self.extent, |mut bytes| {
            let mut entries = Vec::new();
            while !bytes.is_empty() {
                let entry = KeyEntry::decode_from(&mut bytes)?;
                if is_needed(get_prefix(entry.key)) {
                    entries.push(entry);
                }
            }
            Some(entries)
        })
    }
}

/// Encodes `entries`, which are sorted by key.
pub fn encode_key_blocks(entries: &[KeyEntry]) -> Vec<EncodedKeyBlock> {
    let encode_block = |entries: &[KeyEntry]| {
        let mut bytes = Vec::with_capacity(entries.len() * 32);
        entries.iter().for_each(|entry| KeyEntry { tag: 0, ..*entry }.encode_to(&mut bytes));
        let prefixes = (get_prefix(entries[0].key), get_prefix(entries[entries.len() - 1].key));
        EncodedKeyBlock { prefixes, payload: encode(&RowRecord::Column(&bytes)) }
    };
    entries.chunks(MAX_BLOCK_ENTRIES).map(encode_block).collect()
}

pub fn get_prefix(key: u128) -> u32 {
    (key >> 96) as u32
}

fn take_bytes<const SIZE: usize>(input: &mut &[u8]) -> Option<[u8; SIZE]> {
    let (bytes, remainder) = input.split_first_chunk()?;
    *input = remainder;
    Some(*bytes)
}
