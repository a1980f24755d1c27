//! The format of the `rows` file.
//!
//! Rows arrive in loads. A load is a series of column records followed by one [`LoadRecord`] that
//! lists them, so it exists only once that last record does. Records that name a load use its
//! *change index*: the number of appends, retractions and rowless loads before it.

mod bit_packing;
pub mod block;
pub mod column_codec;
pub mod key_entry;
mod legacy;
pub mod patient_spelling;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vfq_core::encoding::decode;
use vfq_core::hash::hash_value;
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, MAX_ROW_COUNT};
use vfq_files::FileError;
use vfq_files::record_log::{Extent, RecordReader};

use self::block::{Block, MAX_BLOCK_ROWS};
use self::key_entry::KeyBlock;
use self::legacy::{CheckedLoad, EmptyLoad, LegacyLoad, RepeatedLoad};
use self::patient_spelling::PatientSpelling;
use crate::declaration::{DateRange, LoadMode};
use crate::load::LoadId;
use crate::position::Position;
use crate::row_log::RowLogRange;

pub const ROWS_FILE_NAME: &str = "rows";
/// Stands for a row that was lost for good.
pub const LOST_ROW: u32 = u32::MAX;

#[derive(Serialize, Deserialize)]
pub enum RowRecord<'a> {
    /// One column of a block, the leaves of its erased rows, or a block of key entries.
    Column(#[serde(borrow, with = "serde_bytes")] &'a [u8]),
    LegacyLoad(LegacyLoad),
    /// A checkpoint has included a root over the first `change_count` changes.
    Confirm {
        change_count: u64,
    },
    /// The loads with these change indexes no longer exist.
    Discard {
        change_indexes: Vec<u64>,
    },
    LegacyCheckedLoad(CheckedLoad),
    /// Sets or removes the records of attributes.
    Attributes(Vec<(AttributeId, Option<HeldAttribute>)>),
    /// The owner publishes the earlier loads after this number of resets, which the log had in
    /// this epoch.
    ResetCount {
        reset_count: u32,
        epoch_number: u32,
    },
    LegacyEmptyLoad(EmptyLoad),
    LegacyRepeatedLoad(RepeatedLoad),
    LegacyUnverifiedReplacement(CheckedLoad),
    LegacyReplacement(CheckedLoad),
    /// Completes a load.
    Load(Box<LoadRecord>),
    /// The file of this unconfirmed load has been read again, so it is not the only copy of its rows.
    MarkReplacement {
        change_index: u64,
    },
    /// Moves loads to a source. No root covers it, unlike [`LoadKind::Assignment`].
    LegacyAssign {
        loads: Vec<LoadReference>,
        source: String,
    },
    /// Replaces the spellings of each patient key that it has.
    PatientSpellings(Vec<PatientSpelling>),
    /// The keyed identifiers of the files that any load with `load_id` has appended.
    Parts {
        load_id: LoadId,
        part_ids: Vec<LoadId>,
    },
    /// The loads that start before `change_count` have the rules of format 4. This carries the count
    /// from a root that a reset has voided to the next root.
    LegacyRulesEnd {
        change_count: u64,
    },
}

/// An attribute that the log has shown the owner to hold.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct HeldAttribute {
    pub definition: Attribute,
    /// The first row that could have a value, once a logged root has committed to the attribute.
    pub first_row_index: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct LoadRecord {
    pub header: LoadHeader,
    pub role: LoadRole,
    /// As in [`RowRecord::ResetCount`]. The earliest programs stored none.
    pub reset_count: Option<u32>,
    /// Identifies the secret that salted `row_log`.
    pub secret_fingerprint: Option<u64>,
    /// The indexes and the hashes of the appended rows.
    pub row_log: RowLogRange,
    /// The number of retractions before the load.
    pub first_retraction: u64,
    /// The number of rowless loads before the load.
    pub earlier_rowless_count: u64,
    /// The indexes of the retracted rows, ascending.
    #[serde(with = "ascending_indexes")]
    pub retracted_rows: Vec<u32>,
    /// Empty if the rows come from the history source.
    pub blocks: Vec<Block>,
    /// An aborted load's offsets are used again, so a copy of the file that was made meanwhile can
    /// hold intact columns of both. The XOR of [`hash_column`] tells them apart.
    pub column_digest: Option<u64>,
    /// The entries of the keys that the load changes, by ascending key.
    pub key_blocks: Vec<KeyBlock>,
    /// As `column_digest`, for `key_blocks`.
    pub key_block_digest: u64,
    /// Only in records of earlier releases.
    #[serde(skip)]
    pub legacy: legacy::LegacyFields,
}

