//! What the disaster recovery of format version 3 logged. Nothing creates it, but old logs hold it.

use serde::{Deserialize, Serialize};

use crate::hash::Hash;
use crate::ids::{AttributeId, OwnerId};
use crate::merkle::{Blake3Hasher, TreeHasher};
use crate::state::{OwnerRecord, RootState};

/// The part of an owner's record in an abandoned history that its next root cannot restore.
///
/// It only adds to the logged record, so applying it again changes nothing.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerRestoration {
    /// The owner.
    pub owner: OwnerId,
    /// [`OwnerRecord::reset_count`]. If it exceeds the logged one, the owner is reset.
    pub reset_count: u32,
    /// The `reset_count` of each suspension.
    pub suspended_reset_counts: Vec<u32>,
    /// The attributes that the owner has announced, in that order, each with its first row.
    pub attributes: Vec<(AttributeId, u64)>,
    /// Answers exclude the owner until a root has this many rows, or the steward resets it again.
    pub row_count: u64,
    /// The root of those rows, with which the owner compares the stored ones.
    pub row_log_root: Hash,
}

impl OwnerRestoration {
    /// Returns whether the owner of `record` must compare its rows with the stated ones.
    pub fn needs_row_comparison(&self, record: &OwnerRecord) -> bool {
        record.reset_count == self.reset_count
            && match record.root_state {
                RootState::Incomplete { .. } => record.get_confirmed_row_count() < self.row_count,
                // An empty root shows that the reset took back all rows.
                RootState::Reset if self.row_log_root == Blake3Hasher::hash_empty() => true,
                // A restored owner can have published as many other rows since the loss.
                _ => {
                    self.row_count > record.row_count()
                        || (self.row_count > 0
                            && self.row_log_root != record.get_confirmed_row_log_root())
                }
            }
    }
}

impl From<&OwnerRecord> for OwnerRestoration {
    fn from(record: &OwnerRecord) -> Self {
        let (suspensions, attributes) = (record.suspensions.iter(), record.attributes.iter());
        Self {
            owner: record.id(),
            reset_count: record.reset_count,
            suspended_reset_counts: suspensions.map(|suspension| suspension.reset_count).collect(),
            attributes: attributes.map(|held| (held.attribute, held.first_row_index)).collect(),
            row_count: record.get_confirmed_row_count(),
            row_log_root: record.get_confirmed_row_log_root(),
        }
    }
}
