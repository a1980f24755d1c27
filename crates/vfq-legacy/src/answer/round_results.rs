//! The results of a round, each with its owner's signature and its path to a log entry.
//!
//! Only this module of `answer` uses [`vfq_verify::round`].

use anyhow::Result;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::ids::OwnerId;
use vfq_core::round::LogOrder;
use vfq_core::row_scan::RowScan;
use vfq_verify::answer::{ContributionError, ReportedReason};
use vfq_verify::round::SavedResults;
use vfq_verify::{Trust, VerifiedCheckpoint, VerifiedState};

/// What the targets of one row scan contributed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedRoundScan {
    /// The results, if there is any.
    pub results: Option<SavedResults>,
    /// The other targets, by ascending owner id.
    pub failures: Vec<(OwnerId, ReportedReason)>,
}

/// Returns the encoded cells of each owner, and appends the checkpoints that log them.
pub(super) fn verify_round_results(
    results: Option<SavedResults>,
    scan: &RowScan,
    (trust, state): (&Trust, &VerifiedState),
    checkpoints: &mut Vec<VerifiedCheckpoint>,
) -> Result<Vec<(OwnerId, Bytes)>> {
    let Some(results) = results else { return Ok(Vec::new()) };
    let (digest, mut contributions) = (scan.compute_digest(), Vec::new());
    for result in results.verify(trust, state, digest, &mut LogOrder::default())? {
        let cells = result.get_cells(&digest).map_err(ContributionError::Refused)?;
        contributions.push((result.owner(), cells));
        if !checkpoints.contains(result.checkpoint()) {
            checkpoints.push(result.checkpoint().clone());
        }
    }
    Ok(contributions)
}
