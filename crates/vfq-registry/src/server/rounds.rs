//! Serves coordinators' requests about rounds. Signatures are checked off the consensus thread.

use std::sync::Arc;

use metrics::counter;
use tokio::sync::{Semaphore, oneshot};
use vfq_core::hash::Hash;
use vfq_core::keys::Signed;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{LaneId, RoundId, RoundRequest};
use vfq_protocol::old_rounds::SubmittedRoot;
use vfq_protocol::{RequestError, Response};
use vfq_replica::Rejection;

use super::clients::{RequestResult, build_out_of_service_error, check_leadership};
use super::driver::{DriverHandle, Input};
use crate::mac_keys::MacKeys;
use crate::rounds::{RecentRound, authenticate_request};
use crate::state_machine::SealedLog;

/// The threads that check the requests of one connection, so a flood delays no other coordinator.
const MAX_CONCURRENT_CHECKS: usize = 2;
/// The most bytes of one connection's requests that wait for those threads.
const MAX_QUEUED_BYTES: usize = 16 << 20;

/// Up to this size, a check with at most one signature takes less time than waking another thread.
const MAX_INLINE_CHECK_BYTES: usize = 32 << 10;

/// The handler of one connection.
pub(super) struct RoundService {
    driver: DriverHandle,
    mac_keys: Arc<MacKeys>,
    threads: Semaphore,
    free_bytes: Semaphore,
}

impl RoundService {
    pub fn new(driver: DriverHandle, mac_keys: Arc<MacKeys>) -> Self {
        let [threads, free_bytes] = [MAX_CONCURRENT_CHECKS, MAX_QUEUED_BYTES].map(Semaphore::new);
        Self { driver, mac_keys, threads, free_bytes }
    }

    pub async fn queue_scans(&self, request: Signed<RoundRequest>) -> RequestResult {
        let log = self.get_leader_log()?;
        let size_bytes = vfq_core::encoding::count_encoded_bytes(&request);
        let check = move || authenticate_request(&log.sealed.state, request);
        let request =
            self.run_light_check(size_bytes, check).await?.map_err(RequestError::Rejected)?;
        let result = self.send_input(|reply| Input::RoundRequest(request, reply)).await;
        let outcome = result.as_ref().map_or_else(RequestError::get_label, |_| "ok");
        counter!("vfq_registry_round_requests_total", "outcome" => outcome).increment(1);
        result.map(|()| Response::Done)
    }

    pub async fn submit_roots(&self, lane: LaneId, roots: Vec<SubmittedRoot>) -> RequestResult {
        let (round, size_bytes) = (self.get_round(lane.round)?, size_of_val(&roots[..]));
        let mac_keys = self.mac_keys.clone();
        let check_tags = move || round.check_tags(lane.lane, &roots, &mac_keys);
        let checks = self.run_light_check(size_bytes, check_tags).await?;
        let (roots, invalid_owners) = if checks.has_signatures() {
            self.run_check(size_bytes, || checks.check_signatures()).await?
        } else {
            checks.check_signatures()
        };
        self.send_input(|reply| Input::ResultRoots(roots, reply)).await?;
        Ok(Response::InvalidOwners(invalid_owners))
    }

    pub fn prove_roots(&self, round: RoundId, root: &Hash, owners: &OwnerSet) -> RequestResult {
        self.get_round(round)?.prove_roots(root, owners).map(Response::Multiproof).ok_or_else(
            || RequestError::Invalid(format!("the leader holds no tree {root} with these owners")),
        )
    }

    fn get_leader_log(&self) -> Result<Arc<SealedLog>, RequestError> {
        check_leadership(&self.driver)?;
        self.driver.get_latest_log().ok_or_else(build_out_of_service_error)
    }

    fn get_round(&self, id: RoundId) -> Result<Arc<RecentRound>, RequestError> {
        let log = self.get_leader_log()?;
        if log.get_size() < id.checkpoint_size() {
            return Err(RequestError::Unavailable(format!("the node has not reached round {id}")));
        }
        log.rounds.get_round(id).cloned().ok_or(RequestError::Rejected(Rejection::RoundNotOpen(id)))
    }

    async fn run_light_check<T: Send + 'static>(
        &self,
        size_bytes: usize,
        check: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, RequestError> {
        if size_bytes > MAX_INLINE_CHECK_BYTES {
            return self.run_check(size_bytes, check).await;
        }
        // A connection with many requests must let the others run.
        tokio::task::coop::consume_budget().await;
        Ok(check())
    }

    async fn run_check<T: Send + 'static>(
        &self,
        size_bytes: usize,
        check: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, RequestError> {
        let _bytes = self.free_bytes.try_acquire_many(size_bytes as u32).map_err(|_| {
            RequestError::Overloaded(format!("{MAX_QUEUED_BYTES} bytes wait for signature checks"))
        })?;
        let _thread = self.threads.acquire().await;
        tokio::task::spawn_blocking(check).await.map_err(|_| build_out_of_service_error())
    }

    async fn send_input(
        &self,
        build_input: impl FnOnce(oneshot::Sender<Result<(), RequestError>>) -> Input,
    ) -> Result<(), RequestError> {
        let (reply, outcome) = oneshot::channel();
        self.driver.send_input(build_input(reply)).await;
        outcome.await.map_err(|_| build_out_of_service_error())?
    }
}
