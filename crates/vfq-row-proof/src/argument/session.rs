//! Committed variables and the constraints on them.
//!
//! The prover sends no value in the clear. Before each challenge, it sends a blinded commitment
//! to the variables allocated since the last one. Variable `index` uses generator
//! `index % block_size`.
//!
//! [`ProofVersion::V2Fast`] avoids the many small commitments of sumchecks. The prover commits to
//! random pads in advance, and sends only each such variable's offset from its pad.

use std::mem::{replace, take};
use std::ops::Range;

use rayon::prelude::*;
use vfq_core::hash::Hash;

use super::inner_product::{Message, Opening, Relation};
use super::transcript::Transcript;
use crate::error::Result;
use crate::field::{ONE, Scalar, ZERO, iterate_powers, sample_scalar};
use crate::generators::{BLINDING_INDEX, EncodedPoint, ProofVersion};
use crate::prover::commit_scalars;

/// The number of pads that are allocated at once.
const PAD_COUNT: usize = 256;

/// An affine function of variables.
#[derive(Debug, Clone, Default)]
pub struct Linear {
    /// Pairs of a variable's index and its coefficient.
    pub terms: Vec<(usize, Scalar)>,
    pub constant: Scalar,
}

/// One run of the argument, by the prover or by the verifier.
pub struct Session<'a> {
    pub version: ProofVersion,
    pub transcript: Transcript<'a>,
    /// The pages that openings refer to. The transcript must bind each before it is opened.
    pub page_commitments: Vec<EncodedPoint>,
    variable_count: usize,
    /// The first variable that the next challenge commits to.
    first_pending: usize,
    /// The prover's value of each variable.
    values: Vec<Scalar>,
    messages: Vec<Message>,
    /// The allocated pads that no variable has taken yet.
    free_pads: Range<usize>,
    /// The variables whose offsets precede the next challenge, each with the prover's pad.
    pending_pads: Vec<(usize, Scalar)>,
    /// The variables that are their committed pad plus this offset.
    offsets: Vec<(usize, Scalar)>,
    /// In each, the function plus the openings is zero.
    linear_constraints: Vec<(Linear, Vec<Opening>)>,
    /// In each, the sum of the products equals the function.
    quadratic_constraints: Vec<(Vec<[Linear; 2]>, Linear)>,
}

impl Linear {
    pub fn from_constant(constant: Scalar) -> Self {
        Self { terms: Vec::new(), constant }
    }

    /// Returns the sum of the variables from index `start`, each times its weight.
    pub fn from_weights(start: usize, weights: impl IntoIterator<Item = Scalar>) -> Self {
        Self { terms: (start..).zip(weights).collect(), constant: ZERO }
    }

    /// Returns `self + factor * other`.
    pub fn add_scaled(mut self, factor: Scalar, other: &Self) -> Self {
        self.terms.extend(other.terms.iter().map(|&(index, weight)| (index, weight * factor)));
        self.constant += other.constant * factor;
        self
    }
}

impl<'a> Session<'a> {
    /// Starts a verifier if `argument` is given, and otherwise a prover.
    pub fn new(version: ProofVersion, seed: Hash, argument: Option<&'a [u8]>) -> Self {
        Self {
            version,
            transcript: Transcript::new(seed, argument),
            page_commitments: Vec::new(),
            variable_count: 0,
            first_pending: 0,
            values: Vec::new(),
            messages: Vec::new(),
            free_pads: 0..0,
            pending_pads: Vec::new(),
            offsets: Vec::new(),
            linear_constraints: Vec::new(),
            quadratic_constraints: Vec::new(),
        }
    }

    pub fn is_prover(&self) -> bool {
        self.transcript.input.is_none()
    }

    /// Allocates variable 0, which has no value until [`Self::commit_total`].
    pub fn reserve_total(&mut self) -> Linear {
        assert_eq!(self.variable_count, 0, "a variable is already allocated");
        self.first_pending = 1;
        self.allocate_variable(self.is_prover().then_some(ZERO))
    }

