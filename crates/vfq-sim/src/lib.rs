//! Synthetic data, local clusters, load generation, fault injection and history checking.

pub mod bench;
pub mod chaos;
pub mod cluster;
pub mod data;
pub mod demo;
pub mod dishonest_coordinator;
pub mod dishonest_owner;
pub mod false_rows;
mod hidden_rows;
pub mod hooks;
pub mod oracle;
pub mod owner_host;
pub mod time;
pub mod workload;
