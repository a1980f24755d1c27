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
use vfq_store::{LoadStart, RowStore};

use super::released::ClientVersion;
use super::{
    Connection, MAX_FRAME_BYTES, MAX_LISTED_LOADS, Request, SOCKET_FILE_NAME, SocketPath,
    frame_stream,
};
use crate::context::Context;
use crate::coordinators::sleep_before_retry;
use crate::error::OwnerError;
use crate::handle::{announce_attribute, get_status};
use crate::load::{Load, discard_loads, mark_replacement, wait_until_published};
use crate::workers::Queue;

/// Further clients wait in the socket's backlog.
const MAX_CLIENTS: usize = 256;
/// A silent client is disconnected after this time, so that its load cannot block all others.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// The most rows in one response.
const MAX_READ_ROWS: u64 = 1 << 18;
/// An upper bound on the encoding of one value: a text with its dictionary index.
const MAX_VALUE_BYTES: usize = 80;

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
        let result = match decode_request(&frame) {
            Ok((version, network_timeout, request)) => tokio::select! {
                result = handle_request(&context, &mut load, version, request) => result,
                error = send_heartbeats(&context, &mut connection, network_timeout) => Err(error),
            },
            Err(error) => Err(error),
        };
        let response = result.unwrap_or_else(|error| encode(&Err::<(), _>(error)));
        if connection.send(Bytes::from(response)).await.is_err() {
            break;
        }
    }
    if let Some(load) = load {
        load.abort().await.ok();
    }
}

/// Returns when the client leaves, or when the owner has been idle for `network_timeout`. Time in
/// which it stores rows or builds views does not count, since that grows with the data.
async fn send_heartbeats(
    context: &Context,
    connection: &mut Connection,
    network_timeout: Duration,
) -> OwnerError {
    let mut idle_time = Duration::ZERO;
    while idle_time < network_timeout {
        if timeout(HEARTBEAT_INTERVAL, connection.next()).await.is_ok()
            || connection.send(Bytes::new()).await.is_err()
        {
            return OwnerError::LoadInterrupted;
        }
        if !context.is_busy() {
            idle_time += HEARTBEAT_INTERVAL;
        }
    }
    let status = get_status(context);
    let link_error = status.coordinators.into_iter().find_map(|coordinator| coordinator.error);
    OwnerError::Timeout { timeout: network_timeout, cause: status.last_error.or(link_error) }
}

pub(super) fn decode_request(
    frame: &[u8],
) -> Result<(ClientVersion, Duration, Request), OwnerError> {
    let (&version, request) = frame.split_first().unwrap_or((&0, frame));
    let version = ClientVersion::from_byte(version)?;
    let (network_timeout, request) =
        decode(request).map_err(|error| OwnerError::InvalidInput(error.to_string()))?;
    Ok((version, network_timeout, request))
}

async fn handle_request(
    context: &Arc<Context>,
    load: &mut Option<Load>,
    version: ClientVersion,
    request: Request,
) -> Result<Vec<u8>, OwnerError> {
    let result = version.check_request(&request, context.progress.borrow().row_loss.as_ref());
    // The watcher of an earlier release only refers to the status, and waits indefinitely.
    result.inspect_err(|_| {
        context.report_error("refused an earlier release of vfq; restart any vfq owner watch");
    })?;
    Ok(match request {
        Request::GetStatus => version.encode_status(&get_status(context)),
        Request::Announce(attribute) => {
            encode_success(announce_attribute(context, attribute).await?)
        }
        Request::BeginLoad { id, name } => {
            *load = None;
            match Load::begin(context, id, name, version != ClientVersion::Current).await? {
                LoadStart::New(new_load) => {
                    encode_success(LoadStart::<_>::New(load.insert(new_load).get_attributes()))
                }
                LoadStart::Duplicate(earlier) => version.encode_duplicate(earlier),
            }
        }
        Request::AppendRows { batch, fingerprints } => {
            let current_load = load.take().ok_or(OwnerError::LoadInterrupted)?;
            *load = Some(current_load.append_rows(batch, fingerprints).await?);
            encode_success(())
        }
        Request::CommitLoad { summary } => {
            encode_success(load.take().ok_or(OwnerError::LoadInterrupted)?.commit(summary).await?)
        }
        Request::WaitUntilPublished(stored) => {
            version.encode_publication(wait_until_published(context, stored).await?)
        }
        Request::ListLoads { first_row } => {
            let job = context.run_job(Queue::Disk, move |context| {
                Ok(context.access_rows(|store| store.list_loads(first_row, MAX_LISTED_LOADS))?)
            });
            let loads = job.await?.into_iter().map(|load| version.convert_load(load));
            encode_success(Vec::from_iter(loads))
        }
        Request::ListEmptyLoads { first_index } => {
            let list_page = move |store: &mut RowStore| {
                let loads = store.get_empty_loads().iter().skip(first_index);
                Ok(encode_success(Vec::from_iter(loads.take(MAX_LISTED_LOADS))))
            };
            context.run_job(Queue::Disk, move |context| context.access_rows(list_page)).await?
        }
        Request::DiscardLoads { first_row } => {
            *load = None;
            encode_success(discard_loads(context, first_row).await?)
        }
        Request::MarkReplacement { content_id } => {
            *load = None;
            encode_success(mark_replacement(context, content_id).await?)
        }
        Request::DescribeLoads { row_indexes } => {
            let job = context.run_job(Queue::Disk, move |context| {
                let loads = (row_indexes.into_iter().take(MAX_LISTED_LOADS))
                    .map(|row_index| context.access_rows(|store| store.describe_load(row_index)));
                Ok(loads.collect::<Result<Vec<_>, _>>()?)
            });
            let loads = job.await?.into_iter().map(|load| Some(version.convert_load(load?)));
            encode_success(Vec::from_iter(loads))
        }
        Request::ReadRows { rows, attributes } => {
            let fitting_count = MAX_FRAME_BYTES / MAX_VALUE_BYTES / (attributes.len() + 1);
            let max_row_count = (fitting_count as u64).clamp(1, MAX_READ_ROWS);
            let rows = rows.start..rows.end.min(rows.start.saturating_add(max_row_count));
            let job = context.run_job(Queue::Foreground, move |context| {
                let stored_rows = context.access_rows(|store| store.select_rows(rows.clone()));
                Ok(encode_success(stored_rows.read_fingerprinted_rows(rows, &attributes)?))
            });
            job.await?
        }
    })
}

pub(super) fn encode_success(value: impl Serialize) -> Vec<u8> {
    encode(&Ok::<_, OwnerError>(value))
}
