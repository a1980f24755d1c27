//! Obtains one owner's claims about random scans, from its views and in a round.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use rand::seq::IteratorRandom;
use tokio::time::timeout;
use vfq_core::encoding::encode;
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::state::{OwnerStatus, Rejection};
use vfq_core::view::View;
use vfq_net::Link;
use vfq_net::limits::MAX_PROOF_BYTES;
use vfq_net::proofs::{Outcome, ProofTarget, ProveRequest};
use vfq_verify::VerifiedState;
use vfq_verify::fraud::{Claim, ClaimOpening, LoggedRoot, derive_view_scan};
use vfq_verify::round::VerifiedRound;

use super::scans::{AuditScans, refine_group};
use super::{AuditOutcome, AuditReport, Auditor};
use crate::QueryError;
use crate::coordinators::Preference;

/// The time that an owner has for one tree proof through one coordinator.
const TREE_PROOF_TIMEOUT: Duration = Duration::from_secs(3);
const EXPECTED_PROOF_BYTES: u32 = 64 << 10;

impl Auditor {
    /// Has `owner` commit to random scans of its views and its rows, and then prove all of them.
    pub async fn audit_owner(&self, owner: OwnerId) -> Result<AuditReport, QueryError> {
        let known = self.session.get_recent_snapshot().await?.state;
        let record =
            known.get_owner(owner).ok_or(QueryError::Rejected(Rejection::UnknownOwner(owner)))?;
        let build_report = |outcome| Ok(AuditReport { owner, outcome, downloaded_bytes: 0 });
        if record.get_status() != OwnerStatus::Active {
            return build_report(AuditOutcome::Excluded(record.get_status()));
        }
        let scans = AuditScans::draw(known.catalog(), record, &mut rand::rng());
        self.throttle.reserve_cost(scans.estimate_cost()).await;

        let owners = &[owner];
        let round = &self.start_round(&scans.round_scans, owners).await?;
        let results =
            scans.round_scans.iter().map(|scan| self.fetch_result_claims(round, scan, owners));
        let views = scans
            .view_scans
            .iter()
            .map(|(view, scan)| self.sample_view(round.state(), owner, view, scan));
        let (results, views) = tokio::join!(try_join_all(results), join_all(views));
        let claims = Vec::from_iter(views.into_iter().chain(results?).flatten());
        if claims.is_empty() {
            return build_report(AuditOutcome::Unreachable);
        }
        self.audit_claims(round.state(), &claims, scans.estimate_cost()).await
    }

    /// Returns a new round in which `owners` evaluate `scans`.
    pub(super) async fn start_round(
        &self,
        scans: &[RowScan],
        owners: &[OwnerId],
    ) -> Result<VerifiedRound, QueryError> {
        let scans =
            scans.iter().map(|scan| (encode(scan).into(), owners.iter().copied().collect()));
        let scans = scans.collect();
        self.session.get_recent_snapshot().await?;
        let joined = self.session.join_round(scans).await?;
        self.session.synchronizer().adopt_snapshot(&joined.snapshot, Some(&joined.known)).await?;
        Ok(joined.round)
    }

    async fn fetch_result_claims(
        &self,
        round: &VerifiedRound,
        scan: &RowScan,
        owners: &[OwnerId],
    ) -> Result<Vec<Claim>, QueryError> {
        let results = self.session.fetch_round_results(round, scan, owners).await?;
        Ok(results.iter().filter_map(|result| Claim::from_result(result, scan)).collect())
    }

    /// Returns the claim about `scan`, and if that is coarser than `view`, one about the cells of a
    /// random group.
    async fn sample_view(
        &self,
        state: &VerifiedState,
        owner: OwnerId,
        view: &View,
        scan: &RowScan,
    ) -> Vec<Claim> {
        let Some((claim, cells)) = self.fetch_view_claim(state, owner, view, scan).await else {
            return Vec::new();
        };
        let refined =
            cells.keys().choose(&mut rand::rng()).map(|key| refine_group(view, scan, key));
        let Some(refined) = refined.filter(|refined| refined.groups != scan.groups) else {
            return vec![claim];
        };
        let refined_claim = self.fetch_view_claim(state, owner, view, &refined).await;
        refined_claim.into_iter().map(|(claim, _)| claim).chain([claim]).collect()
    }

    async fn fetch_view_claim(
        &self,
        state: &VerifiedState,
        owner: OwnerId,
        view: &View,
        scan: &RowScan,
    ) -> Option<(Claim, Cells)> {
        let root = LoggedRoot::from_state(state, owner)?;
        let request = ProveRequest {
            scan: encode(&derive_view_scan(scan, view)?).into(),
            targets: vec![ProofTarget::new(owner, root.signed.body.version)],
            expected_proof_bytes: EXPECTED_PROOF_BYTES,
            max_proof_bytes: MAX_PROOF_BYTES as u32,
        };
        let table = self.session.synchronizer().coordinators.get_table();
        let route = *table.get_routes(Preference::Secondary).get(owner.index())?;
        for index in route {
            let reply = request_tree_proof(&table.peers[usize::from(index)].link, request.clone());
            let Ok(Some(proof)) = timeout(TREE_PROOF_TIMEOUT, reply).await else { continue };
            let opening = ClaimOpening::View { view: view.id, scan: scan.clone(), proof };
            let claim = Claim { root: root.clone(), opening };
            // An invalid proof is no evidence, since a coordinator may have altered it.
            if let Ok(verified) = claim.verify(self.session.trust(), state.catalog()) {
                return Some((claim, verified.cells().clone()));
            }
        }
        None
    }
}

async fn request_tree_proof(link: &Link, request: ProveRequest) -> Option<Bytes> {
    let mut chunks = link.prove(request);
    loop {
        let chunk = chunks.next().await?.ok()?;
        for (_, outcome) in chunk.iter().flatten() {
            if let Outcome::Proof(proof) = outcome {
                return Some(chunk.0.slice_ref(proof));
            }
        }
    }
}
