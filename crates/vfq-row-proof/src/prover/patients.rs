//! Creates the proofs of patient scans.

use std::ops::Range;

use rayon::prelude::*;
use vfq_core::encoding::encode;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::schema::Attribute;

use super::chunks::{OpenedChunk, Selection, build_trees, list_opened_chunks, take_pages};
use super::commit::{Page, commit_pages};
use super::marks::{Marks, Matcher, commit_marks, fill_mark_page};
use super::patient_witness::{MAX_TOTAL_COUNT, PatientWitness};
use super::scans::{
    Allocation, CommittedRows, IsCancelled, ProveResult, WithMemory, check_cancellation,
    visit_batches,
};
use super::vector::LANE_COUNT;
use crate::Objective;
use crate::field::{ZERO, sample_scalar};
use crate::generators::{CHUNK_ROW_COUNT, EncodedPoint, ProofVersion};
use crate::layout::{Lists, RootContext};
use crate::patients::plan::PatientPlan;
use crate::patients::terms::{PatientStatement, Term};
use crate::patients::{MixedProof, PatientProof, partition_scans, select_items};
use crate::scan_plan::check_node_count;
use crate::scan_proof::{ProvedCells, ScanProof, estimate_table_bytes};

/// What a total takes while its range is evaluated: a slot of a hash table that has just grown, and
/// an entry or a patient.
const TOTAL_BYTES: usize = 160;
/// What it takes afterwards, if it has a patient of its own: a packed row, and a day offset.
const PACKED_TOTAL_BYTES: usize = 16;

type FillPages<'a> = Box<dyn Fn(usize, &mut [Page]) + Sync + 'a>;

/// Pages that a proof commits to. Only their blinding factors and commitments stay in memory.
struct AddedPages<'a> {
    /// By chunk and then by group.
    pages: Vec<Page>,
    group_count: usize,
    /// Writes the values of a chunk to its pages.
    fill_pages: FillPages<'a>,
}

impl<'a> AddedPages<'a> {
    fn commit(
        [chunk_count, group_count]: [usize; 2],
        fill_pages: impl Fn(usize, &mut [Page]) + Sync + 'a,
        is_cancelled: IsCancelled,
    ) -> ProveResult<Self> {
        let mut pages = vec![Page::default(); chunk_count * group_count];
        pages.par_chunks_mut(LANE_COUNT * group_count).enumerate().try_for_each(
            |(batch, pages)| {
                for (chunk, pages) in (batch * LANE_COUNT..).zip(pages.chunks_mut(group_count)) {
                    fill_pages(chunk, pages);
                }
                pages.iter_mut().for_each(|page| page.blinding = sample_scalar());
                commit_pages(pages);
                pages.iter_mut().for_each(|page| page.values = Vec::new());
                check_cancellation(is_cancelled)
            },
        )?;
        Ok(Self { pages, group_count, fill_pages: Box::new(fill_pages) })
    }

    fn list_commitments(&self) -> Vec<EncodedPoint> {
        self.pages.iter().map(|page| page.commitment).collect()
    }

    /// Returns the pages of `chunks` with their values, by group and then by chunk.
    fn restore_pages(&self, chunks: Range<usize>) -> Vec<Vec<Page>> {
        let mut pages =
            self.pages[chunks.start * self.group_count..chunks.end * self.group_count].to_vec();
        (pages.par_chunks_mut(self.group_count).zip(chunks))
            .for_each(|(pages, chunk)| (self.fill_pages)(chunk, pages));
        let mut groups = vec![Vec::new(); self.group_count];
        (0..self.group_count).cycle().zip(pages).for_each(|(group, page)| groups[group].push(page));
        groups
    }
}

