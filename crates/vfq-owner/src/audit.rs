//! The on-site audit: recomputes an owner's logged root from its rows.
//!
//! It reads the data directory itself and writes nothing, so it does not depend on the owner's
//! process, which may run meanwhile. The journal and the snapshots only supply the shapes of the
//! trees: every cell that the logged root commits to is compared with one computed from the rows.

use std::sync::Arc;
use std::time::Duration;

use rayon::prelude::*;
use serde::Serialize;
use tokio_util::sync::CancellationToken;
use vfq_core::hash::Hash;
use vfq_core::ids::ViewId;
use vfq_core::root::OwnerRoot;
use vfq_core::state::Catalog;
use vfq_net::LinkOptions;
use vfq_row_proof::{Layout, seal_segment};
use vfq_rows::RowSource;
use vfq_store::{RowLogRange, StoredRows};

use crate::aggregation::Aggregator;
use crate::config::OwnerConfig;
use crate::coordinator_list::read_known_endpoints;
use crate::coordinators::Coordinators;
use crate::error::OwnerError;
use crate::identity::Identity;
use crate::replay::Replay;
use crate::storage::journal::read_journal;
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
    /// The number of views that were compared with the rows.
    pub view_count: usize,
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
    #[error("the views of the logged root cannot be reproduced from the stored rows")]
    ViewsNotReproducible,
    #[error("view {0} of the logged root has cells that differ from the stored rows")]
    FalseView(ViewId),
    #[error("the logged row commitment holds other rows than the stored ones")]
    RowCommitmentMismatch,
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
        view_count: 0,
        findings: Vec::new(),
    };
    let workers = WorkerPool::new(config.limits.cpu_cores);
    let job = workers.run_job(Queue::Foreground, move || {
        let rows = StoredRows::open(&config.data_directory, history)?;
        match report.check_root(&config, &identity, state.catalog(), &rows) {
            Err(OwnerError::InvalidFile(reason)) => {
                report.findings.push(Finding::UnreadableRows(reason))
            }
            Err(OwnerError::NotReproducible { .. }) => {
                report.findings.push(Finding::ViewsNotReproducible)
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
        config: &OwnerConfig,
        identity: &Identity,
        catalog: &Catalog,
        rows: &StoredRows,
    ) -> Result<(), OwnerError> {
        let root = &self.root;
        let aggregator = Aggregator {
            rows,
            #[cfg(feature = "simulation")]
            interceptor: None,
            cancellation: &CancellationToken::new(),
        };
        // The journal is read first, before a running owner can move far beyond `root`.
        let (mut records, _) = read_journal(&config.data_directory)?;
        records.retain(|record| record.root().version <= root.version);
        let mut replay = Replay::new(config.data_directory.clone(), catalog.clone(), records, 1);
        let restored = replay.restore_versions(&aggregator, 1);
        if compute_row_log_root(rows, identity, root.row_count)? != root.row_log_root {
            self.findings.push(Finding::RowLogMismatch);
        }
        if let Some(commitment) = &root.row_commitment {
            let seal =
                |range| seal_segment(&identity.blinding_key, catalog.attributes(), rows, range);
            let layout = Layout {
                segments: commitment
                    .list_ranges()
                    .into_iter()
                    .map(|range| Ok(seal(range)?.summary))
                    .collect::<Result<_, OwnerError>>()?,
            };
            if layout.compute_commitment() != commitment.hash {
                self.findings.push(Finding::RowCommitmentMismatch);
            }
        }
        if self.findings.is_empty()
            && replay.records().last().is_none_or(|last| last.root() != root)
        {
            return Err(OwnerError::VersionNotJournaled { version: root.version });
        }
        let version =
            restored?.pop().filter(|version| replay.records()[version.record_index].root() == root);
        let version = version.ok_or(OwnerError::NotReproducible { version: root.version })?;
        let (views, committed_hashes): (Vec<_>, Vec<_>) = Vec::from_iter(version.views.iter())
            .into_par_iter()
            .with_max_len(1)
            .map(|tree| ((tree.view().clone(), root.row_count), tree.hash_cells()))
            .unzip();
        // The committed trees are freed before the expected ones are built.
        drop(version);
        let expected_trees = aggregator.build_trees(views)?;
        self.view_count = expected_trees.len();
        let pairs = expected_trees.into_par_iter().zip_eq(committed_hashes).with_max_len(1);
        let mismatches =
            pairs.filter(|(expected, committed_hash)| expected.hash_cells() != *committed_hash);
        self.findings.par_extend(mismatches.map(|(tree, _)| Finding::FalseView(tree.view().id)));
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
