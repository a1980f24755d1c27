//! `vfq summarize`: has certifiers sign the masked tables of a saved answer, for third parties.

use std::path::PathBuf;

use anyhow::anyhow;
use vfq_client::{QueryOptions, parse_timeout, verify_saved_answer};
use vfq_report::LATE_MASK_WARNING;
use vfq_report::third_party::{SUMMARY_FORMAT, SignedSummary, Summary};

use super::session::{ConfigArgument, open_session};
use crate::exit::{CommandResult, Failure};
use crate::output::{ProgressDisplay, print_diagnostic};
use crate::process::block_on;

#[derive(clap::Args)]
pub struct SummarizeCommand {
    #[command(flatten)]
    config: ConfigArgument,
    /// The summary to write
    #[arg(long = "output", value_name = "FILE")]
    output_file: PathBuf,
    /// Raise the mask of the answer's file to N. It counts patients only if the query was masked or read patient_id
    #[arg(long, value_name = "N")]
    min_cell_count: Option<u64>,
    /// The time that one certifier gets for receiving and verifying the file
    #[arg(long, value_name = "SECONDS", default_value_t = 900.0)]
    timeout: f64,
    /// A Certified or Verified answer, or a study
    answer_file: PathBuf,
}

impl SummarizeCommand {
    pub fn run(self) -> CommandResult {
        let timeout = parse_timeout(self.timeout).map_err(Failure::usage)?;
        let path = &self.output_file;
        // The evidence cannot be derived from its summary, so it must never be overwritten.
        if path.symlink_metadata().is_ok_and(|metadata| {
            !metadata.is_file() || SUMMARY_FORMAT.read::<SignedSummary>(path).is_err()
        }) {
            return Err(Failure::usage(anyhow!("{} exists, and is no summary", path.display())));
        }
        let signed = block_on(async {
            let session = open_session(&self.config.path, None).await?;
            let answer = verify_saved_answer(&self.answer_file, session.trust())?;
            let summary = Summary::new(&answer, self.min_cell_count).map_err(Failure::usage)?;
            let on_progress = Some(ProgressDisplay::create_callback());
            let options = QueryOptions { timeout, on_progress, ..QueryOptions::default() };
            Ok(SignedSummary::request(&session, &answer, summary, &options).await?)
        })?;
        if signed.summary.min_cell_count.is_none() {
            print_diagnostic("note: no value is masked; --min-cell-count masks the small ones");
        } else if signed.summary.tables.iter().any(|table| table.has_late_mask()) {
            print_diagnostic(format!("warning: {LATE_MASK_WARNING}"));
        }
        Ok(SUMMARY_FORMAT.write(path, &signed)?)
    }
}
