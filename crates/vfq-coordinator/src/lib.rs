//! The coordinator: mirrors the registry, relays writes, and fans rounds out to owners.
//!
//! Its only durable state is a copy of the log, and it is trusted only to keep the aggregates that it relays
//! confidential. So it admits only enrolled keys, while everything that it sends is verified by
//! the receiver.
//!
//! A request passes `server`, `connection` and `requests`. A round starts from the leader's proposal
//! instead: `driver` gives that to the state machine in `lanes`, which asks the `owners`, and whose
//! updates reach analysts through `subscription`. `docs/protocol.md` is the manual.

mod admission;
mod backend;
mod certifiers;
mod config;
mod connection;
mod driver;
#[cfg(feature = "simulation")]
mod fault;
mod fraud;
pub mod lanes;
mod leaf_hashes;
pub mod limits;
mod mirror;
mod nonces;
mod owners;
mod request_metrics;
mod requests;
mod round_requests;
mod row_proofs;
mod server;
mod submission_window;
mod subscription;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio_util::task::TaskTracker;
use vfq_core::checkpoint::RegistryKeySet;
use vfq_files::{FileError, read_secret_key, read_toml};
use vfq_net::{Listener, RegistryClient};
use vfq_verify::Trust;

use crate::admission::Accounts;
use crate::backend::Backend;
use crate::certifiers::CertifierLinks;
pub use crate::config::CoordinatorConfig;
use crate::driver::LaneHandle;
#[cfg(feature = "simulation")]
pub use crate::fault::{FaultHook, Interception};
use crate::mirror::{Copier, Mirror};
use crate::nonces::NonceBatcher;
use crate::owners::OwnerShards;

/// Settings that a configuration file cannot express.
#[derive(Default)]
pub struct CoordinatorOptions {
    /// The socket to use instead of binding `listen_address`.
    pub listener: Option<TcpListener>,
    /// Verified keys that registry nodes may have, besides those in `registry_nodes`.
    pub registry_key_set: Option<RegistryKeySet>,
    /// Keeps no copy of the log. Only for tests with a mock registry, which cannot supply one.
    pub skips_log_copy: bool,
    /// The source of injected faults.
    #[cfg(feature = "simulation")]
    pub fault_hook: Option<Arc<dyn FaultHook>>,
}

/// The reason that a coordinator cannot start.
#[derive(Debug, thiserror::Error)]
pub enum CoordinatorError {
    /// The key file or the trust file cannot be read.
    #[error(transparent)]
    File(#[from] FileError),
    /// The configuration lists no registry node.
    #[error("registry_nodes is empty")]
    NoRegistryNodes,
    /// The listen address, given first, cannot be bound.
    #[error("cannot listen on {0}: {1}")]
    Listen(String, io::Error),
    /// The operating system refused a thread or its event queue.
    #[error("cannot start a shard thread: {0}")]
    Thread(io::Error),
    /// The copy of the log, in the directory given first, cannot be loaded.
    #[error("cannot open log_copy_directory {}: {}", .0.display(), .1)]
    LogCopy(PathBuf, io::Error),
}

/// A snapshot of a coordinator's condition.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CoordinatorStatus {
    /// The size of the mirror's latest checkpoint, or 0.
    pub checkpoint_size: u64,
    /// The number of owners that are connected and serving.
    pub serving_owner_count: usize,
}

/// A running coordinator. Dropping it stops the coordinator.
pub struct Coordinator {
    backend: Arc<Backend>,
    local_address: SocketAddr,
    tasks: JoinSet<()>,
}

