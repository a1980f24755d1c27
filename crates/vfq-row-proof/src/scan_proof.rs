//! The proof that cells are the result of scans on the rows of a root, and its verification.

use std::ops::Range;

use curve25519_dalek::RistrettoPoint;
use serde::{Deserialize, Serialize};
use vfq_core::encoding::decode;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::schema::Attribute;

use crate::argument::circuit::Circuit;
use crate::argument::equation::{Equation, decode_point, map_slices, verify_equations};
use crate::argument::inner_product::Relation;
use crate::argument::lookup::Column;
use crate::argument::session::Session;
use crate::argument::table::Pages;
use crate::argument::transcript::Transcript;
use crate::chunk_tree::{ChunkHeader, PrunedTree};
use crate::error::{Result, VerifyError, require};
use crate::field::Scalar;
use crate::generators::{CHUNK_ROW_COUNT, GENERATORS, sum_multiples};
use crate::layout::{Layout, RootContext};
use crate::scan_plan::ScanPlan;

/// The most chunks in one part of a proof.
const MAX_PART_CHUNK_COUNT: usize = 1 << 12;
/// The most memory, in 8-byte words, that the rows of one part may take in the prover.
const MAX_PART_WORD_COUNT: usize = 1 << 26;
/// The most intervals, beyond its number of pieces, that a column may have in one part.
pub(crate) const MAX_EXCESS_INTERVAL_COUNT: usize = 1 << 18;
/// The most variables and pieces that the verifier processes before it evaluates their equation.
/// A part of 21 kB can have a third as many, so the size of a proof does not bound its cost.
const MAX_UNVERIFIED_ELEMENT_COUNT: usize = 1 << 20;
/// The most claims that share a group equation. Each keeps 74 kB until it is decided.
const MAX_BATCH_SIZE: usize = 256;

/// An owner's claim that `cells` are the results of `scans` on the rows of `context`.
#[derive(Debug, Clone, Copy)]
pub struct ScanClaim<'a> {
    /// The admitted root.
    pub context: RootContext,
    /// The scans, in the order in which they were proved.
    pub scans: &'a [RowScan],
    /// The cells of each scan.
    pub cells: &'a [Cells],
    /// The proof that [`prove_scans`](crate::prove_scans) returned.
    pub proof: &'a [u8],
}

/// The first byte of every proof and of every sealed segment.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum FormatVersion {
    V1,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ScanProof<'a> {
    pub version: FormatVersion,
    /// The tree of each segment.
    pub trees: Vec<PrunedTree>,
    /// The argument of each part.
    #[serde(borrow)]
    pub arguments: Vec<&'a [u8]>,
}

/// The claim that a circuit has `total` over the opened chunks.
///
/// Parts of the chunks are proved separately, which bounds the prover's memory.
pub(crate) struct Statement {
    pub total: Scalar,
    /// Ranges of the opened chunks.
    pub parts: Vec<Range<usize>>,
    circuit: Circuit,
    headers: Vec<ChunkHeader>,
    digest: Hash,
}

/// Verifies one claim. `schema` must have every attribute up to the last that the scans read.
pub fn verify_scans(schema: &[Attribute], claim: &ScanClaim) -> Result<(), VerifyError> {
    read_proof(schema, claim, 1)?.verify()
}

/// Returns what [`verify_scans`] returns for each of `claims`, but shares its fixed cost.
///
/// With a `task_count` above 1, it runs about that many tasks at once on the current `rayon` pool.
pub fn verify_scan_batch(
    schema: &[Attribute],
    claims: &[ScanClaim],
    task_count: usize,
) -> Vec<Result<(), VerifyError>> {
    let verify_batch = |claims: &[ScanClaim]| {
        let equations = map_slices(claims, task_count, 1, |slice| {
            let task_count = task_count.div_ceil(claims.len());
            Vec::from_iter(slice.iter().map(|claim| read_proof(schema, claim, task_count)))
        });
        verify_equations(&Vec::from_iter(equations.into_iter().flatten()), task_count)
    };
    claims.chunks(MAX_BATCH_SIZE).flat_map(verify_batch).collect()
}

fn read_proof(schema: &[Attribute], claim: &ScanClaim, task_count: usize) -> Result<Equation> {
    let plan = ScanPlan::new(schema, claim.scans)?;
    let ScanProof { trees, arguments, .. } = decode(claim.proof)?;
    let (layout, headers) = open_trees(&plan, &trees)?;
    layout.check_context(&claim.context)?;
    let statement = Statement::new(&claim.context, plan, claim.cells, &trees, headers)?;
    require(
        arguments.len() == statement.parts.len(),
        "it does not have one argument for each part",
    )?;
    let (mut equation, mut total) = (Equation::default(), RistrettoPoint::default());
    let columns = statement.circuit.columns.iter();
    let piece_count: usize = columns.map(|column| column.piece_starts.len()).sum();
    let mut unverified_count = 0;
    for (index, argument) in arguments.into_iter().enumerate() {
        if unverified_count > MAX_UNVERIFIED_ELEMENT_COUNT {
            std::mem::take(&mut equation).verify()?;
            unverified_count = 0;
        }
        let relation = statement.run_part(index, Some(argument), None)?;
        unverified_count += relation.coefficients.len() + piece_count;
        total += decode_point(relation.messages[0].commitment)?;
        equation = equation.add_equation(&relation.read_argument(task_count)?);
    }
    let expected_total = sum_multiples([(statement.total, &GENERATORS[0])]);
    if total == expected_total { Ok(equation) } else { Err(VerifyError::InvalidArgument) }
}

