//! Starts, finds and signals detached processes.
//!
//! A process inherits its locked pid file as standard input. The kernel releases the lock when the
//! process exits, so neither a zombie nor a reused pid is mistaken for it.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, ensure};
use rustix::process::{Pid, Signal, kill_process};
use vfq_files::create_private_directory;

use super::directory::{ClusterDirectory, ProcessKind, ProcessSpec};
use crate::time::wait_until;

/// The time that a process has to exit after each of SIGTERM and SIGKILL.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);
/// The time that a process which was just killed has to release its pid file.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);

impl ClusterDirectory {
    /// Returns the pid of the process called `name`, if it is running on this machine.
    pub fn find_pid(&self, name: &str) -> Option<i32> {
        let pid_file = File::open(self.get_run_path(name, "pid")).ok()?;
        let is_locked = matches!(pid_file.try_lock_shared(), Err(TryLockError::WouldBlock));
        self.read_last_pid(name).filter(|_| is_locked)
    }

    /// Starts `process` from the vfq `executable`, without waiting until it is ready. Returns
    /// `false` if it is already running.
    pub fn start_process(&self, executable: &Path, process: &ProcessSpec) -> anyhow::Result<bool> {
        let name = &process.name;
        let mut pid_file = open_for_append(&self.get_run_path(name, "pid"))?;
        if !wait_until(LOCK_TIMEOUT, || pid_file.try_lock().is_ok()) {
            return Ok(false);
        }
        pid_file.set_len(0)?;
        let log_file = open_for_append(&self.get_log_file(name))?;
        let mut child = detach_session(&mut self.build_command(executable, process))
            .stdin(pid_file.try_clone()?)
            .stdout(log_file.try_clone()?)
            .stderr(log_file)
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        write!(pid_file, "{}", child.id())?;
        // Reaps the child if it exits before this process does.
        std::thread::spawn(move || child.wait());
        Ok(true)
    }

    /// Sends `signal` to the process called `name`, if it is running.
    pub fn signal_process(&self, name: &str, signal: Signal) -> io::Result<()> {
        let Some(pid) = self.find_pid(name).and_then(Pid::from_raw) else { return Ok(()) };
        match kill_process(pid, signal) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    /// Sends SIGKILL to the processes called `names`, and waits until they have exited.
    pub fn kill_processes(&self, names: &[&str]) -> anyhow::Result<()> {
        ensure!(
            self.stop_with_signal(names, Signal::KILL)?,
            "SIGKILL did not stop all of {names:?}"
        );
        Ok(())
    }

    /// Stops every process of the cluster on this machine, and keeps the data.
    pub fn stop_all(&self) -> anyhow::Result<()> {
        let names: Vec<&str> = self.processes().iter().map(|process| &*process.name).collect();
        self.stop_processes(&names)
    }

    /// Sends SIGTERM to the processes called `names`, and then kills those that do not exit.
    pub fn stop_processes(&self, names: &[&str]) -> anyhow::Result<()> {
        self.stop_with_signal(names, Signal::TERM)?;
        self.kill_processes(names)
    }

    pub(super) fn read_last_pid(&self, name: &str) -> Option<i32> {
        let pid = fs::read_to_string(self.get_run_path(name, "pid")).ok()?.parse().ok()?;
        (pid > 0).then_some(pid)
    }

    /// Returns whether all of `names` have exited within [`STOP_TIMEOUT`] of `signal`.
    fn stop_with_signal(&self, names: &[&str], signal: Signal) -> io::Result<bool> {
        for name in names {
            self.signal_process(name, signal)?;
            // A paused process handles no signal until it continues.
            self.signal_process(name, Signal::CONT)?;
        }
        Ok(wait_until(STOP_TIMEOUT, || names.iter().all(|name| self.find_pid(name).is_none())))
    }

    fn build_command(&self, executable: &Path, process: &ProcessSpec) -> Command {
        let is_instrumented = self.settings().is_instrumented;
        let mut command = Command::new(executable);
        match process.kind {
            ProcessKind::Registry { .. } if !is_instrumented => command.args(["registry", "run"]),
            ProcessKind::Coordinator { .. } if !is_instrumented => {
                command.args(["coordinator", "run"])
            }
            ProcessKind::Certifier { .. } => command.args(["certifier", "run"]),
            ProcessKind::StandaloneOwner { .. } => command.args(["owner", "run"]),
            ProcessKind::Auditor => {
                let data_directory = self.get_data_directory(&process.name);
                command.args(["audit", "--evidence-dir"]).arg(data_directory)
            }
            _ => {
                command.args(["cluster", "run", "--dir"]).arg(&self.path).arg(&process.name);
                return command;
            }
        };
        command.arg("--config").arg(self.get_config_file(&process.name));
        command
    }
}

/// Opens `path` for appending, and creates it and its directory if they do not exist.
pub(crate) fn open_for_append(path: &Path) -> anyhow::Result<File> {
    path.parent().map_or(Ok(()), create_private_directory)?;
    let file = File::options().create(true).append(true).open(path);
    file.with_context(|| format!("cannot open {}", path.display()))
}

/// Gives the child its own session. In the caller's session, a child that is paused when the caller
/// exits would receive SIGHUP as a member of an orphaned process group.
#[allow(unsafe_code, reason = "the standard library has no stable `setsid`")]
fn detach_session(command: &mut Command) -> &mut Command {
    // SAFETY: `setsid` is async-signal-safe, and the closure neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(rustix::process::setsid().map(drop)?)) }
}
