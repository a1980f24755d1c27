//! Starts and stops the nodes of a test registry, and writes to it.

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use vfq_core::entry::{Genesis, Write};
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_core::merkle::{LogHasher, verify_consistency};
use vfq_core::sync::Receipt;
use vfq_files::{read_secret_key, write_secret_key};
use vfq_net::{Endpoint, RegistryClient};
use vfq_protocol::RequestError;
use vfq_registry::log_copy::report_to_nodes;
use vfq_registry::{
    FaultHook, NodeRole, NodeStatus, Registry, RegistryConfig, RegistryListeners, RegistryOptions,
    WriteFault, create_usage_marker, write_genesis_file,
};
use vfq_replica::testing::{ORIGIN, TestRegistry, build_genesis, derive_key};
use vfq_verify::{Trust, verify_receipt};

pub const OWNER_COUNT: u32 = 300;

/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(90);

pub struct Cluster {
    pub nodes: Vec<TestNode>,
    pub genesis: Genesis,
    /// Tracks each owner's latest root, so that the next one can be built.
    pub model: TestRegistry,
    pub directory: TempDir,
}

pub struct TestNode {
    pub config: RegistryConfig,
    pub write_fault: Arc<SettableFault>,
    /// They stay bound while the node is stopped, so that no other process takes their ports.
    sockets: [TcpListener; 3],
    registry: Option<Registry>,
    /// The coordinators, which report empty copies to the node.
    reporters: JoinSet<std::convert::Infallible>,
}

#[derive(Default)]
pub struct SettableFault(pub Mutex<Option<WriteFault>>);

impl FaultHook for SettableFault {
    fn get_write_fault(&self) -> Option<WriteFault> {
        *self.0.lock()
    }

    fn get_clock_offset_ms(&self) -> i64 {
        0
    }
}

impl Cluster {
    pub async fn start(node_count: usize) -> Self {
        let steward_key = derive_key("steward", 0);
        let mut genesis = build_genesis(OWNER_COUNT);
        genesis.key_set.body.keys.truncate(node_count);
        genesis.key_set =
            Signed::sign(genesis.key_set.body.clone(), genesis.network(), &steward_key);
        let directory = tempfile::tempdir().unwrap();
        let genesis_file = directory.path().join("genesis");
        write_genesis_file(&genesis_file, &genesis.clone().sign(&steward_key)).unwrap();

        let bind_sockets = |_| [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let format_address = |socket: &TcpListener| socket.local_addr().unwrap().to_string();
        let sockets: Vec<_> = (0..node_count).map(bind_sockets).collect();
        let peer_addresses: Vec<_> =
            sockets.iter().map(|[_, peer, _]| format_address(peer)).collect();
        let mut nodes = Vec::new();
        for (node_index, sockets) in sockets.into_iter().enumerate() {
            let build_path =
                |name: &str| -> PathBuf { directory.path().join(format!("{name}-{node_index}")) };
            let [listen_address, peer_listen_address, http_listen_address] =
                sockets.each_ref().map(format_address);
            let config = RegistryConfig {
                node_index,
                secret_key_file: build_path("key"),
                genesis_file: genesis_file.clone(),
                data_directory: build_path("data"),
                mark_directory: Some(build_path("mark")),
                listen_address,
                peer_listen_address,
                http_listen_address: Some(http_listen_address),
                peer_addresses: peer_addresses.clone(),
                ..RegistryConfig::default()
            };
            write_secret_key(&config.secret_key_file, &derive_key("registry", node_index as u32))
                .unwrap();
            create_usage_marker(&config.secret_key_file, genesis.network()).unwrap();
            let mut node = TestNode {
                config,
                write_fault: Arc::default(),
                sockets,
                registry: None,
                reporters: JoinSet::new(),
            };
            node.start().await;
            nodes.push(node);
        }
        Self { nodes, model: TestRegistry::from_genesis(genesis.clone()), genesis, directory }
    }

    pub fn connect_client(&self, role: &str) -> RegistryClient {
        let endpoints: Vec<_> = self.nodes.iter().map(TestNode::get_endpoint).collect();
        RegistryClient::new(&endpoints, &derive_key(role, 0))
    }

    pub fn build_root_update(&mut self, owner: u32) -> Write {
        let (root, proof) = self.model.build_uncommitted_root(OwnerId(owner), 1);
        let write =
            Write::sign_root(root, proof, self.genesis.network(), &derive_key("owner", owner));
        self.model.apply_write(&write).unwrap();
        write
    }

    /// Publishes a new root for each of the first `owner_count` owners, and returns the receipt
    /// with the latest checkpoint.
    pub async fn publish_roots(&mut self, owner_count: u32) -> Receipt {
        let client = self.connect_client("coordinator");
        let writes: Vec<_> = (0..owner_count).map(|owner| self.build_root_update(owner)).collect();
        let receipts =
            futures::future::try_join_all(writes.iter().map(|write| submit_write(&client, write)))
                .await;
        receipts.unwrap().into_iter().max_by_key(|receipt| receipt.checkpoint.body.size).unwrap()
    }

    /// Asserts that the registry accepts a write, and that every running node then serves a log
    /// that extends the checkpoint of `receipt`.
    pub async fn assert_extends(&mut self, receipt: &Receipt) {
        let (old, new) = (&receipt.checkpoint.body, self.publish_roots(1).await.checkpoint.body);
        for node in self.nodes.iter().filter(|node| node.registry.is_some()) {
            let client = RegistryClient::new(&[node.get_endpoint()], &derive_key("steward", 0));
            let prefix =
                wait_for(async || client.prove_consistency(old.size, new.size).await.ok()).await;
            verify_consistency::<LogHasher>(
                old.size,
                &old.root,
                new.size,
                &new.root,
                &prefix.proof,
            )
            .unwrap();
        }
    }

    pub async fn find_leader(&self) -> usize {
        let is_leader = |node: &TestNode| {
            node.registry
                .as_ref()
                .is_some_and(|registry| registry.get_status().role == NodeRole::Leader)
        };
        wait_for(async || self.nodes.iter().position(is_leader)).await
    }
}

impl TestNode {
    pub async fn start(&mut self) {
        let [client, peer, http] =
            self.sockets.each_ref().map(|socket| socket.try_clone().unwrap());
        let options = RegistryOptions {
            listeners: Some(RegistryListeners { client, peer, http: Some(http) }),
            fault_hook: Some(self.write_fault.clone()),
        };
        self.registry = Some(Registry::start(self.config.clone(), options).await.unwrap());
        self.reporters = JoinSet::from_iter((0..2).map(|index| {
            let client =
                RegistryClient::new(&[self.get_endpoint()], &derive_key("coordinator", index));
            let (_, empty_copy) = tokio::sync::watch::channel(None);
            async move { report_to_nodes(&client.links(), None, empty_copy).await }
        }));
    }

