//! Loads the live rows as pieces, in batches of bounded size. Every pass is linear in the rows, so
//! it can add up the batches one by one.

use std::ops::Range;

use rayon::prelude::*;
use smallvec::SmallVec;
use vfq_core::base_schema::SERVICE_DATE;
use vfq_row_proof::ListKind;
use vfq_row_proof::row_sum::{ONE, RowSumProver, Scalar, count_thresholds};

use super::{ProverLimits, Result};
use crate::plan::{Plan, PlannedColumn, VERSION};

/// The fewest appended rows of one version that get a batch of their own, and so no row weights.
const MIN_VERSION_ROW_COUNT: usize = 1 << 18;
/// A column whose keys are at most this has a table of the piece of each key.
const MAX_TABULATED_KEY: u64 = 1 << 20;
/// The chunks that are in memory at once while a batch is loaded.
const LOADED_CHUNK_COUNT: usize = 512;

/// Some bits of a dimension, after the sumcheck has bound them.
pub struct BoundDigit {
    pub dimension: usize,
    /// The lowest bit.
    pub shift: usize,
    pub eq_table: Vec<Scalar>,
}

/// Rows, by column. The weight of a row is `scale`, times its entry in any `weights`, which
/// starts as -1 for a retraction.
pub struct Batch {
    pub row_count: usize,
    /// The piece of each row in each dimension. It is empty once the dimension is bound.
    pub pieces: Vec<Vec<u32>>,
    /// The key of each row for each of [`Plan::measures`].
    pub keys: Vec<Vec<u64>>,
    pub weights: Option<Vec<Scalar>>,
    pub scale: Scalar,
    /// The number of bound digits that the weights include.
    digit_count: usize,
}

pub struct BatchReader<'a> {
    pub plan: &'a Plan<'a>,
    pub limits: ProverLimits<'a>,
    /// The dimension by which batches are sorted.
    pub date_dimension: Option<usize>,
    pub digits: Vec<BoundDigit>,
    rows: &'a RowSumProver<'a>,
    /// The version piece, the list and the number of rows of each chunk.
    chunks: Vec<(u32, ListKind, usize)>,
    /// For each column with few keys, the piece of each key.
    piece_tables: Vec<Vec<u32>>,
    /// The chunks of each batch, and the batch if it is cached.
    batches: Vec<(Range<usize>, Option<Batch>)>,
    /// The number of rows that the cache can still take.
    free_row_count: usize,
}

impl Batch {
    /// Returns the first index of each of the `piece_count` pieces of `dimension` in the order of
    /// [`Self::sort_rows`], and last the number of rows.
    pub fn list_offsets(&self, dimension: usize, piece_count: u32) -> Vec<usize> {
        let mut offsets = vec![0; piece_count as usize + 1];
        self.pieces[dimension].iter().for_each(|&piece| offsets[piece as usize + 1] += 1);
        (1..offsets.len()).for_each(|piece| offsets[piece] += offsets[piece - 1]);
        offsets
    }

    /// Returns a copy that is stably sorted by `dimension`, which has `offsets`.
    pub fn sort_rows(&self, dimension: usize, offsets: &[usize]) -> Self {
        fn gather<T: Copy + Send + Sync>(values: &[T], order: &[u32]) -> Vec<T> {
            let order = if values.is_empty() { &[] } else { order };
            order.par_iter().with_min_len(1 << 14).map(|&row| values[row as usize]).collect()
        }
        let order = self.list_sorted_rows(dimension, offsets);
        Self {
            pieces: self.pieces.iter().map(|pieces| gather(pieces, &order)).collect(),
            keys: self.keys.iter().map(|keys| gather(keys, &order)).collect(),
            weights: self.weights.as_ref().map(|weights| gather(weights, &order)),
            ..*self
        }
    }

