//! The links to certifiers: the feed of each entry's replies, and the relay of owners' requests.
//!
//! Rounds never wait for the feed. A certifier that lags or is full loses entries once its queue
//! overflows, and asks its peers for them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use metrics::counter;
use parking_lot::RwLock;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::SecretKey;
use vfq_net::{Endpoint, Link, LinkError, LinkOptions};
use vfq_protocol::certification::{CertifierRequest, CertifierResponse, FedEntry, RelayedRequest};
use vfq_protocol::{Request, RequestError, Response};

use crate::lanes::NewEntry;
use crate::mirror::Mirror;

/// The most bytes that wait for one certifier. All certifiers share the entries' memory.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// The size at which a request takes no further entry.
const BATCH_BYTES: usize = 3 << 20;
/// No larger entry is sent. With a batch, it fits the memory in which a server assembles a request.
const MAX_ENTRY_BYTES: usize = 64 << 20;
/// The least time between two requests of the feed, which keeps their number low.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// The delay after a request that has left an entry unsettled. It doubles with each further one.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The most bandwidth for repeating a single entry.
const RETRY_BYTES_PER_SECOND: f64 = (1 << 20) as f64;
/// The rate of a certifier's feed. A faster one would delay the entry's own submission and blocks,
/// which share the network interface.
const BYTES_PER_SECOND: f64 = (16 << 20) as f64;
/// A backlog of a full batch is sent this many times as fast as it has arisen, if that is faster.
const CATCH_UP_FACTOR: u32 = 2;
const RELAY_TIMEOUT: Duration = Duration::from_secs(10);

/// The first feed that sends it encodes it for all, so the lanes' thread copies nothing.
type SharedEntry = Arc<LazyLock<FedEntry, Box<dyn FnOnce() -> FedEntry + Send>>>;

struct QueuedEntry {
    entry: SharedEntry,
    queued_at: Instant,
    /// One permit for each byte.
    permit: OwnedSemaphorePermit,
}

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
                    let (entry, queued_at) = (entry.clone(), Instant::now());
                    drop(queue.send(QueuedEntry { entry, queued_at, permit }))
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
        let feed_link = link.clone();
        let feed = send_feed(receiver, move |entries, duration| {
            send_batch(feed_link.clone(), entries, duration)
        });
        let _feed = AbortOnDropHandle::new(tokio::spawn(feed));
        Self { link, queue, free_bytes: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)), _feed }
    }
}

/// Sends `entries` over `duration`. Returns the certifier's receipt, which is empty after an error.
async fn send_batch(link: Link, entries: Vec<FedEntry>, duration: Duration) -> Vec<bool> {
    let (entry_count, request) =
        (entries.len(), Request::Certifier(CertifierRequest::Feed(entries)));
    link.wait_until_connected().await;
    match link.call_over_duration(&request, duration).await {
        Ok(Response::Certifier(CertifierResponse::FeedReceipt(receipt))) => receipt,
        Err(LinkError::Request(RequestError::Invalid(_))) => vec![false; entry_count],
        _ => Vec::new(),
    }
}

