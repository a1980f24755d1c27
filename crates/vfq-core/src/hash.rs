//! 256-bit digests and domain-separated hashing of structures.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::encoding::{encode_into, hex_or_raw};

/// The initial size of the buffer that [`hash_value`] encodes into. An owner root fits.
const INPUT_CAPACITY: usize = 1024;

/// A 256-bit digest. Text formats show it in hexadecimal.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Hash(#[serde(with = "hex_or_raw")] pub [u8; 32]);

impl Hash {
    /// The digest that stands for an absent value. No input is known to hash to it.
    pub const ZERO: Self = Self([0; 32]);
}

/// Returns the BLAKE3 hash of the encoding of `(domain, value)`.
///
/// Each `domain` must be used with one type only, which makes the hashed bytes injective.
pub fn hash_value<T: Serialize + ?Sized>(domain: &str, value: &T) -> Hash {
    let input = encode_into(Vec::with_capacity(INPUT_CAPACITY), &(domain, value));
    Hash(blake3::hash(&input).into())
}

impl fmt::Display for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn separates_domain_from_value() {
        assert_ne!(hash_value("ab", "c"), hash_value("a", "bc"));
    }
}
