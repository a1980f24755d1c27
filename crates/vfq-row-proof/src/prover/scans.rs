//! Creates scan proofs from stored segments.

use std::collections::BTreeSet;
use std::io;

use rayon::prelude::*;
use vfq_core::encoding::encode;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::schema::Attribute;

use super::cells::CellBuilder;
use super::chunks::{
    OpenedChunk, Selection, build_trees, list_opened_chunks, read_chunks, take_pages,
};
use super::commit::Page;
use super::marks::{Marks, Matcher, commit_marks, fill_mark_page};
use super::segment::{SegmentReader, SegmentSource};
use crate::error::ProveError;
use crate::field::{Scalar, ZERO, sample_scalar};
use crate::generators::ProofVersion;
use crate::layout::{Layout, Lists, RootContext, SegmentSummary, list_column_groups};
use crate::marks::{LIVE, UNMATCHED};
use crate::scan_plan::{ScanPlan, count_nodes};
use crate::scan_proof::{ProvedCells, ScanProof, Statement};

/// The most pages that are read at once for the cells. The first batch of each list stays in memory
/// for its proof.
const MAX_BATCH_PAGE_COUNT: usize = 1 << 12;

/// Beyond these numbers of opened pages, cells and nodes, [`Objective::Time`] has no effect. The
/// time that it would save is then a small part of the proof's.
const MAX_FAST_PAGE_COUNT: usize = 1 << 9;
const MAX_FAST_CELL_COUNT: usize = 1 << 12;
const MAX_FAST_NODE_COUNT: u64 = 1 << 9;

/// What the prover minimizes. Verifiers accept both.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Objective {
    /// For proofs that are stored. [`crate::bound_proof_bytes`] applies only to these.
    Size,
    /// For proofs that a query waits for. A small proof grows by about 25 kB.
    Time,
}

impl Objective {
    /// Returns whether a proof of `scans` with these numbers of opened pages and cells has the fast form.
    pub(super) fn selects_fast_form(
        self,
        page_count: usize,
        cell_count: usize,
        scans: &[RowScan],
    ) -> bool {
        self == Self::Time
            && page_count <= MAX_FAST_PAGE_COUNT
            && cell_count <= MAX_FAST_CELL_COUNT
            && count_nodes(scans) <= MAX_FAST_NODE_COUNT
    }
}

/// One list of an owner's segments at one version.
#[derive(Clone, Copy)]
pub struct CommittedRows<'a> {
    /// The segments.
    pub layout: &'a Layout,
    /// The bytes of each segment. A source is read only if a proof needs it.
    pub sources: &'a [&'a dyn SegmentSource],
}

/// Receives the first bytes of a proof, which can still fail.
pub type OnPrefix<'a> = &'a (dyn Fn(&[u8]) + Sync);
pub(super) type IsCancelled<'a> = &'a (dyn Fn() -> bool + Sync);

/// A number of bytes that a proof is about to allocate.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Allocation {
    /// The tables of one part.
    Part(usize),
    /// The witness of a patient scan. It is held while each of the scan's parts is reserved.
    Witness(usize),
}

/// Runs a step of a proof while it holds the reservation of an allocation.
pub(super) type WithMemory<'a> =
    &'a (dyn Fn(Allocation, &mut dyn FnMut() -> ProveResult) -> ProveResult + Sync);
pub(super) type ProveResult<T = Vec<u8>> = Result<T, ProveError>;

/// Evaluates `scans` on the live rows of `context`, and proves all results at once.
///
/// Like encoding and rewriting, it works on the current `rayon` thread pool.
pub fn prove_scans<'a>(
    context: &RootContext,
    schema: &[Attribute],
    lists: impl Into<Lists<CommittedRows<'a>>>,
    scans: &[RowScan],
) -> Result<ProvedCells, ProveError> {
    lists.into().prove_scans_with_limits(context, schema, scans, Objective::Size, || false, |_| ())
}

impl<'a> From<CommittedRows<'a>> for Lists<CommittedRows<'a>> {
    /// Returns the lists of a root without pending retractions.
    fn from(rows: CommittedRows<'a>) -> Self {
        static EMPTY: Layout = Layout { segments: Vec::new() };
        Self { rows, retractions: CommittedRows { layout: &EMPTY, sources: &[] } }
    }
}

