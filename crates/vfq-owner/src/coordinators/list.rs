//! Keeps the owner's list of coordinators current without relying on its own two, which may both
//! be dead, or revoked and hiding that.

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::{sleep, timeout};
use vfq_files::FileFormat;
use vfq_net::{Endpoint, Link};

use super::Coordinators;
use super::sync::list_endpoints;
use crate::config::OwnerConfig;
use crate::context::Context;
use crate::workers::Queue;

const LIST_FILE: &str = "coordinators";
const LIST_FORMAT: FileFormat = FileFormat { magic: b"vfq-coordinators\n", version: 1 };

/// The mean time between two checks. With its jitter and two timeouts, it stays below the 10 s
/// within which a revocation must take effect.
const CHECK_INTERVAL: Duration = Duration::from_secs(4);
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);
/// The further time for which a late response is awaited. Coordinators give up a sync after 5 s.
const LATE_RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// The number of unassigned coordinators that are asked after a failed check.
const FALLBACK_COUNT: usize = 2;

/// Returns the stored and the configured coordinators. The configuration alone suffices until all
/// coordinators in it have been replaced.
pub fn read_known_endpoints(config: &OwnerConfig) -> Vec<Endpoint> {
    let mut known: Vec<Endpoint> =
        LIST_FORMAT.read(&config.data_directory.join(LIST_FILE)).unwrap_or_default();
    known.retain(|endpoint| !config.coordinators.contains(endpoint));
    known.extend_from_slice(&config.coordinators);
    known
}

/// Dials the coordinators and follows the registry's state through them. Never returns.
pub async fn follow_coordinators(context: Arc<Context>) {
    let (coordinators, path) =
        (&context.coordinators, context.config.data_directory.join(LIST_FILE));
    let mut known = read_known_endpoints(&context.config);
    let bootstrap_endpoints = known.clone();
    let check_periodically = async {
        // Checks overlap, so that a slow registry does not lengthen the time between two renewals.
        let mut checks = FuturesUnordered::new();
        loop {
            let delay = sleep(CHECK_INTERVAL.mul_f64(rand::random_range(0.75..1.25)));
            checks
                .by_ref()
                .chain(futures::stream::pending())
                .take_until(delay)
                .collect::<()>()
                .await;
            let enrolled = list_endpoints(&coordinators.wait_for_state(|_| true).await);
            if enrolled.iter().any(|endpoint| !known.contains(endpoint)) {
                known.clone_from(&enrolled);
                store_list(&context, &path, enrolled.clone());
            }
            checks.push(check_list(coordinators, enrolled));
        }
    };
    tokio::join!(coordinators.follow_state(&bootstrap_endpoints), check_periodically);
}

/// Asks an assigned coordinator for a fresh state. If that fails or is late, asks other ones as well.
/// A late response still renews the lease.
async fn check_list(coordinators: &Coordinators, enrolled: Vec<Endpoint>) {
    let mut links = coordinators.watch_links();
    let first = links.borrow_and_update().choose(&mut rand::rng()).cloned();
    let Some(first) = first.filter(|_| coordinators.is_online()) else { return };
    let mut request = pin!(async move {
        tokio::select! {
            biased;
            result = coordinators.refresh_list(&first) => result.is_ok(),
            // `first` must not keep the connection to a revoked coordinator open.
            _ = links.changed() => false,
        }
    });
    match timeout(CHECK_TIMEOUT, &mut request).await {
        Ok(true) => {}
        Ok(false) => ask_fallbacks(coordinators, &enrolled).await,
        Err(_) => {
            _ = tokio::join!(
                timeout(LATE_RESPONSE_TIMEOUT, request),
                ask_fallbacks(coordinators, &enrolled)
            )
        }
    }
}

pub(super) async fn ask_fallbacks(coordinators: &Coordinators, enrolled: &[Endpoint]) {
    let ask = async |link: Link| {
        timeout(CHECK_TIMEOUT + LATE_RESPONSE_TIMEOUT, coordinators.refresh_list(&link)).await?
    };
    let mut links = coordinators.get_links();
    let is_unassigned =
        |endpoint: &&Endpoint| links.iter().all(|link| link.endpoint() != *endpoint);
    let others =
        enrolled.iter().filter(is_unassigned).choose_multiple(&mut rand::rng(), FALLBACK_COUNT);
    links.extend(others.into_iter().map(|endpoint| coordinators.dial(endpoint)));
    if let Err(error) = select_ok(links.into_iter().map(|link| ask(link).boxed())).await {
        tracing::debug!(%error, "no coordinator has a fresh checkpoint");
    }
}

fn store_list(context: &Arc<Context>, path: &Path, endpoints: Vec<Endpoint>) {
    let path = path.to_owned();
    let job = context.run_job(Queue::Disk, move |_| Ok(LIST_FORMAT.write(&path, &endpoints)?));
    context.spawn_task(job.map(|result| {
        result.unwrap_or_else(
            |error| tracing::warn!(%error, "cannot store the list of coordinators"),
        );
    }));
}

#[cfg(test)]
mod tests {
    use vfq_files::fixtures::get_fixture_path;
    use vfq_replica::testing::derive_key;

    use super::*;

    #[test]
    fn coordinator_list_fixture_holds_an_endpoint() {
        let (path, public_key) =
            (get_fixture_path("owner-coordinators"), derive_key("coordinator", 0).public_key());
        let expected = vec![Endpoint { address: "coordinator.invalid:7100".into(), public_key }];
        assert_eq!(LIST_FORMAT.read::<Vec<Endpoint>>(&path).unwrap(), expected);
    }
}
