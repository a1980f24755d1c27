//! `vfq verify`: checks a saved answer.

use std::path::PathBuf;

use anyhow::anyhow;
use vfq_client::verify_saved_answer;
use vfq_files::read_toml;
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
    /// A file written by `vfq query --save` or `--save-pending`, `vfq finalize` or `vfq study`
    answer_file: PathBuf,
}

impl VerifyCommand {
    pub fn run(self) -> CommandResult {
        let trust = read_toml(&self.trust).map_err(Failure::usage)?;
        let answer = verify_saved_answer(&self.answer_file, &trust)?;
        let mut reports = build_reports(&answer, self.output.min_cell_count);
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
        AnswerOutput { shows_statement: true, ..self.output }.print_reports(&reports)?;
        match discredited.into_iter().next() {
            Some(owner) => Err(Failure::new(FailureKind::Verification, owner)),
            None => Ok(()),
        }
    }
}
