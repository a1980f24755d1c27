//! Scalar arithmetic on eight lanes, in five 52-bit limbs and Montgomery form with radix 2^260.
//!
//! Values are reduced lazily. A stored value and a subtrahend are below 4 moduli, and any operand
//! is below 256. The product of values below `a` and `b` moduli is below `a * b / 256 + 1`.

use std::array::from_fn;
use std::iter::repeat;
use std::ops::{Add, Mul, Sub};

use ark_ff::{BigInt, BigInteger, MontFp, PrimeField};
use rayon::prelude::*;

use super::commit::Page;
use super::vector::{LANE_COUNT, LOW_52_BITS, Vector, Words, dispatch};
use crate::argument::table::{LANE_BITS, RowFunction, Table};
use crate::field::{ONE, Scalar, ZERO, build_eq_table};
use crate::generators::{CHUNK_ROW_COUNT, PAGE_SIZE, PAGE_SLOT_COUNT};

/// The number of [`Packed`] values in one slot of a chunk.
pub const CHUNK_PACKED_COUNT: usize = CHUNK_ROW_COUNT / LANE_COUNT;
/// The most products that a [`ProductSum`] can hold.
pub const MAX_PRODUCT_COUNT: usize = 128;

const MODULUS: [u64; 5] = [0x2631a5cf5d3ed, 0xdea2f79cd6581, 0x14def9, 0, 1 << 44];
/// The negated inverse of the modulus, modulo 2^52.
const MONTGOMERY_FACTOR: u64 = 0x51da312547e1b;
/// 2^52, the radix of a limb.
const LIMB_RADIX: Scalar = MontFp!("4503599627370496");

/// Eight scalars in memory, by limb and then by lane.
#[derive(Debug, Clone, Copy, Default)]
pub struct Packed([Words; 5]);

/// Eight scalars in registers.
#[derive(Clone, Copy)]
pub struct Lanes<V>([V; 5]);

/// A sum of products, before its Montgomery reduction.
#[derive(Clone, Copy)]
pub struct ProductSum<V>([V; 10]);

/// A factor with a reduced multiple for each limb of an operand, so that a product needs one step
/// of Montgomery reduction instead of five.
pub struct Multiplier([[u64; 5]; 5]);

/// The same for operands that are 64-bit integers. Their products are in Montgomery form.
#[derive(Clone, Copy)]
pub struct IntegerMultiplier([[u64; 5]; 2]);

/// Returns the limbs of `value`, followed by zeros.
#[inline]
pub fn split_limbs(value: Scalar) -> Words {
    // This Montgomery radix is 16 times the library's.
    let limbs = split_integer(value.0);
    let [a, b, c, d, e] =
        add_moduli(from_fn(|index| limbs[index] << 4), 1 - (limbs[4] >> 40) as i64);
    Words([a, b, c, d, e, 0, 0, 0])
}

/// Returns the limbs of `limbs` plus `count` moduli, which must be in 0..2^260.
#[inline(always)]
fn add_moduli(mut limbs: [u64; 5], count: i64) -> [u64; 5] {
    let mut carry = 0;
    for (limb, modulus) in limbs.iter_mut().zip(MODULUS) {
        let sum = *limb as i64 + count * modulus as i64 + carry;
        (*limb, carry) = (sum as u64 & LOW_52_BITS, sum >> 52);
    }
    limbs
}

#[inline(always)]
fn split_integer(BigInt([a, b, c, d]): BigInt<4>) -> [u64; 5] {
    [a, a >> 52 | b << 12, b >> 40 | c << 24, c >> 28 | d << 36, d >> 16]
        .map(|limb| limb & LOW_52_BITS)
}

/// Returns the scalar of a sum of fewer than 2^23 results of [`Lanes::split_halfwords`].
pub fn join_halfwords(sums: &Words) -> Scalar {
    let mut limbs = [0; 5];
    for (index, &sum) in sums.0[..7].iter().enumerate() {
        let (limb, shift) = (32 * index / 52, 32 * index % 52);
        limbs[limb] += sum << shift & LOW_52_BITS;
        limbs[limb + 1] += sum >> (52 - shift);
    }
    // The last sum starts at bit 224, and its bit 36 has the weight of the Montgomery radix.
    limbs[4] += sums.0[7] << 16 & LOW_52_BITS;
    join_limbs(limbs) + Scalar::from(sums.0[7] >> 36)
}

