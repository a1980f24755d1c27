//! Analysts' requests about rounds, apart from subscriptions.

mod join;
mod listed_requests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};
use vfq_core::ids::MemberId;
use vfq_core::round::RoundId;
use vfq_protocol::RequestError;
use vfq_protocol::rounds::{OpeningsRequest, OwnerOpening, RetryRequest};

pub use self::listed_requests::ListedRequests;
use crate::admission::Account;
use crate::backend::Backend;
use crate::driver::OpenRound;
use crate::limits::{LEAVES_PER_REQUEST, SWEEP_INTERVAL};

/// The wait for a round that a client has seen, after which the mirror tries another node.
const LAG_TIMEOUT: Duration = Duration::from_millis(100);

impl Backend {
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
