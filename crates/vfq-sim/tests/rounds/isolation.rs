//! A coordinator that keeps the registry's feed, but reaches no owner.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use vfq_client::{ErrorKind, QueryError};
use vfq_coordinator::{CoordinatorOptions, FaultHook, Interception};
use vfq_core::ids::OwnerId;
use vfq_owner::Availability;
use vfq_protocol::{Request, Response};
use vfq_sim::cluster::{ClusterSettings, InProcessCluster};
use vfq_sim::hooks::Hooks;

use crate::{SQL, list_exclusions, require_coverage};

/// Makes the first coordinator send no update of a lane while `is_silent` is set.
#[derive(Clone, Default)]
struct SilenceHook {
    is_installed: Arc<AtomicBool>,
    is_silent: Arc<AtomicBool>,
}

impl FaultHook for SilenceHook {
    fn intercept_request(&self, _: &mut Request) -> Interception {
        Interception::Forward
    }

    fn alter_response(&self, response: &mut Response) {
        if matches!(response, Response::Lane(_)) && self.is_silent.load(Ordering::Relaxed) {
            *response = Response::Done;
        }
    }
}

impl Hooks for SilenceHook {
    fn configure_coordinator(&self, _: &str, options: &mut CoordinatorOptions) {
        if !self.is_installed.swap(true, Ordering::Relaxed) {
            options.fault_hook = Some(Arc::new(self.clone()));
        }
    }
}

/// To the second coordinator, these failures of all owners are the same as a partition.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn coordinator_that_reaches_no_owner_excludes_none_without_the_other() {
    for availability in [Availability::Offline, Availability::Stalled] {
        let (settings, hook) = (ClusterSettings::for_tests(3), SilenceHook::default());
        let cluster =
            InProcessCluster::start_with(settings, Default::default(), Arc::new(hook.clone()));
        let cluster = cluster.await.unwrap();
        let (session, options) = (cluster.connect_analyst(0).await.unwrap(), require_coverage(0.0));
        while !cluster.coordinators.iter().all(|coordinator| coordinator.is_warmed_up()) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        (0..3).for_each(|owner| cluster.owners.set_availability(OwnerId(owner), availability));
        let is_without_owners = |error| matches!(error, QueryError::Refused { summary, .. } if summary.statements[0].owners.excluded.len() == 3);
        for sql in ["SELECT COUNT(*) FROM records", SQL] {
            hook.is_silent.store(false, Ordering::Relaxed);
            // The reports of both coordinators exclude the owners.
            while !session.query(sql, &options).await.is_err_and(is_without_owners)
                || cluster.coordinators[1].get_status().serving_owner_count > 0
            {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
            hook.is_silent.store(true, Ordering::Relaxed);
            let result = session.query(sql, &options).await;
            let actual = result.as_ref().map(list_exclusions).map_err(|error| error.kind());
            assert_eq!(actual, Err(ErrorKind::Unavailable), "{availability:?}, {sql}");
        }
    }
}
