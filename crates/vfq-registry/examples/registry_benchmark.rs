//! Measures a registry of five processes: idle CPU, write latency, restart time and failover.
//!
//! Usage: `registry_benchmark VFQ_BINARY RATE...`. Each rate, in root updates a second, is offered
//! for 10 s. The data is in `TMPDIR`, and takes about 6 KB a write. It reads `/proc`, so it needs
//! Linux.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use rayon::prelude::*;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use vfq_core::entry::{Genesis, Write};
use vfq_core::hash::Hash;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::keys::Signable;
use vfq_core::merkle::{compute_root, prove_consistency};
use vfq_core::root::OwnerRoot;
use vfq_core::testing::{UniformTree, build_genesis, derive_key};
use vfq_files::{write_secret_key, write_toml};
use vfq_net::protocol::{Request, RequestError};
use vfq_net::{Endpoint, RegistryClient, connect};
use vfq_registry::{RegistryConfig, write_genesis_file};

const OWNER_COUNT: u32 = 4_000;
const LOAD_SECONDS: u32 = 10;
const FAILOVER_ROUND_COUNT: usize = 10;

struct NodeProcess {
    command: Command,
    child: Child,
    endpoint: Endpoint,
}

#[tokio::main(worker_threads = 4)]
async fn main() {
    let mut arguments = std::env::args().skip(1);
    let binary =
        PathBuf::from(arguments.next().expect("usage: registry_benchmark VFQ_BINARY RATE..."));
    let directory = tempfile::tempdir().unwrap();
    let genesis = build_genesis(OWNER_COUNT);
    let network = genesis.network();
    let mut nodes = start_nodes(&binary, directory.path(), genesis);
    let endpoints: Vec<_> = nodes.iter().map(|node| node.endpoint.clone()).collect();
    futures::future::join_all(endpoints.iter().map(wait_until_serving)).await;
    let client = RegistryClient::new(&endpoints, &derive_key("coordinator", 0));
    let mut roots: Vec<_> = (0..OWNER_COUNT).map(build_empty_root).collect();

    for rate in
        std::iter::once(0).chain(arguments.map(|rate| rate.parse().expect("RATE is an integer")))
    {
        measure_load(&nodes, &client, &mut roots, network, rate).await;
        let follower = (find_leader(&client).await + 1) % nodes.len();
        nodes[follower].child.kill().await.unwrap();
        println!("  a killed follower serves again after {:.2?}", nodes[follower].restart().await);
    }

    let follower = (find_leader(&client).await + 1) % nodes.len();
    nodes[follower].child.kill().await.unwrap();
    std::fs::remove_dir_all(directory.path().join(follower.to_string())).unwrap();
    println!("a follower with an empty disk serves after {:.1?}", nodes[follower].restart().await);

    let mut gaps = Vec::new();
    for _ in 0..FAILOVER_ROUND_COUNT {
        sleep(Duration::from_secs(2)).await;
        let leader = &mut nodes[find_leader(&client).await];
        let start = Instant::now();
        leader.child.kill().await.unwrap();
        submit_write(&client, sign_next_root(&mut roots[0], network)).await;
        gaps.push(start.elapsed());
        leader.restart().await;
    }
    gaps.sort();
    println!("from SIGKILL of the leader to the next receipt: {gaps:.0?}");
    for node in &mut nodes {
        node.child.kill().await.unwrap();
    }
}

/// Latency runs from the scheduled time. An owner sends its next root after its previous receipt.
async fn measure_load(
    nodes: &[NodeProcess],
    client: &RegistryClient,
    roots: &mut [OwnerRoot],
    network: NetworkId,
    rate: u32,
) {
    let build_schedule = |root: &mut OwnerRoot| -> Vec<_> {
        let indexes = (root.owner.0..rate * LOAD_SECONDS).step_by(OWNER_COUNT as usize);
        indexes
            .map(|index| (Duration::from_secs(index.into()) / rate, sign_next_root(root, network)))
            .collect()
    };
    let schedules: Vec<_> = roots.par_iter_mut().map(build_schedule).collect();
    let (start, start_usage): (_, Vec<_>) =
        (Instant::now(), nodes.iter().map(NodeProcess::read_usage).collect());
    let mut owners = JoinSet::new();
    for schedule in schedules {
        let client = client.clone();
        owners.spawn(async move {
            let mut latencies = Vec::new();
            for (offset, write) in schedule {
                sleep_until(start + offset).await;
                submit_write(&client, write).await;
                latencies.push(start.elapsed() - offset);
            }
            latencies
        });
    }
    let mut latencies = owners.join_all().await.concat();
    sleep_until(start + Duration::from_secs(LOAD_SECONDS.into())).await;
    let seconds = start.elapsed().as_secs_f64();
    latencies.sort();
    let [p50, p99] = [50, 99]
        .map(|percent| latencies.get(latencies.len() * percent / 100).copied().unwrap_or_default());
    println!(
        "offered {rate}/s: completed {:.0}/s, p50 {p50:.1?}, p99 {p99:.1?}",
        latencies.len() as f64 / seconds
    );
    let usage = nodes.iter().map(NodeProcess::read_usage).zip(start_usage);
    let (cores, memory_mib): (Vec<_>, Vec<_>) =
        usage.map(|(end, start)| ((end.0 - start.0) / seconds, end.1)).unzip();
    println!("  cores {cores:.3?}, resident MiB {memory_mib:.0?}");
}

