//! The connections between nodes.
//!
//! A node sends messages only on connections that it dials. The acceptor returns an empty frame at
//! intervals while data arrives, so the dialer notices a partition without waiting for TCP.

use std::collections::btree_map::Entry;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::keys::{PublicKey, SecretKey, Signed};
use vfq_net::frame::{FrameError, FrameReader, FrameWriter};
use vfq_net::{Connection, Endpoint, Listener, Refusal, connect_with_timeout};

use super::driver::{DriverHandle, Input, PeerQueues};
use crate::RegistryConfig;
use crate::node::message::PeerMessage;

/// Further messages to a peer are dropped.
const MAX_QUEUED_MESSAGES: usize = 1024;
const MAX_UNSENT_BYTES: usize = 64 << 20;

/// A [`PeerHandshake`] has the size of the write that installs its key set.
const MAX_HELLO_BYTES: usize = vfq_core::entry::MAX_WRITE_BYTES;

/// A message can hold a snapshot of the whole state.
const MAX_MESSAGE_BYTES: usize = vfq_protocol::limits::MAX_SERVER_FRAME_BYTES;

/// The most connections from keys outside the key set, which may belong to replacement nodes.
const MAX_UNKNOWN_CONNECTIONS: usize = 32;

/// The longest time for which one unfinished message stands in for the heartbeats behind it.
const PARTIAL_MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);

const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(100);
const PEER_TIMEOUT: Duration = Duration::from_secs(3);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);

/// The first frame of a connection. A new version of the protocol adds a variant.
#[derive(Serialize, Deserialize)]
enum PeerHandshake {
    /// [`PeerMessage`]s follow. The key set has the dialer's key.
    Peer(Signed<RegistryKeySet>),
}

/// Starts the thread for the connections between nodes, where no work for clients can delay a
/// heartbeat. It ends with the driver.
pub(super) fn start_runtime(driver: &DriverHandle) -> io::Result<tokio::runtime::Handle> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (handle, mut status) = (runtime.handle().clone(), driver.status.clone());
    let run_tasks = move || runtime.block_on(async { while status.changed().await.is_ok() {} });
    std::thread::Builder::new().name("registry-peers".into()).spawn(run_tasks)?;
    Ok(handle)
}

/// Runs a dialer for each other node that the key set has or gains.
pub(super) async fn run_dialers(
    mut driver: DriverHandle,
    key: SecretKey,
    config: RegistryConfig,
    queues: PeerQueues,
) {
    let mut dialers = JoinSet::new();
    loop {
        let nodes = driver.key_set.borrow_and_update().body.list_nodes();
        for peer in nodes.iter().map(|node| usize::from(node.index)) {
            if peer != config.node_index
                && let Entry::Vacant(entry) = queues.lock().entry(peer)
            {
                let (sender, queue) = mpsc::channel(MAX_QUEUED_MESSAGES);
                entry.insert(sender);
                let address = config.peer_addresses.get(peer).cloned();
                dialers.spawn(run_dialer(driver.clone(), key.clone(), peer, address, queue));
            }
        }
        if driver.key_set.changed().await.is_err() {
            return;
        }
    }
}

/// Keeps a connection to node `peer` open while the key set has it, and sends it the messages in
/// `queue`.
async fn run_dialer(
    mut driver: DriverHandle,
    key: SecretKey,
    peer: usize,
    configured_address: Option<String>,
    mut queue: mpsc::Receiver<PeerMessage>,
) {
    let find_endpoint = |key_set: &Signed<RegistryKeySet>| {
        let node = key_set.body.get_node(peer)?;
        let address = node.addresses.map(|[_, address]| address).or(configured_address.clone())?;
        Some(Endpoint { address, public_key: node.key.public_key })
    };
    loop {
        let key_set = driver.key_set.wait_for(|key_set| find_endpoint(key_set).is_some());
        let Some(endpoint) = key_set.await.ok().and_then(|set| find_endpoint(&set)) else { return };
        let address = &endpoint.address;
        let attempt = connect_with_timeout(&endpoint, &key, PEER_TIMEOUT).await;
        // The node resends whatever is still needed.
        while queue.try_recv().is_ok() {}
        match attempt {
            Ok(connection) => {
                let is_current = |key_set: &_| find_endpoint(key_set).as_ref() == Some(&endpoint);
                let Err(error) =
                    send_messages(&mut driver, connection, is_current, &mut queue).await;
                tracing::info!(peer, address, %error, "lost the connection to a registry node");
            }
            Err(error) => {
                tracing::debug!(peer, address, %error, "cannot connect to a registry node")
            }
        }
        sleep(RECONNECT_DELAY).await;
    }
}

