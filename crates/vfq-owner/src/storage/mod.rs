//! The files of an owner's data directory.
//!
//! Only the `rows` file, which `vfq-store` writes, is irreplaceable. Without the others, the owner
//! encodes its rows again and publishes a new version.

pub mod commitment_history;
pub mod directory_lock;
pub mod journal;
pub mod obsolete_files;
pub mod segment_file;
