//! Pedersen commitments, by the bucket method with one vector of integers in each lane.

use std::array::from_fn;
use std::sync::LazyLock;

use ark_ff::{BigInt, BigInteger, PrimeField};
use curve25519_dalek::RistrettoPoint;
use rayon::prelude::*;

use super::curve::{AffinePoint, Points};
use super::vector::{InstructionSet, LANE_COUNT, Vector, Words, dispatch};
use crate::field::{Scalar, ZERO, encode_scalar};
use crate::generators::{
    BLINDING_INDEX, CHUNK_ROW_COUNT, EncodedPoint, GENERATORS, PAGE_SIZE, sum_multiples,
};

/// The width of a signed digit.
const WINDOW_BITS: usize = 8;
/// The greatest magnitude of a digit.
const BUCKET_COUNT: usize = 1 << (WINDOW_BITS - 1);
/// The digits of a `u64`, with the last carry.
const WINDOW_COUNT: usize = 64 / WINDOW_BITS + 1;
/// The bucket method has a fixed cost that fewer scalars do not repay.
const MIN_BUCKET_TERM_COUNT: usize = 20;

/// The values of a page whose bases are the prefix sums of one run of generators.
const RUN_LENGTH: usize = PAGE_SIZE / LANE_COUNT;

/// Points, each followed by its negation.
type Bases = Vec<[AffinePoint; 2]>;

static SCALAR_BASES: LazyLock<Bases> = LazyLock::new(|| convert_points(GENERATORS.iter().copied()));

/// The prefix sums of each run of generators, then the blinding generator times 256^index for each
/// byte of a scalar. Their factors are differences, which have few digits in sorted rows.
static PAGE_BASES: LazyLock<Bases> = LazyLock::new(|| {
    #[inline(always)]
    fn add_bases<V: Vector>(
        sums: &Points<Words>,
        bases: [&AffinePoint; LANE_COUNT],
    ) -> Points<Words> {
        sums.convert::<V>().add_affine(bases).convert()
    }
    let mut sums = vec![Points::identity()];
    for index in 0..RUN_LENGTH {
        let bases = from_fn(|run| &SCALAR_BASES[run * RUN_LENGTH + index][0]);
        sums.push(dispatch!(add_bases(&sums[index], bases)));
    }
    let sums = Points::convert_to_affine(&sums[1..]);
    let shift = |&point: &_| Some((0..8).fold(point, |point, _| point + point));
    let multiples = std::iter::successors(Some(GENERATORS[BLINDING_INDEX]), shift).take(32);
    let sums =
        (0..PAGE_SIZE).map(|index| sums[index % RUN_LENGTH * LANE_COUNT + index / RUN_LENGTH]);
    sums.chain(convert_points(multiples)).collect()
});

/// A committed vector of [`PAGE_SIZE`] integers.
#[derive(Debug, Clone)]
pub struct Page {
    pub values: Vec<u64>,
    pub blinding: Scalar,
    pub commitment: EncodedPoint,
}

/// A nonzero digit: its window, then its magnitude in descending order, then the index of its
/// signed base.
#[derive(Clone, Copy, Default)]
struct Digit(u32);

impl Default for Page {
    /// The page of zeros, whose commitment is the identity.
    fn default() -> Self {
        Self { values: vec![0; PAGE_SIZE], blinding: ZERO, commitment: [0; 32] }
    }
}

impl Page {
    pub fn get_slot(&self, slot: usize) -> &[u64] {
        &self.values[slot * CHUNK_ROW_COUNT..][..CHUNK_ROW_COUNT]
    }

    pub fn get_slot_mut(&mut self, slot: usize) -> &mut [u64] {
        &mut self.values[slot * CHUNK_ROW_COUNT..][..CHUNK_ROW_COUNT]
    }
}

impl Digit {
    fn bucket(self) -> usize {
        self.0 as usize >> 16
    }

    fn magnitude(self) -> usize {
        BUCKET_COUNT - self.bucket() % BUCKET_COUNT
    }
}

