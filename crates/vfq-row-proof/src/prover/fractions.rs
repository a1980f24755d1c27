//! The prover's tree of partial sums of fractions, and the sumcheck of each of its layers.
//!
//! A layer omits the nodes that lie between series, which are sums of 0/1.

use std::array::from_fn;
use std::mem::replace;
use std::sync::LazyLock;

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
    /// The number of nodes whose sums are in the next layer.
    summed_count: usize,
}

/// A tree, or the memory of an earlier one.
#[derive(Default)]
pub struct FractionTree {
    /// From the leaves to the root.
    layers: Vec<Layer>,
}

/// The sumcheck of one layer. In it, a left numerator includes `weight` times its denominator.
pub struct LayerProver<'a> {
    layer: &'a mut Layer,
    weight: Scalar,
    /// The value of every omitted node.
    omitted_node: Node,
    point: Vec<Scalar>,
    inverse_point: Vec<Scalar>,
    lane_weights: Packed,
    /// The next round applies this in the same pass, which halves the memory traffic.
    pending_update: Update,
}

/// A change to every node of a layer.
enum Update {
    None,
    /// Adds this multiple of the left denominator to the left numerator.
    AddDenominator(Multiplier),
    /// Replaces each pair of siblings, which had `positions`, by their interpolation.
    Fold {
        challenge: Multiplier,
        positions: Vec<u32>,
    },
}

impl FractionTree {
    /// Builds the tree of 2^`depth` leaves, with each series from its first chunk. Returns the sum
    /// in each lane, and its denominator.
    pub fn build_layers(
        &mut self,
        leaves: &[(usize, Series)],
        depth: usize,
    ) -> [[Scalar; LANE_COUNT]; 2] {
        let list_positions = |(first_chunk, series): &(usize, Series)| {
            let get_position = |chunk| ((first_chunk + chunk) * CHUNK_PACKED_COUNT / 2) as u32;
            get_position(0)..get_position(series.table.chunk_count())
        };
        let mut positions: Vec<_> = leaves.iter().flat_map(list_positions).collect();
        self.layers.resize_with(depth - LANE_BITS, Layer::default);
        for layer in &mut self.layers {
            layer.nodes.clear();
            layer.nodes.reserve_exact(positions.len());
            (positions, layer.positions, layer.summed_count) =
                (list_parents(&positions), positions, 0);
        }
        leaves.iter().for_each(|(_, series)| self.append_series(series));
        let root = &self.layers.last().expect("a tree has a layer").nodes[0];
        let lanes: [_; LANE_COUNT] =
            from_fn(|lane| root.each_ref().map(|value| value.get_lane(lane)));
        let sums =
            lanes.map(|[a, b, c, d]| (a * d + b * c) * (b * d).inverse().unwrap_or_default());
        [sums, lanes.map(|[_, left, _, right]| left * right)]
    }

    /// Starts the sumcheck of the layer that has a node for each bit vector as long as `point`.
    pub fn start_sumcheck(&mut self, weight: Scalar, point: &[Scalar]) -> LayerProver<'_> {
        let mut inverse_point = point.to_vec();
        batch_inversion(&mut inverse_point);
        let index = self.layers.len() + LANE_BITS - 1 - point.len();
        LayerProver {
            layer: &mut self.layers[index],
            weight,
            omitted_node: [weight, ONE, ZERO, ONE].map(Packed::splat),
            point: point.to_vec(),
            inverse_point,
            lane_weights: split_lanes(point).1,
            pending_update: Update::AddDenominator(Multiplier::new(weight)),
        }
    }

    fn append_series(&mut self, series: &Series) {
        let Series { table, numerator, denominator } = series;
        let [mut numerators, mut denominators] = [[Packed::default(); CHUNK_PACKED_COUNT]; 2];
        let mut eq_table = None;
        for chunk in 0..table.chunk_count() {
            match numerator {
                Numerator::Public(function) => {
                    table.evaluate_chunk(function, chunk, &mut numerators)
                }
                Numerator::Eq(point) => {
                    let eq_table = eq_table.get_or_insert_with(|| SplitEqTable::for_chunks(point));
                    eq_table.evaluate_chunk(chunk, &mut numerators);
                }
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
            self.layers[0].nodes.extend(pairs.map(|([a, c], [b, d])| [*a, *b, *c, *d]));
            self.sum_new_nodes();
        }
    }

    /// Adds the sum of each new node to the next layer, while the node is in the cache.
    fn sum_new_nodes(&mut self) {
        static OMITTED: LazyLock<[Packed; 2]> = LazyLock::new(|| [ZERO, ONE].map(Packed::splat));
        for index in 1..self.layers.len() {
            let [layer, parents] = &mut self.layers[index - 1..=index] else { unreachable!() };
            dispatch!(extend_parents(layer, &mut parents.nodes, &OMITTED));
        }
    }
}

