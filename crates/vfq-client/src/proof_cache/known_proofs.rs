//! What one query takes from the cache: whole proofs, and prefixes that coordinators omit.

use std::sync::Arc;

use bytes::Bytes;
use vfq_core::ids::OwnerId;
use vfq_tree::PrefixFinder;
use vfq_verify::answer::{AnswerVerifier, ScanProofs};
use vfq_verify::proof::ViewCommitment;

use super::CachedScan;
use crate::AnswerStats;
use crate::clock::measure_cpu_time;

/// The number of owners on which cached scans are compared.
const SAMPLE_SIZE: usize = 32;
/// A different scan that saves less than this for each owner is not worth parsing.
const MIN_MEAN_SHARED_BYTES: usize = 48;
/// The size of the cached proofs that are verified before other tasks on the thread get a turn.
const BATCH_BYTES: usize = 256 << 10;

/// For each scan of an answer, the parts of its proofs that need not be received.
pub(crate) struct KnownProofs(Vec<KnownScan>);

#[derive(Default)]
struct KnownScan {
    whole_proofs: Vec<(OwnerId, Bytes)>,
    /// Indexed by owner id. Empty if no cached scan is used.
    prefixes: Vec<Bytes>,
}

/// Compares one cached scan with a new scan of its view.
struct ScanMatcher<'a> {
    cached: &'a CachedScan,
    commitments: &'a [Option<ViewCommitment>],
    /// `None` if the scans are equal.
    finder: Option<PrefixFinder>,
}

impl KnownProofs {
    /// Takes from each scan's most similar candidate.
    pub(super) fn new<'a>(
        scans: impl Iterator<Item = (&'a ScanProofs, Vec<Arc<CachedScan>>)>,
    ) -> Self {
        let match_scan = |(scan, candidates): (&ScanProofs, Vec<_>)| {
            let matcher = select_matcher(&candidates, scan);
            matcher.map(|matcher| KnownScan::new(matcher, scan)).unwrap_or_default()
        };
        Self(scans.map(match_scan).collect())
    }

    pub fn count_whole_proofs(&self) -> usize {
        self.0.iter().map(|scan| scan.whole_proofs.len()).sum()
    }

    /// Verifies the proofs that are known whole, so that their owners are not asked. They must have
    /// answered an earlier attempt of the same query.
    pub async fn add_whole_proofs(&self, verifier: &mut AnswerVerifier, stats: &mut AnswerStats) {
        for (scan_index, scan) in self.0.iter().enumerate() {
            let total_bytes: usize = scan.whole_proofs.iter().map(|(_, proof)| proof.len()).sum();
            let batch_size = scan.whole_proofs.len() / (total_bytes / BATCH_BYTES + 1) + 1;
            for batch in scan.whole_proofs.chunks(batch_size) {
                let verify_batch = || verifier.add_contributions(scan_index, batch.iter().cloned());
                for (owner, error) in measure_cpu_time(&mut stats.verify_cpu_time, verify_batch) {
                    tracing::debug!("rejected the cached proof of owner {owner}: {error}");
                }
                let scan = &verifier.scans()[scan_index];
                for (_, proof) in batch.iter().filter(|(owner, _)| scan.slots().is_filled(*owner)) {
                    stats.cached_proof_count += 1;
                    stats.cached_bytes += proof.len() as u64;
                }
                tokio::task::yield_now().await;
            }
        }
    }

    /// Returns the first bytes of the proof of `owner`, which may be none.
    pub fn get_prefix(&self, scan_index: usize, owner: OwnerId) -> &[u8] {
        self.0[scan_index].prefixes.get(owner.index()).map_or(&[], |prefix| prefix)
    }

    /// Returns the proof of `owner` that continues its prefix with the untrusted `remainder`.
    pub fn complete_proof(
        &self,
        scan_index: usize,
        owner: OwnerId,
        remainder: Bytes,
        stats: &mut AnswerStats,
    ) -> Bytes {
        let prefix = self.get_prefix(scan_index, owner);
        stats.cached_bytes += prefix.len() as u64;
        if prefix.is_empty() { remainder } else { [prefix, &remainder].concat().into() }
    }
}

impl KnownScan {
    fn new(mut matcher: ScanMatcher, scan: &ScanProofs) -> Self {
        let prefixes = vec![Bytes::new(); scan.commitments().len()];
        let mut known = Self { whole_proofs: Vec::new(), prefixes };
        for (owner, _) in scan.slots().list_missing() {
            let Some((bytes, is_whole)) = matcher.find_shared_bytes(owner) else { continue };
            let bytes = matcher.cached.bytes.slice_ref(bytes);
            if is_whole {
                known.whole_proofs.push((owner, bytes.clone()));
            }
            known.prefixes[owner.index()] = bytes;
        }
        known
    }
}

impl<'a> ScanMatcher<'a> {
    fn new(cached: &'a CachedScan, scan: &'a ScanProofs) -> Option<Self> {
        let bound = scan.bound();
        let build_finder = || PrefixFinder::new(&bound.view, &cached.scan, &bound.scan);
        let finder = (cached.scan != bound.scan).then(build_finder).transpose().ok()?;
        Some(Self { cached, commitments: scan.commitments(), finder })
    }

    /// Returns the start of the new scan's proof of `owner`, and whether that is all of it.
    fn find_shared_bytes(&mut self, owner: OwnerId) -> Option<(&'a [u8], bool)> {
        let ViewCommitment { row_count, slot_hash } = self.commitments[owner.index()]?;
        let proof = self.cached.get_proof(owner, &slot_hash)?;
        let finder = self.finder.as_mut();
        let length =
            finder.map_or(proof.len(), |finder| finder.find_shared_length(proof, row_count));
        Some((&proof[..length], length == proof.len()))
    }
}

/// Returns the candidate that shares the most bytes with `scan` on a sample of its targets.
fn select_matcher<'a>(
    candidates: &'a [Arc<CachedScan>],
    scan: &'a ScanProofs,
) -> Option<ScanMatcher<'a>> {
    let targets = &scan.bound().targets;
    let sample = targets.iter().step_by(targets.len().div_ceil(SAMPLE_SIZE).max(1));
    let rate_matcher = |mut matcher: ScanMatcher<'a>| {
        let shared = sample.clone().filter_map(|&(owner, _)| matcher.find_shared_bytes(owner));
        (shared.map(|(bytes, _)| bytes.len()).sum::<usize>(), matcher)
    };
    let matchers = candidates.iter().filter_map(|cached| ScanMatcher::new(cached, scan));
    let (shared_bytes, best) = matchers.map(rate_matcher).max_by_key(|(bytes, _)| *bytes)?;
    (best.finder.is_none() || shared_bytes >= MIN_MEAN_SHARED_BYTES * sample.len()).then_some(best)
}
