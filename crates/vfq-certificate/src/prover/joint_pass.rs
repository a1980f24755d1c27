//! Binds several small dimensions with one pass over the rows.
//!
//! A *point* is a combination of their pieces that some row has. A *class* has the terms whose
//! functions in those dimensions are equal, and keeps the sum of its rows at every point.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use foldhash::HashSet;
use rayon::prelude::*;
use smallvec::SmallVec;
use vfq_row_proof::row_sum::{ONE, Scalar, ZERO};

use super::Result;
use super::batch::{Batch, BatchReader};
use super::date_counts::DateCounts;
use super::jobs::{Job, find_support, list_jobs, sum_functions, visit_projections, visit_runs};
use super::kernel::{Kernel, Selection};
use crate::plan::{CONSTANT, Plan, Term};

/// The most bits in a point, and in each of its dimensions.
const MAX_POINT_BITS: usize = 16;
const MAX_DIMENSION_BITS: usize = 8;

/// A factor of the terms, and the sums of their rows, by piece.
pub type Pair = [Vec<Scalar>; 2];

pub struct ClassSums {
    /// The dimensions that remain to be bound.
    pub dimensions: Range<usize>,
    /// Ascending. The first dimension has the lowest bits.
    points: Vec<u32>,
    /// For each class, by its functions in `dimensions`, the sum at each point.
    pub classes: BTreeMap<SmallVec<[u32; 4]>, Vec<Scalar>>,
}

/// Returns each row's point in `dimensions`.
fn list_points(plan: &Plan, batch: &Batch, dimensions: &Range<usize>) -> Vec<u32> {
    let mut points = vec![0; batch.row_count];
    for dimension in dimensions.clone().rev() {
        let bit_count = plan.dimensions[dimension].count_bits();
        let pieces = points.iter_mut().zip(&batch.pieces[dimension]);
        pieces.for_each(|(point, piece)| *point = *point << bit_count | piece);
    }
    points
}

fn count_bits(plan: &Plan, dimensions: Range<usize>) -> usize {
    dimensions.map(|dimension| plan.dimensions[dimension].count_bits()).sum()
}

/// Returns the value of function `id` of `dimension` at each index.
fn tabulate_function(plan: &Plan, dimension: usize, id: u32) -> Vec<Scalar> {
    let definition = &plan.dimensions[dimension];
    let mut table = vec![ZERO; 1 << definition.count_bits()];
    visit_runs(plan, &definition.functions[id as usize], |pieces, weight| {
        table[pieces.start as usize..pieces.end as usize].fill(*weight.unwrap_or(&ONE));
    });
    table
}

impl ClassSums {
    /// Returns zeros for one dimension, with each of its pieces as a point.
    pub fn from_dimension(plan: &Plan, dimension: usize, terms: &[Term]) -> Self {
        Self::new(
            dimension..dimension + 1,
            (0..plan.dimensions[dimension].piece_count).collect(),
            terms,
        )
    }

    /// Returns zeros for as many dimensions from `first` as fit the memory, if at least two do.
    /// Before the date one suffices, since a digit pass would read rows again for each set of dates.
    pub fn select_dimensions(
        reader: &mut BatchReader,
        first: usize,
        terms: &[Term],
    ) -> Result<Option<Self>> {
        let plan = reader.plan;
        let is_small = |&last: &usize| {
            plan.dimensions[last].count_bits() <= MAX_DIMENSION_BITS
                && count_bits(plan, first..last + 1) <= MAX_POINT_BITS
        };
        let dimensions = first..first + (first..plan.dimensions.len()).take_while(is_small).count();
        let min_count = if reader.date_dimension > Some(first) { 1 } else { 2 };
        if dimensions.len() < min_count {
            return Ok(None);
        }
        let mut is_used = vec![false; 1 << count_bits(plan, dimensions.clone())];
        reader.visit_batches(true, |_, batch| {
            list_points(plan, batch, &dimensions)
                .into_iter()
                .for_each(|point| is_used[point as usize] = true);
            Ok(())
        })?;
        for end in (first + min_count..=dimensions.end).rev() {
            let size = 1 << count_bits(plan, first..end);
            let is_point = |&point: &u32| {
                is_used[point as usize..].iter().step_by(size).any(|&is_used| is_used)
            };
            let points = Vec::from_iter((0..size as u32).filter(is_point));
            let class_count =
                HashSet::from_iter(terms.iter().map(|term| &term.functions[first..end])).len();
            // Binding a dimension takes a pair of tables for each of its functions.
            let scalar_count = class_count * (points.len() + (2 << MAX_DIMENSION_BITS));
            if scalar_count * size_of::<Scalar>() <= reader.limits.memory_bytes / 2 {
                return Ok(Some(Self::new(first..end, points, terms)));
            }
        }
        Ok(None)
    }

