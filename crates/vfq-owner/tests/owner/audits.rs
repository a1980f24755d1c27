//! Challenges and the on-site audit.

use std::time::Duration;

use vfq_core::base_schema::DIAGNOSIS_CODE;
use vfq_core::encoding::encode;
use vfq_core::entry::{Action, ChallengeRequest};
use vfq_core::predicate::Predicate;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_owner::{Finding, audit_owner};
use vfq_verify::build_root_context;
use vfq_verify::fraud::ChallengeTask;

use crate::harness::*;

impl Network {
    /// Logs a challenge of the claim that `scan` has `cells` at `root`.
    pub fn log_challenge(&self, root: &OwnerRoot, scan: RowScan, cells: &Cells) {
        let task = ChallengeTask {
            salt: [0; 32],
            context: build_root_context(self.get_catalog().network(), root).unwrap(),
            commitment: root.row_commitment.clone().unwrap(),
            counters: root.counters,
            retraction_segment_row_counts: root.retraction_segment_row_counts.clone(),
            scan,
        };
        let request = self.coordinators.read_registry(|registry| registry.build_challenge(OWNER));
        let encrypted_task =
            request.owner_key.encrypt_bytes(&encode(&(&task, 1u8))).unwrap().into();
        let claim_digest = task.hash_cells(cells);
        self.submit_action(Action::Challenge(ChallengeRequest {
            encrypted_task,
            claim_digest,
            ..request
        }));
    }
}

async fn list_findings(network: &Network) -> Vec<Finding> {
    audit_owner(network.config.clone(), None).await.unwrap().findings
}

#[tokio::test]
async fn answers_a_challenge_whose_upload_takes_longer_than_the_first_timeout() {
    let network = Network::start();
    let _owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let root = network.get_root();
    // The answer has the scan, whose 3,000 codes add 2.4 s to the first timeout of 5 s.
    let codes = ValueSet::from_iter(
        (0..3_000).map(|index| Value::from(format!("absent{index:04}").as_str())),
    );
    let filter = Predicate::in_set(DIAGNOSIS_CODE, codes);
    *network.coordinators.evidence_delay.lock() = Duration::from_secs(8);
    let scan = RowScan { filter, groups: Vec::new(), measures: Vec::new(), patients: None };
    network.log_challenge(&root, scan, &Cells::new());
    wait_until(|| network.get_record().challenges.list_open().count() == 0).await;
}

#[tokio::test]
async fn audit_passes_an_honest_owner_and_reports_other_rows() {
    let mut network = Network::start();
    let _owner = network.start_loaded_owner(&generate_batches::<3>()).await;
    network.wait_for_attribute(network.log_announcement("weight")).await;
    let report = audit_owner(network.config.clone(), None).await.unwrap();
    assert_eq!((report.root, report.findings), (network.get_root(), vec![]));

    flip_bit(&network.get_path("rows"), 20);
    assert!(matches!(list_findings(&network).await[..], [Finding::UnreadableRows(_)]));

    let other_network = Network::start();
    other_network.start_loaded_owner(&[generate_batch(600)]).await.shutdown().await;
    network.config.data_directory = other_network.config.data_directory.clone();
    assert_eq!(
        list_findings(&network).await,
        [Finding::RowLogMismatch, Finding::RowCommitmentMismatch]
    );
}
