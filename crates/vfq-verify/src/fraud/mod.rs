//! Fraud proofs. `docs/audit.md` describes them.
//!
//! A logged root fixes an owner's rows, and so the cells of every scan. A [`Claim`] is the owner's
//! own commitment to such cells. A fraud proof shows that the owner has proved or claimed other
//! cells for the same root and scan, which an honest owner never does.

mod claim;
mod logged_root;
mod reply_size;

use serde::{Deserialize, Serialize};
use vfq_core::entry::EvidenceSubject;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::state::Catalog;

pub use self::claim::{Claim, LoggedCells, VerifiedClaim};
pub use self::logged_root::LoggedRoot;
pub use self::reply_size::bound_reply_bytes;
use crate::results::RoundError;
use crate::row_proof::{RowProof, RowProofError, SharedProof};
use crate::{SyncError, Trust};

/// A claim, and other cells that its owner has given for the same root and scan.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct FraudProof {
    /// The claim.
    pub claim: Claim,
    /// The other cells.
    pub contradiction: Contradiction,
}

/// What contradicts the claim of a [`FraudProof`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contradiction {
    /// A row proof of these scans, which include that of the claim.
    RowProof(Vec<RowScan>, RowProof),
    /// A second claim.
    Claim(Box<Claim>),
    /// A proof of several queries' scans, which include that of the claim.
    SharedProof(SharedProof),
}

/// The contradiction that a valid [`FraudProof`] shows.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedFraud {
    claim: VerifiedClaim,
    other_cells: Cells,
}

/// The reason that a fraud proof proves nothing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum EvidenceError {
    #[error(transparent)]
    Checkpoint(#[from] SyncError),
    #[error("the checkpoint does not show that version {0} was logged")]
    RootNotLogged(u64),
    #[error("no enrolled key of the owner signed version {0}")]
    InvalidSignature(u64),
    #[error("the evidence combines different owner roots or scans, or keys")]
    UnrelatedCells,
    #[error("the evidence does not match its write")]
    UnrelatedWrite,
    #[error(transparent)]
    Result(#[from] RoundError),
    #[error(transparent)]
    RowProof(#[from] RowProofError),
    #[error("the totals are consistent")]
    NoContradiction,
}

impl FraudProof {
    /// Verifies the proof. `catalog` must be verified.
    pub fn verify(&self, trust: &Trust, catalog: &Catalog) -> Result<VerifiedFraud, EvidenceError> {
        let (claim, scan) = (self.claim.verify(trust, catalog)?, self.claim.scan());
        let other_cells = match &self.contradiction {
            Contradiction::RowProof(scans, proof) => {
                let index = scans.iter().position(|other| other == scan);
                let index = index.ok_or(EvidenceError::UnrelatedCells)?;
                proof.verify(claim.context, scans, catalog.attributes())?.swap_remove(index)
            }
            Contradiction::SharedProof(proof) => {
                proof.verify(claim.context, scan, catalog.attributes())?
            }
            Contradiction::Claim(other) => {
                if (&other.root.signed.body, other.scan()) != (&self.claim.root.signed.body, scan)
                    || other.get_key() != self.claim.get_key()
                {
                    return Err(EvidenceError::UnrelatedCells);
                }
                other.verify(trust, catalog)?.cells
            }
        };
        if other_cells == claim.cells {
            return Err(EvidenceError::NoContradiction);
        }
        Ok(VerifiedFraud { claim, other_cells })
    }

    /// Returns what the proof is about, without verifying it.
    pub fn to_subject(&self) -> EvidenceSubject {
        let mut subject = self.claim.to_subject();
        if let Contradiction::Claim(other) = &self.contradiction {
            let other = other.to_subject();
            subject.key_set_sequence = subject.key_set_sequence.min(other.key_set_sequence);
        }
        subject
    }
}

impl VerifiedFraud {
    /// Returns the cells of the claim and those of the contradiction.
    pub fn cells(&self) -> [&Cells; 2] {
        [self.claim.cells(), &self.other_cells]
    }
}
