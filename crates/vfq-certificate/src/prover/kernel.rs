//! The innermost loop: adds the weight of each row that a job selects to the sum of its point.

use std::ops::Range;

use smallvec::SmallVec;
use vfq_row_proof::row_sum::{ONE, Scalar, ZERO};

use super::jobs::{Projection, Steps, visit_runs};
use super::wide_sum::WideSum;
use crate::plan::{CONSTANT, Plan, Term};

/// The rows that are filtered at once, so that their indexes stay in the cache.
const BLOCK_ROW_COUNT: usize = 2_048;
/// The fewest rows of a piece for which a search by date saves time.
const MIN_SEARCHED_ROW_COUNT: usize = 64;

/// A function of one dimension, as the index of each piece's value. Index 0 is the value 0.
#[derive(Default)]
struct PieceTable {
    value_indexes: Vec<u32>,
    values: Vec<Scalar>,
    /// The pieces whose index is not 0.
    ranges: Vec<Range<u32>>,
}

/// The sums of one thread, by point.
struct PointSums {
    /// The weights of all rows, or with a measure those of the rows in which it is not NULL.
    weights: Vec<WideSum>,
    null_weights: Vec<WideSum>,
    /// The weights times the measure's keys.
    keys: Vec<WideSum>,
}

/// What a job reads in one projection.
pub struct Selection<'a> {
    /// Has the measure, and the functions of `dimensions`.
    pub term: &'a Term,
    /// The unbound dimensions whose functions apply to a row.
    pub dimensions: Range<usize>,
    /// One of `dimensions`, and a function that replaces the term's.
    pub replaced: Option<(usize, Steps)>,
    /// A factor of every row.
    pub scale: Option<Scalar>,
    /// The dimension by which the batch is sorted, and the only pieces of it that matter.
    pub window: Option<(usize, Range<u32>)>,
}

/// The points that receive the sums of the others.
#[derive(Default)]
pub struct PointTargets {
    /// For each point, its target, unless its rows do not count.
    pub by_point: Vec<Option<u32>>,
    pub distinct: Vec<usize>,
}

pub struct Kernel<'a> {
    plan: &'a Plan<'a>,
    tables: Vec<PieceTable>,
    sums: PointSums,
    selected_rows: Vec<u32>,
}

impl<'a> Selection<'a> {
    pub fn new(term: &'a Term, dimensions: Range<usize>) -> Self {
        Self { term, dimensions, replaced: None, scale: None, window: None }
    }
}

impl PieceTable {
    fn clear(&mut self, piece_count: u32) {
        self.value_indexes.resize(piece_count as usize, 0);
        for range in self.ranges.drain(..) {
            self.value_indexes[range.start as usize..range.end as usize].fill(0);
        }
        self.values.clear();
        self.values.push(ZERO);
    }

    fn add_run(&mut self, pieces: Range<u32>, value: Scalar) {
        if self.values.last() != Some(&value) {
            self.values.push(value);
        }
        self.value_indexes[pieces.start as usize..pieces.end as usize]
            .fill(self.values.len() as u32 - 1);
        match self.ranges.last_mut() {
            Some(last) if last.end == pieces.start => last.end = pieces.end,
            _ => self.ranges.push(pieces),
        }
    }

    /// Returns each value times each of `other`, or nothing if those are over `max_count`.
    fn tabulate_products(&self, other: &Self, max_count: usize) -> Vec<Scalar> {
        if self.values.len() * other.values.len() > max_count {
            return Vec::new();
        }
        let multiply = |&left: &Scalar| other.values.iter().map(move |right| left * right);
        self.values.iter().flat_map(multiply).collect()
    }

    #[inline(always)]
    fn get_value(&self, piece: u32) -> &Scalar {
        &self.values[self.value_indexes[piece as usize] as usize]
    }
}

impl PointSums {
    #[inline(always)]
    fn add_rows<Weight: std::borrow::Borrow<Scalar>>(
        &mut self,
        rows: impl Iterator<Item = usize>,
        (points, keys): (&[u32], Option<&[u64]>),
        get_weight: impl Fn(usize) -> Weight,
    ) {
        let weights = &mut self.weights[..];
        let Some(keys) = keys else {
            for row in rows {
                weights[points[row] as usize].add_scalar(get_weight(row).borrow());
            }
            return;
        };
        for row in rows {
            let (point, weight) = (points[row] as usize, get_weight(row));
            if keys[row] == 0 {
                self.null_weights[point].add_scalar(weight.borrow());
            } else {
                weights[point].add_scalar(weight.borrow());
                self.keys[point].add_multiple(weight.borrow(), keys[row]);
            }
        }
    }
}

