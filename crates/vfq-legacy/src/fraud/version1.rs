//! The fraud proofs of format version 1: evidence that no set of rows yields an owner's logged roots.
//!
//! A proof opens two sets of cells, of which the first can only hold rows that the second also
//! holds, and shows that their totals contradict this. That covers two views of one root whose
//! marginals differ, and a count that falls between two roots. The verifier derives both scans, so
//! the inclusion holds whatever `region` the prover chooses, and an honest owner cannot be framed.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use vfq_core::aggregate::Aggregate;
use vfq_core::entry::EvidenceSubject;
use vfq_core::ids::{AttributeId, ViewId};
use vfq_core::predicate::Predicate;
use vfq_core::scan::Scan;
use vfq_core::state::Catalog;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::{MAX_DIMENSIONS, View};
use vfq_verify::Trust;
use vfq_verify::fraud::{EvidenceError, LoggedRoot};

use crate::bounds::{Bound, bound_filter, is_valid_subset};
use crate::tree::verify_tree_proof;
use crate::view_scan::get_view;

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
    /// The tree proof of this side's cells.
    pub proof: Vec<u8>,
}

impl FraudProof {
    /// Verifies the proof, and returns the totals of the subset and of the superset. `catalog`
    /// must be verified, and must still hold both views.
    pub fn verify(&self, trust: &Trust, catalog: &Catalog) -> Result<[Aggregate; 2]> {
        let Self { region, subset, superset } = self;
        let (first, second) = (subset.root.verify(trust)?, superset.root.verify(trust)?);
        ensure!(
            (first.id(), first.reset_count) == (second.id(), second.reset_count),
            "the roots belong to different owners, or a reset lies between them"
        );
        let [subset_version, superset_version] =
            [subset, superset].map(|side| side.root.signed.body.version);
        ensure!(
            subset_version <= superset_version,
            "the subset's version {subset_version} is above the superset's {superset_version}"
        );
        let range_count = region.len();
        ensure!(
            range_count <= MAX_DIMENSIONS,
            "the region has {range_count} ranges, above the limit of {MAX_DIMENSIONS}"
        );
        let (subset_view, superset_view) =
            (get_view(catalog, subset.view)?, get_view(catalog, superset.view)?);
        let [subset_scan, superset_scan] = derive_scans(region, subset_view, superset_view);
        let subset_total = subset.verify_total(subset_view, &subset_scan)?;
        let superset_total = superset.verify_total(superset_view, &superset_scan)?;
        let is_consistent =
            is_valid_subset(&subset_total, subset_view, &superset_total, superset_view);
        ensure!(!is_consistent, EvidenceError::NoContradiction);
        Ok([subset_total, superset_total])
    }

    /// Returns what the proof claims, without verifying it.
    pub fn to_subject(&self) -> EvidenceSubject<[ViewId; 2]> {
        let (record, sides) =
            (self.subset.root.record_proof.record(), [&self.subset, &self.superset]);
        let [first, second] = sides.map(|side| side.root.checkpoint.signed.key_set.body.sequence);
        EvidenceSubject {
            owner: record.id(),
            reset_count: record.reset_count,
            signing_key: None,
            views: sides.map(|side| side.view),
            key_set_sequence: first.min(second),
        }
    }
}

impl Opening {
    fn verify_total(&self, view: &View, scan: &Scan) -> Result<Aggregate> {
        let total = verify_tree_proof(view, scan, &self.root.signed.body, &self.proof)?
            .into_values()
            .next();
        Ok(total.unwrap_or_else(|| Aggregate::zero(view.measure_ranges.len())))
    }
}

/// Returns a scan of each view, such that the second counts every row that the first counts.
fn derive_scans(region: &[AttributeRange], subset_view: &View, superset_view: &View) -> [Scan; 2] {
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
