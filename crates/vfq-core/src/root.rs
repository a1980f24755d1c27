//! The owner root: the signed commitment to one version of an owner's rows.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::format_version::{FormatVersion, Versioned, read_field};
use crate::hash::Hash;
use crate::ids::OwnerId;
use crate::keys::Signable;

/// The number of view slots in a root of format versions 1 to 3.
pub const VIEW_SLOT_COUNT: usize = 21;
/// The most segments of a root, those of rows and of retractions together.
pub const MAX_SEGMENT_COUNT: usize = 4_096;
/// The largest [`OwnerRoot::load_history`].
pub const MAX_LOAD_HISTORY_BYTES: usize = 1_024;
/// Ends the [`OwnerRoot::load_history`] of a root that [`OwnerRoot::is_reloading`]. No other history
/// ends in it, because the last field is a varint.
pub const RELOAD_MARKER: u8 = 0xff;

/// One version of an owner's data. Answers name it by [`Signable::compute_digest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct OwnerRoot {
    /// The owner.
    pub owner: OwnerId,
    /// The version, counted from 1.
    pub version: u64,
    /// The digest of the previous version, or [`Hash::ZERO`] in version 1. After a disaster, it can
    /// be the result of [`crate::state::OwnerRecord::compute_comparison_digest`].
    pub previous_root: Hash,
    /// The number of live rows: those that were appended and not retracted.
    pub row_count: u64,
    /// The root of the append-only Merkle tree of all appended rows, salted.
    pub row_log_root: Hash,
    /// The number of the owner's own attribute announcements that this version reflects.
    pub attribute_count: u32,
    /// What row proofs are verified against. Only roots of format version 1 have none.
    pub row_commitment: Option<RowCommitment>,
    /// The counters of retractions and pages. All are 0 before format version 4.
    pub counters: RowCounters,
    /// The size of each retraction segment. Like the sizes of row segments, only the owner reads it.
    pub retraction_segment_row_counts: Arc<[u32]>,
    /// Covers the loads that changed no row. Others read only [`RELOAD_MARKER`]. Empty before format version 4.
    pub load_history: Arc<[u8]>,
    /// Present exactly in the roots of format versions 1 to 3.
    #[serde(skip_serializing_if = "Option::is_none", default)]
    pub legacy_views: Option<Box<LegacyViews>>,
}

/// What a row transition continues from, besides the commitment and the live rows.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowCounters {
    /// The number of rows retracted since the enrollment or the last reset.
    pub retracted_count: u64,
    /// The number of those retractions that compactions have removed together with their rows.
    pub purged_count: u64,
    /// The sum of chunks times listed column groups over all segments.
    pub page_count: u64,
    /// The compaction whose parts are being logged.
    pub compaction: Option<CompactionProgress>,
}

/// The logged parts of an incomplete compaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompactionProgress {
    /// The digest of the old and the new segments.
    pub digest: Hash,
    /// The index of the next part.
    pub next_part: u32,
    /// The sum of the logged parts' committed totals, as a compressed group element.
    pub total: [u8; 32],
}

/// The commitment to views in a root of format versions 1 to 3.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LegacyViews {
    /// The owner has processed the declaration of every view whose identifier is below this.
    pub view_count: u32,
    /// The root of each slot's search tree of views, or [`Hash::ZERO`] for an empty slot.
    pub slots: [Hash; VIEW_SLOT_COUNT],
}

impl OwnerRoot {
    /// Returns the number of rows ever appended, which is the size of the row log.
    pub fn count_appended_rows(&self) -> u64 {
        self.row_count.saturating_add(self.counters.retracted_count)
    }

    /// Returns whether the owner declares that it has yet to repeat loads that preceded its reset.
    pub fn is_reloading(&self) -> bool {
        self.load_history.last() == Some(&RELOAD_MARKER)
    }