impl<'a> Kernel<'a> {
    pub fn new(plan: &'a Plan, point_count: usize) -> Self {
        let [weights, null_weights, keys] = [(); 3].map(|()| vec![WideSum::default(); point_count]);
        Self {
            plan,
            tables: plan.dimensions.iter().map(|_| PieceTable::default()).collect(),
            sums: PointSums { weights, null_weights, keys },
            selected_rows: vec![0; BLOCK_ROW_COUNT],
        }
    }

    /// Calls `visit` with each of `points` that has rows and with its sum, which it resets. All rows
    /// since the last call must have had `measure`.
    #[inline]
    pub fn take_sums(
        &mut self,
        points: Range<usize>,
        measure: usize,
        mut visit: impl FnMut(usize, Scalar),
    ) {
        let (PointSums { weights, null_weights, keys }, [count_weight, key_weight]) =
            (&mut self.sums, self.plan.measure_weights);
        for point in points {
            let mut sum = weights[point].take_sum();
            if measure != 0 {
                sum = sum.map(|sum| {
                    sum + count_weight * sum + key_weight * keys[point].take_sum().unwrap_or(ZERO)
                });
                sum = sum.into_iter().chain(null_weights[point].take_sum()).reduce(|a, b| a + b);
            }
            if let Some(sum) = sum {
                visit(point, sum);
            }
        }
    }

    /// Adds `weight` for each of the rows that `counts` has by point, without a measure.
    pub fn add_counts(&mut self, weight: &Scalar, counts: &[u32]) {
        let sums = self.sums.weights.iter_mut().zip(counts);
        sums.for_each(|(sum, &count)| sum.add_multiple(weight, count.into()));
    }

    /// Adds the rows of `selection`, without the batch's scale. `points` has each row's point.
    pub fn add_rows(&mut self, projection: &Projection, points: &[u32], selection: &Selection) {
        let (batch, term) = (projection.batch, selection.term);
        let (conditions, factors, scale) = self.load_tables(projection, selection);
        let Self { plan, tables, sums, selected_rows } = self;
        let columns = (points, term.measure.checked_sub(1).map(|index| &batch.keys[index][..]));
        let get_table = |&dimension: &usize| (&tables[dimension], &batch.pieces[dimension][..]);
        let conditions = SmallVec::<[_; 4]>::from_iter(conditions.iter().map(get_table));
        let factors = SmallVec::<[_; 4]>::from_iter(factors.iter().map(get_table));

        let products = match factors[..] {
            [(left, _), (right, _)] if batch.weights.is_none() && scale.is_none() => {
                left.tabulate_products(right, projection.count_rows(plan, term) / 4)
            }
            _ => Vec::new(),
        };

        macro_rules! add_weighted_rows {
            ($rows:expr) => {
                match (&factors[..], batch.weights.as_deref(), scale) {
                    (&[(left, left_pieces), (right, right_pieces)], ..) if !products.is_empty() => {
                        let (products, width) = (&products[..], right.values.len());
                        let (left, right) = (&left.value_indexes[..], &right.value_indexes[..]);
                        sums.add_rows($rows, columns, move |row| {
                            let start = left[left_pieces[row] as usize] as usize * width;
                            &products[start + right[right_pieces[row] as usize] as usize]
                        })
                    }
                    ([], None, _) => {
                        let scale = scale.unwrap_or(ONE);
                        sums.add_rows($rows, columns, |_| &scale)
                    }
                    ([], Some(weights), None) => sums.add_rows($rows, columns, |row| &weights[row]),
                    (&[(table, pieces)], None, None) => {
                        let (indexes, values) = (&table.value_indexes[..], &table.values[..]);
                        sums.add_rows($rows, columns, move |row| {
                            &values[indexes[pieces[row] as usize] as usize]
                        })
                    }
                    (&[(table, pieces)], Some(weights), None) => {
                        sums.add_rows($rows, columns, |row| {
                            weights[row] * table.get_value(pieces[row])
                        })
                    }
                    (factors, weights, _) => sums.add_rows($rows, columns, |row| {
                        let values =
                            factors.iter().map(|(table, pieces)| *table.get_value(pieces[row]));
                        let values = values.chain(weights.map(|weights| weights[row])).chain(scale);
                        values.reduce(|product, value| product * value).unwrap_or(ONE)
                    }),
                }
            };
        }
        let mut add_run = |rows: Range<usize>| {
            let Some(((first_table, first_pieces), others)) = conditions.split_first() else {
                return add_weighted_rows!(rows);
            };
            let (selected_rows, first_indexes) =
                (&mut selected_rows[..], &first_table.value_indexes[..]);
            for start in rows.clone().step_by(BLOCK_ROW_COUNT) {
                let mut count = 0;
                let pieces = &first_pieces[start..rows.end.min(start + BLOCK_ROW_COUNT)];
                for (row, &piece) in (start as u32..).zip(pieces) {
                    selected_rows[count] = row;
                    count += usize::from(first_indexes[piece as usize] != 0);
                }
                for &(table, pieces) in others {
                    let indexes = &table.value_indexes[..];
                    for index in 0..std::mem::take(&mut count) {
                        let row = selected_rows[index];
                        selected_rows[count] = row;
                        count += usize::from(indexes[pieces[row as usize] as usize] != 0);
                    }
                }
                add_weighted_rows!(selected_rows[..count].iter().map(|&row| row as usize));
            }
        };
        let clip_rows = |rows: Range<usize>| {
            let Some((date, window)) = &selection.window else { return rows };
            let dates = &batch.pieces[*date][rows.clone()];
            let find_row = |bound| rows.start + dates.partition_point(|&date| date < bound);
            find_row(window.start)..find_row(window.end)
        };
        let Some((dimension, offsets)) = projection.index else {
            return add_run(clip_rows(0..batch.row_count));
        };
        for range in
            &plan.dimensions[dimension].functions[term.functions[dimension] as usize].ranges
        {
            let offsets = &offsets[range.start as usize..=range.end as usize];
            let mut start = offsets[0];
            if selection.window.is_some() {
                for pair in
                    offsets.windows(2).filter(|pair| pair[1] - pair[0] >= MIN_SEARCHED_ROW_COUNT)
                {
                    add_run(start..pair[0]);
                    add_run(clip_rows(pair[0]..pair[1]));
                    start = pair[1];
                }
            }
            add_run(start..offsets[offsets.len() - 1]);
        }
    }

