//! Stores the mirror's log on disk. Receipts and syncs wait for that, so whatever a party has seen
//! confirmed survives the loss of every registry node. Rounds do not wait.

use std::convert::Infallible;
use std::io;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::sync::{broadcast, watch};
use tokio::time::{sleep, timeout};
use vfq_core::checkpoint::SignedCheckpoint;
use vfq_net::{Link, RegistryClient};
use vfq_protocol::RequestError;
use vfq_registry::log_copy::{
    CopyRequest, CopyResponse, SharedCopy, SignedSnapshot, call_server, fetch_missing_blocks,
    report_to_nodes,
};
use vfq_verify::{Trust, VerifiedCheckpoint};

use super::{LogUpdate, Mirror};
use crate::limits::SYNC_TIMEOUT;

/// The delay after a disk error.
const RELOAD_DELAY: Duration = Duration::from_secs(1);
/// The delay after a node has sent no usable snapshot.
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The time without a usable snapshot after which the next node is asked too.
const HEDGE_DELAY: Duration = Duration::from_millis(500);

pub struct Copier {
    copy: SharedCopy,
    /// The durable end of the copy, which can be of another history than the mirror's.
    checkpoint: watch::Sender<Option<SignedCheckpoint>>,
    /// The durable size of the mirror's log, or the latest disk error.
    stored_size: watch::Sender<Result<u64, String>>,
}

impl Copier {
    /// Loads the copy, and makes `mirror` refuse a log of that epoch which lacks its end.
    pub async fn open(
        directory: &Path,
        max_file_count: NonZeroU32,
        trust: &Trust,
        mirror: &Mirror,
        registry: &RegistryClient,
    ) -> io::Result<Arc<Self>> {
        let copy = SharedCopy::open(directory, trust, max_file_count).await?;
        let checkpoint = copy.run(|store| Ok(store.get_end_checkpoint().cloned())).await?;
        if let Some(checkpoint) = &checkpoint {
            let trust = trust.clone().without_key_set_ends();
            let verified = VerifiedCheckpoint::verify(&trust, checkpoint);
            mirror.copied_checkpoint.get_or_init(|| verified.ok());
            registry.accept_key_set(&checkpoint.key_set.body);
        }
        let stored_size = watch::Sender::new(Ok(0));
        Ok(Arc::new(Self { copy, checkpoint: watch::Sender::new(checkpoint), stored_size }))
    }

    /// Waits until the first `size` leaves of the mirror's log are durable.
    pub async fn wait_for_size(&self, size: u64) -> Result<(), RequestError> {
        let mut stored_size = self.stored_size.subscribe();
        let is_decided = |stored: &Result<u64, _>| stored.as_ref().ok().is_none_or(|&n| n >= size);
        match timeout(SYNC_TIMEOUT, stored_size.wait_for(is_decided)).await {
            Ok(Ok(stored)) => stored.clone().map(drop).map_err(RequestError::Unavailable),
            _ => Err(RequestError::Unavailable(format!(
                "the copy of the log has not reached tree size {size} within {SYNC_TIMEOUT:?}"
            ))),
        }
    }

    /// Returns why the coordinator can confirm nothing, if that is so.
    pub fn find_problem(&self) -> Option<String> {
        match &*self.stored_size.borrow() {
            Ok(0) => Some("the coordinator has yet to store its copy of the log".to_owned()),
            stored_size => stored_size.clone().err(),
        }
    }

    /// Answers the steward.
    pub async fn answer_request(
        &self,
        request: CopyRequest,
        registry: &RegistryClient,
        trust: &Trust,
    ) -> Result<CopyResponse, RequestError> {
        let CopyRequest::ReadCopy(key_set) = request else { return Err(RequestError::Forbidden) };
        registry.offer_key_set(&key_set, trust);
        // After a failed write, memory can lack what the disk holds.
        let needs_reload = self.stored_size.borrow().is_err();
        let result = self.copy.run(move |store| {
            if needs_reload {
                store.reload()?;
            }
            Ok(store.build_response())
        });
        result.await.map_err(|error| RequestError::Unavailable(error.to_string()))
    }