/// The inverse of [`split_limbs`], for `limbs` below 2^56 whose last is below 2^53.
#[inline]
fn join_limbs(limbs: [u64; 5]) -> Scalar {
    // This multiple of the modulus makes the sum divisible by 16, positive and at most 48 moduli.
    let multiple =
        (limbs[0].wrapping_mul(MONTGOMERY_FACTOR) % 16) as i64 + 16 - 16 * (limbs[4] >> 48) as i64;
    let [a, b, c, d, e] = add_moduli(limbs, multiple);
    let mut integer =
        BigInt([a >> 4 | b << 48, b >> 16 | c << 36, c >> 28 | d << 24, d >> 40 | e << 12]);
    while integer >= Scalar::MODULUS {
        integer.sub_with_borrow(&Scalar::MODULUS);
    }
    Scalar::new_unchecked(integer)
}

impl From<Scalar> for IntegerMultiplier {
    fn from(factor: Scalar) -> Self {
        /// [`LIMB_RADIX`] times 16, the ratio of this Montgomery radix to the library's.
        const SCALE: Scalar = MontFp!("72057594037927936");
        let multiple = factor * SCALE;
        Self([split_integer(multiple.0), split_integer((multiple * LIMB_RADIX).0)])
    }
}

impl Multiplier {
    pub fn new(factor: Scalar) -> Self {
        // The library's Montgomery form of `multiple` is the integer that is needed.
        let mut multiple = Scalar::new_unchecked(factor.into_bigint());
        Self(from_fn(|_| {
            multiple *= LIMB_RADIX;
            split_integer(multiple.0)
        }))
    }

    /// Returns a value below 3 moduli that is congruent to `self * operand + addend`.
    #[inline(always)]
    pub fn multiply_add<V: Vector>(&self, operand: Lanes<V>, addend: Lanes<V>) -> Lanes<V> {
        let mut sum = ProductSum::zero();
        for (&limb, multiple) in operand.0.iter().zip(&self.0) {
            sum.add_multiple(limb, multiple);
        }
        sum.reduce_multiples(addend)
    }
}

impl Packed {
    pub fn splat(value: Scalar) -> Self {
        let limbs = split_limbs(value);
        Self(from_fn(|limb| Words::splat(limbs.0[limb])))
    }

    pub fn from_fn(get_value: impl Fn(usize) -> Scalar) -> Self {
        Lanes::gather(from_fn(|lane| split_limbs(get_value(lane)))).store()
    }

    pub fn get_lane(&self, lane: usize) -> Scalar {
        join_limbs(from_fn(|limb| self.0[limb].0[lane]))
    }

    pub fn sum_lanes(&self) -> Scalar {
        join_limbs(from_fn(|limb| self.0[limb].0.iter().sum()))
    }

    /// Returns the value of `lane` in every lane.
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        Self(from_fn(|limb| Words::splat(self.0[limb].0[lane])))
    }

    #[inline(always)]
    pub fn load<V: Vector>(&self) -> Lanes<V> {
        let [a, b, c, d, e] = &self.0;
        Lanes([V::load(a), V::load(b), V::load(c), V::load(d), V::load(e)])
    }
}

impl<V: Vector> Lanes<V> {
    #[inline(always)]
    pub fn zero() -> Self {
        Self([V::splat(0); 5])
    }

    /// Takes each lane from a result of [`split_limbs`].
    #[inline(always)]
    pub fn gather(limbs: [V; LANE_COUNT]) -> Self {
        let [a, b, c, d, e, ..] = V::transpose(limbs);
        Self([a, b, c, d, e])
    }

    #[inline(always)]
    pub fn store(self) -> Packed {
        let [a, b, c, d, e] = self.0;
        Packed([a.store(), b.store(), c.store(), d.store(), e.store()])
    }

    /// Returns the eight 32-bit digits of each lane, which can be added without carries.
    #[inline(always)]
    pub fn split_halfwords(self) -> [V; LANE_COUNT] {
        let mut digits = [V::splat(0); LANE_COUNT];
        for (index, digit) in digits.iter_mut().enumerate() {
            let (limb, shift) = (32 * index / 52, 32 * index as u32 % 52);
            *digit = self.0[limb].shift_right(shift);
            if shift > 20 {
                *digit = digit.add(self.0[limb + 1].shift_left(52 - shift));
            }
            *digit = digit.and(u32::MAX.into());
        }
        V::transpose(digits)
    }

