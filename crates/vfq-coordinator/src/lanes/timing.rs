//! The timers of a lane, and every duration and size that the machine uses.

use std::time::Duration;

use vfq_core::round::ROUND_LIFETIME_MS;
use vfq_protocol::limits::{EVIDENCE_BYTE_TIME, MAX_PROOF_BYTES};

/// The time beyond its expected reply time for which a primary owner delays the lane's first entry.
pub const PRIMARY_MARGIN: Duration = Duration::from_millis(30);
/// The same for any later request. It is longer, because clients may exclude an owner once both
/// coordinators list it.
pub const RETRY_MARGIN: Duration = Duration::from_millis(100);
/// The age at which a request is overdue if nothing predicts its reply time, or the lane is
/// congested. No estimate for one owner exceeds it.
pub const DEFAULT_REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// The most that one reply counts toward its owner's mean reply time. It bounds the delay that a
/// dishonest owner adds to a cheap lane.
pub const MAX_REPLY_TIME_SAMPLE: Duration = Duration::from_millis(250);
/// The most that the replies of other owners raise the expected reply time.
pub const MAX_PEER_REPLY_TIME: Duration = Duration::from_secs(2);
/// An owner is stalled once it has been overdue and without progress for this time. Owners report
/// progress every 500 ms.
pub const STALL_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The time for which a reply counts as progress on the next request. An owner replies to that, or
/// reports progress on it, within 100 ms.
pub const REPLY_PROGRESS_TIME: Duration = Duration::from_millis(300);
/// An owner that makes progress is stalled after this time, unless its work explains it.
pub const EVALUATION_TIMEOUT: Duration = Duration::from_secs(9);
/// While an owner makes progress, its work explains this multiple of the estimated evaluation time.
/// Estimates know neither its rows nor its processor.
pub const COST_TOLERANCE: u32 = 20;
/// The time that each byte of a reply explains: 0.5 Mbit/s, since two connections share an uplink.
pub const REPLY_BYTE_TIME: Duration = EVIDENCE_BYTE_TIME.saturating_mul(2);
/// The time over which the rate of a reply is measured before it predicts the reply's end.
pub const MIN_RATE_SAMPLE_TIME: Duration = Duration::from_secs(2);
/// The least length of the intervals of which the fastest gives a reply's best rate.
pub const RATE_INTERVAL: Duration = Duration::from_millis(500);
/// A reply is timely if it ends within this time of its request. Clients wait for 9 s.
pub const UPLOAD_TIMEOUT: Duration = Duration::from_millis(8_900);
/// Further bytes of an owner in a lane explain no time, until one of its results is logged.
pub const MAX_UNLOGGED_BYTES: usize = 4 * MAX_PROOF_BYTES;
/// The unexplained time for which an owner that makes progress is awaited in one burst.
pub const MAX_DELAY_BURST: Duration = Duration::from_secs(20);
/// In the long run, that is the elapsed time divided by this. Each of its two coordinators grants
/// it, so an owner that pretends to work delays 0.5% of the queries, which is below the p99.
pub const DELAY_BUDGET_DIVISOR: u32 = 400;
/// A reply gets further time to send its expected size at this rate, which is 10 Mbit/s.
pub const ASSUMED_UPLINK_BYTES_PER_MS: u64 = 1_250;

