//! Binds one *digit* of a dimension, a few bits, with one pass over the rows.
//!
//! A *block* has the indexes that differ only in the digit. Within a block, any function is a sum of
//! unit steps, so the sums of all terms fit one matrix with a row for each position of a step.

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;
use vfq_row_proof::row_sum::{ONE, Scalar, ZERO};

use super::Result;
use super::batch::BatchReader;
use super::jobs::{
    Job, Projection, Steps, find_support, merge_steps, sum_functions, visit_projections,
};
use super::joint_pass::{Pair, add_vectors};
use super::kernel::{Kernel, PointTargets, Selection};
use crate::plan::{CONSTANT, Term};

/// The fewest jobs that repay merging the rows that they cannot tell apart.
const MIN_MERGED_JOB_COUNT: usize = 4;

/// Multiplying the sums of a grouping's runs must spare this many multiplications of rows for each.
const ROWS_PER_PRODUCT: usize = 4;

/// The memory of a task for each point: its three sums, and a step.
const POINT_BYTES: usize = 200;

type JobGroups<'a> = BTreeMap<(usize, usize), Vec<Job<'a>>>;

pub struct Digit {
    pub dimension: usize,
    pub bit_count: usize,
    /// The eq table of the dimension's lower bits, which are bound.
    pub bound_table: Vec<Scalar>,
}

/// Returns `steps` after the lowest bits are bound. `suffix_sums` has, for each value of those bits,
/// the sum of their eq table from there on.
fn fold_steps(steps: Steps, suffix_sums: &[Scalar]) -> Steps {
    if suffix_sums.len() == 1 {
        return steps;
    }
    let (mut folded, shift) = (Steps::new(), suffix_sums.len().ilog2());
    for run in steps.chunk_by(|left, right| left.0 >> shift == right.0 >> shift) {
        let parts =
            run.iter().map(|(piece, step)| suffix_sums[*piece as usize % suffix_sums.len()] * step);
        let (part, total): (Scalar, Scalar) = (parts.sum(), run.iter().map(|step| step.1).sum());
        folded.extend([(run[0].0 >> shift, part), ((run[0].0 >> shift) + 1, total - part)]);
    }
    merge_steps(folded)
}

impl Digit {
    /// Returns the pairs whose inner products add up to the claim, by value of the digit. The terms
    /// of each of `jobs` must differ only in the digit's dimension.
    pub fn list_pairs(&self, reader: &mut BatchReader, jobs: &[Job]) -> Result<Vec<Pair>> {
        let (plan, dimension, size) = (reader.plan, self.dimension, 1 << self.bit_count);
        let (shift, others) =
            (self.bound_table.len().ilog2(), dimension + 1..plan.dimensions.len());
        let point_count = ((plan.dimensions[dimension].piece_count - 1) >> shift) as usize + 1;
        let mut suffix_sums = self.bound_table.clone();
        for index in (1..suffix_sums.len()).rev() {
            suffix_sums[index - 1] = suffix_sums[index - 1] + suffix_sums[index];
        }
        let (groups, other_jobs) = group_jobs(jobs, &others);
        let mut matrix = vec![ZERO; size * size];
        reader.visit_batches(true, |reader, batch| {
            let is_sorted = reader.date_dimension == Some(dimension) && shift == 0;
            let mut add_jobs = |projection: &Projection,
                                jobs: &[Job],
                                is_merged: bool,
                                replaced: Option<(usize, Steps)>| {
                let points = Vec::from_iter(
                    projection.batch.pieces[dimension].iter().map(|piece| piece >> shift),
                );
                let run_task = |jobs: &[Job]| {
                    let (mut kernel, mut matrix) =
                        (Kernel::new(plan, point_count), vec![ZERO; size * size]);
                    for job in jobs.iter().take_while(|_| !(reader.limits.is_cancelled)()) {
                        let steps = fold_steps(
                            sum_functions(plan, job, dimension, batch.scale),
                            &suffix_sums,
                        );
                        let Range { start, end } = find_support(&steps);
                        let blocks = start - start % size as u32..end.next_multiple_of(size as u32);
                        let window = is_sorted.then_some((dimension, blocks));
                        let measure = if is_merged { 0 } else { job[0].measure };
                        let term = &Term { measure, ..job[0].clone() };
                        let run_count = projection.count_runs(plan, term).filter(|_| is_merged);
                        let targets = run_count.and_then(|run_count| {
                            let targets = merge_blocks(&steps, point_count, size);
                            let product_count = run_count * targets.distinct.len();
                            (product_count * ROWS_PER_PRODUCT < projection.count_rows(plan, term))
                                .then_some(targets)
                        });
                        if let Some(targets) = targets {
                            kernel.add_runs(projection, &points, term, &targets);
                        } else {
                            let (replaced, selection) =
                                (replaced.clone(), Selection::new(term, others.clone()));
                            kernel.add_rows(
                                projection,
                                &points,
                                &Selection { window, replaced, ..selection },
                            );
                        }
                        add_blocks(&mut kernel, point_count, measure, &steps, &mut matrix);
                    }
                    matrix
                };
                // Each running task has a kernel, with sums for every point.
                let max_task_count = reader.limits.memory_bytes / 4 / (point_count * POINT_BYTES);
                let thread_count = rayon::current_num_threads();
                let task_count =
                    if thread_count <= max_task_count { 16 * thread_count } else { max_task_count };
                let task_size = jobs.len().div_ceil(task_count.max(1)).max(1);
                if let Some(sums) =
                    jobs.par_chunks(task_size).map(run_task).reduce_with(add_vectors)
                {
                    matrix = add_vectors(sums, std::mem::take(&mut matrix));
                }
            };
            for (&(indexed, measure), jobs) in &groups {
                reader.limits.check_cancellation()?;
                let batch = &batch.merge_rows(plan, (indexed, measure), (dimension, shift));
                let offsets = &batch.list_offsets(indexed, plan.dimensions[indexed].piece_count);
                let projection = &Projection { batch, index: Some((indexed, offsets)) };
                // The jobs that do not read `dimension` add up to one function of `indexed`.
                let (constant_jobs, jobs): (Vec<Job>, Vec<Job>) = (jobs.iter())
                    .partition(|job| job.iter().all(|term| term.functions[dimension] == CONSTANT));
                add_jobs(projection, &jobs, true, None);
                if let terms @ [first, ..] = &constant_jobs.concat()[..] {
                    let steps = sum_functions(plan, terms, indexed, ONE);
                    let mut term = Term { weight: ONE, ..first.clone() };
                    term.functions[indexed] = CONSTANT;
                    add_jobs(projection, &[&[term]], true, Some((indexed, steps)));
                }
            }
            visit_projections(reader, batch, &other_jobs, others.clone(), |projection, jobs| {
                add_jobs(projection, jobs, false, None)
            })
        })?;
        let create_step =
            |start| (0..size).map(|index| if index >= start { ONE } else { ZERO }).collect();
        Ok(matrix
            .chunks(size)
            .enumerate()
            .map(|(start, sums)| [create_step(start), sums.to_vec()])
            .collect())
    }
}