    /// Commits to variable 0 in a message of its own, so that the totals of several arguments can
    /// be added. `secret` is its value and blinding factor.
    pub fn commit_total(&mut self, secret: Option<(Scalar, Scalar)>) -> Result<()> {
        let message = secret.map(|(value, blinding)| {
            self.values[0] = value;
            expose_to_tests!(Total(&mut self.values[..1]));
            self.commit_variables(0..1, blinding)
        });
        self.exchange_message(0..1, message)
    }

    /// Returns the indexes of `count` new variables.
    pub fn allocate_variables(&mut self, count: usize, values: Option<&[Scalar]>) -> Range<usize> {
        assert_eq!(values.map(<[Scalar]>::len), self.is_prover().then_some(count));
        self.values.extend(values.unwrap_or_default());
        self.variable_count += count;
        self.variable_count - count..self.variable_count
    }

    /// Like [`Self::allocate_variables`], for the few that alone precede a challenge.
    pub fn allocate_round_variables(
        &mut self,
        count: usize,
        values: Option<&[Scalar]>,
    ) -> Range<usize> {
        if self.version != ProofVersion::V2Fast {
            return self.allocate_variables(count, values);
        }
        if self.free_pads.len() < count {
            self.free_pads = self.allocate_random_variables(PAD_COUNT);
        }
        let variables = self.free_pads.start..self.free_pads.start + count;
        self.free_pads.start = variables.end;
        for (position, index) in variables.clone().enumerate() {
            let pad = values.map(|values| replace(&mut self.values[index], values[position]));
            self.pending_pads.push((index, pad.unwrap_or_default()));
        }
        variables
    }

    pub fn allocate_variable(&mut self, value: Option<Scalar>) -> Linear {
        let variables = self.allocate_variables(1, value.as_ref().map(std::slice::from_ref));
        Linear::from_weights(variables.start, [ONE])
    }

    /// Returns a new variable that is constrained to `left * right`.
    pub fn allocate_product(&mut self, left: Linear, right: Linear) -> Linear {
        let factors = self.get_value(&left).zip(self.get_value(&right));
        let product = self.allocate_variable(factors.map(|(left, right)| left * right));
        self.constrain_products(vec![[left, right]], product.clone());
        product
    }

    /// Returns the prover's value of `linear`.
    pub fn get_value(&self, linear: &Linear) -> Option<Scalar> {
        let add_term = |sum, &(index, weight): &(usize, _)| sum + self.values[index] * weight;
        self.is_prover().then(|| linear.terms.iter().fold(linear.constant, add_term))
    }

    /// Requires `linear` plus the values of `openings` to be zero.
    pub fn constrain_zero(&mut self, linear: Linear, openings: Vec<Opening>) {
        self.linear_constraints.push((linear, openings));
    }

    /// Requires the sum of `products` to equal `sum`.
    pub fn constrain_products(&mut self, products: Vec<[Linear; 2]>, sum: Linear) {
        self.quadratic_constraints.push((products, sum));
    }

    /// Commits to every variable allocated so far, and only then derives a challenge.
    pub fn draw_challenge(&mut self) -> Result<Scalar> {
        let mut start = replace(&mut self.first_pending, self.variable_count);
        let block_size = self.version.block_size();
        expose_to_tests!(Variables(crate::tests::Variables {
            values: &mut self.values,
            committed_count: start,
            pending_pads: &self.pending_pads,
            linear_constraints: &self.linear_constraints,
            quadratic_constraints: &mut self.quadratic_constraints,
        }));
        // The commitments are to the pads, so those replace the values meanwhile.
        let mut offsets = take(&mut self.pending_pads);
        if self.is_prover() {
            for (index, pad) in &mut offsets {
                *pad = replace(&mut self.values[*index], *pad) - *pad;
            }
        }
        let mut ranges = Vec::new();
        while start < self.variable_count {
            let end = self.variable_count.min((start / block_size + 1) * block_size);
            ranges.push(start..end);
            start = end;
        }
        let commit =
            |variables: &Range<usize>| self.commit_variables(variables.clone(), sample_scalar());
        let secrets: Option<Vec<_>> =
            self.is_prover().then(|| ranges.par_iter().map(commit).collect());
        for (index, variables) in ranges.into_iter().enumerate() {
            self.exchange_message(variables, secrets.as_ref().map(|secrets| secrets[index]))?;
        }
        for (index, offset) in offsets {
            let offset = self.transcript.exchange_scalar(self.is_prover().then_some(offset))?;
            self.values.get_mut(index).into_iter().for_each(|value| *value += offset);
            self.offsets.push((index, offset));
        }
        Ok(self.transcript.draw_challenge())
    }

