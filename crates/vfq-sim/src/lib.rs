//! Synthetic data, local clusters, load generation, fault injection and history checking.

pub mod bench;
pub mod cluster;
pub mod data;
pub mod dishonest_coordinator;
pub mod hooks;
pub mod node;
pub mod oracle;
pub mod owner_host;
pub mod time;
pub mod workload;
