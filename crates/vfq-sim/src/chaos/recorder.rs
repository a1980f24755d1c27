//! Sends a seeded query load to a cluster, and records all that comes back.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use vfq_client::Session;
use vfq_core::checkpoint::Checkpoint;
use vfq_monitor::{HttpSource, Tiles};

use super::analyst::{Analyst, CommandLineAnalyst, QueryClient};
use super::history::{Event, HistoryWriter, QueryOutcome, QueryRecord, QueryRequest};
use super::load::{Arrival, RecorderConfig, Schedule, build_schedules, list_dashboard_requests};
use crate::cluster::{ClusterDirectory, ProcessKind, fetch_node_file, fetch_node_status};
use crate::time::read_unix_time_ms;

/// The delay before each query of the dashboard session.
const DASHBOARD_DELAY: Duration = Duration::from_millis(200);
/// Far above the client's own timeouts.
const QUERY_WATCHDOG_TIMEOUT: Duration = Duration::from_secs(180);
const NODE_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The log is read this long after the recording ends, so that it holds every write which another
/// machine's clock dates before the end.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(1);

/// A running query load, and observers of the registry nodes.
pub struct Recorder {
    history: Arc<HistoryWriter>,
    session: Session,
    pub(super) command_line: Arc<CommandLineAnalyst>,
    log_urls: Vec<String>,
    start_ms: u64,
    tasks: JoinSet<Result<()>>,
    stop: CancellationToken,
}

impl Recorder {
    /// Connects to the cluster in `directory`, which must be serving, and starts the load.
    pub async fn start(directory: &ClusterDirectory, config: &RecorderConfig) -> Result<Self> {
        ensure!(config.query_rate > 0.0, "the query rate {} is not positive", config.query_rate);
        let history = Arc::new(HistoryWriter::open(directory, &config.name)?);
        let mut analysts = Vec::new();
        for index in 0..config.session_count.get() {
            let name = format!("{}/session-{index}", config.name);
            analysts.push(Arc::new(Analyst::connect(directory, index, name).await?));
        }
        let name = format!("{}/command-line", config.name);
        let command_line = Arc::new(CommandLineAnalyst::new(directory, &config.executable, name));
        let (mut tasks, stop, mut log_urls) =
            (JoinSet::new(), CancellationToken::new(), Vec::new());
        for process in directory.processes() {
            if let ProcessKind::Registry { log_url, .. } = &process.kind {
                tasks.spawn(observe_node(
                    history.clone(),
                    process.name.clone(),
                    log_url.clone(),
                    stop.clone(),
                ));
                log_urls.push(log_url.clone());
            }
        }
        let session = analysts[0].session.clone();
        let load =
            QueryLoad { history: history.clone(), analysts, command_line: command_line.clone() };
        for schedule in build_schedules(directory.dataset(), config) {
            tasks.spawn(load.clone().send_queries(schedule, stop.clone()));
        }
        let dashboard =
            Analyst::connect(directory, 0, format!("{}/dashboard", config.name)).await?;
        tasks.spawn(run_dashboard(history.clone(), dashboard, stop.clone()));
        Ok(Self {
            history,
            session,
            command_line,
            log_urls,
            start_ms: read_unix_time_ms(),
            tasks,
            stop,
        })
    }

    /// Stops the load, waits for the queries in flight, and stores the registry's log.
    pub async fn finish(self) -> Result<()> {
        self.append_event(&Event::Recording { period_ms: self.start_ms..read_unix_time_ms() })?;
        self.stop.cancel();
        self.tasks.join_all().await.into_iter().collect::<Result<()>>()?;
        sleep(MAX_CLOCK_SKEW).await;
        // A session that has seen a fork cannot sync, and the checkers need the log all the more.
        if let Err(error) = self.session.sync().await {
            tracing::warn!(%error, "the stored log may lack the latest entries");
        }
        let leaves = spawn_blocking(move || download_log(&self.log_urls)).await??;
        self.history.write_log(&leaves)
    }

    pub(super) fn append_event(&self, event: &Event) -> Result<()> {
        self.history.append_event(event)
    }

    pub(super) async fn record_query(
        &self,
        client: &impl QueryClient,
        request: QueryRequest,
    ) -> Result<QueryOutcome> {
        record_query(&self.history, client, request).await
    }
}

