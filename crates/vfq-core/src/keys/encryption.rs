//! Deterministic encryption to a party's signing key: X25519, and a BLAKE3 key stream.
//!
//! The ephemeral key derives from the plaintext. So whoever has the plaintext can check that a
//! ciphertext decrypts to it, and the plaintext must hold enough random bytes not to be guessed.

use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::edwards::CompressedEdwardsY;
use sha2::{Digest, Sha512};

use super::{PublicKey, SecretKey};
use crate::hash::hash_value;

impl PublicKey {
    /// The size by which a ciphertext exceeds its plaintext.
    pub const EPHEMERAL_KEY_BYTES: usize = 32;

    /// Returns the ephemeral key followed by the masked `plaintext`, unless this key is no point.
    pub fn encrypt_bytes(&self, plaintext: &[u8]) -> Option<Vec<u8>> {
        let recipient = self.to_montgomery()?;
        let scalar = hash_value("vfq/ephemeral-key/v1", &(self, plaintext)).0;
        let ephemeral_key = MontgomeryPoint::mul_base_clamped(scalar).0;
        let masked = apply_key_stream(&ephemeral_key, recipient.mul_clamped(scalar), plaintext);
        Some([&ephemeral_key[..], &masked].concat())
    }

    fn to_montgomery(self) -> Option<MontgomeryPoint> {
        Some(CompressedEdwardsY(self.0).decompress()?.to_montgomery())
    }
}

impl SecretKey {
    /// Returns the plaintext for which [`PublicKey::encrypt_bytes`] yields `ciphertext`, if any.
    pub fn decrypt_bytes(&self, ciphertext: &[u8]) -> Option<Vec<u8>> {
        let (ephemeral_key, masked) = ciphertext.split_first_chunk()?;
        let shared_point = self.multiply_point(MontgomeryPoint(*ephemeral_key));
        let plaintext = apply_key_stream(ephemeral_key, shared_point, masked);
        (self.public_key().encrypt_bytes(&plaintext)? == ciphertext).then_some(plaintext)
    }

    /// Returns the X25519 secret shared with `peer`, or `None` if `peer` is no point or has small
    /// order.
    pub fn derive_shared_secret(&self, peer: &PublicKey) -> Option<[u8; 32]> {
        Some(self.multiply_point(peer.to_montgomery()?).0).filter(|secret| *secret != [0; 32])
    }

    /// Multiplies `point` by the secret scalar.
    fn multiply_point(&self, point: MontgomeryPoint) -> MontgomeryPoint {
        let hash = Sha512::digest(self.to_seed());
        point.mul_clamped(*hash.first_chunk().expect("a scalar is shorter than the hash"))
    }
}

fn apply_key_stream(ephemeral_key: &[u8; 32], shared: MontgomeryPoint, bytes: &[u8]) -> Vec<u8> {
    let mut hasher = blake3::Hasher::new_derive_key("vfq/key-stream/v1");
    let mut output = vec![0; bytes.len()];
    hasher.update(ephemeral_key).update(&shared.0).finalize_xof().fill(&mut output);
    output.iter_mut().zip(bytes).for_each(|(mask, byte)| *mask ^= byte);
    output
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};

    use super::*;

    #[test]
    fn only_the_recipient_decrypts_and_only_unaltered_bytes() {
        let [key, other_key] = [1, 2].map(|byte| SecretKey::from_seed([byte; 32]));
        let ciphertext = key.public_key().encrypt_bytes(b"plaintext").unwrap();
        assert_eq!(hex::encode(&ciphertext[32..]), "11781e86e38de8b015");
        assert_eq!(key.decrypt_bytes(&ciphertext).unwrap(), b"plaintext");
        assert_eq!(other_key.decrypt_bytes(&ciphertext), None);
        for index in 0..ciphertext.len() {
            let mut altered = ciphertext.clone();
            altered[index] ^= 1;
            assert_eq!(key.decrypt_bytes(&altered), None, "byte {index}");
            assert_eq!(key.decrypt_bytes(&ciphertext[..index]), None, "length {index}");
        }
    }

    /// A correct guess of the shared point must not be observable, or it would reveal key bits.
    #[test]
    fn rejects_a_chosen_ephemeral_key_even_with_the_matching_key_stream() {
        let key = SecretKey::from_seed([1; 32]);
        let mixed_order = EIGHT_TORSION.map(|point| point + ED25519_BASEPOINT_POINT);
        let on_curve = EIGHT_TORSION.iter().chain(&mixed_order).map(|point| point.to_montgomery());
        let candidates = (0..16).map(|byte| MontgomeryPoint([byte; 32]));
        let on_twist = Vec::from_iter(candidates.filter(|point| point.to_edwards(0).is_none()));
        assert!(!on_twist.is_empty());
        for point in on_curve.chain(on_twist) {
            let masked = apply_key_stream(&point.0, key.multiply_point(point), b"plaintext");
            assert_eq!(key.decrypt_bytes(&[&point.0[..], &masked].concat()), None, "{point:?}");
        }
    }

    #[test]
    fn shared_secret_does_not_depend_on_a_component_of_small_order() {
        let key = SecretKey::from_seed([1; 32]);
        let derive_secret = |point: curve25519_dalek::EdwardsPoint| {
            key.derive_shared_secret(&PublicKey(point.compress().0))
        };
        let expected = key.public_key().to_montgomery().unwrap().0;
        for point in EIGHT_TORSION {
            assert_eq!(derive_secret(point), None);
            assert_eq!(derive_secret(point + ED25519_BASEPOINT_POINT), Some(expected));
        }
    }
}
