//! Owners' connections, which are divided among shard threads.
//!
//! ```text
//! lanes' driver -> shards (one thread each) -> owners
//!       ^------------ batches of events <-------'
//! ```
//!
//! A shard owns its sockets, so handling a reply takes no lock or atomic operation. Threads exchange
//! one message for each lane on the way out, and one for each batch of replies on the way back.

mod availability;
mod isolation;
mod notices;
mod redial;
mod replies;
mod shard;

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, LocalSet};
use tokio_util::sync::CancellationToken;
use vfq_core::ids::OwnerId;
use vfq_core::round::Lane;
use vfq_net::Connection;

use self::availability::AvailabilityTable;
use self::isolation::IsolationDetector;
pub use self::redial::RedialCheck;
pub use self::replies::OwnerEvent;
use self::shard::{ShardContext, ShardMessage, run_shard};
use crate::config::CoordinatorConfig;
use crate::connection::RequestHandler;
use crate::lanes::ConnectionId;
use crate::limits::POLL_INTERVAL;
use crate::mirror::Mirror;

const MAX_DEFAULT_SHARD_COUNT: usize = 8;

/// The most owners that all shards together notify in one sweep. Each notified owner syncs, so
/// this spreads the effect of a catalog change on 4,000 owners over a second.
const MAX_NOTICES_PER_SWEEP: usize = 40;

/// A handle to the shards.
pub struct OwnerShards {
    pub availability: Arc<AvailabilityTable>,
    isolation: Arc<IsolationDetector>,
    mirror: Arc<Mirror>,
    /// Lanes are bounded by the registry, and connections by their accounts.
    inboxes: Vec<mpsc::UnboundedSender<ShardMessage>>,
    sweep_times: Vec<Arc<Mutex<Instant>>>,
}

impl OwnerShards {
    /// Starts the shards, which stop when `tasks` are aborted. Also returns the receiver of their
    /// events, which the requests to owners bound.
    pub fn start(
        config: &CoordinatorConfig,
        mirror: &Arc<Mirror>,
        tasks: &mut JoinSet<()>,
    ) -> io::Result<(Self, mpsc::UnboundedReceiver<Vec<OwnerEvent>>)> {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let default_shard_count = (core_count / 2).clamp(1, MAX_DEFAULT_SHARD_COUNT);
        let shard_count =
            config.shard_count.map_or(default_shard_count, |count| count.get().into());
        let shutdown = CancellationToken::new();
        let guard = shutdown.clone().drop_guard();
        tasks.spawn(async move {
            let _guard = guard;
            std::future::pending().await
        });
        let (events, event_receiver) = mpsc::unbounded_channel();
        let (availability, isolation, inboxes, sweep_times) = Default::default();
        let mut shards =
            Self { availability, isolation, mirror: mirror.clone(), inboxes, sweep_times };
        for index in 0..shard_count {
            let (sender, inbox) = mpsc::unbounded_channel();
            shards.inboxes.push(sender);
            let context = ShardContext {
                mirror: mirror.clone(),
                availability: shards.availability.clone(),
                isolation: shards.isolation.clone(),
                events: events.clone(),
                sweep_time: shards.sweep_times.push_mut(Arc::new(Instant::now().into())).clone(),
                is_busy: Arc::default(),
                notice_limit: MAX_NOTICES_PER_SWEEP.div_ceil(shard_count),
            };
            let is_busy = context.is_busy.clone();
            let delay_poll = move || {
                if is_busy.swap(false, Ordering::Relaxed) {
                    std::thread::sleep(POLL_INTERVAL);
                }
            };
            let mut builder = tokio::runtime::Builder::new_current_thread();
            let runtime = builder.enable_all().on_thread_park(delay_poll).build()?;
            let shutdown = shutdown.clone();
            std::thread::Builder::new().name(format!("shard-{index}")).spawn(move || {
                let shard = shutdown.run_until_cancelled(run_shard(inbox, context));
                LocalSet::new().block_on(&runtime, shard);
            })?;
        }
        Ok((shards, event_receiver))
    }

    /// Passes a new connection of `owner` to its shard.
    pub fn add_connection(
        &self,
        owner: OwnerId,
        connection: Connection,
        handler: Arc<dyn RequestHandler>,
    ) {
        let message = ShardMessage::Connection(owner, connection, handler);
        // Sending fails only during shutdown.
        let _ = self.inboxes[owner.index() % self.inboxes.len()].send(message);
    }

    /// Sends `task` to each of `targets`, with the version of its owner's root.
    pub fn send_lane(&self, lane: Lane, task: &Bytes, targets: &[(ConnectionId, u64)]) {
        let mut targets_by_shard = vec![Vec::new(); self.inboxes.len()];
        for target in targets {
            targets_by_shard[target.0.owner.index() % self.inboxes.len()].push(*target);
        }
        for (inbox, targets) in self.inboxes.iter().zip(targets_by_shard) {
            if !targets.is_empty() {
                // Sending fails only during shutdown.
                let _ = inbox.send(ShardMessage::Lane(lane, task.clone(), targets));
            }
        }
    }

    /// Returns a time since which every shard has run.
    pub fn get_sweep_time(&self) -> Instant {
        self.sweep_times.iter().map(|time| *time.lock()).min().expect("there is a shard")
    }

    /// Returns the check for a request that starts now.
    pub fn create_redial_check(&self) -> RedialCheck {
        RedialCheck {
            mirror: self.mirror.clone(),
            availability: self.availability.clone(),
            isolation: self.isolation.clone(),
            request_time: Instant::now(),
        }
    }

    pub fn count_serving_owners(&self) -> usize {
        self.availability.count_serving_owners()
    }
}
