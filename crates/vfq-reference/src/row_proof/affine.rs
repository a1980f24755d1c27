//! Affine functions of values that the prover has committed to, and that the verifier never sees.

use std::iter::Sum;
use std::ops::{Add, Mul, Sub};

use curve25519_dalek::Scalar;

/// A sum of terms: the number of a variable, or `None` for the constant 1, and its coefficient.
#[derive(Clone, Default)]
pub struct Affine(pub Vec<(Option<usize>, Scalar)>);

impl From<Scalar> for Affine {
    fn from(constant: Scalar) -> Self {
        Self(vec![(None, constant)])
    }
}

impl Add for Affine {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self
    }
}

impl Sub<&Affine> for Affine {
    type Output = Self;

    fn sub(self, other: &Self) -> Self {
        self.add(other.mul(-Scalar::ONE))
    }
}

impl Mul<Scalar> for &Affine {
    type Output = Affine;

    fn mul(self, factor: Scalar) -> Affine {
        Affine(self.0.iter().map(|&(variable, weight)| (variable, weight * factor)).collect())
    }
}

impl Sum for Affine {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        terms.fold(Self::default(), Add::add)
    }
}

/// Returns `Σ weights[i] values[i]`, over the shorter of the two lists.
pub fn sum_weighted(values: &[Affine], weights: &[Scalar]) -> Affine {
    values.iter().zip(weights).map(|(value, &weight)| value * weight).sum()
}

/// Returns the first `count` powers of `base`, starting with 1.
pub fn list_powers(base: Scalar, count: usize) -> Vec<Scalar> {
    std::iter::successors(Some(Scalar::ONE), |power| Some(power * base)).take(count).collect()
}

/// Returns `eq(coordinates, x)` for each `x`. The first coordinate is that of bit 0.
pub fn compute_eq_table(coordinates: &[Scalar]) -> Vec<Scalar> {
    let mut table = vec![Scalar::ONE];
    for coordinate in coordinates {
        let lower = table.iter().map(|weight| weight * (Scalar::ONE - coordinate));
        table = lower.chain(table.iter().map(|weight| weight * coordinate)).collect();
    }
    table
}

/// Returns `eq(point, position)` for each position. A point lists bits 0 to 2 last.
pub fn compute_position_weights(point: &[Scalar]) -> Vec<Scalar> {
    let (upper_bits, lower_bits) = point.split_at(point.len() - 3);
    compute_eq_table(&[lower_bits, upper_bits].concat())
}
