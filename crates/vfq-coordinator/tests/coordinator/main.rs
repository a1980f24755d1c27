//! Tests of a running coordinator on real sockets, with mock registry nodes and mock owners.

mod access;
mod fan_out;
mod fixture;
mod mirror;
mod row_proofs;
