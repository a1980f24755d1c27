//! Analysts' requests about rounds, apart from subscriptions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};
use vfq_core::ids::MemberId;
use vfq_core::keys::{Signable, Signed};
use vfq_core::round::{RoundId, RoundRequest};
use vfq_protocol::rounds::{OpeningsRequest, OwnerOpening, RetryRequest};
use vfq_protocol::{Request, RequestError, Response};

use crate::admission::Account;
use crate::backend::Backend;
use crate::driver::OpenRound;
use crate::lanes::timing::RESUBMIT_INTERVAL;
use crate::limits::{LEAVES_PER_REQUEST, SWEEP_INTERVAL};
use crate::submission_window::Purpose;

/// The wait for a round that a client has seen, after which the mirror tries another node.
const LAG_TIMEOUT: Duration = Duration::from_millis(100);

impl Backend {
    /// Submits `request` until a round lists it, or the leader refuses it.
    pub async fn join_round(
        &self,
        request: Signed<RoundRequest>,
    ) -> Result<Arc<OpenRound>, RequestError> {
        let digest =
            request.body.compute_digest(self.mirror.wait_for_size(0).await.state.network());
        let submission = async {
            let mut purpose = Purpose::First;
            loop {
                match self.queue_scans(request.clone(), purpose).await {
                    Ok(_) => purpose = Purpose::Repeat,
                    Err(RequestError::Unavailable(_)) => purpose = Purpose::First,
                    Err(error) => return error,
                }
                sleep(RESUBMIT_INTERVAL).await;
            }
        };
        // The followed node may be a silent leader, in which case the submission does not return.
        let lag_reports = async {
            loop {
                sleep(RESUBMIT_INTERVAL).await;
                self.mirror.report_lag();
            }
        };
        // Another coordinator may have submitted the request, so earlier rounds count too.
        let mut first_unseen = RoundId(0);
        let round = self.wait_for_round(|rounds| {
            let mut unseen = rounds.range(first_unseen..).map(|(_, round)| round);
            first_unseen = rounds.last_key_value().map_or(first_unseen, |(id, _)| *id);
            unseen.find(|round| {
                let mut askers = round.content.lanes.iter().flatten().flat_map(|scan| &scan.askers);
                askers.any(|asker| asker.request == digest)
            })
        });
        tokio::select! {
            biased;
            round = round => Ok(round),
            error = submission => Err(error),
            never = lag_reports => never,
        }
    }

    /// Sends `request` to the leader, within the coordinator's window.
    pub async fn queue_scans(
        &self,
        request: Signed<RoundRequest>,
        purpose: Purpose,
    ) -> Result<Response, RequestError> {
        let latest = self.mirror.get_latest();
        let count = latest.map_or(1, |sealed| sealed.state.catalog().coordinators().count());
        let call = self.registry.call(Request::QueueScans(request));
        self.submissions.run_call(count, purpose, call).await
    }

    /// Returns the first open round from `first` on that has a checkpoint.
    pub async fn wait_for_round_from(&self, first: RoundId) -> Arc<OpenRound> {
        self.wait_for_round(|rounds| {
            rounds.range(first..).map(|(_, round)| round).find(|round| round.sealed.is_some())
        })
        .await
    }

    /// Waits until the mirror has reached the round of `retry`, and then asks its owners.
    pub async fn retry_owners(
        &self,
        analyst: MemberId,
        retry: RetryRequest,
    ) -> Result<(), RequestError> {
        let first = retry.lane.round;
        let wait_for_round = || self.wait_for_round(|rounds| Some(rounds.range(first..).next()?.1));
        while timeout(LAG_TIMEOUT, wait_for_round()).await.is_err() {
            self.mirror.report_lag();
        }
        self.lanes
            .call_driver(move |driver| driver.machine.handle_retry(driver.now, analyst, &retry))
            .await
    }

    pub async fn get_openings(
        &self,
        analyst: MemberId,
        account: &Account,
        request: OpeningsRequest,
    ) -> Result<Vec<OwnerOpening>, RequestError> {
        let reader = self.identify_reader(analyst);
        let job = self
            .lanes
            .call_driver(move |driver| driver.machine.prepare_openings(reader, request))
            .await?;
        account.charge_requests((job.count_leaves() / LEAVES_PER_REQUEST) as u32, Instant::now());
        let openings = tokio::task::spawn_blocking(move || job.build_openings()).await;
        openings.map_err(|error| RequestError::Unavailable(error.to_string()))?
    }

    pub async fn renew_openings(
        &self,
        analyst: MemberId,
        round: RoundId,
    ) -> Result<(), RequestError> {
        let reader = self.identify_reader(analyst);
        self.lanes
            .call_driver(move |driver| driver.machine.handle_renewal(driver.now, reader, round))
            .await
    }

    /// Returns once the lanes that are unfinished now have finished.
    pub async fn finish_open_lanes(&self) {
        let list_lanes =
            || self.lanes.call_driver(|driver| Ok(driver.machine.list_unfinished_lanes()));
        let last_lane = list_lanes().await.ok().and_then(|mut lanes| lanes.pop());
        while list_lanes()
            .await
            .is_ok_and(|lanes| lanes.iter().any(|&lane| Some(lane) <= last_lane))
        {
            sleep(SWEEP_INTERVAL).await;
        }
    }

    /// Returns `None` for an auditor, who may read the results of every analyst.
    fn identify_reader(&self, analyst: MemberId) -> Option<MemberId> {
        self.require_auditor(analyst).is_err().then_some(analyst)
    }

    async fn wait_for_round(
        &self,
        mut find_round: impl FnMut(&BTreeMap<RoundId, Arc<OpenRound>>) -> Option<&Arc<OpenRound>>,
    ) -> Arc<OpenRound> {
        let mut rounds = self.lanes.open_rounds.subscribe();
        loop {
            if let Some(round) = find_round(&rounds.borrow_and_update()) {
                return round.clone();
            }
            rounds.changed().await.expect("self holds the sender");
        }
    }
}
