//! Finds a difference such as `a - b - c` of which a nonlinear sum is a multiple.
//!
//! Such a sum is 0 on a hyperplane, which is near the actual counts if the difference is small.
//! Newton's method approaches it, and the gradient there gives the signs of the counts. A candidate
//! is a factor only if the sum is also 0 at an unrelated point of its hyperplane.

use std::collections::BTreeMap;

use super::{Aggregate, Coefficients, Differences, Factor, Product};

const MAX_NEWTON_STEPS: usize = 8;
/// The search has reached a zero once its next step would be shorter.
const MIN_STEP_RECORDS: f64 = 1e-3;
/// The rounding error of a sum, relative to the largest addend within it.
const TOLERANCE: f64 = 1e-12;

/// A value for each aggregate.
type Point = BTreeMap<Aggregate, f64>;

impl Product {
    fn evaluate(&self, values: &BTreeMap<Factor, f64>) -> f64 {
        let powers = self.exponents.iter().map(|(factor, &exponent)| values[factor].powi(exponent));
        self.constant * powers.product::<f64>()
    }
}

impl Differences {
    /// Returns the nearest factor of the sum with `index`, and of that sum without its constants.
    pub(super) fn list_linear_factors(&self, index: usize) -> Vec<Coefficients> {
        let offset = Some(self.sums[index].offset).filter(|&offset| offset != 0.0);
        [0.0]
            .into_iter()
            .chain(offset)
            .filter_map(|offset| self.find_linear_factor(index, offset))
            .collect()
    }

    fn find_linear_factor(&self, index: usize, offset: f64) -> Option<Coefficients> {
        let (mut point, mut generic_point) = (Point::new(), Point::new());
        for factor in self.sums[index].occurrence_counts.keys() {
            if let Factor::Aggregate(aggregate) = *factor {
                // These fractions have no algebraic relation, so no divisor is 0 by coincidence.
                let fraction = (point.len() as f64 + 2.5).cbrt().exp().fract();
                let count = self.aggregates[aggregate].record_count;
                point.insert(aggregate, count as f64 + fraction / 100.0);
                generic_point.insert(aggregate, (count + 1) as f64 * (1.0 + fraction));
            }
        }
        let mut rejected_signs = Coefficients::new();
        for _ in 0..MAX_NEWTON_STEPS {
            let values = self.evaluate_factors(index, &point);
            let (gradient, _) = self.compute_gradient(index, &values);
            let (&pivot, &max_slope) =
                gradient.iter().max_by(|left, right| left.1.abs().total_cmp(&right.1.abs()))?;
            let signs = Coefficients::from_iter(
                gradient.iter().map(|(&aggregate, slope)| (aggregate, (slope / max_slope).round())),
            );
            if signs != rejected_signs {
                let distance: f64 = signs.iter().map(|(key, sign)| sign * generic_point[key]).sum();
                let mut projection = generic_point.clone();
                projection.insert(pivot, generic_point[&pivot] - distance);
                if self.has_value(index, &projection, offset) {
                    return Some(signs);
                }
                rejected_signs = signs;
            }
            let residual = values[&Factor::Sum(index)] - offset;
            if (residual / max_slope).abs() < MIN_STEP_RECORDS {
                break;
            }
            let squared_norm: f64 = gradient.values().map(|slope| slope * slope).sum();
            let step = residual / squared_norm;
            point.iter_mut().for_each(|(aggregate, value)| *value -= step * gradient[aggregate]);
        }
        None
    }

    /// Returns whether the sum with `index` equals `expected` at `point`.
    fn has_value(&self, index: usize, point: &Point, expected: f64) -> bool {
        let values = self.evaluate_factors(index, point);
        let (_, max_addend) = self.compute_gradient(index, &values);
        (values[&Factor::Sum(index)] - expected).abs() < TOLERANCE * max_addend
    }

    /// Returns the value at `point` of the sum with `index`, and of each factor within it.
    fn evaluate_factors(&self, index: usize, point: &Point) -> BTreeMap<Factor, f64> {
        let mut values = BTreeMap::new();
        // A factor is ordered after those within it.
        for &factor in self.sums[index].occurrence_counts.keys().chain([&Factor::Sum(index)]) {
            let value = match factor {
                Factor::Aggregate(aggregate) => point[&aggregate],
                Factor::Sum(inner) => {
                    self.sums[inner].addends.iter().map(|addend| addend.evaluate(&values)).sum()
                }
            };
            values.insert(factor, value);
        }
        values
    }

    /// Differentiates the sum with `index`, whose factors have `values`, in reverse mode. Also
    /// returns the largest contribution of any addend within it.
    fn compute_gradient(
        &self,
        index: usize,
        values: &BTreeMap<Factor, f64>,
    ) -> (Coefficients, f64) {
        let mut max_addend = 0.0;
        let (mut slopes, mut gradient) =
            (BTreeMap::from([(Factor::Sum(index), 1.0)]), Coefficients::new());
        for factor in values.keys().rev() {
            let slope = slopes.remove(factor).unwrap_or(0.0);
            match *factor {
                Factor::Aggregate(aggregate) => gradient.extend([(aggregate, slope)]),
                Factor::Sum(inner) => {
                    for addend in &self.sums[inner].addends {
                        let product = slope * addend.evaluate(values);
                        max_addend = product.abs().max(max_addend);
                        for (&operand, &exponent) in &addend.exponents {
                            *slopes.entry(operand).or_default() +=
                                product * f64::from(exponent) / values[&operand];
                        }
                    }
                }
            }
        }
        (gradient, max_addend)
    }
}
