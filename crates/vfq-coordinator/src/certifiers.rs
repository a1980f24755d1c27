//! The links to certifiers: the feed of each entry's replies, and the relay of owners' requests.
//!
//! Rounds never wait for the feed. A certifier that lags loses entries, and asks its peers for them.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use metrics::counter;
use parking_lot::RwLock;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::SecretKey;
use vfq_net::{Endpoint, Link, LinkError, LinkOptions};
use vfq_protocol::certification::{CertifierRequest, FedEntry, RelayedRequest};
use vfq_protocol::{Request, RequestError, Response};

use crate::lanes::NewEntry;
use crate::mirror::Mirror;

/// The most bytes that wait for one certifier. All certifiers share the entries' memory.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// The size at which a request takes no further entry.
const BATCH_BYTES: usize = 16 << 20;
/// No larger entry is sent. With a batch, it fits the memory in which a server assembles a request.
const MAX_ENTRY_BYTES: usize = 64 << 20;
const PART_BYTES: usize = 4 << 20;
/// The least time between two requests of the feed, which keeps their number low.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
const RETRY_DELAY: Duration = Duration::from_millis(250);
const RELAY_TIMEOUT: Duration = Duration::from_secs(10);

/// The first feed that sends it encodes it for all, so the lanes' thread copies nothing.
type SharedEntry = Arc<LazyLock<FedEntry, Box<dyn FnOnce() -> FedEntry + Send>>>;
type QueuedEntry = (SharedEntry, OwnedSemaphorePermit);

/// A link to each unrevoked certifier.
#[derive(Default)]
pub struct CertifierLinks(RwLock<BTreeMap<MemberId, CertifierLink>>);

struct CertifierLink {
    link: Link,
    /// Bounded by `free_bytes`.
    queue: mpsc::UnboundedSender<QueuedEntry>,
    free_bytes: Arc<Semaphore>,
    _feed: AbortOnDropHandle<()>,
}

impl CertifierLinks {
    /// Keeps the links equal to the catalog's certifiers until the future is dropped.
    pub async fn follow_catalog(self: Arc<Self>, mirror: Arc<Mirror>, key: SecretKey) {
        let (mut next_size, mut changed_at) = (0, None);
        loop {
            let sealed = mirror.wait_for_size(next_size).await;
            next_size = sealed.checkpoint.size() + 1;
            let catalog = sealed.state.catalog();
            if changed_at.replace(catalog.changed_at()) == Some(catalog.changed_at()) {
                continue;
            }
            let mut links = self.0.write();
            let mut previous = std::mem::take(&mut *links);
            for certifier in catalog.certifiers().filter(|_| catalog.has_certification()) {
                let endpoint = Endpoint {
                    address: certifier.address.into(),
                    public_key: certifier.public_key,
                };
                let known = previous.remove(&certifier.member);
                let known = known.filter(|known| *known.link.endpoint() == endpoint);
                let link = known.unwrap_or_else(|| CertifierLink::connect(endpoint, key.clone()));
                links.insert(certifier.member, link);
            }
        }
    }

    /// Queues `entry` for every certifier whose queue has room.
    pub fn feed_entry(&self, NewEntry { entry, round, salt_seed, replies }: NewEntry) {
        let scans = round.lanes.iter().flatten().map(|scan| &scan.scan);
        let parts = scans.chain(replies.iter().map(|reply| &reply.bytes));
        let size_bytes: usize = parts.map(|bytes| size_of_val(bytes) + bytes.len()).sum();
        let entry: SharedEntry = Arc::new(LazyLock::new(Box::new(move || {
            let replies = replies.iter().map(|reply| (reply.owner, &reply.bytes)).collect();
            FedEntry::new(entry, &round, &(salt_seed, replies))
        })));
        for CertifierLink { queue, free_bytes, .. } in self.0.read().values() {
            match free_bytes.clone().try_acquire_many_owned(size_bytes as u32) {
                Ok(permit) if size_bytes <= MAX_ENTRY_BYTES => {
                    drop(queue.send((entry.clone(), permit)))
                }
                _ => counter!("vfq_coordinator_unfed_entries_total").increment(1),
            }
        }
    }

    /// Passes the request of `owner` to the certifier that it names.
    pub async fn relay_request(
        &self,
        owner: OwnerId,
        (certifier, request): RelayedRequest,
    ) -> Result<Response, RequestError> {
        if request.body.owner != owner {
            return Err(RequestError::Forbidden);
        }
        let build_error =
            |reason| RequestError::Unavailable(format!("certifier {certifier} {reason}"));
        let link = self.0.read().get(&certifier).map(|known| known.link.clone());
        let link = link.ok_or_else(|| build_error("is not enrolled"))?;
        let request = Request::Certifier(CertifierRequest::Owner(request.into()));
        match timeout(RELAY_TIMEOUT, link.call(request)).await {
            Ok(Ok(response)) => Ok(response),
            Ok(Err(LinkError::Request(error))) => Err(error),
            Ok(Err(_)) => Err(build_error("is unreachable")),
            Err(_) => Err(build_error("does not respond")),
        }
    }
}

impl CertifierLink {
    fn connect(endpoint: Endpoint, key: SecretKey) -> Self {
        let link = Link::new(endpoint, key, LinkOptions::default());
        let (queue, receiver) = mpsc::unbounded_channel();
        let _feed = AbortOnDropHandle::new(tokio::spawn(send_feed(link.clone(), receiver)));
        Self { link, queue, free_bytes: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)), _feed }
    }
}

/// Repeats each batch until the certifier has stored it, so that a short outage loses nothing.
async fn send_feed(link: Link, mut queue: mpsc::UnboundedReceiver<QueuedEntry>) {
    while let Some(first) = queue.recv().await {
        let (mut size_bytes, mut batch) = (first.1.num_permits(), vec![first]);
        while size_bytes < BATCH_BYTES
            && let Ok(next) = queue.try_recv()
        {
            size_bytes += batch.push_mut(next).1.num_permits();
        }
        let entries = batch.iter().map(|(entry, _)| FedEntry::clone(entry)).collect();
        let request = Request::Certifier(CertifierRequest::Feed(entries));
        loop {
            link.wait_until_connected().await;
            match link.call_in_parts(&request, PART_BYTES).await {
                Ok(_) | Err(LinkError::Request(RequestError::Invalid(_))) => break,
                Err(_) => sleep(RETRY_DELAY).await,
            }
        }
        drop(batch);
        if size_bytes < BATCH_BYTES {
            sleep(BATCH_INTERVAL).await;
        }
    }
}
