//! The operations from which faults are composed.

use std::fs;
use std::ops::{Deref, Range};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;
use vfq_client::{ClientConfig, Session};
use vfq_registry::WriteFault;
use walkdir::WalkDir;

use crate::chaos::analyst::{Analyst, build_probe_request};
use crate::chaos::history::{Event, Expectation, QueryOutcome, QueryRequest};
use crate::chaos::injection::InjectedFaults;
use crate::chaos::network::RelayedNetwork;
use crate::chaos::recorder::Recorder;
use crate::cluster::{ClusterDirectory, ProcessKind};
use crate::time::{read_unix_time_ms, wait_until};

/// How long a fault stays in force.
const HOLD_DURATION_MS: Range<u64> = 2_000..5_000;
/// Longer than a checkpoint stays fresh.
const LONG_HOLD_DURATION: Duration = Duration::from_secs(12);
/// The longest wait for the precondition of a fault's next step.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);

/// A running, instrumented cluster under recorded load.
pub struct Testbed<'a> {
    pub directory: &'a ClusterDirectory,
    pub executable: &'a Path,
    pub network: &'a RelayedNetwork,
    pub recorder: &'a Recorder,
    /// A session for the queries that faults make themselves.
    pub probe: Analyst,
    pub runtime: &'a Handle,
    pub cancellation: &'a CancellationToken,
}

/// A testbed, with the generator from which one fault draws its targets and durations.
pub struct Injector<'a> {
    pub testbed: &'a Testbed<'a>,
    pub rng: ChaCha8Rng,
}

/// A copy of one process's data directory.
pub(super) struct Backup {
    copy: TempDir,
    data_directory: PathBuf,
}

impl<'a> Injector<'a> {
    /// Returns the names of the processes of one kind, in random order.
    pub(super) fn shuffle_processes(&mut self, has_kind: fn(&ProcessKind) -> bool) -> Vec<&'a str> {
        let processes =
            self.testbed.directory.processes().iter().filter(|process| has_kind(&process.kind));
        let mut names: Vec<&str> = processes.map(|process| &*process.name).collect();
        names.shuffle(&mut self.rng);
        names
    }

    /// Lets the load run against the faults in force.
    pub(super) fn hold_fault(&mut self) -> Result<()> {
        let duration = Duration::from_millis(self.rng.random_range(HOLD_DURATION_MS));
        self.sleep(duration)
    }

    /// Pauses the process called `name` while the fault is held.
    pub(super) fn pause_process(&mut self, name: &str) -> Result<()> {
        self.directory.signal_process(name, Signal::STOP)?;
        self.hold_fault()?;
        Ok(self.directory.signal_process(name, Signal::CONT)?)
    }

    /// Kills the processes called `names`, runs `while_down` and starts them again.
    pub(super) fn restart_processes(
        &mut self,
        names: &[&str],
        while_down: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.directory.kill_processes(names)?;
        while_down(self)?;
        self.start_processes(names)
    }

    /// Fails every disk write of the processes called `names` while `action` runs.
    pub(super) fn fail_writes(
        &mut self,
        names: &[&str],
        fault: WriteFault,
        action: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.inject_faults(
            names,
            InjectedFaults { write_fault: Some(fault), ..Default::default() },
        )?;
        action(self)?;
        self.inject_faults(names, InjectedFaults::default())
    }

    /// Records that `expectation` holds while `action` runs.
    pub(super) fn expect_during(
        &mut self,
        expectation: Expectation,
        action: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let start_ms = read_unix_time_ms();
        action(self)?;
        self.recorder.append_event(&Event::Expectation {
            period_ms: start_ms..read_unix_time_ms(),
            expectation,
        })
    }
}

