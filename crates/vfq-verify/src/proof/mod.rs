//! Verification of owners' proofs for one scan.
//!
//! The builder of a tree is the adversary: it can commit to any bytes, so a matching hash alone
//! proves nothing about their meaning. A proof is accepted in three steps.
//!
//! 1. `parser` reads it from the top. It derives the box and the totals of each node from the
//!    node's ancestors, checks each record against them, and decides by itself which nodes are
//!    pruned. `spine` reads inner nodes, `selection` picks the selected cells of opened leaves
//!    as `contributions`, and `cursor` passes every byte on to the hasher.
//! 2. The nodes of many proofs are hashed together, and each result is compared with its root.
//! 3. Only then does `groups` add the proof's contributions, all or none.
//!
//! Functions marked `multiversion` are compiled twice from one source, and the processor selects
//! the version. What they call is `inline(always)`, so that it is compiled twice as well.
//!
//! `docs/proof-format.md` specifies the format and lists every check.

mod contributions;
mod cursor;
mod groups;
mod parser;
mod selection;
mod spine;

use std::cell::RefCell;
use std::sync::Arc;

use vfq_core::aggregate::Aggregate;
use vfq_core::batch_hash::ForestHasher;
use vfq_core::hash::Hash;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::GroupSummary;
use vfq_core::scan::{GroupKey, GroupTotals, Scan, ScanError};
use vfq_core::tree_format::{FormatError, KeySpace, MAX_PROOF_BYTES, Selector, TREE_HASH_KEY};
use vfq_core::view::View;

use self::groups::GroupTable;
use self::parser::{ParsedProof, ProofParser};

/// The most integers that one proof may expand to, in opened leaves and in contributions.
///
/// A few bytes can describe a thousand cells, so the size of a proof does not bound its cost.
pub const MAX_PROOF_WORDS: usize = 8 << 20;

/// The most groups of one scan over all owners. A result of this size takes about 700 MB.
pub const MAX_SCAN_GROUPS: usize = 1 << 20;

/// Proofs are hashed once their parsed form has this size, so that it stays in the CPU's cache.
const BATCH_BYTES: usize = 256 << 10;

thread_local! {
    /// An empty hasher, which each batch on this thread borrows. A buffer for each scan would cost
    /// page faults and cache misses.
    static SPARE_HASHER: RefCell<ForestHasher> = RefCell::new(ForestHasher::new(TREE_HASH_KEY));
}

/// One owner's proof, with the root that it must match.
#[derive(Debug, Clone, Copy)]
pub struct ProofInput<'a> {
    /// The owner's root, taken from verified registry state.
    pub root: &'a OwnerRoot,
    /// The caller's group of owners, which becomes `GroupKey::partition`.
    pub partition: u32,
    /// The untrusted bytes.
    pub proof: &'a [u8],
}

/// The parts of an owner's root that a proof of one view depends on.
#[derive(Debug, Clone, Copy)]
pub struct ViewCommitment {
    /// The root's `row_count`.
    pub row_count: u64,
    /// The hash of the view's slot.
    pub slot_hash: Hash,
}

/// The reason that a proof is rejected.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The proof has this many bytes, which exceeds `MAX_PROOF_BYTES`.
    #[error("proof size {0} exceeds {MAX_PROOF_BYTES} bytes")]
    TooLarge(usize),
    /// The proof expands to more than [`MAX_PROOF_WORDS`].
    #[error("the proof's cells expand to more than {MAX_PROOF_WORDS} integers")]
    TooManyCells,
    /// The proof is not a well-formed tree, pruned as the scan requires.
    #[error("malformed proof: {0}")]
    Malformed(#[from] FormatError),
    /// The proof does not hash to the owner's root.
    #[error("the proof does not hash to the view's slot in the owner root")]
    RootMismatch,
    /// A group has a key that is not a value of the dimension with this index.
    #[error("a group key is not a valid value of dimension {0}")]
    InvalidGroupKey(u8),
    /// The proof matches its root, but has more than this many contributions to groups.
    #[error("the proof has more than {0} contributions to groups")]
    TooManyContributions(usize),
    /// Earlier proofs exceed [`MAX_SCAN_GROUPS`] together. This proof is not at fault.
    #[error("the scan already has more than {MAX_SCAN_GROUPS} groups")]
    TooManyGroups,
}

/// Verifies proofs of one scan and adds up their contributions.
///
/// It does not track owners: the caller must not pass an owner again once its proof is accepted.
pub struct ScanVerifier {
    slot: usize,
    parser: ProofParser,
    groups: GroupTable,
    max_contribution_count: usize,
    /// The most contributions among the accepted proofs.
    greatest_contribution_count: usize,
}

impl ScanVerifier {
    /// Compiles `scan`, which must apply to `view`.
    pub fn new(view: &Arc<View>, scan: &Scan) -> Result<Self, ScanError> {
        let space = KeySpace::new(view.clone());
        let selector = Selector::new(&space, scan)?;
        let groups = GroupTable::new(space.clone(), &selector, scan.groups.clone());
        let parser = ProofParser::new(space, selector);
        Ok(Self {
            slot: view.slot.into(),
            parser,
            groups,
            max_contribution_count: usize::MAX,
            greatest_contribution_count: 0,
        })
    }

