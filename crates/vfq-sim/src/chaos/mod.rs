//! Injects faults into real processes under load, records a history, and checks it.
//!
//! [`run_chaos`] does all three on one machine. [`Recorder`] and [`check_history`] also work by
//! themselves, on a cluster whose faults come from outside. `docs/promises.md` is the manual.

mod analyst;
mod check;
mod external_fault;
mod faults;
pub mod history;
mod injection;
mod load;
mod network;
mod node;
mod recorder;
mod relay;
mod runner;

pub use check::{Check, CheckResult, DEFAULT_MAX_SCANNED_ROW_COUNT, Report, check_history};
pub use external_fault::inject_behavior;
pub use faults::Fault;
pub use node::run_node;
pub use recorder::Recorder;
pub use runner::{ChaosConfig, run_chaos};

pub use self::load::RecorderConfig;
