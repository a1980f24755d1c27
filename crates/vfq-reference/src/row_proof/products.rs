//! "Sum of formulas": reduces the total of a part to claims on the leaves of the formulas.

use anyhow::Result;
use curve25519_dalek::Scalar;

use super::affine::{Affine, compute_position_weights, list_powers, sum_weighted};
use super::formula::{Formula, Term, evaluate_steps};
use super::fractions::{Series, sum_formula_fractions};
use super::{CHUNK_ROWS, Part};

/// A factor, and the variable that holds its value at the current point.
type Factor = (Formula, Affine);

impl Part<'_, '_> {
    /// Constrains `total` to be the sum of the weighted `formulas` over the rows of the part, and of
    /// its `series`.
    pub fn constrain_sum(&mut self, total: Affine, formulas: &[(Scalar, Formula)]) -> Result<()> {
        let position_count = self.table.count_positions() as u64;
        self.point = vec![Scalar::from(2u8).invert(); position_count.ilog2() as usize];
        let series_sum =
            if self.series.is_empty() { Affine::default() } else { self.argument.allocate() };
        let claim = &(total - &series_sum) * Scalar::from(position_count).invert();
        self.constrain_claim(claim, formulas, series_sum)
    }

    /// Returns the sum of the weighted `formulas` over the denominators of `quotients`, and of the
    /// part's `series`.
    pub fn sum_quotients(
        &mut self,
        formulas: &[(Scalar, Formula)],
        quotients: Series,
    ) -> Result<Affine> {
        let (sum, claim);
        (sum, claim, self.point) = sum_formula_fractions(&mut self.argument, quotients)?;
        let series_sum = self.argument.allocate();
        self.constrain_claim(claim, formulas, series_sum.clone())?;
        Ok(sum + series_sum)
    }

    /// Steps 2 to 4: constrains `claim` to be the extension of the weighted `formulas`.
    fn constrain_claim(
        &mut self,
        claim: Affine,
        formulas: &[(Scalar, Formula)],
        series_sum: Affine,
    ) -> Result<()> {
        let mut factors = self.reduce_claim(claim, formulas.to_vec())?;
        while factors.iter().any(|(factor, _)| matches!(factor, Formula::Product { .. })) {
            let weights = list_powers(self.argument.draw()?, factors.len());
            let (formulas, values): (Vec<_>, Vec<_>) = factors.into_iter().unzip();
            let claim = sum_weighted(&values, &weights);
            factors = self.reduce_claim(claim, weights.into_iter().zip(formulas).collect())?;
        }
        self.constrain_leaves(factors, series_sum)
    }

    /// Step 2: reduces `claim` on the weighted formulas in `sum` to their factors at a new point.
    fn reduce_claim(&mut self, claim: Affine, sum: Vec<(Scalar, Formula)>) -> Result<Vec<Factor>> {
        let (mut products, mut complement_weight) = (Vec::new(), Scalar::ZERO);
        for (weight, formula) in sum {
            products.push(match formula {
                Formula::One | Formula::Leaf(..) => (weight, vec![formula]),
                Formula::Product { factors, is_complement: false } => (weight, factors),
                Formula::Product { factors, is_complement: true } => {
                    complement_weight += weight;
                    (-weight, factors)
                }
            });
        }
        let claim = claim - &(complement_weight * self.extend_one()).into();
        let degree = products.iter().map(|(_, factors)| factors.len()).max().unwrap_or(0);
        let mut claim = self.argument.run_sumcheck(claim, &mut self.point, degree)?;

        let mut all_factors = Vec::new();
        for (weight, factors) in products {
            let values = self.argument.allocate_list(factors.len());
            let mut product = values[0].clone();
            for value in &values[1..] {
                let previous = std::mem::replace(&mut product, self.argument.allocate());
                self.argument.constrain_product(vec![[previous, value.clone()]], product.clone());
            }
            claim = claim + &product * -weight;
            all_factors.extend(factors.into_iter().zip(values));
        }
        self.argument.constrain(claim, Vec::new());
        Ok(all_factors)
    }

    /// Step 4. No factor is a product.
    fn constrain_leaves(&mut self, factors: Vec<Factor>, series_sum: Affine) -> Result<()> {
        let lookups = self.run_lookup(series_sum)?;
        for (factor, value) in factors {
            let Formula::Leaf(terms, slot_weights) = factor else {
                self.argument.constrain(Affine::from(self.extend_one()) - &value, Vec::new());
                continue;
            };
            let mut extension = Affine::default();
            for Term { attribute, steps } in terms {
                // The first interval is the padding's.
                for (interval, weight) in &lookups[&attribute].intervals[1..] {
                    extension = extension + weight * evaluate_steps(&steps, &interval.first);
                }
            }
            self.argument
                .constrain(extension - &value, self.table.open(&slot_weights, &self.point));
        }
        Ok(())
    }

    /// Returns the extension of the formula 1, which is 0 on padding, at the current point.
    fn extend_one(&self) -> Scalar {
        let weights = compute_position_weights(&self.point);
        let chunks = weights.chunks(CHUNK_ROWS).zip(self.chunks);
        chunks.flat_map(|(weights, chunk)| &weights[..chunk.row_count]).sum()
    }
}
