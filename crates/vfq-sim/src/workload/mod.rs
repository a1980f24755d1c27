//! Seeded analyst traffic: Poisson arrivals, Zipf-weighted sessions and a mix of query classes.

mod statements;

use std::fs::File;
use std::io::{BufReader, Write};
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
    /// Exact-day windows, or 5 to 6 attributes.
    AdHoc,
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
    /// The mean arrival rate over all sessions.
    pub queries_per_second: f64,
    /// The length of the schedule.
    pub duration: Duration,
    /// The number of sessions, at least 1.
    pub analyst_count: usize,
    /// The classes to draw from, in their usual proportions.
    pub classes: Vec<QueryClass>,
}

impl QueryClass {
    /// Every class.
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    /// Returns the percentage of arrivals. Ad hoc queries arrive on a fixed interval instead.
    fn traffic_percent(self) -> u32 {
        match self {
            Self::Standard => 80,
            Self::CodeSet => 12,
            Self::Wide => 7,
            Self::Heavy => 1,
            Self::AdHoc => 0,
        }
    }
}

/// Generates the schedule that `config` describes, in order of time.
pub fn generate_workload(dataset: &Dataset, config: &WorkloadConfig) -> Vec<ScheduledQuery> {
    let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
    rng.set_stream(u64::MAX);
    let duration_ms = config.duration.as_millis() as u64;
    let mut arrivals = Vec::new();
    let mut at_ms = 0.0;
    while let Ok(&class) = config.classes.choose_weighted(&mut rng, |class| class.traffic_percent())
    {
        at_ms += rng.sample::<f64, _>(Exp1) * 1_000.0 / config.queries_per_second;
        if !(0.0..duration_ms as f64).contains(&at_ms) {
            break;
        }
        arrivals.push((at_ms as u64, class));
    }
    if config.classes.contains(&QueryClass::AdHoc) {
        let times = (AD_HOC_INTERVAL_MS / 2..duration_ms).step_by(AD_HOC_INTERVAL_MS as usize);
        arrivals.extend(times.map(|at_ms| (at_ms, QueryClass::AdHoc)));
    }
    arrivals.sort_by_key(|&(at_ms, _)| at_ms);

    let analysts = WeightedIndex::new(compute_session_shares(config)).expect("analyst_count > 0");
    let mut statements = StatementGenerator::new(dataset.clone(), config.seed);
    let schedule_query = |(at_ms, class): (u64, QueryClass)| {
        let Statement { sql, shape } = statements.generate_statement(class);
        ScheduledQuery {
            at_ms: at_ms as f64,
            analyst: rng.sample(&analysts),
            sql,
            min_coverage: None,
            class: Some(class.to_string()),
            shape: Some(shape.to_owned()),
        }
    };
    arrivals.into_iter().map(schedule_query).collect()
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

/// Returns each session's share of the arrivals: Zipf weights, with the excess above one query a
/// second passed on to later sessions. Above that rate for every session, shares are equal.
fn compute_session_shares(config: &WorkloadConfig) -> Vec<f64> {
    let max_share = 1.0 / config.queries_per_second.clamp(1.0, config.analyst_count as f64);
    let weights = (1..=config.analyst_count).map(|rank| 1.0 / rank as f64);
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
        let config = WorkloadConfig {
            seed,
            queries_per_second: 300.0,
            duration: Duration::from_secs(120),
            analyst_count: 800,
            classes: QueryClass::ALL.to_vec(),
        };
        generate_workload(&Dataset::new(DatasetConfig::default()).unwrap(), &config)
    }

    #[test]
    fn peak_load_has_the_specified_rates_and_mix() {
        let queries = generate_peak_load(1);
        let expected_counts = [
            ("standard", 28_800),
            ("code_set", 4_320),
            ("wide", 2_520),
            ("heavy", 360),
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
    fn workload_is_seeded_and_survives_a_file() {
        let file = tempfile::NamedTempFile::new().unwrap();
        write_workload(&generate_peak_load(1), std::io::BufWriter::new(&file)).unwrap();
        let queries = read_workload(file.path()).unwrap();
        assert!(queries == generate_peak_load(1));
        assert!(queries != generate_peak_load(2));
    }
}
