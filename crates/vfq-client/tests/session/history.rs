//! Freshness, session order and forks.

use std::time::Duration;

use futures::future::join_all;
use vfq_client::{ErrorKind, FORK_EVIDENCE_FORMAT, MAX_CHECKPOINT_AGE, QueryError};
use vfq_core::checkpoint::{Epoch, RegistryKeySet};
use vfq_core::entry::Write;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::Signed;
use vfq_files::write_toml;
use vfq_replica::testing::{ORIGIN, build_genesis, derive_key};
use vfq_verify::{ForkEvidence, Trust};

use crate::network::*;

/// Replaces the log by one that branched off before `connect` ran.
pub async fn fork_around<T>(network: &MockNetwork, connect: impl Future<Output = T>) -> T {
    let mut branch = network.lock().registry.clone();
    let result = connect.await;
    while branch.state().tree_size() < network.lock().registry.state().tree_size() {
        branch.seal(Vec::new());
    }
    network.lock().registry = branch;
    result
}

#[tokio::test]
async fn accepts_a_checkpoint_at_the_age_limit() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    network.lock().before_next_proof =
        Some(|backend| backend.clock.advance(Duration::from_millis(9_500)));
    let answer = session.query(COUNT_ALL, &require_coverage(1.0)).await.unwrap();
    assert_eq!(answer.stats.round_count, 1);
}

#[tokio::test]
async fn repeats_a_round_whose_results_arrive_after_the_age_limit() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    network.lock().before_next_proof = Some(|backend| {
        backend.clock.advance(Duration::from_millis(9_501));
        backend.set_rows(5, 1_000);
    });
    let answer = session.query(COUNT_ALL, &require_coverage(1.0)).await.unwrap();
    assert_eq!(answer.stats.round_count, 2);
    assert_eq!(get_counts(&answer), [count_rows_except(&[5]) + 1_000]);
}

#[tokio::test]
async fn warns_of_an_owner_that_retracts_rows_between_attempts_but_not_before_the_first() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    network.lock().retract_row(4);
    network.lock().before_next_proof = Some(|backend| {
        backend.clock.advance(2 * MAX_CHECKPOINT_AGE);
        backend.retract_row(5);
        backend.set_rows(6, 1_000);
    });
    let answer = session.query(COUNT_ALL, &require_coverage(1.0)).await.unwrap();
    let warnings = vfq_report::build_reports(&answer, None).remove(0).warnings;
    assert!(
        matches!(&warnings[..], [warning] if warning.ends_with("statement: 5")),
        "{warnings:?}"
    );
}

#[tokio::test]
async fn repeats_the_expired_rounds_of_a_large_batch() {
    let network = MockNetwork::start();
    let (session, options) = (network.connect().await, require_coverage(1.0));
    network.lock().before_next_proof = Some(|backend| {
        backend.clock.advance(MAX_CHECKPOINT_AGE + Duration::from_millis(1));
        backend.set_rows(5, 1_000);
    });
    let query_count = 256;
    let queries = (0..query_count).map(|_| session.query(COUNT_ALL, &options));
    for answer in futures::future::try_join_all(queries).await.unwrap() {
        assert_eq!(get_counts(&answer), [count_rows_except(&[5]) + 1_000]);
    }
}

#[tokio::test]
async fn syncs_before_a_query_after_a_suspend() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    network.lock().set_rows(5, 1_000);
    network.lock().clock.advance(Duration::from_secs(3_600));
    let answer = session.query(COUNT_ALL, &require_coverage(1.0)).await.unwrap();
    assert_eq!(get_counts(&answer), [count_rows_except(&[5]) + 1_000]);
}

#[tokio::test]
async fn checks_freshness_by_nonces_and_not_by_timestamps() {
    let network = MockNetwork::start();
    for timestamp_ms in [0, 4_000_000_000_000] {
        network.lock().registry.timestamp_ms = timestamp_ms;
        network.connect().await.query(COUNT_ALL, &require_coverage(1.0)).await.unwrap();
    }
    network.lock().behaviors = [Behavior::IgnoresNonces; 2];
    let error = network.connect_within(Duration::from_secs(1)).await.err().unwrap();
    assert_eq!(error.kind(), ErrorKind::Unavailable, "{error}");
}