impl Coordinator {
    /// Starts a coordinator and returns once its socket is bound. It refuses all but the steward as
    /// not ready until it has a checkpoint.
    pub async fn start(
        config: CoordinatorConfig,
        options: CoordinatorOptions,
    ) -> Result<Self, CoordinatorError> {
        if config.registry_nodes.is_empty() {
            return Err(CoordinatorError::NoRegistryNodes);
        }
        let key = read_secret_key(&config.secret_key_file)?;
        let trust: Trust = read_toml(&config.trust_file)?;
        let (mirror, round_events) = Mirror::new();
        let accounts = Accounts::new(mirror.clone(), trust.clone());
        let (local_address, listener) = options
            .listener
            .map_or_else(|| TcpListener::bind(&config.listen_address), Ok)
            .and_then(|socket| Listener::new(socket, &key, move |peer| accounts.admit_key(peer)))
            .and_then(|listener| Ok((listener.local_address()?, listener)))
            .map_err(|error| CoordinatorError::Listen(config.listen_address.clone(), error))?;

        let mut tasks = JoinSet::new();
        let registry = RegistryClient::new(&config.registry_nodes, &key);
        let mut copier = None;
        if !options.skips_log_copy {
            let (path, file_count) = (config.get_log_copy_directory(), config.get_log_copy_gib());
            let result = Copier::open(&path, file_count, &trust, &mirror, &registry).await;
            let opened =
                copier.insert(result.map_err(|error| CoordinatorError::LogCopy(path, error))?);
            tasks.spawn(opened.clone().run(mirror.clone(), registry.clone(), trust.clone()));
        }
        options.registry_key_set.inspect(|key_set| registry.accept_key_set(key_set));
        tasks.spawn(mirror::follow_registry(mirror.clone(), registry.clone(), trust.clone()));
        tasks.spawn(mirror::follow_key_set(mirror.clone(), registry.clone(), trust));
        let (owners, owner_events) =
            OwnerShards::start(&config, &mirror, &mut tasks).map_err(CoordinatorError::Thread)?;
        let certifiers = Arc::<CertifierLinks>::default();
        tasks.spawn(certifiers.clone().follow_catalog(mirror.clone(), key.clone()));
        let (lanes, calls) = LaneHandle::new();
        let backend = Arc::new(Backend {
            owners,
            lanes,
            nonces: NonceBatcher::start(mirror.clone(), registry.clone(), &mut tasks),
            mirror,
            registry,
            submissions: Default::default(),
            copier,
            certifiers,
            row_proofs: row_proofs::RowProofRelay::default(),
            open_requests: TaskTracker::new(),
            #[cfg(feature = "simulation")]
            fault_hook: options.fault_hook,
        });
        tasks.spawn(driver::run_lanes(backend.clone(), key, round_events, owner_events, calls));
        tasks.spawn(driver::follow_proposals(backend.clone()));
        tasks.spawn(server::accept_connections(listener, backend.clone()));
        Ok(Self { backend, local_address, tasks })
    }

    /// Returns the bound address.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Waits until the coordinator has a checkpoint and admits connections.
    pub async fn wait_until_serving(&self) {
        self.backend.mirror.wait_for_size(1).await;
    }

    /// Waits until a new epoch has abandoned the history that the coordinator follows. It serves
    /// nobody from then on, and the caller must start another in its place, with the returned
    /// [`CoordinatorOptions::registry_key_set`].
    pub async fn wait_for_new_epoch(&self) -> RegistryKeySet {
        self.backend.mirror.next_epoch_key_set.wait().await.clone()
    }

    /// Returns the coordinator's current condition.
    pub fn get_status(&self) -> CoordinatorStatus {
        let Backend { mirror, owners, .. } = &*self.backend;
        CoordinatorStatus {
            checkpoint_size: mirror.get_latest().map_or(0, |sealed| sealed.checkpoint.size()),
            serving_owner_count: owners.count_serving_owners(),
        }
    }

    /// Returns the time since the latest checkpoint arrived, or since the coordinator started.
    pub fn get_checkpoint_age(&self) -> Duration {
        self.backend.mirror.get_age()
    }

    /// Returns why its copy of the log makes it refuse writes and syncs, if it does.
    pub fn get_refusal_reason(&self) -> Option<String> {
        self.backend.copier.as_ref()?.find_problem()
    }

    /// Returns whether it has admitted connections for [`limits::WARM_UP_TIME`].
    pub fn is_warmed_up(&self) -> bool {
        self.backend.mirror.get_uptime() >= limits::WARM_UP_TIME
    }

    /// Refuses new requests, which sends their callers to other coordinators, and gives the open
    /// ones and the open lanes up to [`limits::DRAIN_TIMEOUT`] to finish.
    pub async fn drain_requests(&self) {
        self.backend.open_requests.close();
        let _ = tokio::time::timeout(limits::DRAIN_TIMEOUT, async {
            self.backend.open_requests.wait().await;
            self.backend.finish_open_lanes().await;
        })
        .await;
        tokio::time::sleep(limits::DRAIN_FLUSH_DELAY).await;
    }

    /// Stops the coordinator and releases its listen address.
    pub async fn shutdown(mut self) {
        self.tasks.shutdown().await;
    }
}
