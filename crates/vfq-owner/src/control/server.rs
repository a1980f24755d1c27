//! The owner's side of the control socket.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use serde::Serialize;
use tokio::net::{UnixListener, UnixSocket, UnixStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use vfq_core::encoding::{decode, encode};
use vfq_files::FileError;

use super::{PROTOCOL_VERSION, Request, SOCKET_FILE_NAME, SocketPath, frame_stream};
use crate::context::Context;
use crate::coordinators::sleep_before_retry;
use crate::error::OwnerError;
use crate::handle::{announce_attribute, get_status};
use crate::load::{Load, LoadStart, wait_until_published};

/// Further clients wait in the socket's backlog.
const MAX_CLIENTS: usize = 256;
/// A silent client is disconnected after this time, so that its load cannot block all others.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

/// The listening socket.
pub struct ControlListener(UnixListener);

impl ControlListener {
    /// Binds the socket. The caller holds the directory's lock, so an existing socket is stale.
    pub fn bind(data_directory: &Path) -> Result<Self, FileError> {
        let bind_socket = || -> io::Result<Self> {
            let socket_path = SocketPath::new(data_directory)?;
            if fs::exists(&socket_path.path)? {
                fs::remove_file(&socket_path.path)?;
            }
            let socket = UnixSocket::new_stream()?;
            socket.bind(&socket_path.path)?;
            // Nobody can connect before `listen`, so the socket is private even if the directory is not.
            fs::set_permissions(&socket_path.path, Permissions::from_mode(0o600))?;
            socket.listen(MAX_CLIENTS as u32).map(Self)
        };
        bind_socket().map_err(FileError::with_path(&data_directory.join(SOCKET_FILE_NAME)))
    }

    /// Serves clients until the owner stops.
    pub async fn accept_clients(self, context: Arc<Context>) {
        let permits = Arc::new(Semaphore::new(MAX_CLIENTS));
        while let Ok(permit) = permits.clone().acquire_owned().await {
            match self.0.accept().await {
                Ok((stream, _)) => {
                    let client = serve_client(context.clone(), stream);
                    context.spawn_task(async move {
                        client.await;
                        drop(permit);
                    });
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a control connection");
                    sleep_before_retry().await;
                }
            }
        }
    }
}

/// Answers requests until the client closes its side of `stream`.
pub(super) async fn serve_client(context: Arc<Context>, stream: UnixStream) {
    let mut connection = frame_stream(stream);
    let mut load = None;
    while let Ok(Some(Ok(frame))) = timeout(IDLE_TIMEOUT, connection.next()).await {
        let response = tokio::select! {
            result = handle_request(&context, &mut load, &frame) => {
                result.unwrap_or_else(|error| encode(&Err::<(), _>(error)))
            }
            _ = connection.next() => break,
        };
        if connection.send(Bytes::from(response)).await.is_err() {
            break;
        }
    }
    if let Some(load) = load {
        load.abort().await.ok();
    }
}

async fn handle_request(
    context: &Arc<Context>,
    load: &mut Option<Load>,
    frame: &[u8],
) -> Result<Vec<u8>, OwnerError> {
    let Some((&PROTOCOL_VERSION, request)) = frame.split_first() else {
        return Err(OwnerError::InvalidInput(format!(
            "the running owner expects control protocol version {PROTOCOL_VERSION}; use the same release of vfq for both"
        )));
    };
    Ok(match decode(request).map_err(|error| OwnerError::InvalidInput(error.to_string()))? {
        Request::GetStatus => encode_success(get_status(context)),
        Request::Announce(attribute) => {
            encode_success(announce_attribute(context, attribute).await?)
        }
        Request::BeginLoad { id, name } => {
            *load = None;
            encode_success(match Load::begin(context, id, name).await? {
                LoadStart::New(new_load) => LoadStart::New(load.insert(new_load).get_attributes()),
                LoadStart::Duplicate(stored) => LoadStart::Duplicate(stored),
            })
        }
        Request::AppendRows(batch) => {
            *load = Some(load.take().ok_or(OwnerError::LoadInterrupted)?.append_rows(batch).await?);
            encode_success(())
        }
        Request::CommitLoad => {
            encode_success(load.take().ok_or(OwnerError::LoadInterrupted)?.commit().await?)
        }
        Request::WaitUntilPublished(stored) => {
            encode_success(wait_until_published(context, stored).await?)
        }
    })
}

fn encode_success(value: impl Serialize) -> Vec<u8> {
    encode(&Ok::<_, OwnerError>(value))
}
