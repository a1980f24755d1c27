//! The proofs of a session's recent scans, from which later queries take what they can.
//!
//! A slot hash and a scan have exactly one valid proof. So while an owner's slot hash is unchanged,
//! its cached proof is the proof of the same scan, and a prefix of the proof of a related one. The
//! cache is not trusted: whatever comes from it is verified like a proof from the network.

mod known_proofs;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::root::OwnerRoot;
use vfq_core::scan::Scan;
use vfq_core::state::{OwnerRecord, RegistryState};
use vfq_verify::answer::{AnswerVerifier, ScanProofs};

pub(crate) use self::known_proofs::KnownProofs;
use crate::AnswerStats;
use crate::clock::measure_cpu_time;

/// A scan that would take more than this fraction of the cache is not stored, so that one large
/// table does not evict everything else.
const MAX_SCAN_SHARE_DIVISOR: usize = 2;
/// The least size that a scan counts as. It bounds the number of scans in a small network.
const MIN_SCAN_BYTES: usize = 64 << 10;
/// The most cached scans that are compared with a new one.
const MAX_CANDIDATES: usize = 8;

/// Holds whole scans, and evicts the one that ran longest ago.
pub(crate) struct ProofCache {
    capacity_bytes: usize,
    /// Newest first.
    scans: Mutex<VecDeque<Arc<CachedScan>>>,
}

/// The verified proofs of one scan.
struct CachedScan {
    scan: Scan,
    slot: usize,
    /// A copy of all proofs. Sharing them would pin receive buffers of unknown size.
    bytes: Bytes,
    /// Indexed by owner id. An owner without a proof has an empty range.
    proofs: Vec<CachedProof>,
}

#[derive(Clone, Default)]
struct CachedProof {
    slot_hash: Hash,
    byte_range: Range<usize>,
}

impl ProofCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, scans: Mutex::default() }
    }

    /// Adds the proofs that the cache has whole to `verifier`, and returns the prefixes of others.
    pub async fn supply_proofs(
        &self,
        verifier: &mut AnswerVerifier,
        state: &RegistryState,
        stats: &mut AnswerStats,
    ) -> KnownProofs {
        let known = measure_cpu_time(&mut stats.cache_cpu_time, || {
            let scans = verifier.scans().iter();
            KnownProofs::new(
                scans.map(|scan| (scan, self.list_candidates(&scan.bound().scan))),
                state,
            )
        });
        known.add_whole_proofs(verifier, stats).await;
        known
    }

    /// Stores the proofs of `scans`, which were verified at `state`.
    pub fn store_proofs(&self, scans: &[ScanProofs], state: &RegistryState) {
        let max_bytes = self.capacity_bytes / MAX_SCAN_SHARE_DIVISOR;
        for cached in scans.iter().filter_map(|scan| CachedScan::new(scan, state, max_bytes)) {
            let mut scans = self.scans.lock();
            scans.retain(|other| other.scan != cached.scan);
            scans.push_front(Arc::new(cached));
            let mut total_bytes = 0;
            scans.retain(|scan| {
                total_bytes += CachedScan::compute_size(scan.bytes.len(), scan.proofs.len());
                total_bytes <= self.capacity_bytes
            });
        }
    }

    /// Returns the cached run of `scan`, if there is one, and the latest other scans of its view.
    fn list_candidates(&self, scan: &Scan) -> Vec<Arc<CachedScan>> {
        let scans = self.scans.lock();
        let mut candidates: Vec<_> =
            scans.iter().filter(|other| other.scan.view == scan.view).collect();
        candidates.sort_by_key(|other| other.scan != *scan);
        candidates.into_iter().take(MAX_CANDIDATES).cloned().collect()
    }
}

impl CachedScan {
    /// Returns `None` if `scan` has no proofs or would take more than `max_bytes`.
    fn new(scan: &ScanProofs, state: &RegistryState, max_bytes: usize) -> Option<Self> {
        let proof_bytes = scan.list_proofs().map(|(_, proof)| proof.len()).sum();
        if proof_bytes == 0 || Self::compute_size(proof_bytes, state.owners().len()) > max_bytes {
            return None;
        }
        let (roots, slot) = (list_roots(state), usize::from(scan.bound().view.slot));
        let mut proofs = vec![CachedProof::default(); roots.len()];
        let mut bytes = Vec::with_capacity(proof_bytes);
        for (owner, proof) in scan.list_proofs() {
            let slot_hash = roots[owner.index()]?.view_slots[slot];
            let byte_range = bytes.len()..bytes.len() + proof.len();
            proofs[owner.index()] = CachedProof { slot_hash, byte_range };
            bytes.extend_from_slice(proof);
        }
        Some(Self { scan: scan.bound().scan.clone(), slot, bytes: bytes.into(), proofs })
    }

    /// Returns the proof of `owner`, if it is still valid for `root`.
    fn get_proof(&self, owner: OwnerId, root: &OwnerRoot) -> Option<&[u8]> {
        let CachedProof { slot_hash, byte_range } = self.proofs.get(owner.index())?;
        (!byte_range.is_empty() && *slot_hash == root.view_slots[self.slot])
            .then(|| &self.bytes[byte_range.clone()])
    }

    fn compute_size(proof_bytes: usize, owner_count: usize) -> usize {
        (proof_bytes + owner_count * size_of::<CachedProof>()).max(MIN_SCAN_BYTES)
    }
}

/// Returns the current root of each owner, indexed by its id.
fn list_roots(state: &RegistryState) -> Vec<Option<&OwnerRoot>> {
    state.owners().map(OwnerRecord::current_root).collect()
}
