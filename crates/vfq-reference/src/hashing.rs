//! Hashes of structures, signatures and Merkle proofs.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use ed25519_zebra::VerificationKey;
use serde::{Deserialize, Serialize};

pub type Hash = [u8; 32];
pub type Key = [u8; 32];
/// The components R and s of an Ed25519 signature.
pub type Signature = [[u8; 32]; 2];

#[derive(Serialize, Deserialize, Clone)]
pub struct Signed<T> {
    pub body: T,
    pub signature: Signature,
}

impl<T: Serialize> Signed<T> {
    pub fn compute_digest(&self, domain: &str, network: Hash) -> Hash {
        hash_value(domain, (network, &self.body))
    }

    pub fn verify(&self, domain: &str, network: Hash, key: Key) -> Result<()> {
        verify_signature(&self.compute_digest(domain, network), self.signature, key)
            .with_context(|| format!("invalid signature in the domain {domain}"))
    }
}

/// Follows the rules of ZIP 215.
pub fn verify_signature(message: &[u8], [r, s]: Signature, key: Key) -> Result<()> {
    let signature = ed25519_zebra::Signature::from_components(r, s);
    Ok(VerificationKey::try_from(key)?.verify(&signature, message)?)
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every sequence has a known length")
}

/// Computes `H(domain, value)`.
pub fn hash_value(domain: &str, value: impl Serialize) -> Hash {
    blake3::hash(&encode(&(domain, value))).into()
}

/// Computes the root of a tree of `size` leaves in the shape of RFC 6962. `nodes` holds some leaves
/// by index. `siblings` must be exactly the other hashes needed, level by level from left to right.
pub fn compute_merkle_root(
    mut size: u64,
    mut nodes: BTreeMap<u64, Hash>,
    siblings: &[Hash],
    hash_children: fn(Hash, Hash) -> Hash,
) -> Result<Hash> {
    ensure!(nodes.keys().all(|&index| index < size), "a leaf index is not below {size}");
    let mut siblings = siblings.iter().copied();
    while size > 1 {
        let mut parents = BTreeMap::new();
        while let Some((&index, _)) = nodes.first_key_value() {
            let mut take_node = |index| {
                nodes.remove(&index).or_else(|| siblings.next()).context("a sibling is missing")
            };
            let (left, right_index) = (take_node(index & !1)?, index | 1);
            let has_right = right_index < size;
            let parent =
                if has_right { hash_children(left, take_node(right_index)?) } else { left };
            parents.insert(index / 2, parent);
        }
        (nodes, size) = (parents, size.div_ceil(2));
    }
    ensure!(siblings.next().is_none(), "a Merkle proof has a surplus hash");
    nodes.remove(&0).context("a Merkle proof has no leaf")
}
