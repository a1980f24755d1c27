//! Tests of audits and of the monitor on a running network.

mod commands;
mod dishonest;
mod fixture;
mod framing;
mod interfaces;
mod network;
mod owners;
