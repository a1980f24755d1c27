//! Message authentication between two parties: X25519 of their signing keys, and keyed BLAKE3.
//!
//! A tag convinces only the other party, at a hundredth of the cost of checking a signature.

use serde::{Deserialize, Serialize};
use vfq_core::hash::Hash;
use vfq_core::keys::{PublicKey, SecretKey};

/// The secret that two parties share.
#[derive(Clone, Copy)]
pub struct MacKey([u8; 32]);

/// Authenticates one digest under a [`MacKey`].
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MacTag(pub [u8; 16]);

impl MacKey {
    /// Returns the key shared with `peer`, or `None` if `peer` is no point or has small order.
    pub fn derive(own_key: &SecretKey, peer: &PublicKey) -> Option<Self> {
        let mut keys = [own_key.public_key().0, peer.0];
        keys.sort_unstable();
        let material = [keys[0], keys[1], own_key.derive_shared_secret(peer)?];
        Some(Self(blake3::derive_key("vfq/mac-key/v1", material.as_flattened())))
    }

    /// Returns the tag of `digest`.
    pub fn compute_tag(&self, digest: &Hash) -> MacTag {
        let hash = blake3::keyed_hash(&self.0, &digest.0);
        MacTag(*hash.as_bytes().first_chunk().expect("a tag is shorter than a hash"))
    }

    /// Returns whether `tag` is that of `digest`. One comparison of integers takes constant time.
    pub fn verify_tag(&self, digest: &Hash, tag: &MacTag) -> bool {
        u128::from_ne_bytes(self.compute_tag(digest).0) == u128::from_ne_bytes(tag.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use vfq_replica::testing::derive_key;

    #[test]
    fn only_the_two_parties_agree_on_a_tag_and_only_for_its_digest() {
        let [owner, leader, other] = [0, 1, 2].map(|index| derive_key("party", index));
        let derive = |own: &SecretKey, peer: &SecretKey| MacKey::derive(own, &peer.public_key());
        let digest = Hash([1; 32]);
        let tag = derive(&owner, &leader).unwrap().compute_tag(&digest);
        assert!(derive(&leader, &owner).unwrap().verify_tag(&digest, &tag));
        assert!(!derive(&leader, &owner).unwrap().verify_tag(&Hash::ZERO, &tag));
        assert!(!derive(&leader, &other).unwrap().verify_tag(&digest, &tag));
        assert!(!derive(&other, &owner).unwrap().verify_tag(&digest, &tag));
    }

    /// X25519 ignores the sign of a point, so only the key derivation tells the two apart.
    #[test]
    fn tag_for_the_negated_key_of_the_leader_is_invalid() {
        let [owner, leader] = [0, 1].map(|index| derive_key("party", index));
        let mut negated = leader.public_key();
        negated.0[31] ^= 0x80;
        let secret = leader.derive_shared_secret(&owner.public_key());
        assert_eq!(owner.derive_shared_secret(&negated), secret);
        let tag = MacKey::derive(&owner, &negated).unwrap().compute_tag(&Hash::ZERO);
        assert!(
            !MacKey::derive(&leader, &owner.public_key()).unwrap().verify_tag(&Hash::ZERO, &tag)
        );
    }

    #[test]
    fn shares_no_key_with_a_point_of_small_order() {
        assert!(MacKey::derive(&derive_key("party", 0), &PublicKey([0; 32])).is_none());
    }
}