    /// Verifies each input, and adds the contributions of the valid ones to the totals.
    ///
    /// Apart from `TooManyGroups`, the result for one input does not depend on the others. Hashing
    /// is fastest with at least 64 inputs.
    pub fn verify_batch<'a>(&mut self, inputs: &[ProofInput<'a>]) -> Vec<Result<(), ProofError>> {
        let resolve_input = |input: &ProofInput<'a>| {
            (self.select_commitment(input.root), input.partition, input.proof)
        };
        self.verify_committed(&inputs.iter().map(resolve_input).collect::<Vec<_>>())
    }

    pub(crate) fn select_commitment(&self, root: &OwnerRoot) -> ViewCommitment {
        ViewCommitment { row_count: root.row_count, slot_hash: root.view_slots()[self.slot] }
    }

    /// Like [`Self::verify_batch`], for a commitment, a partition and a proof of each owner.
    pub(crate) fn verify_committed(
        &mut self,
        inputs: &[(ViewCommitment, u32, &[u8])],
    ) -> Vec<Result<(), ProofError>> {
        let mut results = Vec::with_capacity(inputs.len());
        let mut pending = Vec::with_capacity(inputs.len());
        self.swap_hasher();
        for (index, (commitment, partition, proof)) in inputs.iter().enumerate() {
            pending.push((
                &commitment.slot_hash,
                self.parser.parse_proof(proof, commitment.row_count, *partition),
            ));
            if self.parser.size_bytes() >= BATCH_BYTES || index + 1 == inputs.len() {
                self.parser.hasher.hash_inputs();
                results.extend(
                    pending
                        .drain(..)
                        .map(|(slot_hash, proof)| self.accept_proof(slot_hash, proof?)),
                );
                self.parser.clear();
            }
        }
        self.parser.hasher.limit_capacity(4 * BATCH_BYTES);
        self.swap_hasher();
        results
    }

    /// Returns the number of groups so far.
    pub fn group_count(&self) -> usize {
        self.group_keys().len()
    }

    /// Returns the totals of one proof, each with its index into [`Self::group_keys`].
    ///
    /// Another verifier of the same scan must have accepted `proof`, because it is not hashed again.
    /// This one must have no totals, and has none afterwards.
    pub(crate) fn read_accepted_proof(
        &mut self,
        proof: &[u8],
        row_count: u64,
    ) -> Vec<(usize, Aggregate)> {
        self.parser.clear();
        let parsed = self.parser.parse_proof(proof, row_count, 0);
        let contributions = &self.parser.contributions;
        parsed
            .and_then(|parsed| self.groups.add_contributions(contributions, parsed.contributions))
            .expect("proof verification is deterministic");
        self.groups.take_last_totals(contributions.len())
    }

    /// Returns the keys of the groups so far, in the order of their first occurrence.
    pub(crate) fn group_keys(&self) -> &[GroupKey] {
        self.groups.keys()
    }

    /// Discards the totals, and from then on rejects the largest of the proofs accepted so far.
    ///
    /// The new limit is the greatest power of two below their number of contributions. So a caller
    /// that restarts whenever [`MAX_SCAN_GROUPS`] is exceeded does so at most once for each power,
    /// and ends with the same proofs in any order of arrival.
    pub(crate) fn restart_with_lower_limit(&mut self) {
        let greatest_count = std::mem::take(&mut self.greatest_contribution_count);
        self.max_contribution_count = greatest_count.next_power_of_two() / 2;
        self.groups.clear();
    }

    /// Returns the totals of all valid proofs.
    pub fn finish(self) -> GroupTotals {
        self.into_groups().map(|(key, group)| (key, group.total)).collect()
    }

    /// Iterates over the groups, with the size of the largest contributions to each.
    pub(crate) fn into_groups(self) -> impl Iterator<Item = (GroupKey, GroupSummary)> {
        self.groups.into_groups()
    }

    /// Returns the greatest total count of any one valid proof.
    pub(crate) fn max_owner_count(&self) -> u64 {
        self.groups.max_owner_count
    }

    fn swap_hasher(&mut self) {
        SPARE_HASHER.with_borrow_mut(|spare| std::mem::swap(spare, &mut self.parser.hasher));
    }

    fn accept_proof(&mut self, slot_hash: &Hash, proof: ParsedProof) -> Result<(), ProofError> {
        let contribution_count = proof.contributions.len();
        if self.parser.hasher.get_digest(proof.digest_offset) != *slot_hash {
            return Err(ProofError::RootMismatch);
        } else if contribution_count > self.max_contribution_count {
            return Err(ProofError::TooManyContributions(self.max_contribution_count));
        } else if self.group_count() > MAX_SCAN_GROUPS {
            return Err(ProofError::TooManyGroups);
        }
        self.groups.add_contributions(&self.parser.contributions, proof.contributions)?;
        self.greatest_contribution_count = self.greatest_contribution_count.max(contribution_count);
        Ok(())
    }
}
