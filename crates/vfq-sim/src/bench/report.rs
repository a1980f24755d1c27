//! Summarizes the samples of a run.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::record::{AnswerCosts, Outcome, RunRecord, Sample};

const TIMELINE_INTERVAL_SECONDS: u64 = 60;

/// The result of a run.
#[derive(Debug, Clone, Serialize)]
pub struct Report {
    /// The rate at which queries were sent.
    pub queries_per_second: f64,
    /// All queries.
    pub total: Summary,
    /// The queries with each `class` label.
    pub classes: BTreeMap<String, Summary>,
    /// The queries with each `class/shape` label.
    pub shapes: BTreeMap<String, Summary>,
    /// For each minute, by its first second in the schedule, the p99 latency of each class.
    pub timeline_p99_ms: BTreeMap<u64, BTreeMap<String, f64>>,
    /// The number of failures with each message, with digits replaced by `#`.
    pub errors: BTreeMap<String, usize>,
    /// The number of answers that were kept for comparison with a row scan.
    pub checked_answers: usize,
}

/// The statistics of a set of queries. Means are over verified answers.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Summary {
    /// The number of queries.
    pub sent: usize,
    /// The number of verified answers.
    pub verified: usize,
    /// The number of refusals for coverage.
    pub refused: usize,
    /// The number of timeouts and other errors.
    pub failed: usize,
    /// The number of answers that waited for a new view.
    pub on_demand: usize,
    /// The median latency. A query without an answer counts as at least the query timeout.
    pub p50_ms: f64,
    /// The 95th percentile of latency.
    pub p95_ms: f64,
    /// The 99th percentile of latency.
    pub p99_ms: f64,
    /// The size of an answer's proofs.
    pub bytes_mean: f64,
    /// The run's state sync bytes divided by its number of queries.
    pub sync_bytes_mean: f64,
    /// The thread CPU time to verify an answer's proofs.
    pub verify_cpu_ms_mean: f64,
    /// The run's state sync CPU time divided by its number of queries.
    pub sync_cpu_ms_mean: f64,
    /// The fraction of selected owners that an answer includes.
    pub coverage_mean: f64,
}

impl Report {
    /// Summarizes `record`.
    pub fn new(record: &RunRecord) -> Self {
        let summarize_by =
            |samples: &[&Sample], get_label: fn(&Sample) -> Option<String>| -> BTreeMap<_, _> {
                group_samples(samples, get_label)
                    .map(|(label, group)| (label, Summary::new(&group, record)))
                    .collect()
            };
        let samples: Vec<_> = record.samples.iter().collect();
        let get_interval = |sample: &Sample| {
            Some(
                sample.at_ms as u64 / 1_000 / TIMELINE_INTERVAL_SECONDS * TIMELINE_INTERVAL_SECONDS,
            )
        };
        let timeline = group_samples(&samples, get_interval).map(|(second, group)| {
            let classes = summarize_by(&group, |sample| sample.class.clone());
            (second, classes.into_iter().map(|(class, summary)| (class, summary.p99_ms)).collect())
        });
        let errors = group_samples(&samples, |sample| match &sample.outcome {
            Outcome::Failed(message) => {
                Some(message.replace(|character: char| character.is_ascii_digit(), "#"))
            }
            _ => None,
        });
        Self {
            queries_per_second: compute_ratio(samples.len() as f64, record.seconds),
            total: Summary::new(&samples, record),
            classes: summarize_by(&samples, |sample| sample.class.clone()),
            shapes: summarize_by(&samples, |sample| {
                Some(format!("{}/{}", sample.class.as_ref()?, sample.shape.as_ref()?))
            }),
            timeline_p99_ms: timeline.collect(),
            errors: errors.map(|(message, group)| (message, group.len())).collect(),
            checked_answers: record.answers.len(),
        }
    }

    /// Returns whether every query was answered, with a p99 latency of at most `max_p99_ms` in the
    /// standard class, or in total if there is none.
    pub fn is_sustained(&self, max_p99_ms: f64) -> bool {
        self.total.verified == self.total.sent
            && self.classes.get("standard").unwrap_or(&self.total).p99_ms <= max_p99_ms
    }
}