    pub async fn stop(&mut self) {
        self.registry.take().unwrap().shutdown().await;
    }

    /// Stops the node and erases its restart mark, as a reboot does.
    pub async fn power_off(&mut self) {
        self.stop().await;
        std::fs::remove_dir_all(self.config.mark_directory.as_ref().unwrap()).unwrap();
    }

    pub fn erase_disk(&self) {
        std::fs::remove_dir_all(&self.config.data_directory).unwrap();
    }

    pub fn get_endpoint(&self) -> Endpoint {
        let public_key = read_secret_key(&self.config.secret_key_file).unwrap().public_key();
        Endpoint { address: self.config.listen_address.clone(), public_key }
    }

    pub async fn wait_for_status(&self, is_expected: impl Fn(&NodeStatus) -> bool) -> NodeStatus {
        wait_for(async || Some(self.registry.as_ref().unwrap().get_status()).filter(&is_expected))
            .await
    }

    /// Returns the status code and the body.
    pub async fn fetch_path(&self, path: &str) -> (u16, Vec<u8>) {
        self.fetch_path_with_host(path, "localhost").await
    }

    pub async fn fetch_path_with_host(&self, path: &str, host: &str) -> (u16, Vec<u8>) {
        let mut stream =
            TcpStream::connect(self.config.http_listen_address.as_ref().unwrap()).await.unwrap();
        stream
            .write_all(format!("GET {path} HTTP/1.0\r\nHost: {host}\r\n\r\n").as_bytes())
            .await
            .unwrap();
        let mut response = Vec::new();
        stream.read_to_end(&mut response).await.unwrap();
        let body = response
            .split_off(response.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4);
        (String::from_utf8(response).unwrap().split(' ').nth(1).unwrap().parse().unwrap(), body)
    }
}

/// Submits `write` until the registry decides on it, and verifies the receipt.
pub async fn submit_write(client: &RegistryClient, write: &Write) -> Result<Receipt, RequestError> {
    let receipt = retry_while_unavailable(async || client.submit(write.clone()).await).await?;
    let trust = Trust::new(ORIGIN, derive_key("steward", 0).public_key());
    verify_receipt(&trust, write, &receipt).unwrap();
    Ok(receipt)
}

/// A client gives up on a request after 4 s, which a loaded machine can exceed.
pub async fn retry_while_unavailable<T>(
    send_request: impl AsyncFn() -> Result<T, RequestError>,
) -> Result<T, RequestError> {
    let is_decided = |result: &_| !matches!(result, Err(RequestError::Unavailable(_)));
    wait_for(async || Some(send_request().await).filter(is_decided)).await
}

pub async fn wait_for<T>(get_value: impl AsyncFn() -> Option<T>) -> T {
    let polling = async {
        loop {
            if let Some(value) = get_value().await {
                return value;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(TEST_TIMEOUT, polling)
        .await
        .expect("the condition holds within TEST_TIMEOUT")
}
