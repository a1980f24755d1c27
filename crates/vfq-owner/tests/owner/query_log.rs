//! The query log.

use std::fs::File;
use std::path::Path;
use std::pin::pin;
use std::process::Command;
use std::time::{Duration, Instant};

use tokio::time::timeout;
use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, DISPENSE_AMOUNT, SEX};
use vfq_core::encoding::encode;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Partition, RowGrouping, RowScan};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_owner::{LoggedQuery, OwnerOptions, read_query_log};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::TaskReport;

use crate::coordinator::ANALYST;
use crate::harness::*;

fn describe_query(query: &LoggedQuery) -> String {
    let definition = query.build_definition();
    definition
        .map_or(String::new(), |(definition, schema)| vfq_sql::describe_view(&definition, &schema))
}

pub fn list_queries(network: &Network) -> Vec<LoggedQuery> {
    let mut queries = Vec::new();
    let dropped_count = read_query_log(&network.config.data_directory, |query| {
        queries.push(query);
        Ok(())
    });
    assert_eq!(dropped_count.unwrap(), 0);
    queries
}

#[tokio::test]
async fn query_log_describes_each_request() {
    let network = Network::start();
    let owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let filter = Predicate::and([
        Predicate::In(DIAGNOSIS_CODE, ValueSet::with_prefix("E11")),
        Predicate::In(SEX, [Value::Null, "F".into()].into_iter().collect()),
    ]);
    let groups =
        vec![RowGrouping { attribute: AGE, partition: Partition::Level(Level::Bucket(10)) }];
    let scan = encode(&RowScan { filter, groups, ..group_by(&[]) });
    let version = network.get_root().version;
    let description = "SELECT FLOOR(age / 10) * 10, COUNT(*), SUM(dispense_amount) FROM records \
                       WHERE (diagnosis_code >= 'E11' AND diagnosis_code < 'E12') \
                       AND (sex IS NULL OR sex IN ('F')) GROUP BY ALL";
    let cases = [
        (version, &scan[..], None, description),
        (99, &scan, Some(MissingReason::UnknownVersion), description),
        (version, &[0xff], Some(MissingReason::InvalidScan), ""),
    ];
    for (version, scan, refusal, _) in cases {
        assert_eq!(network.request_result(version, scan).await.err(), refusal);
    }
    owner.shutdown().await;

    let queries = list_queries(&network).into_iter();
    let actual: Vec<_> = queries
        .map(|query| (query.analyst, query.version, query.refusal, describe_query(&query)))
        .collect();
    assert_eq!(
        actual,
        cases.map(|(version, _, refusal, text)| (ANALYST, version, refusal, text.to_owned()))
    );
}

#[tokio::test]
async fn query_log_keeps_the_newest_requests_within_its_limit() {
    let mut network = Network::start();
    network.config.limits.query_log_bytes = 8_000;
    for first_version in (0..400).step_by(50) {
        // After a slow write, requests would share records, which moves the files' boundaries.
        let owner = network.start_owner_with(build_options_without_log_timeout()).await;
        for version in first_version..first_version + 50 {
            network.request_cells(version).await.ok();
        }
        owner.shutdown().await;
    }
    let sizes =
        ["queries", "queries.old"].map(|file_name| read_file_length(&network.get_path(file_name)));
    assert!(sizes[0] + sizes[1] <= 8_000, "{sizes:?}");
    let queries = list_queries(&network);
    assert!(queries.len() >= 100 && queries.iter().all(|query| query.row_scan.is_some()));
    assert!(sizes[0] + sizes[1] <= 40 * queries.len() as u64, "an entry exceeds 40 bytes");
    assert!(queries.iter().map(|query| query.version).eq(400 - queries.len() as u64..400));
}

/// Returns the time from a request to its reply.
async fn measure_reply_time(network: &Network) -> Duration {
    let version = network.get_root().version;
    let start_time = Instant::now();
    network.request_cells(version).await.unwrap();
    start_time.elapsed()
}

/// Returns options for which no write of a test is slow, however loaded the machine is.
fn build_options_without_log_timeout() -> OwnerOptions {
    OwnerOptions { query_log_timeout: Duration::from_secs(86_400), ..build_options() }
}

