//! `vfq finalize`: makes a pending answer Certified.

use std::path::PathBuf;

use vfq_client::parse_timeout;
use vfq_report::{build_refusal_reports, build_reports};

use super::session::{ConfigArgument, open_session};
use crate::exit::{CommandResult, Failure};
use crate::output::{AnswerOutput, ProgressDisplay, print_diagnostic};
use crate::process::block_on;

#[derive(clap::Args)]
pub struct FinalizeCommand {
    #[command(flatten)]
    config: ConfigArgument,
    /// How long to wait before the owners without attestations are excluded [default: until
    /// their deadline, 40 minutes after the query with the default period]
    #[arg(long, value_name = "SECONDS")]
    timeout: Option<f64>,
    #[command(flatten)]
    output: AnswerOutput,
    /// A file written by `vfq query --save-pending`. It is replaced only on success
    answer_file: PathBuf,
}

impl FinalizeCommand {
    pub fn run(self) -> CommandResult {
        let timeout = self.timeout.map(parse_timeout).transpose().map_err(Failure::usage)?;
        let (output, path) =
            (AnswerOutput { shows_statement: true, ..self.output }, self.answer_file);
        block_on(async {
            let session = open_session(&self.config.path, None).await?;
            let (min_cell_count, on_progress) =
                (output.min_cell_count, Some(ProgressDisplay::create_callback()));
            match session.finalize_file(&path, min_cell_count, timeout, on_progress).await {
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
