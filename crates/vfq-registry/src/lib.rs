//! A node of the replicated registry.

mod config;
mod status;

use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;

pub use config::RegistryConfig;
pub use status::{NodeRole, NodeStatus};

/// How an injected write failure behaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum WriteFault {
    /// Part of the data is written, then the write fails with `ENOSPC`.
    DiskFull,
    /// The write fails and changes nothing.
    NotPersisted,
    /// The write takes effect, but reports an error.
    Persisted,
}

/// Injects disk and clock faults. Only tests and the simulator implement it.
pub trait FaultHook: Send + Sync {
    /// Called before each write to the data directory.
    fn get_write_fault(&self) -> Option<WriteFault>;
    /// Added to each reading of the wall clock.
    fn get_clock_offset_ms(&self) -> i64;
}

/// The sockets of a node, for callers that bind free ports before they write configurations.
#[derive(Debug)]
pub struct RegistryListeners {
    /// Replaces `listen_address`.
    pub client: TcpListener,
    /// Replaces `peer_listen_address`.
    pub peer: TcpListener,
    /// Replaces `http_listen_address`.
    pub http: TcpListener,
}

/// Settings that have no place in a configuration file.
#[derive(Default)]
pub struct RegistryOptions {
    /// Sockets to use instead of binding the configured addresses.
    pub listeners: Option<RegistryListeners>,
    /// The source of injected faults.
    pub fault_hook: Option<Arc<dyn FaultHook>>,
}

/// Why a node could not start, or stopped.
#[derive(Debug, thiserror::Error)]
pub enum RegistryError {}

/// A running registry node. Dropping it stops the node.
pub struct Registry {}

#[allow(clippy::todo, unused_variables)]
impl Registry {
    /// Starts a node and returns once its sockets are bound. A new cluster serves once all of
    /// its nodes have started.
    pub async fn start(
        config: RegistryConfig,
        options: RegistryOptions,
    ) -> Result<Self, RegistryError> {
        todo!()
    }
    /// Returns what `GET /status` reports.
    pub fn get_status(&self) -> NodeStatus {
        todo!()
    }
    /// Waits until the node holds a signed checkpoint.
    pub async fn wait_until_serving(&self) -> Result<(), RegistryError> {
        todo!()
    }
    /// Stops the node and releases its sockets and data directory.
    pub async fn shutdown(self) {
        todo!()
    }
}

#[allow(clippy::todo, unused_variables)]
impl RegistryConfig {
    /// Reads the TOML file at `path` and resolves the paths in it.
    pub fn load(path: &Path) -> Result<Self, RegistryError> {
        todo!()
    }
}

/// Writes the file that [`RegistryConfig::genesis_file`] names, from `vfq_core::entry::Genesis`.
#[allow(clippy::todo, unused_variables)]
pub fn write_genesis_file(
    path: &Path,
    genesis: &impl serde::Serialize,
) -> Result<(), RegistryError> {
    todo!()
}
