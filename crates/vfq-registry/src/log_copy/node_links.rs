//! What a coordinator exchanges with each registry node, besides the feed.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use vfq_core::checkpoint::SignedCheckpoint;
use vfq_net::Link;

use super::messages::{CopyRequest, CopyResponse, MAX_BLOCK_COUNT, NodeReport, call_server};
use super::store::SharedCopy;
use crate::archive::block_id::{BLOCK_SIZE_BYTES, BlockId, Stream};
use crate::archive::block_set::BlockSet;
use crate::node::slow_leader::{SlownessHistory, is_slower_than_majority};

const REPORT_INTERVAL: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause between two messages with blocks, which limits them to 5 MiB a second.
const TRANSFER_DELAY: Duration = Duration::from_millis(100);
const MISSING_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pause before blocks that no node had are requested again.
const UNAVAILABLE_RETRY_DELAY: Duration = Duration::from_secs(10);

/// The pause between two scrubs of all blocks.
const SCRUB_PAUSE: Duration = Duration::from_mins(10);

/// The round trips to one node.
#[derive(Clone, Default)]
struct Probe {
    node_index: Option<usize>,
    /// The latest round trip, or `None` after a failure.
    round_trip: Option<Duration>,
    pending_since: Option<Instant>,
    history: SlownessHistory,
}

/// Tells each node where the copy ends and which nodes are slow, and supplies the blocks that the
/// registry has lost. `checkpoint` is the durable end of `copy`. Without a `copy`, it is reported as
/// complete.
pub async fn report_to_nodes(
    links: &[Link],
    copy: Option<&SharedCopy>,
    checkpoint: watch::Receiver<Option<SignedCheckpoint>>,
) -> Infallible {
    let probes = Mutex::new(vec![Probe::default(); links.len()]);
    let serve_node = async |(link_index, link)| {
        let (sender, reports) = watch::channel(None);
        tokio::join!(send_reports(link, link_index, &probes, copy, &checkpoint, sender), async {
            if let Some(copy) = copy {
                match supply_lost_blocks(link, copy, &checkpoint, reports).await {}
            }
        })
    };
    let mut node_tasks = join_all(links.iter().enumerate().map(serve_node));
    loop {
        let _ = timeout(REPORT_INTERVAL, &mut node_tasks).await;
        record_slow_nodes(&mut probes.lock());
    }
}

/// Replaces from the nodes at `links` the blocks of `copy` that a snapshot has skipped, or that are
/// damaged on the disk.
pub async fn fetch_missing_blocks(links: &[Link], copy: &SharedCopy) -> Infallible {
    tokio::join!(fetch_marked_blocks(links, copy), scrub_copy(copy)).0
}

/// Reads every block in turn, so that damage is found while the nodes still hold the log.
async fn scrub_copy(copy: &SharedCopy) -> Infallible {
    loop {
        let mut next = Some(BlockId { stream: Stream::Entries, index: 0 });
        while let Some(start) = next {
            sleep(TRANSFER_DELAY).await;
            next = copy.run(move |store| Ok(store.scrub_blocks(start))).await.ok().flatten();
        }
        sleep(SCRUB_PAUSE).await;
    }
}

async fn fetch_marked_blocks(links: &[Link], copy: &SharedCopy) -> Infallible {
    let (mut unavailable, mut retry_time) = (BlockSet::default(), Instant::now());
    loop {
        if Instant::now() >= retry_time {
            (unavailable, retry_time) =
                (BlockSet::default(), Instant::now() + UNAVAILABLE_RETRY_DELAY);
        }
        let skipped = unavailable.clone();
        let search = copy.run(move |store| {
            let epoch_number =
                store.get_snapshot().map(|held| held.get_checkpoint().epoch_number());
            Ok(store.find_missing_blocks(&skipped).zip(epoch_number))
        });
        let Ok(Some(((stream, indexes), epoch_number))) = search.await else {
            sleep(MISSING_POLL_INTERVAL).await;
            continue;
        };
        // The nodes may hold only the end of the run.
        let mut result = Some(None);
        for block_count in (0..=MAX_BLOCK_COUNT.ilog2()).rev().map(|exponent| 1 << exponent) {
            let first = BlockId {
                stream,
                index: indexes.end.saturating_sub(block_count).max(indexes.start),
            };
            result =
                fetch_blocks(links, first, epoch_number).await.map(|bytes| Some(first).zip(bytes));
            if !matches!(result, Some(None)) {
                break;
            }
        }
        match result {
            None => {}
            Some(None) => unavailable.insert(stream, indexes),
            Some(Some((first, bytes))) => {
                if let Err(error) =
                    copy.run(move |store| store.write_missing_blocks(first, &bytes)).await
                {
                    tracing::warn!(%error, "cannot store earlier blocks of the log");
                    unavailable.insert(stream, indexes);
                }
            }
        }
        sleep(TRANSFER_DELAY).await;
    }
}

