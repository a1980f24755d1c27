//! Tests of dishonest owners, challenges, audits and the monitor on a running network.

mod challenges;
mod commands;
mod deferred_save;
mod detection;
mod false_values;
mod fixture;
mod framing;
mod interfaces;
mod known_issues;
mod network;
mod owners;
mod withholding;
