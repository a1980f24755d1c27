//! Every size, count and time limit of the transport.

use std::time::Duration;

/// The largest reply of an owner to one lane.
pub const MAX_PROOF_BYTES: usize = 4 << 20;
/// A larger reply to a lane is sent in parts of this size.
pub const REPLY_PART_BYTES: usize = 32 << 10;
/// An owner sends a reply of this size through one coordinator, unless the other asks twice.
pub const LARGE_REPLY_BYTES: usize = 128 << 10;
/// The time after its arrival from which an owner may abandon a lane.
pub const LANE_TIMEOUT: Duration = Duration::from_secs(5);
/// The largest fraud proof.
pub const MAX_EVIDENCE_BYTES: usize = 68 << 20;
/// The time that a party allows for uploading one byte of it: 1 Mbit/s.
pub const EVIDENCE_BYTE_TIME: Duration = Duration::from_micros(8);
/// The largest frame that a server reads.
pub const MAX_CLIENT_FRAME_BYTES: usize = MAX_PROOF_BYTES + (64 << 10);
/// The largest frame that a link reads. It must hold the whole registry state.
pub const MAX_SERVER_FRAME_BYTES: usize = 256 << 20;
/// A server closes a connection that has more unsent response bytes than this.
pub const MAX_UNSENT_BYTES: usize = 80 << 20;
/// The most bytes of requests and of unsent responses that a server holds for the connections of one
/// key. It closes a connection that grows beyond this.
pub const MAX_KEY_MEMORY_BYTES: usize = 512 << 20;
/// The same for all keys together.
pub const MAX_SERVER_MEMORY_BYTES: usize = 4 << 30;
/// The limit of one key while the server holds over half of that.
pub const SMALL_KEY_MEMORY_BYTES: usize = 16 << 20;
/// A link fails a request whose caller has left more response bytes than this unread.
pub const MAX_UNREAD_BYTES: usize = 80 << 20;
/// The most unfinished requests on one connection. A service may set a lower limit.
pub const MAX_OPEN_REQUESTS: usize = 16_384;

/// The most TLS handshakes that a listener runs at once.
pub const MAX_CONCURRENT_HANDSHAKES: usize = 1024;
/// The most sockets that wait in the kernel for a handshake.
pub const LISTEN_BACKLOG: i32 = 4096;
/// The age at which a handshake is closed while all handshake slots are in use.
pub const HANDSHAKE_EVICTION_AGE: Duration = Duration::from_secs(2);
/// The timeout for name resolution. By default the resolver waits 5 s for each of up to three
/// nameservers, in two rounds.
pub const RESOLVE_TIMEOUT: Duration = Duration::from_secs(30);
/// The timeout for the TCP handshake with one address.
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The timeout for the TLS handshake and admission.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);

/// The first delay before a link reconnects. It doubles after each failure.
pub const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(50);
/// The longest delay before a link reconnects.
pub const MAX_RECONNECT_DELAY: Duration = Duration::from_secs(2);
/// The silence after which a link with unfinished requests sends a ping.
pub const BUSY_PING_INTERVAL: Duration = Duration::from_millis(500);
/// The silence after which an idle link sends a ping.
pub const IDLE_PING_INTERVAL: Duration = Duration::from_secs(2);
/// The silence after a ping at which a link reconnects.
pub const PING_TIMEOUT: Duration = Duration::from_secs(3);
/// A server closes a connection that is silent for one whole period of this length.
pub const SERVER_IDLE_TIMEOUT: Duration = Duration::from_secs(20);
