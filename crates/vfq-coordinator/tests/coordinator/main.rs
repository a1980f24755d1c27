//! Tests of a coordinator with mock registry nodes and mock owners. All but `lanes` use sockets.

mod access;
mod fan_out;
mod fixture;
mod forged_rounds;
mod joins;
mod lanes;
mod mirror;
mod mock_owner;
mod row_proofs;
