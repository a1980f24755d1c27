//! Opens the analysts' sessions and sends each query at its scheduled time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt, stream};
use tempfile::TempDir;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use vfq_client::{Answer, QueryError, QueryOptions, Session, SessionOptions};
use vfq_core::ids::OwnerId;
use vfq_net::LinkShape;

use super::health::OutageIndex;
use super::record::{AnswerCosts, Outcome, RecordedAnswer, RunRecord, Sample};
use crate::cluster::ClusterDirectory;
use crate::owner_host::WAN_ROUND_TRIP_TIME;
use crate::time::read_unix_time_ms;
use crate::workload::ScheduledQuery;

const WAN_BITS_PER_SECOND: u64 = 100_000_000;
const CONCURRENT_CONNECTS: usize = 16;

/// The settings of a [`Bench`].
#[derive(Clone, Default)]
pub struct BenchOptions {
    /// The leading part of a schedule that is sent but not measured.
    pub warm_up: Duration,
    /// The number of answers of each class to keep for comparison with a row scan.
    pub checks_per_class: usize,
    /// When to start, in seconds since 1970, so that generators on separate machines agree.
    pub start_at: Option<u64>,
    /// The options of every query. A query's own `min_coverage` takes precedence.
    pub query: QueryOptions,
}

/// Connected sessions, ready to run workloads.
pub struct Bench {
    cluster: ClusterDirectory,
    sessions: BTreeMap<usize, Session>,
    options: BenchOptions,
    /// Holds the session files.
    _session_directory: TempDir,
}

impl Bench {
    /// Opens a session with a new session file for each of `analysts`. On a WAN cluster, each gets a shaped link.
    pub async fn connect(
        cluster: &ClusterDirectory,
        analysts: BTreeSet<usize>,
        options: BenchOptions,
    ) -> anyhow::Result<Self> {
        let analyst_count = cluster.settings().analyst_count;
        ensure!(analyst_count > 0, "the cluster has no analysts for load generation");
        let session_directory = TempDir::with_prefix_in("bench-sessions-", cluster.path())?;
        let connect_analyst = async |analyst: usize| {
            let rate = Some(WAN_BITS_PER_SECOND);
            let link_shape = cluster
                .get_load()
                .0
                .is_wan
                .then(|| LinkShape::new(WAN_ROUND_TRIP_TIME, rate, rate));
            let mut config = cluster.get_analyst_config(analyst % analyst_count);
            config.session_file = Some(session_directory.path().join(format!("{analyst}.session")));
            let pair_key_file = Some(config.key_file.with_extension("pair-keys"));
            let options = SessionOptions { link_shape, pair_key_file, ..Default::default() };
            let session =
                tokio::spawn(async move { Session::connect_with(&config, options).await })
                    .await??;
            session.prepare_queries().await;
            anyhow::Ok((analyst, session))
        };
        let sessions =
            stream::iter(analysts).map(connect_analyst).buffer_unordered(CONCURRENT_CONNECTS);
        let (cluster, sessions) = (cluster.clone(), sessions.try_collect().await?);
        Ok(Self { cluster, sessions, options, _session_directory: session_directory })
    }

    /// Sends the `queries` of the connected analysts, which must be in order of time.
    pub async fn run_workload(
        &self,
        mut queries: Vec<ScheduledQuery>,
    ) -> anyhow::Result<RunRecord> {
        queries.retain(|query| self.sessions.contains_key(&query.analyst));
        let warm_up_ms = convert_to_ms(self.options.warm_up);
        let measured = queries.split_off(queries.partition_point(|query| query.at_ms < warm_up_ms));
        let checked_indexes = select_checked_indexes(&measured, self.options.checks_per_class);
        let seconds = measured.last().map_or(0.0, |last| (last.at_ms - warm_up_ms) / 1e3);
        let start_at = Duration::from_secs(self.options.start_at.unwrap_or(0));
        let start = Instant::now() + start_at.saturating_sub(UNIX_EPOCH.elapsed()?);

        let _warm_up_tasks = self.send_queries(queries, start, &BTreeSet::new()).await;
        sleep_until(start + self.options.warm_up).await;
        let (initial_sync_bytes, initial_sync_cpu_ms) = self.sum_sync_costs();
        let results = self.send_queries(measured, start, &checked_indexes).await;
        let (sync_bytes, sync_cpu_ms) = self.sum_sync_costs();
        let (mut samples, answers): (Vec<_>, Vec<_>) = results.join_all().await.into_iter().unzip();
        samples.iter_mut().for_each(|sample| sample.at_ms -= warm_up_ms);

        let states =
            self.sessions.values().filter(|_| !checked_indexes.is_empty()).map(Session::state);
        let latest = states.max_by_key(|state| state.tree_size());
        Ok(RunRecord {
            seconds,
            samples,
            sync_bytes: sync_bytes - initial_sync_bytes,
            sync_cpu_ms: sync_cpu_ms - initial_sync_cpu_ms,
            answers: answers.into_iter().flatten().collect(),
            registry: latest.map(|state| {
                (state.catalog().attributes().to_vec(), state.owners().cloned().collect())
            }),
        })
    }

