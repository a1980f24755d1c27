//! Proves the sum, over the rows of a table, of formulas of piecewise linear functions of columns.

use std::ops::Range;
use std::slice;

use ark_ff::Field;

use super::fractions::{Numerator, Series, sum_formula_fractions};
use super::lookup::{Column, Lookup, run_lookups};
use super::session::{Linear, Session};
use super::sumcheck::run_sumcheck;
use super::table::{RowFunction, Table};
use crate::chunk_tree::ChunkHeader;
use crate::error::Result;
use crate::field::{HALF, ONE, Scalar, iterate_powers};
use crate::generators::CHUNK_ROW_BITS;
use crate::prover::{CircuitWitness, ProductProver, compute_series_sum};

/// The most factors in a product, and so the highest degree of a round polynomial.
pub const MAX_FACTOR_COUNT: usize = 6;

/// A function of a row. Every formula is zero on padding.
#[derive(Debug, Clone)]
pub enum Formula {
    /// The weight of the row's chunk. A circuit with a complement requires every weight to be 1.
    One,
    /// [`Self::One`] in this number of segments, and 0 in the later ones.
    FirstSegments(usize),
    Leaf(Leaf),
    /// The product of 1 to [`MAX_FACTOR_COUNT`] factors, or 1 minus that product.
    Product {
        factors: Vec<Formula>,
        is_complemented: bool,
    },
}

/// A sum of step functions and of multiples of keys.
#[derive(Debug, Clone, Default)]
pub struct Leaf {
    pub steps: Vec<Step>,
    /// Pairs of a slot and its coefficient. Each slot belongs to one of the circuit's columns,
    /// unless another factor is zero on padding.
    pub slot_weights: Vec<(usize, Scalar)>,
}

/// The function that is `value` where `column` has a key in `pieces`, and zero elsewhere.
#[derive(Debug, Clone)]
pub struct Step {
    pub column: usize,
    pub pieces: Range<usize>,
    pub value: Scalar,
}

pub struct Circuit {
    pub columns: Vec<Column>,
    /// The formulas that are summed, each with its weight. None is complemented.
    pub outputs: Vec<(Scalar, Formula)>,
}

impl Formula {
    /// Nests any number of `factors` within [`MAX_FACTOR_COUNT`].
    pub fn from_factors(mut factors: Vec<Self>, is_complemented: bool) -> Self {
        if factors.is_empty() {
            factors.push(Self::One);
        }
        while factors.len() > MAX_FACTOR_COUNT {
            let groups = factors.chunks(MAX_FACTOR_COUNT);
            factors = groups.map(|group| Self::from_factors(group.to_vec(), false)).collect();
        }
        Self::Product { factors, is_complemented }
    }

    /// Returns the factors of a product, or else the formula itself.
    fn list_factors(&self) -> &[Self] {
        match self {
            Self::Product { factors, .. } => factors,
            _ => slice::from_ref(self),
        }
    }

    /// Returns the nesting depth of products.
    pub fn find_depth(&self) -> usize {
        match self {
            Self::Product { factors, .. } => {
                1 + factors.iter().map(Self::find_depth).max().unwrap_or(0)
            }
            _ => 0,
        }
    }

    fn count_leaves(&self) -> usize {
        match self {
            Self::Product { factors, .. } => factors.iter().map(Self::count_leaves).sum(),
            _ => 1,
        }
    }
}

impl Circuit {
    pub fn count_leaves(&self) -> usize {
        self.outputs.iter().map(|(_, output)| output.count_leaves()).sum()
    }

    /// Constrains variable 0 to the weighted sum of the outputs over the rows of `table`, plus the
    /// sum of any `series`. The prover passes the `blinding` factor of that variable.
    pub fn commit_total(
        &self,
        session: &mut Session,
        headers: &[ChunkHeader],
        table: &Table,
        series: Option<Series>,
        blinding: Option<Scalar>,
    ) -> Result<()> {
        let lookups: Vec<_> =
            self.columns.iter().map(|column| Lookup::new(column, headers)).collect();
        let witness = session.is_prover().then(|| CircuitWitness::new(table, &lookups));

        // A multilinear extension at (1/2, ..., 1/2) is the mean over all positions.
        let point = vec![HALF; CHUNK_ROW_BITS + table.chunk_bits()];
        let products = self.list_products();
        let mut prover =
            witness.as_ref().map(|witness| ProductProver::new(witness, &products, &point));
        let scale = HALF.pow([point.len() as u64]);
        let series_sum = session.is_prover().then(|| series.iter().map(compute_series_sum).sum());
        let total = (prover.as_mut().zip(series_sum))
            .map(|(prover, series_sum): (_, Scalar)| prover.compute_claim() / scale + series_sum);
        let mut claim = Linear::default().add_scaled(scale, &session.reserve_total());
        session.commit_total(total.zip(blinding))?;
        let other_sum = series.map(|series| (vec![series], session.allocate_variable(series_sum)));
        if let Some((_, sum)) = &other_sum {
            claim = claim.add_scaled(-scale, sum);
        }
        let witness = witness.as_ref().zip(prover);
        self.constrain_claim(session, table, &lookups, witness, (claim, point), other_sum)
    }

