//! Connects a node to sockets, a clock and the file system.

mod attestations;
mod authentication;
mod clients;
mod driver;
mod fraud;
mod http;
mod log_copy;
mod peers;
mod rounds;
mod service_state;
mod settings;
mod state_size;

use std::net::TcpListener;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use tokio::task::JoinSet;

use self::authentication::Authenticator;
use crate::{NodeStatus, RegistryConfig, RegistryError};

/// The sockets of a node, for callers that bind free ports before they write configurations.
#[derive(Debug)]
pub struct RegistryListeners {
    /// Replaces `listen_address`.
    pub client: TcpListener,
    /// Replaces `peer_listen_address`.
    pub peer: TcpListener,
    /// Replaces `http_listen_address`.
    pub http: Option<TcpListener>,
}

/// Settings that a configuration file cannot hold.
#[derive(Default)]
pub struct RegistryOptions {
    /// Sockets to use instead of binding the configured addresses.
    pub listeners: Option<RegistryListeners>,
    /// The source of injected faults.
    #[cfg(feature = "simulation")]
    pub fault_hook: Option<std::sync::Arc<dyn crate::FaultHook>>,
}

/// A running registry node. Dropping it stops the node.
pub struct Registry {
    tasks: JoinSet<()>,
    status: watch::Receiver<NodeStatus>,
    checkpoint_time: watch::Receiver<Instant>,
}

impl Registry {
    /// Starts a node and returns once its sockets are bound. A new cluster serves once all of
    /// its nodes have started.
    pub async fn start(
        config: RegistryConfig,
        options: RegistryOptions,
    ) -> Result<Self, RegistryError> {
        let (settings, directory_lock) = settings::load_settings(
            &config,
            #[cfg(feature = "simulation")]
            options.fault_hook.clone(),
        )?;
        let listeners = options.listeners.map_or_else(|| bind_listeners(&config), Ok)?;
        let key = settings.secret_key.clone();
        let peer_queues = driver::PeerQueues::default();
        let driver = driver::start_driver(
            settings,
            directory_lock,
            peer_queues.clone(),
            #[cfg(feature = "simulation")]
            options.fault_hook,
        )?;

        let (mut tasks, peer_runtime) = (JoinSet::new(), peers::start_runtime(&driver)?);
        let dialers = peers::run_dialers(driver.clone(), key.clone(), config.clone(), peer_queues);
        tasks.spawn_on(dialers, &peer_runtime);
        {
            let _context = peer_runtime.enter();
            tasks.spawn(peers::accept_peers(driver.clone(), &key, listeners.peer)?);
        }
        let (authenticator, authentication_task) = Authenticator::new(driver.clone());
        tasks.spawn(authentication_task);
        tasks.spawn(clients::accept_clients(
            driver.clone(),
            authenticator,
            &key,
            listeners.client,
        )?);
        if let Some(listener) = listeners.http {
            listener.set_nonblocking(true)?;
            tasks.spawn(http::serve_log(
                driver.clone(),
                listener.try_into()?,
                config.is_log_public,
            ));
        }
        Ok(Self { tasks, status: driver.status, checkpoint_time: driver.checkpoint_time })
    }

    /// Returns what `GET /status` reports.
    pub fn get_status(&self) -> NodeStatus {
        self.status.borrow().clone()
    }

    /// Returns the time since the node received its latest checkpoint, or since it started.
    pub fn get_checkpoint_age(&self) -> Duration {
        self.checkpoint_time.borrow().elapsed()
    }

    /// Waits until the node holds a signed checkpoint.
    pub async fn wait_until_serving(&self) -> Result<(), RegistryError> {
        let mut status = self.status.clone();
        let result = status.wait_for(|status| status.checkpoint_size.is_some()).await;
        result.map(drop).map_err(|_| RegistryError::Stopped)
    }

    /// Stops the node and releases its sockets and data directory.
    pub async fn shutdown(mut self) {
        self.tasks.shutdown().await;
        while self.status.changed().await.is_ok() {}
    }
}

fn bind_listeners(config: &RegistryConfig) -> Result<RegistryListeners, RegistryError> {
    let bind_address = |address: &String| {
        TcpListener::bind(address)
            .map_err(|error| RegistryError::Bind { address: address.clone(), error })
    };
    let http = config.http_listen_address.as_ref().map(bind_address).transpose()?;
    if let Some(address) = http.as_ref().map(TcpListener::local_addr).transpose()?
        && !(address.ip().is_loopback() || config.is_log_public)
    {
        return Err(RegistryError::ExposedLog(address));
    }
    Ok(RegistryListeners {
        client: bind_address(&config.listen_address)?,
        peer: bind_address(&config.peer_listen_address)?,
        http,
    })
}
