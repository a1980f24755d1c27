//! Relays requests for row proofs to owners, and their proofs to analysts.
//!
//! Owners admit and schedule the proving themselves. The relay bounds what one analyst can make it send and
//! hold: the rate of tasks, and the bytes of proofs that the analyst has not read. It also
//! bounds the time for which an owner can keep analysts waiting.

mod deadlines;
mod roots;
mod subscription;
mod task_timer;

use std::collections::HashSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep, timeout};
use vfq_core::encoding::decode;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::root::OwnerRoot;
use vfq_core::state::{MAX_ENROLLMENTS, OwnerRecord, RootId};
use vfq_net::Responder;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::{
    HEARTBEAT_INTERVAL, MAX_PROVED_CELLS_BYTES, MAX_PROVED_SCAN_BYTES, PART_BYTES, Priority,
    RowProofOutcome, RowProofRequest, RowProofTask, TaskReport, append_root, decode_scans,
};
use vfq_protocol::{RequestError, Response};
use vfq_row_proof::{RootSize, bound_proving_cost_us};

use self::deadlines::OwnerAccount;
pub use self::roots::RootSource;
pub use self::subscription::ConnectionActivity;
use self::subscription::Subscriptions;
use self::task_timer::{RequestProgress, TaskTimer, compute_proving_time};
use crate::owners::RedialCheck;

/// The rate at which one analyst's scans may reach any one owner.
const SCAN_BYTES_PER_OWNER_SECOND: f64 = (256 << 10) as f64;
/// The rate at which they may reach all owners together.
const SCAN_BYTES_PER_SECOND: f64 = (8 << 20) as f64;
/// Shorter scans count as this size, for the work that does not depend on their size.
const MIN_CHARGED_SCAN_BYTES: usize = 512;
/// An analyst may exceed those rates by the bytes of this much time.
const SCAN_BURST: Duration = Duration::from_secs(4);
/// The most bytes of one request's proofs in transfer, and the most that wait for the analyst.
const WINDOW_BYTES: usize = 4 << 20;
/// The most of the window that one owner can hold.
const MAX_OWNER_WINDOW_BYTES: usize = WINDOW_BYTES / 32;
const UNSENT_BYTES_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The delay before a task is started again at an owner that was busy.
const RESTART_DELAY: Duration = Duration::from_millis(200);

/// A task's cost counts once for each analyst that waits for the owner, at most this often. With the
/// margin of a deadline, that covers the 14 proofs among which an owner divides its processor.
const MAX_SHARING_FACTOR: usize = 4;

type SharedAccount = Arc<Mutex<OwnerAccount>>;

/// The state of the relay.
#[derive(Default)]
pub struct RowProofRelay {
    pub subscriptions: Subscriptions,
    /// When each analyst's requests would end at the sustained rate (generic cell rate algorithm).
    charged_until: Mutex<FxHashMap<MemberId, Instant>>,
    owner_accounts: Mutex<FxHashMap<(OwnerId, Priority), SharedAccount>>,
}

/// The way back to the analyst of one request.
struct Delivery<'a> {
    responder: &'a Responder,
    alter_response: &'a (dyn Fn(Response) -> Response + Sync),
    window: Semaphore,
    progress: RequestProgress,
}

impl RowProofRelay {
    /// Sends one final outcome for each target to `responder`, through `alter_response`. Dropping
    /// the future cancels the owners' tasks.
    pub async fn collect_proofs(
        &self,
        analyst: MemberId,
        request: RowProofRequest,
        roots: RootSource<'_>,
        redial_check: &RedialCheck,
        responder: &Responder,
        alter_response: &(dyn Fn(Response) -> Response + Sync),
    ) -> Result<(), RequestError> {
        check_request(&request)?;
        self.charge_request(analyst, &request, Instant::now())?;
        let RowProofRequest { scans, targets, priority, is_predicted } = request;
        let first_part_bytes = PART_BYTES.min(WINDOW_BYTES / targets.len().max(1)) as u32;
        let delivery = &Delivery {
            responder,
            alter_response,
            window: Semaphore::new(WINDOW_BYTES),
            progress: RequestProgress::default(),
        };
        // An owner refuses malformed scans at once.
        let (decoded_scans, _) = decode_scans(&scans).unwrap_or_default();
        let (roots, state, scans) = (&roots, roots.state, &scans);
        let relays = targets.into_iter().map(|target @ RootId { owner, version, .. }| {
            let latest = state.get_owner(owner).and_then(OwnerRecord::current_summary);
            // A pinned root can be much larger than the latest.
            let pinned =
                state.list_pinned_states().filter_map(|it| it.get_owner(owner)?.current_summary());
            let summary = pinned.chain(latest).find(|root| root.version == version).or(latest);
            let cost = Duration::from_micros(bound_proving_cost_us(
                state.catalog().attributes(),
                &decoded_scans,
                summary.map(RootSize::from).unwrap_or_default(),
            ));
            async move {
                let root = match roots.find_root(target).await {
                    Ok(root) => root,
                    Err(outcome) => return delivery.send_outcome(owner, outcome),
                };
                let is_replaced = latest.is_some_and(|latest| latest.version > version);
                let scans = match priority {
                    Priority::Save if is_replaced => append_root(scans, &root),
                    _ => scans.clone(),
                };
                let task = RowProofTask {
                    analyst,
                    version,
                    priority,
                    is_predicted,
                    scans,
                    first_part_bytes,
                };
                let subscribe_time = self.subscriptions.get_subscribe_time(owner);
                let outcome = match self.run_timed_task(&root, task, cost, delivery).await {
                    Ok(outcome) => outcome,
                    // The client repeats the request after this outcome.
                    Err(reason) if redial_check.is_pending_since(owner, reason, subscribe_time) => {
                        RowProofOutcome::Busy
                    }
                    Err(reason) if redial_check.is_unconfirmed(reason) => {
                        RowProofOutcome::Unconfirmed(reason)
                    }
                    Err(reason) => RowProofOutcome::Missing(reason),
                };
                delivery.send_outcome(owner, outcome);
            }
        });
        FuturesUnordered::from_iter(relays).collect::<()>().await;
        Ok(())
    }