    /// Returns the sum, over the rows of `table`, of the weighted outputs divided by `denominator`,
    /// plus the sum of `series`.
    pub fn sum_quotients(
        &self,
        session: &mut Session,
        headers: &[ChunkHeader],
        table: &Table,
        denominator: RowFunction,
        series: Vec<Series>,
    ) -> Result<Linear> {
        let lookups = Vec::from_iter(self.columns.iter().map(|it| Lookup::new(it, headers)));
        let witness = session.is_prover().then(|| CircuitWitness::new(table, &lookups));
        let values = witness.as_ref().map(|witness| witness.sum_outputs(&self.outputs));
        let numerator = Numerator::Formula(values.as_deref());
        let (sum, claim, point) =
            sum_formula_fractions(session, Series { table, numerator, denominator })?;
        drop(values);
        let series_sum = session.is_prover().then(|| series.iter().map(compute_series_sum).sum());
        let series_sum = session.allocate_variable(series_sum);
        let total = sum.add_scaled(ONE, &series_sum);
        let witness = (witness.as_ref())
            .map(|witness| (witness, ProductProver::new(witness, &self.list_products(), &point)));
        let other_sum = Some((series, series_sum));
        self.constrain_claim(session, table, &lookups, witness, (claim, point), other_sum)?;
        Ok(total)
    }

    fn list_products(&self) -> Products<'_> {
        self.outputs.iter().map(|(weight, output)| (*weight, output.list_factors())).collect()
    }

    /// Constrains `claim` to the extension of the weighted outputs at `point`. `other_sum` is as for
    /// [`run_lookups`].
    fn constrain_claim(
        &self,
        session: &mut Session,
        table: &Table,
        lookups: &[Lookup],
        secrets: Option<(&CircuitWitness, ProductProver)>,
        (mut claim, mut point): (Linear, Vec<Scalar>),
        other_sum: Option<(Vec<Series>, Linear)>,
    ) -> Result<()> {
        let (mut products, row_mask) = (self.list_products(), table.create_row_mask());
        let (witness, mut prover) = secrets.unzip();
        let (evaluations, weights, mask_value) = loop {
            let evaluations;
            (evaluations, point) = reduce_products(session, &products, claim, &point, prover)?;
            let weights = table.compute_weights(&point);
            let mask_value = table.sum_public_terms(&row_mask, &weights);
            if !evaluations.iter().any(|(formula, _)| matches!(formula, Formula::Product { .. })) {
                break (evaluations, weights, mask_value);
            }
            (products, claim) =
                combine_evaluations(evaluations, session.draw_challenge()?, mask_value);
            prover = witness.map(|witness| ProductProver::new(witness, &products, &point));
        };

        let indexed_columns = witness.map(|witness| witness.columns.as_slice());
        let interval_weights =
            run_lookups(session, table, lookups, indexed_columns, &point, other_sum)?;
        for (formula, value) in evaluations {
            let (mut expected, mut openings) = (Linear::from_constant(mask_value), Vec::new());
            if let &Formula::FirstSegments(count) = formula {
                expected.constant =
                    table.sum_public_terms(&table.create_segment_mask(count), &weights);
            }
            if let Formula::Leaf(Leaf { steps, slot_weights }) = formula {
                (expected, openings) =
                    (Linear::default(), table.open_slots(slot_weights, &weights));
                for step in steps {
                    let intervals = lookups[step.column].find_intervals(&step.pieces);
                    interval_weights[step.column].add_weight(&mut expected, intervals, step.value);
                }
            }
            session.constrain_zero(expected.add_scaled(-ONE, &value), openings);
        }
        Ok(())
    }
}

/// Formulas, each with the claimed value of its multilinear extension.
type Evaluations<'a> = Vec<(&'a Formula, Linear)>;

/// Lists of factors, each with the weight of its product.
pub type Products<'a> = Vec<(Scalar, &'a [Formula])>;

/// Returns the degree of the sum of `products` in each variable.
pub fn find_degree(products: &Products) -> usize {
    products.iter().map(|(_, factors)| factors.len()).max().unwrap_or(1)
}

/// Combines `evaluations`, by powers of `base`, into one claim on a sum of products.
/// `mask_value` is the extension of [`Formula::One`] at the same point.
fn combine_evaluations(
    evaluations: Evaluations,
    base: Scalar,
    mask_value: Scalar,
) -> (Products, Linear) {
    let (mut products, mut claim) = (Vec::new(), Linear::default());
    for ((formula, value), mut weight) in evaluations.into_iter().zip(iterate_powers(base)) {
        claim = claim.add_scaled(weight, &value);
        if matches!(formula, Formula::Product { is_complemented: true, .. }) {
            weight = -weight;
            claim.constant += weight * mask_value;
        }
        products.push((weight, formula.list_factors()));
    }
    (products, claim)
}

/// Reduces `claim`, the extension of the sum of `products` at `point`, to claims on their factors
/// at the returned point.
fn reduce_products<'a>(
    session: &mut Session,
    products: &Products<'a>,
    claim: Linear,
    point: &[Scalar],
    mut prover: Option<ProductProver>,
) -> Result<(Evaluations<'a>, Vec<Scalar>)> {
    let degree = find_degree(products);
    let (mut claim, point) = run_sumcheck(session, claim, point, degree, prover.as_mut())?;
    let mut values = prover.iter().flat_map(|prover| prover.list_evaluations());
    let mut evaluations = Vec::new();
    for &(weight, factors) in products {
        let variables: Vec<_> =
            factors.iter().map(|_| session.allocate_variable(values.next())).collect();
        evaluations.extend(factors.iter().zip(variables.clone()));
        let product =
            variables.into_iter().reduce(|left, right| session.allocate_product(left, right));
        claim = claim.add_scaled(-weight, &product.expect("a product has a factor"));
    }
    session.constrain_zero(claim, Vec::new());
    Ok((evaluations, point))
}
