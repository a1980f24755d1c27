//! No result is returned unless its checkpoint was compared with the stored one, and stored.

use std::fs;
use std::io::Read;
use std::path::PathBuf;
use std::time::Duration;

use vfq_client::{ErrorKind, QueryError};
use vfq_core::ids::OwnerId;
use vfq_files::FileFormat;

use crate::history::fork_around;
use crate::network::*;

const CHECKPOINT_FORMAT: FileFormat = FileFormat { magic: b"vfq-session-checkpoint\n", version: 1 };

fn get_path(network: &MockNetwork, suffix: &str) -> PathBuf {
    network.directory.path().join(format!("analyst.session{suffix}"))
}

async fn get_connect_error(network: &MockNetwork) -> QueryError {
    network.connect_within(Duration::from_secs(60)).await.map(drop).unwrap_err()
}

#[tokio::test]
async fn fails_until_a_session_without_an_intact_checkpoint_is_removed() {
    let network = MockNetwork::start().with_session_file();
    let mut unsigned = network.connect().await.state().checkpoint().signed().clone();
    unsigned.body.root.0[0] ^= 1;
    for content in [Vec::new(), CHECKPOINT_FORMAT.encode(&unsigned)] {
        for suffix in [".checkpoint", ".checkpoint.backup"] {
            fs::write(get_path(&network, suffix), &content).unwrap();
        }
        let message = get_connect_error(&network).await.to_string();
        assert!(message.contains("analyst.session to start a new session"), "{message}");
        fs::remove_file(get_path(&network, "")).unwrap();
        network.connect().await;
    }
}

#[tokio::test]
async fn detects_a_fork_with_any_one_file_damaged() {
    for suffix in ["", ".checkpoint", ".checkpoint.backup"] {
        let network = MockNetwork::start().with_session_file();
        fork_around(&network, network.connect().await.sync()).await.unwrap();
        fs::write(get_path(&network, suffix), "").unwrap();
        assert!(matches!(get_connect_error(&network).await, QueryError::Fork { .. }), "{suffix}");
    }
}

#[tokio::test]
async fn detects_a_fork_from_the_results_file_of_an_earlier_version() {
    let network = MockNetwork::start().with_session_file();
    let session = network.connect().await;
    let earlier = fs::read(get_path(&network, ".checkpoint")).unwrap();
    fork_around(&network, session.sync()).await.unwrap();
    fs::rename(get_path(&network, ".checkpoint"), get_path(&network, ".results")).unwrap();
    fs::write(get_path(&network, ".checkpoint"), earlier).unwrap();
    fs::remove_file(get_path(&network, ".checkpoint.backup")).unwrap();
    assert!(matches!(get_connect_error(&network).await, QueryError::Fork { .. }));
}

#[tokio::test]
async fn detects_a_fork_after_a_crash_at_any_point_of_a_write() {
    for suffix in [".checkpoint", ".checkpoint.backup"] {
        for written_percent in [0, 10, 50, 90] {
            let network = MockNetwork::start().with_session_file();
            let (session, path) = (network.connect().await, get_path(&network, suffix));
            let mut content = fs::read(&path).unwrap();
            fork_around(&network, session.sync()).await.unwrap();
            let written_length = content.len() * written_percent / 100;
            content[..written_length].copy_from_slice(&fs::read(&path).unwrap()[..written_length]);
            fs::write(&path, content).unwrap();
            let error = get_connect_error(&network).await;
            assert!(
                matches!(error, QueryError::Fork { .. }),
                "{suffix} {written_percent}: {error}"
            );
            let read_copy = |suffix| fs::read(get_path(&network, suffix)).unwrap();
            assert_eq!(read_copy(".checkpoint"), read_copy(".checkpoint.backup"));
        }
    }
}

#[tokio::test]
async fn query_stores_its_checkpoints_without_replacing_a_file() {
    let network = MockNetwork::start().with_session_file();
    let (session, path) = (network.connect().await, get_path(&network, ".checkpoint"));
    let (mut opened, earlier) = (fs::File::open(&path).unwrap(), fs::read(&path).unwrap());
    session.query(COUNT_ALL, &require_coverage(1.0)).await.unwrap();
    let mut content = Vec::new();
    opened.read_to_end(&mut content).unwrap();
    assert!(content != earlier && content == fs::read(&path).unwrap());
}

#[tokio::test]
async fn new_session_ignores_the_results_file_of_a_removed_session() {
    let network = MockNetwork::start().with_session_file();
    fork_around(&network, network.connect().await.sync()).await.unwrap();
    fs::rename(get_path(&network, ".checkpoint"), get_path(&network, ".results")).unwrap();
    fs::remove_file(get_path(&network, "")).unwrap();
    network.connect().await;
    assert!(!get_path(&network, ".results").exists());
}

#[tokio::test]
async fn fails_while_the_session_cannot_be_stored_and_stores_it_afterwards() {
    for suffix in [".lock", ".checkpoint"] {
        let network = MockNetwork::start().with_session_file();
        // A directory at the path fails the write, as a full disk does.
        fs::create_dir(get_path(&network, suffix)).unwrap();
        assert!(matches!(get_connect_error(&network).await, QueryError::File(_)));
        fs::remove_dir(get_path(&network, suffix)).unwrap();
        let answer = network.connect().await.query(COUNT_ALL, &require_coverage(1.0)).await;
        assert_eq!(get_counts(&answer.unwrap()), [count_rows_except(&[])]);
        assert!(get_path(&network, "").exists());
    }
}

#[tokio::test]
async fn is_unavailable_while_a_paused_process_holds_the_lock() {
    let network = MockNetwork::start().with_session_file();
    let session = network.connect().await;
    let lock = fs::File::open(get_path(&network, ".lock")).unwrap();
    lock.lock().unwrap();
    assert_eq!(session.sync().await.map(drop).unwrap_err().kind(), ErrorKind::Unavailable);
    drop(lock);
    session.sync().await.unwrap();
}

#[tokio::test]
async fn answers_at_no_earlier_checkpoint_than_another_process_has_stored() {
    let network = MockNetwork::start().with_session_file();
    let session = network.connect().await;
    network.lock().set_rows(5, 1_000);
    network.connect().await;
    let answer = session.query(COUNT_ALL, &require_coverage(1.0)).await.unwrap();
    assert_eq!(get_counts(&answer), [count_rows_except(&[5]) + 1_000]);
}

#[tokio::test]
async fn detects_the_loss_of_a_confirmed_write() {
    for network in [MockNetwork::start(), MockNetwork::start().with_session_file()] {
        let session = network.connect().await;
        let report = network.lock().registry.build_fraud_report(OwnerId(0));
        fork_around(&network, session.submit_action(report)).await.unwrap();
        assert!(matches!(session.sync().await, Err(QueryError::Fork { .. })));
    }
}