    fn charge_request(
        &self,
        analyst: MemberId,
        request: &RowProofRequest,
        now: Instant,
    ) -> Result<(), RequestError> {
        let mut accounts = self.charged_until.lock();
        let charged_until = accounts.entry(analyst).or_insert(now);
        if *charged_until >= now + SCAN_BURST {
            let reason = "the analyst exceeds its rate of requests for row proofs";
            return Err(RequestError::Overloaded(reason.into()));
        }
        let rate =
            SCAN_BYTES_PER_OWNER_SECOND.min(SCAN_BYTES_PER_SECOND / request.targets.len() as f64);
        let seconds = request.scans.len().max(MIN_CHARGED_SCAN_BYTES) as f64 / rate;
        *charged_until = now.max(*charged_until) + Duration::from_secs_f64(seconds);
        Ok(())
    }

    /// Returns the final outcome of `task`, which is `Stalled` if the owner withholds row proofs.
    async fn run_timed_task(
        &self,
        root: &Signed<OwnerRoot>,
        task: RowProofTask,
        estimated_cost: Duration,
        delivery: &Delivery<'_>,
    ) -> Result<RowProofOutcome, MissingReason> {
        let owner = root.body.owner;
        let account = self.owner_accounts.lock().entry((owner, task.priority)).or_default().clone();
        let Some(timer) = TaskTimer::new(account, task.analyst) else {
            return Ok(RowProofOutcome::Busy);
        };
        let Some(proving_time) = compute_proving_time(task.priority, estimated_cost) else {
            return self.run_task(root, &task, &timer, delivery).await;
        };
        let get_shared_time = || self.compute_shared_time(owner, task.priority, estimated_cost);
        let refusal =
            timer.wait_for_refusal(owner, proving_time, get_shared_time, &delivery.progress);
        tokio::select! {
            biased;
            () = refusal => Err(MissingReason::Stalled),
            result = self.run_task(root, &task, &timer, delivery) => {
                if let Ok(RowProofOutcome::Proof(..)) = result {
                    timer.record_proof();
                    delivery.progress.record_proof();
                }
                result
            }
        }
    }

    /// Returns the time after which a task is due while `owner` has its current tasks.
    fn compute_shared_time(&self, owner: OwnerId, priority: Priority, cost: Duration) -> Duration {
        let accounts = self.owner_accounts.lock();
        let counts = [Priority::DefaultRule, Priority::Save].map(|priority| {
            accounts.get(&(owner, priority)).map_or(0, |account| account.lock().count_analysts())
        });
        let factor = counts.iter().sum::<usize>().min(MAX_SHARING_FACTOR);
        compute_proving_time(priority, cost * factor as u32).unwrap_or_default()
    }

    async fn run_task(
        &self,
        root: &Signed<OwnerRoot>,
        task: &RowProofTask,
        timer: &TaskTimer,
        delivery: &Delivery<'_>,
    ) -> Result<RowProofOutcome, MissingReason> {
        let (owner, is_interactive) = (root.body.owner, task.priority == Priority::DefaultRule);
        let is_predicted = task.is_predicted;
        let start_task = || self.subscriptions.start_task(owner, task.clone());
        let mut task = start_task()?;
        let (mut reply, mut window_share) = (Vec::new(), None);
        loop {
            let (bytes, remaining_bytes) = match task.receive_report().await? {
                TaskReport::Part { bytes, remaining_bytes } => (bytes, remaining_bytes as usize),
                TaskReport::Missing(reason) => return Err(reason),
                TaskReport::Backlogged if is_interactive && timer.excuses_backlog() => {
                    return Ok(RowProofOutcome::Backlogged);
                }
                TaskReport::Busy if is_predicted => return Ok(RowProofOutcome::Busy),
                // The timer must keep running, or an owner could be busy forever.
                TaskReport::Busy | TaskReport::Backlogged => {
                    delivery.send_outcome(owner, RowProofOutcome::Accepted);
                    sleep(RESTART_DELAY).await;
                    (task, reply, window_share) = (start_task()?, Vec::new(), None);
                    continue;
                }
                TaskReport::Accepted => {
                    delivery.send_outcome(owner, RowProofOutcome::Accepted);
                    continue;
                }
            };
            reply.extend_from_slice(&bytes);
            if reply.len() + remaining_bytes > MAX_PROVED_CELLS_BYTES {
                return Err(MissingReason::TooLarge);
            }
            if remaining_bytes == 0 {
                let proved = decode(&reply).or(Err(MissingReason::Stalled))?;
                return Ok(RowProofOutcome::Proof(proved, root.clone().into()));
            }
            if window_share.is_none() {
                window_share = Some(delivery.reserve_window(owner, remaining_bytes).await);
            } else if bytes.len() < PART_BYTES {
                return Err(MissingReason::Stalled);
            }
            task.request_part();
        }
    }
}

