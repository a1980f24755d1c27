//! The reasons that a load, an undo or an assignment stores nothing, and cannot be confirmed.
#![allow(missing_docs, reason = "the messages describe the variants and their fields")]

use serde::{Deserialize, Serialize};
use vfq_replica::Rejection;

use crate::declaration::LoadMode;
use crate::outcome::format_date;

/// A `record_index` counts the records of the input from 0, including deletions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("--mode {0} requires --id-column")]
    MissingKey(LoadMode),
    #[error("--version-column and --multirow-keys require --id-column")]
    KeyOptionWithoutKey,
    #[error("--from is after --to")]
    EmptyRange,
    #[error(
        "--mode {0} requires --as-of, the time of the extract. Only an append needs none, and an \
         upsert with --version-column in a source that has only such loads"
    )]
    MissingAsOf(LoadMode),
    #[error(
        "--as-of precedes that of load {load_number} ({name}), whose range overlaps, so this \
         older extract would overwrite newer rows"
    )]
    OutOfOrder { load_number: u64, name: String },
    #[error(
        "an earlier release recorded no source for {load_count} loads, first load \
         {first_load_number}; classify them with vfq owner assign [--source NAME] LOAD..."
    )]
    UnassignedLoads { load_count: u64, first_load_number: u64 },
    #[error(
        "the source's stored rows have {}, but this load has {}. Load a complete export once with \
         --mode replace and --as-of, or give a different table its own --source",
        describe_key(stored_columns),
        describe_key(declared_columns)
    )]
    OtherKey { stored_columns: Vec<String>, declared_columns: Vec<String> },
    #[error(
        "the source's keys up to load {load_number} no longer count, because a load or its keys were \
         damaged or lost since. Restore a backup of rows, or load a complete export once \
         with --mode replace and --as-of, and without a range"
    )]
    LostKeys { load_number: u64 },
    #[error(
        "load {load_number} ({name}) has stored this input, but may lack rows that it shared with a \
         load that a reset gave up. Repeating it would overwrite later changes, so load a complete \
         export once with --mode replace and a later --as-of"
    )]
    IncompleteLoad { load_number: u64, name: String },
    #[error(
        "the missing load {load_number} ({name}) had other keys, or another source, mode or range; \
         repeat it with its original files and options"
    )]
    OtherRepetition { load_number: u64, name: String },
    #[error("service_date {} is outside the range of --from and --to", format_date(*date))]
    OutsideRange { record_index: u64, date: Option<i64> },
    #[error("two records have one key and version, but differ. {}", advise_on_conflict(*is_versioned))]
    ConflictingRecords { record_index: u64, other_record_index: u64, is_versioned: bool },
    #[error(
        "the record's version is an integer and another version of its key is a timestamp, or the \
         reverse, so neither is later. After a change of --version-column, load a complete export \
         once with --mode replace and --as-of"
    )]
    IncomparableVersions { record_index: u64 },
    #[error(
        "the record's key is stored with the same version and other values, and the source has a \
         load with a later --as-of, so either may be newer. Remove the record if the stored one is, \
         and otherwise pass the latest --as-of"
    )]
    EqualVersions { record_index: u64 },
    #[error(
        "{key_count} keys are stored with other values or were deleted, and an append changes no \
         record. Pass --mode upsert to apply the changes"
    )]
    ChangedRecords { record_index: u64, key_count: u64 },
    #[error(
        "the source already has rows on {date_count} of the input's dates, first {}. Pass --mode \
         append if all records are new, or --mode replace with --as-of and the export's range if \
         it repeats earlier ones",
        format_date(Some(*first_date))
    )]
    OverlappingDates { date_count: u64, first_date: i64 },
    #[error(
        "{equal_count} undated rows equal stored rows of the source. Pass --mode append if all \
         records are new, or --mode replace with --as-of if the export is complete"
    )]
    EqualUndatedRows { equal_count: u64 },
    #[error(
        "load {load_number} ({name}) already stored this input in the source {other_source:?}; to \
         move it, use vfq owner assign or vfq owner undo"
    )]
    OtherSource { load_number: u64, name: String, other_source: String },
    #[error(
        "load {load_number} ({name}) already stored these bytes with options that gave other \
         values; to correct them, use --mode replace, or vfq owner undo {load_number} first"
    )]
    OtherValues { load_number: u64, name: String },
    #[error("load {load_number} ({name}) has used this --load-id, and had other rows")]
    ReusedLabel { load_number: u64, name: String },
    #[error(transparent)]
    QuotaExceeded(Box<Rejection>),
    #[error("there is no load {0}; vfq owner loads lists them")]
    UnknownLoad(u64),
    #[error("load {0} is an undo or an assignment, or lost its rows; load the files again instead")]
    NotUndoable(u64),
    #[error(
        "clearing retracts all {row_count} rows and cannot be undone; to proceed, pass --confirm \
         {row_count}"
    )]
    UnconfirmedClear { row_count: u64 },
    #[error("load {0} cannot be undone, because rows that it retracted have been erased")]
    ErasedRows(u64),
    #[error(
        "the later loads {load_numbers:?} of the source may depend on this one; pass --cascade to \
         undo them too, and load their files again"
    )]
    DependentLoads { load_numbers: Vec<u64> },
    #[error(
        "the later loads {load_numbers:?} may have omitted or changed rows of this list's patients; \
         pass --cascade to undo them too, in every source, and load their files again. To end \
         opt-outs without restoring rows, use vfq owner ingest --lift-opt-outs"
    )]
    LoadsAfterOptOut { load_numbers: Vec<u64> },
    #[error("load {0} has lifted opt-outs; to renew them, use --mode delete --by-patient")]
    LiftNotUndoable(u64),
    #[error("load {0} cannot change its source, because it is not an append without a key")]
    NotAssignable(u64),
    #[error(
        "load {load_number} cannot change its source, because the later load {later_load_number} was \
         compared with the rows of the old or the new one; undo that load first, and repeat it \
         afterwards"
    )]
    DependentAssignment { load_number: u64, later_load_number: u64 },
    #[error("row {0} cannot be retracted, because it is not live")]
    RowNotLive(u64),
    #[error(
        "the input has files of load {load_number} ({name}), which was undone, so they may be wrong \
         or belong to a corrected export. Remove them, or load them with vfq owner ingest and the \
         same mapping"
    )]
    UndoneParts { load_number: u64, name: String },
}

impl Refusal {
    /// Returns the indexes of the input's records that the refusal concerns.
    pub fn list_record_indexes(&self) -> Vec<u64> {
        match *self {
            Self::OutsideRange { record_index, .. }
            | Self::IncomparableVersions { record_index }
            | Self::EqualVersions { record_index }
            | Self::ChangedRecords { record_index, .. } => {
                vec![record_index]
            }
            Self::ConflictingRecords { record_index, other_record_index, .. } => {
                vec![record_index, other_record_index]
            }
            _ => Vec::new(),
        }
    }
}

fn describe_key(columns: &[String]) -> String {
    if columns.is_empty() { "no key".into() } else { format!("the key {}", columns.join(", ")) }
}

/// A change feed has a version, and `--multirow-keys` would store both images of each of its updates.
fn advise_on_conflict(is_versioned: bool) -> &'static str {
    match is_versioned {
        true => {
            "If they are the before and after images of a change, omit the before images from the \
             export. If the later one wins, add a --version-column that orders them. If both count, \
             as the lines of a claim do, add an --id-column that tells them apart"
        }
        false => {
            "Add --version-column if the later one wins, as in a change feed, or --multirow-keys if \
             both count, as the lines of a claim do"
        }
    }
}
