//! Every timer and duration of a row-proof task, with its reason.

use std::time::Duration;

use vfq_protocol::row_proofs::HEARTBEAT_INTERVAL;

/// The time by which an acceptance or a heartbeat may be late before the other coordinator is asked.
pub(super) const HEDGE_DELAY: Duration = Duration::from_millis(250);
/// After this time without a reply from one coordinator, the other's report decides alone.
pub(super) const SILENCE_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(8);
/// The delay before a request is repeated after an overload or an outage.
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The time that an owner has to reconnect after an outage of its coordinator.
pub(super) const RECONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The time that an owner has to subscribe again. It drops its tasks at all coordinators when one
/// of them is replaced.
pub(super) const RESUBSCRIBE_TIMEOUT: Duration = Duration::from_secs(1);
/// An owner that has accepted a task may take this long, and [`COST_TOLERANCE`] times its cost.
pub(super) const BASE_PROOF_TIMEOUT: Duration = Duration::from_secs(15);
pub(super) const COST_TOLERANCE: u32 = 10;
/// The other coordinator is asked after this fraction of the timeout, in case the first only
/// pretends that the owner is working.
pub(super) const HEDGE_DIVISOR: u32 = 4;
/// Coordinators end an awaited task if its owner makes no progress. So while neither has, the task is
/// probably in the owner's queue, and the timeout is this many times as long.
pub(super) const QUEUE_TOLERANCE: u32 = 4;
/// The longest time for which a proof waits for others. Each batch has a fixed cost of 10 to 20 ms.
pub(super) const MAX_BATCH_DELAY: Duration = Duration::from_millis(250);
/// The same for a shared proof. Its owner is busy, and the others may pause before theirs.
pub(super) const MAX_SHARED_BATCH_DELAY: Duration = Duration::from_secs(2);
/// A timer that is handled later than this shows that the client was not running. All timeouts then
/// restart, since replies may wait in its sockets.
pub(super) const MAX_TIMER_LAG: Duration = HEARTBEAT_INTERVAL;

/// What a task is waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ProofTimer {
    /// The owner's other coordinator is asked too.
    Hedge,
    /// A request is repeated.
    Retry,
    /// A coordinator counts as silent.
    Silence,
    /// The task ends without a proof.
    Deadline,
    /// The received proofs are verified, although others are outstanding.
    Batch,
}