impl Lists<CommittedRows<'_>> {
    /// Like [`prove_scans`], but fails within one part of the proof once `is_cancelled` holds.
    ///
    /// Before each large allocation it calls `reserve_memory`, and holds the returned guard until
    /// that is freed. `reserve_memory` may block.
    pub fn prove_scans_with_limits<Guard>(
        self,
        context: &RootContext,
        schema: &[Attribute],
        scans: &[RowScan],
        objective: Objective,
        is_cancelled: impl Fn() -> bool + Sync,
        reserve_memory: impl Fn(Allocation) -> Guard + Sync,
    ) -> Result<ProvedCells, ProveError> {
        self.prove_shared_scans(
            context,
            schema,
            (scans, &[]),
            objective,
            (is_cancelled, |_: &_| ()),
            reserve_memory,
        )
    }

    /// Like [`Self::prove_scans_with_limits`], with [`crate::ScanClaim::scan_roots`].
    ///
    /// Unless a scan counts patients, `on_prefix` receives the proof's bytes before its arguments as
    /// soon as they are known. They are most of a large proof.
    pub fn prove_shared_scans<Guard>(
        self,
        context: &RootContext,
        schema: &[Attribute],
        scans: (&[RowScan], &[RootContext]),
        objective: Objective,
        (is_cancelled, on_prefix): (impl Fn() -> bool + Sync, impl Fn(&[u8]) + Sync),
        reserve_memory: impl Fn(Allocation) -> Guard + Sync,
    ) -> Result<ProvedCells, ProveError> {
        let with_memory = |allocation, run_step: &mut dyn FnMut() -> ProveResult| {
            let _reservation = reserve_memory(allocation);
            run_step()
        };
        // Entering the pool once spares each parallel step the handover to it.
        rayon::scope(|_| {
            self.prove_in_pool(
                context,
                schema,
                scans,
                objective,
                (&is_cancelled, &on_prefix),
                &with_memory,
            )
        })
    }

    /// Returns the column groups of all segments if retractions are pending.
    pub(super) fn list_marked_groups(self) -> Option<BTreeSet<u32>> {
        let Lists { rows, retractions } = self.map(|list| &list.layout.segments);
        (!retractions.is_empty())
            .then(|| BTreeSet::from_iter(list_column_groups(rows.iter().chain(retractions))))
    }

    pub(super) fn prove_in_pool(
        self,
        context: &RootContext,
        schema: &[Attribute],
        (scans, scan_roots): (&[RowScan], &[RootContext]),
        objective: Objective,
        (is_cancelled, on_prefix): (IsCancelled, OnPrefix),
        with_memory: WithMemory,
    ) -> ProveResult<ProvedCells> {
        if scans.iter().any(|scan| scan.patients.is_some()) {
            return self.prove_mixed_scans(
                context,
                schema,
                scans,
                objective,
                is_cancelled,
                with_memory,
            );
        }
        let layouts = self.map(|list| list.layout.clone());
        layouts.check_context(context)?;
        let mut plan = ScanPlan::new(schema, scans, self.list_marked_groups())?;
        plan.scan_roots = scan_roots;
        plan.locate_scan_roots(context, &layouts)?;
        let groups = plan.column_groups.clone();
        let selections = Lists {
            rows: self.rows.select_chunks(&plan)?,
            retractions: self.retractions.select_chunks(&plan)?,
        };
        let Lists { rows: mut chunks, mut retractions } =
            selections.map(|selections| list_opened_chunks(selections));
        #[cfg_attr(not(test), expect(unused_mut))]
        let (mut cells, marks) = compute_cells(&plan, &mut chunks, &mut retractions, is_cancelled)?;
        expose_to_tests!(Cells(&mut cells[..]));
        let trees = Lists {
            rows: build_trees(selections.rows, &groups, &chunks)?,
            retractions: build_trees(selections.retractions, &groups, &retractions)?,
        };
        chunks.append(&mut retractions);
        let mark_pages = commit_marks(&marks);
        let cell_count = cells.iter().map(Cells::len).sum();
        let is_fast =
            objective.selects_fast_form(chunks.len() * groups.len().max(1), cell_count, scans);
        let proof = ScanProof {
            version: if is_fast { ProofVersion::V2Fast } else { ProofVersion::V2 },
            trees,
            marks: mark_pages.iter().map(|page| page.commitment).collect(),
            arguments: Vec::new(),
        };
        let statement = Statement::new(context, plan, &cells, &proof)?;
        // The last byte is the number of arguments.
        on_prefix(encode(&proof).split_last().expect("a proof is not empty").1);
        // The blinding factors add up to zero, so the subtotals' commitments add up to the total's.
        let arguments = prove_parts(
            &statement,
            &mut chunks,
            (&marks, &mark_pages),
            ZERO,
            is_cancelled,
            with_memory,
        )?;
        let arguments = arguments.iter().map(Vec::as_slice).collect();
        Ok(ProvedCells { cells, proof: encode(&ScanProof { arguments, ..proof }) })
    }
}

