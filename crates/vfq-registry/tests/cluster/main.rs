//! Tests of whole registries on real sockets and disks, in one process.

mod fixture;
mod harness;
mod recovery;
mod service;
mod state_size;
