//! How commands find an analyst's configuration and open a session with it.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::Duration;

use vfq_admin::{AdminError, Steward};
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
    /// No [`Steward`] stays open, because its lock would let a coordinator delay a revocation.
    config_file: PathBuf,
    /// Why the saved state could not be compared with the log. It is then not replaced.
    check_error: Option<String>,
}

impl StewardSession {
    /// Updates `config_file` from the network file, if its directory is writable, and connects.
    /// Fails if the log has lost the steward's saved state.
    pub async fn open(config_file: &Path) -> CommandResult<Self> {
        if let Ok(steward) = Steward::open(config_file)
            && let Err(error) = steward.refresh_configuration()
        {
            print_diagnostic(format!("note: the configuration may be outdated: {error}"));
        }
        let session = open_session(config_file, None).await?;
        let saved = (Steward::open(config_file).ok())
            .and_then(|steward| steward.read_saved_state(&session.state()).ok()?);
        let mut check_error = None;
        if let Some((log_root, saved)) = saved {
            match session.has_checkpoint(saved.tree_size(), log_root).await {
                Ok(true) => {}
                Ok(false) => return Err(AdminError::LostCheckpoint(saved.tree_size()).into()),
                // The proof can need a damaged block, which the change itself does not.
                Err(QueryError::Unavailable(reason)) => check_error = Some(reason),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(Self { session, config_file: config_file.to_owned(), check_error })
    }

    /// Logs `action`, and saves the resulting state for `vfq steward recover`.
    pub async fn submit_action(&self, action: Action) -> Result<VerifiedReceipt, QueryError> {
        let receipt = self.session.submit_action(action).await?;
        if let Some(error) = &self.check_error {
            report_unsaved_state(error);
        } else if Steward::open(&self.config_file).is_ok() {
            let save_state = async {
                let state = self.session.sync().await?;
                let steward = Steward::open(&self.config_file)?;
                anyhow::Ok(steward.save_state(state.checkpoint().root(), &state)?)
            };
            save_state.await.unwrap_or_else(report_unsaved_state);
        }
        Ok(receipt)
    }
}

/// Reports an `error` that must not fail the command, because its change is logged.
pub fn report_unsaved_state(error: impl Display) {
    print_diagnostic(format!(
        "note: the change is logged, but only a coordinator can restore it after a disaster: {error}"
    ));
}
