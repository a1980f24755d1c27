//! The owner root: the signed commitment to one version of an owner's rows and views.

use serde::{Deserialize, Serialize};

use crate::hash::Hash;
use crate::ids::OwnerId;
use crate::keys::Signable;

/// The number of view slots in a root.
///
/// A session downloads each root once but verifies a path for every owner in every query. So the
/// root carries the top of the view map, and the most used views need no path.
pub const VIEW_SLOT_COUNT: usize = 21;

/// One version of an owner's data. Answers name it by [`Signable::compute_digest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerRoot {
    /// The owner.
    pub owner: OwnerId,
    /// The version, counted from 1.
    pub version: u64,
    /// The digest of the previous version, or [`Hash::ZERO`] in version 1.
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
}

impl Signable for OwnerRoot {
    const DOMAIN: &'static str = "vfq/owner-root/v1";
}
