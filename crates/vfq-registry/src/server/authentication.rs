//! Checks the signatures of writes in batches, off the consensus thread and in order of arrival.
//!
//! The proof of a merge takes up to a second to verify, so a root update with one leaves that order.
//! This is safe because an owner has only one unconfirmed root.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use vfq_core::encoding::encode;
use vfq_core::entry::{MAX_WRITE_BYTES, Write};
use vfq_core::ids::OwnerId;
use vfq_core::keys::SignatureBatch;
use vfq_core::state::Principal;
use vfq_protocol::RequestError;
use vfq_replica::{Rejection, Replica, authenticate_write, verify_evidence};

use super::driver::{DriverHandle, Input};
use super::state_size::{MAX_PENDING_GROWTH_BYTES, build_size_check, get_size_limit};
use crate::node::sequencer::{AuthenticatedWrite, WriteReply};

/// The quota of one client for writes that are not yet in a Raft entry. It is not shared, so a
/// coordinator that floods the registry cannot make it refuse the others.
const MAX_QUEUED_SIZE_BYTES: usize = 16 << 20;

/// A smaller write counts as this size, because its signature check costs the same.
const MIN_CHARGED_SIZE_BYTES: usize = 1024;

const MAX_BATCH_LENGTH: usize = 256;
const MAX_CONCURRENT_BATCHES: usize = 3;

/// The wait for more writes after the first. A batch costs less than half as much per signature.
const BATCH_DELAY: Duration = Duration::from_millis(4);

/// A longer row transition is verified by itself. Every merge is longer.
const MAX_BATCHED_TRANSITION_BYTES: usize = 1024;
/// The most merges that are being verified or logged.
const MAX_CONCURRENT_MERGE_CHECKS: usize = 3;

/// Verifies the root updates that hold a merge. No owner can take more than its turn.
struct MergeChecker {
    driver: DriverHandle,
    threads: Arc<Semaphore>,
    /// Held from before a check waits for `threads` until its write has an outcome.
    owner_locks: HashMap<OwnerId, Arc<Mutex<()>>>,
}

/// The sending side of the queue. Clones share one quota.
#[derive(Clone)]
pub(super) struct Authenticator {
    queue: mpsc::UnboundedSender<QueuedWrite>,
    free_bytes: Arc<Semaphore>,
    /// The quota that all clients share for writes that enlarge the state.
    free_growth_bytes: Arc<Semaphore>,
}

struct QueuedWrite {
    write: Write,
    /// Passed to the node only if `write` is authentic.
    submission: AuthenticatedWrite,
}

/// Counts toward a quota until it is dropped.
struct ChargedBytes {
    bytes: Vec<u8>,
    _permit: OwnedSemaphorePermit,
}

impl Authenticator {
    /// Also returns the task that drains the queue into `driver`.
    pub fn new(driver: DriverHandle) -> (Self, impl Future<Output = ()>) {
        let (queue, writes) = mpsc::unbounded_channel();
        let task = async move {
            let threads = Arc::new(Semaphore::new(MAX_CONCURRENT_MERGE_CHECKS));
            let mut merges =
                MergeChecker { driver: driver.clone(), threads, owner_locks: HashMap::new() };
            let checks = futures::stream::unfold(writes, receive_batch).map(|writes| {
                let writes =
                    writes.into_iter().filter_map(|queued| merges.divert_merge(queued)).collect();
                let log = driver.get_latest_log();
                tokio::task::spawn_blocking(|| Some(authenticate_batch(&log?.sealed.state, writes)))
            });
            let mut results = std::pin::pin!(checks.buffered(MAX_CONCURRENT_BATCHES));
            while let Some(result) = results.next().await {
                if let Ok(Some(writes)) = result {
                    driver.send_input(Input::Writes(writes)).await;
                }
            }
        };
        (Self::with_new_quota(queue, Arc::new(Semaphore::new(MAX_PENDING_GROWTH_BYTES))), task)
    }

    pub fn clone_with_new_quota(&self) -> Self {
        Self::with_new_quota(self.queue.clone(), self.free_growth_bytes.clone())
    }

    fn with_new_quota(
        queue: mpsc::UnboundedSender<QueuedWrite>,
        free_growth_bytes: Arc<Semaphore>,
    ) -> Self {
        Self {
            queue,
            free_growth_bytes,
            free_bytes: Arc::new(Semaphore::new(MAX_QUEUED_SIZE_BYTES)),
        }
    }

    pub fn queue_write(
        &self,
        state: &Replica,
        write: Write,
        mut reply: WriteReply,
    ) -> Result<(), RequestError> {
        let bytes = encode(&write);
        let size_bytes = bytes.len().max(MIN_CHARGED_SIZE_BYTES);
        if size_bytes > MAX_WRITE_BYTES {
            return Err(RequestError::Invalid(format!(
                "the write has {size_bytes} bytes, the limit is {MAX_WRITE_BYTES}"
            )));
        }
        let permit =
            self.free_bytes.clone().try_acquire_many_owned(size_bytes as u32).map_err(|_| {
                RequestError::Overloaded(format!(
                    "{MAX_QUEUED_SIZE_BYTES} bytes of this key's writes are queued"
                ))
            })?;
        if get_size_limit(state, &write).is_some() {
            reply = self.reserve_growth(bytes.len(), reply)?;
        }
        let encoded_write = Bytes::from_owner(ChargedBytes { bytes, _permit: permit });
        let submission = AuthenticatedWrite { encoded_write, reply };
        // A failure drops `reply`, which its receiver reports.
        let _ = self.queue.send(QueuedWrite { write, submission });
        Ok(())
    }

