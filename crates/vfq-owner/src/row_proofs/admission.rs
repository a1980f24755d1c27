//! Admits the row proofs that queries wait for, by the time that this owner needs for them.
//!
//! Analysts share the processor equally. So a job waits for its analyst's earlier jobs, and for as
//! much of each other analyst's work, however much more that analyst has asked for. Those keep
//! asking meanwhile, so each is expected to repeat its last request for each of the analyst's earlier jobs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use vfq_core::ids::MemberId;

/// A job is admitted if it can end within this time, which leaves 2 s of a checkpoint's freshness,
const MAX_DELAY: Duration = Duration::from_secs(8);
/// or if it waits for less than this.
const TOLERATED_WAIT: Duration = Duration::from_secs(2);
/// The weight that earlier jobs keep in the measured speed when another one ends.
const HISTORY_WEIGHT: f64 = 0.8;

/// The unfinished jobs of one owner, through all of its coordinators. Clones share them.
#[derive(Clone)]
pub struct Admission(Arc<Mutex<Ledger>>);

/// An admitted job, which counts until this is dropped.
pub struct Ticket {
    admission: Admission,
    number: u64,
}

struct Ledger {
    /// By order of admission.
    jobs: BTreeMap<u64, AdmittedJob>,
    /// The time and the estimated cost of each analyst's last request within [`MAX_DELAY`].
    last_requests: BTreeMap<MemberId, (Instant, Duration)>,
    admitted_count: u64,
    update_time: Instant,
    /// The weighted sums of the actual and of the estimated times of finished jobs.
    measured: [Duration; 2],
}

struct AdmittedJob {
    analyst: MemberId,
    admission_time: Instant,
    estimated_cost: Duration,
    /// Its share of the time since it became the oldest job of its analyst.
    used_time: Duration,
}

impl Admission {
    /// Until a job has ended, estimates are taken to divide among `core_count` cores.
    pub fn new(core_count: u32) -> Self {
        let prior = Duration::from_millis(100);
        let (jobs, measured) = (BTreeMap::new(), [prior / core_count, prior]);
        let ledger = Ledger {
            jobs,
            last_requests: BTreeMap::new(),
            admitted_count: 0,
            update_time: Instant::now(),
            measured,
        };
        Self(Arc::new(Mutex::new(ledger)))
    }

    /// Returns whether a job of `analyst` would end in time. `estimated_cost` is for one core.
    pub fn has_credit(&self, analyst: MemberId, estimated_cost: Duration) -> bool {
        let mut ledger = self.0.lock();
        ledger.charge_elapsed_time();
        let slowdown = ledger.measured[0].div_duration_f64(ledger.measured[1]);
        let mut backlogs = BTreeMap::<_, Duration>::new();
        for job in ledger.jobs.values() {
            let cost = job.estimated_cost.mul_f64(slowdown).max(job.used_time);
            *backlogs.entry(job.analyst).or_default() += cost;
        }
        let cost = estimated_cost.mul_f64(slowdown);
        let own_time = backlogs.get(&analyst).copied().unwrap_or_default() + cost;
        let earlier_count =
            ledger.jobs.values().filter(|job| job.analyst == analyst).count() as u32;
        let now = ledger.update_time;
        ledger.last_requests.retain(|_, (time, _)| now - *time < MAX_DELAY);
        for (&other, (_, cost)) in
            ledger.last_requests.iter().filter(|&(&other, _)| other != analyst)
        {
            *backlogs.entry(other).or_default() += cost.mul_f64(slowdown) * earlier_count;
        }
        ledger.last_requests.insert(analyst, (now, estimated_cost));
        // The other coordinator's first job is always admitted, so one more runs beside a queue.
        let others = backlogs.iter().filter(|&(&other, _)| other != analyst && earlier_count > 0);
        let extra = others.map(|(_, &backlog)| backlog).max();
        let wait: Duration =
            backlogs.into_values().chain(extra).map(|backlog| backlog.min(own_time)).sum();
        wait < TOLERATED_WAIT || wait + cost <= MAX_DELAY
    }

    /// Like [`Self::has_credit`], for a job that starts a batch. Its own cost says little about that
    /// batch's, so it is refused only while an admitted job is late.
    pub fn has_batch_credit(&self) -> bool {
        self.0
            .lock()
            .jobs
            .values()
            .next()
            .is_none_or(|job| job.admission_time.elapsed() <= MAX_DELAY)
    }

