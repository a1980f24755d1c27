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
use vfq_net::proofs::MissingReason;
use vfq_net::protocol::Response;
use vfq_net::row_proofs::{RowProofTask, TaskCommand, TaskId, TaskReport};

use crate::limits::ROW_PROOF_REPORT_TIMEOUT;

/// The open subscriptions of each owner, oldest first. The newest receives the tasks.
#[derive(Default)]
pub struct Subscriptions {
    by_owner: RwLock<FxHashMap<OwnerId, Vec<Arc<Subscription>>>>,
    /// When each owner last subscribed.
    subscribe_times: Mutex<FxHashMap<OwnerId, Instant>>,
    next_task_id: AtomicU64,
}

struct Subscription {
    responder: Responder,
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

impl Subscriptions {
    /// Sends the tasks of `owner` to `responder` until the future is dropped.
    pub async fn subscribe_owner(&self, owner: OwnerId, responder: Responder) -> Infallible {
        let subscription = Arc::new(Subscription { responder, tasks: Mutex::default() });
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
        let subscription = subscription.ok_or(MissingReason::Offline)?.clone();
        let id = TaskId(self.next_task_id.fetch_add(1, Ordering::Relaxed));
        let (sender, reports) = watch::channel(TaskReport::Accepted);
        subscription.tasks.lock().insert(id, sender);
        subscription.responder.send(Response::RowProofCommand(id, TaskCommand::Start(task)));
        Ok(OpenTask { id, subscription, reports })
    }
}

impl OpenTask {
    pub async fn receive_report(&mut self) -> Result<TaskReport, MissingReason> {
        let change = timeout(ROW_PROOF_REPORT_TIMEOUT, self.reports.changed()).await;
        change.or(Err(MissingReason::Stalled))?.or(Err(MissingReason::Offline))?;
        Ok(self.reports.borrow_and_update().clone())
    }

    pub fn request_part(&self) {
        self.subscription.responder.send(Response::RowProofCommand(self.id, TaskCommand::SendPart));
    }
}

impl Drop for OpenTask {
    fn drop(&mut self) {
        let Subscription { responder, tasks } = &*self.subscription;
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
