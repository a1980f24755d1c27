//! Checks the signatures of writes in batches, off the consensus thread and in order of arrival.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use vfq_core::encoding::encode;
use vfq_core::entry::{MAX_WRITE_BYTES, Write};
use vfq_core::keys::SignatureBatch;
use vfq_core::state::RegistryState;
use vfq_net::protocol::RequestError;
use vfq_verify::{authenticate_write, verify_evidence};

use super::driver::{DriverHandle, Input};
use crate::node::sequencer::{AuthenticatedWrite, WriteReply};

/// Further writes are refused as overload.
const MAX_QUEUED_SIZE_BYTES: usize = 32 << 20;

const MAX_BATCH_LENGTH: usize = 256;
const MAX_CONCURRENT_BATCHES: usize = 3;

/// The wait for more writes after the first. A batch costs less than half as much per signature.
const BATCH_DELAY: Duration = Duration::from_millis(4);

/// The sending side of the queue.
#[derive(Clone)]
pub(super) struct Authenticator {
    queue: mpsc::UnboundedSender<QueuedWrite>,
    free_bytes: Arc<Semaphore>,
}

struct QueuedWrite {
    write: Write,
    /// Passed to the node only if `write` is authentic.
    submission: AuthenticatedWrite,
    permit: OwnedSemaphorePermit,
}

impl Authenticator {
    /// Also returns the task that drains the queue into `driver`.
    pub fn new(driver: DriverHandle) -> (Self, impl Future<Output = ()>) {
        let (queue, writes) = mpsc::unbounded_channel();
        let task = async move {
            let checks = futures::stream::unfold(writes, receive_batch).map(|writes| {
                let log = driver.get_latest_log();
                tokio::task::spawn_blocking(|| Some(authenticate_batch(&log?.sealed.state, writes)))
            });
            let mut results = std::pin::pin!(checks.buffered(MAX_CONCURRENT_BATCHES));
            while let Some(result) = results.next().await {
                if let Ok(Some((writes, permits))) = result {
                    driver.send_input(Input::Writes(writes, permits)).await;
                }
            }
        };
        (Self { queue, free_bytes: Arc::new(Semaphore::new(MAX_QUEUED_SIZE_BYTES)) }, task)
    }

    pub fn queue_write(&self, write: Write, reply: WriteReply) -> Result<(), RequestError> {
        let encoded_write = encode(&write);
        let size_bytes = encoded_write.len();
        if size_bytes > MAX_WRITE_BYTES {
            return Err(RequestError::Invalid(format!(
                "the write has {size_bytes} bytes, the limit is {MAX_WRITE_BYTES}"
            )));
        }
        let permit =
            self.free_bytes.clone().try_acquire_many_owned(size_bytes as u32).map_err(|_| {
                RequestError::Overloaded(format!(
                    "{MAX_QUEUED_SIZE_BYTES} bytes of writes wait for a signature check"
                ))
            })?;
        let submission = AuthenticatedWrite { encoded_write: encoded_write.into(), reply };
        // A failure drops `reply`, which its receiver reports.
        let _ = self.queue.send(QueuedWrite { write, submission, permit });
        Ok(())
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
fn authenticate_batch(
    state: &RegistryState,
    writes: Vec<QueuedWrite>,
) -> (Vec<AuthenticatedWrite>, Vec<OwnedSemaphorePermit>) {
    let mut batch = SignatureBatch::new();
    for queued in &writes {
        queued.write.queue_signature(&mut batch, state.network(), state.catalog().steward_key());
    }
    let check_write = if batch.verify().is_ok() { verify_evidence } else { authenticate_write };
    let authentic_writes =
        writes.into_iter().filter_map(|queued| match check_write(state, &queued.write) {
            Ok(()) => Some((queued.submission, queued.permit)),
            Err(rejection) => {
                let _ = queued.submission.reply.send(Err(RequestError::Rejected(rejection)));
                None
            }
        });
    authentic_writes.unzip()
}
