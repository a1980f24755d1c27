//! `vfq registry`: runs a node, and archives its old entries.

use std::path::{Path, PathBuf};

use vfq_registry::{
    ArchiveAction, Registry, RegistryConfig, RegistryError, RegistryOptions, move_to_cold_storage,
};

use crate::exit::{CommandResult, Failure, FailureKind};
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
    /// Move the old part of the log to cold storage. The node may be running
    Archive {
        /// The configuration of a node on this machine
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
        /// An existing directory on the cold storage, which nodes can share
        #[arg(long = "to", value_name = "DIR")]
        cold_directory: PathBuf,
        /// The newest files of 1 GiB to keep, each of entries, offsets and every level of tiles
        #[arg(long, value_name = "GIB", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
        keep: u64,
    },
}

impl RegistryCommand {
    pub fn run(self) -> CommandResult {
        match self {
            Self::Run { config } => block_on(run_node(&config)),
            Self::Archive { config, cold_directory, keep } => {
                archive_entries(&config, &cold_directory, keep)
            }
        }
    }
}

async fn run_node(config_file: &Path) -> CommandResult {
    let config = RegistryConfig::load(config_file).map_err(classify_error)?;
    let monitoring = Monitoring::bind(config.metrics_listen_address.as_deref()).await?;
    let registry =
        Registry::start(config, RegistryOptions::default()).await.map_err(classify_error)?;
    monitoring.serve_until_signal(&registry).await?;
    registry.shutdown().await;
    Ok(())
}

fn archive_entries(
    config_file: &Path,
    cold_directory: &Path,
    kept_file_count: u64,
) -> CommandResult {
    let config = RegistryConfig::load(config_file).map_err(classify_error)?;
    let mut file_count = 0;
    let report_file = |path: &Path, action| {
        file_count += u64::from(action != ArchiveAction::Restore);
        let verb = match action {
            ArchiveAction::Copy => "Copied",
            ArchiveAction::Move | ArchiveAction::Link => "Archived",
            ArchiveAction::Restore => "Restored",
        };
        print_diagnostic(format!("{verb} {}", path.display()));
    };
    move_to_cold_storage(&config.data_directory, cold_directory, kept_file_count, report_file)
        .map_err(classify_error)?;
    print_diagnostic(format!("Archived {file_count} GiB of the log."));
    Ok(())
}

/// Assigns `error` its exit code. A supervisor does not restart a node after a usage error.
fn classify_error(error: RegistryError) -> Failure {
    let kind = match &error {
        RegistryError::File(_)
        | RegistryError::InvalidGenesis(_)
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
