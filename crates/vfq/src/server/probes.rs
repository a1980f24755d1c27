//! The readiness and gauges of each server. They are read from its status at each request, so
//! they cost nothing between scrapes.

use std::time::Duration;

use anyhow::{bail, ensure};
use metrics::{describe_counter, describe_gauge, describe_histogram, gauge};
use vfq_certifier::Certifier;
use vfq_coordinator::Coordinator;
use vfq_core::state::OwnerStatus;
use vfq_owner::{FileReport, OwnerError, OwnerHandle, Status};
use vfq_registry::{NodeRole, Registry};

/// A registry with a majority signs a checkpoint every second.
const MAX_READY_CHECKPOINT_AGE: Duration = Duration::from_secs(5);

const SIZE_DESCRIPTION: &str = "The number of log entries in the latest checkpoint.";
const AGE_DESCRIPTION: &str = "The time since the latest checkpoint arrived, or since the start.";

/// A name, a description and a value.
type Gauge = (&'static str, &'static str, f64);

/// A server that can be monitored.
pub trait Probe {
    /// Returns why the server cannot do its job now.
    fn check_readiness(&self) -> anyhow::Result<()>;

    /// Returns the current values of its gauges.
    fn read_gauges(&self) -> Vec<Gauge>;

    /// Describes the counters and histograms that the server records itself.
    fn describe_metrics(&self) {}
}

impl Probe for Registry {
    fn check_readiness(&self) -> anyhow::Result<()> {
        let status = self.get_status();
        // `vfq steward recover` is all that the node can serve, and it can.
        if status.steward_action.is_some() {
            return Ok(());
        }
        if let Some(problem) = status.problem {
            bail!(problem);
        }
        ensure!(status.role != NodeRole::Recovering, "the node is recovering");
        ensure!(
            !status.lacks_history,
            "the node has yet to fetch {} blocks of the log; start every other node, and link any \
             archive with `vfq registry archive`",
            status.missing_block_count
        );
        check_checkpoint(status.checkpoint_size.unwrap_or(0), self.get_checkpoint_age())
    }

    fn read_gauges(&self) -> Vec<Gauge> {
        let status = self.get_status();
        let has_role = |role| f64::from(status.role == role);
        let (size, age) = (status.checkpoint_size.unwrap_or(0), self.get_checkpoint_age());
        vec![
            ("vfq_checkpoint_size", SIZE_DESCRIPTION, size as f64),
            ("vfq_checkpoint_age_seconds", AGE_DESCRIPTION, age.as_secs_f64()),
            ("vfq_registry_leader", "Whether the node leads.", has_role(NodeRole::Leader)),
            ("vfq_registry_term", "The Raft term.", status.term as f64),
            (
                "vfq_registry_needs_operator",
                "Whether the node cannot continue by itself.",
                f64::from(status.role == NodeRole::NeedsOperator),
            ),
            (
                "vfq_registry_damaged_blocks",
                "The archive blocks that await repair.",
                status.damaged_block_count as f64,
            ),
            (
                "vfq_registry_missing_blocks",
                "The archive blocks that the node has yet to fetch.",
                status.missing_block_count as f64,
            ),
        ]
    }

    fn describe_metrics(&self) {
        describe_counter!("vfq_registry_writes_total", "The answered writes, by outcome.");
        describe_histogram!(
            "vfq_registry_write_duration_seconds",
            "The time from a write's arrival to its receipt."
        );
    }
}

impl Probe for Coordinator {
    fn check_readiness(&self) -> anyhow::Result<()> {
        check_checkpoint(self.get_status().checkpoint_size, self.get_checkpoint_age())?;
        if let Some(reason) = self.get_refusal_reason() {
            anyhow::bail!(reason);
        }
        ensure!(self.is_warmed_up(), "owners may still be reconnecting");
        Ok(())
    }

    fn read_gauges(&self) -> Vec<Gauge> {
        let (status, age) = (self.get_status(), self.get_checkpoint_age());
        vec![
            ("vfq_checkpoint_size", SIZE_DESCRIPTION, status.checkpoint_size as f64),
            ("vfq_checkpoint_age_seconds", AGE_DESCRIPTION, age.as_secs_f64()),
            (
                "vfq_coordinator_serving_owners",
                "The owners that are connected and serving.",
                status.serving_owner_count as f64,
            ),
        ]
    }

    fn describe_metrics(&self) {
        describe_counter!(
            "vfq_coordinator_requests_total",
            "The ended requests, by kind and outcome."
        );
        describe_counter!(
            "vfq_coordinator_replies_total",
            "The replies of owners to lanes, by the outcome of their verification."
        );
        describe_counter!(
            "vfq_coordinator_unfed_entries_total",
            "The entries that a certifier has refused, or that its full queue has lost."
        );
        metrics::describe_gauge!(
            "vfq_coordinator_retained_bytes",
            "The memory of the retained rounds."
        );
        describe_histogram!(
            "vfq_coordinator_request_duration_seconds",
            "The time from a request's arrival to its end."
        );
    }
}

impl Probe for Certifier {
    fn check_readiness(&self) -> anyhow::Result<()> {
        let status = self.get_status();
        check_checkpoint(status.checkpoint_size, status.checkpoint_age)
    }