    /// Returns the earliest format version that has the encoding of this root.
    pub fn format_version(&self) -> FormatVersion {
        match (&self.legacy_views, &self.row_commitment) {
            (None, _) => FormatVersion::V4,
            (Some(_), Some(_)) => FormatVersion::V2,
            (Some(_), None) => FormatVersion::V1,
        }
    }

    /// Returns [`LegacyViews::view_count`], or 0.
    pub fn view_count(&self) -> u32 {
        self.legacy_views.as_ref().map_or(0, |views| views.view_count)
    }
}

impl RowCounters {
    /// Returns the number of retractions that the retraction segments hold.
    pub fn count_pending_retractions(&self) -> u64 {
        self.retracted_count.saturating_sub(self.purged_count)
    }
}

/// The commitment to an owner's rows, which are divided into consecutive segments.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowCommitment {
    /// The commitment of the segments' layout.
    pub hash: Hash,
    /// The size of each segment. Verifiers ignore it. It depends on the history of appends, and
    /// lets an owner that has only its rows reproduce `hash`.
    pub segment_row_counts: Arc<[u32]>,
}

impl RowCommitment {
    /// Returns the row indexes of each segment.
    pub fn list_ranges(&self) -> Vec<Range<u64>> {
        let ranges = self.segment_row_counts.iter().scan(0, |end, &row_count| {
            let start = std::mem::replace(end, *end + u64::from(row_count));
            Some(start..*end)
        });
        ranges.collect()
    }
}

impl Signable for OwnerRoot {
    const DOMAIN: &'static str = "vfq/owner-root/v1";
}

impl Serialize for OwnerRoot {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let version = Versioned(self.format_version(), self.version);
        let head = (self.owner, version, self.previous_root, self.row_count, self.row_log_root);
        let attribute_count = self.attribute_count;
        let Some(views) = &self.legacy_views else {
            let commitment = self.row_commitment.as_ref();
            let commitment = commitment.expect("a root of format version 4 has a row commitment");
            let tail = (self.counters, &self.retraction_segment_row_counts, &self.load_history);
            return (head, attribute_count, commitment, tail).serialize(serializer);
        };
        let views = (views.view_count, attribute_count, views.slots);
        match &self.row_commitment {
            None => (head, views).serialize(serializer),
            Some(commitment) => (head, views, commitment).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for OwnerRoot {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        deserializer.deserialize_tuple(4, RootVisitor)
    }
}

struct RootVisitor;

impl<'de> Visitor<'de> for RootVisitor {
    type Value = OwnerRoot;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an owner root")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<OwnerRoot, A::Error> {
        let (owner, Versioned(format, version), previous_root, row_count, row_log_root) =
            read_field(&mut fields)?;
        let (attribute_count, legacy_views) = match format {
            FormatVersion::V1 | FormatVersion::V2 => {
                let (view_count, attribute_count, slots) = read_field(&mut fields)?;
                (attribute_count, Some(Box::new(LegacyViews { view_count, slots })))
            }
            FormatVersion::V3 | FormatVersion::V5 => {
                return Err(A::Error::custom(format!("no root has format version {format}")));
            }
            FormatVersion::V4 => (read_field(&mut fields)?, None),
        };
        let row_commitment =
            (format > FormatVersion::V1).then(|| read_field(&mut fields)).transpose()?;
        let tail = legacy_views.is_none().then(|| read_field(&mut fields)).transpose()?;
        let (counters, retraction_segment_row_counts, load_history): (_, _, Arc<[u8]>) =
            tail.unwrap_or_default();
        if load_history.len() > MAX_LOAD_HISTORY_BYTES {
            return Err(A::Error::custom("load_history exceeds MAX_LOAD_HISTORY_BYTES"));
        }
        Ok(OwnerRoot {
            owner,
            version,
            previous_root,
            row_count,
            row_log_root,
            attribute_count,
            row_commitment,
            counters,
            retraction_segment_row_counts,
            load_history,
            legacy_views,
        })
    }
}
