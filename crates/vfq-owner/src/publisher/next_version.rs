//! Computes and signs the next version.

use std::sync::Arc;

use vfq_core::entry::{RootUpdate, RowTransition};
use vfq_core::keys::Signed;
use vfq_core::root::{OwnerRoot, RowCommitment, RowCounters};
use vfq_core::state::{NextRoot, OwnerState};
use vfq_row_proof::{
    Change, Layout, ListKind, Lists, MAX_SEGMENT_ROW_COUNT, MIN_SORTED_ROW_COUNT, ProveError,
    Transition, build_transition,
};
use vfq_store::{LoadHistory, Position, Reload};

use crate::clock::read_wall_clock_ms;
use crate::commitment::{Commitment, get_position};
use crate::context::Context;
use crate::error::OwnerError;
use crate::row_index::build_index;
use crate::segments::{SegmentStore, select_rows};
use crate::storage::journal::VersionRecord;
use crate::version::Version;

/// What a version holds.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Content {
    pub position: Position,
    pub attribute_count: u32,
    /// While there is one, the registry keeps the owner out of answers.
    pub reload: Option<Reload>,
}

/// The logged root, and what its successor must continue from.
#[derive(Clone)]
pub struct Base {
    /// `None` before the first root, and after a reset.
    pub root: Option<OwnerRoot>,
    pub next_root: NextRoot,
}

impl Content {
    pub fn from_root(root: &OwnerRoot) -> Self {
        let reload = LoadHistory::get_reload(root);
        Self { position: get_position(root), attribute_count: root.attribute_count, reload }
    }
}

impl Base {
    pub fn from_state(state: &OwnerState) -> Self {
        let next_root = state.record().get_next_root(state.catalog().network());
        Self { root: state.record().current_root().cloned(), next_root }
    }

    pub fn get_position(&self) -> Position {
        self.root.as_ref().map(get_position).unwrap_or_default()
    }

    pub fn get_commitment(&self) -> Option<Commitment> {
        Commitment::from_root(self.root.as_ref()?)
    }

    /// Returns the number of segments of a successor at `position` that rewrites none.
    pub fn count_segments(&self, position: Position) -> usize {
        let Some(commitment) = self.get_commitment() else {
            return position.count_live_rows().div_ceil(MAX_SEGMENT_ROW_COUNT) as usize;
        };
        let logged = self.get_position();
        let row_segment_count =
            (position.appended_count - logged.appended_count).div_ceil(MAX_SEGMENT_ROW_COUNT);
        let retraction_segment_count =
            (position.retracted_count - logged.retracted_count).div_ceil(MIN_SORTED_ROW_COUNT - 1);
        commitment.count_segments() + (row_segment_count + retraction_segment_count) as usize
    }
}

