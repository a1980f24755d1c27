//! Reads the chunks that a proof opens, and builds the pruned trees around them.

use rayon::prelude::*;

use super::commit::Page;
use super::segment::{SegmentReader, Subtree};
use crate::argument::table::Pages;
use crate::chunk_tree::{Commitments, PrunedTree};
use crate::error::ProveError;

/// A segment, divided into the chunks that a proof opens and the subtrees that it omits.
pub type Selection<'a> = (SegmentReader<'a>, Vec<Subtree>);

/// A chunk that a proof opens.
pub struct OpenedChunk<'a> {
    reader: SegmentReader<'a>,
    pub segment_index: usize,
    index: usize,
    /// Empty until the chunk is first read.
    commitments: Commitments,
    /// The page of each column group that the proof reads, while it is in memory.
    pub pages: Option<Vec<Page>>,
}

impl OpenedChunk<'_> {
    pub fn row_count(&self) -> usize {
        self.reader.summary.count_chunk_rows(self.index)
    }

    /// Reads the pages of `column_groups` without keeping them.
    pub fn read_pages(&self, column_groups: &[u32]) -> Result<Vec<Page>, ProveError> {
        Ok(self.reader.read_chunk(self.index, column_groups)?.1)
    }

    /// The chunk must be in memory.
    pub fn get_pages(&self) -> &[Page] {
        self.pages.as_deref().expect("the chunk was read")
    }
}

pub fn list_opened_chunks<'a>(selections: &[Selection<'a>]) -> Vec<OpenedChunk<'a>> {
    let mut chunks = Vec::new();
    for (segment_index, &(reader, ref subtrees)) in selections.iter().enumerate() {
        let indexes = subtrees.iter().filter(|tree| tree.is_opened).map(|tree| tree.chunks.start);
        let commitments = Commitments::new;
        chunks.extend(indexes.map(|index| OpenedChunk {
            reader,
            segment_index,
            index,
            commitments: commitments(),
            pages: None,
        }));
    }
    chunks
}

/// Reads those of `chunks` that are not in memory.
pub fn read_chunks(chunks: &mut [OpenedChunk], column_groups: &[u32]) -> Result<(), ProveError> {
    chunks.par_iter_mut().with_min_len(8).filter(|chunk| chunk.pages.is_none()).try_for_each(
        |chunk| {
            let (commitments, pages) = chunk.reader.read_chunk(chunk.index, column_groups)?;
            (chunk.commitments, chunk.pages) = (commitments, Some(pages));
            Ok(())
        },
    )
}

/// Moves the pages of `chunks` into a table.
pub fn take_pages(chunks: &mut [OpenedChunk], column_groups: &[u32]) -> Result<Pages, ProveError> {
    read_chunks(chunks, column_groups)?;
    let mut table = vec![Vec::new(); column_groups.len()];
    for pages in chunks.iter_mut().filter_map(|chunk| chunk.pages.take()) {
        table.iter_mut().zip(pages).for_each(|(group, page)| group.push(page));
    }
    Ok(table)
}

/// Returns the tree of each of `selections`, whose opened `chunks` must have been read.
pub fn build_trees(
    selections: Vec<Selection>,
    column_groups: &[u32],
    chunks: &[OpenedChunk],
) -> Result<Vec<PrunedTree>, ProveError> {
    let mut commitments = chunks.iter().map(|chunk| chunk.commitments.clone());
    let build_tree = |(reader, subtrees): Selection| {
        reader.build_tree(subtrees, column_groups, &mut commitments)
    };
    selections.into_iter().map(build_tree).collect()
}