/// Returns the blocks from `first` on, if a node has them. Returns `None` if no node answers.
async fn fetch_blocks(links: &[Link], first: BlockId, epoch_number: u32) -> Option<Option<Bytes>> {
    let (request, mut result) = (CopyRequest::ReadBlocks { first, epoch_number }, None);
    // A random first node spreads the reads over the registry.
    for link in links.iter().cycle().skip(rand::random_range(0..links.len())).take(links.len()) {
        match timeout(REQUEST_TIMEOUT, call_server(link, &request)).await {
            Ok(Ok(CopyResponse::Blocks(bytes))) if bytes.is_empty() => result = Some(None),
            Ok(Ok(CopyResponse::Blocks(bytes))) => return Some(Some(bytes)),
            _ => {}
        }
    }
    result
}

async fn send_reports(
    link: &Link,
    link_index: usize,
    probes: &Mutex<Vec<Probe>>,
    copy: Option<&SharedCopy>,
    checkpoint: &watch::Receiver<Option<SignedCheckpoint>>,
    reports: watch::Sender<Option<NodeReport>>,
) -> Infallible {
    loop {
        let start_time = Instant::now();
        probes.lock()[link_index].pending_since = Some(start_time);
        let is_copy_stated = reports.borrow().as_ref().is_none_or(|report| report.is_recovering);
        let request = CopyRequest::Report {
            checkpoint: is_copy_stated.then(|| checkpoint.borrow().clone().map(Box::new)).flatten(),
            is_copy_stated,
            is_copy_complete: copy.is_none_or(SharedCopy::is_complete),
            copy_end: checkpoint
                .borrow()
                .as_ref()
                .map_or((0, 0), |end| (end.epoch_number(), end.body.size)),
            slow_node_indexes: (probes.lock().iter())
                .filter_map(|probe| probe.node_index.filter(|_| probe.history.is_sustained()))
                .collect(),
        };
        let report = match timeout(REQUEST_TIMEOUT, call_server(link, &request)).await {
            Ok(Ok(CopyResponse::Report(report))) => Some(*report),
            _ => None,
        };
        {
            let probe = &mut probes.lock()[link_index];
            probe.node_index = report.as_ref().map(|report| report.node_index).or(probe.node_index);
            probe.round_trip = report.is_some().then(|| start_time.elapsed());
            probe.pending_since = None;
        }
        reports.send_replace(report);
        sleep_until(start_time + REPORT_INTERVAL).await;
    }
}

fn record_slow_nodes(probes: &mut [Probe]) {
    let delays = Vec::from_iter(probes.iter().map(|probe| {
        let pending_time = probe.pending_since.map_or(Duration::ZERO, |time| time.elapsed());
        probe.round_trip.unwrap_or(REQUEST_TIMEOUT).max(pending_time)
    }));
    for (probe, &delay) in probes.iter_mut().zip(&delays) {
        probe.history.add_sample(is_slower_than_majority(delay, &delays, delays.len()));
    }
}

async fn supply_lost_blocks(
    link: &Link,
    copy: &SharedCopy,
    checkpoint: &watch::Receiver<Option<SignedCheckpoint>>,
    reports: watch::Receiver<Option<NodeReport>>,
) -> Infallible {
    loop {
        sleep(MISSING_POLL_INTERVAL).await;
        let epoch_number = checkpoint.borrow().as_ref().map(SignedCheckpoint::epoch_number);
        let report = reports.borrow().clone();
        let Some(report) = report.filter(|report| Some(report.epoch_number) == epoch_number) else {
            continue;
        };
        for (stream, mut indexes) in report.lost_blocks.iter() {
            loop {
                let remaining = indexes.clone();
                let read = copy.run(move |store| Ok(store.read_blocks(stream, remaining)));
                let Ok(Some((first @ BlockId { index, .. }, bytes))) = read.await else { break };
                indexes.start = index + (bytes.len() / BLOCK_SIZE_BYTES) as u64;
                let request = CopyRequest::WriteBlocks(first, bytes.into());
                if !matches!(timeout(REQUEST_TIMEOUT, call_server(link, &request)).await, Ok(Ok(_)))
                {
                    break;
                }
                sleep(TRANSFER_DELAY).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn complains_only_of_a_node_that_stays_much_slower_than_a_majority() {
        for (round_trips_ms, sample_count, expected) in [
            ([Some(400), Some(20), Some(20)], 12, true),
            ([None, Some(20), Some(20)], 12, true),
            ([Some(400), Some(20), Some(20)], 11, false),
            ([Some(200), Some(1), Some(1)], 16, false),
            ([Some(400), Some(200), Some(20)], 16, false),
            ([Some(400), None, Some(20)], 16, false),
        ] {
            let mut probes = round_trips_ms.map(|time_ms| Probe {
                round_trip: time_ms.map(Duration::from_millis),
                ..Probe::default()
            });
            (0..sample_count).for_each(|_| record_slow_nodes(&mut probes));
            assert_eq!(probes[0].history.is_sustained(), expected, "{round_trips_ms:?}");
        }
    }
}
