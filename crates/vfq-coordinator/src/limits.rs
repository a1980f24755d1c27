//! Every size, count and time limit of a coordinator. `vfq_protocol::limits` has those of the
//! transport, and [`crate::lanes::timing`] those of lanes.

use std::time::Duration;

/// The most connections of one analyst or of the steward.
pub const MAX_CONNECTIONS_PER_KEY: usize = 256;
/// The most connections of one owner. A further connection closes the oldest.
pub const MAX_CONNECTIONS_PER_OWNER: usize = 4;
/// The most unfinished requests on a connection of an analyst or of the steward.
pub const MAX_OPEN_MEMBER_REQUESTS: usize = 1024;
/// The most unfinished requests on an owner's connection.
pub const MAX_OPEN_OWNER_REQUESTS: usize = 64;
/// The sustained request rate of one key.
pub const MAX_REQUESTS_PER_SECOND: u32 = 2000;
/// A key may exceed its rate by the requests of this much time.
pub const MAX_BURST: Duration = Duration::from_secs(5);
/// A state update counts as one more request for each this many records.
pub const RECORDS_PER_REQUEST: usize = 50;

/// A request for openings counts as one more request for each this many leaves that it hashes.
pub const LEAVES_PER_REQUEST: usize = 500;
/// The most requests whose updates one subscription replays.
pub const MAX_REPLAYED_REQUESTS: usize = 1_024;

/// The memory for recent rounds. Beyond it, finished ones are evicted and then replies dropped.
pub const MAX_RESULT_MEMORY_BYTES: usize = 1 << 30;
/// A subscription's blocks are encoded only while fewer bytes than this wait for its socket.
pub const SUBSCRIPTION_WINDOW_BYTES: usize = 256 << 10;
/// A subscription ends when an update has waited this long. No later answer is fresh.
pub const MAX_UPDATE_DELAY: Duration = Duration::from_secs(10);
/// The size of all waiting updates, from which a subscription ends if its own exceed a 64th of it.
pub const MAX_BACKLOG_BYTES: usize = 1 << 30;

/// The silence about a row-proof task after which its owner is stalled.
pub const ROW_PROOF_REPORT_TIMEOUT: Duration = Duration::from_secs(5);

/// The longest time that a sync waits for its checkpoint.
pub const SYNC_TIMEOUT: Duration = Duration::from_secs(5);
/// The time without a checkpoint after which the mirror follows one more registry node.
pub const FOLLOW_TIMEOUT: Duration = Duration::from_millis(1500);
/// Queries are refused when the latest checkpoint arrived longer ago than this, since the
/// coordinator could have missed the analyst's revocation.
pub const MAX_MIRROR_AGE: Duration = Duration::from_secs(10);
/// The number of recent log leaves for which the mirror proves consistency without the registry.
pub const LOG_WINDOW_LEAVES: u64 = 1 << 18;

/// The time within which every owner redials a coordinator that has started. Stopping another
/// coordinator sooner could leave an owner without a connection.
pub const WARM_UP_TIME: Duration = vfq_protocol::limits::MAX_RECONNECT_DELAY.saturating_mul(2);
/// A gap of this length between checkpoints counts as an outage of the coordinator. Owners keep
/// their connections through a shorter one.
pub const MIN_OUTAGE_TIME: Duration = vfq_protocol::limits::PING_TIMEOUT;
/// The time within which every owner redials after such an outage, in which its attempts time out.
pub const REDIAL_TIME: Duration =
    vfq_protocol::limits::CONNECT_TIMEOUT.saturating_add(vfq_protocol::limits::MAX_RECONNECT_DELAY);
/// The silence of all owners at which the coordinator is isolated. An idle owner sends a ping at
/// least every 2.5 s.
pub const ISOLATION_TIMEOUT: Duration = Duration::from_secs(3);
/// The longest time that a shutdown waits for open requests.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// The time that their last responses then get to leave the sockets.
pub const DRAIN_FLUSH_DELAY: Duration = Duration::from_millis(250);
/// While replies are arriving, shards and the lanes' driver handle them at this interval. Waking a
/// thread for each reply would cost more than the reply.
pub const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The interval at which each shard shows that it runs, and the lanes' driver reads its clock.
pub const SWEEP_INTERVAL: Duration = Duration::from_millis(10);
