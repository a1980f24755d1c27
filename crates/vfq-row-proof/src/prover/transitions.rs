//! Creates transition proofs, and the parts of rewrites that they carry.

use std::ops::Range;

use vfq_core::encoding::encode;
use vfq_core::ids::{NetworkId, OwnerId};
use vfq_core::root::RowCounters;

use super::chunks::{build_trees, list_opened_chunks, take_pages};
use super::encoder::BlindingKey;
use super::planning::RewritePlan;
use super::segment::{SegmentReader, SegmentSource};
use crate::error::ProveError;
use crate::field::ZERO;
use crate::generators::ProofVersion;
use crate::layout::{Layout, ListKind, Lists, SegmentSummary, extend_commitment, hash_empty_list};
use crate::rewrite::{PartSegment, ProvedPart, Rewrite};
use crate::transition::{
    Appended, Change, ListOpening, RootState, TransitionProof, open_without_retractions,
};

/// What a new root states about its rows, and the proof that it follows from the previous one.
#[derive(Debug, Clone)]
pub struct Transition {
    /// The segments of the new root.
    pub layouts: Lists<Layout>,
    /// The counters of the new root.
    pub counters: RowCounters,
    /// The proof that [`verify_transition`](crate::verify_transition) accepts.
    pub proof: Vec<u8>,
}

impl Rewrite {
    /// Returns the rewrite of `plan`, which must be for `layouts`, into the segments `created`.
    pub fn new(layouts: &Lists<Layout>, plan: &RewritePlan, created: Vec<SegmentSummary>) -> Self {
        Self {
            list: plan.list,
            replaced: layouts[plan.list].segments[plan.replaced.clone()].to_vec(),
            purged: layouts.retractions.segments[..plan.purged_segment_count].to_vec(),
            created,
        }
    }

    /// Returns the index of the part that a root with `counters` can be followed by.
    pub fn find_next_part(
        &self,
        network: NetworkId,
        owner: OwnerId,
        counters: &RowCounters,
    ) -> u32 {
        let digest = self.compute_digest(network, owner);
        let progress = counters.compaction.filter(|progress| progress.digest == digest);
        progress.map_or(0, |progress| progress.next_part)
    }
}

/// Proves the part of `rewrite` at `part_index`. `sources` are the bytes of the replaced, the purged
/// and the created segments, in that order.
///
/// The blinding factor of its total comes from `key`, so that another process can prove the rest.
pub fn prove_rewrite_part(
    key: &BlindingKey,
    network: NetworkId,
    owner: OwnerId,
    rewrite: &Rewrite,
    sources: &[&dyn SegmentSource],
    part_index: u32,
) -> Result<ProvedPart, ProveError> {
    rewrite.validate()?;
    if sources.len() != rewrite.iterate_segments().count() {
        return Err(ProveError::InvalidInput("the numbers of sources and of segments differ"));
    }
    let mut selections = Vec::new();
    for PartSegment { index, summary, chunks } in rewrite.list_part_segments(part_index)? {
        let reader = SegmentReader { summary, source: sources[index] };
        let is_selected = |subtree: &Range<usize>, _: &_| {
            subtree.start < chunks.end && chunks.start < subtree.end
        };
        selections.push((reader, reader.select_chunks(&is_selected)?));
    }
    let (groups, mut chunks) = (rewrite.list_column_groups(), list_opened_chunks(&selections));
    let pages = take_pages(&mut chunks, &groups)?;
    let digest = rewrite.compute_digest(network, owner);
    let mut part = ProvedPart {
        rewrite: rewrite.clone(),
        digest,
        index: part_index,
        trees: build_trees(selections, &groups, &chunks)?,
        total: [0; 32],
        argument: Vec::new(),
    };
    // The sum of the factors of all parts before `index`. That of all parts is zero.
    let sum_blindings = |index| match (1..rewrite.count_parts()).contains(&index) {
        true => key.derive_part_blinding(digest, index),
        false => ZERO,
    };
    let blinding = sum_blindings(part_index + 1) - sum_blindings(part_index);
    let relation = part.run_argument(None, Some((pages, blinding)))?;
    (part.total, part.argument) = (relation.find_total(), relation.write_argument()?);
    Ok(part)
}

/// Returns the transition from the root with `old` and `base_counters` that applies `change`, and
/// then adds `appended`.
pub fn build_transition(
    old: &Lists<Layout>,
    base_counters: &RowCounters,
    change: Option<&Change>,
    appended: &Lists<Vec<SegmentSummary>>,
) -> Result<Transition, ProveError> {
    let (commitment, row_count) = (old.compute_commitment(), old.row_count());
    let (layouts, proof) = assemble_proof(old, base_counters, change, appended)?;
    let new = proof.apply(&RootState { commitment, row_count, counters: *base_counters })?;
    Ok(Transition { layouts, counters: new.counters, proof: encode(&proof) })
}

/// Returns the new layouts and the proof, without checking that it is valid.
pub(crate) fn assemble_proof(
    old: &Lists<Layout>,
    base_counters: &RowCounters,
    change: Option<&Change>,
    appended: &Lists<Vec<SegmentSummary>>,
) -> Result<(Lists<Layout>, TransitionProof), ProveError> {
    let mut layouts = old.clone();
    let mut removed = old.map(|layout| layout.segments.len()..layout.segments.len());
    if base_counters.page_count == 0 {
        removed.rows = 0..0;
    }
    match change {
        Some(Change::Clear) => layouts = Lists::default(),
        Some(Change::Rewrite(ProvedPart { rewrite, index, .. })) => {
            let Rewrite { list, replaced, purged, created } = rewrite;
            let start = (old[*list].segments.windows(replaced.len()))
                .position(|segments| segments == replaced)
                .filter(|_| old.retractions.segments.starts_with(purged))
                // Without a `page_count`, the proof must list the segments before `replaced`.
                .filter(|&start| base_counters.page_count > 0 || start == 0)
                .ok_or(ProveError::StaleRewrite)?;
            if index + 1 == rewrite.count_parts() {
                if !purged.is_empty() {
                    removed.retractions = 0..purged.len();
                    layouts.retractions.segments.drain(..purged.len());
                }
                removed[*list] = start..start + replaced.len();
                layouts[*list].segments.splice(removed[*list].clone(), created.iter().cloned());
            }
        }
        None => {}
    }
    let [rows, retractions] = ListKind::ALL.map(|list| {
        layouts[list].segments.extend_from_slice(&appended[list]);
        let (segments, Range { start, end }) = (&old[list].segments, removed[list].clone());
        let prefix = extend_commitment(hash_empty_list(), &segments[..start]);
        ListOpening { prefix, suffix: segments[end..].to_vec() }
    });
    let openings = Some(Lists { rows, retractions }).filter(|openings| {
        !matches!(change, Some(Change::Clear))
            && *openings != open_without_retractions(old.compute_commitment())
    });
    let appended = appended.map(|segments| Appended(segments.clone()));
    let (version, change) = (ProofVersion::V2, change.cloned());
    Ok((layouts, TransitionProof { version, change, openings, appended }))
}
