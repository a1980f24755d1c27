//! The values of a circuit's formulas at every position, and the sumcheck of their products.

use std::sync::LazyLock;

use ark_ff::Field;

use super::fractions::create_round_weights;
use super::lookup::IndexedColumn;
use super::packed::{
    CHUNK_PACKED_COUNT, Lanes, Multiplier, Packed, ProductSum, SplitEqTable, split_lanes,
    split_limbs,
};
use super::vector::{LANE_COUNT, Vector, Words, dispatch};
use crate::argument::circuit::{Formula, Leaf, MAX_FACTOR_COUNT, Products, find_degree};
use crate::argument::lookup::Lookup;
use crate::argument::sumcheck::SumcheckProver;
use crate::argument::table::{LANE_BITS, Table};
use crate::field::{HALF, ONE, Scalar, ZERO};

/// The values of a formula in a table's chunks. It is zero at every later position.
type Values = Vec<Packed>;

pub struct CircuitWitness<'a> {
    /// The positions' intervals in each of `lookups`.
    pub columns: Vec<IndexedColumn>,
    table: &'a Table,
    lookups: &'a [Lookup<'a>],
}

/// The sumcheck of a weighted sum of products.
pub struct ProductProver {
    products: Vec<(Scalar, Vec<Values>)>,
    point: Vec<Scalar>,
    lane_weights: Packed,
    degree: usize,
    /// The values of the first round's polynomial, if they were needed for the claim.
    first_round: Option<Vec<Scalar>>,
}

impl<'a> CircuitWitness<'a> {
    pub fn new(table: &'a Table, lookups: &'a [Lookup]) -> Self {
        let columns = lookups.iter().map(|lookup| IndexedColumn::new(table, lookup)).collect();
        Self { columns, table, lookups }
    }

    pub fn start_sumcheck(&self, products: &Products, point: &[Scalar]) -> ProductProver {
        let evaluate_all =
            |factors: &[_]| factors.iter().map(|factor| self.evaluate_formula(factor)).collect();
        ProductProver {
            products: products
                .iter()
                .map(|&(weight, factors)| (weight, evaluate_all(factors)))
                .collect(),
            point: point.to_vec(),
            lane_weights: split_lanes(point).1,
            degree: find_degree(products),
            first_round: None,
        }
    }

    fn evaluate_formula(&self, formula: &Formula) -> Values {
        #[inline(always)]
        fn multiply_values<V: Vector>(values: &mut [Packed], factors: &[Packed]) {
            for (value, factor) in values.iter_mut().zip(factors) {
                *value = (value.load::<V>() * factor.load()).store();
            }
        }
        #[inline(always)]
        fn subtract_from<V: Vector>(values: &mut [Packed], minuends: &[Packed]) {
            for (value, minuend) in values.iter_mut().zip(minuends) {
                *value = (minuend.load::<V>() - value.load()).add_reduced(Lanes::zero()).store();
            }
        }
        match formula {
            Formula::One => {
                let mask = self.table.create_row_mask();
                self.build_values(|chunk, output| self.table.evaluate_chunk(&mask, chunk, output))
            }
            Formula::Leaf(leaf) => self.evaluate_leaf(leaf),
            Formula::Product { factors, is_complemented } => {
                let mut values = self.evaluate_formula(&factors[0]);
                for factor in factors[1..].iter().map(|factor| self.evaluate_formula(factor)) {
                    dispatch!(multiply_values(&mut values, &factor));
                }
                if *is_complemented {
                    let mask = self.evaluate_formula(&Formula::One);
                    dispatch!(subtract_from(&mut values, &mask));
                }
                values
            }
        }
    }

