//! Outages, lost acknowledgments and dishonest coordinators.

use std::net::TcpListener;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::FutureExt;
use vfq_core::assignment::select_coordinators;
use vfq_core::encoding::encode;
use vfq_core::entry::Write;
use vfq_core::keys::Signed;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::RowScan;
use vfq_net::{Endpoint, Listener};
use vfq_owner::{Availability, ControlClient, OwnerError, OwnerOptions};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::TaskReport;
use vfq_replica::testing::{TestRegistry, derive_key};

use crate::coordinator::WriteHandling::{self, *};
use crate::coordinator::{ANALYST, serve_without_registry};
use crate::harness::*;
use crate::loads::{commit_labeled, expect_stored, send_batches};

fn count_submissions(network: &Network) -> usize {
    network.coordinators.submission_count.load(Ordering::Relaxed)
}

#[tokio::test]
async fn publishes_past_one_dishonest_coordinator() {
    let run_case = async |handlings: [WriteHandling; 2]| {
        let (network, batches) = (Network::start(), generate_batches::<2>());
        *network.coordinators.write_handling.lock() = handlings;
        let _owner = network.start_loaded_owner(&batches).await;
        network.assert_committed_rows(&batches).await;
    };
    let faults = [Drop, DropReceipt, Ignore, ForgeRejection, ForgeReceipt];
    let cases = faults.into_iter().flat_map(|fault| [[fault, Forward], [Forward, fault]]);
    futures::future::join_all(cases.map(run_case)).await;
}

#[tokio::test]
async fn accepts_neither_forged_receipts_nor_forged_rejections() {
    for fault in [ForgeReceipt, ForgeRejection] {
        let (network, batches) = (Network::start(), generate_batches::<1>());
        let owner = network.start_loaded_owner(&[]).await;
        network.set_write_handling(fault);
        let initial_count = count_submissions(&network);
        load_batch_until(&owner, &batches[0], || count_submissions(&network) > initial_count + 2)
            .await;
        assert_eq!(owner.get_status().committed_row_count, 0);

        network.set_write_handling(Forward);
        wait_until(|| owner.get_status().committed_row_count == 100).await;
        network.assert_committed_rows(&batches).await;
    }
}

#[tokio::test]
async fn answers_at_a_version_whose_acknowledgment_is_lost() {
    let (network, batches) = (Network::start(), generate_batches::<2>());
    let owner = network.start_loaded_owner(&batches[..1]).await;
    network.set_write_handling(DropReceipt);
    load_batch_until(&owner, &batches[1], || network.get_root().row_count == 300).await;
    network.assert_committed_rows(&batches).await;
    let logged_root = network.get_root();

    owner.shutdown().await;
    let owner = network.start_owner().await;
    network.assert_committed_rows(&batches).await;
    network.set_write_handling(Forward);
    assert_eq!(load_batch(&owner, &batches[1]).await.unwrap().root(), &logged_root);
}

#[tokio::test]
async fn loads_stored_during_an_outage_are_published_after_a_restart() {
    let (network, batches) = (Network::start(), generate_batches::<3>());
    let owner = network.start_loaded_owner(&[]).await;
    network.set_write_handling(Drop);
    for batch in &batches {
        let mut client =
            ControlClient::connect_or_start(&network.config, Duration::from_secs(1)).await.unwrap();
        send_batches(&mut client, std::slice::from_ref(batch)).await;
        let label = batch.row_count.to_string();
        let stored = expect_stored(commit_labeled(&mut client, &label).await.unwrap());
        let error = client.wait_until_published(stored).await.unwrap_err();
        assert!(matches!(error, OwnerError::Timeout { .. }), "{error}");
    }
    network.assert_committed_rows(&[]).await;

    owner.shutdown().await;
    network.set_write_handling(Forward);
    let _owner = network.start_owner().await;
    wait_until(|| network.get_root().row_count == count_rows(&batches)).await;
    network.assert_committed_rows(&batches).await;
}

