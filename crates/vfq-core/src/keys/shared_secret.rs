//! X25519 secrets that two parties derive from their signing keys.

use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::traits::{Identity, IsIdentity};
use sha2::{Digest, Sha512};

use super::{PublicKey, SecretKey};

impl SecretKey {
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

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};

    use super::*;

    impl PublicKey {
        fn to_montgomery(self) -> Option<curve25519_dalek::MontgomeryPoint> {
            Some(CompressedEdwardsY(self.0).decompress()?.to_montgomery())
        }
    }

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