#[tokio::test]
async fn advances_past_a_coordinator_that_sends_invalid_updates() {
    use Behavior::*;
    let network = MockNetwork::start();
    let session = network.connect().await;
    for behavior in [Lagging, IgnoresNonces, ClaimsFork] {
        network.lock().behaviors = [behavior, Honest];
        // Coordinators are chosen at random. Two requests show that the faulty one was asked.
        network.lock().sync_count = 0;
        while std::mem::take(&mut network.lock().sync_count) < 2 {
            let known_size = session.state().tree_size();
            assert!(session.sync().await.unwrap().tree_size() > known_size, "{behavior:?}");
        }
    }
}

#[tokio::test]
async fn stops_at_a_fork_and_keeps_the_evidence() {
    let network = MockNetwork::start().with_session_file();
    let connect = async { (network.connect().await, network.lock().registry.clone()) };
    let (session, original) = fork_around(&network, connect).await;
    let Err(QueryError::Fork { path: Some(path), .. }) = session.sync().await else {
        panic!("the fork was not reported");
    };
    let evidence: ForkEvidence = FORK_EVIDENCE_FORMAT.read(&path).unwrap();
    assert_eq!(evidence.verify(session.trust()).unwrap().len(), 5);

    network.lock().registry = original;
    let result = session.query(COUNT_ALL, &require_coverage(0.0)).await;
    assert!(matches!(result, Err(QueryError::Fork { .. })));
    let restarted = network.connect_within(Duration::from_secs(60)).await;
    assert!(matches!(restarted, Err(QueryError::Fork { .. })));
}

#[tokio::test]
async fn detects_a_fork_across_a_restart() {
    let network = MockNetwork::start().with_session_file();
    drop(fork_around(&network, network.connect()).await);
    let restarted = network.connect_within(Duration::from_secs(60)).await;
    assert!(matches!(restarted, Err(QueryError::Fork { .. })));
}

#[tokio::test]
async fn concurrent_users_of_a_session_file_see_every_earlier_write() {
    let network = MockNetwork::start().with_session_file();
    for row_count in [1_000, 2_000] {
        network.lock().set_rows(0, row_count);
        for session in join_all((0..12).map(|_| network.connect())).await {
            assert_eq!(session.state().owners().next().unwrap().row_count(), row_count);
        }
    }
}

#[tokio::test]
async fn fetches_only_changes_after_a_restart_unless_the_file_is_damaged() {
    let network = MockNetwork::start().with_session_file();
    network.connect().await;
    let state_bytes = std::fs::read(network.config.session_file.as_ref().unwrap()).unwrap();
    let half_size = state_bytes.len() / 2;
    assert!(network.connect().await.sync_stats().bytes < half_size as u64);

    std::fs::write(network.config.session_file.as_ref().unwrap(), &state_bytes[..half_size])
        .unwrap();
    assert!(network.connect().await.sync_stats().bytes > half_size as u64);
}

#[tokio::test]
async fn detects_a_fork_between_concurrent_users_of_a_session_file() {
    let network = MockNetwork::start().with_session_file();
    drop(fork_around(&network, network.connect()).await);
    let path = network.config.session_file.clone().unwrap();
    let hidden_path = network.directory.path().join("hidden");
    std::fs::rename(&path, &hidden_path).unwrap();
    network.lock().before_next_sync =
        Some(Box::new(|| std::fs::rename(hidden_path, path).unwrap()));
    let concurrent = network.connect_within(Duration::from_secs(60)).await;
    assert!(matches!(concurrent, Err(QueryError::Fork { .. })));
}

#[tokio::test]
async fn detects_a_fork_in_a_receipt() {
    let network = MockNetwork::start();
    let session = fork_around(&network, network.connect()).await;
    let report = network.lock().registry.build_fraud_report(OwnerId(0));
    let result = session.submit_action(report).await;
    assert!(matches!(result, Err(QueryError::Fork { .. })));
}

#[tokio::test]
async fn reports_a_wrong_trust_file_without_waiting_for_the_timeout() {
    let network = MockNetwork::start();
    for (origin, role) in [("other.test/log", "steward"), (ORIGIN, "analyst")] {
        let trust = Trust::new(origin, derive_key(role, 0).public_key());
        write_toml(&network.config.trust_file, &trust).unwrap();
        let connection = network.connect_within(Duration::from_secs(3_600));
        let error = tokio::time::timeout(Duration::from_secs(60), connection).await.unwrap().err();
        assert!(matches!(error, Some(QueryError::UntrustedNetwork(_))), "{error:?}");
    }
}

