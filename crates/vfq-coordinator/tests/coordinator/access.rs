//! Which keys a coordinator admits, and what each role may request.

use vfq_core::entry::{MemberEnrollment, OwnerEnrollment, Write};
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Lane, LaneId, RoundId, SubscriptionId};
use vfq_core::sync::SyncScope;
use vfq_net::{LinkError, LinkStatus, Refusal};
use vfq_protocol::rounds::{OpeningsRequest, RetryRequest};
use vfq_protocol::{Request, RequestError, SyncRequest};
use vfq_replica::testing::derive_key;

use crate::fixture::{
    Network, NodeFault, REGISTRY_SIZE, collect_outcomes, start_network, wait_until,
};

const NOT_ENROLLED: LinkError = LinkError::Refused(Refusal::NotEnrolled);

fn build_sync(scope: SyncScope) -> Request {
    Request::Sync(SyncRequest { scope, known_size: 0, nonce: None })
}

#[tokio::test]
async fn refuses_unknown_keys_and_keys_of_servers() {
    let (_network, host, _coordinator) = start_network(1).await;
    for (role, index) in [("analyst", 9), ("owner", 1), ("coordinator", 1), ("registry", 0)] {
        let result = host.connect(role, index).call(build_sync(SyncScope::Full)).await;
        assert_eq!(result.unwrap_err(), NOT_ENROLLED, "{role} {index}");
    }
}

#[tokio::test]
async fn forbids_requests_outside_the_role() {
    let (_network, host, _coordinator) = start_network(2).await;
    let lane = LaneId { round: RoundId(0), lane: Lane::Fast };
    let subscription =
        Request::Subscribe { id: SubscriptionId::default(), replayed_requests: Vec::new() };
    let retry = Request::RetryOwners(RetryRequest {
        request: Hash::ZERO,
        lane,
        owners: OwnerSet::all(),
        includes_deferred: true,
    });
    let openings =
        Request::GetOpenings(OpeningsRequest { lane, position: 0, owners: OwnerSet::all() });
    for (role, request) in [
        ("owner", build_sync(SyncScope::Full)),
        ("owner", build_sync(SyncScope::Owner(OwnerId(1)))),
        ("owner", Request::GetRound { first: RoundId(0), known_size: 0 }),
        ("owner", subscription.clone()),
        ("steward", subscription),
        ("owner", retry),
        ("owner", openings.clone()),
        ("steward", openings),
        ("owner", Request::RenewOpenings(RoundId(0))),
        ("analyst", Request::GetRound { first: RoundId(0), known_size: 0 }),
        ("analyst", Request::FollowProposals),
        ("analyst", Request::Follow),
        ("analyst", Request::SealNonces(Hash::ZERO)),
    ] {
        let link = host.connect(role, 0);
        let result = link.call(request.clone()).await;
        assert_eq!(result.unwrap_err(), RequestError::Forbidden.into(), "{role}: {request:?}");
        link.call(build_sync(SyncScope::Owner(OwnerId(0)))).await.unwrap();
    }
}

#[tokio::test]
async fn revocation_closes_open_connections() {
    let (network, host, coordinator) = start_network(1).await;
    let owner_link = host.connect_owners(&coordinator, 1).await.remove(0);
    let analyst_link = host.connect("analyst", 0);
    analyst_link.wait_until_connected().await;

    let state = network.registry.lock().log.state().clone();
    let (steward_key, network_id) = (derive_key("steward", 0), state.network());
    let member = state.get_member(MemberId(0)).unwrap().enrollment.body.clone();
    let member = MemberEnrollment { sequence: 1, is_revoked: true, ..member };
    let owner = state.get_owner(OwnerId(0)).unwrap().enrollment.body.clone();
    let owner = OwnerEnrollment { sequence: 1, is_revoked: true, ..owner };
    let steward = host.connect("steward", 0);
    steward
        .submit(Write::EnrollMember(Signed::sign(member, network_id, &steward_key)))
        .await
        .unwrap();
    steward
        .submit(Write::EnrollOwner(Signed::sign(owner, network_id, &steward_key)))
        .await
        .unwrap();

    for status in [owner_link.watch_status(), analyst_link.watch_status()] {
        wait_until(|| *status.borrow() == LinkStatus::Disconnected(NOT_ENROLLED)).await;
    }
    wait_until(|| coordinator.get_status().serving_owner_count == 0).await;
}

