//! Projections: copies of a segment's rows, sorted by one leading column and then by date.

use std::ops::Range;

use super::packed::PackedIntegers;
use crate::simd::{PADDING, Simd, Span, prefetch_slice};

/// A value of the leading column is frequent if it has this many rows for each period.
const MIN_FREQUENT_ROWS_PER_PERIOD: usize = 2;
/// A value with fewer rows is never frequent.
const MIN_FREQUENT_ROWS: usize = 256;

/// One sorted copy of a segment's rows.
pub struct Projection {
    /// The index of the leading column.
    pub leading_column: usize,
    /// One entry for each rank of the leading column, and one for the end.
    pub directory: Box<[DirectoryEntry]>,
    /// The first row of each frequent value in each period, and its end, by period.
    period_offsets: Box<[u32]>,
    frequent_count: usize,
    /// The number of rows of the other values.
    pub rare_row_count: usize,
    /// One entry for each column of the segment.
    pub columns: Vec<StoredColumn>,
    /// `None` if the projection has every row. Otherwise it omits those whose leading column is
    /// NULL, and this tells for each column whether it is NULL in all of them.
    pub omitted_nulls: Option<Vec<bool>>,
}

/// Locates the rows of one value of the leading column.
#[derive(Clone, Copy)]
pub struct DirectoryEntry {
    pub first_row: u32,
    /// The number of frequent values below this one.
    pub frequent_index: u32,
}

/// The ranks of one column in the order of a projection.
pub enum StoredColumn {
    /// The projection does not have the column.
    Absent,
    /// The directory determines the ranks.
    Leading,
    Packed(PackedIntegers),
    /// The index and the rank of each row that is not NULL.
    Sparse(Box<[(u32, u32)]>),
}

impl Projection {
    /// Creates the directory for rows with `leading_ranks`. The projection has no columns yet.
    pub fn new(
        leading_column: usize,
        leading_ranks: &[u32],
        rank_count: u32,
        omits_nulls: bool,
    ) -> Self {
        let mut counts = vec![0; rank_count as usize + 1];
        leading_ranks.iter().for_each(|&rank| counts[rank as usize] += 1);
        let omitted_count = if omits_nulls { std::mem::take(&mut counts[0]) } else { 0 };
        let mut end_row = 0;
        let directory = counts.into_iter().map(|count| {
            end_row += count;
            DirectoryEntry { first_row: end_row - count, frequent_index: 0 }
        });
        Self {
            leading_column,
            directory: directory.collect(),
            period_offsets: Box::default(),
            frequent_count: 0,
            rare_row_count: 0,
            columns: Vec::new(),
            omitted_nulls: (omitted_count > 0).then(Vec::new),
        }
    }

    /// Returns the index of each row after a stable sort by `leading_ranks`, omitted rows included.
    ///
    /// With `period_ends`, the rows must be in date order, and each period ends at one of those
    /// indexes. The projection then records the period offsets.
    pub fn sort_rows(&mut self, leading_ranks: &[u32], period_ends: Option<&[u32]>) -> Vec<u32> {
        let min_row_count = period_ends.map_or(usize::MAX, |ends| {
            MIN_FREQUENT_ROWS.max(MIN_FREQUENT_ROWS_PER_PERIOD * ends.len())
        });
        let mut frequent_ranks = Vec::new();
        for rank in 0..self.directory.len() - 1 {
            let row_count = self.directory[rank + 1].first_row - self.directory[rank].first_row;
            match row_count as usize >= min_row_count {
                true => frequent_ranks.push(rank),
                false => self.rare_row_count += row_count as usize,
            }
            self.directory[rank + 1].frequent_index = frequent_ranks.len() as u32;
        }
        let omitted_count = (leading_ranks.len() - self.row_count()) as u32;
        let mut cursors =
            Vec::from_iter(self.directory.iter().map(|entry| omitted_count + entry.first_row));
        if self.omitted_nulls.is_some() {
            cursors[0] = 0;
        }
        let (mut targets, mut offsets) = (Vec::with_capacity(leading_ranks.len()), Vec::new());
        for &end in [0].iter().chain(period_ends.unwrap_or(&[leading_ranks.len() as u32])) {
            targets.extend(leading_ranks[targets.len()..end as usize].iter().map(|&rank| {
                cursors[rank as usize] += 1;
                cursors[rank as usize] - 1
            }));
            offsets.extend(frequent_ranks.iter().map(|&rank| cursors[rank] - omitted_count));
        }
        (self.period_offsets, self.frequent_count) = (offsets.into(), frequent_ranks.len());
        targets
    }

    pub fn row_count(&self) -> usize {
        self.directory[self.directory.len() - 1].first_row as usize
    }

    #[inline]
    pub fn has_column(&self, column: usize) -> bool {
        !matches!(self.columns[column], StoredColumn::Absent)
    }

