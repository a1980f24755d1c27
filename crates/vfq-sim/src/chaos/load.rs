//! The schedules of the queries that a recorder sends.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use vfq_client::QueryOptions;

use super::history::QueryRequest;
use crate::data::Dataset;
use crate::workload::{QueryClass, ScheduledQuery, StatementGenerator};

/// The query load of one recorder.
#[derive(Debug, Clone)]
pub struct RecorderConfig {
    /// Names the recorder's files and sessions. Each recorder of a cluster needs its own.
    pub name: String,
    /// The seed of the statements, thresholds and arrival times.
    pub seed: u64,
    /// The number of long-lived sessions.
    pub session_count: NonZeroUsize,
    /// The mean number of standard queries per second. As many are ad hoc.
    pub query_rate: f64,
    /// Further queries, which must read no announced attribute.
    pub workload: Vec<ScheduledQuery>,
    /// The vfq binary.
    pub executable: PathBuf,
}

const COVERAGE_THRESHOLDS: [f64; 3] = [0.5, 0.95, 1.0];
/// The share of generated queries that run as `vfq query` processes.
const COMMAND_LINE_PROBABILITY: f64 = 0.2;
/// The rate of ad hoc statements among the standard ones.
const AD_HOC_QUERIES_PER_SECOND: f64 = 0.1;
/// The first letters of the codes that the dashboard session counts.
const DASHBOARD_CHAPTERS: [char; 5] = ['E', 'E', 'F', 'I', 'J'];

/// Queries by ascending `offset`.
pub(super) type Schedule = Box<dyn Iterator<Item = Arrival> + Send>;

pub(super) struct Arrival {
    /// The time from the start of the recording.
    pub offset: Duration,
    /// The long-lived session that sends the query, or `None` for a `vfq query` process.
    pub session_index: Option<usize>,
    pub request: QueryRequest,
}

/// Returns a schedule of standard statements, one of ad hoc ones, and that of the workload file.
pub(super) fn build_schedules(dataset: &Dataset, config: &RecorderConfig) -> [Schedule; 3] {
    let ad_hoc_probability = (AD_HOC_QUERIES_PER_SECOND / config.query_rate).min(1.0);
    let (session_count, default_coverage) =
        (config.session_count, QueryOptions::default().min_coverage);
    let convert_query = move |query: ScheduledQuery| Arrival {
        offset: Duration::from_secs_f64(query.at_ms / 1e3),
        session_index: Some(query.analyst % session_count),
        request: QueryRequest {
            sql: query.sql,
            min_coverage: query.min_coverage.unwrap_or(default_coverage),
        },
    };
    [
        generate_schedule(dataset, config, config.seed, ad_hoc_probability),
        generate_schedule(dataset, config, !config.seed, 1.0),
        Box::new(config.workload.clone().into_iter().map(convert_query)),
    ]
}

/// Counts the diagnoses of one chapter after another, in an endless cycle.
pub(super) fn list_dashboard_requests() -> impl Iterator<Item = QueryRequest> {
    let build_request = |(chapter, min_coverage)| {
        let sql = format!(
            "SELECT DATE_TRUNC('month', service_date), COUNT(*) FROM records \
             WHERE diagnosis_code LIKE '{chapter}1%' GROUP BY DATE_TRUNC('month', service_date)"
        );
        QueryRequest { sql, min_coverage }
    };
    let chapters = DASHBOARD_CHAPTERS.into_iter().cycle();
    chapters.zip(COVERAGE_THRESHOLDS.into_iter().cycle()).map(build_request)
}

/// Returns an endless Poisson process.
fn generate_schedule(
    dataset: &Dataset,
    &RecorderConfig { query_rate, session_count, .. }: &RecorderConfig,
    seed: u64,
    ad_hoc_probability: f64,
) -> Schedule {
    let mut statements = StatementGenerator::new(dataset.clone(), seed);
    let (mut rng, mut offset) = (ChaCha8Rng::seed_from_u64(seed), Duration::ZERO);
    Box::new(std::iter::from_fn(move || {
        let delay = Duration::try_from_secs_f64(rng.sample::<f64, _>(Exp1) / query_rate).ok()?;
        offset = offset.checked_add(delay)?;
        let session_index = (!rng.random_bool(COMMAND_LINE_PROBABILITY))
            .then(|| rng.random_range(0..session_count.get()));
        let is_ad_hoc = rng.random_bool(ad_hoc_probability);
        let class = if is_ad_hoc { QueryClass::AdHoc } else { QueryClass::Standard };
        let request = QueryRequest {
            sql: statements.generate_statement(class).sql,
            min_coverage: *COVERAGE_THRESHOLDS.choose(&mut rng)?,
        };
        Some(Arrival { offset, session_index, request })
    }))
}
