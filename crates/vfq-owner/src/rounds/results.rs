//! Evaluates the scans of a lane, and signs the root of their results.
//!
//! The root is a function of the request, the owner's version, its disclosure limits and its key.
//! Nothing that depends on time may affect it. So the owner need not store anything about rounds: it
//! signs the same root for its second coordinator, for an auditor and after a restart.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;

use smallvec::SmallVec;
use vfq_core::encoding::decode;
use vfq_core::hash::Hash;
use vfq_core::ids::AttributeId;
use vfq_core::keys::{Signable, Signature};
use vfq_core::merkle::MultiproofLayout;
use vfq_core::round::{
    Assignment, LaneId, Refusal, ResultLeaf, ResultRoot, Salt, hash_encoded_scan,
};
use vfq_core::row_scan::RowScan;
use vfq_core::state::Catalog;
use vfq_index::{EvaluationError, Scratch};
use vfq_net::limits::MAX_PROOF_BYTES;
use vfq_net::rounds::{LaneTask, MAX_LANE_SCANS, expand_scan};

use crate::identity::Identity;
use crate::link_prover::LinkProver;
use crate::query_log::add_announced_attributes;
use crate::version::Version;
use crate::workers::yield_if_background;

/// The most bytes of cells in one reply. The remainder suffices for the other parts of any reply.
const MAX_CELL_BYTES: usize = MAX_PROOF_BYTES - 64 * MAX_LANE_SCANS as usize;

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
    static ENCODED_SCAN: RefCell<Vec<u8>> = RefCell::default();
}

/// An owner's results for one lane.
pub struct LaneResults {
    pub assignment: Assignment,
    /// The digest of the [`ResultRoot`].
    pub root_digest: Hash,
    pub signature: Signature,
    /// Those that the scans read.
    pub announced_attributes: BTreeSet<AttributeId>,
    /// One for each scan of `assignment`.
    scans: Vec<ScanResult>,
    cells: Vec<u8>,
}

struct ScanResult {
    leaf_hash: Hash,
    salt: Salt,
    /// A range of [`LaneResults::cells`], or `None` if the earlier cells leave no space in a reply.
    cells: Result<Option<Range<usize>>, Refusal>,
}

/// What determines the results, besides the request.
pub struct Evaluator<'a> {
    pub prover: &'a LinkProver,
    pub version: &'a Version,
    pub catalog: &'a Catalog,
    /// The digest of the root of `version`.
    pub owner_root: Hash,
}

impl LaneResults {
    /// Iterates over the hash and the leaf of each assigned scan.
    pub fn list_leaves(&self) -> impl Iterator<Item = (Hash, ResultLeaf<'_>)> {
        self.scans.iter().map(|&ScanResult { leaf_hash, salt, ref cells }| {
            let leaf = match cells.clone() {
                Ok(Some(range)) => ResultLeaf::Cells(salt, &self.cells[range]),
                Ok(None) => ResultLeaf::Withheld(leaf_hash, Refusal::TooLarge),
                Err(refusal) => ResultLeaf::Refused(salt, refusal),
            };
            (leaf_hash, leaf)
        })
    }

    pub fn size_bytes(&self) -> usize {
        self.cells.capacity() + size_of_val(&*self.scans) + size_of_val(&*self.assignment.scans)
    }
}

