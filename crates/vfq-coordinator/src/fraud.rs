//! Sends a fraud proof to every registry node, and collects the signatures of a quorum.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::stream::{FuturesUnordered, Stream, StreamExt};
use tokio::sync::{Mutex, Semaphore};
use vfq_core::entry::{EvidenceSubject, FraudReport};
use vfq_core::state::Catalog;
use vfq_net::LinkError;
use vfq_protocol::limits::MAX_EVIDENCE_BYTES;
use vfq_protocol::{Request, RequestError, Response};

use crate::backend::Backend;

const EVIDENCE_PART_BYTES: usize = 512 << 10;

/// Relays the fraud proofs of one peer.
pub struct FraudRelay {
    /// The quota for the proofs that hold or await `lock`.
    free_bytes: Semaphore,
    /// The nodes verify evidence in order of arrival, so each peer may queue only one proof there.
    lock: Mutex<()>,
}

impl Default for FraudRelay {
    fn default() -> Self {
        Self { free_bytes: Semaphore::new(MAX_EVIDENCE_BYTES), lock: Mutex::default() }
    }
}

impl FraudRelay {
    /// Waits for a silent node until the peer cancels, unless a quorum of the others agrees.
    pub async fn collect_signatures(
        &self,
        backend: &Backend,
        subject: EvidenceSubject,
        evidence: Bytes,
    ) -> Result<Response, RequestError> {
        let _permit = self.free_bytes.try_acquire_many(evidence.len() as u32).map_err(|_| {
            RequestError::Overloaded(format!(
                "the fraud proofs of this connection exceed {MAX_EVIDENCE_BYTES} bytes"
            ))
        })?;
        let _guard = self.lock.lock().await;
        let report = FraudReport::new(subject, &evidence);
        let request = Request::VerifyFraud(report.subject.clone().into(), evidence);
        let (sealed, links) = (backend.mirror.wait_for_size(0).await, backend.registry.links());
        let calls = links.iter().map(|link| link.call_in_parts(&request, EVIDENCE_PART_BYTES));
        wait_for_quorum(sealed.state.catalog(), &report, FuturesUnordered::from_iter(calls)).await
    }
}

/// A rejection also needs a quorum, because a minority of the nodes can lag or be dishonest.
async fn wait_for_quorum(
    catalog: &Catalog,
    report: &FraudReport,
    mut results: impl Stream<Item = Result<Response, LinkError>> + Unpin,
) -> Result<Response, RequestError> {
    let quorum_size = catalog.key_set().body.quorum_size();
    let (mut signatures, mut rejection_count) = (BTreeMap::new(), 0);
    let mut last_error = LinkError::UnexpectedResponse;
    while let Some(result) = results.next().await {
        match result {
            Ok(Response::FraudSignatures(node_signatures))
                if let [signature] = node_signatures[..]
                    && report.is_signed_by_voter(catalog, &signature) =>
            {
                signatures.insert(signature.key_index, signature);
                if signatures.len() == quorum_size {
                    return Ok(Response::FraudSignatures(signatures.into_values().collect()));
                }
            }
            Ok(_) => {}
            Err(error) => {
                if let LinkError::Request(rejection @ RequestError::Rejected(_)) = &error {
                    rejection_count += 1;
                    if rejection_count == quorum_size {
                        return Err(rejection.clone());
                    }
                }
                last_error = error;
            }
        }
    }
    Err(RequestError::Unavailable(format!(
        "{} registry nodes have signed the fraud report, expected {quorum_size} ({last_error})",
        signatures.len()
    )))
}

#[cfg(test)]
mod tests {
    use vfq_core::ids::OwnerId;
    use vfq_replica::Rejection;
    use vfq_replica::testing::TestRegistry;

    use super::*;

    #[tokio::test]
    async fn minority_of_nodes_neither_blocks_nor_rejects_a_report() {
        let registry = TestRegistry::new(1);
        let catalog = registry.state().catalog();
        let [report, other] = [0, 1]
            .map(|byte| FraudReport::new(registry.build_subject(OwnerId(0)), &vec![byte].into()));
        let sign = |report: &FraudReport, index: usize| {
            let signature = report.sign(catalog, &registry.node_keys[index]).unwrap();
            Ok(Response::FraudSignatures(vec![signature]))
        };
        let reject =
            || Err(LinkError::Request(RequestError::Rejected(Rejection::InvalidSignature)));
        let collect = async |results: [_; 5]| {
            wait_for_quorum(catalog, &report, futures::stream::iter(results)).await
        };
        let results =
            [reject(), sign(&other, 1), sign(&report, 4), sign(&report, 2), sign(&report, 3)];
        let result = collect(results).await;
        assert!(
            matches!(&result, Ok(Response::FraudSignatures(signatures))
                if report.is_signed_by_quorum(catalog, signatures)),
            "{result:?}"
        );
        let results = [reject(), reject(), sign(&report, 2), sign(&report, 2), sign(&report, 3)];
        assert!(matches!(collect(results).await, Err(RequestError::Unavailable(_))));
        let results = [reject(), reject(), sign(&report, 2), sign(&report, 3), reject()];
        assert!(matches!(collect(results).await, Err(RequestError::Rejected(_))));
    }
}
