//! End-to-end tests that drive the `vfq` binary as a user does, against real processes.

mod bench;
mod cluster;
mod differential;
mod harness;
mod history;
mod owner;
mod query;
mod registry;
mod views;
