//! An owner's configuration file, and the options that only a hosting program can set.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::schema::Attribute;
use vfq_files::disk::{Disk, LocalDisk};
use vfq_files::{FileError, read_toml, resolve_path};
use vfq_net::Endpoint;
use vfq_rows::RowSource;

use crate::disclosure::DisclosurePolicy;
use crate::limits::ResourceLimits;
use crate::workers::WorkerPool;

/// The content of an owner's TOML file.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OwnerConfig {
    /// The identifier under which the steward enrolled the owner.
    pub owner_id: OwnerId,
    /// The enrolled signing key.
    pub key_file: PathBuf,
    /// The key that salts the row log, by default `key_file`. It must never change, so after a key
    /// rotation it names the original key.
    pub row_secret_file: Option<PathBuf>,
    /// The network's trust file.
    pub trust_file: PathBuf,
    /// The private directory for rows and versions. It is created if needed.
    pub data_directory: PathBuf,
    /// Where `vfq owner run` serves `/metrics`, `/healthz` and `/readyz`, as `host:port`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_listen_address: Option<String>,
    /// The days for which a retraction can be undone. Only then are its row's values erased.
    #[serde(default = "get_default_undo_days")]
    pub undo_days: u16,
    /// The coordinators to dial first. The owner then follows the list in the registry.
    pub coordinators: Vec<Endpoint>,
    /// The owner declines the scans that this policy does not allow.
    #[serde(default)]
    pub disclosure: DisclosurePolicy,
    /// The limits on CPU, disk, bandwidth and memory.
    #[serde(default)]
    pub limits: ResourceLimits,
}

/// How a program hosts an owner. The default is a standalone owner.
#[derive(Clone)]
pub struct OwnerOptions {
    /// Rows that precede the stored ones and are never written to disk. Every start on one data
    /// directory must supply the same rows.
    pub history: Option<Arc<dyn RowSource>>,
    /// The announced attributes in which `history` has values. The owner announces them itself.
    pub history_attributes: Vec<(AttributeId, Attribute)>,
    /// A simulated delay and rate limit, shared by the owner's connections.
    #[cfg(feature = "simulation")]
    pub link_shape: Option<vfq_net::LinkShape>,
    /// Threads shared with other owners. With `None` the owner starts its own.
    pub workers: Option<Arc<WorkerPool>>,
    /// Whether to accept commands on a Unix socket in the data directory. Such an owner waits for
    /// one without a socket to release the directory, and then precedes any other.
    pub control_socket: bool,
    /// The initial state of the connections.
    #[cfg(feature = "simulation")]
    pub availability: Availability,
    /// Makes the owner dishonest, for tests of the verifier and of audits.
    #[cfg(feature = "simulation")]
    pub interceptor: Option<Arc<dyn crate::Interceptor>>,
    /// Performs the writes of rows, versions and segments.
    pub disk: Arc<dyn Disk>,
    /// Without this, the owner saves 7 bytes of disk a row, and encodes its rows for each row proof.
    pub stores_segments: bool,
    /// Without this, the owner proves no period. Only a waiver then keeps it in answers.
    pub certifies: bool,
    /// The most segments in a root, and at most the registry's limit.
    pub max_segment_count: usize,
    /// The time between two checks of every checksum in the `rows` file.
    pub scrub_interval: Duration,
    /// The longest time that a reply waits for its entry in the query log. The default is below
    /// the clients' default grace period for a late owner.
    pub query_log_timeout: Duration,
    /// The longest time from a write to the query log until its sync begins.
    pub query_log_sync_interval: Duration,
}

/// Simulates outages of an owner's connections.
#[cfg(feature = "simulation")]
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Availability {
    /// The owner keeps connections to its coordinators.
    Online,
    /// The owner has no connections.
    Offline,
    /// The sockets stay open, but the owner neither reads nor writes them.
    Stalled,
}

impl OwnerConfig {
    /// Creates a configuration with the default limits.
    pub fn new(
        owner_id: OwnerId,
        key_file: PathBuf,
        trust_file: PathBuf,
        data_directory: PathBuf,
        coordinators: Vec<Endpoint>,
    ) -> Self {
        Self {
            owner_id,
            key_file,
            row_secret_file: None,
            trust_file,
            data_directory,
            metrics_listen_address: None,
            undo_days: get_default_undo_days(),
            coordinators,
            disclosure: DisclosurePolicy::default(),
            limits: ResourceLimits::default(),
        }
    }

    /// Reads the TOML file at `path`, and resolves its paths against the file's directory.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let mut config: Self = read_toml(path)?;
        config.limits.validate().map_err(|reason| FileError::invalid(path, reason))?;
        let paths = [&mut config.key_file, &mut config.trust_file, &mut config.data_directory];
        for relative_path in paths.into_iter().chain(&mut config.row_secret_file) {
            *relative_path = resolve_path(path, relative_path);
        }
        Ok(config)
    }
}

impl Default for OwnerOptions {
    fn default() -> Self {
        Self {
            history: None,
            history_attributes: Vec::new(),
            #[cfg(feature = "simulation")]
            link_shape: None,
            workers: None,
            control_socket: true,
            #[cfg(feature = "simulation")]
            availability: Availability::Online,
            #[cfg(feature = "simulation")]
            interceptor: None,
            disk: Arc::new(LocalDisk),
            stores_segments: true,
            certifies: true,
            max_segment_count: vfq_core::root::MAX_SEGMENT_COUNT,
            scrub_interval: Duration::from_hours(24),
            query_log_timeout: Duration::from_millis(40),
            query_log_sync_interval: Duration::from_secs(1),
        }
    }
}

fn get_default_undo_days() -> u16 {
    30
}