    /// Returns one row for each pair of a piece of `indexed` and a piece of `dimension` without its
    /// low `shift` bits, stably sorted by the first. Its weight is that of the pair's rows times
    /// `measure`. The result has no other column.
    pub fn merge_rows(
        &self,
        plan: &Plan,
        (indexed, measure): (usize, usize),
        (dimension, shift): (usize, u32),
    ) -> Self {
        let offsets = self.list_offsets(indexed, plan.dimensions[indexed].piece_count);
        let order = self.list_sorted_rows(indexed, &offsets);
        let [count_weight, key_weight] = plan.measure_weights;
        let (mut pieces, mut weights) = (vec![Vec::new(); self.pieces.len()], Vec::new());
        // For each point, 1 plus the index of its last merged row.
        let mut ends = vec![0; (plan.dimensions[dimension].piece_count >> shift) as usize + 1];
        for (piece, rows) in (0..).zip(offsets.windows(2)) {
            let start = weights.len();
            for row in order[rows[0]..rows[1]].iter().map(|&row| row as usize) {
                let mut weight = self.weights.as_ref().map_or(ONE, |weights| weights[row]);
                if let Some(key @ 1..) = measure.checked_sub(1).map(|index| self.keys[index][row]) {
                    weight += weight * (count_weight + key_weight * Scalar::from(key));
                }
                let end = &mut ends[(self.pieces[dimension][row] >> shift) as usize];
                if *end > start {
                    weights[*end - 1] += weight;
                } else {
                    pieces[indexed].push(piece);
                    pieces[dimension].push(self.pieces[dimension][row]);
                    weights.push(weight);
                    *end = weights.len();
                }
            }
        }
        Self { row_count: weights.len(), pieces, keys: Vec::new(), weights: Some(weights), ..*self }
    }

    fn list_sorted_rows(&self, dimension: usize, offsets: &[usize]) -> Vec<u32> {
        let (mut next_indexes, mut order) = (offsets.to_vec(), vec![0; self.row_count]);
        for (row, &piece) in self.pieces[dimension].iter().enumerate() {
            order[next_indexes[piece as usize]] = row as u32;
            next_indexes[piece as usize] += 1;
        }
        order
    }

    /// Multiplies the weights by those of `digits` that they lack.
    fn apply_digits(&mut self, plan: &Plan, digits: &[BoundDigit]) {
        for BoundDigit { dimension, shift, eq_table } in &digits[self.digit_count..] {
            let pieces = &self.pieces[*dimension];
            let get_weight =
                |&piece: &u32| eq_table[(piece as usize >> shift) & (eq_table.len() - 1)];
            let factors = pieces.par_iter().with_min_len(1 << 12).map(get_weight);
            if pieces.iter().all(|piece| *piece == pieces[0]) {
                self.scale *= pieces.first().map_or(ONE, get_weight);
            } else if let Some(weights) = &mut self.weights {
                weights.par_iter_mut().zip(factors).for_each(|(weight, factor)| *weight *= factor);
            } else {
                self.weights = Some(factors.collect());
            }
            if eq_table.len() << shift == 1 << plan.dimensions[*dimension].count_bits() {
                self.pieces[*dimension] = Vec::new();
            }
        }
        self.digit_count = digits.len();
    }
}

impl<'a> BatchReader<'a> {
    /// The cache, one more batch and a sorted copy each get a quarter of the memory. They take the
    /// most once rows have weights, which is after the joint passes have freed their half.
    pub fn new(plan: &'a Plan, rows: &'a RowSumProver, limits: ProverLimits<'a>) -> Self {
        let row_bytes =
            4 * (plan.dimensions.len() + 2) + 8 * plan.measures.len() + size_of::<Scalar>();
        let max_row_count = (limits.memory_bytes / 4 / row_bytes).min(u32::MAX as usize / 2);
        let chunks = Vec::from_iter(
            rows.list_chunks()
                .map(|(list, version, count)| (plan.version_pieces[version], list, count)),
        );
        let (mut batches, mut start, mut row_count) = (Vec::new(), 0, 0);
        for (index, &(piece, list, count)) in chunks.iter().enumerate() {
            row_count += count;
            let is_last =
                chunks.get(index + 1).is_none_or(|&(next_piece, next_list, next_count)| {
                    row_count + next_count > max_row_count
                        || next_piece != piece && piece == 0
                        || (next_piece, next_list) != (piece, list)
                            && row_count >= MIN_VERSION_ROW_COUNT
                });
            if is_last {
                batches.push((start..index + 1, None));
                (start, row_count) = (index + 1, 0);
            }
        }
        let tabulate_pieces = |PlannedColumn { format, piece_starts, .. }: &PlannedColumn| {
            let key_count =
                if format.max_word() <= MAX_TABULATED_KEY { format.max_word() + 1 } else { 0 };
            (0..key_count).map(|key| count_thresholds(piece_starts, &[key]) as u32 - 1).collect()
        };
        let date_column =
            plan.columns.iter().position(|column| column.format.attribute == SERVICE_DATE);
        Self {
            plan,
            limits,
            date_dimension: date_column.map(|column| column + 1),
            digits: Vec::new(),
            rows,
            chunks,
            piece_tables: plan.columns.iter().map(tabulate_pieces).collect(),
            batches,
            free_row_count: max_row_count,
        }
    }

