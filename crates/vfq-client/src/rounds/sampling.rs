//! Lets an auditor read owners' results for the scans of any round that is still open.
//!
//! Coordinators open the results that they have logged, so owners cannot give it other cells.

use std::time::Duration;

use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::RoundId;
use vfq_core::row_scan::RowScan;
use vfq_core::state::Principal;
use vfq_net::Link;
use vfq_protocol::Request;
use vfq_verify::results::{OpenedResult, VerifiedRound};

use super::report_invalid_round;
use crate::checks::OpeningsQuery;
use crate::failover::{Timeouts, ask_any_coordinator};
use crate::{QueryError, Session};

/// The time in which an owner's result must be logged and opened. Coordinators retain it for 10 s.
const RESULT_TIMEOUT: Duration = Duration::from_secs(4);

/// A round with some of its scans.
#[derive(Debug, Clone)]
pub struct AuditedRound {
    /// The round.
    pub round: VerifiedRound,
    /// Each scan, with the owners that were asked according to a coordinator.
    pub scans: Vec<(RowScan, OwnerSet)>,
    /// The digest of the session's request, if it has started the round.
    pub request: Option<Hash>,
}

impl Session {
    /// Returns whether the session's key is enrolled as an auditor. Coordinators show the scans and
    /// results of other analysts to no other key.
    pub fn is_auditor(&self) -> bool {
        let state = self.state();
        let principal = state.find_principal(&self.key().public_key());
        matches!(principal, Some(Principal::Analyst(analyst)) if state.is_auditor(analyst))
    }

    /// Returns a new round in which `owners` evaluate `scans`.
    pub async fn start_round(
        &self,
        scans: &[RowScan],
        owners: &[OwnerId],
    ) -> Result<AuditedRound, QueryError> {
        let owners = OwnerSet::from_iter(owners.iter().copied());
        let encoded = scans.iter().map(|scan| (encode(scan).into(), owners.clone()));
        let (round, request) = self.join_round(encoded.collect()).await?;
        let scans = scans.iter().map(|scan| (scan.clone(), owners.clone())).collect();
        Ok(AuditedRound { round, scans, request: Some(request) })
    }

    /// Returns the first open round from `first` on, or with `None` the first that the session's
    /// state does not pass. Fails with [`QueryError::Unavailable`] if there is none for some seconds.
    ///
    /// For a round before the session's state, this downloads the whole state again.
    pub async fn get_round(&self, first: Option<RoundId>) -> Result<AuditedRound, QueryError> {
        self.require_analyst()?;
        let (synchronizer, latest) =
            (self.synchronizer(), self.get_recent_timed_state().await?.state);
        let first = first.unwrap_or(RoundId::from_checkpoint_size(latest.tree_size()));
        let known = Some(&latest).filter(|latest| latest.tree_size() <= first.checkpoint_size());
        let attempt = async |link: Link| {
            let known_size = known.map_or(0, |known| known.tree_size());
            let mut responses = link.send_request(Request::GetRound { first, known_size });
            let response = responses.receive_response().await?;
            let (round, scans) =
                self.verify_round(known, response, responses.received_bytes()).await?;
            let scans =
                scans.into_iter().map(|(scan, owners)| decode(&scan).map(|scan| (scan, owners)));
            let scans: Vec<(RowScan, _)> =
                scans.collect::<Result<_, _>>().map_err(report_invalid_round)?;
            if round.id() < first
                || !round.list_scans().eq(scans.iter().map(|(scan, _)| scan.compute_digest()))
            {
                return Err(report_invalid_round("it is too early, or has other scans"));
            }
            Ok(AuditedRound { round, scans, request: None })
        };
        let total = synchronizer.timeout;
        let timeouts = Timeouts { hedge_delay: total / 8, total, is_exhaustive: false };
        let table = synchronizer.coordinators.get_table();
        let audited = ask_any_coordinator(&table, "no round", timeouts, attempt).await?;
        let checkpoint = audited.round.state().checkpoint();
        synchronizer.note_checkpoint(checkpoint, known.map(|known| known.checkpoint())).await?;
        if known.is_none() {
            synchronizer.verify_consistency([checkpoint, latest.checkpoint()]).await?;
        }
        Ok(audited)
    }

    /// Returns the results for `scan` of those `owners` whose coordinators open one in time.
    pub async fn fetch_round_results(
        &self,
        &AuditedRound { ref round, request, .. }: &AuditedRound,
        scan: &RowScan,
        owners: &[OwnerId],
    ) -> Vec<OpenedResult> {
        let (scan, timeout) = (scan.compute_digest(), RESULT_TIMEOUT);
        self.fetch_openings(OpeningsQuery { round, scan, owners, request, timeout }, |_| true).await
    }
}
