//! The GKR protocol for a sum of fractions, with one fraction for each position of some tables.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::session::{Linear, Session};
use super::sumcheck::run_sumcheck;
use super::table::{LANE_BITS, RowFunction, Table, split_point};
use crate::error::Result;
use crate::field::{ONE, Scalar, ZERO, build_eq_table, compute_dot_product, evaluate_eq};
use crate::generators::CHUNK_ROW_BITS;
use crate::prover::{FractionTree, Packed};

/// Series share a tree up to this many chunks, which bounds the prover's memory.
pub const MAX_TREE_CHUNK_COUNT: usize = 1 << 12;

/// One fraction for each position in the chunks of `table`, padding included.
pub struct Series<'a> {
    pub table: &'a Table,
    pub numerator: Numerator<'a>,
    pub denominator: RowFunction,
}

pub enum Numerator<'a> {
    Affine(RowFunction),
    /// The prover's values of a formula. Only [`sum_formula_fractions`] accepts it.
    Formula(Option<&'a [Packed]>),
    /// eq(point, position), with the same point in all series of a sum.
    Eq(&'a [Scalar]),
    /// Variable `start + position`, plus `offset`. The verifier has no `values`.
    Variables {
        start: usize,
        values: Option<&'a [Scalar]>,
        offset: Scalar,
    },
}

/// Returns a function that is constrained to the sum of all fractions of `series`.
pub fn sum_fractions(session: &mut Session, mut series: Vec<Series>) -> Result<Linear> {
    // In descending order, each series starts at a multiple of its padded size.
    series.sort_by_key(|series| Reverse(series.table.chunk_bits()));
    let (mut sum, mut series) = (Linear::default(), series.into_iter().peekable());
    while series.peek().is_some() {
        let (mut leaves, mut chunk_count) = (Vec::new(), 0);
        while let Some(series) = series.next_if(|_| chunk_count < MAX_TREE_CHUNK_COUNT) {
            let first_chunk = chunk_count;
            chunk_count += 1 << series.table.chunk_bits();
            leaves.push((first_chunk, series));
        }
        let depth = CHUNK_ROW_BITS + chunk_count.next_power_of_two().ilog2() as usize;
        let (tree_sum, _, _) = sum_tree(session, &leaves, depth)?;
        sum = sum.add_scaled(ONE, &tree_sum);
    }
    Ok(sum)
}

/// Sums a series whose numerators are a [`Numerator::Formula`]. Returns the sum, and a claim on the
/// extension of the numerators with its point. The caller must reduce that claim.
pub fn sum_formula_fractions(session: &mut Session, series: Series) -> Result<TreeClaims> {
    let depth = CHUNK_ROW_BITS + series.table.chunk_bits();
    sum_tree(session, &[(0, series)], depth)
}

/// The sum of a tree, the extension of its leaves' numerators, and the point of that.
type TreeClaims = (Linear, Linear, Vec<Scalar>);

/// Sums 2^`depth` fractions: each series of `leaves` from its first chunk, and 0/1 elsewhere.
fn sum_tree(session: &mut Session, leaves: &[(usize, Series)], depth: usize) -> Result<TreeClaims> {
    let (mut sum, mut roots) = (Linear::default(), Vec::new());
    let mut tree = session.is_prover().then(|| FractionTree::new(leaves, depth));
    let root_values = tree.as_ref().map(FractionTree::evaluate_root);
    for lane in 0..1 << LANE_BITS {
        let [quotient, denominator] = [0, 1]
            .map(|index| session.allocate_variable(root_values.map(|values| values[index][lane])));
        sum = sum.add_scaled(ONE, &quotient);
        roots.push([session.allocate_product(quotient, denominator.clone()), denominator]);
    }
    let mut point = session.draw_challenges(LANE_BITS)?;
    let mut claims = interpolate_fractions(&roots, &point);
    while point.len() < depth {
        let weight = session.draw_challenge()?;
        let mut layer = tree.as_mut().map(|tree| tree.start_sumcheck(weight, &point));
        let [numerator, denominator] = claims;
        let claim = numerator.add_scaled(weight, &denominator);
        let (claim, challenges) = run_sumcheck(session, claim, &point, 2, layer.as_mut())?;
        let values = layer.map(|layer| layer.get_children());
        let values = values.as_ref().map(|values| values.as_flattened());
        let start = session.allocate_round_variables(4, values).start;
        let children = [0, 2]
            .map(|side| [0, 1].map(|index| Linear::from_weights(start + side + index, [ONE])));
        let [[left_numerator, left_denominator], [right_numerator, right_denominator]] =
            children.clone();
        let left = left_numerator.add_scaled(weight, &left_denominator);
        session.constrain_products(
            vec![[right_denominator, left], [left_denominator, right_numerator]],
            claim,
        );
        point = [vec![session.draw_challenge()?], challenges].concat();
        claims = interpolate_fractions(&children, &point[..1]);
    }
    constrain_leaves(session, leaves, &point, &claims);
    let [numerator, _] = claims;
    Ok((sum, numerator, point))
}

/// Returns the multilinear extensions of the numerators and of the denominators at `point`.
fn interpolate_fractions(fractions: &[[Linear; 2]], point: &[Scalar]) -> [Linear; 2] {
    let weights = build_eq_table(ONE, point);
    [0, 1].map(|index| {
        let terms = fractions.iter().zip(&weights);
        terms.fold(Linear::default(), |sum, (term, &weight)| sum.add_scaled(weight, &term[index]))
    })
}

/// Requires `claims` to be the extensions of the leaves' numerators and denominators at `point`.
fn constrain_leaves(
    session: &mut Session,
    leaves: &[(usize, Series)],
    point: &[Scalar],
    claims: &[Linear; 2],
) {
    let [mut numerator, mut denominator] =
        claims.each_ref().map(|claim| Linear::default().add_scaled(-ONE, claim));
    denominator.constant += ONE;
    let chunk_point = split_point(point).1;
    let (mut numerator_openings, mut denominator_openings) = (Vec::new(), Vec::new());
    for run in leaves.chunk_by(|(_, left), (_, right)| std::ptr::eq(left.table, right.table)) {
        let table = run[0].1.table;
        let weights = table.compute_weights(point);
        let (mut numerator_slots, mut denominator_slots) = (Vec::new(), Vec::new());
        let mut variable_scales = BTreeMap::new();
        let table_weight: Scalar = weights.chunks.iter().sum();
        for (first_chunk, series) in run {
            let bits =
                (table.chunk_bits()..).map(|bit| Scalar::from((first_chunk >> bit) % 2 == 1));
            let scale = evaluate_eq(&chunk_point[table.chunk_bits()..], bits);
            let public_sum = table.sum_public_terms(&series.denominator, &weights);
            denominator.constant += scale * (public_sum - table_weight);
            let scale_term = |&(slot, weight): &(usize, Scalar)| (slot, weight * scale);
            denominator_slots.extend(series.denominator.slot_weights.iter().map(scale_term));
            let public_sum = match &series.numerator {
                Numerator::Affine(function) => {
                    numerator_slots.extend(function.slot_weights.iter().map(scale_term));
                    table.sum_public_terms(function, &weights)
                }
                Numerator::Formula(_) => continue,
                Numerator::Eq(other_point) => {
                    let other = table.compute_weights(other_point);
                    compute_dot_product(&weights.chunks, &other.chunks)
                        * compute_dot_product(&weights.rows, &other.rows)
                }
                &Numerator::Variables { start, offset, .. } => {
                    *variable_scales.entry(start).or_insert(ZERO) += scale;
                    offset * table_weight
                }
            };
            numerator.constant += scale * public_sum;
        }
        for (start, scale) in variable_scales {
            for (chunk, weight) in weights.chunks.iter().map(|weight| scale * weight).enumerate() {
                let products = weights.rows.iter().map(|row| weight * row);
                numerator.terms.extend((start + chunk * weights.rows.len()..).zip(products));
            }
        }
        numerator_openings.extend(table.open_slots(&numerator_slots, &weights));
        denominator_openings.extend(table.open_slots(&denominator_slots, &weights));
    }
    if !matches!(leaves, [(_, Series { numerator: Numerator::Formula(_), .. })]) {
        session.constrain_zero(numerator, numerator_openings);
    }
    session.constrain_zero(denominator, denominator_openings);
}
