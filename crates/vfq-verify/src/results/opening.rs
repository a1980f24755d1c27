//! Openings: the signature and the path that turn an owner's result into evidence for anyone.

use bytes::Bytes;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_core::merkle::{Blake3Hasher, compute_root_from_inclusion};
use vfq_core::root::OwnerRoot;
use vfq_core::round::{
    Opening, OwnerOpening, Refusal, ResultEvidence, ResultLeaf, ResultRoot, Salt, ScanResult,
};
use vfq_core::row_scan::RowScan;

use super::{RoundError, VerifiedRound};

/// A result for one scan that its owner has signed, at its root of a round's checkpoint.
#[derive(Debug, Clone)]
pub struct OpenedResult {
    round: VerifiedRound,
    owner_root: Box<Signed<OwnerRoot>>,
    root: Signed<ResultRoot>,
    scan: Hash,
    position: u32,
    salt: Salt,
    result: Result<Bytes, Refusal>,
    path: Vec<Hash>,
}

impl OpenedResult {
    /// Verifies the `opening` of the scan with `digest` in `round`.
    pub fn verify(
        round: &VerifiedRound,
        digest: &Hash,
        &OwnerOpening { owner, assignment, ref opening, root: ref signed_root }: &OwnerOpening,
    ) -> Result<Self, RoundError> {
        let (state, malformed) = (round.root_state(), || RoundError::MalformedOpening(owner));
        let (lane, position) = round.find_scan(digest)?;
        let record = round.state().get_owner(owner).ok_or_else(malformed)?;
        let owner_root = state.get_root_digest(owner).ok_or_else(malformed)?;
        let Opening { signature, leaves, siblings } =
            Opening::decode(opening, 1).ok_or_else(malformed)?;
        let (salt, result) = match leaves[0] {
            ResultLeaf::Cells(salt, cells) => (salt, Ok(opening.slice_ref(cells))),
            ResultLeaf::Refused(salt, refusal) => (salt, Err(refusal)),
            ResultLeaf::Withheld(..) | ResultLeaf::Absent => return Err(malformed()),
        };
        let tree_root = compute_root_from_inclusion::<Blake3Hasher>(
            &leaves[0].compute_hash(digest, &owner_root),
            position.into(),
            round.count_scans(lane.lane) as u64,
            &siblings,
        );
        let tree_root = tree_root.map_err(|_| malformed())?;
        let body = ResultRoot { owner, lane, owner_root, assignment, tree_root };
        let (root, key) = (Signed { body, signature }, &record.enrollment.body.public_key);
        root.verify(state.network(), key).map_err(|_| RoundError::InvalidSignature(owner))?;
        if signed_root.body.owner != owner || state.verify_root(signed_root).is_err() {
            return Err(malformed());
        }
        let (round, scan, path) = (round.clone(), *digest, siblings.to_vec());
        Ok(Self {
            round,
            owner_root: signed_root.clone(),
            root,
            scan,
            position,
            salt,
            result,
            path,
        })
    }

    /// Returns the owner.
    pub fn owner(&self) -> OwnerId {
        self.root.body.owner
    }

    /// Returns the owner's root at the round's checkpoint, or at its pin.
    pub fn owner_root(&self) -> &Signed<OwnerRoot> {
        &self.owner_root
    }

    /// Returns the round.
    pub fn round(&self) -> &VerifiedRound {
        &self.round
    }

    /// Returns the result. The bounds of its cells have not been checked.
    pub fn result(&self) -> ScanResult<'_> {
        match &self.result {
            Ok(cells) => ScanResult::Cells(cells),
            Err(refusal) => ScanResult::Refused(*refusal),
        }
    }

    /// Returns the owner's signed claim, or `None` unless the result has cells and is of `scan`.
    pub fn to_evidence(&self, scan: &RowScan) -> Option<ResultEvidence> {
        let cells = self.result.as_ref().ok().filter(|_| scan.compute_digest() == self.scan)?;
        Some(ResultEvidence {
            root: self.root.clone(),
            scan: scan.clone(),
            cells: cells.to_vec(),
            salt: self.salt,
            position: self.position,
            scan_count: self.round.count_scans(self.root.body.lane.lane) as u32,
            path: self.path.clone(),
        })
    }
}
