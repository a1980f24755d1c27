//! A command's side of the control socket.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::time::{Instant, sleep, timeout};
use vfq_core::encoding::{decode, encode};
use vfq_core::ids::AttributeId;
use vfq_core::schema::Attribute;
use vfq_files::FileError;
use vfq_rows::RowBatch;
use vfq_store::{DiscardedLoads, EmptyLoad, LoadDescription, LoadId, LoadStart, StoredLoad};

use super::server::serve_client;
use super::{Connection, MAX_LISTED_LOADS, PROTOCOL_VERSION, Request, SocketPath, frame_stream};
use crate::config::{OwnerConfig, OwnerOptions};
use crate::error::OwnerError;
use crate::handle::{OwnerHandle, start_owner};
use crate::status::{Publication, Status};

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

    /// See [`OwnerHandle::announce_attribute`].
    pub async fn announce_attribute(
        &mut self,
        attribute: Attribute,
    ) -> Result<(AttributeId, Publication), OwnerError> {
        self.send_request(Request::Announce(attribute)).await
    }

    /// Begins the load with the idempotency key `id`, after any load in progress. Returns the
    /// attributes that its rows may hold.
    pub async fn begin_load(
        &mut self,
        id: LoadId,
        name: String,
    ) -> Result<LoadStart<Vec<(AttributeId, Attribute)>>, OwnerError> {
        self.send_request(Request::BeginLoad { id, name }).await
    }

    /// Adds `batch` to the load, with a fingerprint for each row or with none. An error aborts the load.
    pub async fn append_rows(
        &mut self,
        batch: RowBatch,
        fingerprints: Vec<u64>,
    ) -> Result<(), OwnerError> {
        self.send_request(Request::AppendRows { batch, fingerprints }).await
    }

    /// Makes the load durable together with `summary`. The owner then publishes it whether or not
    /// this client waits.
    pub async fn commit_load(&mut self, summary: Vec<u8>) -> Result<StoredLoad, OwnerError> {
        self.send_request(Request::CommitLoad { summary }).await
    }

    /// Returns the loads from the one that holds `row_index` to the first missing row.
    pub async fn list_loads(&mut self, row_index: u64) -> Result<Vec<LoadDescription>, OwnerError> {
        let mut loads = Vec::<LoadDescription>::new();
        loop {
            let first_row = loads.last().map_or(row_index, |load| load.stored.rows.end);
            let page: Vec<LoadDescription> =
                self.send_request(Request::ListLoads { first_row }).await?;
            if page.is_empty() {
                return Ok(loads);
            }
            loads.extend(page);
        }
    }

    /// While rows are missing, discards the unconfirmed load at `first_row`, and the replacements
    /// between it and the first missing row.
    pub async fn discard_loads(&mut self, first_row: u64) -> Result<DiscardedLoads, OwnerError> {
        self.send_request(Request::DiscardLoads { first_row }).await
    }

    /// While rows are missing, lets a mismatch discard the unconfirmed load with `content_id`. The
    /// caller must have the file with that hash.
    pub async fn mark_replacement(&mut self, content_id: LoadId) -> Result<(), OwnerError> {
        self.send_request(Request::MarkReplacement { content_id }).await
    }

    /// Returns the loads that added no row, in the order of their commits.
    pub async fn list_empty_loads(&mut self) -> Result<Vec<EmptyLoad>, OwnerError> {
        let mut loads = Vec::new();
        loop {
            let request = Request::ListEmptyLoads { first_index: loads.len() };
            let page: Vec<EmptyLoad> = self.send_request(request).await?;
            if page.is_empty() {
                return Ok(loads);
            }
            loads.extend(page);
        }
    }

    /// Returns the load that holds each of `row_indexes`, or `None` from the first missing row on.
    pub async fn describe_loads(
        &mut self,
        row_indexes: &[u64],
    ) -> Result<Vec<Option<LoadDescription>>, OwnerError> {
        let mut loads = Vec::new();
        for page in row_indexes.chunks(MAX_LISTED_LOADS) {
            let request = Request::DescribeLoads { row_indexes: page.into() };
            loads.append(&mut self.send_request(request).await?);
        }
        Ok(loads)
    }

    /// Passes the `attributes` of the stored `rows` to `visit`, in order, with the fingerprint of
    /// each row. That is 0 if none was stored.
    pub async fn read_rows(
        &mut self,
        mut rows: Range<u64>,
        attributes: &BTreeSet<AttributeId>,
        mut visit: impl FnMut(RowBatch, Vec<u64>),
    ) -> Result<(), OwnerError> {
        while !rows.is_empty() {
            let request = Request::ReadRows { rows: rows.clone(), attributes: attributes.clone() };
            let batches: Vec<(RowBatch, Vec<u64>)> = self.send_request(request).await?;
            for (batch, mut fingerprints) in batches {
                rows.start += batch.row_count as u64;
                fingerprints.resize(batch.row_count, 0);
                visit(batch, fingerprints);
            }
        }
        Ok(())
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
        decode(&self.receive_response().await?)
            .map_err(|error| OwnerError::Io(format!("invalid response from the owner: {error}")))?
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
