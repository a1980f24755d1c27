//! The renewal of the lease, against a mock coordinator.

use std::net::TcpListener;

use tokio::sync::{mpsc, oneshot};
use vfq_core::ids::OwnerId;
use vfq_core::sync::SyncScope;
use vfq_net::{Listener, serve_requests};
use vfq_protocol::{Request, Response, SyncRequest};
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_row_proof::BlindingKey;
use vfq_verify::Trust;

use super::list::ask_fallbacks;
use super::*;
use vfq_store::RowHasher;

/// Each sender releases the response to one sync.
type PendingSyncs = mpsc::UnboundedReceiver<oneshot::Sender<()>>;

/// Returns an owner's side with a state, an expired lease and a link to one mock coordinator.
async fn connect_to_mock() -> (Coordinators, Arc<Mutex<TestRegistry>>, PendingSyncs) {
    let registry = Arc::new(Mutex::new(TestRegistry::new(1)));
    let trust = Trust::from_catalog(registry.lock().state().catalog());
    let (owner_id, key) = (OwnerId(0), derive_key("owner", 0));
    let row_hasher = RowHasher::new(&key, trust.network(), owner_id);
    let blinding_key = BlindingKey::derive(&key.to_seed(), trust.network(), owner_id);
    let coordinators = Coordinators::new(
        Arc::new(Identity {
            owner_id,
            row_secret_public_key: key.public_key(),
            key,
            trust,
            row_hasher,
            blinding_key,
        }),
        LinkOptions::default(),
        #[cfg(feature = "simulation")]
        Availability::Online,
    );
    install_latest_state(&coordinators, &mut registry.lock());

    let (socket, key) = (TcpListener::bind("127.0.0.1:0").unwrap(), derive_key("coordinator", 0));
    let address = socket.local_addr().unwrap().to_string();
    let mut listener = Listener::new(socket, &key, |_| Ok(())).unwrap();
    let ((sender, syncs), served_registry) = (mpsc::unbounded_channel(), registry.clone());
    let handle_request = move |request: Request, _: vfq_net::Responder| {
        let Request::Sync(SyncRequest { scope, known_size, nonce: Some(nonce) }) = request else {
            panic!("expected a sync with a nonce");
        };
        let update = served_registry.lock().build_fresh_update(scope, known_size, nonce);
        let (release_sender, release) = oneshot::channel::<()>();
        sender.send(release_sender).ok();
        async move {
            release.await.ok();
            Ok::<_, RequestError>(Response::State(Box::new(update)))
        }
    };
    tokio::spawn(async move { serve_requests(listener.accept().await.0, handle_request).await });
    let endpoint = Endpoint { address, public_key: key.public_key() };
    coordinators.configure_links(|settings| settings.endpoints = vec![endpoint]);
    coordinators.get_links()[0].wait_until_connected().await;
    (coordinators, registry, syncs)
}

/// Installs the state of `registry` without a renewal, and keeps the links.
fn install_latest_state(coordinators: &Coordinators, registry: &mut TestRegistry) {
    let Identity { owner_id, trust, .. } = &*coordinators.identity;
    let update = registry.build_update(SyncScope::Owner(*owner_id), 0);
    let state = VerifiedOwnerState::advance(trust, *owner_id, None, &update).unwrap();
    coordinators.state.send_replace(Some(state));
}

#[tokio::test]
async fn sync_that_must_be_repeated_renews_the_lease() {
    let (coordinators, registry, mut syncs) = connect_to_mock().await;
    let first_state = coordinators.state.borrow().clone();
    registry.lock().seal(Vec::new());
    install_latest_state(&coordinators, &mut registry.lock());
    let second_state = coordinators.state.send_replace(first_state);
    let link = coordinators.get_links().remove(0);
    let wait_for_repetition = async {
        let release = syncs.recv().await.unwrap();
        coordinators.state.send_replace(second_state);
        release.send(()).unwrap();
        syncs.recv().await
    };
    tokio::select! {
        result = coordinators.sync_through(&link, true) => panic!("the sync returned {result:?}"),
        _ = wait_for_repetition => assert_eq!(coordinators.lease.require_validity(), Ok(())),
    }
}

#[tokio::test]
async fn late_response_to_a_fallback_renews_the_lease() {
    let (coordinators, _, mut syncs) = connect_to_mock().await;
    tokio::spawn(async move {
        while let Some(release) = syncs.recv().await {
            sleep(Duration::from_millis(2_100)).await;
            release.send(()).ok();
        }
    });
    // On a loaded machine, a response can also miss the longer timeout.
    for _ in 0..5 {
        ask_fallbacks(&coordinators, &[]).await;
        if coordinators.lease.require_validity().is_ok() {
            return;
        }
    }
    panic!("no response has renewed the lease");
}
