//! Follows the catalog: which views an owner holds, when it builds new ones, and the build itself.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::ViewId;
use vfq_core::root::OwnerRoot;
use vfq_core::state::{AnnouncedAttribute, OwnerState, ViewKind, ViewRecord};
use vfq_core::view::View;
use vfq_tree::{ViewMap, ViewTree};

use crate::context::Context;
use crate::error::OwnerError;
use crate::version::Version;
use crate::workers::Queue;

/// The longest interval between two roots that an owner publishes only for new views.
const MAX_BACKFILL_INTERVAL: Duration = Duration::from_secs(10);
/// Every session verifies every root, so the whole network publishes at most this many a second
/// for new views, until the interval reaches its maximum at 4,000 owners.
const NETWORK_ROOTS_PER_SECOND: u32 = 400;

/// The views that bring a version up to date with one registry state.
pub struct Backfill {
    /// The new trees.
    pub trees: Vec<ViewTree>,
    /// The number of rows that they cover.
    pub row_count: u64,
    /// The views that exceed the disclosure limit.
    pub declined_views: BTreeSet<ViewId>,
    /// The `view_count` of a root with these trees.
    pub view_count: u32,
    /// The `attribute_count` of a root with these trees.
    pub attribute_count: u32,
}

impl Backfill {
    /// Returns the backfill that leaves the views of `root` as they are.
    pub fn empty(context: &Context, root: &OwnerRoot) -> Self {
        let (&OwnerRoot { row_count, attribute_count, .. }, view_count) = (root, root.view_count());
        let declined_views = context.handler.served.read().declined_views.clone();
        Self { trees: Vec::new(), row_count, declined_views, view_count, attribute_count }
    }

    /// Builds, in one pass over `row_count` rows, every view that `state` requires and `existing`
    /// lacks, for the first `attribute_count` attributes that the owner has announced.
    pub fn build(
        context: &Context,
        state: &OwnerState,
        existing: &ViewMap,
        row_count: u64,
        attribute_count: u32,
    ) -> Result<Self, OwnerError> {
        let declined_views = list_declined_views(context, state);
        // A recovery can remove an announcement while this job is queued. The publisher then
        // discards the result.
        let announced = &state.record().attributes;
        let attributes = &announced[..announced.len().min(attribute_count as usize)];
        let views = state.catalog().views().iter().map(|record| &record.view).filter(|view| {
            existing.get(view.id).is_none()
                && !declined_views.contains(&view.id)
                && holds_attributes(attributes, view)
        });
        let rows = context.access_rows(|store| store.select_rows(0..row_count));
        let trees = context
            .create_aggregator(&rows)
            .build_trees(views.map(|view| (view.clone(), row_count)))?;
        Ok(Self {
            trees,
            row_count,
            declined_views,
            view_count: state.catalog().view_count(),
            attribute_count,
        })
    }
}

/// Builds the views that `version` lacks, and returns them with the time at which a worker started.
pub async fn run_backfill(
    context: Arc<Context>,
    version: Arc<Version>,
    attribute_count: u32,
) -> Result<(Instant, Backfill), OwnerError> {
    let row_count = version.root().row_count;
    let build = move |context: &Context| {
        // The latest state includes the views that were declared while the job was queued.
        let state = context.coordinators.watch_state().borrow().clone();
        let (start_time, state) = (Instant::now(), state.expect("a state is never withdrawn"));
        Ok((
            start_time,
            Backfill::build(context, &state, &version.views, row_count, attribute_count)?,
        ))
    };
    context.run_job(Queue::Background, build).await
}

/// Returns the views that exceed the disclosure limit, and before an upgrade the on-demand ones.
pub fn list_declined_views(context: &Context, state: &OwnerState) -> BTreeSet<ViewId> {
    let records =
        state.catalog().views().iter().filter(|record| is_declined(context, state, record));
    records.map(|record| record.view.id).collect()
}

fn is_declined(context: &Context, state: &OwnerState, record: &ViewRecord) -> bool {
    let (policy, schema) = (&context.config.disclosure, state.catalog().attributes());
    record.kind == ViewKind::OnDemand || !policy.allows_view(&record.view.definition, schema)
}

/// Returns the time since the declaration of the oldest view that the owner has yet to add, drop or
/// decline in a new root.
///
/// Neither a retired view nor a view of another owner's attribute needs a root.
pub fn find_pending_age(
    context: &Context,
    state: &OwnerState,
    version: &Version,
) -> Option<Duration> {
    let declined_views = &context.handler.served.read().declined_views;
    let oldest = state.catalog().views().iter().find(|record| {
        let view = &record.view;
        // An on-demand view can become standing after the owner has declined it.
        let is_still_declined =
            declined_views.contains(&view.id) && is_declined(context, state, record);
        let is_processed = view.id.0 < version.root().view_count()
            && version.views.get(view.id).is_some() != is_still_declined;
        !is_processed && holds_attributes(&state.record().attributes, view)
    })?;
    Some(Duration::from_millis(state.catalog().clock_ms().saturating_sub(oldest.declared_at_ms)))
}

/// Returns the time at which to build the pending views, the oldest of which has `pending_age`.
///
/// An idle owner starts at a random time within one interval of that declaration, which spreads the
/// network's builds and roots. A busy owner keeps its phase, and builds the views of one interval
/// together.
pub fn schedule_backfill(
    now: Instant,
    last_start_time: Option<Instant>,
    pending_age: Duration,
    owner_count: u32,
) -> Instant {
    let interval = (Duration::from_secs(owner_count.into()) / NETWORK_ROOTS_PER_SECOND)
        .min(MAX_BACKFILL_INTERVAL);
    match last_start_time {
        Some(last_start_time) if now < last_start_time + interval => last_start_time + interval,
        _ => now + interval.saturating_sub(pending_age).mul_f64(rand::random()),
    }
}

fn holds_attributes(attributes: &[AnnouncedAttribute], view: &View) -> bool {
    view.definition.attributes().into_iter().all(|attribute| {
        attribute.index() < BASE_ATTRIBUTE_COUNT
            || attributes.iter().any(|announced| announced.attribute == attribute)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_owners_spread_over_an_interval_that_grows_with_the_network() {
        let now = Instant::now();
        for (owner_count, interval_ms) in [(20, 50), (4_000, 10_000), (10_000, 10_000)] {
            let deciles: BTreeSet<_> = (0..4_000)
                .map(|_| {
                    (schedule_backfill(now, None, Duration::ZERO, owner_count) - now).as_millis()
                        * 10
                        / interval_ms
                })
                .collect();
            assert_eq!(deciles, (0..10).collect(), "owner_count {owner_count}");
        }
    }

    #[test]
    fn busy_owner_waits_a_whole_interval() {
        let last_backfill = Instant::now();
        let now = last_backfill + Duration::from_secs(3);
        let expected = last_backfill + MAX_BACKFILL_INTERVAL;
        assert_eq!(schedule_backfill(now, Some(last_backfill), Duration::ZERO, 4_000), expected);
    }

    #[test]
    fn owner_builds_an_overdue_view_at_once() {
        let now = Instant::now();
        assert_eq!(schedule_backfill(now, None, MAX_BACKFILL_INTERVAL, 4_000), now);
    }
}
