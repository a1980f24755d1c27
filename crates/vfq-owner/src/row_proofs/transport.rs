//! Receives row-proof tasks from one coordinator, and sends their reports.

use std::collections::HashMap;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{MissedTickBehavior, interval, timeout};
use vfq_net::{Link, LinkError};
use vfq_protocol::row_proofs::{
    HEARTBEAT_INTERVAL, PART_BYTES, RowProofTask, TaskCommand, TaskId, TaskReport,
};
use vfq_protocol::{Request, Response};

use super::fair_queue::FairQueue;
use super::{RowProofService, SLOT_COUNTS};
use crate::coordinators::sleep_before_retry;

/// The most unacknowledged parts on one connection. Rounds share it, and therefore
/// wait behind few bytes. Analysts share these slots as they share proving time.
const UPLOAD_SLOT_COUNT: usize = 2;
/// A report that is never acknowledged must not block the later ones for as long as the link lasts.
const ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_secs(20);

/// The size that the parts of a proof's prefix announce for the rest.
const ESTIMATED_ARGUMENT_BYTES: usize = 32 << 10;

/// What the tasks of one subscription share.
struct Subscription<'a> {
    service: &'a RowProofService,
    link: &'a Link,
    /// The proving slots of each priority.
    queues: &'a [FairQueue; 3],
    uploads: FairQueue,
    /// The reports other than parts, which are sent in batches.
    statuses: mpsc::UnboundedSender<(TaskId, TaskReport)>,
}

/// Serves the tasks of the coordinator of `link`. Never returns.
pub async fn serve_link(service: &RowProofService, link: &Link) {
    let queues = SLOT_COUNTS.map(FairQueue::new);
    loop {
        link.wait_until_connected().await;
        service.context.link_service.lease.wait_until_renewed().await;
        let Err(error) = serve_subscription(service, link, &queues).await;
        tracing::debug!(%error, "the subscription to row-proof tasks has ended");
        if !link.is_disconnected() {
            sleep_before_retry().await;
        }
    }
}

async fn serve_subscription(
    service: &RowProofService,
    link: &Link,
    queues: &[FairQueue; 3],
) -> Result<std::convert::Infallible, LinkError> {
    let mut commands = link.send_request(Request::SubscribeRowProofs);
    let (statuses, mut status_receiver) = mpsc::unbounded_channel();
    let subscription = &Subscription {
        service,
        link,
        queues,
        uploads: FairQueue::new(UPLOAD_SLOT_COUNT),
        statuses,
    };
    let mut send_statuses = pin!(async {
        loop {
            let mut reports = Vec::new();
            status_receiver.recv_many(&mut reports, usize::MAX).await;
            send_reports(link, reports).await?;
        }
    });
    let mut controls = HashMap::<TaskId, (AbortHandle, watch::Sender<()>)>::new();
    let mut tasks = FuturesUnordered::new();
    loop {
        tokio::select! {
            result = &mut send_statuses => return result,
            Some(result) = tasks.next() => if let Ok(id) = result {
                controls.remove(&id);
            },
            response = commands.receive_response() => match response? {
                Response::RowProofCommand(id, TaskCommand::Start(task)) => {
                    let (part_requests, receiver) = watch::channel(());
                    let (task, abort_handle) = abortable(async move {
                        subscription.run_task(id, task, receiver).await;
                        id
                    });
                    controls.insert(id, (abort_handle, part_requests));
                    tasks.push(task);
                }
                Response::RowProofCommand(id, TaskCommand::SendPart) => {
                    controls.get(&id).inspect(|(_, part_requests)| part_requests.send_replace(()));
                }
                Response::RowProofCommand(id, TaskCommand::Cancel) => {
                    controls.remove(&id).inspect(|(abort_handle, _)| abort_handle.abort());
                }
                _ => return Err(LinkError::UnexpectedResponse),
            },
        }
    }
}

/// Waits for the acknowledgment, but at most for [`ACKNOWLEDGMENT_TIMEOUT`].
async fn send_reports(link: &Link, reports: Vec<(TaskId, TaskReport)>) -> Result<(), LinkError> {
    let call = link.call(Request::ReportRowProofs(reports));
    timeout(ACKNOWLEDGMENT_TIMEOUT, call).await.ok().transpose().map(drop)
}

impl Subscription<'_> {
    async fn run_task(&self, id: TaskId, task: RowProofTask, part_requests: watch::Receiver<()>) {
        let send_status =
            |report| self.statuses.send((id, report)).expect("the receiver outlives the tasks");
        let (mut delivery, mut heartbeat) =
            (pin!(self.deliver_proof(id, &task, part_requests)), interval(HEARTBEAT_INTERVAL));
        heartbeat.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                result = &mut delivery => return result.unwrap_or_else(send_status),
                _ = heartbeat.tick() => send_status(TaskReport::Accepted),
            }
        }
    }

    /// Sends the parts of the proof for `task`, or returns the report that ends it without one.
    async fn deliver_proof(
        &self,
        id: TaskId,
        task: &RowProofTask,
        mut part_requests: watch::Receiver<()>,
    ) -> Result<(), TaskReport> {
        let (prefix_sender, prefix) = oneshot::channel();
        let (key, queue) = (self.link.endpoint().public_key, &self.queues[task.priority as usize]);
        let mut part_bytes = PART_BYTES.min(task.first_part_bytes as usize);
        let send_prefix = async {
            let Ok::<Bytes, _>(prefix) = prefix.await else { return Ok(Some(Bytes::new())) };
            // Only the first and the last part of a reply may be short.
            let first_bytes = part_bytes.min((prefix.len() - 1) % PART_BYTES + 1);
            let prefix = prefix.slice(..prefix.len() - (prefix.len() - first_bytes) % PART_BYTES);
            part_bytes = PART_BYTES;
            let sizes = (first_bytes, ESTIMATED_ARGUMENT_BYTES);
            let is_open =
                self.send_parts(id, task, prefix.clone(), sizes, &mut part_requests).await?;
            Ok(is_open.then_some(prefix))
        };
        let (reply, prefix) = tokio::try_join!(
            self.service.answer_task(key, task, queue, prefix_sender),
            send_prefix
        )?;
        let Some(prefix) = prefix else { return Ok(()) };
        // After a damaged segment, the proof has started again.
        let rest = reply.slice_ref(reply.strip_prefix(&*prefix).ok_or(TaskReport::Busy)?);
        self.send_parts(id, task, rest, (part_bytes, 0), &mut part_requests).await.map(drop)
    }

    /// Sends `bytes`, after which about `later_bytes` follow. The first part has up to `part_bytes`.
    /// Returns whether the coordinator has asked for another part.
    async fn send_parts(
        &self,
        id: TaskId,
        task: &RowProofTask,
        mut bytes: Bytes,
        (mut part_bytes, later_bytes): (usize, usize),
        part_requests: &mut watch::Receiver<()>,
    ) -> Result<bool, TaskReport> {
        while !bytes.is_empty() {
            let slot = self.uploads.request_slot(task.analyst, Duration::ZERO);
            let slot = slot.ok_or(TaskReport::Busy)?.await;
            let part = bytes.split_to(part_bytes.min(bytes.len()));
            let remaining_bytes = (bytes.len() + later_bytes) as u32;
            let part = TaskReport::Part { bytes: part, remaining_bytes };
            let result = send_reports(self.link, vec![(id, part)]).await;
            drop(slot);
            if result.is_err() || remaining_bytes == 0 || part_requests.changed().await.is_err() {
                return Ok(false);
            }
            part_bytes = PART_BYTES;
        }
        Ok(true)
    }
}
