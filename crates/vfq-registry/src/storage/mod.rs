//! The durable Raft state of a node, and the disk beneath it.

pub(crate) mod disk;
pub(crate) mod fault;
pub(crate) mod mark;
#[cfg(test)]
pub(crate) mod memory_disk;
pub(crate) mod raft_log;
pub(crate) mod wal;