    /// Holds `size_bytes` of the shared quota until the write has an outcome, also if its client
    /// has left by then.
    fn reserve_growth(
        &self,
        size_bytes: usize,
        reply: WriteReply,
    ) -> Result<WriteReply, RequestError> {
        let permit = self.free_growth_bytes.clone().try_acquire_many_owned(size_bytes as u32);
        let permit = permit.map_err(|_| {
            RequestError::Overloaded(format!(
                "{MAX_PENDING_GROWTH_BYTES} bytes of writes are pending"
            ))
        })?;
        Ok(hold_until_outcome(permit, reply))
    }
}

impl MergeChecker {
    /// Starts to check `queued` if it holds a merge, and returns any other write.
    fn divert_merge(&mut self, queued: QueuedWrite) -> Option<QueuedWrite> {
        let (owner, public_key) = match &queued.write {
            Write::UpdateRoot(update)
                if update.row_transition.proof.len() > MAX_BATCHED_TRANSITION_BYTES =>
            {
                (update.root.body.owner, update.public_key)
            }
            _ => return Some(queued),
        };
        if self.driver.get_latest_log()?.sealed.state.find_principal(&public_key)
            != Some(Principal::Owner(owner))
        {
            let _ = queued
                .submission
                .reply
                .send(Err(RequestError::Rejected(Rejection::Unauthorized(public_key))));
            return None;
        }
        let (driver, threads) = (self.driver.clone(), self.threads.clone());
        let owner_lock = self.owner_locks.entry(owner).or_default().clone();
        tokio::spawn(async move {
            let get_state = || Some(driver.get_latest_log()?.sealed.state.clone());
            let writes = check_merge(queued, owner_lock, threads, get_state).await?;
            driver.send_input(Input::Writes(writes)).await;
            Some(())
        });
        None
    }
}

/// Authenticates `queued` in its turn, which lasts until the write has an outcome. A follower
/// verifies merges one by one before any later entry, so more of them would delay every checkpoint.
async fn check_merge(
    mut queued: QueuedWrite,
    owner_lock: Arc<Mutex<()>>,
    threads: Arc<Semaphore>,
    get_state: impl FnOnce() -> Option<Replica>,
) -> Option<Vec<AuthenticatedWrite>> {
    let turn = tokio::select! {
        turn = async { (owner_lock.lock_owned().await, threads.acquire_owned().await) } => turn,
        // The owner repeats a write that has timed out, and each copy would take quota and a turn.
        () = queued.submission.reply.closed() => return None,
    };
    queued.submission.reply = hold_until_outcome(turn, queued.submission.reply);
    let state = get_state()?;
    tokio::task::spawn_blocking(move || authenticate_batch(&state, vec![queued])).await.ok()
}

/// Returns a sender that forwards to `reply`. `guard` is dropped once it has been used or dropped.
fn hold_until_outcome(guard: impl Send + 'static, reply: WriteReply) -> WriteReply {
    let (sender, outcome) = oneshot::channel();
    tokio::spawn(async move {
        let _guard = guard;
        if let Ok(outcome) = outcome.await {
            let _ = reply.send(outcome);
        }
    });
    sender
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

async fn receive_batch<T>(
    mut queue: mpsc::UnboundedReceiver<T>,
) -> Option<(Vec<T>, mpsc::UnboundedReceiver<T>)> {
    let mut batch = vec![queue.recv().await?];
    if queue.len() < MAX_BATCH_LENGTH {
        tokio::time::sleep(BATCH_DELAY).await;
    }
    batch.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(MAX_BATCH_LENGTH - 1));
    Some((batch, queue))
}

/// Rejects the writes that are not authentic, and returns the others.
fn authenticate_batch(state: &Replica, writes: Vec<QueuedWrite>) -> Vec<AuthenticatedWrite> {
    let mut batch = SignatureBatch::new();
    for queued in &writes {
        queued.write.queue_signature(&mut batch, state.network(), state.catalog().steward_key());
    }
    let check_write = if batch.verify().is_ok() { verify_evidence } else { authenticate_write };
    let check_size = build_size_check(state);
    let authentic_writes = writes.into_iter().filter_map(|queued| {
        let write = &queued.write;
        match check_write(state, write)
            .and_then(|()| check_keys(write))
            .and_then(|()| check_size(write))
        {
            Ok(()) => Some(queued.submission),
            Err(rejection) => {
                let _ = queued.submission.reply.send(Err(RequestError::Rejected(rejection)));
                None
            }
        }
    });
    authentic_writes.collect()
}

/// This is no rule of the state, so a log that already holds such a key still replays.
fn check_keys(write: &Write) -> Result<(), Rejection> {
    match write.list_admitted_keys().iter().find(|key| !key.has_prime_order()) {
        Some(key) => Err(Rejection::Malformed(format!("key {key} is not a point of prime order"))),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::entry::Action;
    use vfq_replica::testing::{TestRegistry, derive_key};

    use super::*;

    #[tokio::test]
    async fn turn_of_a_merge_lasts_until_its_outcome() {
        let state = TestRegistry::new(1).state().clone();
        let action = Action::ResetOwner(OwnerId(0));
        let write = Write::sign_request(action, state.catalog(), &derive_key("steward", 0));
        let (reply, outcome) = oneshot::channel();
        let submission = AuthenticatedWrite { encoded_write: encode(&write).into(), reply };
        let (queued, threads) = (QueuedWrite { write, submission }, Arc::new(Semaphore::new(1)));
        let writes = check_merge(queued, Arc::default(), threads.clone(), || Some(state)).await;
        let proposal = writes.unwrap().pop().unwrap();
        assert_eq!(threads.available_permits(), 0);
        let _ = proposal.reply.send(Err(RequestError::Unavailable("no leader".into())));
        assert!(matches!(outcome.await, Ok(Err(RequestError::Unavailable(_)))));
        assert!(threads.acquire().await.is_ok());
    }
}
