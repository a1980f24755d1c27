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
use vfq_core::ids::AttributeId;
use vfq_files::FileError;
use vfq_store::{RowLoss, RowStore};

use super::{
    Connection, MAX_LISTED_LOADS, PROTOCOL_VERSION, Request, SOCKET_FILE_NAME, SocketPath,
    frame_stream,
};
use crate::context::{Context, Progress};
use crate::coordinators::sleep_before_retry;
use crate::error::OwnerError;
use crate::handle::{announce_attribute, get_status};
use crate::load::{
    LoadStream, assign_loads, change_store, clear_rows, undo_load, wait_until_published,
};
use crate::pins::drop_pin;
use crate::workers::Queue;

/// Further clients wait in the socket's backlog.
const MAX_CLIENTS: usize = 256;
/// A silent client without a load is disconnected after this time.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Below the 90 s after which systemd kills a service that it has stopped.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
/// The time in which the listener accepts the clients that have already connected.
const BACKLOG_DELAY: Duration = Duration::from_millis(100);
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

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
                    let client =
                        context.control_clients.track_future(serve_client(context.clone(), stream));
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

/// Admits no more clients, and gives the open connections up to [`DRAIN_TIMEOUT`] to finish. Without
/// the socket, a new command waits for the lock of the data directory.
pub async fn drain_clients(context: &Context) {
    let _ = fs::remove_file(context.config.data_directory.join(SOCKET_FILE_NAME));
    tokio::time::sleep(BACKLOG_DELAY).await;
    context.control_clients.close();
    let _ = timeout(DRAIN_TIMEOUT, context.control_clients.wait()).await;
}

/// Answers requests until the client closes its side of `stream`.
pub(super) async fn serve_client(context: Arc<Context>, stream: UnixStream) {
    let mut connection = frame_stream(stream);
    let mut load = None;
    loop {
        // The input of a load can be a pipe that is silent for hours.
        let idle_timeout = if load.is_some() { Duration::MAX } else { IDLE_TIMEOUT };
        let Ok(Some(Ok(frame))) = timeout(idle_timeout, connection.next()).await else { break };
        let result = match decode_request(&frame) {
            Ok((network_timeout, request)) => tokio::select! {
                result = handle_request(&context, &mut load, request) => result,
                error = send_heartbeats(&context, &mut connection, network_timeout) => Err(error),
            },
            Err(error) => Err(error),
        };
        let response = result.unwrap_or_else(|error| encode(&Err::<(), _>(error)));
        if connection.send(Bytes::from(response)).await.is_err() {
            break;
        }
    }
}

/// Returns when the client leaves, or when the owner has been idle for `network_timeout`. Time in
/// which it stores or indexes rows does not count, since that grows with the data.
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

pub(super) fn decode_request(frame: &[u8]) -> Result<(Duration, Request), OwnerError> {
    let Some((&PROTOCOL_VERSION, request)) = frame.split_first() else {
        let reason = "the running owner and this command are different releases of vfq; restart \
                      the owner and any vfq owner watch with the current program";
        return Err(OwnerError::InvalidInput(reason.into()));
    };
    decode(request).map_err(|error| OwnerError::InvalidInput(error.to_string()))
}

async fn handle_request(
    context: &Arc<Context>,
    load: &mut Option<LoadStream>,
    request: Request,
) -> Result<Vec<u8>, OwnerError> {
    Ok(match request {
        Request::DropPin(name) => encode_success(drop_pin(context, &name).await?),
        Request::GetStatus => encode_success(get_status(context)),
        Request::Announce(attribute) => {
            let (id, publication) = announce_attribute(context, attribute).await?;
            encode_success((count_rows_before_attribute(context, id).await?, publication))
        }
        Request::BeginLoad(declaration) => {
            *load = None;
            let (stream, schema) = LoadStream::begin(context, declaration).await?;
            *load = Some(stream);
            encode_success(schema)
        }
        Request::AppendRows { record_count, batch } => {
            let stream = load.take().ok_or(OwnerError::LoadInterrupted)?;
            *load = Some(stream.append_batch(record_count, batch).await?);
            encode_success(())
        }
        Request::CommitLoad(request) => {
            encode_success(load.take().ok_or(OwnerError::LoadInterrupted)?.commit(request).await?)
        }
        Request::WaitUntilPublished(stored) => {
            encode_success(wait_until_published(context, stored).await?)
        }
        Request::ListLoads { first_index } => {
            let job = context.run_job(Queue::Disk, move |context| {
                Ok(context.access_rows(|store| store.list_loads(first_index, MAX_LISTED_LOADS)))
            });
            encode_success(job.await?)
        }
        Request::UndoLoad { number, cascades } => {
            encode_success(undo_load(context, number, cascades).await?)
        }
        Request::ClearRows { expected_row_count } => {
            encode_success(clear_rows(context, expected_row_count).await?)
        }
        Request::AssignLoads { numbers, source } => {
            encode_success(assign_loads(context, numbers, source).await?)
        }
        Request::DiscardLoads { first_row } => encode_success(
            change_store(context, move |store| store.discard_replacements(first_row)).await?,
        ),
        Request::AcceptBackup => {
            let is_reloading = |progress: &Progress| {
                progress.publication.as_ref().is_some_and(|known| known.root().is_reloading())
            };
            let progress = context.progress.subscribe();
            let accept_rows = move |store: &mut RowStore| {
                if !is_reloading(&progress.borrow()) {
                    return store.accept_backup();
                }
                store.accept_incomplete_reload();
                Ok(())
            };
            change_store(context, accept_rows).await?;
            let is_accepted = |progress: &Progress| {
                progress.row_loss != Some(RowLoss::Outdated) && !is_reloading(progress)
            };
            encode_success(
                context.wait_for_progress(|progress| is_accepted(progress).then_some(())).await?,
            )
        }
        Request::ReportFiles(report) => {
            context.progress.send_if_modified(|progress| {
                progress.file_reports.insert(report.directory.clone(), report);
                false
            });
            encode_success(())
        }
    })
}

/// Returns the number of live rows that were stored before the attribute `id` was announced.
async fn count_rows_before_attribute(
    context: &Arc<Context>,
    id: AttributeId,
) -> Result<u64, OwnerError> {
    let state = context.coordinators.watch_state().borrow().clone();
    let attributes = state.iter().flat_map(|state| state.record().attributes.iter());
    let first_row =
        attributes.rev().find(|held| held.attribute == id).map_or(0, |held| held.first_row_index);
    let job = context.run_job(Queue::Disk, move |context| {
        let rows = context.access_rows(|store| store.create_snapshot());
        let retracted_rows = rows.list_retractions(0..u64::MAX).into_iter();
        Ok(first_row - retracted_rows.filter(|&row| row < first_row).count() as u64)
    });
    job.await
}

fn encode_success(value: impl Serialize) -> Vec<u8> {
    encode(&Ok::<_, OwnerError>(value))
}
