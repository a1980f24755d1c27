//! The fraud proofs of network formats 2 and 3, whose claims can also be cells of a view.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::entry::EvidenceSubject;
use vfq_core::ids::ViewId;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::state::Catalog;
use vfq_verify::fraud::{self, EvidenceError, LoggedRoot};
use vfq_verify::row_proof::{RowProof, RowProofError};
use vfq_verify::{Trust, build_root_context};

use crate::results::LoggedResult;
use crate::tree::verify_tree_proof;
use crate::view_scan::{derive_view_scan, get_view, select_measures};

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
}

/// An owner's commitment to the cells of a scan.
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
        /// The tree proof of the view's cells that total the same rows.
        proof: Bytes,
    },
    /// In the round that the root's checkpoint closes.
    Result(Box<LoggedResult>),
}

impl FraudProof {
    /// Verifies the proof, and returns the cells of the claim and those of the contradiction.
    /// `catalog` must be verified, and must still hold the proof's views.
    pub fn verify(&self, trust: &Trust, catalog: &Catalog) -> Result<[Cells; 2]> {
        let (root, scan) = (&self.claim.root.signed.body, self.claim.scan());
        let context =
            build_root_context(trust.network(), root).ok_or(RowProofError::NoCommitment)?;
        let cells = self.claim.verify(trust, catalog)?;
        let other_cells = match &self.contradiction {
            Contradiction::RowProof(scans, proof) => {
                let index = scans.iter().position(|other| other == scan);
                let index = index.ok_or(EvidenceError::UnrelatedCells)?;
                proof.verify(context, scans, catalog.attributes())?.swap_remove(index)
            }
            Contradiction::Claim(other) => {
                let is_related = (&other.root.signed.body, other.scan()) == (root, scan);
                ensure!(is_related, EvidenceError::UnrelatedCells);
                other.verify(trust, catalog)?
            }
        };
        ensure!(cells != other_cells, EvidenceError::NoContradiction);
        Ok([cells, other_cells])
    }

    /// Returns what the proof is about, without verifying it.
    pub fn to_subject(&self) -> EvidenceSubject {
        let mut subject = self.claim.to_subject();
        if let Contradiction::Claim(other) = &self.contradiction {
            let other = other.to_subject();
            subject.views.extend(other.views);
            subject.key_set_sequence = subject.key_set_sequence.min(other.key_set_sequence);
        }
        subject
    }

    /// Returns the same proof in the current format, unless it opens a view.
    pub fn to_current(&self) -> Option<fraud::FraudProof> {
        let contradiction = match &self.contradiction {
            Contradiction::RowProof(scans, proof) => {
                fraud::Contradiction::RowProof(scans.clone(), proof.clone())
            }
            Contradiction::Claim(other) => fraud::Contradiction::Claim(other.to_current()?.into()),
        };
        Some(fraud::FraudProof { claim: self.claim.to_current()?, contradiction })
    }
}

impl Claim {
    /// Returns the scan.
    pub fn scan(&self) -> &RowScan {
        match &self.opening {
            ClaimOpening::View { scan, .. } => scan,
            ClaimOpening::Result(logged) => &logged.result.scan,
        }
    }

    fn verify(&self, trust: &Trust, catalog: &Catalog) -> Result<Cells> {
        let (view, scan, proof) = match &self.opening {
            ClaimOpening::View { view, scan, proof } => (view, scan, proof),
            ClaimOpening::Result(logged) => {
                logged.verify_inclusion(trust)?;
                let claim = self.to_current().expect("the claim opens no view");
                return Ok(claim.verify(trust, catalog)?.cells().clone());
            }
        };
        self.root.verify(trust)?;
        scan.validate(catalog.attributes())?;
        let view = get_view(catalog, *view)?;
        let view_scan = derive_view_scan(scan, view).with_context(|| {
            format!("view {} does not determine the cells of the scan", view.id)
        })?;
        let cells = verify_tree_proof(view, &view_scan, &self.root.signed.body, proof)?;
        Ok(select_measures(cells, view, scan))
    }

    fn to_current(&self) -> Option<fraud::Claim> {
        let ClaimOpening::Result(logged) = &self.opening else { return None };
        Some(fraud::Claim { root: self.root.clone(), result: logged.result.clone().into() })
    }

    fn to_subject(&self) -> EvidenceSubject {
        let root_sequence = self.root.checkpoint.signed.key_set.body.sequence;
        let (views, key_set_sequence) = match &self.opening {
            ClaimOpening::View { view, .. } => (vec![*view], root_sequence),
            ClaimOpening::Result(logged) => {
                (Vec::new(), root_sequence.min(logged.entry.checkpoint.key_set.body.sequence))
            }
        };
        let (owner, reset_count) =
            (self.root.signed.body.owner, self.root.record_proof.record().reset_count);
        EvidenceSubject { owner, reset_count, signing_key: None, views, key_set_sequence }
    }
}
