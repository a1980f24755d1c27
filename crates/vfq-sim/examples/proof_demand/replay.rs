//! Times the proofs of the owners in most demand, which run in this process.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use rustix::time::{ClockId, clock_gettime};
use tokio::time::{Instant, sleep_until};
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::ids::OwnerId;
use vfq_core::state::RegistryState;
use vfq_files::read_secret_key;
use vfq_net::{Link, LinkOptions};
use vfq_owner::{OwnerOptions, WorkerPool};
use vfq_protocol::row_proofs::{Priority, RowProofOutcome, RowProofRequest};
use vfq_protocol::{Request, Response};
use vfq_sim::cluster::{ClusterSettings, InProcessCluster, LoadSettings};
use vfq_sim::data::Dataset;
use vfq_sim::hooks::Hooks;

use crate::{Demand, bind_statement, read_json_lines};

#[derive(clap::Args)]
pub struct Arguments {
    /// The output of `estimate`.
    demand: PathBuf,
    /// The number of owners to run. They share all cores.
    #[arg(long, default_value_t = 1)]
    owners: usize,
    /// The number of appends of each owner before the first request.
    #[arg(long, default_value_t = 20)]
    appends: usize,
    /// Request one proof at a time, and only every Nth, instead of following the schedule.
    #[arg(long, value_name = "N")]
    sequential: Option<usize>,
}

/// Gives the cluster's owner N the history of `owners[N]`.
struct HistoryHooks {
    dataset: Dataset,
    owners: Vec<OwnerId>,
    workers: Arc<WorkerPool>,
}

impl Hooks for HistoryHooks {
    fn configure_owner(&self, owner: OwnerId, options: &mut OwnerOptions) {
        options.history = Some(Arc::new(self.dataset.owner(self.owners[owner.index()])));
        options.workers = Some(self.workers.clone());
    }
}

impl Arguments {
    #[tokio::main]
    pub async fn replay_demand(&self, dataset: Dataset, state: &RegistryState) -> Result<()> {
        let demands = read_json_lines::<Demand>(&self.demand)?;
        let owners = self.select_owners(&demands);
        let settings = ClusterSettings {
            analyst_count: demands
                .iter()
                .map(|demand| demand.query.analyst + 1)
                .fold(1, usize::max),
            dataset: dataset.config().clone(),
            ..ClusterSettings::for_tests(owners.len() as u32)
        };
        let load = LoadSettings { is_wan: true, ..Default::default() };
        let hooks = HistoryHooks { dataset, owners: owners.clone(), workers: WorkerPool::new(0) };
        let cluster = InProcessCluster::start_with(settings, load, Arc::new(hooks)).await?;
        let append_rows = async |owner| {
            let mut version = 1;
            for _ in 0..self.appends {
                version = cluster.owners.append_rows(owner).await?.update.root.body.version;
            }
            // The root stays the latest one, so no coordinator reads its log index.
            anyhow::Ok(vfq_core::state::RootId { owner, version, log_index: 0 })
        };
        let targets = try_join_all((0..owners.len() as u32).map(|id| append_rows(OwnerId(id))));
        let targets = BTreeMap::from_iter(owners.into_iter().zip(targets.await?));

        let (mut requests, mut links) = (Vec::new(), BTreeMap::new());
        for Demand { owners, query } in &demands {
            let scans = [bind_statement(&query.sql, state)?.row_scans[0].scan.clone()];
            for &target in owners.iter().filter_map(|owner| targets.get(owner)) {
                let request = RowProofRequest::new(&scans, vec![target], Priority::DefaultRule);
                requests.push((query, request));
                let config = cluster.directory.get_analyst_config(query.analyst);
                let key = read_secret_key(&config.key_file)?;
                let link = links.entry(query.analyst).or_insert_with(|| {
                    Link::new(config.coordinators[0].clone(), key, LinkOptions::default())
                });
                link.wait_until_connected().await;
            }
        }
        let (start, start_cpu_time, mut samples) = (Instant::now(), read_cpu_time(), Vec::new());
        if let Some(step) = self.sequential {
            for (query, request) in requests.into_iter().step_by(step) {
                samples.push(time_proof(&links[&query.analyst], request, Instant::now()).await?);
            }
        } else {
            let proofs = requests.into_iter().map(|(query, request)| {
                let delay = Duration::from_secs_f64((query.at_ms - demands[0].query.at_ms) / 1e3);
                time_proof(&links[&query.analyst], request, start + delay)
            });
            samples = try_join_all(proofs).await?;
        }
        let cpu_time = (read_cpu_time() - start_cpu_time) / samples.len() as u32;
        println!("{} proofs, {cpu_time:.0?} of the process's CPU for each", samples.len());
        for (column, unit) in ["ms", "kB"].into_iter().enumerate() {
            samples.sort_by_key(|sample| sample[column]);
            let values =
                [50, 75, 90, 99].map(|percent| samples[samples.len() * percent / 100][column]);
            println!("p50, p75, p90 and p99: {values:?} {unit}");
        }
        Ok(cluster.shutdown().await?)
    }

    fn select_owners(&self, demands: &[Demand]) -> Vec<OwnerId> {
        let mut counts = BTreeMap::<_, usize>::new();
        for &owner in demands.iter().flat_map(|demand| &demand.owners) {
            *counts.entry(owner).or_default() += 1;
        }
        let mut owners = Vec::from_iter(counts.keys().copied());
        owners.sort_by_key(|owner| Reverse(counts[owner]));
        owners.truncate(self.owners);
        owners
    }
}

/// Sends `request` at `send_time`. Returns the latency in milliseconds and the size in kilobytes.
async fn time_proof(
    link: &Link,
    request: RowProofRequest,
    send_time: Instant,
) -> Result<[u128; 2]> {
    sleep_until(send_time).await;
    let mut responses = link.send_request(Request::ProveRows(request));
    loop {
        match responses.receive_response().await? {
            Response::RowProof(_, RowProofOutcome::Accepted | RowProofOutcome::Backlogged) => {}
            Response::RowProof(_, RowProofOutcome::Proof(proof, _)) => {
                let size_kb = count_encoded_bytes(&proof) as u128 / 1_000;
                return Ok([send_time.elapsed().as_millis(), size_kb]);
            }
            response => bail!("the response is {response:?}"),
        }
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
