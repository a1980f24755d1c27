//! Submits writes, and verifies their receipts.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use vfq_core::entry::Write;
use vfq_core::sync::Receipt;
use vfq_net::Link;
use vfq_net::hedge::{HedgeEvent, HedgedAttempts};
use vfq_protocol::limits::EVIDENCE_BYTE_TIME;
use vfq_verify::verify_receipt;

use super::{CallError, Coordinators, REQUEST_TIMEOUT};

/// The time after which an unanswered write is also sent through the next coordinator.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The greatest factor by which slow attempts lengthen an [`UploadTime`].
const MAX_UPLOAD_SLOWDOWN: u32 = 64;

/// The time that is allowed for uploading one write. It doubles after each slow attempt.
pub struct UploadTime {
    current: Duration,
    max: Duration,
}

impl UploadTime {
    /// Returns the time for the first attempt to upload `size_bytes`.
    pub fn new(size_bytes: usize) -> Self {
        let current = EVIDENCE_BYTE_TIME * size_bytes as u32;
        Self { current, max: current * MAX_UPLOAD_SLOWDOWN }
    }
}

impl Coordinators {
    /// Sends `write` through one coordinator after the other until one returns a valid receipt. The
    /// error is a rejection only if every coordinator reports one.
    pub async fn submit_write(&self, write: &Write) -> Result<Receipt, CallError> {
        self.submit_within(write, Duration::ZERO).await
    }

    /// Like [`Self::submit_write`]. The caller passes the same `upload_time` to each retry.
    pub async fn submit_large_write(
        &self,
        write: &Write,
        upload_time: &mut UploadTime,
    ) -> Result<Receipt, CallError> {
        let start_time = Instant::now();
        let result = self.submit_within(write, upload_time.current).await;
        // The error does not show a slow upload: it can be that of the other coordinator, or of a
        // connection that the hedged copy has starved.
        if start_time.elapsed() >= REQUEST_TIMEOUT + upload_time.current {
            upload_time.current = upload_time.max.min(2 * upload_time.current);
        }
        result
    }

    /// Submits a request that should take `upload_time` to send.
    async fn submit_within(
        &self,
        write: &Write,
        upload_time: Duration,
    ) -> Result<Receipt, CallError> {
        let submit_through = move |link: Link| async move {
            let submission = link.submit(write.clone());
            let receipt = timeout(REQUEST_TIMEOUT + 4 * upload_time, submission).await??;
            verify_receipt(&self.identity.trust, write, &receipt)?;
            Ok::<_, CallError>(receipt)
        };
        self.run_on_current_links(|links| async move {
            let preferred_index = self.preferred_link.load(Ordering::Relaxed);
            let mut unused_links =
                links.iter().enumerate().cycle().skip(preferred_index).take(links.len());
            let mut attempts = HedgedAttempts::new(HEDGE_DELAY + upload_time, Duration::MAX);
            let mut errors = Vec::new();
            while errors.len() < links.len() {
                if let Some((index, link)) = unused_links.next() {
                    attempts.start_attempt(index, submit_through(link.clone()));
                }
                match attempts.wait_for_event(|_| false).await {
                    HedgeEvent::Finished(index, Ok(receipt)) => {
                        self.preferred_link.store(index, Ordering::Relaxed);
                        return Ok(receipt);
                    }
                    HedgeEvent::Finished(_, Err(error)) => errors.push(error),
                    HedgeEvent::HedgeDue | HedgeEvent::Timeout => {}
                }
            }
            let error = errors.into_iter().min_by_key(|error| error.as_rejection().is_some());
            Err(error.unwrap_or(CallError::NotConnected))
        })
        .await
    }
}
