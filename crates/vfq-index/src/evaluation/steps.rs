//! Step functions of ranks: large sets, classes, prefixes and listed values.

use crate::simd::{Block, Simd};

/// The function has `value` from the rank `start` up to the next step.
#[derive(Clone, Copy)]
pub struct Step {
    pub start: u32,
    pub value: u32,
}

/// A step function in the form that is fastest for some number of rows. Its result is arbitrary
/// below the first step.
pub enum StepFunction {
    /// Each row is compared with every step.
    Comparisons(Vec<Step>),
    /// The values from the rank `start` on. Ranks outside have the nearest one.
    Table {
        start: u32,
        values: Vec<u32>,
    },
    Search(Vec<Step>),
}

impl StepFunction {
    /// Prepares the ascending, nonempty `steps` for about `row_count` rows.
    pub fn new(steps: Vec<Step>, row_count: usize) -> Self {
        let start = steps[1.min(steps.len() - 1)].start.saturating_sub(1);
        let last = steps[steps.len() - 1];
        let table_length = (last.start - start) as usize + 1;
        // In eighths of a cycle.
        let comparison_cost = row_count * steps.len();
        let table_cost = row_count * 12 + table_length * 2 + steps.len() * 64;
        let search_cost = row_count * 24 * (steps.len().ilog2() as usize + 1);
        if comparison_cost <= table_cost.min(search_cost) {
            return Self::Comparisons(steps);
        }
        if search_cost <= table_cost || table_length > 1 << 23 {
            return Self::Search(steps);
        }
        let mut values = Vec::with_capacity(table_length);
        for [step, next] in steps.array_windows() {
            values.resize((next.start - start) as usize, step.value);
        }
        values.push(last.value);
        Self::Table { start, values }
    }

    /// Adds `factor` times the function of each of `ranks` to `totals`.
    pub fn add_values(
        &self,
        simd: Simd,
        ranks: &[Block<u32>],
        factor: u32,
        totals: &mut [Block<u32>],
    ) {
        simd.vectorize(
            #[inline(always)]
            |_| match self {
                Self::Comparisons(steps) => {
                    for (ranks, totals) in ranks.iter().zip(totals) {
                        let mut values = [steps[0].value; _];
                        for step in &steps[1..] {
                            for (value, &rank) in values.iter_mut().zip(ranks) {
                                *value = if rank >= step.start { step.value } else { *value };
                            }
                        }
                        add_products(&[values], factor, std::slice::from_mut(totals), |value| {
                            value
                        });
                    }
                }
                Self::Table { start, values } => {
                    let (start, last_index) = (*start, values.len() - 1);
                    add_products(ranks, factor, totals, |rank| {
                        values[(rank.saturating_sub(start) as usize).min(last_index)]
                    });
                }
                Self::Search(steps) => add_products(ranks, factor, totals, |rank| {
                    steps[steps[1..].partition_point(|step| step.start <= rank)].value
                }),
            },
        );
    }
}

/// Adds `factor * function(input)` to each total. The arithmetic wraps, because rows that are not
/// selected have arbitrary values.
#[inline(always)]
pub fn add_products<T: Copy>(
    inputs: &[Block<T>],
    factor: u32,
    totals: &mut [Block<u32>],
    function: impl Fn(T) -> u32,
) {
    for (total, &input) in totals.as_flattened_mut().iter_mut().zip(inputs.as_flattened()) {
        *total = total.wrapping_add(function(input).wrapping_mul(factor));
    }
}