    /// Returns a value below 3 moduli that is congruent to `self + other`.
    #[inline(always)]
    pub fn add_reduced(self, other: Self) -> Self {
        let Self(mut limbs) = self.add_limbs(other);
        // Subtracts one modulus fewer than the multiples of 2^252, so the result is not negative.
        let (quotient, mut carry) = (limbs[4].shift_right(44), V::splat(0));
        limbs[4] = limbs[4].and(MODULUS[4] - 1).add(V::splat(MODULUS[4]));
        for index in 0..3 {
            let (modulus, low) = (V::splat(MODULUS[index]), carry);
            let [low, high] = V::multiply_add([low, V::splat(0)], quotient, modulus);
            (limbs[index], carry) = (limbs[index].add(modulus).sub(low), high);
        }
        Self(limbs).propagate_carries()
    }

    /// Returns the value at `argument` of the line through `self` at 0 and `high` at 1.
    #[inline(always)]
    pub fn interpolate(self, high: Self, argument: &Multiplier) -> Self {
        argument.multiply_add(high - self, self)
    }

    #[inline(always)]
    fn add_limbs(mut self, other: Self) -> Self {
        for index in 0..5 {
            self.0[index] = self.0[index].add(other.0[index]);
        }
        self
    }

    #[inline(always)]
    fn propagate_carries(mut self) -> Self {
        for index in 0..4 {
            self.0[index + 1] = self.0[index + 1].add(self.0[index].shift_right(52));
            self.0[index] = self.0[index].and(LOW_52_BITS);
        }
        self
    }
}

impl<V: Vector> Add for Lanes<V> {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        self.add_limbs(other).propagate_carries()
    }
}

impl<V: Vector> Sub for Lanes<V> {
    type Output = Self;

    #[inline(always)]
    fn sub(mut self, other: Self) -> Self {
        for (index, modulus) in MODULUS.into_iter().enumerate() {
            self.0[index] = self.0[index].add(V::splat(modulus).shift_left(2)).sub(other.0[index]);
        }
        self.propagate_carries()
    }
}

impl<V: Vector> Mul for Lanes<V> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        ProductSum::zero().add_product(self, other).reduce()
    }
}

impl<V: Vector> ProductSum<V> {
    #[inline(always)]
    pub fn zero() -> Self {
        Self([V::splat(0); 10])
    }

    #[inline(always)]
    pub fn add_product(self, left: Lanes<V>, right: Lanes<V>) -> Self {
        Self(V::convolve::<false>(self.0, &left.0, &right.0))
    }

    /// Adds the low 52 bits of `factor` times one `multiple` of a [`Multiplier`].
    #[inline(always)]
    fn add_multiple(&mut self, factor: V, multiple: &[u64; 5]) {
        for (index, &limb) in multiple.iter().enumerate() {
            self.add_limb_product(index, factor, V::splat(limb));
        }
    }

    /// Returns the sum of the multiples, plus `addend`, below 3 moduli.
    #[inline(always)]
    fn reduce_multiples(mut self, addend: Lanes<V>) -> Lanes<V> {
        self.eliminate_limb(0);
        let [_, a, b, c, d, e, ..] = self.0;
        Lanes([a, b, c, d, e]).add_reduced(addend)
    }

    /// Adds the multiple of the modulus that clears the limb at `index`.
    #[inline(always)]
    fn eliminate_limb(&mut self, index: usize) {
        let [factor, _] =
            V::multiply_add([V::splat(0); 2], self.0[index], V::splat(MONTGOMERY_FACTOR));
        self.add_limb_product(index, factor, V::splat(MODULUS[0]));
        self.add_limb_product(index + 1, factor, V::splat(MODULUS[1]));
        self.add_limb_product(index + 2, factor, V::splat(MODULUS[2]));
        self.add_limb_product(index + 4, factor, V::splat(MODULUS[4]));
        self.0[index + 1] = self.0[index + 1].add(self.0[index].shift_right(52));
    }

    #[inline(always)]
    fn add_limb_product(&mut self, index: usize, left: V, right: V) {
        [self.0[index], self.0[index + 1]] =
            V::multiply_add([self.0[index], self.0[index + 1]], left, right);
    }

