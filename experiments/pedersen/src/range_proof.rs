//! An aggregated Bulletproof that the counts of a block are non-negative.
//!
//! Its cost is a lower bound for this proof system. The library proves ranges of one commitment
//! per value, and a complete design would also prove that those match the block's vector commitment
//! and add up to its row count. Neither that proof nor the per-value commitments are counted.

use anyhow::Result;
use bulletproofs::{BulletproofGens, PedersenGens, RangeProof};
use curve25519_dalek::Scalar;
use curve25519_dalek::ristretto::CompressedRistretto;
use merlin::Transcript;

const TRANSCRIPT_LABEL: &[u8] = b"vfq/experiments/pedersen/range";

/// The parameters for blocks of one size.
pub struct RangeProver {
    bit_count: usize,
    vector_generators: BulletproofGens,
    value_generators: PedersenGens,
}

/// A proof, and the commitment to each value that it covers.
pub type BlockRangeProof = (RangeProof, Vec<CompressedRistretto>);

impl RangeProver {
    /// `bit_count` is 8, 16, 32 or 64, and `value_count` is a power of two.
    pub fn new(bit_count: usize, value_count: usize) -> Self {
        let vector_generators = BulletproofGens::new(bit_count, value_count);
        Self { bit_count, vector_generators, value_generators: PedersenGens::default() }
    }

    /// Proves that each of `counts` is below `2^bit_count`.
    pub fn prove_counts(&self, counts: &[u64]) -> Result<BlockRangeProof> {
        Ok(RangeProof::prove_multiple(
            &self.vector_generators,
            &self.value_generators,
            &mut Transcript::new(TRANSCRIPT_LABEL),
            counts,
            &vec![Scalar::ZERO; counts.len()],
            self.bit_count,
        )?)
    }

    /// Checks that each committed value is from 0 to `2^bit_count - 1`.
    pub fn verify_counts(&self, (proof, commitments): &BlockRangeProof) -> Result<()> {
        Ok(proof.verify_multiple(
            &self.vector_generators,
            &self.value_generators,
            &mut Transcript::new(TRANSCRIPT_LABEL),
            commitments,
            self.bit_count,
        )?)
    }
}
