//! The reasons that a valid file cannot be loaded. Each message names what settles it.

use std::fmt;

use crate::error::Position;

const RESET_HINT: &str = "Stored rows never change: to replace them, ask the steward for vfq \
    owner reset, and load the right files into an empty data directory";

const INDEPENDENCE_HINT: &str = "If they are different records, pass --independent-source, or set \
    independent_source = true in the mapping";

/// Rows of a file that are related to stored rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    /// The number of those rows.
    pub row_count: usize,
    /// The position of the first one.
    pub first_position: Position,
    /// The greatest index among the stored rows.
    pub latest_stored_row: u64,
    /// The file that supplied that row.
    pub file_name: String,
}

/// A file can be neither loaded whole nor without some rows, unless the user decides.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum Refusal {
    #[error(
        "{0} have the values of stored rows, so they may be repeats. Pass --id-column with the \
         columns that identify a record, from the first load on. For rows stored without that key, \
         pass --repeated-rows keep if these are new records, or --repeated-rows skip if they are \
         repeats and no other row corrects a stored record. For a file from another system or \
         table, pass --source NAME"
    )]
    PossibleRepeats(Evidence),
    #[error(
        "{0} have the values of stored rows, but differ from them in an unmapped column or a time \
         of day. Pass --repeated-rows skip-identical if they are new records, or --repeated-rows \
         skip-equal if they are repeats"
    )]
    DifferentFields(Evidence),
    #[error(
        "{0} have the values of stored rows, and their other columns cannot be compared. Pass the \
         --id-column that identified those rows, or --repeated-rows keep if these are new records, \
         or --repeated-rows skip-equal if they are repeats"
    )]
    UnknownFields(Evidence),
    #[error(
        "{0} have the values of stored rows, apart from columns that are empty in this file, so \
         they may be repeats. If they are, name only its filled columns with --map, and pass \
         --repeated-rows skip. If they are new records, pass --repeated-rows keep or skip-equal"
    )]
    MissingValues(Evidence),
    #[error(
        "{0} have the date and the unmapped columns of a stored row but other values, so they may \
         be corrections, which would count twice. {RESET_HINT}. If they are new records, pass \
         --repeated-rows keep, or skip-identical to omit the file's repeats"
    )]
    PossibleCorrections(Evidence),
    #[error(
        "{0} may correct stored rows of their dates, which were not loaded with the same \
         --id-column. Pass the same one, or --repeated-rows keep if they are new records, or \
         --source NAME for a file from another system or table"
    )]
    UncheckedKeys(Evidence),
    #[error(
        "{second} has the same {id_columns:?} as {first} (keys that occur more than once: \
         {key_count}). Remove the repeated rows or, if they are different records, add an \
         --id-column that tells them apart"
    )]
    DuplicateKey { first: Position, second: Position, id_columns: Vec<String>, key_count: usize },
    #[error(
        "{0} are stored records with other values. {RESET_HINT}. To keep the stored values and \
         add only the new records, pass --changed-rows skip. If they are different records, add an \
         --id-column that tells them apart, or pass --source NAME"
    )]
    ChangedRecords(Evidence),
    #[error(
        "{0} are records that were stored without {1:?}, so those values would be dropped. \
         {RESET_HINT}. To leave them NULL and add only the new records, pass --changed-rows skip"
    )]
    NewAttributes(Evidence, Vec<String>),
    #[error(
        "the file was already loaded without {0:?}, so those values would be dropped. \
         {RESET_HINT}. To leave them NULL, pass --changed-rows skip"
    )]
    ReloadWithNewAttributes(Vec<String>),
    #[error(
        "the file was already loaded with options that gave other values. {RESET_HINT}. To keep \
         the stored values, pass --changed-rows skip"
    )]
    ReloadWithOtherValues,
    #[error(
        "{0} repeat records that were loaded without --source. If the file comes from the same \
         system, omit --source. {INDEPENDENCE_HINT}"
    )]
    RepeatsWithoutSource(Evidence),
    #[error(
        "{0} match rows of release 0.1.0, which recorded neither their source nor their empty \
         columns. If the file comes from the same table, remove the rows that 0.1.0 loaded or, if \
         its other columns are empty, name only the filled ones with --map. {INDEPENDENCE_HINT}"
    )]
    UncertainSource(Evidence),
    #[error(
        "the same bytes or the same --load-id were already loaded with the source {0:?}. If this \
         file holds different records, pass an unused --load-id and --repeated-rows keep"
    )]
    ReloadWithOtherSource(String),
    #[error(
        "its --load-id was already used for {0}, which had other rows. To add its new records, \
         pass an unused --load-id and, unless every row is new, --repeated-rows skip"
    )]
    ReusedLoadId(String),
    #[error(
        "it starts with {0}, of which a reset gave up some rows. They cannot be told apart from the \
         rows that an earlier version skipped as repeats of other files. To add only the rows that \
         equal no stored row, pass --repeated-rows skip-equal. {RESET_HINT}"
    )]
    AmbiguousLostRows(String),
    #[error(
        "{0} equal the first rows of that load in their order, so both may be versions of one \
         export. If they are, pass --repeated-rows skip-equal. If they are new records, remove any \
         rows before them, and pass an unused --load-id"
    )]
    PossibleVersion(Evidence),
    #[error(
        "{0} are records that were stored with other values, because an option such as \
         --time-zone, --date-order, --round or --value has changed, or an earlier release stored a \
         text that is now NULL. {RESET_HINT}. To keep the stored values and add only the new \
         records, pass --changed-rows skip. If they are different records, pass --source NAME"
    )]
    ChangedOptions(Evidence),
    #[error(
        "{evidence} {cause}. If they are repeats, pass --uncertain-rows {skip_code}. If they are new \
         records, pass --uncertain-rows {keep_code}. Keep all other flags, including any earlier code"
    )]
    UncertainRows { evidence: Evidence, cause: Uncertainty, skip_code: String, keep_code: String },
}

