//! Tests of dishonest owners, audits and the monitor on a running network.

mod commands;
mod deferred_save;
mod detection;
mod false_values;
mod fixture;
mod framing;
mod fraud_reports;
mod interfaces;
mod known_issues;
mod network;
mod owners;
mod withholding;