    fn new(dimensions: Range<usize>, points: Vec<u32>, terms: &[Term]) -> Self {
        let mut classes = BTreeMap::new();
        for term in terms {
            let class = SmallVec::from_slice(&term.functions[dimensions.clone()]);
            classes.entry(class).or_insert_with(|| vec![ZERO; points.len()]);
        }
        Self { dimensions, points, classes }
    }

    /// Adds the rows of `terms`. See [`BatchReader::visit_batches`] for `includes_first_rows`.
    pub fn add_rows(
        &mut self,
        reader: &mut BatchReader,
        terms: &mut [Term],
        includes_first_rows: bool,
    ) -> Result<()> {
        let (plan, dimensions, point_count) = (reader.plan, &self.dimensions, self.points.len());
        let others = dimensions.end..plan.dimensions.len();
        let date = reader.date_dimension.filter(|date| others.contains(date));
        let jobs = list_jobs(terms, date);
        let mut point_indexes = vec![0; 1 << count_bits(plan, dimensions.clone())];
        (0..).zip(&self.points).for_each(|(index, &point)| point_indexes[point as usize] = index);
        let classes = self.classes.iter_mut().map(|(class, sums)| (&class[..], Mutex::new(sums)));
        let classes = BTreeMap::from_iter(classes);
        let is_same_class = |left: &Job, right: &Job| {
            left[0].measure == right[0].measure
                && left[0].functions[dimensions.clone()] == right[0].functions[dimensions.clone()]
        };
        reader.visit_batches(includes_first_rows, |reader, batch| {
            let indexed = others.clone().filter(|&dimension| Some(dimension) != date);
            visit_projections(reader, batch, &jobs, indexed, |projection, jobs| {
                let mut points = list_points(plan, projection.batch, dimensions);
                points.iter_mut().for_each(|point| *point = point_indexes[*point as usize]);
                let max_bytes = reader.limits.memory_bytes / 8;
                let counts = date.filter(|_| projection.index.is_none()).and_then(|date| {
                    DateCounts::new(plan, projection.batch, date, (&points, point_count), max_bytes)
                });
                let runs = jobs.par_chunk_by(is_same_class);
                runs.for_each_init(
                    || Kernel::new(plan, point_count),
                    |kernel, jobs| {
                        for job in jobs.iter().take_while(|_| !(reader.limits.is_cancelled)()) {
                            let selection =
                                select_rows(plan, job, others.clone(), date, batch.scale);
                            match counts.as_ref().and_then(|counts| counts.list_steps(&selection)) {
                                Some(steps) => {
                                    steps.for_each(|(step, counts)| kernel.add_counts(step, counts))
                                }
                                None => kernel.add_rows(projection, &points, &selection),
                            }
                        }
                        let Term { functions, measure, .. } = &jobs[0][0];
                        let mut sums =
                            classes[&functions[dimensions.clone()]].lock().expect("no task panics");
                        kernel.take_sums(0..point_count, *measure, |point, sum| sums[point] += sum);
                    },
                );
            })
        })
    }

