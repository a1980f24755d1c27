//! How commands find an analyst's configuration and open a session with it.

use std::path::{Path, PathBuf};
use std::time::Duration;

use vfq_client::{ClientConfig, Session, SessionOptions};
use vfq_verify::VerifiedState;

use crate::exit::{CommandResult, Failure};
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
    let mut options =
        SessionOptions { sync_interval: None, proof_cache_bytes: 0, ..SessionOptions::default() };
    options.request_timeout = options.request_timeout.min(timeout.unwrap_or(Duration::MAX));
    Ok(Session::connect_with(&config, options).await?)
}

/// Returns the registry state at a fresh checkpoint.
pub fn fetch_state(config_file: &Path) -> CommandResult<VerifiedState> {
    block_on(async { Ok(open_session(config_file, None).await?.state()) })
}
