//! The certifier: rebuilds logged entries, verifies owners' certificates, and logs attestations.
//!
//! `docs/certifiers.md` is the specification. During a period, a certifier only appends to files:
//! the log in `log`, and coordinators' entries in `feed`. When the period has closed, `closing`
//! derives each owner's listing from those files, or from a peer's. So recovery needs no other code,
//! and no file needs to be durable.

mod attestation;
mod closing;
mod config;
mod context;
mod entry;
mod feed;
mod files;
mod follower;
mod history;
mod log;
mod peers;
mod period;
mod rebuild;
mod reports;
mod retention;
mod sampling;
mod server;
mod summaries;
mod uploads;
mod workers;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use vfq_files::FileError;
use vfq_net::Listener;

pub use self::config::CertifierConfig;
use self::context::Context;

/// The reason that a certifier cannot start.
#[derive(Debug, thiserror::Error)]
pub enum CertifierError {
    /// The key file, the trust file or the data directory cannot be read.
    #[error(transparent)]
    File(#[from] FileError),
    /// The configuration lists no registry node.
    #[error("registry_nodes is empty")]
    NoRegistryNodes,
    /// Another process has locked the data directory.
    #[error("another certifier uses data_directory {}", .0.display())]
    DirectoryInUse(PathBuf),
    /// The listen address, given first, cannot be bound.
    #[error("cannot listen on {0}: {1}")]
    Listen(String, io::Error),
}

/// A snapshot of a certifier's condition.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CertifierStatus {
    /// The size of the latest checkpoint, or 0.
    pub checkpoint_size: u64,
    /// The time since that checkpoint arrived, or since the start.
    pub checkpoint_age: Duration,
    /// The number of closed periods that it holds.
    pub period_count: usize,
    /// The size of the data directory, as last measured.
    pub disk_bytes: u64,
    /// The number of owners that are excluded as `certificate_overdue`.
    pub overdue_owner_count: usize,
}

/// A running certifier. Dropping it stops the certifier.
pub struct Certifier {
    context: Arc<Context>,
    local_address: SocketAddr,
    tasks: JoinSet<()>,
}

impl Certifier {
    /// Starts a certifier, and returns once its socket is bound. It refuses connections as not
    /// ready until it has a checkpoint.
    pub async fn start(config: CertifierConfig) -> Result<Self, CertifierError> {
        let address = config.listen_address.clone();
        let opening = tokio::task::spawn_blocking(|| Context::open(config));
        let context = Arc::new(opening.await.expect("opening the files does not panic")?);
        let admitting = context.clone();
        let admit = move |key: &_| server::admit_key(&admitting, key);
        let (local_address, listener) = TcpListener::bind(&address)
            .and_then(|socket| Listener::new(socket, &context.key, admit))
            .and_then(|listener| Ok((listener.local_address()?, listener)))
            .map_err(|error| CertifierError::Listen(address, error))?;
        let mut tasks = JoinSet::new();
        tasks.spawn(follower::follow_registry(context.clone()));
        let polling = context.clone();
        tasks.spawn(async move { match polling.registry.poll_key_sets(&polling.trust).await {} });
        tasks.spawn(server::accept_connections(context.clone(), listener));
        tasks.spawn(closing::close_periods(context.clone()));
        tasks.spawn(attestation::attest_periods(context.clone()));
        tasks.spawn(reports::report_late_owners(context.clone()));
        tasks.spawn(retention::delete_obsolete_files(context.clone()));
        Ok(Self { context, local_address, tasks })
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Waits until the certifier has a checkpoint and admits connections.
    pub async fn wait_until_serving(&self) {
        self.context.wait_for_size(1).await;
    }

    /// Returns the certifier's current condition.
    pub fn get_status(&self) -> CertifierStatus {
        let (context, latest) = (&self.context, self.context.get_latest());
        let owners = latest.iter().flat_map(|latest| latest.state.owners());
        CertifierStatus {
            overdue_owner_count: owners.filter(|record| record.is_certificate_overdue).count(),
            checkpoint_size: latest.as_ref().map_or(0, |latest| latest.checkpoint.size()),
            checkpoint_age: context.updated_at.lock().elapsed(),
            period_count: context.periods.lock().len(),
            disk_bytes: *context.disk_bytes.lock(),
        }
    }

    /// Stops the certifier, and releases its listen address and its data directory.
    pub async fn shutdown(mut self) {
        self.tasks.shutdown().await;
        // A verification may still hold the context.
        let _ = self.context.directory_lock.unlock();
    }
}
