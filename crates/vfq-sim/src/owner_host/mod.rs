//! Runs many real owners in one process, and gives them loads, outages and new attributes.
//!
//! Each owner has its own key, store and connections. They share only threads.

mod disk_space;
mod outages;
mod report;
mod simulated_owner;
mod waiver;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::runtime::{self, Handle};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};
use tokio_util::task::AbortOnDropHandle;
use vfq_core::ids::OwnerId;
use vfq_net::LinkShape;
use vfq_owner::{
    Availability, OwnerError, OwnerOptions, Publication, Status, WaitReason, WorkerPool,
    start_owner,
};

use self::disk_space::select_storage_options;
pub use self::outages::{Outage, schedule_outages};
pub(crate) use self::report::HostReport;
use self::simulated_owner::SimulatedOwner;
use crate::cluster::{ClusterDirectory, ClusterSettings, LoadSettings};
use crate::data::PATIENT_ID;
use crate::false_rows::FalseRows;
use crate::hidden_rows::HiddenRows;
use crate::hooks::Hooks;
use crate::time::{read_unix_time_ms, sleep_until_unix_time};

pub(crate) const WAN_ROUND_TRIP_TIME: Duration = Duration::from_millis(40);
const WAN_UPLINK_BITS_PER_SECOND: u64 = 20_000_000;
const MIN_OWNERS_PER_RUNTIME: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Replaces [`POLL_INTERVAL`] once the host is ready.
const STEADY_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Running simulated owners. Dropping the host stops them.
pub struct OwnerHost {
    /// By ascending identifier, without gaps.
    owners: Arc<[Arc<SimulatedOwner>]>,
    /// The owners that no coordinator admits, so the host does not wait for them.
    revoked_owners: BTreeSet<OwnerId>,
    settings: ClusterSettings,
    load_tasks: JoinSet<()>,
    _waiver: AbortOnDropHandle<()>,
    _stop_runtimes: DropGuard,
}

impl OwnerHost {
    /// Starts `owner_ids` without load. `host_count` hosts share this machine's cores.
    pub async fn start(
        directory: &ClusterDirectory,
        owner_ids: Range<u32>,
        host_count: usize,
        hooks: Arc<dyn Hooks>,
    ) -> anyhow::Result<Self> {
        let core_count = std::thread::available_parallelism()?.get().div_ceil(host_count);
        let thread_count = owner_ids.len().clamp(1, core_count);
        let workers = WorkerPool::new(thread_count);
        let stop_runtimes = CancellationToken::new();
        let _stop_runtimes = stop_runtimes.clone().drop_guard();
        // Single-threaded runtimes never move a connection's task between cores.
        let runtimes = (0..owner_ids.len().div_ceil(MIN_OWNERS_PER_RUNTIME).min(core_count))
            .map(|_| spawn_runtime(stop_runtimes.clone()))
            .collect::<Result<Vec<_>, _>>()?;
        let defaults = select_storage_options(directory, owner_ids.clone(), host_count)?;
        let announced =
            directory.settings().dataset.build_schema().get(PATIENT_ID.index()).cloned();
        let waiver = waiver::waive_periods(directory.clone(), owner_ids.clone());
        let _waiver = AbortOnDropHandle::new(tokio::spawn(waiver));
        let mut starts = Vec::new();
        for (id, runtime) in owner_ids.map(OwnerId).zip(runtimes.iter().cycle()) {
            let mut config = directory.get_owner_config(id)?;
            config.disclosure.allow_cohorts = true;
            let link_shape =
                LinkShape::new(WAN_ROUND_TRIP_TIME, Some(WAN_UPLINK_BITS_PER_SECOND), None);
            link_shape.set_enabled(directory.get_load().0.is_wan);
            let mut options = OwnerOptions {
                history: directory.get_history(id),
                history_attributes: Vec::from_iter(announced.clone().map(|key| (PATIENT_ID, key))),
                link_shape: Some(link_shape.clone()),
                workers: Some(workers.clone()),
                control_socket: false,
                certifies: directory.settings().is_certifying(id),
                ..defaults.clone()
            };
            let (settings, data) = (directory.settings(), directory.dataset().owner(id));
            let find_count = |lies: &[(OwnerId, u64)]| Some(lies.iter().find(|lie| lie.0 == id)?.1);
            if let Some(row_count) = find_count(&settings.false_rows) {
                options.interceptor = Some(Arc::new(FalseRows::new(&data, row_count)?));
            } else if let Some(row_count) = find_count(&settings.hidden_rows) {
                options.interceptor = Some(Arc::new(HiddenRows::new(&data, row_count)?));
            }
            hooks.configure_owner(id, &mut options);
            let (dataset, hooks) = (directory.dataset().clone(), hooks.clone());
            starts.push(runtime.spawn(async move {
                let handle = start_owner(config, options).await?;
                anyhow::Ok(Arc::new(SimulatedOwner::new(id, handle, link_shape, &dataset, hooks)))
            }));
        }
        let owners = try_join_all(starts).await?.into_iter().collect::<Result<_, _>>()?;
        let settings = directory.settings().clone();
        let revoked_owners = directory.read_revoked_owners()?;
        Ok(Self {
            owners,
            revoked_owners,
            settings,
            load_tasks: JoinSet::new(),
            _waiver,
            _stop_runtimes,
        })
    }