    /// Keeps the copy current and complete, and reports it to the nodes.
    pub async fn run(self: Arc<Self>, mirror: Arc<Mirror>, registry: RegistryClient, trust: Trust) {
        let store_updates = async {
            loop {
                let Err(error) = self.store_updates(&mirror, &registry, &trust).await;
                let problem = format!("cannot store the copy of the log: {error}");
                if self.stored_size.send_replace(Err(problem.clone())).is_ok() {
                    tracing::error!("{problem}");
                }
                sleep(RELOAD_DELAY).await;
                while self.copy.run(|store| store.reload()).await.is_err() {
                    sleep(RELOAD_DELAY).await;
                }
            }
        };
        let exchange_with_nodes = async |links: Arc<[Link]>| {
            let reports = report_to_nodes(&links, Some(&self.copy), self.checkpoint.subscribe());
            tokio::join!(fetch_missing_blocks(&links, &self.copy), reports)
        };
        tokio::join!(store_updates, registry.run_with_links(exchange_with_nodes));
    }

    async fn store_updates(
        &self,
        mirror: &Mirror,
        registry: &RegistryClient,
        trust: &Trust,
    ) -> io::Result<Infallible> {
        let mut updates = mirror.log_updates.subscribe();
        // A node without a quorum serves a log of any age, which may lack what this copy has lost.
        if !self.copy.is_complete() {
            mirror.wait_for_first_nonce().await;
        }
        loop {
            let fetch = async |links: Arc<[Link]>| fetch_snapshot(mirror, &links, trust).await;
            let snapshot = registry.run_with_links(fetch).await;
            let mut end = Some(snapshot.get_checkpoint().clone());
            self.copy.run(|store| store.install_snapshot(snapshot)).await?;
            while let Some(checkpoint) = end {
                self.stored_size.send_modify(|size| *size = Ok(checkpoint.body.size));
                self.checkpoint.send_replace(Some(checkpoint));
                end = self.store_next_updates(&mut updates).await?;
            }
        }
    }

    /// Stores all waiting updates with one sync. Returns the copy's end, or `None` after a gap.
    async fn store_next_updates(
        &self,
        updates: &mut broadcast::Receiver<LogUpdate>,
    ) -> io::Result<Option<SignedCheckpoint>> {
        // An update that the channel has dropped shows as a gap.
        let mut batch = Vec::from_iter(updates.recv().await.ok());
        batch.extend(std::iter::from_fn(|| updates.try_recv().ok()));
        let store_batch = self.copy.run(move |store| {
            for LogUpdate { leaves, sealed } in batch {
                if !store.append_leaves(&leaves, &sealed)? {
                    return Ok(None);
                }
            }
            store.sync()?;
            Ok(store.get_snapshot().map(|held| held.get_checkpoint().clone()))
        });
        store_batch.await
    }
}

/// Returns a snapshot of the mirror's history that includes the mirror's current checkpoint.
async fn fetch_snapshot(mirror: &Mirror, links: &[Link], trust: &Trust) -> SignedSnapshot {
    let min_size = mirror.wait_for_size(0).await.checkpoint.size();
    let fetch_from = async |link| {
        let response = call_server(link, &CopyRequest::ReadSnapshot).await.ok()?;
        let CopyResponse::Snapshot(Some(snapshot)) = response else { return None };
        let verified =
            snapshot.verify(trust).ok().filter(|verified| verified.size() >= min_size)?;
        timeout(HEDGE_DELAY, mirror.wait_for_size(verified.size())).await.ok()?;
        mirror.has_checkpoint(verified.body()).then_some(*snapshot)
    };
    let poll_node = async |(position, link)| {
        sleep(HEDGE_DELAY * position).await;
        loop {
            match fetch_from(link).await {
                Some(snapshot) => return snapshot,
                None => sleep(RETRY_DELAY).await,
            }
        }
    };
    // A random first node spreads the coordinators over the registry.
    let mut links = Vec::from_iter(links);
    links.shuffle(&mut rand::rng());
    links.sort_by_key(|link| link.is_disconnected());
    let mut attempts = FuturesUnordered::from_iter((0..).zip(links).map(poll_node));
    attempts.next().await.expect("a registry has at least one node")
}
