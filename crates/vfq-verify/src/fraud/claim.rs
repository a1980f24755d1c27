//! Claims: the cells that an owner has committed to for one scan, at one logged root.

use serde::{Deserialize, Serialize};
use vfq_core::entry::EvidenceSubject;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signable;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::state::Catalog;
use vfq_row_proof::RootContext;

use super::{EvidenceError, LoggedRoot};
use crate::round::{LoggedResult, VerifiedResult};
use crate::row_proof::{RowProofError, decode_scan_cells};
use crate::{Trust, build_root_context};

/// An owner's commitment to the cells of a scan, which anyone can verify.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The root whose rows the cells are said to total.
    pub root: LoggedRoot,
    /// The cells, from the round that the root's checkpoint closes.
    pub logged: Box<LoggedResult>,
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
        Some(Self { root, logged: LoggedResult::new(result, scan)?.into() })
    }

    /// Returns the owner.
    pub fn owner(&self) -> OwnerId {
        self.root.signed.body.owner
    }

    /// Returns the scan.
    pub fn scan(&self) -> &RowScan {
        &self.logged.result.scan
    }

    /// Verifies that the owner has made the claim. `catalog` must be verified.
    pub fn verify(&self, trust: &Trust, catalog: &Catalog) -> Result<VerifiedClaim, EvidenceError> {
        let (record, root) = (self.root.verify(trust)?, &self.root.signed.body);
        let context =
            build_root_context(trust.network(), root).ok_or(RowProofError::NoCommitment)?;
        let (scan, schema) = (self.scan(), catalog.attributes());
        scan.validate(schema).map_err(RowProofError::from)?;
        self.logged.verify(trust, &record.enrollment.body.public_key)?;
        let result_root = &self.logged.result.root.body;
        let expected = (root.owner, root.compute_digest(trust.network()));
        if (result_root.owner, result_root.owner_root) != expected {
            return Err(EvidenceError::UnrelatedCells);
        }
        let cells = decode_scan_cells(scan, &self.logged.result.cells, schema, root.row_count)?;
        Ok(VerifiedClaim { context, cells })
    }

    pub(super) fn to_subject(&self) -> EvidenceSubject {
        let root_sequence = self.root.checkpoint.signed.key_set.body.sequence;
        let key_set_sequence =
            root_sequence.min(self.logged.entry.checkpoint.key_set.body.sequence);
        let reset_count = self.root.record_proof.record().reset_count;
        EvidenceSubject { owner: self.owner(), reset_count, views: Vec::new(), key_set_sequence }
    }
}

impl VerifiedClaim {
    /// Returns the claimed cells.
    pub fn cells(&self) -> &Cells {
        &self.cells
    }
}
