//! "Sum of fractions": adds fractions pairwise in a tree, and checks each layer against the next.

use std::cmp::Reverse;

use anyhow::Result;
use curve25519_dalek::Scalar;

use super::affine::{Affine, compute_eq_table, compute_position_weights, sum_weighted};
use super::argument::{Argument, Opening, Table};
use super::{CHUNK_ROWS, MAX_TABLE_CHUNKS};

/// The fractions `numerator / (offset + Σ weight word[slot])` at the positions of a table.
pub struct Series<'a> {
    pub table: &'a Table,
    /// The numerator and the offset at each position.
    pub fractions: Vec<(Affine, Scalar)>,
    /// A slot whose word is added to each numerator.
    pub numerator_slot: Option<usize>,
    pub slot_weights: Vec<(usize, Scalar)>,
}

/// Returns a function that is constrained to be the sum of all fractions.
pub fn sum_fractions(argument: &mut Argument, mut series: Vec<Series>) -> Result<Affine> {
    series.sort_by_key(|series| Reverse(series.table.count_positions()));
    let (mut sum, mut start, mut leaf_count) = (Affine::default(), 0, 0);
    for end in 1..=series.len() {
        leaf_count += series[end - 1].table.count_positions();
        if leaf_count == MAX_TABLE_CHUNKS * CHUNK_ROWS || end == series.len() {
            let (tree_sum, claims, point) = reduce_tree(argument, leaf_count)?;
            // Step 3.
            for ((extension, openings), claim) in
                extend_leaves(&series[start..end], &point).into_iter().zip(claims)
            {
                argument.constrain(extension - &claim, openings);
            }
            sum = sum + tree_sum;
            (start, leaf_count) = (end, 0);
        }
    }
    Ok(sum)
}

/// Ignores the numerators of `series`. Returns the sum, and the claim on the true numerators with its
/// point.
pub fn sum_formula_fractions(
    argument: &mut Argument,
    series: Series,
) -> Result<(Affine, Affine, Vec<Scalar>)> {
    let (sum, [numerator, denominator], point) =
        reduce_tree(argument, series.table.count_positions())?;
    let [_, (extension, openings)] = extend_leaves(&[series], &point);
    argument.constrain(extension - &denominator, openings);
    Ok((sum, numerator, point))
}

/// Returns the sum, and the claims on the numerators and the denominators of the leaves at a point.
fn reduce_tree(
    argument: &mut Argument,
    leaf_count: usize,
) -> Result<(Affine, [Affine; 2], Vec<Scalar>)> {
    // Step 1.
    let (mut total, mut numerators, mut denominators) = (Affine::default(), Vec::new(), Vec::new());
    for _ in 0..8 {
        let [sum, denominator, numerator] = [(); 3].map(|()| argument.allocate());
        argument.constrain_product(vec![[sum.clone(), denominator.clone()]], numerator.clone());
        total = total + sum;
        numerators.push(numerator);
        denominators.push(denominator);
    }
    let mut point = vec![argument.draw()?, argument.draw()?, argument.draw()?];
    let mut numerator = sum_weighted(&numerators, &compute_eq_table(&point));
    let mut denominator = sum_weighted(&denominators, &compute_eq_table(&point));

    // Step 2.
    while (1 << point.len()) < leaf_count {
        let lambda = argument.draw()?;
        let claim = argument.run_sumcheck(numerator + &denominator * lambda, &mut point, 2)?;
        let children = argument.allocate_round_variables(4);
        let [p0, q0, p1, q1] = std::array::from_fn(|index| children[index].clone());
        let pairs = vec![[q1.clone(), p0.clone() + &q0 * lambda], [q0.clone(), p1.clone()]];
        argument.constrain_product(pairs, claim);
        let coordinate = argument.draw()?;
        numerator = sum_weighted(&[p0, p1], &compute_eq_table(&[coordinate]));
        denominator = sum_weighted(&[q0, q1], &compute_eq_table(&[coordinate]));
        point.insert(0, coordinate);
    }
    Ok((total, [numerator, denominator], point))
}

/// Returns the extensions of the numerators and of the denominators at `point`, with their openings.
fn extend_leaves(series: &[Series], point: &[Scalar]) -> [(Affine, Vec<Opening>); 2] {
    // The weights add up to 1, so this is the extension if every leaf is 0/1.
    let (mut numerators, mut denominators) = (Affine::default(), Scalar::ONE);
    let (leaf_weights, mut start, mut openings) = (compute_position_weights(point), 0, Vec::new());
    let mut numerator_openings = Vec::new();
    for table_series in series.chunk_by(|left, right| std::ptr::eq(left.table, right.table)) {
        let (table, mut slot_weights) = (table_series[0].table, Vec::new());
        for series in table_series {
            let weights = &leaf_weights[start..][..table.count_positions()];
            for ((numerator, offset), &weight) in series.fractions.iter().zip(weights) {
                numerators = numerators + numerator * weight;
                denominators += (offset - Scalar::ONE) * weight;
            }
            let series_weight: Scalar = weights.iter().sum();
            for &(slot, weight) in &series.slot_weights {
                slot_weights.push((slot, weight * series_weight));
            }
            if let Some(slot) = series.numerator_slot {
                numerator_openings.extend(table.open(&[(slot, series_weight)], point));
            }
            start += weights.len();
        }
        openings.extend(table.open(&slot_weights, point));
    }
    [(numerators, numerator_openings), (denominators.into(), openings)]
}
