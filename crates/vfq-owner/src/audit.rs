//! The on-site audit: recomputes an owner's logged root from its rows.
//!
//! It reads the data directory itself and writes nothing, so it does not depend on the owner's
//! process, which may run meanwhile.

use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use serde::Serialize;
use vfq_core::hash::Hash;
use vfq_core::root::OwnerRoot;
use vfq_core::state::Catalog;
use vfq_net::LinkOptions;
use vfq_row_proof::{Layout, Lists, SegmentLocation};
use vfq_rows::RowSource;
use vfq_store::LoadHistory;
use vfq_store::{RowLogRange, StoredRows};

use crate::commitment::{Commitment, PurgedRows};
use crate::config::OwnerConfig;
use crate::coordinators::{Coordinators, read_known_endpoints};
use crate::error::OwnerError;
use crate::identity::Identity;
use crate::workers::{Queue, WorkerPool};

const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(20);
/// The number of rows that one job hashes.
const HASH_JOB_ROWS: u64 = 1 << 20;

/// The result of an audit. The owner passes if there are no findings.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct AuditReport {
    /// The size of the fresh checkpoint that supplied `root`.
    pub checkpoint_size: u64,
    /// The logged root.
    pub root: OwnerRoot,
    /// Every difference between the root and the rows.
    pub findings: Vec<Finding>,
}

/// A difference between a logged root and the stored rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum Finding {
    #[error("the committed rows cannot be read: {0}")]
    UnreadableRows(String),
    #[error("the stored rows do not hash to the logged row log root")]
    RowLogMismatch,
    #[error("the logged root has {logged_count} retractions, but only {stored_count} are stored")]
    MissingRetractions { stored_count: u64, logged_count: u64 },
    #[error("the logged row commitment holds other rows or retractions than the stored ones")]
    RowCommitmentMismatch,
    #[error("the stored loads that changed no row differ from the {logged_count} logged ones")]
    RowlessLoadMismatch { logged_count: u64 },
}

/// Audits the owner with `config` at a fresh checkpoint.
pub async fn audit_owner(
    config: OwnerConfig,
    history: Option<Arc<dyn RowSource>>,
) -> Result<AuditReport, OwnerError> {
    let identity = Arc::new(Identity::read(&config)?);
    let coordinators = Coordinators::new(
        identity.clone(),
        LinkOptions::default(),
        #[cfg(feature = "simulation")]
        crate::Availability::Online,
    );
    let endpoints = read_known_endpoints(&config);
    let state = tokio::select! {
        state = coordinators.wait_for_state(|_| true) => state,
        _ = tokio::time::timeout(CHECKPOINT_TIMEOUT, coordinators.follow_state(&endpoints)) => {
            return Err(OwnerError::Timeout { timeout: CHECKPOINT_TIMEOUT, cause: None });
        }
    };
    drop(coordinators);
    let mut report = AuditReport {
        checkpoint_size: state.checkpoint().size(),
        root: state.record().current_root().ok_or(OwnerError::NoRoot)?.clone(),
        findings: Vec::new(),
    };
    let workers = WorkerPool::new(config.limits.cpu_cores);
    let job = workers.run_job(Queue::Foreground, move || {
        let rows = StoredRows::open(&config.data_directory, history)?;
        match report.check_root(&identity, state.catalog(), &rows) {
            Err(OwnerError::InvalidFile(reason)) => {
                report.findings.push(Finding::UnreadableRows(reason))
            }
            result => result?,
        }
        Ok(report)
    });
    job.await
}

impl AuditReport {
    fn check_root(
        &mut self,
        identity: &Identity,
        catalog: &Catalog,
        rows: &StoredRows,
    ) -> Result<(), OwnerError> {
        let root = &self.root;
        if compute_row_log_root(rows, identity, root.count_appended_rows())? != root.row_log_root {
            self.findings.push(Finding::RowLogMismatch);
        }
        let LoadHistory { rowless_count, rowless_digest, .. } = LoadHistory::from_root(root);
        if rows.hash_rowless_loads(&identity.row_hasher, rowless_count) != rowless_digest {
            self.findings.push(Finding::RowlessLoadMismatch { logged_count: rowless_count });
        }
        let Some(commitment) = Commitment::from_root(root) else { return Ok(()) };
        let (stored_count, logged_count) =
            (rows.get_position().retracted_count, root.counters.retracted_count);
        if stored_count < logged_count {
            self.findings.push(Finding::MissingRetractions { stored_count, logged_count });
            return Ok(());
        }
        let rows = PurgedRows::new(rows.clone(), commitment.purged_count);
        let encode_list = |locations: Vec<SegmentLocation>| {
            let segments = locations.into_iter().map(|location| {
                Ok(rows
                    .encode_segment(&identity.blinding_key, catalog.attributes(), &location)?
                    .summary)
            });
            Ok::<_, OwnerError>(Layout { segments: segments.collect::<Result<_, OwnerError>>()? })
        };
        let locations = rows.locate_commitment(&commitment);
        let layouts = Lists {
            rows: encode_list(locations.rows)?,
            retractions: encode_list(locations.retractions)?,
        };
        if layouts.compute_commitment() != commitment.get_hash() {
            self.findings.push(Finding::RowCommitmentMismatch);
        }
        Ok(())
    }
}

fn compute_row_log_root(
    rows: &StoredRows,
    identity: &Identity,
    row_count: u64,
) -> Result<Hash, OwnerError> {
    let ranges = (0..row_count.div_ceil(HASH_JOB_ROWS)).into_par_iter().map(|index| {
        let start = index * HASH_JOB_ROWS;
        rows.hash_rows(&identity.row_hasher, start..row_count.min(start + HASH_JOB_ROWS))
    });
    let mut row_log = RowLogRange::empty(0);
    ranges.collect::<Result<Vec<_>, _>>()?.iter().for_each(|range| row_log.append(range));
    Ok(row_log.root())
}
