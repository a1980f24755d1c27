//! The configuration file of a coordinator.

use std::num::{NonZeroU8, NonZeroU32};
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
    /// Holds the copy of the log. The default is `secret_key_file` with the extension `log-copy`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log_copy_directory: Option<PathBuf>,
    /// The newest entries that the copy keeps, in complete files of 1 GiB. The default is 8. It
    /// keeps at most as much of the tiles, and of the entries' offsets.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub log_copy_gib: Option<NonZeroU32>,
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
            log_copy_directory: None,
            log_copy_gib: None,
            registry_nodes,
        }
    }

    /// Reads the TOML file at `path` and resolves the paths in it.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path)?;
        config.secret_key_file = resolve_path(path, &config.secret_key_file);
        config.trust_file = resolve_path(path, &config.trust_file);
        config.log_copy_directory =
            config.log_copy_directory.map(|directory| resolve_path(path, &directory));
        Ok(config)
    }

    /// Returns `log_copy_directory`, or its default.
    pub fn get_log_copy_directory(&self) -> PathBuf {
        let directory = self.log_copy_directory.clone();
        directory.unwrap_or_else(|| self.secret_key_file.with_extension("log-copy"))
    }

    pub(crate) fn get_log_copy_gib(&self) -> NonZeroU32 {
        self.log_copy_gib.unwrap_or(NonZeroU32::new(8).expect("8 is not 0"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn opens_a_file_with_the_obsolete_batch_interval() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = "secret_key_file = 'key'\ntrust_file = 'trust.toml'\nbatch_interval_ms = 40\n\
                    listen_address = '127.0.0.1:7000'\nregistry_nodes = []\n";
        std::fs::write(&file, text).unwrap();
        assert_eq!(CoordinatorConfig::load(file.path()).unwrap().listen_address, "127.0.0.1:7000");
    }
}
