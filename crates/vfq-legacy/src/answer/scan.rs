//! The contributions to one scan. They stay encoded, and are decoded for each use.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::{CellCodec, Cells};
use vfq_core::scan::Scan;
use vfq_core::view::View;
use vfq_verify::VerifiedState;
use vfq_verify::answer::{
    AnswerError, ContributionError, ExclusionReason, Participants, ReportedReason,
};

use crate::tree::verify_tree_proof;

/// Owners, each with the reason for which it has not contributed.
pub(super) type Reports = Vec<(OwnerId, ReportedReason)>;

/// What the targets of one view scan contributed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedViewScan {
    /// The tree proofs.
    pub proofs: Vec<(OwnerId, Bytes)>,
    /// The other targets, by ascending owner id.
    pub failures: Vec<(OwnerId, ReportedReason)>,
}

/// What a contribution consists of.
pub(super) enum Source {
    /// A tree proof of this scan.
    View(Arc<View>, Scan),
    /// Encoded cells from a round.
    Round(CellCodec),
}

pub(super) struct CollectedScan {
    pub source: Source,
    /// The owners that must contribute, each with its partition.
    pub targets: BTreeMap<OwnerId, u32>,
    contributions: BTreeMap<OwnerId, Bytes>,
}

impl CollectedScan {
    pub fn new(source: Source, targets: impl IntoIterator<Item = (OwnerId, u32)>) -> Self {
        Self { source, targets: BTreeMap::from_iter(targets), contributions: BTreeMap::new() }
    }

    pub fn view(&self) -> Option<&Arc<View>> {
        if let Source::View(view, _) = &self.source { Some(view) } else { None }
    }

    /// Excludes the targets whose roots lack the scan's view.
    pub fn exclude_owners_without_view(&self, state: &VerifiedState, owners: &mut Participants) {
        let Some(view) = self.view() else { return };
        for record in self.targets.keys().filter_map(|&owner| state.get_owner(owner)) {
            if !record.has_view(view) {
                owners.exclude_owner(record.id(), ExclusionReason::MissingView);
            }
        }
    }

    /// Verifies `contributions`, and returns the targets without one. `owners` must have only the
    /// exclusions that follow from `state`.
    pub fn add_contributions(
        &mut self,
        contributions: Vec<(OwnerId, Bytes)>,
        state: &VerifiedState,
        owners: &Participants,
    ) -> Result<BTreeSet<OwnerId>> {
        let mut missing = BTreeSet::from_iter(self.targets.keys().copied());
        missing.retain(|&owner| owners.get_exclusion(owner).is_none());
        for (owner, contribution) in contributions {
            let add_contribution = || {
                ensure!(!self.contributions.contains_key(&owner), ContributionError::Duplicate);
                ensure!(missing.remove(&owner), ContributionError::Unexpected);
                self.decode_cells(owner, &contribution, state)?;
                Ok(self.contributions.insert(owner, contribution))
            };
            add_contribution()
                .with_context(|| format!("the contribution of owner {owner} is rejected"))?;
        }
        Ok(missing)
    }

    /// Returns the cells of `owner` if it has contributed. Those of a view have all its measures.
    pub fn read_cells(&self, owner: OwnerId, state: &VerifiedState) -> Option<Cells> {
        let cells = self.decode_cells(owner, self.contributions.get(&owner)?, state);
        Some(cells.expect("add_contributions has accepted the same bytes"))
    }

    fn decode_cells(&self, owner: OwnerId, bytes: &[u8], state: &VerifiedState) -> Result<Cells> {
        let root = state.get_owner(owner).and_then(|record| record.current_root());
        let root = root.expect("an owner without a root is excluded");
        match &self.source {
            Source::View(view, scan) => verify_tree_proof(view, scan, root, bytes),
            Source::Round(codec) => Ok(codec.decode_cells(bytes, root.row_count)?),
        }
    }
}

/// Checks that `failures` lists the `missing` targets of the scan with `scan_index`, apart from
/// those that `exclusions` leaves out for another statement.
pub(super) fn check_failures(
    scan_index: usize,
    failures: &Reports,
    mut missing: BTreeSet<OwnerId>,
    exclusions: &Reports,
) -> Result<()> {
    let last_reasons = BTreeMap::from_iter(exclusions.iter().copied());
    let (listed, reasons): (Vec<_>, Vec<_>) = failures.iter().copied().unzip();
    missing.retain(|owner| {
        listed.contains(owner) || last_reasons.get(owner) != Some(&ReportedReason::OtherStatement)
    });
    ensure!(
        !reasons.contains(&ReportedReason::OtherStatement) && missing.iter().eq(&listed),
        AnswerError::UnreportedExclusion(scan_index)
    );
    Ok(())
}
