//! `vfq verify`: checks a saved answer.

use std::fs;
use std::path::PathBuf;

use anyhow::anyhow;
use vfq_client::{QueryError, verify_answer_file};
use vfq_files::{FileError, read_toml};
use vfq_report::third_party::{SUMMARY_FORMAT, VerifiedSummary};
use vfq_report::{build_reports, report_discredited_owners};

use super::session::fetch_state;
use crate::exit::{CommandResult, Failure, FailureKind};
use crate::output::AnswerOutput;

#[derive(clap::Args)]
pub struct VerifyCommand {
    /// The network's trust file
    #[arg(long, value_name = "FILE")]
    trust: PathBuf,
    /// Also fetch a current checkpoint as this analyst. Warn if an included owner has since been
    /// reset, and fail if a fraud proof has discredited one
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    #[command(flatten)]
    output: AnswerOutput,
    /// A saved, pending or Certified answer, a study or a summary
    answer_file: PathBuf,
}

impl VerifyCommand {
    pub fn run(self) -> CommandResult {
        let trust = read_toml(&self.trust).map_err(Failure::usage)?;
        let content = fs::read(&self.answer_file).map_err(FileError::with_path(&self.answer_file));
        let (content, output) = (
            content.map_err(QueryError::Input)?,
            AnswerOutput { shows_statement: true, ..self.output },
        );
        if content.starts_with(SUMMARY_FORMAT.magic) {
            let verified = VerifiedSummary::verify(&content, &trust)?;
            if self.config.is_some() || output.min_cell_count > verified.summary().min_cell_count {
                let message = "a summary has no contributions, so --config and a greater \
                    --min-cell-count cannot apply to it";
                return Err(Failure::usage(anyhow!(message)));
            }
            return Ok(output.print_summary(&verified)?);
        }
        let answer = verify_answer_file(content.into(), &trust)?;
        let mut reports = build_reports(&answer, output.min_cell_count);
        let mut discredited = Vec::new();
        if let Some(path) = &self.config {
            let current = fetch_state(path)?;
            if current.network() != trust.network() {
                return Err(Failure::usage(anyhow!("{} names another network", path.display())));
            }
            discredited = report_discredited_owners(&answer, &current);
            let reset_owners = answer.list_reset_owners(&current);
            for report in &mut reports {
                report.discredited = Some(discredited.clone());
                report.add_reset_owners(&reset_owners);
            }
        }
        output.print_reports(&reports)?;
        match discredited.into_iter().next() {
            Some(owner) => Err(Failure::new(FailureKind::Verification, owner)),
            None => Ok(()),
        }
    }
}
