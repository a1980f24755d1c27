//! Accepts connections, and serves each one until it closes or its key is revoked.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use vfq_core::state::Principal;
use vfq_net::{Connection, Listener, Service, serve_connection};

use crate::admission::Peer;
use crate::requests::{Backend, RequestHandler};

const REVOCATION_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Serves analysts and the steward on this runtime, and passes owners to their shards.
pub async fn accept_connections(mut listener: Listener<Peer>, backend: Arc<Backend>) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            (connection, peer) = listener.accept() => {
                let principal = peer.principal;
                let handler = RequestHandler::new(backend.clone(), peer);
                if let Principal::Owner(owner) = principal {
                    backend.fan_out.add_connection(owner, connection, handler);
                } else {
                    connections.spawn(serve_until_revoked(connection, handler.clone(), handler));
                }
            }
            Some(_) = connections.join_next() => {}
        }
    }
}

/// Runs `service` on `connection` while the peer of `handler` stays enrolled.
pub async fn serve_until_revoked(
    connection: Connection,
    service: impl Service,
    handler: RequestHandler,
) {
    let peer = connection.peer_key();
    let revocation = async {
        while handler.is_enrolled() {
            tokio::time::sleep(REVOCATION_CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        reason = serve_connection(connection, service) => {
            tracing::debug!(%peer, %reason, "connection closed");
        }
        () = revocation => tracing::info!(%peer, "closed the connection of a revoked key"),
    }
}
