//! How commands find an analyst's configuration and open a session with it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use vfq_admin::Steward;
use vfq_client::{ClientConfig, QueryError, Session, SessionOptions};
use vfq_core::entry::Action;
use vfq_verify::{VerifiedReceipt, VerifiedState};

use crate::exit::{CommandResult, Failure};
use crate::output::print_diagnostic;
use crate::process::block_on;

#[derive(clap::Args)]
pub struct ConfigArgument {
    /// The analyst's configuration
    #[arg(long = "config", value_name = "FILE", env = "VFQ_CONFIG")]
    pub path: PathBuf,
}

/// Opens a session for one command. It has just synced, so it needs no background sync.
pub async fn open_session(config_file: &Path, timeout: Option<Duration>) -> CommandResult<Session> {
    let config = ClientConfig::read(config_file).map_err(Failure::usage)?;
    let mut options = SessionOptions { sync_interval: None, ..SessionOptions::default() };
    options.request_timeout = options.request_timeout.min(timeout.unwrap_or(Duration::MAX));
    Ok(Session::connect_with(&config, options).await?)
}

/// Returns the registry state at a fresh checkpoint.
pub fn fetch_state(config_file: &Path) -> CommandResult<VerifiedState> {
    block_on(async { Ok(open_session(config_file, None).await?.state()) })
}

/// A session for a change that only the steward may make.
pub struct StewardSession {
    pub session: Session,
    config_file: PathBuf,
}

impl StewardSession {
    /// Updates `config_file` from the network file, if its directory is writable, and connects.
    /// No [`Steward`] stays open, because its lock would let a coordinator delay a revocation.
    pub async fn open(config_file: &Path) -> CommandResult<Self> {
        if let Ok(steward) = Steward::open(config_file)
            && let Err(error) = steward.refresh_configuration()
        {
            print_diagnostic(format!("note: the configuration may be outdated: {error}"));
        }
        Ok(Self {
            session: open_session(config_file, None).await?,
            config_file: config_file.to_owned(),
        })
    }

    /// Logs `action`, and then stores a copy of the state, which outlasts the loss of every server.
    pub async fn submit_action(&self, action: Action) -> Result<VerifiedReceipt, QueryError> {
        let receipt = self.session.submit_action(action).await?;
        if let Ok(steward) = Steward::open(&self.config_file)
            && let Err(error) = steward.store_coordinator_copy(receipt.checkpoint().signed()).await
        {
            print_diagnostic(format!("note: only the servers hold this change: {error}"));
        }
        Ok(receipt)
    }
}