    /// Opens, closes or stalls the connections of `owner`. Panics if the host lacks it.
    pub fn set_availability(&self, owner: OwnerId, availability: Availability) {
        self.get_owner(owner).set_availability(availability);
    }

    /// Appends the next 1 to 500 seeded rows of `owner`, and returns once they are in a checkpoint.
    /// Panics if the host lacks `owner`.
    pub async fn append_rows(&self, owner: OwnerId) -> Result<Publication, OwnerError> {
        self.get_owner(owner).append_rows(None).await
    }

    /// Waits until every owner can answer at a logged root.
    pub async fn wait_until_committed(&self) -> Result<(), OwnerError> {
        try_join_all(self.owners.iter().map(|owner| owner.handle.wait_until_ready()))
            .await
            .map(drop)
    }

    /// Waits until every owner that is not in an outage serves its coordinators and has its pair keys.
    pub async fn wait_until_connected(&self) {
        while !self.is_connected() {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Replaces the running load by `load`, whose schedules begin at `start_ms`.
    pub fn apply_load(&mut self, load: LoadSettings, start_ms: u64) {
        self.load_tasks = JoinSet::new();
        for owner in self.owners.iter().filter(|owner| owner.link_shape.is_enabled() != load.is_wan)
        {
            // The shape applies to new connections, so the owner reconnects.
            owner.link_shape.set_enabled(load.is_wan);
            owner.set_availability(Availability::Offline);
        }
        for owner in self.owners.iter().filter(|owner| !owner.is_online()) {
            owner.set_availability(Availability::Online);
        }
        let now_ms = read_unix_time_ms();
        for outages in schedule_outages(&self.settings, &load, start_ms) {
            self.spawn_outages(outages.skip_while(move |outage| outage.period_ms.end <= now_ms));
        }
        let owner_count = self.settings.owner_count;
        let online_count = owner_count - load.count_offline_owners(owner_count);
        if load.update_rate > 0.0 && online_count > 0 {
            let rate = load.update_rate / f64::from(online_count);
            for owner in self.owners.iter() {
                self.load_tasks.spawn(owner.clone().append_continuously(rate));
            }
        }
        if load.attribute_interval_seconds > 0 && owner_count > 0 {
            self.spawn_announcements(start_ms, u64::from(load.attribute_interval_seconds) * 1000);
        }
    }

    /// Runs as the process called `name`: reports the host's progress, and follows the load
    /// settings in `directory` once the owners have committed. Returns when the steward has started a
    /// new epoch, and the caller must then start another host in its place.
    pub async fn follow_directory(
        &mut self,
        mut directory: ClusterDirectory,
        name: &str,
    ) -> anyhow::Result<()> {
        let mut report = HostReport { pid: std::process::id(), ..Default::default() };
        let (mut applied_load, mut written_report) = (None, None);
        loop {
            let mut epochs = self.owners.iter().map(|owner| owner.handle.wait_for_new_epoch());
            if epochs.any(|epoch| epoch.now_or_never().is_some()) {
                return Ok(());
            }
            directory.reload()?;
            let (load, start_ms) = directory.get_load();
            let statuses: Vec<Status> =
                self.list_enrolled_owners().map(|owner| owner.handle.get_status()).collect();
            report.ready_owner_count = statuses.iter().filter(|status| has_started(status)).count();
            report.row_loss_count =
                statuses.iter().filter(|status| status.row_loss.is_some()).count();
            if applied_load != Some((load, start_ms)) {
                // An owner that has lost rows needs the load, which appends them again.
                let started_count = report.ready_owner_count + report.row_loss_count;
                if applied_load.is_some() || started_count == statuses.len() {
                    self.revoked_owners = directory.read_revoked_owners()?;
                    self.apply_load(load, start_ms);
                    applied_load = Some((load, start_ms));
                }
            } else if report.load_start_ms != Some(start_ms) && self.is_connected() {
                report.load_start_ms = Some(start_ms);
            }
            if written_report != Some(report) {
                match report.write(&directory, name) {
                    Ok(()) => written_report = Some(report),
                    Err(error) => tracing::warn!(%error, "cannot report the host's progress"),
                }
            }
            sleep(if report.load_start_ms.is_some() {
                STEADY_POLL_INTERVAL
            } else {
                POLL_INTERVAL
            })
            .await;
        }
    }

    /// Stops the load and the owners, and releases their data directories.
    pub async fn shutdown(mut self) {
        self.load_tasks.shutdown().await;
        join_all(self.owners.iter().map(|owner| owner.handle.shutdown())).await;
    }

    /// Begins the first of `outages` before it returns, and the others in a task.
    fn spawn_outages(&mut self, outages: impl Iterator<Item = Outage> + Send + 'static) {
        let owners = self.owners.clone();
        let mut begun_outages = outages.map(move |outage| {
            let owner = find_owner(&owners, outage.owner).cloned();
            (
                owner.inspect(|owner| owner.set_availability(outage.availability)),
                outage.period_ms.end,
            )
        });
        let mut current = begun_outages.next();
        self.load_tasks.spawn(async move {
            while let Some((owner, end_ms)) = current {
                sleep_until_unix_time(end_ms).await;
                if let Some(owner) = owner {
                    owner.set_availability(Availability::Online);
                }
                current = begun_outages.next();
            }
        });
    }

    /// Has one owner of the whole cluster, if possible an online one, add an attribute every
    /// `interval_ms`.
    fn spawn_announcements(&mut self, start_ms: u64, interval_ms: u64) {
        let (owners, owner_count) = (self.owners.clone(), self.settings.owner_count);
        let mut rng = ChaCha8Rng::seed_from_u64(self.settings.dataset.seed);
        // Fault runs restore lost rows from the seed, which determines only the base attributes.
        let should_append_values = !self.settings.is_instrumented;
        let past_count = read_unix_time_ms().saturating_sub(start_ms) / interval_ms;
        self.load_tasks.spawn(async move {
            for number in 1.. {
                let announcer = find_owner(&owners, OwnerId(rng.random_range(0..owner_count)));
                if number <= past_count {
                    continue;
                }
                let due_ms = start_ms + number * interval_ms;
                sleep_until_unix_time(due_ms).await;
                if let Some(announcer) = announcer {
                    let mut candidates = [announcer].into_iter().chain(owners.iter());
                    let owner = candidates.find(|owner| owner.is_online()).unwrap_or(announcer);
                    // The time makes the name unique even if the schedule starts again.
                    let name = format!("score_{}", due_ms / 1000);
                    tokio::spawn(owner.clone().add_attribute(name, should_append_values));
                }
            }
        });
    }

    fn list_enrolled_owners(&self) -> impl Iterator<Item = &Arc<SimulatedOwner>> {
        self.owners.iter().filter(|owner| !self.revoked_owners.contains(&owner.id))
    }

    fn is_connected(&self) -> bool {
        self.list_enrolled_owners().filter(|owner| owner.is_online()).all(|owner| {
            let status = owner.handle.get_status();
            status.row_loss.is_some()
                || is_serving(&status)
                    && status.coordinators.iter().all(|link| link.is_connected)
                    && owner.handle.has_pair_keys()
        })
    }

    fn get_owner(&self, owner: OwnerId) -> &SimulatedOwner {
        find_owner(&self.owners, owner).unwrap_or_else(|| panic!("this host lacks owner {owner}"))
    }
}

/// Returns whether an owner with `status` can answer queries through some coordinator.
pub(crate) fn is_serving(status: &Status) -> bool {
    has_started(status) && status.coordinators.iter().any(|link| link.is_connected)
}

/// An owner that waits for the network's upgrade or is suspended has done all that it can.
fn has_started(status: &Status) -> bool {
    status.is_ready
        || matches!(status.wait_reason, Some(WaitReason::NetworkUpgrade | WaitReason::Suspension))
}

fn find_owner(owners: &[Arc<SimulatedOwner>], id: OwnerId) -> Option<&Arc<SimulatedOwner>> {
    owners.get(id.index().checked_sub(owners.first()?.id.index())?)
}

/// Runs a single-threaded runtime on a new thread until `stop` is cancelled.
fn spawn_runtime(stop: CancellationToken) -> std::io::Result<Handle> {
    let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new()
        .name("owner-links".into())
        .spawn(move || runtime.block_on(stop.cancelled()))?;
    Ok(handle)
}
