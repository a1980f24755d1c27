//! A command's side of the control socket.

use std::io;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use futures::{SinkExt, StreamExt};
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use vfq_core::encoding::{decode, encode};
use vfq_core::ids::AttributeId;
use vfq_core::rows::RowBatch;
use vfq_core::schema::Attribute;
use vfq_files::FileError;

use super::server::serve_client;
use super::{Connection, PROTOCOL_VERSION, Request, SocketPath, frame_stream};
use crate::config::{OwnerConfig, OwnerOptions};
use crate::error::OwnerError;
use crate::handle::{OwnerHandle, start_owner};
use crate::load::{LoadId, LoadStart, StoredLoad};
use crate::status::{Publication, Status};

/// The interval between attempts to reach a data directory that is locked but has no socket.
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// A connection to an owner. No method has a timeout; after a cancelled call, only
/// [`Self::close`] may follow.
pub struct ControlClient {
    connection: Connection,
    /// The owner that was started for this connection.
    temporary_owner: Option<OwnerHandle>,
}

impl ControlClient {
    /// Connects to the owner that runs on `data_directory`, or returns `None` if there is none.
    pub async fn connect(data_directory: &Path) -> Result<Option<Self>, OwnerError> {
        let connect_socket = async {
            let socket_path = SocketPath::new(data_directory)?;
            UnixStream::connect(&socket_path.path).await
        };
        match connect_socket.await {
            Ok(stream) => {
                Ok(Some(Self { connection: frame_stream(stream), temporary_owner: None }))
            }
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::NotFound | io::ErrorKind::ConnectionRefused
                ) =>
            {
                Ok(None)
            }
            Err(error) => Err(FileError::with_path(data_directory)(error).into()),
        }
    }

    /// Connects to the running owner, or else runs one in this process until [`Self::close`].
    /// Waits while an owner is starting, or while another command runs one.
    pub async fn connect_or_start(config: &OwnerConfig) -> Result<Self, OwnerError> {
        loop {
            if let Some(client) = Self::connect(&config.data_directory).await? {
                return Ok(client);
            }
            let options = OwnerOptions { control_socket: false, ..OwnerOptions::default() };
            match start_owner(config.clone(), options).await {
                Err(OwnerError::DirectoryInUse(_)) => tokio::time::sleep(LOCK_POLL_INTERVAL).await,
                result => {
                    return Self::attach(result?)
                        .map_err(|error| OwnerError::Io(error.to_string()));
                }
            }
        }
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

    /// Adds `batch` to the load. An error aborts the load.
    pub async fn append_rows(&mut self, batch: RowBatch) -> Result<(), OwnerError> {
        self.send_request(Request::AppendRows(batch)).await
    }

    /// Makes the load durable. The owner then publishes it whether or not this client waits.
    pub async fn commit_load(&mut self) -> Result<StoredLoad, OwnerError> {
        self.send_request(Request::CommitLoad).await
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
            while let Some(Ok(_)) = self.connection.next().await {}
        }
        if let Some(owner) = self.temporary_owner {
            owner.shutdown().await;
        }
    }

    fn attach(owner: OwnerHandle) -> io::Result<Self> {
        let (client_stream, server_stream) = UnixStream::pair()?;
        owner.context.spawn_task(serve_client(owner.context.clone(), server_stream));
        Ok(Self { connection: frame_stream(client_stream), temporary_owner: Some(owner) })
    }

    async fn send_request<T: DeserializeOwned>(
        &mut self,
        request: Request,
    ) -> Result<T, OwnerError> {
        let frame = encode(&(PROTOCOL_VERSION, request));
        self.connection.send(Bytes::from(frame)).await.map_err(|error| match error.kind() {
            io::ErrorKind::InvalidInput => OwnerError::InvalidInput(error.to_string()),
            _ => OwnerError::Stopped,
        })?;
        let Some(Ok(response)) = self.connection.next().await else {
            return Err(OwnerError::Stopped);
        };
        decode(&response)
            .map_err(|error| OwnerError::Io(format!("invalid response from the owner: {error}")))?
    }
}
