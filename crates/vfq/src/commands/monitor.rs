//! `vfq monitor`: replays the registry log, and compares the checkpoints of nodes and saved answers.

use std::io::{Write, stdout};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::anyhow;
use vfq_client::verify_saved_answer;
use vfq_files::{FileError, FileFormat, read_toml};
use vfq_monitor::{
    HttpSource, LogSource, Monitor, MonitorError, Progress, ProgressV1, SourceError, Violation,
};
use vfq_verify::Trust;

use super::evidence::save_fork_evidence;
use crate::exit::{CommandResult, Failure, FailureKind};

const PROGRESS_FORMAT: FileFormat = FileFormat { magic: b"vfq-monitor\n", version: 2 };
const PROGRESS_FORMAT_V1: FileFormat = FileFormat { version: 1, ..PROGRESS_FORMAT };
const POLL_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct MonitorCommand {
    /// The network's trust file
    #[arg(long, value_name = "FILE")]
    trust: PathBuf,
    /// Also check that this saved answer belongs to the log's history; can be repeated
    #[arg(long = "answer", value_name = "FILE")]
    answer_files: Vec<PathBuf>,
    /// Keep the progress in this file, so that a later run also detects a rewritten log
    #[arg(long = "state", value_name = "FILE")]
    state_file: Option<PathBuf>,
    /// Keep checking every 5 seconds
    #[arg(long)]
    follow: bool,
    /// Where to write the evidence of a fork
    #[arg(long = "evidence-dir", value_name = "DIR", default_value = ".")]
    evidence_directory: PathBuf,
    /// The log_url of each registry node
    #[arg(required = true, value_name = "LOG_URL")]
    log_urls: Vec<String>,
}

impl MonitorCommand {
    pub fn run(self) -> CommandResult {
        let trust: Trust = read_toml(&self.trust).map_err(Failure::usage)?;
        let mut answers = Vec::new();
        for path in &self.answer_files {
            let answer = verify_saved_answer(path, &trust)?;
            let checkpoints = answer.list_checkpoints();
            answers.extend(checkpoints.into_iter().map(|other| (path.display(), other.clone())));
        }
        let mut monitor = match self.state_file.as_deref().map(read_progress) {
            Some(Ok(progress)) => Monitor::resume(trust, progress).map_err(Failure::usage)?,
            Some(Err(error)) if !error.is_not_found() => return Err(Failure::usage(error)),
            _ => Monitor::new(trust),
        };
        let sources: Vec<_> = self.log_urls.iter().map(|url| HttpSource::new(url)).collect();
        loop {
            let checked_count = self.check_sources(&mut monitor, &sources)?;
            for (path, checkpoint) in std::mem::take(&mut answers) {
                match self.stop_on_violation(monitor.check_checkpoint(&checkpoint, &sources))? {
                    Ok(()) => writeln!(
                        stdout(),
                        "{path}: checkpoint {} is consistent",
                        checkpoint.size()
                    )?,
                    Err(error) => {
                        writeln!(stdout(), "{path}: not checked: {error}")?;
                        answers.push((path, checkpoint));
                    }
                }
            }
            if self.follow {
                std::thread::sleep(POLL_INTERVAL);
            } else if checked_count > 0 && answers.is_empty() {
                return Ok(());
            } else {
                let reason = if checked_count == 0 {
                    "no node served a valid log"
                } else {
                    "a saved answer was not checked"
                };
                return Err(Failure::new(FailureKind::Unavailable, anyhow!(reason)));
            }
        }
    }

    /// Returns the number of sources whose checkpoint was checked.
    fn check_sources(&self, monitor: &mut Monitor, sources: &[HttpSource]) -> CommandResult<usize> {
        let mut checked_count = 0;
        for source in sources {
            match self.stop_on_violation(monitor.check_source(source, sources))? {
                Ok(size) => {
                    checked_count += 1;
                    writeln!(stdout(), "{}: checkpoint {size} is consistent", source.name())?;
                }
                Err(error) => writeln!(stdout(), "{}: not checked: {error}", source.name())?,
            }
        }
        if let (Some(path), Some(progress)) = (&self.state_file, monitor.get_progress()) {
            PROGRESS_FORMAT.write(path, &progress)?;
        }
        if let Some(checkpoint) = monitor.checkpoint() {
            let (size, seal_count) = (checkpoint.size(), monitor.seal_count());
            writeln!(stdout(), "replayed {size} leaves and recomputed {seal_count} state roots")?;
        }
        Ok(checked_count)
    }

    /// Turns a violation into the command's failure, after saving any evidence.
    fn stop_on_violation<T>(
        &self,
        result: Result<T, MonitorError>,
    ) -> CommandResult<Result<T, SourceError>> {
        let violation = match result {
            Ok(value) => return Ok(Ok(value)),
            Err(MonitorError::Source(error)) => return Ok(Err(error)),
            Err(MonitorError::Violation(violation)) => violation,
        };
        let mut message = violation.to_string();
        if let Violation::Fork(evidence) = &violation {
            message += &format!("; {}", save_fork_evidence(&self.evidence_directory, evidence));
        }
        Err(Failure::new(FailureKind::Verification, anyhow!(message)))
    }
}

fn read_progress(path: &Path) -> Result<Progress, FileError> {
    PROGRESS_FORMAT.read(path).or_else(|error| {
        PROGRESS_FORMAT_V1.read::<ProgressV1>(path).map(Progress::from).map_err(|_| error)
    })
}
