//! The transcript, variables, tables and constraints of an argument, and the equation that they
//! reduce to: `docs/row-proofs.md`, "Argument" and "Final relation".

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::{Add, Mul, Range, Sub};
use std::sync::LazyLock;

use anyhow::{Context, Result, ensure};
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};

/// The positions in a chunk.
pub const CHUNK_SIZE: usize = 256;
/// The slots in a column group.
pub const GROUP_SIZE: usize = 9;
const PAGE_SIZE: usize = GROUP_SIZE * CHUNK_SIZE;
const RESPONSE_COUNT: usize = 72;

/// `G[0..2304]`, `H` and `U`.
pub static GENERATORS: LazyLock<Vec<RistrettoPoint>> = LazyLock::new(|| {
    let mut outputs = vec![[0; 64]; PAGE_SIZE + 2];
    let hasher = blake3::Hasher::new_derive_key("vfq/row-proof/generators/v1");
    hasher.finalize_xof().fill(outputs.as_flattened_mut());
    outputs.iter().map(RistrettoPoint::from_uniform_bytes).collect()
});

/// An affine function: pairs of a variable and its coefficient. `None` is the constant 1.
#[derive(Clone, Default)]
pub struct Affine(Vec<(Option<usize>, Scalar)>);

/// The commitment to a vector of [`PAGE_SIZE`] values, and a coefficient for each value.
pub type Opening = (RistrettoPoint, Vec<Scalar>);

pub struct Table {
    /// The number of rows in each chunk. Its other positions are padding.
    pub row_counts: Vec<usize>,
    /// The commitments by group and then by chunk.
    pub pages: BTreeMap<usize, Vec<RistrettoPoint>>,
}

/// `eq(point, position)` is the product of a weight in `chunks` and one in `rows`.
pub struct Weights {
    pub chunks: Vec<Scalar>,
    pub rows: Vec<Scalar>,
}

#[derive(Default)]
pub struct Argument<'a> {
    unread_bytes: &'a [u8],
    hasher: blake3::Hasher,
    variable_count: usize,
    /// Each commitment to a range of variables.
    pub messages: Vec<(RistrettoPoint, Range<usize>)>,
    /// In each, the function plus the openings is zero.
    pub constraints: Vec<(Affine, Vec<Opening>)>,
    /// In each, the products of the pairs add up to the function.
    pub product_constraints: Vec<(Vec<[Affine; 2]>, Affine)>,
}

impl From<Scalar> for Affine {
    fn from(constant: Scalar) -> Self {
        Self(vec![(None, constant)])
    }
}

impl<T: Into<Affine>> Add<T> for Affine {
    type Output = Self;
    fn add(mut self, other: T) -> Self {
        self.0.extend(other.into().0);
        self
    }
}

impl<T: Into<Affine>> Sub<T> for Affine {
    type Output = Self;
    fn sub(self, other: T) -> Self {
        self + &other.into() * -Scalar::ONE
    }
}

impl Mul<Scalar> for &Affine {
    type Output = Affine;
    fn mul(self, factor: Scalar) -> Affine {
        Affine(self.0.iter().map(|&(variable, weight)| (variable, weight * factor)).collect())
    }
}

pub fn sum_weighted(functions: &[Affine], weights: impl IntoIterator<Item = Scalar>) -> Affine {
    let terms = functions.iter().zip(weights).map(|(function, weight)| function * weight);
    terms.fold(Affine::default(), Add::add)
}

