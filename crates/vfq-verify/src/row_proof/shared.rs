//! Row proofs that answer several requests of one analyst, and so also prove other queries' scans.
//!
//! An answer keeps only its own scans and cells of such a proof, and not the argument. So no saved
//! answer can reveal another statement. `journal/shared-proofs.md` has the gain.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use vfq_core::base_schema::{BASE_ATTRIBUTE_COUNT, build_base_schema};
use vfq_core::encoding::{count_encoded_bytes, decode};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::keys::Signed;
use vfq_core::root::OwnerRoot;
use vfq_core::row_scan::{CellCodec, Cells, RowScan};
use vfq_core::schema::Attribute;
use vfq_row_proof::{
    Equation, RootContext, ScanClaim, VerifyError, map_slices, read_proof, verify_equations,
    verify_scans,
};

use super::{RowProof, RowProofError, RowProofInput, VerifiedRowProof, decode_input};
use crate::fraud::Contradiction;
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

/// A whole shared proof, as evidence against its owner.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedProof {
    /// What it is of.
    pub scans: SharedScans,
    /// The cells of each scan, and the argument.
    pub proof: RowProof,
}

/// An owner's untrusted reply to a request for a row proof. Clones share their preparation.
#[derive(Debug, Clone)]
pub struct ReceivedProof {
    /// The requested owner and scans, and the reply.
    input: RowProofInput,
    /// The requested root, which the state may omit.
    root: Arc<Signed<OwnerRoot>>,
    /// The encoded [`SharedScans`], or empty if the reply is of the requested scans alone.
    shared_scans: Bytes,
    /// The equation that the argument reduces to, once a thread has read it.
    equation: Arc<OnceLock<Result<Equation, VerifyError>>>,
}

/// Verifies received proofs, and each shared one only for the first query that receives it.
#[derive(Debug, Default)]
pub struct ProofVerifier {
    /// The digest and the verdict of recent shared proofs, newest first.
    verdicts: Mutex<VecDeque<(Hash, Verdict)>>,
}

/// Set by the first call that has received the proof. The others wait for it.
type Verdict = Arc<OnceLock<Result<(), RowProofError>>>;