    #[inline(always)]
    pub fn reduce(mut self) -> Lanes<V> {
        for index in 0..5 {
            self.eliminate_limb(index);
        }
        let [.., a, b, c, d, e] = self.0;
        Lanes([a, b, c, d, e]).propagate_carries()
    }
}

/// Returns eq(`index_point`, index) times `lanes`, for each index.
pub fn build_packed_eq_table(index_point: &[Scalar], lanes: &Packed) -> Vec<Packed> {
    #[inline(always)]
    fn double_table<V: Vector>(table: &mut Vec<Packed>, coordinate: &Packed) {
        for index in 0..table.len() {
            let value = table[index].load::<V>();
            let high = value * coordinate.load();
            table[index] = (value - high).add_reduced(Lanes::zero()).store();
            table.push(high.store());
        }
    }
    let mut table = Vec::with_capacity(1 << index_point.len());
    table.push(*lanes);
    for coordinate in index_point.iter().copied().map(Packed::splat) {
        dispatch!(double_table(&mut table, &coordinate));
    }
    table
}

/// Returns the coordinates of `point` that select a [`Packed`], and the eq table of the others.
pub fn split_lanes(point: &[Scalar]) -> (&[Scalar], Packed) {
    let (index_point, lane_point) = point.split_at(point.len() - LANE_BITS);
    let weights = build_eq_table(ONE, lane_point);
    (index_point, Packed::from_fn(|lane| weights[lane]))
}

/// eq(point, position), as the product of two small tables.
pub struct SplitEqTable {
    pub low: Vec<Packed>,
    pub high: Vec<Packed>,
}

impl SplitEqTable {
    /// `low` covers `lanes` and the first `low_bit_count` coordinates of `index_point`.
    pub fn new(index_point: &[Scalar], lanes: &Packed, low_bit_count: usize) -> Self {
        let (low_point, high_point) = index_point.split_at(low_bit_count);
        let high = build_packed_eq_table(high_point, &Packed::splat(ONE));
        Self { low: build_packed_eq_table(low_point, lanes), high }
    }

    /// Splits a table's `point` into rows and chunks.
    pub fn for_chunks(point: &[Scalar]) -> Self {
        let (index_point, lanes) = split_lanes(point);
        Self::new(index_point, &lanes, CHUNK_PACKED_COUNT.ilog2() as usize)
    }

    pub fn evaluate_chunk(&self, chunk: usize, output: &mut [Packed]) {
        output.copy_from_slice(&self.low);
        multiply_values(output, repeat(&self.high[chunk]));
    }
}

/// Ignores the excess of the longer operand.
pub fn compute_packed_dot_product(left: &[Packed], right: &[Packed]) -> Scalar {
    #[inline(always)]
    fn sum_products<V: Vector>(left: &[Packed], right: &[Packed]) -> Packed {
        let mut sum = ProductSum::<V>::zero();
        for (left, right) in left.iter().zip(right) {
            sum = sum.add_product(left.load(), right.load());
        }
        sum.reduce().add_reduced(Lanes::zero()).store()
    }
    let blocks = left.chunks(MAX_PRODUCT_COUNT).zip(right.chunks(MAX_PRODUCT_COUNT));
    blocks.map(|(left, right)| dispatch!(sum_products(left, right)).sum_lanes()).sum()
}

/// Adds `factor` times each of `terms` to `sums`.
pub fn add_multiples(sums: &mut [Packed], factor: Scalar, terms: &[Packed]) {
    #[inline(always)]
    fn add_terms<V: Vector>(sums: &mut [Packed], factor: &Multiplier, terms: &[Packed]) {
        for (sum, term) in sums.iter_mut().zip(terms) {
            *sum = factor.multiply_add(term.load::<V>(), sum.load()).store();
        }
    }
    let factor = Multiplier::new(factor);
    dispatch!(add_terms(sums, &factor, terms));
}

/// Pads the last result with zeros.
pub fn pack_scalars(values: &[Scalar]) -> Vec<Packed> {
    let pack = |values: &[Scalar]| Packed::from_fn(|lane| *values.get(lane).unwrap_or(&ZERO));
    values.chunks(LANE_COUNT).map(pack).collect()
}

pub fn unpack_scalars(values: &[Packed]) -> impl Iterator<Item = Scalar> {
    (0..values.len() * LANE_COUNT)
        .map(|index| values[index / LANE_COUNT].get_lane(index % LANE_COUNT))
}

