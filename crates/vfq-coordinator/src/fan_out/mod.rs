//! Sends one scan to many owners and streams their outcomes back to the analyst.
//!
//! ```text
//! analyst's task -> dispatcher -> shards (one thread each) -> owners
//!       ^------------------------- chunks of outcomes <---------'
//! ```
//!
//! The dispatcher decides when targets are sent. A shard owns its owners' sockets and all state
//! about them, so handling an outcome takes no lock, atomic operation or allocation. Threads
//! exchange one message per batch on the way out and one per chunk on the way back.

mod availability;
mod collector;
mod dispatcher;
mod isolation;
mod lane_job;
mod query;
mod redial;
mod router;
mod scheduler;
mod shard;
mod shedding;
mod timing;

use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::round::Lane;
use vfq_core::state::MAX_ENROLLMENTS;
use vfq_net::Connection;
use vfq_protocol::RequestError;
use vfq_protocol::limits::MAX_SCAN_BYTES;
use vfq_protocol::proofs::{Outcome, ProofTarget, ProveRequest};

use self::availability::AvailabilityTable;
use self::isolation::IsolationDetector;
pub use self::lane_job::{LaneJob, Task};
use self::query::Query;
pub use self::query::{ChunkSink, Job};
pub use self::redial::RedialCheck;
use self::redial::RedialFilter;
use self::router::Router;
use self::scheduler::Scheduler;
use self::shard::Shards;
use self::shedding::{Backlog, compute_served_fraction};
use self::timing::QueueingDelay;
use crate::admission::{Account, Load};
use crate::config::CoordinatorConfig;
use crate::connection::RequestHandler;
use crate::limits::QUERY_TIMEOUT;
use crate::mirror::Mirror;

const DEFAULT_BATCH_INTERVAL_MS: u8 = 20;
const MAX_DEFAULT_SHARD_COUNT: usize = 8;

/// A handle to the dispatcher and the shards.
pub struct FanOut {
    availability: Arc<AvailabilityTable>,
    isolation: Arc<IsolationDetector>,
    /// One for each shard.
    backlogs: Vec<Backlog>,
    mirror: Arc<Mirror>,
    load: Load,
    /// Bounded by `load`, since every job holds a reservation.
    jobs: mpsc::UnboundedSender<scheduler::Job>,
    shards: Shards,
}

impl FanOut {
    /// Starts the dispatcher and the shards, which stop when `tasks` are aborted.
    pub fn start(
        config: &CoordinatorConfig,
        mirror: &Arc<Mirror>,
        tasks: &mut JoinSet<()>,
    ) -> io::Result<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let default_shard_count = (core_count / 2).clamp(1, MAX_DEFAULT_SHARD_COUNT);
        let shard_count =
            config.shard_count.map_or(default_shard_count, |count| count.get().into());
        let interval_ms = config.batch_interval_ms.map_or(DEFAULT_BATCH_INTERVAL_MS, NonZero::get);