    fn read_gauges(&self) -> Vec<Gauge> {
        let status = self.get_status();
        vec![
            ("vfq_checkpoint_size", SIZE_DESCRIPTION, status.checkpoint_size as f64),
            ("vfq_checkpoint_age_seconds", AGE_DESCRIPTION, status.checkpoint_age.as_secs_f64()),
            ("vfq_certifier_periods", "The closed periods on disk.", status.period_count as f64),
            ("vfq_certifier_disk_bytes", "The size of data_directory.", status.disk_bytes as f64),
            (
                "vfq_certifier_overdue_owners",
                "The owners that are excluded as certificate_overdue.",
                status.overdue_owner_count as f64,
            ),
        ]
    }

    fn describe_metrics(&self) {
        for (name, description) in [
            ("vfq_certifier_fed_entries_total", "The received entries, by outcome."),
            ("vfq_certifier_exceptions_total", "The entries not rebuilt, by coordinator."),
            ("vfq_certifier_certificates_total", "The uploaded certificates, by outcome."),
            ("vfq_certifier_attestations_total", "The logged attestations."),
            ("vfq_certifier_evicted_periods_total", "The periods deleted for max_disk_mib."),
        ] {
            describe_counter!(name, description);
        }
        describe_histogram!("vfq_certifier_closing_seconds", "The time to rebuild a period.");
        describe_histogram!("vfq_certifier_verification_seconds", "The time to verify an upload.");
    }
}

impl Probe for OwnerHandle {
    fn check_readiness(&self) -> anyhow::Result<()> {
        let status = self.get_status();
        if let Some(loss) = status.row_loss {
            bail!(OwnerError::RowsLost(loss));
        }
        if !status.coordinators.iter().any(|coordinator| coordinator.is_connected) {
            let error = status.coordinators.into_iter().find_map(|coordinator| coordinator.error);
            bail!(error.unwrap_or_else(|| "no coordinator is connected".into()));
        }
        if let Some(error) = status.publication_error {
            bail!("the owner cannot publish: {error}");
        }
        if let Some(reason) = status.wait_reason.filter(|_| !status.is_ready) {
            bail!(reason);
        }
        ensure!(status.is_ready, "the owner cannot answer at its logged root yet");
        ensure!(status.is_query_log_writable, "the owner cannot write its query log");
        match status.registry_status {
            Some(OwnerStatus::Suspended) => bail!("the registry has suspended the owner"),
            Some(OwnerStatus::CertificateOverdue) => bail!("a period's certificate is overdue"),
            Some(OwnerStatus::ChallengeOverdue) => bail!("an audit challenge is overdue"),
            Some(OwnerStatus::Revoked) => bail!("the steward has revoked the owner"),
            Some(OwnerStatus::Active | OwnerStatus::NoRoot | OwnerStatus::NoRowCommitment)
            | None => Ok(()),
        }
    }

    fn read_gauges(&self) -> Vec<Gauge> {
        let status = self.get_status();
        let connected = status.coordinators.iter().filter(|coordinator| coordinator.is_connected);
        let count_files = |count: fn(&FileReport) -> usize| {
            status.file_reports.iter().map(count).sum::<usize>() as f64
        };
        record_last_loads(&status);
        let certification = &status.certification;
        vec![
            ("vfq_owner_version", "The latest logged version.", status.version as f64),
            ("vfq_owner_rows", "The live rows in that version.", status.committed_row_count as f64),
            (
                "vfq_owner_unpublished_rows",
                "The stored rows that no logged version has.",
                status.count_unpublished_rows() as f64,
            ),
            (
                "vfq_owner_retractions",
                "The rows retracted up to that version.",
                status.committed_retraction_count as f64,
            ),
            (
                "vfq_owner_pending_retractions",
                "The retractions that no compaction has purged.",
                status.pending_retraction_count as f64,
            ),
            (
                "vfq_owner_retractable_rows",
                "The rows left in the retraction quota.",
                status.retractable_row_count as f64,
            ),
            (
                "vfq_owner_waiting",
                "1 if the next version waits for the registry or the steward.",
                status.wait_reason.is_some().into(),
            ),
            (
                "vfq_owner_refused_files",
                "The watched files whose load has failed, or waits for one that has.",
                count_files(|report| report.refused.len()),
            ),
            (
                "vfq_owner_ignored_files",
                "The other files and directories that a watcher does not load.",
                count_files(|report| report.ignored.len()),
            ),
            (
                "vfq_owner_certifiers",
                "The certifiers that respond.",
                certification.certifier_count as f64,
            ),
            (
                "vfq_owner_due_periods",
                "The periods whose certificates they await.",
                certification.due_period_count as f64,
            ),
            (
                "vfq_owner_certificate_seconds",
                "The time that the latest certificate took.",
                certification.last_proving_time_ms as f64 / 1e3,
            ),
            (
                "vfq_owner_certificate_failing",
                "1 if the owner fails to prove a due period.",
                certification.error.is_some().into(),
            ),
            ("vfq_owner_coordinators", "The connected coordinators.", connected.count() as f64),
        ]
    }
}

/// Sets the gauge that has one value for each source.
fn record_last_loads(status: &Status) {
    const NAME: &str = "vfq_owner_last_load_timestamp_seconds";
    describe_gauge!(NAME, "The time of each source's last load.");
    for load in &status.last_loads {
        if let Some(time_ms) = load.stored_at_ms {
            let source = load.source.clone().unwrap_or_default();
            gauge!(NAME, "source" => source).set(time_ms as f64 / 1e3);
        }
    }
}

fn check_checkpoint(size: u64, age: Duration) -> anyhow::Result<()> {
    ensure!(size > 0, "there is no checkpoint yet");
    ensure!(age <= MAX_READY_CHECKPOINT_AGE, "the latest checkpoint arrived {age:.0?} ago");
    Ok(())
}
