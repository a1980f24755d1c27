//! The values of a circuit's formulas at every position, and the sumcheck of their products.

use std::array::from_fn;
use std::ops::Range;
use std::sync::LazyLock;

use ark_ff::Field;
use rayon::prelude::*;

use super::fractions::{MAX_SHARD_COUNT, create_round_weights};
use super::lookup::IndexedColumn;
use super::packed::{
    CHUNK_PACKED_COUNT, Lanes, Multiplier, Packed, ProductSum, SplitEqTable, multiply_values,
    split_lanes, split_limbs,
};
use super::vector::{LANE_COUNT, Vector, Words, dispatch};
use crate::argument::circuit::{Formula, Leaf, MAX_FACTOR_COUNT, Products, Step, find_degree};
use crate::argument::lookup::Lookup;
use crate::argument::sumcheck::SumcheckProver;
use crate::argument::table::{LANE_BITS, RowFunction, Table};
use crate::field::{HALF, ONE, Scalar, ZERO};

/// The fewest values that repay a task for another thread.
const MIN_TASK_VALUE_COUNT: usize = 2048;

/// The values of a formula in some chunks. It is zero beyond the table's last.
type Values = Vec<Packed>;

/// The factors of each product, in an aligned range of chunks.
type Shard = Vec<Vec<Values>>;

/// A [`Formula`] whose steps are tabulated.
enum Evaluator<'a> {
    One,
    Leaf {
        /// For some columns: the value in each used interval, and the interval of each position.
        tables: Vec<(Vec<Words>, &'a [[u32; LANE_COUNT]])>,
        slot_weights: &'a [(usize, Scalar)],
    },
    Product {
        factors: Vec<Self>,
        is_complemented: bool,
    },
}

pub struct CircuitWitness<'a> {
    /// The positions' intervals in each of `lookups`.
    pub columns: Vec<IndexedColumn>,
    table: &'a Table,
    lookups: &'a [Lookup<'a>],
    row_mask: RowFunction,
}

/// The sumcheck of a weighted sum of products.
pub struct ProductProver {
    shards: Vec<Shard>,
    product_weights: Vec<Scalar>,
    point: Vec<Scalar>,
    lane_weights: Packed,
    degree: usize,
    /// The next round applies this while the values are in the cache.
    pending_fold: Option<Multiplier>,
    /// The values of the first round's polynomial, if they were needed for the claim.
    first_round: Option<Vec<Scalar>>,
}

impl<'a> CircuitWitness<'a> {
    pub fn new(table: &'a Table, lookups: &'a [Lookup]) -> Self {
        let columns = lookups.par_iter().map(|lookup| IndexedColumn::new(table, lookup)).collect();
        Self { columns, table, lookups, row_mask: table.create_row_mask() }
    }

    pub fn start_sumcheck(&self, products: &Products, point: &[Scalar]) -> ProductProver {
        let evaluators: Vec<_> =
            products.par_iter().map(|(_, factors)| self.create_evaluators(factors)).collect();
        let chunk_count = self.table.chunk_count();
        let shard_size = chunk_count.next_power_of_two().div_ceil(MAX_SHARD_COUNT);
        let evaluate_shard = |start: usize| {
            let chunks = start..chunk_count.min(start + shard_size);
            let evaluate = |factor| self.evaluate_formula(factor, &chunks);
            evaluators.iter().map(|factors| factors.iter().map(evaluate).collect()).collect()
        };
        ProductProver {
            shards: (0..chunk_count)
                .into_par_iter()
                .step_by(shard_size)
                .map(evaluate_shard)
                .collect(),
            product_weights: products.iter().map(|&(weight, _)| weight).collect(),
            point: point.to_vec(),
            lane_weights: split_lanes(point).1,
            degree: find_degree(products),
            pending_fold: None,
            first_round: None,
        }
    }

