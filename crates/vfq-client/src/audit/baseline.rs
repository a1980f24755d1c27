//! Proofs kept from earlier audits, against which no count may fall.
//!
//! Owners discard old versions within minutes, so only the auditor can preserve this evidence. If
//! a view exceeds its share of the memory, a random subtree is kept. The auditor cuts it out of the
//! whole view by itself, so the owner does not learn which cells it could lower undetected.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use serde::{Deserialize, Serialize};
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::scan::Scan;
use vfq_core::state::{Catalog, RegistryState};
use vfq_tree::PartialTree;
use vfq_verify::fraud::LoggedRoot;

use super::plan::is_core_view;

/// The most roots of one owner that baselines refer to. Each takes about 4 KB beyond the budget.
const MAX_ROOTS_PER_OWNER: usize = 8;

/// Parts of owners' views at the roots that were last audited, oldest first. Clones share proofs.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Baselines(BTreeMap<OwnerId, Vec<Baseline>>);

/// What is kept of one root.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Baseline {
    pub root: Arc<LoggedRoot>,
    pub samples: Vec<Arc<Sample>>,
}

/// The proof of some cells of one view.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Sample {
    pub scan: Scan,
    pub proof: Vec<u8>,
}

impl Baselines {
    /// Returns the baselines of `owner`, after discarding those that are no longer evidence.
    pub(super) fn get_valid(&mut self, state: &RegistryState, owner: OwnerId) -> Vec<Baseline> {
        let (catalog, reset_count) =
            (state.catalog(), state.get_owner(owner).map(|record| record.reset_count));
        let baselines = self.0.entry(owner).or_default();
        baselines.retain_mut(|Baseline { root, samples }| {
            samples.retain(|sample| catalog.get_view(sample.scan.view).is_some());
            Some(root.record_proof.record().reset_count) == reset_count
                && root.checkpoint.signed.key_set == *catalog.key_set()
        });
        baselines.clone()
    }

    /// Adds `baseline`, whose samples replace the earlier ones of their views.
    pub(super) fn insert(&mut self, catalog: &Catalog, baseline: Baseline) {
        let baselines = self.0.entry(baseline.root.signed.body.owner).or_default();
        for earlier in baselines.iter_mut() {
            earlier
                .samples
                .retain(|old| baseline.samples.iter().all(|new| new.scan.view != old.scan.view));
        }
        baselines.push(baseline);
        baselines.retain(|baseline| !baseline.samples.is_empty());
        if baselines.len() > MAX_ROOTS_PER_OWNER {
            let lacks_core_view = |baseline: &Baseline| {
                !baseline
                    .samples
                    .iter()
                    .any(|sample| catalog.get_view(sample.scan.view).is_some_and(is_core_view))
            };
            baselines.remove(baselines.iter().position(lacks_core_view).unwrap_or(0));
        }
    }
}

/// Returns the size limit of a sample of `view`. The core views share three quarters of
/// `owner_bytes`, however many other views analysts declare.
pub(super) fn compute_sample_limit(catalog: &Catalog, view: ViewId, owner_bytes: usize) -> usize {
    let is_core = catalog.get_view(view).is_some_and(is_core_view);
    let view_count =
        catalog.views().iter().filter(|record| is_core_view(record) == is_core).count();
    owner_bytes / 4 * if is_core { 3 } else { 1 } / view_count.max(1)
}

impl Sample {
    /// Returns the cells of `scan`, or else a random subtree with a proof of at most `max_bytes`.
    pub fn select(
        tree: &PartialTree,
        scan: &Scan,
        row_count: u64,
        max_bytes: usize,
        rng: &mut impl Rng,
    ) -> Option<Self> {
        let build_sample = |scan: Scan| {
            Some(Self {
                proof: tree.prove(&scan).ok().filter(|proof| proof.len() <= max_bytes)?,
                scan,
            })
        };
        if let Some(sample) = build_sample(scan.clone()) {
            return Some(sample);
        }
        let random_key = tree.select_leaf(scan, |leaf_count| rng.random_ratio(1, leaf_count))?;
        // The subtrees beside the path to a cell hold about a half, a quarter, ... of the view.
        let (view, mut path) = (tree.view(), PartialTree::new(tree.view().clone()));
        let path_scan = Scan::select_keys(view, &[random_key]);
        path.add_proof(&path_scan, row_count, &tree.prove(&path_scan).ok()?).ok()?;
        let subtrees = path.list_gaps(scan).ok()?;
        let scans =
            subtrees.iter().map(|gap| Scan::select_box(view, &gap.first_key, &gap.last_key));
        scans.filter_map(build_sample).max_by_key(|sample| sample.proof.len())
    }
}
