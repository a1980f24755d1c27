//! `vfq audit`: audits owners remotely, and submits fraud proofs and challenges.

use std::io::{Write, stdout};
use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use anyhow::anyhow;
use futures::StreamExt;
use tokio::time::{Instant, interval_at};
use vfq_client::audit::{AuditOptions, AuditReport, Auditor, Baselines, Verdict};
use vfq_client::{ClientConfig, QueryError, Session};
use vfq_core::ids::OwnerId;
use vfq_files::{FileError, FileFormat};

use super::evidence::{describe_fraud, save_fraud_evidence};
use super::session::ConfigArgument;
use crate::exit::{CommandResult, Failure, FailureKind};
use crate::process::{block_on, wait_for_shutdown_signal};

const BASELINES_FORMAT: FileFormat = FileFormat { magic: b"vfq-audit\n", version: 1 };
const RETRY_DELAY: Duration = Duration::from_secs(1);
const SAVE_INTERVAL: Duration = Duration::from_secs(900);

#[derive(clap::Args)]
pub struct AuditCommand {
    #[command(flatten)]
    config: ConfigArgument,
    /// Audit every view of every owner once, instead of running until SIGINT or SIGTERM
    #[arg(long)]
    once: bool,
    /// Audit only this owner, once; can be repeated
    #[arg(long = "owner", value_name = "OWNER_ID")]
    owners: Vec<u32>,
    /// The mean download rate [default: 1000000, or 10000000 with --once or --owner]
    #[arg(long, value_name = "BYTES")]
    bytes_per_second: Option<NonZeroU64>,
    /// The mean CPU use, in percent of one core [default: 20, or 200 with --once or --owner]
    #[arg(long, value_name = "PERCENT")]
    cpu_percent: Option<NonZeroU32>,
    /// The memory for earlier proofs, against which no count may fall
    #[arg(long, value_name = "BYTES", default_value_t = AuditOptions::default().baseline_bytes)]
    baseline_bytes: usize,
    /// Keep the earlier proofs in this file between runs
    #[arg(long = "state", value_name = "FILE")]
    state_file: Option<PathBuf>,
    /// Where to write fraud proofs
    #[arg(long = "evidence-dir", value_name = "DIR", default_value = ".")]
    evidence_directory: PathBuf,
}

#[derive(Default)]
struct Summary {
    audit_count: u64,
    violation_count: u64,
    unfinished_count: u64,
    downloaded_bytes: u64,
}

impl AuditCommand {
    pub fn run(self) -> CommandResult {
        let mut config = ClientConfig::read(&self.config.path).map_err(Failure::usage)?;
        config.session_file = None;
        let baselines = match self.state_file.as_deref().map(|path| BASELINES_FORMAT.read(path)) {
            Some(Ok(baselines)) => baselines,
            Some(Err(error)) if !error.is_not_found() => return Err(Failure::usage(error)),
            _ => Baselines::default(),
        };
        let defaults =
            if self.is_finite() { AuditOptions::for_foreground() } else { AuditOptions::default() };
        let options = AuditOptions {
            bytes_per_second: self.bytes_per_second.unwrap_or(defaults.bytes_per_second),
            cpu_percent: self.cpu_percent.unwrap_or(defaults.cpu_percent),
            baseline_bytes: self.baseline_bytes,
            ..defaults
        };
        block_on(async {
            let session = self.connect_session(&config).await?;
            session.require_analyst()?;
            let auditor = Auditor::new(session.clone(), options, baselines);
            let mut summary = Summary::default();
            let result = tokio::select! {
                result = self.run_audits(&session, &auditor, &mut summary) => result,
                result = wait_for_shutdown_signal() => result.map_err(Failure::from),
            };
            self.save_baselines(&auditor)?;
            result?;
            summary.report(self.is_finite())
        })
    }

    fn is_finite(&self) -> bool {
        self.once || !self.owners.is_empty()
    }

    /// A continuous audit stops only for a fork or a bad input file. Any other error, a denial
    /// included, can come from one untrusted coordinator, which must not be able to end auditing.
    fn should_retry(&self, error: &QueryError) -> bool {
        !self.is_finite() && !matches!(error, QueryError::Fork { .. } | QueryError::Input(_))
    }

    async fn connect_session(&self, config: &ClientConfig) -> CommandResult<Session> {
        loop {
            match Session::connect(config).await {
                Err(error) if self.should_retry(&error) => wait_before_retry(&error).await,
                result => return Ok(result?),
            }
        }
    }

