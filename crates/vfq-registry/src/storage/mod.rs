//! The durable Raft state of a node, and the disk beneath it.

pub(crate) mod directory;
#[cfg(feature = "simulation")]
pub(crate) mod fault;
pub(crate) mod mark;
#[cfg(any(test, feature = "fuzzing", feature = "simulation"))]
#[cfg_attr(not(any(test, feature = "fuzzing")), allow(dead_code))]
pub(crate) mod memory_disk;
pub(crate) mod raft_log;
pub(crate) mod usage_marker;
pub(crate) mod wal;
