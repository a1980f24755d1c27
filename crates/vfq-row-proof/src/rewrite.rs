//! Rewrites: merges and compactions, which replace segments without changing the live rows.
//!
//! The argument sums a fraction for each row, positive for the replaced rows and negative for the
//! purged retractions and the created rows. Each part commits to its sum, and all add up to zero.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vfq_core::base_schema::build_base_schema;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{NetworkId, OwnerId};

use crate::argument::fractions::{Numerator, Series, sum_fractions};
use crate::argument::inner_product::Relation;
use crate::argument::lookup::{Column, Lookup, run_lookups};
use crate::argument::session::{Linear, Session};
use crate::argument::table::{Pages, RowFunction, Table};
use crate::argument::transcript::Transcript;
use crate::chunk_tree::{BOUNDED_ATTRIBUTES, Bounds, ChunkHeader, PrunedTree};
use crate::column::list_formats;
use crate::error::{Result, VerifyError, require};
use crate::field::{ONE, Scalar, iterate_powers};
use crate::generators::{CHUNK_ROW_BITS, EncodedPoint, PAGE_SLOT_COUNT, ProofVersion};
use crate::layout::{
    ListKind, MAX_GROUP_COUNT, SegmentSummary, count_chunks, count_rows, list_column_groups,
};
use crate::prover::CircuitWitness;
use crate::summary_list;

/// The most pages in one part.
const MAX_PART_PAGE_COUNT: usize = 4_096;
/// The most chunks in one part. Its key tables then fit a transition even if every key is distinct.
const MAX_PART_CHUNK_COUNT: usize = 2_048;

/// The claim that `created` holds the rows of `replaced`, less one for each of `purged`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rewrite {
    /// The list of `replaced` and `created`.
    pub list: ListKind,
    /// Consecutive segments of `list`.
    #[serde(with = "summary_list")]
    pub replaced: Vec<SegmentSummary>,
    /// The first retraction segments in a compaction, and none in a merge.
    #[serde(with = "summary_list")]
    pub purged: Vec<SegmentSummary>,
    /// The segments that take the position of `replaced`.
    #[serde(with = "summary_list")]
    pub created: Vec<SegmentSummary>,
}

/// One part of a rewrite, with its proof.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ProvedPart {
    pub(crate) rewrite: Rewrite,
    /// [`Rewrite::compute_digest`].
    pub(crate) digest: Hash,
    pub(crate) index: u32,
    /// The tree of each segment that has a chunk in the part.
    pub(crate) trees: Vec<PrunedTree>,
    /// The argument's commitment to the part's sum.
    pub(crate) total: EncodedPoint,
    pub(crate) argument: Vec<u8>,
}

/// The chunks of one segment that a part opens.
pub(crate) struct PartSegment<'a> {
    /// The index of the segment among the replaced, the purged and the created ones.
    pub index: usize,
    pub summary: &'a SegmentSummary,
    pub chunks: Range<usize>,
}

impl Rewrite {
    /// Returns the number of parts, each of which takes one version.
    pub fn count_parts(&self) -> u32 {
        let group_count = self.list_column_groups().len().max(1);
        let part_size = (MAX_PART_PAGE_COUNT / group_count).clamp(1, MAX_PART_CHUNK_COUNT);
        self.count_chunks().div_ceil(part_size) as u32
    }

    /// Returns the hash from which all parts derive their shared challenges.
    pub(crate) fn compute_digest(&self, network: NetworkId, owner: OwnerId) -> Hash {
        let Self { list, replaced, purged, created } = self;
        hash_value("vfq/row-proof/rewrite/v1", &(network, owner, list, replaced, purged, created))
    }

    pub(crate) fn validate(&self) -> Result<()> {
        require(
            self.list == ListKind::Rows || self.purged.is_empty(),
            "a rewrite of retractions purges some",
        )?;
        require(
            !self.replaced.is_empty()
                && count_rows(&self.replaced)
                    == count_rows(&self.purged) + count_rows(&self.created),
            "the row counts of a rewrite do not add up",
        )?;
        require(
            self.list_column_groups().len() <= MAX_GROUP_COUNT,
            "the segments exceed MAX_GROUP_COUNT",
        )
    }

    pub(crate) fn iterate_segments(&self) -> impl Iterator<Item = &SegmentSummary> {
        self.replaced.iter().chain(&self.purged).chain(&self.created)
    }

    pub(crate) fn list_column_groups(&self) -> Vec<u32> {
        list_column_groups(self.iterate_segments())
    }

    /// Returns the segments that have a chunk in the part at `part_index`.
    pub(crate) fn list_part_segments(&self, part_index: u32) -> Result<Vec<PartSegment<'_>>> {
        let (chunk_count, part_count) = (self.count_chunks(), self.count_parts());
        require(part_index < part_count, "the index of a part is out of range")?;
        let [first, last] = [part_index, part_index + 1]
            .map(|index| chunk_count * index as usize / part_count as usize);
        let mut end = 0;
        let segments = self.iterate_segments().enumerate().map(|(index, summary)| {
            let start = end;
            end += count_chunks(summary.row_count);
            let chunks = first.clamp(start, end) - start..last.clamp(start, end) - start;
            PartSegment { index, summary, chunks }
        });
        Ok(segments.filter(|segment| !segment.chunks.is_empty()).collect())
    }

    fn count_chunks(&self) -> usize {
        self.iterate_segments().map(|segment| count_chunks(segment.row_count)).sum()
    }
}

