//! A command's side of the control socket.

use std::io::ErrorKind;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::time::{Instant, sleep, timeout};
use vfq_core::encoding::{decode, encode};
use vfq_core::schema::Attribute;
use vfq_files::FileError;
use vfq_store::{
    CommitRequest, Declaration, DiscardedLoads, LoadBatch, LoadOutcome, LoadSummary, StoredLoad,
    UndoOutcome,
};

use super::server::serve_client;
use super::{Connection, PROTOCOL_VERSION, Request, SocketPath, frame_stream};
use crate::config::{OwnerConfig, OwnerOptions};
use crate::error::OwnerError;
use crate::handle::{OwnerHandle, start_owner};
use crate::load::LoadSchema;
use crate::status::{FileReport, Publication, Status};

/// The interval between attempts to reach a data directory that is locked but has no socket.
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The longest wait for another command to finish with a data directory.
const LOCK_TIMEOUT: Duration = Duration::from_secs(600);
/// The time without a heartbeat after which the owner's process is considered paused.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(30);

/// A connection to an owner.
pub struct ControlClient {
    connection: Connection,
    network_timeout: Duration,
    /// The owner that was started for this connection.
    temporary_owner: Option<OwnerHandle>,
}

/// A [`LoadBatch`] as it is sent. Several threads can encode batches for one connection.
pub struct EncodedBatch {
    /// The number of its records.
    pub record_count: u64,
    bytes: Bytes,
}

impl EncodedBatch {
    /// Encodes `batch`.
    pub fn new(batch: &LoadBatch) -> Self {
        Self { record_count: batch.rows.row_count as u64, bytes: encode(batch).into() }
    }
}

