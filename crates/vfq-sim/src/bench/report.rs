//! Summarizes the samples of a run.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use serde::Serialize;

use super::record::{AnswerCosts, Outcome, RunRecord, Sample};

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
    /// The queries that were scheduled in each interval, in order of time.
    pub timeline: Vec<Interval>,
    /// The number of failures with each message, with digits replaced by `#`.
    pub errors: BTreeMap<String, usize>,
    /// The number of answers that were kept for comparison with a row scan.
    pub checked_answers: usize,
}

/// One part of a run.
#[derive(Debug, Clone, Serialize)]
pub struct Interval {
    /// The start, from the end of the warm-up.
    pub first_second: u64,
    /// The rate at which queries were sent.
    pub queries_per_second: f64,
    /// All queries.
    pub total: Summary,
    /// The queries with each `class` label.
    pub classes: BTreeMap<String, Summary>,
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
    /// The part of `failed` that was refused for overload.
    pub overloaded: usize,
    /// The goodput: `verified` divided by the time in which the queries were sent.
    pub verified_per_second: f64,
    /// The number of answers that needed a row proof.
    pub with_row_proofs: usize,
    /// `with_row_proofs` divided by `verified`.
    pub row_proof_share: f64,
    /// The number of row proofs that an answer needed.
    pub row_proofs_mean: f64,
    /// The median latency. A query without an answer counts as at least the query timeout.
    pub p50_ms: f64,
    /// The 95th percentile of latency.
    pub p95_ms: f64,
    /// The 99th percentile of latency.
    pub p99_ms: f64,
    /// The median latency of the verified answers alone.
    pub verified_p50_ms: f64,
    /// Their 99th percentile.
    pub verified_p99_ms: f64,
    /// The median time that a refusal for overload took to return.
    pub overloaded_p50_ms: f64,
    /// Its 99th percentile.
    pub overloaded_p99_ms: f64,
    /// The 99th percentile of the time that a refused or failed query took to return.
    pub error_p99_ms: f64,
    /// The size of the proofs that an answer received.
    pub bytes_mean: f64,
    /// The run's state sync bytes divided by its number of queries.
    pub sync_bytes_mean: f64,
    /// The thread CPU time to verify an answer's proofs.
    pub verify_cpu_ms_mean: f64,
    /// The run's state sync CPU time divided by its number of queries.
    pub sync_cpu_ms_mean: f64,
    /// The fraction of selected owners that an answer includes.
    pub coverage_mean: f64,
    /// The fraction that it excludes although the simulator had not taken them down.
    pub healthy_excluded_mean: f64,
}