impl Testbed<'_> {
    /// Sleeps for `duration`, or fails if the run is interrupted.
    pub fn sleep(&self, duration: Duration) -> Result<()> {
        let sleep = async { tokio::time::sleep(duration).await };
        ensure!(
            self.runtime.block_on(self.cancellation.run_until_cancelled(sleep)).is_some(),
            "interrupted"
        );
        Ok(())
    }

    /// Holds the faults in force until every earlier checkpoint has expired.
    pub(super) fn hold_until_checkpoints_expire(&self) -> Result<()> {
        self.sleep(LONG_HOLD_DURATION)
    }

    /// Records queries of the probe session until one is answered or refused.
    pub(super) fn wait_for_probe_answer(&self) -> Result<()> {
        self.wait_for_answer(&build_probe_request())
    }

    /// Like [`Self::wait_for_probe_answer`], for `request`.
    pub(super) fn wait_for_answer(&self, request: &QueryRequest) -> Result<()> {
        self.wait_for("a probe query", || {
            self.record_query(request.clone())
                .map(|outcome| outcome.get_record().map(drop))
                .transpose()
        })?
    }

    /// Records one query of the probe session.
    pub(super) fn record_query(&self, request: QueryRequest) -> Result<QueryOutcome> {
        self.runtime.block_on(self.recorder.record_query(&self.probe, request))
    }

    /// Opens a session whose requests are not recorded, once the network allows that.
    pub(super) fn connect_session(&self, config: &ClientConfig) -> Result<Session> {
        self.wait_for("a session", || self.runtime.block_on(Session::connect(config)).ok())
    }

    /// Polls until `get_value` returns one.
    pub(super) fn wait_for<T>(
        &self,
        description: &str,
        mut get_value: impl FnMut() -> Option<T>,
    ) -> Result<T> {
        let mut value = None;
        wait_until(STEP_TIMEOUT, || {
            value = get_value();
            value.is_some() || self.cancellation.is_cancelled()
        });
        ensure!(!self.cancellation.is_cancelled(), "interrupted");
        value.ok_or_else(|| {
            anyhow::anyhow!("timed out after {STEP_TIMEOUT:?} waiting for {description}")
        })
    }

    /// Polls until `condition` holds.
    pub(super) fn wait_until(
        &self,
        description: &str,
        mut condition: impl FnMut() -> bool,
    ) -> Result<()> {
        self.wait_for(description, || condition().then_some(()))
    }

    pub(super) fn start_processes(&self, names: &[&str]) -> Result<()> {
        let processes: Result<Vec<_>> =
            names.iter().map(|name| self.directory.find_process(name)).collect();
        self.directory.start_processes(self.executable, &processes?)
    }

    pub(super) fn inject_faults(&self, names: &[&str], faults: InjectedFaults) -> Result<()> {
        faults.inject(self.directory, names)
    }

    /// Copies the data directory of the process called `name`, which is paused meanwhile.
    pub(super) fn create_backup(&self, name: &str) -> Result<Backup> {
        let copy = TempDir::with_prefix_in("backup-", self.directory.path())?;
        let data_directory = self.directory.get_data_directory(name);
        self.directory.signal_process(name, Signal::STOP)?;
        copy_directory(&data_directory, copy.path())?;
        self.directory.signal_process(name, Signal::CONT)?;
        Ok(Backup { copy, data_directory })
    }
}

impl<'a> Deref for Injector<'a> {
    type Target = Testbed<'a>;

    fn deref(&self) -> &Testbed<'a> {
        self.testbed
    }
}

impl Backup {
    /// Replaces the data directory by the copy.
    pub fn restore(&self) -> Result<()> {
        fs::remove_dir_all(&self.data_directory)?;
        self.restore_to(&self.data_directory)
    }

    pub fn restore_to(&self, target: &Path) -> Result<()> {
        copy_directory(self.copy.path(), target)
    }
}

fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    for entry in WalkDir::new(source) {
        let entry = entry?;
        let target_path = target.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            vfq_files::create_private_directory(&target_path)?;
        } else {
            fs::copy(entry.path(), target_path)?;
        }
    }
    Ok(())
}