/// The longest time that a reply waits for others to fill its batch of signatures.
pub const VERIFICATION_DELAY: Duration = Duration::from_millis(5);
/// The same while many owners have yet to reply.
pub const CONGESTED_VERIFICATION_DELAY: Duration = Duration::from_millis(50);
/// The replies in a full batch. Larger batches save little, and keep fewer cores busy.
pub const VERIFICATION_BATCH_REPLIES: usize = 192;
/// While this many batches are unfinished, further replies stay in their lanes. A slow coordinator
/// then verifies only those that the others have not logged meanwhile.
pub const MAX_VERIFICATION_JOBS: usize = 4;
/// A batch within both limits is verified sooner than another thread wakes on a busy machine. Larger
/// ones would slow the driver, whose one task limits a slow coordinator.
pub const MAX_INLINE_REPLIES: usize = 8;
/// See [`MAX_INLINE_REPLIES`].
pub const MAX_INLINE_BYTES: usize = 32 << 10;
/// While owners are still replying, entries are the lane's age divided by this apart. Every asker
/// verifies every entry, so a slow lane must have few.
pub const ENTRY_INTERVAL_DIVISOR: u32 = 8;
/// While a reply is expected, that interval grows by the lane's age, and by at most this.
pub const MAX_ENTRY_DELAY: Duration = Duration::from_millis(300);
/// A log proof links this many of its lane's earlier checkpoints. An asker receives most entries, so
/// each of its checkpoints is linked by a later one. Linking all would take quadratic bytes.
pub const LINKED_CHECKPOINTS: usize = 3;
/// The most owners of a request whose log proofs link every checkpoint.
pub const MAX_NARROW_OWNERS: usize = 16;
/// The time without effect after which a submission is repeated, since the leader may have failed.
pub const RESUBMIT_INTERVAL: Duration = Duration::from_millis(250);
/// The least age of a lane at which a secondary asks in place of a primary that has logged nothing.
pub const TAKEOVER_DELAY: Duration = Duration::from_millis(100);
/// It also waits this multiple of the time that its own owners took. Otherwise an overload would
/// double the load.
pub const TAKEOVER_FACTOR: u32 = 2;
/// Once most coordinators have logged an entry, it waits at most the lane's age divided by this.
pub const MAJORITY_MARGIN_DIVISOR: u32 = 2;
/// A secondary asks at the dispatch once the primary has been late for this time.
pub const PRIMARY_TIMEOUT: Duration = Duration::from_millis(500);
/// A primary is late until its entry precedes the takeover in all but this share of the lanes.
pub const MAX_LATE_SHARE: f64 = 0.25;
/// A slow coordinator leaves its primary owners to a peer that logs them first in this share of the
/// lanes. That frees its time for the owners whose other coordinator is slow or down too.
pub const MIN_REPLACED_SHARE: f64 = 0.7;
/// It does so for this long after the peer's last such entry, since the peer may have restarted.
pub const DELEGATION_TIMEOUT: Duration = Duration::from_secs(2);
/// It still asks them in one of this many lanes, to notice its own recovery. The number is odd,
/// because the two kinds of lane can alternate.
pub const PROBE_INTERVAL_LANES: usize = 7;
/// The weight of one lane in those shares.
pub const LANE_WEIGHT: f64 = 1.0 / 8.0;
/// The least time between two statuses of a lane, unless blocks or a log proof follow.
pub const MIN_STATUS_INTERVAL: Duration = Duration::from_millis(10);
/// That time is at least the lane's age divided by this. The list of late owners changes with each
/// of their replies, and every asker receives all of it.
pub const STATUS_INTERVAL_DIVISOR: u32 = 4;
/// The longest time for which that rule delays a change.
pub const MAX_STATUS_DELAY: Duration = Duration::from_millis(100);
/// While askers wait for an entry, a status with more owners changes only with the heartbeat.
pub const MAX_PROMPT_STATUS_OWNERS: usize = 32;
/// The greatest time between two statuses of an unfinished lane.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(400);

/// The time after which a proposed round that has not committed is dropped.
pub const PROPOSAL_LIFETIME: Duration = Duration::from_secs(2);
/// The most proposals within that time that have not committed. It bounds the work that a leader
/// causes without logging it.
pub const MAX_PROPOSALS: usize = 8;
/// The time for which a round is retained after its commit, and after each renewal.
pub const RETENTION: Duration = Duration::from_millis(ROUND_LIFETIME_MS);
/// The greatest age of a renewed round.
pub const MAX_RETENTION: Duration = Duration::from_secs(600);
/// A shortage of memory evicts no round that is younger.
pub const MIN_RETENTION: Duration = Duration::from_millis(1_500);

/// The most requests to one owner in one lane.
pub const MAX_ATTEMPTS: u8 = 3;
/// The most unanswered requests of one connection and lane.
pub const MAX_UNANSWERED_REQUESTS: usize = 1_024;
/// The size of unanswered requests from which a connection gets no further one for that lane.
pub const MAX_UNANSWERED_BYTES: usize = 8 << 20;

/// What a lane waits for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Timer {
    /// An unanswered request becomes overdue, or its owner stalled.
    Reply,
    /// A partial batch of replies is verified.
    Verification,
    /// A further entry is built although owners are still replying.
    Entry,
    /// The unlogged entry is submitted again.
    Resubmission,
    /// The secondary asks the owners that are in no entry.
    Takeover,
    /// The askers get a status.
    Status,
}

/// The deadline of each [`Timer`].
#[derive(Debug, Default)]
pub struct Timers([Option<Duration>; Timer::Status as usize + 1]);

impl Timers {
    /// Returns whether `deadline` has passed at `now`. If not, `timer` fires no later than then.
    pub fn check_deadline(&mut self, timer: Timer, deadline: Duration, now: Duration) -> bool {
        if now < deadline {
            let earliest = self.0[timer as usize].get_or_insert(deadline);
            *earliest = deadline.min(*earliest);
        }
        now >= deadline
    }

    /// Returns when the first timer fires.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.0.iter().flatten().min().copied()
    }
}

/// Returns whether `count` of `total_count` owners are so many that they probably share a cause,
/// such as the coordinator's own overload. An outage of a few percent of all owners stays below it.
pub fn is_congestion(count: usize, total_count: usize) -> bool {
    count > (total_count / 8).max(2)
}