#[tokio::test]
async fn catches_up_after_being_offline_or_stalled() {
    for outage in [Availability::Offline, Availability::Stalled] {
        let (network, batches) = (Network::start(), generate_batches::<2>());
        let owner = network.start_loaded_owner(&batches[..1]).await;
        owner.set_availability(outage);
        let id = network.log_announcement("weight");
        load_batch_until(&owner, &batches[1], || owner.get_status().retained_version_count == 3)
            .await;
        assert_eq!(network.get_root().row_count, 100);

        owner.set_availability(Availability::Online);
        network.wait_for_attribute(id).await;
        network.assert_committed_rows(&batches).await;
    }
}

#[tokio::test]
async fn load_times_out_if_the_owner_has_never_reached_the_registry() {
    let network = Network::start();
    let options = OwnerOptions { availability: Availability::Offline, ..build_options() };
    let _owner = network.start_owner_with(options).await;
    let mut client =
        ControlClient::connect_or_start(&network.config, Duration::from_secs(1)).await.unwrap();
    let result = await_with_timeout(client.begin_load(Default::default())).await;
    assert!(matches!(result, Err(OwnerError::Timeout { .. })), "{result:?}");
}

#[tokio::test]
async fn starts_although_its_first_two_coordinators_are_revoked_and_running() {
    let mut network = Network::start();
    let endpoints = &mut network.config.coordinators;
    let enrolled_count = endpoints.len();
    for index in 0.. {
        let assigned =
            select_coordinators(OWNER, endpoints.iter().map(|known| &known.public_key), 3);
        if assigned.unwrap().iter().all(|&index| index >= enrolled_count) {
            break;
        }
        let (socket, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), derive_key("old", index));
        let address = socket.local_addr().unwrap().to_string();
        endpoints.push(Endpoint { address, public_key: key.public_key() });
        tokio::spawn(serve_without_registry(Listener::new(socket, &key, |_| Ok(())).unwrap()));
    }
    let batches = generate_batches::<1>();
    let owner = network.start_loaded_owner(&batches).await;
    network.assert_committed_rows(&batches).await;
    assert_eq!(owner.get_status().coordinators.len(), enrolled_count);
}

/// A revoked coordinator cannot get a checkpoint that seals the owner's nonce.
#[tokio::test]
async fn answers_nothing_after_ten_seconds_without_a_fresh_checkpoint() {
    let network = Network::start();
    let _owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let version = network.get_root().version;
    network.request_cells(version).await.unwrap();
    let node_keys =
        network.coordinators.update_registry(|registry| std::mem::take(&mut registry.node_keys));
    tokio::time::sleep(Duration::from_secs(10)).await;
    let scan = encode(&group_by(&[]));
    assert_eq!(
        network.coordinators.request_result(version, &scan).await.err(),
        Some(MissingReason::Offline)
    );
    let scans = [RowScan {
        filter: Predicate::TRUE,
        groups: Vec::new(),
        measures: Vec::new(),
        patients: None,
    }];
    assert!(network.request_row_proof(ANALYST, version, &scans).await.is_err());

    network.coordinators.update_registry(|registry| registry.node_keys = node_keys);
    network.request_result(version, &scan).await.unwrap();
}

/// Lets the owner's lease expire, and requests a result through coordinator 0 and a row proof.
/// Then the registry gets `change` and seals nonces again. Returns each failure with its delay.
async fn request_proofs_before_a_renewal(
    network: &Network,
    change: impl FnOnce(&mut TestRegistry),
) -> [Option<(TaskReport, Duration)>; 2] {
    let version = network.get_root().version;
    let node_keys =
        network.coordinators.update_registry(|registry| std::mem::take(&mut registry.node_keys));
    tokio::time::sleep(Duration::from_secs(10)).await;
    let scan = encode(&group_by(&[]));
    let scans = [RowScan {
        filter: Predicate::TRUE,
        groups: Vec::new(),
        measures: Vec::new(),
        patients: None,
    }];
    let start_time = Instant::now();
    let add_delay = |failure: Option<_>| failure.map(|report| (report, start_time.elapsed()));
    let (round_failure, row_failure, ()) = tokio::join!(
        (network.coordinators.request_result_through(&[0], version, &scan))
            .map(|result| add_delay(result.err().map(TaskReport::Missing))),
        network.request_row_proof(ANALYST, version, &scans).map(|result| add_delay(result.err())),
        async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            network.coordinators.update_registry_silently(|registry| {
                registry.node_keys = node_keys;
                change(registry);
            });
        }
    );
    [round_failure, row_failure]
}

