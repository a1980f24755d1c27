//! A summary of a file in under 100 bytes, which is stored with its rows.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;
use vfq_core::rows::NULL_INTEGER;

use crate::identifiers::IdentifierLayout;
use crate::row_hash::{hash_rows, list_dates, mix_bits};
use crate::{Identifiers, SourceBatch};

/// What selects the earlier files whose rows a new file is compared with.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileProfile {
    /// The attributes that have a value in any row.
    pub(super) attributes: BTreeSet<AttributeId>,
    pub(super) row_count: usize,
    /// The number of rows whose values differ from those of the previous row.
    changed_row_count: usize,
    /// The earliest and the latest date.
    date_bounds: Option<(i64, i64)>,
    has_undated_rows: bool,
    pub(super) has_fingerprints: bool,
    pub(super) identifier_layout: Option<IdentifierLayout>,
    pub(super) digests: RowDigests,
}

/// Hashes of a sequence of rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RowDigests {
    pub values: u64,
    pub unordered_values: u64,
    pub fingerprints: u64,
}

/// Computes a [`FileProfile`]. The result does not depend on how the rows are split into batches.
#[derive(Default)]
pub struct ProfileBuilder {
    profile: FileProfile,
    previous_row_hash: u64,
    /// For each length that the caller has inserted and the file has reached, the digests of that
    /// many first rows.
    pub(super) prefix_digests: BTreeMap<usize, Option<RowDigests>>,
}

impl FileProfile {
    /// Whether the dates of the two files allow any of their rows to be equal in `attributes`.
    pub(super) fn may_share_rows(&self, other: &Self, attributes: &BTreeSet<AttributeId>) -> bool {
        !attributes.contains(&SERVICE_DATE)
            || self.has_undated_rows && other.has_undated_rows
            || (self.date_bounds.zip(other.date_bounds)).is_some_and(
                |((min, max), (other_min, other_max))| min <= other_max && other_min <= max,
            )
    }

    /// Returns the number of values, apart from rows that equal the previous one.
    pub(super) fn count_values(&self) -> usize {
        self.changed_row_count * self.attributes.len()
    }

    /// Whether the file can have a row of `date`, which may be [`NULL_INTEGER`].
    pub(super) fn covers_date(&self, date: i64) -> bool {
        self.date_bounds.is_some_and(|(min, max)| (min..=max).contains(&date))
            || self.has_undated_rows && date == NULL_INTEGER
    }
}

impl ProfileBuilder {
    /// Adds the next rows of the file.
    pub fn add_batch(&mut self, SourceBatch { rows, fingerprints, .. }: &SourceBatch) {
        let profile = &mut self.profile;
        for (&id, column) in &rows.columns {
            if (0..rows.row_count).any(|index| !column.get_value(index).is_null()) {
                profile.attributes.insert(id);
            }
        }
        for date in list_dates(rows, &profile.attributes) {
            if date == NULL_INTEGER {
                profile.has_undated_rows = true;
            } else {
                let (min, max) = profile.date_bounds.unwrap_or((date, date));
                profile.date_bounds = Some((min.min(date), max.max(date)));
            }
        }
        let mut prefixes = self.prefix_digests.range_mut(profile.row_count + 1..).peekable();
        for (hash, &fingerprint) in
            hash_rows(rows, &profile.attributes).into_iter().zip(fingerprints)
        {
            profile.row_count += 1;
            profile.changed_row_count += usize::from(hash != self.previous_row_hash);
            self.previous_row_hash = hash;
            profile.has_fingerprints |= fingerprint != 0;
            profile.digests.add_row(hash, fingerprint);
            if let Some((_, digests)) =
                prefixes.next_if(|(length, _)| **length == profile.row_count)
            {
                *digests = Some(profile.digests);
            }
        }
    }

    /// Returns the profile of the rows so far, which came from a file with `identifiers`.
    pub fn build(&self, identifiers: Option<&Identifiers>) -> FileProfile {
        let identifier_layout = identifiers.map(|identifiers| identifiers.layout);
        FileProfile { identifier_layout, ..self.profile.clone() }
    }
}

impl RowDigests {
    fn add_row(&mut self, value_hash: u64, fingerprint: u64) {
        self.values = mix_bits(self.values).wrapping_add(value_hash);
        self.unordered_values = self.unordered_values.wrapping_add(value_hash);
        self.fingerprints = mix_bits(self.fingerprints).wrapping_add(fingerprint);
    }
}