    async fn send_queries(
        &self,
        queries: Vec<ScheduledQuery>,
        start: Instant,
        checked_indexes: &BTreeSet<usize>,
    ) -> JoinSet<(Sample, Option<RecordedAnswer>)> {
        let mut tasks = JoinSet::new();
        let length = Duration::from_secs_f64(queries.last().map_or(0.0, |last| last.at_ms / 1e3));
        let remaining =
            (start + length + self.options.query.timeout).saturating_duration_since(Instant::now());
        let now_ms = read_unix_time_ms();
        let outages = Arc::new(OutageIndex::new(
            &self.cluster,
            now_ms..now_ms + remaining.as_millis() as u64,
        ));
        for (index, query) in queries.into_iter().enumerate() {
            let scheduled = start + Duration::from_secs_f64(query.at_ms / 1e3);
            let session = self.sessions[&query.analyst].clone();
            let mut options = self.options.query.clone();
            options.min_coverage = query.min_coverage.unwrap_or(options.min_coverage);
            sleep_until(scheduled).await;
            // A finished task keeps its allocation until the run ends. Boxing frees the future earlier.
            tasks.spawn(Box::pin(measure_query(
                session,
                query,
                options,
                scheduled,
                checked_indexes.contains(&index),
                outages.clone(),
            )));
        }
        tasks
    }

    fn sum_sync_costs(&self) -> (u64, f64) {
        let stats = self.sessions.values().map(Session::sync_stats);
        stats.fold((0, 0.0), |(bytes, cpu_ms), stats| {
            (bytes + stats.bytes, cpu_ms + convert_to_ms(stats.cpu_time))
        })
    }
}

async fn measure_query(
    session: Session,
    query: ScheduledQuery,
    options: QueryOptions,
    scheduled: Instant,
    is_checked: bool,
    outages: Arc<OutageIndex>,
) -> (Sample, Option<RecordedAnswer>) {
    let ScheduledQuery { at_ms, sql, class, shape, .. } = query;
    let result = session.query(&sql, &options).await;
    let (response_ms, now_ms) = (convert_to_ms(scheduled.elapsed()), read_unix_time_ms());
    let latency_ms =
        if result.is_ok() { response_ms } else { response_ms.max(convert_to_ms(options.timeout)) };
    let period_ms = now_ms - response_ms as u64..now_ms + 1;
    let outcome = match &result {
        Ok(answer) => Outcome::Verified(AnswerCosts {
            proof_bytes: answer.stats.answer_bytes,
            verify_cpu_ms: convert_to_ms(answer.stats.verify_cpu_time),
            owner_coverage: answer.coverage().owners,
            healthy_excluded: compute_healthy_excluded(answer, |owner| {
                outages.is_healthy(owner, &period_ms)
            }),
            row_proof_count: answer.stats.row_proof_count,
            join_ms: convert_to_ms(answer.stats.join_time),
            committed_after_ms: convert_to_ms(answer.stats.committed_after),
        }),
        Err(QueryError::Refused { .. }) => Outcome::Refused,
        Err(error @ QueryError::Overloaded(_)) => Outcome::Overloaded(error.to_string()),
        Err(error) => Outcome::Failed(error.to_string()),
    };
    let answer = result.ok().filter(|_| is_checked).map(|answer| record_answer(sql, &answer));
    (Sample { at_ms, class, shape, latency_ms, response_ms, outcome }, answer)
}

fn compute_healthy_excluded(answer: &Answer, is_healthy: impl Fn(OwnerId) -> bool) -> f64 {
    let owners = &answer.summary().statements[0].owners;
    let healthy = owners.excluded.iter().filter(|exclusion| is_healthy(exclusion.owner));
    healthy.count() as f64 / (owners.included.len() + owners.excluded.len()).max(1) as f64
}

fn record_answer(sql: String, answer: &Answer) -> RecordedAnswer {
    RecordedAnswer {
        sql,
        rows_json: serde_json::to_string(&answer.table().rows).expect("cells serialize to JSON"),
        included: (answer.summary().statements[0].owners.included.iter().zip(answer.included()))
            .map(|(&owner, root)| (owner, root))
            .collect(),
    }
}

/// Selects `count` evenly spaced queries of each class.
fn select_checked_indexes(queries: &[ScheduledQuery], count: usize) -> BTreeSet<usize> {
    let mut indexes_by_class = BTreeMap::<_, Vec<_>>::new();
    for (index, query) in queries.iter().enumerate() {
        indexes_by_class.entry(&query.class).or_default().push(index);
    }
    let select_evenly = |indexes: Vec<usize>| {
        let count = count.min(indexes.len());
        (0..count).map(move |rank| indexes[(2 * rank + 1) * indexes.len() / (2 * count)])
    };
    indexes_by_class.into_values().flat_map(select_evenly).collect()
}

fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1e3
}
