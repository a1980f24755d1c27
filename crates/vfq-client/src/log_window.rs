//! The newest leaf hashes of the log, from which a session proves consistency without a request.
//!
//! Overlapping queries and syncs see checkpoints that no update links. A request for that proof
//! would add a round trip after an answer's last byte, so one coordinator streams the leaf hashes
//! while operations overlap. They are not trusted: the caller verifies a proof like any other.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;
use vfq_core::merkle::{LogHasher, MerkleWindow};
use vfq_core::sync::PrefixProof;
use vfq_net::Link;
use vfq_protocol::{Request, Response};

use crate::coordinators::RoutingTable;
use crate::synchronizer::SyncStats;

/// About 10 s of the log at peak load. The proof for an older checkpoint is requested.
const MAX_LEAF_COUNT: u64 = 1 << 14;

#[derive(Default)]
pub(crate) struct LogWindow {
    window: watch::Sender<MerkleWindow<LogHasher>>,
    follower: Mutex<Follower>,
}

#[derive(Default)]
struct Follower {
    operation_count: usize,
    task: Option<AbortOnDropHandle<()>>,
}

/// Counts as an operation in progress until it is dropped.
pub(crate) struct Operation<'a>(&'a LogWindow);

impl LogWindow {
    /// Registers an operation that will add checkpoints to the session's history. From a second
    /// concurrent one until none is left, the window follows the log, and adds its bytes to `stats`.
    pub fn start_operation(
        &self,
        table: &RoutingTable,
        stats: &Arc<Mutex<SyncStats>>,
    ) -> Operation<'_> {
        let mut follower = self.follower.lock();
        follower.operation_count += 1;
        let (peers, rng) = (table.get_enrolled_peers().iter(), &mut rand::rng());
        if follower.operation_count > 1
            && follower.task.as_ref().is_none_or(AbortOnDropHandle::is_finished)
            // A slow moment of this machine can demote every coordinator.
 && let Some(peer) = peers.clone().filter(|peer| peer.is_healthy()).choose(rng).or_else(|| peers.choose(rng))
        {
            let task = follow_log(peer.link.clone(), self.window.clone(), stats.clone());
            follower.task = Some(AbortOnDropHandle::new(tokio::spawn(task)));
        }
        Operation(self)
    }

    /// Returns once the window covers both sizes, which may be never.
    pub async fn prove_consistency(&self, old_size: u64, new_size: u64) -> PrefixProof {
        let mut window = self.window.subscribe();
        loop {
            if let Ok(proof) = PrefixProof::build(&*window.borrow_and_update(), old_size, new_size)
            {
                return proof;
            }
            window.changed().await.expect("self holds the sender");
        }
    }
}

impl Drop for Operation<'_> {
    fn drop(&mut self) {
        let mut follower = self.0.follower.lock();
        follower.operation_count -= 1;
        if follower.operation_count == 0 {
            follower.task = None;
        }
    }
}

async fn follow_log(
    link: Link,
    window: watch::Sender<MerkleWindow<LogHasher>>,
    stats: Arc<Mutex<SyncStats>>,
) {
    let (mut responses, mut earlier_bytes) = (link.send_request(Request::FollowLeafHashes), 0);
    while let Ok(Response::LeafHashes { frontier, hashes }) = responses.receive_response().await {
        stats.lock().bytes += (responses.received_bytes() - earlier_bytes) as u64;
        earlier_bytes = responses.received_bytes();
        // A larger size is no log's, and could overflow.
        if frontier.as_ref().is_some_and(|frontier| frontier.size() > u64::MAX / 4) {
            return;
        }
        window.send_modify(|window| {
            if let Some(frontier) = frontier {
                *window = MerkleWindow::new(&frontier);
            }
            hashes.into_iter().for_each(|hash| window.push(hash));
            window.prune_before(window.size().saturating_sub(MAX_LEAF_COUNT));
        });
    }
}
