//! Proofs kept from earlier audits, against which no count may fall.
//!
//! Owners discard old versions within minutes, so only the auditor can preserve this evidence. If
//! a view exceeds its share of the memory, a random subtree is kept. The auditor cuts it out of the
//! whole view by itself, so the owner does not learn which cells it could lower undetected.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use vfq_core::ids::OwnerId;
use vfq_core::predicate::Predicate;
use vfq_core::scan::Scan;
use vfq_core::state::RegistryState;
use vfq_tree::PartialTree;
use vfq_verify::fraud::LoggedRoot;

/// The most baselines of one owner without core views. They share a quarter of its memory, so
/// declaring views cannot displace the baseline of the core views.
const MAX_OTHER_BASELINES: usize = 4;
/// The approximate memory of a [`LoggedRoot`].
const ROOT_BYTES: usize = 4_000;
/// The sizes of a sample. A smaller one is mostly path hashes, and a larger one is slow to compare.
const MIN_SAMPLE_BYTES: usize = 2_000;
const MAX_SAMPLE_BYTES: usize = 64_000;

/// Parts of owners' views at the roots that were last audited, newest first. Clones share proofs.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Baselines(BTreeMap<OwnerId, Vec<Baseline>>);

/// What is kept of one root.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Baseline {
    pub root: Arc<LoggedRoot>,
    pub samples: Vec<Arc<Sample>>,
    has_core_views: bool,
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
        baselines.retain_mut(|Baseline { root, samples, .. }| {
            samples.retain(|sample| catalog.get_view(sample.scan.view).is_some());
            Some(root.record_proof.record().reset_count) == reset_count
                && root.checkpoint.signed.key_set == *catalog.key_set()
        });
        baselines.clone()
    }

    /// Adds `baseline`, which replaces the earlier samples of its views.
    pub(super) fn insert(&mut self, baseline: Baseline) {
        let baselines = self.0.entry(baseline.root.signed.body.owner).or_default();
        baselines.retain_mut(|earlier| {
            earlier
                .samples
                .retain(|old| baseline.samples.iter().all(|new| new.scan.view != old.scan.view));
            !(earlier.has_core_views && baseline.has_core_views)
        });
        baselines.insert(0, baseline);
        baselines.retain(|baseline| !baseline.samples.is_empty());
        let mut free_slots = 0..MAX_OTHER_BASELINES;
        baselines.retain(|baseline| baseline.has_core_views || free_slots.next().is_some());
    }
}

impl Baseline {
    /// Samples the complete `trees` of `root`, within this baseline's share of `owner_bytes`.
    ///
    /// The smallest views are kept whole, because each covers every row. The last third of the
    /// share goes to random subtrees of the other views.
    pub fn build(
        root: Arc<LoggedRoot>,
        mut trees: Vec<&PartialTree>,
        has_core_views: bool,
        owner_bytes: usize,
        rng: &mut impl Rng,
    ) -> Self {
        let share_bytes = if has_core_views {
            owner_bytes / 4 * 3
        } else {
            owner_bytes / 4 / MAX_OTHER_BASELINES
        };
        let mut free_bytes = share_bytes.saturating_sub(ROOT_BYTES);
        let (reserved_bytes, mut samples) = (free_bytes / 3, Vec::new());
        let select_all = |tree: &PartialTree| Scan::select_cells(tree.view(), Predicate::TRUE);

        trees.sort_by_key(|tree| std::cmp::Reverse(tree.size_bytes()));
        while let Some(tree) = trees.last()
            && let Some(sample) = Sample::build(
                tree,
                select_all(tree),
                (free_bytes - reserved_bytes).min(MAX_SAMPLE_BYTES),
            )
        {
            free_bytes -= sample.proof.len();
            samples.push(Arc::new(sample));
            trees.pop();
        }
        trees.shuffle(rng);
        while let Some(tree) = trees.pop().filter(|_| free_bytes >= MIN_SAMPLE_BYTES) {
            let max_bytes =
                (free_bytes / (trees.len() + 1)).clamp(MIN_SAMPLE_BYTES, MAX_SAMPLE_BYTES);
            if let Some(sample) = Sample::select(tree, max_bytes, rng) {
                free_bytes -= sample.proof.len();
                samples.push(Arc::new(sample));
            }
        }
        Self { root, samples, has_core_views }
    }
}

impl Sample {
    /// Returns the largest subtree on a random path that has a proof of at most `max_bytes`.
    pub fn select(tree: &PartialTree, max_bytes: usize, rng: &mut impl Rng) -> Option<Self> {
        tree.descend_path(|| rng.random()).find_map(|scan| Self::build(tree, scan, max_bytes))
    }

    fn build(tree: &PartialTree, scan: Scan, max_bytes: usize) -> Option<Self> {
        let mut proof = tree.prove_within(&scan, max_bytes).ok()?;
        proof.shrink_to_fit();
        Some(Self { scan, proof })
    }
}
