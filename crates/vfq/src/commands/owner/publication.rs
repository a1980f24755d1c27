//! Waits until a checkpoint includes a stored change, and reports that.

use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use vfq_owner::{ControlClient, OwnerError, Publication, Status, WaitReason};
use vfq_store::StoredLoad;

use super::classify_error;
use crate::exit::{CommandResult, Failure, FailureKind};
use crate::output::{escape_for_terminal, print_diagnostic};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// The time in which the owner finds that its retractions must wait, unless the load is large.
const MAX_POLL_DURATION: Duration = Duration::from_secs(2);
/// Tells `vfq owner watch` that a load is stored, and waits only for the rate of retractions.
pub const DEFERRED_EXIT_CODE: i32 = 75;

pub fn describe_publication(publication: &Publication) -> String {
    let (root, checkpoint_size) = (publication.root(), publication.receipt.checkpoint.body.size);
    format!(
        "checkpoint {checkpoint_size} includes version {} with {} rows",
        root.version, root.row_count
    )
}

/// Prints the `summary` of the `stored` change once it is published. With `is_deferrable`, exits instead
/// of waiting for the rate of retractions, so that one root can publish the next loads too.
pub async fn report_publication(
    client: &mut ControlClient,
    stored: StoredLoad,
    summary: &str,
    is_deferrable: bool,
) -> CommandResult {
    let summary = escape_for_terminal(summary);
    let report_delay = |reason| {
        if is_deferrable {
            print_diagnostic(format_args!("{summary}; {reason}"));
            std::process::exit(DEFERRED_EXIT_CODE);
        }
        print_diagnostic(format_args!("note: {reason}"));
    };
    let error = match wait_for_publication(client, stored, report_delay).await {
        Ok(publication) => {
            if publication.root().is_reloading()
                && let Ok(Status { wait_reason: Some(reason), .. }) = client.get_status().await
            {
                print_diagnostic(format_args!("note: {reason}"));
            }
            let result =
                writeln!(io::stdout(), "{summary}; {}", describe_publication(&publication));
            return result.map_err(|error| {
                report_failed_output(&summary, format!("standard output: {error}"))
            });
        }
        Err(OwnerError::RowsLost(loss)) => anyhow!("{summary}, but {loss}"),
        Err(error @ (OwnerError::Timeout { .. } | OwnerError::Stopped)) => anyhow!(
            "{summary}, but {error}. The owner publishes the rows as soon as it can; repeating this \
             command waits for that and adds nothing"
        ),
        Err(error) => return Err(classify_error(error)),
    };
    Err(Failure::new(FailureKind::Unavailable, error))
}

/// Reports a write that failed after the commit. Exit codes 1 and 2 would say that no row is stored.
pub fn report_failed_output(summary: &str, error: impl Display) -> Failure {
    let error = anyhow!("{summary}, but cannot write {error}; repeating this command adds nothing");
    Failure::new(FailureKind::Unavailable, error)
}

/// The registry's limit on the rate of retractions is no outage, so the timeout does not apply to it.
async fn wait_for_publication(
    client: &mut ControlClient,
    stored: StoredLoad,
    report_delay: impl Fn(WaitReason),
) -> Result<Publication, OwnerError> {
    let (mut has_printed_note, mut timeout) = (false, None);
    let poll_deadline = Instant::now() + MAX_POLL_DURATION;
    loop {
        let status = client.get_status().await?;
        let has_pending_retractions = status.committed_retraction_count < stored.retractions.end;
        match (status.wait_reason, timeout.take()) {
            (Some(reason @ WaitReason::RetractionRate { .. }), _) if has_pending_retractions => {
                if !std::mem::replace(&mut has_printed_note, true) {
                    report_delay(reason);
                }
            }
            (Some(reason), Some(timeout)) => {
                print_diagnostic(format_args!("note: {reason}"));
                return Err(timeout);
            }
            (None, Some(timeout)) => return Err(timeout),
            _ if has_pending_retractions && status.is_ready && Instant::now() < poll_deadline => {}
            _ => match client.wait_until_published(stored.clone()).await {
                Err(error @ OwnerError::Timeout { .. }) => timeout = Some(error),
                outcome => return outcome,
            },
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
