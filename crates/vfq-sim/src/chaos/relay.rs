//! A TCP relay on the loopback interface that can hold back the traffic in either direction.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

const BUFFER_SIZE_BYTES: usize = 64 << 10;

/// What a relay does with traffic. Blocked bytes arrive later, as they do when a partition heals.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum RelayMode {
    Open,
    Blocked,
    /// Forwards only what the dialing side sends.
    RepliesBlocked,
    /// Closes every connection, and discards the bytes that were blocked.
    Closed,
}

pub(super) struct Relay {
    pub address: SocketAddr,
    mode: watch::Sender<RelayMode>,
    _acceptor: AbortOnDropHandle<()>,
}

impl Relay {
    /// Forwards connections from a free port to `target`.
    pub async fn start(target: String) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let address = listener.local_addr()?;
        let (mode, mode_receiver) = watch::channel(RelayMode::Open);
        let acceptor = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            while let Ok((client, _)) = listener.accept().await {
                connections.spawn(relay_connection(client, target.clone(), mode_receiver.clone()));
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(Self { address, mode, _acceptor: AbortOnDropHandle::new(acceptor) })
    }

    pub fn set_mode(&self, mode: RelayMode) {
        self.mode.send_replace(mode);
    }
}

async fn relay_connection(
    mut client: TcpStream,
    target: String,
    mode: watch::Receiver<RelayMode>,
) -> io::Result<()> {
    let request_modes = [RelayMode::Open, RelayMode::RepliesBlocked];
    let forward_both_directions = async {
        wait_for_mode(&mode, &request_modes).await?;
        let mut server = TcpStream::connect(target).await?;
        client.set_nodelay(true)?;
        server.set_nodelay(true)?;
        let ((client_reader, client_writer), (server_reader, server_writer)) =
            (client.split(), server.split());
        tokio::try_join!(
            forward_bytes(client_reader, server_writer, &mode, &request_modes),
            forward_bytes(server_reader, client_writer, &mode, &[RelayMode::Open]),
        )
    };
    tokio::select! {
        result = forward_both_directions => result.map(drop),
        result = wait_for_mode(&mode, &[RelayMode::Closed]) => result,
    }
}

/// Copies bytes, and then the end of the stream, whenever the relay is in one of `open_modes`.
async fn forward_bytes(
    mut reader: ReadHalf<'_>,
    mut writer: WriteHalf<'_>,
    mode: &watch::Receiver<RelayMode>,
    open_modes: &[RelayMode],
) -> io::Result<()> {
    let mut buffer = vec![0; BUFFER_SIZE_BYTES];
    loop {
        let read_result = reader.read(&mut buffer).await;
        wait_for_mode(mode, open_modes).await?;
        match read_result? {
            0 => return writer.shutdown().await,
            byte_count => writer.write_all(&buffer[..byte_count]).await?,
        }
    }
}

async fn wait_for_mode(
    mode: &watch::Receiver<RelayMode>,
    expected: &[RelayMode],
) -> io::Result<()> {
    mode.clone().wait_for(|mode| expected.contains(mode)).await.map(drop).map_err(io::Error::other)
}
