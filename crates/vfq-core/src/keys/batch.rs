//! Batch verification of Ed25519 signatures, by the equation of ZIP 215.
//!
//! With a random `z` for each signature `(R, s)` of key `A` and challenge `k`, a batch is valid if
//! `8 * (sum(z * R) + sum(z * k * A) - sum(z * s) * B)` is the identity. The batch verifier of
//! `ed25519-zebra` checks the same, but decompresses every key again in every batch, and a session
//! checks signatures by the same owners all day.

use std::collections::BTreeMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use super::{PublicKey, Signable, Signature, SignatureError, Signed};
use crate::hash::Hash;
use crate::ids::NetworkId;

/// A public key with its curve point, whose decompression is a quarter of a batched check.
#[derive(Debug, Clone, Copy)]
pub struct DecompressedKey {
    public_key: PublicKey,
    /// `None` if `public_key` encodes no point. Then no signature verifies under it.
    point: Option<EdwardsPoint>,
}

impl DecompressedKey {
    /// Decompresses `public_key`.
    pub fn new(public_key: PublicKey) -> Self {
        Self { public_key, point: CompressedEdwardsY(public_key.0).decompress() }
    }

    /// Returns the key's encoding.
    pub fn public_key(&self) -> &PublicKey {
        &self.public_key
    }
}

/// Verifies many signatures at a fraction of the cost of verifying each by itself.
#[derive(Default)]
pub struct SignatureBatch {
    checks: Vec<Check>,
    key_points: Vec<Option<EdwardsPoint>>,
    /// The index in `key_points` of each key that the batch has decompressed itself.
    key_indexes: BTreeMap<PublicKey, usize>,
}

struct Check {
    key_index: usize,
    signature: Signature,
    /// SHA-512 of `R`, the key and the message.
    challenge: [u8; 64],
}

impl SignatureBatch {
    /// Creates an empty batch.
    pub fn new() -> Self {
        Self::default()
    }

    /// Creates an empty batch with memory for `signature_count` signatures by distinct keys.
    pub fn with_capacity(signature_count: usize) -> Self {
        Self {
            checks: Vec::with_capacity(signature_count),
            key_points: Vec::with_capacity(signature_count),
            key_indexes: BTreeMap::new(),
        }
    }

    /// Adds the check that [`Signed::verify`] makes.
    pub fn add<T: Signable>(&mut self, signed: &Signed<T>, network: NetworkId, key: &PublicKey) {
        self.add_bytes(&signed.body.compute_digest(network).0, &signed.signature, key);
    }

    /// Adds the check that [`PublicKey::verify_bytes`] makes.
    pub fn add_bytes(&mut self, message: &[u8], signature: &Signature, key: &PublicKey) {
        let key_index = *self.key_indexes.entry(*key).or_insert_with(|| {
            self.key_points.push(DecompressedKey::new(*key).point);
            self.key_points.len() - 1
        });
        self.push_check(message, signature, key, key_index);
    }

    /// Like [`Self::add`], for a caller that has the result of [`Signable::compute_digest`].
    pub fn add_digest(&mut self, digest: &Hash, signature: &Signature, key: &DecompressedKey) {
        self.push_check(&digest.0, signature, &key.public_key, self.key_points.len());
        self.key_points.push(key.point);
    }

    /// Succeeds only if every signature in the batch is valid.
    pub fn verify(self) -> Result<(), SignatureError> {
        if self.checks.is_empty() {
            return Ok(());
        }
        let coefficients = self.derive_coefficients();
        let mut key_scalars = vec![Scalar::ZERO; self.key_points.len()];
        let mut base_scalar = Scalar::ZERO;
        for (check, coefficient) in self.checks.iter().zip(&coefficients) {
            let response = Scalar::from_canonical_bytes(check.signature.s).into_option();
            base_scalar -= coefficient * response.ok_or(SignatureError)?;
            key_scalars[check.key_index] +=
                coefficient * Scalar::from_bytes_mod_order_wide(&check.challenge);
        }
        let commitments =
            self.checks.iter().map(|check| CompressedEdwardsY(check.signature.r).decompress());
        let sum = EdwardsPoint::optional_multiscalar_mul(
            coefficients.iter().chain(&key_scalars).chain([&base_scalar]),
            commitments.chain(self.key_points).chain([Some(ED25519_BASEPOINT_POINT)]),
        );
        sum.filter(EdwardsPoint::is_small_order).map(drop).ok_or(SignatureError)
    }