    async fn run_audits(
        &self,
        session: &Session,
        auditor: &Auditor,
        summary: &mut Summary,
    ) -> CommandResult {
        let mut reports = pin!(if self.is_finite() {
            auditor.audit_owners(self.select_owners(session)?).left_stream()
        } else {
            auditor.audit_continuously().right_stream()
        });
        let mut save_timer = interval_at(Instant::now() + SAVE_INTERVAL, SAVE_INTERVAL);
        loop {
            tokio::select! {
                report = reports.next() => match report {
                    None => return Ok(()),
                    Some(Ok(report)) => self.handle_report(session, &report, summary)?,
                    Some(Err(error)) if self.should_retry(&error) => wait_before_retry(&error).await,
                    Some(Err(error)) => return Err(error.into()),
                },
                _ = save_timer.tick() => {
                    tracing::info!(summary.audit_count, summary.violation_count, "audit progress");
                    // An exit would lose the baselines in memory too.
                    if let Err(error) = self.save_baselines(auditor) {
                        tracing::warn!(%error, "cannot save the baselines");
                    }
                }
            }
        }
    }

    fn select_owners(&self, session: &Session) -> CommandResult<Vec<OwnerId>> {
        let owner_count = session.state().owners().len() as u32;
        if let Some(id) = self.owners.iter().find(|&&id| id >= owner_count) {
            return Err(Failure::usage(anyhow!(
                "owner {id} is not among the {owner_count} enrolled owners"
            )));
        }
        Ok((0..owner_count)
            .filter(|id| self.owners.is_empty() || self.owners.contains(id))
            .map(OwnerId)
            .collect())
    }

    fn handle_report(
        &self,
        session: &Session,
        report: &AuditReport,
        summary: &mut Summary,
    ) -> CommandResult {
        let verdict = &report.verdict;
        summary.audit_count += 1;
        summary.downloaded_bytes += report.downloaded_bytes;
        summary.violation_count +=
            u64::from(matches!(verdict, Verdict::Fraud { .. } | Verdict::ChallengeIgnored(_)));
        summary.unfinished_count +=
            u64::from(matches!(verdict, Verdict::Unreachable(_) | Verdict::Incomplete(_)));
        let mut line = describe_verdict(session, verdict, &self.evidence_directory)?;
        if report.challenge_count > 0 {
            line += &format!("; challenges: {}", report.challenge_count);
        }
        if let Some(record) = session
            .state()
            .get_owner(report.owner)
            .filter(|record| !record.withdrawn_views.is_empty())
        {
            let ids: Vec<_> = record.withdrawn_views.iter().map(ToString::to_string).collect();
            line += &format!("; withdrawn views: {}", ids.join(", "));
        }
        let is_routine = matches!(verdict, Verdict::Consistent | Verdict::Excluded(_))
            && report.challenge_count == 0;
        if self.is_finite() || !is_routine {
            writeln!(stdout(), "owner {}: {line}", report.owner)?;
        }
        Ok(())
    }

    fn save_baselines(&self, auditor: &Auditor) -> Result<(), FileError> {
        let Some(path) = &self.state_file else { return Ok(()) };
        BASELINES_FORMAT.write(path, &auditor.get_baselines())
    }
}

impl Summary {
    fn report(&self, is_finite: bool) -> CommandResult {
        let Self { audit_count, violation_count, unfinished_count, downloaded_bytes } = self;
        let megabytes = *downloaded_bytes as f64 / 1e6;
        writeln!(
            stdout(),
            "audits: {audit_count}, violations: {violation_count}, unfinished: {unfinished_count}, downloaded: {megabytes:.1} MB"
        )?;
        if is_finite && *violation_count > 0 {
            return Err(Failure::new(
                FailureKind::Verification,
                anyhow!("{violation_count} of {audit_count} audits failed"),
            ));
        }
        if is_finite && *audit_count > 0 && unfinished_count == audit_count {
            let error = anyhow!("none of {audit_count} audits finished");
            return Err(Failure::new(FailureKind::Unavailable, error));
        }
        Ok(())
    }
}

async fn wait_before_retry(error: &QueryError) {
    tracing::warn!("{error}");
    tokio::time::sleep(RETRY_DELAY).await;
}

/// Describes `verdict`, and saves its evidence in `evidence_directory`.
fn describe_verdict(
    session: &Session,
    verdict: &Verdict,
    evidence_directory: &Path,
) -> CommandResult<String> {
    Ok(match verdict {
        Verdict::Consistent => "consistent".into(),
        Verdict::Fraud { proof, state, submission } => {
            let evidence = save_fraud_evidence(evidence_directory, proof, state);
            let outcome = match submission {
                Ok(index) => format!("suspended at log index {index}"),
                Err(error) => format!("the report was not logged: {error}"),
            };
            let contradiction = describe_fraud(session.trust(), state.catalog(), proof)?;
            format!("fraud: {contradiction}; {outcome}; {evidence}")
        }
        Verdict::ChallengeIgnored(index) => format!("ignored the challenge at log index {index}"),
        Verdict::Unreachable(reason) => format!("unreachable (reported as {reason:?})"),
        Verdict::Incomplete(view) => format!("view {view} could not be opened completely"),
        Verdict::Excluded(status) => format!("already excluded ({status:?})"),
    })
}
