//! "Argument" and "Final relation": the transcript, the constraints, and the check that all hold.

use std::ops::{Add, Mul, Range};
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};

use super::affine::{
    Affine, compute_eq_table, compute_position_weights, list_powers, sum_weighted,
};
use super::{CHUNK_ROWS, GROUP_SLOTS};
use crate::hashing::Hash;

const PAGE_LENGTH: usize = GROUP_SLOTS * CHUNK_ROWS;
const PAD_COUNT: usize = 256;

/// `G[0..2560]`, `H` and `U`.
pub static GENERATORS: LazyLock<Vec<RistrettoPoint>> = LazyLock::new(|| {
    let mut bytes = vec![[0; 64]; PAGE_LENGTH + 2];
    let hasher = blake3::Hasher::new_derive_key("vfq/row-proof/generators/v1");
    hasher.finalize_xof().fill(bytes.as_flattened_mut());
    let (first, rest) = bytes.split_at(2_304);
    [first, &rest[2..], &rest[..2]]
        .concat()
        .iter()
        .map(RistrettoPoint::from_uniform_bytes)
        .collect()
});

/// Committed words. Group `g` has the slots from `group_slots g` on.
pub struct Table {
    pub chunk_count: usize,
    pub group_slots: usize,
    /// Each group with the page of each chunk.
    pub groups: Vec<(usize, Vec<RistrettoPoint>)>,
}

/// The inner product of a committed vector with public coefficients.
#[derive(Clone)]
pub struct Opening {
    commitment: RistrettoPoint,
    coefficients: Vec<Scalar>,
}

impl Table {
    /// Returns the number of positions, rounded up to a power of two.
    pub fn count_positions(&self) -> usize {
        CHUNK_ROWS * self.chunk_count.next_power_of_two()
    }

    /// Returns the openings whose sum is the extension of `Σ weight word[slot]` at `point`.
    /// Coordinates above the table's bits are ignored.
    pub fn open(&self, slot_weights: &[(usize, Scalar)], point: &[Scalar]) -> Vec<Opening> {
        let row_weights =
            compute_position_weights(&[&point[..5], &point[point.len() - 3..]].concat());
        let chunk_bits = self.chunk_count.next_power_of_two().ilog2() as usize;
        let (chunk_weights, mut openings) =
            (compute_eq_table(&point[5..][..chunk_bits]), Vec::new());
        for (group, pages) in &self.groups {
            let mut slots = slot_weights.to_vec();
            slots.retain(|(slot, _)| slot / self.group_slots == *group);
            let mut coefficients = vec![Scalar::ZERO; PAGE_LENGTH];
            for (slot, weight) in &slots {
                for (row, row_weight) in row_weights.iter().enumerate() {
                    coefficients[CHUNK_ROWS * (slot % self.group_slots) + row] +=
                        weight * row_weight;
                }
            }
            if !slots.is_empty() {
                let terms = pages.iter().zip(&chunk_weights).map(|(page, weight)| page * weight);
                openings.push(Opening { commitment: terms.sum(), coefficients });
            }
        }
        openings
    }
}

#[derive(Clone, Default)]
pub struct Argument<'a> {
    /// The slots of a page in the proof's version.
    pub slot_count: usize,
    /// Whether the proof has the fast form.
    pub is_fast: bool,
    /// The pads that no round variable has taken.
    free_pads: Range<usize>,
    /// The round variables whose offsets are still to be read.
    pending_pads: Vec<usize>,
    /// Each of these variables is its committed value plus the offset.
    offsets: Vec<(usize, Scalar)>,
    unread: &'a [u8],
    hasher: blake3::Hasher,
    variable_count: usize,
    /// The variables from here on have no message yet.
    committed_count: usize,
    /// The commitment to each range of variables.
    messages: Vec<(Range<usize>, RistrettoPoint)>,
    /// Each function plus its openings must be zero.
    constraints: Vec<(Affine, Vec<Opening>)>,
    /// The products of the pairs must add up to the result.
    product_constraints: Vec<(Vec<[Affine; 2]>, Affine)>,
}

impl<'a> Argument<'a> {
    pub fn new(seed: Hash, bytes: &'a [u8], slot_count: usize) -> Self {
        Self {
            slot_count,
            unread: bytes,
            hasher: blake3::Hasher::new_keyed(&seed),
            ..Self::default()
        }
    }

    fn get_vector_length(&self) -> usize {
        self.slot_count * CHUNK_ROWS
    }