    /// Calls `visit` for each batch, with the weights of all bound digits. It omits the rows of
    /// version piece 0 unless `includes_first_rows`.
    pub fn visit_batches(
        &mut self,
        includes_first_rows: bool,
        mut visit: impl FnMut(&Self, &Batch) -> Result<()>,
    ) -> Result<()> {
        for index in 0..self.batches.len() {
            let chunks = self.batches[index].0.clone();
            if !includes_first_rows && self.chunks[chunks.start].0 == 0 {
                continue;
            }
            self.limits.check_cancellation()?;
            let mut batch = match self.batches[index].1.take() {
                Some(batch) => {
                    self.free_row_count += batch.row_count;
                    batch
                }
                None => self.load_batch(chunks)?,
            };
            batch.apply_digits(self.plan, &self.digits);
            visit(self, &batch)?;
            if let Some(count) = self.free_row_count.checked_sub(batch.row_count) {
                (self.free_row_count, self.batches[index].1) = (count, Some(batch));
            }
        }
        Ok(())
    }

    fn create_batch(&self, capacity: usize) -> Batch {
        Batch {
            row_count: 0,
            pieces: self.plan.dimensions.iter().map(|_| Vec::with_capacity(capacity)).collect(),
            keys: self.plan.measures.iter().map(|_| Vec::with_capacity(capacity)).collect(),
            weights: None,
            scale: ONE,
            digit_count: 0,
        }
    }

    fn load_batch(&self, chunks: Range<usize>) -> Result<Batch> {
        let own_chunks = &self.chunks[chunks.clone()];
        let mut batch = self.create_batch(own_chunks.iter().map(|(.., count)| count).sum());
        batch.weights = own_chunks.iter().any(|it| it.1 == ListKind::Retractions).then(Vec::new);
        for start in chunks.clone().step_by(LOADED_CHUNK_COUNT) {
            self.limits.check_cancellation()?;
            let indexes = (start..chunks.end.min(start + LOADED_CHUNK_COUNT)).into_par_iter();
            let loaded = indexes.map(|index| self.load_chunk(index)).collect::<Result<Vec<_>>>()?;
            for (chunk, &(_, list, _)) in loaded.into_iter().zip(&self.chunks[start..]) {
                batch.row_count += chunk.row_count;
                if let Some(weights) = &mut batch.weights {
                    weights
                        .resize(batch.row_count, if list == ListKind::Rows { ONE } else { -ONE });
                }
                batch.pieces.iter_mut().zip(chunk.pieces).for_each(|(all, new)| all.extend(new));
                batch.keys.iter_mut().zip(chunk.keys).for_each(|(all, new)| all.extend(new));
            }
        }
        // The order only helps while the date is unbound.
        let is_unbound = |&date: &usize| self.digits.iter().all(|digit| digit.dimension < date);
        let Some(date) = self.date_dimension.filter(is_unbound) else { return Ok(batch) };
        Ok(batch.sort_rows(date, &batch.list_offsets(date, self.plan.dimensions[date].piece_count)))
    }

    fn load_chunk(&self, index: usize) -> Result<Batch> {
        let rows = self.rows.read_chunk(index)?;
        let mut batch =
            Batch { row_count: rows.positions.len(), ..self.create_batch(rows.positions.len()) };
        batch.pieces[VERSION].resize(batch.row_count, self.chunks[index].0);
        let columns = self.plan.columns.iter().zip(&self.piece_tables);
        for ((column, table), pieces) in columns.zip(&mut batch.pieces[1..]) {
            let words = rows.get_words(column.format);
            let find_piece = |key: &[u64]| count_thresholds(&column.piece_starts, key) as u32 - 1;
            let mut previous = (0, 0);
            pieces.extend(rows.positions.iter().map(|&row| match *words {
                [keys] => table.get(keys[row] as usize).copied().unwrap_or_else(|| {
                    if previous.0 != keys[row] {
                        previous = (keys[row], find_piece(&[keys[row]]));
                    }
                    previous.1
                }),
                _ => find_piece(&SmallVec::<[u64; 8]>::from_iter(
                    words.iter().map(|words| words[row]),
                )),
            }));
        }
        for (&column, keys) in self.plan.measures.iter().zip(&mut batch.keys) {
            let words = rows.get_words(self.plan.columns[column].format)[0];
            keys.extend(rows.positions.iter().map(|&row| words[row]));
        }
        Ok(batch)
    }
}