impl<'a> CommittedRows<'a> {
    pub(super) fn select_chunks(self, plan: &ScanPlan) -> ProveResult<Vec<Selection<'a>>> {
        if self.sources.len() != self.layout.segments.len() {
            return Err(ProveError::InvalidInput("the numbers of sources and of segments differ"));
        }
        let select = |(summary, &source): (&'a SegmentSummary, &&'a dyn SegmentSource)| {
            let (reader, groups) = (SegmentReader { summary, source }, &summary.column_groups);
            Ok((reader, reader.select_chunks(&|_, bounds| plan.can_select(groups, bounds))?))
        };
        self.layout.segments.par_iter().zip(self.sources).map(select).collect()
    }
}

/// Returns the argument of each part. The blinding factors of their totals add up to `blinding`.
pub(super) fn prove_parts(
    statement: &Statement,
    chunks: &mut [OpenedChunk],
    (marks, mark_pages): (&[Marks], &[Page]),
    mut blinding: Scalar,
    is_cancelled: IsCancelled,
    with_memory: WithMemory,
) -> ProveResult<Vec<Vec<u8>>> {
    let mut arguments = Vec::new();
    for (index, part) in statement.parts.iter().enumerate() {
        let part_blinding =
            if index + 1 < statement.parts.len() { sample_scalar() } else { blinding };
        blinding -= part_blinding;
        arguments.push(with_memory(
            Allocation::Part(statement.estimate_part_bytes(index)),
            &mut || {
                check_cancellation(is_cancelled)?;
                let mut table = take_pages(&mut chunks[part.clone()], &statement.column_groups)?;
                if !marks.is_empty() {
                    let fill_page = |chunk| fill_mark_page(&mark_pages[chunk], &marks[chunk]);
                    table.push(part.clone().map(fill_page).collect());
                }
                Ok(statement
                    .run_part(index, None, Some((table, part_blinding)))?
                    .write_argument()?)
            },
        )?);
    }
    Ok(arguments)
}

/// Returns the cells of the live `rows`. Also returns the marks of `rows` and then of
/// `retractions`, unless those are empty.
fn compute_cells(
    plan: &ScanPlan,
    rows: &mut [OpenedChunk],
    retractions: &mut [OpenedChunk],
    is_cancelled: IsCancelled,
) -> ProveResult<(Vec<Cells>, Vec<Marks>)> {
    let (mut matcher, mut all_marks) = (Matcher::new(plan.column_groups.len()), Vec::new());
    visit_batches(&plan.column_groups, retractions, is_cancelled, |batch| {
        matcher.add_retractions(batch)
    })?;
    let has_marks = !retractions.is_empty();
    let mut evaluate_scans = |chunks: &mut [OpenedChunk], counted_mark| {
        let mut builders =
            Vec::from_iter((0..plan.scans.len()).map(|index| CellBuilder::new(plan, index)));
        visit_batches(&plan.column_groups, chunks, is_cancelled, |batch| {
            let marks = match counted_mark {
                LIVE => matcher.mark_rows(batch),
                _ => matcher.mark_retractions(batch),
            };
            let pages = batch.iter().map(OpenedChunk::get_pages);
            let marked = Vec::from_iter(pages.zip(marks.iter().map(Vec::as_slice)));
            builders.par_iter_mut().zip(&plan.segment_counts).for_each(|(builder, count)| {
                let end = batch
                    .partition_point(|chunk| count.is_none_or(|count| chunk.segment_index < count));
                builder.add_chunks(&marked[..end], counted_mark, &is_cancelled)
            });
            if has_marks {
                all_marks.extend(marks);
            }
        })?;
        ProveResult::Ok(builders.into_par_iter().map(CellBuilder::finish).collect::<Vec<_>>())
    };
    let cells = evaluate_scans(rows, LIVE)?;
    if has_marks {
        #[cfg_attr(not(test), expect(unused_mut))]
        let mut unmatched = evaluate_scans(retractions, UNMATCHED)?;
        expose_to_tests!(UnmatchedCells(&mut unmatched));
        if !unmatched.iter().all(Cells::is_empty) {
            return Err(ProveError::UnmatchedRetraction);
        }
    }
    Ok((cells, all_marks))
}

/// Calls `visit` on consecutive batches of `chunks`, each of which is then in memory.
pub(super) fn visit_batches(
    column_groups: &[u32],
    chunks: &mut [OpenedChunk],
    is_cancelled: IsCancelled,
    mut visit: impl FnMut(&[OpenedChunk]),
) -> ProveResult<()> {
    let batch_size = MAX_BATCH_PAGE_COUNT.div_ceil(column_groups.len().max(1));
    for (index, batch) in chunks.chunks_mut(batch_size).enumerate() {
        read_chunks(batch, column_groups)?;
        visit(batch);
        check_cancellation(is_cancelled)?;
        if index > 0 {
            batch.iter_mut().for_each(|chunk| chunk.pages = None);
        }
    }
    Ok(())
}

pub(super) fn check_cancellation(is_cancelled: IsCancelled) -> io::Result<()> {
    if is_cancelled() { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) }
}
