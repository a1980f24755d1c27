//! Faults that are injected from inside a process: failing disks, wrong clocks and dishonesty.
//!
//! The runner writes the faults to the process's `run/NAME.faults` file. The process deletes the
//! file once they are in force, so a restarted process has none.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vfq_coordinator::CoordinatorOptions;
use vfq_core::ids::OwnerId;
use vfq_files::FileFormat;
use vfq_owner::{Disk, LocalDisk, OwnerError, OwnerOptions, Publication};
use vfq_registry::{RegistryOptions, WriteFault};

use super::history::{Event, HistoryWriter, ProcessName};
use crate::cluster::{ClusterDirectory, ProcessSpec};
use crate::dishonest_coordinator::{CoordinatorBehavior, DishonestCoordinator};
use crate::dishonest_owner::{DishonestOwner, OwnerBehavior};
use crate::false_rows::FalseRows;
use crate::hooks::{Hooks, OwnerWrite};
use crate::time::{read_unix_time_ms, wait_until};

const FAULTS_FORMAT: FileFormat = FileFormat { magic: b"vfq-faults", version: 1 };
const FAULTS_EXTENSION: &str = "faults";
/// The longest wait for a process to read its faults.
const INJECTION_TIMEOUT: Duration = Duration::from_secs(120);

/// The faults in force in one process.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct InjectedFaults {
    /// Fails every write of a registry node or of an owner.
    pub write_fault: Option<WriteFault>,
    pub clock_offset_ms: i64,
    pub coordinator_behavior: Option<CoordinatorBehavior>,
    pub owner_behaviors: BTreeMap<OwnerId, OwnerBehavior>,
    /// The process exits once this owner has passed this many crash points. Each disk operation
    /// has one before it and one after it.
    pub crash_point: Option<(OwnerId, u32)>,
}

/// The hooks of an instrumented process.
pub(super) struct Instrumentation {
    process: ProcessName,
    faults_file: PathBuf,
    faults: Arc<SharedFaults>,
    coordinator: Arc<DishonestCoordinator>,
    owners: BTreeMap<OwnerId, Arc<DishonestOwner>>,
    /// The behaviors of owners without an injected one.
    default_behaviors: BTreeMap<OwnerId, OwnerBehavior>,
    history: HistoryWriter,
}

#[derive(Default)]
struct SharedFaults(Mutex<InjectedFaults>);

struct FaultyDisk {
    owner: OwnerId,
    faults: Arc<SharedFaults>,
}

/// Returns the behavior of each owner that the cluster's settings make dishonest.
pub(super) fn list_configured_behaviors(
    directory: &ClusterDirectory,
) -> io::Result<BTreeMap<OwnerId, OwnerBehavior>> {
    let build_behavior = |&(owner, row_count): &(OwnerId, u64)| {
        let false_rows = FalseRows::new(&directory.dataset().owner(owner), row_count)?;
        Ok((owner, OwnerBehavior::FalsifyRows(false_rows)))
    };
    directory.settings().false_rows.iter().map(build_behavior).collect()
}

impl InjectedFaults {
    pub fn for_owner(owner: OwnerId, behavior: OwnerBehavior) -> Self {
        Self { owner_behaviors: [(owner, behavior)].into(), ..Default::default() }
    }

    /// Writes the faults for the process called `name`. A stopped one reads them before it starts.
    pub fn write(&self, directory: &ClusterDirectory, name: &str) -> anyhow::Result<()> {
        Ok(FAULTS_FORMAT.write(&directory.get_run_path(name, FAULTS_EXTENSION), self)?)
    }

    /// Replaces the faults inside the processes called `names`, and waits until they are in force.
    pub fn inject(&self, directory: &ClusterDirectory, names: &[&str]) -> anyhow::Result<()> {
        names.iter().try_for_each(|name| self.write(directory, name))?;
        let is_read = |name: &&str| !directory.get_run_path(name, FAULTS_EXTENSION).exists();
        anyhow::ensure!(
            wait_until(INJECTION_TIMEOUT, || names.iter().all(is_read)),
            "{names:?} did not read their faults in {INJECTION_TIMEOUT:?}"
        );
        Ok(())
    }
}

