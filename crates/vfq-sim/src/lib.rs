//! Synthetic data, local clusters, load generation, fault injection and history checking.

pub mod data;
pub mod oracle;
pub mod workload;