        let availability = Arc::<AvailabilityTable>::default();
        let queueing_delay = QueueingDelay::default();
        let backlogs = Backlog::for_shards(shard_count);
        let build_router = |index: usize| {
            Router::new(availability.clone(), queueing_delay.clone(), backlogs[index].clone())
        };
        let isolation = Arc::<IsolationDetector>::default();
        let shards = Shards::start(shard_count, build_router, mirror, &isolation, tasks)?;
        let (jobs, job_receiver) = mpsc::unbounded_channel();
        let min_interval = Duration::from_millis(interval_ms.into());
        tasks.spawn(dispatcher::dispatch_jobs(
            Scheduler::new(min_interval, Instant::now()),
            job_receiver,
            shards.clone(),
            availability.clone(),
            queueing_delay,
        ));
        Ok(Self {
            availability,
            isolation,
            backlogs,
            mirror: mirror.clone(),
            load: Load::default(),
            jobs,
            shards,
        })
    }

    /// Passes a new connection of `owner` to its shard.
    pub fn add_connection(
        &self,
        owner: OwnerId,
        connection: Connection,
        handler: Arc<dyn RequestHandler>,
    ) {
        self.shards.add_connection(owner, connection, handler);
    }

    /// Sends one lane of a round to `targets` at once. The registry has already scheduled it.
    pub fn send_lane(&self, lane: Lane, job: LaneJob, targets: Vec<ProofTarget>) {
        self.shards.send_lane(lane, Arc::new(job), targets);
    }

    /// Returns the check for a request that starts now.
    pub fn create_redial_check(&self) -> RedialCheck {
        RedialCheck {
            mirror: self.mirror.clone(),
            availability: self.availability.clone(),
            isolation: self.isolation.clone(),
            request_time: std::time::Instant::now(),
        }
    }

    pub fn count_serving_owners(&self) -> usize {
        self.availability.count_serving_owners()
    }

    /// Returns the greatest backlog of any shard.
    pub fn get_backlog(&self) -> Duration {
        self.backlogs.iter().map(Backlog::get).max().unwrap_or_default()
    }

    pub fn count_pending_targets(&self) -> usize {
        self.load.get()
    }

    /// Sends one final outcome for each target to `sink`, or fails. Dropping the future cancels the
    /// query.
    pub async fn collect_proofs(
        &self,
        analyst: MemberId,
        account: &Arc<Account>,
        request: ProveRequest,
        sink: Box<dyn ChunkSink>,
    ) -> Result<(), RequestError> {
        let (check, has_omitted) = (self.create_redial_check(), Arc::<AtomicBool>::default());
        let filter = RedialFilter { check, sink, has_omitted: has_omitted.clone() };
        self.run_query(analyst, account, request, Box::new(filter)).await?;
        if has_omitted.load(Ordering::Acquire) {
            return Err(RequestError::Unavailable("owners have yet to reconnect".into()));
        }
        Ok(())
    }

    async fn run_query(
        &self,
        analyst: MemberId,
        account: &Arc<Account>,
        mut request: ProveRequest,
        sink: Box<dyn ChunkSink>,
    ) -> Result<(), RequestError> {
        check_limit("scan size in bytes", request.scan.len(), MAX_SCAN_BYTES)?;
        check_limit("target count", request.targets.len(), MAX_ENROLLMENTS as usize)?;
        self.admit_analyst(analyst)?;
        let unavailable = self.availability.remove_unavailable(&mut request.targets);
        let reservation = (!request.targets.is_empty())
            .then(|| self.load.reserve_targets(account, request.targets.len()))
            .transpose()?;
        if !unavailable.is_empty() {
            let items = unavailable.into_iter();
            sink.send_chunk(
                items.map(|(owner, reason)| (owner, Outcome::Missing(reason))).collect(),
            );
        }
        let Some(reservation) = reservation else { return Ok(()) };

        let query = Arc::new(Query::new(analyst, &request, reservation, sink));
        let _cancel_on_drop = query.cancellation.clone().drop_guard();
        // Sending fails only during shutdown, which also closes the analyst's connection.
        let _ = self
            .jobs
            .send(scheduler::Job { query: query.clone(), targets: request.targets.into() });
        timeout(QUERY_TIMEOUT, query.wait_until_answered()).await.map_err(|_| {
            RequestError::Unavailable(format!("the query did not finish within {QUERY_TIMEOUT:?}"))
        })
    }

    fn admit_analyst(&self, analyst: MemberId) -> Result<(), RequestError> {
        let timestamp_ms =
            self.mirror.get_latest().map_or(0, |sealed| sealed.checkpoint.seal.timestamp_ms);
        shedding::admit_analyst(analyst, compute_served_fraction(self.get_backlog()), timestamp_ms)
    }
}

fn check_limit(name: &str, value: usize, limit: usize) -> Result<(), RequestError> {
    if value > limit {
        return Err(RequestError::Invalid(format!("{name} {value} exceeds the limit of {limit}")));
    }
    Ok(())
}
