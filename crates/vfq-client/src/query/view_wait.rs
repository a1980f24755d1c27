//! Decides how long a query waits for owners to build an on-demand view.
//!
//! The log shows who has committed the view, but not whether the others are slow or offline. So
//! the coordinators are asked, and the wait ends when no connected owner is still building.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::select_all;
use tokio::time::timeout;
use vfq_core::encoding::encode;
use vfq_core::plan::Decomposition;
use vfq_core::predicate::Predicate;
use vfq_core::query::Query;
use vfq_core::root::OwnerRoot;
use vfq_core::scan::Scan;
use vfq_core::state::ViewRecord;
use vfq_net::proofs::{MissingReason, Outcome, ProofTarget, ProveRequest};
use vfq_verify::VerifiedState;

use super::{Progress, QueryOptions};
use crate::Session;

/// The age of a view by which owners have normally published it.
const PUBLICATION_PERIOD_MS: u64 = 13_000;
/// After that period, a query that could run waits only while owners keep publishing this often.
const MAX_PUBLICATION_GAP_MS: u64 = 2_000;
/// The least time without a publication before a query is refused for lack of a new view.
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
        let is_old = clock_ms.saturating_sub(newest.declared_at_ms) >= PUBLICATION_PERIOD_MS;
        let is_settled = is_old && self.last_change.is_none();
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
        // In a large network some owner is always just back from an outage and building, so the
        // wait also ends once coverage has a margin for owners that have the view but are down.
        let has_margin =
            ready_count as f64 >= options.min_coverage.midpoint(1.0) * owner_count as f64;
        if is_ready && is_old && (has_margin || idle_ms >= MAX_PUBLICATION_GAP_MS) {
            return false;
        }
        // A probe misses owners that are briefly stalled, so it does not decide a refusal alone.
        let is_covered = ready_count as f64 >= options.min_coverage * owner_count as f64;
        (!is_covered && !is_settled && idle_ms < REFUSAL_DELAY_MS)
            || is_any_connected(session, newest, &builders).await
    }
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

/// Asks `builders` for the view that they lack. Only a connected owner replies `MissingView`.
///
/// Both of an owner's coordinators are asked, so one of them cannot end the wait early.
async fn is_any_connected(session: &Session, view: &ViewRecord, builders: &[&OwnerRoot]) -> bool {
    let table = session.synchronizer().coordinators.get_table();
    let routes = table.get_routes();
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
        while let Some(reply) = replies.next().await {
            let is_connected =
                |item| matches!(item, Ok((_, Outcome::Missing(MissingReason::MissingView))));
            if reply.unwrap_or_default().iter().any(is_connected) {
                return true;
            }
        }
        false
    };
    timeout(PROBE_TIMEOUT, find_connected).await.unwrap_or(false)
}