    pub fn add_job(&self, analyst: MemberId, estimated_cost: Duration) -> Ticket {
        let mut ledger = self.0.lock();
        ledger.charge_elapsed_time();
        ledger.admitted_count += 1;
        let number = ledger.admitted_count;
        let admission_time = ledger.update_time;
        ledger.jobs.insert(
            number,
            AdmittedJob { analyst, admission_time, estimated_cost, used_time: Duration::ZERO },
        );
        Ticket { admission: self.clone(), number }
    }
}

impl Ticket {
    /// Ends a job that has created its proof, and so has measured the owner's speed.
    pub fn record_proof(self) {
        let mut ledger = self.admission.0.lock();
        ledger.charge_elapsed_time();
        let AdmittedJob { used_time, estimated_cost, .. } = ledger.jobs[&self.number];
        for (sum, time) in ledger.measured.iter_mut().zip([used_time, estimated_cost]) {
            *sum = sum.mul_f64(HISTORY_WEIGHT) + time;
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut ledger = self.admission.0.lock();
        ledger.charge_elapsed_time();
        ledger.jobs.remove(&self.number);
    }
}

impl Ledger {
    /// Divides the time since the last call among the oldest jobs of the analysts.
    fn charge_elapsed_time(&mut self) {
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        let mut oldest_jobs = BTreeMap::new();
        for job in self.jobs.values_mut() {
            oldest_jobs.entry(job.analyst).or_insert(job);
        }
        let share = elapsed / oldest_jobs.len().max(1) as u32;
        oldest_jobs.into_values().for_each(|job| job.used_time += share);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Adds jobs of `cost` for `analysts` until one has no credit.
    fn fill_queue(
        admission: &Admission,
        analysts: impl Iterator<Item = u32>,
        cost: Duration,
    ) -> Vec<Ticket> {
        let admitted = analysts.map(MemberId).take_while(|&id| admission.has_credit(id, cost));
        admitted.map(|analyst| admission.add_job(analyst, cost)).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn long_queue_has_a_backlog_before_the_first_proof() {
        assert_eq!(fill_queue(&Admission::new(1), [0; 16].into_iter(), SECOND).len(), 8);
        assert_eq!(fill_queue(&Admission::new(1), 0..16, SECOND).len(), 8);

        // A job that outlasts its estimate counts with its time so far.
        let admission = Admission::new(1);
        let _ticket = admission.add_job(MemberId(0), SECOND / 100);
        advance(10 * SECOND).await;
        assert!(!admission.has_credit(MemberId(0), SECOND / 100));
    }

    #[tokio::test(start_paused = true)]
    async fn credit_follows_the_measured_speed() {
        for (actual_time, expected_count) in [(SECOND / 4, 31), (2 * SECOND, 4)] {
            let admission = Admission::new(1);
            for _ in 0..10 {
                let tickets = [0, 1].map(|analyst| admission.add_job(MemberId(analyst), SECOND));
                advance(2 * actual_time).await;
                tickets.into_iter().for_each(Ticket::record_proof);
            }
            assert_eq!(fill_queue(&admission, 0..100, SECOND).len(), expected_count);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn queue_of_one_analyst_leaves_time_for_the_others_that_have_just_asked() {
        let admission = Admission::new(1);
        assert!((1..3).all(|analyst| admission.has_credit(MemberId(analyst), SECOND)));
        assert_eq!(fill_queue(&admission, [0; 16].into_iter(), SECOND).len(), 2);
        advance(MAX_DELAY).await;
        assert_eq!(fill_queue(&admission, [0; 16].into_iter(), SECOND).len(), 8);
    }

    #[tokio::test(start_paused = true)]
    async fn batch_is_refused_only_while_a_job_is_late() {
        let admission = Admission::new(1);
        let ticket = admission.add_job(MemberId(0), 60 * SECOND);
        advance(MAX_DELAY).await;
        assert!(admission.has_batch_credit());
        advance(SECOND).await;
        assert!(!admission.has_batch_credit());
        drop(ticket);
        assert!(admission.has_batch_credit());
    }

    #[tokio::test(start_paused = true)]
    async fn costly_jobs_of_one_analyst_leave_the_credit_of_the_others() {
        let admission = Admission::new(1);
        let costly = fill_queue(&admission, [0; 16].into_iter(), 60 * SECOND);
        assert_eq!(costly.len(), 1);
        assert_eq!(fill_queue(&admission, 1..100, SECOND / 2).len(), 15);
        assert!(!admission.has_credit(MemberId(1), 60 * SECOND));
        drop(costly);
        assert!(admission.has_credit(MemberId(1), 60 * SECOND));
    }
}
