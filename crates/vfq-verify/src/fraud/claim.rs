//! Claims: the cells that an owner has committed to for one scan, at one logged root.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::entry::EvidenceSubject;
use vfq_core::ids::OwnerId;
use vfq_core::keys::{PublicKey, Signable};
use vfq_core::round::{ResultEvidence, ScanResult};
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::state::Catalog;
use vfq_row_proof::RootContext;

use super::{EvidenceError, LoggedRoot};
use crate::results::{LoggedEntry, OpenedResult, RoundError};
use crate::row_proof::{RowProofError, decode_scan_cells};
use crate::{Trust, build_root_context};

/// An owner's commitment to the cells of a scan, which anyone can verify.
///
/// An honest owner signs only true cells, so no log entry needs to hold them. But whoever obtains a
/// replaced key could sign false ones, so the registry admits a claim only under the current key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The root whose rows the cells are said to total, with the owner's key at that time.
    pub root: LoggedRoot,
    /// The cells.
    pub result: Box<ResultEvidence>,
}

/// Cells that an answer has counted. They become a [`Claim`] only with their opening.
#[derive(Debug, Clone)]
pub struct LoggedCells {
    /// The owner.
    pub owner: OwnerId,
    /// The scan.
    pub scan: RowScan,
    /// The encoded cells.
    pub cells: Bytes,
    /// The entry that commits to them. Its coordinator must retain the opening.
    pub entry: Arc<LoggedEntry>,
}

/// The content of an authentic [`Claim`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedClaim {
    pub(super) context: RootContext,
    pub(super) cells: Cells,
}

impl LoggedCells {
    /// Returns whether `opened`, which must be of the same round and scan, has these cells.
    pub fn is_opened_by(&self, opened: &OpenedResult) -> bool {
        (opened.owner(), opened.result()) == (self.owner, ScanResult::Cells(&self.cells))
    }
}

impl Claim {
    /// Returns what `opened` claims for `scan`, unless it has no cells for it.
    pub fn from_result(opened: &OpenedResult, scan: &RowScan) -> Option<Self> {
        let state = opened.round().root_state().with_roots([opened.owner_root()]).ok()?;
        let root = LoggedRoot::from_state(&state, opened.owner())?;
        Some(Self { root, result: opened.to_evidence(scan)?.into() })
    }

    /// Returns the owner.
    pub fn owner(&self) -> OwnerId {
        self.root.signed.body.owner
    }

    /// Returns the scan.
    pub fn scan(&self) -> &RowScan {
        &self.result.scan
    }

    /// Verifies that the owner has made the claim. `catalog` must be verified.
    pub fn verify(&self, trust: &Trust, catalog: &Catalog) -> Result<VerifiedClaim, EvidenceError> {
        self.root.verify_with_pins(trust, catalog.list_pins().filter_map(|(_, pin)| pin.seal))?;
        let root = &self.root.signed.body;
        let context =
            build_root_context(trust.network(), root).ok_or(RowProofError::NoCommitment)?;
        let (scan, schema) = (self.scan(), catalog.attributes());
        scan.validate(schema).map_err(RowProofError::from)?;
        self.result
            .verify(trust.network(), &self.get_key())
            .or(Err(RoundError::InvalidSignature(root.owner)))?;
        let result_root = &self.result.root.body;
        let expected = (root.owner, root.compute_digest(trust.network()));
        if (result_root.owner, result_root.owner_root) != expected {
            return Err(EvidenceError::UnrelatedCells);
        }
        let cells = decode_scan_cells(scan, &self.result.cells, schema, root.row_count)?;
        Ok(VerifiedClaim { context, cells })
    }

    /// Returns the key that must have signed the result.
    pub(super) fn get_key(&self) -> PublicKey {
        self.root.record_proof.record().enrollment.body.public_key
    }

    pub(super) fn to_subject(&self) -> EvidenceSubject {
        EvidenceSubject {
            owner: self.owner(),
            reset_count: self.root.record_proof.record().reset_count,
            signing_key: Some(self.get_key()),
            views: Vec::new(),
            key_set_sequence: self.root.checkpoint.signed.key_set.body.sequence,
        }
    }
}

impl VerifiedClaim {
    /// Returns the claimed cells.
    pub fn cells(&self) -> &Cells {
        &self.cells
    }
}