/// Sets the commitment of each of `pages` from its values and its blinding factor.
pub fn commit_pages(pages: &mut [Page]) {
    pages.par_chunks_mut(LANE_COUNT).for_each(|pages| {
        // A single page is spread over all lanes.
        let lanes_per_page = if pages.len() == 1 { LANE_COUNT } else { 1 };
        let sums = sum_digits(&PAGE_BASES, |lane, digits| {
            let Some(page) = pages.get(lane / lanes_per_page) else { return };
            let runs = page.values.chunks(RUN_LENGTH).enumerate();
            for (run, values) in runs.skip(lane % lanes_per_page).step_by(lanes_per_page) {
                let mut next = 0;
                for (index, &value) in values.iter().enumerate().rev() {
                    append_digits(digits, run * RUN_LENGTH + index, value, next);
                    next = value;
                }
            }
            let bytes = (PAGE_SIZE..).zip(encode_scalar(page.blinding));
            for (index, byte) in bytes.skip(lane % lanes_per_page).step_by(lanes_per_page) {
                append_digits(digits, index, byte.into(), 0);
            }
        });
        let encodings = if pages.len() == 1 { sum_lanes(sums, 0) } else { sums }.encode();
        pages.iter_mut().zip(encodings).for_each(|(page, encoding)| page.commitment = encoding);
    });
}

/// Returns the sum of each scalar times the generator at its index.
pub fn commit_scalars(terms: impl IntoIterator<Item = (usize, Scalar)>) -> EncodedPoint {
    let mut terms = Vec::from_iter(terms);
    terms.retain(|&(_, scalar)| scalar != ZERO);
    expose_to_tests!(CommittedTerms(&mut terms));
    if terms.len() < MIN_BUCKET_TERM_COUNT
        || InstructionSet::get_selected() == InstructionSet::Portable
    {
        let terms = terms.into_iter().map(|(index, scalar)| (scalar, &GENERATORS[index]));
        return sum_multiples(terms).compress().0;
    }
    // Each lane takes 32 bits of every scalar, as a signed number that has four digits.
    const OFFSET: u64 = 0x8080_8080;
    let add_offsets = |scalar: Scalar| {
        let mut integer = scalar.into_bigint();
        integer.add_with_carry(&BigInt([OFFSET << 32 | OFFSET; 4]));
        integer.0
    };
    let terms: Vec<_> =
        terms.into_iter().map(|(index, scalar)| (index, add_offsets(scalar))).collect();
    let sums = sum_digits(&SCALAR_BASES, |lane, digits| {
        for (index, words) in &terms {
            append_digits(digits, *index, (words[lane / 2] >> (lane % 2 * 32)) % (1 << 32), OFFSET);
        }
    });
    sum_lanes(sums, 32).encode()[0]
}

/// Returns, in lane 0, the sum of each lane times 2^(`lane_bits` * lane).
fn sum_lanes(mut points: Points<Words>, lane_bits: usize) -> Points<Words> {
    for distance in [1, 2, 4] {
        let mut high = points;
        (0..LANE_COUNT - distance).for_each(|lane| high.copy_lane(lane, &points, lane + distance));
        points = high.shift_and_add(lane_bits * distance, &points);
    }
    points
}

fn convert_points(points: impl Iterator<Item = RistrettoPoint>) -> Bases {
    let encodings: Vec<_> = points.map(|point| point.compress().0).collect();
    let decode =
        |encodings: &[_]| Points::decode(from_fn(|lane| encodings[lane % encodings.len()]));
    Points::convert_to_affine(&encodings.chunks(LANE_COUNT).map(decode).collect::<Vec<_>>())
}

/// Appends the digits of `minuend - subtrahend`, the factor of the base at `index`.
#[inline]
fn append_digits(digits: &mut Vec<Digit>, index: usize, minuend: u64, subtrahend: u64) {
    let (mut value, mut last_bucket) = (minuend.abs_diff(subtrahend), BUCKET_COUNT);
    while value != 0 {
        let digit = value as i8;
        if digit != 0 {
            let bucket = last_bucket - usize::from(digit.unsigned_abs());
            let is_negative = (digit < 0) != (minuend < subtrahend);
            digits.push(Digit((bucket << 16 | index << 1) as u32 | u32::from(is_negative)));
        }
        value = (value >> WINDOW_BITS) + u64::from(digit < 0);
        last_bucket += BUCKET_COUNT;
    }
}

