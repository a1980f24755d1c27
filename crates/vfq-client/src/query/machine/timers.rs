//! Every timer and duration of a query, with its reason. `docs/rounds.md` states the rules.

use std::time::{Duration, Instant};

/// The greatest age of an answer's checkpoint when the answer is accepted.
pub const MAX_CHECKPOINT_AGE: Duration = Duration::from_secs(10);

/// The first delay before another coordinator gets the same request. It doubles each time.
pub(super) const JOIN_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// The delay of that copy after an update has shown that another coordinator has the round.
pub(super) const ROUND_HEDGE_DELAY: Duration = Duration::from_millis(25);
/// The join's delays grow by this for each byte of the scans (4 Mbit/s), since a second copy of a
/// large request would only divide the analyst's uplink.
pub(super) const UPLOAD_BYTE_TIME: Duration = Duration::from_micros(2);
/// The delay before a coordinator that has failed a request is asked again.
pub(super) const ERROR_DELAY: Duration = Duration::from_millis(200);
/// The delays before a request is repeated in a new round. Their number bounds the repeats.
pub(super) const REPEAT_DELAYS: [Duration; 2] =
    [Duration::from_millis(100), Duration::from_millis(500)];

/// The least time by which a coordinator must trail half of the coordinators before a retry.
pub(super) const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
/// The age of a lane at which owners are retried even if no coordinator is ahead.
pub(super) const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The same while most coordinators have sent an update within [`HEARTBEAT_TIMEOUT`].
pub(super) const CONGESTED_RETRY_DELAY: Duration = Duration::from_secs(3);
pub(super) const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(700);
/// That needs this many coordinators with primary owners, so that one cannot cause it.
pub(super) const MIN_CONGESTED_COORDINATORS: usize = 4;
/// The time for which delivered blocks may lack their log proof before a retry. It exceeds most
/// elections, after which the coordinator submits its entry again.
pub(super) const LOG_PROOF_TIMEOUT: Duration = Duration::from_secs(1);
/// The time for which an entry with invalid tags waits for their openings.
pub(super) const OPENING_TIMEOUT: Duration = Duration::from_millis(500);
/// A coordinator that still works on a lane sends a status every 400 ms. After this much silence
/// following a retry, the report of the other coordinator suffices for an exclusion.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// The least such time for a coordinator that has sent nothing for the lane. It gets twice the time
/// that the others took, so a paused one costs queries little.
pub(crate) const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(300);
/// An owner that has been overdue for this long, without progress, counts as failed in a vote of its
/// three coordinators. One that is silent for this long is stalled anyway.
pub(super) const OVERDUE_VOTE_DELAY: Duration = Duration::from_millis(1_500);
/// The age of a lane at which the third coordinator is asked for an owner that only one other lists
/// as evaluating. It precedes [`PROGRESS_TIMEOUT`], so that report never decides alone.
pub(super) const EVALUATION_RETRY_DELAY: Duration = Duration::from_secs(3);
/// The age until which a lane waits for a coordinator that is down, if no other can supply a result.
/// With the repeats, that exceeds the longest delay before a link reconnects.
pub(super) const RECONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// The age until which a lane retries an owner that may still be redialing its coordinators, if no
/// report excludes it. Coordinators excuse an owner for at most this long.
pub(super) const REDIAL_TIMEOUT: Duration = Duration::from_secs(5);
/// The time without a result or a retry after which a lane ends. Owners abandon it by then.
pub(super) const PROGRESS_TIMEOUT: Duration = vfq_protocol::limits::LANE_TIMEOUT;
/// The age until which a lane awaits an owner whose work explains its delay. That leaves the rest of
/// [`MAX_CHECKPOINT_AGE`] for the join.
pub(super) const MAX_BACKLOG_WAIT: Duration = Duration::from_secs(9);
/// An upload that is predicted to be timely is requested elsewhere only this long before that wait
/// ends. The owner then defers no request of the next round, in case the prediction was a lie.
pub(super) const LAST_RETRY_MARGIN: Duration = Duration::from_millis(100);
/// A coordinator is not retried for this long after bytes that precede the lane's have arrived.
pub(super) const TRANSFER_TIMEOUT: Duration = Duration::from_millis(500);
/// Those bytes are not verified, so they count only until this age of the lane. A retry then still
/// fits into [`MAX_CHECKPOINT_AGE`].
pub(super) const MAX_TRANSFER_TIME: Duration = Duration::from_secs(7);
/// Other results, or its work, extend the wait for an owner that one coordinator has given up only
/// until this long before the round expires. Otherwise the second coordinator could cause that.
pub(super) const EXCLUSION_MARGIN: Duration = Duration::from_secs(2);

/// The grace period is at least this multiplied by the fraction of the owners that are late: 15 ms
/// for one owner in 4,000, and 1.5 s for one in 40.
pub(super) const WAIT_PER_LATE_FRACTION: Duration = Duration::from_secs(60);
/// The bound of that product, unless one owner alone would get more. Owners that are all silent for
/// longer share an outage.
pub(super) const MAX_SHARED_LATE_WAIT: Duration = Duration::from_millis(500);

/// A timer that is handled later than this shows that the client itself was not running. Replies
/// may then wait in its sockets, and its own delay must not count against anyone.
pub(super) const MAX_TIMER_LAG: Duration = Duration::from_millis(3);
/// The longest time that the client allows itself to read those replies.
pub(super) const MAX_CATCH_UP_TIME: Duration = Duration::from_millis(500);

/// What a query is waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timer {
    /// Another coordinator gets the request.
    JoinHedge,
    /// The query fails because no round lists its request.
    JoinTimeout,
    /// The request is repeated in a new round.
    Repeat,
    /// A coordinator is asked for owners of which it has reported nothing.
    Retry,
    /// Invalid tags remain without their openings.
    Opening,
    /// The first entry with an owner's shared result is given up.
    FirstEntry,
    /// One coordinator's report suffices, because the other one is silent.
    Silence,
    /// Results count as lost with their coordinators, or with the links to them.
    Reconnect,
    /// Late owners are excluded if coverage is met.
    Grace,
    /// A lane ends without its missing results.
    Progress,
    /// The round's checkpoint is too old for an answer.
    Expiry,
    /// The client has read the replies that arrived while it was not running.
    CatchUp,
}

/// The earliest of some timers.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct NextTimer(pub Option<(Instant, Timer)>);

impl NextTimer {
    /// Returns whether `deadline` follows `now`, and sets `timer` to it in that case.
    pub fn wait_until(&mut self, now: Instant, deadline: Instant, timer: Timer) -> bool {
        if now < deadline && self.0.is_none_or(|(earliest, _)| deadline < earliest) {
            self.0 = Some((deadline, timer));
        }
        now < deadline
    }
}
