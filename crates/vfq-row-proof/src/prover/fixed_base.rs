//! Sums of multiples of fixed points, by the bucket method.
//!
//! A table has each point times every power of the radix, so the digits of all windows share one
//! set of buckets. Sorted by magnitude, they are divided evenly among tasks and lanes.

use std::array::from_fn;

use rayon::prelude::*;

use super::curve::{AffinePoint, Points};
use super::vector::{LANE_COUNT, Vector, Words, dispatch};

/// The most digits in one task.
const MAX_TASK_DIGIT_COUNT: usize = 6_144;
/// The number of additions by which a prefetch precedes the use of its point.
const PREFETCH_DISTANCE: usize = 2;

/// Points times each power of 2^`WINDOW_BITS`.
pub struct BaseTable<const WINDOW_BITS: usize> {
    /// By window and then by point.
    multiples: Vec<AffinePoint>,
    point_count: usize,
}

/// A nonzero digit of a factor.
#[derive(Clone, Copy, Default)]
pub struct Digit {
    /// An index into [`BaseTable::multiples`].
    index: u16,
    value: i16,
}

impl<const WINDOW_BITS: usize> BaseTable<WINDOW_BITS> {
    const MAX_MAGNITUDE: usize = 1 << (WINDOW_BITS - 1);

    /// Creates the table for factors of at most `factor_bits` bits, and for 2^`factor_bits`.
    pub fn new(mut batches: Vec<Points<Words>>, factor_bits: usize) -> Self {
        let point_count = batches.len() * LANE_COUNT;
        for index in 0..batches.len() * (factor_bits / WINDOW_BITS) {
            batches.push(batches[index].shift_and_add(WINDOW_BITS, &Points::identity()));
        }
        assert!(batches.len() * LANE_COUNT <= 1 << u16::BITS, "a digit's index has 16 bits");
        Self { multiples: Points::convert_to_affine(&batches), point_count }
    }

    /// Appends the digits of the factor of the point at `index`. `magnitude` is little-endian.
    #[inline]
    pub fn append_digits<const WORD_COUNT: usize>(
        &self,
        digits: &mut Vec<Digit>,
        mut index: usize,
        mut magnitude: [u64; WORD_COUNT],
        is_negative: bool,
    ) {
        let (mut carry, sign) = (0, if is_negative { -1 } else { 1 });
        while magnitude.iter().fold(carry as u64, |bits, word| bits | word) != 0 {
            let unsigned = (magnitude[0] % (1 << WINDOW_BITS)) as i16 + carry;
            carry = i16::from(unsigned > Self::MAX_MAGNITUDE as i16);
            let value = sign * (unsigned - (carry << WINDOW_BITS));
            if value != 0 {
                digits.push(Digit { index: index as u16, value });
            }
            for word in 0..WORD_COUNT {
                let next = magnitude.get(word + 1).unwrap_or(&0);
                magnitude[word] = magnitude[word] >> WINDOW_BITS | next << (64 - WINDOW_BITS);
            }
            index += self.point_count;
        }
    }

    /// Returns, in lane 0, the sum of `digits` times their points.
    pub fn sum_digits(&self, digits: &[Digit]) -> Points<Words> {
        let task_count = digits.len() / MAX_TASK_DIGIT_COUNT + 1;
        let sorted = Self::sort_digits(digits);
        let sums = sorted.par_chunks(digits.len() / task_count + 1).map(|digits| {
            let mut runs = digits.chunks(digits.len().div_ceil(LANE_COUNT));
            let runs = from_fn(|_| runs.next().unwrap_or_default());
            let [sums, excess] = dispatch!(sum_runs(runs, &self.multiples));
            let magnitudes = runs.map(|run| run.last().map_or(0, Digit::magnitude));
            sums.multiply_lanes(magnitudes).shift_and_add(0, &excess)
        });
        let sums = sums.collect::<Vec<_>>().into_iter();
        sums.reduce(|sum, term| sum.shift_and_add(0, &term))
            .map_or_else(Points::identity, Points::sum_lanes)
    }

    /// Sorts `digits` by descending magnitude.
    fn sort_digits(digits: &[Digit]) -> Vec<Digit> {
        let mut offsets = vec![0_u32; Self::MAX_MAGNITUDE + 1];
        digits.iter().for_each(|digit| offsets[digit.magnitude() - 1] += 1);
        (0..Self::MAX_MAGNITUDE)
            .rev()
            .for_each(|magnitude| offsets[magnitude] += offsets[magnitude + 1]);
        let mut sorted = vec![Digit::default(); digits.len()];
        for &digit in digits {
            sorted[offsets[digit.magnitude()] as usize] = digit;
            offsets[digit.magnitude()] += 1;
        }
        sorted
    }
}

impl Digit {
    #[inline(always)]
    fn magnitude(&self) -> usize {
        self.value.unsigned_abs().into()
    }
}

/// Returns the sum of the signed points of each of `runs`. The lanes of the second result add up to
/// each point times the excess of its magnitude over the last in its run.
///
/// That is the total of a run's partial sums, with one for each unit by which the magnitude drops.
#[inline(always)]
fn sum_runs<V: Vector>(
    runs: [&[Digit]; LANE_COUNT],
    multiples: &[AffinePoint],
) -> [Points<Words>; 2] {
    let (mut sums, mut excess) = (Points::<V>::identity(), Points::<Words>::identity());
    let (mut partial_sums, mut partial_count) = (Points::<Words>::identity(), 0);
    for step in 0..runs[0].len() {
        let (mut points, mut signs) = ([&AffinePoint::IDENTITY; LANE_COUNT], Words::default());
        let (mut drops, mut dropping_lanes) = ([0; LANE_COUNT], 0_u8);
        for (lane, run) in runs.iter().enumerate() {
            if let Some(digit) = run.get(step + PREFETCH_DISTANCE) {
                multiples[usize::from(digit.index)].prefetch::<V>();
            }
            if let Some(digit) = run.get(step) {
                points[lane] = &multiples[usize::from(digit.index)];
                signs.0[lane] = (digit.value >> 15) as u64;
                drops[lane] = digit.magnitude() - run.get(step + 1).unwrap_or(digit).magnitude();
                dropping_lanes |= u8::from(drops[lane] > 0) << lane;
            }
        }
        sums = sums.add_affine(points, V::load(&signs));
        let stored = sums.convert();
        while dropping_lanes != 0 {
            let lane = dropping_lanes.trailing_zeros() as usize;
            dropping_lanes &= dropping_lanes - 1;
            for _ in 0..drops[lane] {
                partial_sums.copy_lane(partial_count, &stored, lane);
                partial_count = (partial_count + 1) % LANE_COUNT;
                if partial_count == 0 {
                    excess = excess.shift_and_add(0, &partial_sums);
                }
            }
        }
    }
    (partial_count..LANE_COUNT)
        .for_each(|lane| partial_sums.copy_lane(lane, &Points::identity(), 0));
    [sums.convert(), excess.shift_and_add(0, &partial_sums)]
}
