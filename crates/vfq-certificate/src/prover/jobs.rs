//! Groups terms into jobs that read the same rows, and sorts a batch so that they read few.

use std::collections::BTreeMap;
use std::ops::Range;

use vfq_row_proof::row_sum::{Scalar, ZERO};

use super::Result;
use super::batch::{Batch, BatchReader};
use crate::plan::{CONSTANT, Plan, StepFunction, Term};

/// A sorted copy costs about as much as this many reads of each row.
const SORT_READ_COUNT: usize = 32;

/// Terms that have the same measure, and equal functions in every unbound dimension but one.
pub type Job<'a> = &'a [Term];

/// A function as its changes: ascending pieces, each with the difference from the value before.
pub type Steps = Vec<(u32, Scalar)>;

/// The rows of a batch in the order of one dimension, and then by date.
pub struct Projection<'a> {
    pub batch: &'a Batch,
    /// The dimension, and the first row of each of its pieces. Without it, the order is the batch's.
    pub index: Option<(usize, &'a [usize])>,
}

impl Projection<'_> {
    /// Returns the most runs of one group that `term` has in the index, if it groups by that.
    pub fn count_runs(&self, plan: &Plan, term: &Term) -> Option<usize> {
        let (dimension, _) = self.index?;
        let function = &plan.dimensions[dimension].functions[term.functions[dimension] as usize];
        Some(plan.groupings[function.grouping?].len() + function.ranges.len())
    }

    /// Returns the number of rows that the index leaves for `term`.
    pub fn count_rows(&self, plan: &Plan, term: &Term) -> usize {
        let Some((dimension, offsets)) = self.index else { return self.batch.row_count };
        let function = &plan.dimensions[dimension].functions[term.functions[dimension] as usize];
        let count =
            |range: &Range<u32>| offsets[range.end as usize] - offsets[range.start as usize];
        function.ranges.iter().map(count).sum()
    }
}

/// Sorts `terms`, and returns the jobs whose terms differ only in `merged_dimension`.
pub fn list_jobs(terms: &mut [Term], merged_dimension: Option<usize>) -> Vec<Job<'_>> {
    let compare = |left: &Term, right: &Term| {
        let functions = left.functions.iter().zip(&right.functions).enumerate();
        let mut others = functions.filter(|&(dimension, _)| Some(dimension) != merged_dimension);
        let order = others.find_map(|(_, (left, right))| (left != right).then(|| left.cmp(right)));
        left.measure.cmp(&right.measure).then(order.unwrap_or(std::cmp::Ordering::Equal))
    };
    terms.sort_unstable_by(compare);
    terms.chunk_by(|left, right| compare(left, right).is_eq()).collect()
}

/// Calls `visit` for each range of pieces in which `function` is one group's weight, or 1.
pub fn visit_runs(
    plan: &Plan,
    function: &StepFunction,
    mut visit: impl FnMut(Range<u32>, Option<&Scalar>),
) {
    for range in &function.ranges {
        visit_range_runs(plan, function.grouping, range.clone(), &mut visit);
    }
}

/// Like [`visit_runs`], for the function of `grouping` within one `range`.
fn visit_range_runs(
    plan: &Plan,
    grouping: Option<usize>,
    range: Range<u32>,
    visit: &mut impl FnMut(Range<u32>, Option<&Scalar>),
) {
    let Some(steps) = grouping.map(|index| &plan.groupings[index]) else {
        return visit(range, None);
    };
    let (mut index, mut start) = (steps.partition_point(|step| step.0 <= range.start), range.start);
    while start < range.end {
        let end = steps.get(index).map_or(range.end, |next| next.0.min(range.end));
        visit(start..end, Some(&steps[index - 1].1));
        (index, start) = (index + 1, end);
    }
}

