//! Ed25519 keys and signed structures.
//!
//! Verification follows ZIP 215, under which batch and single verification accept the same
//! signatures. Otherwise a crafted signature could be admitted by the registry and then rejected
//! by clients.

mod batch;
mod shared_secret;

use std::fmt;
use std::str::FromStr;

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes};
use serde::{Deserialize, Serialize};

pub use self::batch::{DecompressedKey, SignatureBatch};
use crate::batch_hash::hash_values;
use crate::encoding::hex_or_raw;
use crate::hash::{Hash, hash_value};
use crate::ids::NetworkId;

/// A signature does not verify under the expected key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("invalid signature")]
pub struct SignatureError;

/// An Ed25519 signing key. `Debug` shows only its public key.
#[derive(Clone)]
pub struct SecretKey(SigningKey);

impl SecretKey {
    /// Derives the key from an RFC 8032 `seed`.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from(seed))
    }

    /// Returns the RFC 8032 seed.
    pub fn to_seed(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    /// Returns the matching public key.
    pub fn public_key(&self) -> PublicKey {
        PublicKey(VerificationKeyBytes::from(&self.0).into())
    }

    /// Signs `message` as it is. Structures use [`Signed::sign`], which separates domains.
    pub fn sign_bytes(&self, message: &[u8]) -> Signature {
        Signature::from_bytes(self.0.sign(message).to_bytes())
    }
}

/// An Ed25519 public key. Text formats show it in hexadecimal.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "hex_or_raw")] pub [u8; 32]);

impl PublicKey {
    /// Returns whether the key is a point of prime order, as that of every [`SecretKey`] is.
    /// Anyone can sign under a key of small order, and adding such a point to a revoked key gives
    /// another key for the same secret.
    pub fn has_prime_order(&self) -> bool {
        let point = CompressedEdwardsY(self.0).decompress();
        point.is_some_and(|point| point.is_torsion_free() && !point.is_small_order())
    }

    /// Verifies a `signature` made by [`SecretKey::sign_bytes`].
    pub fn verify_bytes(
        &self,
        message: &[u8],
        signature: &Signature,
    ) -> Result<(), SignatureError> {
        VerificationKey::try_from(self.0)
            .and_then(|key| key.verify(&signature.to_bytes().into(), message))
            .map_err(|_| SignatureError)
    }
}

/// An Ed25519 signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature {
    #[serde(with = "hex_or_raw")]
    r: [u8; 32],
    #[serde(with = "hex_or_raw")]
    s: [u8; 32],
}

impl Signature {
    /// Wraps the RFC 8032 encoding.
    pub fn from_bytes(bytes: [u8; 64]) -> Self {
        let signature = ed25519_zebra::Signature::from_bytes(&bytes);
        Self { r: *signature.r_bytes(), s: *signature.s_bytes() }
    }

    /// Returns the RFC 8032 encoding.
    pub fn to_bytes(self) -> [u8; 64] {
        ed25519_zebra::Signature::from_components(self.r, self.s).to_bytes()
    }
}

/// A structure that can be signed.
pub trait Signable: Serialize {
    /// Names the structure and its format version, such as `vfq/owner-root/v1`.
    const DOMAIN: &'static str;

    /// Returns the digest that a signature covers. It binds `DOMAIN`, `network` and every field.
    fn compute_digest(&self, network: NetworkId) -> Hash {
        hash_value(Self::DOMAIN, &(network, self))
    }

    /// Like [`Self::compute_digest`] for each of `bodies`, but faster.
    fn compute_digests(bodies: impl Iterator<Item = Self>, network: NetworkId) -> Vec<Hash>
    where
        Self: Sized,
    {
        hash_values(Self::DOMAIN, bodies.map(|body| (network, body)))
    }
}

/// A structure with a signature that has not necessarily been verified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signed<T> {
    /// The signed structure.
    pub body: T,
    /// The signature of the digest of `body`.
    pub signature: Signature,
}

impl<T: Signable> Signed<T> {
    /// Signs `body` for `network`.
    pub fn sign(body: T, network: NetworkId, key: &SecretKey) -> Self {
        Self { signature: key.sign_bytes(&body.compute_digest(network).0), body }
    }

    /// Checks that `key` signed the body for `network`.
    pub fn verify(&self, network: NetworkId, key: &PublicKey) -> Result<(), SignatureError> {
        key.verify_bytes(&self.body.compute_digest(network).0, &self.signature)
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SecretKey(for {})", self.public_key())
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "PublicKey({self})")
    }
}

impl FromStr for PublicKey {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NETWORK: NetworkId = NetworkId(Hash([1; 32]));

    impl Signable for u8 {
        const DOMAIN: &'static str = "vfq/test/v1";
    }

    #[test]
    fn only_keys_of_secret_keys_have_prime_order() {
        let key = SecretKey::from_seed([1; 32]).public_key();
        let point = CompressedEdwardsY(key.0).decompress().unwrap();
        for (index, torsion) in curve25519_dalek::constants::EIGHT_TORSION.iter().enumerate() {
            assert!(!PublicKey(torsion.compress().0).has_prime_order());
            assert_eq!(PublicKey((point + torsion).compress().0).has_prime_order(), index == 0);
        }
        assert!(!PublicKey([2; 32]).has_prime_order());
    }

    #[test]
    fn signature_binds_body_key_and_network() {
        let key = SecretKey::from_seed([1; 32]);
        let signed = Signed::sign(7u8, NETWORK, &key);
        assert_eq!(signed.verify(NETWORK, &key.public_key()), Ok(()));
        assert!(signed.verify(NetworkId(Hash::ZERO), &key.public_key()).is_err());
        assert!(signed.verify(NETWORK, &SecretKey::from_seed([2; 32]).public_key()).is_err());
        assert!(Signed { body: 8, ..signed }.verify(NETWORK, &key.public_key()).is_err());
    }
}
