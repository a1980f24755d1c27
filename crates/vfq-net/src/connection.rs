//! Authenticated connections, and the dialing side of their handshake.
//!
//! After the TLS handshake the listener sends one byte: [`ADMITTED`] or a [`Refusal`].

use std::io;
use std::time::Duration;

use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio::net::lookup_host;
use tokio::time::timeout;
use tokio_rustls::{TlsConnector, TlsStream};
use vfq_core::keys::{PublicKey, SecretKey};

use crate::frame::{FrameReader, FrameWriter};
use crate::memory::MemoryLedger;
#[cfg(feature = "simulation")]
use crate::shape::LinkShape;
use crate::socket::{Socket, open_stream};
use crate::tls::{build_client_config, get_peer_key};
use vfq_protocol::limits::HANDSHAKE_TIMEOUT;

pub(crate) const ADMITTED: u8 = 0;

/// Where a server listens, and the key that it must prove.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    /// `host:port`, resolved at each connection attempt.
    pub address: String,
    /// The server's key.
    pub public_key: PublicKey,
}

/// The reason that a listener does not admit an authenticated key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[repr(u8)]
pub enum Refusal {
    /// The key is unknown, revoked or has a role that this server does not serve.
    #[error("the key is not enrolled")]
    NotEnrolled = 1,
    /// The server does not have the registry's state yet.
    #[error("the server is not ready")]
    NotReady = 2,
    /// The key already has the maximum number of connections.
    #[error("the key has too many open connections")]
    TooManyConnections = 3,
}

/// The reason that a connection attempt failed.
#[derive(Debug, thiserror::Error)]
pub enum ConnectError {
    /// The server is unreachable, timed out or failed authentication.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The server authenticated itself and refused the dialer's key.
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// A connection whose peer has proved possession of [`peer_key`](Self::peer_key).
pub struct Connection {
    pub(crate) stream: Box<TlsStream<Socket>>,
    pub(crate) peer_key: PublicKey,
    /// Shared by the connections of one listener.
    pub(crate) memory: MemoryLedger,
}

impl Connection {
    /// Returns the authenticated key of the peer.
    pub fn peer_key(&self) -> PublicKey {
        self.peer_key
    }

    /// Makes the calling runtime poll the socket, instead of the runtime that opened it.
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        self.stream.get_mut().0.move_to_current_runtime()
    }

    /// Splits the connection. The socket closes when both halves are dropped.
    pub fn into_split(self) -> (FrameReader, FrameWriter) {
        let (reader, writer) = tokio::io::split(*self.stream);
        (FrameReader::new(reader), FrameWriter::new(writer))
    }
}

/// Connects to `endpoint` and authenticates as `key`. Name resolution, the TCP handshake and the
/// TLS handshake each have their own timeout.
pub async fn connect(endpoint: &Endpoint, key: &SecretKey) -> Result<Connection, ConnectError> {
    connect_with_timeout(endpoint, key, HANDSHAKE_TIMEOUT).await
}

/// [`connect`], with `handshake_timeout` for the TLS handshake and admission.
pub async fn connect_with_timeout(
    endpoint: &Endpoint,
    key: &SecretKey,
    handshake_timeout: Duration,
) -> Result<Connection, ConnectError> {
    let server_keys = Some(vec![endpoint.public_key]);
    connect_to_any_key(
        &endpoint.address,
        server_keys,
        key,
        #[cfg(feature = "simulation")]
        None,
        handshake_timeout,
    )
    .await
}

/// Without `server_keys`, the server is not authenticated.
pub(crate) async fn connect_to_any_key(
    address: &str,
    server_keys: Option<Vec<PublicKey>>,
    key: &SecretKey,
    #[cfg(feature = "simulation")] shape: Option<LinkShape>,
    handshake_timeout: Duration,
) -> Result<Connection, ConnectError> {
    // Boxing keeps the handshakes' state out of the long-lived task that calls this function.
    let socket = Socket::new(Box::pin(open_stream(lookup_host(address))).await?)?;
    #[cfg(feature = "simulation")]
    let socket = socket.with_shape(shape)?;
    let handshake = Box::pin(run_handshake(socket, key, server_keys));
    timeout(handshake_timeout, handshake).await.map_err(io::Error::from)?
}

async fn run_handshake(
    socket: Socket,
    key: &SecretKey,
    server_keys: Option<Vec<PublicKey>>,
) -> Result<Connection, ConnectError> {
    let unused_name = ServerName::try_from("vfq").expect("the constant is a valid DNS name");
    let connector = TlsConnector::from(build_client_config(key, server_keys));
    let mut stream = connector.connect(unused_name, socket).await?;
    let code = stream.read_u8().await?;
    if code == ADMITTED {
        let peer_key = get_peer_key(stream.get_ref().1)?;
        let memory = MemoryLedger::default();
        return Ok(Connection { stream: Box::new(stream.into()), peer_key, memory });
    }
    let refusals = [Refusal::NotEnrolled, Refusal::NotReady, Refusal::TooManyConnections];
    Err(match refusals.into_iter().find(|&refusal| refusal as u8 == code) {
        Some(refusal) => refusal.into(),
        None => io::Error::other(format!("unknown admission code {code}")).into(),
    })
}
