//! Faults of clients. [`Fault`](super::Fault) describes each.

use std::process::Stdio;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;

use super::Injector;
use crate::chaos::analyst::build_probe_request;
use crate::chaos::history::{Expectation, Impact};

const SUSPEND_DURATION: Duration = Duration::from_secs(3600);
const SUSPEND_COUNT: usize = 5;
/// Separates a query from the suspend that follows it on the history's millisecond clock.
const SUSPEND_INTERVAL: Duration = Duration::from_millis(5);
const KILLED_CALL_COUNT: usize = 20;
/// About the duration of a call, which waits for one seal.
const MAX_KILL_DELAY: Duration = Duration::from_millis(200);

pub fn suspend_session(injector: &mut Injector) -> Result<Impact> {
    injector.wait_for_probe_answer()?;
    for _ in 0..SUSPEND_COUNT {
        injector.sleep(SUSPEND_INTERVAL)?;
        let expectation = Expectation::CheckpointsExpired { session: injector.probe.name.clone() };
        injector.expect_during(expectation, |injector| {
            injector.probe.clock.advance(SUSPEND_DURATION);
            Ok(())
        })?;
        injector.wait_for_probe_answer()?;
    }
    Ok(Impact::Tolerated)
}

pub fn kill_calls(injector: &mut Injector) -> Result<Impact> {
    let mut command = injector.recorder.command_line.build_command(&build_probe_request());
    command.stdout(Stdio::null()).stderr(Stdio::null());
    for _ in 0..KILLED_CALL_COUNT {
        let delay = injector.rng.random_range(Duration::ZERO..MAX_KILL_DELAY);
        let mut call = command.spawn()?;
        let outcome = injector.sleep(delay);
        call.kill()?;
        call.wait()?;
        outcome?;
    }
    Ok(Impact::Tolerated)
}
