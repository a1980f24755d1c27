//! Tests of the store without an owner. The spill's sizes are tiny here, so its files are used.

mod damage;
mod erasure;
mod guards;
mod harness;
mod migration;
mod model;
mod modes;
mod patients;
mod recovery;
mod recovery_model;