impl ControlClient {
    /// Connects to the owner that runs on `data_directory`, or returns `None` if there is none.
    ///
    /// A request fails once the owner has waited `network_timeout` for the network on its behalf.
    pub async fn connect(
        data_directory: &Path,
        network_timeout: Duration,
    ) -> Result<Option<Self>, OwnerError> {
        let connect_socket = async {
            let socket_path = SocketPath::new(data_directory)?;
            UnixStream::connect(&socket_path.path).await.map(frame_stream)
        };
        match connect_socket.await {
            Ok(connection) => Ok(Some(Self { connection, network_timeout, temporary_owner: None })),
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::NotFound | ErrorKind::ConnectionRefused | ErrorKind::ConnectionReset
                ) =>
            {
                Ok(None)
            }
            Err(error) => Err(FileError::with_path(data_directory)(error).into()),
        }
    }

    /// Connects to the running owner, or else runs one in this process until [`Self::close`].
    /// Waits while an owner is starting, or while another command runs one.
    pub async fn connect_or_start(
        config: &OwnerConfig,
        network_timeout: Duration,
    ) -> Result<Self, OwnerError> {
        let deadline = Instant::now() + LOCK_TIMEOUT;
        let owner = loop {
            if let Some(client) = Self::connect(&config.data_directory, network_timeout).await? {
                return Ok(client);
            }
            let options = OwnerOptions { control_socket: false, ..OwnerOptions::default() };
            match start_owner(config.clone(), options).await {
                Err(OwnerError::DirectoryInUse(_)) if Instant::now() < deadline => {
                    sleep(LOCK_POLL_INTERVAL).await
                }
                result => break result?,
            }
        };
        // The command then ends as it does when a running owner restarts for a new epoch.
        let context = owner.context.clone();
        owner.context.spawn_task(async move {
            context.coordinators.abandonment.cancelled().await;
            context.cancellation.cancel();
        });
        let (client_stream, server_stream) =
            UnixStream::pair().map_err(|error| OwnerError::Io(error.to_string()))?;
        owner.context.spawn_task(serve_client(owner.context.clone(), server_stream));
        Ok(Self {
            connection: frame_stream(client_stream),
            network_timeout,
            temporary_owner: Some(owner),
        })
    }

    /// Returns the owner's status.
    pub async fn get_status(&mut self) -> Result<Status, OwnerError> {
        self.send_request(Request::GetStatus).await
    }

    /// See [`OwnerHandle::drop_pin`].
    pub async fn drop_pin(&mut self, name: String) -> Result<(), OwnerError> {
        self.send_request(Request::DropPin(name)).await
    }

    /// See [`OwnerHandle::announce_attribute`]. Returns the number of live rows that predate the
    /// attribute, instead of its id.
    pub async fn announce_attribute(
        &mut self,
        attribute: Attribute,
    ) -> Result<(u64, Publication), OwnerError> {
        self.send_request(Request::Announce(attribute)).await
    }

    /// Begins a load, and abandons any earlier one of this connection. Other loads may be stored
    /// until its commit.
    pub async fn begin_load(&mut self, declaration: Declaration) -> Result<LoadSchema, OwnerError> {
        self.send_request(Request::BeginLoad(declaration)).await
    }

    /// Adds `batch` to the load. An error, which may concern an earlier batch, aborts the load.
    pub async fn append_rows(&mut self, batch: LoadBatch) -> Result<(), OwnerError> {
        self.append_encoded_rows(EncodedBatch::new(&batch)).await
    }

    /// See [`Self::append_rows`].
    pub async fn append_encoded_rows(&mut self, batch: EncodedBatch) -> Result<(), OwnerError> {
        let EncodedBatch { record_count, bytes } = batch;
        self.send_request(Request::AppendRows { record_count, batch: bytes }).await
    }

    /// Ends the load. If it is stored, the owner publishes it whether or not this client waits.
    pub async fn commit_load(&mut self, request: CommitRequest) -> Result<LoadOutcome, OwnerError> {
        self.send_request(Request::CommitLoad(request)).await
    }

    /// Returns the loads before the first missing one.
    pub async fn list_loads(&mut self) -> Result<Vec<LoadSummary>, OwnerError> {
        let mut loads = Vec::new();
        loop {
            let page: Vec<LoadSummary> =
                self.send_request(Request::ListLoads { first_index: loads.len() }).await?;
            if page.is_empty() {
                return Ok(loads);
            }
            loads.extend(page);
        }
    }

    /// Reverts the load with `number`, and if `cascades` the later loads that may depend on it.
    pub async fn undo_load(
        &mut self,
        number: u64,
        cascades: bool,
    ) -> Result<UndoOutcome, OwnerError> {
        self.send_request(Request::UndoLoad { number, cascades }).await
    }

    /// Retracts all rows and forgets all loads, provided that `expected_row_count` rows are live.
    pub async fn clear_rows(&mut self, expected_row_count: u64) -> Result<UndoOutcome, OwnerError> {
        self.send_request(Request::ClearRows { expected_row_count }).await
    }

    /// Moves the loads with `numbers`, which must be appends without a key, to `source`.
    pub async fn assign_loads(
        &mut self,
        numbers: Vec<u64>,
        source: String,
    ) -> Result<StoredLoad, OwnerError> {
        self.send_request(Request::AssignLoads { numbers, source }).await
    }

    /// While rows are missing, discards the unconfirmed load at `first_row`, and the replacements
    /// between it and the first missing row.
    pub async fn discard_loads(&mut self, first_row: u64) -> Result<DiscardedLoads, OwnerError> {
        self.send_request(Request::DiscardLoads { first_row }).await
    }

    /// After a reset, lets the owner publish rows that may include some that were removed.
    pub async fn accept_backup(&mut self) -> Result<(), OwnerError> {
        self.send_request(Request::AcceptBackup).await
    }

    /// Replaces what the status says about the report's directory, until the owner stops.
    pub async fn report_files(&mut self, report: FileReport) -> Result<(), OwnerError> {
        self.send_request(Request::ReportFiles(report)).await
    }

    /// Returns once a checkpoint includes a root that covers `load`.
    pub async fn wait_until_published(
        &mut self,
        load: StoredLoad,
    ) -> Result<Publication, OwnerError> {
        self.send_request(Request::WaitUntilPublished(load)).await
    }

    /// Waits until the owner has aborted any unfinished load, and stops a temporary owner.
    pub async fn close(mut self) {
        if self.connection.get_mut().shutdown().await.is_ok() {
            self.receive_response().await.ok();
        }
        if let Some(owner) = self.temporary_owner {
            owner.shutdown().await;
        }
    }

    async fn send_request<T: DeserializeOwned>(
        &mut self,
        request: Request,
    ) -> Result<T, OwnerError> {
        let frame = Bytes::from(encode(&(PROTOCOL_VERSION, self.network_timeout, request)));
        match timeout(HEARTBEAT_TIMEOUT, self.connection.send(frame)).await {
            Ok(Ok(())) => {}
            Ok(Err(error)) if error.kind() == ErrorKind::InvalidInput => {
                return Err(OwnerError::InvalidInput(error.to_string()));
            }
            _ => return Err(OwnerError::Stopped),
        }
        decode(&self.receive_response().await?).map_err(|error| {
            OwnerError::Io(format!(
                "invalid response from the owner, which may be another release: {error}"
            ))
        })?
    }

    async fn receive_response(&mut self) -> Result<Bytes, OwnerError> {
        while let Ok(Some(Ok(frame))) = timeout(HEARTBEAT_TIMEOUT, self.connection.next()).await {
            if !frame.is_empty() {
                return Ok(frame.freeze());
            }
        }
        Err(OwnerError::Stopped)
    }
}
