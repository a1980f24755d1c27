//! The body of each process that runs simulator code: an owner host, or in an instrumented cluster
//! also a registry node or a coordinator.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::bail;

use super::injection::Instrumentation;
use crate::cluster::{ClusterDirectory, ProcessKind, ProcessSpec};
use crate::hooks::{Hooks, NoHooks};
use crate::owner_host::OwnerHost;

/// Names the file that an instrumented coordinator creates once `vfq ready` would accept it.
pub(super) const READY_EXTENSION: &str = "ready";
const FAULT_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Runs the process called `name` until `shutdown` completes.
pub async fn run_node(
    directory: &ClusterDirectory,
    name: &str,
    shutdown: impl Future<Output = io::Result<()>>,
) -> anyhow::Result<()> {
    let process = directory.find_process(name)?;
    if !directory.settings().is_instrumented {
        return run_party(directory, process, Arc::new(NoHooks), shutdown).await;
    }
    let instrumentation = Arc::new(Instrumentation::new(directory, process)?);
    tokio::select! {
        Err(error) = follow_faults(&instrumentation) => Err(error),
        result = run_party(directory, process, instrumentation.clone(), shutdown) => result,
    }
}

async fn follow_faults(instrumentation: &Instrumentation) -> anyhow::Result<Infallible> {
    loop {
        instrumentation.apply_new_faults()?;
        tokio::time::sleep(FAULT_POLL_INTERVAL).await;
    }
}

async fn run_party(
    directory: &ClusterDirectory,
    process: &ProcessSpec,
    hooks: Arc<dyn Hooks>,
    shutdown: impl Future<Output = io::Result<()>>,
) -> anyhow::Result<()> {
    let name = &process.name;
    match process.kind {
        ProcessKind::Registry { .. } => {
            let node = directory.start_registry_node(name, &*hooks).await?;
            shutdown.await?;
            node.shutdown().await;
        }
        ProcessKind::Coordinator { .. } => {
            let coordinator = directory.start_coordinator(name, &*hooks).await?;
            let report_readiness = async {
                while !coordinator.is_warmed_up() {
                    tokio::time::sleep(FAULT_POLL_INTERVAL).await;
                }
                std::fs::write(directory.get_run_path(name, READY_EXTENSION), "")?;
                std::future::pending().await
            };
            tokio::select! {
                result = shutdown => result,
                result = report_readiness => result,
            }?;
            coordinator.drain_requests().await;
            coordinator.shutdown().await;
        }
        ProcessKind::OwnerHost { .. } => {
            let neighbors = directory.processes().iter().filter(|other| other.host == process.host);
            let host_count = neighbors.filter(|other| other.kind.is_owner_host()).count();
            let (mut shutdown, mut is_running) = (std::pin::pin!(shutdown), true);
            while is_running {
                let mut host =
                    OwnerHost::start(directory, process.owners(), host_count, hooks.clone())
                        .await?;
                is_running = tokio::select! {
                    result = host.follow_directory(directory.clone(), name) => result.map(|()| true)?,
                    result = &mut shutdown => result.map(|()| false)?,
                };
                host.shutdown().await;
            }
        }
        ProcessKind::Certifier { .. }
        | ProcessKind::StandaloneOwner { .. }
        | ProcessKind::Auditor => {
            bail!("{name} is not simulated")
        }
    }
    Ok(())
}
