//! `vfq finalize`: makes a pending answer Certified.

use std::path::{Path, PathBuf};
use std::time::Duration;

use vfq_client::{Answer, QueryError, QuerySettings, Session, verify_saved_answer};
use vfq_report::{build_refusal_reports, build_reports};

use super::session::{ConfigArgument, open_session};
use crate::exit::{CommandResult, Failure};
use crate::output::{AnswerOutput, ProgressDisplay, print_diagnostic};
use crate::process::block_on;

#[derive(clap::Args)]
pub struct FinalizeCommand {
    #[command(flatten)]
    config: ConfigArgument,
    /// How long to wait before the owners without attestations are excluded [default: until five
    /// minutes and one period after the query]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<f64>,
    #[command(flatten)]
    output: AnswerOutput,
    /// A file written by `vfq query --save-pending`. It is replaced only on success
    answer_file: PathBuf,
}

impl FinalizeCommand {
    pub fn run(self) -> CommandResult {
        let timeout = self.timeout.map(parse_timeout).transpose()?;
        block_on(async {
            let session = open_session(&self.config.path, None).await?;
            let pending = verify_saved_answer(&self.answer_file, session.trust())?;
            let min_cell_count = self.output.min_cell_count.max(pending.min_cell_count());
            let output = AnswerOutput { shows_statement: true, ..self.output };
            match finalize_file(&session, &pending, &self.answer_file, timeout, min_cell_count)
                .await
            {
                Ok(answer) => Ok(output.print_reports(&build_reports(&answer, min_cell_count))?),
                Err(error) => {
                    if let Some(reports) = build_refusal_reports(&error, min_cell_count) {
                        output.print_reports(&reports)?;
                        print_diagnostic(
                            "note: the file is still pending, and can be finalized later",
                        );
                    }
                    Err(error.into())
                }
            }
        })
    }
}

/// Replaces the file `path`, which holds `pending`, and returns what `vfq verify` now reads in it.
pub async fn finalize_file(
    session: &Session,
    pending: &Answer,
    path: &Path,
    timeout: Option<Duration>,
    min_cell_count: Option<u64>,
) -> Result<Answer, QueryError> {
    let on_progress = Some(ProgressDisplay::create_callback());
    let answer = session.finalize_answer(pending, timeout, on_progress).await?;
    if answer.is_saved() {
        return Ok(answer);
    }
    answer.with_masking(min_cell_count).save(path)?;
    verify_saved_answer(path, session.trust())
}

pub fn parse_timeout(timeout: f64) -> CommandResult<Duration> {
    let options = QuerySettings { timeout, ..QuerySettings::default() }.to_options();
    Ok(options.map_err(Failure::usage)?.timeout)
}
