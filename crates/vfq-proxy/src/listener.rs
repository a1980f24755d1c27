//! Accepts a bounded number of connections.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

/// The most open connections on one port.
const MAX_CONNECTIONS: usize = 128;
/// The delay after a failed `accept`, which is usually for lack of file descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A socket cannot be opened.
#[derive(Debug, thiserror::Error)]
#[error("cannot listen on {address}: {error}")]
pub struct ListenError {
    address: SocketAddr,
    error: io::Error,
}

pub(crate) struct Listener {
    socket: TcpListener,
    pub address: SocketAddr,
}

impl Listener {
    pub async fn bind(address: SocketAddr) -> Result<Self, ListenError> {
        let bound = TcpListener::bind(address).await;
        bound
            .and_then(|socket| Ok(Self { address: socket.local_addr()?, socket }))
            .map_err(|error| ListenError { address, error })
    }

    /// Runs `serve` for each connection. One past the limit gets the bytes of `encode_overload`.
    pub async fn accept_connections<F: Future<Output = ()> + Send + 'static>(
        self,
        encode_overload: fn(&str) -> Vec<u8>,
        serve: impl Fn(TcpStream) -> F,
    ) {
        let refusal =
            encode_overload(&format!("the proxy serves at most {MAX_CONNECTIONS} connections"));
        let mut connections = JoinSet::new();
        loop {
            let accepted = self.socket.accept().await;
            while connections.try_join_next().is_some() {}
            match accepted.and_then(|(stream, _)| stream.set_nodelay(true).map(|()| stream)) {
                Ok(stream) if connections.len() < MAX_CONNECTIONS => {
                    connections.spawn(serve(stream));
                }
                // The socket does not block, and its empty send buffer has room for the refusal.
                Ok(stream) => {
                    drop(stream.into_std().and_then(|mut stream| stream.write_all(&refusal)))
                }
                Err(error) => {
                    tracing::warn!(address = %self.address, "cannot accept a connection: {error}");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }
}
