//! Gets an analyst's request into a round.
//!
//! The leader refuses a request at once, or names the deadline by which a round lists it. So the
//! request is submitted again only at that deadline, or if the leader may have changed.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use vfq_core::hash::Hash;
use vfq_core::keys::{Signable, Signed};
use vfq_core::round::RoundRequest;
use vfq_protocol::rounds::{Admission, MAX_QUEUE_TIMEOUT};
use vfq_protocol::{Request, RequestError, Response};

use crate::admission::Account;
use crate::backend::Backend;
use crate::driver::OpenRound;
use crate::lanes::timing::RESUBMIT_INTERVAL;
use crate::limits::SYNC_TIMEOUT;
use crate::submission_window::Purpose;

/// The time after the leader's deadline within which its refusal, or the round, must arrive.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);

impl Backend {
    /// Returns the round that lists `request`, or the reason that none will.
    pub async fn join_round(
        &self,
        account: &Account,
        request: Signed<RoundRequest>,
    ) -> Result<Arc<OpenRound>, RequestError> {
        let digest =
            request.body.compute_digest(self.mirror.wait_for_size(0).await.state.network());
        // The followed node may be a silent leader, in which case the submission does not return.
        let lag_reports = async {
            loop {
                self.wait_for_silent_feed().await;
                self.mirror.report_lag();
            }
        };
        tokio::select! {
            biased;
            // Another coordinator may have submitted the request already.
            round = self.wait_for_listing(&digest) => Ok(round),
            Err(error) = self.submit_until_refused(account, &request) => Err(error),
            never = lag_reports => never,
        }
    }

    /// Sends `request` to the leader, within the windows of `account` and of the coordinator.
    /// Returns `None` if they omit it.
    pub async fn queue_scans(
        &self,
        account: &Account,
        request: &Signed<RoundRequest>,
        purpose: Purpose,
    ) -> Result<Option<Admission>, RequestError> {
        let latest = self.mirror.get_latest();
        let count = latest.map_or(1, |sealed| sealed.state.catalog().coordinators().count());
        let call = async {
            // The future is large, and most refusals do not need it.
            match Box::pin(self.registry.call(Request::QueueScans(request.clone()))).await? {
                Response::Admission(admission) => Ok(Some(admission)),
                _ => Err(RequestError::Unavailable("unexpected response of the leader".into())),
            }
        };
        let call = self.submissions.run_call(count, purpose, call);
        account.submissions.run_call(count, purpose, call).await
    }

    async fn submit_until_refused(
        &self,
        account: &Account,
        request: &Signed<RoundRequest>,
    ) -> Result<Infallible, RequestError> {
        let (mut purpose, mut deadline) = (Purpose::First, Instant::now() + SYNC_TIMEOUT);
        while let Ok(result) =
            timeout_at(deadline, self.queue_scans(account, request, purpose)).await
        {
            let mut leader = self.registry.watch_leader();
            let mut repeat_time = Instant::now() + RESUBMIT_INTERVAL;
            match result {
                Ok(Some(Admission::Queued(queue_timeout))) => {
                    purpose = Purpose::Repeat;
                    if !queue_timeout.is_zero() {
                        repeat_time = Instant::now() + queue_timeout.min(MAX_QUEUE_TIMEOUT);
                        deadline = deadline.max(repeat_time + REFUSAL_TIMEOUT);
                    }
                }
                Ok(_) | Err(RequestError::Unavailable(_)) => {}
                Err(error) => return Err(error),
            }
            tokio::select! {
                () = sleep_until(repeat_time) => {}
                _ = leader.changed() => {}
                () = self.wait_for_silent_feed() => {}
            }
        }
        Err(RequestError::Unavailable(format!(
            "no new checkpoint from the registry within {SYNC_TIMEOUT:?}"
        )))
    }

    async fn wait_for_listing(&self, digest: &Hash) -> Arc<OpenRound> {
        let mut rounds = self.lanes.open_rounds.subscribe();
        loop {
            if let Some(round) = self.lanes.listed_requests.lock().find_round(digest) {
                return round;
            }
            rounds.changed().await.expect("self holds the sender");
        }
    }

    /// Returns once no checkpoint has arrived for [`RESUBMIT_INTERVAL`], counted from the call.
    async fn wait_for_silent_feed(&self) {
        let mut remaining_time = RESUBMIT_INTERVAL;
        while !remaining_time.is_zero() {
            sleep(remaining_time).await;
            remaining_time = RESUBMIT_INTERVAL.saturating_sub(self.mirror.get_age());
        }
    }
}