    /// Like [`Self::add_rows`] for weighted rows without a measure, and a `term` that reads only the
    /// index of `projection`. It multiplies once for each run of one group and each of `targets`.
    pub fn add_runs(
        &mut self,
        projection: &Projection,
        points: &[u32],
        term: &Term,
        targets: &PointTargets,
    ) {
        let (dimension, offsets) = projection.index.expect("merged rows have an index");
        let weights = projection.batch.weights.as_ref().expect("merged rows have weights");
        let function =
            &self.plan.dimensions[dimension].functions[term.functions[dimension] as usize];
        let mut run_sums = vec![WideSum::default(); targets.by_point.len()];
        visit_runs(self.plan, function, |pieces, group_weight| {
            let rows = offsets[pieces.start as usize]..offsets[pieces.end as usize];
            for (&point, weight) in points[rows.clone()].iter().zip(&weights[rows]) {
                if let Some(target) = targets.by_point[point as usize] {
                    run_sums[target as usize].add_scalar(weight);
                }
            }
            for &target in &targets.distinct {
                if let Some(sum) = run_sums[target].take_sum() {
                    self.sums.weights[target].add_scalar(&(sum * group_weight.unwrap_or(&ONE)));
                }
            }
        });
    }

    /// Tabulates the functions of `selection`. Returns the dimensions that filter the rows, those
    /// that weight them, and the scale unless a table has absorbed it.
    fn load_tables(
        &mut self,
        projection: &Projection,
        selection: &Selection,
    ) -> (SmallVec<[usize; 4]>, SmallVec<[usize; 4]>, Option<Scalar>) {
        let (mut conditions, mut factors, mut scale) =
            (SmallVec::new(), SmallVec::new(), selection.scale);
        for dimension in selection.dimensions.clone() {
            let (definition, id) =
                (&self.plan.dimensions[dimension], selection.term.functions[dimension]);
            let (function, table) =
                (&definition.functions[id as usize], &mut self.tables[dimension]);
            let is_indexed = projection.index.is_some_and(|(indexed, _)| indexed == dimension);
            if let Some((_, steps)) =
                selection.replaced.as_ref().filter(|(other, _)| *other == dimension)
            {
                table.clear(definition.piece_count);
                let mut value = ZERO;
                for pair in steps.windows(2) {
                    value += pair[0].1;
                    if value != ZERO {
                        table.add_run(pair[0].0..pair[1].0, value);
                    }
                }
                factors.push(dimension);
            } else if function.grouping.is_some() {
                table.clear(definition.piece_count);
                let scale = scale.take();
                visit_runs(self.plan, function, |pieces, weight| {
                    let weight = *weight.expect("the function has a grouping");
                    table.add_run(pieces, scale.map_or(weight, |scale| scale * weight));
                });
                factors.push(dimension);
            } else if id != CONSTANT && !is_indexed {
                table.clear(definition.piece_count);
                function.ranges.iter().for_each(|pieces| table.add_run(pieces.clone(), ONE));
                conditions.push(dimension);
            }
        }
        // A test costs much less than the multiplication that it can spare.
        if factors.len() + usize::from(projection.batch.weights.is_some()) > 1 {
            conditions.extend_from_slice(&factors);
        }
        (conditions, factors, scale)
    }
}
