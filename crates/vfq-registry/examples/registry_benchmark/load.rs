//! Sends owners' root updates at a fixed rate, as coordinators would relay them.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, sleep, sleep_until};
use vfq_core::entry::Write;
use vfq_core::hash::Hash;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::keys::SecretKey;
use vfq_core::merkle::{UniformTree, compute_root, prove_consistency};
use vfq_core::root::OwnerRoot;
use vfq_core::state::{NextRoot, RegistryState};
use vfq_net::RegistryClient;
use vfq_protocol::{Request, RequestError, Response};
use vfq_replica::testing::derive_key;

use crate::{CLUSTER_SIZE, Topology};

const REPORT_INTERVAL: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const CONNECTION_COUNT: u32 = 4;
/// An owner's size before its first update. It determines the length of a consistency proof.
const INITIAL_ROW_COUNT: u64 = 3_000_001;
/// The time for owners to sign their first roots and for the connections to open.
const START_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// The duration of each rate
    #[arg(long, default_value_t = 30)]
    seconds: u32,
    /// The rows that an update appends. With 0, as in a root for a new view, it is half the size
    #[arg(long, default_value_t = 250)]
    rows: u64,
    /// The root updates a second to offer, one rate after the other
    #[arg(required = true, value_parser = clap::value_parser!(u32).range(1..))]
    rates: Vec<u32>,
}

/// The receipts of one period.
#[derive(Default)]
struct Samples {
    latencies: Vec<Duration>,
    longest_gap: Duration,
    last_receipt_time: Option<Instant>,
}

struct Owner {
    id: OwnerId,
    key: SecretKey,
    network: NetworkId,
    next_root: NextRoot,
}

pub async fn run_load(topology: &Topology, arguments: &Arguments) -> anyhow::Result<()> {
    let endpoints: Vec<_> = (0..CLUSTER_SIZE).map(|index| topology.get_endpoint(index)).collect();
    let connect = |index| RegistryClient::new(&endpoints, &derive_key("coordinator", index % 2));
    let clients: Vec<_> = (0..CONNECTION_COUNT).map(connect).collect();
    for &rate in &arguments.rates {
        let Response::Snapshot { state, .. } = clients[0].call(Request::Follow).await? else {
            bail!("the feed does not start with a snapshot");
        };
        println!("offering {rate}/s to a log of {} entries", state.tree_size());
        offer_rate(&clients, &state, arguments, rate).await?;
    }
    Ok(())
}

/// Latency runs from the scheduled time. An owner sends its next root after its previous receipt.
async fn offer_rate(
    clients: &[RegistryClient],
    state: &RegistryState,
    &Arguments { seconds, rows, .. }: &Arguments,
    rate: u32,
) -> anyhow::Result<()> {
    let (start, owner_count) = (Instant::now() + START_DELAY, state.owners().len());
    let period = Arc::<Mutex<Samples>>::default();
    let mut tasks = JoinSet::new();
    for (record, client) in state.owners().zip(clients.iter().cloned().cycle()) {
        let (id, network, period) = (record.id(), state.network(), period.clone());
        let (key, next_root) = (derive_key("owner", id.0), record.get_next_root(network));
        let mut owner = Owner { id, key, network, next_root };
        tasks.spawn(async move {
            for index in (id.0..rate * seconds).step_by(owner_count) {
                let write = owner.sign_next_root(rows);
                let scheduled_time = start + Duration::from_secs(index.into()) / rate;
                sleep_until(scheduled_time).await;
                submit_write(&client, write).await?;
                period.lock().add_receipt(scheduled_time);
            }
            anyhow::Ok(())
        });
    }
    let mut total = Samples::default();
    let mut reports = interval_at(start + REPORT_INTERVAL, REPORT_INTERVAL);
    while !tasks.is_empty() {
        tokio::select! {
            Some(result) = tasks.join_next() => result??,
            _ = reports.tick() => {
                let mut samples = period.lock().take_period();
                println!("  {}", samples.summarize(REPORT_INTERVAL));
                total.merge(samples);
            }
        }
    }
    total.merge(period.lock().take_period());
    println!("offered {rate}/s: {}", total.summarize(start.elapsed()));
    Ok(())
}

async fn submit_write(client: &RegistryClient, write: Write) -> anyhow::Result<()> {
    while let Err(error) = client.submit(write.clone()).await {
        ensure!(matches!(error, RequestError::Unavailable(_) | RequestError::Overloaded(_)), error);
        sleep(RETRY_DELAY).await;
    }
    Ok(())
}

impl Samples {
    fn add_receipt(&mut self, scheduled_time: Instant) {
        let now = Instant::now();
        self.latencies.push(now - scheduled_time);
        if let Some(previous) = self.last_receipt_time.replace(now) {
            self.longest_gap = self.longest_gap.max(now - previous);
        }
    }

    fn take_period(&mut self) -> Self {
        let next = Self { last_receipt_time: self.last_receipt_time, ..Self::default() };
        std::mem::replace(self, next)
    }

    fn merge(&mut self, other: Self) {
        self.latencies.extend(other.latencies);
        self.longest_gap = self.longest_gap.max(other.longest_gap);
    }

    fn summarize(&mut self, duration: Duration) -> String {
        let Self { latencies, longest_gap, .. } = self;
        latencies.sort_unstable();
        let get_percentile = |percent: usize| latencies.get(latencies.len() * percent / 100);
        let [p50, p99] =
            [50, 99].map(|percent| *get_percentile(percent).unwrap_or(&Duration::ZERO));
        let rate = latencies.len() as f64 / duration.as_secs_f64();
        format!(
            "completed {rate:.0}/s, p50 {p50:.1?}, p99 {p99:.1?}, longest gap {longest_gap:.1?}"
        )
    }
}

impl Owner {
    fn sign_next_root(&mut self, appended_row_count: u64) -> Write {
        let NextRoot { version, previous_root, base_row_count, .. } = self.next_root;
        let row_count = base_row_count.max(INITIAL_ROW_COUNT) + appended_row_count;
        let proof = prove_consistency(&UniformTree, base_row_count, row_count);
        let root = OwnerRoot {
            row_commitment: None,
            owner: self.id,
            version,
            previous_root,
            row_count,
            row_log_root: compute_root(&UniformTree, row_count).expect("the tree has every node"),
            counters: Default::default(),
            retraction_segment_row_counts: [].into(),
            load_history: [].into(),
            attribute_count: 0,
            legacy_views: Some(Box::new(vfq_core::root::LegacyViews {
                view_count: 0,
                slots: [Hash::ZERO; _],
            })),
        };
        self.next_root = NextRoot::follow_root(&root, self.network);
        Write::sign_root(root, proof.expect("the tree has every node"), self.network, &self.key)
    }
}
