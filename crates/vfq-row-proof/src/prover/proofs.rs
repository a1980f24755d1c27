//! Creates scan proofs and transition proofs from stored segments.

use std::ops::Range;

use vfq_core::encoding::encode;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::schema::Attribute;

use super::cells::CellBuilder;
use super::commit::Page;
use super::segment::{SealedSegment, SegmentReader, SegmentSource};
use crate::argument::table::Pages;
use crate::error::ProveError;
use crate::field::{ZERO, sample_scalar};
use crate::layout::{Layout, RootContext, SegmentSummary};
use crate::scan_plan::ScanPlan;
use crate::scan_proof::{FormatVersion, ScanProof, Statement, open_trees};
use crate::transition::{Merge, MergeProof, MergeTrees, TransitionProof};

/// The most pages that stay in memory between computing the cells and proving them.
const MAX_CACHED_PAGE_COUNT: usize = 1 << 12;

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

/// Evaluates `scans` on the rows of `context`, and proves all results at once.
pub fn prove_scans(
    context: &RootContext,
    schema: &[Attribute],
    rows: CommittedRows,
    scans: &[RowScan],
) -> Result<ProvedCells, ProveError> {
    rows.layout.check_context(context)?;
    let plan = ScanPlan::new(schema, scans)?;
    let groups = plan.column_groups.clone();
    let mut builders: Vec<_> =
        (0..scans.len()).map(|index| CellBuilder::new(&plan, index)).collect();
    let (mut trees, mut chunks, mut cells) = (Vec::new(), Vec::new(), Vec::new());
    for reader in rows.list_readers()? {
        let is_selected = |bounds: &_| plan.can_select(&reader.summary.column_groups, bounds);
        trees.push(reader.read_tree(&is_selected, &groups, &mut |chunk, pages, row_count| {
            builders.iter_mut().for_each(|builder| builder.add_chunk(&pages, row_count));
            let is_cached = chunks.len() * groups.len() < MAX_CACHED_PAGE_COUNT;
            chunks.push((reader, chunk, is_cached.then_some(pages)));
        })?);
    }
    cells.extend(builders.into_iter().map(CellBuilder::finish));
    expose_to_tests!(Cells(&mut cells[..]));
    let (_, headers) = open_trees(&plan, &trees)?;
    let statement = Statement::new(context, plan, &cells, &trees, headers)?;

    // The blinding factors add up to zero, so the subtotals' commitments add up to the total's.
    let (mut arguments, mut blinding_sum) = (Vec::new(), ZERO);
    for (index, part) in statement.parts.iter().enumerate() {
        let mut table = vec![Vec::new(); groups.len()];
        for (reader, chunk, pages) in &mut chunks[part.clone()] {
            let read_pages = || reader.read_chunk(*chunk, &groups).map(|(_, pages)| pages);
            append_chunk(&mut table, pages.take().map_or_else(read_pages, Ok)?);
        }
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
    let readers = (readers.get(replaced.clone()))
        .ok_or(ProveError::InvalidInput("replaced is not a range of the layout's segments"))?;
    let mut table = vec![Vec::new(); groups.len()];
    let mut read_tree = |reader: &SegmentReader| {
        reader.read_tree(&|_| true, groups, &mut |_, pages, _| append_chunk(&mut table, pages))
    };
    let trees = MergeTrees {
        replaced: readers.iter().map(&mut read_tree).collect::<Result<_, _>>()?,
        merged: read_tree(&SegmentReader { summary: &merged.summary, source: merged })?,
    };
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

fn append_chunk(table: &mut Pages, pages: Vec<Page>) {
    table.iter_mut().zip(pages).for_each(|(group, page)| group.push(page));
}

impl<'a> CommittedRows<'a> {
    fn list_readers(self) -> Result<Vec<SegmentReader<'a>>, ProveError> {
        if self.sources.len() != self.layout.segments.len() {
            return Err(ProveError::InvalidInput("the numbers of sources and of segments differ"));
        }
        let pairs = self.layout.segments.iter().zip(self.sources);
        Ok(pairs.map(|(summary, &source)| SegmentReader { summary, source }).collect())
    }
}
