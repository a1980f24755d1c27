//! The limits on disk and bandwidth hold, and reaching one damages nothing.

use std::fs;

use vfq_core::base_schema::DISPENSE_AMOUNT;
use vfq_core::encoding::encode;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::RowScan;
use vfq_core::value_set::ValueSet;
use vfq_owner::audit_owner;
use vfq_protocol::proofs::MissingReason;

use crate::harness::*;
use crate::query_log::list_queries;

const DISK_BYTES: u64 = 1 << 20;
/// The upload limit counts this much for each reply to one scan, besides its cells.
const REPLY_OVERHEAD_BYTES: u64 = 136;

fn measure_directory(network: &Network) -> u64 {
    let entries = fs::read_dir(&network.config.data_directory).unwrap();
    entries.map(|entry| read_file_length(&entry.unwrap().path())).sum()
}

#[tokio::test]
async fn owner_at_its_disk_limit_refuses_loads_and_keeps_publishing_and_answering() {
    let mut network = Network::start();
    network.config.limits.disk_bytes = Some(DISK_BYTES);
    let owner = network.start_owner().await;
    let (mut accepted, mut refused) = (Vec::new(), Vec::new());
    for row_count in [300_000, 50_000, 50_001, 50_002, 50_003, 10_000, 10_001, 10_002, 10_003] {
        let batch = generate_batch(row_count);
        match load_batch(&owner, &batch).await {
            Ok(_) => accepted.push(batch),
            Err(error) => {
                assert!(error.to_string().contains("limits.disk_bytes 1048576"), "{error}");
                refused.push(batch);
            }
        }
        assert!(measure_directory(&network) <= DISK_BYTES);
    }
    assert!(accepted.len() >= 2 && refused.len() >= 2, "{} accepted", accepted.len());
    network.wait_for_attribute(network.log_announcement("weight")).await;
    network.assert_committed_rows(&accepted).await;
    owner.shutdown().await;

    network.config.limits.disk_bytes = None;
    let _owner = network.start_loaded_owner(&refused).await;
    network.assert_committed_rows(&[accepted, refused].concat()).await;
    assert_eq!(audit_owner(network.config.clone(), None).await.unwrap().findings, []);
}

#[tokio::test]
async fn query_log_stays_within_its_limit_and_keeps_the_latest_requests() {
    let mut network = Network::start();
    network.config.limits.query_log_bytes = 2_000;
    let owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    for version in 100..400 {
        network.request_cells(version).await.unwrap_err();
    }
    owner.shutdown().await;
    let sizes = ["queries", "queries.old"].map(|name| read_file_length(&network.get_path(name)));
    assert!(sizes.iter().sum::<u64>() <= 2_000, "{sizes:?}");
    let versions = Vec::from_iter(list_queries(&network).iter().map(|query| query.version));
    assert!(versions.ends_with(&Vec::from_iter(380..400)), "{versions:?}");
}

#[tokio::test]
async fn query_log_keeps_the_latest_request_if_the_requested_scans_exceed_its_limit() {
    let mut network = Network::start();
    network.config.limits.query_log_bytes = 2_000;
    let scans = [1, 2, 3, 4].map(|offset: i64| {
        let amounts = (0..120).map(|index| ValueSet::single((10 * index + offset).into()));
        let filter = Predicate::In(DISPENSE_AMOUNT, ValueSet::union_all(&Vec::from_iter(amounts)));
        RowScan { filter, ..group_by(&[]) }
    });
    let owner = network.start_loaded_owner(&[]).await;
    for scan in &scans {
        network.request_result(1, &encode(scan)).await.unwrap();
    }
    owner.shutdown().await;
    let queries = list_queries(&network);
    assert!(queries.len() < scans.len());
    assert_eq!(queries.last().unwrap().row_scan.as_ref().unwrap().0, scans[3]);
}

#[tokio::test]
async fn owner_above_its_bandwidth_limit_refuses_results_and_still_publishes() {
    let mut network = Network::start();
    network.config.limits.upload_bytes_per_second = Some(100);
    let (start_time, batches) = (std::time::Instant::now(), generate_batches::<2>());
    let owner = network.start_loaded_owner(&batches[..1]).await;
    let version = network.get_root().version;
    let (mut sent_bytes, mut reply_bytes) = (0, 0);
    let reason = loop {
        match network.request_cells(version).await {
            Ok(cells) => reply_bytes = REPLY_OVERHEAD_BYTES + cells.len() as u64,
            Err(reason) => break reason,
        }
        sent_bytes += reply_bytes;
        assert!(sent_bytes <= 100 * (11 + start_time.elapsed().as_secs()));
    };
    assert_eq!(reason, MissingReason::BandwidthLimit);
    // The owner starts with the allowance of 10 s, and any delay only adds to it.
    assert!(sent_bytes + reply_bytes > 100 * 10, "refused after {sent_bytes} bytes");
    assert_eq!(
        load_batch(&owner, &batches[1]).await.unwrap().root().row_count,
        count_rows(&batches)
    );
    owner.shutdown().await;
    assert_eq!(list_queries(&network).last().unwrap().refusal, Some(reason));
}