    fn evaluate_leaf(&self, leaf: &Leaf) -> Values {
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
        let mut tables = Vec::new();
        for steps in leaf.steps.chunk_by(|left, right| left.column == right.column) {
            let (lookup, column) = (&self.lookups[steps[0].column], &self.columns[steps[0].column]);
            let mut entries = vec![Words::default(); column.used_intervals.len()];
            for step in steps {
                let intervals = lookup.find_intervals(&step.pieces);
                let [start, end] = [intervals.start, intervals.end].map(|bound| {
                    column.used_intervals.partition_point(|&used| (used as usize) < bound)
                });
                entries[start..end].fill(split_limbs(step.value));
            }
            tables.push((entries, column.position_intervals.as_chunks().0));
        }
        self.build_values(|chunk, output| {
            for (entries, indexes) in &tables {
                dispatch!(add_entries(entries, &indexes[chunk * CHUNK_PACKED_COUNT..], output));
            }
            self.table.add_slots(&leaf.slot_weights, chunk, output);
        })
    }

    /// Calls `evaluate_chunk` with each chunk's index and its values, which start as zero.
    fn build_values(&self, evaluate_chunk: impl Fn(usize, &mut [Packed])) -> Values {
        let mut values = Vec::with_capacity(self.table.chunk_count() * CHUNK_PACKED_COUNT);
        for chunk in 0..self.table.chunk_count() {
            values.resize((chunk + 1) * CHUNK_PACKED_COUNT, Packed::default());
            evaluate_chunk(chunk, &mut values[chunk * CHUNK_PACKED_COUNT..]);
        }
        values
    }
}

impl ProductProver {
    /// Returns the value of each factor, once all variables are bound.
    pub fn list_evaluations(&self) -> impl Iterator<Item = Scalar> {
        self.products.iter().flat_map(|(_, factors)| factors).map(|values| values[0].get_lane(0))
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
        for values in self.products.iter_mut().flat_map(|(_, factors)| factors) {
            if round + LANE_BITS == self.point.len() {
                *values = (0..LANE_COUNT).map(|lane| values[0].broadcast_lane(lane)).collect();
            }
            values.resize(values.len().next_multiple_of(2), Packed::default());
        }
        let weights = create_round_weights(&self.point, round, &self.lane_weights);
        let is_uniform = self.point.iter().all(|&coordinate| coordinate == HALF);
        let mut evaluations = vec![ZERO; self.degree + 1];
        for (weight, factors) in &self.products {
            let sums =
                dispatch!(sum_products(factors, self.degree, &weights, is_uniform, skips_one));
            evaluations
                .iter_mut()
                .zip(&sums)
                .for_each(|(value, sum)| *value += sum.sum_lanes() * weight);
        }
        evaluations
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
        #[inline(always)]
        fn fold_values<V: Vector>(values: &mut Values, challenge: &Multiplier) {
            for index in 0..values.len() / 2 {
                let (low, high) = (values[2 * index].load::<V>(), values[2 * index + 1].load());
                values[index] = low.interpolate(high, challenge).store();
            }
            values.truncate(values.len() / 2);
        }
        let challenge = Multiplier::new(challenge);
        for values in self.products.iter_mut().flat_map(|(_, factors)| factors) {
            dispatch!(fold_values(values, &challenge));
        }
    }
}

/// Returns the round polynomial of one product at 0 to `degree`.
#[inline(always)]
fn sum_products<V: Vector>(
    factors: &[Values],
    degree: usize,
    weights: &SplitEqTable,
    is_uniform: bool,
    skips_one: bool,
) -> [Packed; MAX_FACTOR_COUNT + 1] {
    let mut totals = [Packed::default(); MAX_FACTOR_COUNT + 1];
    let (pair_count, block_size) = (factors[0].len() / 2, weights.low.len());
    // A uniform weight is applied once for each block, which saves a product for each pair.
    let is_weight_deferred = is_uniform && factors.len() > 1;
    for (start, block_weight) in (0..pair_count).step_by(block_size).zip(&weights.high) {
        let mut sums = [ProductSum::<V>::zero(); MAX_FACTOR_COUNT + 1];
        let mut products = [Lanes::zero(); MAX_FACTOR_COUNT + 1];
        for (pair, weight) in (start..pair_count).zip(&weights.low) {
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
