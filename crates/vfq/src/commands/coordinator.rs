//! `vfq coordinator`: runs a coordinator.

use std::path::PathBuf;

use vfq_coordinator::{Coordinator, CoordinatorConfig, CoordinatorError, CoordinatorOptions};
use vfq_core::checkpoint::RegistryKeySet;

use crate::exit::{CommandResult, Failure};
use crate::process::block_on;
use crate::server::Monitoring;

#[derive(clap::Subcommand)]
pub enum CoordinatorCommand {
    /// Relay queries and mirror the registry until SIGINT or SIGTERM
    Run {
        /// The coordinator's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl CoordinatorCommand {
    pub fn run(self) -> CommandResult {
        let Self::Run { config } = self;
        let config = CoordinatorConfig::load(&config).map_err(Failure::usage)?;
        crate::allocator::retain_freed_memory();
        block_on(run_coordinator(config))
    }
}

async fn run_coordinator(config: CoordinatorConfig) -> CommandResult {
    let monitoring = Monitoring::bind(config.metrics_listen_address.as_deref()).await?;
    let mut key_set = None;
    while serve_epoch(config.clone(), &mut key_set, &monitoring).await? {}
    Ok(())
}

/// Returns whether a new epoch, and not a signal, has stopped the coordinator. `key_set` carries the
/// registry's keys into that epoch, because those of `config` may all be replaced.
async fn serve_epoch(
    config: CoordinatorConfig,
    key_set: &mut Option<RegistryKeySet>,
    monitoring: &Monitoring,
) -> CommandResult<bool> {
    let options = CoordinatorOptions { registry_key_set: key_set.take(), ..Default::default() };
    let result = Coordinator::start(config, options).await;
    let coordinator = result.map_err(|error| match error {
        CoordinatorError::File(error) => Failure::usage(error),
        CoordinatorError::NoRegistryNodes => Failure::usage(error),
        CoordinatorError::LogCopy(..)
        | CoordinatorError::Listen(..)
        | CoordinatorError::Thread(_) => error.into(),
    })?;
    tracing::info!(address = %coordinator.local_address(), "coordinator is listening");
    let new_epoch = async {
        *key_set = Some(coordinator.wait_for_new_epoch().await);
    };
    let has_new_epoch = monitoring.serve_until_new_epoch(&coordinator, new_epoch).await?;
    if !has_new_epoch {
        coordinator.drain_requests().await;
    }
    coordinator.shutdown().await;
    Ok(has_new_epoch)
}