fn start_nodes(binary: &Path, directory: &Path, genesis: Genesis) -> Vec<NodeProcess> {
    write_genesis_file(&directory.join("genesis"), &genesis.sign(&derive_key("steward", 0)))
        .unwrap();
    let sockets = [(); 3].map(|()| [(); 5].map(|()| TcpListener::bind("127.0.0.1:0").unwrap()));
    let [clients, peers, http] =
        sockets.map(|sockets| sockets.map(|socket| socket.local_addr().unwrap().to_string()));
    println!("log at http://{}", http[0]);
    let start_node = |node_index: usize| {
        let config = RegistryConfig {
            node_index,
            secret_key_file: format!("{node_index}.key").into(),
            genesis_file: "genesis".into(),
            key_set_file: None,
            data_directory: node_index.to_string().into(),
            mark_directory: Some("marks".into()),
            listen_address: clients[node_index].clone(),
            peer_listen_address: peers[node_index].clone(),
            http_listen_address: http[node_index].clone(),
            peer_addresses: peers.to_vec(),
            min_signature_count: None,
        };
        let (key, config_file) = (
            derive_key("registry", node_index as u32),
            directory.join(format!("{node_index}.toml")),
        );
        write_secret_key(&directory.join(&config.secret_key_file), &key).unwrap();
        write_toml(&config_file, &config).unwrap();
        let mut command = Command::new(binary);
        command.args(["registry", "run", "--config"]).arg(config_file).kill_on_drop(true);
        if std::env::var_os("VFQ_LOG").is_none() {
            command.stderr(Stdio::null());
        }
        let endpoint = Endpoint { address: config.listen_address, public_key: key.public_key() };
        NodeProcess { child: command.spawn().unwrap(), command, endpoint }
    };
    (0..peers.len()).map(start_node).collect()
}

impl NodeProcess {
    async fn restart(&mut self) -> Duration {
        let start = Instant::now();
        self.child = self.command.spawn().unwrap();
        wait_until_serving(&self.endpoint).await;
        start.elapsed()
    }

    /// Returns CPU seconds and resident MiB, assuming 100 clock ticks a second and 4 KiB pages.
    fn read_usage(&self) -> (f64, f64) {
        let text =
            std::fs::read_to_string(format!("/proc/{}/stat", self.child.id().unwrap())).unwrap();
        let [user_ticks, system_ticks, page_count] =
            [13, 14, 23].map(|index| text.split(' ').nth(index).unwrap().parse::<f64>().unwrap());
        ((user_ticks + system_ticks) / 100.0, page_count / 256.0)
    }
}

async fn wait_until_serving(endpoint: &Endpoint) {
    while connect(endpoint, &derive_key("steward", 0)).await.is_err() {
        sleep(Duration::from_millis(10)).await;
    }
}

/// Only the leader accepts a nonce root.
async fn find_leader(client: &RegistryClient) -> usize {
    for (index, link) in client.links().iter().enumerate().cycle() {
        if link.call(Request::SealNonces(Hash::ZERO)).await.is_ok() {
            return index;
        }
        sleep(Duration::from_millis(10)).await;
    }
    unreachable!("a cycle does not end")
}

async fn submit_write(client: &RegistryClient, write: Write) {
    while let Err(error) = client.submit(write.clone()).await {
        assert!(
            matches!(error, RequestError::Unavailable(_) | RequestError::Overloaded(_)),
            "{error}"
        );
    }
}

fn build_empty_root(owner: u32) -> OwnerRoot {
    OwnerRoot {
        owner: OwnerId(owner),
        version: 0,
        previous_root: Hash::ZERO,
        row_count: 0,
        row_log_root: Hash::ZERO,
        view_count: 0,
        attribute_count: 0,
        view_slots: [Hash([1; 32]); _],
    }
}

/// Appends 250 rows to about 3 million, which gives the consistency proof its usual length.
fn sign_next_root(root: &mut OwnerRoot, network: NetworkId) -> Write {
    let row_count = root.row_count.max(3_000_001) + 250;
    let proof = prove_consistency(&UniformTree, root.row_count, row_count).unwrap();
    if root.version > 0 {
        root.previous_root = root.compute_digest(network);
    }
    (root.version, root.row_count) = (root.version + 1, row_count);
    root.row_log_root = compute_root(&UniformTree, row_count).unwrap();
    Write::sign_root(root.clone(), proof, network, &derive_key("owner", root.owner.0))
}
