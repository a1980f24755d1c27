//! Deterministic encryption to a party's signing key: X25519, and a BLAKE3 key stream.
//!
//! The ephemeral key derives from the plaintext. So whoever has the plaintext can check that a
//! ciphertext decrypts to it, and the plaintext must hold enough random bytes not to be guessed.

use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::traits::{Identity, IsIdentity};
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
        let shared_point = MontgomeryPoint(*ephemeral_key).mul_clamped(self.expand_scalar());
        let plaintext = apply_key_stream(ephemeral_key, shared_point, masked);
        (self.public_key().encrypt_bytes(&plaintext)? == ciphertext).then_some(plaintext)
    }

    /// Returns the X25519 secret shared with `peer`, or `None` if `peer` is no point or has small
    /// order.
    pub fn derive_shared_secret(&self, peer: &PublicKey) -> Option<[u8; 32]> {
        self.derive_shared_secrets(&[*peer])[0]
    }

    /// Like [`Self::derive_shared_secret`] for each of `peers`, with one field inversion for all.
    ///
    /// It multiplies on the Edwards curve, also in constant time: unlike the Montgomery ladder, that
    /// has vector backends.
    pub fn derive_shared_secrets(&self, peers: &[PublicKey]) -> Vec<Option<[u8; 32]>> {
        let scalar = self.expand_scalar();
        let products = Vec::from_iter(peers.iter().map(|peer| {
            let point = CompressedEdwardsY(peer.0).decompress();
            point.unwrap_or_else(EdwardsPoint::identity).mul_clamped(scalar)
        }));
        // The clamped scalar maps exactly the points of small order to the identity, which has no
        // Montgomery form.
        let valid_products =
            Vec::from_iter(products.iter().copied().filter(|point| !point.is_identity()));
        let mut secrets = EdwardsPoint::to_montgomery_batch(&valid_products).into_iter();
        let take_secret = |product: &EdwardsPoint| match product.is_identity() {
            true => None,
            false => secrets.next().map(|secret| secret.0),
        };
        products.iter().map(take_secret).collect()
    }

    /// Returns the secret scalar before clamping.
    fn expand_scalar(&self) -> [u8; 32] {
        *Sha512::digest(self.to_seed()).first_chunk().expect("a scalar is shorter than the hash")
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
    fn shared_secrets_equal_those_of_the_montgomery_ladder() {
        let key = SecretKey::from_seed([1; 32]);
        let point = CompressedEdwardsY(SecretKey::from_seed([2; 32]).public_key().0).decompress();
        let torsion = curve25519_dalek::constants::EIGHT_TORSION;
        let points = torsion.iter().flat_map(|small| [*small, small + point.unwrap()]);
        let encodings =
            points.map(|point| point.compress().0).chain((0..20).map(|byte| [byte; 32]));
        let peers = Vec::from_iter(encodings.map(PublicKey));
        let expected = peers.iter().map(|peer| {
            Some(peer.to_montgomery()?.mul_clamped(key.expand_scalar()).0).filter(|u| *u != [0; 32])
        });
        assert_eq!(key.derive_shared_secrets(&peers), Vec::from_iter(expected));
    }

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
            let masked =
                apply_key_stream(&point.0, point.mul_clamped(key.expand_scalar()), b"plaintext");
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
