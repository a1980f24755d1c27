//! `vfq chaos`: injects faults under load, and checks the recorded history against the promises.

use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use tempfile::TempDir;
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;
use vfq_sim::chaos::history::{Event, FaultRecord, History, Impact};
use vfq_sim::chaos::{
    ChaosConfig, DEFAULT_MAX_SCANNED_ROW_COUNT, Fault, Recorder, RecorderConfig, Report,
    check_history, inject_behavior, run_chaos,
};
use vfq_sim::workload::read_workload;

use super::cluster::DirectoryArgument;
use crate::exit::{CommandResult, Failure, FailureKind};
use crate::output::{ReportFormat, print_diagnostic};
use crate::process::{block_on, wait_for_shutdown_signal};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct ChaosCommand {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    run: RunArguments,
}

#[derive(clap::Subcommand)]
enum Step {
    /// List the faults
    List,
    /// Send queries to a running cluster and record them in DIR/history. It injects no fault
    Record {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// How long to record. SIGINT or SIGTERM ends the recording early
        #[arg(long, value_name = "N", default_value_t = 60)]
        seconds: u64,
        /// The name of this recorder's files, if a cluster has several recorders
        #[arg(long, default_value = DEFAULT_RECORDER_NAME)]
        name: String,
        #[command(flatten)]
        load: LoadArguments,
    },
    /// Make a coordinator or an owner on this machine dishonest for a time, and record that
    Inject {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The name of a coordinator, or the ID of a simulated owner
        target: String,
        /// For example alter_contributions or double_results. An unknown name lists the others
        behavior: String,
        /// How long the behavior lasts
        #[arg(long, value_name = "N", default_value_t = 10)]
        seconds: u64,
    },
    /// Check a recorded history
    Check {
        #[command(flatten)]
        directory: DirectoryArgument,
        /// The directories that hold every machine's history files [default: DIR/history]
        #[arg(value_name = "HISTORY_DIR")]
        history_directories: Vec<PathBuf>,
        /// A period, in Unix seconds, in which a fault permits any loss of service; repeatable
        #[arg(long, value_name = "START..END", value_parser = parse_period_ms)]
        outage: Vec<Range<u64>>,
        /// Beyond this many rows in all answers, scan an evenly spaced sample of the answers
        #[arg(long, value_name = "N", default_value_t = DEFAULT_MAX_SCANNED_ROW_COUNT)]
        max_scanned_rows: u64,
        /// The output format
        #[arg(long, value_enum, default_value_t)]
        format: ReportFormat,
    },
}

#[derive(clap::Args)]
struct RunArguments {
    /// Faults from `vfq chaos list`, or roles: registry, coordinator, certifier, owner, client [default: all]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    faults: Vec<String>,
    /// The most faults in force at once, each on another role
    #[arg(long, value_name = "N", default_value = "1")]
    concurrency: NonZeroUsize,
    /// The number of simulated owners
    #[arg(long, value_name = "N", default_value_t = 24)]
    owners: u32,
    /// Appends over all owners
    #[arg(long, value_name = "PER_SECOND", default_value_t = 40.0)]
    update_rate: f64,
    /// The fraction of their appended rows that owners retract, which makes row proofs slower
    #[arg(long, value_name = "FRACTION", default_value_t = 0.0)]
    retraction_share: f64,
    #[command(flatten)]
    load: LoadArguments,
    /// Where to keep the new cluster and its history [default: temporary, kept on failure]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// The output format
    #[arg(long, value_enum, default_value_t)]
    format: ReportFormat,
}

#[derive(clap::Args)]
struct LoadArguments {
    /// The seed of the rows, queries and faults
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Standard queries per second. As many more are ad hoc
    #[arg(long, value_name = "QPS", default_value_t = 20.0)]
    rate: f64,
    /// Also send the queries of this file, which has the format of `vfq bench --workload`
    #[arg(long, value_name = "FILE")]
    workload: Option<PathBuf>,
    /// The number of long-lived sessions
    #[arg(long, value_name = "N", default_value = "4")]
    sessions: NonZeroUsize,
}

const DEFAULT_RECORDER_NAME: &str = "analysts";

