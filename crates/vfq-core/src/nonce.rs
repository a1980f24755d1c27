//! The random values by which a party learns that a checkpoint is recent.

use serde::{Deserialize, Serialize};

use crate::hash::Hash;
use crate::merkle::{Blake3Hasher, TreeHasher};

/// A client's random value. A seal that includes it was made after it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Nonce(pub [u8; 32]);

impl Nonce {
    /// Returns the nonce's leaf hash in a [`NonceBatch`].
    pub fn hash_leaf(&self) -> Hash {
        Blake3Hasher::hash_leaf(&self.0)
    }
}
