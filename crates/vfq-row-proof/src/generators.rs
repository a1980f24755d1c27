//! The dimensions of a page, and the generators of its Pedersen commitment.

use std::sync::LazyLock;

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::traits::VartimeMultiscalarMul;

use crate::field::{Scalar, encode_scalar};

pub const CHUNK_ROW_BITS: usize = 8;
pub const CHUNK_ROW_COUNT: usize = 1 << CHUNK_ROW_BITS;
/// The words of one row that a page holds. The base attributes fill one page.
pub const PAGE_SLOT_COUNT: usize = 9;
/// The values in one commitment. Value `slot * CHUNK_ROW_COUNT + row` uses that generator.
pub const PAGE_SIZE: usize = PAGE_SLOT_COUNT * CHUNK_ROW_COUNT;
/// The index of the generator of blinding factors.
pub const BLINDING_INDEX: usize = PAGE_SIZE;
/// The index of the generator of inner products.
pub const PRODUCT_INDEX: usize = PAGE_SIZE + 1;
pub const GENERATOR_COUNT: usize = PAGE_SIZE + 2;

/// A compressed Ristretto255 point. All zeros encode the identity.
pub type EncodedPoint = [u8; 32];

/// Hashed to the group, so that nobody knows a relation between them.
pub static GENERATORS: LazyLock<Vec<RistrettoPoint>> = LazyLock::new(|| {
    let mut stream = blake3::Hasher::new_derive_key("vfq/row-proof/generators/v1").finalize_xof();
    let derive_generator = |_| {
        let mut bytes = [0; 64];
        stream.fill(&mut bytes);
        RistrettoPoint::from_uniform_bytes(&bytes)
    };
    (0..GENERATOR_COUNT).map(derive_generator).collect()
});

/// Derives the generators, which otherwise delays a process's first proof by about 20 ms.
pub fn prepare_generators() {
    LazyLock::force(&GENERATORS);
}

/// Computes a multiscalar multiplication in variable time.
pub fn sum_multiples<'a>(
    terms: impl IntoIterator<Item = (Scalar, &'a RistrettoPoint)>,
) -> RistrettoPoint {
    let convert = |scalar| curve25519_dalek::Scalar::from_bytes_mod_order(encode_scalar(scalar));
    let (scalars, points): (Vec<_>, Vec<&RistrettoPoint>) =
        terms.into_iter().map(|(scalar, point)| (convert(scalar), point)).unzip();
    RistrettoPoint::vartime_multiscalar_mul(scalars, points)
}
