//! Fetches one owner's tree proof as a claim that a row proof can check.

use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tokio::time::timeout;
use vfq_core::encoding::encode;
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::view::View;
use vfq_net::Link;
use vfq_protocol::limits::MAX_PROOF_BYTES;
use vfq_protocol::proofs::{Outcome, ProofTarget, ProveRequest};
use vfq_verify::VerifiedState;
use vfq_verify::fraud::{Claim, ClaimOpening, LoggedRoot, derive_view_scan};

use crate::Session;
use crate::coordinators::Preference;

/// The time that an owner has for one tree proof through one coordinator.
const TREE_PROOF_TIMEOUT: Duration = Duration::from_secs(3);
const EXPECTED_PROOF_BYTES: u32 = 64 << 10;

impl Session {
    /// Returns the claim of `owner` about `scan` from its tree of `view`, with the claimed cells.
    pub async fn fetch_view_claim(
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
        let table = self.synchronizer().coordinators.get_table();
        let route = *table.get_routes(Preference::Secondary).get(owner.index())?;
        for index in route {
            let reply = request_tree_proof(&table.peers[usize::from(index)].link, request.clone());
            let Ok(Some(proof)) = timeout(TREE_PROOF_TIMEOUT, reply).await else { continue };
            let opening = ClaimOpening::View { view: view.id, scan: scan.clone(), proof };
            let claim = Claim { root: root.clone(), opening };
            // An invalid proof is no evidence, since a coordinator may have altered it.
            if let Ok(verified) = claim.verify(self.trust(), state.catalog()) {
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
