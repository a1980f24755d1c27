//! The encodings of aggregate trees and their proofs, shared by builders and verifiers.

/// The largest proof that an owner produces and a verifier reads.
pub const MAX_PROOF_BYTES: usize = 4 << 20;
