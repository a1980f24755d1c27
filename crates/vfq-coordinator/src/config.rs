//! The configuration file of a coordinator.

use std::num::NonZeroU8;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vfq_files::{FileError, read_toml, resolve_path};
use vfq_net::Endpoint;

/// The configuration of one coordinator. In a file, paths are relative to that file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorConfig {
    /// The key with which the steward enrolled this coordinator.
    pub secret_key_file: PathBuf,
    /// The network's trust file, against which the coordinator verifies checkpoints.
    pub trust_file: PathBuf,
    /// Where owners and analysts connect, as `host:port`.
    pub listen_address: String,
    /// Where `vfq coordinator run` serves `/metrics`, `/healthz` and `/readyz`, as `host:port`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_listen_address: Option<String>,
    /// The number of threads for owners' connections. The default is half the cores, from 1 to 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard_count: Option<NonZeroU8>,
    /// Has no effect. Files from the time of standing views can have it.
    #[serde(default, skip_serializing)]
    pub batch_interval_ms: Option<NonZeroU8>,
    /// The `listen_address` and key of each registry node.
    pub registry_nodes: Vec<Endpoint>,
}

impl CoordinatorConfig {
    /// Creates a configuration with default tuning.
    pub fn new(
        secret_key_file: PathBuf,
        trust_file: PathBuf,
        listen_address: String,
        registry_nodes: Vec<Endpoint>,
    ) -> Self {
        Self {
            secret_key_file,
            trust_file,
            listen_address,
            metrics_listen_address: None,
            shard_count: None,
            batch_interval_ms: None,
            registry_nodes,
        }
    }

    /// Reads the TOML file at `path` and resolves the paths in it.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path)?;
        config.secret_key_file = resolve_path(path, &config.secret_key_file);
        config.trust_file = resolve_path(path, &config.trust_file);
        Ok(config)
    }
}
