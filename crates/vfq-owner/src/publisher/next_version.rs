//! Computes and signs the next version.

use std::sync::Arc;

use vfq_core::entry::RootUpdate;
use vfq_core::keys::Signed;
use vfq_core::root::OwnerRoot;
use vfq_core::state::{NextRoot, OwnerState};

use super::row_commitment::{PreparedMerge, commit_rows};
use crate::clock::read_wall_clock_ms;
use crate::context::Context;
use crate::error::OwnerError;
use crate::row_index::build_index;
use crate::segments::SegmentStore;
use crate::storage::journal::VersionRecord;
use crate::version::Version;

/// What a version holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Content {
    pub row_count: u64,
    pub attribute_count: u32,
}

impl Content {
    pub fn from_root(root: &OwnerRoot) -> Self {
        Self { row_count: root.count_appended_rows(), attribute_count: root.attribute_count }
    }
}

/// Creates the version with `content` that continues from `next_root`. The caller must journal the
/// record before it sends the root.
pub fn create_version(
    context: &Context,
    state: &OwnerState,
    next_root: NextRoot,
    previous: Option<&Version>,
    merge: Option<PreparedMerge>,
    Content { row_count, attribute_count }: Content,
) -> Result<(VersionRecord, Arc<Version>), OwnerError> {
    let read_row_log = |rows| context.access_rows(|store| store.read_row_log(rows));
    let mut row_log = read_row_log(0..next_root.base_row_count)?;
    let appended_row_log = read_row_log(next_root.base_row_count..row_count)?;
    let row_log_proof = row_log.prove_extension(&appended_row_log);
    row_log.append(&appended_row_log);

    let store = SegmentStore::new(context, state.catalog().attributes());
    let (row_commitment, row_transition) = commit_rows(store, &next_root, merge, row_count)?;
    let index = build_index(context, previous, row_count)?;
    let root = OwnerRoot {
        owner: context.identity.owner_id,
        version: next_root.version,
        previous_root: next_root.previous_root,
        row_count,
        row_log_root: row_log.root(),
        attribute_count,
        row_commitment: Some(row_commitment),
        counters: Default::default(),
        retraction_segment_row_counts: Default::default(),
        legacy_views: None,
    };
    let (key, reset_count) = (&context.identity.key, state.record().reset_count);
    let update = RootUpdate {
        root: Signed::sign(root.clone(), state.catalog().network(), key),
        public_key: key.public_key(),
        row_log_proof,
        row_transition,
    };
    let record = VersionRecord { update, reset_count, created_at_ms: read_wall_clock_ms() };
    Ok((record, Arc::new(Version { root, reset_count, index })))
}
