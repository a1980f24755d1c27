//! The body of a cluster's process that runs simulator code.

use std::sync::Arc;

use crate::cluster::ClusterDirectory;
use crate::hooks::NoHooks;
use crate::owner_host::OwnerHost;

/// Runs the owner host called `name` until `shutdown` completes.
pub async fn run_node(
    directory: ClusterDirectory,
    name: &str,
    shutdown: impl Future<Output = std::io::Result<()>>,
) -> anyhow::Result<()> {
    let process = directory.find_process(name)?;
    let neighbors = directory.processes().iter().filter(|other| other.host == process.host);
    let host_count = neighbors.filter(|other| other.kind.is_owner_host()).count();
    let mut host =
        OwnerHost::start(&directory, process.owners(), host_count, Arc::new(NoHooks)).await?;
    tokio::select! {
        Err(error) = host.follow_directory(directory, name, |_| {}) => return Err(error),
        result = shutdown => result?,
    }
    host.shutdown().await;
    Ok(())
}
