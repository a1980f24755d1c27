//! Serves coordinators, certifiers and the steward. Everyone else reaches the registry through a coordinator.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use metrics::{counter, histogram};
use tokio::sync::{Mutex, oneshot};
use tokio::task::JoinSet;
use vfq_core::entry::Write;
use vfq_core::hash::Hash;
use vfq_core::keys::{PublicKey, SecretKey};
use vfq_core::state::Principal;
use vfq_core::sync::PrefixProof;
use vfq_net::{Connection, Listener, Refusal, Responder, serve_requests};
use vfq_protocol::certification::AttestationRequest;
use vfq_protocol::{Request, RequestError, Response};

use super::attestations::prove_attestations;
use super::authentication::Authenticator;
use super::driver::{DriverHandle, Input};
use super::fraud::FraudVerifier;
use super::log_copy::CopyService;
use super::rounds::{RecentAnswers, RoundService};
use super::service_state::{RequestResult, build_out_of_service_error, get_leader_log};
use crate::archive::tile_reader::TileReader;
use crate::state_machine::SealedLog;

/// A feed ends when its reader lags by this much. The reader then starts again from a snapshot.
const MAX_FEED_LAG_BYTES: usize = 48 << 20;

/// A reader that lacks more of the log than this gets a snapshot instead.
const MAX_RESUMED_BYTES: u64 = 8 << 20;

/// Returns the task that accepts the connections of clients on `socket`.
pub(super) fn accept_clients(
    driver: DriverHandle,
    authenticator: Authenticator,
    key: &SecretKey,
    socket: std::net::TcpListener,
) -> io::Result<impl Future<Output = ()> + use<>> {
    let handle = driver.clone();
    let mut listener = Listener::new(socket, key, move |client_key| {
        authorize_client(&handle, handle.get_latest_log().as_deref(), client_key)
    })?;
    let fraud_verifier = FraudVerifier::new(key.clone());
    Ok(async move {
        let mut connections = JoinSet::new();
        let (mut authenticators, attestation_lock) = (BTreeMap::new(), Arc::<Mutex<()>>::default());
        let answers = Arc::<RecentAnswers>::default();
        loop {
            let (connection, ()) = listener.accept().await;
            while connections.try_join_next().is_some() {}
            let (authenticator, fraud_verifier) =
                authenticators.entry(connection.peer_key()).or_insert_with(|| {
                    (authenticator.clone_with_new_quota(), fraud_verifier.clone_with_new_quota())
                });
            let rounds = RoundService::new(driver.clone(), answers.clone());
            connections.spawn(serve_client(
                driver.clone(),
                authenticator.clone(),
                fraud_verifier.clone(),
                rounds,
                attestation_lock.clone(),
                connection,
            ));
        }
    })
}

/// Without a `log`, the node admits the holders of copies, whose reports its recovery needs.
fn authorize_client(
    driver: &DriverHandle,
    log: Option<&SealedLog>,
    client_key: &PublicKey,
) -> Result<(), Refusal> {
    // A registry without a majority cannot log the steward's latest rotation.
    if *client_key == driver.get_steward_key() {
        return Ok(());
    }
    let Some(log) = log else {
        let is_known = driver.coordinator_keys.borrow().contains(client_key);
        return is_known.then_some(()).ok_or(Refusal::NotReady);
    };
    match log.sealed.state.find_principal(client_key) {
        Some(Principal::Coordinator(_) | Principal::Certifier(_) | Principal::Steward) => Ok(()),
        _ if is_recovery_key(log, client_key) => Ok(()),
        _ => Err(Refusal::NotEnrolled),
    }
}

/// Without the steward's key, the holders of the recovery keys connect with one of those.
fn is_recovery_key(log: &SealedLog, client_key: &PublicKey) -> bool {
    let anchor = log.get_checkpoint().key_set.body.steward.get_anchor();
    anchor.is_some_and(|anchor| anchor.recovery_keys.contains(client_key))
}

