//! Serves coordinators' requests about rounds. Signatures are checked off the consensus thread.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use metrics::counter;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore, oneshot};
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::hash::Hash;
use vfq_core::keys::{PublicKey, Signable, Signed};
use vfq_core::round::{ResultBlocks, RoundRequest};
use vfq_net::Responder;
use vfq_panic::catch_panic;
use vfq_protocol::rounds::Admission;
use vfq_protocol::{RequestError, Response};

use super::driver::{DriverHandle, Input};
use super::service_state::{
    RequestResult, build_out_of_service_error, check_leadership, get_leader_log,
};
use crate::rounds::{authenticate_request, authenticate_submission};

/// A coordinator with this many unsent bytes of proposals gets no further one. It waits for commits.
const MAX_UNSENT_PROPOSAL_BYTES: usize = 1 << 20;

/// The threads that check the requests of one connection, so a flood delays no other coordinator.
const MAX_CONCURRENT_CHECKS: usize = 2;
/// The most bytes of one connection's requests that wait for those threads.
const MAX_QUEUED_BYTES: usize = 16 << 20;

/// Up to this size, a check with at most one signature takes less time than waking another thread.
const MAX_INLINE_CHECK_BYTES: usize = 32 << 10;

/// The time for which the copies of a request get one answer.
const ANSWER_LIFETIME: Duration = Duration::from_millis(200);

/// The queue's answer to a request. A copy that fails its check leaves it empty.
type AnswerCell = OnceCell<Result<Admission, RequestError>>;

/// Lets the copies of a request, which several coordinators submit at once, share one check.
#[derive(Default)]
pub(super) struct RecentAnswers(Mutex<AnswerTable>);

#[derive(Default)]
struct AnswerTable {
    cells: HashMap<Hash, Arc<AnswerCell>>,
    expiries: VecDeque<(Instant, Hash)>,
}

impl RecentAnswers {
    fn get_cell(&self, digest: Hash) -> Arc<AnswerCell> {
        let (AnswerTable { cells, expiries }, now) = (&mut *self.0.lock(), Instant::now());
        while let Some((_, digest)) = expiries.pop_front_if(|(time, _)| *time <= now) {
            cells.remove(&digest);
        }
        let create_cell = || {
            expiries.push_back((now + ANSWER_LIFETIME, digest));
            Arc::default()
        };
        cells.entry(digest).or_insert_with(create_cell).clone()
    }
}

/// The handler of one connection.
pub(super) struct RoundService {
    driver: DriverHandle,
    answers: Arc<RecentAnswers>,
    threads: Semaphore,
    free_bytes: Semaphore,
}

impl RoundService {
    pub fn new(driver: DriverHandle, answers: Arc<RecentAnswers>) -> Self {
        let [threads, free_bytes] = [MAX_CONCURRENT_CHECKS, MAX_QUEUED_BYTES].map(Semaphore::new);
        Self { driver, answers, threads, free_bytes }
    }

    pub async fn queue_scans(&self, request: Signed<RoundRequest>) -> RequestResult {
        let (log, size_bytes) = (get_leader_log(&self.driver)?, count_encoded_bytes(&request));
        // A large request has no backup, and its check can wait for this connection's threads.
        let answer = match size_bytes <= MAX_INLINE_CHECK_BYTES {
            true => self.answers.get_cell(request.body.compute_digest(log.sealed.state.network())),
            false => Arc::default(),
        };
        let admit_request = async || {
            let check = move || authenticate_request(&log.sealed.state, request);
            let request =
                self.run_light_check(size_bytes, check).await?.map_err(RequestError::Rejected)?;
            let result = self.driver.submit_round_request(request).await;
            let result = result.ok_or_else(build_out_of_service_error)?;
            let outcome = match &result {
                Ok(Admission::Queued(_)) => "ok",
                Ok(Admission::QueueFull) => "overloaded",
                Err(error) => error.get_label(),
            };
            counter!("vfq_registry_round_requests_total", "outcome" => outcome).increment(1);
            match result {
                Ok(_) | Err(RequestError::Overloaded(_)) => Ok(result),
                Err(error) => Err(error),
            }
        };
        answer.get_or_try_init(admit_request).await?.clone().map(Response::Admission)
    }

    pub async fn submit_blocks(
        &self,
        client_key: PublicKey,
        entry: Signed<ResultBlocks>,
    ) -> RequestResult {
        let (log, size_bytes) = (get_leader_log(&self.driver)?, count_encoded_bytes(&entry));
        let check =
            move || authenticate_submission(&log.sealed.state, client_key, &entry).map(|()| entry);
        let entry = self.run_light_check(size_bytes, check).await??;
        let (reply, outcome) = oneshot::channel();
        self.driver.send_input(Input::Blocks(entry, reply)).await;
        outcome.await.map_err(|_| build_out_of_service_error())?.map(|()| Response::Done)
    }

    /// Ends with an error when the node ceases to lead.
    pub async fn send_proposals(&self, responder: Responder) -> RequestResult {
        let (mut proposals, mut status) =
            (self.driver.proposals.subscribe(), self.driver.status.clone());
        loop {
            check_leadership(&self.driver)?;
            tokio::select! {
                result = status.changed() => result.map_err(|_| build_out_of_service_error())?,
                result = proposals.recv() => {
                    if let Ok(proposal) = result && responder.unsent_bytes() < MAX_UNSENT_PROPOSAL_BYTES {
                        responder.send(Response::Proposal(proposal));
                    }
                }
            }
        }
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
        let result = tokio::task::spawn_blocking(|| catch_panic("a signature check", check)).await;
        let result = result.map_err(|_| build_out_of_service_error())?;
        result.map_err(|panic| RequestError::Unavailable(panic.to_string()))
    }
}
