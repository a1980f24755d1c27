//! Tests of whole registries on real sockets and disks, in one process.

mod harness;
mod recovery;
mod service;
