//! The results of a round in network formats 2 and 3. Each has its owner's signature, and a path to
//! a log entry with the result roots of many owners.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::assignment::select_coordinators;
use vfq_core::checkpoint::SignedCheckpoint;
use vfq_core::entry::Entry;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::OwnerId;
use vfq_core::keys::{Signable, SignatureBatch, Signed};
use vfq_core::merkle::{
    Blake3Hasher, MultiproofLayout, compute_root_from_inclusion, verify_inclusion,
};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{
    Lane, LaneId, Opening, ResultEvidence, ResultLeaf, ResultRoot, ResultRoots, RoundId,
};
use vfq_core::sync::PrefixProof;
use vfq_verify::{Trust, VerifiedCheckpoint, VerifiedState};

/// What an analyst learned of a round. The round's log entry is the digest of this.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The digest of each request.
    pub requests: Vec<Hash>,
    /// The digest of each lane's scans, by position.
    pub lanes: [Vec<Hash>; Lane::ALL.len()],
    /// The digest of every scan's askers.
    pub askers: Hash,
}

/// Proves that a checkpoint includes a [`ResultRoots`] entry and extends the round's checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryProof {
    /// The entry.
    pub entry: ResultRoots,
    /// Its log index.
    pub index: u64,
    /// A checkpoint that includes it.
    pub checkpoint: SignedCheckpoint,
    /// Its inclusion proof.
    pub inclusion_proof: Vec<Hash>,
    /// The link from the round's checkpoint to `checkpoint`.
    pub prefix_proof: PrefixProof,
}

/// The results of some owners of one entry.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultBatch {
    /// The entry.
    pub entry: EntryProof,
    /// A subset of its owners.
    pub owners: OwnerSet,
    /// The siblings of their leaves.
    pub siblings: Vec<Hash>,
    /// The assignment and the encoded [`Opening`] of each of `owners`, ascending.
    pub openings: Vec<(Hash, Bytes)>,
}

/// Some owners' results for one scan.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedResults {
    /// The round's manifest.
    pub manifest: Manifest,
    /// The inclusion proof of the round's entry.
    pub entry_proof: Vec<Hash>,
    /// The results.
    pub batches: Vec<ResultBatch>,
}

/// One signed result with the proof that the registry admitted it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedResult {
    /// The result.
    pub result: ResultEvidence,
    /// The entry that admits its result root.
    pub entry: EntryProof,
    /// The index of the result root in the entry's tree.
    pub leaf_index: u32,
    /// Its inclusion proof.
    pub path: Vec<Hash>,
}

/// The leaf of one scan in every owner's result tree.
struct ScanLeaf {
    digest: Hash,
    lane: LaneId,
    position: u64,
    scan_count: u64,
}

impl SavedResults {
    /// Verifies every result for the scan with `digest`, in the round that `state` closes. Returns
    /// the encoded cells of each owner, and appends the checkpoints that log them.
    pub fn verify(
        &self,
        digest: Hash,
        (trust, state): (&Trust, &VerifiedState),
        checkpoints: &mut Vec<VerifiedCheckpoint>,
    ) -> Result<Vec<(OwnerId, Bytes)>> {
        let round = RoundId::from_checkpoint_size(state.checkpoint().size());
        let entry = Entry::Round(hash_value("vfq/round-manifest/v1", &self.manifest));
        state.checkpoint().verify_entry(&entry, round.0, &self.entry_proof)?;
        // A scan that the manifest lists twice has only its first position.
        let leaf = Lane::ALL.into_iter().zip(&self.manifest.lanes).find_map(|(lane, digests)| {
            let position = digests.iter().position(|other| *other == digest)? as u64;
            let (lane, scan_count) = (LaneId { round, lane }, digests.len() as u64);
            Some(ScanLeaf { digest, lane, position, scan_count })
        });
        let leaf = leaf.with_context(|| format!("the round does not hold scan {digest}"))?;
        let mut contributions = Vec::new();
        for batch in &self.batches {
            let checkpoint = batch.entry.verify(trust)?;
            state.checkpoint().verify_extension(&checkpoint, &batch.entry.prefix_proof)?;
            contributions.extend(batch.verify_openings(&leaf, state)?);
            if !checkpoints.contains(&checkpoint) {
                checkpoints.push(checkpoint);
            }
        }
        Ok(contributions)
    }
}