    fn get_fold_count(&self) -> usize {
        if self.is_fast { 2 } else { 5 }
    }

    pub fn read_bytes<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (bytes, unread) = self.unread.split_first_chunk().context("truncated argument")?;
        self.unread = unread;
        self.hasher.update(bytes);
        Ok(*bytes)
    }

    pub fn read_point(&mut self) -> Result<RistrettoPoint> {
        decode_point(self.read_bytes()?)
    }

    fn read_scalar(&mut self) -> Result<Scalar> {
        Scalar::from_canonical_bytes(self.read_bytes()?).into_option().context("invalid scalar")
    }

    /// Returns variable 0, whose message only [`Self::read_reserved_total`] reads.
    pub fn reserve_total(&mut self) -> Affine {
        self.committed_count = 1;
        self.allocate()
    }

    pub fn read_reserved_total(&mut self) -> Result<RistrettoPoint> {
        let commitment = self.read_point()?;
        self.messages.push((0..1, commitment));
        Ok(commitment)
    }

    /// Reads the commitments to the variables that have none, one for each block.
    fn read_messages(&mut self) -> Result<()> {
        let mut start = std::mem::replace(&mut self.committed_count, self.variable_count);
        while start < self.variable_count {
            let end =
                (start + 1).next_multiple_of(self.get_vector_length()).min(self.variable_count);
            let commitment = self.read_point()?;
            self.messages.push((start..end, commitment));
            start = end;
        }
        Ok(())
    }

    /// Draws a challenge, which depends on every variable that has been allocated.
    pub fn draw(&mut self) -> Result<Scalar> {
        self.read_messages()?;
        for index in std::mem::take(&mut self.pending_pads) {
            let offset = self.read_scalar()?;
            self.offsets.push((index, offset));
        }
        let mut output = [[0; 32]; 2];
        self.hasher.finalize_xof().fill(output.as_flattened_mut());
        let [key, mut challenge] = output;
        self.hasher = blake3::Hasher::new_keyed(&key);
        challenge[31] &= 0x0f;
        Ok(Scalar::from_bytes_mod_order(challenge))
    }

    pub fn allocate(&mut self) -> Affine {
        self.variable_count += 1;
        Affine(vec![(Some(self.variable_count - 1), Scalar::ONE)])
    }

    pub fn allocate_list(&mut self, count: usize) -> Vec<Affine> {
        (0..count).map(|_| self.allocate()).collect()
    }

    pub fn allocate_round_variables(&mut self, count: usize) -> Vec<Affine> {
        if !self.is_fast {
            return self.allocate_list(count);
        }
        if self.free_pads.len() < count {
            self.free_pads = self.variable_count..self.variable_count + PAD_COUNT;
            self.variable_count += PAD_COUNT;
        }
        let indexes = Vec::from_iter(self.free_pads.by_ref().take(count));
        self.pending_pads.extend(&indexes);
        indexes.into_iter().map(|index| Affine(vec![(Some(index), Scalar::ONE)])).collect()
    }

    pub fn constrain(&mut self, function: Affine, openings: Vec<Opening>) {
        self.constraints.push((function, openings));
    }

    pub fn constrain_product(&mut self, pairs: Vec<[Affine; 2]>, result: Affine) {
        self.product_constraints.push((pairs, result));
    }

    /// Moves `point`, and reduces `claim` on an extension to a claim on its polynomial there.
    pub fn run_sumcheck(
        &mut self,
        mut claim: Affine,
        point: &mut [Scalar],
        degree: usize,
    ) -> Result<Affine> {
        for coordinate in point {
            let coefficients = self.allocate_round_variables(degree);
            let previous = std::mem::replace(coordinate, self.draw()?);
            let powers = list_powers(*coordinate, degree + 1);
            let weights = Vec::from_iter(powers[1..].iter().map(|power| power - previous));
            claim = claim + sum_weighted(&coefficients, &weights);
        }
        Ok(claim)
    }

    /// Checks that the committed values satisfy every constraint.
    pub fn verify_final_relation(mut self) -> Result<()> {
        self.linearize_products()?;
        let (vectors, constant) = self.combine_constraints()?;
        let (h, u) = (GENERATORS[PAGE_LENGTH], GENERATORS[PAGE_LENGTH + 1]);

        // Step 4.
        let Opening { mut commitment, mut coefficients } = vectors[0].clone();
        let mut cross_terms = RistrettoPoint::default();
        for vector in &vectors[1..] {
            let (cross_term, challenge) = self.read_cross_term()?;
            commitment += challenge * vector.commitment;
            coefficients = add_scaled(&coefficients, challenge.invert(), &vector.coefficients);
            cross_terms += cross_term;
        }

        // Step 5.
        let tau = self.draw()?;
        commitment += tau * (cross_terms - constant * u);
        let mut generators = GENERATORS[..self.get_vector_length()].to_vec();
        for _ in 0..self.get_fold_count() {
            let (cross_term, challenge) = self.read_cross_term()?;
            commitment += cross_term;
            let half = generators.len() / 2;
            generators = add_scaled(&generators[..half], challenge, &generators[half..]);
            coefficients = add_scaled(&coefficients[..half], challenge, &coefficients[half..]);
        }

        // Step 6.
        for (generator, coefficient) in generators.iter().zip(coefficients) {
            commitment -= self.read_scalar()? * (generator + tau * coefficient * u);
        }
        ensure!(commitment == self.read_scalar()? * h, "the final equation fails");
        ensure!(self.unread.is_empty(), "the argument has trailing bytes");
        Ok(())
    }

    /// Step 1: replaces the product constraints by affine ones.
    fn linearize_products(&mut self) -> Result<()> {
        let products = std::mem::take(&mut self.product_constraints);
        let weights = list_powers(self.draw()?, products.len());
        let masks =
            Vec::from_iter(products.iter().map(|(pairs, _)| self.allocate_list(pairs.len())));
        let mut sum = self.allocate();
        let challenge = self.draw()?;
        for (((pairs, result), masks), weight) in products.iter().zip(masks).zip(weights) {
            sum = sum + result * (weight * challenge);
            for ([left, right], mask) in pairs.iter().zip(masks) {
                let masked = self.read_scalar()?;
                self.constrain(mask + left * challenge - &masked.into(), Vec::new());
                sum = sum + right * -(weight * masked);
            }
        }
        self.constrain(sum, Vec::new());
        Ok(())
    }

    /// Steps 2 and 3: returns inner products and a constant, whose sum must be zero.
    fn combine_constraints(&mut self) -> Result<(Vec<Opening>, Scalar)> {
        let length = self.get_vector_length();
        self.allocate_list(length >> self.get_fold_count());
        let weights = list_powers(self.draw()?, self.constraints.len());
        let (mut vectors, mut constant) = (Vec::new(), Scalar::ZERO);
        let mut coefficients = vec![Scalar::ZERO; self.variable_count.next_multiple_of(length)];
        for ((function, openings), weight) in self.constraints.drain(..).zip(weights) {
            for (unknown, coefficient) in function.0 {
                match unknown {
                    None => constant += weight * coefficient,
                    Some(index) => coefficients[index] += weight * coefficient,
                }
            }
            for mut opening in openings {
                opening.coefficients.truncate(length);
                opening.coefficients.iter_mut().for_each(|coefficient| *coefficient *= weight);
                vectors.push(opening);
            }
        }
        for &(index, offset) in &self.offsets {
            constant += coefficients[index] * offset;
        }
        let scales = list_powers(self.draw()?, self.messages.len());
        let mut commitments = vec![RistrettoPoint::default(); coefficients.len() / length];
        for ((variables, message), scale) in self.messages.iter().zip(scales) {
            commitments[variables.start / length] += scale * message;
            let inverse = scale.invert();
            coefficients[variables.clone()].iter_mut().for_each(|value| *value *= inverse);
        }
        for (commitment, block) in commitments.into_iter().zip(coefficients.chunks(length)) {
            vectors.push(Opening { commitment, coefficients: block.to_vec() });
        }
        Ok((vectors, constant))
    }

    /// Reads two points and draws x. Returns `x first + second / x`, and x.
    fn read_cross_term(&mut self) -> Result<(RistrettoPoint, Scalar)> {
        let (first, second) = (self.read_point()?, self.read_point()?);
        let challenge = self.draw()?;
        Ok((challenge * first + challenge.invert() * second, challenge))
    }
}

pub fn decode_point(bytes: [u8; 32]) -> Result<RistrettoPoint> {
    CompressedRistretto(bytes).decompress().context("invalid point")
}

/// Returns `first + factor second`, for vectors of scalars or of points.
fn add_scaled<T>(first: &[T], factor: Scalar, second: &[T]) -> Vec<T>
where
    T: Copy + Add<Output = T> + Mul<Scalar, Output = T>,
{
    first.iter().zip(second).map(|(&first, &second)| first + second * factor).collect()
}
