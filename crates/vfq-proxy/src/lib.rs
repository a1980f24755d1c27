//! Serves one analyst's verified answers to PostgreSQL clients and to a web console.
//!
//! The proxy holds the analyst's key and one [`Session`], which verifies every answer. Its clients
//! verify nothing, so it belongs on their machine. `docs/proxy.md` describes the behavior.

mod blocking;
mod console;
mod listener;
mod postgres;
mod token;

use std::net::SocketAddr;
use std::sync::Arc;

use vfq_client::{QuerySettings, Session};

use crate::console::Console;
pub use crate::listener::ListenError;
use crate::listener::Listener;
use crate::postgres::PostgresServer;
pub use crate::token::Token;

/// What both protocols serve, and to whom.
#[derive(Clone)]
pub struct Backend {
    /// The session that answers and verifies.
    pub session: Session,
    /// The secret that a client must present.
    pub token: Token,
    /// The settings of a client that has changed none.
    pub default_settings: QuerySettings,
}

/// The two listening sockets.
pub struct Proxy {
    postgres: Listener,
    console: Listener,
}

impl Proxy {
    /// Listens on both addresses. Port 0 takes a free port.
    pub async fn bind(postgres: SocketAddr, console: SocketAddr) -> Result<Self, ListenError> {
        Ok(Self {
            postgres: Listener::bind(postgres).await?,
            console: Listener::bind(console).await?,
        })
    }

    /// Returns the address for PostgreSQL clients.
    pub fn postgres_address(&self) -> SocketAddr {
        self.postgres.address
    }

    /// Returns the address of the web console.
    pub fn console_address(&self) -> SocketAddr {
        self.console.address
    }

    /// Serves clients until the future is dropped, which closes their connections.
    pub async fn serve_clients(self, backend: Backend) {
        let server = Arc::new(PostgresServer::new(backend.clone()));
        let console = Arc::new(Console::new(backend));
        tokio::join!(
            self.postgres.accept_connections(postgres::encode_overload, |stream| {
                server.clone().serve_connection(stream)
            }),
            self.console.accept_connections(console::encode_overload, |stream| {
                console.clone().serve_connection(stream)
            }),
        );
    }
}