impl ResultBatch {
    fn verify_openings(
        &self,
        leaf: &ScanLeaf,
        state: &VerifiedState,
    ) -> Result<Vec<(OwnerId, Bytes)>> {
        let entry = &self.entry.entry;
        let is_enrolled =
            entry.owners.iter().next_back().is_some_and(|last| state.get_owner(last).is_some());
        let is_wellformed = is_enrolled && self.openings.len() == self.owners.len();
        ensure!(
            is_wellformed && entry.lane == leaf.lane,
            "the log entry has another lane or other owners"
        );
        // The leaves are ordered by primary coordinator, by secondary coordinator and by identifier.
        let keys = Vec::from_iter(state.catalog().coordinators().map(|member| member.public_key));
        let get_sort_key = |owner: OwnerId| (select_coordinators(owner, &keys, 2), owner);
        let mut order = Vec::from_iter(entry.owners.iter().map(get_sort_key));
        order.sort_unstable();

        let (mut batch, mut leaves, mut contributions) =
            (SignatureBatch::new(), Vec::new(), Vec::new());
        for (owner, (assignment, opening)) in self.owners.iter().zip(&self.openings) {
            let index = order.binary_search(&get_sort_key(owner)).ok();
            let index = index.with_context(|| format!("the log entry lacks owner {owner}"))?;
            let (root, cells) = leaf.open(owner, *assignment, opening, state)?;
            let record = state.get_owner(owner).expect("the entry's owners are enrolled");
            batch.add(&root, state.network(), &record.enrollment.body.public_key);
            leaves.push((index as u32, root.body.compute_digest(state.network())));
            contributions.push((owner, cells));
        }
        ensure!(batch.verify().is_ok(), "a result has an invalid signature");
        leaves.sort_unstable();
        let (indexes, mut slots): (Vec<_>, Vec<_>) = leaves.into_iter().unzip();
        slots.extend(&self.siblings);
        let layout =
            MultiproofLayout::new(order.len() as u32, &indexes).context("a batch is empty")?;
        ensure!(
            layout.compute_root(&mut slots)? == entry.root,
            "the results differ from the logged ones"
        );
        Ok(contributions)
    }
}

impl ScanLeaf {
    /// Returns the result root that `opening` implies, with its unverified signature, and its cells.
    fn open(
        &self,
        owner: OwnerId,
        assignment: Hash,
        opening: &Bytes,
        state: &VerifiedState,
    ) -> Result<(Signed<ResultRoot>, Bytes)> {
        let decoded = Opening::decode(opening, 1).zip(state.get_root_digest(owner));
        let (Opening { signature, leaves, siblings }, owner_root) =
            decoded.with_context(|| format!("the result of owner {owner} is malformed"))?;
        let ResultLeaf::Cells(_, cells) = leaves[0] else {
            bail!("the result of owner {owner} has no cells");
        };
        let hash = leaves[0].compute_hash(&self.digest, &owner_root);
        let tree_root = compute_root_from_inclusion::<Blake3Hasher>(
            &hash,
            self.position,
            self.scan_count,
            &siblings,
        )?;
        let body = ResultRoot { owner, lane: self.lane, owner_root, assignment, tree_root };
        Ok((Signed { body, signature }, opening.slice_ref(cells)))
    }
}

impl LoggedResult {
    /// Verifies that the log holds the result root. It does not check the owner's signature.
    pub(crate) fn verify_inclusion(&self, trust: &Trust) -> Result<()> {
        let (digest, entry) =
            (self.result.root.body.compute_digest(trust.network()), &self.entry.entry);
        let (index, leaf_count) = (self.leaf_index.into(), entry.owners.len() as u64);
        verify_inclusion::<Blake3Hasher>(&digest, index, leaf_count, &self.path, &entry.root)?;
        self.entry.verify(trust).map(drop)
    }
}

impl EntryProof {
    fn verify(&self, trust: &Trust) -> Result<VerifiedCheckpoint> {
        let (checkpoint, entry) =
            (VerifiedCheckpoint::verify(trust, &self.checkpoint)?, self.entry.clone());
        checkpoint.verify_entry(&Entry::ResultRoots(entry), self.index, &self.inclusion_proof)?;
        Ok(checkpoint)
    }
}
