//! The PostgreSQL wire protocol, version 3.0. `pgwire` encodes and decodes its messages.

mod catalog;
mod command;
mod connection;
mod copy;
mod error;
mod extended;
mod group;
mod parameters;
mod results;
mod select;
mod settings;
mod show;
mod startup;
mod transaction;
mod transport;
mod types;

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use tokio::net::TcpStream;
use tokio::sync::broadcast;
use tokio::time::timeout;

use self::catalog::CatalogWorkers;
use self::connection::Connection;
use self::error::{PostgresError, SqlState, report_cancel};
use self::transport::Transport;
use crate::Backend;

/// The time in which a new connection must authenticate.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(10);
/// The time in which a client must read the last messages of a closing connection.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The most cancel requests that running queries have not yet compared with their own key.
const MAX_PENDING_CANCELLATIONS: usize = 256;

/// The process id and the secret key by which a client cancels its connection's query.
type CancelKey = (i32, i32);

pub(crate) struct PostgresServer {
    backend: Backend,
    cancellations: broadcast::Sender<CancelKey>,
    catalog_workers: CatalogWorkers,
}

impl PostgresServer {
    pub fn new(backend: Backend) -> Self {
        Self {
            backend,
            cancellations: broadcast::Sender::new(MAX_PENDING_CANCELLATIONS),
            catalog_workers: CatalogWorkers::default(),
        }
    }

    pub async fn serve_connection(self: Arc<Self>, stream: TcpStream) {
        let mut transport = Transport::new(stream);
        if let Err(error) = self.run_connection(&mut transport).await {
            tracing::debug!("closing a PostgreSQL connection: {}", error.message);
            transport.queue_message(error.into_message("FATAL"));
        }
        drop(timeout(CLOSE_TIMEOUT, transport.flush()).await);
    }

    /// Returns the error for the first cancel request with `key` that follows this call.
    fn wait_for_cancel(&self, key: CancelKey) -> impl Future<Output = PostgresError> + use<> {
        let mut cancellations = self.cancellations.subscribe();
        async move {
            while cancellations.recv().await != Ok(key) {}
            report_cancel()
        }
    }

    async fn run_connection(&self, transport: &mut Transport) -> Result<(), PostgresError> {
        let login = timeout(STARTUP_TIMEOUT, self.authenticate_client(transport)).await;
        match login.unwrap_or(Ok(None))? {
            Some(login) => Connection::new(self, transport, login).serve_messages().await,
            None => Ok(()),
        }
    }
}

/// Returns the reply to a connection that the proxy has no capacity for.
pub(crate) fn encode_overload(message: &str) -> Vec<u8> {
    let mut bytes = BytesMut::new();
    let error = PostgresError::new(SqlState::TooManyConnections, message);
    error.into_message("FATAL").encode(&mut bytes).expect("the message is short");
    bytes.into()
}
