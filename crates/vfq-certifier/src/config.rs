//! The configuration file of a certifier.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vfq_files::{FileError, read_toml, resolve_path};
use vfq_net::Endpoint;

/// The configuration of one certifier. In a file, paths are relative to that file.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertifierConfig {
    /// The key with which the steward enrolled this certifier.
    pub secret_key_file: PathBuf,
    /// The network's trust file, against which the certifier verifies checkpoints.
    pub trust_file: PathBuf,
    /// Holds the scans and cells of the periods that are not settled.
    pub data_directory: PathBuf,
    /// Where coordinators and other certifiers connect, as `host:port`.
    pub listen_address: String,
    /// Where `vfq certifier run` serves `/metrics`, `/healthz` and `/readyz`, as `host:port`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_listen_address: Option<String>,
    /// The most certificates that are verified at once. The default is the number of cores.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub thread_count: Option<NonZeroUsize>,
    /// The size of `data_directory` above which the oldest periods are deleted. The default is
    /// 262,144.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_disk_mib: Option<NonZeroU32>,
    /// The `listen_address` and key of each registry node.
    pub registry_nodes: Vec<Endpoint>,
}

impl CertifierConfig {
    /// Reads the TOML file at `path` and resolves the paths in it.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path)?;
        for file in
            [&mut config.secret_key_file, &mut config.trust_file, &mut config.data_directory]
        {
            *file = resolve_path(path, file);
        }
        Ok(config)
    }
}