    fn create_evaluators<'b>(&'b self, formulas: &'b [Formula]) -> Vec<Evaluator<'b>> {
        let create_evaluator = |formula: &'b Formula| match formula {
            Formula::One => Evaluator::One,
            Formula::Leaf(Leaf { steps, slot_weights }) => {
                let runs = steps.chunk_by(|left, right| left.column == right.column);
                Evaluator::Leaf {
                    tables: runs.map(|steps| self.tabulate_steps(steps)).collect(),
                    slot_weights,
                }
            }
            &Formula::Product { ref factors, is_complemented } => {
                Evaluator::Product { factors: self.create_evaluators(factors), is_complemented }
            }
        };
        formulas.iter().map(create_evaluator).collect()
    }

    /// `steps` must be on one column.
    fn tabulate_steps(&self, steps: &[Step]) -> (Vec<Words>, &[[u32; LANE_COUNT]]) {
        let (lookup, column) = (&self.lookups[steps[0].column], &self.columns[steps[0].column]);
        let mut entries = vec![Words::default(); column.used_intervals.len()];
        for step in steps {
            let intervals = lookup.find_intervals(&step.pieces);
            let [start, end] = [intervals.start, intervals.end].map(|bound| {
                column.used_intervals.partition_point(|&used| (used as usize) < bound)
            });
            entries[start..end].fill(split_limbs(step.value));
        }
        (entries, column.position_intervals.as_chunks().0)
    }

    fn evaluate_formula(&self, formula: &Evaluator, chunks: &Range<usize>) -> Values {
        #[inline(always)]
        fn subtract_from<V: Vector>(values: &mut [Packed], minuends: &[Packed]) {
            for (value, minuend) in values.iter_mut().zip(minuends) {
                *value = (minuend.load::<V>() - value.load()).add_reduced(Lanes::zero()).store();
            }
        }
        #[inline(always)]
        fn add_entries<V: Vector>(
            entries: &[Words],
            indexes: &[[u32; LANE_COUNT]],
            output: &mut [Packed],
        ) {
            for (output, indexes) in output.iter_mut().zip(indexes) {
                let mut limbs = [V::splat(0); LANE_COUNT];
                for (limbs, &index) in limbs.iter_mut().zip(indexes) {
                    *limbs = V::load(&entries[index as usize]);
                }
                *output = Lanes::gather(limbs).add_reduced(output.load()).store();
            }
        }
        match formula {
            Evaluator::One => build_values(chunks, |chunk, output| {
                self.table.evaluate_chunk(&self.row_mask, chunk, output)
            }),
            Evaluator::Leaf { tables, slot_weights } => build_values(chunks, |chunk, output| {
                for (entries, indexes) in tables {
                    dispatch!(add_entries(entries, &indexes[chunk * CHUNK_PACKED_COUNT..], output));
                }
                self.table.add_slots(slot_weights, chunk, output);
            }),
            Evaluator::Product { factors, is_complemented } => {
                let mut values = self.evaluate_formula(&factors[0], chunks);
                for factor in
                    factors[1..].iter().map(|factor| self.evaluate_formula(factor, chunks))
                {
                    multiply_values(&mut values, &factor);
                }
                if *is_complemented {
                    let mask = self.evaluate_formula(&Evaluator::One, chunks);
                    dispatch!(subtract_from(&mut values, &mask));
                }
                values
            }
        }
    }
}

/// Calls `evaluate_chunk` with each of `chunks` and its values, which start as zero.
fn build_values(chunks: &Range<usize>, evaluate_chunk: impl Fn(usize, &mut [Packed])) -> Values {
    let mut values = Vec::with_capacity(chunks.len() * CHUNK_PACKED_COUNT);
    for chunk in chunks.clone() {
        let start = values.len();
        values.resize(start + CHUNK_PACKED_COUNT, Packed::default());
        evaluate_chunk(chunk, &mut values[start..]);
    }
    values
}

impl ProductProver {
    /// Returns the value of each factor, once all variables are bound.
    pub fn list_evaluations(&self) -> impl Iterator<Item = Scalar> {
        self.shards[0].iter().flatten().map(|values| values[0].get_lane(0))
    }

    /// Returns the sum, before any variable is bound.
    pub fn compute_claim(&mut self) -> Scalar {
        let values = self.evaluate_round(0, false);
        let claim = values[0] + self.point[0] * (values[1] - values[0]);
        self.first_round = Some(values);
        claim
    }

    /// Returns the round polynomial at 0 to `degree`. With `skips_one`, its value at 1 is zero.
    fn evaluate_round(&mut self, round: usize, skips_one: bool) -> Vec<Scalar> {
        if round + LANE_BITS == self.point.len() {
            for values in self.shards[0].iter_mut().flatten() {
                *values = (0..LANE_COUNT).map(|lane| values[0].broadcast_lane(lane)).collect();
            }
        }
        let weights = create_round_weights(&self.point, round, &self.lane_weights);
        let is_uniform = self.point.iter().all(|&coordinate| coordinate == HALF);
        let challenge = self.pending_fold.take();
        let pair_count = self.shards[0][0][0].len() / if challenge.is_some() { 4 } else { 2 };
        let min_length =
            MIN_TASK_VALUE_COUNT.div_ceil(self.shards[0].iter().flatten().map(Vec::len).sum());
        let evaluate_shard = |(index, shard): (usize, &mut Shard)| {
            let mut evaluations = [ZERO; MAX_FACTOR_COUNT + 1];
            for (weight, factors) in self.product_weights.iter().zip(shard) {
                for values in &mut *factors {
                    if let Some(challenge) = &challenge {
                        fold_values(values, challenge);
                    }
                    values.resize(values.len().next_multiple_of(2), Packed::default());
                }
                let sums = dispatch!(sum_products(
                    factors,
                    index * pair_count,
                    self.degree,
                    &weights,
                    is_uniform,
                    skips_one
                ));
                for (value, sum) in evaluations.iter_mut().zip(&sums[..=self.degree]) {
                    *value += sum.sum_lanes() * weight;
                }
            }
            evaluations
        };
        let shards = self.shards.par_iter_mut().enumerate().with_min_len(min_length);
        let evaluations = (shards.map(evaluate_shard))
            .reduce(Default::default, |left, right| from_fn(|index| left[index] + right[index]));
        evaluations[..=self.degree].to_vec()
    }
}

