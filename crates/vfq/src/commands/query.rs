//! `vfq query`: asks the network and verifies the answer.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use vfq_client::{
    ClientConfig, CoverageScope, CrossCheckMode, Progress, QueryOptions, Session, SessionOptions,
};

use crate::exit::{CommandResult, Failure};
use crate::output::{AnswerOutput, locate_sql_error};
use crate::process::block_on;

/// Longer than the library's default, because a command already takes about this long to sync.
const GRACE_PERIOD_MS: u16 = 250;
/// How long the command stays after the answer, for view renewals and declarations.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);
/// The least time between progress lines when standard error is not a terminal.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
const CLEAR_LINE: &str = "\r\x1b[K";

#[derive(clap::Args)]
pub struct QueryCommand {
    /// The analyst's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Refuse an answer that covers a smaller fraction of the owners or of their rows
    #[arg(long, value_name = "FRACTION", default_value_t = QueryOptions::default().min_coverage)]
    min_coverage: f64,
    /// Measure coverage among the owners that hold the queried attributes
    #[arg(long)]
    holders_only: bool,
    #[command(flatten)]
    output: AnswerOutput,
    /// Save the answer with its proofs, which show each owner's cells. Implies --cross-check
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Check an answer from an on-demand view against each owner's standing views
    #[arg(long)]
    cross_check: bool,
    /// Skip the default cross-check of first and of saved answers
    #[arg(long, conflicts_with = "cross_check")]
    no_cross_check: bool,
    /// Never use or declare an on-demand view
    #[arg(long)]
    standing_only: bool,
    /// The timeout, including any wait for an on-demand view
    #[arg(long, value_name = "SECONDS", default_value_t = QueryOptions::default().timeout.as_secs())]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout: u64,
    /// How long to wait for late owners once coverage is met
    #[arg(long, value_name = "MS", default_value_t = GRACE_PERIOD_MS)]
    grace_period_ms: u16,
    /// Statements that share one checkpoint and one owner set. `-` reads one from standard input
    #[arg(required = true)]
    sql: Vec<String>,
}

impl QueryCommand {
    pub fn run(mut self) -> CommandResult {
        if let Some(sql) = self.sql.iter_mut().find(|sql| *sql == "-") {
            *sql = io::read_to_string(io::stdin()).map_err(Failure::usage)?;
        }
        block_on(async {
            let session =
                open_session(&self.config, Some(Duration::from_secs(self.timeout))).await?;
            let result = self.run_query(&session).await;
            let _ = tokio::time::timeout(FLUSH_TIMEOUT, session.flush_background_writes()).await;
            result
        })
    }

    async fn run_query(&self, session: &Session) -> CommandResult {
        let statements: Vec<_> = self.sql.iter().map(String::as_str).collect();
        let result = session.query_group(&statements, &self.build_options()).await;
        match result {
            Ok(answer) => {
                if let Some(path) = &self.save {
                    answer.save(path)?;
                }
                let reports = answer.build_reports(self.output.min_cell_count);
                Ok(self.output.print_reports(&reports, answer.tables())?)
            }
            Err(error) => {
                if let Some(reports) = error.build_refusal_reports() {
                    self.output.print_reports(&reports, &[])?;
                }
                Err(locate_sql_error(error))
            }
        }
    }

    fn build_options(&self) -> QueryOptions {
        let cross_check = if self.no_cross_check {
            CrossCheckMode::Never
        } else if self.cross_check || self.save.is_some() {
            CrossCheckMode::Always
        } else {
            CrossCheckMode::FirstUse
        };
        let display = ProgressDisplay::default();
        QueryOptions {
            min_coverage: self.min_coverage,
            coverage_scope: if self.holders_only {
                CoverageScope::Holders
            } else {
                CoverageScope::All
            },
            standing_only: self.standing_only,
            cross_check,
            timeout: Duration::from_secs(self.timeout),
            grace_period: Duration::from_millis(self.grace_period_ms.into()),
            on_progress: Some(Arc::new(move |progress| display.show_progress(progress))),
        }
    }
}

/// Opens a session for one command. It has just synced, so it needs no background sync.
pub async fn open_session(config_file: &Path, timeout: Option<Duration>) -> CommandResult<Session> {
    let config = ClientConfig::read(config_file).map_err(Failure::usage)?;
    let mut options = SessionOptions { sync_interval: None, ..SessionOptions::default() };
    options.request_timeout = options.request_timeout.min(timeout.unwrap_or(Duration::MAX));
    Ok(Session::connect_with(&config, options).await?)
}

/// Writes progress to standard error. On a terminal it uses one line, and erases it when dropped.
#[derive(Default)]
struct ProgressDisplay {
    last_update: Mutex<Option<Instant>>,
}

impl ProgressDisplay {
    fn show_progress(&self, progress: Progress) {
        let text = match progress {
            Progress::Queued { delay } => {
                format!("Waiting {:.0} s for the quota of on-demand views", delay.as_secs_f64())
            }
            Progress::BuildingView { ready_count, owner_count } => {
                format!("Building an on-demand view: {ready_count} of {owner_count} owners")
            }
        };
        let Ok(mut last_update) = self.last_update.lock() else { return };
        if io::stderr().is_terminal() {
            eprint!("{CLEAR_LINE}{text}");
        } else if last_update.is_none_or(|time| time.elapsed() >= PROGRESS_INTERVAL) {
            eprintln!("{text}");
        } else {
            return;
        }
        *last_update = Some(Instant::now());
    }
}

impl Drop for ProgressDisplay {
    fn drop(&mut self) {
        if io::stderr().is_terminal() && self.last_update.get_mut().is_ok_and(|time| time.is_some())
        {
            eprint!("{CLEAR_LINE}");
        }
    }
}