/// Each entry's write blocks until a thread opens the FIFO that replaces the query log. The runtime
/// has one thread, whose timers must run meanwhile.
#[tokio::test]
async fn query_is_logged_before_it_is_answered_and_the_wait_blocks_no_runtime_thread() {
    for is_row_proof in [false, true] {
        let network = Network::start();
        let owner = network.start_owner_with(build_options_without_log_timeout()).await;
        await_with_timeout(owner.wait_until_ready()).await.unwrap();
        load_batch(&owner, &generate_batch(100)).await.unwrap();
        let version = network.get_root().version;
        let scans = [RowScan {
            filter: Predicate::TRUE,
            groups: Vec::new(),
            measures: Vec::new(),
            patients: None,
        }];
        let send_request = async || match is_row_proof {
            true => drop(network.request_row_proof(ANALYST, version, &scans).await.unwrap()),
            false => drop(network.request_cells(version).await.unwrap()),
        };
        for request_count in 1..=20 {
            send_request().await;
            assert_eq!(list_queries(&network).len(), request_count);
        }

        let log_path = network.get_path("queries");
        std::fs::remove_file(&log_path).unwrap();
        assert!(Command::new("mkfifo").arg(&log_path).status().unwrap().success());
        let (timer_sender, timer_receiver) = std::sync::mpsc::channel();
        let reader = std::thread::spawn(move || {
            let has_timer_run = timer_receiver.recv_timeout(Duration::from_secs(60)).is_ok();
            std::fs::read(&log_path).unwrap();
            (has_timer_run, remove_fifo(&log_path))
        });
        let mut request = pin!(send_request());
        let mut is_answered = false;
        // Each timer also lets the runtime pass the request on, so load does not shorten this wait.
        for _ in 0..200 {
            is_answered =
                is_answered || timeout(Duration::from_millis(1), &mut request).await.is_ok();
        }
        timer_sender.send(()).ok();
        if !is_answered {
            await_with_timeout(request).await;
        }
        let (has_timer_run, _fifo) = reader.join().unwrap();
        owner.shutdown().await;
        assert!(has_timer_run, "the wait for the query log blocked the runtime");
        assert!(!is_answered, "the reply preceded its entry");
    }
}

#[tokio::test]
async fn reply_waits_40_ms_for_the_query_log_by_default() {
    let network = Network::start();
    let _owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    assert!(measure_blocked_reply_time(&network).await >= Duration::from_millis(40));
}

/// Also ends a write that is waiting for a reader of the FIFO at `path`.
fn remove_fifo(path: &Path) -> File {
    let fifo = File::options().read(true).write(true).open(path).unwrap();
    std::fs::remove_file(path).unwrap();
    fifo
}

/// Returns the number of requests until one is not declined.
async fn wait_until_answered(network: &Network) -> usize {
    await_with_timeout(async {
        let mut request_count = 1;
        while let Err(reason) = network.request_cells(network.get_root().version).await {
            assert_eq!(reason, MissingReason::QueryLogUnwritable);
            request_count += 1;
            sleep_between_polls().await;
        }
        request_count
    })
    .await
}

