//! The owners that take row-proof tasks, and the routing of their reports to those tasks.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::timeout;
use vfq_core::ids::OwnerId;
use vfq_net::Responder;
use vfq_protocol::Response;
use vfq_protocol::limits::PING_TIMEOUT;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::{HEARTBEAT_INTERVAL, RowProofTask, TaskCommand, TaskId, TaskReport};

use crate::limits::ROW_PROOF_REPORT_TIMEOUT;

/// The open subscriptions of each owner, oldest first. The newest receives the tasks.
#[derive(Default)]
pub struct Subscriptions {
    by_owner: RwLock<FxHashMap<OwnerId, Vec<Arc<Subscription>>>>,
    /// When each owner last subscribed.
    subscribe_times: Mutex<FxHashMap<OwnerId, Instant>>,
    next_task_id: AtomicU64,
}

/// Tells a failed link from a withheld proof, long before the connection's idle timeout. Audits
/// report only the latter. An owner gains nothing by silence, since it could close the socket.
#[derive(Default)]
pub struct ConnectionActivity {
    /// When bytes last arrived, or `None` if a task has since found the connection silent.
    receive_time: Mutex<Option<Instant>>,
    /// The number of reads that have left a frame incomplete.
    partial_read_count: AtomicU64,
}

struct Subscription {
    responder: Responder,
    activity: Arc<ConnectionActivity>,
    /// Holds each task's latest report. An owner sends a part only after the previous one was read.
    tasks: Mutex<FxHashMap<TaskId, watch::Sender<TaskReport>>>,
}

/// A task at an owner. Dropping it before its last report cancels it.
pub struct OpenTask {
    id: TaskId,
    subscription: Arc<Subscription>,
    reports: watch::Receiver<TaskReport>,
}

/// Removes a subscription and fails its tasks when it is dropped.
struct Registration<'a> {
    subscriptions: &'a Subscriptions,
    owner: OwnerId,
    subscription: Arc<Subscription>,
}

impl ConnectionActivity {
    pub fn record_bytes(&self, is_frame_partial: bool) {
        self.partial_read_count.fetch_add(is_frame_partial.into(), Ordering::Relaxed);
        *self.receive_time.lock() = Some(Instant::now());
    }

    fn is_silent(&self) -> bool {
        self.receive_time.lock().is_none()
    }

    /// Returns the reason that a task has had no report for `ROW_PROOF_REPORT_TIMEOUT`.
    fn record_timeout(&self) -> MissingReason {
        self.receive_time.lock().take_if(|time| time.elapsed() >= PING_TIMEOUT);
        if self.is_silent() { MissingReason::Offline } else { MissingReason::Stalled }
    }
}

impl Subscriptions {
    /// Sends the tasks of `owner` to `responder` until the future is dropped.
    pub async fn subscribe_owner(
        &self,
        owner: OwnerId,
        responder: Responder,
        activity: Arc<ConnectionActivity>,
    ) -> Infallible {
        let subscription = Arc::new(Subscription { responder, activity, tasks: Mutex::default() });
        self.by_owner.write().entry(owner).or_default().push(subscription.clone());
        self.subscribe_times.lock().insert(owner, Instant::now());
        let _registration = Registration { subscriptions: self, owner, subscription };
        std::future::pending().await
    }

    pub fn get_subscribe_time(&self, owner: OwnerId) -> Option<Instant> {
        self.subscribe_times.lock().get(&owner).copied()
    }

    /// Passes `reports` to the tasks of `owner`. Unknown tasks were cancelled.
    pub fn deliver_reports(&self, owner: OwnerId, reports: Vec<(TaskId, TaskReport)>) {
        for subscription in self.by_owner.read().get(&owner).into_iter().flatten() {
            let tasks = subscription.tasks.lock();
            for (id, report) in &reports {
                // A heartbeat can arrive after the first part.
                if let Some(sender) = tasks.get(id)
                    && (*report != TaskReport::Accepted || *sender.borrow() == TaskReport::Accepted)
                {
                    sender.send_replace(report.clone());
                }
            }
        }
    }

    pub fn start_task(
        &self,
        owner: OwnerId,
        task: RowProofTask,
    ) -> Result<OpenTask, MissingReason> {
        let by_owner = self.by_owner.read();
        let subscription = by_owner.get(&owner).and_then(|subscriptions| subscriptions.last());
        let subscription = subscription.filter(|subscription| !subscription.activity.is_silent());
        let subscription = subscription.ok_or(MissingReason::Offline)?.clone();
        let id = TaskId(self.next_task_id.fetch_add(1, Ordering::Relaxed));
        let (sender, reports) = watch::channel(TaskReport::Accepted);
        subscription.tasks.lock().insert(id, sender);
        subscription.responder.send(Response::RowProofCommand(id, TaskCommand::Start(task)));
        Ok(OpenTask { id, subscription, reports })
    }
}

impl OpenTask {
    /// Heartbeats wait behind a large frame on a slow uplink, so its arriving bytes replace them. An
    /// owner gains nothing by that, since it could send the heartbeats.
    pub async fn receive_report(&mut self) -> Result<TaskReport, MissingReason> {
        let activity = &self.subscription.activity;
        let deadline = Instant::now() + ROW_PROOF_REPORT_TIMEOUT;
        while Instant::now() < deadline {
            let read_count = activity.partial_read_count.load(Ordering::Relaxed);
            if let Ok(change) = timeout(HEARTBEAT_INTERVAL, self.reports.changed()).await {
                change.or(Err(MissingReason::Offline))?;
                return Ok(self.reports.borrow_and_update().clone());
            } else if activity.partial_read_count.load(Ordering::Relaxed) != read_count {
                return Ok(TaskReport::Accepted);
            }
        }
        Err(activity.record_timeout())
    }

    /// The owner may still be proving, so its heartbeats count again.
    pub fn request_part(&self) {
        if let Some(sender) = self.subscription.tasks.lock().get(&self.id) {
            sender.send_if_modified(|report| {
                if let TaskReport::Part { .. } = report {
                    *report = TaskReport::Accepted;
                }
                false
            });
        }
        self.subscription.responder.send(Response::RowProofCommand(self.id, TaskCommand::SendPart));
    }
}

impl Drop for OpenTask {
    fn drop(&mut self) {
        let Subscription { responder, tasks, .. } = &*self.subscription;
        tasks.lock().remove(&self.id);
        if let TaskReport::Accepted | TaskReport::Part { remaining_bytes: 1.., .. } =
            *self.reports.borrow()
        {
            responder.send(Response::RowProofCommand(self.id, TaskCommand::Cancel));
        }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        if let Some(subscriptions) = self.subscriptions.by_owner.write().get_mut(&self.owner) {
            subscriptions.retain(|other| !Arc::ptr_eq(other, &self.subscription));
        }
        self.subscription.tasks.lock().clear();
    }
}