/// Multiplies each of `values` by the next of `factors`.
pub fn multiply_values<'a>(values: &mut [Packed], factors: impl IntoIterator<Item = &'a Packed>) {
    #[inline(always)]
    fn multiply_pairs<V: Vector>(
        values: &mut [Packed],
        factors: &mut dyn Iterator<Item = &Packed>,
    ) {
        for (value, factor) in values.iter_mut().zip(factors) {
            *value = (value.load::<V>() * factor.load()).store();
        }
    }
    let mut factors = factors.into_iter();
    dispatch!(multiply_pairs(values, &mut factors));
}

impl Table {
    /// Returns the prover's values of `slot` in `chunk`.
    pub fn get_slot(&self, chunk: usize, slot: usize) -> &[u64] {
        let pages = self.pages.as_ref().expect("the prover has the pages");
        pages[slot / PAGE_SLOT_COUNT][chunk].get_slot(slot % PAGE_SLOT_COUNT)
    }

    /// Writes the values of `function` in `chunk` to `output`.
    pub fn evaluate_chunk(&self, function: &RowFunction, chunk: usize, output: &mut [Packed]) {
        let row_term = function.row_terms.get(chunk).copied().unwrap_or_default();
        output.fill(Packed::splat(function.constant + row_term));
        if row_term != ZERO && self.row_counts[chunk] < CHUNK_ROW_COUNT {
            let is_padding: [u64; CHUNK_ROW_COUNT] =
                from_fn(|row| (row >= self.row_counts[chunk]).into());
            add_integer_multiples([(-row_term, is_padding.as_slice())], output);
        }
        self.add_slots(&function.slot_weights, chunk, output);
    }

    /// Adds the terms `slot_weights` in `chunk` to `output`.
    pub fn add_slots(&self, slot_weights: &[(usize, Scalar)], chunk: usize, output: &mut [Packed]) {
        let terms = slot_weights.iter().map(|&(slot, weight)| (weight, self.get_slot(chunk, slot)));
        add_integer_multiples(terms, output);
    }
}

/// Returns the sum of `pages` times `weights`, and that sum of their blinding factors.
pub fn combine_pages(pages: &[Page], weights: &[Scalar]) -> (Vec<Packed>, Scalar) {
    const TASK_PAGE_COUNT: usize = 32;
    let create_sums = || vec![Packed::default(); PAGE_SIZE / LANE_COUNT];
    let sums = (pages.par_chunks(TASK_PAGE_COUNT).zip(weights.par_chunks(TASK_PAGE_COUNT)))
        .fold(create_sums, |mut sums, (pages, weights)| {
            let terms = weights.iter().zip(pages).map(|(&weight, page)| (weight, &*page.values));
            add_integer_multiples(terms, &mut sums);
            sums
        })
        .reduce_with(|mut sums, terms| {
            add_multiples(&mut sums, ONE, &terms);
            sums
        });
    let blinding = pages.iter().zip(weights).map(|(page, weight)| page.blinding * weight).sum();
    (sums.expect("a table has a chunk"), blinding)
}

/// Adds each term's weight times its integers to `output`.
pub fn add_integer_multiples<'a>(
    terms: impl IntoIterator<Item = (impl Into<IntegerMultiplier>, &'a [u64])>,
    output: &mut [Packed],
) {
    #[inline(always)]
    fn add_terms<V: Vector>(
        terms: &[(IntegerMultiplier, &[[u64; LANE_COUNT]])],
        output: &mut [Packed],
    ) {
        for (index, output) in output.iter_mut().enumerate() {
            let mut sum = ProductSum::<V>::zero();
            for (weight, integers) in terms {
                V::prefetch(integers, index + 3);
                let integers = V::load(&Words(integers[index]));
                sum.add_multiple(integers, &weight.0[0]);
                let high_bits = integers.shift_right_unsigned(52);
                if !high_bits.is_zero() {
                    sum.add_multiple(high_bits, &weight.0[1]);
                }
            }
            *output = sum.reduce_multiples(output.load()).store();
        }
    }
    let terms: Vec<_> = terms
        .into_iter()
        .map(|(weight, integers)| (weight.into(), integers.as_chunks().0))
        .collect();
    // The processor prefetches only so many streams.
    for terms in terms.chunks(16) {
        dispatch!(add_terms(terms, output));
    }
}
