//! Row proofs that answer several requests of one analyst, and so also prove other queries' scans.
//!
//! A query keeps only its own scans and cells of such a proof, and not the argument. So no saved
//! answer or fraud report can reveal another statement. `journal/shared-proofs.md` has the gain.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::base_schema::{BASE_ATTRIBUTE_COUNT, build_base_schema};
use vfq_core::encoding::{count_encoded_bytes, decode};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::keys::Signed;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::{CellCodec, Cells, RowScan};
use vfq_row_proof::{RootContext, ScanClaim, verify_scan_batch};

use super::{RowProof, RowProofError, RowProofInput, VerifiedRowProof, decode_input};
use crate::{VerifiedState, build_root_context};

/// The limits on a shared proof. They bound what an owner can add to the work of a query.
const MAX_SCAN_COUNT: usize = 48;
const MAX_SCAN_BYTES: usize = 32 << 10;
const MAX_CELLS_PER_SCAN: usize = 4_096;
const MAX_PROOF_BYTES: usize = 1 << 20;
/// The number of verified proofs that a session remembers.
const MAX_CACHED_DIGEST_COUNT: usize = 512;

/// What a shared proof is of.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedScans {
    /// The scans.
    pub scans: Vec<RowScan>,
    /// The root of each scan. The segments of the latest start with those of each other.
    pub roots: Vec<RootContext>,
}

/// An owner's untrusted reply to a request for a row proof.
#[derive(Debug, Clone)]
pub struct ReceivedProof {
    /// The requested owner and scans, and the reply.
    pub input: RowProofInput,
    /// The requested root, which the state may omit.
    pub root: Arc<Signed<OwnerRoot>>,
    /// The encoded [`SharedScans`], or empty if the reply is of the requested scans alone.
    pub shared_scans: Bytes,
}

/// Verifies received proofs, and each shared one only for the first query that receives it.
#[derive(Debug, Default)]
pub struct ProofVerifier {
    /// The digests of valid shared proofs, newest first.
    verified: Mutex<VecDeque<Hash>>,
}

/// The claim of a received argument, which has no `scan_roots` unless it is shared.
struct Claim {
    context: RootContext,
    scans: Arc<[RowScan]>,
    scan_roots: Vec<RootContext>,
    cells: Vec<Cells>,
}

/// Returns whether a shared proof may include `scan`. An announced attribute may be missing at
/// another query's checkpoint.
pub fn can_share_scan(scan: &RowScan) -> bool {
    scan.patients.is_none() && scan.attributes().iter().all(|id| id.index() < BASE_ATTRIBUTE_COUNT)
}

impl SharedScans {
    /// Adds those of `scans` at `root` that are missing. Returns `false`, and adds none, if that
    /// would exceed a limit.
    pub fn add_scans(&mut self, scans: &[RowScan], root: RootContext) -> bool {
        let scan_count = self.scans.len();
        for scan in scans {
            if self.find_scan(scan, &root).is_none() {
                self.scans.push(scan.clone());
                self.roots.push(root);
            }
        }
        let is_within_limits = self.is_within_limits();
        if !is_within_limits {
            self.scans.truncate(scan_count);
            self.roots.truncate(scan_count);
        }
        is_within_limits
    }

    /// Returns the latest root, whose segments the proof opens.
    pub fn find_latest_root(&self) -> Option<RootContext> {
        self.roots.iter().copied().max_by_key(|root| root.version)
    }

    /// Returns the unverified cells of `proof`, or `None` unless it may be a shared proof of these scans.
    pub fn decode_cells(&self, proof: &RowProof) -> Option<Vec<Cells>> {
        let is_allowed = self.is_within_limits()
            && [self.roots.len(), proof.cells.len()] == [self.scans.len(); 2]
            && proof.size_bytes() <= MAX_PROOF_BYTES;
        let (schema, scans) = (build_base_schema(), is_allowed.then_some(&self.scans)?);
        let decode_cells = |((scan, root), bytes): ((_, &RootContext), &Bytes)| {
            let codec = CellCodec::new(scan, &schema).ok()?.with_max_cell_count(MAX_CELLS_PER_SCAN);
            codec.decode_cells(bytes, root.row_count).ok()
        };
        scans.iter().zip(&self.roots).zip(&proof.cells).map(decode_cells).collect()
    }

    fn is_within_limits(&self) -> bool {
        self.scans.len() <= MAX_SCAN_COUNT
            && count_encoded_bytes(self) <= MAX_SCAN_BYTES
            && self.scans.iter().all(can_share_scan)
    }

