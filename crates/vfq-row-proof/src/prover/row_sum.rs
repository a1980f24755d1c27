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
use crate::layout::{ListKind, Lists, SegmentSummary};
use crate::marks::LIVE;
use crate::row_sum::{MarkRange, OpenedRows, RowOpening, RowScope, RowSum};

/// The segments of a [`RowScope`], with every retraction matched to an earlier row.
pub struct RowSumProver<'a> {
    /// What the verifier needs first.
    pub opening: RowOpening,
    /// What the verifier derives from `opening`.
    pub rows: OpenedRows,
    /// The column groups that the scope requests.
    requested_groups: Vec<u32>,
    chunks: Vec<OpenedChunk<'a>>,
    /// The number of chunks before those of the root's retractions.
    listed_chunk_count: usize,
    /// The mark of the root's retractions, if it has any.
    pending_mark: Option<u8>,
    marks: Vec<Marks>,
    mark_pages: Vec<Page>,
}

type MarkedSegment<'a> = (ListKind, SegmentReader<'a>, MarkRange);

/// The rows of one chunk that no retraction of the root cancels.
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
        let (root_ranges, appended_ranges) =
            scope.list_mark_ranges(!root.retractions.layout.segments.is_empty())?;
        let has_marks = root_ranges.rows[1] != LIVE;
        if appended_sources.len() != scope.appended.len()
            || ListKind::ALL
                .iter()
                .any(|&it| root[it].sources.len() != root[it].layout.segments.len())
        {
            return Err(ProveError::InvalidInput("the numbers of sources and of segments differ"));
        }
        let create_reader = |summary: &'a SegmentSummary, source| SegmentReader { summary, source };
        let [row_segments, pending_segments] = ListKind::ALL.map(|list| {
            let segments = root[list].layout.segments.iter().zip(root[list].sources);
            Vec::from_iter(segments.map(|(summary, &source)| {
                (list, create_reader(summary, source), root_ranges[list])
            }))
        });
        let appended = scope.appended.iter().zip(appended_sources).zip(appended_ranges);
        let appended = Vec::from_iter(appended.map(|(((list, summary), &source), range)| {
            (*list, create_reader(summary, source), range)
        }));
        let segments = [&row_segments, &appended, &pending_segments].into_iter().flatten();
        let groups = scope.select_groups(
            segments.map(|(_, reader, _)| &reader.summary.column_groups),
            has_marks,
        )?;
        let open_segment = |reader: SegmentReader<'a>, visit: &mut dyn FnMut(&[OpenedChunk])| {
            let selections = vec![(reader, reader.select_chunks(&|_, _| true)?)];
            let mut chunks = list_opened_chunks(&selections);
            visit_batches(&groups, &mut chunks, is_cancelled, visit)?;
            chunks.iter_mut().for_each(|chunk| chunk.pages = None);
            Ok::<_, ProveError>((build_trees(selections, &groups, &chunks)?, chunks))
        };

        // Of equal rows and retractions, the earliest are matched with each other.
        let mut matcher = Matcher::new(groups.len());
        for &(list, reader, [mark, _]) in pending_segments.iter().chain(&appended).rev() {
            if list == ListKind::Retractions {
                open_segment(reader, &mut |batch| matcher.add_marked_retractions(batch, mark))?;
            }
        }
        let (mut chunks, mut marks) = (Vec::new(), Vec::new());
        let mut mark_segments = |segments: &[MarkedSegment<'a>]| {
            let mut trees = Vec::new();
            for &(list, reader, [min_mark, max_mark]) in segments {
                // A retraction whose own mark is still unmatched has no earlier row.
                let select_mark = |mark| match list {
                    ListKind::Rows => (mark <= max_mark).then_some(mark),
                    ListKind::Retractions => (mark >= min_mark).then_some(LIVE),
                };
                let start = marks.len();
                let (tree, opened) = open_segment(reader, &mut |batch| {
                    if has_marks {
                        marks.extend(matcher.mark_chunks(batch, min_mark, select_mark));
                    }
                })?;
                if list == ListKind::Retractions
                    && marks[start..].iter().any(|it| it.contains(&LIVE))
                {
                    return Err(ProveError::UnmatchedRetraction);
                }
                trees.extend(tree);
                chunks.extend(opened);
            }
            Ok((trees, chunks.len()))
        };
        let (row_trees, _) = mark_segments(&row_segments)?;
        let (appended_trees, listed_chunk_count) = mark_segments(&appended)?;
        let (retraction_trees, _) = mark_segments(&pending_segments)?;
        let mark_pages = commit_marks(&marks);
        let opening = RowOpening {
            trees: Lists { rows: row_trees, retractions: retraction_trees },
            appended_trees,
            marks: mark_pages.iter().map(|page| page.commitment).collect(),
        };
        let pending_mark = pending_segments.first().map(|&(.., [mark, _])| mark);
        let rows = OpenedRows::new(scope, &opening)?;
        let requested_groups = scope.column_groups.iter().copied().collect();
        Ok(Self {
            opening,
            rows,
            requested_groups,
            chunks,
            listed_chunk_count,
            pending_mark,
            marks,
            mark_pages,
        })
    }

    /// Returns the list, the version and the number of rows of each chunk, ascending by version. It
    /// omits the root's retractions, since [`Self::read_chunk`] omits their rows.
    pub fn list_chunks(&self) -> impl Iterator<Item = (ListKind, usize, usize)> {
        self.chunks[..self.listed_chunk_count].iter().enumerate().map(|(index, chunk)| {
            let (list, version) = self.rows.get_list_and_version(index);
            (list, version, chunk.row_count())
        })
    }

    /// Reads the chunk at `index` of [`Self::list_chunks`].
    pub fn read_chunk(&self, index: usize) -> Result<LiveRows<'_>, ProveError> {
        let (chunk, marks) = (&self.chunks[index], self.marks.get(index));
        let is_live =
            |&row: &usize| marks.is_none_or(|marks| Some(marks[row]) != self.pending_mark);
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
