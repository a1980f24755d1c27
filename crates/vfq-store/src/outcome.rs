//! What the store reports about loads: plans, refusals and listings.

use serde::{Deserialize, Serialize};
use vfq_core::base_schema::build_base_schema;
use vfq_core::ids::AttributeId;
use vfq_replica::Rejection;

use crate::declaration::LoadMode;
use crate::load::StoredLoad;

/// The result of a load that has no error.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoadOutcome {
    /// The load is durable, and the owner publishes it.
    Stored(LoadSummary, Plan),
    /// Nothing was stored, because this load has the identity. It is undone only if the request
    /// had `skips_undone`.
    Duplicate(LoadSummary),
    /// Nothing was stored, because each of these loads holds the files with these indexes. The other
    /// files must be sent as a load of their own.
    StoredParts(Vec<(LoadSummary, Vec<usize>)>),
    /// Nothing was stored, because the request was a dry run.
    Planned(Plan),
    /// Nothing was stored, because the plan has violations or is not the confirmed one.
    Refused(Plan),
}

/// The changes that a load makes to the live rows.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The records of the input, including deletions.
    pub input_count: u64,
    /// The rows that are appended.
    pub added_count: u64,
    /// The rows that are retracted.
    pub retracted_count: u64,
    /// The rows of the input that are stored already.
    pub unchanged_count: u64,
    /// The records that lose to a greater version, or repeat another record of the input.
    pub superseded_count: u64,
    /// The deletions of keys that have no live row, and the flagged records of an input without a key.
    pub unmatched_deletion_count: u64,
    /// The rows of the input that are not stored, because their patients have opted out.
    pub omitted_count: u64,
    /// The patients that get an opt-out.
    pub opt_out_count: u64,
    /// The patients whose opt-out is lifted.
    pub lifted_count: u64,
    /// The dates that gain or lose a row, ascending.
    pub dates: Vec<DateChange>,
    /// The earlier loads that lose a row, with the number that each loses.
    pub earlier_loads: Vec<(LoadSummary, u64)>,
    /// The guards that refuse the plan unless it is confirmed.
    pub violations: Vec<Violation>,
    /// The argument of `--confirm` that accepts exactly this plan.
    pub confirm_code: String,
}

/// The change of one date in a load's source.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DateChange {
    /// Days since 1970, or `None` for the undated rows.
    pub date: Option<i64>,
    /// The live rows before the load.
    pub stored_count: u64,
    /// The rows that are appended.
    pub added_count: u64,
    /// The rows that are retracted.
    pub retracted_count: u64,
}

/// The reason that a guard refuses a plan.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum Violation {
    #[error(
        "the dates that shrink lose {lost_count} of the {range_count} rows in the range, which \
         exceeds max_lost_share; the export may be incomplete"
    )]
    RangeLoss { lost_count: u64, range_count: u64 },
    #[error(
        "{date_count} dates lose over half of their rows, first {}; the export may be incomplete",
        format_date(*first_date)
    )]
    DateLoss { date_count: u64, first_date: Option<i64> },
    #[error(
        "{equal_count} of the {added_count} added rows equal stored rows, which exceeds \
         max_equal_share; if keys were regenerated or the exports overlap, use --mode replace"
    )]
    EqualRows { equal_count: u64, added_count: u64 },
    #[error("the replace has no rows")]
    EmptyReplace,
    #[error(
        "the source's first replace retracts {retracted_count} rows; check that they belong to \
         this export's table, or separate them with vfq owner assign"
    )]
    FirstReplace { retracted_count: u64 },
    #[error(
        "the source is new, but another source has rows on {date_count} of its dates, first {}; \
         to correct those rows, use their --source",
        format_date(Some(*first_date))
    )]
    NewSourceOverlap { date_count: u64, first_date: i64 },
    #[error(
        "the source has no earlier load, so the delete removes nothing; pass the --source of the \
         records"
    )]
    DeleteInNewSource,
    #[error(
        "{retracted_count} rows outside the range would be retracted, because a multirow key \
         changes as a whole. To keep them, use --mode replace with the key of a single row, or \
         without a key"
    )]
    KeyOutsideRange { retracted_count: u64 },
    #[error(
        "{retracted_count} retracted rows have a value in {}, but no row of the input has one; its \
         column may be renamed, unmapped or empty",
        format_attribute(*attribute)
    )]
    AttributeLoss { attribute: AttributeId, retracted_count: u64 },
    #[error(
        "{patient_count} patient identifiers differ only in case from others that are stored or in \
         this input, and patient keys ignore case. If they are different people, export identifiers \
         that differ otherwise. If each pair is one person, confirm this load, or pass \
         --ignore-patient-case"
    )]
    PatientCase { record_index: u64, patient_count: u64 },
    #[error(
        "{patient_count} patient identifiers differ from others that are stored or in this input only \
         in spaces, punctuation or the form of a FHIR reference, so one person may have two patient \
         keys. Export one form, or list each form in an opt-out. If they are different people, \
         confirm this load, or pass --allow-similar-patients"
    )]
    PatientForm { record_index: u64, patient_count: u64 },
    #[error(
        "this list is already loaded, and a later list has reversed it for {patient_count} patients. \
         Confirm this load only if they have changed their decision again"
    )]
    ReversedList { patient_count: u64 },
    /// No confirmation overrides this one.
    #[error(transparent)]
    QuotaExceeded(Box<Rejection>),
}

/// A stored load, as `vfq owner loads` lists it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadSummary {
    /// Counts the loads from 1. Commands name a load by it.
    pub number: u64,
    /// The identity, the rows and the retractions.
    pub stored: StoredLoad,
    /// The path of the input.
    pub name: String,
    /// `None` if an earlier release recorded no source, or the rows come from no file.
    pub source: Option<String>,
    /// `None` for an undo or an assignment.
    pub mode: Option<LoadMode>,
    /// The time of the extract, in microseconds since 1970.
    pub as_of_us: Option<i64>,
    /// When the load was stored, in milliseconds since 1970. Earlier releases recorded none.
    pub stored_at_ms: Option<u64>,
    /// Whether a later undo has reverted the load.
    pub is_undone: bool,
    /// Whether the load has moved earlier ones to `source`.
    pub is_assignment: bool,
}

/// The result of an undo.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoOutcome {
    /// The retractions and the restored rows.
    pub stored: StoredLoad,
    /// The reverted loads, in their order. Empty if the load was undone already.
    pub undone_loads: Vec<LoadSummary>,
    /// The rows that are not restored, because their patients have opted out.
    pub omitted_count: u64,
}

/// The result of a discard.
#[derive(Debug, Serialize, Deserialize)]
pub struct DiscardedLoads {
    /// The loads.
    pub loads: Vec<LoadSummary>,
    /// Truncating the `rows` file to this length undoes the discard and all later changes.
    pub previous_file_length: u64,
}

impl Violation {
    /// Returns the index of the first record of the input that the violation concerns.
    pub fn get_record_index(&self) -> Option<u64> {
        match *self {
            Self::PatientCase { record_index, .. } | Self::PatientForm { record_index, .. } => {
                Some(record_index)
            }
            _ => None,
        }
    }
}

fn format_attribute(id: AttributeId) -> String {
    let attribute = build_base_schema().into_iter().nth(id.0 as usize);
    attribute.map_or("an announced attribute".into(), |attribute| attribute.name)
}

/// Formats days since 1970 for a message.
pub(crate) fn format_date(date: Option<i64>) -> String {
    let date = date.and_then(|days| chrono::NaiveDate::from_epoch_days(days.try_into().ok()?));
    date.map_or("NULL".into(), |date| date.to_string())
}
