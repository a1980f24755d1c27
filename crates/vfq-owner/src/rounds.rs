//! Evaluates the scans of a lane, and signs the root of their results.
//!
//! The root is a function of the request, the owner's version, its disclosure limits and its key.
//! So the owner stores nothing about rounds: it signs the same root for its second coordinator, for
//! an auditor and after a restart.

use std::cell::RefCell;

use smallvec::SmallVec;
use vfq_core::encoding::decode;
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::keys::{MacTag, PublicKey, Signable};
use vfq_core::merkle::MultiproofLayout;
use vfq_core::round::{
    Assignment, LaneId, Opening, Refusal, ResultLeaf, ResultRoot, Salt, hash_encoded_scan,
};
use vfq_core::row_scan::RowScan;
use vfq_core::state::Catalog;
use vfq_index::{EvaluationError, Scratch};
use vfq_net::limits::MAX_PROOF_BYTES;
use vfq_net::proofs::{MissingReason, ProofRequest, append_item};
use vfq_net::rounds::{AssignedScan, LaneRequest, LaneTask, MAX_LANE_SCANS};

use crate::identity::Identity;
use crate::link_prover::LinkProver;
use crate::version::Version;

/// The most bytes of cells in one reply. The remainder suffices for the other parts of any reply.
const MAX_CELL_BYTES: usize = MAX_PROOF_BYTES - 64 * MAX_LANE_SCANS as usize;

/// The size of a leaf without its cells, at most.
const LEAF_OVERHEAD_BYTES: usize = 34;

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// The state of one reply.
struct Evaluation<'a> {
    prover: &'a LinkProver,
    version: &'a Version,
    catalog: &'a Catalog,
    limited_analysts: Vec<MemberId>,
    /// The cells that the reply discloses.
    disclosed_bytes: usize,
}

/// Writes the reply to `request`.
pub(crate) fn evaluate_lane(
    prover: &LinkProver,
    request: &LaneRequest<'_>,
    reply: &mut Vec<u8>,
) -> Result<(), MissingReason> {
    let &LaneTask { lane, leader_key, scan_count, ref scans } = &request.task;
    let is_valid = scan_count <= MAX_LANE_SCANS
        && scans.is_sorted_by(|left, right| left.position < right.position)
        && scans.last().is_some_and(|last| last.position < scan_count);
    let layout = is_valid.then(|| MultiproofLayout::complete(scan_count)).flatten();
    let layout = layout.ok_or(MissingReason::InvalidScan)?;
    let state = prover.state.borrow().clone().ok_or(MissingReason::UnknownVersion);
    let version = prover.handler.served.read().require_version(request.version).cloned();
    let (version, state) =
        version.and_then(|version| Ok((version, state?))).inspect_err(|&reason| {
            scans
                .iter()
                .for_each(|scan| log_scan(prover, request.version, scan, None, |_| Some(reason)));
        })?;

    prover.upload_limit.charge_reply(Opening::SIGNATURE_BYTES + scans.len() * LEAF_OVERHEAD_BYTES);
    let limited_analysts = prover.analyst_limit.charge_lane(&request.task);
    let tag_offset = reply.len();
    append_item(reply, &(MacTag::default(), &limited_analysts));
    let signature_offset = reply.len();
    reply.resize(signature_offset + Opening::SIGNATURE_BYTES, 0);
    let catalog = state.catalog();
    let mut evaluation =
        Evaluation { prover, version: &version, catalog, limited_analysts, disclosed_bytes: 0 };
    let owner_root = version.root().compute_digest(catalog.network());
    let salt_key = derive_salt_key(&prover.identity, lane, &owner_root);
    let mut assignment = Assignment { scan_count, scans: Vec::with_capacity(scans.len()) };
    let (mut hashes, mut cells) = (Vec::with_capacity(2 * scan_count as usize), Vec::new());
    let mut scans = scans.iter().peekable();
    for position in 0..scan_count {
        let Some(assigned) = scans.next_if(|scan| scan.position == position) else {
            append_item(reply, &ResultLeaf::Absent);
            hashes.push(Hash::ZERO);
            continue;
        };
        let (digest, scan) = (hash_encoded_scan(assigned.scan), decode(assigned.scan).ok());
        let salt = derive_salt(&salt_key, &digest);
        let leaf = match evaluation.evaluate_scan(scan.as_ref(), &mut cells) {
            Ok(()) => ResultLeaf::Cells(salt, &cells),
            Err(refusal) => ResultLeaf::Refused(salt, refusal),
        };
        let hash = *hashes.push_mut(leaf.compute_hash(&digest, &owner_root));
        append_item(reply, &evaluation.disclose_leaf(leaf, hash, assigned, scan.as_ref()));
        assignment.scans.push((position, digest));
    }

    let Identity { owner_id: owner, ref key, .. } = *prover.identity;
    let tree_root = layout.compute_root(&mut hashes).expect("there is a hash for each position");
    let assignment = assignment.compute_digest();
    let root = ResultRoot { owner, lane, owner_root, assignment, tree_root };
    let digest = root.compute_digest(catalog.network());
    let (MacTag(tag), signature) =
        (compute_tag(prover, leader_key, &digest), key.sign_bytes(&digest.0).to_bytes());
    reply[tag_offset..][..tag.len()].copy_from_slice(&tag);
    reply[signature_offset..][..signature.len()].copy_from_slice(&signature);
    Ok(())
}