impl ProvedPart {
    /// Verifies that `total` commits to the sum of the part, whose rows are within their bounds.
    pub(crate) fn verify(&self, network: NetworkId, owner: OwnerId) -> Result<()> {
        if self.digest != self.rewrite.compute_digest(network, owner) {
            return Err(VerifyError::CommitmentMismatch);
        }
        let relation = self.run_argument(Some(&self.argument), None)?;
        if relation.find_total() != self.total {
            return Err(VerifyError::InvalidArgument);
        }
        relation.read_argument(1)?.verify()
    }

    /// The verifier passes `argument`. The prover passes `secrets`: the part's pages, and the
    /// blinding factor of its total.
    pub(crate) fn run_argument<'a>(
        &self,
        argument: Option<&'a [u8]>,
        secrets: Option<(Pages, Scalar)>,
    ) -> Result<Relation<'a>> {
        let (groups, (pages, blinding)) = (self.rewrite.list_column_groups(), secrets.unzip());
        let (headers, signs) = self.open_chunks(&groups)?;
        let mut transcript = Transcript::new(self.digest, None);
        let challenges = [(); 2].map(|()| transcript.draw_challenge());

        let seed = hash_value("vfq/row-proof/rewrite-part/v1", &(self.digest, self.index));
        let mut session = Session::new(ProofVersion::V2, seed, argument);
        let table = Table::from_headers(&mut session, &headers, &groups, &[], pages);
        let total = session.reserve_total();
        let sum = sum_signed_rows(&mut session, &table, groups.len(), signs, challenges)?;
        if headers.iter().any(|header| header.bounds != Bounds::ALL) {
            validate_bounds(&mut session, &table, &headers)?;
        }
        session.commit_total(session.get_value(&sum).zip(blinding))?;
        session.constrain_zero(total.add_scaled(-ONE, &sum), Vec::new());
        session.combine_constraints()
    }

    /// Returns the chunks of the part, and the sign of each.
    fn open_chunks(&self, groups: &[u32]) -> Result<(Vec<ChunkHeader>, Vec<Scalar>)> {
        let segments = self.rewrite.list_part_segments(self.index)?;
        require(self.trees.len() == segments.len(), "a part lacks one tree for each segment")?;
        let (mut headers, mut signs) = (Vec::new(), Vec::new());
        for (tree, segment) in self.trees.iter().zip(segments) {
            let (summary, mut opened) = tree.open_chunks(groups, &|_| false)?;
            if summary != *segment.summary {
                return Err(VerifyError::CommitmentMismatch);
            }
            if !opened.iter().map(|header| header.index).eq(segment.chunks) {
                return Err(VerifyError::OmittedChunk);
            }
            headers.append(&mut opened);
            let sign = if segment.index < self.rewrite.replaced.len() { ONE } else { -ONE };
            signs.resize(headers.len(), sign);
        }
        Ok((headers, signs))
    }
}

/// Returns the sum over the rows of `table` of their chunk's sign, divided by a random function of
/// all their words.
pub(crate) fn sum_signed_rows(
    session: &mut Session,
    table: &Table,
    group_count: usize,
    signs: Vec<Scalar>,
    [pole, base]: [Scalar; 2],
) -> Result<Linear> {
    let slots = (0..group_count * PAGE_SLOT_COUNT)
        .filter(|slot| slot % PAGE_SLOT_COUNT < session.version.slot_count());
    let slot_weights = slots.zip(iterate_powers(base)).collect();
    let series = Series {
        table,
        numerator: Numerator::Affine(RowFunction { row_terms: signs, ..RowFunction::default() }),
        denominator: RowFunction { constant: pole, slot_weights, row_terms: Vec::new() },
    };
    sum_fractions(session, vec![series])
}

/// Requires each row of `table` to be within its chunk's bounds. A key outside them stands for the
/// lower bound, so moving it would change it.
pub(crate) fn validate_bounds(
    session: &mut Session,
    table: &Table,
    headers: &[ChunkHeader],
) -> Result<()> {
    let formats = list_formats(&build_base_schema(), |id| BOUNDED_ATTRIBUTES.contains(&id));
    let columns = Vec::from_iter(formats.into_iter().map(|format| Column::new(0, format)));
    let lookups = Vec::from_iter(columns.iter().map(|column| Lookup::new(column, headers)));
    let witness = session.is_prover().then(|| CircuitWitness::new(table, &lookups).columns);
    let point = session.draw_challenges(CHUNK_ROW_BITS + table.chunk_bits())?;
    run_lookups(session, table, &lookups, witness.as_deref(), &point, None).map(drop)
}
