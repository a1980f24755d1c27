//! The proof that a root's rows contain those of the previous root, and its verification.
//!
//! Appended segments need no argument, because a scan proof validates every key that it reads.
//! A merge must show that the new segment holds the same rows, within their bounds on both sides.

use serde::{Deserialize, Serialize};
use vfq_core::base_schema::build_base_schema;
use vfq_core::encoding::decode;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{NetworkId, OwnerId};

use crate::argument::fractions::{Numerator, Series, sum_fractions};
use crate::argument::inner_product::Relation;
use crate::argument::lookup::{Column, Lookup, run_lookups};
use crate::argument::session::Session;
use crate::argument::table::{Pages, RowFunction, Table};
use crate::chunk_tree::{BOUNDED_ATTRIBUTES, ChunkHeader, PrunedTree};
use crate::column::list_formats;
use crate::error::{Result, VerifyError, require};
use crate::field::{ONE, iterate_powers};
use crate::generators::{CHUNK_ROW_BITS, PAGE_SLOT_COUNT};
use crate::layout::{
    Layout, RootContext, SegmentSummary, count_chunks, count_rows, extend_commitment,
    is_merge_size_valid, list_column_groups, validate_segment,
};
use crate::prover::CircuitWitness;
use crate::scan_proof::FormatVersion;

/// The largest transition proof. It leaves room for a root within one log write.
pub const MAX_TRANSITION_PROOF_BYTES: usize = 900_000;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct TransitionProof {
    pub version: FormatVersion,
    pub merge: Option<Merge>,
    pub appended: Vec<SegmentSummary>,
}

/// The replacement of consecutive segments of the old layout by one segment.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Merge {
    /// The commitment to the segments before the replaced ones.
    pub prefix: Hash,
    pub proof: MergeProof,
    /// The old segments after the replaced ones.
    pub suffix: Vec<SegmentSummary>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct MergeProof {
    pub trees: MergeTrees,
    pub argument: Vec<u8>,
}

/// The complete trees of both sides of a merge.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct MergeTrees {
    pub replaced: Vec<PrunedTree>,
    pub merged: PrunedTree,
}

/// A merge whose trees have been hashed.
pub(crate) struct OpenedMerge {
    pub replaced: Vec<SegmentSummary>,
    pub merged: SegmentSummary,
    /// The chunks of the replaced segments, followed by those of the merged segment.
    headers: Vec<ChunkHeader>,
}

/// Verifies that the rows of `context` contain those of the previous root.
///
/// `old` is that root's commitment and row count, or `None` if no earlier root commits to rows.
pub fn verify_transition(
    context: &RootContext,
    old: Option<(Hash, u64)>,
    proof: &[u8],
) -> Result<(), VerifyError> {
    require(proof.len() <= MAX_TRANSITION_PROOF_BYTES, "it exceeds MAX_TRANSITION_PROOF_BYTES")?;
    let TransitionProof { merge, appended, .. } = decode(proof)?;
    for segment in &appended {
        validate_segment(segment.row_count, &segment.column_groups)?;
    }
    let (mut commitment, old_row_count) =
        old.unwrap_or_else(|| (Layout::default().compute_commitment(), 0));
    let mut pending_merge = None;
    if let Some(merge) = merge {
        let opened = merge.proof.trees.open_chunks()?;
        let commit_with =
            |segments| extend_commitment(extend_commitment(merge.prefix, segments), &merge.suffix);
        if commit_with(&opened.replaced) != commitment {
            return Err(VerifyError::CommitmentMismatch);
        }
        commitment = commit_with(std::slice::from_ref(&opened.merged));
        pending_merge = Some((opened, merge.proof.argument));
    }
    if extend_commitment(commitment, &appended) != context.commitment
        || old_row_count.checked_add(count_rows(&appended)) != Some(context.row_count)
    {
        return Err(VerifyError::CommitmentMismatch);
    }
    pending_merge.map_or(Ok(()), |(merge, argument)| {
        merge
            .run_argument(context.network, context.owner, Some(&argument), None)?
            .read_argument()?
            .verify()
    })
}

impl MergeTrees {
    pub fn open_chunks(&self) -> Result<OpenedMerge> {
        let groups = &self.merged.column_groups;
        // The size is checked first, because opening expands each chunk to all of `groups`.
        let chunk_count = self.replaced.iter().map(|tree| tree.items.len()).sum();
        require(
            is_merge_size_valid(chunk_count, groups.len()),
            "a merge exceeds MAX_MERGED_PAGE_COUNT",
        )?;
        let mut headers = Vec::new();
        let mut open_tree = |tree: &PrunedTree| tree.open_chunks(groups, &|_| true, &mut headers);
        let replaced = self.replaced.iter().map(&mut open_tree).collect::<Result<Vec<_>>>()?;
        require(*groups == list_column_groups(&replaced), "a merge changes the column groups")?;
        require(self.merged.row_count == count_rows(&replaced), "a merge changes row_count")?;
        let merged = open_tree(&self.merged)?;
        Ok(OpenedMerge { replaced, merged, headers })
    }
}

impl OpenedMerge {
    /// Reduces the claim that both sides hold the same rows. The verifier passes `argument`, and
    /// the prover `pages`.
    pub fn run_argument<'a>(
        &self,
        network: NetworkId,
        owner: OwnerId,
        argument: Option<&'a [u8]>,
        pages: Option<Pages>,
    ) -> Result<Relation<'a>> {
        let seed =
            hash_value("vfq/row-proof/merge/v1", &(network, owner, &self.replaced, &self.merged));
        let mut session = Session::new(seed, argument);
        let table = Table::from_headers(&mut session, &self.headers, pages);

        let (pole, base) = (session.draw_challenge()?, session.draw_challenge()?);
        let slot_count = self.merged.column_groups.len() * PAGE_SLOT_COUNT;
        let slot_weights = iterate_powers(base).take(slot_count).enumerate().collect();
        let mut signs = vec![ONE; table.chunk_count() - count_chunks(self.merged.row_count)];
        signs.resize(table.chunk_count(), -ONE);
        let series = Series {
            table: &table,
            numerator: Numerator::Public(RowFunction {
                row_terms: signs,
                ..RowFunction::default()
            }),
            denominator: RowFunction { constant: pole, slot_weights, row_terms: Vec::new() },
        };
        let difference = sum_fractions(&mut session, vec![series])?;
        session.constrain_zero(difference, Vec::new());

        // A key outside its chunk's bounds stands for the lower bound, so moving it would change it.
        if self.merged.is_sorted() {
            let columns: Vec<_> =
                list_formats(&build_base_schema(), |id| BOUNDED_ATTRIBUTES.contains(&id))
                    .into_iter()
                    .map(|format| Column::new(0, format))
                    .collect();
            let lookups: Vec<_> =
                columns.iter().map(|column| Lookup::new(column, &self.headers)).collect();
            let witness =
                session.is_prover().then(|| CircuitWitness::new(&table, &lookups).columns);
            let point = session.draw_challenges(CHUNK_ROW_BITS + table.chunk_bits())?;
            run_lookups(&mut session, &table, &lookups, witness.as_deref(), &point)?;
        }
        session.combine_constraints()
    }
}