/// Returns an invalid tag if `leader_key` is invalid.
fn compute_tag(prover: &LinkProver, leader_key: PublicKey, digest: &Hash) -> MacTag {
    let mut keys = prover.leader_keys.lock();
    if keys.is_none_or(|(known, _)| known != leader_key) {
        *keys = prover.identity.key.derive_mac_key(&leader_key).map(|key| (leader_key, key));
    }
    keys.map(|(_, key)| key.compute_tag(digest)).unwrap_or_default()
}

impl Evaluation<'_> {
    /// Replaces `cells` with those of `scan`. Nothing that depends on time may affect this.
    fn evaluate_scan(&self, scan: Option<&RowScan>, cells: &mut Vec<u8>) -> Result<(), Refusal> {
        let schema = self.catalog.attributes();
        let scan = scan.filter(|scan| scan.validate(schema).is_ok()).ok_or(Refusal::InvalidScan)?;
        if !self.prover.disclosure.allows_scan(scan, schema, &self.catalog.limits().disclosure) {
            return Err(Refusal::Declined);
        }
        cells.clear();
        let index = &self.version.index;
        SCRATCH
            .with_borrow_mut(|scratch| index.evaluate(scan, schema, MAX_CELL_BYTES, scratch, cells))
            .map_err(|error| match error {
                EvaluationError::InvalidScan(_) => Refusal::InvalidScan,
                EvaluationError::TooLarge => Refusal::TooLarge,
            })?;
        if let Some(interceptor) = &self.prover.handler.interceptor {
            interceptor.alter_cells(scan, schema, self.version.root(), cells);
        }
        Ok(())
    }

    /// Applies the limits that depend on time to the `leaf` with `hash`, and logs the outcome.
    fn disclose_leaf<'b>(
        &mut self,
        leaf: ResultLeaf<'b>,
        hash: Hash,
        assigned: &AssignedScan<'_>,
        scan: Option<&RowScan>,
    ) -> ResultLeaf<'b> {
        let is_limited = |analyst: &MemberId| self.limited_analysts.contains(analyst);
        let (leaf, refusal) = match leaf {
            ResultLeaf::Cells(_, cells) => {
                let refusal = if assigned.analysts.iter().all(is_limited) {
                    Some(Refusal::NotAsked)
                } else if self.disclosed_bytes + cells.len() > MAX_CELL_BYTES {
                    Some(Refusal::TooLarge)
                } else if self.prover.upload_limit.take_bytes(cells.len()).is_err() {
                    Some(Refusal::BandwidthLimit)
                } else {
                    self.disclosed_bytes += cells.len();
                    None
                };
                (refusal.map_or(leaf, |refusal| ResultLeaf::Withheld(hash, refusal)), refusal)
            }
            ResultLeaf::Refused(_, refusal) => (leaf, Some(refusal)),
            _ => (leaf, None),
        };
        log_scan(self.prover, self.version.root().version, assigned, scan, |analyst| {
            is_limited(&analyst).then_some(MissingReason::RateLimit).or(refusal.map(Into::into))
        });
        leaf
    }
}

/// Adds an entry for each of the scan's analysts to the query log.
fn log_scan(
    prover: &LinkProver,
    version: u64,
    assigned: &AssignedScan<'_>,
    scan: Option<&RowScan>,
    get_refusal: impl Fn(MemberId) -> Option<MissingReason>,
) {
    let Some(query_buffer) = &prover.handler.query_buffer else { return };
    for &analyst in &assigned.analysts {
        let request = ProofRequest { analyst, version, scan: assigned.scan };
        query_buffer.record_row_scan(request, scan, get_refusal(analyst));
    }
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
