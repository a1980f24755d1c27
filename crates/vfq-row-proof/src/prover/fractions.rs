//! The prover's tree of partial sums of fractions, and the sumcheck of each of its layers.
//!
//! A layer omits the nodes that lie between series, which are sums of 0/1. Threads work on
//! shards: the nodes of a layer that are in one subtree.

use std::array::from_fn;
use std::iter::successors;
use std::mem::{replace, take};
use std::sync::LazyLock;

use ark_ff::{Field, batch_inversion};
use rayon::prelude::*;

use super::integer_leaves::{
    CHUNK_NODE_COUNT, CHUNK_ROUND_COUNT, ChunkPolynomial, IntegerChunk, Numerators,
};
use super::packed::{
    CHUNK_PACKED_COUNT, Lanes, MAX_PRODUCT_COUNT, Multiplier, Packed, ProductSum, SplitEqTable,
    split_lanes,
};
use super::vector::{LANE_COUNT, Vector, dispatch};
use crate::argument::fractions::{Numerator, Series};
use crate::argument::sumcheck::SumcheckProver;
use crate::argument::table::LANE_BITS;
use crate::field::{ONE, Scalar, ZERO};
use crate::generators::{CHUNK_ROW_BITS, CHUNK_ROW_COUNT};

/// The most shards that the values of a sumcheck are divided into.
pub const MAX_SHARD_COUNT: usize = 64;
/// The fewest nodes that repay a task for another thread.
const MIN_TASK_NODE_COUNT: usize = 256;

/// The numerator and the denominator of a node's left child, then those of its right child.
pub type Node = [Packed; 4];

#[derive(Default)]
struct Shard {
    nodes: Vec<Node>,
    /// The index of each node in the full layer, ascending. No odd one follows a gap.
    positions: Vec<u32>,
    /// The number of nodes whose sums are in the next layer.
    summed_count: usize,
}

pub struct FractionTree<'a> {
    /// The layers that await their sumcheck, from the leaves to the root.
    layers: Vec<Vec<Shard>>,
    integer_leaves: Option<IntegerLeaves<'a>>,
}

/// The leaves that are not stored.
struct IntegerLeaves<'a> {
    numerators: Numerators,
    /// The chunks that each shard lacks.
    chunks: Vec<Vec<IntegerChunk<'a>>>,
}

/// The leaves of one chunk of a series.
struct LeafChunk<'a> {
    series: &'a Series<'a>,
    chunk: usize,
    /// The index of the chunk in the tree.
    position: usize,
}

/// The sumcheck of one layer. In it, a left numerator includes `weight` times its denominator.
pub struct LayerProver<'a> {
    shards: Vec<Shard>,
    /// Only in the first [`CHUNK_ROUND_COUNT`] rounds of the leaves.
    integer_leaves: Option<(IntegerLeaves<'a>, ChunkPolynomial)>,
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
    /// Replaces each pair of siblings by their interpolation at this challenge.
    Fold(Multiplier),
}

