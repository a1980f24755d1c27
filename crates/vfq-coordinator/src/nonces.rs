//! Batches clients' nonces into Merkle trees, and waits for a checkpoint that seals each root.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use vfq_core::sync::{Nonce, NonceBatch, NonceProof};
use vfq_net::RegistryClient;
use vfq_protocol::Request;
use vfq_replica::SealedReplica;

use crate::limits::MAX_MIRROR_AGE;
use crate::mirror::Mirror;

/// The shortest interval between two batches. Each batch adds 32 bytes to a seal.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);
const MAX_BATCH_NONCES: usize = 4096;
/// The time after the leader accepts a root at which the root is submitted again. The leader may
/// have failed, or the root's seal may not have become the end of a checkpoint.
const RESUBMIT_DELAY: Duration = Duration::from_millis(500);
/// Above this lag of the mirror, the coordinator submits a nonce of its own at each interval.
const PROBE_LAG: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

type SealedNonce = (Arc<SealedReplica>, Option<NonceProof>);
type Waiter = (Nonce, oneshot::Sender<SealedNonce>);

/// A handle to the task that forms batches.
pub struct NonceBatcher(mpsc::Sender<Waiter>);

impl NonceBatcher {
    pub fn start(mirror: Arc<Mirror>, registry: RegistryClient, tasks: &mut JoinSet<()>) -> Self {
        let (sender, mut receiver) = mpsc::channel(MAX_BATCH_NONCES);
        tasks.spawn(probe_lag(Self(sender.clone()), mirror.clone()));
        tasks.spawn(async move {
            let (mut batches, mut waiters) = (JoinSet::new(), Vec::new());
            while receiver.recv_many(&mut waiters, MAX_BATCH_NONCES).await > 0 {
                let waiters = std::mem::take(&mut waiters);
                batches.spawn(seal_batch(waiters, mirror.clone(), registry.clone()));
                sleep(BATCH_INTERVAL).await;
                while batches.try_join_next().is_some() {}
            }
        });
        Self(sender)
    }

    /// Waits for a checkpoint that seals `nonce`. Returns `None` only during shutdown.
    pub async fn seal_nonce(&self, nonce: Nonce) -> Option<SealedNonce> {
        let (sender, receiver) = oneshot::channel();
        self.0.send((nonce, sender)).await.ok()?;
        receiver.await.ok()
    }
}

/// Keeps [`Mirror::get_max_lag`] low while no client sends nonces.
async fn probe_lag(batcher: NonceBatcher, mirror: Arc<Mirror>) {
    let (batcher, mut probes) = (Arc::new(batcher), JoinSet::new());
    mirror.wait_for_size(0).await;
    loop {
        while probes.try_join_next().is_some() {}
        if mirror.get_max_lag() > PROBE_LAG {
            let (batcher, nonce) = (batcher.clone(), Nonce(rand::random()));
            probes.spawn(timeout(MAX_MIRROR_AGE, async move { batcher.seal_nonce(nonce).await }));
        }
        sleep(PROBE_INTERVAL).await;
    }
}

/// Submits the root of `waiters` until it is sealed or none of them waits any longer.
async fn seal_batch(waiters: Vec<Waiter>, mirror: Arc<Mirror>, registry: RegistryClient) {
    let (mut nonces, mut senders): (Vec<_>, Vec<_>) = waiters.into_iter().unzip();
    // A client can repeat a nonce whose seal a delayed feed has yet to deliver.
    let nonce_time = Instant::now();
    nonces.push(Nonce(rand::random()));
    let batch = NonceBatch::new(&nonces);
    let root = batch.root();
    // Subscribing comes first, because the checkpoint can arrive before the leader's response.
    let mut checkpoints = mirror.subscribe();
    let mut submission = std::pin::pin!(async {
        loop {
            let is_accepted = registry.call(Request::SealNonces(root)).await.is_ok();
            sleep(if is_accepted { RESUBMIT_DELAY } else { BATCH_INTERVAL }).await;
            if is_accepted {
                mirror.report_lag();
            }
        }
    });
    let mut abandonment =
        futures::future::join_all(senders.iter_mut().map(oneshot::Sender::closed));
    let sealed = loop {
        tokio::select! {
            checkpoint = checkpoints.recv() => match checkpoint {
                Ok(sealed) if sealed.checkpoint.seal.nonce_roots.contains(&root) => break sealed,
                _ => {}
            },
            _ = &mut abandonment => return,
            () = &mut submission => {}
        }
    };
    drop(abandonment);
    mirror.record_sealed_nonce(nonce_time);
    for (index, sender) in senders.into_iter().enumerate() {
        // Sending fails if the request was cancelled.
        let _ = sender.send((sealed.clone(), batch.prove_nonce(index)));
    }
}
