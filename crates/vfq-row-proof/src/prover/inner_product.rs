//! Writes the zero-knowledge inner-product argument that `argument::inner_product` reads.

use super::commit::commit_scalars;
use crate::argument::inner_product::{HALVING_COUNT, Relation};
use crate::argument::transcript::Transcript;
use crate::error::Result;
use crate::field::{
    ONE, Scalar, ZERO, compute_dot_product, invert_challenge, iterate_powers, sample_scalar,
};
use crate::generators::{BLINDING_INDEX, PAGE_SIZE, PRODUCT_INDEX};

/// A committed vector and its public coefficients.
#[derive(Default)]
struct InnerProduct {
    values: Vec<Scalar>,
    coefficients: Vec<Scalar>,
    blinding: Scalar,
}

impl Relation<'_> {
    /// Returns the bytes of the whole argument.
    pub fn write_argument(mut self) -> Result<Vec<u8>> {
        let mut products = self.list_inner_products().into_iter();
        let transcript = &mut self.transcript;
        let (mut sum, mut cross_blinding) = (products.next().unwrap_or_default(), ZERO);
        sum.values.resize(PAGE_SIZE, ZERO);
        sum.coefficients.resize(PAGE_SIZE, ZERO);
        for next in products {
            let terms = |side: usize| {
                let (left, right) = [(&next, &sum), (&sum, &next)][side];
                vec![(PRODUCT_INDEX, compute_dot_product(&left.values, &right.coefficients))]
            };
            let [challenge, inverse] = write_cross_terms(transcript, terms, &mut cross_blinding)?;
            add_multiple(&mut sum.values, challenge, &next.values);
            add_multiple(&mut sum.coefficients, inverse, &next.coefficients);
            sum.blinding += challenge * next.blinding;
        }
        let product_scale = transcript.draw_challenge();
        let InnerProduct { mut values, mut coefficients, mut blinding } = sum;
        blinding += product_scale * cross_blinding;

        // A halved generator is a weighted sum of one original generator from each block.
        let mut block_weights = vec![ONE];
        let list_terms =
            |block_weights: &[Scalar], offset, values: &[Scalar], coefficients: &[Scalar]| {
                let product = product_scale * compute_dot_product(values, &coefficients[offset..]);
                let mut terms = vec![(PRODUCT_INDEX, product)];
                for (block, weight) in block_weights.iter().enumerate() {
                    let start = block * PAGE_SIZE / block_weights.len() + offset;
                    terms.extend((start..).zip(values.iter().map(|value| *value * weight)));
                }
                terms
            };
        for _ in 0..HALVING_COUNT {
            let half = values.len() / 2;
            let high_values = values.split_off(half);
            let terms = |side: usize| {
                let (offset, values) = [(half, &values), (0, &high_values)][side];
                list_terms(&block_weights, offset, values, &coefficients)
            };
            let [challenge, inverse] = write_cross_terms(transcript, terms, &mut blinding)?;
            add_multiple(&mut values, inverse, &high_values);
            let high_coefficients = coefficients.split_off(half);
            add_multiple(&mut coefficients, challenge, &high_coefficients);
            block_weights =
                block_weights.iter().flat_map(|&weight| [weight, weight * challenge]).collect();
        }
        for value in values.into_iter().chain([blinding]) {
            transcript.exchange_scalar(Some(value))?;
        }
        Ok(self.transcript.output)
    }

    /// Returns the openings, followed by the pages of scaled variables.
    fn list_inner_products(&mut self) -> Vec<InnerProduct> {
        let mut products = Vec::new();
        for opening in self.openings.drain(..) {
            let (values, blinding) = opening.secret.expect("the prover has the pages");
            let scale_rows =
                |weight: Scalar| opening.row_weights.iter().map(move |row| weight * row);
            let coefficients = opening.slot_weights.into_iter().flat_map(scale_rows).collect();
            products.push(InnerProduct { values, coefficients, blinding });
        }
        let scale = self.transcript.draw_challenge();
        let scales = iterate_powers(scale).zip(iterate_powers(invert_challenge(scale)));
        for (message, (scale, inverse)) in self.messages.iter().zip(scales) {
            if message.variables.start % PAGE_SIZE == 0 {
                products.push(InnerProduct::default());
            }
            let page = products.last_mut().expect("the first message starts a page");
            page.values.extend(message.variables.clone().map(|index| self.values[index] * scale));
            page.coefficients
                .extend(message.variables.clone().map(|index| self.coefficients[index] * inverse));
            page.blinding += message.blinding * scale;
        }
        products
    }
}

/// Commits to the terms of sides 0 and 1, and returns the next challenge and its inverse. Adds the
/// commitments' blinding factors, with those weights, to `blinding`.
fn write_cross_terms(
    transcript: &mut Transcript,
    list_terms: impl Fn(usize) -> Vec<(usize, Scalar)> + Sync,
    blinding: &mut Scalar,
) -> Result<[Scalar; 2]> {
    let blindings = [sample_scalar(), sample_scalar()];
    let commit = |side| {
        commit_scalars(list_terms(side).into_iter().chain([(BLINDING_INDEX, blindings[side])]))
    };
    for commitment in <[_; 2]>::from(rayon::join(|| commit(0), || commit(1))) {
        transcript.exchange_bytes(Some(commitment))?;
    }
    let challenge = transcript.draw_challenge();
    let weights = [challenge, invert_challenge(challenge)];
    *blinding += compute_dot_product(&weights, &blindings);
    Ok(weights)
}

fn add_multiple(sums: &mut [Scalar], factor: Scalar, terms: &[Scalar]) {
    sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum += factor * term);
}
