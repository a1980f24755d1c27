//! `vfq bench`.

use std::collections::BTreeSet;
use std::io::{self, BufWriter};
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::anyhow;
use vfq_client::{DEFAULT_MAX_UNPROVED_SHARE, QueryOptions};
use vfq_sim::bench::{Bench, BenchOptions, RECORD_FORMAT, RateSearch, Report, RunRecord};
use vfq_sim::cluster::ClusterDirectory;
use vfq_sim::workload::{
    Phase, QueryClass, ScheduledQuery, WorkloadConfig, generate_workload, read_workload,
    write_workload,
};

use super::cluster::DirectoryArgument;
use crate::exit::{CommandResult, Failure, FailureKind};
use crate::output::{ReportFormat, print_diagnostic};
use crate::process::block_on;

#[derive(clap::Args)]
pub struct BenchCommand {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// Send the queries in this JSON Lines file instead of generated ones
    #[arg(long, value_name = "FILE")]
    workload: Option<PathBuf>,
    /// Generated queries per second. Several rates, separated by commas, run one after another
    #[arg(long, value_name = "QPS", value_delimiter = ',', default_value = "300", value_parser = parse_rate)]
    rate: Vec<f64>,
    /// The measured duration of each rate
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    seconds: u64,
    /// Seconds of load to send before measuring
    #[arg(long, value_name = "SECONDS", default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=86_400))]
    warm_up: u64,
    /// The classes to generate. Two more count people: patients and cohorts
    #[arg(long, value_delimiter = ',', default_values_t = QueryClass::ALL.to_vec())]
    classes: Vec<QueryClass>,
    /// The seed of the generated workload
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Runs with one seed and different indexes have the same code sets and other statements
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    run: u32,
    /// The length of each interval of the report's timeline
    #[arg(long, value_name = "SECONDS", default_value = "60")]
    interval: NonZeroU64,
    #[command(flatten)]
    _view_flags: super::removed::ViewFlags,
    /// Has no effect: sessions share no limit
    #[arg(long, hide = true)]
    no_concurrency_limit: bool,
    /// As for `vfq query`
    #[arg(long, value_name = "FRACTION", default_value_t = DEFAULT_MAX_UNPROVED_SHARE)]
    max_unproved_share: f64,
    /// The number of answers of each class to compare with a scan of the rows
    #[arg(long, value_name = "COUNT", default_value_t = 2)]
    checks: usize,
    /// Repeat the run, starting at --rate, and report the highest rate that is sustained
    #[arg(long, conflicts_with_all = ["workload", "record"])]
    find_max_rate: bool,
    /// A rate is sustained if every query is answered and the standard p99 is at most this
    #[arg(long, value_name = "MS", default_value_t = 750.0)]
    max_p99_ms: f64,
    /// Print the generated workload instead of running it
    #[arg(long, conflicts_with = "workload")]
    print_workload: bool,
    /// Print each query's times and costs as JSON Lines instead of a report
    #[arg(long, conflicts_with_all = ["format", "record"])]
    print_samples: bool,
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    format: ReportFormat,
    #[command(flatten)]
    generators: GeneratorArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Generators on separate machines")]
struct GeneratorArguments {
    /// The number of generators that share the workload
    #[arg(long, value_name = "COUNT", default_value_t = NonZeroUsize::MIN)]
    shards: NonZeroUsize,
    /// This generator's index, from 0
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    shard: usize,
    /// When all generators start, in seconds since 1970
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
    /// Write the raw measurements to this file instead of a report
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Report on these recorded files instead of sending queries
    #[arg(long, value_name = "FILE", num_args = 1..)]
    merge: Vec<PathBuf>,
}

impl BenchCommand {
    pub fn run(self) -> CommandResult {
        let cluster = self.directory.open()?;
        if self.print_workload {
            return Ok(write_workload(
                &self.generate_queries(&cluster, &self.rate, self.run),
                BufWriter::new(io::stdout()),
            )?);
        }
        let mut record = RunRecord::default();
        for path in &self.generators.merge {
            record.merge(RECORD_FORMAT.read(path).map_err(Failure::usage)?);
        }
        if self.generators.merge.is_empty() {
            record = block_on(self.measure_cluster(&cluster))?;
        }
        if let Some(path) = &self.generators.record {
            return Ok(RECORD_FORMAT.write(path, &record)?);
        }
        record.check_answers(|owner| cluster.regenerate_owner_rows(owner)).map_err(|error| {
            Failure::new(FailureKind::Verification, error.context("the run is void"))
        })?;
        if self.print_samples {
            return Ok(record.write_samples(BufWriter::new(io::stdout()))?);
        }
        let report = Report::new(&record, self.interval);
        Ok(self.format.print_report(&report, &report)?)
    }

