//! Removes from a log proof what its recipient already has.
//!
//! Each coordinator proves each entry of a lane, so an analyst receives about 70 log proofs for an
//! answer. Their key set and most of their log hashes are those of the round's checkpoint, which
//! serves as an LZ4 dictionary.

use lz4_flex::block::{compress_with_dict, decompress_with_dict};
use vfq_core::encoding::{decode, encode};
use vfq_core::sync::SealedCheckpoint;

use crate::Response;

/// The greatest compression ratio, so that limits on received bytes still bound the memory.
const MAX_RATIO: usize = 8;
/// The greatest size of a response that is sent compressed.
const MAX_EXPANDED_BYTES: usize = 64 << 10;

impl Response {
    /// Compresses a [`Self::LogProof`] of the round that `checkpoint` closes. Any other response,
    /// and one beyond the limits of compression, is returned unchanged.
    pub fn compress_log_proof(self, checkpoint: &SealedCheckpoint) -> Self {
        let Self::LogProof(proof, links) = &self else { return self };
        let bytes = encode(&(proof, links));
        let compressed = compress_with_dict(&bytes, &build_dictionary(checkpoint));
        match bytes.len() <= compute_size_limit(&compressed) {
            true => Self::CompressedLogProof(compressed.into()),
            false => self,
        }
    }

    /// Reverses [`Self::compress_log_proof`]. A malformed response is returned unchanged.
    pub fn expand_log_proof(self, checkpoint: &SealedCheckpoint) -> Self {
        let Self::CompressedLogProof(compressed) = &self else { return self };
        let (max_bytes, dictionary) =
            (compute_size_limit(compressed), build_dictionary(checkpoint));
        let bytes = decompress_with_dict(compressed, max_bytes, &dictionary).unwrap_or_default();
        decode(&bytes).map_or(self, |(proof, links)| Self::LogProof(proof, links))
    }
}

/// The signatures are left out, because two coordinators can hold those of different nodes.
fn build_dictionary(SealedCheckpoint { signed, seal_proof, .. }: &SealedCheckpoint) -> Vec<u8> {
    encode(&(&signed.body, &signed.key_set, seal_proof))
}

fn compute_size_limit(compressed: &[u8]) -> usize {
    (compressed.len() * MAX_RATIO).min(MAX_EXPANDED_BYTES)
}

#[cfg(test)]
mod tests {
    use vfq_core::hash::Hash;
    use vfq_core::ids::OwnerId;
    use vfq_core::round::old::Round;
    use vfq_core::round::{Lane, LaneId, LogProof, ResultRoots};
    use vfq_replica::testing::TestRegistry;

    use super::*;

    fn build_response(sibling_count: usize) -> (Response, SealedCheckpoint) {
        let mut registry = TestRegistry::new(1);
        registry.advance_clock(200_000);
        let lane = LaneId { round: registry.open_round(&Round::default()).0, lane: Lane::Fast };
        let checkpoint = registry.sealed().checkpoint.clone();
        let entry =
            ResultRoots { lane, owners: [OwnerId(0)].into_iter().collect(), root: Hash::ZERO };
        let (owners, siblings) = (entry.owners.clone(), vec![Hash::ZERO; sibling_count]);
        let entry = registry.log_result_roots(entry).unwrap().into();
        (Response::LogProof(LogProof { entry, owners, siblings }, Vec::new()), checkpoint)
    }

    #[test]
    fn restores_proofs_within_and_beyond_the_greatest_ratio() {
        for (sibling_count, is_smaller) in [(0, true), (1_000, false)] {
            let (response, checkpoint) = build_response(sibling_count);
            let expected = encode(&response);
            let compressed = response.compress_log_proof(&checkpoint);
            assert_eq!(encode(&compressed).len() < expected.len(), is_smaller);
            assert_eq!(encode(&compressed.expand_log_proof(&checkpoint)), expected);
        }
    }

    #[test]
    fn expands_no_truncated_proof_and_none_beyond_the_greatest_ratio() {
        for (sibling_count, removed_bytes) in [(0, 1), (0, 200), (1_000, 0)] {
            let (response, checkpoint) = build_response(sibling_count);
            let mut bytes =
                compress_with_dict(&encode(&response)[1..], &build_dictionary(&checkpoint));
            bytes.truncate(bytes.len() - removed_bytes);
            let response = Response::CompressedLogProof(bytes.into()).expand_log_proof(&checkpoint);
            assert!(matches!(response, Response::CompressedLogProof(_)));
        }
    }
}