    fn find_scan(&self, scan: &RowScan, root: &RootContext) -> Option<usize> {
        self.scans.iter().zip(&self.roots).position(|pair| pair == (scan, root))
    }
}

impl ProofVerifier {
    /// Like [`super::verify_row_proofs`], against the received roots. A call with a shared proof
    /// waits for other such calls.
    pub fn verify_proofs(
        &self,
        state: &VerifiedState,
        proofs: &[ReceivedProof],
        task_count: usize,
    ) -> Vec<Result<VerifiedRowProof, RowProofError>> {
        let digests = Vec::from_iter(proofs.iter().map(ReceivedProof::compute_shared_digest));
        let mut cache = (digests.iter().any(Option::is_some))
            .then(|| self.verified.lock().unwrap_or_else(PoisonError::into_inner));
        let decoded = Vec::from_iter(proofs.iter().zip(&digests).map(|(proof, digest)| {
            let entry = digest.as_ref().zip(cache.as_ref());
            proof.decode(state, entry.is_some_and(|(digest, cache)| cache.contains(digest)))
        }));
        let claims = decoded.iter().zip(proofs).filter_map(|(decoded, received)| {
            let Claim { context, scans, scan_roots, cells } = decoded.as_ref().ok()?.1.as_ref()?;
            let proof = &received.input.proof.argument;
            Some(ScanClaim { context: *context, scans, scan_roots, cells, proof })
        });
        let schema = state.catalog().attributes();
        let mut results =
            verify_scan_batch(schema, &Vec::from_iter(claims), task_count).into_iter();
        let accept_proof = |(decoded, digest): (Result<_, RowProofError>, Option<Hash>)| {
            let (proof, claim): (_, Option<Claim>) = decoded?;
            if claim.is_some() {
                results.next().expect("each claim has a result")?;
                if let Some((digest, cache)) = digest.zip(cache.as_mut()) {
                    cache.push_front(digest);
                    cache.truncate(MAX_CACHED_DIGEST_COUNT);
                }
            }
            Ok(proof)
        };
        decoded.into_iter().zip(digests).map(accept_proof).collect()
    }
}

impl ReceivedProof {
    /// Returns the hash of all that the validity of a shared proof depends on.
    fn compute_shared_digest(&self) -> Option<Hash> {
        let content = (&self.shared_scans, &self.input.proof);
        (!self.shared_scans.is_empty()).then(|| hash_value("vfq/shared-row-proof/v1", &content))
    }

    /// Returns the proof of the requested scans, and the claim that it depends on unless `is_verified`.
    fn decode(
        &self,
        state: &VerifiedState,
        is_verified: bool,
    ) -> Result<(VerifiedRowProof, Option<Claim>), RowProofError> {
        let Self { input, root, shared_scans } = self;
        if shared_scans.is_empty() {
            let (proof, cells) = decode_input(state, input.clone(), root.clone())?;
            let (context, scans, scan_roots) = (proof.context, input.scans.clone(), Vec::new());
            return Ok((proof, Some(Claim { context, scans, scan_roots, cells })));
        }
        let decode_shared = || {
            let bytes = Some(shared_scans).filter(|bytes| bytes.len() <= MAX_SCAN_BYTES)?;
            let shared: SharedScans = decode(bytes).ok()?;
            let context = build_root_context(state.network(), &root.body)?;
            let find_cells =
                |scan| input.proof.cells.get(shared.find_scan(scan, &context)?).cloned();
            let cells = input.scans.iter().map(find_cells).collect::<Option<_>>()?;
            if is_verified {
                return Some((cells, None));
            }
            let claim = Claim {
                context: shared.find_latest_root()?,
                cells: shared.decode_cells(&input.proof)?,
                scans: shared.scans.into(),
                scan_roots: shared.roots,
            };
            Some((cells, Some(claim)))
        };
        let (cells, claim) = decode_shared().ok_or(RowProofError::InvalidSharing)?;
        let input =
            RowProofInput { proof: RowProof { cells, argument: Bytes::new() }, ..input.clone() };
        Ok((decode_input(state, input, root.clone())?.0, claim))
    }
}

impl VerifiedRowProof {
    /// Returns whether the cells are from a shared proof. They then convince nobody else.
    pub fn is_shared(&self) -> bool {
        self.input.proof.argument.is_empty()
    }
}
