//! Decides how long a query waits for owners to build an on-demand view.
//!
//! The log shows who has committed the view, but not whether the others are slow or offline. So
//! the coordinators are asked, and the wait ends when nearly no connected owner is still building.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::select_all;
use tokio::time::{sleep, timeout};
use vfq_core::encoding::encode;
use vfq_core::plan::Decomposition;
use vfq_core::predicate::Predicate;
use vfq_core::query::Query;
use vfq_core::root::OwnerRoot;
use vfq_core::scan::Scan;
use vfq_core::state::ViewRecord;
use vfq_net::LinkError;
use vfq_net::proofs::{MissingReason, Outcome, ProofTarget, ProveRequest};
use vfq_net::protocol::RequestError;
use vfq_verify::VerifiedState;

use super::{Progress, QueryOptions};
use crate::coordinators::Preference;
use crate::synchronizer::Snapshot;
use crate::{QueryError, Session};

/// The age of a view by which owners have normally published it.
const PUBLICATION_PERIOD_MS: u64 = 13_000;
/// The age of a view from which a query with a margin of coverage stops waiting for slow owners.
const MAX_WAIT_MS: u64 = 16_000;
/// In a large network some owner is always just back from an outage and building. So one owner in
/// this many is not waited for.
const OWNERS_PER_IGNORED_BUILDER: usize = 1_000;
/// Owners spread their roots over a period that grows with their number, and so does the delay
/// between two polls, within these limits.
const POLL_INTERVAL_PER_OWNER: Duration = Duration::from_micros(200);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(800);
/// The least time without a publication before a query risks a refusal for lack of a new view.
const REFUSAL_DELAY_MS: u64 = 10_000;
/// The time for which a probe waits for a connected owner to reply.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// The most owners that one probe asks, sampled evenly.
const MAX_PROBED_OWNERS: usize = 256;

#[derive(Default)]
pub(super) struct ViewWait {
    /// The number of owners that had the views, and the registry clock when it last changed.
    last_change: Option<(usize, u64)>,
}

impl ViewWait {
    /// Returns whether more of the owners that `queries` select can be expected to commit `views`,
    /// which are ascending. `is_ready` tells whether the planner would already use them.
    pub async fn is_worthwhile(
        &mut self,
        session: &Session,
        state: &VerifiedState,
        views: &[&ViewRecord],
        queries: &[Query],
        is_ready: bool,
        options: &QueryOptions,
    ) -> bool {
        let Some(newest) = views.last() else { return false };
        let clock_ms = state.catalog().clock_ms();
        let age_ms = clock_ms.saturating_sub(newest.declared_at_ms);
        let is_settled = age_ms >= PUBLICATION_PERIOD_MS && self.last_change.is_none();
        if is_ready && is_settled {
            return false;
        }

        // Owners process declarations in order, so a root with the newest view has them all.
        let mut builders = list_expected_roots(state, queries);
        let owner_count = builders.len();
        builders.retain(|root| root.view_count <= newest.view.id.0);
        let ready_count = owner_count - builders.len();
        if (!is_ready && !is_settled) || self.last_change.is_some() {
            options.report_progress(Progress::BuildingView { ready_count, owner_count });
        }
        self.last_change.take_if(|(earlier_count, _)| *earlier_count != ready_count);
        let (_, changed_at_ms) = *self.last_change.get_or_insert((ready_count, clock_ms));
        let idle_ms = clock_ms.saturating_sub(changed_at_ms);
        // The margin allows for owners that have the view but are down.
        let has_margin =
            ready_count as f64 >= options.min_coverage.midpoint(1.0) * owner_count as f64;
        if is_ready && age_ms >= MAX_WAIT_MS && (has_margin || idle_ms >= REFUSAL_DELAY_MS) {
            return false;
        }
        // A probe misses owners that are briefly stalled, so it does not decide a refusal alone.
        let is_covered = ready_count as f64 >= options.min_coverage * owner_count as f64;
        let ignored_count = if has_margin { owner_count / OWNERS_PER_IGNORED_BUILDER } else { 0 };
        (!is_covered && !is_settled && idle_ms < REFUSAL_DELAY_MS)
            || are_more_connected(session, newest, &builders, ignored_count).await
    }
}

/// Waits for one poll interval and returns a state later than `previous`. A session's waiting
/// queries and its background task share their syncs.
pub(super) async fn poll_state(
    session: &Session,
    previous: &Snapshot,
) -> Result<Snapshot, QueryError> {
    let interval = POLL_INTERVAL_PER_OWNER * previous.state.owners().len() as u32;
    sleep(interval.clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
    let latest = session.get_recent_snapshot().await?;
    if latest.sealed_after > previous.sealed_after {
        return Ok(latest);
    }
    session.synchronizer().sync().await
}

/// Returns the roots of the owners that some query selects and whose attributes they hold.
fn list_expected_roots<'a>(state: &'a VerifiedState, queries: &[Query]) -> Vec<&'a OwnerRoot> {
    let mut owners = BTreeSet::new();
    for query in queries {
        let attributes = query.list_attributes();
        let classes = Decomposition::new(query, state).map(|parts| parts.owner_classes);
        let selected = classes.into_iter().flatten().flatten().map(|(owner, _)| owner);
        owners.extend(selected.filter(|&owner| {
            let record = state.get_owner(owner);
            record.is_some_and(|record| attributes.iter().all(|&id| record.has_attribute(id)))
        }));
    }
    owners.into_iter().filter_map(|owner| state.get_owner(owner)?.active_root()).collect()
}

/// Asks `builders` for the view that they lack, and returns whether more than `ignored_count` of
/// them reply `MissingView`, which only a connected owner does.
///
/// Both of an owner's coordinators are asked, so one of them cannot end the wait early. A probe that
/// is refused for overload shows nothing, so it does not end the wait either.
async fn are_more_connected(
    session: &Session,
    view: &ViewRecord,
    builders: &[&OwnerRoot],
    ignored_count: usize,
) -> bool {
    let table = session.synchronizer().coordinators.get_table();
    let routes = table.get_routes(Preference::Primary);
    let scan = Scan { view: view.view.id, filter: Predicate::TRUE, groups: Vec::new() };
    let sample = builders.iter().step_by(builders.len() / MAX_PROBED_OWNERS + 1);
    let mut replies = select_all((0..).zip(&table.peers).filter_map(|(index, peer)| {
        let roots = sample.clone().filter(|root| {
            routes.get(root.owner.index()).is_some_and(|route| route.contains(&index))
        });
        let targets: Vec<_> =
            roots.map(|root| ProofTarget::new(root.owner, root.version)).collect();
        (!targets.is_empty()).then(|| {
            let scan = encode(&scan).into();
            let request =
                ProveRequest { scan, targets, expected_proof_bytes: 0, max_proof_bytes: 0 };
            peer.link.prove(request)
        })
    }));
    let find_connected = async {
        let mut connected = BTreeSet::new();
        while let Some(reply) = replies.next().await {
            if let Err(LinkError::Request(RequestError::Overloaded(_))) = reply {
                return true;
            }
            connected.extend(reply.unwrap_or_default().iter().filter_map(|item| match item {
                Ok((owner, Outcome::Missing(MissingReason::MissingView))) => Some(owner),
                _ => None,
            }));
            if connected.len() > ignored_count {
                return true;
            }
        }
        false
    };
    timeout(PROBE_TIMEOUT, find_connected).await.unwrap_or(false)
}