impl<'a> FractionTree<'a> {
    /// Builds the tree of 2^`depth` leaves, with each series from its first chunk.
    pub fn new(leaves: &'a [(usize, Series)], depth: usize) -> Self {
        let (mut chunks, mut eq_point) = (Vec::new(), None);
        for (first_chunk, series) in leaves {
            if let Numerator::Eq(point) = series.numerator {
                assert_eq!(*eq_point.get_or_insert(point), point, "the series' points differ");
            }
            let create_chunk = |chunk| LeafChunk { series, chunk, position: first_chunk + chunk };
            chunks.extend((0..series.table.chunk_count()).map(create_chunk));
        }
        let (numerators, eq_table) =
            (eq_point.map(Numerators::new), eq_point.map(SplitEqTable::for_chunks));
        let shard_size = (1_usize << (depth - CHUNK_ROW_BITS)).div_ceil(MAX_SHARD_COUNT);
        let height = (shard_size * CHUNK_PACKED_COUNT).ilog2() as usize;
        let runs: Vec<_> = chunks
            .chunk_by(|left, right| left.position / shard_size == right.position / shard_size)
            .collect();
        let build_subtree = |chunks: &[LeafChunk<'a>]| {
            let positions: Vec<_> = chunks.iter().flat_map(LeafChunk::list_positions).collect();
            let mut layers = allocate_layers(list_parents(&positions), height - 1);
            layers.insert(0, Shard::default());
            let mut integer_chunks = Vec::new();
            let convert_chunk = |&LeafChunk { series, chunk, position }| {
                IntegerChunk::new(series, chunk, position, numerators.as_ref()?)
            };
            let converted: Vec<_> = chunks.iter().map(convert_chunk).collect();
            let stored_count = converted.iter().filter(|chunk| chunk.is_none()).count();
            layers[0].nodes.reserve_exact(stored_count * CHUNK_NODE_COUNT);
            for (chunk, converted) in chunks.iter().zip(converted) {
                if let Some((chunk, numerators)) = converted.zip(numerators.as_ref()) {
                    chunk.append_parents(numerators, &mut layers[1].nodes);
                    integer_chunks.push(chunk);
                } else {
                    layers[0].positions.extend(chunk.list_positions());
                    chunk.append_nodes(eq_table.as_ref(), &mut layers[0].nodes);
                }
                sum_new_nodes(&mut layers);
            }
            (layers, integer_chunks)
        };
        let (mut subtrees, chunks): (Vec<_>, _) =
            runs.into_par_iter().with_max_len(1).map(build_subtree).unzip();
        let mut layers: Vec<Vec<_>> = (0..height)
            .map(|index| subtrees.iter_mut().map(|layers| take(&mut layers[index])).collect())
            .collect();
        let roots = Shard::concatenate(layers.pop().expect("a subtree has a layer"));
        let mut top_layers = allocate_layers(roots.positions, depth - LANE_BITS - layers.len());
        top_layers[0].nodes = roots.nodes;
        sum_new_nodes(&mut top_layers);
        layers.extend(top_layers.into_iter().map(|layer| vec![layer]));
        Self {
            layers,
            integer_leaves: numerators.map(|numerators| IntegerLeaves { numerators, chunks }),
        }
    }

    /// Returns the sum in each lane, and its denominator.
    pub fn evaluate_root(&self) -> [[Scalar; LANE_COUNT]; 2] {
        let root = &self.layers.last().expect("a tree has a layer")[0].nodes[0];
        let lanes: [_; LANE_COUNT] =
            from_fn(|lane| root.each_ref().map(|value| value.get_lane(lane)));
        let sums =
            lanes.map(|[a, b, c, d]| (a * d + b * c) * (b * d).inverse().unwrap_or_default());
        [sums, lanes.map(|[_, left, _, right]| left * right)]
    }

    /// Starts the sumcheck of the next layer, which has a node for each bit vector as long as `point`.
    pub fn start_sumcheck(&mut self, weight: Scalar, point: &[Scalar]) -> LayerProver<'a> {
        let mut inverse_point = point.to_vec();
        batch_inversion(&mut inverse_point);
        let shards = self.layers.pop().expect("each layer has one sumcheck");
        let integer_leaves =
            self.integer_leaves.take_if(|_| self.layers.is_empty()).map(|leaves| {
                let chunks: Vec<_> = leaves.chunks.iter().flatten().collect();
                let polynomial = ChunkPolynomial::new(&chunks, &leaves.numerators, weight, point);
                (leaves, polynomial)
            });
        LayerProver {
            shards,
            integer_leaves,
            weight,
            omitted_node: [weight, ONE, ZERO, ONE].map(Packed::splat),
            point: point.to_vec(),
            inverse_point,
            lane_weights: split_lanes(point).1,
            pending_update: Update::AddDenominator(Multiplier::new(weight)),
        }
    }
}

