//! Injects faults into real processes under load, records a history, and checks it.
//!
//! [`run_chaos`] does all three on one machine. [`Recorder`] and [`check_history`] also work by
//! themselves, on a cluster whose faults come from outside. `docs/promises.md` is the manual.

mod analyst;
mod check;
mod faults;
pub mod history;
mod injection;
mod network;
mod node;
mod recorder;
mod relay;
mod runner;

pub use check::{Check, CheckResult, Report, check_history};
pub use faults::Fault;
pub use node::run_node;
pub use recorder::{Recorder, RecorderConfig};
pub use runner::{ChaosConfig, run_chaos};
