//! Verifies the results of one lane in two steps: the owner's signature, and then the log.
//!
//! The steps are separate so that the costly first one runs while the results are being logged.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use vfq_core::entry::Entry;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::{Signable, Signed};
use vfq_core::merkle::{MerkleError, MultiproofLayout, PrunedTree};
use vfq_core::round::{
    EntryProof, Lane, LaneId, LeafIndexes, LogProof, Opening, Refusal, ResultEvidence, ResultLeaf,
    ResultRoot,
};
use vfq_core::row_scan::RowScan;
use vfq_core::sync::SealedCheckpoint;

use super::{RoundError, SignatureCheck, VerifiedRound, verify_entry};
use crate::VerifiedCheckpoint;
use crate::state::verify_extension;

/// Verifies owners' openings of the same scans of one lane.
pub struct LaneVerifier {
    selection: Arc<Selection>,
    /// The entries that have been verified. Every coordinator sends the same few.
    entries: Vec<Arc<VerifiedEntry>>,
}

/// What a coordinator has sent for one owner. Nothing in it is verified.
#[derive(Debug, Clone)]
pub struct ReceivedResult {
    /// The owner.
    pub owner: OwnerId,
    /// The digest of its assignment.
    pub assignment: Hash,
    /// An encoded [`Opening`].
    pub opening: Bytes,
}

/// An opening of a result root that its owner has signed.
#[derive(Debug)]
pub struct SignedResult {
    received: ReceivedResult,
    /// The digest of the result root.
    digest: Hash,
    selection: Arc<Selection>,
}

/// An opening of the result root that the log holds for its owner. Clones share their content.
#[derive(Debug, Clone)]
pub struct VerifiedResult {
    pub(super) received: ReceivedResult,
    pub(super) batch: Arc<LoggedBatch>,
}

/// The scans that an opening covers.
#[derive(Debug)]
struct Selection {
    round: VerifiedRound,
    lane: LaneId,
    /// The digest of the scan at each leaf index of `layout`.
    scans: Vec<Hash>,
    layout: MultiproofLayout,
}

#[derive(Debug)]
pub(super) struct VerifiedEntry {
    pub proof: Arc<EntryProof>,
    pub indexes: LeafIndexes,
    checkpoint: VerifiedCheckpoint,
}

/// What the results of one [`LogProof`] share.
#[derive(Debug)]
pub(super) struct LoggedBatch {
    selection: Arc<Selection>,
    pub entry: Arc<VerifiedEntry>,
    pub tree: PrunedTree,
}

impl LaneVerifier {
    /// Returns a verifier for each lane of `round` that holds one of the scans with these `digests`.
    pub fn for_scans(
        round: &VerifiedRound,
        digests: impl IntoIterator<Item = Hash>,
    ) -> Result<Vec<Self>, RoundError> {
        let mut lanes = BTreeMap::<Lane, BTreeMap<u32, Hash>>::new();
        for digest in digests {
            let (lane, position) = round.find_scan(&digest)?;
            lanes.entry(lane).or_default().insert(position, digest);
        }
        let verifiers = lanes.into_iter().map(|(lane, scans)| {
            let (positions, scans): (Vec<_>, _) = scans.into_iter().unzip();
            let scan_count = round.proof.manifest.lanes[lane.index()].len() as u32;
            let layout = MultiproofLayout::new(scan_count, &positions)
                .expect("the positions are distinct indexes into the lane");
            let (lane, round) = (LaneId { round: round.id(), lane }, round.clone());
            let selection = Arc::new(Selection { round, lane, scans, layout });
            Self { selection, entries: Vec::new() }
        });
        Ok(verifiers.collect())
    }

    /// Returns the checkpoint that closes the round.
    pub fn round_checkpoint(&self) -> &SealedCheckpoint {
        &self.selection.round.state.sealed().checkpoint
    }

    /// Returns the round and the lane.
    pub fn lane(&self) -> LaneId {
        self.selection.lane
    }

    /// Returns the positions of the scans, in ascending order.
    pub fn positions(&self) -> &[u32] {
        self.selection.layout.leaf_indexes()
    }

    /// Returns the digests of the scans, by position.
    pub fn scans(&self) -> &[Hash] {
        &self.selection.scans
    }

    /// Iterates over the checkpoints that have proved entries. Each extends the round's.
    pub fn list_checkpoints(&self) -> impl Iterator<Item = &VerifiedCheckpoint> {
        self.entries.iter().map(|entry| &entry.checkpoint)
    }

