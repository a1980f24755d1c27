//! Seeded analyst traffic: Poisson arrivals, Zipf-weighted sessions and a mix of query classes.

mod statements;

use std::fs::File;
use std::io::{BufReader, Write};
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use rand::distr::weighted::WeightedIndex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};

pub use self::statements::{Statement, StatementGenerator};
use crate::data::Dataset;

const AD_HOC_INTERVAL_MS: u64 = 30_000;

/// A class of traffic.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, strum::Display, strum::EnumString, strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum QueryClass {
    /// Counts, sums, trends, cohorts and histograms on at most one code or category.
    Standard,
    /// Counts, sums, trends and cohorts on a recurring list of 10 to 600 codes.
    CodeSet,
    /// Any mix of 2 to 4 attributes, month-aligned, with at most 250 groups.
    Wide,
    /// Tables of up to 2,000 groups, and most-frequent-category tables.
    Heavy,
    /// Tables with a row for each owner, or for each owner and year, and rankings of owners.
    ByOwner,
    /// Counts, sums, trends and cohorts on 1 to 60 owners.
    FewOwners,
    /// Exact-day windows, or 5 to 6 attributes.
    AdHoc,
    /// Distinct patients with a code list: in all, by period, or by age and sex.
    Patients,
    /// Patients with several conditions, or with an outcome after a first dispensing.
    Cohorts,
}

/// One line of a workload file.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct ScheduledQuery {
    /// When to send the query, from the start of the run.
    pub at_ms: f64,
    /// The index of the session that sends it.
    #[serde(default)]
    pub analyst: usize,
    /// The statement.
    pub sql: String,
    /// The coverage threshold, or `None` for the client's default.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_coverage: Option<f64>,
    /// The label under which the query is reported.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub class: Option<String>,
    /// A finer label within `class`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shape: Option<String>,
}

/// Everything that determines a generated workload.
#[derive(Debug, Clone)]
pub struct WorkloadConfig {
    /// The seed of the arrivals, the statements and the code lists.
    pub seed: u64,
    /// Runs with one seed and different indexes share only the code lists.
    pub run_index: u32,
    /// The consecutive parts of the schedule.
    pub phases: Vec<Phase>,
    /// The number of sessions, at least 1.
    pub analyst_count: usize,
    /// The number of owners that statements can name, at least 1.
    pub owner_count: u32,
    /// The classes to draw from, in their usual proportions.
    pub classes: Vec<QueryClass>,
}

/// A period with one arrival rate.
#[derive(Debug, Clone, Copy)]
pub struct Phase {
    /// The mean arrival rate over all sessions.
    pub queries_per_second: f64,
    /// The length of the period.
    pub duration: Duration,
}

impl QueryClass {
    /// The default mix: every class that needs no patient keys.
    pub const ALL: &[Self] =
        <Self as strum::VariantArray>::VARIANTS.split_last_chunk::<2>().unwrap().0;

    /// Returns the weight of the class among arrivals. Ad hoc queries arrive on a fixed interval instead.
    fn traffic_weight(self) -> u32 {
        match self {
            Self::Standard => 78,
            Self::CodeSet => 12,
            Self::Wide => 7,
            Self::Heavy | Self::ByOwner | Self::FewOwners => 1,
            Self::AdHoc => 0,
            // Together with the default mix, these are 60% of the traffic.
            Self::Patients => 100,
            Self::Cohorts => 50,
        }
    }
}

/// Generates the schedule that `config` describes, in order of time.
pub fn generate_workload(dataset: &Dataset, config: &WorkloadConfig) -> Vec<ScheduledQuery> {
    let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
    rng.set_stream(u64::MAX - 2 * u64::from(config.run_index));
    let mut statements = StatementGenerator::new(dataset.clone(), config.seed);
    statements.owner_count = config.owner_count;
    statements.select_stream(rng.get_stream() - 1);
    let (mut queries, mut start_ms) = (Vec::new(), 0);
    for phase in &config.phases {
        let period_ms = start_ms..start_ms + phase.duration.as_millis() as u64;
        start_ms = period_ms.end;
        let shares = compute_session_shares(phase.queries_per_second, config.analyst_count);
        let analysts = WeightedIndex::new(shares).expect("analyst_count > 0");
        for (at_ms, class) in
            sample_arrivals(period_ms, phase.queries_per_second, &config.classes, &mut rng)
        {
            let Statement { sql, shape } = statements.generate_statement(class);
            queries.push(ScheduledQuery {
                at_ms: at_ms as f64,
                analyst: rng.sample(&analysts),
                sql,
                min_coverage: None,
                class: Some(class.to_string()),
                shape: Some(shape.to_owned()),
            });
        }
    }
    queries
}

/// Reads a JSON Lines workload and sorts it by time.
pub fn read_workload(path: &Path) -> anyhow::Result<Vec<ScheduledQuery>> {
    let read_queries = || -> anyhow::Result<Vec<ScheduledQuery>> {
        let lines = serde_json::Deserializer::from_reader(BufReader::new(File::open(path)?));
        let mut queries: Vec<ScheduledQuery> = lines.into_iter().collect::<Result<_, _>>()?;
        if let Some(query) = queries.iter().find(|query| !(0.0..1e12).contains(&query.at_ms)) {
            anyhow::bail!("at_ms {} is not in 0..1e12", query.at_ms);
        }
        queries.sort_by(|left, right| left.at_ms.total_cmp(&right.at_ms));
        Ok(queries)
    };
    read_queries().with_context(|| format!("workload {}", path.display()))
}