/// Returns the task that accepts the connections of peers on `socket`.
pub(super) fn accept_peers(
    driver: DriverHandle,
    key: &SecretKey,
    socket: std::net::TcpListener,
) -> io::Result<impl Future<Output = ()> + use<>> {
    let key_set = driver.key_set.clone();
    let unknown_connections = Arc::new(Semaphore::new(MAX_UNKNOWN_CONNECTIONS));
    let mut listener = Listener::new(socket, key, move |peer_key| {
        let is_unknown = key_set.borrow().body.find_node(peer_key).is_none();
        let permit = is_unknown.then(|| unknown_connections.clone().try_acquire_owned());
        permit.transpose().map_err(|_| Refusal::TooManyConnections)
    })?;
    Ok(async move {
        let mut connections = JoinSet::new();
        loop {
            let (connection, permit) = listener.accept().await;
            while connections.try_join_next().is_some() {}
            connections.spawn(serve_peer(driver.clone(), connection, permit));
        }
    })
}

async fn send_messages(
    driver: &mut DriverHandle,
    connection: Connection,
    is_current: impl Fn(&Signed<RegistryKeySet>) -> bool,
    queue: &mut mpsc::Receiver<PeerMessage>,
) -> Result<Infallible, FrameError> {
    let (mut reader, mut writer) = connection.into_split();
    writer.queue_message(&PeerHandshake::Peer(driver.key_set.borrow().clone()));
    let mut keepalive_timer = std::pin::pin!(sleep(PEER_TIMEOUT));
    driver.key_set.mark_changed();
    loop {
        tokio::select! {
            biased;
            result = writer.flush(), if writer.needs_flush() => result?,
            result = driver.key_set.changed() => {
                if result.is_err() || !is_current(&driver.key_set.borrow()) {
                    break;
                }
            }
            keepalive = reader.read_frame(0) => {
                keepalive?;
                keepalive_timer.as_mut().reset(Instant::now() + PEER_TIMEOUT);
            }
            Some(message) = queue.recv() => if writer.queued_bytes() < MAX_UNSENT_BYTES {
                writer.queue_message(&message);
            },
            () = &mut keepalive_timer => return Err(FrameError::Unresponsive),
        }
    }
    // The peer then stops.
    writer.queue_message(&PeerMessage::KeySet(driver.key_set.borrow().clone()));
    let _ = timeout(PEER_TIMEOUT, writer.flush()).await;
    Err(FrameError::ProtocolViolation("the peer has been removed, moved or replaced"))
}

async fn serve_peer(
    mut driver: DriverHandle,
    connection: Connection,
    _permit: Option<OwnedSemaphorePermit>,
) -> Result<(), FrameError> {
    let peer_key = connection.peer_key();
    let (mut reader, writer) = connection.into_split();
    let hello =
        timeout(PEER_TIMEOUT, read_authorized_hello(&mut driver, &mut reader, peer_key)).await;
    hello.map_err(|_| FrameError::Unresponsive)??;
    let Err(error) = receive_messages(&driver, reader, writer, peer_key).await;
    driver.send_input(Input::Disconnect(peer_key)).await;
    Err(error)
}

/// Reads the first frame, and waits until the node's key set has `peer_key`.
async fn read_authorized_hello(
    driver: &mut DriverHandle,
    reader: &mut FrameReader,
    peer_key: PublicKey,
) -> Result<(), FrameError> {
    let PeerHandshake::Peer(key_set) = reader.read_message(MAX_HELLO_BYTES).await?;
    driver.send_input(Input::Message(peer_key, PeerMessage::KeySet(key_set))).await;
    let has_key = |key_set: &Signed<RegistryKeySet>| key_set.body.find_node(&peer_key).is_some();
    driver.key_set.wait_for(has_key).await.map_err(|_| FrameError::Closed)?;
    Ok(())
}

async fn receive_messages(
    driver: &DriverHandle,
    mut reader: FrameReader,
    mut writer: FrameWriter,
    peer_key: PublicKey,
) -> Result<Infallible, FrameError> {
    let mut keepalives = interval(KEEPALIVE_INTERVAL);
    keepalives.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut silence, mut message_time) = (Duration::ZERO, Instant::now());
    while silence < PEER_TIMEOUT {
        tokio::select! {
            result = writer.flush(), if writer.needs_flush() => result?,
            message = reader.read_message(MAX_MESSAGE_BYTES) => {
                driver.send_input(Input::Message(peer_key, message?)).await;
                message_time = Instant::now();
            }
            _ = keepalives.tick() => if reader.take_progress() && !writer.needs_flush() {
                silence = Duration::ZERO;
                writer.queue_message(&());
                if reader.has_partial_frame() && message_time.elapsed() < PARTIAL_MESSAGE_TIMEOUT {
                    driver.send_input(Input::Message(peer_key, PeerMessage::PartialMessage)).await;
                }
            } else {
                silence += KEEPALIVE_INTERVAL;
            },
        }
    }
    Err(FrameError::Unresponsive)
}