/// Like [`measure_reply_time`], while a FIFO in place of the query log blocks the entry's write.
async fn measure_blocked_reply_time(network: &Network) -> Duration {
    let [log_path, fifo_path] = ["queries", "fifo"].map(|file_name| network.get_path(file_name));
    assert!(Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    std::fs::rename(&fifo_path, &log_path).unwrap();
    let reply_time = measure_reply_time(network).await;
    // This waits until the owner has opened and closed the FIFO.
    std::fs::read(&log_path).unwrap();
    let _fifo = remove_fifo(&log_path);
    // The owner repeats the write that the FIFO has failed.
    wait_until(|| read_file_length(&log_path) > 0).await;
    wait_until_answered(network).await;
    reply_time
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reply_waits_for_the_query_log_again_after_the_disk_has_recovered() {
    let (network, query_log_timeout) = (Network::start(), Duration::from_secs(1));
    let options = OwnerOptions { query_log_timeout, ..build_options() };
    let owner = network.start_owner_with(options).await;
    await_with_timeout(owner.wait_until_ready()).await.unwrap();
    load_batch(&owner, &generate_batches::<1>()[0]).await.unwrap();
    assert!(measure_blocked_reply_time(&network).await >= query_log_timeout);
    // The disk has recovered once a write takes at most 50 ms, which a loaded machine can exceed.
    for _ in 0..10 {
        for _ in 0..2 {
            let read_length = || read_file_length(&network.get_path("queries"));
            let previous_length = read_length();
            measure_reply_time(&network).await;
            wait_until(|| read_length() > previous_length).await;
        }
        if measure_blocked_reply_time(&network).await >= query_log_timeout {
            return;
        }
    }
    panic!("no reply waited for its entry after a fast write");
}

/// Opening a FIFO for writing blocks until it has a reader. The write at an offset then fails.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answers_while_a_write_to_the_query_log_blocks() {
    let network = Network::start();
    let owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let [log_path, fifo_path] = ["queries", "fifo"].map(|file_name| network.get_path(file_name));
    assert!(Command::new("mkfifo").arg(&log_path).status().unwrap().success());
    let version = network.get_root().version;
    let (answered_sender, answered_receiver) = std::sync::mpsc::channel();
    // A blocked link can stop the runtime's timers, so a thread measures the timeout.
    let reader = std::thread::spawn(move || {
        let is_answered = answered_receiver.recv_timeout(Duration::from_secs(30)).is_ok();
        std::fs::rename(log_path, &fifo_path).unwrap();
        (is_answered, std::fs::File::options().read(true).write(true).open(fifo_path).unwrap())
    });
    for _ in 0..20 {
        network.request_cells(version).await.unwrap();
    }
    answered_sender.send(()).ok();
    let (is_answered, _fifo) = reader.join().unwrap();
    assert!(is_answered, "the replies waited for the blocked write");

    let request_count = 20 + wait_until_answered(&network).await;
    owner.shutdown().await;
    assert_eq!(list_queries(&network).len(), request_count);
}

#[tokio::test]
async fn owner_declines_requests_while_its_query_log_cannot_be_written() {
    let network = Network::start();
    let owner = network.start_owner_with(build_options_without_log_timeout()).await;
    await_with_timeout(owner.wait_until_ready()).await.unwrap();
    load_batch(&owner, &generate_batch(100)).await.unwrap();
    let (log_path, version) = (network.get_path("queries"), network.get_root().version);
    std::fs::create_dir(&log_path).unwrap();
    // Only its write reveals the failure.
    network.request_cells(version).await.unwrap();
    assert_eq!(network.request_cells(version).await, Err(MissingReason::QueryLogUnwritable));
    let proof = network.request_row_proof(ANALYST, version, &[group_by(&[SEX])]).await;
    assert_eq!(proof.err(), Some(TaskReport::Missing(MissingReason::QueryLogUnwritable)));

    assert!(!owner.get_status().is_query_log_writable);

    std::fs::remove_dir(&log_path).unwrap();
    let declined_count = 1 + wait_until_answered(&network).await;
    assert!(owner.get_status().is_query_log_writable);
    owner.shutdown().await;
    let refusals = Vec::from_iter(list_queries(&network).iter().map(|query| query.refusal));
    let declined = vec![Some(MissingReason::QueryLogUnwritable); declined_count];
    assert_eq!(refusals, [&[None], &declined[..], &[None]].concat());
}

/// Returns a scan whose encoding has at least `size_bytes`.
fn encode_large_scan(size_bytes: i64) -> Vec<u8> {
    let amounts = (0..size_bytes / 4).map(|index| Value::from(1_000 * index));
    encode(&RowScan { filter: Predicate::In(DISPENSE_AMOUNT, amounts.collect()), ..group_by(&[]) })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn owner_declines_requests_while_too_many_entries_wait_for_the_disk() {
    let network = Network::start();
    let owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let (log_path, version) = (network.get_path("queries"), network.get_root().version);
    assert!(Command::new("mkfifo").arg(&log_path).status().unwrap().success());
    let (scan, mut answered_count) = (encode_large_scan(40_000), 0);
    while answered_count < 2_000 && network.request_result(version, &scan).await.is_ok() {
        answered_count += 1;
    }
    let result = network.request_cells(version).await;
    let _fifo = remove_fifo(&log_path);
    assert_eq!(result, Err(MissingReason::QueryLogUnwritable));
    wait_until_answered(&network).await;
    owner.shutdown().await;
    let mut logged_count = 0;
    let dropped_count = read_query_log(&network.config.data_directory, |query| {
        logged_count += usize::from(query.refusal.is_none());
        Ok(())
    });
    assert!(answered_count > 100 && dropped_count.unwrap() >= 2, "{answered_count} answers");
    assert_eq!(logged_count, answered_count + 1);
}

#[tokio::test]
async fn scan_that_exceeds_the_share_of_disk_bytes_is_declined() {
    let mut network = Network::start();
    network.config.limits.disk_bytes = Some(1 << 20);
    let owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let (version, scan) = (network.get_root().version, encode_large_scan(80_000));
    assert_eq!(network.request_result(version, &scan).await, Err(MissingReason::Declined));
    let scans = [vfq_core::encoding::decode(&scan).unwrap()];
    let proof = network.request_row_proof(ANALYST, version, &scans).await;
    assert_eq!(proof.err(), Some(TaskReport::Missing(MissingReason::Declined)));
    network.request_result(version, &encode_large_scan(20_000)).await.unwrap();
    owner.shutdown().await;
    let queries = list_queries(&network);
    let actual = Vec::from_iter(queries.iter().map(|it| (it.refusal, it.row_scan.is_some())));
    let declined = (Some(MissingReason::Declined), false);
    assert_eq!(actual, [declined, declined, (None, true)]);
}

#[tokio::test]
async fn scan_that_exceeds_the_size_of_the_query_log_is_logged() {
    let mut network = Network::start();
    network.config.limits.query_log_bytes = 2_000;
    let owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let scan = encode_large_scan(4_000);
    network.request_result(network.get_root().version, &scan).await.unwrap();
    owner.shutdown().await;
    assert_eq!(encode(&list_queries(&network)[0].row_scan.as_ref().unwrap().0), scan);
}