impl Evaluator<'_> {
    /// Evaluates `task`, whose positions must be valid.
    pub fn evaluate_lane(&self, task: &LaneTask<'_>) -> LaneResults {
        let (&LaneTask { lane, scan_count, .. }, owner_root) = (task, self.owner_root);
        let salt_key = derive_salt_key(&self.prover.identity, lane, &owner_root);
        let mut assignment = Assignment { scan_count, scans: Vec::with_capacity(task.scans.len()) };
        let (mut scans, mut cells) = (Vec::with_capacity(task.scans.len()), Vec::new());
        let mut announced_attributes = BTreeSet::new();
        let mut hashes = vec![Hash::ZERO; scan_count as usize];
        for assigned in &task.scans {
            yield_if_background();
            let (digest, scan) = decode_scan(assigned.scan);
            let (salt, start) = (derive_salt(&salt_key, &digest), cells.len());
            let result = scan.ok_or(Refusal::InvalidScan).and_then(|scan| {
                add_announced_attributes(&scan, &mut announced_attributes);
                self.evaluate_scan(&scan, &mut cells)
            });
            let leaf = match result {
                Ok(()) => ResultLeaf::Cells(salt, &cells[start..]),
                Err(refusal) => ResultLeaf::Refused(salt, refusal),
            };
            let leaf_hash = leaf.compute_hash(&digest, &owner_root);
            let range = (cells.len() <= MAX_CELL_BYTES).then_some(start..cells.len());
            cells.truncate(range.as_ref().map_or(start, |range| range.end));
            scans.push(ScanResult { leaf_hash, salt, cells: result.map(|()| range) });
            hashes[assigned.position as usize] = leaf_hash;
            assignment.scans.push((assigned.position, digest));
        }

        let layout = MultiproofLayout::complete(scan_count).expect("a lane has a scan");
        let root = ResultRoot {
            owner: self.prover.identity.owner_id,
            lane,
            owner_root,
            assignment: assignment.compute_digest(),
            tree_root: layout.compute_root(&mut hashes).expect("there is a hash for each position"),
        };
        let root_digest = root.compute_digest(self.catalog.network());
        let signature = self.prover.identity.key.sign_bytes(&root_digest.0);
        LaneResults { assignment, root_digest, signature, announced_attributes, scans, cells }
    }

    /// Appends the cells of `scan` to `cells`.
    fn evaluate_scan(&self, scan: &RowScan, cells: &mut Vec<u8>) -> Result<(), Refusal> {
        let schema = self.catalog.attributes();
        scan.validate(schema).map_err(|_| Refusal::InvalidScan)?;
        if !self.prover.disclosure.allows_scan(scan, schema, &self.catalog.limits().disclosure) {
            return Err(Refusal::Declined);
        }
        let (index, start) = (&self.version.index, cells.len());
        SCRATCH
            .with_borrow_mut(|scratch| index.evaluate(scan, schema, MAX_CELL_BYTES, scratch, cells))
            .map_err(|error| match error {
                EvaluationError::InvalidScan(_) => Refusal::InvalidScan,
                EvaluationError::TooLarge => Refusal::TooLarge,
            })?;
        if let Some(interceptor) = &self.prover.handler.interceptor {
            let mut altered_cells = cells.split_off(start);
            interceptor.alter_cells(scan, schema, self.version.root(), &mut altered_cells);
            cells.append(&mut altered_cells);
        }
        Ok(())
    }
}

/// Returns the announced attributes that the scans of `task` read.
pub fn list_attributes(task: &LaneTask<'_>) -> BTreeSet<AttributeId> {
    let mut attributes = BTreeSet::new();
    for scan in task.scans.iter().filter_map(|assigned| decode_scan(assigned.scan).1) {
        add_announced_attributes(&scan, &mut attributes);
    }
    attributes
}

/// Returns the digest of the `compressed` scan, and the scan unless it is malformed.
fn decode_scan(compressed: &[u8]) -> (Hash, Option<RowScan>) {
    ENCODED_SCAN.with_borrow_mut(|bytes| {
        expand_scan(compressed, bytes);
        (hash_encoded_scan(bytes), decode(bytes).ok())
    })
}

/// Derives the secret from which the salts of one result tree follow.
fn derive_salt_key(identity: &Identity, lane: LaneId, owner_root: &Hash) -> [u8; 32] {
    let mut material = SmallVec::<[u8; 96]>::new();
    for part in [&identity.key.to_seed()[..], &owner_root.0, &lane.round.0.to_le_bytes()] {
        material.extend_from_slice(part);
    }
    blake3::derive_key("vfq/result-salt/v1", &material)
}

fn derive_salt(salt_key: &[u8; 32], scan: &Hash) -> Salt {
    *blake3::keyed_hash(salt_key, &scan.0).as_bytes().first_chunk().expect("a salt is shorter")
}