/// Serves `connection` until it closes, its key is revoked, or the node goes out of service.
async fn serve_client(
    driver: DriverHandle,
    authenticator: Authenticator,
    fraud_verifier: FraudVerifier,
    rounds: RoundService,
    attestation_lock: Arc<Mutex<()>>,
    connection: Connection,
) {
    let (client_key, mut latest_log) = (connection.peer_key(), driver.latest_log.clone());
    let copies = CopyService::new(driver.clone(), client_key);
    let is_certifier = driver.get_latest_log().is_some_and(|log| {
        matches!(log.sealed.state.find_principal(&client_key), Some(Principal::Certifier(_)))
    });
    let is_recovery = driver.get_latest_log().is_some_and(|log| is_recovery_key(&log, &client_key));
    let handle_request = |request, responder| match request {
        Request::SealNonces(root) if !is_certifier => {
            submit_nonce_root(&driver, client_key, root).boxed()
        }
        Request::GetKeySet => {
            ready(Ok(Response::KeySet(driver.key_set.borrow().clone().into()))).boxed()
        }
        _ if (is_certifier || is_recovery) && !is_certifier_request(&request) => {
            ready(Err(RequestError::Forbidden)).boxed()
        }
        Request::GetAttestations(request) => {
            get_attestations(&driver, attestation_lock.clone(), request).boxed()
        }
        Request::LogCopy(bytes) => copies.answer_request(bytes).boxed(),
        Request::Submit(write) if write.needs_detached_evidence() => {
            ready(Err(RequestError::Invalid("the write is of an earlier format".into()))).boxed()
        }
        Request::Submit(write) => submit_write(get_leader_log(&driver), &authenticator, *write),
        Request::VerifyFraud(subject, evidence) => {
            fraud_verifier.sign_report(&driver, *subject, evidence).boxed()
        }
        Request::QueueScans(request) => rounds.queue_scans(request).boxed(),
        Request::SubmitBlocks(entry) => rounds.submit_blocks(client_key, entry).boxed(),
        Request::FollowProposals => rounds.send_proposals(responder).boxed(),
        Request::Follow => send_feed(&driver, client_key, None, responder).boxed(),
        Request::FollowFrom(size) => send_feed(&driver, client_key, Some(size), responder).boxed(),
        Request::ProveConsistency { old_size, new_size } => {
            prove_consistency(&driver, old_size, new_size).boxed()
        }
        _ => ready(Err(RequestError::Forbidden)).boxed(),
    };
    let mut has_served = false;
    let must_close = |log: &Option<Arc<SealedLog>>| {
        has_served |= log.is_some();
        let log = log.as_deref();
        has_served && (log.is_none() || authorize_client(&driver, log, &client_key).is_err())
    };
    tokio::select! {
        _ = serve_requests(connection, handle_request) => {}
        _ = latest_log.wait_for(must_close) => {}
    }
}

fn is_certifier_request(request: &Request) -> bool {
    matches!(
        request,
        Request::Submit(_)
            | Request::Follow
            | Request::FollowFrom(_)
            | Request::ProveConsistency { .. }
    )
}

/// Under `lock`, analysts occupy one core of a node at most. Coordinators then ask the other nodes.
async fn get_attestations(
    driver: &DriverHandle,
    lock: Arc<Mutex<()>>,
    request: AttestationRequest,
) -> RequestResult {
    let guard = lock.lock_owned().await;
    let log = driver.get_latest_log().ok_or_else(build_out_of_service_error)?;
    let archive = log.archive.clone();
    let build_response = move |archive: &_| {
        let _guard = &guard;
        let proofs = prove_attestations(&log, archive, &request)?;
        let unattestable = log.sealed.state.find_unattestable_owners(&request.rounds);
        Ok(Response::Attestations(proofs.into(), unattestable))
    };
    archive.run_read(build_response).await.map_err(|_| build_out_of_service_error())?
}