    /// Verifies that the owner of each of `results` has signed the result root that its opening
    /// implies, at its root in the round. A larger batch costs less for each result.
    pub fn verify_signatures(
        &self,
        results: Vec<ReceivedResult>,
    ) -> impl Iterator<Item = Result<SignedResult, RoundError>> + use<> {
        let selection = self.selection.clone();
        let (indexes, mut roots): (Vec<_>, Vec<_>) = (results.iter().enumerate())
            .filter_map(|(index, result)| Some((index, selection.decode_result(result)?)))
            .unzip();
        selection.hash_trees(&mut roots);
        let bodies = roots.iter().map(|(body, _)| *body);
        let digests = ResultRoot::compute_digests(bodies, selection.round.state.network());
        let checks =
            Vec::from_iter(roots.into_iter().zip(digests).map(|((body, opening), digest)| {
                SignatureCheck { owner: body.owner, digest, signature: opening.signature }
            }));
        let validity_flags = selection.round.state.owner_keys.verify_signatures(&checks);
        let mut checked =
            indexes.into_iter().zip(checks.into_iter().zip(validity_flags)).peekable();
        results.into_iter().enumerate().map(move |(index, received)| {
            match checked.next_if(|(other, _)| *other == index) {
                Some((_, (SignatureCheck { digest, .. }, true))) => {
                    Ok(SignedResult { received, digest, selection: selection.clone() })
                }
                Some(_) => Err(RoundError::InvalidSignature(received.owner)),
                None => Err(RoundError::MalformedResult(received.owner)),
            }
        })
    }

    /// Verifies that the log holds the result that `take_result` returns for each owner of `proof`.
    ///
    /// # Panics
    /// If another verifier has returned one of them.
    pub fn verify_log_proof(
        &mut self,
        proof: LogProof,
        mut take_result: impl FnMut(OwnerId) -> Option<SignedResult>,
    ) -> Result<Vec<VerifiedResult>, RoundError> {
        // Coordinators can prove one entry with different checkpoints, of which one suffices.
        let known = self.entries.iter().find(|known| known.proof.entry == proof.entry.entry);
        let entry = known.cloned().map_or_else(|| self.verify_entry(proof.entry), Ok)?;
        let (owners, layout) =
            entry.indexes.build_layout(&proof.owners).ok_or(RoundError::WrongEntry)?;
        let results = owners.into_iter().map(|owner| {
            let result = take_result(owner).filter(|result| result.received.owner == owner);
            result.ok_or(RoundError::MalformedResult(owner))
        });
        let results = results.collect::<Result<Vec<_>, _>>()?;
        let leaves = results.iter().map(|SignedResult { digest, selection, .. }| {
            assert!(Arc::ptr_eq(selection, &self.selection), "the result is of another lane");
            *digest
        });
        let tree = layout.build_tree(leaves.chain(proof.siblings).collect())?;
        let (expected, actual) = (entry.proof.entry.root, tree.root());
        if actual != expected {
            return Err(MerkleError::RootMismatch { expected, actual }.into());
        }
        let batch = Arc::new(LoggedBatch { selection: self.selection.clone(), entry, tree });
        let accept =
            |SignedResult { received, .. }| VerifiedResult { received, batch: batch.clone() };
        Ok(results.into_iter().map(accept).collect())
    }

    /// Does both steps for the assignment and the opening of each owner of `proof`, by
    /// ascending owner. Fails if any part is invalid, even one that an earlier batch makes redundant.
    pub fn verify_batch(
        &mut self,
        proof: LogProof,
        openings: Vec<(Hash, Bytes)>,
    ) -> Result<Vec<VerifiedResult>, RoundError> {
        if openings.len() != proof.owners.len() {
            return Err(RoundError::WrongEntry);
        }
        self.verify_entry(proof.entry.clone())?;
        let results = (proof.owners.iter().zip(openings))
            .map(|(owner, (assignment, opening))| ReceivedResult { owner, assignment, opening });
        let mut signed = (proof.owners.iter().zip(self.verify_signatures(results.collect())))
            .map(|(owner, result)| result.map(|result| (owner, result)))
            .collect::<Result<BTreeMap<_, _>, _>>()?;
        self.verify_log_proof(proof, |owner| signed.remove(&owner))
    }

    fn verify_entry(&mut self, proof: Arc<EntryProof>) -> Result<Arc<VerifiedEntry>, RoundError> {
        if let Some(known) = self.entries.iter().find(|known| known.proof == proof) {
            return Ok(known.clone());
        }
        let Selection { round, lane, .. } = &*self.selection;
        let indexes = round.order.index_leaves(&proof.entry.owners);
        let indexes =
            indexes.filter(|_| proof.entry.lane == *lane).ok_or(RoundError::WrongEntry)?;
        let checkpoint = VerifiedCheckpoint::verify(&round.trust, &proof.checkpoint)
            .map_err(|error| RoundError::History(error.into()))?;
        verify_extension(round.state.checkpoint(), &checkpoint, Some(&proof.prefix_proof))?;
        let entry = Entry::ResultRoots(proof.entry.clone());
        verify_entry(&checkpoint, &entry, proof.index, &proof.inclusion_proof)?;
        Ok(self.entries.push_mut(Arc::new(VerifiedEntry { proof, indexes, checkpoint })).clone())
    }
}

impl SignedResult {
    pub(crate) fn owner(&self) -> OwnerId {
        self.received.owner
    }

    /// Like [`VerifiedResult::get_cells`]. The log may hold other cells.
    pub(crate) fn get_cells(&self, digest: &Hash) -> Result<Bytes, Refusal> {
        self.selection.get_cells(&self.received.opening, digest)
    }
}

