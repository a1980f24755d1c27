//! Matches the opened retractions with equal rows, and commits to the resulting marks.

use ark_ff::batch_inversion;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::chunks::OpenedChunk;
use super::commit::{Page, commit_pages};
use super::packed::{CHUNK_PACKED_COUNT, Packed, unpack_scalars};
use super::vector::LANE_COUNT;
use crate::argument::fractions::{Numerator, Series};
use crate::field::{Scalar, ZERO, sample_scalar};
use crate::generators::{CHUNK_ROW_COUNT, PAGE_SLOT_COUNT};
use crate::marks::{CANCELLED, LIVE, MATCHED, UNMATCHED};

/// The mark of each row of a chunk.
pub type Marks = Vec<u8>;

/// The retractions of a proof, by a fingerprint of their words.
///
/// Two different rows collide with probability at most 2^-64, which would only make a proof invalid.
pub struct Matcher {
    /// A random factor for each slot of each column group.
    factors: Vec<[u128; PAGE_SLOT_COUNT]>,
    index_by_fingerprint: FxHashMap<u128, u32>,
    /// For each fingerprint, the mark that each retraction without a row so far will give its row.
    unmatched_marks: Vec<SmallVec<[u8; 8]>>,
}

impl Matcher {
    pub fn new(group_count: usize) -> Self {
        let factors = (0..group_count).map(|_| rand::random()).collect();
        Self { factors, index_by_fingerprint: FxHashMap::default(), unmatched_marks: Vec::new() }
    }

    pub fn add_retractions(&mut self, chunks: &[OpenedChunk]) {
        self.add_marked_retractions(chunks, CANCELLED);
    }

    /// Adds retractions whose rows get `mark`. They are matched before those of earlier calls.
    pub fn add_marked_retractions(&mut self, chunks: &[OpenedChunk], mark: u8) {
        let fingerprints: Vec<_> =
            chunks.par_iter().map(|chunk| self.list_fingerprints(chunk)).collect();
        for fingerprint in fingerprints.into_iter().flatten() {
            let index = *self.index_by_fingerprint.entry(fingerprint).or_insert_with(|| {
                self.unmatched_marks.push(SmallVec::new());
                self.unmatched_marks.len() as u32 - 1
            });
            self.unmatched_marks[index as usize].push(mark);
        }
    }

    /// Cancels a row of `chunks` for each unmatched retraction that equals one.
    pub fn mark_rows(&mut self, chunks: &[OpenedChunk]) -> Vec<Marks> {
        self.mark_chunks(chunks, LIVE, Some)
    }

    /// Marks the retractions of `chunks`, after all rows.
    pub fn mark_retractions(&mut self, chunks: &[OpenedChunk]) -> Vec<Marks> {
        self.mark_chunks(chunks, MATCHED, |_| Some(UNMATCHED))
    }

    /// Gives each row `mark`, unless `select_mark` returns another for the mark of the next equal
    /// unmatched retraction. That retraction is then removed.
    pub fn mark_chunks(
        &mut self,
        chunks: &[OpenedChunk],
        mark: u8,
        select_mark: impl Fn(u8) -> Option<u8>,
    ) -> Vec<Marks> {
        let find_candidates = |chunk| {
            if self.index_by_fingerprint.is_empty() {
                return Vec::new();
            }
            let find_index = |(row, fingerprint)| {
                Some((row, *self.index_by_fingerprint.get(&fingerprint)? as usize))
            };
            self.list_fingerprints(chunk).into_iter().enumerate().filter_map(find_index).collect()
        };
        let candidates: Vec<_> = chunks.par_iter().with_min_len(16).map(find_candidates).collect();
        let mark_chunk = |(chunk, candidates): (&OpenedChunk, Vec<(usize, usize)>)| {
            let mut marks = vec![mark; chunk.row_count()];
            for (row, index) in candidates {
                if let Some(selected) =
                    self.unmatched_marks[index].last().and_then(|&it| select_mark(it))
                {
                    marks[row] = selected;
                    self.unmatched_marks[index].pop();
                }
            }
            expose_to_tests!(Marks(&mut marks));
            marks
        };
        chunks.iter().zip(candidates).map(mark_chunk).collect()
    }

    fn list_fingerprints(&self, chunk: &OpenedChunk) -> Vec<u128> {
        let mut sums = vec![0_u128; chunk.row_count()];
        for (page, factors) in chunk.get_pages().iter().zip(&self.factors) {
            for (words, factor) in page.values.chunks(CHUNK_ROW_COUNT).zip(factors) {
                for (sum, &word) in sums.iter_mut().zip(words) {
                    *sum = sum.wrapping_add(factor.wrapping_mul(word.into()));
                }
            }
        }
        sums
    }
}

/// Returns a freshly blinded page for each of `marks`, without its values, which take 8 times the
/// memory. [`fill_mark_page`] restores them.
pub fn commit_marks(marks: &[Marks]) -> Vec<Page> {
    let commit_batch = |marks: &[Marks]| {
        let create_page =
            |marks| fill_mark_page(&Page { blinding: sample_scalar(), ..Page::default() }, marks);
        let mut pages = Vec::from_iter(marks.iter().map(create_page));
        commit_pages(&mut pages);
        pages.into_iter().map(|page| Page { values: Vec::new(), ..page })
    };
    marks.par_chunks(LANE_COUNT).flat_map_iter(commit_batch).collect()
}

pub fn fill_mark_page(page: &Page, marks: &Marks) -> Page {
    let mut page = page.clone();
    page.get_slot_mut(0).iter_mut().zip(marks).for_each(|(word, &mark)| *word = mark.into());
    expose_to_tests!(MarkPage(&mut page));
    page
}

/// Returns the sum of a series with a constant numerator, or of the fractions of
/// [`crate::marks::MarkChallenges::build_series`]. It evaluates only those whose numerator is not zero.
pub fn compute_series_sum(Series { table, numerator, denominator }: &Series) -> Scalar {
    let Numerator::Affine(numerator) = numerator else { unreachable!("marks are affine") };
    let sum_chunks = |chunks: Vec<usize>| {
        let (mut numerators, mut denominators) = (Vec::new(), Vec::new());
        for chunk in chunks {
            if numerator.slot_weights.is_empty() {
                let mut values = [Packed::default(); CHUNK_PACKED_COUNT];
                table.evaluate_chunk(denominator, chunk, &mut values);
                denominators.extend(unpack_scalars(&values));
                numerators.resize(denominators.len(), numerator.constant);
                continue;
            }
            let offset = numerator.row_terms[chunk];
            let neutral_mark = [LIVE, UNMATCHED]
                .into_iter()
                .find(|&mark| offset + Scalar::from(mark) == ZERO)
                .map(u64::from);
            let marks = &table.get_slot(chunk, numerator.slot_weights[0].0);
            let mut values = None;
            for (row, &mark) in marks[..table.row_counts[chunk]].iter().enumerate() {
                if Some(mark) != neutral_mark {
                    let values = values.get_or_insert_with(|| {
                        let mut values = vec![Packed::default(); CHUNK_PACKED_COUNT];
                        table.evaluate_chunk(denominator, chunk, &mut values);
                        values
                    });
                    numerators.push(offset + Scalar::from(mark));
                    denominators.push(values[row / LANE_COUNT].get_lane(row % LANE_COUNT));
                }
            }
        }
        batch_inversion(&mut denominators);
        numerators.iter().zip(denominators).map(|(left, right)| right * left).sum::<Scalar>()
    };
    (0..table.chunk_count()).into_par_iter().chunks(64).map(sum_chunks).sum()
}