impl Lists<CommittedRows<'_>> {
    /// Proves `scans`, of which at least one counts patients.
    pub(super) fn prove_mixed_scans(
        self,
        context: &RootContext,
        schema: &[Attribute],
        scans: &[RowScan],
        objective: Objective,
        is_cancelled: IsCancelled,
        with_memory: WithMemory,
    ) -> ProveResult<ProvedCells> {
        check_node_count(scans)?;
        self.map(|list| list.layout.clone()).check_context(context)?;
        let (patient_indexes, other_indexes) = partition_scans(scans);
        let (mut proof, mut cells) = (MixedProof::default(), Vec::new());
        if !other_indexes.is_empty() {
            let scans = select_items(scans, &other_indexes);
            ProvedCells { cells, proof: proof.others } = self.prove_in_pool(
                context,
                schema,
                (&scans, &[]),
                objective,
                (is_cancelled, &|_| ()),
                with_memory,
            )?;
        }
        for index in patient_indexes {
            let plan = PatientPlan::new(schema, &scans[index], self.list_marked_groups())?;
            let scan_plan = plan.plan_summed_scans()?;
            let mut selections = Lists {
                rows: self.rows.select_chunks(&scan_plan)?,
                retractions: self.retractions.select_chunks(&scan_plan)?,
            };
            let row_count = list_opened_chunks(&selections.rows).len() * CHUNK_ROW_COUNT;
            let total_count = row_count * plan.scans.len();
            let witness_bytes =
                total_count.min(MAX_TOTAL_COUNT) * TOTAL_BYTES + total_count * PACKED_TOTAL_BYTES;
            with_memory(Allocation::Witness(witness_bytes), &mut || {
                let selections = std::mem::take(&mut selections);
                let proved = Self::prove_patients(
                    context,
                    &plan,
                    selections,
                    objective,
                    is_cancelled,
                    with_memory,
                )?;
                cells.insert(index, proved.0);
                proof.patients.push(proved.1);
                Ok(Vec::new())
            })?;
        }
        Ok(ProvedCells { cells, proof: encode(&proof) })
    }

    fn prove_patients(
        context: &RootContext,
        plan: &PatientPlan,
        selections: Lists<Vec<Selection>>,
        objective: Objective,
        is_cancelled: IsCancelled,
        with_memory: WithMemory,
    ) -> ProveResult<(Cells, PatientProof)> {
        let groups = &plan.column_groups;
        let Lists { rows: mut chunks, mut retractions } =
            selections.map(|selections| list_opened_chunks(selections));
        let marks = compute_marks(groups, &mut chunks, &mut retractions, is_cancelled)?;
        let row_chunk_count = chunks.len();
        chunks.append(&mut retractions);
        let witness = PatientWitness::new(plan, &mut chunks, &marks, is_cancelled)?;
        #[cfg_attr(not(test), expect(unused_mut))]
        let mut cells = witness.compute_cells();
        expose_to_tests!(Cells(std::slice::from_mut(&mut cells)));
        let (tables, offsets) = witness.into_tables(plan, &cells)?;
        let commit_table = |table: super::patient_witness::WitnessTable| {
            let size = [table.count_chunks(), table.format.count_groups()];
            AddedPages::commit(
                size,
                move |chunk, pages| table.fill_pages(chunk, pages),
                is_cancelled,
            )
        };
        let tables = tables.into_iter().map(commit_table).collect::<ProveResult<Vec<_>>>()?;
        let fill_offsets = |chunk: usize, pages: &mut [Page]| {
            pages[0].values = offsets[chunk].iter().copied().map(u64::from).collect();
        };
        let offsets = AddedPages::commit([offsets.len(), 1], fill_offsets, is_cancelled)?;
        let mark_pages = commit_marks(&marks);
        let is_fast = objective.selects_fast_form(
            chunks.len() * groups.len(),
            cells.len(),
            plan.scans.as_slice(),
        );
        let rows = ScanProof {
            version: if is_fast { ProofVersion::V2Fast } else { ProofVersion::V2 },
            trees: Lists {
                rows: build_trees(selections.rows, groups, &chunks[..row_chunk_count])?,
                retractions: build_trees(
                    selections.retractions,
                    groups,
                    &chunks[row_chunk_count..],
                )?,
            },
            marks: mark_pages.iter().map(|page| page.commitment).collect(),
            arguments: Vec::new(),
        };
        let proof = PatientProof {
            rows: Vec::new(),
            offsets: offsets.list_commitments(),
            tables: tables.iter().map(AddedPages::list_commitments).collect(),
        };
        let statement = PatientStatement::new(context, plan, &cells, &rows, &proof)?;
        let mut take_term_pages = |term: &Term, range: Range<usize>| {
            check_cancellation(is_cancelled)?;
            if let Some(table) = term.table {
                return Ok(tables[table].restore_pages(range));
            }
            let mut pages = take_pages(&mut chunks[range.clone()], groups)?;
            if !marks.is_empty() {
                let fill_page = |chunk| fill_mark_page(&mark_pages[chunk], &marks[chunk]);
                pages.push(range.clone().map(fill_page).collect());
            }
            if plan.has_windows() {
                pages.extend(offsets.restore_pages(range));
            }
            ProveResult::Ok(pages)
        };
        // The blinding factors add up to zero, so the subtotals' commitments add up to the total's.
        let (mut arguments, mut remainder) = (Vec::new(), ZERO);
        for (index, parts) in statement.arguments.iter().enumerate() {
            let is_last = index + 1 == statement.arguments.len();
            let blinding = if is_last { remainder } else { sample_scalar() };
            remainder -= blinding;
            let sizes = parts.iter().map(|(term, chunks)| {
                let term = &statement.terms[*term];
                estimate_table_bytes(&term.circuit, statement.count_groups(term), chunks.len())
            });
            arguments.push(with_memory(Allocation::Part(sizes.max().unwrap_or(0)), &mut || {
                let relation =
                    statement.run_argument(index, None, Some((&mut take_term_pages, blinding)))?;
                Ok(relation.write_argument()?)
            })?);
        }
        let arguments = arguments.iter().map(Vec::as_slice).collect();
        Ok((cells, PatientProof { rows: encode(&ScanProof { arguments, ..rows }), ..proof }))
    }
}

/// Returns the marks of `rows` and then of `retractions`, unless those are empty.
fn compute_marks(
    groups: &[u32],
    rows: &mut [OpenedChunk],
    retractions: &mut [OpenedChunk],
    is_cancelled: IsCancelled,
) -> ProveResult<Vec<Marks>> {
    let (mut matcher, mut marks) = (Matcher::new(groups.len()), Vec::new());
    if !retractions.is_empty() {
        visit_batches(groups, retractions, is_cancelled, |batch| matcher.add_retractions(batch))?;
        visit_batches(groups, rows, is_cancelled, |batch| marks.extend(matcher.mark_rows(batch)))?;
        visit_batches(groups, retractions, is_cancelled, |batch| {
            marks.extend(matcher.mark_retractions(batch))
        })?;
    }
    Ok(marks)
}
