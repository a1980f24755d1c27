//! `vfq audit`: audits owners remotely, and submits fraud proofs.

use std::io::{Write, stdout};
use std::num::{NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use anyhow::anyhow;
use futures::StreamExt;
use vfq_audit::{AuditOptions, AuditOutcome, AuditReport, Auditor};
use vfq_client::{ClientConfig, Finding, QueryError, Session};
use vfq_core::ids::OwnerId;
use vfq_files::FileError;

use super::evidence::{describe_fraud, save_fraud_evidence};
use super::session::ConfigArgument;
use crate::exit::{CommandResult, Failure, FailureKind};
use crate::process::{block_on, wait_for_shutdown_signal};

const RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct AuditCommand {
    #[command(flatten)]
    config: ConfigArgument,
    /// Audit every owner once, instead of running until SIGINT or SIGTERM
    #[arg(long)]
    once: bool,
    /// Audit only this owner, once; can be repeated
    #[arg(long = "owner", value_name = "OWNER_ID")]
    owners: Vec<u32>,
    /// The mean download rate [default: 1000000, or 10000000 with --once or --owner]
    #[arg(long, value_name = "BYTES")]
    bytes_per_second: Option<NonZeroU64>,
    /// The mean CPU use of the auditor and the owners, in percent of one core [default: 50, or 200
    /// with --once or --owner]
    #[arg(long, value_name = "PERCENT")]
    cpu_percent: Option<NonZeroU32>,
    /// Where to write fraud proofs
    #[arg(long = "evidence-dir", value_name = "DIR", default_value = ".")]
    evidence_directory: PathBuf,
}

#[derive(Default)]
struct Summary {
    audit_count: u64,
    violation_count: u64,
    unfinished_count: u64,
    /// The owners that were not audited because of their status.
    excluded_count: u64,
    downloaded_bytes: u64,
}

impl AuditCommand {
    pub fn run(self) -> CommandResult {
        let config = ClientConfig::read(&self.config.path).map_err(Failure::usage)?;
        let defaults =
            if self.is_finite() { AuditOptions::for_foreground() } else { AuditOptions::default() };
        let options = AuditOptions {
            bytes_per_second: self.bytes_per_second.unwrap_or(defaults.bytes_per_second),
            cpu_percent: self.cpu_percent.unwrap_or(defaults.cpu_percent),
        };
        block_on(async {
            let session = self.connect_session(&config).await?;
            session.require_analyst()?;
            let auditor = Auditor::new(session.clone(), options);
            let mut summary = Summary::default();
            let result = tokio::select! {
                result = self.run_audits(&session, &auditor, &mut summary) => result,
                result = wait_for_shutdown_signal() => {
                    result.map_err(Failure::from).and_then(|()| self.check_interruption())
                }
            };
            let result = result.and_then(|()| summary.report(self.is_finite()));
            if !self.is_finite() || summary.violation_count == 0 {
                return result;
            }
            // A repeated audit would skip the excluded owner, so no later error may hide a violation.
            if let Err(failure) = result {
                failure.report();
            }
            let Summary { audit_count, violation_count, .. } = summary;
            let error = anyhow!("{violation_count} of {audit_count} audits failed");
            Err(Failure::new(FailureKind::Verification, error))
        })
    }

    fn is_finite(&self) -> bool {
        self.once || !self.owners.is_empty()
    }

    /// A signal is the regular end only of a continuous audit.
    fn check_interruption(&self) -> CommandResult {
        if self.is_finite() {
            let error = anyhow!("a signal interrupted the audit before it finished");
            return Err(Failure::new(FailureKind::Unavailable, error));
        }
        Ok(())
    }

    /// A continuous audit stops only for a fork, a new epoch or an invalid file. Any other error, a
    /// denial included, can pass or can come from one untrusted coordinator, which must not be able
    /// to end auditing.
    fn should_retry(&self, error: &QueryError) -> bool {
        !self.is_finite()
            && !matches!(
                error,
                QueryError::Fork { .. }
                    | QueryError::NewEpoch(_)
                    | QueryError::Input(_)
                    | QueryError::File(FileError::Invalid { .. })
            )
    }

    async fn connect_session(&self, config: &ClientConfig) -> CommandResult<Session> {
        loop {
            match Session::connect(config).await {
                Err(error) if self.should_retry(&error) => {
                    tracing::warn!("{error}");
                    tokio::time::sleep(RETRY_DELAY).await;
                }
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
            auditor.audit_owners(futures::stream::iter(self.select_owners(session)?)).left_stream()
        } else {
            auditor.audit_continuously().right_stream()
        });
        while let Some(report) = reports.next().await {
            match report {
                Ok(report) => self.handle_report(session, &report, summary)?,
                Err(error) if self.should_retry(&error) => tracing::warn!("{error}"),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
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
        use AuditOutcome::{Checked, Excluded, MissingResults, PartlyAnswered, Unreachable};
        let outcome = &report.outcome;
        summary.audit_count += 1;
        summary.downloaded_bytes += report.downloaded_bytes;
        summary.violation_count +=
            u64::from(matches!(outcome, Checked(Finding::Fraud { .. } | Finding::Withheld)));
        summary.unfinished_count += u64::from(matches!(outcome, Unreachable | MissingResults(_)));
        summary.excluded_count += u64::from(matches!(outcome, Excluded(_)));
        let line = describe_outcome(session, outcome, &self.evidence_directory)?;
        let is_routine =
            matches!(outcome, Checked(Finding::Proved) | PartlyAnswered(_) | Excluded(_));
        if self.is_finite() || !is_routine {
            writeln!(stdout(), "owner {}: {line}", report.owner)?;
        }
        Ok(())
    }
}

impl Summary {
    fn report(&self, is_finite: bool) -> CommandResult {
        let Self { audit_count, violation_count, unfinished_count, downloaded_bytes, .. } = self;
        let megabytes = *downloaded_bytes as f64 / 1e6;
        writeln!(
            stdout(),
            "audits: {audit_count}, violations: {violation_count}, unfinished: {unfinished_count}, downloaded: {megabytes:.1} MB"
        )?;
        if is_finite && *audit_count > 0 && unfinished_count + self.excluded_count == *audit_count {
            let error = anyhow!("none of {audit_count} audits finished");
            return Err(Failure::new(FailureKind::Unavailable, error));
        }
        Ok(())
    }
}

/// Describes `outcome`, and saves its evidence in `evidence_directory`.
fn describe_outcome(
    session: &Session,
    outcome: &AuditOutcome,
    evidence_directory: &Path,
) -> CommandResult<String> {
    use AuditOutcome::{Checked, Excluded, MissingResults, PartlyAnswered, Unreachable};
    Ok(match outcome {
        Checked(Finding::Proved) => "consistent".into(),
        Checked(Finding::Fraud { proof, state, report }) => {
            let evidence = save_fraud_evidence(evidence_directory, proof, state);
            let report = match report {
                Ok(index) => format!("suspended at log index {index}"),
                Err(error) => format!("the report was not logged: {error}"),
            };
            let contradiction = describe_fraud(session.trust(), state.catalog(), proof)?;
            format!("fraud: {contradiction}; {report}; {evidence}")
        }
        Checked(Finding::Withheld) => "gave no row proof, although it was connected".into(),
        PartlyAnswered(scan_count) => {
            format!("consistent, with {scan_count} of its scans unanswered")
        }
        MissingResults(scan_count) | Checked(Finding::InvalidClaims(scan_count)) => {
            format!("no valid result arrived for {scan_count} of its scans")
        }
        Unreachable | Checked(Finding::Unreachable) => "unreachable".into(),
        Excluded(status) => format!("already excluded ({status:?})"),
    })
}
