//! The identities of loads.

use std::io::{self, Read};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use vfq_core::hash::{Hash, hash_value};

/// The identity of a load. An owner stores one load for each, unless that is undone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LoadId(Hash);

impl LoadId {
    /// Returns an identity that no other load has.
    pub fn generate() -> Self {
        Self(Hash(rand::random()))
    }

    /// Returns the identity for a caller's own `label`.
    pub fn from_label(label: &str) -> Self {
        Self(hash_value("vfq/load-label/v1", label))
    }

    /// Returns the identity as the owner with `source_key` stores it. It outlives the erasure of the
    /// load's values, and a short input, such as one opt-out, could be guessed from an unkeyed hash.
    pub fn apply_key(self, source_key: &[u8; 16]) -> Self {
        Self(hash_value("vfq/keyed-load/v1", &(source_key, self)))
    }

    /// Returns the `input_id` under which a repair records an identity other than the original's.
    pub(crate) fn derive_alias(self) -> Self {
        Self::derive(&("alias", self))
    }

    pub(crate) fn derive(value: &impl Serialize) -> Self {
        Self(hash_value("vfq/load-identity/v1", value))
    }
}

/// A reader that derives a [`LoadId`] from the bytes that pass through it.
pub struct ContentHasher<R> {
    content: R,
    hasher: blake3::Hasher,
}

impl<R: Read> ContentHasher<R> {
    /// Wraps `content`.
    pub fn new(content: R) -> Self {
        Self { content, hasher: blake3::Hasher::new_derive_key("vfq/load-content/v1") }
    }

    /// Reads any remaining bytes, and returns the identity of the whole content.
    pub fn finish(mut self) -> io::Result<LoadId> {
        self.hasher.update_reader(&mut self.content)?;
        Ok(LoadId(Hash(self.hasher.finalize().into())))
    }
}

impl<R: Read> Read for ContentHasher<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.content.read(buffer).inspect(|&size| _ = self.hasher.update(&buffer[..size]))
    }
}

/// A load that is durable on the owner's disk. A checkpoint may not include it yet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredLoad {
    /// The identity.
    pub id: LoadId,
    /// The indexes of its rows.
    pub rows: Range<u64>,
    /// The numbers of its retractions.
    pub retractions: Range<u64>,
}