/// The reason that rows may be either repeats or new records. The codes of `--uncertain-rows` cover
/// the index of the variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum Uncertainty {
    #[error(
        "differ from stored rows only in the spelling of an unmapped number or boolean, as 12.50 \
         does from 12.5"
    )]
    RespelledFields,
    #[error(
        "match stored rows if they are read with the earlier order of day and month. Either that \
         order was wrong, and they repeat rows that were stored with wrong dates, or the export has \
         changed its order. {RESET_HINT}"
    )]
    ChangedDateOrder,
    #[error(
        "match stored rows if times without an offset are in UTC. Their timestamps cannot be \
         compared, because only one file is known to have UTC offsets and --time-zone is not UTC. A \
         time without an offset is stored with its written date"
    )]
    LocalTimestamps,
    #[error(
        "have the values of stored rows, but their timestamps cannot be compared, because only one \
         file has UTC offsets, or their spelling or --date-format has changed. If UTC times \
         only gained or lost their Z, these rows are new records"
    )]
    RespelledTimestamps,
    #[error(
        "have the values of stored rows, but their other columns cannot be compared, because a \
         column was added, removed or renamed, or release 0.1.0 did not record its columns"
    )]
    ChangedColumns,
    #[error(
        "have the values of stored rows, but their other columns cannot be compared, because the \
         file has an index of pandas (__index_level_0__ or Unnamed: 0), which may hold row numbers. \
         Export later files with index=False or, if the index identifies records, give it a name. \
         One code decides all of these rows, so remove any repeats if some of them are new"
    )]
    PandasIndex,
}

impl fmt::Display for Evidence {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { row_count, first_position, file_name, .. } = self;
        write!(
            formatter,
            "compared with {file_name} and earlier files, {row_count} of its rows, from \
             {first_position} on,"
        )
    }
}
