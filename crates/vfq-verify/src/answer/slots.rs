//! Tracks which targets of one scan have contributed, so that each counts at most once.

use bytes::Bytes;
use vfq_core::ids::OwnerId;
use vfq_core::round::Refusal;
use vfq_core::row_scan::CellError;

use super::ReportedReason;

/// The reason that a contribution is not counted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum ContributionError {
    #[error("the scan does not expect a contribution from this owner")]
    Unexpected,
    #[error("the owner has already contributed to the scan")]
    Duplicate,
    #[error(transparent)]
    Cells(#[from] CellError),
    #[error("the result belongs to another round or scan")]
    OtherRound,
    #[error("the result has no cells for the scan: {0:?}")]
    Refused(Refusal),
    #[error("the block withholds the result: {0:?}")]
    Withheld(Refusal),
    #[error("the result has no valid tag or opening")]
    InvalidTag,
    #[error("the log is not known to commit to the result")]
    NotLogged,
    #[error("the scan has several askers, and an earlier entry has the owner")]
    Repeated,
    #[error("the scan would have too many groups")]
    TooManyGroups,
}

/// What the targets of one scan contributed.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ScanContributions {
    /// The encoded cells, by ascending owner id.
    pub proofs: Vec<(OwnerId, Bytes)>,
    /// The other targets, by ascending owner id.
    pub failures: Vec<(OwnerId, ReportedReason)>,
}

/// The state of each owner's contribution to one scan.
pub struct Slots(Vec<Slot>);

#[derive(Clone)]
enum Slot {
    Unexpected,
    Missing {
        partition: u32,
        reason: ReportedReason,
    },
    Filled {
        partition: u32,
        contribution: Bytes,
    },
    /// The contribution is authentic, and was dropped to keep the scan within its group limit.
    Dropped,
}

impl Slots {
    /// Expects a contribution from each of `targets`, which come with their partitions.
    pub(super) fn new(owner_count: usize, targets: &[(OwnerId, u32)]) -> Self {
        let mut slots = vec![Slot::Unexpected; owner_count];
        for &(owner, partition) in targets {
            slots[owner.index()] = Slot::Missing { partition, reason: ReportedReason::Timeout };
        }
        Self(slots)
    }

    /// Returns whether a contribution from `owner` is still expected.
    pub fn is_missing(&self, owner: OwnerId) -> bool {
        self.find_missing_partition(owner).is_some()
    }

    /// Returns the partition of `owner` if its contribution is still expected.
    pub(super) fn find_missing_partition(&self, owner: OwnerId) -> Option<u32> {
        let &Slot::Missing { partition, .. } = self.0.get(owner.index())? else { return None };
        Some(partition)
    }

    /// Returns whether the totals include a contribution from `owner`.
    pub fn is_filled(&self, owner: OwnerId) -> bool {
        self.get_contribution(owner).is_some()
    }

    /// Iterates over the contributions, by ascending owner id.
    pub fn list_filled(&self) -> impl Iterator<Item = (OwnerId, &Bytes)> {
        self.list_contributions().map(|(owner, _, contribution)| (owner, contribution))
    }

    /// Iterates over the owners whose contributions are still expected, by ascending id.
    pub fn list_missing(&self) -> impl Iterator<Item = (OwnerId, ReportedReason)> {
        self.list_failures().filter(|&(owner, _)| self.is_missing(owner))
    }

    /// Returns the first owner whose contribution the group limit has dropped.
    pub fn find_dropped_owner(&self) -> Option<OwnerId> {
        let index = self.0.iter().position(|slot| matches!(slot, Slot::Dropped))?;
        Some(OwnerId(index as u32))
    }

    /// Iterates over the targets that the totals do not include, by ascending id.
    pub(super) fn list_failures(&self) -> impl Iterator<Item = (OwnerId, ReportedReason)> {
        (0..).map(OwnerId).zip(&self.0).filter_map(|(owner, slot)| match slot {
            Slot::Missing { reason, .. } => Some((owner, *reason)),
            Slot::Dropped => Some((owner, ReportedReason::TooManyGroups)),
            Slot::Unexpected | Slot::Filled { .. } => None,
        })
    }

    /// Iterates over the partition and the contribution of each owner that has one.
    pub(super) fn list_contributions(&self) -> impl Iterator<Item = (OwnerId, u32, &Bytes)> {
        let owners = (0..self.0.len() as u32).map(OwnerId);
        owners.filter_map(|owner| {
            let (partition, contribution) = self.get_contribution(owner)?;
            Some((owner, partition, contribution))
        })
    }

    /// Returns the partition and the contribution of `owner`.
    pub(super) fn get_contribution(&self, owner: OwnerId) -> Option<(u32, &Bytes)> {
        match self.0.get(owner.index())? {
            Slot::Filled { partition, contribution } => Some((*partition, contribution)),
            _ => None,
        }
    }

    /// Stores the `contribution` of `owner` if one is expected, and returns the owner's partition.
    pub(super) fn fill(
        &mut self,
        owner: OwnerId,
        contribution: Bytes,
    ) -> Result<u32, ContributionError> {
        match self.0.get(owner.index()) {
            Some(&Slot::Missing { partition, .. }) => {
                self.0[owner.index()] = Slot::Filled { partition, contribution };
                Ok(partition)
            }
            Some(Slot::Filled { .. }) => Err(ContributionError::Duplicate),
            _ => Err(ContributionError::Unexpected),
        }
    }

    /// Discards the invalid contribution of `owner`, and expects another.
    pub(super) fn reject(&mut self, owner: OwnerId) {
        if let Some((partition, _)) = self.get_contribution(owner) {
            self.0[owner.index()] =
                Slot::Missing { partition, reason: ReportedReason::InvalidProof };
        }
    }

    /// Discards the contribution of `owner`, and expects no other.
    pub(super) fn drop_contribution(&mut self, owner: OwnerId) {
        self.0[owner.index()] = Slot::Dropped;
    }

    /// Records why the contribution of `owner` is missing, if it is.
    pub(super) fn report_failure(&mut self, owner: OwnerId, reported: ReportedReason) {
        if let Some(Slot::Missing { reason, .. }) = self.0.get_mut(owner.index()) {
            *reason = reported;
        }
    }

    pub(super) fn into_contributions(self) -> ScanContributions {
        let failures = self.list_failures().collect();
        let proofs = (0..).map(OwnerId).zip(self.0).filter_map(|(owner, slot)| match slot {
            Slot::Filled { contribution, .. } => Some((owner, contribution)),
            _ => None,
        });
        ScanContributions { proofs: proofs.collect(), failures }
    }
}
