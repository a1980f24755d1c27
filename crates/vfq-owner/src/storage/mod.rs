//! The files of an owner's data directory.
//!
//! Only the `rows` file is irreplaceable. The version journal and the snapshots let a restarted
//! owner serve the versions that it has already published; without them it rebuilds its views from
//! the rows and publishes a new version.

pub mod commitment_history;
pub mod directory_lock;
pub mod journal;
pub mod segment_file;
pub mod snapshot;

pub mod row_store {
    pub use vfq_store::RowStore;
}