    /// Returns the pairs whose inner products add up to the claim, by piece of the first dimension.
    pub fn list_pairs(&self, plan: &Plan) -> Vec<Pair> {
        let first = self.dimensions.start;
        let bit_count = plan.dimensions[first].count_bits();
        let classes = Vec::from_iter(&self.classes);
        let sum_class = |(class, sums): &(&SmallVec<[u32; 4]>, &Vec<Scalar>)| {
            let others = self.dimensions.clone().zip(class.iter()).skip(1);
            let tables = Vec::from_iter(
                others.map(|(dimension, &id)| tabulate_function(plan, dimension, id)),
            );
            let (mut output, mut sums) = (vec![ZERO; 1 << bit_count], sums.iter());
            for run in self.points.chunk_by(|left, right| left >> bit_count == right >> bit_count) {
                let (mut rest, mut weight) = (run[0] as usize >> bit_count, ONE);
                for table in &tables {
                    weight = if weight == ZERO { ZERO } else { weight * table[rest % table.len()] };
                    rest /= table.len();
                }
                for (point, sum) in
                    run.iter().zip(&mut sums).filter(|(_, sum)| weight != ZERO && **sum != ZERO)
                {
                    output[*point as usize % (1 << bit_count)] += weight * sum;
                }
            }
            output
        };
        let create_pair = |classes: &[(&SmallVec<[u32; 4]>, &Vec<Scalar>)]| {
            let sums = classes.par_iter().map(sum_class).reduce_with(add_vectors);
            [tabulate_function(plan, first, classes[0].0[0]), sums.expect("a run has a class")]
        };
        classes.chunk_by(|left, right| left.0[0] == right.0[0]).map(create_pair).collect()
    }

    /// Removes the first dimension, given its eq table and the extension of each of its functions.
    pub fn bind_dimension(&mut self, eq_table: &[Scalar], function_values: &[Scalar]) {
        let bit_count = eq_table.len().ilog2();
        let runs = Vec::from_iter(
            self.points.chunk_by(|left, right| left >> bit_count == right >> bit_count),
        );
        let mut merged = BTreeMap::<_, Vec<_>>::new();
        for (class, sums) in std::mem::take(&mut self.classes) {
            merged.entry(SmallVec::from_slice(&class[1..])).or_default().push((class[0], sums));
        }
        let merge_classes = |(class, members): (_, Vec<(u32, Vec<Scalar>)>)| {
            let mut output = vec![ZERO; runs.len()];
            for (id, sums) in members {
                let weights = Vec::from_iter(
                    eq_table.iter().map(|weight| function_values[id as usize] * weight),
                );
                let mut sums = sums.iter();
                for (run, output) in runs.iter().zip(&mut output) {
                    for (point, sum) in run.iter().zip(&mut sums).filter(|(_, sum)| **sum != ZERO) {
                        *output += weights[*point as usize % weights.len()] * sum;
                    }
                }
            }
            (class, output)
        };
        self.classes = merged.into_par_iter().map(merge_classes).collect();
        self.points = runs.iter().map(|run| run[0] >> bit_count).collect();
        self.dimensions.start += 1;
    }
}

/// Returns the selection of `job`, whose terms differ at most in `date`.
fn select_rows<'a>(
    plan: &Plan,
    job: Job<'a>,
    mut dimensions: Range<usize>,
    date: Option<usize>,
    scale: Scalar,
) -> Selection<'a> {
    let get_function = |dimension: usize| {
        &plan.dimensions[dimension].functions[job[0].functions[dimension] as usize]
    };
    let mut selection = Selection::new(&job[0], dimensions.clone());
    if let Some(date) = date.filter(|&date| job.iter().any(|term| term.functions[date] != CONSTANT))
    {
        let steps = sum_functions(plan, job, date, scale);
        selection.window = Some((date, find_support(&steps)));
        // A grouping's table can take the weight of one term, which spares a multiplication a row.
        if job.len() > 1
            || dimensions.all(|other| other == date || get_function(other).grouping.is_none())
        {
            selection.replaced = Some((date, steps));
            return selection;
        }
    }
    selection.scale = Some(scale * job.iter().map(|term| term.weight).sum::<Scalar>());
    selection
}

pub fn add_vectors(mut sums: Vec<Scalar>, terms: Vec<Scalar>) -> Vec<Scalar> {
    sums.iter_mut().zip(terms).for_each(|(sum, term)| *sum += term);
    sums
}