    pub fn draw_challenges(&mut self, count: usize) -> Result<Vec<Scalar>> {
        (0..count).map(|_| self.draw_challenge()).collect()
    }

    /// Sums all constraints, with random weights, into one linear relation.
    pub fn combine_constraints(mut self) -> Result<Relation<'a>> {
        self.linearize_products()?;
        // Each of these is added to one entry of the halved vector, which makes that uniform.
        self.allocate_random_variables(self.version.response_count());
        let weights = iterate_powers(self.draw_challenge()?);
        let mut relation = Relation {
            version: self.version,
            transcript: self.transcript,
            page_commitments: self.page_commitments,
            messages: self.messages,
            values: self.values,
            coefficients: vec![ZERO; self.variable_count],
            constant: ZERO,
            openings: Vec::new(),
        };
        for ((linear, openings), weight) in self.linear_constraints.into_iter().zip(weights) {
            relation.constant += weight * linear.constant;
            for (index, coefficient) in linear.terms {
                relation.coefficients[index] += weight * coefficient;
            }
            for mut opening in openings {
                opening.slot_weights = opening.slot_weights.map(|slot_weight| slot_weight * weight);
                relation.openings.push(opening);
            }
        }
        for (index, offset) in self.offsets {
            relation.constant += relation.coefficients[index] * offset;
            relation.values.get_mut(index).into_iter().for_each(|value| *value -= offset);
        }
        Ok(relation)
    }

    fn allocate_random_variables(&mut self, count: usize) -> Range<usize> {
        let values = self.is_prover().then(|| Vec::from_iter((0..count).map(|_| sample_scalar())));
        self.allocate_variables(count, values.as_deref())
    }

    /// Returns the commitment to `variables`, and `blinding`.
    fn commit_variables(
        &self,
        variables: Range<usize>,
        blinding: Scalar,
    ) -> (EncodedPoint, Scalar) {
        let block_size = self.version.block_size();
        let terms = variables.map(|index| (index % block_size, self.values[index]));
        (commit_scalars(terms.chain([(BLINDING_INDEX, blinding)])), blinding)
    }

    fn exchange_message(
        &mut self,
        variables: Range<usize>,
        secret: Option<(EncodedPoint, Scalar)>,
    ) -> Result<()> {
        let (commitment, blinding) = secret.unzip();
        let commitment = self.transcript.exchange_bytes(commitment)?;
        self.messages.push(Message {
            variables,
            commitment,
            blinding: blinding.unwrap_or_default(),
        });
        Ok(())
    }

    /// Replaces the quadratic constraints with linear ones, by a sigma protocol.
    ///
    /// The prover reveals `mask + challenge * left` for each product, which is uniform.
    fn linearize_products(&mut self) -> Result<()> {
        let weights = iterate_powers(self.draw_challenge()?);
        let constraints: Vec<_> =
            take(&mut self.quadratic_constraints).into_iter().zip(weights).collect();
        let (mut masks, mut masked_sum) = (Vec::new(), Linear::default());
        for ((products, _), weight) in &constraints {
            for [_, right] in products {
                let mask = self.is_prover().then(sample_scalar);
                masked_sum = masked_sum.add_scaled(mask.unwrap_or_default() * weight, right);
                masks.push(self.allocate_variable(mask));
            }
        }
        let mut total = self.allocate_variable(self.get_value(&masked_sum));
        let (challenge, mut masks) = (self.draw_challenge()?, masks.into_iter());
        for ((products, sum), weight) in constraints {
            total = total.add_scaled(challenge * weight, &sum);
            for ([left, right], mask) in products.into_iter().zip(&mut masks) {
                let mut masked = mask.add_scaled(challenge, &left);
                let response = self.transcript.exchange_scalar(self.get_value(&masked))?;
                masked.constant -= response;
                self.constrain_zero(masked, Vec::new());
                total = total.add_scaled(-response * weight, &right);
            }
        }
        self.constrain_zero(total, Vec::new());
        Ok(())
    }
}
