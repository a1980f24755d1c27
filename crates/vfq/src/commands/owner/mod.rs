//! `vfq owner`: runs a data owner and manages its rows.

mod announce;
mod audit;
mod drop_pin;
mod ingest;
mod loads;
mod publication;
mod queries;
mod reset;
mod status;
mod watch;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, anyhow};
use vfq_owner::{ControlClient, OwnerConfig, OwnerError, OwnerOptions, start_owner};
use vfq_replica::Rejection;

use self::publication::describe_publication;
use crate::exit::{CommandResult, Failure, FailureKind};
use crate::output::ReportFormat;
use crate::process::block_on;
use crate::server::Monitoring;

const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(clap::Subcommand)]
pub enum OwnerCommand {
    /// Run the owner until SIGINT or SIGTERM
    Run(ConfigArgument),
    /// Append, upsert, replace or delete rows from data files, and wait for their checkpoint
    Ingest(Box<ingest::Arguments>),
    /// Load each data file that appears or changes in a directory, until SIGINT or SIGTERM
    Watch(watch::Arguments),
    /// Print the stored loads, as CSV
    Loads(ConfigArgument),
    /// Revert a load: retract the rows that it added, and restore those that it retracted
    Undo(loads::UndoArguments),
    /// Retract every row and forget every load, as before loading all files again with patient keys
    Clear(loads::ClearArguments),
    /// Move loads without a key, such as those of earlier releases, to a source
    Assign(loads::AssignArguments),
    /// After a reset, publish restored rows although they predate a reset or retractions, or end an incomplete reload
    AcceptBackup(PublishArguments),
    /// While committed rows are missing, remove a wrong load and the replacements after it
    Discard(loads::DiscardArguments),
    /// Add an attribute to this owner's rows
    Announce(announce::Arguments),
    /// Leave every later answer at a pin, for good, so that the pin delays no erasure
    DropPin(drop_pin::Arguments),
    /// Show the state of the running owner
    Status(ReportArguments),
    /// Recompute the logged root from the stored rows
    Audit(ReportArguments),
    /// Print the log of who asked what, as CSV
    Queries(queries::Arguments),
    /// As the steward, log that an owner starts a new row log, and lift its suspension
    Reset(reset::Arguments),
}

#[derive(clap::Args)]
pub struct ConfigArgument {
    /// The owner's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

/// The arguments of the commands that publish a root.
#[derive(clap::Args)]
pub struct PublishArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// How long to wait for the network. Time spent on the rows does not count
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
}

#[derive(clap::Args)]
pub struct ReportArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// The output format
    #[arg(long, default_value = "table")]
    format: ReportFormat,
}

impl OwnerCommand {
    pub fn run(self) -> CommandResult {
        match self {
            Self::Run(config) => {
                config.restrict_cores()?;
                crate::allocator::retain_freed_memory();
                block_on(run_owner(config.read()?))
            }
            Self::Ingest(arguments) => {
                arguments.publish.config.block_on_with_cpu_limit(arguments.run())
            }
            Self::Watch(arguments) => block_on(arguments.run()),
            Self::Loads(config) => block_on(loads::print_loads(config)),
            Self::Undo(arguments) => {
                arguments.publish.config.block_on_with_cpu_limit(arguments.run())
            }
            Self::Clear(arguments) => {
                arguments.publish.config.block_on_with_cpu_limit(arguments.run())
            }
            Self::Assign(arguments) => {
                arguments.publish.config.block_on_with_cpu_limit(arguments.run())
            }
            Self::AcceptBackup(arguments) => {
                arguments.config.block_on_with_cpu_limit(loads::accept_backup(&arguments))
            }
            Self::Discard(arguments) => {
                arguments.publish.config.block_on_with_cpu_limit(arguments.run())
            }
            Self::Announce(arguments) => {
                arguments.publish.config.block_on_with_cpu_limit(arguments.run())
            }
            Self::DropPin(arguments) => {
                arguments.publish.config.block_on_with_cpu_limit(arguments.run())
            }
            Self::Status(arguments) => block_on(status::print_status(arguments)),
            Self::Audit(arguments) => {
                arguments.config.block_on_with_cpu_limit(audit::run_audit(&arguments))
            }
            Self::Queries(arguments) => block_on(arguments.run()),
            Self::Reset(arguments) => block_on(arguments.run()),
        }
    }
}

