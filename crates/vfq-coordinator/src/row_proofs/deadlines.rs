//! Times one owner's row proofs, and decides when analysts wait no longer than a deadline.
//!
//! The coordinator judges only what it has seen itself, and the client stops waiting only when both
//! of an owner's coordinators have given up. Two rules protect an honest owner:
//!
//! - Time in a queue does not count. An owner serves several analysts at once and each in order, so
//!   only the oldest tasks of the analysts that have waited longest are timed.
//! - An analyst chooses its scans, so its missed deadlines affect only its own requests. A penalty
//!   applies to everybody once it has been incurred with two analysts.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use vfq_core::ids::MemberId;

/// The most unfinished tasks of one analyst.
const MAX_TASKS_PER_ANALYST: usize = 64;
/// With only one, an analyst that colludes with the owner could suspend the timing by a huge task.
const TIMED_ANALYST_COUNT: usize = 2;
/// The total delay beyond deadlines that is tolerated.
const TOLERATED_DELAY: Duration = Duration::from_secs(8);
/// A delay counts against the owner for this multiple of its duration.
const RETENTION_FACTOR: u32 = 100;
const MAX_RETENTION: Duration = Duration::from_secs(6 * 3_600);
/// A refusal lasts for this fraction of the retention: 64 s at first, and at most 864 s.
const REFUSAL_DIVISOR: u32 = 25;

/// The unfinished tasks of one owner and priority, and its penalties.
#[derive(Default)]
pub struct OwnerAccount {
    /// The analysts by the time since their oldest task became that, each with its tasks in order.
    queues: VecDeque<(MemberId, VecDeque<u64>)>,
    task_count: u64,
    penalties: FxHashMap<MemberId, Penalty>,
}

#[derive(Clone, Copy)]
struct Penalty {
    /// When the owner's delays no longer count.
    expiry_time: Instant,
    /// Until when each task ends at its deadline, wherever it is in the queue.
    refusal_end_time: Instant,
}

impl OwnerAccount {
    /// Returns the number of a new task, or `None` if `analyst` has too many.
    pub fn add_task(&mut self, analyst: MemberId) -> Option<u64> {
        let index = self.find_queue(analyst).unwrap_or_else(|| {
            self.queues.push_back((analyst, VecDeque::new()));
            self.queues.len() - 1
        });
        let tasks = &mut self.queues[index].1;
        (tasks.len() < MAX_TASKS_PER_ANALYST).then(|| {
            self.task_count += 1;
            tasks.push_back(self.task_count);
            self.task_count
        })
    }

    pub fn remove_task(&mut self, analyst: MemberId, task_number: u64) {
        let index = self.find_queue(analyst).expect("the task was added");
        let tasks = &mut self.queues[index].1;
        let was_oldest = tasks[0] == task_number;
        tasks.retain(|&other| other != task_number);
        if was_oldest {
            let queue = self.queues.remove(index);
            self.queues.extend(queue.filter(|(_, tasks)| !tasks.is_empty()));
        }
    }

    /// Returns the number of analysts that have a task.
    pub fn count_analysts(&self) -> usize {
        self.queues.len()
    }

    /// Returns whether an honest owner is working on the task.
    pub fn is_timed(&self, task_number: u64) -> bool {
        self.queues.iter().take(TIMED_ANALYST_COUNT).any(|(_, tasks)| tasks[0] == task_number)
    }

    /// Records that the owner has delivered a proof, which ends every refusal.
    pub fn record_proof(&mut self, now: Instant) {
        self.penalties.values_mut().for_each(|penalty| penalty.refusal_end_time = now);
    }

    /// Returns whether the owner may decline a task for its backlog. That needs an older task, which
    /// is timed, and no refusal. So an owner that withholds all proofs cannot block queries for long.
    pub fn excuses_backlog(&self, analyst: MemberId, task_number: u64, now: Instant) -> bool {
        self.queues.iter().any(|(_, tasks)| tasks[0] < task_number)
            && !self.is_refused(analyst, now)
    }

    /// Returns whether `analyst` must not wait beyond the deadline of any task.
    pub fn is_refused(&self, analyst: MemberId, now: Instant) -> bool {
        self.get_penalty(analyst, now).refusal_end_time > now
    }

