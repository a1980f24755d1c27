//! The prover's tree of partial sums of fractions, and the sumcheck of each of its layers.
//!
//! A layer omits the nodes that lie between series, which are sums of 0/1.

use std::array::from_fn;

use ark_ff::{Field, batch_inversion};

use super::packed::{
    CHUNK_PACKED_COUNT, Lanes, MAX_PRODUCT_COUNT, Multiplier, Packed, ProductSum, SplitEqTable,
    split_lanes,
};
use super::vector::{LANE_COUNT, Vector, dispatch};
use crate::argument::fractions::{Numerator, Series};
use crate::argument::sumcheck::SumcheckProver;
use crate::argument::table::LANE_BITS;
use crate::field::{ONE, Scalar, ZERO};
use crate::generators::CHUNK_ROW_COUNT;

/// The numerator and the denominator of a node's left child, then those of its right child.
type Node = [Packed; 4];

#[derive(Default)]
struct Layer {
    nodes: Vec<Node>,
    /// The index of each node in the full layer, ascending. No odd one follows a gap.
    positions: Vec<u32>,
}

/// The layers, from the leaves to the root.
pub struct FractionTree(Vec<Layer>);

/// The sumcheck of one layer. In it, a left numerator includes `weight` times its denominator.
pub struct LayerProver {
    layer: Layer,
    weight: Scalar,
    /// The value of every omitted node.
    omitted_node: Node,
    point: Vec<Scalar>,
    inverse_point: Vec<Scalar>,
    lane_weights: Packed,
}

impl FractionTree {
    /// Builds the tree of 2^`depth` leaves, with each series from its first chunk.
    pub fn new(leaves: &[(usize, Series)], depth: usize) -> Self {
        let chunk_count: usize = leaves.iter().map(|(_, series)| series.table.chunk_count()).sum();
        let mut layer = Layer::default();
        layer.nodes.reserve_exact(chunk_count * CHUNK_PACKED_COUNT / 2);
        for (first_chunk, series) in leaves {
            layer.append_series(*first_chunk, series);
        }
        let (mut layers, omitted) = (vec![layer], [ZERO, ONE].map(Packed::splat));
        for index in 0..depth - LANE_BITS - 1 {
            layers.push(dispatch!(build_parents(&layers[index], &omitted)));
        }
        Self(layers)
    }

    /// Returns the sum in each lane, and its denominator.
    pub fn compute_roots(&self) -> [[Scalar; LANE_COUNT]; 2] {
        let root = &self.0.last().expect("a tree has a layer").nodes[0];
        let lanes: [_; LANE_COUNT] =
            from_fn(|lane| root.each_ref().map(|value| value.get_lane(lane)));
        let sums =
            lanes.map(|[a, b, c, d]| (a * d + b * c) * (b * d).inverse().unwrap_or_default());
        [sums, lanes.map(|[_, left, _, right]| left * right)]
    }

    /// Removes the top layer, and starts its sumcheck at `point`.
    pub fn pop_layer(&mut self, weight: Scalar, point: &[Scalar]) -> LayerProver {
        #[inline(always)]
        fn add_denominators<V: Vector>(nodes: &mut [Node], weight: &Multiplier) {
            for [numerator, denominator, ..] in nodes {
                *numerator = weight.multiply_add(denominator.load::<V>(), numerator.load()).store();
            }
        }
        let mut layer = self.0.pop().expect("there is a layer for each sumcheck");
        let omitted_node = [weight, ONE, ZERO, ONE].map(Packed::splat);
        dispatch!(add_denominators(&mut layer.nodes, &Multiplier::new(weight)));
        let mut inverse_point = point.to_vec();
        batch_inversion(&mut inverse_point);
        let lane_weights = split_lanes(point).1;
        LayerProver {
            layer,
            weight,
            omitted_node,
            point: point.to_vec(),
            inverse_point,
            lane_weights,
        }
    }
}

impl Layer {
    fn append_series(&mut self, first_chunk: usize, series: &Series) {
        let Series { table, numerator, denominator } = series;
        let [mut numerators, mut denominators] = [[Packed::default(); CHUNK_PACKED_COUNT]; 2];
        let mut eq_table = None;
        for chunk in 0..table.chunk_count() {
            match numerator {
                Numerator::Public(function) => {
                    table.evaluate_chunk(function, chunk, &mut numerators)
                }
                Numerator::Eq(point) => (eq_table
                    .get_or_insert_with(|| SplitEqTable::for_chunks(point)))
                .evaluate_chunk(chunk, &mut numerators),
                Numerator::Variables { values, offset, .. } => {
                    let values =
                        &values.expect("the prover has the values")[chunk * CHUNK_ROW_COUNT..];
                    for (numerator, values) in numerators.iter_mut().zip(values.chunks(LANE_COUNT))
                    {
                        *numerator = Packed::from_fn(|lane| values[lane] + offset);
                    }
                }
            }
            table.evaluate_chunk(denominator, chunk, &mut denominators);
            let pairs = numerators.as_chunks().0.iter().zip(denominators.as_chunks().0);
            self.nodes.extend(pairs.map(|(&[a, c], &[b, d])| [a, b, c, d]));
        }
        let positions = (first_chunk * CHUNK_PACKED_COUNT / 2) as u32..;
        self.positions.extend(positions.take(self.nodes.len() - self.positions.len()));
    }

    /// Returns whether the node after `index` is its sibling.
    #[inline(always)]
    fn has_sibling(&self, index: usize) -> bool {
        self.positions.get(index + 1) == Some(&(self.positions[index] + 1))
    }
}