impl ChaosCommand {
    pub fn run(self) -> CommandResult {
        match self.step {
            None => run_faults(self.run),
            Some(Step::List) => Ok(Fault::ALL.iter().try_for_each(|fault| {
                writeln!(io::stdout(), "{:<28}{}", fault.name(), fault.description())
            })?),
            Some(Step::Record { directory, seconds, name, load }) => block_on(async {
                let recorder = Recorder::start(&directory.open()?, &load.to_config(&name)?).await?;
                let signal =
                    tokio::time::timeout(Duration::from_secs(seconds), wait_for_shutdown_signal());
                signal.await.unwrap_or(Ok(()))?;
                Ok(recorder.finish().await?)
            }),
            Some(Step::Inject { directory, target, behavior, seconds }) => {
                let duration = Duration::from_secs(seconds);
                Ok(inject_behavior(&directory.open()?, &target, &behavior, duration)?)
            }
            Some(Step::Check {
                directory,
                mut history_directories,
                outage,
                max_scanned_rows,
                format,
            }) => {
                let cluster = directory.open()?;
                if history_directories.is_empty() {
                    history_directories.push(cluster.get_history_directory());
                }
                let mut history = History::read(&history_directories).map_err(Failure::usage)?;
                history.events.extend(outage.into_iter().map(|period_ms| {
                    Event::Fault(FaultRecord {
                        description: "--outage".into(),
                        period_ms,
                        impact: Impact::Outage,
                    })
                }));
                print_report(&check_history(&cluster, history, max_scanned_rows)?, format)
            }
        }
    }
}

impl LoadArguments {
    fn to_config(&self, name: &str) -> Result<RecorderConfig, Failure> {
        let workload = self.workload.as_deref().map(read_workload).transpose();
        Ok(RecorderConfig {
            name: name.to_owned(),
            seed: self.seed,
            session_count: self.sessions,
            query_rate: self.rate,
            workload: workload.map_err(Failure::usage)?.unwrap_or_default(),
            executable: std::env::current_exe()?,
        })
    }
}

fn run_faults(arguments: RunArguments) -> CommandResult {
    let named_faults: Result<Vec<_>, _> =
        arguments.faults.iter().map(|name| Fault::find_faults(name)).collect();
    let named_faults = named_faults.map_err(Failure::usage)?.concat();
    let config = ChaosConfig {
        faults: if named_faults.is_empty() { Fault::ALL.to_vec() } else { named_faults },
        concurrency: arguments.concurrency,
        owner_count: arguments.owners,
        update_rate: arguments.update_rate,
        retraction_share: arguments.retraction_share,
        recorder: arguments.load.to_config(DEFAULT_RECORDER_NAME)?,
    };
    let path = match &arguments.dir {
        Some(path) => path.clone(),
        None => TempDir::with_prefix("vfq-chaos-")?.keep(),
    };
    let (runtime, cancellation) = (Runtime::new()?, CancellationToken::new());
    let cancel_on_signal = cancellation.clone();
    runtime
        .spawn(async move { wait_for_shutdown_signal().await.map(|()| cancel_on_signal.cancel()) });
    let start_time = Instant::now();
    let report = run_chaos(&path, &config, runtime.handle(), &cancellation, |faults| {
        let names: Vec<&str> = faults.iter().map(|fault| fault.name()).collect();
        print_diagnostic(format!(
            "[{:>4} s] {}",
            start_time.elapsed().as_secs(),
            names.join(" + ")
        ));
    });
    let outcome =
        report.map_err(Failure::from).and_then(|report| print_report(&report, arguments.format));
    if outcome.is_ok() && arguments.dir.is_none() {
        std::fs::remove_dir_all(&path)?;
    } else {
        print_diagnostic(format!(
            "seed {}: the history and the logs are in {}",
            arguments.load.seed,
            path.display()
        ));
    }
    outcome
}

fn print_report(report: &Report, format: ReportFormat) -> CommandResult {
    format.print_report(report, report)?;
    let failed: Vec<String> = report.list_failed_checks().iter().map(ToString::to_string).collect();
    if failed.is_empty() {
        return Ok(());
    }
    Err(Failure::new(
        FailureKind::Verification,
        anyhow!("the history violates {}", failed.join(", ")),
    ))
}

fn parse_period_ms(text: &str) -> anyhow::Result<Range<u64>> {
    let (start, end) = text.split_once("..").context("expected START..END")?;
    let parse_ms = |seconds: &str| {
        anyhow::Ok(Duration::try_from_secs_f64(seconds.parse()?)?.as_millis().try_into()?)
    };
    Ok(parse_ms(start)?..parse_ms(end)?)
}
