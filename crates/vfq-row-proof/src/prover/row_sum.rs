//! Opens every chunk of a scope, reads its live rows, and proves a row sum.

use smallvec::SmallVec;

use super::chunks::{OpenedChunk, build_trees, list_opened_chunks};
use super::commit::Page;
use super::marks::{Marks, Matcher, commit_marks};
use super::scans::{CommittedRows, prove_parts, visit_batches};
use super::segment::{SegmentReader, SegmentSource};
use crate::column::ColumnFormat;
use crate::error::ProveError;
use crate::field::Scalar;
use crate::layout::{Lists, SegmentSummary};
use crate::marks::{LIVE, UNMATCHED};
use crate::row_sum::{OpenedRows, RowOpening, RowScope, RowSum};

/// The segments of a [`RowScope`], with every retraction matched to a row of its root.
pub struct RowSumProver<'a> {
    /// What the verifier needs first.
    pub opening: RowOpening,
    /// What the verifier derives from `opening`.
    pub rows: OpenedRows,
    /// The column groups that the scope requests.
    requested_groups: Vec<u32>,
    chunks: Vec<OpenedChunk<'a>>,
    row_chunk_count: usize,
    marks: Vec<Marks>,
    mark_pages: Vec<Page>,
}

/// The rows of one chunk that no retraction cancels.
pub struct LiveRows<'a> {
    /// Their positions in the chunk.
    pub positions: Vec<usize>,
    column_groups: &'a [u32],
    pages: Vec<Page>,
}

impl LiveRows<'_> {
    /// Returns each word of a column, by position. The scope must request the column's group.
    pub fn get_words(&self, format: &ColumnFormat) -> SmallVec<[&[u64]; 1]> {
        let index = self.column_groups.binary_search(&format.column_group);
        let page = &self.pages[index.expect("the scope requests the column's group")];
        (0..format.word_count).map(|word| page.get_slot(format.first_slot + word)).collect()
    }
}

impl<'a> RowSumProver<'a> {
    /// Reads every chunk once. `appended_sources` has the bytes of each appended segment.
    pub fn new(
        scope: RowScope<'a>,
        root: Lists<CommittedRows<'a>>,
        appended_sources: &'a [&'a dyn SegmentSource],
        is_cancelled: &(dyn Fn() -> bool + Sync),
    ) -> Result<Self, ProveError> {
        let lists = [
            (&root.rows.layout.segments[..], root.rows.sources),
            (scope.appended, appended_sources),
            (&root.retractions.layout.segments[..], root.retractions.sources),
        ];
        let has_retractions = !root.retractions.layout.segments.is_empty();
        let segments = lists.iter().flat_map(|list| list.0);
        let groups =
            scope.select_groups(segments.map(|segment| &segment.column_groups), has_retractions)?;
        let mut matcher = Matcher::new(groups.len());
        let mut open_list = |index: usize, visit: &mut dyn FnMut(&mut Matcher, &[OpenedChunk])| {
            let (summaries, sources): (&'a [SegmentSummary], _) = lists[index];
            if summaries.len() != sources.len() {
                return Err(ProveError::InvalidInput(
                    "the numbers of sources and of segments differ",
                ));
            }
            let mut selections = Vec::new();
            for (summary, &source) in summaries.iter().zip(sources) {
                let reader = SegmentReader { summary, source };
                selections.push((reader, reader.select_chunks(&|_, _| true)?));
            }
            let mut chunks = list_opened_chunks(&selections);
            visit_batches(&groups, &mut chunks, is_cancelled, |batch| visit(&mut matcher, batch))?;
            chunks.iter_mut().for_each(|chunk| chunk.pages = None);
            Ok((build_trees(selections, &groups, &chunks)?, chunks))
        };
        let mut marks = Vec::new();
        open_list(2, &mut Matcher::add_retractions)?;
        let (row_trees, mut chunks) = open_list(0, &mut |matcher, batch| {
            if has_retractions {
                marks.extend(matcher.mark_rows(batch));
            }
        })?;
        // A matcher without retractions marks every row as live.
        let (appended_trees, appended_chunks) = open_list(1, &mut |_, batch| {
            if has_retractions {
                marks.extend(Matcher::new(0).mark_rows(batch));
            }
        })?;
        let (retraction_trees, retraction_chunks) =
            open_list(2, &mut |matcher, batch| marks.extend(matcher.mark_retractions(batch)))?;
        if marks.iter().any(|marks| marks.contains(&UNMATCHED)) {
            return Err(ProveError::UnmatchedRetraction);
        }
        chunks.extend(appended_chunks);
        let (row_chunk_count, mark_pages) = (chunks.len(), commit_marks(&marks));
        chunks.extend(retraction_chunks);
        let opening = RowOpening {
            trees: Lists { rows: row_trees, retractions: retraction_trees },
            appended_trees,
            marks: mark_pages.iter().map(|page| page.commitment).collect(),
        };
        let rows = OpenedRows::new(scope, &opening)?;
        let requested_groups = scope.column_groups.iter().copied().collect();
        Ok(Self { opening, rows, requested_groups, chunks, row_chunk_count, marks, mark_pages })
    }

    /// Returns the version and the number of rows, live or not, of each chunk of rows.
    pub fn list_chunks(&self) -> impl Iterator<Item = (usize, usize)> {
        let chunks = self.chunks[..self.row_chunk_count].iter().enumerate();
        chunks.map(|(index, chunk)| (self.rows.get_version(index), chunk.row_count()))
    }

    /// Reads the chunk at `index` of [`Self::list_chunks`].
    pub fn read_chunk(&self, index: usize) -> Result<LiveRows<'_>, ProveError> {
        let (chunk, marks) = (&self.chunks[index], self.marks.get(index));
        let is_live = |&row: &usize| marks.is_none_or(|marks| marks[row] == LIVE);
        Ok(LiveRows {
            positions: (0..chunk.row_count()).filter(is_live).collect(),
            column_groups: &self.requested_groups,
            pages: chunk.read_pages(&self.requested_groups)?,
        })
    }

    /// Returns the arguments for which [`OpenedRows::verify_sum`] returns the commitment to the
    /// value of `sum` with `blinding`. The scope must have a chunk.
    pub fn prove_sum(
        &mut self,
        sum: RowSum,
        blinding: Scalar,
        is_cancelled: &(dyn Fn() -> bool + Sync),
    ) -> Result<Vec<Vec<u8>>, ProveError> {
        let (statement, marks) =
            (self.rows.build_statement(sum), (&*self.marks, &*self.mark_pages));
        prove_parts(&statement, &mut self.chunks, marks, blinding, is_cancelled, &|_, prove| {
            prove()
        })
    }
}
