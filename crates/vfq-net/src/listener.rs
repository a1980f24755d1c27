//! The accepting side: concurrent handshakes in bounded memory, then authorization by key.

use std::collections::VecDeque;
use std::io;
use std::net::ToSocketAddrs;
use std::sync::Arc;
use std::time::Duration;

use socket2::SockRef;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;
use vfq_core::keys::{PublicKey, SecretKey};

use crate::connection::{ADMITTED, ConnectError, Connection, Refusal};
use crate::memory::MemoryLedger;
use crate::socket::Socket;
use crate::tls::{build_server_config, get_peer_key};
use vfq_protocol::limits::{
    HANDSHAKE_EVICTION_AGE, HANDSHAKE_TIMEOUT, LISTEN_BACKLOG, MAX_CONCURRENT_HANDSHAKES,
};

/// The delay after a failed `accept`, which usually means that no file descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

type Authorizer<T> = dyn Fn(&PublicKey) -> Result<T, Refusal> + Send + Sync;

/// Accepts connections from the keys that a callback admits. `T` is that callback's result.
pub struct Listener<T> {
    socket: TcpListener,
    acceptor: TlsAcceptor,
    authorize: Arc<Authorizer<T>>,
    memory: MemoryLedger,
    handshakes: JoinSet<Result<(Connection, T), ConnectError>>,
    /// The start time of each task in `handshakes`, oldest first.
    start_times: VecDeque<(Instant, AbortHandle)>,
}

impl<T: Send + 'static> Listener<T> {
    /// Listens on `address`. See [`new`](Self::new).
    pub fn bind(
        address: impl ToSocketAddrs,
        key: &SecretKey,
        authorize: impl Fn(&PublicKey) -> Result<T, Refusal> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        Self::new(std::net::TcpListener::bind(address)?, key, authorize)
    }

    /// Serves as `key` on a bound `socket`. `authorize` sees only keys whose possession the peer
    /// has proved. Must be called within a runtime.
    pub fn new(
        socket: std::net::TcpListener,
        key: &SecretKey,
        authorize: impl Fn(&PublicKey) -> Result<T, Refusal> + Send + Sync + 'static,
    ) -> io::Result<Self> {
        #[cfg(feature = "simulation")]
        crate::task_panics::abort_on_task_panic();
        SockRef::from(&socket).listen(LISTEN_BACKLOG)?;
        socket.set_nonblocking(true)?;
        Ok(Self {
            socket: TcpListener::from_std(socket)?,
            acceptor: build_server_config(key).into(),
            authorize: Arc::new(authorize),
            memory: MemoryLedger::default(),
            handshakes: JoinSet::new(),
            start_times: VecDeque::new(),
        })
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> io::Result<std::net::SocketAddr> {
        self.socket.local_addr()
    }

    /// Returns the next admitted connection. Cancel safe.
    ///
    /// At [`MAX_CONCURRENT_HANDSHAKES`], new sockets wait in the kernel's backlog, and handshakes
    /// older than [`HANDSHAKE_EVICTION_AGE`] are closed, so idle sockets cannot hold every slot.
    pub async fn accept(&mut self) -> (Connection, T) {
        loop {
            let is_full = self.start_times.len() >= MAX_CONCURRENT_HANDSHAKES;
            let oldest_start = self.start_times.front().map_or_else(Instant::now, |entry| entry.0);
            tokio::select! {
                biased;
                Some(joined) = self.handshakes.join_next_with_id() => {
                    let Ok((id, result)) = joined else { continue };
                    self.start_times.retain(|(_, task)| task.id() != id);
                    match result {
                        Ok(admitted) => return admitted,
                        Err(error) => tracing::debug!(%error, "handshake failed"),
                    }
                }
                accepted = self.socket.accept(), if !is_full => match accepted {
                    Ok((stream, _)) => self.start_handshake(stream),
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection");
                        sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
                () = sleep_until(oldest_start + HANDSHAKE_EVICTION_AGE), if is_full => {
                    self.start_times.pop_front().expect("the queue is full").1.abort();
                }
            }
        }
    }

    fn start_handshake(&mut self, stream: TcpStream) {
        let handshake = run_handshake(
            stream,
            self.acceptor.clone(),
            self.authorize.clone(),
            self.memory.clone(),
        );
        let task = self
            .handshakes
            .spawn(async { timeout(HANDSHAKE_TIMEOUT, handshake).await.map_err(io::Error::from)? });
        self.start_times.push_back((Instant::now(), task));
    }
}

async fn run_handshake<T>(
    stream: TcpStream,
    acceptor: TlsAcceptor,
    authorize: Arc<Authorizer<T>>,
    memory: MemoryLedger,
) -> Result<(Connection, T), ConnectError> {
    let mut stream = acceptor.accept(Socket::new(stream)?).await?;
    let peer_key = get_peer_key(stream.get_ref().1)?;
    let decision = authorize(&peer_key);
    let code = decision.as_ref().map_or_else(|&refusal| refusal as u8, |_| ADMITTED);
    stream.write_u8(code).await?;
    stream.flush().await?;
    Ok((Connection { stream: Box::new(stream.into()), peer_key, memory }, decision?))
}
