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
        /// After a disaster: offer the state file to `vfq steward recover`, and serve no query until then
        #[arg(long)]
        await_epoch: bool,
    },
}

impl CoordinatorCommand {
    pub fn run(self) -> CommandResult {
        let Self::Run { config, await_epoch } = self;
        let config = CoordinatorConfig::load(&config).map_err(Failure::usage)?;
        block_on(run_coordinator(config, await_epoch))
    }
}

async fn run_coordinator(config: CoordinatorConfig, mut awaits_epoch: bool) -> CommandResult {
    let monitoring = Monitoring::bind(config.metrics_listen_address.as_deref()).await?;
    let mut key_set = None;
    while serve_epoch(config.clone(), &mut key_set, &mut awaits_epoch, &monitoring).await? {}
    Ok(())
}

/// Returns whether a new epoch, and not a signal, has stopped the coordinator. `key_set` carries the
/// registry's keys into that epoch, because those of `config` may all be replaced. `awaits_epoch` is
/// cleared if that epoch is the awaited one.
async fn serve_epoch(
    config: CoordinatorConfig,
    key_set: &mut Option<RegistryKeySet>,
    awaits_epoch: &mut bool,
    monitoring: &Monitoring,
) -> CommandResult<bool> {
    let options = CoordinatorOptions {
        registry_key_set: key_set.take(),
        state_file: Some(config.secret_key_file.with_extension("state")),
        awaits_epoch: *awaits_epoch,
        ..Default::default()
    };
    let result = Coordinator::start(config, options).await;
    let coordinator = result.map_err(|error| match error {
        CoordinatorError::File(error) => Failure::usage(error),
        CoordinatorError::NoRegistryNodes | CoordinatorError::NoStateFile => Failure::usage(error),
        CoordinatorError::Listen(..) | CoordinatorError::Thread(_) => error.into(),
    })?;
    tracing::info!(address = %coordinator.local_address(), "coordinator is listening");
    let new_epoch = async {
        *key_set = Some(coordinator.wait_for_new_epoch().await);
        // A stale node can have led the mirror into a history that an earlier recovery abandoned.
        *awaits_epoch &= !coordinator.has_seen_fresh_checkpoint();
    };
    let has_new_epoch = monitoring.serve_until_new_epoch(&coordinator, new_epoch).await?;
    if !has_new_epoch {
        coordinator.drain_requests().await;
    }
    coordinator.shutdown().await;
    Ok(has_new_epoch)
}