#[tokio::test]
async fn serves_no_revoked_analyst_although_the_feed_is_delayed() {
    let (network, host, coordinator) = start_network(1).await;
    let _owner_links = host.connect_owners(&coordinator, 1).await;
    let (link, request) = (host.connect("analyst", 0), network.open_round(b"scan"));
    collect_outcomes(&link, request.clone()).await.unwrap();
    network.registry.lock().faults.fill(Some(NodeFault::Lagging));
    let get_size = || network.registry.lock().log.state().tree_size();
    let size = get_size() + 50;
    wait_until(|| get_size() >= size).await;

    let state = network.registry.lock().log.state().clone();
    let member = state.get_member(MemberId(0)).unwrap().enrollment.body.clone();
    let member = MemberEnrollment { sequence: 1, is_revoked: true, ..member };
    let revocation = Signed::sign(member, state.network(), &derive_key("steward", 0));
    network.registry.lock().log.submit(&Write::EnrollMember(revocation)).unwrap();
    tokio::time::sleep(vfq_coordinator::limits::MAX_MIRROR_AGE).await;
    let error = collect_outcomes(&link, request).await.unwrap_err();
    assert!(!error.to_string().contains("does not hold round"), "{error}");
}

#[tokio::test]
async fn serves_no_analyst_before_its_first_nonce_is_sealed() {
    let network = Network::start(1);
    network.registry.lock().leader_index = REGISTRY_SIZE;
    let host = network.prepare_host(0);
    let coordinator = host.start_coordinator().await;
    let _owner_links = host.connect_owners(&coordinator, 1).await;
    let result = collect_outcomes(&host.connect("analyst", 0), network.open_round(b"scan")).await;
    assert!(matches!(result, Err(LinkError::Request(RequestError::Unavailable(_)))), "{result:?}");
}

#[tokio::test]
async fn does_not_deny_an_unknown_key_while_its_state_is_stale() {
    let (network, host, coordinator) = start_network(1).await;
    network.registry.lock().faults.fill(Some(NodeFault::Silent));
    wait_until(|| coordinator.get_checkpoint_age().as_secs() > 10).await;
    let result = host.connect("analyst", 9).call(build_sync(SyncScope::Full)).await;
    assert_eq!(result.unwrap_err(), LinkError::Refused(Refusal::NotReady));
}

/// A result that the replaced key has signed would list an honest owner as `invalid_proof`.
#[tokio::test]
async fn forwards_no_reply_of_a_replaced_owner_key() {
    let (network, host, coordinator) = start_network(1).await;
    let _owner_links = host.connect_owners(&coordinator, 1).await;
    let link = host.connect("analyst", 0);
    let state = network.registry.lock().log.state().clone();
    let owner = state.get_owner(OwnerId(0)).unwrap().enrollment.body.clone();
    let public_key = derive_key("rotated", 0).public_key();
    let owner = OwnerEnrollment { sequence: 1, public_key, ..owner };
    let rotation = Signed::sign(owner, state.network(), &derive_key("steward", 0));
    host.connect("steward", 0).submit(Write::EnrollOwner(rotation)).await.unwrap();
    let new_link = host.connect("rotated", 0);
    wait_until(|| *new_link.watch_status().borrow() == LinkStatus::Connected).await;

    let result = collect_outcomes(&link, network.open_round(b"scan")).await;
    assert!(!result.as_ref().is_ok_and(|outcomes| outcomes[&0].is_ok()), "{result:?}");
}
