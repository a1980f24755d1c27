//! Counts of rows by point and date. They spare a joint pass the rows of jobs without a condition
//! on a code, which would read the whole batch.

use vfq_row_proof::row_sum::Scalar;

use super::batch::Batch;
use super::kernel::Selection;
use crate::plan::{CONSTANT, Plan};

pub struct DateCounts {
    /// For each piece of the date and then for each point, the number of rows from that piece on.
    counts: Vec<u32>,
    point_count: usize,
    row_count: usize,
}

impl DateCounts {
    /// Returns `None` if the rows have weights, or if the counts would not save time or exceed
    /// `max_bytes`. `points` has each row's point.
    pub fn new(
        plan: &Plan,
        batch: &Batch,
        date: usize,
        (points, point_count): (&[u32], usize),
        max_bytes: usize,
    ) -> Option<Self> {
        let size = (plan.dimensions[date].piece_count as usize + 1) * point_count;
        let row_count = batch.row_count;
        if batch.weights.is_some()
            || row_count < 2 * point_count
            || size * size_of::<u32>() > max_bytes
        {
            return None;
        }
        let mut counts = vec![0; size];
        for (&piece, &point) in batch.pieces[date].iter().zip(points) {
            counts[piece as usize * point_count + point as usize] += 1;
        }
        (point_count..size).rev().for_each(|index| counts[index - point_count] += counts[index]);
        Some(Self { counts, point_count, row_count })
    }

    /// Returns each step of the date's function with the counts that it applies to, if `selection`
    /// only counts rows by date and has few enough steps.
    pub fn list_steps<'a>(
        &'a self,
        selection: &'a Selection,
    ) -> Option<impl Iterator<Item = (&'a Scalar, &'a [u32])>> {
        let (Selection { term, dimensions, .. }, (date, steps)) =
            (selection, selection.replaced.as_ref()?);
        let is_applicable = term.measure == 0
            && dimensions.clone().all(|other| other == *date || term.functions[other] == CONSTANT)
            && steps.len() * self.point_count <= self.row_count;
        is_applicable.then(|| {
            steps.iter().map(|(piece, step)| {
                (step, &self.counts[*piece as usize * self.point_count..][..self.point_count])
            })
        })
    }
}
