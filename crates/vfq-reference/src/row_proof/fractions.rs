//! The constraints on a sum of fractions: `docs/row-proofs.md`, "Sum of fractions".

use std::cmp::Reverse;

use anyhow::Result;
use curve25519_dalek::Scalar;

use super::relation::*;

/// One fraction for each position of `table`. Its denominator is `constant`, plus its chunk's tag
/// unless it is padding, plus the weighted `slots`.
pub struct Series<'a> {
    pub table: &'a Table,
    pub numerator: Numerator<'a>,
    pub constant: Scalar,
    /// It is empty if the denominator has no tag.
    pub chunk_tags: &'a [Scalar],
    pub slots: Vec<(usize, Scalar)>,
}

pub enum Numerator<'a> {
    /// The position's weight.
    Eq(&'a Weights),
    /// The position's variable, if there are any, plus a constant.
    Variables(&'a [Affine], Scalar),
}

/// Returns a function that is constrained to the sum of all fractions.
pub fn sum_fractions(argument: &mut Argument, mut all_series: Vec<Series>) -> Result<Affine> {
    all_series.sort_by_key(|series| Reverse(series.table.get_padded_size()));
    let (mut sum, mut tree, mut chunk_count) = (Affine::default(), Vec::new(), 0);
    for (index, series) in all_series.iter().enumerate() {
        tree.push((chunk_count, series));
        chunk_count += series.table.get_padded_size();
        if chunk_count >= 4_096 || index + 1 == all_series.len() {
            sum = sum + sum_tree(argument, &tree, chunk_count.next_power_of_two())?;
            (tree, chunk_count) = (Vec::new(), 0);
        }
    }
    Ok(sum)
}

/// Sums a tree of `size` chunks. Each series in `tree` comes with the index of its first chunk.
fn sum_tree(argument: &mut Argument, tree: &[(usize, &Series)], size: usize) -> Result<Affine> {
    // Step 1.
    let (mut sum, mut numerators, mut denominators) = (Affine::default(), Vec::new(), Vec::new());
    for _ in 0..8 {
        let (s, q) = (argument.allocate_variable(), argument.allocate_variable());
        numerators.push(argument.allocate_product(s.clone(), q.clone()));
        denominators.push(q);
        sum = sum + s;
    }
    let mut point = argument.draw_challenges::<3>()?.to_vec();
    let mut p = sum_weighted(&numerators, list_eq_values(&point));
    let mut q = sum_weighted(&denominators, list_eq_values(&point));

    // Step 2.
    while 1 << point.len() < size * CHUNK_SIZE {
        let lambda = argument.draw_challenge()?;
        let claim = argument.run_sumcheck(p + &q * lambda, &mut point, 2)?;
        let [p0, q0, p1, q1] = std::array::from_fn(|_| argument.allocate_variable());
        let pairs = vec![[q1.clone(), p0.clone() + &q0 * lambda], [q0.clone(), p1.clone()]];
        argument.product_constraints.push((pairs, claim));
        let r = argument.draw_challenge()?;
        point.insert(0, r);
        [p, q] = [[p0, p1], [q0, q1]].map(|pair| sum_weighted(&pair, list_eq_values(&[r])));
    }

    // Step 3. The extensions start from 0/1 at every leaf, and each series replaces its own leaves.
    let Weights { chunks, rows } = Weights::new(&point);
    let (mut numerator, mut denominator, mut openings) =
        (Affine::default(), Scalar::ONE, Vec::new());
    for run in tree.chunk_by(|left, right| std::ptr::eq(left.1.table, right.1.table)) {
        // A series is aligned, so its weights are those within its table times one scale.
        let (table, mut slots) = (run[0].1.table, Vec::new());
        let padded_size = table.get_padded_size();
        let sum_copies = |index: usize| chunks[index..].iter().step_by(padded_size).sum();
        let table_chunks = (0..table.row_counts.len()).map(sum_copies).collect();
        let weights = Weights { chunks: table_chunks, rows: rows.clone() };
        let table_weight: Scalar = weights.chunks.iter().sum();
        let row_weights = table.list_row_weights(&weights);
        for &(first_chunk, series) in run {
            let scale: Scalar = chunks[first_chunk..][..padded_size].iter().sum();
            numerator = numerator + &extend_numerator(&series.numerator, &weights) * scale;
            denominator += scale * table_weight * (series.constant - Scalar::ONE);
            denominator += scale * compute_dot_product(series.chunk_tags, &row_weights);
            slots.extend(series.slots.iter().map(|&(slot, weight)| (slot, scale * weight)));
        }
        openings.extend(table.open_slots(&slots, &weights));
    }
    argument.constraints.push((numerator - p, Vec::new()));
    argument.constraints.push((Affine::from(denominator) - q, openings));
    Ok(sum)
}

/// Returns the weighted sum of `numerator` over the positions of a table's chunks.
fn extend_numerator(numerator: &Numerator, Weights { chunks, rows }: &Weights) -> Affine {
    match *numerator {
        Numerator::Eq(other) => Affine::from(
            compute_dot_product(chunks, &other.chunks) * compute_dot_product(rows, &other.rows),
        ),
        Numerator::Variables(variables, constant) => {
            let weights = chunks.iter().flat_map(|chunk| rows.iter().map(move |row| chunk * row));
            sum_weighted(variables, weights) + constant * chunks.iter().sum::<Scalar>()
        }
    }
}
