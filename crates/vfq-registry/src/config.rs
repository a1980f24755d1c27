//! The configuration file of a registry node.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// The configuration of one registry node. In a file, paths are relative to that file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegistryConfig {
    /// The index of this node's key in the registry key set.
    pub node_index: usize,
    /// The key that authenticates this node and signs its checkpoints.
    pub secret_key_file: PathBuf,
    /// The first entry of the log, written by [`crate::write_genesis_file`].
    pub genesis_file: PathBuf,
    /// Holds the Raft log and the tiles. It is created if it does not exist.
    pub data_directory: PathBuf,
    /// Holds the restart mark. It must be outside `data_directory` and must never be restored
    /// from a backup. The default is a private directory under `/dev/shm`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mark_directory: Option<PathBuf>,
    /// Where coordinators and stewards connect, as `host:port`.
    pub listen_address: String,
    /// Where the other registry nodes connect, as `host:port`.
    pub peer_listen_address: String,
    /// Where the C2SP log and `/status` are served, without authentication, as `host:port`.
    pub http_listen_address: String,
    /// The address at which this node reaches each node's `peer_listen_address`, in key set
    /// order, this node included.
    pub peer_addresses: Vec<String>,
    /// The signatures that a checkpoint needs before it is published. The default is a majority.
    /// Raise it if clients' trust files raise their threshold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_signature_count: Option<usize>,
}
