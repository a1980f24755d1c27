//! The owner root: the signed commitment to one version of an owner's rows and views.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::format_version::{Extended, Extensible, FormatVersion, Versioned};
use crate::hash::Hash;
use crate::ids::OwnerId;
use crate::keys::Signable;

/// The number of view slots in a root.
///
/// A session downloads each root once but verifies a path for every owner in every query. So the
/// root carries the top of the view map, and the most used views need no path.
pub const VIEW_SLOT_COUNT: usize = 21;
/// The most segments of a [`RowCommitment`].
pub const MAX_SEGMENT_COUNT: usize = 4_096;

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
    /// The number of rows that the row log and every view cover.
    pub row_count: u64,
    /// The root of the append-only Merkle tree of salted rows.
    pub row_log_root: Hash,
    /// The owner has processed the declaration of every view whose identifier is below this.
    pub view_count: u32,
    /// The number of the owner's own attribute announcements that this version reflects.
    pub attribute_count: u32,
    /// The root of each slot's search tree of views, or [`Hash::ZERO`] for an empty slot.
    pub view_slots: [Hash; VIEW_SLOT_COUNT],
    /// What row proofs are verified against. Roots of format version 1 have none.
    pub row_commitment: Option<RowCommitment>,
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

/// The fields before `row_commitment`. The version announces that field.
#[derive(Serialize, Deserialize)]
struct BaseFields(OwnerId, Versioned<u64>, Hash, u64, Hash, u32, u32, [Hash; VIEW_SLOT_COUNT]);

impl Extensible for BaseFields {
    fn is_extended(&self) -> bool {
        self.1.0 > FormatVersion::V1
    }
}

impl Serialize for OwnerRoot {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let format =
            if self.row_commitment.is_some() { FormatVersion::V2 } else { FormatVersion::V1 };
        let base = BaseFields(
            self.owner,
            Versioned(format, self.version),
            self.previous_root,
            self.row_count,
            self.row_log_root,
            self.view_count,
            self.attribute_count,
            self.view_slots,
        );
        Extended(base, self.row_commitment.as_ref()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for OwnerRoot {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let Extended::<BaseFields, _>(base, row_commitment) = Extended::deserialize(deserializer)?;
        if base.1.0 > FormatVersion::V2 {
            return Err(serde::de::Error::custom("no root has a format version above 2"));
        }
        Ok(Self {
            owner: base.0,
            version: base.1.1,
            previous_root: base.2,
            row_count: base.3,
            row_log_root: base.4,
            view_count: base.5,
            attribute_count: base.6,
            view_slots: base.7,
            row_commitment,
        })
    }
}