/// What a load means, apart from its rows.
#[derive(Clone, Serialize, Deserialize)]
pub struct LoadHeader {
    pub id: LoadId,
    /// False if a repetition may have to store rows: the load is empty, lost, or follows a lost one.
    pub has_identity: bool,
    /// Whether the load counts in [`Position::rowless_count`].
    pub is_rowless: bool,
    pub name: String,
    pub source: Source,
    pub kind: LoadKind,
    /// The registry's clock, which decides when the retracted rows are erased.
    pub clock_ms: Option<u64>,
    /// The wall clock, for people.
    pub stored_at_ms: Option<u64>,
    /// Whether the values of the retracted rows have been erased.
    pub is_erased: bool,
    pub key_storage: KeyStorage,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    Named(String),
    /// An earlier release recorded none. The rows belong to the default source until assigned.
    Unassigned,
    /// The rows come from no file, and no declared load is compared with them.
    Detached,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum LoadKind {
    /// Rows and retractions that the caller chose, or the retractions of a load that is lost.
    Direct,
    /// A file of an earlier release, which omitted the rows that it took for repeats.
    Legacy {
        input_count: u64,
        has_current_spelling: bool,
    },
    Declared(DeclaredLoad),
    /// The load's rows are copies of `restored_rows`.
    Undo {
        loads: Vec<LoadReference>,
        restored_rows: Vec<u32>,
    },
    /// Moves `loads` to the load's source.
    Assignment {
        loads: Vec<LoadReference>,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct DeclaredLoad {
    pub mode: LoadMode,
    pub key_columns: Vec<String>,
    pub is_versioned: bool,
    pub range: DateRange,
    pub as_of_us: Option<i64>,
    pub input_id: LoadId,
    pub input: InputDigest,
    /// The announced attributes that the input could have values in.
    pub attributes: Vec<AttributeId>,
    /// The digest of the source's loads against which this one was planned.
    pub base_digest: u64,
    /// A digest of the key entries that the load wrote.
    pub entry_digest: u64,
    /// The number of entries that it holds now.
    pub entry_count: u64,
}

/// Sums over the records of an input, so their order does not matter.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputDigest {
    /// The records that are not deletions.
    pub row_count: u64,
    pub values: u64,
    /// Covers keys, versions and deletions.
    pub keys: u64,
}

/// Where the key entries of a load are.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum KeyStorage {
    Own,
    /// An erasure has merged them into those of a later load.
    Merged,
    Lost,
    /// A repeated patient list of format 4, whose original has lost its patients with its rows.
    Erased,
}

/// Whether a load was stored while committed rows were missing.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoadRole {
    Original,
    Replacement,
    /// A replacement that was read without the attributes of later rows. If it is the wrong file,
    /// it may have omitted their columns.
    UnverifiedReplacement,
}

/// Names a load. Its identity alone does not, because an undone input can be loaded again.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LoadReference {
    pub id: LoadId,
    pub first_row: u64,
    /// The number of earlier loads with the same `id` and `first_row`, which appended no row.
    pub repetition: u32,
}

impl LoadHeader {
    pub fn new(id: LoadId, name: String, source: Source, kind: LoadKind) -> Self {
        Self {
            id,
            has_identity: true,
            is_rowless: false,
            name,
            source,
            kind,
            clock_ms: None,
            stored_at_ms: None,
            is_erased: false,
            key_storage: KeyStorage::Own,
        }
    }
}

impl Source {
    /// Returns the source whose declared loads change the rows.
    pub fn get_name(&self) -> Option<&str> {
        match self {
            Self::Named(name) => Some(name),
            Self::Unassigned => Some(""),
            Self::Detached => None,
        }
    }
}

