//! The configuration and genesis files of a registry node.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vfq_core::entry::Genesis;
use vfq_core::keys::Signed;
use vfq_files::{FileFormat, read_toml, resolve_path};
use vfq_replica::Replica;

use crate::RegistryError;

const GENESIS_FORMAT: FileFormat = FileFormat { magic: b"vfq-genesis", version: 1 };

/// The configuration of one registry node. In a file, paths are relative to that file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RegistryConfig {
    /// This node's index in the registry key set.
    pub node_index: usize,
    /// The key that authenticates this node and signs its checkpoints.
    pub secret_key_file: PathBuf,
    /// The first entry of the log, written by [`crate::write_genesis_file`].
    pub genesis_file: PathBuf,
    /// Only for a replacement or an added node: the steward-signed key set that has its key, as TOML.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_set_file: Option<PathBuf>,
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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub http_listen_address: Option<String>,
    /// Whether `http_listen_address` may be other than a loopback address, which lets monitors run
    /// on other machines without a tunnel. It is off because audits put owners' cells into the log.
    /// Turn it on only for synthetic data. See `journal/deployment.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_log_public: bool,
    /// Where `vfq registry run` serves `/metrics`, `/healthz` and `/readyz`, as `host:port`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_listen_address: Option<String>,
    /// The address at which this node reaches each node's `peer_listen_address`, by node index,
    /// this node included. An address in the key set takes precedence.
    pub peer_addresses: Vec<String>,
    /// The signatures that a checkpoint needs before it is published. The default is a majority.
    /// Raise it if clients' trust files raise their threshold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_signature_count: Option<usize>,
}

impl RegistryConfig {
    /// Reads the TOML file at `path` and resolves the paths in it.
    pub fn load(path: &Path) -> Result<Self, RegistryError> {
        let mut config: Self = read_toml(path)?;
        let required_paths =
            [&mut config.secret_key_file, &mut config.genesis_file, &mut config.data_directory];
        let optional_paths = config.key_set_file.iter_mut().chain(&mut config.mark_directory);
        for configured_path in required_paths.into_iter().chain(optional_paths) {
            *configured_path = resolve_path(path, configured_path);
        }
        Ok(config)
    }
}

/// Validates `genesis` and writes the file that [`RegistryConfig::genesis_file`] names.
pub fn write_genesis_file(path: &Path, genesis: &Signed<Genesis>) -> Result<(), RegistryError> {
    Replica::from_genesis(genesis)
        .map_err(|rejection| RegistryError::InvalidGenesis(Box::new(rejection)))?;
    Ok(GENESIS_FORMAT.write(path, genesis)?)
}

/// Reads a file that [`write_genesis_file`] wrote.
pub fn read_genesis_file(path: &Path) -> Result<Signed<Genesis>, RegistryError> {
    Ok(GENESIS_FORMAT.read(path)?)
}
