//! `vfq registry`: runs a registry node, and repairs a registry that has lost nodes.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use vfq_core::keys::PublicKey;
use vfq_files::{generate_secret_key, read_secret_key, read_toml, write_secret_key, write_toml};
use vfq_registry::{
    Registry, RegistryConfig, RegistryOptions, force_recovery, read_genesis_file, sign_next_key_set,
};

use crate::exit::{CommandResult, Failure};
use crate::process::{block_on, wait_for_shutdown_signal};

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
    /// Create a node's secret key and print its public key
    GenerateKey {
        /// The key file, which must not exist
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// As the steward, sign the key set that lets new nodes replace dead ones
    ReplaceNode(ReplaceNodeArguments),
}

#[derive(clap::Args)]
pub struct ReplaceNodeArguments {
    /// The network's genesis file
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The steward's secret key
    #[arg(long, value_name = "FILE")]
    steward_key: PathBuf,
    /// The output of the previous replacement, if there was one
    #[arg(long, value_name = "FILE")]
    previous_key_set: Option<PathBuf>,
    /// The index of a dead node and the public key of its replacement; repeatable
    #[arg(long, value_name = "INDEX=PUBLIC_KEY", required = true, value_parser = parse_replacement)]
    node: Vec<(usize, PublicKey)>,
    /// The size of a checkpoint that the registry holds. The new keys cannot sign a smaller one
    #[arg(long, value_name = "N", default_value_t = 0)]
    checkpoint_size: u64,
    /// The key set, for the new nodes' key_set_file
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

impl RegistryCommand {
    pub fn run(self) -> CommandResult {
        match self {
            Self::Run { config } => block_on(run_node(&config)),
            Self::Recover { config, missing } => block_on(recover_cluster(&config, missing)),
            Self::GenerateKey { output } => generate_key(&output),
            Self::ReplaceNode(arguments) => replace_nodes(&arguments),
        }
    }
}

async fn run_node(config_file: &Path) -> CommandResult {
    let config = RegistryConfig::load(config_file).map_err(Failure::usage)?;
    let registry = Registry::start(config, RegistryOptions::default()).await?;
    wait_for_shutdown_signal().await?;
    registry.shutdown().await;
    Ok(())
}

async fn recover_cluster(config_file: &Path, missing_nodes: Vec<usize>) -> CommandResult {
    let config = RegistryConfig::load(config_file).map_err(Failure::usage)?;
    force_recovery(&config, missing_nodes.into_iter().collect()).await?;
    eprintln!("Recovery has started. See http://{}/status", config.http_listen_address);
    Ok(())
}

fn generate_key(output_file: &Path) -> CommandResult {
    if output_file.exists() {
        return Err(Failure::usage(anyhow!("{} already exists", output_file.display())));
    }
    let key = generate_secret_key();
    write_secret_key(output_file, &key)?;
    writeln!(io::stdout(), "{}", key.public_key())?;
    Ok(())
}

fn replace_nodes(arguments: &ReplaceNodeArguments) -> CommandResult {
    let genesis = read_genesis_file(&arguments.genesis).map_err(Failure::usage)?.body;
    let steward_key = read_secret_key(&arguments.steward_key).map_err(Failure::usage)?;
    let current = match &arguments.previous_key_set {
        Some(path) => read_toml(path).map_err(Failure::usage)?,
        None => genesis.key_set.clone(),
    };
    let next = sign_next_key_set(
        &genesis,
        &current,
        &arguments.node,
        arguments.checkpoint_size,
        &steward_key,
    )
    .map_err(Failure::usage)?;
    write_toml(&arguments.output, &next)?;
    for key in &next.body.keys {
        writeln!(io::stdout(), "{key}")?;
    }
    Ok(())
}

fn parse_replacement(text: &str) -> anyhow::Result<(usize, PublicKey)> {
    let (index, public_key) = text.split_once('=').context("expected INDEX=PUBLIC_KEY")?;
    Ok((index.parse()?, public_key.parse().context("PUBLIC_KEY must be 64 hexadecimal digits")?))
}
