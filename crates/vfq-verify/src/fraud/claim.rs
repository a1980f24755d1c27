//! Claims: the cells that an owner has committed to for one scan, at one logged root.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::aggregate::Aggregate;
use vfq_core::entry::EvidenceSubject;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::keys::Signable;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::scan::Scan;
use vfq_core::state::Catalog;
use vfq_core::view::View;
use vfq_plan::{Quantity, Subquery};
use vfq_row_proof::RootContext;

use super::{EvidenceError, LoggedRoot, get_view, verify_scan};
use crate::round::{LoggedResult, VerifiedResult};
use crate::row_proof::{RowProofError, decode_scan_cells};
use crate::{Trust, build_root_context};

/// An owner's commitment to the cells of a scan, which anyone can verify.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The root whose rows the cells are said to total.
    pub root: LoggedRoot,
    /// The cells.
    pub opening: ClaimOpening,
}

/// The way in which an owner has committed to the cells of a [`Claim`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimOpening {
    /// In a view of the root.
    View {
        /// The view.
        view: ViewId,
        /// The scan.
        scan: RowScan,
        /// The tree proof of the result of [`derive_view_scan`].
        proof: Bytes,
    },
    /// In the round that the root's checkpoint closes.
    Result(Box<LoggedResult>),
}

/// The content of an authentic [`Claim`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedClaim {
    pub(super) context: RootContext,
    pub(super) cells: Cells,
}

impl Claim {
    /// Returns what `result` claims for `scan`, unless it has no cells for it.
    pub fn from_result(result: &VerifiedResult, scan: &RowScan) -> Option<Self> {
        let root = LoggedRoot::from_state(result.round().state(), result.owner())?;
        Some(Self { root, opening: ClaimOpening::Result(LoggedResult::new(result, scan)?.into()) })
    }

    /// Returns the owner.
    pub fn owner(&self) -> OwnerId {
        self.root.signed.body.owner
    }

    /// Returns the scan.
    pub fn scan(&self) -> &RowScan {
        match &self.opening {
            ClaimOpening::View { scan, .. } => scan,
            ClaimOpening::Result(logged) => &logged.result.scan,
        }
    }

    /// Verifies that the owner has made the claim. `catalog` must be verified.
    pub fn verify(&self, trust: &Trust, catalog: &Catalog) -> Result<VerifiedClaim, EvidenceError> {
        let (record, root) = (self.root.verify(trust)?, &self.root.signed.body);
        let context =
            build_root_context(trust.network(), root).ok_or(RowProofError::NoCommitment)?;
        let (scan, schema) = (self.scan(), catalog.attributes());
        scan.validate(schema).map_err(RowProofError::from)?;
        let cells = match &self.opening {
            ClaimOpening::View { view, proof, .. } => {
                let view = get_view(catalog, *view)?;
                let view_scan =
                    derive_view_scan(scan, view).ok_or(EvidenceError::UnsuitableView(view.id))?;
                let groups = verify_scan(view, &view_scan, root, proof)?.finish().into_iter();
                groups
                    .map(|(key, total)| (key.values, select_measures(total, view, scan)))
                    .collect()
            }
            ClaimOpening::Result(logged) => {
                logged.verify(trust, &record.enrollment.body.public_key)?;
                let result_root = &logged.result.root.body;
                let expected = (root.owner, root.compute_digest(trust.network()));
                if (result_root.owner, result_root.owner_root) != expected {
                    return Err(EvidenceError::UnrelatedCells);
                }
                decode_scan_cells(scan, &logged.result.cells, schema, root.row_count)?
            }
        };
        Ok(VerifiedClaim { context, cells })
    }

    pub(super) fn to_subject(&self) -> EvidenceSubject {
        let root_sequence = self.root.checkpoint.signed.key_set.body.sequence;
        let (views, key_set_sequence) = match &self.opening {
            ClaimOpening::View { view, .. } => (vec![*view], root_sequence),
            ClaimOpening::Result(logged) => {
                (Vec::new(), root_sequence.min(logged.entry.checkpoint.key_set.body.sequence))
            }
        };
        let reset_count = self.root.record_proof.record().reset_count;
        EvidenceSubject { owner: self.owner(), reset_count, views, key_set_sequence }
    }
}

impl VerifiedClaim {
    /// Returns the claimed cells.
    pub fn cells(&self) -> &Cells {
        &self.cells
    }
}

/// Returns the scan of `view` that has exactly the groups and the totals of `scan`, if any has.
pub fn derive_view_scan(scan: &RowScan, view: &View) -> Option<Scan> {
    let (filter, groups) = (scan.filter.clone(), scan.groups.clone());
    let has_measures = scan.measures.iter().all(|&id| Quantity::Measure(id).is_held_by(view));
    let subquery =
        Subquery { owner_class: 0, filter_index: None, filter, groups, quantity: Quantity::Rows };
    subquery.build_scan(view).filter(|_| has_measures)
}

/// Keeps those measures of a `total` of `view` that `scan` has.
fn select_measures(total: Aggregate, view: &View, scan: &RowScan) -> Aggregate {
    let measures = view.definition.measures.iter().zip(total.measures);
    let measures = measures.filter_map(|(id, total)| scan.measures.contains(id).then_some(total));
    Aggregate { count: total.count, measures: measures.collect() }
}
