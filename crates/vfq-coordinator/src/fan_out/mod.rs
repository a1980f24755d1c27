//! Sends a lane to many owners, and streams their outcomes back to the lane's task.
//!
//! ```text
//! lane's task -> shards (one thread each) -> owners
//!       ^---------- chunks of outcomes <-------'
//! ```
//!
//! A shard owns its owners' sockets and all state about them, so handling an outcome takes no lock,
//! atomic operation or allocation. Threads exchange one message per lane on the way out and one per
//! chunk on the way back.

mod availability;
mod collector;
mod isolation;
mod lane_job;
mod redial;
mod router;
mod shard;
mod timing;

use std::io;
use std::num::NonZero;
use std::sync::Arc;

use tokio::task::JoinSet;
use vfq_core::ids::OwnerId;
use vfq_core::round::Lane;
use vfq_net::Connection;
use vfq_protocol::proofs::ProofTarget;

use self::availability::AvailabilityTable;
use self::isolation::IsolationDetector;
pub use self::lane_job::{LaneJob, Task};
pub use self::redial::RedialCheck;
use self::shard::Shards;
use crate::config::CoordinatorConfig;
use crate::connection::RequestHandler;
#[cfg(feature = "simulation")]
use crate::fault::FaultHook;
use crate::mirror::Mirror;

const MAX_DEFAULT_SHARD_COUNT: usize = 8;

/// A handle to the shards.
pub struct FanOut {
    availability: Arc<AvailabilityTable>,
    isolation: Arc<IsolationDetector>,
    mirror: Arc<Mirror>,
    shards: Shards,
    #[cfg(feature = "simulation")]
    fault_hook: Option<Arc<dyn FaultHook>>,
}

impl FanOut {
    /// Starts the shards, which stop when `tasks` are aborted.
    pub fn start(
        config: &CoordinatorConfig,
        mirror: &Arc<Mirror>,
        tasks: &mut JoinSet<()>,
    ) -> io::Result<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let default_shard_count = (core_count / 2).clamp(1, MAX_DEFAULT_SHARD_COUNT);
        let shard_count =
            config.shard_count.map_or(default_shard_count, |count| count.get().into());
        let (availability, isolation) = Default::default();
        Ok(Self {
            shards: Shards::start(shard_count, mirror, &availability, &isolation, tasks)?,
            availability,
            isolation,
            mirror: mirror.clone(),
            #[cfg(feature = "simulation")]
            fault_hook: None,
        })
    }

    #[cfg(feature = "simulation")]
    pub fn with_fault_hook(self, fault_hook: Option<Arc<dyn FaultHook>>) -> Self {
        Self { fault_hook, ..self }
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
        #[cfg(feature = "simulation")]
        let (job, targets) = self.alter_lane(job, targets);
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

    #[cfg(feature = "simulation")]
    fn alter_lane(
        &self,
        mut job: LaneJob,
        mut targets: Vec<ProofTarget>,
    ) -> (LaneJob, Vec<ProofTarget>) {
        if let Some(hook) = &self.fault_hook {
            for ProofTarget { owner, version } in &mut targets {
                let task = job.tasks.get_mut(owner).expect("each target has a task");
                hook.alter_lane_request(version, &mut Arc::make_mut(task).encoded);
            }
        }
        (job, targets)
    }
}