#[tokio::test]
async fn one_coordinator_cannot_discredit_the_trust_file() {
    let network = MockNetwork::start();
    network.lock().behaviors = [Behavior::NamesOtherOrigin, Behavior::Honest];
    // The first coordinator to ask is random, and a second sync shows that it was the faulty one.
    while std::mem::take(&mut network.lock().sync_count) < 2 {
        network.connect().await;
    }
}

#[tokio::test]
async fn later_syncs_store_their_checkpoint_without_rewriting_the_state() {
    let network = MockNetwork::start().with_session_file();
    let session = network.connect().await;
    let read_file = || std::fs::read(network.config.session_file.as_ref().unwrap()).unwrap();
    let first_content = read_file();
    fork_around(&network, session.sync()).await.unwrap();
    assert_eq!(read_file(), first_content);
    drop(session);
    let restarted = network.connect_within(Duration::from_secs(60)).await;
    assert!(matches!(restarted, Err(QueryError::Fork { .. })));
}

#[tokio::test]
async fn new_process_rewrites_the_state_only_once_that_is_old() {
    let network = MockNetwork::start().with_session_file();
    network.connect().await;
    let read_file = || std::fs::read(network.config.session_file.as_ref().unwrap()).unwrap();
    let first_content = read_file();
    network.connect().await;
    assert!(read_file() == first_content);
    for _ in 0..20 {
        network.lock().registry.timestamp_ms += 1_000;
        network.lock().registry.seal(Vec::new());
    }
    network.connect().await;
    assert!(read_file() != first_content);
}

fn start_epoch(network: &MockNetwork) {
    let state = network.lock().registry.state().clone();
    let key_set = RegistryKeySet {
        sequence: 1,
        first_index: state.tree_size(),
        epoch: Epoch { number: 1, ..Epoch::default() },
        ..state.catalog().key_set().body.clone()
    };
    let signed = Signed::sign(key_set, state.network(), &derive_key("steward", 0));
    network.lock().registry.submit(&Write::InstallKeySet(signed)).unwrap();
}

#[tokio::test]
async fn answers_nothing_from_a_state_that_a_new_epoch_has_lost() {
    let network = MockNetwork::start();
    let session = fork_around(&network, network.connect()).await;
    start_epoch(&network);
    assert!(matches!(session.sync().await, Err(QueryError::NewEpoch(1))));
    let result = session.query(COUNT_ALL, &require_coverage(1.0)).await;
    assert!(matches!(result, Err(QueryError::NewEpoch(1))), "{:?}", result.map(drop));
}

#[tokio::test]
async fn reports_an_epoch_that_has_lost_the_stored_checkpoint_but_not_the_stored_state() {
    for seal_count in 0..6 {
        let network = MockNetwork::start().with_session_file();
        let session = network.connect().await;
        let branch = network.lock().registry.clone();
        for _ in 0..4 {
            session.sync().await.unwrap();
        }
        drop(session);
        network.lock().registry = branch;
        start_epoch(&network);
        for _ in 0..seal_count {
            network.lock().registry.seal(Vec::new());
        }
        let result = network.connect_within(Duration::from_secs(60)).await.map(drop);
        assert!(matches!(result, Err(QueryError::NewEpoch(1))), "{seal_count}: {result:?}");
        assert!(!network.directory.path().join("analyst.session.fork").exists());
    }
}

#[tokio::test]
async fn stores_the_state_when_the_coordinators_change() {
    let network = MockNetwork::start().with_session_file();
    let session = network.connect().await;
    let read_file = || std::fs::read(network.config.session_file.as_ref().unwrap()).unwrap();
    let first_content = read_file();
    let mut member = build_genesis(0).members[2].body.clone();
    member.member = MemberId(4);
    (member.name, member.public_key) = ("new".to_owned(), derive_key("new", 0).public_key());
    let signed = Signed::sign(member, session.state().network(), &derive_key("steward", 0));
    network.lock().registry.submit(&Write::EnrollMember(signed)).unwrap();
    assert_eq!(session.sync().await.unwrap().catalog().coordinators().count(), 3);
    assert!(read_file() != first_content);
}
