//! Formulas, and the constraints on their sum: `docs/row-proofs.md`, "Sum of formulas".

use anyhow::Result;
use curve25519_dalek::{RistrettoPoint, Scalar};

use super::commitment::{Chunk, Columns};
use super::lookup::run_lookup;
use super::relation::*;
use crate::model::Filter;

const MAX_FACTOR_COUNT: usize = 6;

/// A function of a row, which is 0 on padding.
#[derive(Clone)]
pub enum Formula {
    One,
    /// The sum of a constant for each piece of some attributes, and of multiples of some slots.
    Leaf(Vec<(usize, Vec<Scalar>)>, Vec<(usize, Scalar)>),
    Product {
        factors: Vec<Formula>,
        is_complemented: bool,
    },
}

impl Formula {
    pub fn from_factors(mut factors: Vec<Self>, is_complemented: bool) -> Self {
        if factors.is_empty() {
            factors.push(Self::One);
        }
        while factors.len() > MAX_FACTOR_COUNT {
            let runs = factors.chunks(MAX_FACTOR_COUNT);
            factors = runs.map(|run| Self::from_factors(run.to_vec(), false)).collect();
        }
        Self::Product { factors, is_complemented }
    }

    /// Returns the formula that is 1 where `filter` differs from `is_negated`, and 0 elsewhere.
    pub fn from_filter(filter: &Filter, is_negated: bool, columns: &Columns) -> Self {
        let (operands, is_or) = match filter {
            Filter::In(attribute, boundaries) => {
                let constants = columns[attribute].list_indicators(boundaries, is_negated);
                return Self::Leaf(vec![(*attribute, constants)], Vec::new());
            }
            Filter::And(operands) => (operands, false),
            Filter::Or(operands) => (operands, true),
        };
        let factors = operands.iter().map(|operand| Self::from_filter(operand, is_or, columns));
        Self::from_factors(factors.collect(), is_negated != is_or)
    }

    pub fn count_leaves(&self) -> usize {
        let Self::Product { factors, .. } = self else { return 1 };
        factors.iter().map(Self::count_leaves).sum()
    }

    fn list_factors(&self) -> &[Self] {
        if let Self::Product { factors, .. } = self { factors } else { std::slice::from_ref(self) }
    }
}

/// Constrains variable 0 to the weighted sum of `formulas` over a part, and returns its message.
pub fn constrain_sum(
    argument: &mut Argument,
    formulas: &[(Scalar, Formula)],
    columns: &Columns,
    (table, chunks): (&Table, &[Chunk]),
) -> Result<RistrettoPoint> {
    // Step 1.
    let position_count = (CHUNK_SIZE * table.get_padded_size()) as u64;
    let mut claim = &argument.allocate_variable() * Scalar::from(position_count).invert();
    argument.read_messages()?;
    let mut point = vec![Scalar::from(2_u8).invert(); position_count.ilog2() as usize];
    let mut products = Vec::from_iter(formulas.iter().map(|pair| (pair.0, pair.1.list_factors())));
    let (evaluations, extension_of_one) = loop {
        // Step 2.
        let degree = products.iter().map(|(_, factors)| factors.len()).max().unwrap_or(1);
        let mut difference = argument.run_sumcheck(claim, &mut point, degree)?;
        let mut evaluations = Vec::new();
        for (weight, factors) in products.drain(..) {
            let values = argument.allocate_variables(factors.len());
            let mut product = values[0].clone();
            for value in &values[1..] {
                product = argument.allocate_product(product, value.clone());
            }
            difference = difference - &product * weight;
            evaluations.extend(factors.iter().zip(values));
        }
        argument.constraints.push((difference, Vec::new()));

        // Step 3.
        let extension_of_one: Scalar = table.list_row_weights(&Weights::new(&point)).iter().sum();
        if !evaluations.iter().any(|(factor, _)| matches!(factor, Formula::Product { .. })) {
            break (evaluations, extension_of_one);
        }
        let lambda = argument.draw_challenge()?;
        claim = Affine::default();
        for ((factor, value), mut weight) in evaluations.into_iter().zip(iterate_powers(lambda)) {
            claim = claim + &value * weight;
            if let Formula::Product { is_complemented: true, .. } = factor {
                (claim, weight) = (claim - weight * extension_of_one, -weight);
            }
            products.push((weight, factor.list_factors()));
        }
    };

    // Step 4.
    let weights = Weights::new(&point);
    let piece_weights = run_lookup(argument, columns, (table, chunks), &weights)?;
    for (factor, value) in evaluations {
        let (mut extension, mut openings) = (Affine::from(extension_of_one), Vec::new());
        if let Formula::Leaf(constants, slots) = factor {
            (extension, openings) = (Affine::default(), table.open_slots(slots, &weights));
            for (attribute, constants) in constants {
                extension = extension + sum_weighted(&piece_weights[attribute], constants.clone());
            }
        }
        argument.constraints.push((extension - value, openings));
    }
    Ok(argument.messages[0].0)
}