/// Sets its verdict to a failure if it is dropped before it has set another.
struct VerdictWriter(Verdict);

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

    fn build_claim(self, proof: &RowProof) -> Option<Claim> {
        let (context, cells) = (self.find_latest_root()?, self.decode_cells(proof)?);
        Some(Claim { context, scans: self.scans.into(), scan_roots: self.roots, cells })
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

impl SharedProof {
    /// Verifies the proof by itself, and returns the cells of `scan` at `root`. As in a query, the
    /// roots of the other scans need not be logged.
    pub fn verify(
        &self,
        root: RootContext,
        scan: &RowScan,
        schema: &[Attribute],
    ) -> Result<Cells, RowProofError> {
        let index = self.scans.find_scan(scan, &root).ok_or(RowProofError::InvalidSharing)?;
        let Claim { context, ref scans, ref scan_roots, mut cells } =
            self.scans.clone().build_claim(&self.proof).ok_or(RowProofError::InvalidSharing)?;
        let proof = &self.proof.argument;
        verify_scans(schema, &ScanClaim { context, scans, scan_roots, cells: &cells, proof })?;
        Ok(cells.swap_remove(index))
    }
}

impl ProofVerifier {
    /// Like [`super::verify_row_proofs`], against the received roots. It blocks while another call
    /// verifies one of the shared proofs.
    pub fn verify_proofs(
        &self,
        state: &VerifiedState,
        proofs: &[ReceivedProof],
        task_count: usize,
    ) -> Vec<Result<VerifiedRowProof, RowProofError>> {
        let mut pending = Vec::new();
        let decoded = Vec::from_iter(proofs.iter().map(|received| {
            let RowProofInput { proof, .. } = &received.input;
            if received.shared_scans.is_empty() {
                let ((verified, claim), verdict) =
                    (received.decode_claim(state)?, Verdict::default());
                pending.push((claim, received, VerdictWriter(verdict.clone())));
                return Ok((verified, verdict));
            }
            let (shared, input) =
                received.select_requested_cells(state).ok_or(RowProofError::InvalidSharing)?;
            let (mut verified, _) = decode_input(state, input, received.root.clone())?;
            verified.shared_proof =
                Some(SharedProof { scans: shared.clone(), proof: proof.clone() }.into());
            let digest = hash_value("vfq/shared-row-proof/v1", &(&received.shared_scans, proof));
            let (verdict, writer) = self.get_verdict(digest);
            if let Some(writer) = writer {
                pending.extend(shared.build_claim(proof).map(|claim| (claim, received, writer)));
            }
            Ok((verified, verdict))
        }));
        let schema = state.catalog().attributes();
        let equations = map_slices(&pending, task_count, 1, |slice| {
            let task_count = task_count.div_ceil(pending.len().max(1));
            let equations = slice.iter().map(|(claim, received, _)| {
                received.read_equation(schema, claim, task_count).clone()
            });
            Vec::from_iter(equations)
        });
        let results = verify_equations(&equations.concat(), task_count);
        for ((_, _, writer), result) in pending.into_iter().zip(results) {
            writer.0.get_or_init(|| Ok(result?));
        }
        let accept_proof = |decoded: Result<(_, Verdict), RowProofError>| {
            decoded.and_then(|(proof, verdict)| verdict.wait().clone().map(|()| proof))
        };
        decoded.into_iter().map(accept_proof).collect()
    }

    /// Returns the verdict on the proof with `digest`, and to the first caller also its writer.
    fn get_verdict(&self, digest: Hash) -> (Verdict, Option<VerdictWriter>) {
        let mut verdicts = self.verdicts.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some((_, verdict)) = verdicts.iter().find(|(other, _)| *other == digest) {
            return (verdict.clone(), None);
        }
        let verdict = Verdict::default();
        verdicts.push_front((digest, verdict.clone()));
        verdicts.truncate(MAX_CACHED_DIGEST_COUNT);
        (verdict.clone(), Some(VerdictWriter(verdict)))
    }
}

impl Drop for VerdictWriter {
    fn drop(&mut self) {
        self.0.get_or_init(|| Err(RowProofError::InvalidSharing));
    }
}

impl ReceivedProof {
    /// `shared_scans` is empty unless the reply claims to be a shared proof.
    pub fn new(input: RowProofInput, root: Arc<Signed<OwnerRoot>>, shared_scans: Bytes) -> Self {
        Self { input, root, shared_scans, equation: Arc::default() }
    }

    /// Returns the size of the cells and the argument.
    pub fn size_bytes(&self) -> usize {
        self.input.proof.size_bytes()
    }

    /// Does the work of [`ProofVerifier::verify_proofs`] that a batch does not share, so that it can
    /// overlap with the wait for other proofs. It skips a shared proof, which may have a verdict.
    pub fn prepare_verification(&self, state: &VerifiedState) {
        if self.shared_scans.is_empty()
            && let Ok((_, claim)) = self.decode_claim(state)
        {
            self.read_equation(state.catalog().attributes(), &claim, 1);
        }
    }

    /// For a proof that is not shared, returns what it proves if its argument holds.
    fn decode_claim(
        &self,
        state: &VerifiedState,
    ) -> Result<(VerifiedRowProof, Claim), RowProofError> {
        let (verified, cells) = decode_input(state, self.input.clone(), self.root.clone())?;
        let (context, scans) = (verified.context, self.input.scans.clone());
        Ok((verified, Claim { context, scans, scan_roots: Vec::new(), cells }))
    }

    /// `claim` must be decoded from this proof.
    fn read_equation(
        &self,
        schema: &[Attribute],
        &Claim { context, ref scans, ref scan_roots, ref cells }: &Claim,
        task_count: usize,
    ) -> &Result<Equation, VerifyError> {
        let proof = &self.input.proof.argument;
        let claim = ScanClaim { context, scans, scan_roots, cells, proof };
        self.equation.get_or_init(|| read_proof(schema, &claim, task_count))
    }

    /// Returns the shared scans, and the input with only the requested cells and no argument.
    fn select_requested_cells(
        &self,
        state: &VerifiedState,
    ) -> Option<(SharedScans, RowProofInput)> {
        let Self { input, root, shared_scans, .. } = self;
        let bytes = Some(shared_scans).filter(|bytes| bytes.len() <= MAX_SCAN_BYTES)?;
        let shared: SharedScans = decode(bytes).ok()?;
        let context = build_root_context(state.network(), &root.body)?;
        // A slice would keep the whole reply in memory.
        let copy_cells = |scan| {
            Some(Bytes::copy_from_slice(input.proof.cells.get(shared.find_scan(scan, &context)?)?))
        };
        let cells = input.scans.iter().map(copy_cells).collect::<Option<_>>()?;
        Some((
            shared,
            RowProofInput { proof: RowProof { cells, argument: Bytes::new() }, ..input.clone() },
        ))
    }
}

impl VerifiedRowProof {
    /// Returns whether the cells are from a shared proof. They then convince nobody else.
    pub fn is_shared(&self) -> bool {
        self.input.proof.argument.is_empty()
    }

    /// Returns the proof in the form in which it contradicts a claim.
    pub fn to_contradiction(&self) -> Contradiction {
        match &self.shared_proof {
            Some(shared) => Contradiction::SharedProof(SharedProof::clone(shared)),
            None => Contradiction::RowProof(self.input.scans.to_vec(), self.input.proof.clone()),
        }
    }

    /// Returns a copy that holds nothing of other queries.
    pub(crate) fn omit_other_scans(&self) -> Self {
        Self { shared_proof: None, ..self.clone() }
    }
}