    fn push_check(
        &mut self,
        message: &[u8],
        signature: &Signature,
        key: &PublicKey,
        key_index: usize,
    ) {
        let hasher = Sha512::new_with_prefix(signature.r).chain_update(key.0).chain_update(message);
        let challenge = hasher.finalize().into();
        self.checks.push(Check { key_index, signature: *signature, challenge });
    }

    /// Returns a 128-bit coefficient for each check. They depend on every input (Fiat-Shamir), so
    /// a signer cannot choose signatures that cancel, and verification needs no entropy source.
    fn derive_coefficients(&self) -> Vec<Scalar> {
        let parts = self.checks.iter().flat_map(|check| [&check.challenge[..], &check.signature.s]);
        let mut transcript = blake3::Hasher::new_derive_key("vfq/signature-batch/v1");
        // One long input lets the library hash several chunks at once.
        transcript.update(&parts.collect::<Vec<_>>().concat());
        let mut words = vec![[0; size_of::<u128>()]; self.checks.len()];
        transcript.finalize_xof().fill(words.as_flattened_mut());
        words.into_iter().map(|word| u128::from_le_bytes(word).into()).collect()
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::EIGHT_TORSION;

    use super::*;
    use crate::keys::SecretKey;

    const DIGEST: Hash = Hash([7; 32]);

    fn sign_digest(count: u8) -> Vec<(PublicKey, Signature)> {
        let keys = (0..count).map(|index| SecretKey::from_seed([index / 2; 32]));
        keys.map(|key| (key.public_key(), key.sign_bytes(&DIGEST.0))).collect()
    }

    /// Asserts that both ways to fill a batch agree with `ed25519-zebra` and with `expected`.
    fn assert_validity(signatures: &[(PublicKey, Signature)], expected: bool) {
        let (mut by_bytes, mut by_digest) = (SignatureBatch::new(), SignatureBatch::new());
        let mut is_each_valid = true;
        for (key, signature) in signatures {
            by_bytes.add_bytes(&DIGEST.0, signature, key);
            by_digest.add_digest(&DIGEST, signature, &DecompressedKey::new(*key));
            is_each_valid &= key.verify_bytes(&DIGEST.0, signature).is_ok();
        }
        let results = [is_each_valid, by_bytes.verify().is_ok(), by_digest.verify().is_ok()];
        assert_eq!(results, [expected; 3]);
    }

    #[test]
    fn rejects_any_altered_key_or_signature_in_small_and_large_batches() {
        for count in [1, 8, 200] {
            let signatures = sign_digest(count);
            assert_validity(&signatures, true);
            for step in 0..12 {
                let mut altered = signatures.clone();
                let (key, signature) = &mut altered[step * 37 % signatures.len()];
                [&mut key.0, &mut signature.r, &mut signature.s][step % 3][step] ^= 1;
                assert_validity(&altered, false);
            }
        }
    }

    #[test]
    fn rejects_errors_that_cancel_in_an_unweighted_sum() {
        let mut signatures = sign_digest(2);
        for ((_, signature), error) in signatures.iter_mut().zip([Scalar::ONE, -Scalar::ONE]) {
            signature.s = (Scalar::from_bytes_mod_order(signature.s) + error).to_bytes();
        }
        assert_validity(&signatures, false);
    }

    #[test]
    fn accepts_small_order_points_but_no_unreduced_scalar_as_zip_215_requires() {
        let mut encodings = Vec::from(EIGHT_TORSION.map(|point| point.compress().0));
        // The identity, with the sign bit set although x is 0, and with y + p in place of y.
        encodings
            .push(std::array::from_fn(|index| encodings[0][index] | u8::from(index == 31) << 7));
        encodings.push([&[0xee][..], &[0xff; 30], &[0x7f]].concat().try_into().unwrap());
        let mut group_order = (-Scalar::ONE).to_bytes();
        group_order[0] += 1;
        for &key in &encodings {
            for &r in &encodings {
                assert_validity(&[(PublicKey(key), Signature { r, s: [0; 32] })], true);
                assert_validity(&[(PublicKey(key), Signature { r, s: group_order })], false);
            }
        }
    }
}
