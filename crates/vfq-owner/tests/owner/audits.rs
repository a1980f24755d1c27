//! The on-site audit.

use vfq_owner::{Finding, audit_owner};

use crate::harness::*;

async fn list_findings(network: &Network) -> Vec<Finding> {
    audit_owner(network.config.clone(), None).await.unwrap().findings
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
