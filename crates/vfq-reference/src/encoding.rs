//! Readers of postcard values and of bit strings, hashes, signatures and Merkle proofs.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// A BLAKE3 or SHA-256 hash.
pub type Hash = [u8; 32];
pub type PublicKey = [u8; 32];
pub type Signature = [[u8; 32]; 2];

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every sequence has a known length")
}

/// Returns `H(domain, value)` for the `encoded` value.
pub fn hash_encoded(domain: &str, encoded: &[u8]) -> Hash {
    blake3::Hasher::new().update(&encode(&domain)).update(encoded).finalize().into()
}

pub fn verify_signature(key: &PublicKey, message: &[u8], signature: &Signature) -> Result<()> {
    let signature = ed25519_zebra::Signature::from_components(signature[0], signature[1]);
    let key = ed25519_zebra::VerificationKey::try_from(*key);
    key.and_then(|key| key.verify(&signature, message)).ok().context("invalid signature")
}

/// The unread bytes of a postcard encoding.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    /// Reads a value, and rejects any encoding of it but the canonical one.
    pub fn read<T: Deserialize<'a> + Serialize>(&mut self) -> Result<T> {
        let (start, value);
        (start, (value, self.0)) = (self.0, postcard::take_from_bytes(self.0)?);
        ensure!(encode(&value) == self.get_bytes_since(start), "an encoding is not canonical");
        Ok(value)
    }

    pub fn read_list<T>(&mut self, mut read: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        (0..self.read::<u64>()?).map(|_| read(self)).collect()
    }

    /// Consumes `prefix` if the unread bytes start with it, and returns whether they do.
    pub fn skip_prefix(&mut self, prefix: &[u8]) -> bool {
        self.0.strip_prefix(prefix).map(|rest| self.0 = rest).is_some()
    }

    /// Returns the bytes that were consumed since the unread ones were `start`.
    pub fn get_bytes_since(&self, start: &'a [u8]) -> &'a [u8] {
        &start[..start.len() - self.0.len()]
    }
}

/// Reads `bytes` from the least significant bit of each.
pub struct BitReader<'a> {
    pub bytes: &'a [u8],
    /// The number of bits read.
    pub position: usize,
}

impl BitReader<'_> {
    pub fn read_bit(&mut self) -> Result<bool> {
        let byte = self.bytes.get(self.position / 8).context("a bit string is truncated")?;
        let bit = byte >> (self.position % 8) & 1;
        self.position += 1;
        Ok(bit == 1)
    }

    pub fn read_bits(&mut self, width: u64) -> Result<u64> {
        ensure!(width <= 64, "width {width} exceeds 64 bits");
        (0..width).map(|index| Ok(u64::from(self.read_bit()?) << index)).sum()
    }

    /// Reads `bounded(max)`.
    pub fn read_bounded(&mut self, max: u64) -> Result<u64> {
        let value = self.read_bits(count_bits(max))?;
        ensure!(value <= max, "value {value} exceeds its bound {max}");
        Ok(value)
    }
}

pub fn count_bits(value: u64) -> u64 {
    (u64::BITS - value.leading_zeros()).into()
}

pub fn decode_zigzag(value: u64) -> i128 {
    i128::from(value / 2) ^ -i128::from(value % 2)
}

/// Returns the root of an RFC 6962 tree of `size` leaves, from some leaves by index and their
/// `siblings`, level by level and from left to right.
pub fn compute_merkle_root(
    mut nodes: BTreeMap<u64, Hash>,
    mut size: u64,
    siblings: &[Hash],
    hash_children: fn(Hash, Hash) -> Hash,
) -> Result<Hash> {
    ensure!(nodes.keys().all(|&index| index < size), "a leaf index is not below size {size}");
    let mut siblings = siblings.iter().copied();
    while size > 1 {
        let mut parents = BTreeMap::new();
        while let Some((index, mut node)) = nodes.pop_first() {
            if index ^ 1 < size {
                let sibling = nodes.remove(&(index ^ 1)).or_else(|| siblings.next());
                let mut children = [node, sibling.context("a Merkle proof lacks a sibling")?];
                children.rotate_left(index as usize % 2);
                node = hash_children(children[0], children[1]);
            }
            parents.insert(index / 2, node);
        }
        (nodes, size) = (parents, size.div_ceil(2));
    }
    ensure!(siblings.next().is_none(), "a Merkle proof has a surplus sibling");
    nodes.remove(&0).context("a Merkle proof has no leaf")
}