/// Creates the version with `content` that continues from `base`. The caller must journal the
/// record before it sends the root.
pub fn create_version(
    context: &Context,
    state: &OwnerState,
    base: &Base,
    previous: Option<&Version>,
    change: Option<&Change>,
    Content { position, attribute_count, reload }: Content,
) -> Result<(VersionRecord, Arc<Version>), OwnerError> {
    let next_root = &base.next_root;
    let read_row_log = |rows| context.access_rows(|store| store.read_row_log(rows));
    let mut row_log = read_row_log(0..next_root.base_row_count)?;
    let appended_row_log = read_row_log(next_root.base_row_count..position.appended_count)?;
    let row_log_proof = row_log.prove_extension(&appended_row_log);
    row_log.append(&appended_row_log);

    // Erased rows cannot be encoded, so a first commitment holds only the live ones.
    let base_counters = match base.get_commitment() {
        Some(_) => next_root.base_counters,
        None => {
            let purged_count = position.retracted_count;
            RowCounters { retracted_count: purged_count, purged_count, ..RowCounters::default() }
        }
    };
    let store = SegmentStore::new(context, state.catalog().attributes());
    let Transition { layouts, counters, proof } =
        commit_rows(store, base.get_commitment(), &base_counters, change, position)?;
    let index = build_index(context, state.catalog().attributes(), previous, position)?;
    let row_counts = layouts
        .map(|layout| layout.segments.iter().map(|segment| segment.row_count as u32).collect());
    let load_history = context.access_rows(|store| {
        let confirmed = Some(store.get_confirmed_position()).filter(|&end| !position.covers(end));
        let target = confirmed.map(|end| store.compute_load_digest(end)).transpose()?;
        let omitted = state.record().attributes.iter().skip(attribute_count as usize);
        let first_rows = omitted.map_while(|announced| store.find_first_row(announced.attribute));
        let (rows, loads) = (store.create_snapshot(), store.build_load_digest(position, &row_log));
        let legacy_change_count = (base.root.as_ref())
            .map_or(store.get_legacy_change_count(), LoadHistory::get_legacy_change_count);
        Ok::<_, OwnerError>(LoadHistory::new(
            &rows,
            &context.identity.row_hasher,
            legacy_change_count,
            loads,
            attribute_count,
            target,
            first_rows,
        ))
    })?;
    let root = OwnerRoot {
        owner: context.identity.owner_id,
        version: next_root.version,
        previous_root: next_root.previous_root,
        row_count: position.count_live_rows(),
        row_log_root: row_log.root(),
        attribute_count,
        row_commitment: Some(RowCommitment {
            hash: layouts.compute_commitment(),
            segment_row_counts: row_counts.rows,
        }),
        counters,
        retraction_segment_row_counts: row_counts.retractions,
        load_history: load_history.with_reload(reload).to_bytes(),
        legacy_views: None,
    };
    let (key, reset_count) = (&context.identity.key, state.record().reset_count);
    let update = RootUpdate {
        root: Signed::sign(root.clone(), state.catalog().network(), key),
        public_key: key.public_key(),
        row_log_proof,
        row_transition: RowTransition {
            base: next_root.get_transition_base(),
            base_counters,
            proof: proof.into(),
        },
    };
    let record = VersionRecord { update, reset_count, created_at_ms: read_wall_clock_ms() };
    Ok((record, Arc::new(Version { root, reset_count, index })))
}

/// Encodes the rows and the retractions between `base` and `position`.
///
/// Each new row is encoded even if a new retraction cancels it. A compaction in `change` purges only
/// earlier rows, so the new segments have the same locations before and after it.
fn commit_rows(
    store: SegmentStore,
    base: Option<Commitment>,
    base_counters: &RowCounters,
    change: Option<&Change>,
    position: Position,
) -> Result<Transition, OwnerError> {
    let old = base.map_or_else(|| Ok(Lists::default()), |base| store.read_layouts(&base))?;
    // A version that retracts every row and appends none needs no retraction segments.
    let logged_count = base_counters.purged_count + old.rows.row_count();
    if position.count_live_rows() == 0
        && position.appended_count == logged_count
        && position.retracted_count > base_counters.retracted_count
    {
        return Ok(build_transition(&old, base_counters, Some(&Change::Clear), &Lists::default())?);
    }
    let rows = select_rows(store.context, base_counters.purged_count);
    let encode_list = |list, plan_segments: fn(&Layout, u64) -> Vec<_>, end_count: u64| {
        let ranges: Vec<std::ops::Range<u64>> =
            plan_segments(&old[list], end_count - base_counters.purged_count);
        let row_counts =
            ranges[old[list].segments.len()..].iter().map(|range| range.end - range.start);
        store.add_segments(&rows, &rows.locate_segments(list, old[list].row_count(), row_counts))
    };
    let appended = Lists {
        rows: encode_list(ListKind::Rows, Layout::plan_append, position.appended_count)?,
        retractions: encode_list(
            ListKind::Retractions,
            Layout::plan_retractions,
            position.retracted_count,
        )?,
    };
    match build_transition(&old, base_counters, change, &appended) {
        Err(ProveError::StaleRewrite) => {
            Ok(build_transition(&old, base_counters, None, &appended)?)
        }
        result => Ok(result?),
    }
}