#[derive(Clone)]
struct QueryLoad {
    history: Arc<HistoryWriter>,
    analysts: Vec<Arc<Analyst>>,
    command_line: Arc<CommandLineAnalyst>,
}

impl QueryLoad {
    /// Sends each query at its time, whether or not earlier ones have returned.
    async fn send_queries(self, schedule: Schedule, stop: CancellationToken) -> Result<()> {
        let (start_time, mut queries) = (Instant::now(), JoinSet::new());
        for Arrival { offset, session_index, request } in schedule {
            let delay = offset.saturating_sub(start_time.elapsed());
            if stop.run_until_cancelled(sleep(delay)).await.is_none() {
                break;
            }
            match session_index {
                Some(index) => self.spawn_query(&mut queries, &self.analysts[index], request),
                None => self.spawn_query(&mut queries, &self.command_line, request),
            }
            while let Some(result) = queries.try_join_next() {
                result??;
            }
        }
        queries.join_all().await.into_iter().collect()
    }

    fn spawn_query(
        &self,
        queries: &mut JoinSet<Result<()>>,
        client: &Arc<impl QueryClient>,
        request: QueryRequest,
    ) {
        let (history, client) = (self.history.clone(), client.clone());
        queries.spawn(async move { record_query(&history, &*client, request).await.map(drop) });
    }
}

async fn run_dashboard(
    history: Arc<HistoryWriter>,
    analyst: Analyst,
    stop: CancellationToken,
) -> Result<()> {
    for request in list_dashboard_requests() {
        if stop.run_until_cancelled(sleep(DASHBOARD_DELAY)).await.is_none() {
            break;
        }
        record_query(&history, &analyst, request).await?;
    }
    Ok(())
}

async fn record_query(
    history: &HistoryWriter,
    client: &impl QueryClient,
    request: QueryRequest,
) -> Result<QueryOutcome> {
    let start_ms = read_unix_time_ms();
    let outcome = timeout(QUERY_WATCHDOG_TIMEOUT, client.run_query(&request))
        .await
        .unwrap_or_else(|_| Err(anyhow!("the client did not return in {QUERY_WATCHDOG_TIMEOUT:?}")))
        .unwrap_or_else(|error| QueryOutcome::Failed(format!("{error:#}")));
    let (session, period_ms) = (client.session_name().to_owned(), start_ms..read_unix_time_ms());
    let record = QueryRecord { session, period_ms, request, outcome: outcome.clone() };
    history.append_event(&Event::Query(Box::new(record)))?;
    Ok(outcome)
}

/// Records each checkpoint and each role that a registry node reports.
async fn observe_node(
    history: Arc<HistoryWriter>,
    node: String,
    log_url: String,
    stop: CancellationToken,
) -> Result<()> {
    let (mut last_note, mut last_role) = (String::new(), None);
    while !stop.is_cancelled() {
        let url = log_url.clone();
        let (note, status) =
            spawn_blocking(move || (fetch_node_file(&url, "checkpoint"), fetch_node_status(&url)))
                .await?;
        let time_ms = read_unix_time_ms();
        if let Some(note) = note.filter(|note| *note != last_note) {
            last_note.clone_from(&note);
            history.append_event(&Event::Checkpoint { time_ms, node: node.clone(), note })?;
        }
        if let Some(role) =
            status.map(|status| status.role).filter(|&role| last_role.replace(role) != Some(role))
        {
            history.append_event(&Event::Role { time_ms, node: node.clone(), role })?;
        }
        sleep(NODE_POLL_INTERVAL).await;
    }
    Ok(())
}

/// Downloads the leaves from the node with the largest checkpoint.
fn download_log(log_urls: &[String]) -> Result<Vec<Vec<u8>>> {
    let fetch_size =
        |url| Some(Checkpoint::parse_note(&fetch_node_file(url, "checkpoint")?).ok()?.size);
    let largest = log_urls.iter().filter_map(|url| Some((fetch_size(url)?, url))).max();
    let (tree_size, url) = largest.with_context(|| {
        format!(
            "no registry node serves its log at {log_urls:?}; separate machines need --public-log"
        )
    })?;
    let tiles = Tiles { source: &HttpSource::new(url), tree_size };
    let mut leaves = Vec::new();
    while (leaves.len() as u64) < tree_size {
        leaves.extend(tiles.read_leaves(leaves.len() as u64)?);
    }
    Ok(leaves)
}