/// Queues `write` before it returns, so the writes of one connection are applied in order.
fn submit_write<'a>(
    leader_log: Result<Arc<SealedLog>, RequestError>,
    authenticator: &Authenticator,
    write: Write,
) -> BoxFuture<'a, RequestResult> {
    let (reply, outcome) = oneshot::channel();
    let queue_result =
        leader_log.and_then(|log| authenticator.queue_write(&log.sealed.state, write, reply));
    let start_time = Instant::now();
    let result = async move {
        queue_result?;
        let receipt =
            outcome.await.map_err(|_| RequestError::Unavailable("the leader changed".into()))??;
        histogram!("vfq_registry_write_duration_seconds").record(start_time.elapsed());
        Ok(Response::Receipt(Box::new(receipt)))
    };
    Box::pin(result.inspect(|result: &RequestResult| {
        let outcome = result.as_ref().map_or_else(RequestError::get_label, |_| "ok");
        counter!("vfq_registry_writes_total", "outcome" => outcome).increment(1);
    }))
}

async fn submit_nonce_root(
    driver: &DriverHandle,
    client_key: PublicKey,
    root: Hash,
) -> RequestResult {
    let (reply, outcome) = oneshot::channel();
    driver.send_input(Input::NonceRoot(client_key, root, reply)).await;
    outcome.await.map_err(|_| build_out_of_service_error())?.map(|()| Response::Done)
}

async fn prove_consistency(driver: &DriverHandle, old_size: u64, new_size: u64) -> RequestResult {
    let log = driver.get_latest_log().ok_or_else(build_out_of_service_error)?;
    let tree_size = log.get_size();
    if old_size > new_size {
        return Err(RequestError::Invalid(format!(
            "old_size {old_size} exceeds new_size {new_size}"
        )));
    }
    if new_size > tree_size {
        return Err(RequestError::Unavailable(format!(
            "new_size {new_size} exceeds the node's tree size {tree_size}"
        )));
    }
    let prove =
        move |archive: &_| PrefixProof::build(&TileReader::new(archive), old_size, new_size);
    let proof = log.archive.run_read(prove).await;
    Ok(Response::Consistency(proof.map_err(|_| build_out_of_service_error())??))
}

/// Sends the state unless the reader can resume at `known_size`, and then the leaves of each
/// checkpoint. The leaves come from the archive, so a slow reader costs the node no memory beyond
/// its unsent responses.
async fn send_feed(
    driver: &DriverHandle,
    client_key: PublicKey,
    known_size: Option<u64>,
    responder: Responder,
) -> RequestResult {
    let mut checkpoints = driver.checkpoints.subscribe();
    let mut log = driver.get_latest_log().ok_or_else(build_out_of_service_error)?;
    // Only coordinators need the scans, which can exceed the rate of the steward's link.
    let needs_rounds =
        matches!(log.sealed.state.find_principal(&client_key), Some(Principal::Coordinator(_)));
    let is_recent = |&size: &u64| {
        log.archive.count_bytes_after(size).is_ok_and(|count| count <= MAX_RESUMED_BYTES)
            && log.archive.read_bundle(size.min(log.get_size())..log.get_size()).is_ok()
    };
    let mut sent_size = known_size.filter(is_recent).unwrap_or_else(|| {
        responder.send(Response::Snapshot {
            checkpoint: Box::new(log.sealed.checkpoint.clone()),
            state: Box::new(log.sealed.state.clone()),
            frontier: log.archive.head.frontier.clone(),
        });
        log.get_size()
    });
    while responder.unsent_bytes() < MAX_FEED_LAG_BYTES {
        if log.get_size() > sent_size {
            log.read_feed(sent_size, needs_rounds)?
                .into_iter()
                .for_each(|item| responder.send(item));
            sent_size = log.get_size();
        } else if log.get_size() < sent_size && log.get_checkpoint().epoch_number() > 0 {
            // The reader may follow a history that this epoch has abandoned.
            let checkpoint = Box::new(log.get_checkpoint().clone());
            responder.send(Response::Entries { leaves: Vec::new(), checkpoint });
        }
        let Ok(next_log) = checkpoints.recv().await else { break };
        log = next_log;
    }
    Err(RequestError::Overloaded("the feed's reader lags too far behind the log".into()))
}
