//! Runs real owners against scripted coordinators and the registry's real admission rules.

mod attributes;
mod audits;
mod certification;
mod coordinator;
mod disk_faults;
mod epochs;
mod erasure;
mod fixture;
mod harness;
mod limits;
mod load_modes;
mod loads;
mod network_faults;
mod pins;
mod publication_limits;
mod query_log;
mod recovery;
mod restore;
mod retractions;
mod row_proofs;
mod tags;
