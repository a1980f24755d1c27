//! Serves one connection until it closes or its key is revoked.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use vfq_net::{Connection, Responder, Service, serve_connection};
use vfq_protocol::{Request, RequestError, Response};

const REVOCATION_CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub type RequestFuture = BoxFuture<'static, Result<Response, RequestError>>;

/// Handles the requests of one connection.
pub trait RequestHandler: Send + Sync {
    /// Returns whether the peer's key still has the role with which it was admitted.
    fn is_enrolled(&self) -> bool;

    fn start_request(&self, request: Request, responder: Responder) -> RequestFuture;

    /// Records that bytes of an owner have arrived, even if they are only a ping.
    fn record_activity(&self, is_frame_partial: bool);
}

/// Runs `service` on `connection` while the peer of `handler` stays enrolled.
pub async fn serve_until_revoked(
    connection: Connection,
    service: impl Service,
    handler: Arc<dyn RequestHandler>,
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
