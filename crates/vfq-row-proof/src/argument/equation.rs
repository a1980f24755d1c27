//! The group equations that arguments reduce to, and their verification in batches.

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::IsIdentity;

use crate::error::{Result, VerifyError};
use crate::field::{Scalar, ZERO};
use crate::generators::{EncodedPoint, GENERATORS, sum_multiples};

/// The claim that `offset` plus the weighted generators is the identity.
///
/// Each argument's equation has a private random weight, so a sum holds only if each term does.
#[derive(Default)]
#[must_use = "an argument is valid only if its equation holds"]
pub struct Equation {
    pub generator_weights: Vec<Scalar>,
    pub offset: RistrettoPoint,
}

impl Equation {
    pub fn add_equation(mut self, other: &Self) -> Self {
        let weights = &mut self.generator_weights;
        weights.resize(weights.len().max(other.generator_weights.len()), ZERO);
        weights.iter_mut().zip(&other.generator_weights).for_each(|(sum, term)| *sum += term);
        self.offset += other.offset;
        self
    }

    pub fn verify(&self) -> Result<()> {
        if self.evaluate().is_identity() { Ok(()) } else { Err(VerifyError::InvalidArgument) }
    }

    fn evaluate(&self) -> RistrettoPoint {
        let weights = self.generator_weights.iter().enumerate();
        self.offset + sum_multiples(weights.map(|(index, &weight)| (weight, &GENERATORS[index])))
    }
}

/// Returns the result of verifying each of `equations`. Bisection finds those that do not hold.
pub fn verify_equations(equations: &[Result<Equation>]) -> Vec<Result<()>> {
    bisect_equations(equations, evaluate_sum(equations))
}

pub fn decode_point(point: EncodedPoint) -> Result<RistrettoPoint> {
    CompressedRistretto(point).decompress().ok_or(VerifyError::Malformed("a point is invalid"))
}

fn evaluate_sum(equations: &[Result<Equation>]) -> RistrettoPoint {
    equations.iter().flatten().fold(Equation::default(), Equation::add_equation).evaluate()
}

fn bisect_equations(equations: &[Result<Equation>], sum: RistrettoPoint) -> Vec<Result<()>> {
    if sum.is_identity() {
        let errors = equations.iter().map(|equation| equation.as_ref().err().cloned());
        return errors.map(|error| error.map_or(Ok(()), Err)).collect();
    }
    if equations.len() == 1 {
        return vec![Err(VerifyError::InvalidArgument)];
    }
    let (left, right) = equations.split_at(equations.len() / 2);
    let left_sum = evaluate_sum(left);
    [bisect_equations(left, left_sum), bisect_equations(right, sum - left_sum)].concat()
}
