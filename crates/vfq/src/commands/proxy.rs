//! `vfq proxy`: serves verified answers to PostgreSQL clients and to a web console.

use std::io::{self, IsTerminal, Write};
use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};

use vfq_client::{ClientConfig, QuerySettings, Session};
use vfq_proxy::{Backend, Proxy, Token};

use super::session::ConfigArgument;
use crate::exit::{CommandResult, Failure};
use crate::process::{block_on, wait_for_shutdown_signal};

#[derive(clap::Args)]
pub struct ProxyCommand {
    #[command(flatten)]
    config: ConfigArgument,
    /// The token that clients must present, created if absent [default: the configuration's path
    /// with the extension .token]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The loopback address to listen on. Other machines need a tunnel, such as ssh -L
    #[arg(long, value_name = "IP", default_value_t = Ipv4Addr::LOCALHOST.into())]
    listen: IpAddr,
    /// The port for PostgreSQL clients. 0 takes a free one
    #[arg(long, value_name = "PORT", default_value_t = 5433)]
    postgres_port: u16,
    /// The port of the web console. 0 takes a free one
    #[arg(long, value_name = "PORT", default_value_t = 5480)]
    console_port: u16,
    /// Clients' initial coverage threshold
    #[arg(long, value_name = "FRACTION", default_value_t = QuerySettings::default().min_coverage)]
    min_coverage: f64,
    /// Clients' initial masking of values that rest on 1 to N-1 patients, or records without a patient_id
    #[arg(long, value_name = "N")]
    min_cell_count: Option<u64>,
}

impl ProxyCommand {
    pub fn run(self) -> CommandResult {
        let Self { listen, min_coverage, min_cell_count, .. } = self;
        if !listen.is_loopback() {
            return Err(Failure::usage(anyhow::anyhow!(
                "--listen {listen} must be a loopback address: connections are not encrypted, so \
                 the network could read the token and alter answers. Use a tunnel, such as ssh -L"
            )));
        }
        let default_settings = QuerySettings { min_coverage, min_cell_count, ..Default::default() };
        default_settings.to_options().map_err(Failure::usage)?;
        let config = ClientConfig::read(&self.config.path).map_err(Failure::usage)?;
        let token_file =
            self.token_file.unwrap_or_else(|| self.config.path.with_extension("token"));
        let token = Token::read_or_create(&token_file).map_err(Failure::usage)?;
        block_on(async {
            let proxy = Proxy::bind(
                (listen, self.postgres_port).into(),
                (listen, self.console_port).into(),
            )
            .await?;
            let session = Session::connect(&config).await?;
            print_addresses(&proxy, &token, &token_file)?;
            tokio::select! {
                () = proxy.serve_clients(Backend { session, token, default_settings }) => Ok(()),
                result = wait_for_shutdown_signal() => Ok(result?),
            }
        })
    }
}

/// Only a terminal gets a link with the token, because any other output may be a log.
fn print_addresses(proxy: &Proxy, token: &Token, token_file: &Path) -> io::Result<()> {
    let mut output = io::stdout().lock();
    let fragment = if output.is_terminal() {
        format!("#token={}", token.expose_secret())
    } else {
        String::new()
    };
    writeln!(output, "PostgreSQL  postgresql://{}/vfq", proxy.postgres_address())?;
    writeln!(output, "Console     http://{}/{fragment}", proxy.console_address())?;
    writeln!(output, "Password    the token in {}", token_file.display())
}