impl ConfigArgument {
    fn read(&self) -> CommandResult<OwnerConfig> {
        OwnerConfig::read(&self.config).map_err(Failure::usage)
    }

    /// Runs `command` on the cores that the configuration allows.
    fn block_on_with_cpu_limit(
        &self,
        command: impl Future<Output = CommandResult>,
    ) -> CommandResult {
        self.restrict_cores()?;
        block_on(command)
    }

    /// Applies to the calling thread, and to those that it starts later.
    fn restrict_cores(&self) -> CommandResult {
        Ok(self.read()?.limits.restrict_cores().context("cannot apply limits.cpu_cores")?)
    }

    /// Connects to the owner, which must be running.
    async fn connect_to_owner(&self) -> CommandResult<ControlClient> {
        let directory = self.read()?.data_directory;
        ControlClient::connect(&directory, Duration::MAX).await?.ok_or_else(|| {
            let error = anyhow!("no owner is running on {}", directory.display());
            Failure::new(FailureKind::Unavailable, error)
        })
    }
}

impl PublishArguments {
    /// Runs `operation` on the running owner, or on a temporary one.
    async fn control_owner<T>(
        &self,
        operation: impl AsyncFnOnce(&mut ControlClient) -> CommandResult<T>,
    ) -> CommandResult<T> {
        let timeout = Duration::from_secs(self.timeout.into());
        let client = ControlClient::connect_or_start(&self.config.read()?, timeout).await;
        let mut client = client.map_err(classify_error)?;
        let result = operation(&mut client).await;
        client.close().await;
        result
    }
}

async fn run_owner(config: OwnerConfig) -> CommandResult {
    let monitoring = Monitoring::bind(config.metrics_listen_address.as_deref()).await?;
    while serve_epoch(config.clone(), &monitoring).await? {}
    Ok(())
}

/// Returns whether a new epoch, and not a signal, has stopped the owner.
async fn serve_epoch(config: OwnerConfig, monitoring: &Monitoring) -> CommandResult<bool> {
    let owner = loop {
        match start_owner(config.clone(), OwnerOptions::default()).await {
            // A command that began while no owner was running holds the directory without a socket.
            Err(OwnerError::DirectoryInUse(path))
                if matches!(ControlClient::connect(&path, Duration::MAX).await, Ok(None)) => {}
            result => break result.map_err(classify_error)?,
        }
        tokio::time::sleep(LOCK_POLL_INTERVAL).await;
    };
    let starting_owner = owner.clone();
    tokio::spawn(async move {
        if let Ok(publication) = starting_owner.wait_until_ready().await {
            tracing::info!("ready: {}", describe_publication(&publication));
        }
    });
    let has_new_epoch =
        monitoring.serve_until_new_epoch(&owner, owner.wait_for_new_epoch()).await?;
    if !has_new_epoch {
        owner.drain_commands().await;
    }
    owner.shutdown().await;
    Ok(has_new_epoch)
}

fn classify_error(error: OwnerError) -> Failure {
    Failure::new(get_failure_kind(&error), error)
}

fn get_failure_kind(error: &OwnerError) -> FailureKind {
    match error {
        OwnerError::InvalidInput(_)
        | OwnerError::Refused(_)
        | OwnerError::TooManyRows { .. }
        | OwnerError::ReloadTooLong { .. }
        | OwnerError::LoadDiscarded => FailureKind::Usage,
        OwnerError::Rejected(rejection)
            if matches!(
                **rejection,
                Rejection::AttributeConflict { .. } | Rejection::BaseAttribute(_)
            ) =>
        {
            FailureKind::Usage
        }
        OwnerError::Timeout { .. }
        | OwnerError::Stopped
        | OwnerError::RowsLost(_)
        | OwnerError::LoadOutcomeUnknown(_) => FailureKind::Unavailable,
        _ => FailureKind::Other,
    }
}