/// Writes `queries` as JSON Lines.
pub fn write_workload(queries: &[ScheduledQuery], mut output: impl Write) -> std::io::Result<()> {
    for query in queries {
        serde_json::to_writer(&mut output, query)?;
        writeln!(output)?;
    }
    output.flush()
}

/// Returns the time and class of each arrival in `period_ms`, in order of time.
fn sample_arrivals(
    period_ms: Range<u64>,
    queries_per_second: f64,
    classes: &[QueryClass],
    rng: &mut ChaCha8Rng,
) -> Vec<(u64, QueryClass)> {
    let (mut arrivals, mut at_ms) = (Vec::new(), period_ms.start as f64);
    while let Ok(&class) = classes.choose_weighted(rng, |class| class.traffic_weight()) {
        at_ms += rng.sample::<f64, _>(Exp1) * 1_000.0 / queries_per_second;
        if !(0.0..period_ms.end as f64).contains(&at_ms) {
            break;
        }
        arrivals.push((at_ms as u64, class));
    }
    if classes.contains(&QueryClass::AdHoc) {
        let times = (AD_HOC_INTERVAL_MS / 2..period_ms.end).step_by(AD_HOC_INTERVAL_MS as usize);
        let times = times.filter(|at_ms| period_ms.contains(at_ms));
        arrivals.extend(times.map(|at_ms| (at_ms, QueryClass::AdHoc)));
    }
    arrivals.sort_by_key(|&(at_ms, _)| at_ms);
    arrivals
}

/// Returns each session's share of the arrivals: Zipf weights, with the excess above one query a
/// second passed on to later sessions. Above that rate for every session, shares are equal.
fn compute_session_shares(queries_per_second: f64, analyst_count: usize) -> Vec<f64> {
    let max_share = 1.0 / queries_per_second.clamp(1.0, analyst_count as f64);
    let weights = (1..=analyst_count).map(|rank| 1.0 / rank as f64);
    let (mut remaining_weight, mut remaining_share) = (weights.clone().sum::<f64>(), 1.0);
    let take_share = |weight: f64| {
        let share = max_share.min(remaining_share * weight / remaining_weight);
        remaining_weight -= weight;
        remaining_share -= share;
        share
    };
    weights.map(take_share).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::data::DatasetConfig;

    fn generate_peak_load(seed: u64) -> Vec<ScheduledQuery> {
        generate_minutes(seed, 0, &[300.0, 300.0])
    }

    fn generate_minutes(seed: u64, run_index: u32, rates: &[f64]) -> Vec<ScheduledQuery> {
        let duration = Duration::from_secs(60);
        let config = WorkloadConfig {
            seed,
            run_index,
            phases: rates
                .iter()
                .map(|&rate| Phase { queries_per_second: rate, duration })
                .collect(),
            analyst_count: 800,
            owner_count: 4_000,
            classes: QueryClass::ALL.to_vec(),
        };
        generate_workload(&Dataset::new(DatasetConfig::default()).unwrap(), &config)
    }

    #[test]
    fn peak_load_has_the_specified_rates_and_mix() {
        let queries = generate_peak_load(1);
        let expected_counts = [
            ("standard", 28_080),
            ("code_set", 4_320),
            ("wide", 2_520),
            ("heavy", 360),
            ("by_owner", 360),
            ("few_owners", 360),
            ("ad_hoc", 4),
        ];
        for (class, expected) in expected_counts {
            let count =
                queries.iter().filter(|query| query.class.as_deref() == Some(class)).count();
            assert!(count.abs_diff(expected) <= expected / 8, "{class}: {count}");
        }
        let busiest: Vec<_> = queries.iter().filter(|query| query.analyst == 0).collect();
        assert!((90..150).contains(&busiest.len()), "{}", busiest.len());
        let distinct: BTreeSet<_> = busiest.iter().map(|query| &query.sql).collect();
        assert!(distinct.len() * 10 >= busiest.len() * 8);
    }

    #[test]
    fn each_phase_has_its_own_rate() {
        let queries = generate_minutes(1, 0, &[10.0, 90.0, 30.0]);
        assert!(queries.is_sorted_by_key(|query| query.at_ms));
        for (minute, expected) in [600, 5_400, 1_800].into_iter().enumerate() {
            let count =
                queries.iter().filter(|query| query.at_ms as usize / 60_000 == minute).count();
            assert!(count.abs_diff(expected) <= expected / 8, "minute {minute}: {count}");
        }
    }

    #[test]
    fn runs_with_one_seed_share_code_lists_but_not_statements() {
        let [first, second] = [0, 1].map(|run_index| generate_minutes(1, run_index, &[300.0]));
        let lists = first
            .iter()
            .chain(&second)
            .filter_map(|query| query.sql.split_once("_code IN (")?.1.split(')').next());
        assert!((90..=100).contains(&lists.collect::<BTreeSet<_>>().len()));
        assert!(
            first.iter().zip(&second).filter(|(left, right)| left.sql == right.sql).count() < 50
        );
    }

    #[test]
    fn workload_is_seeded_and_survives_a_file() {
        let file = tempfile::NamedTempFile::new().unwrap();
        write_workload(&generate_peak_load(1), std::io::BufWriter::new(&file)).unwrap();
        let queries = read_workload(file.path()).unwrap();
        assert!(queries == generate_peak_load(1));
        assert!(queries != generate_peak_load(2));
    }
}
