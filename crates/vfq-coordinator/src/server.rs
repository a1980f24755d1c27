//! Accepts connections, and starts serving each one.

use std::sync::Arc;

use tokio::task::JoinSet;
use vfq_core::state::Principal;
use vfq_net::{Listener, Responder, Service};
use vfq_protocol::Request;

use crate::admission::Peer;
use crate::backend::Backend;
use crate::connection::{RequestFuture, RequestHandler, serve_until_revoked};
use crate::limits::MAX_OPEN_MEMBER_REQUESTS;
use crate::requests::PeerHandler;

/// Serves analysts and the steward on this runtime, and passes owners to their shards.
pub async fn accept_connections(mut listener: Listener<Peer>, backend: Arc<Backend>) {
    let mut connections = JoinSet::new();
    loop {
        let (connection, peer) = tokio::select! {
            accepted = listener.accept() => accepted,
            Some(_) = connections.join_next() => continue,
        };
        let principal = peer.principal;
        let handler = Arc::new(PeerHandler::new(backend.clone(), peer));
        if let Principal::Owner(owner) = principal {
            backend.owners.add_connection(owner, connection, handler);
        } else {
            let service = MemberService { handler: handler.clone() };
            connections.spawn(serve_until_revoked(connection, service, handler));
        }
    }
}

/// Serves a connection of an analyst or of the steward.
struct MemberService {
    handler: Arc<PeerHandler>,
}

impl Service for MemberService {
    const MAX_OPEN_REQUESTS: usize = MAX_OPEN_MEMBER_REQUESTS;

    type Future = RequestFuture;

    fn handle_request(&mut self, request: Request, responder: Responder) -> Self::Future {
        self.handler.start_request(request, responder)
    }
}
