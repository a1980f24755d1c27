//! Compares the downloaded views of one root with each other and with the owner's baselines.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use vfq_core::ids::ViewId;
use vfq_tree::PartialTree;
use vfq_verify::fraud::{FraudProof, LoggedRoot};
use vfq_verify::{Trust, VerifiedState};

use super::baseline::Baseline;
use super::download::ViewDownload;
use super::marginals::{OpenedView, find_fraud};
use super::plan::{AuditPlan, is_core_view};

/// The input of the CPU-bound part of an attempt.
pub(super) struct Comparison {
    pub trust: Trust,
    pub state: VerifiedState,
    pub plan: AuditPlan,
    pub root: Arc<LoggedRoot>,
    pub downloads: BTreeMap<ViewId, ViewDownload>,
    pub baselines: Vec<Baseline>,
}

impl Comparison {
    /// Compares the planned pairs of views, and each view with its baseline.
    pub fn find_fraud(&self) -> Option<FraudProof> {
        let find_index = |id| self.downloads.keys().position(|&other| other == id);
        let mut pairs: Vec<_> = self
            .plan
            .pairs
            .iter()
            .filter_map(|&[subset, superset]| Some([find_index(subset)?, find_index(superset)?]))
            .collect();
        let mut views: Vec<_> = self
            .downloads
            .values()
            .map(|ViewDownload { tree, scan, .. }| OpenedView { root: &self.root, tree, scan })
            .collect();

        let samples = self
            .baselines
            .iter()
            .flat_map(|baseline| baseline.samples.iter().map(|sample| (&*baseline.root, sample)));
        let earlier_views: Vec<_> = samples
            .filter_map(|(root, sample)| {
                let index = find_index(sample.scan.view)?;
                let mut tree = PartialTree::new(views[index].tree.view().clone());
                tree.add_proof(&sample.scan, root.signed.body.row_count, &sample.proof).ok()?;
                Some((index, root, tree, &sample.scan))
            })
            .collect();
        for (index, root, tree, scan) in &earlier_views {
            pairs.push([views.len(), *index]);
            views.push(OpenedView { root, tree, scan });
        }
        find_fraud(&self.trust, self.state.catalog(), &views, &pairs)
    }

    /// Samples the audited views. `total_bytes` is the budget for all owners.
    pub fn build_baseline(&self, total_bytes: usize, rng: &mut impl Rng) -> Baseline {
        let views = &self.plan.views;
        let has_core_views =
            views.iter().any(|&id| self.state.catalog().get_view(id).is_some_and(is_core_view));
        let trees = views.iter().map(|id| &self.downloads[id].tree).collect();
        Baseline::build(
            self.root.clone(),
            trees,
            has_core_views,
            total_bytes / self.state.owners().len(),
            rng,
        )
    }
}
