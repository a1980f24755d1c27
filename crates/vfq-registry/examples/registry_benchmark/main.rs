//! Measures a registry on one or several machines: write latency, capacity, failover, restart time
//! and memory. `journal/benchmarks-0.1.0.md` gives the commands.
//!
//! Every key is derived from a public seed, so the machines share no files. Anyone who reaches the
//! ports can therefore write to this registry.

mod load;
mod supervisor;

use clap::Parser;
use vfq_net::Endpoint;
use vfq_replica::testing::derive_key;

const CLUSTER_SIZE: usize = 5;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    topology: Topology,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run one node, restart it whenever it dies, and report its CPU, memory and restart time
    Node(supervisor::Arguments),
    /// Send root updates, and report their latency and the longest gap between receipts
    Load(load::Arguments),
}

/// What every process of one benchmark must agree on.
#[derive(clap::Args)]
struct Topology {
    /// The machines, over which the five nodes are spread in order
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1")]
    hosts: Vec<String>,
    /// The first of 15 consecutive ports
    #[arg(long, default_value_t = 7000)]
    first_port: u16,
    /// The number of owners. Each has at most one write in progress
    #[arg(long, default_value_t = 4_000)]
    owners: u32,
}

#[derive(Clone, Copy)]
enum Port {
    Client,
    Http,
    Peer,
}

impl Topology {
    fn get_port(&self, node_index: usize, port: Port) -> usize {
        usize::from(self.first_port) + 3 * node_index + port as usize
    }

    fn get_address(&self, node_index: usize, port: Port) -> String {
        format!("{}:{}", self.hosts[node_index % self.hosts.len()], self.get_port(node_index, port))
    }

    fn get_endpoint(&self, node_index: usize) -> Endpoint {
        Endpoint {
            address: self.get_address(node_index, Port::Client),
            public_key: derive_key("registry", node_index as u32).public_key(),
        }
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments { topology, command } = Arguments::parse();
    match command {
        Command::Node(arguments) => supervisor::supervise_node(&topology, &arguments).await,
        Command::Load(arguments) => load::run_load(&topology, &arguments).await,
    }
}
