//! End-to-end tests that drive the `vfq` binary as a user does, against real processes.

mod attributes;
mod bench;
mod certified_faults;
mod cluster;
mod deployment;
mod differential;
mod disaster;
mod epochs;
mod examples;
mod fixture;
mod harness;
mod log_copies;
mod lost_writes;
mod owner;
mod owner_files;
mod owner_limits;
mod owner_restore;
mod pins;
mod query;
mod registry;
mod row_commitment;
mod servers;
mod steward;
mod steward_backups;
mod upgrade;
mod views;
