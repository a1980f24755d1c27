//! The prover of the sumcheck on `Σ D(x) W(x)`, where D counts rows and W is the sum of the terms.
//!
//! It binds one dimension after the other. Terms whose unbound functions are equal merge, so each
//! pass has fewer terms than the one before.

use vfq_row_proof::row_sum::{ONE, Scalar, ZERO, build_eq_table};

use super::Result;
use super::batch::{BatchReader, BoundDigit};
use super::digit_pass::Digit;
use super::jobs::{Projection, list_jobs};
use super::joint_pass::{ClassSums, Pair};
use super::kernel::{Kernel, Selection};
use crate::plan::{CONSTANT, Plan, Term, VERSION};
use crate::sumcheck::Sumcheck;

/// The most bits in a digit. A function's step costs a multiplication for each of its values.
const MAX_DIGIT_BITS: usize = 7;

pub struct Reduction<'a, 'b> {
    plan: &'a Plan<'a>,
    reader: BatchReader<'a>,
    sumcheck: &'a mut Sumcheck<'b>,
    /// The terms, with the extensions of their bound functions in their weights.
    terms: Vec<Term>,
    /// The eq table of each bound dimension.
    eq_tables: Vec<Vec<Scalar>>,
}

impl<'a, 'b> Reduction<'a, 'b> {
    pub fn new(plan: &'a Plan, reader: BatchReader<'a>, sumcheck: &'a mut Sumcheck<'b>) -> Self {
        Self { plan, reader, sumcheck, terms: plan.terms.clone(), eq_tables: Vec::new() }
    }

    /// Runs every round. Returns the eq table of each dimension and of the measure, and the
    /// extension of D at their point.
    pub fn bind_dimensions(mut self) -> Result<(Vec<Vec<Scalar>>, Scalar)> {
        self.bind_version()?;
        while self.eq_tables.len() < self.plan.dimensions.len() {
            let dimension = self.eq_tables.len();
            match ClassSums::select_dimensions(&mut self.reader, dimension, &self.terms)? {
                Some(mut sums) => {
                    sums.add_rows(&mut self.reader, &mut self.terms, true)?;
                    self.bind_classes(sums);
                }
                None => self.bind_digits(dimension)?,
            }
        }
        let row_total = self.bind_measure()?;
        Ok((self.eq_tables, row_total))
    }

    /// Reads only appended rows. The sum of the others is what they leave of the claimed total.
    fn bind_version(&mut self) -> Result<()> {
        let mut sums = ClassSums::from_dimension(self.plan, VERSION, &self.terms);
        #[cfg_attr(not(test), expect(unused_mut))]
        let mut includes_first_rows = false;
        expose_to_tests!(IncludesFirstRows(&mut includes_first_rows));
        sums.add_rows(&mut self.reader, &mut self.terms, includes_first_rows)?;
        for (class, sums) in sums.classes.iter_mut().filter(|_| !includes_first_rows) {
            let last_piece = class[0] as usize - 1;
            sums[0] =
                self.plan.version_totals[last_piece] - sums[..=last_piece].iter().sum::<Scalar>();
        }
        self.bind_classes(sums);
        Ok(())
    }

    fn bind_classes(&mut self, mut sums: ClassSums) {
        for dimension in sums.dimensions.clone() {
            let bit_count = self.plan.dimensions[dimension].count_bits();
            let eq_table =
                build_eq_table(ONE, &self.run_rounds(sums.list_pairs(self.plan), bit_count));
            let function_values = self.plan.evaluate_functions(dimension, &eq_table);
            sums.bind_dimension(&eq_table, &function_values);
            self.reader.digits.push(BoundDigit { dimension, shift: 0, eq_table: eq_table.clone() });
            self.finish_dimension(eq_table, &function_values);
        }
    }