impl LayerProver<'_> {
    /// Returns the numerator and the denominator of both children, once all variables are bound.
    pub fn get_children(mut self) -> [[Scalar; 2]; 2] {
        let [a, b, c, d] = self.update_only_node().each_ref().map(|value| value.get_lane(0));
        [[a - self.weight * b, b], [c, d]]
    }

    fn update_only_node(&mut self) -> Node {
        let update = replace(&mut self.pending_update, Update::None);
        dispatch!(update_node(&mut self.layer.nodes, 0, &mut 0, &update, &self.omitted_node));
        self.layer.nodes[0]
    }
}

impl SumcheckProver for LayerProver<'_> {
    fn compute_coefficients(&mut self, round: usize, claim: Scalar) -> Vec<Scalar> {
        if round + LANE_BITS == self.point.len() {
            let node = self.update_only_node();
            let broadcast = |lane| node.each_ref().map(|value| value.broadcast_lane(lane));
            self.layer.nodes.clear();
            self.layer.nodes.extend((0..LANE_COUNT).map(broadcast));
            self.layer.positions = (0..LANE_COUNT as u32).collect();
        }
        let weights = create_round_weights(&self.point, round, &self.lane_weights);
        let sums =
            dispatch!(sum_round(self.layer, &self.pending_update, &self.omitted_node, &weights));
        let (constant, quadratic) = (sums[0].sum_lanes() + self.weight, sums[1].sum_lanes());
        vec![(claim - constant) * self.inverse_point[round] - quadratic, quadratic]
    }

    fn bind_variable(&mut self, challenge: Scalar) {
        let parents = list_parents(&self.layer.positions);
        let positions = replace(&mut self.layer.positions, parents);
        self.pending_update = Update::Fold { challenge: Multiplier::new(challenge), positions };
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

fn list_parents(positions: &[u32]) -> Vec<u32> {
    positions.iter().filter(|&position| position % 2 == 0).map(|position| position / 2).collect()
}

/// Returns whether the node after `index` is its sibling.
#[inline(always)]
fn has_sibling(positions: &[u32], index: usize) -> bool {
    positions.get(index + 1) == Some(&(positions[index] + 1))
}

/// Appends each parent whose children are in `layer` by now. `omitted` is the fraction 0/1.
#[inline(always)]
fn extend_parents<V: Vector>(layer: &mut Layer, parents: &mut Vec<Node>, omitted: &[Packed; 2]) {
    #[inline(always)]
    fn add_fractions<V: Vector>([a, b, c, d]: &Node) -> [Packed; 2] {
        let (b, d) = (b.load::<V>(), d.load());
        let numerator = ProductSum::zero().add_product(a.load(), d).add_product(c.load(), b);
        [numerator.reduce().store(), (b * d).store()]
    }
    while let Some(left) = layer.nodes.get(layer.summed_count) {
        let has_sibling = has_sibling(&layer.positions, layer.summed_count);
        let [c, d] = match layer.nodes.get(layer.summed_count + 1) {
            _ if !has_sibling => *omitted,
            Some(right) => add_fractions::<V>(right),
            None => return,
        };
        let [a, b] = add_fractions::<V>(left);
        parents.push([a, b, c, d]);
        layer.summed_count += 1 + usize::from(has_sibling);
    }
}

/// Computes the node at `index` after `update`. A fold reads from `source`, and advances it.
#[inline(always)]
fn update_node<V: Vector>(
    nodes: &mut [Node],
    index: usize,
    source: &mut usize,
    update: &Update,
    omitted_node: &Node,
) {
    match update {
        Update::None => {}
        Update::AddDenominator(weight) => {
            let [numerator, denominator, ..] = &mut nodes[index];
            *numerator = weight.multiply_add(denominator.load::<V>(), numerator.load()).store();
        }
        Update::Fold { challenge, positions } => {
            let has_sibling = has_sibling(positions, *source);
            for column in 0..4 {
                let high = if has_sibling { &nodes[*source + 1] } else { omitted_node };
                let low = nodes[*source][column].load::<V>();
                nodes[index][column] = low.interpolate(high[column].load(), challenge).store();
            }
            *source += 1 + usize::from(has_sibling);
        }
    }
}

/// Applies `update`. Returns the round polynomial's constant coefficient, less that of a layer of
/// omitted nodes, and its quadratic coefficient.
#[inline(always)]
fn sum_round<V: Vector>(
    layer: &mut Layer,
    update: &Update,
    omitted_node: &Node,
    weights: &SplitEqTable,
) -> [Packed; 2] {
    let (mut totals, mut index, mut source) = ([Lanes::<V>::zero(); 2], 0, 0);
    let block_bits = weights.low.len().ilog2() + 1;
    while let Some(block) = layer.positions.get(index).map(|position| position >> block_bits) {
        let mut sums = [ProductSum::zero(); 2];
        while let Some(position) =
            layer.positions.get(index).filter(|&position| position >> block_bits == block)
        {
            let has_sibling = has_sibling(&layer.positions, index);
            for index in index..index + 1 + usize::from(has_sibling) {
                update_node::<V>(&mut layer.nodes, index, &mut source, update, omitted_node);
            }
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