impl Delivery<'_> {
    fn send_outcome(&self, owner: OwnerId, outcome: RowProofOutcome) {
        self.responder.send((self.alter_response)(Response::RowProof(owner, outcome)));
    }

    /// Waits until the analyst can take `size_bytes` more, and meanwhile repeats `owner`'s heartbeat.
    async fn reserve_window(&self, owner: OwnerId, size_bytes: usize) -> SemaphorePermit<'_> {
        let mut reservation = pin!(async {
            let share =
                self.window.acquire_many(size_bytes.min(MAX_OWNER_WINDOW_BYTES) as u32).await;
            while self.responder.unsent_bytes() > WINDOW_BYTES {
                sleep(UNSENT_BYTES_POLL_INTERVAL).await;
            }
            share.expect("the semaphore stays open")
        });
        loop {
            match timeout(HEARTBEAT_INTERVAL, &mut reservation).await {
                Ok(share) => return share,
                Err(_) => self.send_outcome(owner, RowProofOutcome::Accepted),
            }
        }
    }
}

fn check_request(
    RowProofRequest { scans, targets, .. }: &RowProofRequest,
) -> Result<(), RequestError> {
    let reason = if scans.len() > MAX_PROVED_SCAN_BYTES {
        format!("the scans have {} bytes, the limit is {MAX_PROVED_SCAN_BYTES}", scans.len())
    } else if targets.len() > MAX_ENROLLMENTS as usize {
        format!("target count {} exceeds the limit of {MAX_ENROLLMENTS}", targets.len())
    } else if targets.iter().map(|target| target.owner).collect::<HashSet<_>>().len()
        < targets.len()
    {
        "an owner occurs twice in the targets".to_owned()
    } else {
        return Ok(());
    };
    Err(RequestError::Invalid(reason))
}

#[cfg(test)]
mod tests {
    use vfq_protocol::row_proofs::Priority;

    use super::*;

    /// The times are the deadline for a cost of 1 s for each analyst, plus the tolerated delay of 8 s.
    #[tokio::test(start_paused = true)]
    async fn deadline_grows_with_the_analysts_that_share_the_owner() {
        let (owner, cost, progress) =
            (OwnerId(0), Duration::from_secs(1), RequestProgress::default());
        for (save_count, expected_s) in [(0, 16), (1, 22), (3, 34), (20, 34)] {
            let relay = RowProofRelay::default();
            let start_timer = |priority, analyst| {
                let account =
                    relay.owner_accounts.lock().entry((owner, priority)).or_default().clone();
                TaskTimer::new(account, MemberId(analyst)).unwrap()
            };
            let _saves = Vec::from_iter(
                (1..=save_count).map(|analyst| start_timer(Priority::Save, analyst)),
            );
            let (timer, start_time) = (start_timer(Priority::DefaultRule, 0), Instant::now());
            let proving_time = compute_proving_time(Priority::DefaultRule, cost).unwrap();
            let get_shared_time = || relay.compute_shared_time(owner, Priority::DefaultRule, cost);
            timer.wait_for_refusal(owner, proving_time, get_shared_time, &progress).await;
            assert_eq!(start_time.elapsed().as_secs(), expected_s);
        }
    }

    #[test]
    fn each_analyst_has_its_own_rate_which_falls_with_the_target_count() {
        let (relay, now) = (RowProofRelay::default(), Instant::now());
        let count_admitted = |analyst, target_count, now| {
            let build_target = |owner| RootId { owner: OwnerId(owner), version: 1, log_index: 9 };
            let targets = (0..target_count).map(build_target).collect();
            let request = RowProofRequest::new(&[], targets, Priority::Save);
            std::iter::from_fn(|| relay.charge_request(MemberId(analyst), &request, now).ok())
                .count()
        };
        assert_eq!(count_admitted(0, 1, now), 2_048);
        assert_eq!(count_admitted(1, 4_096, now), 16);
        assert_eq!(count_admitted(1, 4_096, now + Duration::from_secs(1)), 4);
    }
}
