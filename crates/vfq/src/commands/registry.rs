//! `vfq registry`: runs a registry node, and repairs a registry that has lost nodes.

use std::path::{Path, PathBuf};

use vfq_registry::{Registry, RegistryConfig, RegistryError, RegistryOptions, force_recovery};

use crate::exit::{CommandResult, Failure, FailureKind, classify_file_error};
use crate::output::print_diagnostic;
use crate::process::block_on;
use crate::server::Monitoring;

#[derive(clap::Subcommand)]
pub enum RegistryCommand {
    /// Run a registry node
    Run {
        /// The node's configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Resume without nodes that cannot return. Writes that only they hold are lost
    Recover {
        /// The configuration of a running node on this machine that reports needs_operator
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// The indexes of the nodes that this node reports as missing, such as 3,4
        #[arg(long, value_name = "INDEXES", value_delimiter = ',')]
        missing: Vec<usize>,
    },
}

impl RegistryCommand {
    pub fn run(self) -> CommandResult {
        match self {
            Self::Run { config } => block_on(run_node(&config)),
            Self::Recover { config, missing } => block_on(recover_cluster(&config, missing)),
        }
    }
}

async fn run_node(config_file: &Path) -> CommandResult {
    let config = RegistryConfig::load(config_file).map_err(Failure::usage)?;
    let monitoring = Monitoring::bind(config.metrics_listen_address.as_deref()).await?;
    let registry =
        Registry::start(config, RegistryOptions::default()).await.map_err(classify_error)?;
    monitoring.serve_until_signal(&registry).await?;
    registry.shutdown().await;
    Ok(())
}

async fn recover_cluster(config_file: &Path, missing_nodes: Vec<usize>) -> CommandResult {
    let config = RegistryConfig::load(config_file).map_err(Failure::usage)?;
    force_recovery(&config, missing_nodes.into_iter().collect()).await.map_err(classify_error)?;
    print_diagnostic("Recovery has started. `vfq ready` waits until it has finished.");
    Ok(())
}

/// Assigns `error` its exit code. A supervisor does not restart a node after a usage error.
fn classify_error(error: RegistryError) -> Failure {
    let kind = match &error {
        RegistryError::File(error) => classify_file_error(error),
        RegistryError::InvalidGenesis(_)
        | RegistryError::KeySet(_)
        | RegistryError::WrongKey { .. }
        | RegistryError::WrongPeerCount { .. }
        | RegistryError::InvalidSignatureCount { .. }
        | RegistryError::InvalidMarkDirectory(_)
        | RegistryError::ExposedLog(_) => FailureKind::Usage,
        _ => FailureKind::Other,
    };
    Failure::new(kind, error)
}