impl Report {
    /// Summarizes `record`, with a timeline in steps of `interval_seconds`.
    pub fn new(record: &RunRecord, interval_seconds: NonZeroU64) -> Self {
        let summarize_by =
            |samples: &[&Sample], seconds, get_label: fn(&Sample) -> Option<String>| {
                group_samples(samples, get_label)
                    .map(|(label, group)| (label, Summary::new(&group, seconds, record)))
                    .collect::<BTreeMap<_, _>>()
            };
        let samples: Vec<_> = record.samples.iter().collect();
        let get_interval = |sample: &Sample| Some(sample.at_ms as u64 / 1_000 / interval_seconds);
        let timeline = group_samples(&samples, get_interval).map(|(index, group)| {
            let first_second = index * interval_seconds.get();
            let seconds = (record.seconds - first_second as f64).min(interval_seconds.get() as f64);
            Interval {
                first_second,
                queries_per_second: compute_ratio(group.len() as f64, seconds),
                total: Summary::new(&group, seconds, record),
                classes: summarize_by(&group, seconds, |sample| sample.class.clone()),
            }
        });
        let errors = group_samples(&samples, |sample| match &sample.outcome {
            Outcome::Failed(message) | Outcome::Overloaded(message) => {
                Some(message.replace(|character: char| character.is_ascii_digit(), "#"))
            }
            _ => None,
        });
        Self {
            queries_per_second: compute_ratio(samples.len() as f64, record.seconds),
            total: Summary::new(&samples, record.seconds, record),
            classes: summarize_by(&samples, record.seconds, |sample| sample.class.clone()),
            shapes: summarize_by(&samples, record.seconds, |sample| {
                Some(format!("{}/{}", sample.class.as_ref()?, sample.shape.as_ref()?))
            }),
            timeline: timeline.collect(),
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
    fn new(samples: &[&Sample], seconds: f64, record: &RunRecord) -> Self {
        let [p50_ms, p95_ms, p99_ms] =
            find_percentiles(samples.iter().map(|sample| sample.latency_ms), [50, 95, 99]);
        let list_response_times = |is_included: fn(&Outcome) -> bool| {
            let included = samples.iter().filter(move |sample| is_included(&sample.outcome));
            included.map(|sample| sample.response_ms)
        };
        let verified_ms = list_response_times(|outcome| matches!(outcome, Outcome::Verified(_)));
        let error_ms = list_response_times(|outcome| !matches!(outcome, Outcome::Verified(_)));
        let overload_ms = list_response_times(|outcome| matches!(outcome, Outcome::Overloaded(_)));
        let [verified_p50_ms, verified_p99_ms] = find_percentiles(verified_ms, [50, 99]);
        let [error_p99_ms] = find_percentiles(error_ms, [99]);
        let [overloaded_p50_ms, overloaded_p99_ms] =
            find_percentiles(overload_ms.clone(), [50, 99]);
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
            overloaded: overload_ms.count(),
            verified_per_second: compute_ratio(answers.len() as f64, seconds),
            with_row_proofs: answers.iter().filter(|costs| costs.row_proof_count > 0).count(),
            row_proof_share: compute_mean(|costs| f64::from(costs.row_proof_count > 0)),
            row_proofs_mean: compute_mean(|costs| costs.row_proof_count as f64),
            p50_ms,
            p95_ms,
            p99_ms,
            verified_p50_ms,
            verified_p99_ms,
            overloaded_p50_ms,
            overloaded_p99_ms,
            error_p99_ms,
            bytes_mean: compute_mean(|costs| costs.proof_bytes as f64).round(),
            sync_bytes_mean: compute_ratio(record.sync_bytes as f64, record.samples.len() as f64)
                .round(),
            verify_cpu_ms_mean: compute_mean(|costs| costs.verify_cpu_ms),
            sync_cpu_ms_mean: compute_ratio(record.sync_cpu_ms, record.samples.len() as f64),
            coverage_mean: compute_mean(|costs| costs.owner_coverage),
            healthy_excluded_mean: compute_mean(|costs| costs.healthy_excluded),
        }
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

/// Returns the nearest-rank percentiles of `values`, or 0 if there are none.
fn find_percentiles<const N: usize>(
    values: impl Iterator<Item = f64>,
    percents: [usize; N],
) -> [f64; N] {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    percents.map(|percent| {
        let rank = (values.len() * percent).div_ceil(100);
        round_figure(values[..rank].last().copied().unwrap_or(0.0))
    })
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
            response_ms: (if index <= 96 { index } else { 200 - index }).into(),
            outcome: match index {
                97 | 98 => Outcome::Overloaded("overloaded".into()),
                99 => Outcome::Refused,
                100 => Outcome::Failed("timeout after 30 s".into()),
                _ => Outcome::Verified(AnswerCosts { proof_bytes: 500, ..Default::default() }),
            },
        };
        let samples = (1..=100).map(build_sample).collect();
        let report = Report::new(
            &RunRecord { samples, seconds: 1.0, sync_bytes: 700, ..Default::default() },
            NonZeroU64::MIN,
        );
        let total = &report.total;
        assert_eq!([total.sent, total.verified, total.refused, total.failed], [100, 96, 1, 3]);
        assert_eq!((total.overloaded, total.verified_per_second), (2, 96.0));
        assert_eq!([total.verified_p50_ms, total.verified_p99_ms], [48.0, 96.0]);
        assert_eq!([total.overloaded_p50_ms, total.overloaded_p99_ms], [102.0, 103.0]);
        assert_eq!(
            [total.p50_ms, total.p99_ms, total.bytes_mean, total.sync_bytes_mean],
            [50.0, 99.0, 500.0, 7.0]
        );
        assert_eq!(total.error_p99_ms, 103.0);
        assert_eq!([&report.classes["standard"], &report.timeline[0].total], [total; 2]);
        assert_eq!(report.errors["timeout after ## s"], 1);
        assert!(!report.is_sustained(1_000.0));
    }
}
