//! Receives row-proof tasks from one coordinator, and sends their reports.

use std::collections::HashMap;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use tokio::sync::{mpsc, watch};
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
        service.context.link_prover.lease.wait_until_renewed().await;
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
        let mut reply = self
            .service
            .answer_task(
                self.link.endpoint().public_key,
                task,
                &self.queues[task.priority as usize],
            )
            .await?;
        let mut part_bytes = PART_BYTES.min(task.first_part_bytes as usize);
        loop {
            let slot = self.uploads.request_slot(task.analyst).ok_or(TaskReport::Busy)?.await;
            let bytes = reply.split_to(part_bytes.min(reply.len()));
            let part = TaskReport::Part { bytes, remaining_bytes: reply.len() as u32 };
            let result = send_reports(self.link, vec![(id, part)]).await;
            drop(slot);
            if result.is_err() || reply.is_empty() || part_requests.changed().await.is_err() {
                return Ok(());
            }
            part_bytes = PART_BYTES;
        }
    }
}
