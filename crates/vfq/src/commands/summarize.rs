//! `vfq summarize`: has certifiers sign the masked tables of a saved answer, for third parties.

use std::path::PathBuf;

use anyhow::anyhow;
use vfq_client::{QueryOptions, parse_timeout, verify_saved_answer};
use vfq_report::third_party::{SUMMARY_FORMAT, SignedSummary, Summary};

use super::session::{ConfigArgument, open_session};
use crate::exit::{CommandResult, Failure};
use crate::output::ProgressDisplay;
use crate::process::block_on;

/// The threshold of a summary whose file has none.
const DEFAULT_MIN_CELL_COUNT: u64 = 11;

#[derive(clap::Args)]
pub struct SummarizeCommand {
    #[command(flatten)]
    config: ConfigArgument,
    /// The summary to write
    #[arg(long = "output", value_name = "FILE")]
    output_file: PathBuf,
    /// Raise the mask of the answer's file to N [default: 11 if the file has none]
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
            let default = (answer.min_cell_count() <= Some(1)).then_some(DEFAULT_MIN_CELL_COUNT);
            let summary =
                Summary::new(&answer, self.min_cell_count.or(default)).map_err(Failure::usage)?;
            let on_progress = Some(ProgressDisplay::create_callback());
            let options = QueryOptions { timeout, on_progress, ..QueryOptions::default() };
            Ok(SignedSummary::request(&session, &answer, summary, &options).await?)
        })?;
        Ok(SUMMARY_FORMAT.write(path, &signed)?)
    }
}
