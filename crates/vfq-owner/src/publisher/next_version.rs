//! Computes and signs the next version.

use std::collections::BTreeSet;
use std::sync::Arc;

use vfq_core::entry::RootUpdate;
use vfq_core::format_version::FormatVersion;
use vfq_core::keys::Signed;
use vfq_core::root::OwnerRoot;
use vfq_core::state::{NextRoot, OwnerState};
use vfq_tree::BuildTask;

use super::row_commitment::{PreparedMerge, commit_rows};
use crate::backfill::Backfill;
use crate::clock::read_wall_clock_ms;
use crate::context::Context;
use crate::error::OwnerError;
use crate::row_index::extend_index;
use crate::segments::SegmentStore;
use crate::storage::journal::VersionRecord;
use crate::storage::snapshot::StoredView;
use crate::version::Version;

/// Creates the version with `row_count` rows that continues from `next_root`. Without `previous`,
/// `backfill` holds every view. The caller must journal the record before it sends the root.
pub fn create_version(
    context: &Context,
    state: &OwnerState,
    next_root: NextRoot,
    previous: Option<&Version>,
    backfill: Backfill,
    merge: Option<PreparedMerge>,
    row_count: u64,
) -> Result<(VersionRecord, Arc<Version>), OwnerError> {
    let Backfill { trees, row_count: built_row_count, declined_views, view_count, attribute_count } =
        backfill;
    let removed_views: BTreeSet<_> = (previous.iter().flat_map(|previous| previous.views.iter()))
        .map(|tree| tree.view().id)
        .filter(|&id| declined_views.contains(&id) || state.catalog().get_view(id).is_none())
        .collect();
    context.handler.served.write().declined_views = declined_views;
    let added_views =
        trees.iter().map(|tree| (StoredView::new(tree.view()), built_row_count)).collect();

    let rows = context.access_rows(|store| store.select_rows(built_row_count..row_count));
    let kept_trees = previous.into_iter().flat_map(|previous| {
        let trees = previous.views.iter().filter(|tree| !removed_views.contains(&tree.view().id));
        trees.map(|tree| (tree.clone(), previous.root().row_count))
    });
    let trees = kept_trees.chain(trees.into_iter().map(|tree| (tree, built_row_count)));
    let tasks = trees.map(|(tree, first_row)| BuildTask::new(tree, first_row..row_count));
    let views = context.create_aggregator(&rows).extend_trees(tasks)?;
    let base_index = previous.map(|previous| previous.index.clone()).unwrap_or_default();
    let index = extend_index(context, &base_index, row_count)?;

    let read_row_log = |rows| context.access_rows(|store| store.read_row_log(rows));
    let mut row_log = read_row_log(0..next_root.base_row_count)?;
    let appended_row_log = read_row_log(next_root.base_row_count..row_count)?;
    let row_log_proof = row_log.prove_extension(&appended_row_log);
    row_log.append(&appended_row_log);

    let store = SegmentStore::new(context, state.catalog().attributes());
    let (row_commitment, row_transition) = (state.catalog().format_version() > FormatVersion::V1)
        .then(|| commit_rows(store, &next_root, merge, row_count))
        .transpose()?
        .unzip();
    // The publisher has compared the rows with any lost root in `state`. If a receipt is ahead of
    // `state`, its root may have ended the exclusion.
    let comparison_digest =
        state.record().compute_comparison_digest(next_root.previous_root).filter(|_| {
            state.record().get_next_root(state.catalog().network()).version == next_root.version
        });
    let root = OwnerRoot {
        owner: context.identity.owner_id,
        version: next_root.version,
        previous_root: comparison_digest.unwrap_or(next_root.previous_root),
        row_count,
        row_log_root: row_log.root(),
        attribute_count,
        counters: Default::default(),
        retraction_segment_row_counts: [].into(),
        #[cfg(not(feature = "simulation"))]
        legacy_views: Some(Box::new(vfq_core::root::LegacyViews {
            view_count,
            slots: views.slot_hashes(),
        })),
        #[cfg(feature = "simulation")]
        legacy_views: Some(Box::new(vfq_core::root::LegacyViews {
            view_count,
            slots: context.alter_views(&views).as_ref().unwrap_or(&views).slot_hashes(),
        })),
        row_commitment,
    };
    let key = &context.identity.key;
    let root = Signed::sign(root, state.catalog().network(), key);
    let record = VersionRecord {
        update: RootUpdate {
            root,
            public_key: key.public_key(),
            row_log_proof,
            row_transition: row_transition.unwrap_or_default(),
        },
        reset_count: state.record().reset_count,
        created_at_ms: read_wall_clock_ms(),
        removed_views,
        added_views,
    };
    let version = Version::new(&record, views, index);
    Ok((record, version))
}
