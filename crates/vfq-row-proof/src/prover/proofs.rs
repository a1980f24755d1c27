//! Creates scan proofs and transition proofs from stored segments.

use std::io;
use std::ops::Range;

use rayon::prelude::*;
use vfq_core::encoding::encode;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::schema::Attribute;

use super::cells::CellBuilder;
use super::commit::Page;
use super::segment::{SealedSegment, SegmentReader, SegmentSource, Subtree};
use crate::argument::table::Pages;
use crate::chunk_tree::{ChunkHeader, Commitments, PrunedTree};
use crate::error::ProveError;
use crate::field::{ZERO, sample_scalar};
use crate::layout::{Layout, RootContext, SegmentSummary};
use crate::scan_plan::ScanPlan;
use crate::scan_proof::{FormatVersion, ScanProof, Statement};
use crate::transition::{Merge, MergeProof, MergeTrees, TransitionProof};

/// The most pages that are read at once for the cells. The first batch stays in memory for its proof.
const MAX_BATCH_PAGE_COUNT: usize = 1 << 12;

/// An owner's rows at one version.
#[derive(Clone, Copy)]
pub struct CommittedRows<'a> {
    /// The segments.
    pub layout: &'a Layout,
    /// The bytes of each segment. A source is read only if a proof needs it.
    pub sources: &'a [&'a dyn SegmentSource],
}

/// The results of some scans, and their proof.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ProvedCells {
    /// The cells of each scan.
    pub cells: Vec<Cells>,
    /// The proof that [`verify_scans`](crate::verify_scans) accepts.
    pub proof: Vec<u8>,
}

/// A merge with its proof, ready for [`encode_transition`].
#[derive(Debug, Clone)]
pub struct ProvedMerge {
    replaced: Range<usize>,
    proof: MergeProof,
}

/// A chunk that a proof opens.
struct OpenedChunk<'a> {
    reader: SegmentReader<'a>,
    index: usize,
    /// Empty until the chunk is first read.
    commitments: Commitments,
    /// The page of each column group that the proof reads, while it is in memory.
    pages: Option<Vec<Page>>,
}

/// Evaluates `scans` on the rows of `context`, and proves all results at once.
///
/// Like sealing and merging, it works on the current `rayon` thread pool.
pub fn prove_scans(
    context: &RootContext,
    schema: &[Attribute],
    rows: CommittedRows,
    scans: &[RowScan],
) -> Result<ProvedCells, ProveError> {
    rows.prove_scans_with_limits(context, schema, scans, || false, |_| ())
}

fn prove_scans_in_pool<Guard>(
    context: &RootContext,
    schema: &[Attribute],
    rows: CommittedRows,
    scans: &[RowScan],
    is_cancelled: &(impl Fn() -> bool + Sync),
    reserve_memory: &impl Fn(usize) -> Guard,
) -> Result<ProvedCells, ProveError> {
    rows.layout.check_context(context)?;
    let plan = ScanPlan::new(schema, scans)?;
    let groups = plan.column_groups.clone();
    let readers = rows.list_readers()?;
    let select_chunks = |reader: &SegmentReader| {
        reader.select_chunks(&|bounds| plan.can_select(&reader.summary.column_groups, bounds))
    };
    let selections: Vec<_> = readers.par_iter().map(select_chunks).collect::<Result<_, _>>()?;
    let mut chunks = list_opened_chunks(&readers, &selections);
    let mut cells = Vec::new();
    cells.extend(compute_cells(&plan, &mut chunks, is_cancelled)?);
    expose_to_tests!(Cells(&mut cells[..]));
    let (trees, headers) = build_trees(&readers, selections, &groups, &chunks)?;
    let statement = Statement::new(context, plan, &cells, &trees, headers)?;

    // The blinding factors add up to zero, so the subtotals' commitments add up to the total's.
    let (mut arguments, mut blinding_sum) = (Vec::new(), ZERO);
    for (index, part) in statement.parts.iter().enumerate() {
        let _reservation = reserve_memory(statement.estimate_part_bytes(index, groups.len()));
        check_cancellation(is_cancelled)?;
        let table = take_pages(&mut chunks[part.clone()], &groups)?;
        let blinding =
            if index + 1 < statement.parts.len() { sample_scalar() } else { -blinding_sum };
        blinding_sum += blinding;
        arguments.push(statement.run_part(index, None, Some((table, blinding)))?.write_argument()?);
    }
    let arguments = arguments.iter().map(Vec::as_slice).collect();
    Ok(ProvedCells {
        cells,
        proof: encode(&ScanProof { version: FormatVersion::V1, trees, arguments }),
    })
}

/// Proves that `merged` has the rows of the segments of `rows` with indexes in `replaced`.
pub fn prove_merge(
    network: NetworkId,
    owner: OwnerId,
    rows: CommittedRows,
    replaced: Range<usize>,
    merged: &SealedSegment,
) -> Result<ProvedMerge, ProveError> {
    let (readers, groups) = (rows.list_readers()?, &merged.summary.column_groups);
    let mut readers = (readers.get(replaced.clone()))
        .ok_or(ProveError::InvalidInput("replaced is not a range of the layout's segments"))?
        .to_vec();
    readers.push(SegmentReader { summary: &merged.summary, source: merged });
    let selections: Vec<_> =
        readers.iter().map(|reader| reader.select_chunks(&|_| true)).collect::<Result<_, _>>()?;
    let mut chunks = list_opened_chunks(&readers, &selections);
    let table = take_pages(&mut chunks, groups)?;
    let (mut trees, _) = build_trees(&readers, selections, groups, &chunks)?;
    let trees =
        MergeTrees { merged: trees.pop().expect("the merged segment is last"), replaced: trees };
    let argument =
        trees.open_chunks()?.run_argument(network, owner, None, Some(table))?.write_argument()?;
    Ok(ProvedMerge { replaced, proof: MergeProof { trees, argument } })
}