    fn bind_digits(&mut self, dimension: usize) -> Result<()> {
        let (mut terms, mut point) = (std::mem::take(&mut self.terms), Vec::new());
        let (jobs, total_bit_count) =
            (list_jobs(&mut terms, Some(dimension)), self.plan.dimensions[dimension].count_bits());
        for remaining_digit_count in (1..=total_bit_count.div_ceil(MAX_DIGIT_BITS)).rev() {
            let (shift, bound_table) = (point.len(), build_eq_table(ONE, &point));
            let bit_count = (total_bit_count - shift) / remaining_digit_count;
            let pairs =
                Digit { dimension, bit_count, bound_table }.list_pairs(&mut self.reader, &jobs)?;
            point.extend(self.run_rounds(pairs, bit_count));
            let eq_table = build_eq_table(ONE, &point[shift..]);
            self.reader.digits.push(BoundDigit { dimension, shift, eq_table });
        }
        self.terms = terms;
        let eq_table = build_eq_table(ONE, &point);
        let function_values = self.plan.evaluate_functions(dimension, &eq_table);
        self.finish_dimension(eq_table, &function_values);
        Ok(())
    }

    /// Moves the next dimension's `function_values` into the weights, and merges equal terms.
    fn finish_dimension(&mut self, eq_table: Vec<Scalar>, function_values: &[Scalar]) {
        let dimension = self.eq_tables.len();
        self.eq_tables.push(eq_table);
        for term in &mut self.terms {
            term.weight *= function_values[term.functions[dimension] as usize];
            term.functions[dimension] = CONSTANT;
        }
        let merge_job = |job: &[Term]| Term {
            weight: job.iter().map(|term| term.weight).sum(),
            ..job[0].clone()
        };
        self.terms = list_jobs(&mut self.terms, None).into_iter().map(merge_job).collect();
    }

    /// Returns the extension of D.
    fn bind_measure(&mut self) -> Result<Scalar> {
        let (plan, bit_count) = (self.plan, self.plan.list_bit_counts().last().unwrap_or(0));
        let [mut weights, mut sums] = [(); 2].map(|()| vec![ZERO; 1 << bit_count]);
        self.terms.iter().for_each(|term| weights[term.measure] += term.weight);
        self.reader.visit_batches(true, |_, batch| {
            let (mut kernel, points) = (Kernel::new(plan, 1), vec![0; batch.row_count]);
            for (measure, total) in sums[..=plan.measures.len()].iter_mut().enumerate() {
                let term = &Term { weight: ONE, functions: Default::default(), measure };
                kernel.add_rows(
                    &Projection { batch, index: None },
                    &points,
                    &Selection::new(term, 0..0),
                );
                kernel.take_sums(0..1, measure, |_, sum| *total += batch.scale * sum);
            }
            Ok(())
        })?;
        let eq_table =
            build_eq_table(ONE, &self.run_rounds(vec![[weights, sums.clone()]], bit_count));
        let row_total = sums.iter().zip(&eq_table).map(|(sum, weight)| *sum * weight).sum();
        self.eq_tables.push(eq_table);
        Ok(row_total)
    }

    /// Proves the sum of the inner products of `pairs`, from the lowest bit. Returns the challenges.
    fn run_rounds(&mut self, mut pairs: Vec<Pair>, bit_count: usize) -> Vec<Scalar> {
        let run_round = |_| {
            let mut coefficients = [ZERO; 2];
            for [left, right] in &pairs {
                for ([a, b], [c, d]) in left.as_chunks().0.iter().zip(right.as_chunks().0) {
                    coefficients[0] += *a * c;
                    coefficients[1] += (*b - a) * (*d - c);
                }
            }
            expose_to_tests!(Round(&mut coefficients, &pairs, self.sumcheck));
            let challenge = self
                .sumcheck
                .exchange_round(Some(coefficients))
                .expect("the prover reads no message");
            for table in pairs.iter_mut().flatten() {
                *table = table
                    .as_chunks()
                    .0
                    .iter()
                    .map(|[low, high]| challenge * (*high - low) + low)
                    .collect();
            }
            challenge
        };
        (0..bit_count).map(run_round).collect()
    }
}