/// Returns the layout that `trees` hash to, and their opened chunks.
pub(crate) fn open_trees(
    plan: &ScanPlan,
    trees: &[PrunedTree],
) -> Result<(Layout, Vec<ChunkHeader>)> {
    let (mut layout, mut headers) = (Layout::default(), Vec::new());
    for tree in trees {
        let is_selected = |bounds: &_| plan.can_select(&tree.column_groups, bounds);
        layout.segments.push(tree.open_chunks(&plan.column_groups, &is_selected, &mut headers)?);
    }
    Ok((layout, headers))
}

/// Returns the 8-byte words that one row of a part takes in the prover.
fn count_row_words(circuit: &Circuit, group_count: usize) -> usize {
    let key_tables = circuit.columns.iter().filter_map(Column::get_key_table_format);
    let key_word_count: usize = key_tables.map(|format| format.slot_count() + 16).sum();
    1 + 5 * circuit.count_leaves() + 9 * group_count + key_word_count
}

/// Returns the most chunks in a part, which is a power of two.
pub(crate) fn find_part_size(circuit: &Circuit, group_count: usize) -> usize {
    1 << (MAX_PART_WORD_COUNT / CHUNK_ROW_COUNT / count_row_words(circuit, group_count))
        .clamp(1, MAX_PART_CHUNK_COUNT)
        .ilog2()
}

impl Statement {
    /// `headers` must be the opened chunks of `trees`.
    pub fn new(
        context: &RootContext,
        plan: ScanPlan,
        cells: &[Cells],
        trees: &[PrunedTree],
        headers: Vec<ChunkHeader>,
    ) -> Result<Self> {
        let formats: Vec<_> = (plan.columns.iter().map(|column| &column.format))
            .map(|format| (&format.value_type, format.column_group, format.first_slot))
            .collect();
        let digest =
            hash_value("vfq/row-proof/scans/v1", &(context, formats, plan.scans, cells, trees));
        let group_count = plan.column_groups.len();
        let (circuit, total) = plan.build_circuit(cells, &mut Transcript::new(digest, None))?;

        let max_chunk_count = find_part_size(&circuit, group_count);
        let (chunk_count, part_count) = (headers.len(), headers.len().div_ceil(max_chunk_count));
        let mut statement = Self { total, parts: Vec::new(), circuit, headers, digest };
        for index in 0..part_count {
            statement.add_parts(
                chunk_count * index / part_count..chunk_count * (index + 1) / part_count,
            );
        }
        Ok(statement)
    }

    /// Returns the prover's memory for the rows of the part at `index`.
    pub fn estimate_part_bytes(&self, index: usize, group_count: usize) -> usize {
        let row_count = self.parts[index].len() * CHUNK_ROW_COUNT;
        row_count * count_row_words(&self.circuit, group_count) * size_of::<u64>()
    }

    /// Reduces the claim that the first message commits to the total of the part at `index`.
    ///
    /// The verifier passes `argument`. The prover passes `secrets`: the part's pages, and the
    /// blinding factor of that message.
    pub fn run_part<'a>(
        &self,
        index: usize,
        argument: Option<&'a [u8]>,
        secrets: Option<(Pages, Scalar)>,
    ) -> Result<Relation<'a>> {
        let seed = hash_value("vfq/row-proof/part/v1", &(self.digest, index));
        let mut session = Session::new(seed, argument);
        self.circuit.commit_total(
            &mut session,
            &self.headers[self.parts[index].clone()],
            secrets,
        )?;
        session.combine_constraints()
    }

    /// Adds `chunks` as one part, or halves it while a column has too many intervals.
    fn add_parts(&mut self, chunks: Range<usize>) {
        let is_too_large = |column: &Column| {
            let ranges = column.list_key_ranges(&self.headers[chunks.clone()]);
            let counts = ranges.iter().map(|[first, last]| column.find_pieces(first, last).len());
            counts.sum::<usize>() > column.piece_starts.len() + MAX_EXCESS_INTERVAL_COUNT
        };
        if self.circuit.columns.iter().any(is_too_large) {
            let middle = chunks.start.midpoint(chunks.end);
            self.add_parts(chunks.start..middle);
            self.add_parts(middle..chunks.end);
        } else {
            self.parts.push(chunks);
        }
    }
}