pub fn compute_dot_product(left: &[Scalar], right: &[Scalar]) -> Scalar {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

pub fn iterate_powers(base: Scalar) -> impl Iterator<Item = Scalar> {
    std::iter::successors(Some(Scalar::ONE), move |power| Some(power * base))
}

/// Returns `eq(point, x)` for each x. The first coordinate belongs to the lowest bit.
pub fn list_eq_values(point: &[Scalar]) -> Vec<Scalar> {
    point.iter().fold(vec![Scalar::ONE], |values, &r| scale_twice(&values, [Scalar::ONE - r, r]))
}

pub fn decode_point(bytes: [u8; 32]) -> Result<RistrettoPoint> {
    CompressedRistretto(bytes).decompress().context("a point is not canonical")
}

/// Returns `values` times the first of `factors`, followed by `values` times the second.
fn scale_twice(values: &[Scalar], factors: [Scalar; 2]) -> Vec<Scalar> {
    factors.iter().flat_map(|factor| values.iter().map(move |value| value * factor)).collect()
}

impl Weights {
    pub fn new(point: &[Scalar]) -> Self {
        let mut point = point.to_vec();
        point.rotate_right(3);
        Self { rows: list_eq_values(&point[..8]), chunks: list_eq_values(&point[8..]) }
    }
}

impl Table {
    /// Returns the number of chunks, rounded up to a power of two.
    pub fn get_padded_size(&self) -> usize {
        self.row_counts.len().next_power_of_two()
    }

    /// Returns the total weight of each chunk's rows, without its padding.
    pub fn list_row_weights(&self, Weights { chunks, rows }: &Weights) -> Vec<Scalar> {
        let pairs = self.row_counts.iter().zip(chunks);
        pairs.map(|(&count, weight)| weight * rows[..count].iter().sum::<Scalar>()).collect()
    }

    /// Returns the openings of the weighted sum of some slots: one for each group, ascending.
    pub fn open_slots(&self, slots: &[(usize, Scalar)], weights: &Weights) -> Vec<Opening> {
        let mut openings = BTreeMap::new();
        for &(slot, slot_weight) in slots {
            let (_, coefficients) = openings.entry(slot / GROUP_SIZE).or_insert_with_key(|group| {
                let chunks = &weights.chunks[..self.row_counts.len()];
                let sum = RistrettoPoint::vartime_multiscalar_mul(chunks, &self.pages[group]);
                (sum, vec![Scalar::ZERO; PAGE_SIZE])
            });
            for (row, row_weight) in weights.rows.iter().enumerate() {
                coefficients[slot % GROUP_SIZE * CHUNK_SIZE + row] += slot_weight * row_weight;
            }
        }
        openings.into_values().collect()
    }
}

impl<'a> Argument<'a> {
    pub fn new(seed: [u8; 32], bytes: &'a [u8]) -> Self {
        Self { unread_bytes: bytes, hasher: blake3::Hasher::new_keyed(&seed), ..Self::default() }
    }

    pub fn read_bytes<const N: usize>(&mut self) -> Result<[u8; N]> {
        let bytes = self.unread_bytes.split_off(..N).context("the argument is truncated")?;
        self.hasher.update(bytes);
        Ok(bytes.try_into()?)
    }

    pub fn read_point(&mut self) -> Result<RistrettoPoint> {
        decode_point(self.read_bytes()?)
    }

    fn read_scalar(&mut self) -> Result<Scalar> {
        let scalar = Scalar::from_canonical_bytes(self.read_bytes()?);
        scalar.into_option().context("a scalar is not canonical")
    }

    pub fn allocate_variable(&mut self) -> Affine {
        self.variable_count += 1;
        Affine(vec![(Some(self.variable_count - 1), Scalar::ONE)])
    }

    pub fn allocate_variables(&mut self, count: usize) -> Vec<Affine> {
        (0..count).map(|_| self.allocate_variable()).collect()
    }

    /// Returns a new variable that is constrained to `left * right`.
    pub fn allocate_product(&mut self, left: Affine, right: Affine) -> Affine {
        let product = self.allocate_variable();
        self.product_constraints.push((vec![[left, right]], product.clone()));
        product
    }

    /// Reads the commitments to the variables that have none yet.
    pub fn read_messages(&mut self) -> Result<()> {
        let mut start = self.messages.last().map_or(0, |(_, variables)| variables.end);
        while start < self.variable_count {
            let end = self.variable_count.min((start + 1).next_multiple_of(PAGE_SIZE));
            let commitment = self.read_point()?;
            self.messages.push((commitment, start..end));
            start = end;
        }
        Ok(())
    }

    pub fn draw_challenge(&mut self) -> Result<Scalar> {
        self.read_messages()?;
        let mut output = [[0; 32]; 2];
        self.hasher.finalize_xof().fill(output.as_flattened_mut());
        self.hasher = blake3::Hasher::new_keyed(&output[0]);
        output[1][31] &= 0x0f;
        Ok(Scalar::from_bytes_mod_order(output[1]))
    }

    pub fn draw_challenges<const N: usize>(&mut self) -> Result<[Scalar; N]> {
        let challenges = (0..N).map(|_| self.draw_challenge()).collect::<Result<Vec<_>>>()?;
        Ok(challenges[..].try_into()?)
    }

    /// Reduces `claim` at `point` to the returned claim, and replaces `point` by the challenges.
    pub fn run_sumcheck(
        &mut self,
        mut claim: Affine,
        point: &mut [Scalar],
        degree: usize,
    ) -> Result<Affine> {
        for coordinate in point {
            let (coefficients, r) = (self.allocate_variables(degree), self.draw_challenge()?);
            let weights = iterate_powers(r).skip(1).map(|power| power - *coordinate);
            claim = claim + sum_weighted(&coefficients, weights);
            *coordinate = r;
        }
        Ok(claim)
    }

    /// Reads the rest of the argument, and fails unless every constraint holds.
    pub fn verify_constraints(mut self) -> Result<()> {
        self.linearize_products()?;
        let (mut vectors, constant) = self.combine_constraints()?;

        // Step 4: fold the vectors into one.
        let (mut commitment, mut coefficients) = vectors.remove(0);
        let mut cross_terms = RistrettoPoint::default();
        for (other_commitment, other_coefficients) in vectors {
            let (x, inverse, terms) = self.read_cross_terms()?;
            (commitment, cross_terms) = (commitment + x * other_commitment, cross_terms + terms);
            for (coefficient, other) in coefficients.iter_mut().zip(other_coefficients) {
                *coefficient += inverse * other;
            }
        }

        // Step 5: halve it five times.
        let (g, h, u) =
            (&GENERATORS[..PAGE_SIZE], GENERATORS[PAGE_SIZE], GENERATORS[PAGE_SIZE + 1]);
        let (tau, mut challenges) = (self.draw_challenge()?, Vec::new());
        commitment += tau * (cross_terms - constant * u);
        for _ in 0..5 {
            let (x, _, terms) = self.read_cross_terms()?;
            commitment += terms;
            challenges.push(x);
        }

        // Step 6. Doubling `a` to (a, x a) gives the same sums as halving G and the coefficients.
        let a = (0..RESPONSE_COUNT).map(|_| self.read_scalar()).collect::<Result<Vec<_>>>()?;
        let a = challenges.iter().rfold(a, |a, &x| scale_twice(&a, [Scalar::ONE, x]));
        let expected = RistrettoPoint::vartime_multiscalar_mul(&a, g)
            + self.read_scalar()? * h
            + tau * compute_dot_product(&a, &coefficients) * u;
        ensure!(self.unread_bytes.is_empty(), "the argument has trailing bytes");
        ensure!(commitment == expected, "the final equation does not hold");
        Ok(())
    }

    /// Step 1: replaces the product constraints by affine ones.
    fn linearize_products(&mut self) -> Result<()> {
        let (omega, products) = (self.draw_challenge()?, take(&mut self.product_constraints));
        let masks = products.iter().map(|(pairs, _)| self.allocate_variables(pairs.len()));
        let masks = Vec::from_iter(masks);
        let (mut total, c) = (self.allocate_variable(), self.draw_challenge()?);
        let weighted = products.into_iter().zip(masks).zip(iterate_powers(omega));
        for (((pairs, result), masks), weight) in weighted {
            total = total + &result * (weight * c);
            for ([left, right], mask) in pairs.iter().zip(masks) {
                let e = self.read_scalar()?;
                self.constraints.push((mask + left * c - e, Vec::new()));
                total = total - right * (weight * e);
            }
        }
        self.constraints.push((total, Vec::new()));
        Ok(())
    }

    /// Steps 2 and 3: returns the vectors and the constant of the weighted sum of all constraints.
    fn combine_constraints(&mut self) -> Result<(Vec<Opening>, Scalar)> {
        self.allocate_variables(RESPONSE_COUNT);
        let [beta, sigma] = self.draw_challenges()?;
        let (mut vectors, mut constant) = (Vec::new(), Scalar::ZERO);
        let mut coefficients = vec![Scalar::ZERO; self.variable_count.next_multiple_of(PAGE_SIZE)];
        for ((function, openings), weight) in self.constraints.iter().zip(iterate_powers(beta)) {
            for (variable, term) in (function * weight).0 {
                *variable.map_or(&mut constant, |index| &mut coefficients[index]) += term;
            }
            for (commitment, terms) in openings {
                vectors.push((*commitment, terms.iter().map(|term| term * weight).collect()));
            }
        }
        let mut blocks = vec![RistrettoPoint::default(); coefficients.len() / PAGE_SIZE];
        let scales = iterate_powers(sigma).zip(iterate_powers(sigma.invert()));
        for ((message, variables), (scale, inverse)) in self.messages.iter().zip(scales) {
            blocks[variables.start / PAGE_SIZE] += scale * message;
            variables.clone().for_each(|index| coefficients[index] *= inverse);
        }
        vectors.extend(blocks.into_iter().zip(coefficients.chunks(PAGE_SIZE).map(Vec::from)));
        Ok((vectors, constant))
    }

    /// Reads the points A and B, draws x, and returns x, 1 / x and `x A + B / x`.
    fn read_cross_terms(&mut self) -> Result<(Scalar, Scalar, RistrettoPoint)> {
        let (a, b, x) = (self.read_point()?, self.read_point()?, self.draw_challenge()?);
        Ok((x, x.invert(), x * a + x.invert() * b))
    }
}
