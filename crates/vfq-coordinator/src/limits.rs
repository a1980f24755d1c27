//! Every size, count and time limit of a coordinator. `vfq_protocol::limits` has those of the transport.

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

/// A request for results pauses while more bytes than this wait for the analyst's socket.
pub const QUERY_WINDOW_BYTES: usize = 4 << 20;
/// The longest time that one request for results may take. No later answer is fresh.
pub const RESULTS_TIMEOUT: Duration = Duration::from_secs(12);

/// An owner is reported as stalled while more request bytes than this wait for its socket.
pub const MAX_BATCH_BYTES: usize = 2 << 20;

/// The memory for owners' results of recent rounds. Further results are reported as missing.
pub const MAX_RESULT_MEMORY_BYTES: usize = 1 << 30;

/// A reply gets further time to send its expected size at this rate, which is 10 Mbit/s.
pub const ASSUMED_UPLINK_BYTES_PER_MS: u64 = 1250;
/// The age at which any reply is late.
pub const MAX_LATE_AGE: Duration = Duration::from_secs(1);
/// The least age of an unanswered request at which its owner is stalled.
pub const MIN_STALL_AGE: Duration = Duration::from_millis(1500);
/// The age of an unanswered request at which any silent owner is stalled.
pub const MAX_STALL_AGE: Duration = Duration::from_secs(4);
/// The same while progress reports or parts of the reply are arriving. No later result can be
/// logged in its round.
pub const MAX_TRANSFER_AGE: Duration = Duration::from_secs(9);
/// From this estimated evaluation time of a lane, an honest owner may reach its timeout of 5 s.
/// With a lower value, a dishonest owner could make more queries fail.
pub const MIN_COSTLY_LANE_TIME: Duration = Duration::from_millis(250);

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