    /// Returns the rows whose leading column has one of `ranks`.
    #[inline]
    pub fn find_rows(&self, ranks: &Range<u32>) -> Range<u32> {
        self.directory[ranks.start as usize].first_row..self.directory[ranks.end as usize].first_row
    }

    /// Returns the first row in `period` or later of each of the frequent values `indexes`.
    #[inline]
    pub fn get_period_offsets(&self, period: u32, indexes: &Range<u32>) -> &[u32] {
        let start = period as usize * self.frequent_count;
        &self.period_offsets[start + indexes.start as usize..start + indexes.end as usize]
    }

    /// Returns whether any value of the leading column has period offsets.
    pub fn has_frequent_values(&self) -> bool {
        self.frequent_count > 0
    }

    /// Starts to load the bytes that the kernels read for `spans` of `column`.
    #[inline]
    pub fn prefetch_spans(&self, column: usize, spans: &[Span]) {
        if let StoredColumn::Packed(PackedIntegers { bytes, width }) = &self.columns[column] {
            for span in spans {
                prefetch_slice(&bytes[span.start / 8 * width..span.end / 8 * width + PADDING / 2]);
            }
        }
    }

    /// Writes the ranks of `column` in `spans` to `output`, which must have padding.
    pub fn read_words(&self, simd: Simd, column: usize, spans: &[Span], output: &mut [u32]) {
        match &self.columns[column] {
            StoredColumn::Packed(ranks) => {
                simd.unpack_words(&ranks.bytes, ranks.width, spans, output)
            }
            column => self.expand_ranks(column, spans, output, |rank| rank),
        }
    }

    /// [`Self::read_words`] for a column with at most 256 ranks.
    pub fn read_bytes(&self, simd: Simd, column: usize, spans: &[Span], output: &mut [u8]) {
        match &self.columns[column] {
            StoredColumn::Packed(ranks) => {
                simd.unpack_bytes(&ranks.bytes, ranks.width, spans, output)
            }
            column => self.expand_ranks(column, spans, output, |rank| rank as u8),
        }
    }

    pub fn size_bytes(&self) -> usize {
        let column_sizes = self.columns.iter().map(|column| match column {
            StoredColumn::Absent | StoredColumn::Leading => 0,
            StoredColumn::Packed(ranks) => ranks.bytes.len(),
            StoredColumn::Sparse(entries) => size_of_val(&**entries),
        });
        let table_sizes = size_of_val(&*self.directory) + size_of_val(&*self.period_offsets);
        table_sizes + size_of_val(&*self.columns) + column_sizes.sum::<usize>()
    }

    fn expand_ranks<T: Copy>(
        &self,
        column: &StoredColumn,
        spans: &[Span],
        mut output: &mut [T],
        convert: impl Fn(u32) -> T,
    ) {
        for span in spans {
            let (start, end) = (span.start as u32, span.end as u32);
            let ranks = output.split_off_mut(..span.len()).expect("output holds every span");
            ranks.fill(convert(0));
            match column {
                StoredColumn::Sparse(entries) => {
                    for (row, rank) in select_entries(entries, start..end) {
                        ranks[(row - start) as usize] = convert(rank);
                    }
                }
                StoredColumn::Leading => {
                    let first_rank =
                        self.directory.partition_point(|entry| entry.first_row <= start) - 1;
                    let pairs = self.directory[first_rank..].array_windows();
                    let pairs = pairs.take_while(|[entry, _]| entry.first_row < end);
                    for (rank, pair) in (first_rank as u32..).zip(pairs) {
                        let [first, last] =
                            pair.map(|entry| entry.first_row.clamp(start, end) - start);
                        ranks[first as usize..last as usize].fill(convert(rank));
                    }
                }
                _ => unreachable!("a scan selects a projection that has its columns"),
            }
        }
    }
}

impl StoredColumn {
    /// Stores `ranks`, which are below `rank_count`. `non_null_count` of them are not 0.
    pub fn new<T: Copy + Into<u32>>(ranks: &[T], rank_count: u32, non_null_count: usize) -> Self {
        let ranks = ranks.iter().map(|&rank| rank.into());
        let sparse_bits = non_null_count * 8 * size_of::<(u32, u32)>();
        // Reading is slower, so a sparse column must save most of the memory.
        match 4 * sparse_bits < ranks.len() * rank_count.ilog2() as usize {
            true => Self::Sparse((0..).zip(ranks).filter(|&(_, rank)| rank != 0).collect()),
            false => Self::Packed(PackedIntegers::new(ranks, rank_count - 1)),
        }
    }
}

/// Iterates over the `entries` of a sparse column that are in `rows`.
pub fn select_entries(
    entries: &[(u32, u32)],
    rows: Range<u32>,
) -> impl Iterator<Item = (u32, u32)> {
    let entries = &entries[entries.partition_point(|&(row, _)| row < rows.start)..];
    entries.iter().copied().take_while(move |&(row, _)| row < rows.end)
}