    /// Records that `analyst` has waited for `delay` beyond a deadline. Returns whether that starts
    /// a refusal, each of which is about twice as long as the one before.
    pub fn charge_delay(&mut self, analyst: MemberId, delay: Duration, now: Instant) -> bool {
        let Penalty { expiry_time, mut refusal_end_time } = self.get_penalty(analyst, now);
        let mut retention = expiry_time - now + delay * RETENTION_FACTOR;
        let is_refused = retention > TOLERATED_DELAY * RETENTION_FACTOR;
        if is_refused {
            retention = MAX_RETENTION.min(2 * retention);
            refusal_end_time = now + retention / REFUSAL_DIVISOR;
        }
        self.penalties.retain(|_, penalty| penalty.expiry_time > now);
        self.penalties.insert(analyst, Penalty { expiry_time: now + retention, refusal_end_time });
        is_refused
    }

    fn find_queue(&self, analyst: MemberId) -> Option<usize> {
        self.queues.iter().position(|&(other, _)| other == analyst)
    }

    /// Returns the greater of the penalty with `analyst` and the second greatest of all.
    fn get_penalty(&self, analyst: MemberId, now: Instant) -> Penalty {
        let select_time = |get_time: fn(&Penalty) -> Instant| {
            let times = self.penalties.values().map(get_time);
            let [_, second] = times.fold([now; 2], |[first, second], time| {
                [first.max(time), second.max(first.min(time))]
            });
            self.penalties.get(&analyst).map_or(second, |own| second.max(get_time(own)))
        };
        Penalty {
            expiry_time: select_time(|penalty| penalty.expiry_time),
            refusal_end_time: select_time(|penalty| penalty.refusal_end_time),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn times_only_the_oldest_tasks_of_the_two_analysts_that_have_waited_longest() {
        let mut account = OwnerAccount::default();
        let tasks = [0, 0, 1, 2].map(|analyst| account.add_task(MemberId(analyst)).unwrap());
        assert_eq!(tasks.map(|task| account.is_timed(task)), [true, false, true, false]);
        account.remove_task(MemberId(0), tasks[0]);
        assert_eq!(tasks.map(|task| account.is_timed(task)), [false, false, true, true]);
        let added_count = std::iter::from_fn(|| account.add_task(MemberId(0))).count();
        assert_eq!(added_count, MAX_TASKS_PER_ANALYST - 1);
    }

    #[test]
    fn backlog_excuses_neither_the_oldest_task_nor_an_owner_that_withholds_proofs() {
        let (mut account, now) = (OwnerAccount::default(), Instant::now());
        let tasks = [0, 1, 0].map(MemberId).map(|id| (id, account.add_task(id).unwrap()));
        let list_excused = |account: &OwnerAccount| {
            tasks.map(|(analyst, task)| account.excuses_backlog(analyst, task, now))
        };
        assert_eq!(list_excused(&account), [false, true, true]);
        for analyst in [0, 1].map(MemberId) {
            account.charge_delay(analyst, 2 * TOLERATED_DELAY, now);
        }
        assert_eq!(list_excused(&account), [false; 3]);
    }

    #[test]
    fn refusal_applies_to_others_only_as_far_as_two_analysts_have_caused_it() {
        let (mut account, now) = (OwnerAccount::default(), Instant::now());
        for _ in 0..100 {
            account.charge_delay(MemberId(0), SECOND, now);
        }
        assert!(!account.is_refused(MemberId(2), now));
        assert!(!account.charge_delay(MemberId(1), TOLERATED_DELAY, now));
        assert!(account.charge_delay(MemberId(1), SECOND, now));
        let list_refused =
            |time| [0, 1, 2].map(|analyst| account.is_refused(MemberId(analyst), time));
        assert_eq!(list_refused(now + 60 * SECOND), [true; 3]);
        assert_eq!(list_refused(now + 80 * SECOND), [true, false, false]);
        assert_eq!(list_refused(now + MAX_RETENTION / REFUSAL_DIVISOR), [false; 3]);
    }

    /// Ten analysts ask in turn for an hour, and the owner exceeds each deadline by `delay_s`.
    #[test]
    fn late_replies_of_any_delay_cost_under_two_minutes_an_hour() {
        for delay_s in [1, 3, 7, 8, 1_000] {
            let (mut account, start) = (OwnerAccount::default(), Instant::now());
            let (mut request_count, mut waited_s, mut total_s) = (0, 0, 0);
            for now in (0..3_600).map(|second| start + second * SECOND) {
                let analyst = MemberId(request_count % 10);
                if waited_s == delay_s || account.is_refused(analyst, now) {
                    (request_count, waited_s) = (request_count + 1, 0);
                } else {
                    account.charge_delay(analyst, SECOND, now);
                    (waited_s, total_s) = (waited_s + 1, total_s + 1);
                }
            }
            assert!((8..120).contains(&total_s), "{total_s} s for delay_s {delay_s}");
        }
    }
}
