//! Finalization with coordinators that omit attestations.

use std::sync::Arc;
use std::time::Duration;

use vfq_client::{Assurance, PROVE_NONE, QueryOptions};
use vfq_coordinator::{CoordinatorOptions, FaultHook, Interception};
use vfq_protocol::{Request, Response};
use vfq_sim::cluster::{ClusterSettings, InProcessCluster, LoadSettings};
use vfq_sim::hooks::Hooks;

use crate::{OWNER_COUNT, SQL};

/// Applies to every coordinator but the first.
struct OmitAttestations;

impl FaultHook for OmitAttestations {
    fn intercept_request(&self, _: &mut Request) -> Interception {
        Interception::Forward
    }

    fn alter_response(&self, response: &mut Response) {
        if let Response::Attestations(proofs, _) = response {
            proofs.attestations.truncate(2);
        }
    }
}

impl Hooks for OmitAttestations {
    fn configure_coordinator(&self, name: &str, options: &mut CoordinatorOptions) {
        options.fault_hook = (name != "coordinator-0").then(|| Arc::new(Self) as _);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_honest_coordinator_keeps_every_certified_owner() {
    let mut settings =
        ClusterSettings { certifier_count: 3, ..ClusterSettings::for_tests(OWNER_COUNT) };
    settings.limits.period_ms = 1_000;
    let cluster =
        InProcessCluster::start_with(settings, LoadSettings::default(), Arc::new(OmitAttestations));
    let cluster = cluster.await.unwrap();
    let session = cluster.connect_analyst(0).await.unwrap();
    let options =
        QueryOptions { min_coverage: 1.0, max_unproved_share: PROVE_NONE, ..Default::default() };
    let answer = session.query(SQL, &options).await.unwrap();
    // After the first, no wait leaves time to ask the coordinators in turn.
    for timeout in [None].into_iter().chain([Some(Duration::ZERO); 10]) {
        let certified = session.finalize_answer(&answer, timeout, None).await.unwrap();
        assert_eq!(certified.summary().statements[0].assurance(), Assurance::Certified);
        assert_eq!(certified.tables(), answer.tables());
    }
    cluster.shutdown().await.unwrap();
}