impl LeafChunk<'_> {
    fn list_positions(&self) -> impl Iterator<Item = u32> {
        ((self.position * CHUNK_NODE_COUNT) as u32..).take(CHUNK_NODE_COUNT)
    }

    fn append_nodes(&self, eq_table: Option<&SplitEqTable>, nodes: &mut Vec<Node>) {
        let &Self { series: Series { table, numerator, denominator }, chunk, .. } = self;
        let [mut numerators, mut denominators] = [[Packed::default(); CHUNK_PACKED_COUNT]; 2];
        match numerator {
            Numerator::Public(function) => table.evaluate_chunk(function, chunk, &mut numerators),
            Numerator::Eq(_) => {
                eq_table.expect("the series has a table").evaluate_chunk(chunk, &mut numerators);
            }
            Numerator::Variables { values, offset, .. } => {
                let values = &values.expect("the prover has the values")[chunk * CHUNK_ROW_COUNT..];
                for (numerator, values) in numerators.iter_mut().zip(values.chunks(LANE_COUNT)) {
                    *numerator = Packed::from_fn(|lane| values[lane] + offset);
                }
            }
        }
        table.evaluate_chunk(denominator, chunk, &mut denominators);
        let pairs = numerators.as_chunks().0.iter().zip(denominators.as_chunks().0);
        nodes.extend(pairs.map(|([a, c], [b, d])| [*a, *b, *c, *d]));
    }
}

impl Shard {
    fn concatenate(shards: Vec<Self>) -> Self {
        let append_shard = |mut joined: Self, shard: Self| {
            joined.nodes.extend(shard.nodes);
            joined.positions.extend(shard.positions);
            joined
        };
        shards.into_iter().reduce(append_shard).expect("a layer has a shard")
    }

    fn apply_update(&mut self, update: &Update, omitted_node: &Node) {
        #[inline(always)]
        fn update_shard<V: Vector>(shard: &mut Shard, update: &Update, omitted_node: &Node) {
            let (positions, mut source) = (shard.update_positions(update), 0);
            for index in 0..shard.positions.len() {
                update_node::<V>(
                    &mut shard.nodes,
                    index,
                    &positions,
                    &mut source,
                    update,
                    omitted_node,
                );
            }
            shard.nodes.truncate(shard.positions.len());
        }
        dispatch!(update_shard(self, update, omitted_node));
    }

    fn insert_nodes(&mut self, other: Self) {
        let mut nodes: Vec<_> = other.positions.into_iter().zip(other.nodes).collect();
        nodes.extend(self.positions.drain(..).zip(self.nodes.drain(..)));
        nodes.sort_by_cached_key(|&(position, _)| position);
        (self.positions, self.nodes) = nodes.into_iter().unzip();
    }

    /// Sets the positions to those after `update`. Returns those that [`update_node`] needs.
    fn update_positions(&mut self, update: &Update) -> Vec<u32> {
        let Update::Fold(_) = update else { return Vec::new() };
        let parents = list_parents(&self.positions);
        replace(&mut self.positions, parents)
    }
}

impl LayerProver<'_> {
    /// Returns the numerator and the denominator of both children, once all variables are bound.
    pub fn get_children(mut self) -> [[Scalar; 2]; 2] {
        let [a, b, c, d] = self.join_shards().nodes[0].each_ref().map(|value| value.get_lane(0));
        [[a - self.weight * b, b], [c, d]]
    }

    /// Applies the pending update, and stores the node that each integer chunk has become.
    fn store_integer_leaves(&mut self) {
        let Some((leaves, polynomial)) = self.integer_leaves.take() else { return };
        let update = replace(&mut self.pending_update, Update::None);
        self.shards.par_iter_mut().zip(leaves.chunks).for_each(|(shard, chunks)| {
            shard.apply_update(&update, &self.omitted_node);
            if !chunks.is_empty() {
                let (positions, nodes) = polynomial.fold_chunks(&chunks, &leaves.numerators);
                let mut folded = Shard { positions, nodes, summed_count: 0 };
                folded.apply_update(
                    &Update::AddDenominator(Multiplier::new(self.weight)),
                    &self.omitted_node,
                );
                shard.insert_nodes(folded);
            }
        });
    }

    /// Applies the pending update, and concatenates the shards.
    fn join_shards(&mut self) -> &mut Shard {
        let update = replace(&mut self.pending_update, Update::None);
        for shard in &mut self.shards {
            shard.apply_update(&update, &self.omitted_node);
        }
        self.shards = vec![Shard::concatenate(take(&mut self.shards))];
        &mut self.shards[0]
    }
}

