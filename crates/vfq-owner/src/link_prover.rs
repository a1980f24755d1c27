//! Answers the requests that arrive on the owner's connections, within the owner's limits.

use std::sync::Arc;
use std::time::Instant;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use vfq_core::keys::PublicKey;
use vfq_net::Prover;
use vfq_net::mac::MacKey;
use vfq_net::proofs::{MissingReason, ProofRequest};
use vfq_net::rounds::LaneRequest;
use vfq_verify::VerifiedOwnerState;

use crate::disclosure::DisclosurePolicy;
use crate::identity::Identity;
use crate::lease::Lease;
use crate::limits::{AnalystLimit, UploadLimit};
use crate::prover::RequestHandler;
use crate::rounds::RecentLanes;
use crate::workers::WorkerPool;

/// The prover of the owner's connections. Audit challenges do not pass through it.
pub struct LinkProver {
    pub handler: Arc<RequestHandler>,
    pub identity: Arc<Identity>,
    pub state: watch::Receiver<Option<VerifiedOwnerState>>,
    pub lease: Lease,
    pub disclosure: DisclosurePolicy,
    pub upload_limit: UploadLimit,
    pub analyst_limit: AnalystLimit,
    /// The leader that the latest lane named, and the key shared with it.
    pub leader_keys: Mutex<Option<(PublicKey, MacKey)>>,
    pub recent_lanes: RecentLanes,
    pub workers: Arc<WorkerPool>,
}

impl Prover for LinkProver {
    fn prove(&self, request: ProofRequest<'_>, proof: &mut Vec<u8>) -> Result<(), MissingReason> {
        self.upload_limit.charge_reply(0);
        self.handler.answer_request(request, proof, |size_bytes| {
            self.lease.require_validity()?;
            self.analyst_limit.charge_tree_proof(request.analyst)?;
            self.upload_limit.take_bytes(size_bytes)
        })
    }

    fn evaluate_lane(
        &self,
        request: &LaneRequest<'_>,
        deadline: Instant,
        reply: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        crate::rounds::answer_lane(self, request, deadline, reply)
    }

    fn wait_before_serving(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.lease.wait_until_renewed())
    }

    fn wait_before_request(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.lease.wait_for_validity())
    }

    fn wait_before_reply(&self) -> BoxFuture<'_, ()> {
        Box::pin(self.handler.wait_for_query_log())
    }

    fn get_slow_lane_runtime(&self) -> Handle {
        self.workers.get_slow_lane_runtime()
    }
}
