//! Dishonest, silent and dead coordinators and owners.

use vfq_client::ErrorKind;

use crate::network::*;

#[tokio::test]
async fn one_faulty_coordinator_causes_no_false_exclusion() {
    use Behavior::*;
    let network = MockNetwork::start();
    (0..OWNER_COUNT).for_each(|owner| network.lock().set_rows(owner, get_row_count(owner) + 1));
    network.lock().owners[7].is_offline = true;
    for behavior in [
        Silent,
        Overloaded,
        ClaimsOffline,
        ClaimsLate,
        DropsProofs,
        AltersProofs,
        DuplicatesProofs,
        SwapsProofs,
        SendsOldVersions,
    ] {
        for behaviors in [[behavior, Honest], [Honest, behavior]] {
            network.lock().behaviors = [Honest; 2];
            let session = network.connect().await;
            network.lock().behaviors = behaviors;
            let answer = session.query(COUNT_ALL, &require_coverage(0.1)).await.unwrap();
            assert_eq!(get_counts(&answer), [count_rows_except(&[7]) + 19], "{behaviors:?}");
            assert_eq!(list_exclusions(&answer), ["7 offline"], "{behaviors:?}");
        }
    }
}

#[tokio::test]
async fn answers_completely_with_a_dead_coordinator() {
    let network = MockNetwork::start();
    let earlier_session = network.connect().await;
    network.servers[0].abort();
    for session in [earlier_session, network.connect().await] {
        let answer = session.query(COUNT_ALL, &require_coverage(0.1)).await.unwrap();
        assert_eq!(get_counts(&answer), [count_rows_except(&[])]);
    }
}

#[tokio::test]
async fn lists_an_owner_that_alters_its_proof() {
    let network = MockNetwork::start();
    network.lock().owners[3].alters_proofs = true;
    let answer = network.connect().await.query(COUNT_ALL, &require_coverage(0.9)).await.unwrap();
    assert_eq!(get_counts(&answer), [count_rows_except(&[3])]);
    assert_eq!(list_exclusions(&answer), ["3 invalid_proof"]);
}

#[tokio::test]
async fn reports_overload_as_unavailable_rather_than_as_low_coverage() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    network.lock().behaviors = [Behavior::Overloaded; 2];
    let error = session.query(COUNT_ALL, &require_coverage(0.9)).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable, "{error}");
}

#[tokio::test]
async fn contribution_that_both_coordinators_lose_excludes_no_owner() {
    let network = MockNetwork::start();
    network.lock().owners[3].is_omitted = true;
    let result = network.connect().await.query(COUNT_ALL, &require_coverage(0.9)).await;
    assert_eq!(result.err().map(|error| error.kind()), Some(ErrorKind::Unavailable));
}

#[tokio::test]
async fn invalid_proof_blocks_no_answer_while_the_other_coordinator_drops_replies() {
    let network = MockNetwork::start();
    let session = network.connect().await;
    network.lock().owners[3].alters_proofs = true;
    network.lock().behaviors[0] = Behavior::DropsProofs;
    let answer = session.query(COUNT_ALL, &require_coverage(0.9)).await.unwrap();
    assert_eq!(list_exclusions(&answer), ["3 unreachable"]);
}
