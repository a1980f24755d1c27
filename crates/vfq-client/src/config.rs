//! The configuration file of an analyst or a steward.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vfq_files::{FileError, read_toml, resolve_path};
use vfq_net::Endpoint;

/// Identifies a member and the network that it queries.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ClientConfig {
    /// The member's secret key.
    pub key_file: PathBuf,
    /// The trust file, which pins the steward key.
    pub trust_file: PathBuf,
    /// Where the session persists. Processes that name the same file share one session.
    pub session_file: Option<PathBuf>,
    /// The coordinators to ask for the first registry state, which lists the others.
    pub coordinators: Vec<Endpoint>,
}

impl ClientConfig {
    /// Reads the TOML file at `path`, and resolves the paths in it against its directory.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let config: Self = read_toml(path)?;
        if config.coordinators.is_empty() {
            return Err(FileError::invalid(path, "coordinators must list at least one endpoint"));
        }
        Ok(Self {
            key_file: resolve_path(path, &config.key_file),
            trust_file: resolve_path(path, &config.trust_file),
            session_file: config.session_file.map(|file| resolve_path(path, &file)),
            coordinators: config.coordinators,
        })
    }
}
