//! The fraud proofs of format version 1: evidence that no set of rows yields an owner's logged roots.
//!
//! A proof opens two sets of cells, of which the first can only hold rows that the second also
//! holds, and shows that their totals contradict this. That covers two views of one root whose
//! marginals differ, and a count that falls between two roots. The verifier derives both scans, so
//! the inclusion holds whatever `region` the prover chooses, and an honest owner cannot be framed.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::aggregate::Aggregate;
use vfq_core::encoding::encode;
use vfq_core::entry::{Action, EvidenceSubject};
use vfq_core::ids::{AttributeId, OwnerId, ViewId};
use vfq_core::predicate::Predicate;
use vfq_core::scan::Scan;
use vfq_core::state::Catalog;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::{MAX_DIMENSIONS, View};

use super::{EvidenceError, LoggedRoot, get_view, verify_scan};
use crate::Trust;
use crate::bounds::{Bound, bound_filter, is_valid_subset};

/// Two openings of one owner's logged roots that contradict each other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FraudProof {
    /// The rows that the openings disagree on: those within every range.
    pub region: Vec<AttributeRange>,
    /// The cells that certainly lie in the region and in the other view's filter.
    pub subset: Opening,
    /// The cells that can hold those rows, in the same root or a later one.
    pub superset: Opening,
}

/// A range of the raw values of an attribute.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributeRange {
    /// The attribute.
    pub attribute: AttributeId,
    /// The least value.
    pub start: Value,
    /// The exclusive end, or `None` for no upper bound.
    pub end: Option<Value>,
}

/// One side of a [`FraudProof`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// The root that `proof` opens.
    pub root: LoggedRoot,
    /// The view.
    pub view: ViewId,
    /// The proof of this side's scan from [`derive_scans`].
    pub proof: Vec<u8>,
}

/// The contradiction that a valid [`FraudProof`] shows.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedFraud {
    owner: OwnerId,
    subset_total: Aggregate,
    superset_total: Aggregate,
}

impl FraudProof {
    /// Verifies the proof. `catalog` must be verified, and must still hold both views.
    pub fn verify(&self, trust: &Trust, catalog: &Catalog) -> Result<VerifiedFraud, EvidenceError> {
        let Self { region, subset, superset } = self;
        let (first, second) = (subset.root.verify(trust)?, superset.root.verify(trust)?);
        let (owner, reset_count) = (first.id(), first.reset_count);
        if (second.id(), second.reset_count) != (owner, reset_count) {
            return Err(EvidenceError::UnrelatedRoots);
        }
        let [subset_version, superset_version] =
            [subset, superset].map(|side| side.root.signed.body.version);
        if subset_version > superset_version {
            return Err(EvidenceError::VersionOrder { subset_version, superset_version });
        }
        if region.len() > MAX_DIMENSIONS {
            return Err(EvidenceError::RegionTooLarge(region.len()));
        }
        let (subset_view, superset_view) =
            (get_view(catalog, subset.view)?, get_view(catalog, superset.view)?);
        let [subset_scan, superset_scan] = derive_scans(region, subset_view, superset_view);
        let subset_total = subset.verify_total(subset_view, &subset_scan)?;
        let superset_total = superset.verify_total(superset_view, &superset_scan)?;
        if is_valid_subset(&subset_total, subset_view, &superset_total, superset_view) {
            return Err(EvidenceError::NoContradiction);
        }
        Ok(VerifiedFraud { owner, subset_total, superset_total })
    }

    /// Returns the request that makes the registry suspend the owner.
    pub fn to_action(&self) -> Action {
        Action::ReportFraudV1 { subject: self.to_subject(), evidence: encode(self) }
    }

    /// Returns what the proof claims, without verifying it.
    pub fn to_subject(&self) -> EvidenceSubject<[ViewId; 2]> {
        let (record, sides) =
            (self.subset.root.record_proof.record(), [&self.subset, &self.superset]);
        let [first, second] = sides.map(|side| side.root.checkpoint.signed.key_set.body.sequence);
        EvidenceSubject {
            owner: record.id(),
            reset_count: record.reset_count,
            views: sides.map(|side| side.view),
            key_set_sequence: first.min(second),
        }
    }
}

impl VerifiedFraud {
    /// Returns the dishonest owner.
    pub fn owner(&self) -> OwnerId {
        self.owner
    }

    /// Returns the totals of the subset's cells.
    pub fn subset_total(&self) -> &Aggregate {
        &self.subset_total
    }

    /// Returns the totals of the superset's cells.
    pub fn superset_total(&self) -> &Aggregate {
        &self.superset_total
    }
}

impl Opening {
    fn verify_total(&self, view: &Arc<View>, scan: &Scan) -> Result<Aggregate, EvidenceError> {
        let total = verify_scan(view, scan, &self.root.signed.body, &self.proof)?
            .finish()
            .into_values()
            .next();
        Ok(total.unwrap_or_else(|| Aggregate::zero(view.measure_ranges.len())))
    }
}

/// Returns a scan of each view, such that the second counts every row that the first counts.
pub fn derive_scans(
    region: &[AttributeRange],
    subset_view: &View,
    superset_view: &View,
) -> [Scan; 2] {
    let derive_scan = |view: &View, other: &View, bound| {
        let ranges = (region.iter().cloned()).map(|AttributeRange { attribute, start, end }| {
            Predicate::In(attribute, ValueSet::range(start, end))
        });
        let other_filter =
            Some(&other.definition.filter).filter(|filter| **filter != view.definition.filter);
        let condition = Predicate::and(ranges.chain(other_filter.cloned()));
        Scan { view: view.id, filter: bound_filter(&condition, view, bound), groups: Vec::new() }
    };
    [
        derive_scan(subset_view, superset_view, Bound::Lower),
        derive_scan(superset_view, subset_view, Bound::Upper),
    ]
}
