//! The tags by which an owner authenticates a result to one analyst.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::ScanResult;
use crate::hash::Hash;
use crate::keys::{PublicKey, SecretKey};

/// The secret that an owner and an analyst share.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PairKey(pub [u8; 32]);

/// Authenticates one result under a [`PairKey`]. It convinces only the other holder of the key.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultTag(pub [u8; 8]);

/// Everything that a tag covers besides the result.
#[derive(Debug, Clone, Copy)]
pub struct TagSubject {
    /// The result of [`compute_context`](super::compute_context).
    pub context: Hash,
    /// The digest of the scan. The owner computes it from the scan that it has evaluated.
    pub scan: Hash,
    /// The version of the owner's root.
    pub version: u64,
    /// The digest of that root.
    pub owner_root: Hash,
    /// Its number of live rows.
    pub row_count: u64,
}

impl PairKey {
    /// Returns the key shared with `peer`, or `None` if `peer` is no point or has small order.
    pub fn derive(own_key: &SecretKey, peer: &PublicKey) -> Option<Self> {
        Self::derive_many(own_key, &[*peer])[0]
    }

    /// Like [`Self::derive`] for each of `peers`, but faster.
    pub fn derive_many(own_key: &SecretKey, peers: &[PublicKey]) -> Vec<Option<Self>> {
        let derive_key = |(peer, secret): (&PublicKey, Option<[u8; 32]>)| {
            let mut keys = [own_key.public_key().0, peer.0];
            keys.sort_unstable();
            let material = [keys[0], keys[1], secret?];
            Some(Self(blake3::derive_key("vfq/result-key/v1", material.as_flattened())))
        };
        peers.iter().zip(own_key.derive_shared_secrets(peers)).map(derive_key).collect()
    }

    /// Returns the tag of `result`.
    pub fn compute_tag(&self, subject: &TagSubject, result: ScanResult<'_>) -> ResultTag {
        let (kind, cells) = result.to_parts();
        let mut input = SmallVec::<[u8; 1024]>::new();
        input.extend_from_slice([subject.context.0, subject.scan.0].as_flattened());
        input.extend_from_slice(&subject.version.to_le_bytes());
        input.extend_from_slice(&subject.owner_root.0);
        input.extend_from_slice(&subject.row_count.to_le_bytes());
        input.push(kind);
        input.extend_from_slice(cells);
        let hash = blake3::keyed_hash(&self.0, &input);
        ResultTag(*hash.as_bytes().first_chunk().expect("a tag is shorter than a hash"))
    }

    /// Returns whether `tag` is that of `result`. One comparison of integers takes constant time.
    pub fn verify_tag(&self, subject: &TagSubject, result: ScanResult<'_>, tag: ResultTag) -> bool {
        u64::from_ne_bytes(self.compute_tag(subject, result).0) == u64::from_ne_bytes(tag.0)
    }
}
