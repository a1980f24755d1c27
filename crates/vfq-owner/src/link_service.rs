//! Answers the requests that arrive on the owner's connections, within the owner's limits.

use std::sync::Arc;
use std::time::Instant;

use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tracing::trace;
use vfq_core::keys::PublicKey;
use vfq_net::{LaneService, LargeReplies};
use vfq_panic::catch_panic;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{LaneRequest, is_timed_lane};
use vfq_verify::VerifiedOwnerState;

use crate::certification::{ProvingBudget, ReplyJournal};
use crate::disclosure::DisclosurePolicy;
use crate::identity::Identity;
use crate::lease::Lease;
use crate::limits::{AnalystLimit, UploadLimit};
use crate::pins::Pins;
use crate::query_log::QueryBuffer;
use crate::rounds::{PairKeys, RecentLanes};
use crate::version::ServedVersions;
use crate::workers::WorkerPool;

/// What every kind of request needs.
pub struct RequestHandler {
    /// The versions to answer from.
    pub served: RwLock<ServedVersions>,
    /// The pinned versions to answer from.
    pub pins: Pins,
    /// Receives every request, unless the query log is disabled.
    pub query_buffer: Option<QueryBuffer>,
    /// Alters the answers in tests.
    #[cfg(feature = "simulation")]
    pub interceptor: Option<Arc<dyn crate::Interceptor>>,
}

impl RequestHandler {
    /// Must precede the work for each request. See [`QueryBuffer::check_writable`].
    pub fn check_query_log(&self) -> Result<(), MissingReason> {
        self.query_buffer.as_ref().map_or(Ok(()), QueryBuffer::check_writable)
    }

    /// Must precede each reply to a logged request. See [`QueryBuffer::wait_for_write`].
    pub async fn wait_for_query_log(&self) {
        if let Some(query_buffer) = &self.query_buffer {
            query_buffer.wait_for_write().await;
        }
    }
}

/// What the services of the owner's connections share.
pub struct LinkService {
    pub handler: Arc<RequestHandler>,
    pub identity: Arc<Identity>,
    pub state: watch::Receiver<Option<VerifiedOwnerState>>,
    pub lease: Lease,
    pub disclosure: DisclosurePolicy,
    pub upload_limit: UploadLimit,
    pub analyst_limit: AnalystLimit,
    /// The coordinator that was last authorized, with the size of the checkpoint that lists it.
    pub authorized_coordinator: Mutex<Option<(PublicKey, u64)>>,
    pub pair_keys: PairKeys,
    pub recent_lanes: RecentLanes,
    pub large_replies: LargeReplies,
    pub journal: ReplyJournal,
    pub workers: Arc<WorkerPool>,
}

impl LinkService {
    /// Fails unless the lease is valid and `coordinator_key` is enrolled. The link of a revoked
    /// coordinator outlives the renewal that reveals its revocation.
    pub fn authorize_coordinator(&self, coordinator_key: PublicKey) -> Result<(), MissingReason> {
        // A state is installed before it renews the lease, so the lease must be read first.
        self.lease.require_validity()?;
        let state = self.state.borrow();
        let state = state.as_ref().ok_or(MissingReason::Offline)?;
        let authorization = Some((coordinator_key, state.checkpoint().size()));
        let mut last_authorization = self.authorized_coordinator.lock();
        // Reading the catalog's table misses the cache several times.
        if *last_authorization != authorization {
            let mut keys = state.catalog().coordinators().map(|enrolled| enrolled.public_key);
            keys.find(|key| *key == coordinator_key).ok_or(MissingReason::Offline)?;
            *last_authorization = authorization;
        }
        Ok(())
    }
}

/// The service of the link to one coordinator.
pub struct CoordinatorService {
    pub shared: Arc<LinkService>,
    pub coordinator_key: PublicKey,
    pub proving_budget: ProvingBudget,
}

impl LaneService for CoordinatorService {
    fn evaluate_lane(
        &self,
        request: &LaneRequest<'_>,
        deadline: Instant,
        reply: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        let answer_lane = |request: &LaneRequest<'_>, reply: &mut Vec<u8>| {
            let (lane, owner) = (request.task.lane, self.shared.identity.owner_id);
            let start = is_timed_lane(lane).then(Instant::now);
            let answer = || crate::rounds::answer_lane(self, request, deadline, reply);
            let result = catch_panic("a lane", answer).unwrap_or(Err(MissingReason::InvalidScan));
            if let Some(elapsed_us) = start.map(|start| start.elapsed().as_micros() as u64) {
                trace!(target: "timing", ?lane, %owner, elapsed_us, "evaluated");
            }
            result
        };
        #[cfg(feature = "simulation")]
        if let Some(interceptor) = &self.shared.handler.interceptor {
            return interceptor.answer_lane(&answer_lane, request, reply);
        }
        answer_lane(request, reply)
    }

    fn wait_before_serving(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.shared.lease.wait_until_renewed())
    }

    fn wait_before_request(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.shared.lease.wait_for_validity())
    }

    fn wait_before_reply(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.shared.handler.wait_for_query_log())
    }

    fn get_large_replies(&self) -> Option<&LargeReplies> {
        Some(&self.shared.large_replies)
    }

    fn get_slow_lane_runtime(&self) -> Handle {
        self.shared.workers.get_slow_lane_runtime()
    }
}