/// Repeats each entry until a receipt has it, so that a short outage loses nothing.
async fn send_feed<F: Future<Output = Vec<bool>>>(
    mut queue: mpsc::UnboundedReceiver<QueuedEntry>,
    send_batch: impl Fn(Vec<FedEntry>, Duration) -> F,
) {
    let (mut pending, mut last_queued_at) = (VecDeque::new(), Instant::now());
    let (mut max_entry_count, mut retry_delay) = (usize::MAX, MIN_RETRY_DELAY);
    loop {
        if pending.is_empty() {
            let Some(first) = queue.recv().await else { return };
            pending.push_back(first);
        }
        pending.extend(std::iter::from_fn(|| queue.try_recv().ok()));
        let mut size_bytes = 0;
        let batch = pending.iter().take(max_entry_count).map_while(|queued| {
            (size_bytes < BATCH_BYTES).then(|| {
                size_bytes += queued.permit.num_permits();
                FedEntry::clone(&queued.entry)
            })
        });
        let batch = Vec::from_iter(batch);
        let entry_count = batch.len();
        let mut duration = Duration::from_secs_f64(size_bytes as f64 / BYTES_PER_SECOND);
        if size_bytes >= BATCH_BYTES {
            let arrival_time = pending[entry_count - 1].queued_at - last_queued_at;
            duration = duration.min(arrival_time / CATCH_UP_FACTOR);
        }
        let mut receipt = send_batch(batch, duration).await;
        receipt.truncate(entry_count);
        let refused_count = receipt.iter().filter(|&&is_stored| !is_stored).count();
        counter!("vfq_coordinator_unfed_entries_total").increment(refused_count as u64);
        let settled_until = pending.drain(..receipt.len()).next_back().map(|it| it.queued_at);
        last_queued_at = settled_until.unwrap_or(last_queued_at);
        if receipt.len() < entry_count {
            // A full certifier gets one entry at a time, so repetitions take little bandwidth.
            max_entry_count = 1;
            let repeated_bytes = pending[0].permit.num_permits() as f64;
            let min_delay = Duration::from_secs_f64(repeated_bytes / RETRY_BYTES_PER_SECOND);
            sleep(retry_delay.max(min_delay)).await;
            retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
            continue;
        }
        (max_entry_count, retry_delay) = (max_entry_count.saturating_mul(2), MIN_RETRY_DELAY);
        if pending.is_empty() {
            sleep(BATCH_INTERVAL.saturating_sub(duration)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use parking_lot::Mutex;
    use vfq_core::hash::Hash;
    use vfq_core::round::{Lane, LaneId, ResultBlocks, Round, RoundId};

    use super::*;

    const ENTRY_COUNT: u64 = 1_000;
    const ENTRY_BYTES: u32 = 200_000;
    const ENTRY_INTERVAL: Duration = Duration::from_millis(10);
    const OUTAGE_TIME: Duration = Duration::from_secs(10);

    fn build_entry(round_index: u64) -> FedEntry {
        let entry = ResultBlocks {
            lane: LaneId { round: RoundId(round_index), lane: Lane::Fast },
            manifest: Hash::ZERO,
            coordinator: MemberId(0),
            owners: Default::default(),
            root: Hash::ZERO,
        };
        FedEntry::new(entry, &Round::default(), &(Hash::ZERO, Vec::new()))
    }

    async fn produce_entries(queue: mpsc::UnboundedSender<QueuedEntry>, interval: Duration) {
        let free_bytes = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        for index in 0..ENTRY_COUNT {
            let entry: SharedEntry = Arc::new(LazyLock::new(Box::new(move || build_entry(index))));
            let permit = free_bytes.clone().try_acquire_many_owned(ENTRY_BYTES).unwrap();
            assert!(queue.send(QueuedEntry { entry, queued_at: Instant::now(), permit }).is_ok());
            sleep(interval).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn feed_exceeds_its_rate_only_to_keep_up() {
        for interval in [100, 20, 10, 2].map(Duration::from_millis) {
            let (start_time, (queue, receiver)) = (Instant::now(), mpsc::unbounded_channel());
            let arrival_rate = f64::from(ENTRY_BYTES) / interval.as_secs_f64();
            let max_rate = match arrival_rate < BYTES_PER_SECOND {
                true => BYTES_PER_SECOND,
                false => arrival_rate * f64::from(CATCH_UP_FACTOR),
            };
            let feed = send_feed(receiver, |entries, duration| {
                let size_bytes = entries.len() as f64 * f64::from(ENTRY_BYTES);
                assert!(size_bytes / duration.as_secs_f64() < 1.01 * max_rate, "{interval:?}");
                sleep(duration).map(move |()| vec![true; entries.len()])
            });
            tokio::join!(feed, produce_entries(queue, interval));
            let lag = start_time.elapsed() - interval * ENTRY_COUNT as u32;
            assert!(lag < Duration::from_millis(500), "{interval:?}: {lag:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn full_certifier_gets_single_entries_and_then_the_whole_backlog_at_twice_its_rate() {
        let (start_time, (queue, receiver)) = (Instant::now(), mpsc::unbounded_channel());
        let (stored, refused_count) = (Mutex::new(Vec::new()), Mutex::new(0));
        let feed = send_feed(receiver, |entries, duration| {
            let is_full = start_time.elapsed() < OUTAGE_TIME;
            *refused_count.lock() += if is_full { entries.len() } else { 0 };
            let accepted = entries.iter().filter(|_| !is_full);
            stored.lock().extend(accepted.clone().map(|fed| fed.entry.lane.round.0));
            let receipt = accepted.map(|_| true).collect();
            sleep(duration).map(|()| receipt)
        });
        tokio::join!(feed, produce_entries(queue, ENTRY_INTERVAL));
        assert_eq!(*stored.lock(), Vec::from_iter(0..ENTRY_COUNT));
        assert!(*refused_count.lock() < 10);
        let catch_up_time = start_time.elapsed() - OUTAGE_TIME;
        assert!((5..8).contains(&catch_up_time.as_secs()), "{catch_up_time:?}");
    }
}
