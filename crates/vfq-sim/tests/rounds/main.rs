//! Rounds on a whole network in one process.

mod certification;
mod certifiers;
mod exclusions;
mod faults;
mod finalization;
mod forks;
mod isolation;
mod large_results;
mod limits;
mod owners;
mod pins;
mod positions;
mod quantiles;
mod rankings;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tokio::sync::watch;
use vfq_client::{Answer, ErrorKind, PROVE_NONE, QueryError, QueryOptions, Session};
use vfq_coordinator::{CoordinatorOptions, FaultHook};
use vfq_core::ids::OwnerId;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::RowScan;
use vfq_core::schema::Attribute;
use vfq_owner::{Interceptor, OwnerOptions};
use vfq_sim::cluster::{ClusterSettings, InProcessCluster, LoadSettings};
use vfq_sim::hooks::Hooks;

const OWNER_COUNT: u32 = 8;
const SQL: &str = "SELECT COUNT(*) FROM records WHERE dispense_amount >= 12.34 AND age >= 18";

type ScanFilter = fn(&RowScan) -> bool;

/// Observes and pauses every owner's evaluations.
#[derive(Default)]
struct Probe {
    evaluations: watch::Sender<Vec<(OwnerId, RowScan)>>,
    /// An evaluation waits while this selects its scan.
    is_paused: Mutex<Option<ScanFilter>>,
    resumption: Condvar,
}

struct ProbeHooks(Arc<Probe>, Option<Arc<dyn FaultHook>>);

struct Network {
    cluster: InProcessCluster,
    session: Session,
    probe: Arc<Probe>,
}

impl Probe {
    fn set_pause(&self, is_paused: Option<ScanFilter>) {
        *self.is_paused.lock() = is_paused;
        self.resumption.notify_all();
    }

    async fn wait_for_evaluation(&self) {
        self.evaluations.subscribe().wait_for(|all| !all.is_empty()).await.unwrap();
    }
}

impl Interceptor for Probe {
    fn alter_cells(&self, scan: &RowScan, _: &[Attribute], root: &OwnerRoot, _: &mut Vec<u8>) {
        self.evaluations.send_modify(|all| all.push((root.owner, scan.clone())));
        let is_paused = &mut self.is_paused.lock();
        self.resumption.wait_while(is_paused, |is_paused| is_paused.is_some_and(|test| test(scan)));
    }
}

impl Hooks for ProbeHooks {
    fn configure_coordinator(&self, _: &str, options: &mut CoordinatorOptions) {
        options.fault_hook = self.1.clone();
    }

    fn configure_owner(&self, _: OwnerId, options: &mut OwnerOptions) {
        options.interceptor = Some(self.0.clone());
    }
}

impl Network {
    async fn start(settings: ClusterSettings) -> Self {
        Self::start_with(settings, None).await
    }

    async fn start_with(settings: ClusterSettings, fault_hook: Option<Arc<dyn FaultHook>>) -> Self {
        let probe = Arc::<Probe>::default();
        let hooks = Arc::new(ProbeHooks(probe.clone(), fault_hook));
        let cluster = InProcessCluster::start_with(settings, LoadSettings::default(), hooks);
        let cluster = cluster.await.unwrap();
        Self { session: cluster.connect_analyst(0).await.unwrap(), cluster, probe }
    }

    async fn connect_auditor(&self) -> Session {
        Session::connect(&self.cluster.directory.get_auditor_config()).await.unwrap()
    }
}

/// Applies the default rule for row proofs. The grace period is long enough for a loaded machine.
fn require_coverage(min_coverage: f64) -> QueryOptions {
    QueryOptions { min_coverage, grace_period: Duration::from_secs(3), ..Default::default() }
}

/// Like [`require_coverage`], for a test that replaces cells or has hundreds of scans.
fn skip_row_proofs(min_coverage: f64) -> QueryOptions {
    QueryOptions { max_unproved_share: PROVE_NONE, ..require_coverage(min_coverage) }
}

/// Returns each exclusion of the first statement as `"OWNER REASON"`.
fn list_exclusions(answer: &Answer) -> Vec<String> {
    answer.excluded().iter().map(|other| format!("{} {}", other.owner, other.reason)).collect()
}

/// Like [`list_exclusions`], for a query that must be refused because it excludes every owner.
fn list_refused_exclusions(result: Result<Answer, QueryError>) -> Result<Vec<String>, ErrorKind> {
    match result {
        Ok(answer) => panic!("the answer excludes only {:?}", list_exclusions(&answer)),
        Err(QueryError::Refused { summary, .. }) => {
            let excluded = summary.statements[0].owners.excluded.iter();
            Ok(excluded.map(|other| format!("{} {}", other.owner, other.reason)).collect())
        }
        Err(error) => Err(error.kind()),
    }
}