impl VerifiedResult {
    /// Returns the owner.
    pub fn owner(&self) -> OwnerId {
        self.received.owner
    }

    /// Returns the size of the opening.
    pub fn count_bytes(&self) -> usize {
        self.received.opening.len()
    }

    /// Returns the round.
    pub fn round(&self) -> &VerifiedRound {
        &self.batch.selection.round
    }

    /// Returns a checkpoint that includes the result root. It extends the round's.
    pub fn checkpoint(&self) -> &VerifiedCheckpoint {
        &self.batch.entry.checkpoint
    }

    /// Returns the encoded cells of the scan with `digest`. Their bounds have not been checked.
    pub fn get_cells(&self, digest: &Hash) -> Result<Bytes, Refusal> {
        self.batch.selection.get_cells(&self.received.opening, digest)
    }

    /// Returns the owner's signed claim about `scan` alone, or `None` if it has no cells for it.
    pub fn to_evidence(&self, scan: &RowScan) -> Option<ResultEvidence> {
        let (root, position, opening) = self.open_scan(&scan.compute_digest())?;
        let [ResultLeaf::Cells(salt, cells)] = opening.leaves[..] else { return None };
        Some(ResultEvidence {
            root,
            scan: scan.clone(),
            cells: cells.to_vec(),
            salt,
            position,
            scan_count: self.batch.selection.layout.tree_size(),
            path: opening.siblings.to_vec(),
        })
    }

    /// Returns the signed root, and the position and the opening of the scan with `digest` alone.
    pub(super) fn open_scan(
        &self,
        digest: &Hash,
    ) -> Option<(Signed<ResultRoot>, u32, Opening<'_>)> {
        let selection = &self.batch.selection;
        let (position, leaf) = selection.find_leaf(&self.received.opening, digest)?;
        let mut roots = [selection.decode_result(&self.received)?];
        let mut slots = selection.hash_trees(&mut roots);
        slots.truncate(selection.scans.len() + selection.layout.sibling_count());
        let layout = MultiproofLayout::new(selection.layout.tree_size(), &[position])?;
        let siblings = selection.layout.build_tree(slots).ok()?.prove(&layout)?[1..].into();
        let [(body, Opening { signature, .. })] = roots;
        let opening = Opening { signature, leaves: [leaf][..].into(), siblings };
        Some((Signed { body, signature }, position, opening))
    }
}

impl Selection {
    fn get_cells(&self, opening: &Bytes, digest: &Hash) -> Result<Bytes, Refusal> {
        match self.find_leaf(opening, digest) {
            Some((_, ResultLeaf::Cells(_, cells))) => Ok(opening.slice_ref(cells)),
            Some((_, ResultLeaf::Refused(_, refusal) | ResultLeaf::Withheld(_, refusal))) => {
                Err(refusal)
            }
            Some((_, ResultLeaf::Absent)) | None => Err(Refusal::NotAsked),
        }
    }

    fn find_leaf<'a>(&self, opening: &'a [u8], digest: &Hash) -> Option<(u32, ResultLeaf<'a>)> {
        let index = self.scans.iter().position(|other| other == digest)?;
        let leaf = Opening::decode_leaf(opening, index)?;
        Some((self.layout.leaf_indexes()[index], leaf))
    }

    /// Returns the result root of a well-formed `result`, without its `tree_root`, and the opening.
    fn decode_result<'a>(&self, result: &'a ReceivedResult) -> Option<(ResultRoot, Opening<'a>)> {
        let &ReceivedResult { owner, assignment, ref opening } = result;
        let summary = self.round.state.owner_summaries().get(owner.index())?;
        let (lane, owner_root) = (self.lane, summary.root_digest?);
        let root = ResultRoot { owner, lane, owner_root, assignment, tree_root: Hash::ZERO };
        let opening = Opening::decode(opening, self.scans.len())?;
        (opening.siblings.len() == self.layout.sibling_count()).then_some((root, opening))
    }

    /// Sets the `tree_root` in each result of [`Self::decode_result`], and returns the slots of
    /// [`MultiproofLayout::compute_roots`].
    fn hash_trees(&self, results: &mut [(ResultRoot, Opening)]) -> Vec<Hash> {
        let leaves = self.scans.iter().enumerate().flat_map(|(index, &scan)| {
            results
                .iter()
                .map(move |(root, opening)| (opening.leaves[index], scan, root.owner_root))
        });
        let mut slots = ResultLeaf::compute_hashes(leaves);
        for index in 0..self.layout.sibling_count() {
            slots.extend(results.iter().map(|(_, opening)| opening.siblings[index]));
        }
        let tree_roots = self.layout.compute_roots(&mut slots, results.len());
        let tree_roots = tree_roots.expect("decode_result has counted the leaves and siblings");
        for ((root, _), &tree_root) in results.iter_mut().zip(tree_roots) {
            root.tree_root = tree_root;
        }
        slots
    }
}