/// After a pause of the owner, the renewal comes some milliseconds after the waiting requests.
#[tokio::test]
async fn request_waits_for_the_renewal_of_an_expired_lease() {
    // On a loaded machine, the renewal can take longer than the 3 s for which requests wait.
    for _ in 0..5 {
        let network = Network::start();
        let _owner = network.start_loaded_owner(&generate_batches::<1>()).await;
        let failures = request_proofs_before_a_renewal(&network, |_| {}).await;
        if failures == [None, None] {
            return;
        }
        assert!(failures.iter().flatten().all(|(_, delay)| delay.as_secs() >= 3), "{failures:?}");
    }
    panic!("no renewal has released the waiting requests");
}

#[tokio::test]
async fn renewal_that_revokes_a_coordinator_refuses_its_waiting_request() {
    let run_case = async |revoked_count: usize| {
        let mut network = Network::start();
        // The link usually closes while a reply waits for the query log.
        network.config.limits.query_log_bytes = 0;
        let owner = network.start_loaded_owner(&generate_batches::<1>()).await;
        let catalog = network.get_catalog();
        let revoke_coordinators = |registry: &mut TestRegistry| {
            for coordinator in catalog.coordinators().take(revoked_count) {
                let member = registry.state().get_member(coordinator.member).unwrap();
                let mut body = member.enrollment.body.clone();
                (body.is_revoked, body.sequence) = (true, body.sequence + 1);
                let enrollment = Signed::sign(body, catalog.network(), &derive_key("steward", 0));
                registry.submit(&Write::EnrollMember(enrollment)).unwrap();
            }
        };
        let failures = request_proofs_before_a_renewal(&network, revoke_coordinators).await;
        let is_refused = failures.map(|failure| {
            matches!(failure, Some((TaskReport::Missing(MissingReason::Offline), _)))
        });
        (is_refused, owner.get_status().coordinators.len())
    };
    let (([is_result_refused, _], _), without_coordinators) =
        tokio::join!(run_case(1), run_case(2));
    // An owner keeps its links if no coordinator is left, so no closing link can hide a proof.
    assert_eq!(without_coordinators, ([true, true], 2));
    assert!(is_result_refused);
}

#[tokio::test]
async fn checkpoint_of_a_slow_registry_renews_the_lease() {
    let network = Network::start();
    let _owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let version = network.get_root().version;
    *network.coordinators.nonce_delay.lock() = Duration::from_millis(2_500);
    let change_state = async {
        loop {
            network.coordinators.update_registry(|registry| _ = registry.seal(Vec::new()));
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    let scan = encode(&group_by(&[]));
    let wait_for_proof = async {
        tokio::time::sleep(Duration::from_secs(10)).await;
        while network.coordinators.request_result(version, &scan).await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = change_state => {}
        () = await_with_timeout(wait_for_proof) => {}
    }
}

#[tokio::test]
async fn gives_row_proofs_again_after_reports_that_get_no_acknowledgment() {
    let network = Network::start();
    let _owner = network.start_loaded_owner(&generate_batches::<1>()).await;
    let version = network.get_root().version;
    let scans = [RowScan {
        filter: Predicate::TRUE,
        groups: Vec::new(),
        measures: Vec::new(),
        patients: None,
    }];
    let request_proof = |version| network.request_row_proof(ANALYST, version, &scans);

    // One batch of statuses, and a part in each upload slot.
    let ignored_count = &network.coordinators.ignored_report_count;
    ignored_count.store(3, Ordering::Relaxed);
    tokio::select! {
        _ = futures::future::join(request_proof(version), request_proof(version)) => {}
        () = wait_until(|| ignored_count.load(Ordering::Relaxed) == 0) => {}
    }

    let (proof, refusal) = tokio::join!(request_proof(version), request_proof(version + 9));
    proof.unwrap();
    assert!(matches!(refusal, Err(TaskReport::Missing(MissingReason::UnknownVersion))));
}
