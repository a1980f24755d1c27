//! Recognizes the columns that identify a record or its patient.

use heck::ToSnakeCase;
use serde::{Deserialize, Serialize};

use crate::fingerprint::{ColumnUse, FieldHasher, FieldSums, FingerprintKey};

/// The last word in the name of an identifier column.
const IDENTIFIER_WORDS: &str = "id identifier uuid guid key ref reference no nr num number mrn \
    patient patid patientid encounter encounterid claim claimid record recordid visit visitid";
/// The first word in the name of a column that identifies a record, and not only its patient.
const RECORD_WORDS: &str = "id uuid guid record recordid claim claimid clm encounter encounterid \
    visit visitid event transaction rx prescription dispense dispensing fill";
/// A column with one of these words in its name numbers the export, or a thing that records share.
const EXCLUDED_WORDS: &str = "row batch export extract run job file load owner site clinic \
    pharmacy facility practice provider prescriber payer plan drug product concept type date";

/// The columns of a file that identify its records.
#[derive(Clone)]
pub struct Identifiers {
    /// The names of the columns.
    pub names: Vec<String>,
    pub(crate) layout: IdentifierLayout,
    pub(crate) reliability: Reliability,
    pub(crate) key: FingerprintKey,
}

/// The columns on which the identifier bits of a file's fingerprints depend.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct IdentifierLayout {
    pub names_hash: u64,
    pub attributes_hash: u64,
}

/// How far equal identifiers imply one record, and different identifiers imply two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reliability {
    /// Some rows lack them, or they may be row numbers that restart in each file.
    Unreliable,
    /// By their names, they identify a patient or something else that can have two equal records.
    Shared,
    /// By their names, they identify a record.
    Inferred,
    /// The user has stated that they identify a record.
    Declared,
}

/// What the identifiers of a file's rows so far show about their [`Reliability`].
#[derive(Default)]
pub(crate) struct IdentifierChecker {
    first_sums: Vec<u64>,
    has_missing_identifier: bool,
}

impl IdentifierChecker {
    pub fn add_rows(&mut self, sums: &[FieldSums]) {
        let mut sums = sums.iter().map(|sums| sums.identifiers);
        self.first_sums.extend(sums.clone().take(2 - self.first_sums.len()));
        self.has_missing_identifier |= sums.any(|sum| sum == 0);
    }

    pub fn get_reliability(&self, names: &[String], is_declared: bool) -> Reliability {
        let sum_number = |number: &str| {
            let mut sums = FieldSums::default();
            for name in names {
                FieldHasher::new(name, ColumnUse::Identifier)
                    .add_field(&mut sums, number.as_bytes());
            }
            sums.identifiers
        };
        let starts_with =
            |numbers: [&str; 2]| numbers.map(sum_number).starts_with(&self.first_sums);
        match is_declared {
            _ if self.has_missing_identifier => Reliability::Unreliable,
            true => Reliability::Declared,
            false if starts_with(["0", "1"]) || starts_with(["1", "2"]) => Reliability::Unreliable,
            false if names.iter().any(|name| is_record_name(name)) => Reliability::Inferred,
            false => Reliability::Shared,
        }
    }
}

/// Whether `name` is like `claim_id`, `RxNumber`, `Visit #` or `PATIENT`.
pub(crate) fn is_identifier_name(name: &str) -> bool {
    let name = name.replace('#', " number").to_snake_case();
    name.rsplit('_').take(1).any(|word| is_listed(word, IDENTIFIER_WORDS))
        && !name.split('_').any(|word| is_listed(word, EXCLUDED_WORDS))
}

fn is_record_name(name: &str) -> bool {
    name.to_snake_case().split('_').take(1).any(|word| is_listed(word, RECORD_WORDS))
}

fn is_listed(word: &str, list: &str) -> bool {
    list.split(' ').any(|entry| entry == word)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recognizes_identifiers_of_records_but_not_of_exports_or_sites() {
        for name in ["id", "CLM_ID", "RxNumber", "Claim No.", "Rx #", "PATIENT", "patient.uuid"] {
            assert!(is_identifier_name(name), "{name}");
        }
        for name in ["", "Paid", "inpatient", "Visit date", "row_number", "BatchId", "owner_id"] {
            assert!(!is_identifier_name(name), "{name}");
        }
    }
}
