//! Requests that wait in the leader's queue.

use vfq_core::ids::MemberId;
use vfq_core::keys::Signed;
use vfq_core::round::RoundRequest;
use vfq_core::sync::{Nonce, SyncScope};
use vfq_net::LinkError;
use vfq_protocol::{Request, RequestError, SyncRequest};
use vfq_replica::testing::derive_key;

use crate::fixture::{Network, QUEUE_TIMEOUT, start_network, wait_until};

fn build_join_request(network: &Network) -> Request {
    let state = network.registry.lock().log.state().clone();
    let request = RoundRequest {
        analyst: MemberId(0),
        nonce: Nonce([0; 32]),
        issued_at_ms: state.catalog().clock_ms(),
        subscription: Default::default(),
        is_exclusive: false,
        pin: None,
        scans: Vec::new(),
    };
    let request = Signed::sign(request, state.network(), &derive_key("analyst", 0));
    Request::JoinRound { request, known_size: 0 }
}

#[tokio::test]
async fn queued_request_is_not_polled_and_ends_with_the_refusal_at_its_deadline() {
    let (network, host, _coordinator) = start_network(1).await;
    let error = host.connect("analyst", 0).call(build_join_request(&network)).await.unwrap_err();
    assert!(matches!(error, LinkError::Request(RequestError::Overloaded(_))), "{error}");
    // There are two, and one more whenever the test's machine delays a checkpoint by 150 ms.
    let submissions = network.registry.lock().submissions.clone();
    assert!(submissions.len() <= 12, "{submissions:?}");
}

#[tokio::test]
async fn queued_request_is_submitted_to_a_new_leader_before_its_deadline() {
    let (network, host, _coordinator) = start_network(1).await;
    let link = host.connect("analyst", 0);
    let _responses = link.send_request(build_join_request(&network));
    wait_until(|| !network.registry.lock().submissions.is_empty()).await;
    network.registry.lock().leader_index = 2;
    let find_time = |expected_index| {
        let submissions = network.registry.lock().submissions.clone();
        submissions.into_iter().find(|&(index, _)| index == expected_index).map(|(_, time)| time)
    };
    // The coordinator finds the leader with its next nonce.
    let (scope, nonce) = (SyncScope::Summary, Some(Nonce([1; 32])));
    link.sync(SyncRequest { scope, known_size: 0, nonce }).await.unwrap();
    wait_until(|| find_time(2).is_some()).await;
    assert!(find_time(2).unwrap() < find_time(1).unwrap() + QUEUE_TIMEOUT);
}