impl Instrumentation {
    pub fn new(directory: &ClusterDirectory, process: &ProcessSpec) -> anyhow::Result<Self> {
        let create_interceptor = |owner| (owner, Arc::<DishonestOwner>::default());
        let instrumentation = Self {
            process: ProcessName::new(directory, &process.name),
            faults_file: directory.get_run_path(&process.name, FAULTS_EXTENSION),
            faults: Arc::default(),
            coordinator: Arc::default(),
            owners: process.owners().map(OwnerId).map(create_interceptor).collect(),
            default_behaviors: list_configured_behaviors(directory)?,
            history: HistoryWriter::open(directory, &process.name)?,
        };
        if process.kind.is_owner_host() {
            instrumentation.record_event(&Event::OwnersStarted {
                time_ms: read_unix_time_ms(),
                process: instrumentation.process.clone(),
            });
        }
        instrumentation.set_faults(InjectedFaults::default());
        instrumentation.apply_new_faults()?;
        Ok(instrumentation)
    }

    /// Puts into force the faults that the runner has written since the last call.
    pub fn apply_new_faults(&self) -> anyhow::Result<()> {
        let faults: InjectedFaults = match FAULTS_FORMAT.read(&self.faults_file) {
            Err(error) if error.is_not_found() => return Ok(()),
            result => result?,
        };
        tracing::info!(?faults, "injecting faults");
        self.set_faults(faults);
        Ok(std::fs::remove_file(&self.faults_file)?)
    }

    fn set_faults(&self, faults: InjectedFaults) {
        self.coordinator.set_behavior(faults.coordinator_behavior);
        for (owner, interceptor) in &self.owners {
            let behavior = faults.owner_behaviors.get(owner).or(self.default_behaviors.get(owner));
            interceptor.set_behavior(behavior.copied());
        }
        *self.faults.0.lock() = faults;
    }

    /// A full disk is one of the faults under test, so it must not stop the process.
    fn record_event(&self, event: &Event) {
        if let Err(error) =
            self.history.append_event(event).and_then(|()| self.history.sync_events())
        {
            tracing::error!("the history is incomplete: {error:#}");
        }
    }
}

impl Hooks for Instrumentation {
    fn configure_registry_node(&self, _name: &str, options: &mut RegistryOptions) {
        options.fault_hook = Some(self.faults.clone());
    }

    fn configure_coordinator(&self, _name: &str, options: &mut CoordinatorOptions) {
        options.fault_hook = Some(self.coordinator.clone());
    }

    fn configure_owner(&self, owner: OwnerId, options: &mut OwnerOptions) {
        options.interceptor = Some(self.owners[&owner].clone());
        options.disk = Arc::new(FaultyDisk { owner, faults: self.faults.clone() });
    }

    fn observe_write(&self, write: &OwnerWrite) {
        self.record_event(&Event::WriteSent {
            process: self.process.clone(),
            write: write.clone(),
        });
    }

    fn observe_result(&self, write: &OwnerWrite, result: &Result<Publication, OwnerError>) {
        let result = result.clone().map(Box::new).map_err(|error| error.to_string());
        self.record_event(&Event::WriteReturned {
            time_ms: read_unix_time_ms(),
            process: self.process.clone(),
            write: write.clone(),
            result,
        });
    }
}

impl vfq_registry::FaultHook for SharedFaults {
    fn get_write_fault(&self) -> Option<WriteFault> {
        self.0.lock().write_fault
    }

    fn get_clock_offset_ms(&self) -> i64 {
        self.0.lock().clock_offset_ms
    }
}

impl FaultyDisk {
    fn run_operation(&self, operation: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        self.pass_crash_point();
        let write_fault = self.faults.0.lock().write_fault;
        let injected_error = || Err(io::Error::other("injected write failure"));
        let result = match write_fault {
            None => operation(),
            Some(WriteFault::DiskFull) => Err(io::ErrorKind::StorageFull.into()),
            Some(WriteFault::NotPersisted) => injected_error(),
            Some(WriteFault::Persisted) => operation().and_then(|()| injected_error()),
        };
        self.pass_crash_point();
        result
    }

    fn pass_crash_point(&self) {
        if let Some((owner, remaining_count)) = &mut self.faults.0.lock().crash_point
            && *owner == self.owner
        {
            *remaining_count =
                remaining_count.checked_sub(1).unwrap_or_else(|| std::process::exit(1));
        }
    }
}

impl Disk for FaultyDisk {
    fn write_at(&self, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.run_operation(|| LocalDisk.write_at(path, offset, bytes))
    }

    fn truncate(&self, path: &Path, length: u64) -> io::Result<()> {
        self.run_operation(|| LocalDisk.truncate(path, length))
    }

    fn sync(&self, path: &Path) -> io::Result<()> {
        self.run_operation(|| LocalDisk.sync(path))
    }

    fn rename(&self, source: &Path, target: &Path) -> io::Result<()> {
        self.run_operation(|| LocalDisk.rename(source, target))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.run_operation(|| LocalDisk.remove(path))
    }
}