impl LayerProver {
    /// Returns the numerator and the denominator of both children, once all variables are bound.
    pub fn get_children(&self) -> [[Scalar; 2]; 2] {
        let [a, b, c, d] = self.layer.nodes[0].each_ref().map(|value| value.get_lane(0));
        [[a - self.weight * b, b], [c, d]]
    }
}

impl SumcheckProver for LayerProver {
    fn compute_coefficients(&mut self, round: usize, claim: Scalar) -> Vec<Scalar> {
        if round + LANE_BITS == self.point.len() {
            let node = self.layer.nodes[0];
            let broadcast = |lane| node.each_ref().map(|value| value.broadcast_lane(lane));
            self.layer.nodes = (0..LANE_COUNT).map(broadcast).collect();
            self.layer.positions = (0..LANE_COUNT as u32).collect();
        }
        let weights = create_round_weights(&self.point, round, &self.lane_weights);
        let sums = dispatch!(sum_round(&self.layer, &self.omitted_node, &weights));
        let (constant, quadratic) = (sums[0].sum_lanes() + self.weight, sums[1].sum_lanes());
        vec![(claim - constant) * self.inverse_point[round] - quadratic, quadratic]
    }

    fn bind_variable(&mut self, challenge: Scalar) {
        dispatch!(fold_layer(&mut self.layer, &self.omitted_node, &Multiplier::new(challenge)));
    }
}

/// Returns the eq weight of each pair of values in round `round` of a sumcheck at `point`.
///
/// In the last [`LANE_BITS`] rounds each value fills all lanes, whose weights add up to 1.
pub fn create_round_weights(point: &[Scalar], round: usize, lane_weights: &Packed) -> SplitEqTable {
    let index_point = point.get(round + 1..point.len() - LANE_BITS).unwrap_or(&point[round + 1..]);
    let low_bit_count = (index_point.len() / 2 + 1).min(MAX_PRODUCT_COUNT.ilog2() as usize);
    SplitEqTable::new(index_point, lane_weights, low_bit_count.min(index_point.len()))
}

#[inline(always)]
fn build_parents<V: Vector>(layer: &Layer, omitted: &[Packed; 2]) -> Layer {
    let mut parents = Layer::default();
    parents.positions.extend(
        layer.positions.iter().filter(|&position| position % 2 == 0).map(|position| position / 2),
    );
    parents.nodes.reserve_exact(parents.positions.len());
    for ([a, b, c, d], position) in layer.nodes.iter().zip(&layer.positions) {
        let (b, d) = (b.load::<V>(), d.load());
        let numerator = ProductSum::zero().add_product(a.load(), d).add_product(c.load(), b);
        let (numerator, denominator) = (numerator.reduce().store(), (b * d).store());
        match parents.nodes.last_mut() {
            Some(parent) if position % 2 == 1 => (parent[2], parent[3]) = (numerator, denominator),
            _ => parents.nodes.push([numerator, denominator, omitted[0], omitted[1]]),
        }
    }
    parents
}

/// Returns the round polynomial's constant coefficient, less that of a layer of omitted nodes, and
/// its quadratic coefficient.
#[inline(always)]
fn sum_round<V: Vector>(layer: &Layer, omitted_node: &Node, weights: &SplitEqTable) -> [Packed; 2] {
    let (mut totals, mut index) = ([Lanes::<V>::zero(); 2], 0);
    let block_bits = weights.low.len().ilog2() + 1;
    while let Some(block) = layer.positions.get(index).map(|position| position >> block_bits) {
        let mut sums = [ProductSum::zero(); 2];
        while let Some(position) =
            layer.positions.get(index).filter(|&position| position >> block_bits == block)
        {
            let has_sibling = layer.has_sibling(index);
            let low = &layer.nodes[index];
            let high = if has_sibling { &layer.nodes[index + 1] } else { omitted_node };
            let weight = &weights.low[(*position as usize / 2) & (weights.low.len() - 1)];
            let (mut constant, mut quadratic) = (ProductSum::zero(), ProductSum::zero());
            for (left, right) in [(0, 3), (1, 2)] {
                let (low_left, low_right) = (low[left].load(), low[right].load());
                constant = constant.add_product(low_left, low_right);
                quadratic = quadratic
                    .add_product(high[left].load() - low_left, high[right].load() - low_right);
            }
            sums[0] =
                sums[0].add_product(constant.reduce() - omitted_node[0].load(), weight.load());
            sums[1] = sums[1].add_product(quadratic.reduce(), weight.load());
            index += 1 + usize::from(has_sibling);
        }
        for (total, sum) in totals.iter_mut().zip(sums) {
            *total = total.add_reduced(sum.reduce() * weights.high[block as usize].load());
        }
    }
    [totals[0].store(), totals[1].store()]
}

#[inline(always)]
fn fold_layer<V: Vector>(layer: &mut Layer, omitted_node: &Node, challenge: &Multiplier) {
    let (mut index, mut count) = (0, 0);
    while index < layer.nodes.len() {
        let has_sibling = layer.has_sibling(index);
        for column in 0..4 {
            let high = if has_sibling { &layer.nodes[index + 1] } else { omitted_node };
            let low = layer.nodes[index][column].load::<V>();
            layer.nodes[count][column] = low.interpolate(high[column].load(), challenge).store();
        }
        layer.positions[count] = layer.positions[index] / 2;
        (index, count) = (index + 1 + usize::from(has_sibling), count + 1);
    }
    layer.nodes.truncate(count);
    layer.positions.truncate(count);
}