    async fn measure_cluster(&self, cluster: &ClusterDirectory) -> CommandResult<RunRecord> {
        let GeneratorArguments { shards, shard, start_at, .. } = self.generators;
        if shard >= shards.get() {
            return Err(Failure::usage(anyhow!("--shard {shard} is not below --shards {shards}")));
        }
        let scheduled =
            self.workload.as_deref().map(read_workload).transpose().map_err(Failure::usage)?;
        let mut analysts: BTreeSet<_> = match &scheduled {
            Some(queries) => queries.iter().map(|query| query.analyst).collect(),
            None => (0..cluster.settings().analyst_count).collect(),
        };
        analysts.retain(|&analyst| analyst % shards == shard);
        let options = BenchOptions {
            warm_up: Duration::from_secs(self.warm_up),
            checks_per_class: self.checks,
            start_at,
            query: QueryOptions {
                max_unproved_share: self.max_unproved_share,
                ..Default::default()
            },
        };
        let bench = Bench::connect(cluster, analysts, options).await?;
        if self.find_max_rate {
            return self.search_rates(&bench, cluster).await;
        }
        Ok(bench
            .run_workload(
                scheduled.unwrap_or_else(|| self.generate_queries(cluster, &self.rate, self.run)),
            )
            .await?)
    }

    async fn search_rates(
        &self,
        bench: &Bench,
        cluster: &ClusterDirectory,
    ) -> CommandResult<RunRecord> {
        let (mut search, mut next_rate, mut best_record) =
            (RateSearch::default(), Some(self.rate[0]), None);
        let mut run_index = self.run;
        while let Some(rate) = next_rate {
            let record =
                bench.run_workload(self.generate_queries(cluster, &[rate], run_index)).await?;
            run_index = run_index.wrapping_add(1);
            let report = Report::new(&record, self.interval);
            let (total, is_sustained) = (&report.total, report.is_sustained(self.max_p99_ms));
            let status_text = if is_sustained { "sustained" } else { "not sustained" };
            print_diagnostic(format!(
                "{rate:.0} queries/s {status_text}: {} of {} verified, p99 {:.0} ms",
                total.verified, total.sent, total.p99_ms
            ));
            best_record = is_sustained.then_some(record).or(best_record);
            next_rate = search.record_run(rate, is_sustained);
        }
        best_record
            .ok_or_else(|| Failure::new(FailureKind::Unavailable, anyhow!("no rate was sustained")))
    }

    fn generate_queries(
        &self,
        cluster: &ClusterDirectory,
        rates: &[f64],
        run_index: u32,
    ) -> Vec<ScheduledQuery> {
        let measured = rates.iter().map(|&rate| (rate, self.seconds));
        let phases =
            [(rates[0], self.warm_up)].into_iter().chain(measured).map(|(rate, seconds)| Phase {
                queries_per_second: rate,
                duration: Duration::from_secs(seconds),
            });
        let config = WorkloadConfig {
            seed: self.seed,
            run_index,
            phases: phases.collect(),
            analyst_count: cluster.settings().analyst_count.max(1),
            owner_count: cluster.settings().owner_count.max(1),
            classes: self.classes.clone(),
        };
        generate_workload(cluster.dataset(), &config)
    }
}

fn parse_rate(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|rate| (0.001..=100_000.0).contains(rate))
        .ok_or("expected a number from 0.001 to 100000")
}
