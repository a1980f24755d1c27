//! Simulated networks: a directory of keys and configurations, and the processes that run from it.
//!
//! [`ClusterDirectory`] runs the parties as detached processes, on one machine or on several.
//! [`InProcessCluster`] runs the same parties as tasks. `docs/cluster.md` is the manual.

mod add_owner;
mod create;
mod directory;
mod export;
mod in_process;
mod lifecycle;
mod ports;
mod process;
mod registry_nodes;
mod rows;
mod settings;
mod status;

pub(crate) use create::MARK_EXTENSION;
pub use directory::{ClusterDirectory, ProcessKind, ProcessSpec};
pub use in_process::InProcessCluster;
pub use ports::PortAllocator;
pub(crate) use process::open_for_append;
pub use settings::{ClusterSettings, LoadSettings, OWNER_REGIONS, Placement, RemoteHosts};
pub use status::{ClusterStatus, ProcessStatus};
pub(crate) use status::{fetch_node_file, fetch_node_status};