impl SumcheckProver for ProductProver {
    fn compute_coefficients(&mut self, round: usize, claim: Scalar) -> Vec<Scalar> {
        let evaluations = self.first_round.take().unwrap_or_else(|| {
            let mut values = self.evaluate_round(round, true);
            values[1] =
                values[0] + (claim - values[0]) * self.point[round].inverse().unwrap_or_default();
            values
        });
        interpolate_polynomial(evaluations).split_off(1)
    }

    fn bind_variable(&mut self, challenge: Scalar) {
        self.pending_fold = Some(Multiplier::new(challenge));
        if let Some(challenge) = self.pending_fold.take_if(|_| self.shards[0][0][0].len() == 2) {
            self.shards
                .iter_mut()
                .flatten()
                .flatten()
                .for_each(|values| fold_values(values, &challenge));
            for shard in self.shards.split_off(1) {
                let pairs = self.shards[0].iter_mut().flatten().zip(shard.into_iter().flatten());
                pairs.for_each(|(joined, values)| joined.extend(values));
            }
        }
    }
}

fn fold_values(values: &mut Values, challenge: &Multiplier) {
    #[inline(always)]
    fn fold_pairs<V: Vector>(values: &mut Values, challenge: &Multiplier) {
        for index in 0..values.len() / 2 {
            V::prefetch(values.as_chunks::<2>().0, index + 8);
            let (low, high) = (values[2 * index].load::<V>(), values[2 * index + 1].load());
            values[index] = low.interpolate(high, challenge).store();
        }
        values.truncate(values.len() / 2);
    }
    dispatch!(fold_pairs(values, challenge));
}

/// Returns the round polynomial of one product at 0 to `degree`, over the pairs from `first_pair`.
#[inline(always)]
fn sum_products<V: Vector>(
    factors: &[Values],
    first_pair: usize,
    degree: usize,
    weights: &SplitEqTable,
    is_uniform: bool,
    skips_one: bool,
) -> [Packed; MAX_FACTOR_COUNT + 1] {
    let mut totals = [Packed::default(); MAX_FACTOR_COUNT + 1];
    let (pair_count, block_size) = (factors[0].len() / 2, weights.low.len());
    // A uniform weight is applied once for each block, which saves a product for each pair.
    let is_weight_deferred = is_uniform && factors.len() > 1;
    for (start, block_weight) in
        (0..pair_count).step_by(block_size).zip(&weights.high[first_pair / block_size..])
    {
        let mut sums = [ProductSum::<V>::zero(); MAX_FACTOR_COUNT + 1];
        let mut products = [Lanes::zero(); MAX_FACTOR_COUNT + 1];
        for (pair, weight) in (start..pair_count).zip(&weights.low[first_pair % block_size..]) {
            if !is_weight_deferred {
                products[..=degree].fill(weight.load());
            }
            for (index, values) in factors.iter().enumerate() {
                let (mut value, high) = (values[2 * pair].load(), values[2 * pair + 1].load());
                let step = high - value;
                for (argument, (sum, product)) in
                    sums[..=degree].iter_mut().zip(&mut products).enumerate()
                {
                    if argument > 0 {
                        value = if argument == 1 { high } else { value + step };
                    }
                    if argument == 1 && skips_one {
                        continue;
                    }
                    if index + 1 == factors.len() {
                        *sum = sum.add_product(*product, value);
                    } else {
                        *product =
                            if index == 0 && is_weight_deferred { value } else { *product * value };
                    }
                }
            }
        }
        let mut weight = block_weight.load();
        if is_weight_deferred {
            weight = weight * weights.low[0].load();
        }
        for (total, sum) in totals.iter_mut().zip(&sums[..=degree]) {
            let sum = sum.reduce().add_reduced(Lanes::zero());
            *total = (sum * weight).add_reduced(total.load()).store();
        }
    }
    totals
}

/// Converts a polynomial's values at 0, 1, 2 and so on to its coefficients.
fn interpolate_polynomial(mut values: Vec<Scalar>) -> Vec<Scalar> {
    static INVERSES: LazyLock<Vec<Scalar>> = LazyLock::new(|| {
        (1..=MAX_FACTOR_COUNT as u64).map(|order| ONE / Scalar::from(order)).collect()
    });
    let degree = values.len() - 1;
    for order in 1..=degree {
        for index in (order..=degree).rev() {
            values[index] = (values[index] - values[index - 1]) * INVERSES[order - 1];
        }
    }
    for node in (1..degree).rev() {
        for index in node..degree {
            values[index] = values[index] - values[index + 1] * Scalar::from(node as u64);
        }
    }
    values
}
