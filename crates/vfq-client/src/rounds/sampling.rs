//! Lets an auditor read owners' results for the scans of any round that is still open.
//!
//! Owners log and limit the auditor like any other analyst, and cannot give it other cells than
//! the log holds.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use tokio::time::timeout;
use vfq_core::encoding::{decode, encode};
use vfq_core::ids::OwnerId;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::RoundId;
use vfq_core::row_scan::RowScan;
use vfq_core::state::Principal;
use vfq_net::Link;
use vfq_protocol::limits::MAX_PROOF_BYTES;
use vfq_protocol::old_rounds::ResultsRequest;
use vfq_protocol::proofs::Outcome;
use vfq_protocol::{Request, Response};
use vfq_verify::round::{LaneVerifier, VerifiedResult, VerifiedRound};

use super::report_invalid_round;
use crate::coordinators::Preference;
use crate::failover::{Timeouts, ask_any_coordinator};
use crate::{MAX_CHECKPOINT_AGE, QueryError, Session};

/// A round with all of its scans.
#[derive(Debug, Clone)]
pub struct AuditedRound {
    /// The round.
    pub round: VerifiedRound,
    /// Each scan, with the owners that were asked according to a coordinator.
    pub scans: Vec<(RowScan, OwnerSet)>,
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
    ) -> Result<VerifiedRound, QueryError> {
        let scans =
            scans.iter().map(|scan| (encode(scan).into(), owners.iter().copied().collect()));
        let scans = scans.collect();
        self.get_recent_snapshot().await?;
        let round_context = self.join_old_round(scans).await?;
        self.synchronizer()
            .adopt_snapshot(&round_context.snapshot, Some(&round_context.known))
            .await?;
        Ok(round_context.round)
    }

    /// Returns the first open round from `first` on, or with `None` the first that the session's
    /// state does not pass. Fails with [`QueryError::Unavailable`] if there is none for some seconds.
    ///
    /// For a round before the session's state, this downloads the whole state again.
    pub async fn get_round(&self, first: Option<RoundId>) -> Result<AuditedRound, QueryError> {
        self.require_analyst()?;
        let (synchronizer, latest) = (self.synchronizer(), self.get_recent_snapshot().await?.state);
        let first = first.unwrap_or(RoundId::from_checkpoint_size(latest.tree_size()));
        let known = Some(&latest).filter(|latest| latest.tree_size() <= first.checkpoint_size());
        let attempt = async |link: Link| {
            let known_size = known.map_or(0, |known| known.tree_size());
            let mut responses = link.send_request(Request::GetRound { first, known_size });
            let response = responses.receive_response().await?;
            let (round, scans) =
                self.verify_old_round(known, response, responses.received_bytes()).await?;
            let scans =
                scans.into_iter().map(|(scan, owners)| decode(&scan).map(|scan| (scan, owners)));
            let scans: Vec<(RowScan, _)> =
                scans.collect::<Result<_, _>>().map_err(report_invalid_round)?;
            if round.id() < first
                || !round.list_scans().eq(scans.iter().map(|(scan, _)| scan.compute_digest()))
            {
                return Err(report_invalid_round("it is too early, or has other scans"));
            }
            Ok(AuditedRound { round, scans })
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

    /// Returns the logged results for `scan` of those `owners` that supply one while `round` is open.
    pub async fn fetch_round_results(
        &self,
        round: &VerifiedRound,
        scan: &RowScan,
        owners: &[OwnerId],
    ) -> Result<Vec<VerifiedResult>, QueryError> {
        let table = self.synchronizer().coordinators.get_table();
        let (routes, mut results) = (table.get_routes(Preference::Primary), BTreeMap::new());
        let mut noted_roots = BTreeSet::new();
        for rank in 0..2 {
            let mut shares = BTreeMap::<_, Vec<_>>::new();
            for &owner in owners.iter().filter(|owner| !results.contains_key(*owner)) {
                let Some(route) = routes.get(owner.index()) else { continue };
                shares.entry(usize::from(route[rank])).or_default().push(owner);
            }
            let mut fetches = Vec::new();
            for (index, owners) in shares {
                let verifiers = LaneVerifier::for_scans(round, [scan.compute_digest()]);
                let verifier = verifiers.map_err(report_invalid_round)?.remove(0);
                fetches.push(fetch_share(
                    &table.peers[index].link,
                    verifier,
                    owners.into_iter().collect(),
                ));
            }
            for result in join_all(fetches).await.into_iter().flatten() {
                if noted_roots.insert(result.checkpoint().root()) {
                    let prefix = Some(round.state().checkpoint());
                    self.synchronizer().note_checkpoint(result.checkpoint(), prefix).await?;
                }
                results.insert(result.owner(), result);
            }
        }
        Ok(results.into_values().collect())
    }
}

/// Returns the valid results that `link` delivers before its first error.
async fn fetch_share(
    link: &Link,
    mut verifier: LaneVerifier,
    owners: OwnerSet,
) -> Vec<VerifiedResult> {
    let mut responses = link.send_request(Request::GetResults(ResultsRequest {
        lane: verifier.lane(),
        positions: verifier.positions().to_vec(),
        owners: owners.clone(),
        retried_owners: OwnerSet::all(),
        max_opening_bytes: MAX_PROOF_BYTES as u32,
    }));
    let (mut openings, mut results) = (BTreeMap::new(), Vec::new());
    let reception = async {
        loop {
            let response = responses.receive_response().await;
            match response.map(|response| response.expand_log_proof(verifier.round_checkpoint())) {
                Ok(Response::Results(chunks)) => {
                    for chunk in &chunks {
                        for item in chunk.outcomes.iter() {
                            if let Ok((owner, Outcome::Proof(opening))) = item
                                && owners.contains(owner)
                            {
                                let opening = chunk.outcomes.0.slice_ref(opening);
                                openings.insert(owner, (chunk.assignment, opening));
                            }
                        }
                    }
                }
                Ok(Response::LogProof(proof, _)) => {
                    let batch = proof.owners.iter().map_while(|owner| openings.remove(&owner));
                    let batch = batch.collect();
                    let Ok(verified) = verifier.verify_batch(proof, batch) else { return };
                    results.extend(verified);
                }
                _ => return,
            }
        }
    };
    // The other coordinators must be asked before the round expires.
    let _ = timeout(MAX_CHECKPOINT_AGE / 3, reception).await;
    results
}
