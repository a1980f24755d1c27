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
    pub slot_weights: Vec<(usize, Scalar)>,
}

/// Returns a function that is constrained to be the sum of all fractions.
pub fn sum_fractions(argument: &mut Argument, mut series: Vec<Series>) -> Result<Affine> {
    series.sort_by_key(|series| Reverse(series.table.count_positions()));
    let (mut sum, mut start, mut leaf_count) = (Affine::default(), 0, 0);
    for end in 1..=series.len() {
        leaf_count += series[end - 1].table.count_positions();
        if leaf_count == MAX_TABLE_CHUNKS * CHUNK_ROWS || end == series.len() {
            sum = sum + sum_tree(argument, &series[start..end], leaf_count)?;
            (start, leaf_count) = (end, 0);
        }
    }
    Ok(sum)
}

fn sum_tree(argument: &mut Argument, series: &[Series], leaf_count: usize) -> Result<Affine> {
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
        let [p0, q0, p1, q1] = [(); 4].map(|()| argument.allocate());
        let pairs = vec![[q1.clone(), p0.clone() + &q0 * lambda], [q0.clone(), p1.clone()]];
        argument.constrain_product(pairs, claim);
        let coordinate = argument.draw()?;
        numerator = sum_weighted(&[p0, p1], &compute_eq_table(&[coordinate]));
        denominator = sum_weighted(&[q0, q1], &compute_eq_table(&[coordinate]));
        point.insert(0, coordinate);
    }

    // Step 3.
    let (leaf_numerator, leaf_denominator, openings) = extend_leaves(series, &point);
    argument.constrain(leaf_numerator - &numerator, Vec::new());
    argument.constrain(leaf_denominator - &denominator, openings);
    Ok(total)
}

/// Returns the extension of the numerators at `point`, and that of the denominators with its openings.
fn extend_leaves(series: &[Series], point: &[Scalar]) -> (Affine, Affine, Vec<Opening>) {
    // The weights add up to 1, so this is the extension if every leaf is 0/1.
    let (mut numerators, mut denominators) = (Affine::default(), Scalar::ONE);
    let (leaf_weights, mut start, mut openings) = (compute_position_weights(point), 0, Vec::new());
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
            start += weights.len();
        }
        openings.extend(table.open(&slot_weights, point));
    }
    (numerators, denominators.into(), openings)
}