impl Summary {
    fn new(samples: &[&Sample], record: &RunRecord) -> Self {
        let mut latencies: Vec<_> = samples.iter().map(|sample| sample.latency_ms).collect();
        latencies.sort_by(f64::total_cmp);
        let find_percentile = |percent: usize| {
            let rank = (latencies.len() * percent).div_ceil(100);
            round_figure(latencies[..rank].last().copied().unwrap_or(0.0))
        };
        let answers: Vec<_> = samples
            .iter()
            .filter_map(|sample| match &sample.outcome {
                Outcome::Verified(costs) => Some(costs),
                _ => None,
            })
            .collect();
        let compute_mean = |get_value: fn(&AnswerCosts) -> f64| {
            compute_ratio(answers.iter().copied().map(get_value).sum(), answers.len() as f64)
        };
        let refused =
            samples.iter().filter(|sample| matches!(sample.outcome, Outcome::Refused)).count();
        Self {
            sent: samples.len(),
            verified: answers.len(),
            refused,
            failed: samples.len() - answers.len() - refused,
            on_demand: answers.iter().filter(|costs| costs.waited_for_view).count(),
            p50_ms: find_percentile(50),
            p95_ms: find_percentile(95),
            p99_ms: find_percentile(99),
            bytes_mean: compute_mean(|costs| costs.proof_bytes as f64).round(),
            sync_bytes_mean: compute_ratio(record.sync_bytes as f64, record.samples.len() as f64)
                .round(),
            verify_cpu_ms_mean: compute_mean(|costs| costs.verify_cpu_ms),
            sync_cpu_ms_mean: compute_ratio(record.sync_cpu_ms, record.samples.len() as f64),
            coverage_mean: compute_mean(|costs| costs.owner_coverage),
        }
    }
}

/// A table with a row for each class, each shape and the total.
impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let headings = [
            "sent",
            "verified",
            "refused",
            "failed",
            "new view",
            "p50 ms",
            "p95 ms",
            "p99 ms",
            "proof MB",
            "verify ms",
            "coverage",
        ];
        writeln!(
            formatter,
            "{:20}{}",
            "class",
            headings.map(|heading| format!("{heading:>10}")).concat()
        )?;
        let labeled: BTreeMap<_, _> = self
            .classes
            .iter()
            .chain(&self.shapes)
            .map(|(label, summary)| (label.as_str(), summary))
            .collect();
        for (label, summary) in labeled.into_iter().chain([("total", &self.total)]) {
            let counts = [
                summary.sent,
                summary.verified,
                summary.refused,
                summary.failed,
                summary.on_demand,
            ];
            writeln!(
                formatter,
                "{:20}{}{}{:10.2}{:10.2}{:10.4}",
                label.escape_debug().to_string(),
                counts.map(|count| format!("{count:10}")).concat(),
                [summary.p50_ms, summary.p95_ms, summary.p99_ms]
                    .map(|latency| format!("{latency:10.1}"))
                    .concat(),
                summary.bytes_mean / 1e6,
                summary.verify_cpu_ms_mean,
                summary.coverage_mean,
            )?;
        }
        for (message, count) in &self.errors {
            writeln!(formatter, "{count} failed: {message}")?;
        }
        write!(
            formatter,
            "{:.1} queries/s. State sync per query: {:.3} MB, {:.2} ms. {} answers matched a row scan.",
            self.queries_per_second,
            self.total.sync_bytes_mean / 1e6,
            self.total.sync_cpu_ms_mean,
            self.checked_answers,
        )
    }
}

fn group_samples<'a, K: Ord>(
    samples: &[&'a Sample],
    get_key: impl Fn(&Sample) -> Option<K>,
) -> impl Iterator<Item = (K, Vec<&'a Sample>)> {
    let mut groups = BTreeMap::<K, Vec<_>>::new();
    for &sample in samples {
        if let Some(key) = get_key(sample) {
            groups.entry(key).or_default().push(sample);
        }
    }
    groups.into_iter()
}

fn compute_ratio(numerator: f64, denominator: f64) -> f64 {
    if denominator > 0.0 { round_figure(numerator / denominator) } else { 0.0 }
}

fn round_figure(value: f64) -> f64 {
    (value * 1e5).round() / 1e5
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_count_in_percentiles_but_not_in_means() {
        let build_sample = |index: u32| Sample {
            at_ms: 0.0,
            class: Some("standard".into()),
            shape: None,
            latency_ms: index.into(),
            outcome: match index {
                99 => Outcome::Refused,
                100 => Outcome::Failed("timeout after 30 s".into()),
                _ => Outcome::Verified(AnswerCosts { proof_bytes: 500, ..Default::default() }),
            },
        };
        let samples = (1..=100).map(build_sample).collect();
        let report = Report::new(&RunRecord { samples, sync_bytes: 700, ..Default::default() });
        let total = &report.total;
        assert_eq!([total.sent, total.verified, total.refused, total.failed], [100, 98, 1, 1]);
        assert_eq!(
            [total.p50_ms, total.p99_ms, total.bytes_mean, total.sync_bytes_mean],
            [50.0, 99.0, 500.0, 7.0]
        );
        assert_eq!(report.classes["standard"], *total);
        assert_eq!(report.errors["timeout after ## s"], 1);
        assert!(!report.is_sustained(1_000.0));
    }
}
