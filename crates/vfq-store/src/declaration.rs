//! What a command states about a load, and the batches in which it sends the input.

use serde::{Deserialize, Serialize};
use vfq_core::hash::Hash;
use vfq_rows::RowBatch;

use crate::format::patient_spelling::PatientSpelling;
use crate::load::LoadId;

/// The version of a record, compared lexicographically. A part is `i128::MIN` if it is unused or
/// NULL, and otherwise the result of [`VersionKind::encode_part`].
pub type RecordVersion = [i128; 2];
/// The version of a record that was loaded without version columns. It precedes all others.
pub const NO_VERSION: RecordVersion = [i128::MIN; 2];

/// What a part of a version counts. Parts of different kinds have no order.
#[derive(Debug, Clone, Copy)]
pub enum VersionKind {
    /// An integer.
    Integer = 0,
    /// Nanoseconds since 1970.
    Timestamp = 1,
}

/// What the input of a load means.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum LoadMode {
    /// New records.
    Append,
    /// The latest state of some keys.
    Upsert,
    /// Every record of the source in the range.
    Replace,
    /// Keys to delete.
    Delete,
}

/// An inclusive range of `service_date`, in days since 1970. It holds the undated rows only if it
/// has neither bound.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DateRange {
    /// The first date.
    pub from: Option<i64>,
    /// The last date.
    pub to: Option<i64>,
}

/// The thresholds of the guards.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct GuardLimits {
    /// The share of the range that a load may lose. Above 0.5, it also applies to each date.
    pub max_lost_share: f64,
    /// The share of the added rows that may equal remaining rows.
    pub max_equal_share: f64,
}

/// The meaning of a load, which the command states before it sends any row.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Declaration {
    /// The path of the input, for messages.
    pub name: String,
    /// The source that the load changes. The default source is empty.
    pub source: String,
    /// `None` is an append that must not overlap the source, unless it has a key or a label.
    pub mode: Option<LoadMode>,
    /// The normalized names of the key's columns. Keys of different lists never match.
    pub key_columns: Vec<String>,
    /// Whether the input lists patients. A `delete` opts them out, and an `upsert` lifts that.
    pub is_by_patient: bool,
    /// Whether patient identifiers that differ only in case are one person without a confirmation.
    pub ignores_patient_case: bool,
    /// Whether patient identifiers with one bare form are different people without a confirmation.
    pub allows_similar_patients: bool,
    /// Whether several rows may have one key and version.
    pub has_multirow_keys: bool,
    /// Whether each record has a version.
    pub is_versioned: bool,
    /// The dates that the rows may have, and that a `replace` replaces.
    pub range: DateRange,
    /// The time of the extract, in microseconds since 1970.
    pub as_of_us: Option<i64>,
    /// The thresholds of the guards.
    pub limits: GuardLimits,
}

/// Consecutive records of the input. Each vector is empty, or has one element for each row.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadBatch {
    /// The values. Those of a deletion are ignored.
    pub rows: RowBatch,
    /// The keyed hashes of the keys. Required if the load has key columns.
    #[serde(with = "key_bytes")]
    pub keys: Vec<u128>,
    /// Any number of `keys` that have a fraction of several zeros, each with its hash without that.
    pub key_aliases: Vec<(u128, u128)>,
    /// Required if the load is versioned.
    pub versions: Vec<RecordVersion>,
    /// Marks the records that are not stored, and whose key is deleted. A `delete` needs none.
    pub is_deleted: Vec<bool>,
    /// The spellings of patient identifiers that no earlier batch has, in any number.
    pub spellings: Vec<PatientSpelling>,
}

/// What the command knows only after it has read the input, and what it wants done.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitRequest {
    /// The hash of the input's bytes, or of its label.
    pub input_id: LoadId,
    /// Whether `input_id` comes from `--load-id`.
    pub is_labeled: bool,
    /// A hash of the options that decide the values and keys. The identity of an append omits it.
    pub mapping_digest: Hash,
    /// Whether an input whose load was undone is skipped, and not loaded again.
    pub skips_undone: bool,
    /// Whether to return the plan and store nothing.
    pub is_dry_run: bool,
    /// The code of the only plan that may be stored. It overrides the guards.
    pub confirm_code: Option<String>,
    /// The files with records, if the load is an append with neither a key nor a label.
    pub parts: Vec<InputPart>,
}

/// One file of an input.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputPart {
    /// The index of the file in the input.
    pub file_index: usize,
    /// The `input_id` of a load of only this file.
    pub id: LoadId,
    /// `id`, and any other `input_id` with which an earlier release can have stored the file.
    pub load_ids: Vec<LoadId>,
}

impl VersionKind {
    /// Returns the part that has `value` above the bit of the kind, unless that overflows.
    pub fn encode_part(self, value: i128) -> Option<i128> {
        value.checked_mul(2).filter(|&part| part != i128::MIN).map(|part| part | self as i128)
    }

    /// Returns whether no part has one kind in `left` and the other in `right`.
    pub fn are_comparable(left: RecordVersion, right: RecordVersion) -> bool {
        let mut parts = left.into_iter().zip(right);
        parts.all(|(left, right)| left.min(right) == i128::MIN || (left ^ right) & 1 == 0)
    }
}

impl DateRange {
    /// Returns whether the range holds `date`, which is `None` for an undated row.
    pub fn contains(self, date: Option<i64>) -> bool {
        date.map_or(self == Self::default(), |date| {
            self.from.is_none_or(|from| from <= date) && self.to.is_none_or(|to| date <= to)
        })
    }

    /// Returns whether any date is in both ranges.
    pub fn overlaps(self, other: Self) -> bool {
        let first_date = self.from.max(other.from).unwrap_or(i64::MIN);
        self.contains(Some(first_date)) && other.contains(Some(first_date))
    }
}

impl Default for GuardLimits {
    fn default() -> Self {
        Self { max_lost_share: 0.05, max_equal_share: 0.25 }
    }
}

impl Declaration {
    /// Returns the mode, which defaults to an append.
    pub fn get_mode(&self) -> LoadMode {
        self.mode.unwrap_or(LoadMode::Append)
    }

    /// Returns whether the load has key columns.
    pub fn has_key(&self) -> bool {
        !self.key_columns.is_empty()
    }
}

impl From<RowBatch> for LoadBatch {
    fn from(rows: RowBatch) -> Self {
        Self { rows, ..Self::default() }
    }
}

impl CommitRequest {
    /// Returns the request that stores the input with the content hash `input_id`.
    pub fn new(input_id: LoadId) -> Self {
        Self {
            input_id,
            is_labeled: false,
            mapping_digest: Hash::ZERO,
            skips_undone: false,
            is_dry_run: false,
            confirm_code: None,
            parts: Vec::new(),
        }
    }
}

/// Encodes keys as one byte string. As varints they would take 19 bytes each, and most of the time.
mod key_bytes {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(keys: &[u128], serializer: S) -> Result<S::Ok, S::Error> {
        let bytes = Vec::from_iter(keys.iter().map(|key| key.to_le_bytes()));
        serializer.serialize_bytes(bytes.as_flattened())
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<u128>, D::Error> {
        let bytes = serde_bytes::ByteBuf::deserialize(deserializer)?;
        Ok(bytes.as_chunks().0.iter().copied().map(u128::from_le_bytes).collect())
    }
}
