//! `vfq certifier`: runs a certifier.

use std::path::PathBuf;

use vfq_certifier::{Certifier, CertifierConfig, CertifierError};

use crate::exit::{CommandResult, Failure};
use crate::process::block_on;
use crate::server::Monitoring;

#[derive(clap::Subcommand)]
pub enum CertifierCommand {
    /// Verify owners' certificates and log attestations until SIGINT or SIGTERM
    Run {
        /// The certifier's configuration file
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

impl CertifierCommand {
    pub fn run(self) -> CommandResult {
        let Self::Run { config } = self;
        let config = CertifierConfig::load(&config).map_err(Failure::usage)?;
        block_on(run_certifier(config))
    }
}

async fn run_certifier(config: CertifierConfig) -> CommandResult {
    let monitoring = Monitoring::bind(config.metrics_listen_address.as_deref()).await?;
    let certifier = Certifier::start(config).await.map_err(|error| match error {
        CertifierError::File(_) | CertifierError::NoRegistryNodes => Failure::usage(error),
        CertifierError::DirectoryInUse(_) | CertifierError::Listen(..) => error.into(),
    })?;
    tracing::info!(address = %certifier.local_address(), "certifier is listening");
    monitoring.serve_until_signal(&certifier).await?;
    certifier.shutdown().await;
    Ok(())
}