/// Returns `scale` times the weighted sum of the functions of `job` in `dimension`.
pub fn sum_functions(plan: &Plan, job: Job, dimension: usize, scale: Scalar) -> Steps {
    // The terms of a grouping are added up first, so its runs are visited once for all of them.
    let mut factors = BTreeMap::<_, Steps>::new();
    for term in job {
        let function = &plan.dimensions[dimension].functions[term.functions[dimension] as usize];
        let (weight, steps) = (term.weight * scale, factors.entry(function.grouping).or_default());
        steps.extend(function.ranges.iter().flat_map(|it| [(it.start, weight), (it.end, -weight)]));
    }
    let mut steps = factors.remove(&None).unwrap_or_default();
    for (grouping, factor_steps) in factors {
        let mut factor = ZERO;
        for &[(start, step), (end, _)] in merge_steps(factor_steps).array_windows() {
            factor += step;
            if factor == ZERO {
                continue;
            }
            visit_range_runs(plan, grouping, start..end, &mut |pieces, group_weight| {
                let value = group_weight.map_or(factor, |group_weight| factor * group_weight);
                match steps.last_mut() {
                    Some(last) if last.0 == pieces.start => last.1 += value,
                    _ => steps.push((pieces.start, value)),
                }
                steps.push((pieces.end, -value));
            });
        }
    }
    merge_steps(steps)
}

/// Returns the pieces outside which the function of `steps` is zero.
pub fn find_support(steps: &Steps) -> Range<u32> {
    steps.first().zip(steps.last()).map_or(0..0, |(first, last)| first.0..last.0)
}

/// Sorts `steps`, and adds up those at one piece.
pub fn merge_steps(mut steps: Steps) -> Steps {
    steps.sort_unstable_by_key(|step| step.0);
    steps.dedup_by(|next, previous| {
        let is_same_piece = next.0 == previous.0;
        if is_same_piece {
            previous.1 += next.1;
        }
        is_same_piece
    });
    steps.retain(|step| step.1 != ZERO);
    steps
}

/// Divides `jobs` among projections of `batch` by one of `dimensions`, in which the terms of a job
/// must agree. Calls `visit` with each projection and its jobs, in their order.
pub fn visit_projections<'a>(
    reader: &BatchReader,
    batch: &Batch,
    jobs: &[Job<'a>],
    dimensions: impl Iterator<Item = usize>,
    mut visit: impl FnMut(&Projection, &[Job<'a>]),
) -> Result<()> {
    // Each dimension with its offsets, and with the number of rows that each function selects.
    let mut candidates = Vec::new();
    for dimension in dimensions {
        if jobs.iter().any(|job| job[0].functions[dimension] != CONSTANT) {
            let definition = &reader.plan.dimensions[dimension];
            let offsets = batch.list_offsets(dimension, definition.piece_count);
            let count_rows =
                |range: &Range<u32>| offsets[range.end as usize] - offsets[range.start as usize];
            let counts = definition
                .functions
                .iter()
                .map(|function| function.ranges.iter().map(count_rows).sum());
            let counts: Vec<usize> = counts.collect();
            candidates.push((dimension, offsets, counts));
        }
    }
    let select_candidate = |candidates: &[(usize, _, Vec<usize>)], job: Job| {
        let counts = candidates
            .iter()
            .map(|(dimension, _, counts)| counts[job[0].functions[*dimension] as usize]);
        counts.zip(0..).min().filter(|&(count, _)| count < batch.row_count)
    };
    let mut savings = vec![0; candidates.len()];
    let mut jobs = jobs.to_vec();
    jobs.retain(|job| {
        select_candidate(&candidates, job).is_none_or(|(count, index): (_, usize)| {
            savings[index] += batch.row_count - count;
            count > 0
        })
    });
    let mut savings = savings.into_iter();
    candidates.retain(|_| savings.next() > Some(SORT_READ_COUNT * batch.row_count));
    let mut job_lists = vec![Vec::new(); candidates.len() + 1];
    for job in jobs {
        job_lists[select_candidate(&candidates, job).map_or(0, |(_, index)| index + 1)].push(job);
    }
    visit(&Projection { batch, index: None }, &job_lists[0]);
    for ((dimension, offsets, _), jobs) in candidates.iter().zip(&job_lists[1..]) {
        reader.limits.check_cancellation()?;
        let batch = &batch.sort_rows(*dimension, offsets);
        visit(&Projection { batch, index: Some((*dimension, offsets)) }, jobs);
    }
    // A cancelled `visit` skips jobs.
    reader.limits.check_cancellation()
}
