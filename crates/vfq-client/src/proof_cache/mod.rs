//! The proofs of a session's recent scans, from which later queries take what they can.
//!
//! A slot hash and a scan have exactly one valid proof. So while an owner's slot hash is unchanged,
//! its cached proof is the proof of the same scan, and a prefix of the proof of a related one. The
//! cache is not trusted: whatever comes from it is verified like a proof from the network.
//! It only shortens replies: each owner is still asked, so the same owners are included without it.

mod known_proofs;

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::scan::Scan;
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
    /// A copy of all proofs. Sharing them would pin receive buffers of unknown size.
    bytes: Bytes,
    /// Indexed by owner id. An owner without a proof has an empty range.
    proofs: Vec<CachedProof>,
}

struct CachedProof {
    slot_hash: Hash,
    byte_range: Range<usize>,
}

impl ProofCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { capacity_bytes, scans: Mutex::default() }
    }

    /// Returns the parts of the missing proofs of `verifier` that the cache has.
    pub fn find_proofs(&self, verifier: &AnswerVerifier, stats: &mut AnswerStats) -> KnownProofs {
        measure_cpu_time(&mut stats.cache_cpu_time, || {
            let scans = verifier.scans().iter();
            KnownProofs::new(scans.map(|scan| (scan, self.list_candidates(&scan.bound().scan))))
        })
    }

    /// Stores the verified proofs of `scans`.
    pub fn store_proofs(&self, scans: &[ScanProofs]) {
        for scan in scans {
            let proof_bytes = scan.slots().list_filled().map(|(_, proof)| proof.len()).sum();
            let size_bytes = CachedScan::compute_size(proof_bytes, scan.commitments().len());
            if proof_bytes == 0 || size_bytes > self.capacity_bytes / MAX_SCAN_SHARE_DIVISOR {
                continue;
            }
            // Evicting first lets the allocator reuse that memory instead of mapping new pages.
            let (mut cached_scans, mut total_bytes) = (self.scans.lock(), size_bytes);
            cached_scans.retain(|cached| cached.scan != scan.bound().scan);
            cached_scans.retain(|cached| {
                total_bytes += CachedScan::compute_size(cached.bytes.len(), cached.proofs.len());
                total_bytes <= self.capacity_bytes
            });
            cached_scans.push_front(Arc::new(CachedScan::new(scan, proof_bytes)));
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
    fn new(scan: &ScanProofs, proof_bytes: usize) -> Self {
        let commitments = scan.commitments().iter();
        let slot_hashes =
            commitments.map(|commitment| commitment.map_or(Hash::ZERO, |other| other.slot_hash));
        let mut proofs: Vec<_> =
            slot_hashes.map(|slot_hash| CachedProof { slot_hash, byte_range: 0..0 }).collect();
        let mut bytes = Vec::with_capacity(proof_bytes);
        for (owner, proof) in scan.slots().list_filled() {
            proofs[owner.index()].byte_range = bytes.len()..bytes.len() + proof.len();
            bytes.extend_from_slice(proof);
        }
        Self { scan: scan.bound().scan.clone(), bytes: bytes.into(), proofs }
    }

    /// Returns the proof of `owner`, if it was verified against `slot_hash`.
    fn get_proof(&self, owner: OwnerId, slot_hash: &Hash) -> Option<&[u8]> {
        let cached =
            self.proofs.get(owner.index()).filter(|cached| cached.slot_hash == *slot_hash)?;
        Some(&self.bytes[cached.byte_range.clone()]).filter(|proof| !proof.is_empty())
    }

    fn compute_size(proof_bytes: usize, owner_count: usize) -> usize {
        (proof_bytes + owner_count * size_of::<CachedProof>()).max(MIN_SCAN_BYTES)
    }
}