/// Sorts `digits` by bucket.
fn sort_digits(digits: &[Digit]) -> Vec<Digit> {
    let mut offsets = [0_u16; WINDOW_COUNT * BUCKET_COUNT + 1];
    digits.iter().for_each(|digit| offsets[digit.bucket() + 1] += 1);
    (1..offsets.len()).for_each(|bucket| offsets[bucket] += offsets[bucket - 1]);
    let mut sorted = vec![Digit::default(); digits.len()];
    for &digit in digits {
        sorted[usize::from(offsets[digit.bucket()])] = digit;
        offsets[digit.bucket()] += 1;
    }
    sorted
}

/// Returns, in each lane, the sum of the digits that `list_digits` appends for it times `bases`.
fn sum_digits(bases: &Bases, list_digits: impl Fn(usize, &mut Vec<Digit>)) -> Points<Words> {
    let mut unsorted = Vec::new();
    let digits: [_; LANE_COUNT] = from_fn(|lane| {
        unsorted.clear();
        list_digits(lane, &mut unsorted);
        sort_digits(&unsorted)
    });
    sum_windows(bases, &digits)
}

fn sum_windows(bases: &Bases, digits: &[Vec<Digit>; LANE_COUNT]) -> Points<Words> {
    let mut remaining = digits.each_ref().map(Vec::as_slice);
    let mut windows = Vec::new();
    while remaining.iter().any(|digits| !digits.is_empty()) {
        let end_bucket = (windows.len() + 1) * BUCKET_COUNT;
        windows.push(remaining.each_mut().map(|digits| {
            let end = digits.partition_point(|digit| digit.bucket() < end_bucket);
            digits.split_off(..end).expect("a partition point is in range")
        }));
    }
    let sums: Vec<_> = windows
        .into_par_iter()
        .map(|digits| dispatch!(sum_window(digits, bases.as_flattened())))
        .collect();
    let total = sums.into_iter().rev().reduce(|total, sum| total.shift_and_add(WINDOW_BITS, &sum));
    total.unwrap_or_else(Points::identity)
}

/// Adds up each lane's bases by descending magnitude. Then the result is the sum, over each
/// magnitude, of the partial sum of the bases with at least that magnitude.
#[inline(always)]
fn sum_window<V: Vector>(digits: [&[Digit]; LANE_COUNT], bases: &[AffinePoint]) -> Points<Words> {
    let get_magnitude =
        |lane: usize, step: usize| digits[lane].get(step).map_or(0, |digit| digit.magnitude());
    let mut magnitudes: [_; LANE_COUNT] = from_fn(|lane| get_magnitude(lane, 0));
    let mut partial_sums =
        vec![Points::<Words>::identity(); magnitudes.into_iter().max().unwrap_or(0)];
    let mut sum = Points::<V>::identity();
    for step in 0..digits.iter().map(|digits| digits.len()).max().unwrap_or(0) {
        // A lane without further digits adds an arbitrary base, and is never read again.
        let mut points = [&bases[0]; LANE_COUNT];
        for (point, digits) in points.iter_mut().zip(digits) {
            *point = &bases[digits.get(step).map_or(0, |digit| usize::from(digit.0 as u16))];
        }
        sum = sum.add_affine(points);
        let stored = sum.convert();
        for (lane, magnitude) in magnitudes.iter_mut().enumerate() {
            let next_magnitude = get_magnitude(lane, step + 1);
            for partial_sum in &mut partial_sums[next_magnitude..*magnitude] {
                partial_sum.copy_lane(lane, &stored, lane);
            }
            *magnitude = next_magnitude;
        }
    }
    let mut total = Points::<V>::identity();
    for partial_sum in &partial_sums {
        total = total.add_points(partial_sum.convert());
    }
    total.convert()
}
