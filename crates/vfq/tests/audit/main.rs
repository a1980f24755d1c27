//! Tests of dishonest owners, challenges, audits and the monitor on a running network.

mod challenges;
mod commands;
mod detection;
mod false_values;
mod fixture;
mod framing;
mod interfaces;
mod network;
mod owners;
mod withholding;
