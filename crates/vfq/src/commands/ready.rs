//! `vfq ready`: waits for the readiness endpoint of a server on this machine.

use std::io::{Write, stdout};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{anyhow, ensure};
use vfq_files::read_toml;

use crate::exit::{CommandResult, Failure, FailureKind};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct ReadyCommand {
    /// The configuration of a registry node, a coordinator, a certifier or an owner
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// How long to wait. With 0 the server is asked once
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    timeout: u32,
}

/// The key that the configurations of all servers share.
#[derive(serde::Deserialize)]
struct ServerConfig {
    metrics_listen_address: String,
}

impl ReadyCommand {
    pub fn run(self) -> CommandResult {
        let config: ServerConfig = read_toml(&self.config).map_err(Failure::usage)?;
        if config.metrics_listen_address.ends_with(":0") {
            return Err(Failure::usage(anyhow!(
                "metrics_listen_address has port 0, so only the server's log has its port"
            )));
        }
        let url = format!("http://{}/readyz", config.metrics_listen_address);
        let deadline = Instant::now() + Duration::from_secs(self.timeout.into());
        while let Err(error) = check_readiness(&url) {
            if Instant::now() >= deadline {
                let error = error.context(format!("{url} is not ready"));
                return Err(Failure::new(FailureKind::Unavailable, error));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(writeln!(stdout(), "ready")?)
    }
}

fn check_readiness(url: &str) -> anyhow::Result<()> {
    let request = ureq::get(url).config().timeout_global(Some(REQUEST_TIMEOUT));
    let mut response =
        request.http_status_as_error(false).max_redirects(0).proxy(None).build().call()?;
    let body = response.body_mut().read_to_string()?;
    ensure!(response.status().is_success(), "{}", body.trim_end());
    Ok(())
}
