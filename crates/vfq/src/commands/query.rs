//! `vfq query`: asks the network and verifies the answer.

use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::Duration;

use tokio::time::timeout;
use vfq_client::{
    Answer, ExclusionReason, FinalizationError, QueryOptions, QuerySettings, Session,
};
use vfq_report::{Report, build_refusal_reports, build_reports, read_included_owners};

use super::removed::ViewFlags;
use super::session::{ConfigArgument, open_session};
use crate::exit::{CommandResult, Failure, locate_sql_error};
use crate::output::{AnswerOutput, ProgressDisplay, print_diagnostic};
use crate::process::block_on;

/// Longer than the library's default, because a command already takes about this long to sync.
const GRACE_PERIOD_MS: u16 = 250;
/// How long the command stays, after it has printed its answer, for the reports of earlier queries.
const STORED_REPORT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct QueryCommand {
    #[command(flatten)]
    config: ConfigArgument,
    /// Refuse an answer that covers a smaller fraction of the owners or of their rows
    #[arg(long, value_name = "FRACTION", default_value_t = QuerySettings::default().min_coverage)]
    min_coverage: f64,
    /// Measure coverage among the owners that hold the queried attributes
    #[arg(long)]
    holders_only: bool,
    #[command(flatten)]
    output: AnswerOutput,
    /// Save the answer with each owner's cells and row proof. Implies --cross-check
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Answer from the owners' rows at this pin. The query waits for every owner of the pin
    #[arg(long, value_name = "NAME")]
    pin: Option<String>,
    /// Include exactly the owners of this saved answer or JSON output, or else fail
    #[arg(long, value_name = "ANSWER", requires = "pin")]
    owners_of: Option<PathBuf>,
    /// Save the answer at once, without row proofs. `vfq finalize` then makes it Certified
    #[arg(long, value_name = "FILE", conflicts_with = "save")]
    save_pending: Option<PathBuf>,
    /// Require a row proof from every included owner, and exclude those that give none
    #[arg(long)]
    cross_check: bool,
    /// Require no row proofs, except as --max-unproved-share asks
    #[arg(long, conflicts_with = "cross_check")]
    no_cross_check: bool,
    /// Require a row proof from each owner that adds more than this share to a value. 0 is all
    /// owners, and 1 is none [default: 0.05]
    #[arg(long, value_name = "FRACTION")]
    max_unproved_share: Option<f64>,
    #[command(flatten)]
    _view_flags: ViewFlags,
    /// The timeout, including the wait for row proofs
    #[arg(long, value_name = "SECONDS", default_value_t = QuerySettings::default().timeout)]
    timeout: f64,
    /// How long to wait for late owners once coverage is met
    #[arg(long, value_name = "MS", default_value_t = GRACE_PERIOD_MS)]
    grace_period_ms: u16,
    /// Statements that share one checkpoint and one owner set. `-` reads them from standard input
    #[arg(required = true)]
    sql: Vec<String>,
}

impl QueryCommand {
    pub fn run(mut self) -> CommandResult {
        if let Some(sql) = self.sql.iter_mut().find(|sql| *sql == "-") {
            *sql = io::read_to_string(io::stdin()).map_err(Failure::usage)?;
        }
        let options = self.build_options()?;
        block_on(async {
            let session = open_session(&self.config.path, Some(options.timeout)).await?;
            let result = self.run_query(&session, options).await;
            if timeout(STORED_REPORT_TIMEOUT, session.wait_for_stored_reports()).await.is_err() {
                print_diagnostic(
                    "note: a fraud proof of an earlier query is not reported yet; `vfq audit --once` \
                     submits it and waits",
                );
            }
            result
        })
    }

    async fn run_query(&self, session: &Session, mut options: QueryOptions) -> CommandResult {
        let read_owners = |path| read_included_owners(path, session.trust());
        options.owners = self.owners_of.as_deref().map(read_owners).transpose()?;
        let statements: Vec<_> = self.sql.iter().flat_map(|sql| split_argument(sql)).collect();
        let result = session.query_group(&statements, &options).await;
        let result = result.map(|answer| answer.with_masking(self.output.min_cell_count));
        let can_defer_proofs = options.can_defer_proofs;
        // This erases the progress line.
        drop(options);
        match result {
            Ok(answer) => {
                // The answer is printed while its checkpoint is fresh, and saved even if that fails.
                let print_result =
                    self.output.print_reports(&build_reports(&answer, self.output.min_cell_count));
                self.save_answer(session, &answer, can_defer_proofs).await?;
                Ok(print_result?)
            }
            Err(error) => {
                if let Some(reports) = build_refusal_reports(&error, self.output.min_cell_count) {
                    self.output.print_reports(&reports)?;
                    self.suggest_holders_only(&reports);
                }
                Err(locate_sql_error(error))
            }
        }
    }

    async fn save_answer(
        &self,
        session: &Session,
        answer: &Answer,
        can_defer_proofs: bool,
    ) -> CommandResult {
        match &self.save {
            Some(path) if answer.list_saved_proofs().is_none() => {
                let cause =
                    if can_defer_proofs { "owners append faster than they prove, so " } else { "" };
                print_diagnostic(format!(
                    "note: {cause}the answer is Committed until it is saved with the remaining row proofs"
                ));
                let certified = session.certify_answer(answer, &self.build_options()?).await?;
                return Ok(certified.with_masking(self.output.min_cell_count).save(path)?);
            }
            Some(path) => {
                session.replicate_checkpoints(answer).await?;
                answer.save(path)?;
            }
            None => {}
        }
        if let Some(path) = &self.save_pending {
            session.prepare_pending_answer(answer).await?.save(path)?;
            if let Err(reason) = answer.check_certifiable() {
                print_diagnostic(format!("warning: {}", FinalizationError::Uncertifiable(reason)));
            }
        }
        Ok(())
    }

    fn suggest_holders_only(&self, reports: &[Report]) {
        let reason = ExclusionReason::MissingAttribute.to_string();
        let mut excluded = reports.iter().flat_map(|report| &report.excluded);
        if !self.holders_only && excluded.any(|owner| owner.reason == reason) {
            print_diagnostic(
                "note: --holders-only measures coverage among the owners that hold the attributes",
            );
        }
    }

    fn build_options(&self) -> CommandResult<QueryOptions> {
        let is_check_requested = self.cross_check || self.save.is_some();
        let settings = QuerySettings {
            min_coverage: self.min_coverage,
            holders_only: self.holders_only,
            cross_check: if self.no_cross_check {
                Some(false)
            } else {
                is_check_requested.then_some(true)
            },
            max_unproved_share: self.max_unproved_share,
            min_cell_count: self.output.min_cell_count,
            timeout: self.timeout,
            pin: self.pin.clone(),
        };
        // The default rule usually takes a moment, and scripts expect no diagnostics from it.
        let is_progress_shown = is_check_requested || io::stderr().is_terminal();
        Ok(QueryOptions {
            can_defer_proofs: self.save.is_some()
                && !self.cross_check
                && !self.no_cross_check
                && self.max_unproved_share.is_none(),
            grace_period: Duration::from_millis(self.grace_period_ms.into()),
            on_progress: is_progress_shown.then(ProgressDisplay::create_callback),
            ..settings.to_options().map_err(Failure::usage)?
        })
    }
}

/// Splits a script. Any other `argument` stays whole, for the parser to accept or to report.
fn split_argument(argument: &str) -> Vec<&str> {
    match vfq_sql::split_statements(argument) {
        Ok(spans) if spans.len() > 1 => spans.into_iter().map(|span| &argument[span]).collect(),
        _ => vec![argument],
    }
}
