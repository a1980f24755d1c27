//! Transition proofs of version 1, which logs hold from before retractions. They append rows, after
//! at most one merge.

use serde::{Deserialize, Serialize};
use vfq_core::encoding::decode;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{NetworkId, OwnerId};

use crate::argument::inner_product::Relation;
use crate::argument::session::Session;
use crate::argument::table::{Pages, Table};
use crate::chunk_tree::{ChunkHeader, PrunedTree};
use crate::error::{Result, VerifyError, require};
use crate::field::ONE;
use crate::generators::ProofVersion;
use crate::layout::{
    SegmentSummary, count_chunks, count_rows, extend_commitment, list_column_groups,
    validate_segment,
};
use crate::rewrite::{sum_signed_rows, validate_bounds};

/// The most chunks that a merge replaces, multiplied by its column groups.
const MAX_MERGED_PAGE_COUNT: usize = 2_048;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TransitionProof {
    pub version: ProofVersion,
    pub merge: Option<Merge>,
    pub appended: Vec<SegmentSummary>,
}

/// The replacement of consecutive segments of the old layout by one segment.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Merge {
    /// The commitment to the segments before the replaced ones.
    pub prefix: Hash,
    pub replaced: Vec<PrunedTree>,
    pub merged: PrunedTree,
    pub argument: Vec<u8>,
    /// The old segments after the replaced ones.
    pub suffix: Vec<SegmentSummary>,
}

/// A merge whose trees have been hashed.
pub struct OpenedMerge {
    replaced: Vec<SegmentSummary>,
    merged: SegmentSummary,
    /// The chunks of the replaced segments, followed by those of the merged segment.
    headers: Vec<ChunkHeader>,
}

/// Verifies that the rows of `new` contain those of `old`. Each is a commitment and a row count.
pub fn verify_transition(
    network: NetworkId,
    owner: OwnerId,
    (mut commitment, old_row_count): (Hash, u64),
    new: (Hash, u64),
    proof: &[u8],
) -> Result<()> {
    let TransitionProof { merge, appended, .. } = decode(proof)?;
    for segment in &appended {
        validate_segment(segment.row_count, &segment.column_groups)?;
    }
    let mut pending_merge = None;
    if let Some(merge) = merge {
        let opened = merge.open_chunks()?;
        let commit_with =
            |segments| extend_commitment(extend_commitment(merge.prefix, segments), &merge.suffix);
        if commit_with(&opened.replaced) != commitment {
            return Err(VerifyError::CommitmentMismatch);
        }
        commitment = commit_with(std::slice::from_ref(&opened.merged));
        pending_merge = Some((opened, merge.argument));
    }
    if extend_commitment(commitment, &appended) != new.0
        || old_row_count.checked_add(count_rows(&appended)) != Some(new.1)
    {
        return Err(VerifyError::CommitmentMismatch);
    }
    pending_merge.map_or(Ok(()), |(merge, argument)| {
        merge.run_argument(network, owner, Some(&argument), None)?.read_argument(1)?.verify()
    })
}

impl Merge {
    pub fn open_chunks(&self) -> Result<OpenedMerge> {
        let groups = &self.merged.column_groups;
        let chunk_count: usize = self.replaced.iter().map(|tree| tree.items.len()).sum();
        require(
            chunk_count.saturating_mul(groups.len()) <= MAX_MERGED_PAGE_COUNT,
            "a merge exceeds MAX_MERGED_PAGE_COUNT",
        )?;
        let mut headers = Vec::new();
        let mut open_tree = |tree: &PrunedTree| {
            let (summary, opened) = tree.open_chunks(groups, &|_| true)?;
            headers.extend(opened);
            Ok(summary)
        };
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
        let Self { replaced, merged, headers } = self;
        let seed = hash_value("vfq/row-proof/merge/v1", &(network, owner, replaced, merged));
        let (mut session, groups) =
            (Session::new(ProofVersion::V1, seed, argument), &merged.column_groups);
        let table = Table::from_headers(&mut session, headers, groups, &[], pages);
        let challenges = [session.draw_challenge()?, session.draw_challenge()?];
        let mut signs = vec![ONE; headers.len() - count_chunks(merged.row_count)];
        signs.resize(headers.len(), -ONE);
        let sum = sum_signed_rows(&mut session, &table, groups.len(), signs, challenges)?;
        session.constrain_zero(sum, Vec::new());
        if merged.is_sorted() {
            validate_bounds(&mut session, &table, headers)?;
        }
        session.combine_constraints()
    }
}
