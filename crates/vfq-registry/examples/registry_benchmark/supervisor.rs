//! Runs one `vfq registry run` process and measures it from outside. It needs Linux's `/proc`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use tokio::process::Command;
use tokio::time::{Instant, sleep};
use vfq_files::{create_private_directory, write_secret_key, write_toml};
use vfq_net::{Endpoint, connect};
use vfq_registry::{RegistryConfig, create_usage_marker, write_genesis_file};
use vfq_replica::testing::{build_genesis, derive_key};

use crate::{CLUSTER_SIZE, Port, Topology};

const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// Exceeds the longest election timeout, so a killed leader takes no part in its own failover.
const RESTART_DELAY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Arguments {
    /// The vfq program
    #[arg(long, default_value = "vfq")]
    binary: PathBuf,
    /// The node's directory. It grows by about 1.5 kB a write
    #[arg(long)]
    dir: PathBuf,
    /// The index of the node
    #[arg(value_parser = clap::value_parser!(u8).range(..CLUSTER_SIZE as i64))]
    index: u8,
}

pub async fn supervise_node(topology: &Topology, arguments: &Arguments) -> anyhow::Result<()> {
    let config_file = write_config(topology, arguments)?;
    let endpoint = topology.get_endpoint(arguments.index.into());
    let mut command = Command::new(&arguments.binary);
    command.args(["registry", "run", "--config"]).arg(config_file).kill_on_drop(true);
    loop {
        let mut child = command.spawn()?;
        let pid = child.id().context("the node has no process id")?;
        std::fs::write(arguments.dir.join("pid"), pid.to_string())?;
        tokio::select! {
            status = child.wait() => println!("the node ended with {}", status?),
            () = report_usage(pid, &endpoint) => println!("the node ended"),
        }
        sleep(RESTART_DELAY).await;
    }
}

fn write_config(topology: &Topology, arguments: &Arguments) -> anyhow::Result<PathBuf> {
    let (directory, node_index) = (&arguments.dir, usize::from(arguments.index));
    let ip = if topology.hosts == ["127.0.0.1"] { "127.0.0.1" } else { "0.0.0.0" };
    let config = RegistryConfig {
        node_index,
        secret_key_file: "registry.key".into(),
        genesis_file: "genesis".into(),
        data_directory: "data".into(),
        // Every run has the same keys, so a mark in the default directory would outlive its data.
        mark_directory: Some("mark".into()),
        listen_address: format!("{ip}:{}", topology.get_port(node_index, Port::Client)),
        peer_listen_address: format!("{ip}:{}", topology.get_port(node_index, Port::Peer)),
        http_listen_address: Some(format!(
            "127.0.0.1:{}",
            topology.get_port(node_index, Port::Http)
        )),
        peer_addresses: (0..CLUSTER_SIZE)
            .map(|peer| topology.get_address(peer, Port::Peer))
            .collect(),
        ..RegistryConfig::default()
    };
    create_private_directory(directory)?;
    let genesis = build_genesis(topology.owners).sign(&derive_key("steward", 0));
    write_genesis_file(&directory.join(&config.genesis_file), &genesis)?;
    let key = derive_key("registry", arguments.index.into());
    write_secret_key(&directory.join(&config.secret_key_file), &key)?;
    create_usage_marker(&directory.join(&config.secret_key_file), genesis.body.network())?;
    let config_file = directory.join("registry.toml");
    write_toml(&config_file, &config)?;
    Ok(config_file)
}

/// Prints the time until the node admits a client, and then its usage until it ends.
async fn report_usage(pid: u32, endpoint: &Endpoint) {
    let start = Instant::now();
    while connect(endpoint, &derive_key("steward", 0)).await.is_err() {
        sleep(Duration::from_millis(10)).await;
    }
    println!("serving {:.0?} after the start", start.elapsed());
    while let Some((start_cpu_seconds, _)) = read_usage(pid) {
        sleep(REPORT_INTERVAL).await;
        if let Some((cpu_seconds, resident_mib)) = read_usage(pid) {
            let cores = (cpu_seconds - start_cpu_seconds) / REPORT_INTERVAL.as_secs_f64();
            println!("{cores:.3} cores, {resident_mib:.0} MiB resident");
        }
    }
}

/// Returns CPU seconds and resident MiB, assuming 100 clock ticks a second and 4 KiB pages.
fn read_usage(pid: u32) -> Option<(f64, f64)> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let read_field = |index| text.split(' ').nth(index)?.parse::<f64>().ok();
    Some(((read_field(13)? + read_field(14)?) / 100.0, read_field(23)? / 256.0))
}