impl SumcheckProver for LayerProver<'_> {
    fn compute_coefficients(&mut self, round: usize, claim: Scalar) -> Vec<Scalar> {
        if round == CHUNK_ROUND_COUNT {
            self.store_integer_leaves();
        }
        let node_count = self.shards.iter().map(|shard| shard.nodes.len()).fold(1, usize::max);
        if round + LANE_BITS == self.point.len() {
            let shard = self.join_shards();
            let broadcast =
                |lane| shard.nodes[0].each_ref().map(|value| value.broadcast_lane(lane));
            shard.nodes = (0..LANE_COUNT).map(broadcast).collect();
            shard.positions = (0..LANE_COUNT as u32).collect();
        } else if node_count <= 2 && self.shards.len() > 1 && self.integer_leaves.is_none() {
            // After the pending update, a node's sibling can be in the next shard.
            self.join_shards();
        }
        let weights = create_round_weights(&self.point, round, &self.lane_weights);
        let shards = self.shards.par_chunks_mut(MIN_TASK_NODE_COUNT.div_ceil(node_count));
        let sum_shards = |shards: &mut [Shard]| {
            let sums =
                dispatch!(sum_round(shards, &self.pending_update, &self.omitted_node, &weights));
            sums.each_ref().map(Packed::sum_lanes)
        };
        let add_sums =
            |left: [Scalar; 2], right: [Scalar; 2]| [left[0] + right[0], left[1] + right[1]];
        let sums = shards.with_max_len(1).map(sum_shards).reduce(|| [ZERO; 2], add_sums);
        let integer_sums = self
            .integer_leaves
            .iter()
            .map(|(_, polynomial)| polynomial.compute_coefficients(&self.point));
        let [constant, quadratic] = integer_sums.fold(sums, add_sums);
        vec![(claim - constant - self.weight) * self.inverse_point[round] - quadratic, quadratic]
    }

    fn bind_variable(&mut self, challenge: Scalar) {
        if let Some((_, polynomial)) = &mut self.integer_leaves {
            polynomial.bind_variable(challenge);
        }
        self.pending_update = Update::Fold(Multiplier::new(challenge));
    }
}

/// Returns `height` empty layers, of which the first has `positions`.
fn allocate_layers(positions: Vec<u32>, height: usize) -> Vec<Shard> {
    let allocate = |positions: Vec<_>| Shard {
        nodes: Vec::with_capacity(positions.len()),
        positions,
        summed_count: 0,
    };
    successors(Some(positions), |positions| Some(list_parents(positions)))
        .take(height)
        .map(allocate)
        .collect()
}

/// Adds the sum of each new node to the next of `layers`, while the node is in the cache.
fn sum_new_nodes(layers: &mut [Shard]) {
    static OMITTED: LazyLock<[Packed; 2]> = LazyLock::new(|| [ZERO, ONE].map(Packed::splat));
    for index in 1..layers.len() {
        let [layer, parents] = &mut layers[index - 1..=index] else { unreachable!() };
        dispatch!(extend_parents(layer, &mut parents.nodes, &OMITTED));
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
fn extend_parents<V: Vector>(layer: &mut Shard, parents: &mut Vec<Node>, omitted: &[Packed; 2]) {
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

/// Computes the node at `index` after `update`. A fold reads from `source`, an index into the
/// earlier `positions`, and advances it.
#[inline(always)]
fn update_node<V: Vector>(
    nodes: &mut [Node],
    index: usize,
    positions: &[u32],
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
        Update::Fold(challenge) => {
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
    shards: &mut [Shard],
    update: &Update,
    omitted_node: &Node,
    weights: &SplitEqTable,
) -> [Packed; 2] {
    let mut totals = [Lanes::<V>::zero(); 2];
    let block_bits = weights.low.len().ilog2() + 1;
    for layer in shards {
        let (positions, mut index, mut source) = (layer.update_positions(update), 0, 0);
        while let Some(block) = layer.positions.get(index).map(|position| position >> block_bits) {
            let mut sums = [ProductSum::zero(); 2];
            while let Some(position) =
                layer.positions.get(index).filter(|&position| position >> block_bits == block)
            {
                let has_sibling = has_sibling(&layer.positions, index);
                for index in index..index + 1 + usize::from(has_sibling) {
                    update_node::<V>(
                        &mut layer.nodes,
                        index,
                        &positions,
                        &mut source,
                        update,
                        omitted_node,
                    );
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
        layer.nodes.truncate(index);
    }
    [totals[0].store(), totals[1].store()]
}