/// Groups the `jobs` that read exactly one of `dimensions`, by that and by their measure. Also
/// returns the other jobs, and those of small groups.
fn group_jobs<'a>(jobs: &[Job<'a>], dimensions: &Range<usize>) -> (JobGroups<'a>, Vec<Job<'a>>) {
    let (mut groups, mut others) = (JobGroups::new(), Vec::new());
    for &job in jobs {
        let mut read = dimensions.clone().filter(|&other| job[0].functions[other] != CONSTANT);
        match (read.next(), read.next()) {
            (Some(indexed), None) => groups.entry((indexed, job[0].measure)).or_default().push(job),
            _ => others.push(job),
        }
    }
    let small_groups = groups.extract_if(.., |_, jobs| jobs.len() < MIN_MERGED_JOB_COUNT);
    others.extend(small_groups.flat_map(|(_, jobs)| jobs));
    (groups, others)
}

/// Maps consecutive blocks without `steps` to the first of them, which [`add_blocks`] treats alike,
/// and to no point if the function is 0 there.
fn merge_blocks(mut steps: &[(u32, Scalar)], point_count: usize, size: usize) -> PointTargets {
    let (mut targets, mut value, mut first_flat_start) = (PointTargets::default(), ZERO, None);
    for start in (0..point_count).step_by(size) {
        let block_steps;
        (block_steps, steps) =
            steps.split_at(steps.partition_point(|step| (step.0 as usize) < start + size));
        let target_start = if block_steps.is_empty() {
            (value != ZERO).then(|| *first_flat_start.get_or_insert(start))
        } else {
            first_flat_start = None;
            Some(start)
        };
        for index in 0..size.min(point_count - start) {
            targets.by_point.push(target_start.map(|target| (target + index) as u32));
            targets.distinct.extend((target_start == Some(start)).then_some(start + index));
        }
        value += block_steps.iter().map(|step| step.1).sum::<Scalar>();
    }
    targets
}

/// Takes the sums of `kernel`, and adds each block's to the rows of `matrix`, times `steps`.
fn add_blocks(
    kernel: &mut Kernel,
    point_count: usize,
    measure: usize,
    mut steps: &[(u32, Scalar)],
    matrix: &mut [Scalar],
) {
    let (size, mut value, mut sums) = (matrix.len().isqrt(), ZERO, Vec::new());
    for start in (0..point_count).step_by(size) {
        let block_steps;
        (block_steps, steps) =
            steps.split_at(steps.partition_point(|step| (step.0 as usize) < start + size));
        sums.clear();
        let points = start..point_count.min(start + size);
        kernel.take_sums(points, measure, |point, sum| sums.push((point - start, sum)));
        let first_step = (value != ZERO).then_some((start as u32, value));
        for (piece, step) in first_step.iter().chain(block_steps) {
            let row = &mut matrix[(*piece as usize - start) * size..][..size];
            sums.iter().for_each(|(index, sum)| row[*index] += *step * sum);
        }
        value += block_steps.iter().map(|step| step.1).sum::<Scalar>();
    }
}