/// Returns the proof of the transition from `old` that applies `merge` and then adds `appended`.
///
/// `old` must be the layout that `merge` was proved on, or that layout with segments appended.
pub fn encode_transition(
    old: &Layout,
    merge: Option<&ProvedMerge>,
    appended: &[SegmentSummary],
) -> Vec<u8> {
    let segments = old.segments.iter().cloned();
    let merge = merge.map(|ProvedMerge { replaced, proof }| Merge {
        prefix: Layout { segments: segments.clone().take(replaced.start).collect() }
            .compute_commitment(),
        proof: proof.clone(),
        suffix: segments.skip(replaced.end).collect(),
    });
    encode(&TransitionProof { version: FormatVersion::V1, merge, appended: appended.to_vec() })
}

fn list_opened_chunks<'a>(
    readers: &[SegmentReader<'a>],
    selections: &[Vec<Subtree>],
) -> Vec<OpenedChunk<'a>> {
    let mut chunks = Vec::new();
    for (&reader, subtrees) in readers.iter().zip(selections) {
        chunks.extend(subtrees.iter().filter(|subtree| subtree.is_opened).map(|subtree| {
            OpenedChunk {
                reader,
                index: subtree.chunks.start,
                commitments: Commitments::new(),
                pages: None,
            }
        }));
    }
    chunks
}

fn compute_cells(
    plan: &ScanPlan,
    chunks: &mut [OpenedChunk],
    is_cancelled: &(impl Fn() -> bool + Sync),
) -> Result<Vec<Cells>, ProveError> {
    let mut builders: Vec<_> =
        (0..plan.scans.len()).map(|index| CellBuilder::new(plan, index)).collect();
    let batch_size = MAX_BATCH_PAGE_COUNT.div_ceil(plan.column_groups.len().max(1));
    for (index, batch) in chunks.chunks_mut(batch_size).enumerate() {
        read_chunks(batch, &plan.column_groups)?;
        let pages = batch.iter().filter_map(|chunk| {
            Some((chunk.pages.as_deref()?, chunk.reader.summary.count_chunk_rows(chunk.index)))
        });
        let pages = Vec::from_iter(pages);
        builders.par_iter_mut().for_each(|builder| builder.add_chunks(&pages, is_cancelled));
        check_cancellation(is_cancelled)?;
        if index > 0 {
            batch.iter_mut().for_each(|chunk| chunk.pages = None);
        }
    }
    Ok(builders.into_par_iter().map(CellBuilder::finish).collect())
}

fn check_cancellation(is_cancelled: &impl Fn() -> bool) -> io::Result<()> {
    if is_cancelled() { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) }
}

/// Reads those of `chunks` that are not in memory.
fn read_chunks(chunks: &mut [OpenedChunk], column_groups: &[u32]) -> Result<(), ProveError> {
    chunks.par_iter_mut().with_min_len(8).filter(|chunk| chunk.pages.is_none()).try_for_each(
        |chunk| {
            let (commitments, pages) = chunk.reader.read_chunk(chunk.index, column_groups)?;
            (chunk.commitments, chunk.pages) = (commitments, Some(pages));
            Ok(())
        },
    )
}

/// Moves the pages of `chunks` into a table.
fn take_pages(chunks: &mut [OpenedChunk], column_groups: &[u32]) -> Result<Pages, ProveError> {
    read_chunks(chunks, column_groups)?;
    let mut table = vec![Vec::new(); column_groups.len()];
    for pages in chunks.iter_mut().filter_map(|chunk| chunk.pages.take()) {
        table.iter_mut().zip(pages).for_each(|(group, page)| group.push(page));
    }
    Ok(table)
}

/// Returns the tree of each of `readers`, and the headers of `chunks`, which must have been read.
fn build_trees(
    readers: &[SegmentReader],
    selections: Vec<Vec<Subtree>>,
    column_groups: &[u32],
    chunks: &[OpenedChunk],
) -> Result<(Vec<PrunedTree>, Vec<ChunkHeader>), ProveError> {
    let (mut trees, mut headers) = (Vec::new(), Vec::new());
    let mut commitments = chunks.iter().map(|chunk| chunk.commitments.clone());
    for (reader, subtrees) in readers.iter().zip(selections) {
        trees.push(reader.build_tree(subtrees, column_groups, &mut commitments, &mut headers)?);
    }
    Ok((trees, headers))
}

impl<'a> CommittedRows<'a> {
    /// Like [`prove_scans`], but fails within one part of the proof once `is_cancelled` holds.
    ///
    /// Before each part it calls `reserve_memory` with the part's bytes, and holds the returned guard
    /// until the part is proved. `reserve_memory` may block.
    pub fn prove_scans_with_limits<Guard>(
        self,
        context: &RootContext,
        schema: &[Attribute],
        scans: &[RowScan],
        is_cancelled: impl Fn() -> bool + Sync,
        reserve_memory: impl Fn(usize) -> Guard + Sync,
    ) -> Result<ProvedCells, ProveError> {
        // Entering the pool once spares each parallel step the handover to it.
        rayon::scope(|_| {
            prove_scans_in_pool(context, schema, self, scans, &is_cancelled, &reserve_memory)
        })
    }

    fn list_readers(self) -> Result<Vec<SegmentReader<'a>>, ProveError> {
        if self.sources.len() != self.layout.segments.len() {
            return Err(ProveError::InvalidInput("the numbers of sources and of segments differ"));
        }
        let pairs = self.layout.segments.iter().zip(self.sources);
        Ok(pairs.map(|(summary, &source)| SegmentReader { summary, source }).collect())
    }
}
