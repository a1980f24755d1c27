//! Accepts connections, and serves each one until it closes or its key is revoked.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use vfq_core::state::Principal;
use vfq_net::protocol::Request;
use vfq_net::{Connection, Listener, Responder, Service, serve_connection};

use crate::admission::Peer;
use crate::limits::MAX_OPEN_MEMBER_REQUESTS;
use crate::requests::{Backend, RequestFuture, RequestHandler};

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
        let service = MemberService { handler: handler.clone() };
        connections.spawn(serve_until_revoked(connection, service, handler));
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

/// Serves a connection of an analyst or of the steward.
struct MemberService {
    handler: RequestHandler,
}

impl Service for MemberService {
    const MAX_OPEN_REQUESTS: usize = MAX_OPEN_MEMBER_REQUESTS;

    type Future = RequestFuture;

    fn handle_request(&mut self, request: Request, responder: Responder) -> Self::Future {
        self.handler.start_request(request, responder)
    }
}
