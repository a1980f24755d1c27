//! The final linear relation on all committed values, and the verifier of its inner-product
//! argument. `prover::inner_product` writes that argument.

use std::ops::Range;

use super::equation::{Equation, decode_point};
use super::transcript::Transcript;
use crate::error::{Result, require};
use crate::field::{
    ONE, Scalar, ZERO, compute_dot_product, invert_challenge, iterate_powers, sample_scalar,
};
use crate::generators::{CHUNK_ROW_COUNT, EncodedPoint, PAGE_SIZE, PAGE_SLOT_COUNT, sum_multiples};
use crate::prover::Packed;

/// How often the vector is halved. Each round costs the prover one commitment to a full page.
pub const HALVING_COUNT: usize = 5;
/// The length of the halved vector, which ends the argument in the clear.
pub const RESPONSE_COUNT: usize = PAGE_SIZE >> HALVING_COUNT;

/// A commitment to consecutive variables within one page.
pub struct Message {
    pub variables: Range<usize>,
    pub commitment: EncodedPoint,
    /// Zero for the verifier.
    pub blinding: Scalar,
}

/// The sum of the values in consecutive pages, each times its page, slot and row weights.
pub struct Opening {
    /// An index into [`Relation::page_commitments`].
    pub first_page: usize,
    pub page_weights: Vec<Scalar>,
    pub slot_weights: [Scalar; PAGE_SLOT_COUNT],
    pub row_weights: Vec<Scalar>,
    /// The weighted sum of the pages, and of their blinding factors.
    pub secret: Option<(Vec<Packed>, Scalar)>,
}

/// The claim that `constant`, the weighted variables and the openings add up to zero.
pub struct Relation<'a> {
    pub transcript: Transcript<'a>,
    pub page_commitments: Vec<EncodedPoint>,
    pub messages: Vec<Message>,
    /// Empty for the verifier.
    pub values: Vec<Scalar>,
    pub coefficients: Vec<Scalar>,
    pub constant: Scalar,
    pub openings: Vec<Opening>,
}

impl Relation<'_> {
    /// Reads the argument, and returns the equation that holds if the argument is valid.
    pub fn read_argument(self) -> Result<Equation> {
        let Self { mut transcript, coefficients, openings, .. } = self;
        // Scaling message `m` by `scale^m` keeps it from changing another message's variables.
        let scale = transcript.draw_challenge();
        let mut cross_terms = Vec::new();
        let mut vector_weights = vec![[ONE, ONE]];
        for _ in 1..openings.len() + coefficients.len().div_ceil(PAGE_SIZE) {
            vector_weights.push(read_cross_terms(&mut transcript, &mut cross_terms)?);
        }
        // Drawn after every commitment, so that none can hold a share of the inner product.
        let product_scale = transcript.draw_challenge();
        let mut terms: Vec<_> = cross_terms
            .into_iter()
            .map(|(weight, point)| (weight * product_scale, point))
            .collect();
        let halving_challenges = (0..HALVING_COUNT)
            .map(|_| Ok(read_cross_terms(&mut transcript, &mut terms)?[0]))
            .collect::<Result<Vec<_>>>()?;
        // The private weight keeps the errors of several equations from cancelling.
        let batch_weight = sample_scalar();
        let mut responses = (0..=RESPONSE_COUNT)
            .map(|_| Ok(transcript.exchange_scalar(None)? * batch_weight))
            .collect::<Result<Vec<_>>>()?;
        require(transcript.input == Some(&[]), "the argument has trailing bytes")?;

        let blinding = responses.pop().expect("the blinding factor follows the vector");
        for challenge in halving_challenges.into_iter().rev() {
            responses.extend_from_within(..);
            let half = responses.len() / 2;
            responses[half..].iter_mut().for_each(|response| *response *= challenge);
        }
        let (mut product, mut page_weights) = (ZERO, vec![ZERO; self.page_commitments.len()]);
        for (opening, [weight, inverse]) in openings.iter().zip(&vector_weights) {
            for (slot, slot_weight) in responses.chunks(CHUNK_ROW_COUNT).zip(opening.slot_weights) {
                if slot_weight != ZERO {
                    product +=
                        compute_dot_product(slot, &opening.row_weights) * slot_weight * inverse;
                }
            }
            let sums = page_weights[opening.first_page..].iter_mut();
            sums.zip(&opening.page_weights).for_each(|(sum, term)| *sum += *term * weight);
        }
        terms.extend(page_weights.into_iter().zip(self.page_commitments));
        let scales = iterate_powers(scale).zip(iterate_powers(invert_challenge(scale)));
        for (message, (scale, inverse_scale)) in self.messages.into_iter().zip(scales) {
            let start = message.variables.start;
            let [weight, inverse] = vector_weights[openings.len() + start / PAGE_SIZE];
            let sum = compute_dot_product(
                &responses[start % PAGE_SIZE..],
                &coefficients[message.variables],
            );
            product += sum * inverse * inverse_scale;
            terms.push((weight * scale, message.commitment));
        }

        terms.iter_mut().for_each(|(weight, _)| *weight *= -batch_weight);
        let points =
            terms.iter().map(|&(_, point)| decode_point(point)).collect::<Result<Vec<_>>>()?;
        responses.extend([blinding, product_scale * (product + batch_weight * self.constant)]);
        let offset = sum_multiples(terms.iter().map(|&(weight, _)| weight).zip(&points));
        Ok(Equation { generator_weights: responses, offset })
    }
}

/// Reads two points and draws a challenge. Appends the points to `terms`, weighted by the
/// challenge and by its inverse, and returns those weights.
fn read_cross_terms(
    transcript: &mut Transcript,
    terms: &mut Vec<(Scalar, EncodedPoint)>,
) -> Result<[Scalar; 2]> {
    let points = [transcript.exchange_bytes(None)?, transcript.exchange_bytes(None)?];
    let challenge = transcript.draw_challenge();
    let weights = [challenge, invert_challenge(challenge)];
    terms.extend(weights.into_iter().zip(points));
    Ok(weights)
}