impl LoadRecord {
    /// Returns the record of a load at `start` that changes nothing.
    pub fn new(header: LoadHeader, start: Position) -> Self {
        Self {
            header,
            role: LoadRole::Original,
            reset_count: None,
            secret_fingerprint: None,
            row_log: RowLogRange::empty(start.appended_count),
            first_retraction: start.retracted_count,
            earlier_rowless_count: start.rowless_count,
            retracted_rows: Vec::new(),
            blocks: Vec::new(),
            column_digest: Some(0),
            key_blocks: Vec::new(),
            key_block_digest: 0,
            legacy: Default::default(),
        }
    }

    pub fn read(reader: &RecordReader, extent: Extent) -> Result<Self, FileError> {
        reader.read_record(extent, |payload| decode::<RowRecord>(payload).ok()?.into_load().ok())
    }

    pub fn get_positions(&self) -> Range<Position> {
        let rows = self.row_log.rows();
        let start = Position {
            appended_count: rows.start,
            retracted_count: self.first_retraction,
            rowless_count: self.earlier_rowless_count,
        };
        start..Position {
            appended_count: rows.end,
            retracted_count: start.retracted_count.saturating_add(self.retracted_rows.len() as u64),
            rowless_count: start.rowless_count.saturating_add(self.header.is_rowless.into()),
        }
    }

    /// Whether the blocks hold exactly the rows of `row_log`, so that a scan omits none, and the
    /// load refers only to rows before it.
    pub fn is_valid(&self) -> bool {
        let rows = self.row_log.rows();
        let mut sizes = self.blocks.iter().map(|block| u64::from(block.row_count));
        let is_earlier = |&row: &u32| u64::from(row) < rows.start;
        let has_valid_copies = match &self.header.kind {
            LoadKind::Undo { restored_rows, .. } => {
                rows.start.checked_add(restored_rows.len() as u64) == Some(rows.end)
                    && restored_rows.iter().all(|row| *row == LOST_ROW || is_earlier(row))
            }
            _ => true,
        };
        (rows.start..=MAX_ROW_COUNT).contains(&rows.end)
            && self.first_retraction <= rows.start
            && self.retracted_rows.last().is_none_or(is_earlier)
            && self.earlier_rowless_count <= MAX_ROW_COUNT
            && (!self.header.is_rowless || rows.is_empty() && self.retracted_rows.is_empty())
            && has_valid_copies
            && (self.blocks.is_empty()
                || sizes.clone().sum::<u64>() == rows.end - rows.start
                    && sizes.all(|row_count| row_count <= MAX_BLOCK_ROWS as u64))
    }
}

/// Returns the digest of one column record.
pub fn hash_column(extent: Extent, payload: &[u8]) -> u64 {
    compute_digest(&(extent, blake3::hash(payload).as_bytes()))
}

pub fn compute_digest(value: &impl Serialize) -> u64 {
    let hash = hash_value("vfq/load-history/v1", value);
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

/// Passes the content of the column record at `extent` to `decode_bytes`.
pub fn read_column<T>(
    reader: &RecordReader,
    extent: Extent,
    decode_bytes: impl FnOnce(&[u8]) -> Option<T>,
) -> Result<T, FileError> {
    reader.read_record(extent, |payload| match decode(payload) {
        Ok(RowRecord::Column(bytes)) => decode_bytes(bytes),
        _ => None,
    })
}

/// Encodes strictly ascending indexes as the numbers of omitted ones, which mostly take one byte.
mod ascending_indexes {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(indexes: &[u32], serializer: S) -> Result<S::Ok, S::Error> {
        let mut next = 0;
        let gaps = indexes.iter().map(|&index| index - std::mem::replace(&mut next, index + 1));
        serializer.collect_seq(gaps)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<u32>, D::Error> {
        let (mut indexes, mut next) = (Vec::<u32>::deserialize(deserializer)?, 0);
        for index in &mut indexes {
            next += u64::from(*index) + 1;
            *index = u32::try_from(next - 1).map_err(D::Error::custom)?;
        }
        Ok(indexes)
    }
}
